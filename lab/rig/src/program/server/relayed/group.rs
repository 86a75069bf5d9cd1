//! One group at a server: its live owner, and a second instance while a gap is replayed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use floodwatch_model::keys::Sender;
use floodwatch_model::run::{Handover, Run, RunId, RunIds, SizeNow, TrackerNews};
use floodwatch_model::time::{LEASE, Mono, Now, UnixMs};
use floodwatch_model::wire::CellTag;
use floodwatch_owner::{Charge, Findings, Owner};
use floodwatch_relay::{Receiver, Replay, Source};
use floodwatch_stream::Stream;
use floodwatch_tracker::{Report, Snapshot};

/// Each size renews the lease of the region's alarm, and a tracker gives only one in a lease.
const SIZE_EVERY: Duration = Duration::from_millis(200);

pub(super) struct Setup {
    pub charge: Charge,
    pub sources: Vec<((Sender, CellTag), Source)>,
    pub seed: u64,
}

pub(in crate::program::server) struct Saved {
    snapshot: Snapshot,
    /// All the time before this has been weighed.
    weighed_until: UnixMs,
}

pub(super) struct Group {
    pub owner: Owner,
    pub receiver: Receiver,
    pub handovers: Vec<Handover>,
    setup: Setup,
    ids: RunIds,
    /// The gap that is being replayed or waits for that, and those that were found meanwhile, as one.
    gaps: [Option<Range<Mono>>; 2],
    second: Option<Second>,
    /// The live owner's runs wait for a replay until then, so that the fold sees both in their order.
    held_until: Option<Mono>,
    held: Vec<Run>,
    /// The last size of a run that is still active, and when it was last given out.
    last_size: Option<(SizeNow, Mono)>,
    started_from: Mono,
}

struct Second {
    replay: Replay,
    owner: Owner,
    runs: BTreeMap<RunId, Run>,
}

impl Setup {
    fn receiver(&self) -> Receiver {
        let (roster, sources) =
            (&self.charge.roster, Vec::from_iter(self.sources.iter().map(|it| it.1.clone())));
        Receiver::new(&roster.routers, roster.tolerance.liars(roster.routers.len()), &sources, self.seed)
    }

    fn owner(&self, now: Mono, ids: RunIds, baselines: Option<Snapshot>) -> Owner {
        let mut owner = Owner::new(now, ids, TrackerNews::clock());
        owner.revise(self.charge.clone(), self.seed);
        let date = TrackerNews::clock().date(now);
        owner.offer(&Vec::from_iter(self.charge.roster.routers.iter().map(|&it| (it, date))), || baselines);
        owner
    }
}

impl Group {
    pub fn start(now: Now, setup: Setup, ids: RunIds, saved: Option<&Saved>) -> Self {
        let missed = saved.map_or(Duration::ZERO, |it| now.wall.since(it.weighed_until));
        let (mut receiver, started_from) = (setup.receiver(), Mono(now.mono.0.saturating_sub(missed)));
        receiver.find_gaps_since(started_from);
        Self {
            owner: setup.owner(now.mono, ids.clone(), saved.map(|it| it.snapshot.clone())),
            receiver,
            handovers: Vec::new(),
            setup,
            ids,
            gaps: [None, None],
            second: None,
            held_until: None,
            held: Vec::new(),
            last_size: None,
            started_from,
        }
    }

    pub fn revised(mut self, now: Now, setup: Setup) -> Self {
        if self.setup.sources != setup.sources {
            (self.receiver, self.second) = (setup.receiver(), None);
            self.receiver.find_gaps_since(now.mono);
        }
        self.owner.revise(setup.charge.clone(), setup.seed);
        Self { setup, ..self }
    }

    pub fn source(&self, name: (Sender, CellTag)) -> Option<usize> {
        self.setup.sources.iter().position(|(own, _)| *own == name)
    }

    pub fn on_recalled(&mut self, source: usize, body: &[u8]) {
        self.second.iter_mut().for_each(|second| _ = second.replay.on_recalled(source, body));
    }

    /// Whether it may have found floods that it has not given out.
    pub fn holds_runs(&self) -> bool {
        !self.held.is_empty()
    }

