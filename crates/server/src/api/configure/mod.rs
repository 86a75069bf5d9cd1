//! Makes the next version of the configuration, for `apply` and for the API's own changes alike.
//!
//! A server drafts the version from the one in force, has a majority hold it, and proposes it under the next number.
//! The log takes one version for each number. So of two servers that draft at once, one loses, and drafts again from
//! the winner's version: no change undoes another. Nothing changes until the log names the version, and from then on
//! the servers finish by themselves, so a request that is cut off at any point can be sent again, to any server.
//!
//! A request's base is checked against the very version that its draft follows, and each version says which rows it has
//! written. So a request that comes late, however it was held up, undoes nothing that its client did not know of.

mod draft;
mod expected;
mod from_hubs;
mod hand_out;
mod request;
mod succession;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_config::ServerConfig;
use floodwatch_model::base::Base;
use floodwatch_node::REVISION_GRACE;
use futures_util::future::join_all;
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};
use utoipa::IntoParams;

pub use self::draft::Done;
use self::draft::{Draft, Proposal, Surroundings};
pub use self::from_hubs::{ForwardedRows, HubStamp};
pub use self::request::{Request, Wish};
pub use self::succession::{Export, WholeFile};
use super::Api;
use super::base::Present;
use super::error::{Answer, Refusal};
use crate::peers::Errand;
use crate::revisions::Fate;

/// For each step: reaching the servers, logging the version, and changing the members. Tables that are on their way
/// take as long as their link needs.
pub const PATIENCE: Duration = Duration::from_secs(15);
/// Bounds the entry in the log, which names each request.
const MOST_IN_A_VERSION: usize = 16;
/// How long a server waits for its peers to hear that they should yield.
const YIELD_WAIT: Duration = Duration::from_millis(250);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Options {
    /// The `base` of a list or of an earlier answer. It may be left out of a dry run.
    #[param(value_type = Option<String>)]
    pub base: Option<Base>,
    /// Only check the request, and say what would change.
    #[serde(default)]
    pub dry_run: bool,
    /// A dry run that also needs the new and moved servers to be running.
    #[serde(default)]
    pub rehearse: bool,
    /// Make the change only if this version of the configuration is in force.
    pub if_version: Option<u64>,
}

/// The requests that wait at this server. Those that came while it made one version go into the next together, so
/// slow links between the servers cost each change time, but hardly limit their rate.
#[derive(Default)]
pub struct Queue {
    waiting: Mutex<VecDeque<Waiting>>,
    turn: tokio::sync::Mutex<()>,
}

struct Waiting {
    request: Request,
    reply: oneshot::Sender<Answer<Done>>,
}

impl Queue {
    /// A whole file goes alone, since some of its steps may not be skipped. So does a request with a condition.
    fn next_batch(&self) -> Vec<Waiting> {
        let mut waiting = self.waiting.lock();
        waiting.retain(|it| !it.reply.is_closed());
        let may_share = |it: &Request| matches!(it.wish, Wish::Edit { .. }) && it.if_version.is_none();
        let edits = waiting.iter().take_while(|it| may_share(&it.request)).count();
        let count = edits.clamp(1, MOST_IN_A_VERSION).min(waiting.len());
        waiting.drain(..count).collect()
    }
}

/// A dry run that also fails if a server which the version needs does not take it. The log names nothing.
pub async fn rehearse(api: &Api, request: Request) -> Answer<Done> {
    let Draft { mut outcomes, proposal } = draft(api, [request].into(), true).await?;
    if let Some(Proposal { handout, .. }) = proposal.filter(|it| it.handout.needs_more_than_a_quorum()) {
        handout.carry_out(api).await?;
    }
    outcomes.remove(0)
}

/// Unless it is a dry run, it succeeds once the change is durable.
pub async fn submit(api: &Arc<Api>, request: Request, dry_run: bool) -> Answer<Done> {
    if dry_run {
        return draft(api, [request].into(), true).await?.outcomes.remove(0);
    }
    let ((reply, outcome), own) = (oneshot::channel(), api.clone());
    api.changes.waiting.lock().push_back(Waiting { request, reply });
    // In a task of its own, so that a client which hangs up cuts off nobody else's request.
    tokio::spawn(async move {
        let _turn = own.changes.turn.lock().await;
        own.revisions.yields.until_own_turn().await;
        let batch = own.changes.next_batch().into_iter();
        let (requests, replies): (Vec<_>, Vec<_>) = batch.map(|it| (it.request, it.reply)).unzip();
        if !requests.is_empty() {
            let outcomes =
                commit(&own, requests.into()).await.unwrap_or_else(|why| vec![Err(why); replies.len()]);
            for (reply, outcome) in replies.into_iter().zip(outcomes) {
                _ = reply.send(outcome);
            }
        }
    });
    outcome.await.map_err(|_| Refusal::unavailable("this server is stopping"))?
}

