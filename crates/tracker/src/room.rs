//! Keeps each router within its quota of memory, so that a liar can fill only its own.

use std::collections::BTreeMap;

use crate::chance::{Dice, Digest, mix};
use crate::intake::Entry;
use crate::key::ring::SpareChunks;
use crate::memory::{Memory, Part, TRACKERS_MEMORY};
use crate::prefetch::Wanted;
use crate::prefix::Prefix;
use crate::routers::{MEMORY_MS, RouterIndex};
use crate::time::{LONG_AGO, Ms};

/// What a key takes with a few rows, apart from its log.
const KEY_BYTES: usize = 2048;
/// A key that turns out to be idle is given up after about this long.
const SHORTEST_KEY_MS: Ms = 13_000;
/// A host with this many times the count that picks a key gets a router's first key out of turn.
const FIRST_OUT_OF_TURN: f32 = 4.0;
/// A logged sample takes about half of an entry, but a weighing copies each twice.
const ENTRY_BYTES: usize = 2 * size_of::<Entry>();
const MOST_REFUSED_BLOCKS: usize = 1 << 16;
/// A router's samples of one key and class are counted afresh in each stretch of this length.
const EPOCH_MS: Ms = 128;
/// So many of them are kept in full. The most exacting shape then has its 512 samples in half a second.
const KEPT_IN_FULL: f32 = 128.0;
/// A log that is shorter than this is thinned only for routers that are over their quota.
const SHORT_LOG: usize = 1024;
/// At twice its room, a router's allowance is halved so often. Most of that comes early, since the first seven
/// halvings take nothing from a sparse key.
const HALVINGS_AT_TWICE: f32 = 10.0;
const EPOCH_COUNTERS: usize = 1 << 14;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The keys that its samples have picked while the common room was full.
    pub keys: u32,
    /// Its samples in all logs.
    pub entries: u32,
}

impl Usage {
    /// A quarter of the memory is for keys, and the rest for their logs.
    fn half_of(bytes: usize) -> Self {
        let half = |bytes: usize, each: usize| u32::try_from(bytes / 2 / each).unwrap_or(u32::MAX / 2);
        Self { keys: half(bytes / 4, KEY_BYTES), entries: half(bytes / 4 * 3, ENTRY_BYTES) }
    }

    fn sum(each: impl Iterator<Item = Self>) -> Self {
        each.fold(Self::default(), |sum, it| Self {
            keys: sum.keys + it.keys,
            entries: sum.entries + it.entries,
        })
    }

    fn without(self, part: Self) -> Self {
        Self { keys: self.keys - part.keys, entries: self.entries - part.entries }
    }
}

#[derive(Clone, Copy, Default)]
struct EpochCount {
    epoch: u16,
    samples: u16,
}

/// Whose room a key takes.
#[derive(Clone, Copy, Debug)]
pub enum Payer {
    Common,
    Router(RouterIndex),
    /// The room that the router keeps for victims, which is only lent.
    Reserve(RouterIndex),
    /// A loan beyond the router's quota.
    OutOfTurn(RouterIndex),
}

impl Payer {
    #[inline]
    pub fn is_loan(self) -> bool {
        matches!(self, Self::Reserve(_) | Self::OutOfTurn(_))
    }
}

/// A victim has only just become busy.
#[derive(Clone, Copy)]
pub enum Urgency {
    Standing,
    SuddenBlock,
    /// It has lately had `count` times the samples that pick a key.
    SuddenHost {
        count: f32,
        /// If not, it may only seem sudden, as every busy host does after a start.
        was_watched: bool,
    },
}

impl Urgency {
    fn is_surely_new(self) -> bool {
        matches!(self, Self::SuddenBlock | Self::SuddenHost { was_watched: true, .. })
    }
}

/// When a key that may be old was last refused in each /16 or /32. If those are too many, the whole address space stands for them.
#[derive(Default)]
struct RefusedBlocks(BTreeMap<Prefix, Ms>);

impl RefusedBlocks {
    fn note(&mut self, now: Ms, block: Prefix) {
        self.0.insert(block, now);
        if self.0.len() > MOST_REFUSED_BLOCKS {
            self.0 = [(Prefix::default(), now)].into();
        }
    }

    fn has(&self, now: Ms, block: &Prefix) -> bool {
        self.0.get(block).is_some_and(|at| now < at + MEMORY_MS)
    }
}

/// What one shard holds, or all of a cell's: of the common room, of each router's quota, and in all.
#[derive(Default)]
struct Holdings {
    total: Usage,
    usage: Vec<Usage>,
    bytes: usize,
}

/// What a cell's shards have last said that they hold, and their part of the process's memory.
pub struct SharedRoom {
    held: Holdings,
    part: Part,
}

