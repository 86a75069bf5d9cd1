//! The tracker of one cell: its routers, and the shards that their samples go to.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;

use floodwatch_model::explain::GroupTrials;
use floodwatch_model::groups::{PrefixList, Tolerance};
use floodwatch_model::ids::CellId;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Handover, OwnerClock, RunIds, Versions};
use floodwatch_model::sample::{Coverage, Delivery};
use floodwatch_model::time::{LEASE, Mono, UnixMs};
use floodwatch_stream::listing::ListingCache;

use crate::cell::Cell;
use crate::coverage::CoverageHistory;
use crate::decided::Decided;
use crate::inheritance::Inheritance;
use crate::intake::{Intake, Summary, Survivor};
use crate::listings::Listings;
use crate::prefix::Prefix;
use crate::removals::Removals;
use crate::report::Report;
use crate::routers::{RouterIndex, Routers, Standing, Thinning};
use crate::shard::Context;
use crate::shard::haste::Haste;
use crate::shards::{Shards, Spread};
use crate::snapshot::{Cursor, Snapshot};
use crate::time::{LATEST_MS, LONGEST_WINDOW_MS, Ms, WINDOWS_MS, millis, mono};

/// After a start or a stall, a flood that is already there may take this long to show.
const WAKING_MS: Ms = WINDOWS_MS[1];

#[derive(Clone, Debug)]
pub struct Settings {
    pub cell: CellId,
    pub roster: Roster,
    pub prefixes: Arc<PrefixList>,
    /// For the keys, their samples and the counters that pick them. Floods come on top, since liars cannot cause one.
    pub memory_bytes: usize,
    /// It must be secret, so that nobody can aim at one counter.
    pub seed: u64,
    pub clock: OwnerClock,
}

/// The routers of a cell.
#[derive(Clone, Debug, PartialEq)]
pub struct Roster {
    /// Sorted. Deliveries name a router by its place in here.
    pub routers: Vec<VantageId>,
    pub tolerance: Tolerance,
}

/// Figures for the metrics.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    pub keys: usize,
    pub floods: usize,
    pub logged_samples: usize,
    /// How many routers have lately been refused room for a key.
    pub routers_over_quota: usize,
    /// All the work that polls have done, in samples looked at.
    pub work: u64,
    /// How often a sample has been counted for a host or a block, followed or not.
    pub visits: u64,
}

/// Decides one cell, and the guards in it.
pub struct Tracker {
    cell: Cell,
    /// By the routers' places in the roster.
    indices: Vec<Option<RouterIndex>>,
    removals: Removals,
    inheritance: Inheritance,
    /// For [`Self::on_delivery`].
    intake: Intake,
    listed: ListingCache,
    shards: Shards,
    /// None until a router has been heard.
    polled_at: Option<Ms>,
    next_second_at: Ms,
}

impl Tracker {
    /// Enough for 100,000 keys and 7 million samples.
    pub const DEFAULT_MEMORY_BYTES: usize = 1 << 30;

    /// Older samples are not weighed.
    pub const LATEST_SAMPLE_MS: Ms = LATEST_MS;

    pub fn new(settings: Settings) -> Self {
        Self::with_shards(settings, 1)
    }

    /// A storm can keep a thread busy for each shard.
    pub fn with_shards(
        Settings { cell, roster, prefixes, memory_bytes, seed, clock }: Settings,
        shards: usize,
    ) -> Self {
        let listings = Listings { list: prefixes, decided: Decided::Cell, awaited: Arc::default() };
        let mut tracker = Self {
            intake: Intake::new(listings.list.clone(), seed),
            listed: ListingCache::default(),
            cell: Cell {
                id: cell,
                now: 0,
                clock,
                routers: Routers::new(roster.tolerance),
                listings,
                versions: Versions::default(),
                has_old_baselines: false,
                awaits_baselines: false,
            },
            removals: Removals::default(),
            inheritance: Inheritance::default(),
            indices: Vec::new(),
            shards: Shards::new(shards, memory_bytes, seed),
            polled_at: None,
            next_second_at: 0,
        };
        tracker.set_roster(&roster);
        tracker
    }

    /// Without one, all shards are polled on the caller's thread, and the reports do not depend on any thread's pace.
    pub fn set_spread(&mut self, spread: Option<Spread>) {
        self.shards.spread = spread;
    }

    /// The routers that stay keep all that is known of them. A new one is cold until it has been learned, or
    /// [restored](Self::restore).
    pub fn set_roster(&mut self, roster: &Roster) {
        self.set_groups(mono(self.cell.now), roster, self.cell.listings.decided.clone());
    }

