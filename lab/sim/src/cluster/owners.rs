//! Runs the scripted collectors, and carries their pages and the servers' receipts.

use std::rc::Rc;
use std::sync::Arc;

use floodwatch_model::run::{self, Boot, Run, Versions};
use floodwatch_model::time::{LEASE, Now, TICK, UnixMs};
use floodwatch_model::topology::Topology;
use floodwatch_model::wire::runs::{News, ReceiptPage, RunsPage};
use floodwatch_record::folded::FoldState;
use rand::Rng;
use tracing::trace;

use super::{Cluster, Event};
use crate::Sabotage;
use crate::checks::Observer;
use crate::machine::Input;
use crate::plan::Mishap;
use crate::script::{Body, Owner, Page, Sights};
use crate::sites::{Report, hindrance};
use crate::time::{T0, ms, wall};

impl Cluster {
    pub(super) fn add_owners(&mut self) {
        let Some(script) = &self.plan.script else { return };
        let skew_ms = self.plan.world.scenario().traffic.clock_skew_ms as i64;
        for (owner, seat) in script.owners.iter().enumerate() {
            let cell = &self.plan.topology.cells()[seat.cell];
            self.owners.push(Owner {
                id: seat.id(),
                cell: cell.clone(),
                cell_id: self.plan.topology.cell_id(&cell.name),
                judges: self.plan.judges_of(cell),
                skew_ms: self.rng.random_range(-skew_ms..=skew_ms),
                file: Vec::new(),
                life: None,
            });
            self.agenda.add(self.now + TICK.mul_f64(self.rng.random()), Event::OwnerTicks(owner));
            // News does not wait for the tick.
            for onset in script.onsets(seat.cell) {
                self.agenda.add(onset, Event::OwnerWakes(owner));
            }
        }
    }

    pub(super) fn tick_owner(&mut self, owner: usize) {
        self.wake_owner(owner);
        self.agenda.add(self.now + TICK, Event::OwnerTicks(owner));
    }

    pub(super) fn wake_owner(&mut self, owner: usize) {
        let script = self.plan.script.as_ref().expect("owners have a script");
        let (seat, mishap) = (script.owners[owner], script.mishap(owner, self.now));
        if let Some(Mishap::Crash { keeps_disk }) = mishap {
            return self.crash_owner(owner, keeps_disk);
        }
        let lag = if self.sabotage == Some(Sabotage::SlowFindings) { 3 * TICK } else { ms(0) };
        let axis = script.axis(seat.cell, self.now - lag);
        let mut sights = (mishap != Some(Mishap::Deaf)).then(|| script.sights(seat, self.now - lag));
        if self.sabotage == Some(Sabotage::SilenceIsCalm)
            && hindrance(&self.plan, self.now, &mut self.rng).is_none()
        {
            sights = Some(Sights::new());
        }
        if self.owners[owner].life.is_none() {
            let has_cell =
                |it: &&Arc<Topology>| it.cells().iter().any(|cell| cell.name == self.owners[owner].cell.name);
            let first = self.plan.revisions.iter().find(has_cell).expect("each cell is in some revision");
            let versions = Versions { config: first.version(), maintenance: 0 };
            let wall = self.owners_clock(owner);
            self.owners[owner].start(self.now, wall, Boot(self.rng.random()), versions);
        }
        let own = &mut self.owners[owner];
        own.hear(self.now, sights.as_ref());
        let mut bodies = own.poll(self.now);
        if let Some(sights) = sights {
            bodies.push(Body::Links { twin: seat.twin, axis, calm: own.calm() });
            let victims = sights.keys().map(|&(victim, _)| victim);
            self.insider.on_sights(self.now, Observer::Collector(owner), &own.cell.region, victims);
        }
        self.send_pages(owner, bodies);
    }

    fn crash_owner(&mut self, owner: usize, keeps_disk: bool) {
        let was_running = self.owners[owner].life.take().is_some();
        if was_running || !keeps_disk {
            self.insider.on_amnesia(Observer::Collector(owner), keeps_disk.then_some(self.now - TICK));
        }
        if !keeps_disk || self.sabotage == Some(Sabotage::NothingKept) {
            self.owners[owner].file.clear();
        }
    }

