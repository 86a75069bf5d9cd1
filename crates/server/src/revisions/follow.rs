//! Keeps a server on the revision that the log names, and gives a log that names none its first.

use std::collections::BTreeSet;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use floodwatch_config::{Address, ServerConfig};
use floodwatch_model::names::{ServerName, list};
use floodwatch_node::Node;
use floodwatch_record::Revision;
use floodwatch_store::{RevisionFile, digest_of};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tracing::{error, info, warn};

use super::{Parsed, Revisions, is_newcomer, on_sockets_of};
use crate::driver::NodeHandle;
use crate::ingest::Ingest;
use crate::metrics::Metrics;
use crate::peers::{Errand, Outcome, Peers};

const RETRY: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(15);

pub struct Follower {
    pub revisions: Arc<Revisions>,
    pub peers: Peers,
    pub node: NodeHandle,
    pub ingest: Arc<Ingest>,
    pub metrics: Arc<Metrics>,
}

impl Follower {
    pub async fn run(self) -> ! {
        let (mut logged, mut configs) = (self.revisions.logged(), self.revisions.watch());
        let (mut taken, mut noted) = (None, None);
        loop {
            let (revision, members) = logged.borrow_and_update().clone();
            configs.mark_unchanged();
            let number = revision.as_ref().map(|revision| revision.number);
            let own = self.revisions.links();
            let is_unlogged = number < Some(own.cluster.revision);
            if is_unlogged && !members.is_empty() && members != own.topology.members().cloned().collect() {
                warn!(
                    "cluster.toml names other members than the ledger's, {}: run `floodwatch apply`",
                    list(&members)
                );
            }
            // What waits for a peer gives way to the next revision. What changes this server does not.
            let obtain = async {
                if revision.is_none() {
                    self.propose_own(&members).await;
                }
                let revision = revision.filter(|revision| taken != Some(revision.digest))?;
                Some((self.obtain(&revision, &members).await, revision))
            };
            let mut next = logged.clone();
            let obtained = tokio::select! {
                obtained = obtain => obtained,
                _ = next.wait_for(|(last, now)| match last {
                    Some(last) => Some(last.number) != number,
                    None => *now != members,
                }) => continue,
            };
            if let Some((bytes, revision)) = obtained {
                match self.adopt(&revision, bytes).await {
                    Ok(()) => taken = Some(revision.digest),
                    Err(error) => {
                        error!("this server cannot run with revision {}: {error:#}", revision.number)
                    }
                }
            }
            self.forget_those_that_left(&members);
            let (config, applied) = (self.revisions.links(), self.revisions.applied());
            let have_all_left = members.iter().all(|member| config.cluster.server(member).is_ok());
            if number == Some(config.cluster.revision) && number > noted && have_all_left {
                noted = number;
                if let Ok(Err(error)) = spawn_blocking(move || applied.note(&config)).await {
                    warn!(
                        "cannot note the revision beside this server's file, so keep its cluster.toml current: {error}"
                    );
                }
            }
            // A reload may bring the secrets that the revision needs.
            tokio::select! {
                _ = logged.changed() => {}
                _ = configs.changed() => {}
                never = self.date(&members), if taken.is_some() => never,
            }
        }
    }

    /// The first revision is the file that a majority of the members start with.
    async fn propose_own(&self, members: &BTreeSet<ServerName>) {
        let own = self.revisions.links();
        if !may_propose(&own, members) {
            return;
        }
        let (store, number) = (self.revisions.store.clone(), own.cluster.revision);
        let hold = move || {
            let file = RevisionFile { cluster: own.cluster.to_toml()?, leaving: Default::default() }.encode();
            anyhow::Ok(store.hold_revision(number, &file).map(|()| digest_of(&file))?)
        };
        let digest = loop {
            match spawn_blocking(hold.clone()).await.expect("a panic aborts") {
                Ok(digest) => break digest,
                Err(error) => warn!("cannot save revision {number}: {error:#}"),
            }
            sleep(20 * RETRY).await;
        };
        let revision = Revision { number, digest, members: members.clone() };
        let peers = self.peers.addresses().into_iter().filter(|(peer, _)| members.contains(peer));
        let holders: FuturesUnordered<_> = peers.map(|peer| self.fetch_from(peer, &revision)).collect();
        if holders.take(members.len() / 2).count().await == members.len() / 2 {
            self.node.call(move |node, _| node.propose_revision(revision)).await;
        }
    }

