//! What each sample needs to know of the list of protected prefixes.

use floodwatch_model::groups::{Guard, Limits, PrefixList};
use floodwatch_model::shape::Size;
use floodwatch_rule::tiers::{self, CEILING, FLOOR};

pub use crate::listing_cache::ListingCache;
use crate::prefix::Prefix;
use crate::sampling::{Breadth, SamplingPolicy};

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

/// The prefixes whose rows differ in `next`.
pub fn changes(list: &PrefixList, next: &PrefixList) -> Vec<Prefix> {
    let rows = list.diff(next).into_iter().map(|difference| difference.net.into());
    // An empty list protects everything.
    rows.chain((list.is_empty() != next.is_empty()).then(Prefix::default)).collect()
}
