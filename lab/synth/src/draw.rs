//! Random draws. Each subject has its own stream, so that no draw depends on which process makes it.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, RngCore, SeedableRng};
use rand_distr::StandardNormal;
use wide::{CmpGe, CmpGt, f32x8};

/// From this mean up, a count is drawn from a normal curve corrected for skew. The exact samplers of
/// `rand_distr` need a set-up for each new mean, and every draw here has a new one.
const LARGE_MEAN: f32 = 10.0;
/// What rounding to a whole number adds to a variance.
const ROUNDING: f32 = 1.0 / 12.0;
/// Rounding can leave the sum of a distribution's chances just short of a draw, so a walk stops here.
const NO_CHANCE: f32 = 1e-9;

/// What a stream is for.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Targets,
    FloodPath,
    SurgePath,
    Liars,
    Drowning,
    Weather,
    Peak,
    Popular,
    Link,
    Clock,
    Luck,
    Search,
    Tracker,
    Forgery,
}

/// The stream for one purpose and one subject, such as a table and a cell.
pub(crate) fn stream(seed: u64, purpose: Purpose, subject: [usize; 2]) -> SmallRng {
    let words = [purpose as u64, subject[0] as u64, subject[1] as u64];
    words
        .into_iter()
        .fold(SmallRng::seed_from_u64(seed), |mut rng, word| SmallRng::seed_from_u64(rng.next_u64() ^ word))
}

/// A random rank for each of `count` things. Those ranked below k are a fair draw of k.
pub(crate) fn ranks(count: usize, mut rng: SmallRng) -> Vec<usize> {
    let mut ranks: Vec<_> = (0..count).collect();
    ranks.shuffle(&mut rng);
    ranks
}

pub(crate) trait Draw: Rng {
    #[inline(always)]
    fn normal(&mut self) -> f32 {
        self.sample::<f64, _>(StandardNormal) as f32
    }

    /// Mean 0 and deviation 1, with tails that fall as x^-4: one draw in 800 lies beyond 5.
    #[inline(always)]
    fn heavy(&mut self) -> f32 {
        let calm = 1.0 - self.random::<f32>();
        self.normal() / (2.0 * calm.sqrt()).sqrt()
    }

    /// Its logarithm is uniform.
    fn between(&mut self, least: f32, most: f32) -> f32 {
        least * (most / least).powf(self.random())
    }

    /// Up to eight counts at once, since a branch on each one's size costs more than its arithmetic.
    #[inline(always)]
    fn poissons<const N: usize>(&mut self, means: [f32; N]) -> [f32; N] {
        let means = lanes::<N>(|k| means[k]);
        let is_large = means.cmp_ge(f32x8::splat(LARGE_MEAN));
        let mut counts = f32x8::ZERO;
        if is_large.any() {
            let z = lanes::<N>(|_| self.normal());
            counts = is_large & skewed(z, means).fast_max(f32x8::ZERO).floor();
        }
        let small = !is_large & means;
        if small.cmp_gt(f32x8::ZERO).any() {
            let (mut left, mut chances) = (lanes::<N>(|_| self.random()), (-small).exp());
            for next in 1u8.. {
                let is_likely = chances.cmp_gt(f32x8::splat(NO_CHANCE));
                let goes_on = is_likely & left.cmp_ge(chances);
                if goes_on.none() {
                    break;
                }
                counts += goes_on & f32x8::ONE;
                left -= chances;
                chances = is_likely & (chances * (small * f32::from(next).recip()));
            }
        }
        std::array::from_fn(|k| counts.as_array_ref()[k])
    }
}

impl<R: Rng> Draw for R {}

/// The first `N` lanes, and zeros.
#[inline(always)]
fn lanes<const N: usize>(mut lane: impl FnMut(usize) -> f32) -> f32x8 {
    let mut lanes = [0.0; 8];
    for (k, value) in lanes[..N].iter_mut().enumerate() {
        *value = lane(k);
    }
    lanes.into()
}

/// The Cornish-Fisher expansion of a Poisson count, ready to be rounded down.
#[inline(always)]
fn skewed(z: f32x8, mean: f32x8) -> f32x8 {
    (mean - ROUNDING).sqrt() * z + (mean + (z * z - 1.0) / 6.0 + 0.5)
}

#[cfg(test)]
mod tests {
    use super::*;

    const DRAWS: usize = 400_000;

    fn sample(mut draw: impl FnMut(&mut SmallRng) -> f64) -> Vec<f64> {
        let mut rng = SmallRng::seed_from_u64(1);
        (0..DRAWS).map(|_| draw(&mut rng)).collect()
    }

    fn share_above(sample: &[f64], limit: f64) -> f64 {
        sample.iter().filter(|&&x| x > limit).count() as f64 / DRAWS as f64
    }

    /// The upper tail matters most: it is what makes a calm vantage look anomalous.
    fn assert_alike(ours: &[f64], exact: &[f64], mean: f64, deviation: f64) {
        for z in [-2.0, -1.0, 0.0, 1.0, 2.0, 3.0] {
            let [ours, exact] = [ours, exact].map(|sample| share_above(sample, mean + z * deviation));
            let allowed = 0.1 * exact.min(1.0 - exact) + 0.0003;
            assert!((ours - exact).abs() < allowed, "mean {mean}, z {z}: {ours} against {exact}");
        }
    }

    #[test]
    fn counts_match_the_exact_samplers() {
        for mean in [0.2, 2.0, 9.9, 10.0, 40.0, 2000.0] {
            // Its neighbours must make no difference.
            let ours = sample(|rng| rng.poissons([0.0, 7.0, mean as f32, 500.0])[2] as f64);
            let exact = rand_distr::Poisson::new(mean).unwrap();
            assert_alike(&ours, &sample(|rng| rng.sample(exact)), mean, f64::sqrt(mean));
        }
    }

    #[test]
    fn heavy_noise_has_unit_variance_and_a_long_tail() {
        let sizes = sample(|rng| rng.heavy().abs().into());
        let variance = sizes.iter().map(|x| x * x).sum::<f64>() / DRAWS as f64;
        assert!((variance - 1.0).abs() < 0.03, "{variance}");
        assert!((0.001..0.0015).contains(&share_above(&sizes, 5.0)));
    }
}
