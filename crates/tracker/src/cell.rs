//! What every shard of a cell reads.

use floodwatch_model::ids::CellId;
use floodwatch_model::run::{OwnerClock, RunIds, Versions};
use floodwatch_model::time::Mono;

use crate::listings::Listings;
use crate::report::{Report, Reporter};
use crate::routers::Routers;
use crate::shard::Context;
use crate::time::{Ms, millis, mono};

const DAY_MS: u64 = 86_400_000;

/// A shard that works on another thread is given a copy with each turn's samples, so a copy must be cheap.
#[derive(Clone)]
pub struct Cell {
    pub id: CellId,
    pub now: Ms,
    pub clock: OwnerClock,
    pub routers: Routers,
    pub listings: Listings,
    pub versions: Versions,
    pub has_old_baselines: bool,
    pub awaits_baselines: bool,
}

impl Cell {
    pub fn context(&self) -> Context<'_> {
        let day = (self.clock.date(mono(self.now)).0 / DAY_MS) as u32;
        Context { now: self.now, day, routers: &self.routers, listings: &self.listings }
    }

    pub fn reporter<'a>(&self, ids: &'a mut RunIds, emit: &'a mut dyn FnMut(Report)) -> Reporter<'a> {
        let Self { id: cell, clock, versions, has_old_baselines, awaits_baselines, .. } = *self;
        Reporter { cell, clock, versions, has_old_baselines, awaits_baselines, ids, emit }
    }

    pub fn set_time(&mut self, now: Mono) {
        self.now = self.now.max(millis(now));
    }
}
