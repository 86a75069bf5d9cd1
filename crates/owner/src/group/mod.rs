//! One relayed group at a server: its receiver, its live owner, and a second instance while a gap is replayed.

mod books;
mod past;
mod replay;
pub(crate) mod saved;

use std::mem;
use std::time::Duration;

use floodwatch_model::ids::CellId;
use floodwatch_model::keys::Sender;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::run::{Debt, Handover, OwnerClock, Period, Run, RunIds, RunState, SizeNow, Watch};
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_relay::{Owing, Receiver, Source};
use floodwatch_stream::time::{millis, mono};
use floodwatch_tracker::{Decided, Report};

use self::books::Bookkeeper;
pub(crate) use self::past::Past;
pub(crate) use self::replay::History;
use self::replay::SecondInstance;
use self::saved::{Saved, Saver};
use crate::{Charge, Findings, Owner};

/// Each size renews the lease of the region's alarm, and a tracker gives only one in a lease.
const SIZE_EVERY: Duration = Duration::from_millis(200);

/// One sender's part of one cell.
pub type SourceName = (CellId, Sender);

/// One version of the configuration, as far as it concerns a group.
#[derive(Clone)]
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
        Receiver::new(&self.charge.roster.routers, self.liars(), &sources, self.seed)
    }

    fn liars(&self) -> usize {
        self.charge.roster.tolerance.liars(self.charge.roster.routers.len())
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
    keeper: Bookkeeper,
    /// The live owner's findings, for the next turn. With those, it has given out all that had come by `weighed_at`.
    found: Findings,
    weighed_at: Mono,
    /// The live runs whose calm was heard after time that is owed.
    calm_after_gaps: Vec<Run>,
    /// What is about the past, likewise.
    replayed: Findings,
    /// The last size of a run that is still active, and when it was last given out.
    last_size: Option<(SizeNow, Mono)>,
}

impl Group {
    /// `saved` says which time of each source is owed. Any other source has been heard `since` that time.
    pub fn start(
        now: Now,
        since: Mono,
        (region, setup): (RegionName, Setup),
        ids: RunIds,
        clock: OwnerClock,
        saved: &[Saved],
    ) -> Self {
        let own = Vec::from_iter(saved.iter().filter(|it| it.cell == setup.cell()).map(|it| &it.books));
        let mut group = Self {
            owner: setup.owner(now.mono, ids.clone(), clock),
            receiver: setup.receiver(),
            setup,
            handovers: Vec::new(),
            ids,
            second: None,
            saver: Saver::default(),
            keeper: Bookkeeper::new(now, region),
            found: Findings::default(),
            weighed_at: Mono::default(),
            calm_after_gaps: Vec::new(),
            replayed: Findings::default(),
            last_size: None,
        };
        group.open_books(now, now.wall - now.mono.since(since), own.into_iter());
        group
    }

    /// Until when it has watched, by the owner's clock, if it has any of that setup's routers.
    pub fn watched_for(&self, other: &Setup) -> Option<UnixMs> {
        let is_shared = |router| self.setup.charge.roster.routers.binary_search(router).is_ok();
        let is_kin = self.setup.cell().and(other.cell()).is_some()
            && other.charge.roster.routers.iter().any(is_shared);
        self.keeper.watched_until().filter(|_| is_kin)
    }

    /// Its routers were last watched then, in another cell. The ledger lists no time before a cell's first watch as
    /// unwatched, so this begins that.
    pub fn watch_from(&mut self, date: UnixMs) {
        let Charge { cell, version, .. } = self.setup.charge;
        self.replayed.watched.add(Watch::new(cell, Period { from: date, until: date }, version));
    }

    pub fn revise(&mut self, at: Now, setup: Setup) {
        let (now, old, new) = (at.mono, &self.setup, &setup);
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
        (0..setup.sources.len()).for_each(|source| receiver.open_account(source, millis(now), millis(now)));
        let old = mem::replace(&mut self.receiver, receiver);
        self.receiver.succeed(old, |source| self.setup.place_of(setup.sources[source].0));
        self.owner.revise(setup.charge.clone(), setup.seed);
        self.keeper.on_revised(at, setup.sources.iter().map(|&(name, _)| name));
        self.setup = setup;
    }

    pub fn on_recalled(&mut self, source: usize, body: &[u8]) {
        // An answer that comes twice or late is usual.
        self.second.iter_mut().for_each(|second| _ = second.replay.on_recalled(source, body));
    }

    /// Gives all that it has not given out, with its active runs as unheard.
    pub fn abandon(mut self) -> Findings {
        self.end_replay();
        self.replayed.reports.extend(self.calm_after_gaps.into_iter().map(Report::Run));
        self.replayed.append(self.found);
        self.replayed.append(self.owner.abandon());
        self.replayed
    }

    /// Its active runs are unheard until it sees their floods again.
    pub fn lapse(&mut self) {
        self.last_size = None;
        self.found.append(self.owner.lapse());
    }

