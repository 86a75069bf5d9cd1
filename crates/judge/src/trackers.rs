//! A judge's own trackers: one for each cell that no collector hears whole, and one for the guards that span cells.
//!
//! Their senders forward the keys that rise. The runs go to this server's outbox.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::groups::PrefixList;
use floodwatch_model::ids::{CellId, GroupId};
use floodwatch_model::keys::Sender;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::run::{
    Boot, Handover, Incarnation, JudgeId, Owner, Receipt, RunIds, SizeNow, TrackerNews, Versions,
};
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_tracker::{Assembler, Duty, Report, Roster, SamplesPage, Settings, Tracker, WeighedPage};
use rustc_hash::FxBuildHasher;

use crate::Assignment;
use crate::weighing::Advance;

/// It holds only the keys that have risen, and their thinned samples.
const MEMORY_BYTES: usize = Tracker::DEFAULT_MEMORY_BYTES / 2;

/// Each size renews the lease of the region's alarm, and a tracker gives only one in a lease.
const SIZE_EVERY: Duration = Duration::from_millis(200);
/// How often it asks whether the ledger has the runs of its tapes.
const ASK_EVERY: Duration = Duration::from_millis(200);

pub(crate) struct Trackers {
    /// None stands for the guards that span cells.
    all: BTreeMap<Option<CellId>, Assembler>,
    seed: u64,
    boot: Boot,
    ids: RunIds,
    /// Those that the next poll gives out.
    reports: Vec<Report>,
    /// The last size of a run that is still active, and when it was last given out.
    last_size: Option<(SizeNow, Mono)>,
    receipt_due: Mono,
}

impl Trackers {
    /// `secret` must be unknown to every sender.
    pub fn new(now: Now, assignment: &Assignment, secret: u64) -> Self {
        let boot = Boot(FxBuildHasher.hash_one((now.wall, now.mono, &assignment.region, assignment.version)));
        let ids = RunIds::new(Incarnation { owner: Owner::Judge(JudgeId::default()), boot });
        let mut trackers = Self {
            all: BTreeMap::new(),
            seed: secret ^ boot.0,
            boot,
            ids,
            reports: Vec::new(),
            last_size: None,
            receipt_due: now.mono,
        };
        trackers.revise(now.mono, assignment);
        trackers
    }

    /// Each tracker that is still needed keeps its floods.
    pub fn revise(&mut self, now: Mono, assignment: &Assignment) {
        let mut former = std::mem::take(&mut self.all);
        for (cell, routers, duty) in duties(assignment) {
            let roster = Roster { routers, tolerance: assignment.tolerance };
            let mut assembler = former.remove(&cell).unwrap_or_else(|| {
                Assembler::new(Tracker::new(Settings {
                    cell: cell.unwrap_or_default(),
                    roster: roster.clone(),
                    prefixes: assignment.prefixes.clone(),
                    memory_bytes: MEMORY_BYTES,
                    seed: self.seed,
                    clock: TrackerNews::clock(),
                }))
            });
            assembler.tracker.set_duty(&roster, duty);
            self.all.insert(cell, assembler);
        }
        for mut assembler in former.into_values() {
            assembler.tracker.abandon(now, &mut self.ids, |report| self.reports.push(report));
        }
        self.set_prefixes(now, assignment);
    }