impl SharedRoom {
    fn within(memory: &'static Memory) -> Self {
        Self { held: Holdings::default(), part: memory.join() }
    }
}

impl Default for SharedRoom {
    fn default() -> Self {
        Self::within(&TRACKERS_MEMORY)
    }
}

pub struct MemoryQuota {
    /// What it has while the process is not short of memory, and what it has now.
    most_bytes: usize,
    bytes: usize,
    routers: usize,
    /// In any room.
    keys: usize,
    usage: Vec<Usage>,
    refused_at: Vec<Ms>,
    refused_blocks: RefusedBlocks,
    /// When each router may next have a key beyond two thirds of its quota.
    turns_at: Vec<f64>,
    /// How many keys each router holds out of turn.
    out_of_turn: Vec<u32>,
    /// Each router's even share of half of the memory. The other half is for whoever asks first.
    quota: Usage,
    common: Usage,
    /// The keys in the common room, and all samples.
    total: Usage,
    /// What the cell's other shards have of those, and of each router's quota, as of the last poll.
    others_total: Usage,
    others_usage: Vec<Usage>,
    /// Its own part of the [`SharedRoom`].
    told: Holdings,
    shards: usize,
    has_lent: bool,
    counts: Vec<EpochCount>,
    /// When a sample last came from a router that had more than its room.
    pub overflowed_at: Ms,
    dice: Dice,
    pub spare_chunks: SpareChunks,
}

impl MemoryQuota {
    pub fn new(memory_bytes: usize, shards: usize, seed: u64) -> Self {
        let common = Usage::half_of(memory_bytes);
        let counts = vec![EpochCount::default(); EPOCH_COUNTERS];
        Self {
            most_bytes: memory_bytes,
            bytes: memory_bytes,
            routers: 1,
            keys: 0,
            usage: Vec::new(),
            refused_at: Vec::new(),
            refused_blocks: RefusedBlocks::default(),
            turns_at: Vec::new(),
            out_of_turn: Vec::new(),
            quota: common,
            common,
            total: Usage::default(),
            others_total: Usage::default(),
            others_usage: Vec::new(),
            told: Holdings::default(),
            shards,
            has_lent: false,
            counts,
            overflowed_at: LONG_AGO,
            dice: Dice { state: !seed },
            spare_chunks: SpareChunks::default(),
        }
    }

    /// `indices` is how many routers have ever had an index, and `present` how many share the memory now.
    pub fn set_routers(&mut self, indices: usize, present: usize) {
        self.usage.resize(indices, Usage::default());
        self.others_usage.resize(indices, Usage::default());
        self.refused_at.resize(indices, LONG_AGO);
        self.turns_at.resize(indices, f64::MIN);
        self.out_of_turn.resize(indices, 0);
        self.routers = present.max(1);
        self.divide(self.bytes);
    }

    fn divide(&mut self, bytes: usize) {
        (self.bytes, self.common) = (bytes, Usage::half_of(bytes));
        let share = |all: u32| (all / self.routers as u32).max(1);
        self.quota = Usage { keys: share(self.common.keys), entries: share(self.common.entries) };
    }

    pub fn usage(&self) -> &[Usage] {
        &self.usage
    }

    /// A cell's shards have one room between them, however unevenly they fill it.
    pub fn compare_notes(&mut self, SharedRoom { held: shared, part }: &mut SharedRoom) {
        let own = self.keys * KEY_BYTES + self.total.entries as usize * ENTRY_BYTES;
        shared.bytes = shared.bytes + own - std::mem::replace(&mut self.told.bytes, own);
        let bytes = part.hold(shared.bytes).min(self.most_bytes);
        if bytes != self.bytes {
            self.divide(bytes);
        }
        let exchange = |all: &mut Usage, told: &mut Usage, own: Usage| {
            let others = all.without(std::mem::replace(told, own));
            *all = Usage::sum([others, own].into_iter());
            others
        };
        self.others_total = exchange(&mut shared.total, &mut self.told.total, self.total);
        if self.shards > 1
            && (shared.total.keys >= self.common.keys || shared.total.entries > self.common.entries)
        {
            shared.usage.resize(shared.usage.len().max(self.usage.len()), Usage::default());
            self.told.usage.resize(self.usage.len(), Usage::default());
            for (router, &own) in self.usage.iter().enumerate() {
                self.others_usage[router] =
                    exchange(&mut shared.usage[router], &mut self.told.usage[router], own);
            }
        }
    }