    /// The same, with other groups to decide.
    pub fn set_groups(&mut self, now: Mono, roster: &Roster, decided: Decided) {
        self.cell.set_time(now);
        let Cell { now, routers, listings, .. } = &mut self.cell;
        self.indices = routers.enrol(&roster.routers);
        let former = listings.clone();
        (routers.roster, listings.decided) = (roster.routers.len(), decided);
        if former.decided.has_cell() && !listings.decided.has_cell() {
            self.inheritance.on_start(*now, listings, &roster.routers);
        } else if former.decided != listings.decided {
            let rows = Vec::from_iter(former.list.iter().map(|row| row.net.into()));
            self.inheritance.on_edit(*now, &former, listings, &rows);
        }
        self.listed.forget(Prefix::default());
        routers.tolerance = roster.tolerance;
        routers.summarize();
        self.shards.each_mut().for_each(|mut it| it.room.set_routers(routers.len(), roster.routers.len()));
    }

    /// It costs as much as the rows that differ, and the keys in those.
    pub fn set_prefixes(&mut self, now: Mono, prefixes: Arc<PrefixList>) {
        self.cell.set_time(now);
        self.shards.flush(&self.cell);
        let next = Listings { list: prefixes, ..self.cell.listings.clone() };
        let former = std::mem::replace(&mut self.cell.listings, next);
        self.intake.set_prefixes(self.cell.listings.list.clone());
        let changes = former.changes(&self.cell.listings);
        self.inheritance.on_edit(self.cell.now, &former, &mut self.cell.listings, &changes);
        let context = self.cell.context();
        changes.iter().for_each(|&prefix| self.listed.forget(prefix));
        let former = self.removals.on_edit(context, &changes, former, &self.shards);
        self.shards.relist(context, &former);
    }

    /// The routers that its guards have gained since the last call. [Restore](Self::restore) their cells' baselines soon.
    pub fn take_gained_routers(&mut self) -> Vec<VantageId> {
        std::mem::take(&mut self.inheritance.unasked)
    }

    /// The router is read from a sender whose prefix list lacks addresses. It learns nothing of those meanwhile.
    pub fn on_stale_list(&mut self, now: Mono, router: usize) {
        self.indices[router]
            .into_iter()
            .for_each(|index| self.cell.routers.on_stale_list(millis(now), index));
    }

    /// These routers count for nothing, learn nothing and hold nothing open.
    pub fn set_maintenance(&mut self, out: &BTreeSet<VantageId>) {
        for router in self.cell.routers.iter_mut() {
            router.standing =
                if out.contains(&router.vantage) { Standing::Maintenance } else { Standing::InService };
        }
    }

    /// The numbers of the configuration and the maintenance that it has been given. Its runs carry them.
    pub fn set_versions(&mut self, versions: Versions) {
        self.cell.versions = versions;
    }

    /// `are_old` says that another owner may have newer baselines, and the runs of the floods that are named meanwhile say
    /// so. Those that are named while newer ones `may_come` take any that are [restored](Self::restore) in that time.
    pub fn set_old_baselines(&mut self, are_old: bool, may_come: bool) {
        self.cell.has_old_baselines = are_old;
        if std::mem::replace(&mut self.cell.awaits_baselines, may_come) && !may_come {
            for mut shard in self.shards.each_mut() {
                shard.floods.iter_mut().for_each(|flood| flood.awaits_baselines = false);
            }
        }
    }

    /// For an owner with no [`Intake`] of its own. `router` is a place in the roster.
    pub fn on_delivery(&mut self, now: Mono, router: usize, delivery: &Delivery) {
        let mut kept = Vec::with_capacity(delivery.samples.len());
        self.intake.thin(delivery, &mut kept);
        Summary::of(delivery).into_iter().for_each(|summary| self.on_thinned(now, router, summary, &kept));
    }

    /// Takes what an [`Intake`] has kept of a delivery.
    #[inline(always)]
    pub fn on_thinned(&mut self, now: Mono, router: usize, summary: Summary, kept: &[Survivor]) {
        self.cell.set_time(now);
        let Some(index) = self.indices[router].filter(|&it| self.cell.routers[it].is_in_service()) else {
            return;
        };
        self.polled_at.get_or_insert(Ms::MIN);
        self.cell.routers[index].on_delivery(summary);
        for kept in kept.iter().filter(|it| it.entry.at > self.cell.now - LATEST_MS) {
            let Ok(listed) = self.listed.get(&self.cell.listings, kept.destination()) else { continue };
            self.shards.gather(&self.cell, kept.observed(self.cell.now, index, listed, summary.is_slow));
        }
    }

    /// Asks for a router's state. Call it some deliveries ahead.
    #[inline]
    pub fn prefetch(&self, router: usize) {
        self.indices[router].into_iter().for_each(|index| self.cell.routers[index].prefetch());
    }

