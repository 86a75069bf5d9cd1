//! The second instance of an owner, which weighs a gap. The fold takes its runs as those of a twin that was cut off.
//!
//! It gives each run out once that has ended. Time is watched and paid only as far as all its runs have been given out.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use floodwatch_model::names::VantageId;
use floodwatch_model::run::{OwnerClock, Period, Run, RunIds, Watch, Watches};
use floodwatch_model::time::{CALM_BEFORE_CLEAR, Mono, Now, UnixMs};
use floodwatch_model::widenings::Widenings;
use floodwatch_relay::{Gap, Receiver, Replay};
use floodwatch_stream::Stream;
use floodwatch_stream::time::millis;
use floodwatch_tracker::{Report, Snapshot};

use super::{Past, Setup};
use crate::{Findings, Owner};

/// The work of one turn, in samples: a few milliseconds, for which the live owner waits.
const TURN_WORK: usize = 8192;
/// A step of a replay is played in so many slices, and each costs at least as much as these samples.
const SLICES: usize = 50;
const LEAST_SLICE_WORK: usize = 16;

/// What a region's groups know in common of the time that they replay.
#[derive(Default)]
pub(crate) struct History {
    /// The routers in maintenance, each with the date at which it went out.
    pub out: BTreeMap<VantageId, UnixMs>,
    pub widenings: Widenings,
    pub versions: Past,
}

pub(super) struct SecondInstance {
    pub replay: Replay,
    owner: Owner,
    /// The work of each slice of the step in hand. None between steps.
    slice_work: Option<usize>,
    /// By their numbers, each with its last sight.
    active: BTreeMap<u64, (Run, UnixMs)>,
    ended: Vec<Run>,
    /// The floods that the fold does not record yet, since time that is still owed could add to them. Each reaches to
    /// the end of that time. They are not called watched meanwhile.
    unrecorded: Vec<Period>,
    watched: Watches,
}

impl SecondInstance {
    /// It starts from the live owner's baselines, which hold no flood. `setup` is that of the gap's time.
    pub fn new(
        now: Now,
        gap: Gap,
        live: &Receiver,
        setup: &Setup,
        ids: RunIds,
        clock: OwnerClock,
        baselines: &Snapshot,
    ) -> Self {
        let replay = Replay::new(now, gap, live, setup.receiver());
        let mut owner = setup.owner(replay.clock(), ids, clock);
        owner.set_wall_clock(now);
        owner.replay_from(baselines);
        let (slice_work, active, ended, unrecorded, watched) = Default::default();
        Self { replay, owner, slice_work, active, ended, unrecorded, watched }
    }

    /// Plays a turn's worth of what has come, and pays the `live` receiver's debts as far as the findings reach.
    pub fn play(&mut self, history: &History, present: &Setup, live: &mut Receiver) -> Findings {
        let mut work = 0;
        while work < TURN_WORK
            && let Some(slice_work) = self.slice_work.or_else(|| self.step(history, present))
        {
            work += slice_work;
            self.slice_work = self.slice().then_some(slice_work);
        }
        if work == 0 || self.owner.is_behind() {
            return Findings::default();
        }
        let (clock, weighed_at) = (self.owner.clock(), self.owner.weighed_at());
        let until =
            self.active.values().map(|(run, _)| run.first_seen_at).fold(clock.date(weighed_at), UnixMs::min);
        self.replay.pay(live, Mono(weighed_at.0.saturating_sub(clock.date(weighed_at).since(until))));
        let owed_from = until - self.replay.lag();
        self.unrecorded.retain(|flood| owed_from <= flood.until);
        self.take_findings(self.unrecorded.iter().map(|flood| flood.from).fold(until, UnixMs::min))
    }

