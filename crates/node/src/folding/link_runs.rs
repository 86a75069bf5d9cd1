//! A server's judges as an owner: of one run for each cell whose links they find flooded, and of their trackers' runs.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::attack::{Rate, SILENCE_HOLDS};
use floodwatch_model::finding::Finding;
use floodwatch_model::ids::{CellId, GroupId};
use floodwatch_model::link::Level;
use floodwatch_model::run::{
    Boot, Debts, Hearing, Incarnation, NextLook, OwnerClock, Period, Run, RunId, RunIds, RunState, Size,
    SizeNow, TrackerNews, Versions, Witness,
};
use floodwatch_model::time::{CALM_BEFORE_CLEAR, LEASE, Mono, Now, TICK, UnixMs};
use floodwatch_model::verdict::{Evidence, FloodKind, Ruling};
use floodwatch_record::folded::FoldState;
use floodwatch_runs::{Outbox, patience_with_set_back};

use crate::clock::Time;

/// The calm that an end needs, and the usual age of a report. If the calm comes later, the run is unheard until then.
const END_DELAY: Duration = CALM_BEFORE_CLEAR.saturating_add(Duration::from_millis(250));
/// A shorter calm is only a flood that hovers around the threshold.
const LULL: Duration = Duration::from_millis(250);
/// A judge's trackers take their turns together.
const ALL_TRACKERS: CellId = CellId([0; 8]);

