//! The first stage, which works by router: it dates, classifies and thins each sample.
//!
//! It keeps nothing about any destination, so each reading thread has its own. Three in four calm samples end here,
//! while they are still in that thread's cache. Passing one to another core costs more than all of this.

use std::sync::Arc;

use floodwatch_model::expected::{ExpectedList, PacketTraits};
use floodwatch_model::groups::PrefixList;
use floodwatch_model::sample::{Delivery, Protection, Sample};
use floodwatch_model::shape::{Class, FULL_SEGMENT};
use floodwatch_model::time::UnixMs;
use floodwatch_rule::survey::Header;

use crate::chance::{Dice, mix};
use crate::listing::{Listed, ListingCache, Lookup, changes};
use crate::listing_cache::Listing;
use crate::prefix::Prefix;
use crate::sampling::{Breadth, SamplingPolicy};
use crate::time::{Ms, millis};

/// A router's place in its tracker. It stays the same when the roster changes.
pub type RouterIndex = u16;

/// Samples that are known only to lie within a longer time than this are taken to be spread evenly over it.
const LONGEST_DATAGRAM_MS: Ms = 2000;
/// The fineness and the ceiling weight of a prefix with no limits of its own.
const DEFAULT_LIMITS: (f32, f32) = (1.0, f32::INFINITY);

/// A sample, as the tracker keeps it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Entry {
    pub destination: u128,
    /// It had surely passed by then,
    pub at: Ms,
    /// and at most this long before.
    pub span_ms: u16,
    /// By its place in its datagram, it passed this long before `at`.
    pub lead_ms: u16,
    pub router: RouterIndex,
    /// How many packets it stands for, after thinning.
    pub weight: f32,
    pub class: Class,
    pub length: u16,
    /// A digest of the source address.
    pub source: u16,
    pub source_port: u16,
    pub destination_port: u16,
}

impl Entry {
    /// The best guess at when it passed.
    #[inline]
    pub fn passed_at(&self) -> Ms {
        self.at - Ms::from(self.lead_ms)
    }

    #[inline]
    pub fn header(&self) -> Header {
        let Self { class, length, source, source_port, destination_port, .. } = *self;
        Header { class, length, source, source_port, destination_port }
    }

    #[inline]
    pub fn bits(&self) -> f32 {
        self.weight * 8.0 * f32::from(self.length)
    }
}

/// A sample that has outlasted the thinning, on its way to its tracker.
#[derive(Clone, Copy, Debug)]
pub struct Survivor {
    /// With its router's weight, and without its router.
    pub entry: Entry,
    /// One roll of the dice decides all of its thinning, so what a block keeps is a part of what its hosts keep.
    roll: f32,
    /// As in [`Listed`].
    fineness: f32,
    ceiling_weight: f32,
    /// Its weights are so many times larger, since a relay has kept only one in as many.
    scale: f32,
}

/// A [`Survivor`] on its way across the network. Of its roll, only the outcome is left.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Portable {
    pub entry: Entry,
    /// Its prefix's fineness and ceiling weight, unless the default ones give the same weights. They travel with it, so
    /// that no weight changes while the two ends have different lists.
    pub limits: Option<(f32, f32)>,
    /// Whether it counts for the blocks around its host too.
    pub is_in_block: bool,
    /// How often its scale was doubled.
    pub doublings: u8,
}

impl Portable {
    /// `chance` is a new roll from 0 up to 1. None if no intake could have kept such a sample.
    #[inline]
    pub fn arrive(self, chance: f32) -> Option<Survivor> {
        let Self { entry, limits, is_in_block, doublings } = self;
        let (fineness, ceiling_weight) = limits.unwrap_or(DEFAULT_LIMITS);
        let scale = (1_u32 << doublings) as f32;
        let sample = Survivor { entry, roll: 0.0, fineness, ceiling_weight, scale };
        let [host, block] =
            [Breadth::Host, Breadth::Block].map(|it| entry.weight / sample.thinned_weight(it));
        let (least, most) = if is_in_block { (0.0, block) } else { (block, host) };
        // It keeps clear of the edges, where rounding could change the outcome.
        let roll = least + (most - least) * (0.001 + 0.998 * chance);
        let is_possible = least < most && fineness > 0.0 && fineness <= 1.0 && ceiling_weight >= 0.0;
        is_possible.then_some(Survivor { roll, ..sample })
    }
}

