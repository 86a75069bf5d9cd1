//! Random draws. Each subject has its own generator, so no draw depends on which process makes it.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;

/// SplitMix64's finalizer, on two words.
pub(crate) fn hash(a: u64, b: u64) -> u64 {
    let x = a.wrapping_add(b.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

#[derive(Clone, Copy)]
pub(crate) enum Subject {
    Carrier,
    Script,
    Router,
    Elephants,
    Written,
}

pub(crate) fn generator(seed: u64, subject: Subject, number: usize) -> SmallRng {
    SmallRng::seed_from_u64(hash(hash(seed, subject as u64), number as u64))
}

/// A factor near 1 that wanders by `swing` at each of 0.1, 1 and 20 s. It is a function of the time, so it
/// needs no state.
pub(crate) fn wander(key: u64, at_s: f64, swing: f64) -> f64 {
    let at_scale = |scale_s: f64| {
        let (step, part) = ((at_s / scale_s).floor(), (at_s / scale_s).rem_euclid(1.0));
        // Two uniform halves add up to a triangle, whose deviation is 1/sqrt(6).
        let knot = |step: f64| {
            let bits = hash(key ^ scale_s.to_bits(), step as i64 as u64);
            ((bits >> 32) + (bits & 0xffff_ffff)) as f64 / (1u64 << 32) as f64 - 1.0
        };
        (knot(step) * (1.0 - part) + knot(step + 1.0) * part) * 3.0
    };
    (swing * (at_scale(0.1) + at_scale(1.0) + at_scale(20.0)) - 1.5 * swing * swing).exp()
}

/// Draws that traffic is made from.
pub trait Draw: Rng {
    /// Its logarithm is uniform.
    fn between(&mut self, least: f64, most: f64) -> f64 {
        least * (most / least).powf(self.random())
    }

    /// Its median is 1.
    fn log_normal(&mut self, sigma: f64) -> f64 {
        (sigma * self.sample::<f64, _>(StandardNormal)).exp()
    }

    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.random_range(0..choices.len())]
    }

    fn weighted<T: Copy>(&mut self, choices: &[(f64, T)]) -> T {
        let mut left = self.random::<f64>() * choices.iter().map(|(weight, _)| weight).sum::<f64>();
        let chosen = choices.iter().find(|(weight, _)| {
            left -= weight;
            left < 0.0
        });
        chosen.unwrap_or(&choices[0]).1
    }
}

impl<R: Rng> Draw for R {}
