//! What the whole log adds up to, and its checkpoint.

use std::collections::{BTreeMap, VecDeque};
use std::sync::LazyLock;

use floodwatch_model::attack::AttackId;
use floodwatch_model::base::Write;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::time::UnixMs;
use serde::{Deserialize, Serialize};

use crate::dismissals::{Dismissals, SeenPeaks};
use crate::entry::{self, BadBytes, Entry, Retired, Revision};
use crate::folded::verdict::BeginExtras;
use crate::folded::{DebtLog, Fold, FoldState, OwnerLog};
use crate::maintenance::{Absences, Rescheduling, Schedule};
use crate::orders::{Given, Keeps, Notes, Orders, Stamped};
use crate::past::PastActions;
use crate::record::Key;
use crate::region::{Core, Ends, RegionState};
use crate::version::{ConfigVersion, Touched};

/// The date of a version that a recovery records. It is old, so that its routers are not new.
pub const RECOVERED_AT: UnixMs = UnixMs(0);

/// How many earlier versions' dates are remembered.
const MOST_EARLIER_REVISED: usize = 256;

/// Equal logs give equal checkpoints, byte for byte.
#[derive(Clone, Debug, Default)]
pub struct State {
    revision: Option<Revision>,
    /// The number of the version in force, or 0.
    version: u64,
    revised: Option<Revised>,
    /// Those before it, oldest first, for a server that has missed some versions.
    earlier_revised: VecDeque<Revised>,
    /// None if the version in force has touched every region.
    touched: Option<Touched>,
    is_revision_recovered: bool,
    regions: BTreeMap<RegionName, RegionState>,
    orders: Orders,
    dismissals: Dismissals,
    maintenance: Schedule,
    maintenance_writes: BTreeMap<VantageId, Write>,
    absences: Absences,
    is_format_3: bool,
    is_outline: bool,
}

/// A state at one moment, from which any thread can make a checkpoint.
#[derive(Clone, Debug)]
pub struct Snapshot(State);

impl Snapshot {
    pub fn checkpoint(&self) -> Vec<u8> {
        self.0.checkpoint()
    }
}

/// How the revision in force came to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revised {
    pub at: UnixMs,
    /// The number of the version before.
    pub from: Option<u64>,
}

/// A checkpoint is a list of these, so that a later release can add a kind and still read the old.
#[derive(Serialize, Deserialize)]
enum Part<C, F> {
    Region(RegionName, C),
    Revision(Revision),
    Orders(Orders),
    Maintenance(Schedule),
    /// What format 3 knows beside the parts above, which it follows.
    Format3 {
        ends: Vec<(RegionName, Ends)>,
        orders: Notes,
        absences: Absences,
    },
    Revised(Revised),
    /// Left out while it is the number of the revision.
    Version(u64),
    FoldsFormat5(Retired),
    /// What a region's folds add up to, and the new fields of each of its open attacks.
    Folds(RegionName, F, Vec<BeginExtras>),
    Touched(Touched),
    Stamps(Vec<Option<Stamped>>),
    RevisionIsRecovered,
    RetiredOrders(PastActions),
    MaintenanceWrites(BTreeMap<VantageId, Write>),
    Dismissals(Dismissals),
    /// It follows the dismissals.
    SeenPeaks(SeenPeaks),
    /// It follows the region's `Folds`.
    Owners(RegionName, OwnerLog),
    /// So does this.
    Debts(RegionName, DebtLog),
    EarlierRevised(VecDeque<Revised>),
}

