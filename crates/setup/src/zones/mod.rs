//! A folder with zones: an ordinary deployment in `DIR/ZONE/` for each, and beside those the files of the hubs and of
//! their clients.

mod apart;
mod homes;
mod hubs;
pub(crate) mod init;
mod joining;

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use floodwatch_config::{HubEntry, Version, read_toml};
use floodwatch_model::names::{ClusterName, ServerName, ZoneName, list};
use serde::{Deserialize, Serialize};

pub use self::apart::{check_apart, names_in};
pub use self::homes::{Home, Homes, Shares};
pub(crate) use self::init::ZoneArgs;

const ZONES: &str = "zones.toml";

/// `zones.toml`. An operator may edit it, and then runs `init --update`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ZonesFile {
    #[serde(default)]
    version: Version,
    name: ClusterName,
    zones: Vec<ZoneName>,
    #[serde(rename = "hub")]
    hubs: Vec<HubEntry>,
}

pub struct ZonedFolder {
    dir: PathBuf,
    file: ZonesFile,
}

impl ZonedFolder {
    /// None if `dir` is anything else, such as an ordinary deployment.
    pub fn open(dir: &Path) -> Result<Option<Self>> {
        let path = dir.join(ZONES);
        if !path.exists() {
            return Ok(None);
        }
        let file: ZonesFile = read_toml(&path)?;
        ensure!(
            !file.zones.is_empty() && !file.hubs.is_empty(),
            "{} must name a zone and a [[hub]] at least",
            path.display()
        );
        Ok(Some(Self { dir: dir.into(), file }))
    }

    /// For a command that works on one zone at a time.
    pub(crate) fn refuse(dir: &Path) -> Result<()> {
        let Some(folder) = Self::open(dir)? else { return Ok(()) };
        let folders = folder.zones().map(|(_, dir)| dir.display().to_string());
        anyhow::bail!("{} has zones: do this for each of {}", dir.display(), list(folders))
    }

    /// Each with its own folder.
    pub fn zones(&self) -> impl Iterator<Item = (&ZoneName, PathBuf)> {
        self.file.zones.iter().map(|zone| (zone, self.dir.join(zone.as_str())))
    }

    pub(crate) fn hub_paths(&self) -> impl Iterator<Item = PathBuf> {
        self.file.hubs.iter().map(|hub| self.hub_path(&hub.name))
    }

    fn is_on_loopback(&self) -> bool {
        self.file.hubs.iter().all(|hub| hub.api.scheme() == "http")
    }

    fn hub_path(&self, hub: &ServerName) -> PathBuf {
        self.dir.join(format!("hub-{hub}.toml"))
    }

    pub(crate) fn update_command(&self) -> String {
        format!("floodwatch init {} --update", self.dir.display())
    }

    pub(crate) fn apply_command(&self) -> String {
        format!("floodwatch apply {} --config {}", self.dir.display(), self.dir.join("admin.toml").display())
    }
}
