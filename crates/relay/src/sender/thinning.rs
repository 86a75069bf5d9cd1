//! Keeps a stream within its budget, by counts alone.
//!
//! Thinning everything evenly would let a loud flood hide a thin one. So as a bucket of bytes runs down, it caps first each
//! host's samples, then each block's, and only then each router's. The bucket lets an onset through whole.
//!
//! Each chance follows only from the samples before, and a sample that stays weighs as much more. So no sum is biased.
//! Each router is counted apart, so a liar thins nobody's samples but its own before the bucket has run down, and
//! then leaves each router its even share.

use floodwatch_model::time::Mono;
use floodwatch_stream::Survivor;
use floodwatch_stream::chance::{Dice, Digester};
use floodwatch_stream::prefix::Prefix;
use floodwatch_stream::time::{Ms, millis};

use crate::bucket::Bucket;

/// The bucket counts in units of about one sample.
const UNIT_BYTES: usize = 16;
/// Counts are halved this often. A steady one then lies between one and two times what comes in that time.
const HALF_LIFE_MS: Ms = 256;
/// How many loud hosts, narrow blocks and wide blocks of one router can be told apart.
const SLOTS: usize = 128;
/// The cap of each of those, as a part of its router's even share. Flows through several routers add up.
const CAPS: [f32; 3] = [1.0 / 8.0, 1.0 / 4.0, 1.0 / 2.0];
/// No count under this is loud, however small the budget is.
const LEAST_CAP: f32 = 8.0;

pub struct Thinner {
    bucket: Bucket,
    /// Bytes that have been written, and are less than a unit or were written in this turn.
    unspent_bytes: usize,
    /// How many tokens the bucket had as this turn began.
    tokens: u32,
    now: Ms,
    /// A router's even share of the budget, as a count of units.
    share: f32,
    /// They are made when a router is first counted, which in calm is never.
    routers: Vec<Option<Box<Counts>>>,
    digester: Digester,
    dice: Dice,
}

struct Counts {
    /// The half-life in which they were last halved.
    epoch: Ms,
    /// The units that the router would take without its own cap.
    load: f32,
    /// For hosts, narrow blocks and wide blocks.
    loudest: [[Slot; SLOTS]; 3],
}

/// A majority vote among the keys that share it. It never counts a key too high, so a quiet key is never taken for loud.
#[derive(Clone, Copy, Default)]
struct Slot {
    tag: u32,
    count: u32,
}

impl Thinner {
    pub fn new(bytes_per_s: f64, routers: usize, seed: u64) -> Self {
        let units_per_s = bytes_per_s / UNIT_BYTES as f64;
        Self {
            bucket: Bucket::new(units_per_s, units_per_s as u32),
            unspent_bytes: 0,
            tokens: 0,
            now: 0,
            share: (units_per_s * 1e-3 * HALF_LIFE_MS as f64 / routers.max(1) as f64) as f32,
            routers: std::iter::repeat_with(|| None).take(routers).collect(),
            digester: Digester { seed },
            dice: Dice { state: seed },
        }
    }

    pub fn begin_turn(&mut self, now: Mono) {
        self.bucket.spend_many((self.unspent_bytes / UNIT_BYTES) as u32, now);
        self.bucket.forgive_debt(now);
        (self.unspent_bytes, self.tokens, self.now) =
            (self.unspent_bytes % UNIT_BYTES, self.bucket.tokens(now), millis(now));
    }

    #[inline]
    pub fn on_written(&mut self, bytes: usize) {
        self.unspent_bytes += bytes;
    }

    /// How many eighths of the bucket are left.
    #[inline]
    fn fill(&self) -> usize {
        (8 * self.tokens as usize).saturating_sub(8 * self.unspent_bytes / UNIT_BYTES)
            / self.bucket.size() as usize
    }

    /// Thins one delivery. Gives how many times coarser all of its router's samples have become.
    #[inline]
    pub fn thin(&mut self, router: usize, samples: &mut Vec<Survivor>) -> f32 {
        let fill = self.fill();
        if fill >= 7 { 1.0 } else { self.count_and_thin(router, fill, samples) }
    }

    fn count_and_thin(&mut self, router: usize, fill: usize, samples: &mut Vec<Survivor>) -> f32 {
        let Self { share, digester, dice, .. } = self;
        let counts = self.routers[router].get_or_insert_with(Box::default);
        counts.fade(self.now / HALF_LIFE_MS);
        let capped_levels = 6_usize.saturating_sub(fill).min(CAPS.len());
        // Records have heads, and some have long addresses, so the cap shrinks until the bucket stops running down.
        let router_doublings =
            if fill < 3 { doublings(counts.load, *share * (1 << fill) as f32 / 4.0) } else { 0 };
        let mut keeps = |sample: &mut Survivor, doublings: u8| {
            *sample = sample.doubled(doublings);
            doublings == 0 || dice.roll() * ((1 << doublings) as f32) < 1.0
        };
        samples.retain_mut(|sample| {
            let host = Prefix::host(sample.destination());
            let narrow = Prefix::narrow_block(host.first());
            for (level, key) in [host, narrow, host.widest_block()].into_iter().enumerate() {
                let digest = digester.of(key);
                let count = counts.loudest[level][digest as usize % SLOTS].vote((digest >> 32) as u32);
                let cap = (*share * CAPS[level]).max(LEAST_CAP * (1 << level) as f32);
                if level < capped_levels && !keeps(sample, doublings(count as f32, cap)) {
                    return false;
                }
            }
            counts.load += 1.0;
            keeps(sample, router_doublings)
        });
        (1 << router_doublings) as f32
    }
}

/// How often a count must be halved to come under twice its cap.
#[inline]
fn doublings(count: f32, cap: f32) -> u8 {
    ((count / cap) as u32).clamp(1, 1 << 20).ilog2() as u8
}

impl Default for Counts {
    fn default() -> Self {
        Self { epoch: 0, load: 0.0, loudest: [[Slot::default(); SLOTS]; 3] }
    }
}

impl Counts {
    fn fade(&mut self, epoch: Ms) {
        if let halvings @ 1.. = (epoch - std::mem::replace(&mut self.epoch, epoch)).min(31) {
            self.load /= (1_u32 << halvings) as f32;
            self.loudest.as_flattened_mut().iter_mut().for_each(|slot| slot.count >>= halvings);
        }
    }
}

impl Slot {
    /// Gives the key's count before this sample.
    #[inline]
    fn vote(&mut self, tag: u32) -> u32 {
        if self.tag != tag && self.count > 0 {
            self.count -= 1;
            return 0;
        }
        (self.tag, self.count) = (tag, self.count + 1);
        self.count - 1
    }
}
