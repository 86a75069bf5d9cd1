//! Baselines outlast a restart on the collector's disk, and go from one collector to another by way of the servers.
//!
//! There is one rule for all the ways: a router that has not been watched here lately takes the newest that is offered.

use floodwatch_model::ids::CellId;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{Mono, UnixMs};
use floodwatch_score::Baseline;
use floodwatch_tracker::{Snapshot, Tracker};
use serde::{Deserialize, Serialize};

use super::Collector;
use super::cell::TrackedCell;

/// What one sender has learned of one cell.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Baselines {
    pub cell: CellId,
    /// Each of its routers, and how new that which it knows of the router is.
    pub routers: Vec<(VantageId, UnixMs)>,
    links: Vec<(VantageId, Baseline)>,
    destinations: Option<Snapshot>,
}

/// What a collector keeps across a restart, apart from its outboxes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Saved {
    pub baselines: Vec<Baselines>,
    /// Each router's templates and sampling rates, as its decoder keeps them.
    templates: Vec<(VantageId, Vec<u8>)>,
}

/// How new a router's baselines are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Knowledge {
    /// Nobody's are newer.
    Current,
    /// They end at this time, or have a gap after it.
    AsOf(UnixMs),
}

impl Collector {
    /// Keep it on disk every few seconds, and leave its baselines with the servers about once a minute.
    pub fn save(&self) -> Saved {
        let routers = self.cells.iter().flat_map(|cell| cell.plan.routers.iter().zip(&cell.exporters));
        Saved {
            baselines: self.cells.iter().map(TrackedCell::baselines).collect(),
            templates: routers.filter_map(|(&vantage, it)| Some((vantage, it.decoder.save()?))).collect(),
        }
    }

    /// Call it before any traffic.
    pub fn restore(&mut self, now: Mono, saved: &Saved) {
        self.offer(now, &saved.baselines);
        for (vantage, templates) in &saved.templates {
            if let Some((cell, router)) = self.place_of(*vantage) {
                // A decoder that cannot read them waits for its router to send them again.
                _ = self.cells[cell].exporters[router].decoder.restore(templates);
            }
        }
    }

    /// The routers whose baselines the servers should be asked for.
    pub fn lacking(&self) -> impl Iterator<Item = VantageId> {
        let routers = self.cells.iter().flat_map(|cell| cell.plan.routers.iter().zip(&cell.exporters));
        routers.filter(|(_, exporter)| exporter.knowledge != Knowledge::Current).map(|(&vantage, _)| vantage)
    }

    /// A server has answered with all that it holds of the routers that were `asked` for.
    pub fn on_baselines(&mut self, now: Mono, asked: &[VantageId], held: &[Baselines]) {
        self.offer(now, held);
        for &(cell, router) in asked.iter().filter_map(|vantage| self.places.get(vantage)) {
            self.cells[cell].exporters[router].knowledge = Knowledge::Current;
        }
    }

    fn offer(&mut self, now: Mono, offered: &[Baselines]) {
        for cell in &mut self.cells {
            offered.iter().for_each(|baselines| cell.offer(now, baselines));
        }
    }
}

impl TrackedCell {
    pub fn baselines(&self) -> Baselines {
        let dates = self.exporters.iter().map(|exporter| match exporter.knowledge {
            Knowledge::Current => self.watched_until,
            Knowledge::AsOf(date) => date.max(self.watched_until),
        });
        Baselines {
            cell: self.plan.id,
            routers: self.plan.routers.iter().copied().zip(dates).collect(),
            links: self.links.baselines(),
            destinations: self.tracker.as_ref().map(Tracker::snapshot),
        }
    }

    /// Takes those of its routers that are newer than its own.
    pub fn offer(&mut self, now: Mono, offered: &Baselines) {
        let (mut taken, mut newest) = (Vec::new(), UnixMs(0));
        for &(vantage, date) in &offered.routers {
            let Ok(place) = self.plan.routers.binary_search(&vantage) else { continue };
            if let Knowledge::AsOf(own) = &mut self.exporters[place].knowledge
                && *own < date
            {
                (*own, newest) = (date, newest.max(date));
                taken.push(vantage);
            }
        }
        if taken.is_empty() {
            return;
        }
        let is_taken = |vantage| taken.binary_search(&vantage).is_ok();
        let links: Vec<_> = offered.links.iter().copied().filter(|&(vantage, _)| is_taken(vantage)).collect();
        match self.clock.date(now).since(newest) <= Baseline::SHELF_LIFE {
            true => self.links.restore(&links),
            false => self.links.recall(&links),
        }
        if let (Some(tracker), Some(snapshot)) = (&mut self.tracker, &offered.destinations) {
            tracker.restore(now, &snapshot.clone().of_routers(is_taken));
        }
    }
}
