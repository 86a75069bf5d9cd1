//! Keeps a server on the version of the configuration that the log names.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use floodwatch_config::{Configuration, ServerConfig};
use floodwatch_model::names::{ServerName, list};
use floodwatch_model::time::UnixMs;
use floodwatch_node::Node;
use floodwatch_record::Revision;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::{error, info, warn};

use super::{Revisions, is_newcomer, on_sockets_of};
use crate::driver::NodeHandle;
use crate::ingest::Ingest;
use crate::metrics::Metrics;
use crate::peers::{Logged, Peers};

pub const RETRY: Duration = Duration::from_millis(250);

pub struct Follower {
    pub revisions: Arc<Revisions>,
    pub peers: Peers,
    pub node: NodeHandle,
    pub ingest: Arc<Ingest>,
    pub metrics: Arc<Metrics>,
}

/// What a version says of this server.
#[derive(Clone, Copy, PartialEq)]
enum Place {
    Listed,
    /// The server was started with other addresses, which it keeps until they are applied.
    Moved,
    /// The server was started for a later revision, which has not been applied yet.
    Guest,
}

impl Follower {
    pub async fn run(self) -> ! {
        let (mut logged, mut configs) = (self.revisions.logged(), self.revisions.watch());
        let (mut taken, mut noted, mut checked) = (None, None, None);
        loop {
            let Logged { revision, members, .. } = logged.borrow_and_update().clone();
            configs.mark_unchanged();
            let number = revision.as_ref().map(|revision| revision.number);
            let is_news = checked.replace((number, members.clone())) != checked;
            if is_news {
                number.inspect(|number| info!("the ledger names revision {number}"));
                self.warn_of_other_members(number, &members);
            }
            // What waits for a peer gives way to the next revision. What changes this server does not.
            let obtain = async {
                if revision.is_none() {
                    self.propose_own(&members).await;
                }
                let revision = revision.filter(|revision| taken != Some(revision.digest))?;
                Some(self.obtain(&revision, &members).await)
            };
            let mut next = logged.clone();
            let obtained = tokio::select! {
                obtained = obtain => obtained,
                _ = next.wait_for(|now| match &now.revision {
                    Some(last) => Some(last.number) != number,
                    None => now.members != members,
                }) => continue,
            };
            if let Some(configuration) = obtained {
                match self.adopt(&configuration, is_news).await {
                    Ok(()) => taken = Some(configuration.digest()),
                    Err(error) => {
                        error!("this server cannot run with revision {}: {error:#}", configuration.revision())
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

    fn warn_of_other_members(&self, logged_revision: Option<u64>, members: &BTreeSet<ServerName>) {
        let own = self.revisions.links();
        let is_unlogged = logged_revision < Some(own.cluster.revision);
        if is_unlogged && !members.is_empty() && *members != own.topology.members().cloned().collect() {
            warn!(
                "cluster.toml names other members than the ledger's, {}: run `floodwatch apply`",
                list(members)
            );
        }
    }

    /// It returns once a version of that revision is in hand, and is what this server should run.
    async fn obtain(&self, revision: &Revision, members: &BTreeSet<ServerName>) -> Configuration {
        let (number, revisions) = (revision.number, &self.revisions);
        // An old disk names an old version, whose servers may all be gone. Only a quorum's word takes a server back.
        let is_a_step_back = || {
            number < revisions.links().cluster.revision
                || revisions.logged.borrow().version < revisions.config().topology.version()
        };
        let is_last = move |node: &mut Node, now| {
            node.is_confirmed(now) && node.revision().is_some_and(|last| last.number == number)
        };
        while is_a_step_back() && self.node.call(is_last).await != Some(true) {
            sleep(RETRY / 10).await;
        }
        self.replace_if_outrun(revision, members).await;
        self.fetch().await
    }

    /// With `is_news` it says in the log how the version differs from the server's file.
    async fn adopt(&self, configuration: &Configuration, is_news: bool) -> Result<()> {
        let (old, linked_by) = (self.revisions.config(), self.revisions.links().cluster.revision);
        let (revisions, next, number) =
            (self.revisions.clone(), configuration.clone(), configuration.revision());
        if configuration.in_force().tokens != old.cluster.tokens {
            revisions.saver.note_tokens_revision(number.max(revisions.saver.tokens_revision()));
        }
        let (config, place) =
            spawn_blocking(move || revisions.run_with(&next)).await.expect("a panic aborts")?;
        if place != Place::Listed && is_news {
            info!(
                "this server is new or has moved since revision {number}, so it keeps its addresses until `apply`"
            );
        } else if place == Place::Listed && number < linked_by {
            warn!("cluster.toml says revision {linked_by}, which has not been applied");
        }
        if old.listen != config.listen {
            warn!("revision {number} gives this server other addresses: restart it to listen on them");
        }
        let last = old.configuration.as_ref();
        let is_running = last.map(Configuration::digest) == Some(configuration.digest());
        let since = if is_running { None } else { self.hand_over(&old, config).await }.unwrap_or_default();
        if last.map(Configuration::revision) != Some(number) {
            info!("revision {number} is in force");
        }
        match place {
            Place::Listed => self.ingest.offer_revision(),
            // Senders that were given the new addresses must not be sent back to the old.
            Place::Moved => {}
            Place::Guest => return Ok(()),
        }
        self.revisions.saver.save(configuration.clone(), Some(since));
        Ok(())
    }

    /// Returns when that came into force.
    async fn hand_over(&self, old: &ServerConfig, config: Arc<ServerConfig>) -> Option<UnixMs> {
        let (ingest, age) = (self.ingest.clone(), self.node.call(Node::revised_ago).await.flatten());
        let next = config.clone();
        let reconfigure = move || {
            ingest.reconfigure(&next, age);
            Arc::new(next.topology.clone())
        };
        let topology = spawn_blocking(reconfigure).await.expect("a panic aborts");
        let since = self.node.call(|node, now| node.set_topology(now, topology)).await;
        self.metrics.set_configuration(config.configuration.as_ref());
        if old.topology.cells() != config.topology.cells() {
            self.metrics.forget_cells();
        }
        since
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

impl Revisions {
    fn run_with(&self, next: &Configuration) -> Result<(Arc<ServerConfig>, Place)> {
        let _changing = self.changing.lock();
        let links = self.links();
        let keeps_file = next.revision() <= links.cluster.revision && is_newcomer(&links, next.in_force());
        let (config, place) = match (next.in_force().server(&links.name).is_ok(), keeps_file) {
            (true, false) => (links.in_version(next)?, Place::Listed),
            (true, true) => (on_sockets_of(&links, links.in_version(next)?), Place::Moved),
            (false, true) => (links.as_guest_of(next)?, Place::Guest),
            (false, false) => bail!("it is not listed there, and stops once it has handed over"),
        };
        let config = Arc::new(config);
        // The API changes nothing that the links between servers depend on.
        let is_linked = links.configuration.as_ref().is_some_and(|linked| linked.applied() == next.applied());
        if place == Place::Listed && !is_linked {
            self.links.send_replace(config.clone());
        }
        self.keep_at_hand(next);
        self.config.send_replace(config.clone());
        Ok((config, place))
    }
}
