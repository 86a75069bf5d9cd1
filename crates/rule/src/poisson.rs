//! Whether a count of samples is more than chance gives. Calm samples are taken to arrive as a Poisson process.

use crate::trim::excess;

/// The rises that are tested for, as multiples of the baseline. The first breaks even at three times the
/// baseline; the others need fewer samples where the baseline is near nothing.
const RISES: [f32; 3] = [7.0, 30.0, 300.0];

/// One router's samples in some stretch of time.
#[derive(Clone, Copy, Debug)]
pub struct Count {
    pub samples: f32,
    /// How many its baseline would give.
    pub expected: f32,
}

/// The log-likelihood ratio for the likeliest of the rises. `shared` is the expectation that belongs to no router.
///
/// It is a sum of each router's excess over its own baseline, trimmed as such. So a liar that repeats a busy
/// router's traffic adds nothing, and one that poisons its baseline takes away one sample.
pub fn rise_nats(
    counts: impl Iterator<Item = Count> + Clone,
    shared: f32,
    loudest: usize,
    liars: usize,
) -> f32 {
    let nats = |rise: f32| {
        let even = (rise - 1.0) / rise.ln();
        let each = counts.clone().map(|count| count.samples - even * count.expected.max(0.0));
        rise.ln() * (excess(each, loudest, liars, 1.0) - even * shared)
    };
    RISES.into_iter().map(nats).fold(f32::MIN, f32::max)
}

/// The log-likelihood ratio that a window's `samples` have another rate than the `expected` ones, which are the mean
/// of so many `windows`.
pub fn difference_nats(samples: f32, expected: f32, windows: f32) -> f32 {
    let common = (samples + expected * windows) / (1.0 + windows);
    let nats = |count: f32| if count > 0.0 { count * (count / common).ln() } else { 0.0 };
    nats(samples) + windows * nats(expected)
}

#[test]
fn a_difference_says_less_the_shorter_the_baseline() {
    // With a known rate it is 30 ln 5 - 24.
    let nats = [0.5, 4.0, 1000.0].map(|windows| difference_nats(30.0, 6.0, windows).round());
    assert_eq!(nats, [5.0, 17.0, 24.0]);
}

/// The most samples that are likely where so many are `expected`. Under a quarter of a sample that is less than one.
pub fn by_chance(expected: f32) -> f32 {
    (expected + 3.0 * expected.sqrt() - 0.75).max(0.0)
}
