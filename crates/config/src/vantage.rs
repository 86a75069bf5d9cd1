//! What a lone vantage runs with: its key, its router, and where its judges are.
//!
//! The servers hand out all of it. The file on the vantage's host has only its [seeds](VantageFile::seeds).

use std::net::IpAddr;
use std::num::{NonZeroU16, NonZeroU32};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use floodwatch_model::expected::ExpectedList;
use floodwatch_model::export::{Direction, Vrfs};
use floodwatch_model::groups::{PrefixList, Tolerance};
use floodwatch_model::keys::VantageKey;
use floodwatch_model::topology::JUDGES_PER_CELL;
use floodwatch_model::wire::budget::Budget;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::{Address, Version, parse_toml, prefixes, read_text};

/// Nothing here is local to the vantage's host, so a new issue can always overwrite the old one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VantageFile {
    #[serde(default)]
    pub version: Version,
    /// Of `cluster.toml`. The vantage fetches any later one.
    #[serde(default)]
    pub revision: u64,
    /// The cluster has a prefix list, which only the servers hand out. Nothing is reported until it has come.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_prefixes: bool,
    /// In the order of the cell's `judges`.
    pub judges: Vec<Address>,
    /// If no judge answers, it asks these for a later revision.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_servers: Vec<Address>,
    /// The size of its cell.
    pub roster: Option<usize>,
    #[serde(default)]
    pub budget: Budget,
    /// From the roster. The command line overrides these two.
    pub exporter: Option<IpAddr>,
    pub agent: Option<IpAddr>,
    pub sampling_rate: Option<NonZeroU32>,
    pub active_timeout_s: Option<NonZeroU16>,
    pub direction: Option<Direction>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub overrule: bool,
    #[serde(default, skip_serializing_if = "Vrfs::is_empty")]
    pub vrfs: Vrfs,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tunnel_ends: Vec<IpNet>,
    #[serde(default, skip_serializing_if = "ExpectedList::is_empty")]
    pub expected: ExpectedList,
    pub key: VantageKey,
    pub tolerance: Option<Tolerance>,
    /// Only the files of releases up to 0.5.0 have the list itself.
    #[serde(rename = "customer", default, with = "prefixes", skip_serializing_if = "PrefixList::is_empty")]
    pub prefixes: Arc<PrefixList>,
}

impl VantageFile {
    pub fn load(path: &Path) -> Result<Self> {
        Self::parse(&read_text(path)?).with_context(|| format!("in {}", path.display()))
    }

    /// Who the vantage and its router are, and how it reaches the servers.
    pub fn seeds(self) -> Self {
        let (sampling_rate, active_timeout_s, direction) = (None, None, None);
        Self {
            roster: None,
            tolerance: None,
            tunnel_ends: Vec::new(),
            expected: ExpectedList::default(),
            sampling_rate,
            active_timeout_s,
            direction,
            overrule: false,
            vrfs: Vrfs::default(),
            ..self
        }
    }

    pub fn parse(text: &str) -> Result<Self> {
        let file: Self = parse_toml(text)?;
        let is_valid = (1..=JUDGES_PER_CELL).contains(&file.judges.len());
        ensure!(is_valid, "judges must list 1 to {JUDGES_PER_CELL} addresses");
        Ok(file)
    }
}
