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

use crate::credentials::Certificates;
use crate::folder_of;
use crate::{
    Address, CertificateFiles, ClusterFile, Configuration, Identity, NextSecrets, PeerTls, Secret, Version,
    Voucher, read_text, read_toml,
};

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
    /// Of `fleet_secret` and `tls`.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub generation: u32,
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
    pub next: Option<NextSecrets>,
    /// From the authority in `cluster.toml`, in place of the cluster's own.
    pub certificate: Option<CertificateFiles>,
    /// For the API alone.
    pub api_certificate: Option<CertificateFiles>,
    /// Only under a company's authority.
    pub voucher: Option<Voucher>,
}

fn is_zero(number: &u32) -> bool {
    *number == 0
}

/// The identity that the ledger will have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundingToken(#[serde(with = "hex")] pub [u8; 16]);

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
    /// The version of the ledger that those two come from. None while they come from the server's own file.
    pub configuration: Option<Configuration>,
    pub data_dir: PathBuf,
    pub fleet_secret: FleetSecret,
    /// During a rotation, keys from this one still count.
    pub former_secret: Option<FleetSecret>,
    pub listen: Listen,
    /// Every other server.
    pub peers: BTreeMap<ServerName, Address>,
    /// Where an operator is moving servers to. A company's certificate names the host, and a moved member must
    /// vote before its move is recorded.
    pub moving: BTreeMap<ServerName, Address>,
    pub peer_tls: Option<PeerTls>,
    pub api_tls: Option<Identity>,
    /// Without one, reading needs no token.
    pub read_token: Option<Secret>,
    pub admin_token: Secret,
    /// With its paths resolved.
    pub file: ServerFile,
    /// Where that is.
    pub path: PathBuf,
    pub certificates: Certificates,
}

impl ServerConfig {
    pub fn load(path: &Path) -> Result<Self> {
        let file = ServerFile::load(path)?;
        let cluster: ClusterFile = read_toml(&file.cluster)?;
        let topology =
            cluster.starting_topology().with_context(|| format!("in {}", file.cluster.display()))?;
        file.check_peers(&cluster)
            .and_then(|()| Self::new(path, file.read_certificates()?, file, cluster, topology))
            .with_context(|| format!("in {}", path.display()))
    }

    /// What `load` would refuse in one server's file, without reading and placing the cluster again.
    pub fn check(path: &Path, cluster: &ClusterFile) -> Result<()> {
        let file = ServerFile::load(path)?;
        let check =
            || file.check_peers(cluster).and(file.check_secrets(cluster)).and(file.endpoints(cluster));
        check().map(drop).with_context(|| format!("in {}", path.display()))
    }

    /// The same server in a version of the ledger. It reads no file, and keeps `data_dir`, which a command line may have set.
    pub fn in_version(&self, configuration: &Configuration) -> Result<Self> {
        let (cluster, topology) = (configuration.in_force().to_file(), self.topology_in(configuration)?);
        self.file.check_secrets(&cluster)?;
        let mut config = Self {
            data_dir: self.data_dir.clone(),
            configuration: Some(configuration.clone()),
            ..Self::new(&self.path, self.certificates.clone(), self.file.clone(), cluster, topology)?
        };
        for (name, address) in configuration.leaving() {
            config.peers.insert(name.clone(), self.file.peers.get(name).unwrap_or(address).clone());
        }
        Ok(config)
    }

    /// Most versions change only prefixes, and then the roster need not be checked and placed again.
    pub fn topology_in(&self, next: &Configuration) -> Result<Topology> {
        let own =
            self.configuration.as_ref().filter(|own| own.in_force().differ_only_in_prefixes(next.in_force()));
        match own.and_then(|_| self.topology.with_prefixes(&next.in_force().prefixes)) {
            Some(topology) => Ok(next.complete(topology)),
            None => next.topology(),
        }
    }

    /// As `in_version`, for a version that does not list this server yet. It keeps the addresses and secrets of its own file.
    pub fn as_guest_of(&self, configuration: &Configuration) -> Result<Self> {
        let (cluster, topology) = (configuration.in_force().to_file(), configuration.topology()?);
        Ok(Self { cluster, topology, configuration: Some(configuration.clone()), ..self.clone() })
    }

