//! Has enough servers hold a version before the log names it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use floodwatch_config::{Address, ClusterFile, Configuration, Inventory, Parcel, ServerConfig};
use floodwatch_model::names::{ServerName, list};
use floodwatch_store::StoreError;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::PATIENCE;
use super::succession::conflict;
use crate::api::Api;
use crate::api::error::{Answer, Refusal};
use crate::peers::{Errand, Outcome};

const RETRY: Duration = Duration::from_millis(250);

pub struct Handout {
    me: ServerName,
    next: Configuration,
    /// What a server that has the version in force lacks.
    difference: Parcel,
    is_new_revision: bool,
    /// The present members, and those that the version wants. A majority of each must hold it.
    members: [BTreeSet<ServerName>; 2],
    /// Every other server of either version, as this one will reach it.
    servers: BTreeMap<ServerName, Address>,
    /// Those that must hold it: they are new, have moved, are to become members, or get new credentials.
    newcomers: BTreeSet<ServerName>,
    /// Members that stay at another address. Nothing in the log would show that they cannot vote from there.
    moved: BTreeSet<ServerName>,
    /// For each cell that loses a judge, those that it keeps. One must listen, to tell its collectors.
    guides: BTreeSet<BTreeSet<ServerName>>,
}

impl Handout {
    /// `own` is of the version in force, and `linked_by` the revision by which this server meets its peers.
    pub fn plan(
        own: &ServerConfig,
        next: Configuration,
        members: [BTreeSet<ServerName>; 2],
        linked_by: u64,
    ) -> Result<Self> {
        let (old, cluster, [present, wanted]) = (&own.cluster, next.in_force(), &members);
        let has_moved = |name: &ServerName| {
            old.server(name).ok().zip(cluster.server(name).ok()).is_some_and(|(a, b)| a.peer != b.peer)
        };
        let guides = guides(own, cluster, |judge| linked_by > old.revision && has_moved(judge))?;
        let moved = wanted.intersection(present).filter(|name| has_moved(name)).cloned().collect();
        let (is_new_revision, mut servers) = (cluster.revision > old.revision, own.peers.clone());
        let mut newcomers = if is_new_revision { wanted - present } else { BTreeSet::new() };
        // A server that missed new secrets or authorities could not come back by itself.
        let needs_all = cluster.newest_generation() != old.newest_generation() || cluster.ca != old.ca;
        for server in &cluster.servers {
            let address = own.file.peers.get(&server.name).unwrap_or(&server.peer);
            servers.insert(server.name.clone(), address.clone());
            if needs_all || !old.server(&server.name).is_ok_and(|old| old.peer == server.peer) {
                newcomers.insert(server.name.clone());
            }
        }
        servers.remove(&own.name);
        let known = Inventory::of(own.configuration.iter().flat_map(Configuration::blobs));
        let (me, difference) = (own.name.clone(), next.parcel().without(&known));
        Ok(Self { me, next, difference, is_new_revision, members, servers, newcomers, moved, guides })
    }

    /// Whether it needs some servers in particular, which an operator must have started.
    pub(super) fn needs_more_than_a_quorum(&self) -> bool {
        !self.newcomers.is_empty() || !self.guides.is_empty()
    }

    pub(super) async fn carry_out(&self, api: &Api) -> Answer<()> {
        let ([present, wanted], old) = (&self.members, api.revisions.config());
        if self.next.in_force().server(&self.me).is_err()
            && self.newcomers.iter().any(|name| old.cluster.server(name).is_err())
            && !present.is_disjoint(wanted)
        {
            return Err(Refusal::unavailable(
                "the new servers do not know this one: ask a server that stays",
            ));
        }
        let listens = self.hold_here(api).await?;
        // Servers that a new revision needs are the operator's to start. Any other change only lacks its quorum.
        let refusal = if self.is_new_revision { conflict } else { Refusal::unavailable };
        self.hand_out(api, listens).await.map_err(refusal)
    }

    /// A failing disk is no fault of the version's, so another member may make it.
    async fn hold_here(&self, api: &Api) -> Answer<bool> {
        let (revisions, next, me) = (api.revisions.clone(), self.next.clone(), &self.me);
        let held = timeout(PATIENCE, spawn_blocking(move || revisions.hold(&next))).await;
        let held = held.map_err(|_| Refusal::unavailable("this server's disk is too slow"))?;
        held.expect("a panic aborts").map_err(|error| match error.is::<StoreError>() {
            true => Refusal::unavailable(format!("{me}: {error:#}")),
            false => conflict(format!("{me}: {error:#}")),
        })
    }