    pub fn save(&self, now: Now) -> Option<Saved> {
        let heard_until = self.receiver.heard_until().max(self.started_from);
        let until = self.gaps.iter().flatten().map(|gap| gap.start).fold(heard_until, Mono::min);
        Some(Saved {
            snapshot: self.owner.tracker.as_ref()?.snapshot(),
            weighed_until: now.wall - now.mono.since(until),
        })
    }

    pub fn weigh(&mut self, now: Now, news: &mut TrackerNews, recall: impl FnMut((Sender, CellTag), &[u8])) {
        self.weigh_live(now.mono, news);
        let awaits_gap = self.receiver.awaits_gap();
        if let Some(gap) = self.receiver.take_gap(now.mono) {
            let place = &mut self.gaps[usize::from(self.second.is_some())];
            *place =
                Some(place.take().map_or(gap.clone(), |it| it.start.min(gap.start)..it.end.max(gap.end)));
        }
        self.replay(now, news, recall);
        // Liars alone can cause a replay, but no wait for it.
        let is_replaying = awaits_gap || self.held_until.is_some() && self.gaps[0].is_some();
        self.held_until = is_replaying.then(|| self.held_until.unwrap_or(now.mono + LEASE));
        if self.held_until.is_none_or(|until| until <= now.mono) {
            news.runs.append(&mut self.held);
        }
    }

    fn weigh_live(&mut self, now: Mono, news: &mut TrackerNews) {
        let Self { owner, receiver, handovers, last_size, held, .. } = self;
        let mut has_work = receiver.poll(now).map(|stream| owner.take(stream)).is_some();
        while has_work {
            owner.count(now, |_, _| {});
            handovers
                .drain(..if owner.is_behind() { 0 } else { handovers.len() })
                .for_each(|it| owner.adopt(&it));
            for report in owner.weigh().into_iter().flat_map(|findings| findings.reports) {
                match report {
                    Report::Run(run) => {
                        last_size.take_if(|(size, _)| size.number == run.id.number && !run.is_active());
                        held.push(run);
                    }
                    Report::Size(size) => news.sizes.push(last_size.insert((size, now)).0),
                    Report::Unconfirmed(_) => {}
                }
            }
            has_work = owner.has_backlog();
        }
        if let Some((size, given_at)) = last_size.as_mut().filter(|(_, at)| now.since(*at) >= SIZE_EVERY) {
            *given_at = now;
            news.sizes.push(*size);
        }
    }

    /// The second instance starts from the live owner's baselines, which hold no flood.
    fn replay(&mut self, now: Now, news: &mut TrackerNews, mut recall: impl FnMut((Sender, CellTag), &[u8])) {
        let Some(gap) = self.gaps[0].clone() else { return };
        let Second { replay, owner, runs } = self.second.get_or_insert_with(|| {
            let replay = Replay::new(now, gap, &self.receiver, self.setup.receiver());
            let baselines = self.owner.tracker.as_ref().map(|tracker| tracker.snapshot());
            let owner = self.setup.owner(replay.clock(), self.ids.another_series(), baselines);
            Second { replay, owner, runs: BTreeMap::new() }
        });
        replay.poll(now.mono, |source, body| recall(self.setup.sources[source].0, body));
        let mut stream = Stream::default();
        while replay.step(&mut stream) {
            owner.take(&mut stream);
            let findings = std::iter::repeat_with(|| {
                owner.count(replay.clock(), |_, _| {});
                owner.weigh()
            });
            runs.extend(findings.flatten().take(1).flat_map(runs_of).map(|run| (run.id, run)));
        }
        if replay.is_done() {
            runs.extend(runs_of(owner.abandon()).map(|run| (run.id, run)));
            news.runs.extend(std::mem::take(runs).into_values());
            (self.second, self.gaps) = (None, [self.gaps[1].take(), None]);
        }
    }
}

pub(super) fn runs_of(findings: Findings) -> impl Iterator<Item = Run> {
    findings
        .reports
        .into_iter()
        .filter_map(|report| if let Report::Run(run) = report { Some(run) } else { None })
}