impl Survivor {
    #[inline]
    pub fn portable(&self) -> Portable {
        let (fineness, ceiling_weight) = DEFAULT_LIMITS;
        let (limits, usual) =
            ((self.fineness, self.ceiling_weight), Self { fineness, ceiling_weight, ..*self });
        let differs = |breadth| self.thinned_weight(breadth) != usual.thinned_weight(breadth);
        let has_limits = limits != DEFAULT_LIMITS && (differs(Breadth::Host) || differs(Breadth::Block));
        Portable {
            entry: self.entry,
            limits: has_limits.then_some(limits),
            is_in_block: self.weight_for(Breadth::Block) > 0.0,
            doublings: (self.scale as u32).ilog2() as u8,
        }
    }

    /// For a sample that has outlasted so many even chances.
    #[inline]
    pub fn doubled(self, times: u8) -> Self {
        Self { scale: self.scale * (1_u32 << times) as f32, ..self }
    }

    /// What it would be if its router sampled so many times more coarsely.
    pub fn coarser(self, factor: f32) -> Option<Self> {
        let entry = Entry { weight: self.entry.weight * factor, ..self.entry };
        Some(Self { entry, roll: self.roll * factor, ..self }).filter(|it| it.packets() > 0.0)
    }

    pub fn destination(&self) -> u128 {
        self.entry.destination
    }

    /// How many it stands for.
    #[inline]
    pub fn packets(&self) -> f32 {
        self.weight_for(Breadth::Host)
    }

    /// For the router with that index. No sample is dated after `now`.
    #[inline]
    pub fn observed(&self, now: Ms, router: RouterIndex, listed: Listed, is_slow: bool) -> Observation {
        let entry = Entry { router, weight: self.packets(), at: self.entry.at.min(now), ..self.entry };
        Observation { entry, block_weight: self.weight_for(Breadth::Block), listed, is_slow }
    }

    /// Zero if it is thinned out.
    #[inline]
    fn weight_for(&self, breadth: Breadth) -> f32 {
        let thinned = self.thinned_weight(breadth);
        if outlasts(self.roll, self.entry.weight, thinned) { thinned * self.scale } else { 0.0 }
    }

    #[inline]
    fn thinned_weight(&self, breadth: Breadth) -> f32 {
        let Self { entry, fineness, ceiling_weight, .. } = *self;
        SamplingPolicy { breadth, fineness, ceiling_weight }.thinned(entry.class, entry.weight)
    }
}

/// What a delivery says of its router, apart from any destination.
#[derive(Clone, Copy, Debug)]
pub struct Summary {
    pub at: Ms,
    /// That of its first sample.
    pub weight: f32,
    pub packets: f32,
    /// Whether it comes from a flow cache.
    pub is_slow: bool,
    /// None if it has no TCP.
    pub lacks_flags: Option<bool>,
    /// Whether overload has made its weight larger than the router's.
    pub is_thinned: bool,
}

impl Summary {
    /// None if it has no samples.
    #[inline]
    pub fn of(&Delivery { to, samples, is_slow, .. }: &Delivery) -> Option<Self> {
        let weight = samples.first()?.weight as f32;
        let tcp = samples.iter().find(|sample| sample.protocol == Sample::TCP);
        let lacks_flags = tcp.map(|tcp| tcp.flags & Sample::GUESSED != 0);
        Some(Self {
            at: millis(to),
            weight,
            packets: weight * samples.len() as f32,
            is_slow,
            lacks_flags,
            is_thinned: false,
        })
    }

