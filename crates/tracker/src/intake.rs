//! The first stage, which works by router: it dates, classifies and thins each sample.
//!
//! It keeps nothing about any destination, so each reading thread can have its own. What it gives out is sharded by
//! [`Observation::shard_block`], so that all routers' samples of a victim meet and the trimming stays exact.

use floodwatch_model::claim::{Class, FULL_SEGMENT};
use floodwatch_model::sample::{Delivery, Sample};
use floodwatch_rule::survey::Header;
use rustc_hash::FxHashMap;

use crate::chance::{Dice, Digest, Digester};
use crate::listings::{Listed, Listings};
use crate::prefix::Prefix;
use crate::routers::RouterIndex;
use crate::sampling::{Breadth, SamplingPolicy};
use crate::time::{LATEST_MS, Ms, millis};

/// Samples that are known only to lie within a longer time than this are taken to be spread evenly over it.
const LONGEST_DATAGRAM_MS: Ms = 2000;
/// How many blocks have their listing at hand. A search among a million prefixes costs ten times as much.
const CACHED_BLOCKS: usize = 100_000;

/// A sample, as the tracker keeps it.
#[derive(Clone, Copy, Debug)]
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

/// A sample that has outlasted the thinning, on its way to its shard.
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

impl Observation {
    /// The widest block that it can count for: its /16, or in IPv6 its /32.
    #[inline]
    pub fn shard_block(&self) -> Prefix {
        Prefix::host(self.entry.destination).widest_block()
    }
}

/// The listing of a whole block.
#[derive(Clone, Copy)]
enum BlockListing {
    Whole(Listed),
    Unprotected,
    /// Its addresses differ.
    Divided,
}

pub struct Intake {
    listings: Listings,
    /// A /24 is in here only if its /16 is divided, so for most lists it fits the processor's cache.
    cache: FxHashMap<Digest, BlockListing>,
    digester: Digester,
    dice: Dice,
}

impl Intake {
    pub fn new(listings: Listings, seed: u64) -> Self {
        Self {
            listings,
            cache: FxHashMap::default(),
            digester: Digester { seed },
            dice: Dice { state: seed },
        }
    }

    /// It must then [forget](Self::forget) each prefix that has changed.
    pub fn set_listings(&mut self, listings: Listings) {
        self.listings = listings;
    }

    pub fn forget(&mut self, prefix: Prefix) {
        let blocks @ [_, narrow] = cached_blocks(prefix.first());
        match narrow.contains(prefix) {
            true => blocks.into_iter().for_each(|block| _ = self.cache.remove(&self.digester.of(block))),
            false => self.cache = FxHashMap::default(),
        }
    }

    #[inline]
    pub fn observe(&mut self, now: Ms, router: RouterIndex, delivery: &Delivery, out: &mut Vec<Observation>) {
        let until = millis(delivery.to).min(now);
        let span_ms = (until - millis(delivery.from)).max(0);
        let is_spread = delivery.is_slow || span_ms > LONGEST_DATAGRAM_MS;
        // The copies of one cached flow share the whole span. A datagram's samples all do.
        for run in delivery.samples.chunk_by(|one, next| !delivery.is_slow || one == next) {
            let apart_ms = span_ms as f32 / run.len() as f32;
            let phase = if is_spread { self.dice.roll() } else { 0.5 };
            for (place, sample) in run.iter().enumerate() {
                let lead_ms = (((run.len() - place) as f32 - phase) * apart_ms) as Ms;
                let Some(mut observation) = self.thin(router, sample, delivery.is_slow) else { continue };
                let entry = &mut observation.entry;
                (entry.at, entry.span_ms, entry.lead_ms) =
                    if is_spread { (until - lead_ms, 0, 0) } else { (until, span_ms as u16, lead_ms as u16) };
                if entry.at > now - LATEST_MS {
                    out.push(observation);
                }
            }
        }
    }

    /// None if the sample is thinned out, or is not for a protected address. The rest is not dated yet.
    #[inline]
    fn thin(&mut self, router: RouterIndex, sample: &Sample, is_slow: bool) -> Option<Observation> {
        let listed = self.listed(sample.destination).filter(|_| sample.destination != 0)?;
        let class = if is_slow { class_of_flow(sample) } else { Class::of(sample) };
        let (weight, roll) = (sample.weight as f32, self.dice.roll());
        let [host_weight, block_weight] = [Breadth::Host, Breadth::Block].map(|breadth| {
            let thinned =
                SamplingPolicy { breadth, fineness: listed.fineness, share: 1.0 }.thinned(class, weight);
            if roll * thinned < weight { thinned } else { 0.0 }
        });
        let entry = Entry {
            destination: sample.destination,
            at: 0,
            span_ms: 0,
            lead_ms: 0,
            router,
            weight: host_weight,
            class,
            length: sample.length,
            source: (sample.source_digest().wrapping_mul(0x9e37_79b1) >> 16) as u16,
            source_port: sample.source_port,
            destination_port: sample.destination_port,
        };
        (host_weight > 0.0).then_some(Observation { entry, block_weight, listed, is_slow })
    }

    #[inline]
    pub fn listed(&mut self, address: u128) -> Option<Listed> {
        for block in cached_blocks(address) {
            match self.cache.get(&self.digester.of(block)).copied().unwrap_or_else(|| self.look_up(block)) {
                BlockListing::Whole(listed) => return Some(listed),
                BlockListing::Unprotected => return None,
                BlockListing::Divided => {}
            }
        }
        self.listings.listed(Prefix::host(address))
    }

    #[cold]
    fn look_up(&mut self, block: Prefix) -> BlockListing {
        let listing = match self.listings.is_divided(block) {
            true => BlockListing::Divided,
            false => self.listings.listed(block).map_or(BlockListing::Unprotected, BlockListing::Whole),
        };
        if self.cache.len() >= CACHED_BLOCKS {
            self.cache.clear();
        }
        self.cache.insert(self.digester.of(block), listing);
        listing
    }
}

/// The /16 and the /24, or in IPv6 the /32 and the /48.
#[inline]
fn cached_blocks(address: u128) -> [Prefix; 2] {
    let host = Prefix::host(address);
    [host.widest_block(), Prefix::new(address, if host.is_v4() { 120 } else { 48 })]
}

/// One push among a flow's full segments marks its whole record, so there it says nothing.
fn class_of_flow(flow: &Sample) -> Class {
    let is_bulk = flow.length >= FULL_SEGMENT && flow.flags & Sample::SYN == 0;
    Class::of(&Sample { flags: if is_bulk { flow.flags & !Sample::PSH } else { flow.flags }, ..*flow })
}