    pub fn set_prefixes(&mut self, now: Mono, assignment: &Assignment) {
        for Assembler { tracker, .. } in self.all.values_mut() {
            tracker.set_prefixes(now, assignment.prefixes.clone());
            tracker.set_versions(Versions { config: assignment.version, maintenance: 0 });
        }
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn take_prefixes(&mut self, prefixes: &Arc<PrefixList>) {
        self.all.values_mut().for_each(|it| it.tracker.set_prefixes(Mono::default(), prefixes.clone()));
    }

    pub fn set_maintenance(&mut self, out: &BTreeMap<VantageId, UnixMs>) {
        self.all.values_mut().for_each(|assembler| assembler.tracker.set_dated_maintenance(out));
    }

    /// Those that take a cell's samples.
    fn of(&mut self, cell: CellId) -> impl Iterator<Item = &mut Assembler> {
        self.all.iter_mut().filter(move |(own, _)| own.is_none_or(|own| own == cell)).map(|(_, it)| it)
    }

    pub fn on_page(&mut self, now: Mono, cell: CellId, sender: Sender, written: Mono, page: &SamplesPage) {
        self.of(cell).for_each(|assembler| assembler.on_page(now, (sender, cell), written, page));
    }

    /// None if the page has not `asked` for one, and the trackers have no question for its sender.
    pub fn answer(
        &mut self,
        now: Mono,
        cell: CellId,
        sender: Sender,
        page: &SamplesPage,
        asked: bool,
    ) -> Option<WeighedPage> {
        let mut answer = WeighedPage::default();
        self.of(cell).for_each(|assembler| assembler.ask(now, (sender, cell), page, &mut answer));
        (asked || answer.has_questions()).then(|| {
            self.of(cell).for_each(|assembler| assembler.answer(page, &mut answer));
            answer
        })
    }

    pub fn take_advances(&mut self) -> Vec<Advance> {
        let advance = |(&cell, assembler): (_, &mut Assembler)| Advance {
            cell,
            weighed_until: assembler.calm_until().unwrap_or_default(),
            has_victims_to_come: assembler.has_victims_to_come(),
            forwarded_until: assembler.take_forwarded(),
        };
        self.all.iter_mut().map(advance).collect()
    }

    pub fn adopt(&mut self, now: Mono, handover: &Handover) {
        for (cell, assembler) in &mut self.all {
            if cell.is_some() || matches!(handover.group, GroupId::Guard(_)) {
                assembler.adopt(now, handover);
            }
        }
    }

    /// See [`TrackerNews::played_at_ms`]. Gives that time, if the receipt is for them.
    pub fn on_receipt(&mut self, receipt: Receipt) -> Option<Mono> {
        let played_at =
            (receipt.to.boot == self.boot).then_some(Mono(Duration::from_millis(receipt.marks.new)))?;
        self.all.values_mut().for_each(|assembler| assembler.on_recorded(played_at));
        Some(played_at)
    }

    /// For other runs that go out with theirs.
    pub fn another_series(&mut self) -> RunIds {
        self.ids.another_series()
    }

    /// The next poll gives every active run as unheard.
    pub fn abandon(&mut self, now: Mono) {
        for assembler in self.all.values_mut() {
            assembler.tracker.abandon(now, &mut self.ids, |report| self.reports.push(report));
        }
    }

    pub fn on_cut_off(&mut self, now: Mono) {
        self.all.values_mut().for_each(|assembler| assembler.on_cut_off(now));
    }

    pub fn set_busy(&mut self, is_busy: bool) {
        self.all.values_mut().for_each(|assembler| assembler.set_busy(is_busy));
    }

    pub fn has_backlog(&self) -> bool {
        self.all.values().any(Assembler::has_backlog)
    }

    /// Gives the floods that are unconfirmed too.
    pub fn poll(
        &mut self,
        now: Mono,
        region: &RegionName,
    ) -> (TrackerNews, Vec<floodwatch_tracker::UnconfirmedFlood>) {
        for assembler in self.all.values_mut() {
            assembler.poll(now, &mut self.ids, |report| self.reports.push(report));
        }
        let played_at = self.all.values().filter_map(Assembler::unrecorded_at).max();
        let played_at =
            played_at.filter(|_| now >= self.receipt_due).inspect(|_| self.receipt_due = now + ASK_EVERY);
        let (mut news, mut unconfirmed) = (
            TrackerNews {
                region: region.clone(),
                boot: self.boot,
                stamp: Default::default(),
                runs: Vec::new(),
                sizes: Vec::new(),
                watched: Vec::new(),
                played_at_ms: played_at.map(|at| at.0.as_millis() as u64),
            },
            Vec::new(),
        );
        for report in self.reports.drain(..) {
            match report {
                Report::Run(run) => {
                    self.last_size.take_if(|(size, _)| size.number == run.id.number && !run.is_active());
                    news.runs.push(run);
                }
                Report::Size(size) => news.sizes.push(self.last_size.insert((size, now)).0),
                Report::Unconfirmed(flood) => unconfirmed.push(flood),
            }
        }
        if let Some((size, given_at)) = self.last_size.as_mut().filter(|(_, at)| now.since(*at) >= SIZE_EVERY)
        {
            *given_at = now;
            news.sizes.push(*size);
        }
        (news, unconfirmed)
    }

    pub fn check_invariants(&self) {
        self.all.values().for_each(Assembler::check_invariants);
    }
}

/// The trackers that an assignment needs, each with its routers.
fn duties(assignment: &Assignment) -> Vec<(Option<CellId>, Vec<VantageId>, Duty)> {
    let (mut duties, mut joined, mut joined_senders) = (Vec::new(), BTreeMap::new(), 0);
    for sources in
        assignment.sources.chunk_by(|one, next| one.cell == next.cell).filter(|_| !assignment.is_relayed)
    {
        let (cell, id) = (&assignment.cells[sources[0].cell], assignment.cell_ids[sources[0].cell]);
        let routers = || cell.roster.iter().map(|seat| seat.vantage);
        let senders = BTreeSet::from_iter(sources.iter().map(|source| source.vantages[0])).len();
        let hears_all = |sender, heard| matches!(sender, Sender::Collector(_)) && heard == cell.roster.len();
        if !sources.iter().all(|source| hears_all(source.sender, source.vantages.len())) {
            duties.push((Some(id), routers().collect(), Duty::JudgeCell { senders }));
        }
        if assignment.joined.contains(&id) {
            joined.extend(routers().map(|vantage| (vantage, id)));
            joined_senders += senders;
        }
    }
    if !joined.is_empty() {
        let routers = joined.keys().copied().collect();
        duties.push((None, routers, Duty::JudgeGuards { senders: joined_senders, cells: Arc::new(joined) }));
    }
    duties
}
