//! Decides from the senders' claims which victims are flooded.

use std::sync::Arc;

use floodwatch_model::attack::{Recorded, VictimNews};
use floodwatch_model::claim::BadPage;
use floodwatch_model::groups::{PrefixList, Tolerance};
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::time::{Now, UnixMs};
use floodwatch_model::topology::Cell;

/// Judges one region's victims.
pub struct Judge {}

impl Judge {
    pub fn new(_region: RegionName, _cells: &[&Cell], _tolerance: Tolerance, _list: Arc<PrefixList>) -> Self {
        Self {}
    }

    /// `speaks_for` is sorted: the routers of the `Tracker` that wrote the page.
    pub fn on_page(
        &mut self,
        _now: Now,
        _sender: u64,
        _speaks_for: &[VantageId],
        _stamp: UnixMs,
        _page: &[u8],
    ) -> Result<(), BadPage> {
        Ok(())
    }

    /// `sender` has this seat's traffic up to `end`. `cell` is a place in the `cells` given to `new`.
    pub fn on_heard(&mut self, _sender: u64, _cell: usize, _seat: usize, _end: UnixMs) {}

    pub fn on_recorded(&mut self, _recorded: &Recorded) {}

    /// Call it after each batch of pages, and at least once a tick.
    pub fn poll(&mut self, _now: Now) -> Option<VictimNews> {
        None
    }

    /// Whether the router carries a confirmed flood.
    pub fn is_witness(&self, _vantage: VantageId) -> bool {
        false
    }
}
