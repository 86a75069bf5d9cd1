//! The second instance of an owner, which weighs a gap. The fold takes its runs as those of a twin that was cut off.

use std::collections::BTreeMap;

use floodwatch_model::names::VantageId;
use floodwatch_model::run::{OwnerClock, Run, RunId, RunIds, Watches};
use floodwatch_model::time::{Now, UnixMs};
use floodwatch_model::widenings::Widenings;
use floodwatch_relay::{Gap, Receiver, Replay};
use floodwatch_stream::Stream;
use floodwatch_tracker::{Report, Snapshot};

use super::Setup;
use crate::{Findings, Owner};

/// The work of one turn, in samples: a few milliseconds, for which the live owner waits.
const TURN_WORK: usize = 8192;
/// A step of a replay is played in so many slices, and each costs at least as much as these samples.
const SLICES: usize = 50;
const LEAST_SLICE_WORK: usize = 16;

pub(super) struct SecondInstance {
    pub replay: Replay,
    owner: Owner,
    /// The work of each slice of the step in hand. None between steps.
    slice_work: Option<usize>,
    runs: BTreeMap<RunId, Run>,
    watched: Watches,
}

impl SecondInstance {
    /// It starts from the live owner's baselines, which hold no flood.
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
        Self { replay, owner, slice_work: None, runs: BTreeMap::new(), watched: Watches::default() }
    }

    /// Plays a turn's worth of what has come. A router counts until the date at which it went `out` of service.
    pub fn play(&mut self, out: &BTreeMap<VantageId, UnixMs>, widenings: &Widenings) {
        let mut work = 0;
        while work < TURN_WORK
            && let Some(slice_work) = self.slice_work.or_else(|| self.step(out, widenings))
        {
            work += slice_work;
            self.slice_work = self.slice().then_some(slice_work);
        }
    }

    fn step(&mut self, out: &BTreeMap<VantageId, UnixMs>, widenings: &Widenings) -> Option<usize> {
        let (date, mut stream) = (self.owner.clock().date(self.replay.clock()), Stream::default());
        let stale = self.replay.check_lists(|list, date| widenings.is_stale(list, date));
        self.replay.step(&mut stream).then_some(())?;
        self.owner.on_stale_senders(self.replay.clock(), &stale);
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
            if let Report::Run(run) = report {
                self.runs.insert(run.id, run);
            }
        }
        self.watched.extend(watched.iter());
    }

    pub fn has_backlog(&self) -> bool {
        self.slice_work.is_some()
    }

    pub fn is_done(&self) -> bool {
        self.replay.is_done() && !self.has_backlog()
    }

    /// Gives the last version of each run, and the receiver what is left of the gap.
    pub fn finish(mut self, live: &mut Receiver) -> Findings {
        while self.has_backlog() && self.slice() {}
        live.put_back(&self.replay);
        let abandoned = self.owner.abandon();
        self.keep(abandoned);
        match self.replay.has_news() {
            true => Findings {
                reports: self.runs.into_values().map(Report::Run).collect(),
                watched: self.watched,
                ..Findings::default()
            },
            false => Findings::default(),
        }
    }
}