    /// A router's quota has a third for each [`Urgency`]. The last is given out so slowly that it lasts until keys are
    /// free again. Each goes to whichever sample comes next, so the largest floods get theirs first.
    ///
    /// In a storm, even a large flood has few of a router's samples, and can miss every turn. So a host can also have a
    /// key out of turn. Each such key needs twice the count of the last, so they are few, and no crowd uses them up.
    pub fn ask_for_key(
        &mut self,
        now: Ms,
        router: RouterIndex,
        key: Prefix,
        urgency: Urgency,
    ) -> Option<Payer> {
        if self.total.keys + self.others_total.keys < self.common.keys {
            return Some(self.hold_key(Payer::Common));
        }
        let (place, third) = (usize::from(router), self.quota.keys.div_ceil(3));
        let keys = self.usage[place].keys + self.others_usage[place].keys;
        // The shards can overdraw the rest in one poll, which must not use up the last third.
        let has_last_third = self.usage[place].keys < 3 * third;
        let payer = match (keys / third, urgency) {
            (0, _) => Some(Payer::Router(router)),
            (_, Urgency::Standing) | (2.., Urgency::SuddenBlock) => None,
            (1, Urgency::SuddenBlock | Urgency::SuddenHost { was_watched: true, .. }) => {
                Some(Payer::Reserve(router))
            }
            _ if has_last_third && self.is_turn_of(now, place, third) => Some(Payer::Reserve(router)),
            (_, Urgency::SuddenHost { count, .. }) => {
                let needed = FIRST_OUT_OF_TURN * (self.out_of_turn[place] as f32).exp2();
                (count >= needed).then_some(Payer::OutOfTurn(router))
            }
        };
        if payer.is_none() {
            self.refused_at[place] = now;
            // A victim that waits for its turn must not pass for a service that had no room.
            if !urgency.is_surely_new() {
                self.refused_blocks.note(now, key.widest_block());
            }
        }
        payer.map(|payer| self.hold_key(payer))
    }

    /// The key has had the time to show a flood. Returns whether it may stay without one.
    pub fn recall_loan(&mut self, now: Ms, key: Prefix, payer: &mut Option<Payer>) -> bool {
        let Some(Payer::Reserve(router) | Payer::OutOfTurn(router)) = *payer else { return true };
        self.release_key(*payer);
        *payer = self.ask_for_key(now, router, key, Urgency::Standing);
        payer.is_some()
    }

    /// A key that was saved always gets room, and takes none that is kept for victims.
    pub fn take_back_key(&mut self, router: RouterIndex) -> Payer {
        let has_room = self.usage[usize::from(router)].keys < self.quota.keys.div_ceil(3);
        self.hold_key(if has_room { Payer::Router(router) } else { Payer::Common })
    }

    fn is_turn_of(&mut self, now: Ms, place: usize, keys: u32) -> bool {
        let turn_at = self.turns_at[place].max((now - SHORTEST_KEY_MS / 8) as f64);
        let is_turn = turn_at <= now as f64;
        if is_turn {
            self.turns_at[place] = turn_at + self.shards as f64 * SHORTEST_KEY_MS as f64 / f64::from(keys);
        }
        is_turn
    }

    /// The last refusal of each router that has had one within a baseline's memory.
    pub fn refusals(&self, now: Ms) -> impl Iterator<Item = Ms> {
        self.refused_at.iter().copied().filter(move |at| now < at + MEMORY_MS)
    }

    /// Whether the key may have been busy for long, and refused by honest routers.
    pub fn may_have_refused(&self, now: Ms, key: Prefix, liars: usize) -> bool {
        [key.widest_block(), Prefix::default()].iter().any(|block| self.refused_blocks.has(now, block))
            && self.is_overrun(now, liars)
    }

    /// Prefixes that contain all such keys.
    pub fn overrun_blocks(&self, now: Ms, liars: usize) -> impl Iterator<Item = Prefix> {
        let is_overrun = self.is_overrun(now, liars);
        self.refused_blocks
            .0
            .keys()
            .copied()
            .filter(move |block| is_overrun && self.refused_blocks.has(now, block))
    }

    /// Whether more routers than may lie have lately been refused room.
    pub fn is_overrun(&self, now: Ms, liars: usize) -> bool {
        self.refusals(now).nth(liars).is_some()
    }

    fn hold_key(&mut self, payer: Payer) -> Payer {
        *self.keys_of(payer) += 1;
        self.keys += 1;
        self.has_lent |= payer.is_loan();
        payer
    }

    pub fn release_key(&mut self, payer: Option<Payer>) {
        if let Some(payer) = payer {
            *self.keys_of(payer) -= 1;
            self.keys -= 1;
        }
    }