impl State {
    pub fn apply(&mut self, entry: &Entry) {
        match entry {
            Entry::Verdict(record) if self.is_outline => {
                let region = self.regions.entry(record.region.clone()).or_default();
                let fold = Fold::empty(record.region.clone(), region.folds().position());
                region.apply_outline(&Fold { verdict: Some(record.clone()), ..fold })
            }
            Entry::Verdict(record) => {
                self.regions.entry(record.region.clone()).or_default().apply(record, self.is_format_3)
            }
            Entry::Folded(fold) if self.is_outline => {
                self.regions.entry(fold.region.clone()).or_default().apply_outline(fold)
            }
            Entry::Folded(fold) => self.regions.entry(fold.region.clone()).or_default().apply_fold(fold),
            Entry::Order(given) if self.is_format_3 => {
                self.orders.apply(given, None, Keeps::EndedRoutes, |id| is_open(&self.regions, id))
            }
            Entry::StampedOrder(given, stamp) => {
                self.orders.apply(given, Some(*stamp), Keeps::EndedRoutes, |id| is_open(&self.regions, id))
            }
            Entry::OrderedFormat7(given, stamp) => self.take_order(given, *stamp, Keeps::EndingsToo),
            Entry::Ordered(given, stamp) => self.take_order(given, *stamp, Keeps::AllWithForce),
            Entry::Order(given) => self.orders.apply_format_2(given),
            Entry::Maintenance(schedule)
            | Entry::Rescheduled(schedule, _)
            | Entry::MaintenanceSet(Rescheduling { schedule, .. }, _)
                if schedule.number <= self.maintenance.number => {}
            Entry::Maintenance(schedule) => self.maintenance = schedule.clone(),
            Entry::Rescheduled(schedule, at) => self.reschedule(schedule, *at),
            Entry::MaintenanceSet(Rescheduling { schedule, vantages, stamp }, at) => {
                let write = Write { version: schedule.number, stamp: *stamp };
                self.maintenance_writes.extend(vantages.iter().map(|&vantage| (vantage, write)));
                self.reschedule(schedule, *at);
            }
            Entry::Expired(at) => {
                self.orders.expire(*at);
                self.maintenance.windows.retain(|window| *at < window.until);
            }
            Entry::Past(actions) => self.orders.on_recorded(actions),
            Entry::Format3 => self.is_format_3 = true,
            Entry::Revision(revision) => self.revise(&revision.clone().into(), None),
            Entry::Revised(revision, at) => self.revise(&revision.clone().into(), Some(*at)),
            Entry::Configured(..) | Entry::ConfiguredFormat5 { .. } => {
                entry.version().iter().for_each(|(version, at)| self.revise(version, Some(*at)))
            }
            Entry::FoldedFormat5(retired) => match *retired {},
        }
    }

    fn take_order(&mut self, given: &Given, stamp: Option<u64>, keeps: Keeps) {
        let last = self.orders.last_id();
        self.orders.apply(given, stamp, keeps, |id| is_open(&self.regions, id));
        if let Some(id) = given.attack.as_ref().filter(|_| self.orders.last_id() > last) {
            let open = self.regions.get(&id.region).and_then(|region| region.open().get(&Key::of(id)));
            self.dismissals.apply(given, open.map(|begin| &**begin));
        }
    }

    fn reschedule(&mut self, schedule: &Schedule, at: UnixMs) {
        self.absences.follow(schedule, at);
        self.maintenance = schedule.clone();
    }

    fn revise(&mut self, next: &ConfigVersion, at: Option<UnixMs>) {
        // A number is recorded twice only to date it, or by a recovery of a release up to 0.5.0.
        if next.number >= self.version {
            self.touched = Touched::after(self.touched.take(), self.version, next);
            let is_same = self.revision.as_ref().is_some_and(|last| last.number == next.revision.number);
            self.is_revision_recovered = at == Some(RECOVERED_AT) || is_same && self.is_revision_recovered;
            // Only format 8 has owners' watches. Earlier logs must keep the checkpoints that their releases made.
            if self.regions.values().any(|region| !region.folds.owners.is_empty()) {
                self.earlier_revised.extend(self.revised);
                self.earlier_revised.drain(..self.earlier_revised.len().saturating_sub(MOST_EARLIER_REVISED));
            }
            self.revised = at.map(|at| Revised { at, from: self.version() });
            (self.version, self.revision) = (next.number, Some(next.revision.clone()));
        }
    }

    /// The number of the configuration's version in force. None until one has been recorded.
    pub fn version(&self) -> Option<u64> {
        self.revision().map(|_| self.version)
    }

    /// Whether a server that runs this earlier version has the tokens in force, and the cells of that region.
    pub fn is_untouched_since(&self, version: u64, region: Option<&RegionName>) -> bool {
        self.touched.as_ref().is_some_and(|touched| touched.last(region) <= version)
    }

    /// Whether the revision in force came through a recovery, and none has been applied since.
    pub fn is_revision_recovered(&self) -> bool {
        self.is_revision_recovered
    }

    /// None for a revision with no date.
    pub fn revised(&self) -> Option<Revised> {
        self.revised
    }

