//! One server's own file: its name, its secrets, and how it differs from what `cluster.toml` says.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use floodwatch_model::keys::FleetSecret;
use floodwatch_model::names::ServerName;
use floodwatch_model::topology::Topology;
use serde::{Deserialize, Serialize};

use crate::files::folder_of;
use crate::{Address, ClusterFile, Secret, Version, read_text, read_toml};

const SHORTEST_TOKEN: usize = 16;

/// Paths are relative to the file's own folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerFile {
    #[serde(default)]
    pub version: Version,
    pub name: ServerName,
    pub cluster: PathBuf,
    pub data_dir: PathBuf,
    pub fleet_secret: FleetSecret,
    pub read_token: Option<Secret>,
    pub admin_token: Secret,
    /// What to bind, where that is not the address in `cluster.toml`.
    pub listen_reports: Option<SocketAddr>,
    pub listen_peer: Option<SocketAddr>,
    pub listen_api: Option<SocketAddr>,
    /// Where to reach other servers, where that is not their address in `cluster.toml`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub peers: BTreeMap<ServerName, Address>,
    pub tls: Option<PeerTls>,
    pub api_certificate: Option<ApiCertificate>,
}

/// PEM text. The certificate holds the server's `peer_tls_name` and its API's host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerTls {
    pub ca: String,
    pub identity: Identity,
}

/// PEM text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Identity {
    pub chain: String,
    pub key: Secret,
}

/// PEM files that the API presents in place of the cluster's own certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiCertificate {
    pub chain: PathBuf,
    pub key: PathBuf,
}

/// The DNS name by which a certificate says which server holds it.
pub fn peer_tls_name(server: &ServerName) -> String {
    format!("{server}.floodwatch.invalid")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Listen {
    pub reports: SocketAddr,
    pub peer: SocketAddr,
    pub api: SocketAddr,
}

/// All that a server runs with. One that `load` returns is never open to a network without TLS and tokens.
#[derive(Clone, Debug)]
pub struct ServerConfig {
    pub name: ServerName,
    pub topology: Topology,
    pub cluster: ClusterFile,
    pub data_dir: PathBuf,
    pub fleet_secret: FleetSecret,
    pub listen: Listen,
    /// Every other server.
    pub peers: BTreeMap<ServerName, Address>,
    pub peer_tls: Option<PeerTls>,
    pub api_tls: Option<Identity>,
    /// Without one, reading needs no token.
    pub read_token: Option<Secret>,
    pub admin_token: Secret,
}

impl ServerConfig {
    pub fn load(path: &Path) -> Result<Self> {
        let file: ServerFile = read_toml(path)?;
        let cluster_path = folder_of(path).join(&file.cluster);
        let cluster: ClusterFile = read_toml(&cluster_path)?;
        let topology = cluster.topology().with_context(|| format!("in {}", cluster_path.display()))?;
        Self::new(file, folder_of(path), cluster, topology).with_context(|| format!("in {}", path.display()))
    }

    fn new(file: ServerFile, folder: &Path, cluster: ClusterFile, topology: Topology) -> Result<Self> {
        let entry = cluster.server(&file.name)?;
        let listen = Listen {
            reports: file.listen_reports.unwrap_or(entry.reports.listen()),
            peer: file.listen_peer.unwrap_or(entry.peer.listen()),
            api: file.listen_api.unwrap_or(entry.api_address()?.listen()),
        };
        let api_tls = (entry.api.scheme() == "https").then(|| file.api_identity(folder)).transpose()?;
        let mut peers: BTreeMap<_, _> =
            cluster.servers.iter().map(|s| (s.name.clone(), s.peer.clone())).collect();
        for (name, address) in file.peers {
            cluster.server(&name).context("in [peers]")?;
            peers.insert(name, address);
        }
        peers.remove(&file.name);
        let config = Self {
            name: file.name,
            topology,
            cluster,
            data_dir: folder.join(file.data_dir),
            fleet_secret: file.fleet_secret,
            listen,
            peers,
            peer_tls: file.tls,
            api_tls,
            read_token: file.read_token,
            admin_token: file.admin_token,
        };
        config.check_exposure()?;
        Ok(config)
    }

    fn check_exposure(&self) -> Result<()> {
        const FIX: &str =
            "give the servers their real addresses in cluster.toml, and run `floodwatch init --update`";
        let links_are_local =
            self.listen.peer.ip().is_loopback() && self.peers.values().all(Address::is_loopback);
        ensure!(links_are_local || self.peer_tls.is_some(), "links that leave loopback need [tls]: {FIX}");
        ensure!(
            self.listen.api.ip().is_loopback() || (self.api_tls.is_some() && self.read_token.is_some()),
            "an API off loopback needs https and a read_token: {FIX}"
        );
        ensure!(
            self.read_token.as_ref() != Some(&self.admin_token),
            "read_token and admin_token must differ"
        );
        for (key, token) in
            [("read_token", self.read_token.as_ref()), ("admin_token", Some(&self.admin_token))]
        {
            let usable = |t: &str| t.len() >= SHORTEST_TOKEN && t.bytes().all(|b| b.is_ascii_graphic());
            ensure!(
                token.is_none_or(|token| usable(token.expose())),
                "{key} needs at least {SHORTEST_TOKEN} ASCII characters, with no space"
            );
        }
        Ok(())
    }
}

impl ServerFile {
    fn api_identity(&self, folder: &Path) -> Result<Identity> {
        if let Some(ApiCertificate { chain, key }) = &self.api_certificate {
            let key = Secret::new(read_text(&folder.join(key))?);
            return Ok(Identity { chain: read_text(&folder.join(chain))?, key });
        }
        let tls = self.tls.as_ref().context("an https api needs [tls]: run `floodwatch init --update`")?;
        Ok(tls.identity.clone())
    }
}
