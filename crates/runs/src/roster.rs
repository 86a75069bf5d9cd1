//! What the fold reads of the configuration in force.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodwatch_model::former::{MOST_FORMER, thin};
use floodwatch_model::groups::{Guard, Prefix};
use floodwatch_model::ids::{CellId, GroupId};
use floodwatch_model::keys::CollectorId;
use floodwatch_model::names::{RegionName, ServerName, VantageId};
use floodwatch_model::run::{JudgeId, Owner, Run, RunState};
use floodwatch_model::time::{REVISION_TAKES, UnixMs};
use floodwatch_model::topology::{Cell, Collector, Topology};
use floodwatch_model::widenings::Widenings;
use floodwatch_record::State;
use floodwatch_record::folded::Victim;
use ipnet::IpNet;
use rustc_hash::FxHashMap;
use smol_str::SmolStr;

/// One version of the configuration. Making it costs in proportion to the routers, however many prefixes there are.
#[derive(Clone, Debug)]
pub struct Roster {
    topology: Arc<Topology>,
    version: u64,
    routers_version: u64,
    /// Places in the topology's cells.
    cells: BTreeMap<CellId, usize>,
    /// The place of each router's cell. Every witness of every run is looked up, at each review.
    seats: Arc<FxHashMap<VantageId, usize>>,
    /// For each cell's place, the collectors that hear any of its routers.
    collectors: Arc<[BTreeSet<CollectorId>]>,
    /// The withdrawals of keys that this server has seen, by region. The next fold of each puts them in the ledger.
    revoked: BTreeMap<RegionName, BTreeMap<VantageId, u64>>,
    /// Earlier versions, oldest first, for the floods that are reported late.
    former: Vec<Former>,
    widenings: Widenings,
}

#[derive(Clone, Debug)]
struct Former {
    roster: Arc<Roster>,
    /// By the ledger's time. It is too late if this server missed the next version.
    replaced_at: UnixMs,
    /// The date of the very next version, if this server has seen that in the ledger since it started.
    ended_at: Option<UnixMs>,
}

impl Roster {
    pub fn new(topology: Arc<Topology>, version: u64) -> Self {
        let ids = topology.cells().iter().map(|cell| topology.cell_id(&cell.name));
        let cells = topology.cells().iter().enumerate();
        let seats = cells.flat_map(|(place, cell)| cell.roster.iter().map(move |seat| (seat.vantage, place)));
        let seats = FxHashMap::from_iter(seats);
        let mut collectors = vec![BTreeSet::new(); topology.cells().len()];
        for collector in topology.collectors() {
            for &place in collector.vantages.iter().filter_map(|vantage| seats.get(vantage)) {
                collectors[place].insert(collector.id);
            }
        }
        Self {
            cells: ids.zip(0..).collect(),
            widenings: Widenings::after(version, topology.prefixes()),
            seats: seats.into(),
            collectors: collectors.into(),
            topology,
            version,
            routers_version: version,
            revoked: BTreeMap::new(),
            former: Vec::new(),
        }
    }

    /// The roster of a later version, which comes into force `now`. Others may have come between the two, so
    /// `ended_at` is when this version was replaced, if that is known.
    pub fn followed_by(
        &self,
        now: UnixMs,
        ended_at: Option<UnixMs>,
        topology: Arc<Topology>,
        version: u64,
    ) -> Self {
        let mut last = self.clone();
        let mut former = std::mem::take(&mut last.former);
        let mut widenings = self.widenings.clone();
        widenings.follow(now, version, topology.prefixes());
        let next = last.successor(topology, version);
        former.retain(|it| it.roster.version < version);
        former.extend((last.version < version).then(|| Former {
            roster: last.into(),
            replaced_at: now,
            ended_at,
        }));
        thin(&mut former, MOST_FORMER, |it| now.since(it.replaced_at));
        Self { former, widenings, ..next }
    }

    /// Takes up the versions from before a restart, oldest first, each with when it was replaced.
    pub fn remember(&mut self, former: Vec<(Arc<Topology>, UnixMs)>) {
        let of_topology = |(topology, replaced_at): (Arc<Topology>, _)| Former {
            roster: Self::new(topology.clone(), topology.version()).into(),
            replaced_at,
            ended_at: None,
        };
        self.former =
            former.into_iter().map(of_topology).filter(|it| it.roster.version < self.version).collect();
        let Some(Former { roster: oldest, .. }) = self.former.first() else { return };
        let mut widenings = oldest.widenings.clone();
        let successors = self.former.iter().skip(1).map(|it| &*it.roster).chain([&*self]);
        for (Former { replaced_at, .. }, next) in self.former.iter().zip(successors) {
            widenings.follow(*replaced_at, next.version, next.topology.prefixes());
        }
        self.widenings = widenings;
    }

