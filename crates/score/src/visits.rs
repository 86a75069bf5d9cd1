//! Tells a flood that walks from block to block from a service. At any one moment, each has a single block.
//!
//! The blocks are counted by Space-Saving (Metwally, Agrawal and El Abbadi, 2005). That never counts too little for a
//! block, so its error cannot make a flood of a service.

use crate::counts::Blocks;

/// A visit fades over this many seconds. A walk that stays in each block for half as long passes for a series of services.
const MEMORY_S: f32 = 30.0;
/// If one service follows another, one of their blocks has half of the repeats or more. Of three blocks, each has a third.
const MOST_OF_A_WALK: f32 = 0.4;

/// For destinations and for sources, the blocks that samples have lately repeated, and how often.
#[derive(Clone, Debug, Default)]
pub(crate) struct Visits {
    blocks: [[(u16, f32); 8]; 2],
    repeats: f32,
}

impl Visits {
    pub fn fade(&mut self, seconds: f32) {
        let keep = MEMORY_S / (MEMORY_S + seconds);
        self.repeats *= keep;
        self.blocks.as_flattened_mut().iter_mut().for_each(|(_, repeats)| *repeats *= keep);
    }

    pub fn add(&mut self, repeated: Blocks, repeats: f32) {
        self.repeats += repeats;
        for (known, block) in self.blocks.iter_mut().zip(repeated.0).filter(|&(_, block)| block != 0) {
            let rank = |it: &(u16, f32)| if it.0 == block { -1.0 } else { it.1 };
            if let Some(own_or_least) = known.iter_mut().min_by(|a, b| rank(a).total_cmp(&rank(b))) {
                *own_or_least = (block, own_or_least.1 + repeats);
            }
        }
    }

    /// Whether no block stands out, even with so many `deviations` of sampling added.
    pub fn is_walk(&self, deviations: f32) -> bool {
        let most = self.blocks.as_flattened().iter().map(|&(_, repeats)| repeats).fold(1.0, f32::max);
        most + deviations * most.sqrt() < MOST_OF_A_WALK * self.repeats
    }
}