    /// One turn, of bounded work.
    pub fn weigh(&mut self, at: Now, history: &History, mut recall: impl FnMut(SourceName, &[u8])) {
        let now = at.mono;
        self.owner.set_wall_clock(at);
        self.owner.awaits_replay = self.receiver.owes_much();
        let stale = self.receiver.check_lists(|list| history.widenings.is_stale(list, at.wall));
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
        self.begin_replay(at, &history.versions);
        if let Some(second) = &mut self.second {
            second
                .replay
                .poll(now, &self.receiver, |source, body| recall(self.setup.sources[source].0, body));
            self.replayed.append(second.play(history, &self.setup, &mut self.receiver));
            if second.is_done() {
                second.teach(now, &mut self.owner);
                self.end_replay();
            }
        }
    }

    /// Ends the turn.
    pub fn take_findings(&mut self, now: Mono) -> Findings {
        let (mut findings, next_look) = (mem::take(&mut self.replayed), self.found.next_look);
        let (clock, liars) = (self.owner.clock(), self.setup.liars());
        let time = |date| millis(now) - clock.date(now).since(date).as_millis() as i64;
        let is_owed = |from, until| self.receiver.owes_much_of(time(from)..time(until));
        // A flow cache's time is partly heard if any of its later exports is. The replay will say whether it was watched.
        self.found
            .watched
            .retain(|it| it.missed_routers as usize <= liars || !is_owed(it.period.from, it.period.until));
        // Calm after a gap does not say when a flood ended. With the victim's next flood, it would end the attack at once.
        let is_undated =
            |run: &Run| run.calm().is_some_and(|calm| is_owed(run.last_seen_at.min(calm.from), calm.until));
        findings.reports.extend(self.calm_after_gaps.extract_if(.., |run| !is_undated(run)).map(Report::Run));
        self.found.reports.retain_mut(|report| match report {
            Report::Run(run) if is_undated(run) => {
                self.calm_after_gaps.push(run.clone());
                !matches!(mem::replace(&mut run.state, RunState::Unheard), RunState::Absent { .. })
            }
            _ => true,
        });
        findings.append(mem::replace(&mut self.found, Findings { next_look, ..Findings::default() }));
        self.keeper.on_watched(&findings.watched);
        if let Some((size, given_at)) = self.last_size.as_mut().filter(|(_, at)| now.since(*at) >= SIZE_EVERY)
        {
            *given_at = now;
            findings.reports.push(Report::Size(*size));
        }
        findings
    }

    /// What the ends of attacks should wait for, by the owner's clock.
    pub fn debts(&self, now: Mono, is_out: impl Fn(&VantageId) -> bool) -> impl Iterator<Item = Debt> {
        self.receiver.owing(now).into_iter().filter_map(move |Owing { time, is_away, mut routers }| {
            let [from, until] = [time.start, time.end].map(|at| self.owner.clock().date(mono(at)));
            routers.retain(|router| !is_out(router));
            (!routers.is_empty())
                .then(|| Debt::new(self.setup.charge.cell, Period { from, until }, is_away, routers))
        })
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
        self.weighed_at = self.owner.weighed_at();
        false
    }

    /// A cold second instance would learn the gap's floods as normal, so a gap waits for baselines. It waits for the
    /// ledger too, which may hold earlier versions of the configuration, and settle the debt.
    fn begin_replay(&mut self, now: Now, versions: &Past) {
        if self.saver.warm_baselines().is_none() || !self.keeper.knows_ledger() {
            return;
        }
        if self.second.as_ref().is_some_and(|it| it.replay.lacks_much(now.mono, &self.receiver)) {
            return self.end_replay();
        }
        let running = self.second.as_ref().map(|it| it.replay.rest());
        let Some(mut gap) = self.receiver.next_gap(now.mono, running.as_ref()) else { return };
        self.end_replay();
        let (ids, clock) = (self.ids.another_series(), self.owner.clock());
        let setup = versions.setup_for(&mut gap, &self.setup);
        let begin = |baselines| SecondInstance::new(now, gap, &self.receiver, &setup, ids, clock, baselines);
        self.second = self.saver.warm_baselines().map(begin);
    }

    fn end_replay(&mut self) {
        self.second.take().into_iter().for_each(|it| self.replayed.append(it.finish(&mut self.receiver)));
    }

    /// Whether work is left for another turn at once.
    pub fn has_backlog(&self) -> bool {
        self.owner.has_backlog() && !self.receiver.is_waiting()
            || self.second.as_ref().is_some_and(SecondInstance::has_backlog)
    }

    /// For each source, until when all that it has relayed has been weighed, and every flood given out.
    pub fn looked_until(&self) -> impl Iterator<Item = (SourceName, Mono)> {
        let until = self.owner.calm_until().unwrap_or_default();
        let heard = self.setup.sources.iter().zip(self.receiver.sources_heard_until());
        heard.map(move |((name, _), heard_until)| (*name, heard_until.min(until)))
    }
}