    /// Oldest first, each with when it was replaced.
    pub(crate) fn former_versions(&self) -> impl Iterator<Item = (Arc<Topology>, UnixMs)> {
        self.former.iter().map(|it| (it.roster.topology.clone(), it.ended_at.unwrap_or(it.replaced_at)))
    }

    pub(crate) fn widenings(&self) -> &Widenings {
        &self.widenings
    }

    /// Until when an owner with that version was as current as one can be, by the versions that this server has had.
    pub(crate) fn current_until(&self, version: u64) -> UnixMs {
        if version >= self.version {
            return UnixMs(u64::MAX);
        }
        let former = self.former.iter().rfind(|it| it.roster.version <= version);
        former.map_or(UnixMs(0), |it| it.replaced_at + REVISION_TAKES)
    }

    /// The version that was in force at that time, or a later one that the run's owner knew of.
    pub(crate) fn earlier(&self, run: &Run, at: UnixMs) -> &Self {
        let was_in_force = |it: &&Former| run.judged_under.config <= it.roster.version && at < it.replaced_at;
        self.former.iter().find(was_in_force).map_or(self, |it| &it.roster)
    }

    /// That version, or the next one that this server has had.
    pub(crate) fn of_version(&self, version: u64) -> &Self {
        self.former.iter().find(|it| version <= it.roster.version).map_or(self, |it| &it.roster)
    }

    pub(crate) fn in_force_at(&self, at: UnixMs) -> &Self {
        self.former.iter().find(|it| at < it.replaced_at).map_or(self, |it| &it.roster)
    }

    /// The version in force at that time, or None if it may be one that this server missed. The ledger
    /// dates the ends of the last versions, even after a restart.
    pub(crate) fn surely_in_force_at(&self, at: UnixMs, ledger: &State) -> Option<&Self> {
        let Some(former) = self.former.iter().find(|it| at < it.replaced_at) else { return Some(self) };
        let ended_at = former.ended_at.or_else(|| ledger.replaced_at(former.roster.version))?;
        (at < ended_at).then_some(&former.roster)
    }

    /// Whether that version says anything else of the victim than the one in force at that time. A row beside a victim
    /// counts too, since it may have parted a carpet.
    pub(crate) fn has_other_terms(&self, victim: IpNet, version: u64, at: UnixMs) -> bool {
        let [one, other] = [self.of_version(version), self.in_force_at(at)].map(|it| &*it.topology);
        if std::ptr::eq(one, other) {
            return false;
        }
        let (lists, block) = ([one, other].map(Topology::prefixes), victim.supernet().unwrap_or(victim));
        let expected = [one, other].map(|it| {
            it.expected()
                .rows()
                .iter()
                .filter(move |row| row.prefix.contains(&victim) || victim.contains(&row.prefix))
        });
        let [own_rows, other_rows] = expected;
        lists[0].longest(victim) != lists[1].longest(victim)
            || lists[0].within(block).ne(lists[1].within(block))
            || own_rows.ne(other_rows)
    }

    /// Under which name the owners of the run's group tell of their watch, and if not all who do own it, the cell whose
    /// judges do.
    pub(crate) fn watched_as(&self, run: &Run) -> Option<(CellId, Option<&Cell>)> {
        let GroupId::Guard(_) = run.group else { return Some((self.cell_of(run)?, None)) };
        let members = self.members(run);
        let mut cells = members.iter().filter_map(|&it| self.topology.seat(it)).map(|(cell, _)| cell);
        let first = cells.next()?;
        Some(match cells.all(|cell| cell.name == first.name) {
            true => (self.topology.cell_id(&first.name), None),
            false => (CellId::default(), Some(first)),
        })
    }

    /// Whether that version is older than any that this server has had.
    pub(crate) fn lacks(&self, version: u64) -> bool {
        version < self.former.first().map_or(self.version, |oldest| oldest.roster.version)
    }

