//! Who speaks for which addresses, and how many of them may lie.

use std::collections::HashMap;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::ids::GuardId;
use crate::names::VantageId;

/// How many members of a cell or a guard may lie.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tolerance {
    pub share: f64,
    pub most: Option<u32>,
}

impl Tolerance {
    /// f, for a group of `roster` members.
    pub fn liars(self, roster: usize) -> usize {
        // The nudge makes 0.3333 of 12 four liars, and 0.29 of 100 not 28.
        let liars = (roster as f64 * self.share + 1e-3) as usize;
        self.most.map_or(liars, |most| liars.min(most as usize))
    }
}

/// The edge routers, side by side, that one exit to a customer attaches to. All are in one region.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Guard {
    /// Sorted, without repeats.
    pub vantages: Vec<VantageId>,
}

impl Guard {
    pub fn id(&self) -> GuardId {
        GuardId::of(&self.vantages)
    }
}

/// A customer's own limits. A missing one is the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Limits {
    /// No rise below the floor is an attack.
    pub floor_pps: Option<u64>,
    pub floor_bps: Option<u64>,
    /// Any traffic above a ceiling is one.
    pub ceiling_pps: Option<u64>,
    pub ceiling_bps: Option<u64>,
    /// Nothing is.
    pub is_exempt: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prefix {
    pub net: IpNet,
    pub customer: Option<SmolStr>,
    /// Places in [`PrefixList::guards`]. They speak for the addresses whose longest prefix this is.
    pub guards: Vec<u32>,
    pub limits: Limits,
}

/// The addresses that the network protects. If there are none, it protects all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefixList {
    /// Sorted by `net`, without repeats.
    pub prefixes: Vec<Prefix>,
    pub guards: Vec<Guard>,
}

/// One prefix as an operator lists it. A prefix with several guards may be listed once for each.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Listing {
    pub net: IpNet,
    pub customer: Option<SmolStr>,
    pub guards: Vec<Vec<VantageId>>,
    pub limits: Limits,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ListingError {
    #[error("{0} has bits set beyond its length: write {trunc}, or a longer length", trunc = .0.trunc())]
    HostBits(IpNet),
    #[error("{0} has a floor above its ceiling: swap them, or remove one")]
    FloorAboveCeiling(IpNet),
    #[error("{0} has a ceiling of 0, which makes all its traffic an attack: leave it empty for the default")]
    NoCeiling(IpNet),
    #[error("{0} is listed with two customers, or two sets of limits: make them agree")]
    Twice(IpNet),
}

impl Listing {
    pub fn check(&self) -> Result<(), ListingError> {
        let Limits { floor_pps, floor_bps, ceiling_pps, ceiling_bps, .. } = self.limits;
        if self.net != self.net.trunc() {
            return Err(ListingError::HostBits(self.net));
        }
        for (floor, ceiling) in [(floor_pps, ceiling_pps), (floor_bps, ceiling_bps)] {
            match ceiling {
                Some(0) => return Err(ListingError::NoCeiling(self.net)),
                Some(_) if floor > ceiling => return Err(ListingError::FloorAboveCeiling(self.net)),
                _ => {}
            }
        }
        Ok(())
    }
}

impl PrefixList {
    /// The same listings give the same list, in whatever order they come.
    pub fn new(mut listings: Vec<Listing>) -> Result<Self, ListingError> {
        listings.iter().try_for_each(Listing::check)?;
        listings.sort_by_key(|listing| listing.net);
        let (mut list, mut places) = (Self::default(), HashMap::new());
        for same in listings.chunk_by_mut(|a, b| a.net == b.net) {
            let mut guards: Vec<_> = same.iter_mut().flat_map(|listing| listing.guards.drain(..)).collect();
            let Listing { net, ref customer, limits, .. } = same[0];
            if same.iter().any(|other| (&other.customer, other.limits) != (customer, limits)) {
                return Err(ListingError::Twice(net));
            }
            for vantages in &mut guards {
                vantages.sort_unstable();
                vantages.dedup();
            }
            guards.retain(|vantages| !vantages.is_empty());
            guards.sort_unstable();
            guards.dedup();
            let place = |vantages| {
                *places.entry(vantages).or_insert_with_key(|vantages: &Vec<_>| {
                    list.guards.push(Guard { vantages: vantages.clone() });
                    list.guards.len() as u32 - 1
                })
            };
            let guards = guards.into_iter().map(place).collect();
            list.prefixes.push(Prefix { net, customer: customer.clone(), guards, limits });
        }
        Ok(list)
    }

    pub fn is_empty(&self) -> bool {
        self.prefixes.is_empty()
    }

    pub fn guards_of<'a>(&'a self, prefix: &'a Prefix) -> impl Iterator<Item = &'a Guard> {
        prefix.guards.iter().map(|&place| &self.guards[place as usize])
    }
}
