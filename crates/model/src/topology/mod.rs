//! Who is in the cluster: servers, regions, cells, rosters, collectors and guards. It holds no secret.

mod parts;
mod placement;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::Hash;
use std::sync::Arc;

pub use self::parts::*;
use crate::expected::ExpectedList;
use crate::export::ExportSettings;
use crate::groups::{PrefixList, Tolerance};
use crate::ids::CellId;
use crate::names::{CellName, ClusterName, RegionName, ServerName, VantageId, list};
use crate::wire::budget::Budget;
use crate::wire::links::pages;

/// A validated cluster, with every cell placed.
#[derive(Clone, Debug, PartialEq)]
pub struct Topology {
    cluster: ClusterName,
    revision: u64,
    version: u64,
    tolerance: Tolerance,
    servers: Vec<Server>,
    regions: Vec<RegionName>,
    cells: Vec<Cell>,
    collectors: Vec<Collector>,
    prefixes: Arc<PrefixList>,
    expected: ExpectedList,
    joined: Vec<usize>,
    /// Only those that do not follow from the cells' names.
    cell_ids: BTreeMap<CellName, CellId>,
    /// Each vantage's cell and seat, sorted by vantage.
    places: Vec<(VantageId, u32, u32)>,
}

impl TryFrom<Parts> for Topology {
    type Error = TopologyError;

    fn try_from(parts: Parts) -> Result<Self, TopologyError> {
        let Parts { cluster, revision, tolerance, servers, mut cells, collectors, prefixes } = parts;
        if !(0.0..=MAX_TOLERATED_LIARS).contains(&tolerance.share) {
            return Err(TopologyError::Liars(tolerance.share));
        }
        let mut seen = HashSet::new();
        let regions: Vec<_> =
            cells.iter().map(|c| c.region.clone()).filter(|r| seen.insert(r.clone())).collect();
        check_servers(&servers)?;
        distinct("cell", "cells", MAX_CELLS, cells.iter().map(|c| c.name.as_str().to_lowercase()))?;
        distinct("region", "regions", MAX_REGIONS, regions.iter().map(|r| r.as_str().to_lowercase()))?;
        let mut places = Vec::new();
        for (index, cell) in (0..).zip(&mut cells) {
            cell.roster.sort_by_key(|seat| seat.vantage);
            check_cell(cell, &servers)?;
            places.extend((0..).zip(&cell.roster).map(|(place, seat)| (seat.vantage, index, place)));
        }
        distinct("vantage", "vantages", MAX_VANTAGES, places.iter().map(|place| place.0))?;
        places.sort_unstable();
        let mut topology = Self {
            cluster,
            revision,
            version: revision,
            cell_ids: BTreeMap::new(),
            tolerance,
            servers,
            regions,
            cells,
            collectors: vec![],
            prefixes,
            expected: ExpectedList::default(),
            joined: vec![],
            places,
        };
        topology.collectors = topology.checked_collectors(collectors)?;
        let joins = topology.cells_joined_by_guards()?;
        topology.joined = placement::label(topology.cells.len(), &joins);
        placement::place(&topology.servers, &mut topology.cells, &topology.joined)?;
        Ok(topology)
    }
}

impl Topology {
    /// A cluster of lone vantages, with no prefix list.
    pub fn new(
        cluster: ClusterName,
        revision: u64,
        tolerated_liars: f64,
        servers: Vec<Server>,
        cells: Vec<Cell>,
    ) -> Result<Self, TopologyError> {
        let tolerance = Tolerance { share: tolerated_liars, most: None };
        let (collectors, prefixes) = Default::default();
        Parts { cluster, revision, tolerance, servers, cells, collectors, prefixes }.try_into()
    }