    fn successor(&self, topology: Arc<Topology>, version: u64) -> Self {
        let (old, new) = (&self.topology, &topology);
        if (old.cells(), old.collectors(), old.tolerance())
            == (new.cells(), new.collectors(), new.tolerance())
        {
            return Self {
                topology,
                version,
                routers_version: self.routers_version.min(version),
                ..self.clone()
            };
        }
        let mut next = Self { revoked: self.revoked.clone(), ..Self::new(topology, version) };
        let seats = self.topology.cells().iter().flat_map(|cell| &cell.roster);
        let rekeyed = seats.filter(|old| {
            next.topology.seat(old.vantage).is_some_and(|(_, new)| !keeps(&new.keys, &old.keys))
        });
        let doubted = self.topology.collectors().iter().filter(|old| !next.keeps_keys_of(old));
        let routers: Vec<_> = rekeyed
            .map(|seat| seat.vantage)
            .chain(doubted.flat_map(|old| old.vantages.iter().copied()))
            .collect();
        for vantage in routers {
            if let Some((cell, _)) = self.topology.seat(vantage) {
                next.revoked.entry(cell.region.clone()).or_default().insert(vantage, version);
            }
        }
        next
    }

    /// Whether it is a judge on a server that is not listed. A collector that is not may still be emptying its outbox.
    pub(crate) fn has_lost(&self, owner: Owner) -> bool {
        let mut servers = self.topology.servers().iter();
        matches!(owner, Owner::Judge(judge) if servers.all(|server| JudgeId::of(&server.name) != judge))
    }

    /// Whether this version has every key that the collector had in an earlier one.
    pub fn keeps_keys_of(&self, old: &Collector) -> bool {
        self.topology.collectors().iter().any(|new| new.id == old.id && keeps(&new.keys, &old.keys))
    }

    pub fn topology(&self) -> &Arc<Topology> {
        &self.topology
    }

    pub(crate) fn version(&self) -> u64 {
        self.version
    }

    /// Since this version no router, collector or key has changed. Prefixes may change many times a second.
    pub fn routers_version(&self) -> u64 {
        self.routers_version
    }

    pub(crate) fn revoked(&self, region: &RegionName) -> Option<&BTreeMap<VantageId, u64>> {
        self.revoked.get(region)
    }

    pub(crate) fn cell(&self, id: CellId) -> Option<&Cell> {
        self.cells.get(&id).map(|&place| &self.topology.cells()[place])
    }

    /// The longest listed prefix that holds the victim.
    fn prefix(&self, victim: Victim) -> Option<&Prefix> {
        self.topology.prefixes().longest(victim?)
    }

    pub fn guards(&self, victim: Victim) -> impl Iterator<Item = &Guard> {
        self.prefix(victim).into_iter().flat_map(|prefix| &prefix.guards)
    }

    pub(crate) fn customer(&self, victim: Victim) -> Option<SmolStr> {
        self.prefix(victim)?.customer.clone()
    }

    /// When the victim came to its present customer, if this server has had a version from before that.
    pub(crate) fn handed_over_at(&self, victim: Victim) -> Option<UnixMs> {
        let present = self.customer(victim);
        self.former.iter().rfind(|it| it.roster.customer(victim) != present).map(|it| it.replaced_at)
    }

    /// An address belongs to its longest listed prefix, so an attack on a wider one holds none of its traffic.
    pub(crate) fn share_a_prefix(&self, wider: IpNet, inner: IpNet) -> bool {
        self.prefix(Some(inner)).is_none_or(|prefix| prefix.net.contains(&wider))
    }

    /// Whether the run's group is in the region, and speaks for a victim that is protected.
    pub(crate) fn lists(&self, region: &RegionName, run: &Run) -> bool {
        self.region_of(run) == Some(region)
    }

    /// The region of the run's group, if it speaks for a victim that is protected.
    pub(crate) fn region_of(&self, run: &Run) -> Option<&RegionName> {
        Some(&self.cell(self.cell_of(run)?)?.region).filter(|_| self.protects(run.victim))
    }

    pub(crate) fn protects(&self, victim: Victim) -> bool {
        victim.is_none()
            || self.topology.prefixes().is_empty()
            || self.prefix(victim).is_some_and(|prefix| !prefix.limits.is_exempt)
    }

    pub(crate) fn exempts(&self, victim: Victim) -> bool {
        self.prefix(victim).is_some_and(|prefix| prefix.limits.is_exempt)
    }