    /// It returns once the revision's file is in hand, and is what this server should run.
    async fn obtain(&self, revision: &Revision, members: &BTreeSet<ServerName>) -> Bytes {
        let &Revision { number, digest, .. } = revision;
        // An old disk names an old revision, whose servers may all be gone.
        let is_last = move |node: &mut Node, now| {
            node.is_confirmed(now) && node.revision().is_some_and(|last| last.number == number)
        };
        while number < self.revisions.links().cluster.revision && self.node.call(is_last).await != Some(true)
        {
            sleep(RETRY / 10).await;
        }
        while self.is_outrun(revision, members).await {
            _ = timeout(PATIENCE, self.propose_own(members)).await;
            sleep(RETRY).await;
        }
        let revisions = self.revisions.clone();
        if let Ok(Some(held)) = spawn_blocking(move || revisions.held(number, &digest)).await {
            return held;
        }
        let peers = self.peers.addresses().into_iter();
        let mut holders: FuturesUnordered<_> = peers.map(|peer| self.fetch_from(peer, revision)).collect();
        match holders.next().await {
            Some(bytes) => bytes,
            None => std::future::pending().await,
        }
    }

    /// Up to 0.4.0, which dated no revision, a later file was in force once it had been copied to the servers. To go
    /// back from one that most members run would bring back old rosters, and revoked tokens.
    async fn is_outrun(&self, logged: &Revision, members: &BTreeSet<ServerName>) -> bool {
        let own = self.revisions.links();
        logged.number < own.cluster.revision
            && may_propose(&own, members)
            && self.node.call(|node, _| node.undated_revision().is_some()).await == Some(true)
            && self.do_most_run(own.cluster.revision, members).await
    }

    /// Records an undated revision again, with a date, once most members run it. No file outruns it after that.
    async fn date(&self, members: &BTreeSet<ServerName>) -> ! {
        let own = self.revisions.config();
        while members.contains(&own.name)
            && let Some(Some(revision)) = self.node.call(|node, _| node.undated_revision().cloned()).await
            && revision.number == own.cluster.revision
        {
            if self.do_most_run(revision.number, members).await {
                self.node.call(move |node, _| node.propose_revision(revision)).await;
            }
            sleep(RETRY).await;
        }
        std::future::pending().await
    }

    /// Counting this member, which does.
    async fn do_most_run(&self, revision: u64, members: &BTreeSet<ServerName>) -> bool {
        let agrees = async |(peer, address): (ServerName, Address)| {
            let answer = timeout(PATIENCE, self.peers.ask(&peer, &address, &Errand::NameRevision)).await;
            matches!(answer, Ok(Ok(Outcome::Running(number))) if number == revision)
        };
        let peers = self.peers.addresses().into_iter().filter(|(peer, _)| members.contains(peer));
        let answers: FuturesUnordered<_> = peers.map(agrees).collect();
        answers.filter(|&agrees| ready(agrees)).take(members.len() / 2).count().await == members.len() / 2
    }

    /// It asks until the peer has it.
    async fn fetch_from(&self, (peer, address): (ServerName, Address), revision: &Revision) -> Bytes {
        let &Revision { number, digest, .. } = revision;
        loop {
            match self.peers.ask(&peer, &address, &Errand::FetchRevision { number, digest }).await {
                Ok(Outcome::Revision(bytes)) if digest_of(&bytes) == digest => return bytes,
                _ => sleep(RETRY).await,
            }
        }
    }

