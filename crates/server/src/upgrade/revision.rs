//! Takes over a revision that 0.4.0 recorded without a date. Only an upgrade from that release comes here.

use std::collections::BTreeSet;
use std::future::ready;

use floodwatch_config::Address;
use floodwatch_ledger::Stored;
use floodwatch_model::names::ServerName;
use floodwatch_record::Revision;
use floodwatch_store::{Founding, Store};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use crate::peers::{Errand, Outcome};
use crate::revisions::{Follower, PATIENCE, RETRY, may_propose};

impl Follower {
    /// Returns once the log's revision is the one to run.
    pub async fn replace_if_outrun(&self, logged: &Revision, members: &BTreeSet<ServerName>) {
        while self.is_outrun(logged, members).await {
            _ = timeout(PATIENCE, self.propose_own(members)).await;
            sleep(RETRY).await;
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
    pub async fn date(&self, members: &BTreeSet<ServerName>) -> ! {
        let own = self.revisions.config();
        while members.contains(&own.name)
            && let Some(Some(revision)) = self.node.call(|node, _| node.undated_revision().cloned()).await
            && revision.number == own.cluster.revision
        {
            if self.do_most_run(revision.number, members).await {
                self.node.call(move |node, _| node.propose_version(revision.into())).await;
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
}

/// Whether the revision in force on this disk has a date. If not, a later file may have been in force in its place.
pub fn is_dated(store: &Store, stored: &Stored) -> bool {
    Founding::on_what_is_left(store, stored).is_ok_and(|history| history.state().revised().is_some())
}
