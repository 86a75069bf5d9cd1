//! A hub's own file: the zones that it follows, and how readers reach it. It holds no fleet secret, and no token that
//! can change anything by itself.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use floodwatch_model::names::{ClusterName, RegionName, ServerName, ZoneName, list};
use serde::{Deserialize, Serialize};
use url::Url;

use crate::{
    Address, CertificateFiles, ClusterFile, Identity, InitialTokens, Secret, TokenEntry, Version, folder_of,
    read_toml,
};

/// On a hub's answer: the zones whose news it may lack.
pub const MISSED_HEADER: &str = "floodwatch-missed";
/// The id of an order at a hub has six bits for its zone.
pub const MAX_ZONES: usize = 64;

/// Followed by a zone's name, it takes [`OwedTokens`].
pub const OWED_TOKENS_PATH: &str = "/v1/replica/tokens/";

/// The tokens of a revision that `apply` could not bring to a zone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OwedTokens {
    pub revision: u64,
    pub tokens: Vec<TokenEntry>,
    pub lineage: crate::Lineage,
}

/// Paths are relative to the file's own folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HubFile {
    #[serde(default)]
    pub version: Version,
    pub name: ServerName,
    /// The name of the whole deployment, as the page shows it.
    pub cluster: ClusterName,
    /// It is added to the sum of the zones' versions, and rises whenever a zone is removed, so that no sum comes twice.
    #[serde(default)]
    pub version_base: u64,
    pub data_dir: PathBuf,
    /// What to bind, where that is not this hub's address in `[[hub]]`.
    pub listen_api: Option<SocketAddr>,
    /// PEM text of the authority of the hubs' certificates.
    pub ca: Option<String>,
    pub token_digests: InitialTokens,
    pub tls: Option<Identity>,
    /// In place of `tls`.
    pub certificate: Option<CertificateFiles>,
    #[serde(rename = "hub")]
    pub hubs: Vec<HubEntry>,
    /// Sorted by name once it is loaded, so that all hubs number the zones alike.
    #[serde(rename = "zone")]
    pub zones: Vec<ZoneEntry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HubEntry {
    pub name: ServerName,
    /// Where readers connect to it.
    pub api: Url,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ZoneEntry {
    pub name: ZoneName,
    /// It goes into the hubs' ids of the zone's own orders, so it outlasts changes of the other zones.
    pub place: Option<usize>,
    /// The `name` in the zone's `cluster.toml`.
    pub cluster: ClusterName,
    /// The hub reads unknown for these until it has the zone's own list.
    pub regions: Vec<RegionName>,
    /// The APIs of the zone's members. The hub follows all of them.
    pub servers: Vec<Url>,
    /// The zone's revision that those come from. Once it has members with another mark, the hub follows these instead.
    #[serde(default)]
    pub revision: u64,
    /// A file that 0.6.0 issued has none. Its `servers` may be proxies, so the hub keeps to them.
    pub members_mark: Option<String>,
    /// It has the role `hub`.
    pub token: Secret,
    /// PEM text of an authority to trust besides the system's.
    pub ca: Option<String>,
}

impl ClusterFile {
    pub fn members_apis(&self) -> impl Iterator<Item = &Url> {
        self.servers.iter().filter(|server| server.member).map(|server| &server.api)
    }

    /// It stands for [`Self::members_apis`] in a hub's file, where an operator may have put other ways to them.
    pub fn members_mark(&self) -> String {
        hex::encode(&blake3::hash(list(self.members_apis()).as_bytes()).as_bytes()[..8])
    }
}

impl HubEntry {
    pub fn address(&self) -> Result<Address> {
        let is_bare = ["http", "https"].contains(&self.api.scheme()) && self.api.path() == "/";
        Address::of_url(&self.api).filter(|_| is_bare).with_context(|| {
            format!(
                "api of hub {} must be an http or https URL with no path, such as https://192.0.2.1:7401",
                self.name
            )
        })
    }
}

impl HubFile {
    /// Resolves its paths. A hub that it returns is never open to a network without TLS and tokens.
    pub fn load(path: &Path) -> Result<Self> {
        let mut file: Self = read_toml(path)?;
        let certificate = file.certificate.iter_mut().flat_map(|files| [&mut files.chain, &mut files.key]);
        for relative in certificate.chain([&mut file.data_dir]) {
            *relative = folder_of(path).join(&relative);
        }
        file.zones.sort_by(|a, b| a.name.cmp(&b.name));
        file.check().with_context(|| format!("in {}", path.display()))?;
        Ok(file)
    }

    /// In a file that 0.6.0 issued, the zones' places follow their names.
    pub fn place_of(&self, name: &ZoneName) -> Option<usize> {
        let by_name = || self.zones.iter().filter(|other| other.name < *name).count();
        Some(self.zones.iter().find(|zone| zone.name == *name)?.place.unwrap_or_else(by_name) % MAX_ZONES)
    }

    pub fn own_entry(&self) -> Result<&HubEntry> {
        let entry = self.hubs.iter().find(|hub| hub.name == self.name);
        entry.with_context(|| format!("no [[hub]] is named {}", self.name))
    }

    pub fn listen(&self) -> Result<SocketAddr> {
        Ok(self.listen_api.unwrap_or(self.own_entry()?.address()?.listen()))
    }

    /// None for plain HTTP.
    pub fn identity(&self) -> Result<Option<Identity>> {
        if self.own_entry()?.api.scheme() != "https" {
            return Ok(None);
        }
        let identity =
            self.certificate.as_ref().map(CertificateFiles::read).transpose()?.or(self.tls.clone());
        identity
            .context("an https api needs [tls] or [certificate]: run `floodwatch init --update`")
            .map(Some)
    }

    fn check(&self) -> Result<()> {
        self.hubs.iter().try_for_each(|hub| hub.address().map(drop))?;
        let is_guarded = self.own_entry()?.api.scheme() == "https" && self.token_digests.reader.is_some();
        ensure!(
            self.listen()?.ip().is_loopback() || is_guarded,
            "an API off loopback needs https and a reader's token: give `floodwatch init` the real addresses"
        );
        ensure!((1..=MAX_ZONES).contains(&self.zones.len()), "a hub follows 1 to {MAX_ZONES} zones");
        let (mut names, mut regions) = (BTreeSet::new(), BTreeSet::new());
        for zone in &self.zones {
            ensure!(names.insert(&zone.name), "two zones are named {}: remove one", zone.name);
            ensure!(!zone.servers.is_empty(), "zone {} has no servers: list their API URLs", zone.name);
            for region in &zone.regions {
                ensure!(regions.insert(region), "region {region} is in two zones: remove it from one");
            }
        }
        Ok(())
    }
}
