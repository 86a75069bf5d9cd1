//! The configuration in force.
//!
//! The log names a version by its hash, once a majority of the members hold it. Each server then takes it from its
//! own disk or from a peer, and judges by nothing else. Its `cluster.toml` founds the ledger. After that it serves only
//! to find the others: until the ledger has been heard, or for as long as it has this server at other addresses.

mod fetch;
mod first;
mod follow;
mod named;
pub mod prefix_history;
mod saver;
mod yields;

use std::collections::BTreeSet;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use floodwatch_config::{Address, ClusterFile, Configuration, Inventory, Parcel, ServerConfig, ServerEntry};
use floodwatch_ledger::Stored;
use floodwatch_model::names::ServerName;
use floodwatch_model::time::UnixMs;
use floodwatch_model::topology::Topology;
use floodwatch_node::Node;
use floodwatch_store::Store;
use floodwatch_tables::Digest;
use parking_lot::Mutex;
use tokio::sync::watch;
use tracing::{info, warn};

pub use self::first::{PATIENCE, may_propose};
pub use self::follow::{Follower, RETRY};
pub use self::named::{Fate, Named};
pub use self::saver::Saver;
use self::yields::Yields;
use crate::disk::Fullness;
use crate::peers::{Applied, Logged};
use crate::tls;

/// A peer asks for the version that its log names, and this server may be a second or two of changes further on.
const PAST_VERSIONS: u64 = 24;

/// The revision in force, on the sockets that a server has opened by `links`.
fn on_sockets_of(links: &ServerConfig, in_force: ServerConfig) -> ServerConfig {
    ServerConfig { listen: links.listen, api_tls: links.api_tls.clone(), ..in_force }
}

/// Whether that revision lacks this server, or has it somewhere else.
fn is_newcomer(own: &ServerConfig, cluster: &ClusterFile) -> bool {
    let addresses = |cluster: &ClusterFile| {
        cluster.server(&own.name).ok().map(|it| (it.peer.clone(), it.reports.clone(), it.api.clone()))
    };
    addresses(cluster) != addresses(&own.cluster)
}

/// Whether a socket that is `bound` there gets what is sent to `wanted`. It may wait for the resolver.
fn is_served(wanted: &Address, bound: SocketAddr) -> bool {
    let is_bound = |address: SocketAddr| address.ip() == bound.ip();
    wanted.port == bound.port()
        && (bound.ip().is_unspecified()
            || wanted.to_string().to_socket_addrs().is_ok_and(|mut found| found.any(is_bound)))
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
    /// How it meets its peers. It is of the same revision as `config`, or else its file.
    links: watch::Sender<Arc<ServerConfig>>,
    /// Held while a configuration is made from the last, so that a reload and a revision lose nothing of each other.
    changing: Mutex<()>,
    saver: Saver,
    /// The revision that had last changed the tokens when this server stopped.
    pub tokens_revision_at_start: u64,
    /// The versions that it has run lately, and the later ones that it holds. Reading these never waits for the disk.
    at_hand: Mutex<Vec<Configuration>>,
    pub yields: Yields,
    logged: watch::Sender<Logged>,
    /// `logged` shows only the newest version, and may skip some.
    pub named: Mutex<Named>,
    applied: Arc<Applied>,
}

