//! All that the tracker asks of the list of protected prefixes.
//!
//! Nothing else in the tracker is derived from the whole list, so a change costs only as much as what has changed.

use std::sync::Arc;

use floodwatch_model::groups::{self, Limits, PrefixList};
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Protection;
use floodwatch_model::shape::Size;
use floodwatch_rule::tiers::{self, CEILING, FLOOR};
use ipnet::IpNet;

use crate::duty::Duty;
use crate::group::Group;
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
    /// If its keys are forwarded, the share of their group that is heard here. The ceiling is then only that share too.
    pub forwarded_share: Option<f32>,
}

impl Listed {
    pub fn of(length: u8, limits: &Limits) -> Self {
        // A ceiling in bits limits downloads too, which are counted four times more coarsely than floods.
        let own = [limits.floor_pps, limits.floor_bps, limits.ceiling_pps, limits.ceiling_bps];
        let defaults = [FLOOR.pps, FLOOR.bps, CEILING.pps, CEILING.bps / 4.0];
        let shares = own.into_iter().zip(defaults).filter_map(|(own, default)| Some(own? as f32 / default));
        let volume_ceiling =
            tiers::limit(floodwatch_model::shape::Shape::Volume, Prefix::host(0).into(), limits);
        Self {
            length,
            fineness: shares.fold(1.0, f32::min).max(LEAST_FINENESS),
            volume_ceiling,
            forwarded_share: None,
        }
    }

    #[inline]
    pub fn policy(self, key: Prefix) -> SamplingPolicy {
        let breadth = if key.is_host() { Breadth::Host } else { Breadth::Block };
        SamplingPolicy {
            breadth,
            fineness: self.fineness,
            share: self.forwarded_share.unwrap_or(1.0),
            ceiling_weight: self.ceiling_weight(),
        }
    }

    #[inline]
    pub fn ceiling_weight(self) -> f32 {
        let pps = self.volume_ceiling.pps.min(self.volume_ceiling.bps / FULL_FRAME_BITS);
        pps / (CEILING_SAMPLES_PER_S * self.forwarded_share.unwrap_or(1.0))
    }

    #[inline]
    pub fn has_ceiling(self) -> bool {
        self.volume_ceiling.pps.min(self.volume_ceiling.bps) < f32::INFINITY
    }
}

/// What the rule needs to know about a victim's longest listed prefix.
#[derive(Clone, Debug)]
pub struct Terms {
    pub listed: Listed,
    pub limits: Limits,
    /// Its guards, and then the cell.
    pub groups: Vec<Group>,
}

#[derive(Clone)]
pub struct Listings {
    pub list: Arc<PrefixList>,
    pub duty: Duty,
    /// Those that the tracker hears, sorted.
    pub routers: Arc<[VantageId]>,
}

impl Listings {
    /// None if the prefix is not protected: it is outside the list, or exempt.
    pub fn listed(&self, prefix: Prefix) -> Option<Listed> {
        if self.list.is_empty() {
            return self.by_duty(Listed::of(0, &Limits::default()), &[]);
        }
        let row = self.longest(prefix).filter(|row| !row.limits.is_exempt)?;
        self.by_duty(Listed::of(Prefix::from(row.net).length(), &row.limits), &row.guards)
    }

    fn by_duty(&self, listed: Listed, guards: &[groups::Guard]) -> Option<Listed> {
        let forwarded_share = self.duty.forwarded_share(&self.routers, guards);
        let volume_ceiling = tiers::times(listed.volume_ceiling, forwarded_share.unwrap_or(1.0));
        let has_group = self.duty.decides_cell() || guards.iter().any(|guard| self.duty.decides_guard(guard));
        has_group.then_some(Listed { forwarded_share, volume_ceiling, ..listed })
    }

    pub fn terms(&self, prefix: Prefix) -> Option<Terms> {
        let (listed, row) = (self.listed(prefix)?, self.longest(prefix));
        let guards = row.into_iter().flat_map(|row| &row.guards).filter(|it| self.duty.decides_guard(it));
        let limits = row.map(|row| row.limits).unwrap_or_default();
        Some(Terms {
            listed,
            limits,
            groups: guards.map(Group::of).chain(self.duty.decides_cell().then_some(Group::Cell)).collect(),
        })
    }

    /// None if all addresses of `block` have the same longest prefix.
    pub fn first_within(&self, block: Prefix) -> Option<Prefix> {
        self.rows_within(block).next()
    }

    /// The rows that are narrower than the block, and lie in it.
    pub fn rows_within(&self, block: Prefix) -> impl Iterator<Item = Prefix> {
        self.list.within(block.into()).map(|row| row.net.into()).filter(move |&row| row != block)
    }

    /// The addresses of a prefix that no narrower protected row has.
    pub fn parts_outside_rows(&self, prefix: Prefix) -> Vec<Prefix> {
        let all_of_v4 = Prefix::from(IpNet::default());
        let (mut parts, mut pending) = (Vec::new(), vec![prefix]);
        while let Some(part) = pending.pop() {
            if self.listed(part).is_some_and(|it| it.length > prefix.length()) {
                continue;
            }
            match self.first_within(part).is_some() || part != all_of_v4 && part.contains(all_of_v4) {
                true => {
                    pending.extend([part.last(), part.first()].map(|it| Prefix::new(it, part.length() + 1)))
                }
                false => parts.push(part),
            }
        }
        parts
    }

    /// The prefixes whose rows differ in `next`.
    pub fn changes(&self, next: &Self) -> Vec<Prefix> {
        let rows = self.list.diff(&next.list).into_iter().map(|difference| difference.net.into());
        // An empty list protects everything.
        rows.chain((self.list.is_empty() != next.list.is_empty()).then(Prefix::default)).collect()
    }

    /// Why a prefix is not [listed](Self::listed).
    pub fn lack_of(&self, prefix: Prefix) -> Protection {
        let is_exempt = self.longest(prefix).is_some_and(|row| row.limits.is_exempt);
        if is_exempt { Protection::Exempt } else { Protection::Unlisted }
    }

    /// An exempt prefix is not.
    pub fn is_outside(&self, prefix: Prefix) -> bool {
        !self.list.is_empty() && self.longest(prefix).is_none()
    }

    fn longest(&self, prefix: Prefix) -> Option<&groups::Prefix> {
        self.list.longest(prefix.into())
    }
}