    /// As [`Survivor::coarser`].
    pub fn coarser(self, factor: f32) -> Self {
        Self { weight: self.weight * factor, is_thinned: self.is_thinned || factor > 1.0, ..self }
    }
}

/// A sample on its way to its shard.
#[derive(Clone, Copy, Debug)]
pub struct Observation {
    /// With the weight that it has for its host.
    pub entry: Entry,
    /// Its weight for the blocks around that, or zero if it was thinned out of those.
    pub block_weight: f32,
    pub listed: Listed,
    /// Whether it comes from a flow cache.
    pub is_slow: bool,
}

#[derive(Clone, Copy, Default)]
struct Pick {
    /// In its run.
    place: u32,
    roll: f32,
    fineness: f32,
    ceiling_weight: f32,
}

/// The intake has no use for a prefix's length. Without it, neighbours with the same limits are one leaf of the cache.
struct LimitsOnly<'a>(&'a PrefixList);

impl Lookup for LimitsOnly<'_> {
    fn list(&self) -> &PrefixList {
        self.0
    }

    fn listed(&self, prefix: Prefix) -> Option<Listed> {
        Some(Listed { length: 0, ..self.0.listed(prefix)? })
    }
}

pub struct Intake {
    list: Arc<PrefixList>,
    listings: ListingCache,
    dice: Dice,
    /// Whether each delivery sets the dice by its own times. Any intake with the same clock then keeps the same of its
    /// samples, whatever else it hears. It is for comparing two layouts' records, and off so that the dice are secret.
    pub is_in_lockstep: bool,
    /// Begins with those of the `delivered` samples.
    kinds: Vec<(Class, Protection)>,
    delivered: usize,
    /// Begins with the samples of the present run that outlast the thinning.
    picks: Vec<Pick>,
}

impl Intake {
    /// `seed` must be secret.
    pub fn new(list: Arc<PrefixList>, seed: u64) -> Self {
        Self {
            list,
            listings: ListingCache::default(),
            dice: Dice { state: seed },
            is_in_lockstep: false,
            kinds: Vec::new(),
            delivered: 0,
            picks: Vec::new(),
        }
    }

    /// Call it before the tracker is given them, so that a new prefix misses none of the samples that it learns from.
    pub fn set_prefixes(&mut self, list: Arc<PrefixList>) {
        let former = std::mem::replace(&mut self.list, list);
        if !self.listings.is_empty() {
            changes(&former, &self.list).into_iter().for_each(|prefix| self.listings.forget(prefix));
        }
    }

    /// For each sample of the last delivery.
    pub fn kinds(&self) -> &[(Class, Protection)] {
        &self.kinds[..self.delivered]
    }

    /// Marks the expected ones among the last delivery's [kinds](Self::kinds), so that they flood no whole link. Only an
    /// owner can hold them against their ceiling, so they are kept for that.
    pub fn exempt_expected(&mut self, expected: &ExpectedList, now: UnixMs, samples: &[Sample]) {
        for (sample, (class, protection)) in samples.iter().zip(&mut self.kinds) {
            let &Sample { destination, length, source_port, destination_port, .. } = sample;
            let packet = PacketTraits { class: *class, length, source_port, destination_port };
            if *protection == Protection::Protected && expected.find(now, destination, packet).is_some() {
                *protection = Protection::Exempt;
            }
        }
    }