    fn step(&mut self, History { out, widenings, versions }: &History, present: &Setup) -> Option<usize> {
        (!self.is_done()).then_some(())?;
        let (from, mut stream) = (self.replay.clock(), Stream::default());
        let stale = self.replay.check_lists(|list, date| widenings.is_stale(list, date));
        self.replay.step(&mut stream).then_some(())?;
        self.owner.on_stale_senders(self.replay.clock(), &stale);
        // A step goes by the version at its end, so that no row comes too late for the traffic that it announces.
        let (version, prefixes, expected) = match versions.at(millis(self.replay.clock())) {
            Some(topology) => (topology.version(), topology.prefixes(), topology.expected()),
            None => (present.charge.version, &present.charge.prefixes, &present.charge.expected),
        };
        if version != self.owner.list().version {
            self.owner.set_prefixes(version, prefixes.clone());
            self.owner.set_expected(expected);
        }
        let date = self.owner.clock().date(from);
        let were_out = out.iter().filter(|&(_, &since)| since <= date).map(|(&vantage, _)| vantage);
        self.owner.set_maintenance(were_out);
        let work = (stream.samples() + stream.iter().count()) / SLICES;
        self.owner.take(&mut stream);
        Some(work.max(LEAST_SLICE_WORK))
    }

    /// Says whether the step has more.
    fn slice(&mut self) -> bool {
        self.owner.count(self.replay.clock(), |_, _| {});
        self.owner.weigh().map(|findings| self.keep(findings)).is_none() || self.owner.has_backlog()
    }

    fn keep(&mut self, Findings { reports, watched, .. }: Findings) {
        for report in reports {
            match report {
                Report::Run(run) if run.is_active() => {
                    _ = self.active.insert(run.id.number, (run.clone(), run.last_seen_at))
                }
                Report::Run(run) => {
                    self.active.remove(&run.id.number);
                    let until = run.last_seen_at + run.end_delay().max(CALM_BEFORE_CLEAR);
                    self.unrecorded.push(Period { from: run.first_seen_at, until });
                    self.ended.push(run);
                }
                Report::Size(size) => {
                    if let Some(((run, seen_at), lasted_ms)) =
                        self.active.get_mut(&size.number).zip(size.lasted_ms)
                    {
                        *seen_at = run.first_seen_at + Duration::from_millis(lasted_ms);
                    }
                }
                Report::Unconfirmed(_) => {}
            }
        }
        self.watched.extend(watched.iter());
    }

    /// The runs that have ended, and the watched time before `until`. It leaves its lead-in to the live owner.
    fn take_findings(&mut self, until: UnixMs) -> Findings {
        if !self.replay.has_news() {
            return Findings::default();
        }
        let from = self.owner.clock().date(self.replay.news_from());
        let is_news = |run: &Run| run.calm().is_none_or(|calm| from <= calm.until);
        let reports = self.ended.drain(..).filter(is_news).map(Report::Run).collect();
        let mut findings = Findings { reports, ..Findings::default() };
        for watch in mem::take(&mut self.watched).iter() {
            let part = |from: UnixMs, until: UnixMs| {
                let period =
                    Period { from: watch.period.from.max(from), until: watch.period.until.min(until) };
                (period.from < period.until).then_some(Watch { period, ..watch })
            };
            findings.watched.extend(part(from, until));
            self.watched.extend(part(until, watch.period.until));
        }
        findings
    }

    pub fn has_backlog(&self) -> bool {
        self.slice_work.is_some()
    }

    pub fn is_done(&self) -> bool {
        let news_until = self.owner.clock().date(self.replay.news_until());
        !self.has_backlog()
            && self.replay.is_done(self.active.values().any(|&(_, seen_at)| seen_at <= news_until))
    }

    /// It has learned in order what grew in an outage. The `live` owner would take that for a flood, and never learn it.
    pub fn teach(&self, now: Mono, live: &mut Owner) {
        if self.replay.is_worth_learning(now) {
            live.learn_from(&self.owner);
        }
    }

    /// Gives its active runs as unheard. What it has not played stays owed.
    pub fn finish(mut self, live: &mut Receiver) -> Findings {
        while self.has_backlog() && self.slice() {}
        self.slice_work = None;
        let (is_done, abandoned) = (self.is_done(), self.owner.abandon());
        self.keep(abandoned);
        let findings = self.take_findings(UnixMs(u64::MAX));
        self.replay.finish(live, is_done);
        findings
    }
}
