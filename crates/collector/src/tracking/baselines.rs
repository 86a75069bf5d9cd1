//! Baselines outlast a restart on the collector's disk, and go from one collector to another by way of the servers.

use std::collections::BTreeSet;

use floodwatch_migrate::baselines as migrate;
use floodwatch_model::ids::CellId;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{Mono, UnixMs};
use floodwatch_model::wire::spells::SpellsPage;
use floodwatch_owner::{Baselines, Normals};
use floodwatch_runs::MachineBoot;
use floodwatch_score::Baseline;
use floodwatch_tracker::Snapshot;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};

use super::Collector;
use super::cell::TrackedCell;
use super::weigher::Weigher;

impl From<migrate::State> for Saved {
    fn from(migrate::State { at, cells, templates, .. }: migrate::State) -> Self {
        let baselines = |migrate::Cell { links, destinations }| {
            let snapshot = destinations.as_deref().and_then(Snapshot::from_old_bytes);
            let links: Vec<_> = links.into_iter().map(|(vantage, pps)| (vantage, pps.into())).collect();
            let routers =
                links.iter().map(|&(vantage, _)| vantage).chain(snapshot.iter().flat_map(Snapshot::routers));
            let routers = BTreeSet::from_iter(routers).into_iter().map(|vantage| (vantage, at)).collect();
            let normals = Normals {
                links,
                habits: Vec::new(),
                destinations: snapshot.as_ref().map(Snapshot::to_bytes),
            };
            Baselines { cell: CellId::default(), routers, normals }
        };
        Self { at, baselines: cells.into_iter().map(baselines).collect(), templates, spells: Vec::new() }
    }
}

/// What a collector keeps across a restart, apart from its outboxes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Saved {
    pub(crate) at: UnixMs,
    pub baselines: Vec<Baselines>,
    /// Each router's templates and sampling rates, as its decoder keeps them.
    pub(crate) templates: Vec<(VantageId, Vec<u8>)>,
    pub(crate) spells: Vec<SavedSpells>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedSpells {
    page: SpellsPage,
    /// Until this machine starts again, its monotonic clock dates them. The wall clock may have been stepped.
    machine: Option<MachineBoot>,
    /// The date of that clock's zero, by the clock of the spells.
    booted_at: UnixMs,
    /// Whether a judge has borne that clock out.
    is_true: bool,
}

/// Whether so many of the judges settle what is known of some routers. A judge that has nothing may have lost its disk,
/// so it takes a majority to say that there is nothing.
pub fn are_enough_answers(answered: usize, judges: usize, has_any_baselines: bool) -> bool {
    has_any_baselines || 2 * answered > judges
}

impl Collector {
    /// Whether a crash could lose a flood for lack of a [`Self::save`]: links have shown one that no judge may have
    /// heard, or a cell has its first baselines, without which a flood that has just begun would be learned.
    pub fn has_unsaved_flood(&self, now: Mono) -> bool {
        let mut feeds = self.cells.iter().map(|cell| cell.feeds.lock());
        let mut weighers = self.cells.iter().filter_map(|cell| cell.weigher.as_ref()?.try_lock());
        feeds.any(|it| it.links.spells.is_save_due(now, it.links.note_period()))
            || weighers.any(|it| !it.was_nearly_warm && it.is_nearly_warm())
    }

    /// Keep it on disk every few seconds.
    pub fn save(&self, now: Mono) -> Saved {
        let mut saved = Saved { at: self.clock.date(now), ..Saved::default() };
        for cell in &self.cells {
            if let Some(mut weigher) = cell.weigher.as_ref().map(Mutex::lock) {
                weigher.was_nearly_warm = weigher.is_nearly_warm();
            }
            saved.baselines.push(cell.baselines(now, self.clock.date(now)));
            let (machine, booted_at) = (self.machine, self.clock.date(Mono::default()));
            {
                let spells = &mut cell.feeds.lock().links.spells;
                let saved_by =
                    |machine, is_true| move |page| SavedSpells { page, machine, booted_at, is_true };
                saved.spells.extend(spells.save().into_iter().map(saved_by(machine, spells.is_clock_right)));
                saved.spells.extend(spells.inherited.iter().cloned().map(saved_by(None, true)));
            }
            let exporters = cell.feeds.lock().exporters.clone();
            for (&vantage, exporter) in cell.plan.routers.iter().zip(&*exporters) {
                saved.templates.extend(exporter.lock().decoder.save().map(|templates| (vantage, templates)));
            }
        }
        saved
    }

    /// Call it before any traffic.
    pub fn restore(&self, now: Mono, saved: &Saved) {
        self.offer(now, &saved.baselines);
        for SavedSpells { page, machine, booted_at, is_true } in saved.spells.iter().cloned() {
            let Some((cell, _)) = page.spells.iter().find_map(|spell| self.place_of(spell.vantage)) else {
                continue;
            };
            let spells = &mut self.cells[cell].feeds.lock().links.spells;
            if machine.is_some() && machine == self.machine {
                spells.restore(page, |at| self.clock.date(Mono(at.since(booted_at))));
            } else if is_true {
                spells.inherited.push(page);
            } else {
                spells.restore(page, |at| at);
            }
        }
        if self.clock.date(now).since(saved.at) <= Baseline::SHELF_LIFE {
            self.restore_templates(&saved.templates);
        }
    }