    /// All that a server knows before the ledger has given it a configuration. Its regions have no cells.
    pub fn of_seeds(parts: Parts, regions: Vec<RegionName>) -> Result<Self, TopologyError> {
        let Parts { cluster, revision, tolerance, servers, .. } = parts;
        check_servers(&servers)?;
        distinct("region", "regions", MAX_REGIONS, regions.iter().map(|r| r.as_str().to_lowercase()))?;
        Ok(Self {
            cluster,
            revision,
            version: 0,
            tolerance,
            servers,
            regions,
            cells: Vec::new(),
            collectors: Vec::new(),
            prefixes: Arc::default(),
            expected: ExpectedList::default(),
            joined: Vec::new(),
            cell_ids: BTreeMap::new(),
            places: Vec::new(),
        })
    }

    fn checked_collectors(&self, mut collectors: Vec<Collector>) -> Result<Vec<Collector>, TopologyError> {
        if !collectors.is_empty() {
            distinct("collector", "collectors", MAX_VANTAGES, collectors.iter().map(|c| c.id.0))?;
            distinct("collector", "collectors", MAX_VANTAGES, collectors.iter().map(|c| c.address))?;
        }
        collectors.sort_by_key(|collector| collector.id.0);
        let mut copies = HashMap::new();
        for Collector { address, vantages, .. } in &mut collectors {
            vantages.sort_unstable();
            vantages.dedup();
            let mut sources = Vec::new();
            for &vantage in vantages.iter() {
                let stranger =
                    || TopologyError::Stranger { by: format!("the collector at {address}"), vantage };
                let (_, seat) = self.seat(vantage).ok_or_else(stranger)?;
                sources.push((seat.exporter.ok_or(TopologyError::NoExporter(vantage))?, seat.agent, vantage));
                if *copies.entry(vantage).and_modify(|count| *count += 1).or_insert(1) > COLLECTORS_PER_ROUTER
                {
                    return Err(TopologyError::Copies(vantage));
                }
            }
            sources.sort_unstable();
            if let Some([a, b]) =
                sources.array_windows().find(|[a, b]| a.0 == b.0 && (a.1.is_none() || a.1 == b.1))
            {
                return Err(TopologyError::SameExporter(a.2, b.2, *address));
            }
            vantages.retain(|&vantage| self.seat(vantage).is_some_and(|(_, seat)| !seat.keys.is_empty()));
        }
        Ok(collectors)
    }

    /// Pairs of places in `cells`.
    fn cells_joined_by_guards(&self) -> Result<Vec<(usize, usize)>, TopologyError> {
        let mut joins = Vec::new();
        for guard in self.prefixes.guards() {
            let net = || {
                let guarded = self.prefixes.iter().find(|prefix| prefix.guards.contains(guard));
                guarded.map(|prefix| prefix.net).unwrap_or_default()
            };
            let mut first = None;
            for &vantage in &guard.vantages {
                let stranger = || TopologyError::Stranger { by: format!("a guard of {}", net()), vantage };
                let (cell, _) = self.place_of(vantage).ok_or_else(stranger)?;
                let first = *first.get_or_insert(cell);
                let (home, region) = (&self.cells[first].region, &self.cells[cell].region);
                if home != region {
                    return Err(TopologyError::GuardInTwoRegions(net(), home.clone(), region.clone()));
                }
                joins.extend((cell != first).then_some((first, cell)));
            }
        }
        Ok(joins)
    }

    pub fn cluster(&self) -> &ClusterName {
        &self.cluster
    }

    /// The number that the log gave to this configuration. It is 0 for a file that the log has not named.
    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn with_version(self, version: u64) -> Self {
        Self { version, ..self }
    }

