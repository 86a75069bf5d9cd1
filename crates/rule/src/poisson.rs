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

/// The log-likelihood ratio that the `samples` have a lower rate than the `expected` ones. It is zero if they are no fewer.
pub fn shortfall_nats(samples: f32, expected: f32) -> f32 {
    match samples {
        _ if samples >= expected => 0.0,
        0.0 => expected,
        _ => (expected - samples + samples * (samples / expected).ln()).max(0.0),
    }
}

/// The log-likelihood ratio that two kinds of sample come in other proportions in `one` lot than in the `other`.
pub fn change_of_mix_nats(one: [f32; 2], other: [f32; 2]) -> f32 {
    let nats = |lot: [f32; 2]| {
        lot.iter()
            .filter(|&&count| count > 0.0)
            .map(|count| count * (count / (lot[0] + lot[1])).ln())
            .sum::<f32>()
    };
    nats(one) + nats(other) - nats([one[0] + other[0], one[1] + other[1]])
}

/// The most samples that are likely where so many are `expected`. Under a quarter of a sample that is less than one.
pub fn by_chance(expected: f32) -> f32 {
    (expected + 3.0 * expected.sqrt() - 0.75).max(0.0)
}

/// The share of a measured rate that is sure to so many `deviations`, if its relative deviation is `noise`.
///
/// A count's cube root is nearly normal (Wilson and Hilferty, 1931), while a small count itself is far from it.
pub fn sure_share(noise: f32, deviations: f32) -> f32 {
    (1.0 - deviations * noise / 3.0).max(0.0).powi(3)
}

#[test]
fn the_sure_share_of_a_rate_is_as_sure_for_four_samples_as_for_a_thousand() {
    for samples in [4.0f32, 10.0, 40.0, 1000.0] {
        let share = sure_share(samples.sqrt().recip(), 4.0);
        let deviations = (2.0 * samples * (share - 1.0 - share.ln())).sqrt();
        assert!((3.95..4.35).contains(&deviations), "{deviations} for {samples}");
    }
}

/// The share of some samples that came evenly, given their `counts` in times of one length. The lowest is low by chance too.
pub fn even_share(counts: &[f32]) -> f32 {
    let fewest = counts.iter().copied().fold(f32::INFINITY, f32::min) + 1.0;
    (counts.len() as f32 * (fewest + fewest.sqrt()) / counts.iter().sum::<f32>()).min(1.0)
}
