//! The configuration in force.
//!
//! The log names a revision by its hash, once a majority of the members hold it. Each server then takes it from
//! its own disk or from a peer, and starts from it in future, unless its `cluster.toml` has a higher number.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use floodwatch_config::{Address, ClusterFile, ServerConfig, parse_toml};
use floodwatch_model::names::{ServerName, list};
use floodwatch_record::Revision;
use floodwatch_store::{RevisionFile, Store, digest_of};
use futures_util::future::select_ok;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tracing::{error, info, warn};

use crate::peers::{Applied, Errand, Logged, Outcome, Peers};
use crate::tls;

const RETRY: Duration = Duration::from_millis(250);

fn decode(revision: &[u8]) -> Result<(ClusterFile, BTreeMap<ServerName, String>)> {
    let RevisionFile { cluster, leaving } =
        RevisionFile::decode(revision).context("this is not a revision")?;
    Ok((parse_toml(&cluster)?, leaving))
}

/// What a server with this file runs with, once the log has put `revision` in force.
fn configure(own: &ServerConfig, revision: &[u8]) -> Result<ServerConfig> {
    let (cluster, leaving) = decode(revision)?;
    let mut config = own.with_cluster(cluster)?;
    for (name, address) in leaving {
        let address = own.file.peers.get(&name).cloned().or_else(|| address.parse().ok());
        config.peers.extend(address.map(|address| (name, address)));
    }
    Ok(config)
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
    logged: watch::Sender<Logged>,
    applied: Arc<Applied>,
}

impl Revisions {
    pub fn open(from_files: ServerConfig, store: Store) -> Result<Self> {
        let in_force = || {
            let Some(revision) = store.revision_in_force() else { return Ok(None) };
            let is_current = decode(&revision)?.0.revision >= from_files.cluster.revision;
            is_current.then(|| configure(&from_files, &revision)).transpose()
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
        let ((cluster, _), own) = (decode(revision)?, self.config());
        let number = cluster.revision;
        ensure!(
            number != own.cluster.revision || cluster == own.cluster,
            "it runs with another cluster.toml that also says revision {number}"
        );
        if cluster.server(&own.name).is_ok() {
            let needs_more = cluster.newest_generation() != own.cluster.newest_generation();
            let needs_check = needs_more || cluster.ca != own.cluster.ca;
            if needs_more {
                self.reload()?;
            }
            let next = self.config().with_cluster(cluster)?;
            if needs_check {
                tls::check(&next)?;
            }
        }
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

    /// It waits for the disk.
    pub fn held(&self, number: u64, digest: &[u8; 32]) -> Option<Bytes> {
        self.store.revision(number, digest).map(Bytes::from)
    }

    /// Puts each revision that the log names in force. `take` hands it to the rest of the server.
    pub async fn follow(self: Arc<Self>, peers: Peers, take: impl AsyncFn(Arc<ServerConfig>)) -> ! {
        let (mut logged, mut taken, mut noted, mut has_warned) = (self.logged(), None, None, false);
        loop {
            let (revision, members) = logged.borrow_and_update().clone();
            let own = self.config();
            let is_unlogged = revision.as_ref().is_none_or(|last| last.number < own.cluster.revision);
            if is_unlogged && !members.is_empty() && members != own.topology.members().cloned().collect() {
                warn!(
                    "cluster.toml names other members than the ledger's, {}: run `floodwatch apply`",
                    list(&members)
                );
            }
            let number = revision.as_ref().map(|revision| revision.number);
            if let Some(revision) = revision.filter(|revision| taken != Some(revision.digest)) {
                let Some(bytes) = self.fetch(&peers, &revision).await else {
                    if !std::mem::replace(&mut has_warned, true) {
                        warn!("no server in reach holds revision {}: still asking", revision.number);
                    }
                    _ = timeout(RETRY, logged.changed()).await;
                    continue;
                };
                (taken, has_warned) = (Some(revision.digest), false);
                self.adopt(revision, bytes, &take).await;
            }
            self.forget_those_that_left(&members);
            let (config, applied) = (self.config(), self.applied());
            let have_all_left = members.iter().all(|member| config.cluster.server(member).is_ok());
            if number == Some(config.cluster.revision) && number > noted && have_all_left {
                noted = number;
                if let Ok(Err(error)) = spawn_blocking(move || applied.note(&config)).await {
                    warn!(
                        "cannot note the revision beside this server's file, so keep its cluster.toml current: {error}"
                    );
                }
            }
            _ = logged.changed().await;
        }
    }

    async fn fetch(
        self: &Arc<Self>,
        peers: &Peers,
        &Revision { number, digest, .. }: &Revision,
    ) -> Option<Bytes> {
        let own = self.clone();
        if let Ok(Some(held)) = spawn_blocking(move || own.held(number, &digest)).await {
            return Some(held);
        }
        let ask = async |(peer, address): (ServerName, Address)| match peers
            .ask(&peer, &address, &Errand::FetchRevision { number, digest })
            .await?
        {
            Outcome::Revision(bytes) if digest_of(&bytes) == digest => Ok(bytes),
            _ => bail!("it sent another revision"),
        };
        let asked: Vec<_> = peers.addresses().into_iter().map(|peer| Box::pin(ask(peer))).collect();
        if asked.is_empty() { None } else { select_ok(asked).await.ok().map(|(bytes, _)| bytes) }
    }

    async fn adopt(
        self: &Arc<Self>,
        revision: Revision,
        bytes: Bytes,
        take: impl AsyncFn(Arc<ServerConfig>),
    ) {
        let (Revision { number, digest, .. }, own, held) = (revision, self.config(), bytes.clone());
        if number < own.cluster.revision {
            return;
        }
        let this = self.clone();
        let change = move || {
            let _changing = this.changing.lock();
            let config = Arc::new(configure(&this.config(), &held)?);
            anyhow::Ok((this.config.send_replace(config.clone()), config))
        };
        let (old, config) = match spawn_blocking(change).await.expect("a panic aborts") {
            Ok(both) => both,
            Err(error) => return error!("this server cannot run with revision {number}: {error:#}"),
        };
        if old.listen != config.listen {
            warn!("revision {number} gives this server other addresses: restart it to listen on them");
        }
        if old.cluster != config.cluster {
            take(config).await;
            info!("revision {number} is in force");
        }
        // A full or slow disk must not hold it up. Without the file, the next start fetches it again.
        let store = self.store.clone();
        let save =
            move || store.hold_revision(number, &bytes).and_then(|()| store.put_in_force(number, &digest));
        if let Ok(Err(error)) = spawn_blocking(save).await {
            warn!("cannot save revision {number}: {error}");
        }
    }

    fn forget_those_that_left(&self, members: &BTreeSet<ServerName>) {
        self.config.send_if_modified(|config| {
            let has_left =
                |peer: &ServerName| !members.contains(peer) && config.cluster.server(peer).is_err();
            let left: Vec<_> = config.peers.keys().filter(|peer| has_left(peer)).cloned().collect();
            let is_news = !left.is_empty() && !members.is_empty();
            if is_news {
                Arc::make_mut(config).peers.retain(|peer, _| !left.contains(peer));
            }
            is_news
        });
    }
}