    /// Moves a router's watermark on. Its samples from that stretch must have been delivered.
    pub fn on_coverage(&mut self, router: usize, coverage: Coverage) {
        let Some(index) = self.indices[router] else { return };
        let router = &mut self.cell.routers[index];
        let share = if router.is_in_service() { coverage.share } else { 0.0 };
        router.coverage.record(millis(coverage.from)..millis(coverage.complete_until), share);
        [router.coverage.longest_hole_ms, router.coverage.inactive_timeout_ms] =
            [coverage.longest_hole, coverage.inactive_timeout].map(|length| length.as_millis() as Ms);
        if coverage.has_unread {
            router.coverage.on_unread(self.cell.now.max(millis(coverage.complete_until)));
        }
        self.cell.routers.are_marks_stale = false;
        if share > 0.0 {
            self.polled_at.get_or_insert(Ms::MIN);
        }
    }

    /// The router's baselines were learned from only a part of its traffic, so they are learned anew.
    pub fn make_cold(&mut self, router: usize) {
        if let Some(index) = self.indices[router] {
            self.cell.routers[index].forget_until(self.cell.now);
        }
    }

    /// Call it as often as its [haste](Self::haste) says. It does a bounded amount of work, so call it again whenever
    /// there is nothing to read and it [has a backlog](Self::has_backlog).
    pub fn poll(&mut self, now: Mono, ids: &mut RunIds, mut emit: impl FnMut(Report)) {
        self.cell.set_time(now);
        let now = self.cell.now;
        let unknown = self.inheritance.give_up(now, &mut self.cell.listings);
        if self.cell.routers.is_warm() {
            unknown.into_iter().for_each(|prefix| self.shards.make_cold(self.cell.context(), prefix));
        }
        let Some(polled_at) = self.polled_at.as_mut() else { return };
        let is_first = *polled_at == Ms::MIN;
        if std::mem::replace(polled_at, now) <= now - millis(Mono(LEASE)) {
            for mut shard in self.shards.each_mut() {
                shard.doubts.be_blind_until(now + WAKING_MS);
            }
            self.cell.routers.are_marks_stale = !is_first;
        }
        // A key that was picked just before a stall must find the time of the stall in the seconds that it learns.
        self.next_second_at = self.next_second_at.max(now - if is_first { 0 } else { 2 * LONGEST_WINDOW_MS });
        while now >= self.next_second_at {
            self.shards.flush(&self.cell);
            self.cell.routers.on_second(self.next_second_at);
            self.next_second_at += 1000;
        }
        self.shards.poll(&self.cell, ids, &mut emit);
    }

    /// For an owner that has nothing else to do while it [is working](Self::is_working). It takes a share of that work.
    pub fn help(&mut self, ids: &mut RunIds, mut emit: impl FnMut(Report)) {
        self.shards.help(ids, &mut emit);
    }

    /// Reports every active run as unheard, with its last sight. It is for a tracker that stops, or loses its cell.
    pub fn abandon(&mut self, now: Mono, ids: &mut RunIds, mut emit: impl FnMut(Report)) {
        self.cell.set_time(now);
        self.shards.halt(&mut emit);
        let mut reporter = self.cell.reporter(ids, &mut emit);
        for mut shard in self.shards.each_mut() {
            shard
                .floods
                .iter_mut()
                .for_each(|it| it.abandon(self.cell.now, &self.cell.routers, &mut reporter));
        }
    }

    pub(crate) fn time_of(&self, date: UnixMs) -> Ms {
        date.0 as Ms - self.cell.clock.date(mono(0)).0 as Ms
    }

    /// As of the last poll.
    pub fn haste(&self) -> Haste {
        let least = if self.is_working() { Haste::Keen } else { Haste::Calm };
        self.shards.outlooks().map(|it| it.haste).fold(least, Haste::max)
    }

    pub fn has_backlog(&self) -> bool {
        self.shards.have_backlog()
    }

    /// Whether shards were at work on other threads, as of the last poll. A later poll gives their reports.
    pub fn is_working(&self) -> bool {
        self.shards.are_working()
    }

    /// Any flood in the samples that had arrived by then has been reported as a run, or is too thin to be named yet.
    /// None while it cannot tell: just after a start or a stall, if only the lack of a baseline excuses some traffic, or if
    /// overload leaves it too few samples.
    pub fn calm_until(&self) -> Option<Mono> {
        let until = self.shards.outlooks().map(|it| it.calm_until).min()?;
        until.filter(|_| !self.cell.routers.are_blinded).map(mono)
    }

    /// Since when samples have waited to be weighed. None if the last poll left none.
    pub fn waiting_since(&self) -> Option<Mono> {
        self.shards.waiting_since().map(mono)
    }

    /// When the next turn of an open flood is due, or was.
    pub fn next_look(&self) -> Option<Mono> {
        self.shards.outlooks().filter_map(|it| it.next_look).min().map(mono)
    }

    /// How many of its routers may lie.
    pub fn liars(&self) -> usize {
        self.cell.routers.liars()
    }