    /// Rises with each change of `cluster.toml`, so that a rolling change is told from a mistake.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    pub fn tolerance(&self) -> Tolerance {
        self.tolerance
    }

    pub fn prefixes(&self) -> &Arc<PrefixList> {
        &self.prefixes
    }

    /// None unless the list has the same guards. Nothing else in it needs checking, or bears on placement.
    pub fn with_prefixes(&self, prefixes: &Arc<PrefixList>) -> Option<Self> {
        (self.prefixes.guards() == prefixes.guards())
            .then(|| Self { prefixes: prefixes.clone(), ..self.clone() })
    }

    pub fn expected(&self) -> &ExpectedList {
        &self.expected
    }

    pub fn with_expected(self, expected: ExpectedList) -> Self {
        Self { expected, ..self }
    }

    /// Sorted by id.
    pub fn collectors(&self) -> &[Collector] {
        &self.collectors
    }

    /// A number for each of `cells`. It is equal for cells that guards join, which share their judges.
    pub fn joined(&self) -> &[usize] {
        &self.joined
    }

    /// A vantage's place in `cells`, and in that cell's roster.
    pub fn place_of(&self, vantage: VantageId) -> Option<(usize, usize)> {
        let (_, cell, seat) =
            self.places[self.places.binary_search_by_key(&vantage, |place| place.0).ok()?];
        Some((cell as usize, seat as usize))
    }

    pub fn seat(&self, vantage: VantageId) -> Option<(&Cell, &Seat)> {
        self.place_of(vantage).map(|(cell, seat)| (&self.cells[cell], &self.cells[cell].roster[seat]))
    }

    pub fn servers(&self) -> &[Server] {
        &self.servers
    }

    /// The ledger's members, in the order of their ranks.
    pub fn members(&self) -> impl Iterator<Item = &ServerName> {
        self.servers.iter().filter(|s| s.member).map(|s| &s.name)
    }

    /// In the order in which cells first name them.
    pub fn regions(&self) -> &[RegionName] {
        &self.regions
    }

    pub fn cells(&self) -> &[Cell] {
        &self.cells
    }

    pub fn cell_id(&self, cell: &CellName) -> CellId {
        self.cell_ids.get(cell).copied().unwrap_or_else(|| CellId::first_named(cell))
    }

    /// Gives cells that were renamed the ids that they had.
    pub fn with_cell_ids(self, cell_ids: BTreeMap<CellName, CellId>) -> Result<Self, TopologyError> {
        let topology = Self { cell_ids, ..self };
        let ids = topology.cells.iter().map(|cell| hex::encode(topology.cell_id(&cell.name).0));
        distinct("cell id", "cells", MAX_CELLS, ids)?;
        Ok(topology)
    }

    pub fn cells_of(&self, region: &RegionName) -> impl Iterator<Item = &Cell> {
        self.cells.iter().filter(move |cell| cell.region == *region)
    }

    pub fn cells_judged_by(&self, server: &ServerName) -> impl Iterator<Item = &Cell> {
        self.cells.iter().filter(move |cell| cell.judges.contains(server))
    }

    /// A collector's vantages, by their cells' places in `cells`.
    pub fn vantages_by_cell(&self, collector: &Collector) -> BTreeMap<usize, Vec<VantageId>> {
        let mut by_cell = BTreeMap::<_, Vec<_>>::new();
        for &vantage in &collector.vantages {
            self.place_of(vantage)
                .into_iter()
                .for_each(|(cell, _)| by_cell.entry(cell).or_default().push(vantage));
        }
        by_cell
    }

    /// The vantages that send to no collector.
    pub fn lone_vantages(&self) -> impl Iterator<Item = (&Cell, &Seat)> {
        let collected: HashSet<_> = self.collectors.iter().flat_map(|c| &c.vantages).collect();
        let seats = self.cells.iter().flat_map(|cell| cell.roster.iter().map(move |seat| (cell, seat)));
        seats.filter(move |(_, seat)| !collected.contains(&seat.vantage))
    }

    /// The pages of link reports that the busiest server is sent.
    pub fn most_pages(&self) -> usize {
        let packed = self.collectors.iter().flat_map(|collector| self.vantages_by_cell(collector));
        let packed = packed.map(|(cell, vantages)| (&self.cells[cell], pages(&vantages).len()));
        let mut loads = HashMap::new();
        for (cell, count) in self.lone_vantages().map(|(cell, _)| (cell, 1)).chain(packed) {
            cell.judges.iter().for_each(|judge| *loads.entry(judge).or_default() += count);
        }
        loads.into_values().max().unwrap_or(0)
    }

    /// Counts the whole fleet, so keep the answer.
    pub fn budget(&self) -> Budget {
        Budget::for_fleet(self.most_pages())
    }

    /// Covers the servers and the tolerance, which the API cannot change. So all versions of a revision agree in it.
    pub fn digest_of_servers(&self) -> [u8; 32] {
        self.hash_servers().finalize().into()
    }

    fn hash_servers(&self) -> blake3::Hasher {
        let mut hasher = blake3::Hasher::new();
        let Tolerance { share, most } = self.tolerance;
        let mut line = |text: std::fmt::Arguments| _ = hasher.update(format!("{text}\n").as_bytes());
        line(format_args!("{} {} {share} {most:?}", self.cluster, self.revision));
        for server in &self.servers {
            line(format_args!("server {} {}", server.name, server.member));
        }
        hasher
    }

    /// Equal for two topologies only if they agree in everything.
    pub fn digest(&self) -> [u8; 32] {
        let mut hasher = self.hash_servers();
        let mut line = |text: std::fmt::Arguments| _ = hasher.update(format!("{text}\n").as_bytes());
        for cell in &self.cells {
            line(format_args!("cell {} {} {}", cell.name, cell.region, list(&cell.judges)));
            for Seat { vantage, keys, name, exporter, agent, export } in &cell.roster {
                line(format_args!("{vantage} {keys:?} {name:?} {exporter:?} {agent:?}"));
                // A roster without the later columns keeps the digest that earlier releases gave it.
                let ExportSettings { sampling_rate, active_timeout_s, direction, overrule, vrfs } = export;
                if *export != ExportSettings::default() {
                    line(format_args!(
                        "ExportSettings {{ sampling_rate: {sampling_rate:?}, active_timeout_s: {active_timeout_s:?}, direction: {direction:?} }}"
                    ));
                }
                if *overrule || !vrfs.is_empty() {
                    line(format_args!("{overrule} {:?}", &vrfs[..]));
                }
            }
        }
        for Collector { id, keys, address, vantages } in &self.collectors {
            line(format_args!("collector {} {keys:?} {address} {}", id.0, list(vantages)));
        }
        if !self.prefixes.is_empty() {
            line(format_args!("prefixes {}", hex::encode(self.prefixes.digest())));
        }
        hasher.finalize().into()
    }
}

