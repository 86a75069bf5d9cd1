//! What each sample needs to know of the list of protected prefixes, and a cache of that.

use std::ops::RangeInclusive;

use floodwatch_model::groups::{Guard, Limits, PrefixList};
use floodwatch_model::sample::Protection;
use floodwatch_model::shape::Size;
use floodwatch_rule::tiers::{self, CEILING, FLOOR};
use rustc_hash::FxHashMap;

use crate::chance::{Digest, Digester};
use crate::prefix::Prefix;
use crate::sampling::{Breadth, SamplingPolicy};

/// How many blocks have their listing at hand. A search among a million prefixes costs ten times as much.
const CACHED_BLOCKS: usize = 100_000;
/// No limit counts as lower than this share of the default, or every single sample would pick a key.
const LEAST_FINENESS: f32 = 1e-3;

/// A host at a ceiling that is set keeps so many samples, which in the longest window give its rate to 3%.
const CEILING_SAMPLES_PER_S: f32 = 128.0;
const FULL_FRAME_BITS: f32 = 8.0 * 1518.0;

/// What each sample needs to know about its longest listed prefix.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Listed {
    /// The prefix's length, as in a [`Prefix`].
    pub length: u8,
    /// Its lowest limit, as a share of the default.
    pub fineness: f32,
    /// The ceiling on all of a host's traffic. It is infinite unless the operator has set one.
    pub volume_ceiling: Size,
}

impl Listed {
    /// With the guards of its row. None if the prefix is not protected: it is outside the list, or exempt.
    pub fn in_list(list: &PrefixList, prefix: Prefix) -> Option<(Self, &[Guard])> {
        if list.is_empty() {
            return Some((Self::of(0, &Limits::default()), &[]));
        }
        let row = list.longest(prefix.into()).filter(|row| !row.limits.is_exempt)?;
        Some((Self::of(Prefix::from(row.net).length(), &row.limits), &row.guards))
    }

    pub fn of(length: u8, limits: &Limits) -> Self {
        // A ceiling in bits limits downloads too, which are counted four times more coarsely than floods.
        let own = [limits.floor_pps, limits.floor_bps, limits.ceiling_pps, limits.ceiling_bps];
        let defaults = [FLOOR.pps, FLOOR.bps, CEILING.pps, CEILING.bps / 4.0];
        let shares = own.into_iter().zip(defaults).filter_map(|(own, default)| Some(own? as f32 / default));
        let volume_ceiling =
            tiers::limit(floodwatch_model::shape::Shape::Volume, Prefix::host(0).into(), limits);
        Self { length, fineness: shares.fold(1.0, f32::min).max(LEAST_FINENESS), volume_ceiling }
    }

    #[inline]
    pub fn policy(self, key: Prefix) -> SamplingPolicy {
        let breadth = if key.is_host() { Breadth::Host } else { Breadth::Block };
        SamplingPolicy { breadth, fineness: self.fineness, ceiling_weight: self.ceiling_weight() }
    }

    #[inline]
    pub fn ceiling_weight(self) -> f32 {
        let pps = self.volume_ceiling.pps.min(self.volume_ceiling.bps / FULL_FRAME_BITS);
        pps / CEILING_SAMPLES_PER_S
    }

    #[inline]
    pub fn has_ceiling(self) -> bool {
        self.volume_ceiling.pps.min(self.volume_ceiling.bps) < f32::INFINITY
    }
}

/// A list of prefixes, or the part of one that its user cares for.
pub trait Lookup {
    fn list(&self) -> &PrefixList;

    /// It must be the same for all prefixes that have the same longest row.
    fn listed(&self, prefix: Prefix) -> Option<Listed>;
}

impl Lookup for PrefixList {
    fn list(&self) -> &PrefixList {
        self
    }

    fn listed(&self, prefix: Prefix) -> Option<Listed> {
        Some(Listed::in_list(self, prefix)?.0)
    }
}

/// The listing of a whole block.
#[derive(Clone, Copy)]
enum BlockListing {
    Whole(Listed),
    Unprotected(Protection),
    /// Its addresses differ. Its parts of this length are looked up next.
    Divided(u8),
}

/// Remembers what one [`Lookup`] has said.
pub struct ListingCache {
    /// A block is in here only if a wider one is divided, so for most lists it fits the processor's cache.
    blocks: FxHashMap<Digest, BlockListing>,
    digester: Digester,
}

impl ListingCache {
    /// `seed` must be secret.
    pub fn new(seed: u64) -> Self {
        Self { blocks: FxHashMap::default(), digester: Digester { seed } }
    }

    /// Call it for each prefix whose row has changed.
    pub fn forget(&mut self, prefix: Prefix) {
        let lengths = cached_lengths(prefix.first());
        match prefix.length() >= *lengths.end() {
            true => lengths
                .for_each(|it| _ = self.blocks.remove(&self.digester.of(Prefix::new(prefix.first(), it)))),
            false => self.blocks = FxHashMap::default(),
        }
    }

    /// The address's listing, or why it has none.
    #[inline(always)]
    pub fn get(&mut self, lookup: &impl Lookup, address: u128) -> Result<Listed, Protection> {
        let mut length = *cached_lengths(address).start();
        while length < 128 {
            let block = Prefix::new(address, length);
            let known = self.blocks.get(&self.digester.of(block)).copied();
            match known.unwrap_or_else(|| self.look_up(lookup, block)) {
                BlockListing::Whole(listed) => return Ok(listed),
                BlockListing::Unprotected(why) => return Err(why),
                BlockListing::Divided(next) => length = next,
            }
        }
        listing(lookup, Prefix::host(address))
    }

    #[cold]
    fn look_up(&mut self, lookup: &impl Lookup, block: Prefix) -> BlockListing {
        let narrowest = *cached_lengths(block.first()).end();
        let mut parts = lookup.list().within(block.into()).map(|row| Prefix::from(row.net));
        let listing = match parts.find(|&part| part != block) {
            Some(_) if block.length() == narrowest => BlockListing::Divided(128),
            Some(part) => BlockListing::Divided(part.length().next_multiple_of(4).min(narrowest)),
            None => listing(lookup, block).map_or_else(BlockListing::Unprotected, BlockListing::Whole),
        };
        if self.blocks.len() >= CACHED_BLOCKS {
            self.blocks.clear();
        }
        self.blocks.insert(self.digester.of(block), listing);
        listing
    }
}

fn listing(lookup: &impl Lookup, prefix: Prefix) -> Result<Listed, Protection> {
    lookup.listed(prefix).ok_or_else(|| {
        let is_exempt = lookup.list().longest(prefix.into()).is_some_and(|row| row.limits.is_exempt);
        if is_exempt { Protection::Exempt } else { Protection::Unlisted }
    })
}

/// From the /16 to the /24, or in IPv6 from the /32 to the /48.
#[inline]
fn cached_lengths(address: u128) -> RangeInclusive<u8> {
    if Prefix::host(address).is_v4() { 112..=120 } else { 32..=48 }
}
