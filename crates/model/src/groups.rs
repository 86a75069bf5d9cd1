//! Who speaks for which addresses, and how many of them may lie.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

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

/// A customer's own limits. A missing one is the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