    /// Adds the samples that any key has a use for.
    #[inline]
    pub fn thin(&mut self, delivery: &Delivery, out: &mut Vec<Survivor>) {
        let &Delivery { from, to, samples, is_slow } = delivery;
        if self.is_in_lockstep {
            self.dice.state = mix(from.0.as_nanos() as u64, !to.0.as_nanos() as u64);
        }
        if self.kinds.len() < samples.len() {
            self.kinds.resize(samples.len(), (Class::Other, Protection::Unlisted));
            self.picks.resize(samples.len(), Pick::default());
        }
        self.delivered = 0;
        self.listings.prefetch(samples.iter().map(|sample| sample.destination));
        let until = millis(to);
        let span_ms = (until - millis(from)).max(0);
        let is_spread = is_slow || span_ms > LONGEST_DATAGRAM_MS;
        // The copies of one cached flow share the whole span. A datagram's samples all do.
        while let rest @ [first, ..] = &samples[self.delivered..] {
            let run = if is_slow { &rest[..rest.iter().take_while(|it| *it == first).count()] } else { rest };
            let apart_ms = span_ms as f32 / run.len() as f32;
            let phase = if is_spread { self.dice.roll() } else { 0.5 };
            let (picked, kinds) = (self.pick(run, is_slow), &self.kinds[self.delivered..]);
            out.extend(self.picks[..picked].iter().map(|&Pick { place, roll, fineness, ceiling_weight }| {
                let (sample, (class, _)) = (&run[place as usize], kinds[place as usize]);
                let lead_ms = (((run.len() as u32 - place) as f32 - phase) * apart_ms) as Ms;
                let (at, span_ms, lead_ms) =
                    if is_spread { (until - lead_ms, 0, 0) } else { (until, span_ms as u16, lead_ms as u16) };
                let entry = Entry {
                    destination: sample.destination,
                    at,
                    span_ms,
                    lead_ms,
                    router: 0,
                    weight: sample.weight as f32,
                    class,
                    length: sample.length,
                    source: (sample.source_digest().wrapping_mul(0x9e37_79b1) >> 16) as u16,
                    source_port: sample.source_port,
                    destination_port: sample.destination_port,
                };
                Survivor { entry, roll, fineness, ceiling_weight, scale: 1.0 }
            }));
            self.delivered += run.len();
        }
    }

    /// Classifies the run's samples, and gives how many are for protected addresses and outlast the thinning. Chance
    /// decides that, so nothing branches on it.
    #[inline(always)]
    fn pick(&mut self, run: &[Sample], is_slow: bool) -> usize {
        let Self { list, listings, dice, kinds, picks, delivered, .. } = self;
        let mut picked = 0;
        for ((place, sample), kind) in (0..).zip(run).zip(&mut kinds[*delivered..]) {
            let class = if is_slow { class_of_flow(sample) } else { Class::of(sample) };
            let Listing { listed, ceiling_weight } = match sample.destination {
                0 => &Listing { listed: Err(Protection::Unlisted), ceiling_weight: 0.0 },
                address => listings.listing(&LimitsOnly(list), address),
            };
            *kind = (class, listed.err().unwrap_or(Protection::Protected));
            let (&Ok(Listed { fineness, .. }), &ceiling_weight) = (listed, ceiling_weight) else { continue };
            let (policy, roll) =
                (SamplingPolicy { breadth: Breadth::Host, fineness, ceiling_weight }, dice.roll());
            picks[picked] = Pick { place, roll, fineness, ceiling_weight };
            picked += usize::from(outlasts(
                roll,
                sample.weight as f32,
                policy.thinned(class, sample.weight as f32),
            ));
        }
        picked
    }
}

/// Whether a sample stays when it is thinned from one weight to another.
#[inline(always)]
fn outlasts(roll: f32, weight: f32, thinned: f32) -> bool {
    roll * thinned < weight
}

/// One push among a flow's full segments marks its whole record, so there it says nothing.
#[inline(never)]
fn class_of_flow(flow: &Sample) -> Class {
    let is_bulk = flow.length >= FULL_SEGMENT && flow.flags & Sample::SYN == 0;
    Class::of(&Sample { flags: if is_bulk { flow.flags & !Sample::PSH } else { flow.flags }, ..*flow })
}
