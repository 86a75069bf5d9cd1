//! What a group has weighed of each source, and what it owes. All dates here are by the servers' common clock.
//!
//! Books are saved only once the ledger has the runs of the time that they call weighed. So they hold after any crash, and
//! any owner's books pay another's debts. They hold for that ledger alone. With another one, or with no books, the debt
//! starts where the ledger's watched time ends.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;

use floodwatch_model::names::RegionName;
use floodwatch_model::run::{Period, Watch, Watches};
use floodwatch_model::time::{Now, UnixMs};
use floodwatch_relay::LEAD_IN_MS;
use floodwatch_runs::LedgerView;
use floodwatch_stream::time::{Ms, millis, mono};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::{Group, SourceName};
use crate::groups::redate;

/// So many of the last stretches of watched time are saved.
const MOST_WATCHED: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Books {
    /// Both are None in a file of format 1, and the ledger also until the owner has heard from one.
    region: Option<RegionName>,
    ledger: Option<u64>,
    marks: Vec<(SourceName, Mark)>,
    /// When the group was watched. An idle server tells the ledger that only once a minute.
    watched: Vec<Period>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Mark {
    /// The owner has weighed all of this time that is not `owed`.
    heard: Period,
    owed: Vec<Period>,
}

impl Books {
    pub(super) fn of_format_1(whole: Vec<(SourceName, Period)>, watched: Option<Period>) -> Self {
        let marks = whole.into_iter().map(|(name, heard)| (name, Mark { heard, owed: Vec::new() })).collect();
        Self { marks, watched: Vec::from_iter(watched), ..Self::default() }
    }

    fn is_from_elsewhere(&self, region: &RegionName) -> bool {
        self.region.as_ref().is_some_and(|own| own != region)
    }

    fn heard_until(&self) -> Option<UnixMs> {
        self.marks.iter().map(|(_, mark)| mark.heard.until).max()
    }
}

pub(super) struct Bookkeeper {
    region: RegionName,
    /// The last whose runs the ledger has.
    pub settled: Books,
    /// The next, until it has theirs.
    draft: Option<Books>,
    /// None until the server has told it.
    ledger: Option<u64>,
    /// Other owners' books wait here until then.
    offered: Vec<Books>,
    started_at: UnixMs,
    /// Since when each source has been this server's to weigh in this region.
    sources_since: BTreeMap<SourceName, UnixMs>,
    /// By the owner's clock.
    watched: RangeSet<UnixMs>,
}

impl Bookkeeper {
    pub fn new(now: Now, region: RegionName) -> Self {
        let (settled, draft, ledger, offered, sources_since, watched) = Default::default();
        Self { region, settled, draft, ledger, offered, started_at: now.wall, sources_since, watched }
    }

    pub fn knows_ledger(&self) -> bool {
        self.ledger.is_some()
    }

    pub fn watched_until(&self) -> Option<UnixMs> {
        self.watched.last().map(|last| last.end - Watch::GRAIN)
    }

    /// Each is kept a grain too long, so that those which adjoin are one.
    pub fn on_watched(&mut self, watched: &Watches) {
        self.watched.extend(watched.iter().map(|it| it.period.from..it.period.until + Watch::GRAIN));
        while let Some(oldest) = self.watched.first().filter(|_| self.watched.len() > MOST_WATCHED) {
            self.watched.remove(oldest.clone());
        }
    }

    pub fn on_revised(&mut self, now: Now, sources: impl Iterator<Item = SourceName>) {
        let since = |name| (name, self.sources_since.get(&name).copied().unwrap_or(now.wall));
        self.sources_since = sources.map(since).collect();
    }
}

impl Group {
    /// Each source is owed from its last mark in the `saved` books. One that has none is heard `since` that date.
    pub(super) fn open_books<'a>(&mut self, now: Now, since: UnixMs, saved: impl Iterator<Item = &'a Books>) {
        let (mut saved, keeper) = (Vec::from_iter(saved), &mut self.keeper);
        saved.sort_by_key(|books| books.heard_until());
        let marks =
            saved.iter().flat_map(|books| books.marks.iter().map(move |(name, it)| (name, (it, books))));
        let marks = BTreeMap::from_iter(marks);
        keeper.settled = Books { region: Some(keeper.region.clone()), ..Books::default() };
        for (source, (name, _)) in self.setup.sources.iter().enumerate() {
            let mut mark = Mark { heard: Period { from: since, until: since }, owed: Vec::new() };
            match marks.get(name) {
                // The cell has moved here. Its last seconds are on record where it was.
                Some((last, books)) if books.is_from_elsewhere(&keeper.region) => {
                    mark.owed = last.owed.clone()
                }
                Some((last, _)) => mark = (*last).clone(),
                None => {}
            }
            let heard = times(now, mark.heard);
            self.receiver.open_account(source, heard.start, heard.end);
            mark.owed.iter().for_each(|&owed| self.receiver.owe(source, times(now, owed)));
            keeper.sources_since.insert(*name, mark.heard.from);
            keeper.settled.marks.push((*name, mark));
        }
        if let Some(last) = saved.last() {
            keeper.settled.ledger = last.ledger;
            keeper
                .settled
                .watched
                .extend(last.watched.iter().filter(|_| !last.is_from_elsewhere(&keeper.region)));
        }
    }

    /// Call it after the turn's findings have been given out.
    pub fn draft_books(&mut self, now: Now) {
        let (keeper, own_now) = (&self.keeper, self.owner.clock().date(now.mono));
        let mark = |(source, (name, _)): (usize, &(SourceName, _))| {
            let (whole, since) = (dates(now, self.receiver.heard_whole(source)), keeper.sources_since[name]);
            let until = whole.until.min(now.wall - now.mono.since(self.weighed_at));
            let owed = self.receiver.owed(source).map(|time| dates(now, time)).collect();
            (*name, Mark { heard: Period { from: since.max(whole.from).min(until), until }, owed })
        };
        let watched = keeper.watched.iter().map(|it| Period { from: it.start, until: it.end - Watch::GRAIN });
        self.keeper.draft = (self.weighed_at > Default::default()).then(|| Books {
            region: Some(keeper.region.clone()),
            ledger: keeper.ledger,
            marks: self.setup.sources.iter().enumerate().map(mark).collect(),
            watched: watched.map(|it| it.map(|date| redate(date, own_now, now.wall))).collect(),
        });
    }

    /// `is_settled` says that the ledger has all runs from before the draft.
    pub fn on_ledger(&mut self, now: Now, view: &LedgerView, is_settled: bool) {
        let before = self.keeper.ledger.replace(view.ledger);
        if before != Some(view.ledger) {
            self.meet_ledger(now, view, before.is_none());
        } else if let Some(draft) = self.keeper.draft.take_if(|it| is_settled && it.ledger == before) {
            self.keeper.settled = draft;
        }
        self.take_offered_books(now);
    }

    fn meet_ledger(&mut self, now: Now, view: &LedgerView, is_first: bool) {
        let (keeper, cell) = (&mut self.keeper, self.setup.charge.cell);
        let is_own = is_first && keeper.settled.ledger == Some(view.ledger);
        let is_believed = is_own || is_first && keeper.settled.ledger.is_none();
        let watched = if is_believed { keeper.settled.watched.clone() } else { Vec::new() };
        // Another owner that has started at the same time may have told the ledger of its first seconds.
        let lately = keeper.settled.heard_until().unwrap_or(now.wall) - mono(LEAD_IN_MS).0;
        let until = if is_first { keeper.started_at } else { now.wall };
        let gaps =
            view.unwatched.get(&cell).into_iter().flatten().filter(|gap| !is_own && gap.until >= lately);
        let gaps = gaps.map(|gap| times(now, Period { until: gap.until.min(until), ..*gap }));
        let mut owed = RangeSet::from_iter(gaps.filter(|time| !time.is_empty()));
        watched.iter().map(|&it| times(now, it)).filter(|it| !it.is_empty()).for_each(|it| owed.remove(it));
        for source in 0..self.setup.sources.len() {
            owed.iter().for_each(|time| self.receiver.owe(source, time.clone()));
        }
        if !is_first {
            keeper.watched.clear();
        }
        let own_now = self.owner.clock().date(now.mono);
        let watched = watched.into_iter().map(|it| it.map(|date| redate(date, now.wall, own_now)));
        self.replayed
            .watched
            .extend(watched.map(|period| Watch::new(cell, period, self.setup.charge.version)));
    }

    /// It owes nothing that another owner has weighed. A replay would take long, and find nothing new.
    pub fn offer_books<'a>(&mut self, now: Now, others: impl Iterator<Item = &'a Books>) {
        self.keeper.offered = others.filter(|it| it.ledger.is_some()).cloned().collect();
        self.take_offered_books(now);
    }

    fn take_offered_books(&mut self, now: Now) {
        let Some(ledger) = self.keeper.ledger else { return };
        let mut has_paid = false;
        for books in mem::take(&mut self.keeper.offered).iter().filter(|it| it.ledger == Some(ledger)) {
            for (name, Mark { heard, owed }) in &books.marks {
                let Some(source) = self.setup.place_of(*name) else { continue };
                // An owner in another region went on until the cell came here.
                let moved_at =
                    books.is_from_elsewhere(&self.keeper.region).then(|| self.keeper.sources_since[name]);
                let heard =
                    times(now, Period { until: heard.until.max(moved_at.unwrap_or_default()), ..*heard });
                let owed =
                    RangeSet::from_iter(owed.iter().map(|&it| times(now, it)).filter(|it| !it.is_empty()));
                owed.gaps(&heard).for_each(|weighed| has_paid |= self.receiver.pay(source, weighed));
            }
        }
        if has_paid {
            self.end_replay();
        }
    }
}

/// By the monotonic clock, on which nothing lies before zero.
pub(super) fn time(now: Now, date: UnixMs) -> Ms {
    (millis(now.mono) - now.wall.since(date).as_millis() as Ms).max(0)
}

fn times(now: Now, period: Period) -> Range<Ms> {
    time(now, period.from)..time(now, period.until)
}

fn dates(now: Now, time: Range<Ms>) -> Period {
    let [from, until] = [time.start, time.end].map(|at| now.wall - now.mono.since(mono(at)));
    Period { from, until }
}
