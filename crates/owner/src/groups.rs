//! The groups that one server owns in one region: each cell that is relayed to it, and the guards that span cells.
//!
//! A server's monotonic clock begins at its start, and a replay reaches further back. So the groups run on that clock
//! with a day added, as [`TrackerNews::clock`] does, and all times are converted here.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::explain::GroupTrials;
use floodwatch_model::groups::PrefixList;
use floodwatch_model::ids::{CellId, GroupId};
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::run::{
    self, Boot, Debts, Handover, Incarnation, JudgeId, NextLook, OwnerClock, Period, RunIds, TrackerNews,
};
use floodwatch_model::time::{LEASE, Mono, Now, TICK, UnixMs};
use floodwatch_model::unconfirmed::UnconfirmedSighting;
use floodwatch_model::wire::DropReason;
use floodwatch_runs::LedgerView;
use floodwatch_stream::prefix::Prefix;
use floodwatch_tracker::Report;

use crate::group::{Group, History, Past};
use crate::{Findings, Saved, Setup, SourceName};

/// Handovers are repeated, so a group that cannot take them yet keeps no more.
const MOST_HANDOVERS: usize = 16_384;

pub struct Groups {
    region: RegionName,
    boot: Boot,
    ids: RunIds,
    clock: OwnerClock,
    /// Until its first revision: since when its senders could have been heard.
    since: Option<Mono>,
    /// None stands for the guards that span cells.
    all: BTreeMap<Option<CellId>, Group>,
    history: History,
    /// What the groups that were given up have left, for the next turn.
    abandoned: Vec<Findings>,
    /// What they owe, and when that was last listed.
    debts: (Debts, Mono),
    /// When the groups drafted their books, until the ledger has the runs of then. They ask once in each lease.
    drafted_at_ms: Option<u64>,
    next_question: Mono,
}

/// What one turn has found.
pub struct Outcome {
    pub news: TrackerNews,
    /// Dated by [`TrackerNews::clock`].
    pub unconfirmed: Vec<UnconfirmedSighting>,
    pub progress: Progress,
    /// Keep these on disk, each in place of the last of its group.
    pub saved: Vec<Saved>,
    /// How many samples overload has thinned out.
    pub thinned: u64,
    /// Whether work is left for another turn at once.
    pub has_backlog: bool,
}

/// How far the owners have come, which is as far as their senders' calm links may count.
#[derive(Clone, Default)]
pub struct Progress {
    /// By the cells' owners, and by the guards' owner. Each is sorted by name.
    looked_until: [Vec<(SourceName, Mono)>; 2],
    /// For some cells, a block that passes the test for a flood and has no name yet.
    pub unnamed: Vec<(CellId, Prefix)>,
    /// Whether each owner that hears its routers has baselines, or knows that no other owner has any. None if none
    /// hears them.
    pub are_warm: Option<bool>,
}

impl Progress {
    /// Until when the owner of the source's cell has weighed all that the source has relayed.
    pub fn cell_until(&self, source: SourceName) -> Mono {
        Self::find(&self.looked_until[0], source)
    }

    /// The same, for the owner of the guards that span cells.
    pub fn guards_until(&self, source: SourceName) -> Mono {
        Self::find(&self.looked_until[1], source)
    }

    fn find(list: &[(SourceName, Mono)], source: SourceName) -> Mono {
        list.binary_search_by_key(&source, |(name, _)| *name).map_or(Mono::default(), |place| list[place].1)
    }
}

impl Groups {
    /// It has no group until it is revised. Here and below, `now` is by the servers' common clock. The server has been
    /// their judge `since` that time.
    pub fn new(now: Now, since: Mono, region: RegionName, boot: Boot) -> Self {
        Self {
            region,
            boot,
            ids: RunIds::new(Incarnation { owner: run::Owner::Judge(JudgeId::default()), boot }),
            clock: OwnerClock::new(ahead(now)),
            since: Some(since + day()),
            all: BTreeMap::new(),
            history: History::default(),
            abandoned: Vec::new(),
            debts: Default::default(),
            drafted_at_ms: None,
            next_question: Mono::default(),
        }
    }