    fn keys_of(&mut self, payer: Payer) -> &mut u32 {
        match payer {
            Payer::Common => &mut self.total.keys,
            Payer::OutOfTurn(router) => &mut self.out_of_turn[usize::from(router)],
            Payer::Router(router) | Payer::Reserve(router) => &mut self.usage[usize::from(router)].keys,
        }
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

    /// By what share both the common room and the router's own quota overflow. Thinning follows it smoothly, so it
    /// settles where as many samples come as leave, and no log goes blind for a while.
    #[inline]
    fn overflow(&self, router: RouterIndex) -> f32 {
        let (place, total) = (usize::from(router), self.total.entries + self.others_total.entries);
        if total <= self.common.entries {
            return 0.0;
        }
        let own =
            (self.usage[place].entries + self.others_usage[place].entries) as f32 / self.quota.entries as f32;
        (own.min(total as f32 / self.common.entries as f32) - 1.0).max(0.0)
    }

    /// Whether over half of the common room is taken, by keys or by samples.
    pub fn is_tight(&self) -> bool {
        let Usage { keys, entries } = Usage::sum([self.total, self.others_total].into_iter());
        keys > self.common.keys / 2 || entries > self.common.entries / 2
    }

    /// Whether any key may be on loan. Loans begin only once the common room has been full.
    #[inline]
    pub fn has_lent(&self) -> bool {
        self.has_lent
    }

    /// Asks for what [`Self::admit`] will need.
    #[inline]
    pub fn prefetch(&self, key: Digest, entry: &Entry, log_len: usize, wanted: &mut Wanted) {
        if log_len >= SHORT_LOG {
            wanted.line(&self.counts[epoch_counter(key, entry)]);
        }
    }

    /// The weight with which a sample goes into a log of that length, or None if it is thinned out.
    ///
    /// A router's n-th sample of one key and class in an epoch is kept with a chance of some allowance over n. That
    /// takes most from the largest floods, and leaves no class of any key blind. The chance is known, so no rate is
    /// biased.
    #[inline(always)]
    pub fn admit(&mut self, now: Ms, key: Digest, entry: &Entry, log_len: usize) -> Option<f32> {
        let overflow = self.overflow(entry.router);
        if overflow == 0.0 && log_len < SHORT_LOG {
            return Some(entry.weight);
        }
        let (count, epoch) = (&mut self.counts[epoch_counter(key, entry)], (now / EPOCH_MS) as u16);
        *count = EpochCount {
            epoch,
            samples: if count.epoch == epoch { count.samples.saturating_add(1) } else { 1 },
        };

        let mut factor = f32::from(count.samples) / KEPT_IN_FULL;
        if overflow > 0.0 {
            self.overflowed_at = self.overflowed_at.max(now);
            factor *= (HALVINGS_AT_TWICE * overflow.sqrt().sqrt().max(overflow)).exp2();
        }
        if factor <= 1.0 {
            Some(entry.weight)
        } else {
            (self.dice.roll() * factor < 1.0).then_some(entry.weight * factor)
        }
    }
}

#[inline]
fn epoch_counter(key: Digest, entry: &Entry) -> usize {
    mix(key ^ u64::from(entry.router) << 8 ^ entry.class as u64, 0x9e37_79b9_7f4a_7c15) as usize
        % EPOCH_COUNTERS
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: usize = 64 << 20;

    /// Takes all the keys that it can get, and gives how many bytes it then holds.
    fn fill((quota, room): &mut (MemoryQuota, SharedRoom)) -> usize {
        quota.compare_notes(room);
        while quota.ask_for_key(0, 0, Prefix::host(1), Urgency::SuddenBlock).is_some() {}
        while quota.overflow(0) == 0.0 {
            quota.hold_entry(0);
        }
        quota.compare_notes(room);
        room.held.bytes
    }

    fn tracker(memory: &'static Memory) -> (MemoryQuota, SharedRoom) {
        let mut quota = MemoryQuota::new(LIMIT, 1, 0);
        quota.set_routers(1, 1);
        (quota, SharedRoom::within(memory))
    }

    #[test]
    fn any_number_of_full_trackers_keep_within_one_limit_and_each_has_its_share() {
        static MEMORY: Memory = Memory::new(LIMIT);
        let alone = fill(&mut tracker(&TRACKERS_MEMORY));
        for count in [1, 2, 10, 64, 1] {
            let mut trackers = Vec::from_iter((0..count).map(|_| tracker(&MEMORY)));
            let held = Vec::from_iter(trackers.iter_mut().map(fill));
            assert!(held.iter().sum::<usize>() <= LIMIT, "{held:?}");
            assert!(held.iter().all(|&own| own >= alone / 2 / count * 9 / 10), "{held:?}");
            assert!(count > 1 || held[0] == alone);
        }
    }
}
