//! The configuration in force.
//!
//! The log names a revision by its hash, once a majority of the members hold it. Each server then takes it from
//! its own disk or from a peer. A `cluster.toml` with a higher number serves only to find the others: until the
//! ledger has been heard, or for as long as it has this server at other addresses.

mod follow;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use floodwatch_config::{ClusterFile, ServerConfig, ServerEntry, parse_toml};
use floodwatch_ledger::Stored;
use floodwatch_model::names::ServerName;
use floodwatch_model::topology::Topology;
use floodwatch_record::Revision;
use floodwatch_store::{Digest, Founding, RevisionFile, Store, digest_of};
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

/// The revision in force, on the sockets that a server has opened by `links`.
fn on_sockets_of(links: &ServerConfig, in_force: ServerConfig) -> ServerConfig {
    ServerConfig { listen: links.listen, api_tls: links.api_tls.clone(), ..in_force }
}

/// Up to 0.4.0, which dated no revision, a later file was in force once it had been copied to the servers.
fn is_dated(store: &Store, stored: &Stored) -> bool {
    Founding::on_what_is_left(store, stored).is_ok_and(|history| history.state().revised().is_some())
}

/// Whether that revision lacks this server, or has it somewhere else.
fn is_newcomer(own: &ServerConfig, cluster: &ClusterFile) -> bool {
    let addresses = |cluster: &ClusterFile| {
        cluster.server(&own.name).ok().map(|it| (it.peer.clone(), it.reports.clone(), it.api.clone()))
    };
    addresses(cluster) != addresses(&own.cluster)
}

/// Whether a socket that is `bound` there gets what one at `wanted` would. A name, which is listened for on every
/// address, is taken to stand for that one.
fn is_served(wanted: SocketAddr, bound: SocketAddr) -> bool {
    let (a, b) = (wanted.ip(), bound.ip());
    wanted.port() == bound.port() && (a == b || a.is_unspecified() || b.is_unspecified())
}

fn removal(name: &ServerName, number: u64) -> anyhow::Error {
    anyhow::anyhow!(
        "revision {number} of cluster.toml no longer lists {name}: erase its data folder. To bring it back, add it \
         in the deployment's folder, and give it that cluster.toml"
    )
}

pub struct Revisions {
    store: Store,
    /// Where it listens for reports, until a restart.
    reports: SocketAddr,
    /// What it judges by, and whom its API lets in.
    config: watch::Sender<Arc<ServerConfig>>,
    /// How it meets its peers. It is the same as `config`, or else its file.
    links: watch::Sender<Arc<ServerConfig>>,
    /// Held while a configuration is made from the last, so that a reload and a revision lose nothing of each other.
    changing: Mutex<()>,
    /// The last that was held, so that it is in force as soon as the log names it.
    prepared: Mutex<Option<(Digest, Parsed)>>,
    logged: watch::Sender<Logged>,
    applied: Arc<Applied>,
}

impl Revisions {
    pub fn open(from_files: ServerConfig, store: Store, stored: &Stored) -> Result<Self> {
        const CONTEXT: &str = "in the revision that was last applied";
        let (note, own) = (Applied::open(&from_files).into(), from_files.cluster.revision);
        let path = from_files.file.cluster.clone();
        let saved = store.revision_in_force().map(|it| Parsed::of(&it)).transpose().context(CONTEXT)?;
        let from_files = Arc::new(from_files);
        let (mut config, mut links) = (from_files.clone(), from_files.clone());
        if let Some(saved) = saved {
            let number = saved.cluster.revision;
            if number > own || number == own && !is_newcomer(&from_files, &saved.cluster) {
                config = saved.configure(&from_files).context(CONTEXT)?.into();
                links = config.clone();
            } else if number < own
                && is_dated(&store, stored)
                // It fails for a server that has been added again since, or that no longer has those secrets.
                && let Ok(saved) = saved.configure(&from_files)
            {
                config = on_sockets_of(&from_files, saved).into();
            }
            if config.cluster != from_files.cluster {
                info!("revision {number} was applied, and is in force in place of {}", path.display());
            }
        }
        if let Some(number) = store.removed_by().filter(|&number| number >= links.cluster.revision) {
            return Err(removal(&links.name, number));
        }
        Ok(Self {
            store,
            reports: config.listen.reports,
            config: watch::Sender::new(config),
            links: watch::Sender::new(links),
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

    pub fn links(&self) -> Arc<ServerConfig> {
        self.links.borrow().clone()
    }

    pub fn watch_links(&self) -> watch::Receiver<Arc<ServerConfig>> {
        self.links.subscribe()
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

    /// Keeps a revision on disk, unless this server could not run with it. Returns whether it listens for reports where
    /// that says. It waits for the disk.
    pub fn hold(&self, revision: &[u8]) -> Result<bool> {
        let (parsed, own) = (Parsed::of(revision)?, self.links());
        let (cluster, number) = (&parsed.cluster, parsed.cluster.revision);
        ensure!(
            number != own.cluster.revision || *cluster == own.cluster,
            "it runs with another cluster.toml that also says revision {number}"
        );
        let mut listens = false;
        if cluster.server(&own.name).is_ok() {
            let secrets = |cluster: &ClusterFile| (cluster.newest_generation(), cluster.secret_mark.clone());
            let needs_more = secrets(cluster) != secrets(&own.cluster);
            let needs_check = needs_more || cluster.ca != own.cluster.ca;
            if needs_more {
                self.reload()?;
            }
            let next = parsed.clone().configure(&self.links())?;
            if needs_check {
                tls::check(&next)?;
            }
            listens = is_served(next.listen.reports, self.reports);
        }
        self.expect_moves(cluster);
        *self.prepared.lock() = Some((digest_of(revision), parsed));
        self.store.hold_revision(number, revision)?;
        Ok(listens)
    }

    /// Until the next revision is held, or put in force.
    fn expect_moves(&self, next: &ClusterFile) {
        let _changing = self.changing.lock();
        self.links.send_if_modified(|own| {
            let has_moved =
                |it: &&ServerEntry| own.cluster.server(&it.name).is_ok_and(|old| old.peer != it.peer);
            let moved = next.servers.iter().filter(|_| own.cluster.ca.is_some()).filter(has_moved);
            let moving = moved.map(|it| (it.name.clone(), it.peer.clone())).collect();
            let is_news = own.moving != moving;
            if is_news {
                Arc::make_mut(own).moving = moving;
            }
            is_news
        });
    }

    /// Reads the server's secrets and certificates again. It waits for the disk.
    pub fn reload(&self) -> Result<()> {
        let _changing = self.changing.lock();
        let (config, links) = (self.config(), self.links());
        let renewed = links.with_renewed_credentials()?;
        tls::check(&renewed)?;
        let running = match config.cluster == links.cluster {
            true => renewed.clone(),
            false => on_sockets_of(&renewed, config.with_renewed_credentials()?),
        };
        for (watched, renewed) in [(&self.links, renewed), (&self.config, running)] {
            watched.send_modify(|own| *own = ServerConfig { peers: own.peers.clone(), ..renewed }.into());
        }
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

#[test]
fn a_name_for_the_same_port_needs_no_restart_and_another_port_or_address_does() {
    let is_served =
        |(wanted, bound): (&str, &str)| is_served(wanted.parse().unwrap(), bound.parse().unwrap());
    let (own, any) = ("192.0.2.1:7400", "0.0.0.0:7400");
    let asked = [(own, own), (any, own), (own, any), ("192.0.2.1:7500", any), ("192.0.2.2:7400", own)];
    assert_eq!(asked.map(is_served), [true, true, true, false, false]);
}