    /// A group that stays keeps its floods, and a router that moves takes its baselines along. `saved` is what this
    /// server had on disk at its start.
    pub fn revise(&mut self, now: Now, setups: Vec<Setup>, saved: &[Saved]) {
        let (now, mut former) = (ahead(now), std::mem::take(&mut self.all));
        let since = self.since.take().unwrap_or(now.mono);
        let latest = Vec::from_iter(former.values().filter_map(Group::last_saved).cloned());
        let watched_until = |setup: &Setup| {
            let kin = former.values().filter(|_| !former.contains_key(&setup.cell()));
            kin.filter_map(|group| group.watched_for(setup)).min()
        };
        for (watched_until, setup) in Vec::from_iter(setups.into_iter().map(|it| (watched_until(&it), it))) {
            self.history.widenings.follow(now.wall, setup.charge.version, &setup.charge.prefixes);
            let cell = setup.cell();
            let mut group = match former.remove(&cell) {
                Some(mut group) => {
                    group.revise(now, setup);
                    group
                }
                None => Group::start(
                    now,
                    since,
                    (self.region.clone(), setup),
                    self.ids.clone(),
                    self.clock,
                    saved,
                ),
            };
            watched_until.into_iter().for_each(|date| group.watch_from(date));
            group.offer(now, saved.iter().chain(latest.iter().filter(|it| it.cell != cell)));
            group.owner.set_maintenance(self.history.out.keys().copied());
            self.all.insert(cell, group);
        }
        self.abandoned.extend(former.into_values().map(Group::abandon));
    }

    /// For a list on the way to the next revision's.
    pub fn take_prefixes(&mut self, prefixes: &Arc<PrefixList>) {
        for Group { owner, setup, .. } in self.all.values_mut() {
            owner.set_prefixes(setup.charge.version, prefixes.clone());
        }
    }

    /// Each router is out in that period, by [`TrackerNews::clock`].
    pub fn set_maintenance(&mut self, out: &BTreeMap<VantageId, Period>) {
        self.history.out =
            out.iter().map(|(&it, out)| (it, self.clock.convert(out.from, news_clock()))).collect();
        for group in self.all.values_mut() {
            group.owner.set_maintenance(out.keys().copied());
        }
    }

    pub fn on_handover(&mut self, now: Now, mut handover: Handover) {
        handover.first_seen_at = redate(handover.first_seen_at, now.wall, self.clock.date(ahead(now).mono));
        for (cell, Group { handovers, .. }) in &mut self.all {
            if (cell.is_some() || matches!(handover.group, GroupId::Guard(_)))
                && handovers.len() < MOST_HANDOVERS
            {
                handovers.push(handover.clone());
            }
        }
    }

    pub fn explain(&self, address: IpAddr) -> Vec<GroupTrials> {
        self.all.values().flat_map(|group| group.owner.explain(address)).collect()
    }

    /// Every active run is unheard, until its flood is seen again.
    pub fn lapse(&mut self) {
        self.all.values_mut().for_each(Group::lapse);
    }

    /// The routers that it has not watched all the time, each with the date of the baselines that it has of them.
    pub fn lacking_baselines(&self, now: Now) -> Vec<(VantageId, UnixMs)> {
        let (own_now, lacking) = (self.clock.date(ahead(now).mono), self.all.values());
        let lacking = lacking.flat_map(|group| group.owner.lacking_baselines());
        lacking.map(|(vantage, date)| (vantage, redate(date, own_now, now.wall))).collect()
    }

    /// Takes all that the other owners hold of the routers that were `asked` for.
    pub fn on_baselines(&mut self, now: Now, asked: &[VantageId], held: &[Saved]) {
        for group in self.all.values_mut() {
            group.offer(ahead(now), held.iter());
            let cell = group.setup.cell();
            group.offer_books(ahead(now), held.iter().filter(|it| it.cell == cell).map(|it| &it.books));
            asked.iter().for_each(|&vantage| group.owner.on_asked_for(vantage));
        }
    }

    /// Takes the server's answer to the `played_at_ms` in their news. They replay nothing before the first.
    pub fn on_ledger(&mut self, now: Now, view: &LedgerView) {
        if view.to == self.boot {
            let is_settled = self.drafted_at_ms.take_if(|at| view.holds_runs_of == Some(*at)).is_some();
            self.history.versions = Past::new(ahead(now), &view.versions);
            self.all.values_mut().for_each(|group| group.on_ledger(ahead(now), view, is_settled));
        }
    }

    /// As [`floodwatch_relay::Receiver::on_page`]. Where a cell's owner and the guards' both take it, the cell's answers.
    pub fn on_page(
        &mut self,
        arrived: Mono,
        source: SourceName,
        written: Mono,
        body: &[u8],
        acknowledge: impl FnMut(&[u8]),
    ) -> Result<(), DropReason> {
        let (mut acknowledge, mut outcome) = (Some(acknowledge), Err(DropReason::UnknownKey));
        self.for_source(source, |group, place| {
            let mut answer = acknowledge.take();
            let answer = |ack: &[u8]| answer.iter_mut().for_each(|answer| answer(ack));
            outcome = group.receiver.on_page(arrived + day(), place, written + day(), body, answer);
        });
        outcome
    }

    /// Takes a source's answer to a recall.
    pub fn on_recalled(&mut self, source: SourceName, body: &[u8]) {
        self.for_source(source, |group, place| group.on_recalled(place, body));
    }

