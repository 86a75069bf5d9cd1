//! What a later order does to an earlier one.
//!
//! That depends on those two alone, and not on whether the later one still stands. So a set of orders with one ranking
//! has one result, in whatever order a zone, a hub or a reader learns of them.

use ipnet::IpNet;

use crate::mitigation::OrderKind::{Blackhole, Divert, Filter, Pause, Release, Resume};
use crate::mitigation::{Order, OrderKind};
use crate::route::{ExactRoute, Treatment};
use crate::time::UnixMs;

const MOST_RELEASED_PIECES: usize = 256;

/// The parts of an order that the rule looks at.
#[derive(Clone, Copy)]
pub struct OrderTerms {
    kind: OrderKind,
    prefix: Option<IpNet>,
    /// The one route that a release takes, or a filter's rule.
    only: Option<Treatment>,
    until: UnixMs,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Effect {
    Ends,
    /// The earlier diversion stays beneath it, since any controller may refuse the later order, or it expires first.
    Covers,
    /// The earlier blackhole stays only for a controller that refuses the diversion.
    Replaces,
    /// It releases this part of a wider route.
    Releases(IpNet),
}

impl OrderTerms {
    pub fn new(
        kind: OrderKind,
        prefix: Option<IpNet>,
        only: Option<Treatment>,
        expires: Option<UnixMs>,
    ) -> Self {
        Self { kind, prefix, only, until: expires.unwrap_or(UnixMs(u64::MAX)) }
    }

    pub fn effect_on(self, earlier: Self) -> Option<Effect> {
        let (is_same, both) = (self.prefix == earlier.prefix, self.prefix.zip(earlier.prefix));
        let is_its_filter = earlier.kind == Filter
            && self.only.zip(earlier.only).is_some_and(|(own, rule)| own.is_like(rule));
        if self.kind == Filter {
            return (is_same && is_its_filter).then_some(Effect::Ends);
        }
        if let Some(only) = self.only {
            let is_its_order = is_its_filter
                || matches!(
                    (only, earlier.kind),
                    (Treatment::Divert, Divert) | (Treatment::Blackhole, Blackhole)
                );
            return match is_same {
                true => (is_its_order || earlier.only == self.only).then_some(Effect::Ends),
                false => (is_its_order && both?.1.contains(&both?.0)).then_some(Effect::Releases(both?.0)),
            };
        }
        match (self.kind, earlier.kind) {
            (Divert, Blackhole) if is_same => Some(Effect::Replaces),
            (Divert, Divert) if is_same && self.until < earlier.until => Some(Effect::Covers),
            (Blackhole, Divert) if is_same => Some(Effect::Covers),
            (Divert, Divert) | (Blackhole, Blackhole) if is_same => Some(Effect::Ends),
            (Release, Release) if (!is_same || earlier.only.is_some()) && self.until < earlier.until => None,
            (Release, Divert | Blackhole | Filter | Release) if both?.0.contains(&both?.1) => {
                Some(Effect::Ends)
            }
            (Release, Divert | Blackhole | Filter) if both?.1.contains(&both?.0) => {
                self.prefix.map(Effect::Releases)
            }
            (Pause, Divert | Blackhole | Filter | Pause) | (Resume, Pause) => Some(Effect::Ends),
            _ => None,
        }
    }
}

/// The widest pieces are kept, and of those the newest.
pub fn add_released(released: &mut Vec<IpNet>, piece: IpNet) {
    if released.iter().any(|own| own.contains(&piece)) {
        return;
    }
    released.retain(|own| !piece.contains(own));
    let place = released.partition_point(|own| own.prefix_len() < piece.prefix_len());
    released.insert(place, piece);
    released.truncate(MOST_RELEASED_PIECES);
}

impl Order {
    /// Whether it counts as given after `other`.
    pub fn follows(&self, other: &Self) -> bool {
        other.precedes(self.id) && !self.arrived_after.contains(&other.id)
    }

    /// Whether it counts as given before the order with that id, unless that one arrived late itself.
    pub fn precedes(&self, id: u64) -> bool {
        self.id < id || self.arrived_after.contains(&id)
    }

    /// What a diversion, blackhole or filter asks for.
    pub fn route(&self) -> Option<ExactRoute> {
        let treatment = match self.kind {
            Divert => Treatment::Divert,
            Blackhole => Treatment::Blackhole,
            Filter => Treatment::Flowspec(self.rule?),
            _ => return None,
        };
        Some(ExactRoute { prefix: self.prefix?.trunc(), treatment })
    }

    /// The one route or rule that it is about, if it names one.
    pub fn named_route(&self) -> Option<Treatment> {
        self.only.or(self.rule.map(Treatment::Flowspec))
    }

    /// Whether it says just what `other` does, and so can only take its place.
    pub fn repeats(&self, other: &Self) -> bool {
        (self.kind, self.prefix, self.named_route()) == (other.kind, other.prefix, other.named_route())
    }

    pub fn terms(&self) -> OrderTerms {
        OrderTerms::new(self.kind, self.prefix, self.named_route(), self.expires_ms)
    }

    /// What `later` does to it.
    pub fn effect_of(&self, later: &Self) -> Option<Effect> {
        later.terms().effect_on(self.terms())
    }

    /// Notes that effect.
    pub fn undergo(&mut self, later: &Self) {
        match self.effect_of(later) {
            Some(Effect::Ends) => _ = self.ended_by.get_or_insert(later.id),
            Some(Effect::Replaces) => self.replaced_by = self.replaced_by.max(Some(later.id)),
            Some(Effect::Releases(piece)) => add_released(&mut self.released, piece),
            Some(Effect::Covers) | None => {}
        }
    }
}