    /// Call it before those routers have had any traffic.
    pub fn restore_templates(&self, saved: &[(VantageId, Vec<u8>)]) {
        for (vantage, templates) in saved {
            if let Some((cell, router)) = self.place_of(*vantage) {
                // A decoder that cannot read them waits for its router to send them again.
                _ = self.cells[cell].feeds.lock().exporters[router].lock().decoder.restore(templates);
            }
        }
    }

    /// What to leave with the servers, about once a minute. A cell that may have missed something leaves nothing, or it
    /// would replace what it has yet to fetch.
    pub fn deposits(&self, now: Mono) -> Vec<Baselines> {
        let is_current = |cell: &&TrackedCell| match &cell.weigher {
            Some(weigher) => weigher.lock().owner.has_newest_baselines(now),
            None => cell.lacking().is_empty(),
        };
        self.cells.iter().filter(is_current).map(|cell| cell.baselines(now, self.clock.date(now))).collect()
    }

    /// The routers whose baselines the servers should be asked for, each with the date of those that it has.
    pub fn lacking(&self) -> Vec<(VantageId, UnixMs)> {
        self.cells.iter().flat_map(TrackedCell::lacking).collect()
    }

    /// The servers have answered with all that they hold of the routers that were `asked` for. Gives the number of
    /// routers that have newer baselines now.
    pub fn on_baselines(&self, now: Mono, asked: &[VantageId], held: &[Baselines]) -> usize {
        let taken = self.offer(now, held);
        for &vantage in asked {
            let Some((cell, router)) = self.place_of(vantage) else { continue };
            self.cells[cell].feeds.lock().links.vantages[router].is_asked_for = true;
            self.cells[cell].weigher.iter().for_each(|weigher| weigher.lock().owner.on_asked_for(vantage));
        }
        taken.len()
    }

    pub(super) fn offer(&self, now: Mono, offered: &[Baselines]) -> BTreeSet<VantageId> {
        self.cells
            .iter()
            .flat_map(|cell| offered.iter().flat_map(move |it| cell.offer(self.clock.date(now), it)))
            .collect()
    }
}

impl TrackedCell {
    /// With no weigher it has only its links to learn, and a link with a normal of its own needs no other.
    fn lacking(&self) -> Vec<(VantageId, UnixMs)> {
        match &self.weigher {
            Some(weigher) => weigher.lock().owner.lacking_baselines(),
            None => self.feeds.lock().links.lacking().map(|vantage| (vantage, UnixMs(0))).collect(),
        }
    }

    /// `date` is that of `now`.
    pub fn baselines(&self, now: Mono, date: UnixMs) -> Baselines {
        let tracked = self.weigher.as_ref().map(Mutex::lock).map(|mut weigher| {
            let snapshot = take_snapshot(&mut weigher);
            (snapshot, weigher.owner.baseline_dates(now))
        });
        let links = self.feeds.lock().links.baselines();
        let (snapshot, routers) =
            tracked.unwrap_or_else(|| (None, links.iter().map(|&(vantage, _)| (vantage, date)).collect()));
        let habits_of = |(place, &vantage)| Some((vantage, self.feeds.lock().habits(place)?));
        let habits = self.plan.routers.iter().enumerate().filter_map(habits_of).collect();
        let normals = Normals { links, habits, destinations: snapshot.as_ref().map(Snapshot::to_bytes) };
        Baselines { cell: self.plan.id, routers, normals }
    }

    /// Gives the routers that take them.
    pub fn offer(&self, date: UnixMs, offered: &Baselines) -> BTreeSet<VantageId> {
        let mut weigher = self.weigher.as_ref().map(Mutex::lock);
        let taken = match weigher.as_mut().filter(|_| offered.normals.destinations.is_some()) {
            Some(weigher) => weigher.owner.offer(&offered.routers, || offered.normals.snapshot()),
            // Links alone must not count as a router's baselines, or its tracker would refuse older ones.
            None => {
                let lacking = BTreeSet::from_iter(self.feeds.lock().links.lacking());
                offered
                    .normals
                    .links
                    .iter()
                    .map(|&(vantage, _)| vantage)
                    .filter(|it| lacking.contains(it))
                    .collect()
            }
        };
        let dates = offered.routers.iter().filter(|(vantage, _)| taken.contains(vantage));
        let Some(newest) = dates.map(|&(_, date)| date).max() else { return taken };
        let links = offered.normals.links.iter().filter(|(vantage, _)| taken.contains(vantage));
        let links: Vec<_> = links.copied().collect();
        match date.since(newest) <= Baseline::SHELF_LIFE {
            true => {
                let mut feeds = self.feeds.lock();
                feeds.links.restore(&links);
                let habits = offered.normals.habits.iter().filter(|(vantage, _)| taken.contains(vantage));
                habits.for_each(|(vantage, habits)| feeds.restore_habits(*vantage, habits));
            }
            false => self.feeds.lock().links.recall(&links),
        }
        taken
    }
}

/// The weigher has its turns between the slices, so that no alarm waits for a whole copy.
fn take_snapshot(weigher: &mut MutexGuard<Weigher>) -> Option<Snapshot> {
    let (mut snapshot, mut next) = weigher.owner.tracker.as_ref()?.begin_snapshot();
    while let Some(first) = next {
        MutexGuard::bump(weigher);
        next = weigher.owner.tracker.as_ref()?.continue_snapshot(&mut snapshot, first);
    }
    Some(snapshot)
}
