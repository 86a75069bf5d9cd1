//! Two sources of chance: a keyed digest, and dice for thinning.

use crate::prefix::Prefix;

/// Stands for a prefix in every table. The seed is secret, so nobody can aim at one counter or make two keys collide.
pub type Digest = u64;

#[derive(Clone, Copy)]
pub struct Digester {
    pub seed: u64,
}

impl Digester {
    /// Two folded multiplications, as in wyhash.
    #[inline]
    pub fn of(self, prefix: Prefix) -> Digest {
        let (high, low) = ((prefix.first() >> 64) as u64, prefix.first() as u64);
        let address = mix(
            high ^ self.seed ^ 0x2d35_8dcc_aa6c_78a5,
            low ^ self.seed.rotate_left(32) ^ 0x8bb8_4b93_962e_acc9,
        );
        mix(address ^ u64::from(prefix.length()), 0x4b33_a62e_d433_d4a3)
    }
}

#[inline]
pub fn mix(one: u64, other: u64) -> u64 {
    let product = u128::from(one) * u128::from(other);
    product as u64 ^ (product >> 64) as u64
}

/// The generator wyrand.
pub struct Dice {
    pub state: u64,
}

impl Dice {
    /// A number from 0 up to 1.
    #[inline]
    pub fn roll(&mut self) -> f32 {
        self.state = self.state.wrapping_add(0xa076_1d64_78bd_642f);
        (mix(self.state, self.state ^ 0xe703_7ed1_a0b4_28db) >> 40) as i32 as f32 / (1 << 24) as f32
    }
}