    fn owners_clock(&self, owner: usize) -> UnixMs {
        let wrong_ms = self.plan.script.as_ref().map_or(0, |script| script.clock_error_ms(self.now));
        wall(self.now, self.owners[owner].skew_ms + wrong_ms)
    }

    fn is_cut_off(&self, owner: usize) -> bool {
        self.plan.script.as_ref().and_then(|script| script.mishap(owner, self.now)) == Some(Mishap::CutOff)
    }

    fn send_pages(&mut self, owner: usize, bodies: Vec<Body>) {
        if self.is_cut_off(owner) {
            return;
        }
        let (stamp, Owner { cell, judges, .. }) = (self.owners_clock(owner), &self.owners[owner]);
        for body in bodies {
            if let Body::Runs(RunsPage { news: News::Batch(batch), .. }) = &body {
                trace!("{:8.4} c{owner} sends {}", self.now.seconds_from(T0), crate::trace::batch(batch));
            }
            let page = Rc::new(Page { cell: cell.name.clone(), stamp, body });
            for &judge in judges {
                if let Some(delay) = hindrance(&self.plan, self.now, &mut self.rng) {
                    let arrives = self.now + delay + self.network.draw_delay(&mut self.rng);
                    self.agenda.add(arrives, Event::Input(judge, Input::Report(Report::Owned(page.clone()))));
                }
            }
        }
    }

    /// What a sabotaged server makes of a batch with floods that are over.
    pub(super) fn sabotaged(&self, now: Now, mut input: Input) -> Input {
        if let Some(sabotage @ (Sabotage::Ghosts | Sabotage::Forgetful | Sabotage::LoneEnd)) = self.sabotage
            && let Input::Report(Report::Owned(page)) = &mut input
            && let Body::Runs(RunsPage { region, news: News::Batch(batch) }) = &mut Rc::make_mut(page).body
        {
            let is_old = |run: &Run| run.last_seen_at + LEASE < now.wall;
            match sabotage {
                Sabotage::Ghosts => {
                    batch.runs.iter_mut().filter(|run| is_old(run)).for_each(|run| run.redate(|_| now.wall))
                }
                Sabotage::Forgetful => batch.runs.retain(|run| !is_old(run)),
                _ => close_twins(&mut batch.runs, self.insider.state.region(region).folds()),
            }
        }
        input
    }

    /// A server can answer only the collectors that send to it.
    pub(super) fn send_receipts(&mut self, server: usize) {
        for page in self.node(server).map(|node| node.take_receipts()).unwrap_or_default() {
            let is_deaf = self.machines[server].is_deaf();
            if let Some(process) = &mut self.machines[server].process {
                process.on_receipt(&page, |bytes| {
                    if !is_deaf {
                        self.sites.on_note(server, bytes)
                    }
                });
            }
            let is_meant = |owner: &Owner| {
                run::Owner::Collector(owner.id) == page.receipt.to.owner && owner.judges.contains(&server)
            };
            if let Some(owner) = self.owners.iter().position(is_meant).filter(|_| !is_deaf) {
                let arrives = self.now + self.network.draw_delay(&mut self.rng);
                self.agenda.add(arrives, Event::Receipt(owner, page));
            }
        }
    }

    pub(super) fn on_receipt(&mut self, owner: usize, page: &ReceiptPage) {
        if !self.is_cut_off(owner) {
            self.owners[owner].on_receipt(self.now, page);
            let bodies = self.owners[owner].poll(self.now);
            self.send_pages(owner, bodies);
        }
    }
}

fn close_twins(runs: &mut Vec<Run>, ledger: &FoldState) {
    for closed in runs.clone().iter().filter(|run| run.calm().is_some()) {
        let held = ledger.victims().get(&closed.victim).into_iter().flat_map(|state| &state.runs);
        let twins = held.filter(|held| held.run.group == closed.group && held.run.id.by != closed.id.by);
        runs.extend(twins.map(|held| Run { id: held.run.id, ..closed.clone() }));
    }
}
