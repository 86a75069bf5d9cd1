//! `cluster.toml`: the one file that every server shares. It holds no secret.

use std::collections::{BTreeMap, HashSet};
use std::net::{IpAddr, SocketAddr};
use std::num::{NonZeroU16, NonZeroU32};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use floodwatch_model::export::{Direction, ExportSettings, Vrfs};
use floodwatch_model::groups::{PrefixList, Tolerance};
use floodwatch_model::ids::CellId;
use floodwatch_model::keys::CollectorId;
use floodwatch_model::names::{
    CellName, ClusterName, RegionName, ServerName, VantageId, ZoneName, check_label,
};
use floodwatch_model::topology::{
    COLLECTORS_PER_ROUTER, Cell, Collector, DEFAULT_TOLERATED_LIARS, MAX_VANTAGES, Parts, Seat, Server,
    Topology,
};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use url::Url;

use crate::{
    Address, ClusterVersion, Dscp, ProfileSettings, Revoked, SecretMark, TokenEntry, VantageIds, ZoneKey,
    prefixes, tokens,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    #[serde(default)]
    pub version: ClusterVersion,
    pub name: ClusterName,
    /// Raised by one with each change.
    pub revision: u64,
    #[serde(default = "default_tolerated_liars")]
    pub tolerated_liars: f64,
    /// Caps the liars tolerated in any cell or guard.
    pub max_liars: Option<u32>,
    /// Where the network's own tunnels end, besides its routers' exporter and agent addresses.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tunnel_ends: Vec<IpNet>,
    /// Which generations of the fleet secret and of the cluster's own authority count: two during a rotation.
    #[serde(default = "first_generation", skip_serializing_if = "is_first_generation")]
    pub secret_generations: Vec<u32>,
    /// Tells the secrets of the last rotation from any others that were drawn under their number.
    pub secret_mark: Option<SecretMark>,
    /// PEM text of the company's authorities, if those issue the servers' certificates.
    pub ca: Option<String>,
    /// Only `seeds.toml` has them, in place of cells. A server reads unknown for these until it has a configuration.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub regions: Vec<RegionName>,
    #[serde(default, skip_serializing_if = "Revoked::is_empty")]
    pub revoked: Revoked,
    /// The other zones, whose word this one takes when a hub forwards it. Each has two keys during its rotation.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub zone_keys: BTreeMap<ZoneName, Vec<ZoneKey>>,
    #[serde(default, skip_serializing_if = "ProfileSettings::is_default")]
    pub profiles: ProfileSettings,
    #[serde(rename = "server")]
    pub servers: Vec<ServerEntry>,
    #[serde(rename = "token", default, skip_serializing_if = "Vec::is_empty")]
    pub tokens: Vec<TokenEntry>,
    #[serde(rename = "cell", default, skip_serializing_if = "Vec::is_empty")]
    pub cells: Vec<CellEntry>,
    /// The judges that `init --update` has kept for cells that are not pinned, where placement would move them.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub kept_judges: BTreeMap<CellName, Vec<ServerName>>,
    /// The ids of the cells whose ids do not follow from their names, because they were renamed.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub cell_ids: BTreeMap<CellName, CellIdEntry>,
    #[serde(rename = "key", default, skip_serializing_if = "Vec::is_empty")]
    pub keys: Vec<KeyEntry>,
    #[serde(rename = "collector", default, skip_serializing_if = "Vec::is_empty")]
    pub collectors: Vec<CollectorEntry>,
    /// Only those that have a name, an address or a setting.
    #[serde(rename = "router", default, skip_serializing_if = "Vec::is_empty")]
    pub routers: Vec<RouterEntry>,
    #[serde(rename = "customer", default, with = "prefixes", skip_serializing_if = "PrefixList::is_empty")]
    pub prefixes: Arc<PrefixList>,
}

fn first_generation() -> Vec<u32> {
    vec![0]
}

fn is_first_generation(generations: &[u32]) -> bool {
    generations == [0]
}

