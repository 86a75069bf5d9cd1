//! Gives a log its first version, if the founders were given all of `cluster.toml`.

use std::collections::BTreeSet;
use std::time::Duration;

use floodwatch_config::{Configuration, ServerConfig};
use floodwatch_model::names::ServerName;
use floodwatch_record::Revision;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::follow::{Follower, RETRY};

pub const PATIENCE: Duration = Duration::from_secs(15);

impl Follower {
    /// The first version is the file that a majority of the members start with.
    pub async fn propose_own(&self, members: &BTreeSet<ServerName>) {
        let (own, revisions) = (self.revisions.links(), self.revisions.clone());
        if !may_propose(&own, members) {
            return;
        }
        let number = own.cluster.revision;
        let hold = move || {
            let first = Configuration::of_file(number, own.cluster.clone())?;
            revisions.save(&first).map(|()| first.digest())
        };
        let digest = loop {
            match spawn_blocking(hold.clone()).await.expect("a panic aborts") {
                Ok(digest) => break digest,
                Err(error) => warn!("cannot save revision {number}: {error:#}"),
            }
            sleep(20 * RETRY).await;
        };
        let peers = self.peers.addresses().into_iter().filter(|(peer, _)| members.contains(peer));
        let turns = Semaphore::new(members.len());
        let holders: FuturesUnordered<_> =
            peers.map(|peer| self.fetch_from(peer, || Some(digest), &turns)).collect();
        let mut holders = std::pin::pin!(holders.take(members.len() / 2).count());
        let count = loop {
            match timeout(PATIENCE, &mut holders).await {
                Ok(count) => break count,
                Err(_) => {
                    warn!("no majority of the members has this server's cluster.toml: run `floodwatch apply`")
                }
            }
        };
        if count == members.len() / 2 {
            let revision = Revision { number, digest, members: members.clone() };
            self.node.call(move |node, _| node.propose_version(revision.into())).await;
        }
    }
}

/// No file changes the members. Servers that have only seeds wait for `apply`.
pub fn may_propose(own: &ServerConfig, members: &BTreeSet<ServerName>) -> bool {
    !own.cluster.is_seeds()
        && members.contains(&own.name)
        && *members == own.topology.members().cloned().collect()
}
