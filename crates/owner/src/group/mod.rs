//! One relayed group at a server: its receiver, its live owner, and a second instance while a gap is replayed.

mod hold;
mod replay;
pub(crate) mod saved;

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use floodwatch_model::ids::CellId;
use floodwatch_model::keys::Sender;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Handover, OwnerClock, Period, RunIds, SizeNow, Watch};
use floodwatch_model::time::{LEASE, Mono, Now, UnixMs};
use floodwatch_model::widenings::Widenings;
use floodwatch_relay::{Receiver, Replay, Source};
use floodwatch_tracker::{Decided, Report};

use self::hold::{Awaited, Hold};
use self::replay::SecondInstance;
use self::saved::{Saved, Saver};
use crate::groups::redate;
use crate::{Charge, Findings, Owner};

/// Each size renews the lease of the region's alarm, and a tracker gives only one in a lease.
const SIZE_EVERY: Duration = Duration::from_millis(200);

/// One sender's part of one cell.
pub type SourceName = (CellId, Sender);

/// One version of the configuration, as far as it concerns a group.
pub struct Setup {
    pub charge: Charge,
    /// Sorted by name.
    pub sources: Vec<(SourceName, Source)>,
    /// It must be secret.
    pub seed: u64,
}

impl Setup {
    /// None stands for the guards that span a region's cells.
    pub(crate) fn cell(&self) -> Option<CellId> {
        (self.charge.decided == Decided::Cell).then_some(self.charge.cell)
    }

    pub(crate) fn place_of(&self, name: SourceName) -> Option<usize> {
        self.sources.binary_search_by_key(&name, |(own, _)| *own).ok()
    }

    fn receiver(&self) -> Receiver {
        let sources = Vec::from_iter(self.sources.iter().map(|(_, source)| source.clone()));
        let roster = &self.charge.roster;
        Receiver::new(&roster.routers, roster.tolerance.liars(roster.routers.len()), &sources, self.seed)
    }

    fn owner(&self, now: Mono, ids: RunIds, clock: OwnerClock) -> Owner {
        let mut owner = Owner::new(now, ids, clock);
        owner.revise(self.charge.clone(), self.seed);
        owner
    }
}

pub(crate) struct Group {
    pub setup: Setup,
    pub owner: Owner,
    pub receiver: Receiver,
    /// They wait while the owner plays a backlog.
    pub handovers: Vec<Handover>,
    ids: RunIds,
    second: Option<SecondInstance>,
    saver: Saver,
    /// The last unbroken time for which the live owner has watched.
    watched: Option<Period>,
    /// Since when each source has been this server's to weigh, by the servers' common clock.
    sources_since: BTreeMap<SourceName, UnixMs>,
    /// The live owner's findings, for the next turn.
    found: Findings,
    hold: Hold,
    /// Those of the replays that have ended, until they are given out.
    replayed: Findings,
    /// The last size of a run that is still active, and when it was last given out.
    last_size: Option<(SizeNow, Mono)>,
}

impl Group {
    /// `saved` says from when on each source's time must be replayed. Of any other source, that is the time `since`.
    pub fn start(
        now: Now,
        since: Mono,
        setup: Setup,
        ids: RunIds,
        clock: OwnerClock,
        saved: &[Saved],
    ) -> Self {
        let own = saved.iter().filter(|it| it.cell == setup.cell()).filter_map(|it| it.watched);
        let watched_until = own.clone().map(|it| it.until - Watch::GRAIN).max();
        let own = own.map(|it| it.map(|date| redate(date, now.wall, clock.date(now.mono))));
        let mut found = Findings::default();
        found.watched.extend(own.map(|period| Watch::new(setup.charge.cell, period, setup.charge.version)));
        let same_kind = saved.iter().filter(|it| it.cell.is_some() == setup.cell().is_some());
        let saved = BTreeMap::from_iter(same_kind.flat_map(|it| it.whole.iter().copied()));
        let since = now.wall - now.mono.since(since);
        let whole = |name| saved.get(&name).copied().unwrap_or(Period { from: since, until: since });
        let sources_since = setup.sources.iter().map(|&(name, _)| (name, whole(name).from)).collect();
        // The saved watch ends a little earlier. A hole that is long enough to be listed as unwatched must be replayed.
        let replayed_from = |whole: UnixMs| watched_until.map_or(whole, |it| it.clamp(whole - LEASE, whole));
        let missed = |source: usize| now.wall.since(replayed_from(whole(setup.sources[source].0).until));
        let mut receiver = setup.receiver();
        receiver.find_gaps_since(|source| Mono(now.mono.0.saturating_sub(missed(source))));
        Self {
            owner: setup.owner(now.mono, ids.clone(), clock),
            receiver,
            setup,
            handovers: Vec::new(),
            ids,
            second: None,
            saver: Saver::default(),
            watched: None,
            sources_since,
            hold: Hold::default(),
            replayed: Findings::default(),
            found,
            last_size: None,
        }
    }