    /// For each router in service: its place in the roster, what was heard of it, and how far its samples have been
    /// thinned `since` that time.
    pub fn coverage(&self, since: Mono) -> impl Iterator<Item = (usize, &CoverageHistory, Thinning)> + Clone {
        let routers = self
            .indices
            .iter()
            .enumerate()
            .filter_map(|(place, it)| Some((place, &self.cell.routers[(*it)?])));
        let serving = routers.filter(|(_, router)| router.is_in_service());
        serving.map(move |(place, it)| (place, &it.coverage, it.thinning_since(millis(since))))
    }

    /// Whether it has baselines.
    pub fn is_warm(&self) -> bool {
        self.cell.routers.is_warm()
    }

    /// Whether it is cold, but a snapshot taken now would make its successor warm.
    pub fn is_nearly_warm(&self) -> bool {
        self.cell.routers.are_nearly_warm()
    }

    /// A block that passes the test for a flood, and has no name yet. There is no calm meanwhile.
    pub fn unnamed_block(&self) -> Option<Prefix> {
        self.shards.outlooks().find_map(|it| it.unnamed_block)
    }

    /// Takes up a flood of an open attack that has no live owner, or that it would learn as normal. Repeats change nothing.
    pub fn adopt(&mut self, now: Mono, handover: &Handover) {
        self.cell.set_time(now);
        self.adopt_as_of(self.cell.now, handover);
    }

    /// For a flood that is known to have had no samples since that time.
    pub(crate) fn adopt_as_of(&mut self, now: Ms, handover: &Handover) {
        if let Some(victim) = handover.victim {
            let (context, began) =
                (Context { now, ..self.cell.context() }, self.time_of(handover.first_seen_at));
            let mut shard = self.shards.of_mut(victim.into());
            let lacks_baseline = shard.unlearn(context, victim.into(), handover, began);
            if lacks_baseline || !handover.is_followed {
                shard.adopt(context, self.cell.id, victim.into(), handover);
            }
        }
    }

    /// Whether the address is a victim now, or lies in one.
    #[inline]
    pub fn is_flooded(&mut self, address: u128) -> bool {
        self.shards.is_flooded(address, || Some(self.listed.get(&self.cell.listings, address).ok()?.length))
    }

    /// Why the address is a victim or is none, in each of its groups, as of the last poll.
    pub fn explain(&self, address: IpAddr) -> Vec<GroupTrials> {
        let host = Prefix::from(ipnet::IpNet::from(address));
        self.shards.of(host).explain(self.cell.context(), self.cell.id, host)
    }

    /// The baselines. They hold no flood, so they can be taken at any time.
    pub fn snapshot(&self) -> Snapshot {
        let (mut snapshot, mut next) = self.begin_snapshot();
        while let Some(first) = next {
            next = self.continue_snapshot(&mut snapshot, first);
        }
        snapshot
    }

    /// For an owner that must not keep its samples waiting. Each key stands by itself, so it may poll between the
    /// slices. This gives where the first slice begins.
    pub fn begin_snapshot(&self) -> (Snapshot, Option<Cursor>) {
        let snapshot =
            Snapshot::begin(self.cell.context(), self.cell.clock.date(mono(self.cell.now)), &self.shards);
        (snapshot, Some(Cursor::default()))
    }

    /// Adds a slice, and gives where the next begins. The snapshot must not be used until that is none.
    pub fn continue_snapshot(&self, snapshot: &mut Snapshot, first: Cursor) -> Option<Cursor> {
        snapshot.add_keys(&self.cell.routers, &self.shards, first)
    }

    /// Takes the baselines of the snapshot's routers, as far as they are in this cell, in place of what it has learned
    /// of those. It may come from any tracker, and be given at any time.
    pub fn restore(&mut self, now: Mono, snapshot: &Snapshot) {
        self.cell.set_time(now);
        let shares = snapshot.restore_routers(&mut self.cell.routers);
        snapshot.restore_keys(self.cell.context(), shares, &mut self.shards);
        self.inheritance.on_restored(&mut self.cell.listings, snapshot.routers());
    }

    pub fn statistics(&self) -> Statistics {
        let mut all = Statistics { work: self.shards.work, ..Statistics::default() };
        for shard in self.shards.each() {
            all.keys += shard.keys.len();
            all.floods += shard.floods.len();
            all.logged_samples += shard.room.usage().iter().map(|it| it.entries as usize).sum::<usize>();
            all.routers_over_quota = all.routers_over_quota.max(shard.room.refusals(self.cell.now).count());
            all.visits += shard.visits();
        }
        all
    }

    /// Panics if its state is not one that it should ever be in. It looks at everything, so it is for simulations.
    pub fn check_invariants(&self) {
        self.shards.each().for_each(|shard| shard.check_invariants());
    }
}