#[derive(Clone, Debug)]
pub(crate) struct LinkRuns {
    pub(super) me: Incarnation,
    pub(crate) outbox: Outbox,
    clock: OwnerClock,
    /// Whether the members' time has ever borne `clock` out.
    is_clock_checked: bool,
    /// Since when the members' time has been behind a clock that it had borne out.
    set_back_at: Option<Mono>,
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
        Self {
            me,
            outbox,
            clock,
            is_clock_checked: false,
            set_back_at: None,
            ids: RunIds::new(me),
            open: BTreeMap::new(),
            calms: BTreeMap::new(),
        }
    }

    /// Goes on under a new boot if its clock has parted from the members'. That clock was wrong at the start, or the
    /// machine has stood still since, and may then have been restored from a snapshot.
    pub(super) fn keep_time(&mut self, time: Time, finding: Option<&Finding>) {
        let date = self.clock.date(time.mono);
        let truth = match finding {
            _ if time.is_known() => {
                Some(time.best).filter(|_| !(time.earliest - TICK..=time.latest + TICK).contains(&date))
            }
            // Its judges take only reports whose stamps agree with the machine's clock, so two clocks speak for those.
            Some(Finding { seen, .. }) if !self.is_clock_checked => {
                Some(*seen).filter(|&seen| !(seen - LEASE..=seen + LEASE).contains(&date))
            }
            _ => None,
        };
        let is_set_back = self.is_clock_checked && truth.is_some_and(|truth| truth + LEASE < date);
        self.set_back_at = is_set_back.then(|| self.set_back_at.unwrap_or(time.mono));
        let is_patient = self
            .set_back_at
            .is_some_and(|at| time.mono.since(at) < patience_with_set_back(self.clock.uptime(at)));
        if let Some(truth) = truth.filter(|_| !(is_patient && self.outbox.can_wait_for_the_time())) {
            let me = Incarnation { boot: Boot(self.me.boot.0.rotate_left(17) ^ truth.0), ..self.me };
            let clock = OwnerClock::new(Now { wall: truth, mono: time.mono });
            let shift = |run: &mut Run| run.redate(|at| at + truth.since(date) - date.since(truth));
            // A clock that was right, and then stood still, has dated the earlier runs rightly.
            let was_right = self.is_clock_checked || time.has_stood_still && date < truth;
            let mut outbox = self.outbox.rebooted(me, clock, time.mono, |run| match was_right {
                true => run.set_back(truth, date.since(truth)),
                false => shift(run),
            });
            // The judges' trackers go on, and say nothing of a steady flood.
            for run in self.outbox.runs().filter(|run| run.is_active() && run.victim.is_some()) {
                let mut run = Run { id: RunId { by: me, ..run.id }, ..run.clone() };
                shift(&mut run);
                outbox.put(time.mono, run);
            }
            *self = Self { outbox, ..Self::new(me, clock, time.mono, &[]) };
        }
        self.is_clock_checked |= time.is_known();
    }

    pub(super) fn started_at(&self) -> UnixMs {
        self.clock.started_at()
    }

    /// Unless it watches a cell's victims, it speaks only of runs: its own, or those that an earlier boot has left active.
    pub(super) fn has_news(&self, state: &FoldState) -> bool {
        let mut boots =
            state.senders().iter().filter(|(sender, state)| sender.owner == self.me.owner && state.is_live);
        self.outbox.runs().len() > 0
            || self.outbox.has_watched()
            || self.outbox.has_owed()
            || boots.any(|(&sender, _)| sender != self.me && state.active_runs_of(sender).next().is_some())
    }

    pub(crate) fn has_unsent_run(&self) -> bool {
        self.outbox.calm_needs().is_none()
    }

    /// Whether the ledger lacks a run about the past. Each replay, and each judge's spells, have a series of its own.
    pub(super) fn has_played_run(&self) -> bool {
        self.outbox.runs().any(|run| run.id.series().1 > 0)
    }

    pub(super) fn put_all(&mut self, now: Mono, runs: Vec<Run>) {
        for run in runs {
            self.outbox.put(now, run);
        }
    }

    pub(crate) fn on_tracked(
        &mut self,
        now: Mono,
        TrackerNews { boot, runs, sizes, watched, debts, next_look, .. }: TrackerNews,
    ) {
        // Each judge's numbers begin at a random place among 2^48, far from those of the links.
        let first = boot.0 >> 16 | 1 << 48;
        for mut run in runs {
            run.id = RunId { by: self.me, number: first + run.id.number };
            run.redate(|date| self.clock.convert(date, TrackerNews::clock()));
            self.outbox.put(now, run);
        }
        for size in sizes {
            self.outbox.put_size(now, SizeNow { number: first + size.number, ..size });
        }
        let convert = |date| self.clock.convert(date, TrackerNews::clock());
        watched.into_iter().for_each(|watch| self.outbox.watch(watch.redated(convert)));
        debts.into_iter().for_each(|debts| self.outbox.owe(debts.redated(convert)));
        next_look.into_iter().for_each(|it| self.outbox.on_turn(ALL_TRACKERS, it.redated(convert)));
    }

    /// The server judges no cell of the region any more, so its trackers are gone.
    pub(super) fn abandon_victims(&mut self, now: Mono) {
        let active = self.outbox.runs().filter(|run| run.is_active() && run.victim.is_some());
        self.put_all(now, active.map(|run| Run { state: RunState::Unheard, ..run.clone() }).collect());
        self.outbox.on_turn(ALL_TRACKERS, NextLook::Never);
        self.outbox.owe(Debts::default());
    }

    pub(crate) fn on_finding(&mut self, time: Time, cell: CellId, finding: &Finding, versions: Versions) {
        self.keep_time(time, Some(finding));
        // A finding is dated by its senders' stamps. No judge uses a report that is older than a lease, unless its machine
        // has stood still and takes a backlog for news.
        if time.is_known() && finding.seen + LEASE < time.earliest {
            return;
        }
        let date = self.clock.date(time.mono);
        let until = date - if time.is_known() { time.best } else { date }.since(finding.seen).min(LEASE);
        let period = Period { from: until - finding.seen.since(finding.since), until };
        match finding.ruling {
            Ruling::Attack => self.on_flood(time.mono, cell, period, finding, versions),
            Ruling::Clear => self.on_calm(time.mono, cell, period),
        }
    }

    fn on_flood(&mut self, now: Mono, cell: CellId, flooded: Period, finding: &Finding, versions: Versions) {
        // Each pulse is a run, since a victim may explain one and not the next.
        let lull = self.calms.remove(&cell).filter(|calm| calm.length() >= LULL);
        if let Some(calm) = lull {
            self.close(now, cell, Period { until: calm.from, ..calm });
        }
        let mut run = self.open.remove(&cell).filter(Run::is_active).unwrap_or_else(|| Run {
            confirmed_at: self.clock.date(now),
            end_delay_ms: END_DELAY.as_millis() as u32,
            // A vantage with no normal abstains, so a judge is never cold.
            baseline: Some(Rate::default()),
            hearing: Hearing {
                listened_ms: lull.map_or(0, |calm| calm.length().as_millis().try_into().unwrap_or(u16::MAX)),
                ..Hearing::default()
            },
            ..Run::new(self.ids.next_id(), GroupId::Cell(cell), None, flooded.from)
        });
        let Evidence { kind, pps, bps, witnesses, .. } = finding.evidence;
        run.last_seen_at = run.last_seen_at.max(flooded.until);
        run.vectors |= kind.map(FloodKind::vector).into_iter().collect();
        run.sizes.record(flooded.until, Size { sure: Rate { pps, bps }, reported: Rate { pps, bps } });
        run.routers = run.routers.max(witnesses);
        if run.witnesses.len() < finding.normals.len() {
            let witness = |&(vantage, level): &(_, Level)| Witness {
                vantage,
                pps: 0,
                baseline_pps: level.pps() as u64,
            };
            run.witnesses = finding.normals.iter().map(witness).collect();
        }
        run.judged_under = versions;
        self.outbox.put(now, run.clone());
        self.open.insert(cell, run);
    }

    fn on_calm(&mut self, now: Mono, cell: CellId, calm: Period) {
        if self.calms.insert(cell, calm).is_none()
            && let Some(run) = self.open.get_mut(&cell).filter(|run| run.is_active())
        {
            run.sizes.record(run.last_seen_at, Size::default());
            self.outbox.put(now, run.clone());
        }
        if calm.length() >= CALM_BEFORE_CLEAR {
            self.close(now, cell, calm);
        }
    }

    fn close(&mut self, now: Mono, cell: CellId, calm: Period) {
        if let Some(run) = self.open.remove(&cell) {
            self.outbox.put(now, Run { state: RunState::Closed { calm }, is_group_calm: true, ..run });
        }
    }

    /// A judge that hears too little makes no finding at all.
    pub(super) fn tick(&mut self, now: Mono) {
        let date = self.clock.date(now);
        for (cell, run) in &mut self.open {
            let heard_until = self.calms.get(cell).map_or(UnixMs(0), |calm| calm.until).max(run.last_seen_at);
            if run.is_active() && (heard_until + LEASE).min(run.last_seen_at + END_DELAY) < date {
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
                && calm.until >= unowned.last_seen_at + CALM_BEFORE_CLEAR
                && self.outbox.runs().all(|run| run.group != unowned.group || run.victim.is_some())
            {
                self.outbox.put(now, unowned.to_handover().absent(self.ids.next_id(), calm));
            }
        }
    }
}