fn default_tolerated_liars() -> f64 {
    DEFAULT_TOLERATED_LIARS
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerEntry {
    pub name: ServerName,
    /// Its failure domain. By default it has its own.
    pub domain: Option<String>,
    #[serde(default)]
    pub member: bool,
    /// Where vantages send to it, over UDP.
    pub reports: Address,
    /// Where other servers connect to it.
    pub peer: Address,
    /// Where readers connect to it.
    pub api: Url,
}

impl ServerEntry {
    pub fn api_address(&self) -> Result<Address> {
        let bare = ["http", "https"].contains(&self.api.scheme()) && self.api.path() == "/";
        Address::of_url(&self.api).filter(|_| bare).with_context(|| {
            format!(
                "api of server {} must be an http or https URL with no path, such as https://192.0.2.1:7401",
                self.name
            )
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CellEntry {
    pub name: CellName,
    pub region: RegionName,
    pub vantages: VantageIds,
    /// Pins the cell to these servers. By default placement chooses.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub judges: Vec<ServerName>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellIdEntry(#[serde(with = "hex")] [u8; 8]);

impl From<CellIdEntry> for CellId {
    fn from(entry: CellIdEntry) -> Self {
        Self(entry.0)
    }
}

impl From<CellId> for CellIdEntry {
    fn from(id: CellId) -> Self {
        Self(id.0)
    }
}

impl From<&Cell> for CellEntry {
    fn from(cell: &Cell) -> Self {
        Self {
            name: cell.name.clone(),
            region: cell.region.clone(),
            vantages: cell.roster.iter().map(|seat| seat.vantage).collect(),
            judges: cell.judges.clone(),
        }
    }
}

/// Which generations of a vantage's key count, where that is not just the first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyEntry {
    pub vantage: VantageId,
    pub generations: Vec<u16>,
    /// The vantage has left the roster. Its number may not return, or a revoked key would count again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub retired: bool,
}

/// The router behind a vantage.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RouterEntry {
    pub vantage: VantageId,
    pub name: Option<SmolStr>,
    /// The source address of its datagrams.
    pub exporter: Option<IpAddr>,
    /// Its sFlow agent address, where routers share an exporter.
    pub agent: Option<IpAddr>,
    /// These five are its [`ExportSettings`].
    pub sampling_rate: Option<NonZeroU32>,
    pub active_timeout_s: Option<NonZeroU16>,
    pub direction: Option<Direction>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub overrule: bool,
    #[serde(default, skip_serializing_if = "Vrfs::is_empty")]
    pub vrfs: Vrfs,
    /// Where it sends, if that is to a lone vantage. Servers that the vantage does not know can then reach it.
    pub lone_vantage_at: Option<SocketAddr>,
}

impl RouterEntry {
    /// With nothing but its number.
    pub fn new(vantage: VantageId) -> Self {
        Self { vantage, ..Self::default() }
    }

    pub fn export(&self) -> ExportSettings {
        let &Self { sampling_rate, active_timeout_s, direction, overrule, vrfs, .. } = self;
        ExportSettings { sampling_rate, active_timeout_s, direction, overrule, vrfs }
    }
}

impl From<&Seat> for RouterEntry {
    fn from(seat: &Seat) -> Self {
        let &Seat { vantage, ref name, exporter, agent, export, .. } = seat;
        let ExportSettings { sampling_rate, active_timeout_s, direction, overrule, vrfs } = export;
        Self {
            vantage,
            name: name.clone(),
            exporter,
            agent,
            sampling_rate,
            active_timeout_s,
            direction,
            overrule,
            vrfs,
            lone_vantage_at: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CollectorEntry {
    pub id: CollectorId,
    /// Where its routers send.
    pub address: SocketAddr,
    /// With none it is retired. The entry stays so that its id, and so its key, is not issued again.
    pub vantages: VantageIds,
    /// Which generations of its key count, where that is not just the first.
    pub generations: Option<Vec<u16>>,
    /// What to bind, where that is not `address`.
    pub listen: Option<SocketAddr>,
    pub metrics: Option<SocketAddr>,
    pub dscp: Option<Dscp>,
    /// Where it keeps what it has learned, where that is not beside its file.
    pub state: Option<PathBuf>,
}

impl CollectorEntry {
    pub fn new(id: CollectorId, address: SocketAddr, vantages: VantageIds) -> Self {
        Self {
            id,
            address,
            vantages,
            generations: None,
            listen: None,
            metrics: None,
            dscp: None,
            state: None,
        }
    }

    pub fn is_retired(&self) -> bool {
        self.vantages.count() == 0
    }
}

impl ClusterFile {
    /// The most that a server takes as text. `apply` sends the prefixes apart from that.
    pub const MAX_BYTES: usize = 64 << 20;

    /// A first revision, with lone vantages and no prefix list.
    pub fn new(name: ClusterName, servers: Vec<ServerEntry>, cells: Vec<CellEntry>) -> Self {
        Self {
            version: ClusterVersion::First,
            name,
            revision: 1,
            tolerated_liars: DEFAULT_TOLERATED_LIARS,
            max_liars: None,
            tunnel_ends: Vec::new(),
            secret_generations: first_generation(),
            secret_mark: None,
            ca: None,
            regions: Vec::new(),
            profiles: ProfileSettings::default(),
            revoked: Revoked::default(),
            zone_keys: BTreeMap::new(),
            servers,
            tokens: Vec::new(),
            cells,
            kept_judges: BTreeMap::new(),
            cell_ids: BTreeMap::new(),
            keys: Vec::new(),
            collectors: Vec::new(),
            routers: Vec::new(),
            prefixes: Arc::default(),
        }
    }

    /// The whole revision, which `parse_toml` reads back. Equal revisions give equal text.
    pub fn to_toml(&self) -> Result<String> {
        Ok(toml::to_string(self)?)
    }

    /// Raises `version` if the roster now needs that.
    pub fn fit_version(&mut self) {
        if !self.cell_ids.is_empty()
            || self
                .routers
                .iter()
                .any(|it| it.export() != ExportSettings::default() || it.lone_vantage_at.is_some())
        {
            self.version = self.version.max(ClusterVersion::WithCellIds);
        }
        if self.routers.iter().any(|it| it.overrule || !it.vrfs.is_empty())
            || !self.zone_keys.is_empty()
            || !self.profiles.is_default()
            || self.tokens.iter().any(|it| it.customer.is_some() || !it.expires.is_empty())
        {
            self.version = self.version.max(ClusterVersion::WithVrfs);
        }
    }

    /// What the API cannot change: all but the prefix list and the roster. The result is no valid cluster.
    pub fn without_rows(&self) -> Self {
        let mut file = Self { version: ClusterVersion::First, revoked: Revoked::default(), ..self.clone() };
        (file.cells, file.routers, file.prefixes) = (Vec::new(), Vec::new(), Arc::default());
        (file.kept_judges, file.cell_ids) = (BTreeMap::new(), BTreeMap::new());
        for key in &mut file.keys {
            key.retired = false;
        }
        for collector in &mut file.collectors {
            collector.vantages = VantageIds::default();
        }
        file
    }

    /// With the routers' own addresses, merged into as few prefixes as cover exactly those.
    pub fn all_tunnel_ends(&self) -> Vec<IpNet> {
        let own = self.routers.iter().flat_map(|router| [router.exporter, router.agent]).flatten();
        IpNet::aggregate(&own.map(IpNet::from).chain(self.tunnel_ends.iter().copied()).collect())
    }

    /// Checks the whole file.
    pub fn topology(&self) -> Result<Topology> {
        ensure!(
            !self.is_seeds(),
            "a file with `regions` is a seeds.toml, which is only for starting a server: use the deployment's cluster.toml"
        );
        let cell_ids = self.cell_ids.iter().map(|(name, id)| (name.clone(), CellId(id.0))).collect();
        Ok(Topology::try_from(self.parts()?)?.with_cell_ids(cell_ids)?)
    }

    pub(crate) fn parts(&self) -> Result<Parts> {
        self.check_addresses()?;
        tokens::check(&self.tokens)?;
        let newest = self.newest_generation();
        ensure!(
            self.secret_generations == [newest]
                || newest > 0 && self.secret_generations == [newest - 1, newest],
            "secret_generations must be one number, or two in a row: `floodwatch rotate` sets it"
        );
        let servers = self.servers.iter().map(|entry| Server {
            name: entry.name.clone(),
            domain: entry.domain.clone().unwrap_or_else(|| entry.name.to_string()),
            member: entry.member,
        });
        Ok(Parts {
            cluster: self.name.clone(),
            revision: self.revision,
            tolerance: Tolerance { share: self.tolerated_liars, most: self.max_liars },
            servers: servers.collect(),
            cells: self.seated_cells()?,
            collectors: self.working_collectors()?,
            prefixes: self.prefixes.clone(),
        })
    }

    fn working_collectors(&self) -> Result<Vec<Collector>> {
        let count: u64 = self.collectors.iter().map(|entry| entry.vantages.count()).sum();
        let most = (COLLECTORS_PER_ROUTER * MAX_VANTAGES) as u64;
        ensure!(count <= most, "the collectors list {count} vantages: the limit is {most}");
        let (mut ids, mut collectors) = (HashSet::new(), Vec::new());
        for entry in &self.collectors {
            let (id, address, keys) = (entry.id, entry.address, entry.generations.clone().unwrap_or(vec![0]));
            ensure!(ids.insert(id.0), "two collectors have id = {}: give the new one an unused number", id.0);
            ensure!(
                keys.len() <= 2,
                "generations of collector {} may list two at most: drop the oldest",
                id.0
            );
            ensure!(address.port() != 0, "the collector at {address} needs a port, such as 6343");
            if !entry.is_retired() {
                let is_taken = self.servers.iter().any(|s| [&s.reports, &s.peer].contains(&&address.into()));
                ensure!(!is_taken, "the collector at {address} has a server's port: choose another");
                collectors.push(Collector { id, keys, address, vantages: entry.vantages.iter().collect() });
            }
        }
        Ok(collectors)
    }

    pub fn server(&self, name: &ServerName) -> Result<&ServerEntry> {
        let found = self.servers.iter().find(|entry| entry.name == *name);
        found.with_context(|| format!("the cluster has no [[server]] with name = \"{name}\""))
    }

    /// That of the secrets from which keys and certificates are issued.
    pub fn newest_generation(&self) -> u32 {
        self.secret_generations.last().copied().unwrap_or(0)
    }

    /// With the two that `init` wrote, which need no table.
    pub fn all_tokens(&self) -> Vec<TokenEntry> {
        crate::tokens::with_initial(self.tokens.clone())
    }

    /// Whether anything crosses a network, and so needs TLS and tokens.
    pub fn leaves_loopback(&self) -> bool {
        self.servers.iter().any(|entry| !entry.peer.is_loopback() || entry.api.scheme() == "https")
    }

    fn check_addresses(&self) -> Result<()> {
        let mut taken = HashSet::new();
        for entry in &self.servers {
            let (name, api) = (&entry.name, entry.api_address()?);
            ensure!(
                api.is_loopback() || entry.api.scheme() == "https",
                "api of server {name} is not on loopback, so it needs TLS: write https://{api}"
            );
            for (key, address) in
                [("reports", entry.reports.clone()), ("peer", entry.peer.clone()), ("api", api)]
            {
                let is_udp = key == "reports";
                ensure!(
                    taken.insert((is_udp, address.clone())),
                    "{key} of server {name} is {address}, which is already in use: choose another port"
                );
            }
        }
        Ok(())
    }

    fn judges_of(&self, entry: &CellEntry) -> Vec<ServerName> {
        let kept = self.kept_judges.get(&entry.name).filter(|_| entry.judges.is_empty());
        kept.filter(|kept| kept.iter().all(|judge| self.server(judge).is_ok()))
            .unwrap_or(&entry.judges)
            .clone()
    }

    fn seated_cells(&self) -> Result<Vec<Cell>> {
        let count: u64 = self.cells.iter().map(|cell| cell.vantages.count()).sum();
        ensure!(count <= MAX_VANTAGES as u64, "the cells list {count} vantages: the limit is {MAX_VANTAGES}");
        let mut keys = BTreeMap::new();
        for KeyEntry { vantage, generations, .. } in &self.keys {
            ensure!(
                generations.len() <= 2,
                "generations of vantage {vantage} may list two at most: drop the oldest"
            );
            let earlier = keys.insert(*vantage, generations.clone());
            ensure!(earlier.is_none(), "vantage {vantage} has two [[key]] tables: remove one");
        }
        let mut routers = BTreeMap::new();
        for router in &self.routers {
            let earlier = routers.insert(router.vantage, router);
            ensure!(earlier.is_none(), "vantage {} has two [[router]] tables: remove one", router.vantage);
            router.name.as_deref().map(check_label).transpose()?;
        }
        let mut seat = |vantage| {
            let router = routers.remove(&vantage);
            Seat {
                vantage,
                keys: keys.remove(&vantage).unwrap_or(vec![0]),
                name: router.and_then(|router| router.name.clone()),
                exporter: router.and_then(|router| router.exporter).map(|ip| ip.to_canonical()),
                agent: router.and_then(|router| router.agent),
                export: router.map(RouterEntry::export).unwrap_or_default(),
            }
        };
        let cells = (self.cells.iter())
            .map(|entry| Cell {
                name: entry.name.clone(),
                region: entry.region.clone(),
                roster: entry.vantages.iter().map(&mut seat).collect(),
                judges: self.judges_of(entry),
            })
            .collect();
        if let Some(vantage) = routers.keys().next() {
            bail!(
                "[[router]] names vantage {vantage}, which is in no cell: correct the number, or remove it"
            );
        }
        for KeyEntry { vantage, retired, .. } in &self.keys {
            let is_in_a_cell = !keys.contains_key(vantage);
            match (is_in_a_cell, retired) {
                (true, true) => bail!("vantage {vantage} is retired: give the new one another number"),
                (false, false) => bail!(
                    "[[key]] names vantage {vantage}, which is in no cell: correct the number, or add retired = true"
                ),
                _ => {}
            }
        }
        Ok(cells)
    }
}