impl Revisions {
    pub fn open(
        from_files: ServerConfig,
        store: Store,
        stored: &Stored,
        fullness: &Fullness,
    ) -> Result<Self> {
        const CONTEXT: &str = "in the revision that was last applied";
        let (note, own) = (Applied::open(&from_files).into(), from_files.cluster.revision);
        let path = from_files.file.cluster.clone();
        let (saver, from_files) = (Saver::open(&store, fullness), Arc::new(from_files));
        let saved = saver.on_disk();
        let (mut config, mut links) = (from_files.clone(), from_files.clone());
        if let Some(last) = saved.in_force() {
            let number = last.revision();
            if number > own || number == own && !is_newcomer(&from_files, last.in_force()) {
                config = from_files.in_version(last).context(CONTEXT)?.into();
                links = config.clone();
            } else if number < own
                && crate::upgrade::is_dated(&store, stored)
                // It fails for a server that has been added again since, or that no longer has those secrets.
                && let Ok(last) = from_files.in_version(last)
            {
                config = on_sockets_of(&from_files, last).into();
            }
            if config.cluster != from_files.cluster {
                info!("revision {number} was applied, and is in force in place of {}", path.display());
            }
        }
        if let Some(number) = store.removed_by().filter(|&number| number >= links.cluster.revision) {
            return Err(removal(&links.name, number));
        }
        let at_hand = Mutex::new(saved.all().cloned().collect());
        drop(saved);
        Ok(Self {
            store,
            reports: config.listen.reports,
            config: watch::Sender::new(config),
            links: watch::Sender::new(links),
            changing: Mutex::default(),
            at_hand,
            tokens_revision_at_start: saver.tokens_revision(),
            saver,
            yields: Yields::default(),
            logged: Default::default(),
            named: Mutex::default(),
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

    /// The saved versions that were once in force, and when each was replaced.
    pub fn former(&self) -> Vec<(Arc<Topology>, UnixMs)> {
        let (own, saved) = (self.config(), self.saver.on_disk());
        saved.former().iter().filter_map(|(it, at)| Some((own.topology_in(it).ok()?.into(), *at))).collect()
    }

    pub fn prefix_history(&self) -> prefix_history::PrefixHistory {
        let config = self.config();
        let number = config.configuration.as_ref().map_or(config.cluster.revision, Configuration::version);
        let (saved, now) = (self.saver.lists.lock().clone(), std::time::SystemTime::now().into());
        prefix_history::PrefixHistory::new(saved, (number, config.cluster.prefixes.clone()), now)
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
    pub fn on_logged(&self, node: &Node) {
        let (version, members) = (node.version().unwrap_or(0), BTreeSet::from_iter(node.needed()));
        let members = || members.iter().copied();
        self.logged.send_if_modified(|logged| {
            let is_news = logged.revision.as_ref() != node.revision() || !logged.members.iter().eq(members());
            if is_news {
                self.named.lock().on_newest(version);
                *logged = Logged {
                    version,
                    revision: node.revision().cloned(),
                    members: members().cloned().collect(),
                };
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

    /// Keeps a version on disk, unless this server could not run with it. Returns whether it listens for reports where
    /// that says. It waits for the disk.
    pub fn hold(&self, next: &Configuration) -> Result<bool> {
        let (cluster, number, own) = (next.in_force(), next.revision(), self.links());
        let is_new_revision = self.logged.borrow().revision.as_ref().is_none_or(|last| last.number != number);
        ensure!(
            !is_new_revision
                || own.configuration.is_some()
                || number != own.cluster.revision
                || own.cluster.stands_for(next.applied()),
            "it runs with another cluster.toml that also says revision {number}"
        );
        let mut listens = false;
        if let Ok(entry) = cluster.server(&own.name) {
            let secrets = |cluster: &ClusterFile| (cluster.newest_generation(), cluster.secret_mark.clone());
            let needs_more = secrets(cluster) != secrets(&own.cluster);
            let needs_check = needs_more || cluster.ca != own.cluster.ca;
            if needs_more {
                self.reload()?;
            }
            let next = self.links().in_version(next)?;
            if needs_check {
                tls::check(&next)?;
            }
            // A change by the API moves no server, and must not wait for the resolver.
            listens = next.listen.reports == self.reports
                || !is_new_revision
                || is_served(&entry.reports, self.reports);
        }
        if is_new_revision {
            self.expect_moves(cluster);
        }
        self.save(next)?;
        Ok(listens)
    }

    /// It waits for the disk. A peer that is given a version which the log has not named takes it to be durable here.
    fn save(&self, configuration: &Configuration) -> Result<()> {
        self.saver.on_disk().hold(configuration)?;
        self.keep_at_hand(configuration);
        Ok(())
    }

    fn keep_at_hand(&self, configuration: &Configuration) {
        let (running, mut at_hand) = (self.config().topology.version(), self.at_hand.lock());
        at_hand.retain(|held| {
            held.version() + PAST_VERSIONS > running && held.digest() != configuration.digest()
        });
        at_hand.push(configuration.clone());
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
        let running = match &config.configuration {
            Some(running) if config.cluster.server(&config.name).is_err() => renewed.as_guest_of(running)?,
            Some(running) => on_sockets_of(&renewed, renewed.in_version(running)?),
            None => renewed.clone(),
        };
        for (watched, renewed) in [(&self.links, renewed), (&self.config, running)] {
            watched.send_modify(|own| *own = ServerConfig { peers: own.peers.clone(), ..renewed }.into());
        }
        Ok(())
    }

    pub fn held(&self, digest: &Digest) -> Option<Configuration> {
        self.at_hand.lock().iter().find(|held| held.digest() == *digest).cloned()
    }

    /// The version that this server runs, if any, and then the later ones that it holds.
    pub fn present_versions(&self) -> Vec<Configuration> {
        let (config, at_hand) = (self.config(), self.at_hand.lock());
        let later = at_hand.iter().filter(|held| held.version() > config.topology.version());
        config.configuration.iter().chain(later).cloned().collect()
    }

    /// What a parcel for this server may leave out.
    pub fn inventory(&self) -> Inventory {
        Inventory::of(self.present_versions().iter().flat_map(Configuration::blobs))
    }

    /// For a whole version with a million prefixes, this takes a second.
    pub fn open_parcel(&self, parcel: Parcel) -> Result<Configuration> {
        parcel.open(&self.present_versions())
    }
}

#[test]
fn a_name_for_the_bound_address_needs_no_restart_and_any_other_port_or_address_does() {
    let is_served = |wanted: &str, bound: &str| is_served(&wanted.parse().unwrap(), bound.parse().unwrap());
    assert!(is_served("192.0.2.1:7400", "192.0.2.1:7400") && is_served("192.0.2.1:7400", "0.0.0.0:7400"));
    assert!(!is_served("192.0.2.1:7500", "0.0.0.0:7400") && !is_served("192.0.2.2:7400", "192.0.2.1:7400"));
    assert!(is_served("localhost:7400", "127.0.0.1:7400") && !is_served("localhost:7400", "127.0.0.2:7400"));
    assert!(!is_served("fw1.invalid:7400", "192.0.2.1:7400"));
}