    async fn adopt(&self, &Revision { number, digest, .. }: &Revision, bytes: Bytes) -> Result<()> {
        let (revisions, file) = (self.revisions.clone(), bytes.clone());
        let change = move || {
            let prepared = revisions.prepared.lock().take_if(|(prepared, _)| *prepared == digest);
            let parsed = prepared.map_or_else(|| Parsed::of(&file), |(_, parsed)| Ok(parsed))?;
            let _changing = revisions.changing.lock();
            let (old, links) = (revisions.config(), revisions.links());
            let keeps_file = number <= links.cluster.revision && is_newcomer(&links, &parsed.cluster);
            let is_listed = parsed.cluster.server(&old.name).is_ok();
            let config = match (is_listed, keeps_file) {
                (true, false) => Arc::new(parsed.configure(&links)?),
                (true, true) => Arc::new(on_sockets_of(&links, parsed.configure(&links)?)),
                (false, true) => links.clone(),
                (false, false) => bail!("it is not listed there, and stops once it has handed over"),
            };
            if !keeps_file {
                revisions.links.send_replace(config.clone());
            }
            revisions.config.send_replace(config.clone());
            Ok((old, config, links.cluster.revision, is_listed, keeps_file))
        };
        let (old, config, linked_by, is_listed, keeps_file) =
            spawn_blocking(change).await.expect("a panic aborts")?;
        if keeps_file {
            info!(
                "this server is new or has moved since revision {number}, so it keeps its addresses until `apply`"
            );
        } else if number < linked_by {
            warn!("cluster.toml says revision {linked_by}, which has not been applied");
        }
        if old.listen != config.listen {
            warn!("revision {number} gives this server other addresses: restart it to listen on them");
        }
        if old.cluster != config.cluster {
            let running = config.cluster.revision;
            self.hand_over(config).await;
            info!("revision {running} is in force");
        }
        if !is_listed {
            self.node.call(|node, _| node.run_ahead()).await;
            return Ok(());
        }
        // Senders that were given the new addresses must not be sent back to the old.
        if !keeps_file {
            self.ingest.offer_revision();
        }
        // A full or slow disk must not hold it up. Without the file, the next start fetches it again.
        let store = self.revisions.store.clone();
        let save =
            move || store.hold_revision(number, &bytes).and_then(|()| store.put_in_force(number, &digest));
        if let Ok(Err(error)) = spawn_blocking(save).await {
            warn!("cannot save revision {number}: {error}");
        }
        Ok(())
    }

    async fn hand_over(&self, config: Arc<ServerConfig>) {
        let (ingest, age) = (self.ingest.clone(), self.node.call(Node::revised_ago).await.flatten());
        let reconfigure = move || {
            ingest.reconfigure(&config, age);
            Arc::new(config.topology.clone())
        };
        let topology = spawn_blocking(reconfigure).await.expect("a panic aborts");
        let number = topology.revision();
        self.node.call(|node, now| node.set_topology(now, topology)).await;
        self.metrics.revision.set(number as i64);
        self.metrics.forget_cells();
    }

    fn forget_those_that_left(&self, members: &BTreeSet<ServerName>) {
        let forget = |config: &mut Arc<ServerConfig>| {
            let has_left =
                |peer: &ServerName| !members.contains(peer) && config.cluster.server(peer).is_err();
            let left: Vec<_> = config.peers.keys().filter(|peer| has_left(peer)).cloned().collect();
            let is_news = !left.is_empty() && !members.is_empty();
            if is_news {
                Arc::make_mut(config).peers.retain(|peer, _| !left.contains(peer));
            }
            is_news
        };
        self.revisions.config.send_if_modified(forget);
        self.revisions.links.send_if_modified(forget);
    }
}

/// No file changes the members.
fn may_propose(own: &ServerConfig, members: &BTreeSet<ServerName>) -> bool {
    members.contains(&own.name) && *members == own.topology.members().cloned().collect()
}