/// A large change takes long to draft and hand out, so it would lose to small ones for ever. After a loss this server
/// therefore asks the others to begin nothing new.
async fn commit(api: &Api, requests: Arc<[Request]>) -> Answer<Vec<Answer<Done>>> {
    let mut first_loss = None;
    let outcomes = loop {
        let began = Instant::now();
        if let Some(outcomes) = attempt(api, requests.clone()).await.transpose() {
            break outcomes;
        }
        if first_loss.get_or_insert_with(Instant::now).elapsed() > PATIENCE {
            break Err(Refusal::unavailable("other changes kept coming first, so this one was not made"));
        }
        ask_to_yield(api, PATIENCE.min(2 * began.elapsed() + YIELD_WAIT)).await;
    };
    if first_loss.is_some() {
        ask_to_yield(api, Duration::ZERO).await;
    }
    outcomes
}

async fn ask_to_yield(api: &Api, time: Duration) {
    let (peers, errand) = (api.peers.addresses(), Errand::Yield(api.revisions.config().name.clone(), time));
    let asked = peers.iter().map(|(peer, address)| api.peers.ask(peer, address, &errand));
    _ = timeout(YIELD_WAIT, join_all(asked)).await;
}

/// None if another server's version took the number.
async fn attempt(api: &Api, requests: Arc<[Request]>) -> Answer<Option<Vec<Answer<Done>>>> {
    let Draft { outcomes, proposal } = draft(api, requests, false).await?;
    let Some(Proposal { entry, handout }) = proposal else { return Ok(Some(outcomes)) };
    let (number, digest, mut logged) = (entry.number, entry.revision.digest, api.revisions.logged());
    let propose = async {
        handout.carry_out(api).await?;
        api.call(move |node, _| node.propose_version(entry)).await?;
        tokio::time::sleep(PATIENCE).await;
        Err(Refusal::unavailable("the ledger has not yet recorded the change, and still may"))
    };
    tokio::select! {
        failed = propose => failed,
        true = async { logged.wait_for(|now| now.version >= number).await.is_ok() } => {
            match api.revisions.named.lock().fate_of(number, &digest) {
                Fate::Won => Ok(Some(outcomes.clone())),
                Fate::Lost => Ok(None),
                Fate::Unknown => Err(Refusal::unavailable("this server fell behind, and the change may have been made")),
            }
        }
    }
}

async fn draft(api: &Api, requests: Arc<[Request]>, is_dry_run: bool) -> Answer<Draft> {
    let has_edits = requests.iter().any(|request| !matches!(request.wish, Wish::File(_)));
    if has_edits {
        api.config_from(1).await?;
    }
    let own = api.config_in_force().await?;
    let (logged, linked_by) =
        (api.revisions.logged().borrow().clone(), api.revisions.links().cluster.revision);
    if has_edits && api.call(|node, _| node.undated_revision().is_some()).await? {
        return Err(Refusal::unavailable("the members have yet to agree on their first cluster.toml"));
    }
    let (now, present, in_maintenance, is_revision_recovered) = api
        .call(|node, now| {
            let now = node.time(now).best;
            (now, Present::of(node), node.maintenance().out(now).collect(), node.is_revision_recovered())
        })
        .await?;
    let present = present?.in_version(own.topology.version());
    let draft = move || {
        let around = Surroundings {
            members: &logged.members,
            linked_by,
            present,
            now,
            in_maintenance,
            is_revision_recovered,
            is_dry_run,
        };
        Draft::new(&own, &around, &requests)
    };
    spawn_blocking(draft).await.expect("a panic aborts")
}

impl Api {
    /// Never behind a change that any server has confirmed before the call.
    pub(super) async fn config_in_force(&self) -> Answer<Arc<ServerConfig>> {
        let confirmed = self.confirmed_read().await?.config_version();
        let logged = self.revisions.logged().borrow().version;
        self.config_from(confirmed.max(logged)).await
    }

    /// Waits until this server runs that version, or a later one.
    pub(super) async fn config_from(&self, version: u64) -> Answer<Arc<ServerConfig>> {
        let mut configs = self.revisions.watch();
        match timeout(REVISION_GRACE, configs.wait_for(|own| own.topology.version() >= version)).await {
            Ok(Ok(config)) => Ok(config.clone()),
            _ => Err(Refusal::unavailable("this server is still taking the last revision: ask another")),
        }
    }
}
