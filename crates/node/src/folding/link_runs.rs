//! A server's judges as the owner of floods on whole links: one run for each cell that they find flooded.

use std::collections::BTreeMap;

use floodwatch_model::attack::{Rate, SILENCE_HOLDS};
use floodwatch_model::finding::Finding;
use floodwatch_model::ids::{CellId, GroupId};
use floodwatch_model::run::{Incarnation, OwnerClock, Period, Run, RunIds, RunState, Size, Versions};
use floodwatch_model::time::{CALM_BEFORE_CLEAR, LEASE, Mono, UnixMs};
use floodwatch_model::verdict::Ruling;
use floodwatch_record::folded::FoldState;
use floodwatch_runs::Outbox;

use crate::clock::Time;
use crate::links::flood_from;

#[derive(Clone, Debug)]
pub(crate) struct LinkRuns {
    pub(super) me: Incarnation,
    pub(super) outbox: Outbox,
    clock: OwnerClock,
    ids: RunIds,
    /// Those that are active or unheard.
    open: BTreeMap<CellId, Run>,
    /// Each cell's last unbroken calm.
    calms: BTreeMap<CellId, Period>,
}

impl LinkRuns {
    /// A file that cannot be read is passed over, since each cell has other judges.
    pub(super) fn new(me: Incarnation, clock: OwnerClock, now: Mono, file: &[u8]) -> Self {
        let outbox = Outbox::restore(me, clock, now, file).unwrap_or_else(|_| Outbox::new(me, clock));
        Self { me, outbox, clock, ids: RunIds::new(me), open: BTreeMap::new(), calms: BTreeMap::new() }
    }

    pub(super) fn put_all(&mut self, now: Mono, runs: Vec<Run>) {
        for run in runs {
            self.outbox.put(now, run);
        }
    }

    pub(crate) fn on_finding(&mut self, time: Time, cell: CellId, finding: &Finding, versions: Versions) {
        // A finding is dated by its senders' stamps. No judge uses a report that is older than a lease.
        let until = self.clock.date(time.mono) - time.best.since(finding.seen).min(LEASE);
        let period = Period { from: until - finding.seen.since(finding.since), until };
        match finding.ruling {
            Ruling::Attack => self.on_flood(time.mono, cell, period, finding, versions),
            Ruling::Clear => self.on_calm(time.mono, cell, period),
        }
    }

    fn on_flood(&mut self, now: Mono, cell: CellId, flooded: Period, finding: &Finding, versions: Versions) {
        self.calms.remove(&cell);
        let mut run = self.open.remove(&cell).filter(Run::is_active).unwrap_or_else(|| Run {
            confirmed_at: self.clock.date(now),
            // A vantage with no normal abstains, so a judge is never cold.
            baseline: Some(Rate::default()),
            ..Run::new(self.ids.next_id(), GroupId::Cell(cell), None, flooded.from)
        });
        let flood = flood_from(&finding.evidence);
        run.last_seen_at = run.last_seen_at.max(flooded.until);
        run.vectors |= flood.vectors.into_iter().collect();
        run.sizes.record(flooded.until, Size { sure: flood.rate, reported: flood.rate });
        run.routers = run.routers.max(flood.routers);
        run.judged_under = versions;
        self.outbox.put(now, run.clone());
        self.open.insert(cell, run);
    }

    fn on_calm(&mut self, now: Mono, cell: CellId, calm: Period) {
        self.calms.insert(cell, calm);
        if calm.length() >= CALM_BEFORE_CLEAR
            && let Some(run) = self.open.remove(&cell)
        {
            self.outbox.put(now, Run { state: RunState::Closed { calm }, ..run });
        }
    }

    /// A judge that hears too little makes no finding at all.
    pub(super) fn tick(&mut self, now: Mono) {
        let date = self.clock.date(now);
        for (cell, run) in &mut self.open {
            let heard_until = self.calms.get(cell).map_or(UnixMs(0), |calm| calm.until).max(run.last_seen_at);
            if run.is_active() && heard_until + LEASE < date {
                run.state = RunState::Unheard;
                self.outbox.put(now, run.clone());
            }
        }
        self.open.retain(|_, run| run.is_active() || date < run.last_seen_at + SILENCE_HOLDS);
    }

    /// Answers for the floods that have lost their owners, where it hears calm. Elsewhere it has runs of its own.
    pub(super) fn adopt(&mut self, now: Mono, state: &FoldState) {
        self.calms.retain(|_, calm| self.clock.date(now) <= calm.until + LEASE);
        for (&cell, &calm) in self.calms.iter().filter(|(_, calm)| calm.length() >= CALM_BEFORE_CLEAR) {
            if let Some(unowned) =
                state.handovers(GroupId::Cell(cell), None).next().filter(|run| run.victim.is_none())
                && self.outbox.runs().all(|run| run.group != unowned.group)
            {
                self.outbox.put(now, unowned.to_handover().absent(self.ids.next_id(), calm));
            }
        }
    }
}
