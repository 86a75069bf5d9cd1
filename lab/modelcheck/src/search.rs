//! Two random searches, for clusters too large to check exhaustively. A seed replays exactly.

use std::collections::HashMap;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::promises::Breach;
use crate::server::Shape;
use crate::storm::{Proposals, Storm};

const WANDER_MOVES: usize = 600;
const MOVES_PER_TRIAL: usize = 20;
const DIGS: usize = 25_000;
const MOVES_PER_DIG: usize = 4;

/// One long run over many slots. Now and then a copy of it must go on with a bare majority. It ends by
/// healing, and then demands progress and a whole history.
/// Returns how many slots it showed.
pub fn wander(shape: Shape, seed: u64) -> Result<usize, Breach> {
    let mut storm = Storm::new(shape, Proposals::Any, seed);
    for moves in 1..=WANDER_MOVES {
        storm.step()?;
        if moves % MOVES_PER_TRIAL == 0 {
            storm.clone().go_on_with_a_majority()?;
        }
    }
    storm.heal()
}

/// Short runs in one slot, each from a situation that an earlier one reached. Every situation is resumed
/// equally often, however rare, so a bug that needs ten unlikely steps is found one step at a time.
/// Returns how many situations it reached.
pub fn dig(shape: Shape, seed: u64) -> Result<usize, Breach> {
    dig_with(shape, Proposals::TwoRivals, seed)
}

/// The same over three slots, which may fence, readmit and add members.
pub fn dig_changes(shape: Shape, seed: u64) -> Result<usize, Breach> {
    dig_with(shape, Proposals::FewChanges, seed)
}

fn dig_with(shape: Shape, proposals: Proposals, seed: u64) -> Result<usize, Breach> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut saved = vec![Storm::new(shape, proposals, seed)];
    let mut places = HashMap::new();
    for _ in 0..DIGS {
        let mut storm = saved[rng.random_range(0..saved.len())].fork(rng.random());
        for _ in 0..MOVES_PER_DIG {
            storm.step()?;
            let place = *places.entry(storm.situation()).or_insert(saved.len());
            if place == saved.len() {
                saved.push(storm.clone());
            } else if rng.random_bool(0.1) {
                // Runs in one situation differ in what is on its way, and what has been heard.
                saved[place] = storm.clone();
            }
        }
    }
    Ok(saved.len())
}