    /// When the next version took the place of that one, unless that is forgotten.
    pub fn replaced_at(&self, version: u64) -> Option<UnixMs> {
        let mut all = self.earlier_revised.iter().chain(&self.revised);
        all.rfind(|it| it.from == Some(version)).map(|it| it.at)
    }

    /// The configuration in force. None until one has been recorded.
    pub fn revision(&self) -> Option<&Revision> {
        self.revision.as_ref()
    }

    pub fn orders(&self) -> &Orders {
        &self.orders
    }

    pub fn dismissals(&self) -> &Dismissals {
        &self.dismissals
    }

    pub fn maintenance(&self) -> &Schedule {
        &self.maintenance
    }

    /// The last request that began or ended the vantage's maintenance.
    pub fn maintenance_write(&self, vantage: VantageId) -> Option<Write> {
        // A window of an earlier release ranks below every other write.
        let is_out = || self.maintenance.windows.iter().any(|window| window.vantages.contains(&vantage));
        self.maintenance_writes
            .get(&vantage)
            .copied()
            .or_else(|| is_out().then_some(Write { version: 0, stamp: 1 }))
    }

    /// Of each vantage that has such a write.
    pub fn maintenance_writes(&self) -> BTreeMap<VantageId, Write> {
        let out = self.maintenance.windows.iter().flat_map(|window| &window.vantages);
        let vantages = self.maintenance_writes.keys().chain(out);
        vantages.filter_map(|&it| Some((it, self.maintenance_write(it)?))).collect()
    }

    pub fn absences(&self) -> &Absences {
        &self.absences
    }

    /// Until it is, a proposal must begin with [`Entry::Format3`].
    pub fn is_format_3(&self) -> bool {
        self.is_format_3
    }

    /// Whether [`Entry::Expired`] would end an order or a window.
    pub fn has_expired(&self, at: UnixMs) -> bool {
        self.orders.has_expired(at) || self.maintenance.windows.iter().any(|window| window.until <= at)
    }

    pub fn is_open(&self, attack: &AttackId) -> bool {
        is_open(&self.regions, attack)
    }

    /// An empty one if the region has no verdict.
    pub fn region(&self, name: &RegionName) -> &RegionState {
        static EMPTY: LazyLock<RegionState> = LazyLock::new(RegionState::default);
        self.regions.get(name).unwrap_or(&EMPTY)
    }

    /// Those that have a verdict or a fold.
    pub fn regions(&self) -> impl Iterator<Item = (&RegionName, &RegionState)> {
        self.regions.iter()
    }

    /// A state that keeps only which attacks are open, and on which victims. That serves statuses and orders, but no
    /// fold, list or checkpoint.
    pub fn to_outline(&self) -> Self {
        let Snapshot(mut state) = self.snapshot();
        state.regions.values_mut().for_each(RegionState::keep_only_outline);
        Self { is_outline: true, ..state }
    }

    /// Its cost does not grow with the number of attacks.
    pub fn snapshot(&self) -> Snapshot {
        Snapshot(Self {
            revision: self.revision.clone(),
            earlier_revised: self.earlier_revised.clone(),
            touched: self.touched.clone(),
            regions: self.regions.iter().map(|(name, it)| (name.clone(), it.without_indexes())).collect(),
            orders: self.orders.clone(),
            dismissals: self.dismissals.clone(),
            maintenance: self.maintenance.clone(),
            maintenance_writes: self.maintenance_writes.clone(),
            absences: self.absences.clone(),
            ..*self
        })
    }

    /// After slots were lost, the held runs and the open attacks may disagree. The next folds then look at every victim.
    pub fn on_slots_lost(&mut self) {
        self.regions.values_mut().for_each(|region| region.folds.make_all_due());
    }

