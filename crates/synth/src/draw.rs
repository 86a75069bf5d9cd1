//! Independent random streams, so that no draw depends on which process makes it, or in what order.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngCore, SeedableRng};

/// What a stream is for.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Targets,
}

/// The stream for one purpose and one subject, such as a table and a cell.
pub(crate) fn stream(seed: u64, purpose: Purpose, subject: [usize; 2]) -> SmallRng {
    let words = [purpose as u64, subject[0] as u64, subject[1] as u64];
    words
        .into_iter()
        .fold(SmallRng::seed_from_u64(seed), |mut rng, word| SmallRng::seed_from_u64(rng.next_u64() ^ word))
}

/// A random rank for each of `count` things. Those ranked below k are a fair draw of k.
#[allow(dead_code)]
pub(crate) fn ranks(count: usize, mut rng: SmallRng) -> Vec<usize> {
    let mut ranks: Vec<_> = (0..count).collect();
    ranks.shuffle(&mut rng);
    ranks
}
