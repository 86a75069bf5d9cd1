//! Keeps each router within its quota of memory, so that a liar can fill only its own.

use crate::chance::{Dice, Digest, mix};
use crate::intake::Entry;
use crate::routers::{MEMORY_MS, RouterIndex};
use crate::time::{LONG_AGO, Ms};

/// What a key takes with a few rows, apart from its log.
const KEY_BYTES: usize = 2048;
/// A router's samples of one key and class are counted afresh in each stretch of this length.
const EPOCH_MS: Ms = 128;
/// So many of them are kept in full. The most exacting shape then has its 512 samples in half a second.
const KEPT_IN_FULL: f32 = 128.0;
/// A log that is shorter than this is thinned only for routers that are over their quota.
const SHORT_LOG: usize = 1024;
const EPOCH_COUNTERS: usize = 1 << 14;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The keys that its samples have picked.
    pub keys: u32,
    /// Its samples in all logs.
    pub entries: u32,
}

#[derive(Clone, Copy, Default)]
struct EpochCount {
    epoch: u16,
    samples: u16,
}

pub struct Room {
    usage: Vec<Usage>,
    refused_at: Vec<Ms>,
    /// Each router's even share of half of the memory. The other half is for whoever asks first.
    quota: Usage,
    common: Usage,
    total: Usage,
    counts: Vec<EpochCount>,
    dice: Dice,
}

impl Room {
    /// A quarter of the memory is for keys, and the rest for their logs.
    pub fn new(memory_bytes: usize, seed: u64) -> Self {
        let half = |bytes: usize, each: usize| u32::try_from(bytes / 2 / each).unwrap_or(u32::MAX / 2);
        // A log's capacity is about twice its length.
        let common = Usage {
            keys: half(memory_bytes / 4, KEY_BYTES),
            entries: half(memory_bytes / 4 * 3, 2 * size_of::<Entry>()),
        };
        let counts = vec![EpochCount::default(); EPOCH_COUNTERS];
        Self {
            usage: Vec::new(),
            refused_at: Vec::new(),
            quota: common,
            common,
            total: Usage::default(),
            counts,
            dice: Dice { state: !seed },
        }
    }

    /// `indices` is how many routers have ever had an index, and `present` how many share the memory now.
    pub fn set_routers(&mut self, indices: usize, present: usize) {
        self.usage.resize(indices, Usage::default());
        self.refused_at.resize(indices, LONG_AGO);
        let share = |all: u32| (all / present.max(1) as u32).max(1);
        self.quota = Usage { keys: share(self.common.keys), entries: share(self.common.entries) };
    }

    pub fn usage(&self) -> &[Usage] {
        &self.usage
    }

    /// The second half of a router's quota is for keys that have only just become busy, as victims have.
    pub fn ask_for_key(&mut self, now: Ms, router: RouterIndex, is_sudden: bool) -> bool {
        let quota = if is_sudden { self.quota.keys } else { self.quota.keys / 2 };
        let has_room = self.total.keys < self.common.keys || self.usage[usize::from(router)].keys < quota;
        match has_room {
            true => self.hold_key(router),
            false => self.refused_at[usize::from(router)] = now,
        }
        has_room
    }

    /// How many routers have been refused a key within a baseline's memory.
    pub fn refused_routers(&self, now: Ms) -> usize {
        self.refused_at.iter().filter(|&&at| now < at + MEMORY_MS).count()
    }

    /// Whether an honest router is among those, so that a key which is not followed may be busy all the same.
    pub fn is_overrun(&self, now: Ms, liars: usize) -> bool {
        self.refused_routers(now) > liars
    }

    pub fn hold_key(&mut self, router: RouterIndex) {
        self.usage[usize::from(router)].keys += 1;
        self.total.keys += 1;
    }

    pub fn release_key(&mut self, router: RouterIndex) {
        self.usage[usize::from(router)].keys -= 1;
        self.total.keys -= 1;
    }

    #[inline]
    pub fn hold_entry(&mut self, router: RouterIndex) {
        self.usage[usize::from(router)].entries += 1;
        self.total.entries += 1;
    }

    #[inline]
    pub fn release_entry(&mut self, router: RouterIndex) {
        self.usage[usize::from(router)].entries -= 1;
        self.total.entries -= 1;
    }

    /// The weight with which a sample goes into a log of that length, or None if it is thinned out.
    ///
    /// A router's n-th sample of one key and class in an epoch is kept with a chance of some allowance over n. That
    /// takes most from the largest floods, and leaves no class of any key blind. The chance is known, so no rate is
    /// biased. Each eighth by which a router is over its quota halves its allowance.
    #[inline]
    pub fn admit(&mut self, now: Ms, key: Digest, entry: &Entry, log_len: usize) -> Option<f32> {
        let is_full = self.total.entries >= self.common.entries;
        let over = if is_full {
            self.usage[usize::from(entry.router)].entries.saturating_sub(self.quota.entries / 2)
        } else {
            0
        };
        if over == 0 && log_len < SHORT_LOG {
            return Some(entry.weight);
        }
        let place = mix(key ^ u64::from(entry.router) << 8 ^ entry.class as u64, 0x9e37_79b9_7f4a_7c15);
        let (count, epoch) = (&mut self.counts[place as usize % EPOCH_COUNTERS], (now / EPOCH_MS) as u16);
        *count = EpochCount {
            epoch,
            samples: if count.epoch == epoch { count.samples.saturating_add(1) } else { 1 },
        };
        let halvings = (16 * u64::from(over) / u64::from(self.quota.entries)).min(24);
        let factor = f32::from(count.samples) * (1 << halvings) as f32 / KEPT_IN_FULL;
        (factor <= 1.0 || self.dice.roll() * factor < 1.0).then(|| entry.weight * factor.max(1.0))
    }
}
