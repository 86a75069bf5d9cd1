//! Picks out the destinations that may be flooded.

use std::sync::Arc;

use floodwatch_model::groups::{PrefixList, Tolerance};
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Delivery;
use floodwatch_model::time::Mono;
use ipnet::IpNet;

/// The prefix list, made ready for longest matches.
pub struct Prefixes {}

impl Prefixes {
    pub fn new(_list: &PrefixList) -> Self {
        Self {}
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the saved normals cannot be read")]
pub struct Unreadable;

/// Follows the routers of one cell at one sender, and puts their victims forward.
pub struct Tracker {}

impl Tracker {
    /// `routers` are sorted. `seed` must be secret, so that nobody can aim at one counter.
    pub fn new(
        _routers: &[VantageId],
        _cell_roster: usize,
        _tolerance: Tolerance,
        _prefixes: Arc<Prefixes>,
        _seed: u64,
    ) -> Self {
        Self {}
    }

    pub fn on_delivery(&mut self, _router: usize, _delivery: &Delivery) {}

    /// Call it after each batch of deliveries, and at least every 10 ms.
    pub fn poll(&mut self, _now: Mono) {}

    /// Whether a claim should go now, and not at the next tick.
    pub fn has_news(&self) -> bool {
        false
    }

    /// Encodes the claims most worth sending, and returns their length, which is 0 if none is due.
    pub fn write_page(&mut self, _now: Mono, _page: &mut [u8]) -> usize {
        0
    }

    /// A judge says that an attack on `victim` is open.
    pub fn on_confirmed(&mut self, _now: Mono, _victim: IpNet) {}

    pub fn save(&self) -> Vec<u8> {
        Vec::new()
    }

    /// Takes up what `save` gave, before the first delivery. The roster may have changed since.
    pub fn restore(&mut self, _now: Mono, _saved: &[u8]) -> Result<(), Unreadable> {
        Ok(())
    }
}
