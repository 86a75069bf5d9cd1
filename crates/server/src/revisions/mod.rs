//! The configuration in force.
//!
//! The log names a revision by its hash, once a majority of the members hold it. Each server then takes it from
//! its own disk or from a peer. A `cluster.toml` with a higher number serves only to find the others at a start.

mod follow;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use floodwatch_config::{ClusterFile, ServerConfig, parse_toml};
use floodwatch_model::names::ServerName;
use floodwatch_model::topology::Topology;
use floodwatch_record::Revision;
use floodwatch_store::{Digest, RevisionFile, Store, digest_of};
use parking_lot::Mutex;
use tokio::sync::watch;
use tracing::{info, warn};

pub use self::follow::Follower;
use crate::peers::{Applied, Logged};
use crate::tls;

/// A revision's file, read and placed. For a large one that takes a second.
#[derive(Clone)]
struct Parsed {
    cluster: ClusterFile,
    topology: Topology,
    leaving: BTreeMap<ServerName, String>,
}

impl Parsed {
    fn of(revision: &[u8]) -> Result<Self> {
        let RevisionFile { cluster, leaving } =
            RevisionFile::decode(revision).context("this is not a revision")?;
        let cluster: ClusterFile = parse_toml(&cluster)?;
        Ok(Self { topology: cluster.topology()?, cluster, leaving })
    }

    /// What a server with this file runs with, once the log has put this in force.
    fn configure(self, own: &ServerConfig) -> Result<ServerConfig> {
        let mut config = own.with_cluster(self.cluster, self.topology)?;
        for (name, address) in self.leaving {
            let address = own.file.peers.get(&name).cloned().or_else(|| address.parse().ok());
            config.peers.extend(address.map(|address| (name, address)));
        }
        Ok(config)
    }
}

/// Whether that revision lacks this server, or has it somewhere else.
fn is_newcomer(own: &ServerConfig, cluster: &ClusterFile) -> bool {
    let addresses = |cluster: &ClusterFile| {
        cluster.server(&own.name).ok().map(|it| (it.peer.clone(), it.reports.clone(), it.api.clone()))
    };
    addresses(cluster) != addresses(&own.cluster)
}

fn removal(name: &ServerName, number: u64) -> anyhow::Error {
    anyhow::anyhow!(
        "revision {number} of cluster.toml no longer lists {name}: erase its data folder. To bring it back, add it \
         in the deployment's folder, and give it that cluster.toml"
    )
}

pub struct Revisions {
    store: Store,
    config: watch::Sender<Arc<ServerConfig>>,
    /// Held while a configuration is made from the last, so that a reload and a revision lose nothing of each other.
    changing: Mutex<()>,
    /// The last that was held, so that it is in force as soon as the log names it.
    prepared: Mutex<Option<(Digest, Parsed)>>,
    logged: watch::Sender<Logged>,
    applied: Arc<Applied>,
}

impl Revisions {
    pub fn open(from_files: ServerConfig, store: Store) -> Result<Self> {
        let in_force = || {
            let Some(revision) = store.revision_in_force() else { return Ok(None) };
            let parsed = Parsed::of(&revision)?;
            let (stored, own) = (parsed.cluster.revision, from_files.cluster.revision);
            let is_current = stored > own || stored == own && !is_newcomer(&from_files, &parsed.cluster);
            is_current.then(|| parsed.configure(&from_files)).transpose()
        };
        let applied = in_force().context("in the revision that was last applied")?;
        if let Some(applied) = applied.as_ref().filter(|applied| applied.cluster != from_files.cluster) {
            let (number, path) = (applied.cluster.revision, from_files.file.cluster.display());
            info!("revision {number} was applied, and is in force in place of {path}");
        }
        let note = Applied::open(&from_files).into();
        let config = applied.unwrap_or(from_files);
        if let Some(number) = store.removed_by().filter(|&number| number >= config.cluster.revision) {
            return Err(removal(&config.name, number));
        }
        Ok(Self {
            store,
            config: watch::Sender::new(config.into()),
            changing: Mutex::default(),
            prepared: Mutex::default(),
            logged: Default::default(),
            applied: note,
        })
    }

    /// Keeps this server from starting again, and returns why it must stop. On old disks, members that have left
    /// would take each other and an empty disk for the ledger, and fork it. It waits for the disk.
    pub fn retire(&self, number: u64) -> anyhow::Error {
        if let Err(error) = self.store.note_removal(number) {
            warn!("cannot save that this server was removed: {error}");
        }
        removal(&self.config().name, number)
    }

    pub fn config(&self) -> Arc<ServerConfig> {
        self.config.borrow().clone()
    }

    pub fn watch(&self) -> watch::Receiver<Arc<ServerConfig>> {
        self.config.subscribe()
    }

    /// What the node knows now. It is cheap if nothing has changed.
    pub fn on_logged(&self, revision: Option<&Revision>, members: BTreeSet<&ServerName>) {
        let members = || members.iter().copied();
        self.logged.send_if_modified(|logged| {
            let is_news = logged.0.as_ref() != revision || !logged.1.iter().eq(members());
            if is_news {
                *logged = (revision.cloned(), members().cloned().collect());
            }
            is_news
        });
    }

    pub fn logged(&self) -> watch::Receiver<Logged> {
        self.logged.subscribe()
    }

    pub fn applied(&self) -> Arc<Applied> {
        self.applied.clone()
    }

    /// Keeps a revision on disk, unless this server could not run with it. It waits for the disk.
    pub fn hold(&self, revision: &[u8]) -> Result<()> {
        let (parsed, own) = (Parsed::of(revision)?, self.config());
        let (cluster, number) = (&parsed.cluster, parsed.cluster.revision);
        ensure!(
            number != own.cluster.revision || *cluster == own.cluster,
            "it runs with another cluster.toml that also says revision {number}"
        );
        if cluster.server(&own.name).is_ok() {
            let needs_more = cluster.newest_generation() != own.cluster.newest_generation();
            let needs_check = needs_more || cluster.ca != own.cluster.ca;
            if needs_more {
                self.reload()?;
            }
            let next = parsed.clone().configure(&self.config())?;
            if needs_check {
                tls::check(&next)?;
            }
        }
        *self.prepared.lock() = Some((digest_of(revision), parsed));
        Ok(self.store.hold_revision(number, revision)?)
    }

    /// Reads the server's secrets and certificates again. It waits for the disk.
    pub fn reload(&self) -> Result<()> {
        let _changing = self.changing.lock();
        let renewed = self.config().with_renewed_credentials()?;
        tls::check(&renewed)?;
        self.config.send_modify(|own| *own = ServerConfig { peers: own.peers.clone(), ..renewed }.into());
        Ok(())
    }

    /// What this server would run with in that revision, if it holds it. It waits for the disk.
    pub fn config_in(&self, revision: &Revision) -> Option<ServerConfig> {
        Parsed::of(&self.held(revision.number, &revision.digest)?).ok()?.configure(&self.config()).ok()
    }

    /// It waits for the disk.
    pub fn held(&self, number: u64, digest: &[u8; 32]) -> Option<Bytes> {
        self.store.revision(number, digest).map(Bytes::from)
    }
}