    /// With the secrets and certificates that its files have now.
    pub fn with_renewed_credentials(&self) -> Result<Self> {
        let ServerFile { name, cluster, data_dir, listen_reports, listen_peer, listen_api, peers, .. } =
            self.file.clone();
        let read = ServerFile::load(&self.path)?;
        ensure!(read.name == name, "{} is now the file of {}", self.path.display(), read.name);
        let file = ServerFile { cluster, data_dir, listen_reports, listen_peer, listen_api, peers, ..read };
        let renewed = Self::new(
            &self.path,
            file.read_certificates()?,
            file,
            self.cluster.clone(),
            self.topology.clone(),
        )?;
        ensure!(
            renewed.fleet_secret == self.fleet_secret,
            "{} is of another deployment",
            self.path.display()
        );
        ensure!(
            renewed.peer_tls.is_some() == self.peer_tls.is_some(),
            "turning TLS on or off takes a restart"
        );
        Ok(Self { data_dir: self.data_dir.clone(), configuration: self.configuration.clone(), ..renewed })
    }

    fn new(
        path: &Path,
        certificates: Certificates,
        file: ServerFile,
        cluster: ClusterFile,
        topology: Topology,
    ) -> Result<Self> {
        let Endpoints { listen, peers, is_https } = file.endpoints(&cluster)?;
        let (fleet_secret, former_secret) = file.fleet_secrets(&cluster)?;
        let (peer_tls, api_tls) = (
            file.peer_tls(&cluster, &certificates)?,
            is_https.then(|| file.api_identity(&cluster, &certificates)).transpose()?,
        );
        Ok(Self {
            name: file.name.clone(),
            topology,
            cluster,
            configuration: None,
            data_dir: file.data_dir.clone(),
            fleet_secret,
            former_secret,
            listen,
            peers,
            moving: BTreeMap::new(),
            peer_tls,
            api_tls,
            read_token: file.read_token.clone(),
            admin_token: file.admin_token.clone(),
            file,
            path: path.into(),
            certificates,
        })
    }
}

struct Endpoints {
    listen: Listen,
    peers: BTreeMap<ServerName, Address>,
    is_https: bool,
}

impl ServerFile {
    /// Resolves its paths.
    pub fn load(path: &Path) -> Result<Self> {
        let mut file: Self = read_toml(path)?;
        let certificate = file
            .api_certificate
            .iter_mut()
            .chain(&mut file.certificate)
            .flat_map(|files| [&mut files.chain, &mut files.key]);
        for relative in certificate.chain([&mut file.cluster, &mut file.data_dir]) {
            *relative = folder_of(path).join(&relative);
        }
        Ok(file)
    }

    /// Turns `founding_token` in the server's file into a comment. Call it once the
    /// ledger stands, so that empty disks never found another.
    pub fn spend_founding_token(path: &Path) -> Result<()> {
        let text = read_text(path)?;
        let lines = text.split_inclusive('\n');
        let before: usize = lines.take_while(|line| !line.starts_with("founding_token")).map(str::len).sum();
        if before == text.len() {
            return Ok(());
        }
        // In place, since the server owns its file but not the folder. One byte is written whole or not at all.
        let strike = || {
            let file = File::options().write(true).open(path)?;
            file.write_all_at(b"#", before as u64).and_then(|()| file.sync_all())
        };
        strike()
            .with_context(|| format!("cannot write {}: remove its founding_token by hand", path.display()))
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
        self.fleet_secrets(cluster)?;
        let others = cluster.servers.iter().filter(|other| other.name != self.name);
        let peers =
            others.map(|s| (s.name.clone(), self.peers.get(&s.name).unwrap_or(&s.peer).clone())).collect();
        let endpoints = Endpoints { listen, peers, is_https: entry.api.scheme() == "https" };
        self.check_exposure(&endpoints)?;
        Ok(endpoints)
    }

    fn check_exposure(&self, Endpoints { listen, peers, is_https }: &Endpoints) -> Result<()> {
        const FIX: &str =
            "give the servers their real addresses in cluster.toml, and run `floodwatch init --update`";
        let links_are_local = listen.peer.ip().is_loopback() && peers.values().all(Address::is_loopback);
        ensure!(
            links_are_local || self.tls.is_some() || self.certificate.is_some(),
            "links that leave loopback need [tls]: {FIX}"
        );
        ensure!(
            listen.api.ip().is_loopback() || (*is_https && self.read_token.is_some()),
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
