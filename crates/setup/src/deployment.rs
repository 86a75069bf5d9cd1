//! A deployment's folder: `cluster.toml` and `secrets.toml`, and the files that are issued from them.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use floodwatch_config::{
    CellEntry, ClientFile, ClusterFile, Secret, ServerEntry, ServerFile, VantageFile, Version,
    make_private_folder, read_toml, replace, replace_durably, write_toml,
};
use floodwatch_model::keys::FleetSecret;
use floodwatch_model::names::{ServerName, VantageId};
use floodwatch_model::topology::{Cell, Seat, Topology};
use serde::{Deserialize, Serialize};

use crate::authority::Authority;

pub(crate) const CLUSTER: &str = "cluster.toml";
const SECRETS: &str = "secrets.toml";

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Secrets {
    version: Version,
    fleet_secret: FleetSecret,
    read_token: Secret,
    admin_token: Secret,
    authority: Authority,
}

#[derive(Debug)]
pub struct Deployment {
    dir: PathBuf,
    cluster: ClusterFile,
    topology: Topology,
    secrets: Secrets,
}

impl Deployment {
    /// Makes the folder, with `cluster.toml` and new secrets. It never overwrites a deployment.
    pub fn create(dir: &Path, cluster: ClusterFile) -> Result<Self> {
        let topology = cluster.topology()?;
        ensure!(
            !dir.join(SECRETS).exists() && !dir.join(CLUSTER).exists(),
            "{} already holds a deployment: add --update to issue its files again, or choose another folder",
            dir.display()
        );
        let token = || Secret::new(hex::encode(rand::random::<[u8; 24]>()));
        let secrets = Secrets {
            version: Version,
            fleet_secret: FleetSecret(rand::random()),
            read_token: token(),
            admin_token: token(),
            authority: Authority::new(&cluster.name)?,
        };
        make_private_folder(dir)?;
        replace_durably(&dir.join(SECRETS), toml::to_string(&secrets)?.as_bytes())?;
        replace_durably(&dir.join(CLUSTER), toml::to_string(&cluster)?.as_bytes())?;
        Ok(Self { dir: dir.into(), cluster, topology, secrets })
    }

    pub fn open(dir: &Path) -> Result<Self> {
        let cluster: ClusterFile = read_toml(&dir.join(CLUSTER))?;
        let topology = cluster.topology().with_context(|| format!("in {}", dir.join(CLUSTER).display()))?;
        Ok(Self { dir: dir.into(), cluster, topology, secrets: read_toml(&dir.join(SECRETS))? })
    }

    /// Rewrites `cluster.toml` as the next revision, with other cells. A cell keeps its pinned judges.
    pub fn with_cells(mut self, mut cells: Vec<CellEntry>) -> Result<Self> {
        for cell in &mut cells {
            let old = self.cluster.cells.iter().find(|old| old.name == cell.name);
            cell.judges = old.map(|old| old.judges.clone()).unwrap_or_default();
        }
        if cells != self.cluster.cells {
            self.cluster.cells = cells;
            self.cluster.revision += 1;
            self.topology = self.cluster.topology()?;
            replace_durably(&self.dir.join(CLUSTER), toml::to_string(&self.cluster)?.as_bytes())?;
        }
        Ok(self)
    }

    pub fn cluster(&self) -> &ClusterFile {
        &self.cluster
    }

    pub fn topology(&self) -> &Topology {
        &self.topology
    }

    pub fn fleet_secret(&self) -> &FleetSecret {
        &self.secrets.fleet_secret
    }

    pub fn server_path(&self, name: &ServerName) -> PathBuf {
        server_path(&self.dir, name)
    }

    pub fn vantage_path(&self, vantage: VantageId) -> PathBuf {
        self.dir.join(format!("vantages/{vantage}.toml"))
    }

    pub fn reader_path(&self) -> PathBuf {
        self.dir.join("reader.toml")
    }

    pub fn admin_path(&self) -> PathBuf {
        self.dir.join("admin.toml")
    }

    /// With a new certificate, if the cluster needs TLS.
    pub fn server_file(&self, server: &ServerEntry) -> Result<ServerFile> {
        let tls = self.cluster.leaves_loopback().then(|| self.secrets.authority.issue(server)).transpose()?;
        Ok(ServerFile {
            version: Version,
            name: server.name.clone(),
            cluster: CLUSTER.into(),
            data_dir: Path::new("data").join(server.name.as_str()),
            fleet_secret: self.secrets.fleet_secret.clone(),
            read_token: self.reader_file().token,
            admin_token: self.secrets.admin_token.clone(),
            founding_token: None,
            listen_reports: None,
            listen_peer: None,
            listen_api: None,
            peers: BTreeMap::new(),
            tls,
            api_certificate: None,
        })
    }

    pub fn reader_file(&self) -> ClientFile {
        let exposed = self.cluster.leaves_loopback();
        ClientFile {
            version: Version,
            servers: self.cluster.servers.iter().map(|server| server.api.clone()).collect(),
            token: exposed.then(|| self.secrets.read_token.clone()),
            ca: exposed.then(|| self.secrets.authority.certificate.clone()),
        }
    }

    pub fn admin_file(&self) -> ClientFile {
        ClientFile { token: Some(self.secrets.admin_token.clone()), ..self.reader_file() }
    }

    /// With the newest generation of the vantage's key. A revoked vantage is issued nothing.
    pub fn vantage_file(&self, cell: &Cell, seat: &Seat) -> Option<VantageFile> {
        let judges = cell.judges.iter().flat_map(|name| self.cluster.server(name)).map(|s| s.reports.clone());
        let key = self.secrets.fleet_secret.key(seat.vantage, *seat.keys.iter().max()?);
        Some(VantageFile {
            version: Version,
            judges: judges.collect(),
            key,
            roster: Some(cell.roster.len()),
            budget: Default::default(),
            exporter: None,
            agent: None,
            tunnel_ends: Vec::new(),
            tolerance: Some(self.topology.tolerance()),
            prefixes: Default::default(),
        })
    }

    /// Writes the servers', the reader's and the administrator's files. What an operator set in a
    /// server's file stays.
    pub fn write_servers_and_clients(&self) -> Result<()> {
        for server in &self.cluster.servers {
            let (path, mut file) = (self.server_path(&server.name), self.server_file(server)?);
            if path.exists() {
                let ServerFile { fleet_secret, read_token, admin_token, tls, .. } = file;
                file = ServerFile { fleet_secret, read_token, admin_token, tls, ..read_toml(&path)? };
            }
            write_toml(&path, &file)?;
        }
        if let Some(ca) = self.reader_file().ca {
            replace(&self.dir.join("ca.pem"), ca.as_bytes())?;
        }
        write_toml(&self.reader_path(), &self.reader_file())?;
        write_toml(&self.admin_path(), &self.admin_file())
    }

    /// Writes the vantages' files that are new or have changed, and says whose those are.
    pub fn write_vantages(&self) -> Result<Vec<VantageId>> {
        make_private_folder(&self.dir.join("vantages"))?;
        let mut written = Vec::new();
        for cell in self.topology.cells() {
            for file in cell.roster.iter().filter_map(|seat| self.vantage_file(cell, seat)) {
                let path = self.vantage_path(file.key.vantage);
                if !VantageFile::load(&path).is_ok_and(|issued| issued == file) {
                    write_toml(&path, &file)?;
                    written.push(file.key.vantage);
                }
            }
        }
        Ok(written)
    }
}

pub(crate) fn server_path(dir: &Path, name: &ServerName) -> PathBuf {
    dir.join(format!("server-{name}.toml"))
}