    pub fn checkpoint(&self) -> Vec<u8> {
        let regions = self.regions.iter().map(|(name, region)| Part::Region(name.clone(), &region.core));
        let orders = (!self.orders.is_empty()).then(|| Part::Orders(self.orders.clone()));
        let maintenance = (self.maintenance.number > 0).then(|| Part::Maintenance(self.maintenance.clone()));
        let writes = (!self.maintenance_writes.is_empty())
            .then(|| Part::MaintenanceWrites(self.maintenance_writes.clone()));
        let format_3 = self.is_format_3.then(|| Part::Format3 {
            ends: self.regions.iter().map(|(name, region)| (name.clone(), region.to_ends())).collect(),
            orders: self.orders.to_notes(),
            absences: self.absences.clone(),
        });
        let version =
            self.revision().filter(|it| it.number != self.version).map(|_| Part::Version(self.version));
        let folded = self.regions.iter().filter(|(_, region)| region.folds().position().number > 0);
        let folds =
            folded.map(|(name, region)| Part::Folds(name.clone(), region.folds(), region.to_extras()));
        let owned = self.regions.iter().filter(|(_, region)| !region.folds.owners.is_empty());
        let owners = owned.map(|(name, region)| Part::Owners(name.clone(), region.folds.owners.clone()));
        let owing = self.regions.iter().filter(|(_, region)| !region.folds.debts.is_empty());
        let debts = owing.map(|(name, region)| Part::Debts(name.clone(), region.folds.debts.clone()));
        entry::encode(
            &regions
                .chain(self.revision.clone().map(Part::Revision))
                .chain(orders)
                .chain(maintenance)
                .chain(format_3)
                .chain(self.revised.map(Part::Revised))
                .chain(version)
                .chain(folds)
                .chain(owners)
                .chain(debts)
                .chain(
                    Some(self.earlier_revised.clone()).filter(|it| !it.is_empty()).map(Part::EarlierRevised),
                )
                .chain(self.touched.clone().map(Part::Touched))
                .chain(self.orders.to_stamps().map(Part::Stamps))
                .chain(self.is_revision_recovered.then_some(Part::RevisionIsRecovered))
                .chain(self.orders.to_retired().map(Part::RetiredOrders))
                .chain(writes)
                .chain((self.dismissals.count() > 0).then(|| Part::Dismissals(self.dismissals.clone())))
                .chain(Some(self.dismissals.peaks.clone()).filter(|it| !it.is_empty()).map(Part::SeenPeaks))
                .collect::<Vec<_>>(),
        )
    }

    /// No bytes are the state before the first entry.
    pub fn restore(checkpoint: &[u8]) -> Result<Self, BadBytes> {
        let mut state = Self::default();
        let parts: Vec<Part<Core, FoldState>> =
            if checkpoint.is_empty() { Vec::new() } else { entry::decode(checkpoint)? };
        for part in parts {
            match part {
                Part::Region(name, core) => _ = state.regions.insert(name, core.into()),
                Part::Folds(name, folds, extras) => {
                    state.regions.get_mut(&name).ok_or(BadBytes)?.restore_folds(folds, extras)
                }
                Part::Owners(name, owners) => {
                    state.regions.get_mut(&name).ok_or(BadBytes)?.folds.owners = owners
                }
                Part::Debts(name, debts) => state.regions.get_mut(&name).ok_or(BadBytes)?.folds.debts = debts,
                Part::Touched(touched) => state.touched = Some(touched),
                Part::Stamps(stamps) => state.orders.take_stamps(stamps),
                Part::RevisionIsRecovered => state.is_revision_recovered = true,
                Part::RetiredOrders(retired) => state.orders.take_retired(&retired)?,
                Part::Orders(orders) => state.orders = orders,
                Part::Dismissals(dismissals) => state.dismissals = dismissals,
                Part::SeenPeaks(peaks) => state.dismissals.peaks = peaks,
                Part::Maintenance(schedule) => state.maintenance = schedule,
                Part::MaintenanceWrites(writes) => state.maintenance_writes = writes,
                Part::Revision(revision) => {
                    (state.version, state.revision) = (revision.number, Some(revision))
                }
                Part::Version(number) => state.version = number,
                Part::EarlierRevised(all) => state.earlier_revised = all,
                Part::Revised(revised) => state.revised = Some(revised),
                Part::Format3 { ends, orders, absences } => {
                    for (name, ends) in ends {
                        let core = state.regions.remove(&name).ok_or(BadBytes)?.core;
                        state.regions.insert(name, core.with(ends).into());
                    }
                    state.orders.take_notes(orders);
                    (state.absences, state.is_format_3) = (absences, true);
                }
            }
        }
        Ok(state)
    }
}

fn is_open(regions: &BTreeMap<RegionName, RegionState>, attack: &AttackId) -> bool {
    regions.get(&attack.region).is_some_and(|region| region.open().contains_key(&Key::of(attack)))
}