    pub fn revise(&mut self, Now { mono: now, wall }: Now, setup: Setup) {
        let (old, new) = (&self.setup, &setup);
        if (&old.sources, &old.charge.roster, &old.charge.decided)
            == (&new.sources, &new.charge.roster, &new.charge.decided)
        {
            self.owner.set_prefixes(setup.charge.version, setup.charge.prefixes.clone());
            self.owner.set_expected(&setup.charge.expected);
            self.setup = setup;
            return;
        }
        // The routers' places change, so nothing may wait in a stream.
        self.end_replay();
        self.owner.take(self.receiver.stream());
        while self.turn(now) {}
        let mut receiver = setup.receiver();
        receiver.find_gaps_since(|_| now);
        let old = mem::replace(&mut self.receiver, receiver);
        self.receiver.succeed(old, |source| self.setup.place_of(setup.sources[source].0));
        self.owner.revise(setup.charge.clone(), setup.seed);
        let since = |&(name, _): &(_, _)| (name, self.sources_since.get(&name).copied().unwrap_or(wall));
        self.sources_since = setup.sources.iter().map(since).collect();
        self.setup = setup;
    }

    pub fn on_recalled(&mut self, source: usize, body: &[u8]) {
        // An answer that comes twice or late is usual.
        self.second.iter_mut().for_each(|second| _ = second.replay.on_recalled(source, body));
    }

    /// Gives all that it has not given out, with its active runs as unheard.
    pub fn abandon(mut self) -> Findings {
        self.end_replay();
        self.replayed.reports.extend(self.hold.into_runs().map(Report::Run));
        self.replayed.append(self.found);
        self.replayed.append(self.owner.abandon());
        self.replayed
    }

    /// Its active runs are unheard until it sees their floods again.
    pub fn lapse(&mut self) {
        self.last_size = None;
        self.found.append(self.owner.lapse());
    }

    /// One turn, of bounded work. `out` has the routers in maintenance, each with the date at which it went out.
    pub fn weigh(
        &mut self,
        at: Now,
        out: &BTreeMap<VantageId, UnixMs>,
        widenings: &Widenings,
        mut recall: impl FnMut(SourceName, &[u8]),
    ) {
        let now = at.mono;
        self.owner.set_wall_clock(at);
        let stale = self.receiver.check_lists(|list| widenings.is_stale(list, at.wall));
        self.owner.on_stale_senders(now, &stale);
        match self.receiver.poll(now) {
            Some(stream) => {
                let has_samples = stream.samples() > 0;
                self.owner.take(stream);
                // A deaf owner tests its last samples only once it has given up the time after them, and finds old floods.
                if !self.turn(now) && !has_samples && self.receiver.is_deaf() {
                    self.lapse();
                }
            }
            // The owner's clock stands still, so it could neither end its runs nor find them unheard.
            None => self.lapse(),
        }
        self.begin_replay(at);
        if let Some(second) = &mut self.second {
            second.replay.poll(now, |source, body| recall(self.setup.sources[source].0, body));
            second.play(out, widenings);
            if second.is_done() {
                self.end_replay();
            }
        }
    }

    /// Whether it is replaying an outage.
    pub fn is_replaying(&self) -> bool {
        self.second.as_ref().is_some_and(|it| it.replay.is_urgent())
    }