    fn for_source(&mut self, source @ (cell, _): SourceName, mut take: impl FnMut(&mut Group, usize)) {
        for key in [Some(cell), None] {
            if let Some(group) = self.all.get_mut(&key)
                && let Some(place) = group.setup.place_of(source)
            {
                take(group, place);
            }
        }
    }

    /// Gives each group a turn. Call it at least every 10 ms. `recall` is given the body of a question for a source.
    pub fn weigh(&mut self, now: Now, mut recall: impl FnMut(SourceName, &[u8])) -> Outcome {
        let now = ahead(now);
        let mut outcome = Outcome {
            news: TrackerNews {
                next_look: Some(NextLook::Never),
                ..TrackerNews::blank(self.region.clone(), self.boot)
            },
            unconfirmed: Vec::new(),
            progress: Progress::default(),
            saved: Vec::new(),
            thinned: 0,
            has_backlog: false,
        };
        self.abandoned.drain(..).for_each(|findings| outcome.add(self.clock, findings));
        for (&cell, group) in &mut self.all {
            group.weigh(now, &self.history, &mut recall);
            let sizes_before = outcome.news.sizes.len();
            outcome.add(self.clock, group.take_findings(now.mono));
            if outcome.news.sizes.len() > sizes_before {
                let heard_until = group.receiver.heard_until();
                outcome.news.stamp = outcome.news.stamp.max(now.wall - now.mono.since(heard_until));
            }
            outcome.saved.extend(group.save(now));
            outcome.thinned += group.owner.take_thinned();
            outcome.has_backlog |= group.has_backlog();
            let Progress { looked_until, unnamed, are_warm } = &mut outcome.progress;
            let looked =
                group.looked_until().map(|(name, until)| (name, Mono(until.0.saturating_sub(day()))));
            looked_until[usize::from(cell.is_none())].extend(looked);
            unnamed.extend(cell.zip(group.owner.unnamed_block()));
            if group.owner.hears_any_router() {
                let is_settled = group.owner.is_warm() || group.owner.has_newest_baselines(now.mono);
                *are_warm = Some(are_warm.unwrap_or(true) && is_settled);
            }
        }
        outcome.news.debts = Some(self.debts(now.mono, !outcome.news.runs.is_empty()));
        outcome.news.played_at_ms = self.question(now);
        outcome
    }

    fn debts(&mut self, now: Mono, has_runs: bool) -> Debts {
        if has_runs || now >= self.debts.1 + TICK {
            let all =
                self.all.values().flat_map(|group| group.debts(now, |it| self.history.out.contains_key(it)));
            self.debts = (Debts::from_iter(all).redated(|date| news_clock().convert(date, self.clock)), now);
        }
        self.debts.0.clone()
    }

    fn question(&mut self, now: Now) -> Option<u64> {
        (now.mono >= self.next_question).then(|| {
            self.next_question = now.mono + LEASE;
            *self.drafted_at_ms.get_or_insert_with(|| {
                self.all.values_mut().for_each(|group| group.draft_books(now));
                now.mono.0.as_millis() as u64
            })
        })
    }

    /// Panics if one is broken. It looks at everything, so it is for simulations.
    pub fn check_invariants(&self) {
        self.all.values().flat_map(|group| &group.owner.tracker).for_each(|it| it.check_invariants());
    }
}

impl Outcome {
    fn add(&mut self, clock: OwnerClock, Findings { reports, watched, next_look }: Findings) {
        let convert = |date| news_clock().convert(date, clock);
        for report in reports {
            match report {
                Report::Run(mut run) => {
                    run.redate(convert);
                    self.news.runs.push(run);
                }
                Report::Size(size) => self.news.sizes.push(size),
                Report::Unconfirmed(mut flood) => {
                    (flood.since, flood.seen) = (convert(flood.since), convert(flood.seen));
                    self.unconfirmed.push(flood.into());
                }
            }
        }
        self.news.watched.extend(watched.iter().map(|watch| watch.redated(convert)));
        self.news.next_look = self.news.next_look.map(|others| others.min(next_look.redated(convert)));
    }
}

fn day() -> Duration {
    TrackerNews::clock().date(Mono::default()).since(UnixMs(0))
}

fn ahead(now: Now) -> Now {
    Now { mono: now.mono + day(), ..now }
}

/// [`TrackerNews::clock`], for times that have the day added.
fn news_clock() -> OwnerClock {
    OwnerClock::new(Now::default())
}

/// The same moment by another clock, which reads `theirs` when its own reads `ours`. Zero means never, and stays.
pub(crate) fn redate(date: UnixMs, ours: UnixMs, theirs: UnixMs) -> UnixMs {
    if date == UnixMs(0) { date } else { theirs + date.since(ours) - ours.since(date) }
}