fn check_servers(servers: &[Server]) -> Result<(), TopologyError> {
    distinct("server", "servers", MAX_SERVERS, servers.iter().map(|s| s.name.as_str().to_lowercase()))?;
    match servers.iter().filter(|s| s.member).count() {
        1..=5 => Ok(()),
        members => Err(TopologyError::Members(members)),
    }
}

fn check_cell(cell: &Cell, servers: &[Server]) -> Result<(), TopologyError> {
    if cell.roster.is_empty() {
        return Err(TopologyError::EmptyCell(cell.name.clone()));
    }
    let known = servers.iter().filter(|s| cell.judges.contains(&s.name)).count();
    if known != cell.judges.len() || known > JUDGES_PER_CELL {
        return Err(TopologyError::Judges(cell.name.clone()));
    }
    Ok(())
}

fn distinct<T: Eq + Hash + ToString>(
    one: &'static str,
    many: &'static str,
    most: usize,
    items: impl Iterator<Item = T>,
) -> Result<(), TopologyError> {
    let mut seen = HashSet::new();
    for item in items {
        if let Some(twin) = seen.replace(item) {
            return Err(TopologyError::Twice { what: one, name: twin.to_string() });
        }
    }
    match seen.len() {
        count if (1..=most).contains(&count) => Ok(()),
        count => Err(TopologyError::Count { what: many, count, most }),
    }
}
