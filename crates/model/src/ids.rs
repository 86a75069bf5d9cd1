//! Lasting ids of cells, guards and customers.
//!
//! Each id is a hash of what the thing was when it was first listed, and not a counter. So it means the same in every
//! revision, in every zone and after a restore, and data that was stored before there were ids needs no renumbering.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::names::{CellName, VantageId};

/// The hash of a cell's first name. A cell that is renamed keeps its id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CellId(pub [u8; 8]);

/// The hash of a guard's routers. A guard has no name, so a guard with other routers is another guard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GuardId(pub [u8; 8]);

/// The hash of a customer's name. It decides what a customer may read, so it is long enough that nobody can choose a
/// name that has another customer's id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CustomerId(pub [u8; 16]);

/// A set of routers whose samples are added up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum GroupId {
    Cell(CellId),
    Guard(GuardId),
}

impl CellId {
    /// The id of a cell that is first listed under this name. To find the id of a listed cell, ask `Topology::cell_id`.
    pub fn first_named(name: &CellName) -> Self {
        Self(short_hash(name.as_str().as_bytes()))
    }
}

impl GuardId {
    /// `vantages` must be sorted, without repeats.
    pub fn of(vantages: &[VantageId]) -> Self {
        let bytes: Vec<u8> = vantages.iter().flat_map(|vantage| vantage.0.to_le_bytes()).collect();
        Self(short_hash(&bytes))
    }
}

impl CustomerId {
    pub fn of(name: &str) -> Self {
        Self(short_hash(name.as_bytes()))
    }
}

impl fmt::Display for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Cell(id) => write!(f, "cell {}", hex::encode(id.0)),
            Self::Guard(id) => write!(f, "guard {}", hex::encode(id.0)),
        }
    }
}

fn short_hash<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("no id is longer than a hash")
}
