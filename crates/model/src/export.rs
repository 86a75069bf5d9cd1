//! What the roster says about a router's exports.

use std::fmt;
use std::num::{NonZeroU16, NonZeroU32};
use std::ops::Deref;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A missing setting leaves the matter to the exports.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ExportSettings {
    /// The router samples one packet in this many.
    pub sampling_rate: Option<NonZeroU32>,
    /// The longest that the router keeps a running flow in its cache.
    pub active_timeout_s: Option<NonZeroU16>,
    pub direction: Option<Direction>,
    /// Whether those three count even where the exports state otherwise.
    pub overrule: bool,
    pub vrfs: Vrfs,
}

impl ExportSettings {
    /// The sampling rate that counts whatever the exports state.
    #[inline]
    pub fn imposed_rate(&self) -> Option<u32> {
        self.sampling_rate.filter(|_| self.overrule).map(u32::from)
    }

    #[inline]
    pub fn imposed_direction(&self) -> Option<Direction> {
        self.direction.filter(|_| self.overrule)
    }
}

/// The VRFs whose flows count, by the numbers that the router exports. Sorted. With none, all flows count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Vec<u32>", into = "Vec<u32>")]
pub struct Vrfs {
    numbers: [u32; Self::MOST],
    count: u8,
}

impl Vrfs {
    pub const MOST: usize = 8;

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }
}

impl Deref for Vrfs {
    type Target = [u32];

    fn deref(&self) -> &[u32] {
        &self.numbers[..self.count.into()]
    }
}

impl TryFrom<Vec<u32>> for Vrfs {
    type Error = String;

    fn try_from(mut listed: Vec<u32>) -> Result<Self, String> {
        listed.sort_unstable();
        listed.dedup();
        let mut numbers = [0; Self::MOST];
        let room =
            numbers.get_mut(..listed.len()).ok_or_else(|| format!("vrfs may list {} at most", Self::MOST))?;
        room.copy_from_slice(&listed);
        Ok(Self { numbers, count: listed.len() as u8 })
    }
}

impl From<Vrfs> for Vec<u32> {
    fn from(vrfs: Vrfs) -> Self {
        vrfs.to_vec()
    }
}

/// Where on its way through the router a packet is sampled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Direction {
    Ingress,
    Egress,
    Both,
}

impl fmt::Display for Direction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
