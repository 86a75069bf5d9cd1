//! What a collector runs with: its key, its routers, and where their judges are.
//!
//! The servers hand out all of it. The file on the collector's host has only its [seeds](CollectorFile::seeds).

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use floodwatch_model::expected::ExpectedList;
use floodwatch_model::groups::{PrefixList, Tolerance};
use floodwatch_model::keys::CollectorKey;
use floodwatch_model::names::{CellName, RegionName};
use floodwatch_model::topology::JUDGES_PER_CELL;
use floodwatch_model::wire::budget::Budget;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::{Address, CellIdEntry, Dscp, RouterEntry, Version, folder_of, parse_toml, prefixes, read_text};

/// All of it comes from `cluster.toml`, so a new issue can always overwrite the old one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CollectorFile {
    #[serde(default)]
    pub version: Version,
    /// Of `cluster.toml`. The collector fetches any later one.
    #[serde(default)]
    pub revision: u64,
    /// The cluster has a prefix list, which only the servers hand out. Nothing is reported until it has come.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_prefixes: bool,
    /// Where routers' datagrams arrive.
    pub listen: SocketAddr,
    /// Written relative to the file's own folder; `load` resolves it.
    pub state: PathBuf,
    pub metrics: Option<SocketAddr>,
    /// Marks its reports.
    pub dscp: Option<Dscp>,
    pub budget: Budget,
    /// Those that judge none of its cells. If no judge answers, it asks these for a later revision.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_servers: Vec<Address>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tunnel_ends: Vec<IpNet>,
    #[serde(default, skip_serializing_if = "ExpectedList::is_empty")]
    pub expected: ExpectedList,
    pub key: CollectorKey,
    pub tolerance: Option<Tolerance>,
    #[serde(rename = "cell")]
    pub cells: Vec<CollectorCell>,
    /// Only the files of releases up to 0.5.0 have the list itself.
    #[serde(rename = "customer", default, with = "prefixes", skip_serializing_if = "PrefixList::is_empty")]
    pub prefixes: Arc<PrefixList>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CollectorCell {
    pub name: CellName,
    /// Only for a cell that was renamed.
    pub id: Option<CellIdEntry>,
    pub region: Option<RegionName>,
    /// The size of the whole cell.
    pub roster: Option<usize>,
    /// In the order of the cell's `judges`.
    pub judges: Vec<Address>,
    /// Those that send to this collector, sorted by vantage. Each has an exporter.
    #[serde(rename = "router", default, skip_serializing_if = "Vec::is_empty")]
    pub routers: Vec<RouterEntry>,
}

impl CollectorFile {
    pub fn load(path: &Path) -> Result<Self> {
        let mut file = Self::parse(&read_text(path)?).with_context(|| format!("in {}", path.display()))?;
        file.state = folder_of(path).join(&file.state);
        Ok(file)
    }

    /// Who the collector is, and how it reaches the servers. No change of routers or prefixes makes that stale.
    pub fn seeds(self) -> Self {
        let seeds =
            |cell| CollectorCell { id: None, region: None, roster: None, routers: Vec::new(), ..cell };
        Self {
            needs_prefixes: false,
            tunnel_ends: Vec::new(),
            expected: ExpectedList::default(),
            tolerance: None,
            cells: self.cells.into_iter().map(seeds).collect(),
            ..self
        }
    }

    pub fn parse(text: &str) -> Result<Self> {
        let file: Self = parse_toml(text)?;
        for CollectorCell { name, roster, judges, routers, .. } in &file.cells {
            ensure!(
                (1..=JUDGES_PER_CELL).contains(&judges.len())
                    && roster.map_or(routers.is_empty(), |roster| (1..=roster).contains(&routers.len()))
                    && roster.is_some() == file.tolerance.is_some()
                    && routers.is_sorted_by(|a, b| a.vantage < b.vantage)
                    && routers.iter().all(|router| router.exporter.is_some()),
                "cell {name} is not as it was issued: run `floodwatch init --update`, and copy the file again"
            );
        }
        Ok(file)
    }
}
