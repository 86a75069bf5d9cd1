//! Some rows of the prefix list, of the roster and of expected traffic, by their keys.

use std::collections::BTreeSet;

use floodwatch_model::expected::ExpectationKey;
use floodwatch_model::names::VantageId;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::ClusterFile;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rows {
    pub prefixes: BTreeSet<IpNet>,
    pub routers: BTreeSet<VantageId>,
    /// No folder has any.
    #[serde(skip)]
    pub expected: BTreeSet<ExpectationKey>,
}

impl Rows {
    pub fn is_empty(&self) -> bool {
        self.prefixes.is_empty() && self.routers.is_empty() && self.expected.is_empty()
    }

    pub fn extend(&mut self, other: Self) {
        self.prefixes.extend(other.prefixes);
        self.routers.extend(other.routers);
        self.expected.extend(other.expected);
    }

    pub fn among(&self, other: &Self) -> Self {
        Self {
            prefixes: &self.prefixes & &other.prefixes,
            routers: &self.routers & &other.routers,
            expected: &self.expected & &other.expected,
        }
    }

    pub fn without(&self, other: &Self) -> Self {
        Self {
            prefixes: &self.prefixes - &other.prefixes,
            routers: &self.routers - &other.routers,
            expected: &self.expected - &other.expected,
        }
    }
}

impl ClusterFile {
    pub fn vantages(&self) -> BTreeSet<VantageId> {
        self.cells.iter().flat_map(|cell| cell.vantages.iter()).collect()
    }
}