    /// Returns whether the peer listens for reports where the version says.
    async fn hold_at(&self, api: &Api, peer: &ServerName) -> Result<bool> {
        let insist = async |errand: &Errand| {
            let give_up = Instant::now() + PATIENCE;
            loop {
                match api.peers.ask(peer, &self.servers[peer], errand).await {
                    Err(_) if Instant::now() < give_up => sleep(RETRY).await,
                    answer => return answer,
                }
            }
        };
        let mut outcome = insist(&Errand::HoldVersion(self.difference.clone())).await?;
        if let Outcome::Lacking(known) = &outcome {
            // The others have usually made a majority by then, and this peer fetches the version by itself.
            sleep(RETRY).await;
            outcome = insist(&Errand::HoldVersion(self.next.parcel().without(known))).await?;
        }
        let Outcome::Held(listens) = outcome else { bail!("it is catching up") };
        if self.moved.contains(peer) {
            insist(&Errand::CheckReady).await?;
        }
        Ok(listens)
    }

    /// Has a majority of the old members and of the new hold the version, and every newcomer. A newcomer that
    /// does not answer is most likely a wrong address, and would leave the cluster with less room for a failure.
    async fn hand_out(&self, api: &Api, listens: bool) -> Result<()> {
        let began = Instant::now();
        let ask = async |peer: ServerName| (self.hold_at(api, &peer).await, peer);
        let mut asked: FuturesUnordered<_> = self.servers.keys().cloned().map(ask).collect();
        let (mut holders, mut troubles) = (BTreeSet::from([self.me.clone()]), BTreeMap::new());
        let mut listeners = BTreeSet::from_iter(listens.then(|| self.me.clone()));
        loop {
            let mut needed = &self.newcomers - &holders;
            for members in &self.members {
                if 2 * (members & &holders).len() <= members.len() {
                    needed.extend(members - &holders);
                }
            }
            needed.extend(self.guides.iter().filter(|kept| kept.is_disjoint(&listeners)).flatten().cloned());
            let Some(first) = needed.first() else { break };
            match asked.next().await {
                Some((Ok(listens), peer)) => {
                    listeners.extend(listens.then(|| peer.clone()));
                    holders.insert(peer);
                }
                Some((Err(error), peer)) => _ = troubles.insert(peer, format!("{error:#}")),
                None if holders.contains(first) => bail!(
                    "nothing was changed: {first} does not listen at its address for reports yet. Restart it, and apply again"
                ),
                None => bail!(
                    "nothing was changed, for want of {}: start them before you apply. {first}: {}",
                    list(&needed),
                    troubles.get(first).map_or("it does not answer", String::as_str)
                ),
            }
        }
        // A server that lacked a large version would read unknown while it fetched that. So the rest get as long again.
        if began.elapsed() > RETRY {
            _ = timeout(PATIENCE.min(began.elapsed()), asked.count()).await;
        }
        Ok(())
    }
}

/// Senders learn of a revision from the judges that they have. Where all of those `have_gone` already, a refusal
/// would save nothing.
fn guides(
    old: &ServerConfig,
    cluster: &ClusterFile,
    have_gone: impl Fn(&ServerName) -> bool,
) -> Result<BTreeSet<BTreeSet<ServerName>>> {
    let stays = |judge: &&ServerName| {
        let address = |cluster: &ClusterFile| cluster.server(judge).ok().map(|server| server.reports.clone());
        address(cluster) == address(&old.cluster)
    };
    let mut guides = BTreeSet::new();
    for cell in old.topology.cells().iter().filter(|cell| !cell.judges.iter().all(&have_gone)) {
        let kept: BTreeSet<_> = cell.judges.iter().filter(stays).cloned().collect();
        ensure!(
            !kept.is_empty(),
            "the collectors of cell {} would have no server left to learn this from: keep one of {} at its \
             address, apply, and then remove it",
            cell.name,
            list(&cell.judges)
        );
        guides.extend((kept.len() < cell.judges.len()).then_some(kept));
    }
    Ok(guides)
}
