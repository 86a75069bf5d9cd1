//! Where a cell and its routers stand in the world.

use std::net::Ipv4Addr;
use std::ops::Range;

use floodwatch_model::names::{CellName, VantageId};
use floodwatch_model::topology::Seat;

use crate::scenario::Flood;

#[derive(Clone, Debug)]
pub(crate) struct Site {
    pub region: usize,
    /// Within the region.
    pub number: usize,
    pub vantages: Range<usize>,
}

impl Site {
    pub fn is_hit_by(&self, flood: &Flood) -> bool {
        flood.regions.contains(self.region) && flood.cells.as_ref().is_none_or(|c| c.contains(&self.number))
    }

    pub fn name(&self) -> CellName {
        format!("r{}-c{}", self.region, self.number).parse().expect("a valid name")
    }
}

/// The address stands only in the configuration: no packet comes from it.
pub(crate) fn seat(number: usize) -> Seat {
    let exporter = Ipv4Addr::from_bits(Ipv4Addr::new(127, 64, 0, 0).to_bits() + number as u32);
    Seat { exporter: Some(exporter.into()), ..Seat::new(VantageId(number as u32)) }
}