    /// A guard stands for the cell of its first router.
    pub(crate) fn cell_of(&self, run: &Run) -> Option<CellId> {
        match run.group {
            GroupId::Cell(id) => Some(id),
            GroupId::Guard(_) => {
                let (cell, _) = self.topology.seat(*self.members(run).first()?)?;
                Some(self.topology.cell_id(&cell.name))
            }
        }
    }

    /// Each witness that has left the run's group, with its cell.
    fn moved_witnesses(&self, run: &Run) -> impl Iterator<Item = (VantageId, &Cell)> + Clone {
        let has_lost_its_guard = self.has_lost_its_guard(run);
        let own = if let GroupId::Cell(own) = run.group { Some(self.cells.get(&own)) } else { None };
        run.entrances().iter().filter_map(move |witness| {
            let place = *self.seats.get(&witness.vantage)?;
            let has_moved = own.is_some_and(|own| own != Some(&place));
            (has_lost_its_guard || has_moved).then(|| (witness.vantage, &self.topology.cells()[place]))
        })
    }

    /// Whether one of the run's witnesses has moved to a cell whose runs, among `others`, may count it too.
    pub(crate) fn spans_cells<'a>(&self, run: &Run, others: impl Iterator<Item = &'a Run> + Clone) -> bool {
        self.moved_witnesses(run).any(|(vantage, cell)| {
            let group = GroupId::Cell(self.topology.cell_id(&cell.name));
            others.clone().filter(|other| other.group == group).any(|other| {
                other.routers as usize > other.witnesses.len()
                    || other.witnesses.iter().any(|it| it.vantage == vantage)
            })
        })
    }

    /// If most of the run's witnesses have left for another cell of the region, the same flood as an unheard run of that.
    pub fn after_move(&self, region: &RegionName, run: &Run) -> Option<Run> {
        let elsewhere = self.moved_witnesses(run);
        let (_, cell) = elsewhere.clone().next()?;
        (cell.region == *region && 2 * elsewhere.count() > run.witnesses.len())
            .then(|| GroupId::Cell(self.topology.cell_id(&cell.name)))
            .map(|group| Run { group, state: RunState::Unheard, ..run.clone() })
    }

    /// Whether the run is unfinished, and its victim is protected by other guards than its own, or by none.
    pub(crate) fn has_lost_its_guard(&self, run: &Run) -> bool {
        let GroupId::Guard(id) = run.group else { return false };
        run.calm().is_none()
            && run.judged_under.config <= self.version
            && self.protects(run.victim)
            && self.guards(run.victim).all(|guard| guard.id() != id)
    }

    /// How many routers of the run's group may lie.
    pub(crate) fn liars(&self, run: &Run) -> usize {
        let routers = match run.group {
            GroupId::Cell(id) => self.cell(id).map_or(0, |cell| cell.roster.len()),
            GroupId::Guard(_) => self.members(run).len(),
        };
        self.topology.tolerance().liars(routers)
    }

    /// Those that hear any router of the run's group. A cell's cost no walk over its routers, since each tick asks.
    pub fn collectors(&self, run: &Run) -> BTreeSet<CollectorId> {
        if let GroupId::Cell(id) = run.group {
            return self.cells.get(&id).map(|&place| self.collectors[place].clone()).unwrap_or_default();
        }
        let members = self.members(run);
        let hears_one =
            |it: &&Collector| members.iter().any(|member| it.vantages.binary_search(member).is_ok());
        self.topology.collectors().iter().filter(hears_one).map(|collector| collector.id).collect()
    }

    /// Those of the cell that the run's group stands for.
    pub fn judges(&self, run: &Run) -> &[ServerName] {
        self.cell_of(run).and_then(|id| self.cell(id)).map_or(&[], |cell| &cell.judges)
    }

    /// The routers of the run's group, sorted.
    pub fn members(&self, run: &Run) -> Vec<VantageId> {
        let members = match run.group {
            GroupId::Cell(id) => {
                self.cell(id).map(|cell| cell.roster.iter().map(|seat| seat.vantage).collect())
            }
            GroupId::Guard(id) => {
                self.guards(run.victim).find(|guard| guard.id() == id).map(|guard| guard.vantages.clone())
            }
        };
        members.unwrap_or_default()
    }
}

fn keeps(new_keys: &[u16], old_keys: &[u16]) -> bool {
    old_keys.iter().all(|key| new_keys.contains(key))
}