    /// Ends the turn. A flood may have entered through several of the region's cells, and a verdict that begins and ends
    /// it cannot be added to. So what it has replayed waits for a while if any group there `is_replaying`.
    pub fn take_findings(&mut self, now: Mono, is_replaying: bool) -> Findings {
        let (date, mut awaited) = (self.owner.clock().date(now), self.awaited(now));
        let waits = is_replaying && !self.replayed.reports.is_empty() && self.hold.can_wait(date);
        awaited.is_urgent |= waits;
        let mut findings = if waits { Findings::default() } else { mem::take(&mut self.replayed) };
        let (reports, next_look) = (mem::take(&mut self.found.reports), self.found.next_look);
        let (mut runs, mut others) = (Vec::new(), Vec::new());
        for report in reports {
            match report {
                Report::Run(run) => runs.push(run),
                other => others.push(other),
            }
        }
        findings.reports.extend(self.hold.pass(date, &awaited, runs).into_iter().map(Report::Run));
        // Time is not watched until its runs have been given out.
        let watched =
            if self.hold.is_empty() { mem::take(&mut self.found.watched) } else { Default::default() };
        for Watch { period, .. } in watched.iter() {
            let last = self.watched.filter(|last| period.from <= last.until + Watch::GRAIN);
            self.watched = Some(last.map_or(period, |last| last.hull(period)));
        }
        findings.append(Findings { reports: others, watched, next_look });
        if let Some((size, given_at)) = self.last_size.as_mut().filter(|(_, at)| now.since(*at) >= SIZE_EVERY)
        {
            *given_at = now;
            findings.reports.push(Report::Size(*size));
        }
        findings
    }

    /// One turn of the live owner. Says whether it is still behind.
    fn turn(&mut self, now: Mono) -> bool {
        let Self { owner, receiver, setup, handovers, last_size, .. } = self;
        // The guards' owner hears only some prefixes, so it cannot tell a cold link what it has carried to victims.
        let is_cells = setup.cell().is_some();
        owner.count(now, |router, packets| {
            if is_cells {
                receiver.on_flooded(router, packets);
            }
        });
        if !owner.is_behind() {
            handovers.drain(..).for_each(|handover| owner.adopt(&handover));
        }
        let Some(findings) = owner.weigh() else { return true };
        for report in &findings.reports {
            match report {
                Report::Run(run) if !run.is_active() => {
                    _ = last_size.take_if(|(size, _)| size.number == run.id.number)
                }
                Report::Size(size) => *last_size = Some((*size, now)),
                Report::Run(_) | Report::Unconfirmed(_) => {}
            }
        }
        self.found.append(findings);
        false
    }

    /// A cold second instance would learn the gap's floods as normal, so a gap waits for baselines. An urgent one takes
    /// the place of any other.
    fn begin_replay(&mut self, now: Now) {
        if self.second.as_ref().is_some_and(|it| !it.replay.is_urgent())
            && self.receiver.has_urgent_gap(now.mono)
        {
            self.end_replay();
        }
        if let Some(baselines) = self.saver.warm_baselines().filter(|_| self.second.is_none())
            && let Some(gap) = self.receiver.take_gap(now.mono)
        {
            let (ids, clock) = (self.ids.another_series(), self.owner.clock());
            self.second =
                Some(SecondInstance::new(now, gap, &self.receiver, &self.setup, ids, clock, baselines));
        }
    }

    fn end_replay(&mut self) {
        let Some(second) = self.second.take() else { return };
        let names = second.replay.missed().map(|(source, since)| (self.setup.sources[source].0, since));
        self.saver.just_replayed.extend(names);
        self.replayed.append(second.finish(&mut self.receiver));
    }

    fn awaited(&self, now: Mono) -> Awaited {
        let (replay, roster) = (self.second.as_ref().map(|it| &it.replay), &self.setup.charge.roster);
        let (fresh, liars) =
            (self.receiver.awaited_routers(now, None), roster.tolerance.liars(roster.routers.len()));
        // What is left of an earlier replay can bring more routers, but is no reason for all to wait.
        let is_urgent = replay.is_some_and(Replay::is_urgent) || fresh.len() > liars;
        let routers = if replay.is_some() { self.receiver.awaited_routers(now, replay) } else { fresh };
        Awaited { is_urgent, has_baselines: self.owner.is_warm(), routers, liars }
    }

    /// Whether work is left for another turn at once.
    pub fn has_backlog(&self) -> bool {
        self.owner.has_backlog() && !self.receiver.is_waiting()
            || self.second.as_ref().is_some_and(SecondInstance::has_backlog)
    }

    /// Whether it may have found floods that it has not given out.
    pub fn has_victims_to_come(&self) -> bool {
        self.hold.has_victims_to_come || self.owner.is_behind()
    }

    /// For each source, until when all that it has relayed has been weighed, and every flood given out.
    pub fn looked_until(&self) -> impl Iterator<Item = (SourceName, Mono)> {
        let until = self.owner.calm_until().filter(|_| self.hold.is_empty()).unwrap_or_default();
        let heard = self.setup.sources.iter().zip(self.receiver.sources_heard_until());
        heard.map(move |((name, _), heard_until)| (*name, heard_until.min(until)))
    }
}
