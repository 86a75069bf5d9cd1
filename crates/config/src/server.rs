//! One server's own file: its name, its secrets, and how it differs from what `cluster.toml` says.

use std::collections::BTreeMap;
use std::fs::File;
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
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
    /// Lets members with empty disks found the ledger. Only a first `init` writes it, and the server removes it.
    pub founding_token: Option<FoundingToken>,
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

/// The identity that the ledger will have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundingToken(#[serde(with = "hex")] pub [u8; 16]);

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
    /// With its paths resolved.
    pub file: ServerFile,
    /// Where that is.
    pub path: PathBuf,
}

impl ServerConfig {
    pub fn load(path: &Path) -> Result<Self> {
        let file = ServerFile::load(path)?;
        let cluster: ClusterFile = read_toml(&file.cluster)?;
        let topology = cluster.topology().with_context(|| format!("in {}", file.cluster.display()))?;
        file.check_peers(&cluster)
            .and_then(|()| Self::new(path, file, cluster, topology))
            .with_context(|| format!("in {}", path.display()))
    }

    /// What `load` would refuse in one server's file, without reading and placing the cluster again.
    pub fn check(path: &Path, cluster: &ClusterFile) -> Result<()> {
        let file = ServerFile::load(path)?;
        let check = || file.check_peers(cluster).and_then(|()| file.endpoints(cluster));
        check().map(drop).with_context(|| format!("in {}", path.display()))
    }

    /// The same server in another revision. It keeps `data_dir`, which a command line may have set.
    pub fn with_cluster(&self, cluster: ClusterFile) -> Result<Self> {
        let topology = cluster.topology()?;
        Ok(Self {
            data_dir: self.data_dir.clone(),
            ..Self::new(&self.path, self.file.clone(), cluster, topology)?
        })
    }

    /// Turns `founding_token` in the server's file into a comment. Call it once the
    /// ledger stands, so that empty disks never found another.
    pub fn spend_founding_token(&self) -> Result<()> {
        let text = read_text(&self.path)?;
        let lines = text.split_inclusive('\n');
        let before: usize = lines.take_while(|line| !line.starts_with("founding_token")).map(str::len).sum();
        if before == text.len() {
            return Ok(());
        }
        // In place, since the server owns its file but not the folder. One byte is written whole or not at all.
        let strike = || {
            let file = File::options().write(true).open(&self.path)?;
            file.write_all_at(b"#", before as u64).and_then(|()| file.sync_all())
        };
        strike().with_context(|| {
            format!("cannot write {}: remove its founding_token by hand", self.path.display())
        })
    }

    fn new(path: &Path, file: ServerFile, cluster: ClusterFile, topology: Topology) -> Result<Self> {
        let Endpoints { listen, peers, api_tls } = file.endpoints(&cluster)?;
        Ok(Self {
            name: file.name.clone(),
            topology,
            cluster,
            data_dir: file.data_dir.clone(),
            fleet_secret: file.fleet_secret.clone(),
            listen,
            peers,
            peer_tls: file.tls.clone(),
            api_tls,
            read_token: file.read_token.clone(),
            admin_token: file.admin_token.clone(),
            file,
            path: path.into(),
        })
    }
}

struct Endpoints {
    listen: Listen,
    peers: BTreeMap<ServerName, Address>,
    api_tls: Option<Identity>,
}

impl ServerFile {
    /// Resolves its paths.
    pub fn load(path: &Path) -> Result<Self> {
        let mut file: Self = read_toml(path)?;
        let certificate =
            file.api_certificate.iter_mut().flat_map(|files| [&mut files.chain, &mut files.key]);
        for relative in certificate.chain([&mut file.cluster, &mut file.data_dir]) {
            *relative = folder_of(path).join(&relative);
        }
        Ok(file)
    }

    fn check_peers(&self, cluster: &ClusterFile) -> Result<()> {
        self.peers.keys().try_for_each(|name| cluster.server(name).map(drop)).context("in [peers]")
    }

    fn endpoints(&self, cluster: &ClusterFile) -> Result<Endpoints> {
        let entry = cluster.server(&self.name)?;
        let listen = Listen {
            reports: self.listen_reports.unwrap_or(entry.reports.listen()),
            peer: self.listen_peer.unwrap_or(entry.peer.listen()),
            api: self.listen_api.unwrap_or(entry.api_address()?.listen()),
        };
        let api_tls = (entry.api.scheme() == "https").then(|| self.api_identity()).transpose()?;
        let others = cluster.servers.iter().filter(|other| other.name != self.name);
        let peers =
            others.map(|s| (s.name.clone(), self.peers.get(&s.name).unwrap_or(&s.peer).clone())).collect();
        let endpoints = Endpoints { listen, peers, api_tls };
        self.check_exposure(&endpoints)?;
        Ok(endpoints)
    }

    fn check_exposure(&self, Endpoints { listen, peers, api_tls }: &Endpoints) -> Result<()> {
        const FIX: &str =
            "give the servers their real addresses in cluster.toml, and run `floodwatch init --update`";
        let links_are_local = listen.peer.ip().is_loopback() && peers.values().all(Address::is_loopback);
        ensure!(links_are_local || self.tls.is_some(), "links that leave loopback need [tls]: {FIX}");
        ensure!(
            listen.api.ip().is_loopback() || (api_tls.is_some() && self.read_token.is_some()),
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

    /// Reads the API's certificate as it is now.
    pub fn api_identity(&self) -> Result<Identity> {
        if let Some(ApiCertificate { chain, key }) = &self.api_certificate {
            let key = Secret::new(read_text(key)?);
            return Ok(Identity { chain: read_text(chain)?, key });
        }
        let tls = self.tls.as_ref().context("an https api needs [tls]: run `floodwatch init --update`")?;
        Ok(tls.identity.clone())
    }
}
