//! `cluster.toml`: the one file that every server shares. It holds no secret.

use std::collections::{BTreeMap, HashSet};

use crate::Dscp;
use anyhow::{Context, Result, bail, ensure};
use floodwatch_model::keys::CollectorId;
use floodwatch_model::names::{CellName, ClusterName, RegionName, ServerName, VantageId};
use floodwatch_model::topology::{Cell, DEFAULT_TOLERATED_LIARS, MAX_VANTAGES, Seat, Server, Topology};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use url::Url;

use crate::{Address, VantageIds, Version};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    #[serde(default)]
    pub version: Version,
    pub name: ClusterName,
    /// Raised by one with each change.
    pub revision: u64,
    #[serde(default = "default_tolerated_liars")]
    pub tolerated_liars: f64,
    #[serde(rename = "server")]
    pub servers: Vec<ServerEntry>,
    #[serde(rename = "cell")]
    pub cells: Vec<CellEntry>,
    #[serde(rename = "key", default, skip_serializing_if = "Vec::is_empty")]
    pub keys: Vec<KeyEntry>,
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
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RouterEntry {
    pub vantage: VantageId,
    pub name: Option<SmolStr>,
    /// The source address of its datagrams.
    pub exporter: Option<IpAddr>,
    /// Its sFlow agent address, where routers share an exporter.
    pub agent: Option<IpAddr>,
}

impl From<&Seat> for RouterEntry {
    fn from(seat: &Seat) -> Self {
        Self { vantage: seat.vantage, name: seat.name.clone(), exporter: seat.exporter, agent: seat.agent }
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
    pub fn new(name: ClusterName, servers: Vec<ServerEntry>, cells: Vec<CellEntry>) -> Self {
        let tolerated_liars = DEFAULT_TOLERATED_LIARS;
        Self { version: Version, name, revision: 1, tolerated_liars, servers, cells, keys: Vec::new() }
    }

    pub fn to_toml(&self) -> Result<String> {
        Ok(toml::to_string(self)?)
    }

    /// Checks the whole file.
    pub fn topology(&self) -> Result<Topology> {
        self.check_addresses()?;
        let servers = self.servers.iter().map(|entry| Server {
            name: entry.name.clone(),
            domain: entry.domain.clone().unwrap_or_else(|| entry.name.to_string()),
            member: entry.member,
        });
        let (name, cells) = (self.name.clone(), self.seated_cells()?);
        Ok(Topology::new(name, self.revision, self.tolerated_liars, servers.collect(), cells)?)
    }

    pub fn server(&self, name: &ServerName) -> Result<&ServerEntry> {
        let found = self.servers.iter().find(|entry| entry.name == *name);
        found.with_context(|| format!("the cluster has no [[server]] with name = \"{name}\""))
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
        let mut seat = |vantage| {
            keys.remove(&vantage).map_or(Seat::new(vantage), |keys| Seat { keys, ..Seat::new(vantage) })
        };
        let cells = (self.cells.iter())
            .map(|entry| Cell {
                name: entry.name.clone(),
                region: entry.region.clone(),
                roster: entry.vantages.iter().map(&mut seat).collect(),
                judges: entry.judges.clone(),
            })
            .collect();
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
