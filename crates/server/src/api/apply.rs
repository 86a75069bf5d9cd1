//! Puts a revision of `cluster.toml` in force.
//!
//! Nothing changes until the log names the revision, and from then on the servers finish by themselves. So a
//! request that is cut off at any point can be sent again, to any member.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use axum::body::{Body, Bytes};
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::{Extension, Json};
use floodwatch_config::{Address, ClusterFile, Role, ServerConfig, parse_toml};
use floodwatch_model::names::{ServerName, list};
use floodwatch_model::topology::Topology;
use floodwatch_record::Revision;
use floodwatch_store::{RevisionFile, StoreError, digest_of};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tracing::info;
use utoipa::{IntoParams, ToSchema};

use super::Api;
use super::access::{Permit, large_body};
use super::callers::Callers;
use super::error::{Answer, Refusal};
use crate::peers::{Errand, Outcome};

pub const PATH: &str = "/v1/admin/cluster";
/// For each of the three steps: reaching the servers, logging the file, and changing the members. A file that is on
/// its way takes as long as its link needs.
const PATIENCE: Duration = Duration::from_secs(15);
const RETRY: Duration = Duration::from_millis(250);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub struct Options {
    /// Only check the file, and say what would change.
    #[serde(default)]
    dry_run: bool,
}

#[derive(Serialize, ToSchema)]
pub struct Applied {
    revision: u64,
    members: BTreeSet<ServerName>,
    /// What differs from the revision before, for people.
    changes: Vec<String>,
}

/// Put a revision of cluster.toml in force
///
/// It succeeds once the revision is in the ledger and its members vote. It is safe to repeat.
#[utoipa::path(put, path = "/v1/admin/cluster", params(Options), security(("admin" = [])),
    request_body(content = String, content_type = "application/toml"), responses(
        (status = 200, description = "It is in force", body = Applied),
        (status = 400, description = "The file is not valid", body = Refusal),
        (status = 409, description = "It cannot follow the revision in force, or a server that it needs does not answer", body = Refusal),
        (status = 503, description = "This server is no member, or has no quorum", body = Refusal),
    ))]
pub async fn apply(
    State(api): State<Arc<Api>>,
    options: Result<Query<Options>, QueryRejection>,
    Extension(permit): Extension<Permit>,
    headers: HeaderMap,
    body: Body,
) -> Answer<Json<Applied>> {
    let Query(Options { dry_run }) = options?;
    let text = large_body(body, ClusterFile::MAX_BYTES).await?;
    permit.caller_in(&*api.confirmed_read().await?).await?;
    let (config, mut logged) = (api.revisions.config(), api.revisions.logged());
    let (last, members) = logged.borrow().clone();
    if !members.contains(&config.name) {
        return Err(Refusal::unavailable("this server is not a ledger member: ask another"));
    }
    if last.as_ref().is_some_and(|last| last.number > config.cluster.revision) {
        return Err(Refusal::unavailable("this server is still taking the last revision: ask another"));
    }
    let (revisions, own, present) = (api.revisions.clone(), config.clone(), members.clone());
    let behind_own = last.clone().filter(|last| last.number < config.cluster.revision);
    let is_ahead = last.as_ref().is_some_and(|last| last.number < api.revisions.links().cluster.revision);
    let check = move || {
        // Checked against a file that was never applied, that same file would pass for no change.
        let Some(last) = behind_own else { return Draft::new(&own, is_ahead, &present, &text) };
        let lacks = || Refusal::unavailable("this server lacks the revision in force: ask another");
        Draft::new(&revisions.config_in(&last).ok_or_else(lacks)?, is_ahead, &present, &text)
    };
    let draft = spawn_blocking(check).await.expect("a panic aborts")?;
    if draft.callers.admit(&headers, Role::Admin).is_err() {
        return Err(conflict(
            "this revision revokes the token that applies it: use one that stays, so that you are not locked out",
        ));
    }
    let Revision { number, digest, members: wanted } = draft.revision.clone();
    let applied = Applied { revision: number, members: wanted.clone(), changes: draft.changes.clone() };
    if dry_run {
        return Ok(Json(applied));
    }

    if last.is_none_or(|last| last.number < number) {
        let listens = hold_here(&api, &config.name, &draft).await?;
        hand_out(&api, &config.name, listens, &draft, &members).await.map_err(conflict)?;
        permit.caller()?;
        info!("an operator is applying revision {number}");
        api.call(move |node, _| node.propose_revision(draft.revision)).await?;
        let is_logged = logged.wait_for(|(last, _)| last.as_ref().is_some_and(|last| last.number >= number));
        let Ok(Ok(now)) = timeout(PATIENCE, is_logged).await else {
            return Err(Refusal::unavailable("the ledger has not yet recorded the revision, and still may"));
        };
        if now.0.as_ref().is_some_and(|last| last.digest != digest) {
            return Err(conflict(
                "another revision was applied meanwhile: run apply again to see what differs",
            ));
        }
    }
    let mut configs = api.revisions.watch();
    let in_force = async {
        _ = logged.wait_for(|(_, members)| *members == wanted).await;
        _ = configs.wait_for(|own| own.cluster.revision >= number || !wanted.contains(&own.name)).await;
    };
    match timeout(PATIENCE, in_force).await {
        Ok(()) => Ok(Json(applied)),
        Err(_) => Err(Refusal::unavailable(format!(
            "revision {number} is recorded, but the members are still {}: they change by themselves once the \
             new ones have caught up",
            list(&logged.borrow().1)
        ))),
    }
}

fn invalid(error: anyhow::Error) -> Refusal {
    Refusal::new(StatusCode::BAD_REQUEST, format!("{error:#}")).with_code("bad-revision")
}

fn conflict(error: impl ToString) -> Refusal {
    Refusal::new(StatusCode::CONFLICT, error)
}

/// A revision that may follow the one in force.
struct Draft {
    revision: Revision,
    bytes: Bytes,
    changes: Vec<String>,
    callers: Callers,
    /// Every other server of either revision, as this one will reach it.
    servers: BTreeMap<ServerName, Address>,
    /// Those that must hold it: they are new, have moved, are to become members, or get new credentials.
    newcomers: BTreeSet<ServerName>,
    /// Members that stay at another address. Nothing in the log would show that they cannot vote from there.
    moved: BTreeSet<ServerName>,
    /// For each cell that loses a judge, those that it keeps. One must listen, to tell its collectors.
    guides: BTreeSet<BTreeSet<ServerName>>,
}

impl Draft {
    /// `own` is of the revision in force. `is_ahead` says that this server meets its peers by a later file.
    fn new(own: &ServerConfig, is_ahead: bool, members: &BTreeSet<ServerName>, text: &[u8]) -> Answer<Self> {
        let read = || {
            let cluster: ClusterFile = parse_toml(str::from_utf8(text)?)?;
            anyhow::Ok((cluster.topology()?, cluster.to_toml()?, cluster))
        };
        let (topology, file, cluster) = read().map_err(invalid)?;
        check_succession(own, &cluster).map_err(conflict)?;
        let has_moved = |name: &ServerName| {
            own.cluster
                .server(name)
                .ok()
                .zip(cluster.server(name).ok())
                .is_some_and(|(a, b)| a.peer != b.peer)
        };
        let guides = guides(own, &cluster, |judge| is_ahead && has_moved(judge)).map_err(conflict)?;

        let wanted: BTreeSet<_> = topology.members().cloned().collect();
        let mut servers = own.peers.clone();
        let mut newcomers = &wanted - members;
        let moved = wanted.intersection(members).filter(|name| has_moved(name)).cloned().collect();
        // A server that missed new secrets or authorities could not come back by itself.
        let needs_all =
            cluster.newest_generation() != own.cluster.newest_generation() || cluster.ca != own.cluster.ca;
        for server in &cluster.servers {
            let address = own.file.peers.get(&server.name).unwrap_or(&server.peer);
            servers.insert(server.name.clone(), address.clone());
            if needs_all || !own.cluster.server(&server.name).is_ok_and(|old| old.peer == server.peer) {
                newcomers.insert(server.name.clone());
            }
        }
        servers.remove(&own.name);
        let address = |name| own.cluster.server(name).map(|server| &server.peer).ok().or(own.peers.get(name));
        let leaving = members.iter().filter(|member| cluster.server(member).is_err());
        let leaving = leaving.filter_map(|name| Some((name.clone(), address(name)?.to_string()))).collect();
        let bytes = Bytes::from(RevisionFile { cluster: file, leaving }.encode());
        let revision = Revision { number: cluster.revision, digest: digest_of(&bytes), members: wanted };
        let changes = describe(own, &cluster, &topology);
        Ok(Self {
            revision,
            bytes,
            changes,
            callers: Callers::new(&own.file, &cluster),
            servers,
            newcomers,
            moved,
            guides,
        })
    }
}

fn check_succession(old: &ServerConfig, cluster: &ClusterFile) -> Result<()> {
    let (name, number) = (&old.cluster.name, old.cluster.revision);
    ensure!(cluster.name == *name, "this file is of cluster {}, and these servers are {name}", cluster.name);
    ensure!(
        cluster.revision >= number,
        "revision {number} is in force, and this is another file with the older revision {}: make your change \
         in the folder from which {number} was applied. Renumbering this file would undo all changes since",
        cluster.revision
    );
    ensure!(
        cluster.revision > number || *cluster == old.cluster,
        "revision {number} is in force, and this is another file with that number: make your change in the \
         folder from which {number} was applied, and run `floodwatch init --update` there. If this is a copy of \
         that folder without its hidden files, raise `revision` in cluster.toml"
    );
    for retired in old.cluster.collectors.iter().filter(|collector| collector.is_retired()) {
        ensure!(
            cluster.collectors.iter().all(|it| it.id != retired.id || it.is_retired()),
            "collector {0} is retired, and its key would count again: in cluster.toml give the new one an id that \
             was never used, keep a table for {0} with no vantages, and run `floodwatch init --update`",
            retired.id.0
        );
    }
    let generation = old.cluster.newest_generation();
    ensure!(
        cluster.secret_generations.contains(&generation),
        "every collector has its key from generation {generation} of the fleet secret: first apply a revision with \
         secret_generations = [{generation}, {}]",
        generation + 1
    );
    Ok(())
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

fn describe(old: &ServerConfig, cluster: &ClusterFile, topology: &Topology) -> Vec<String> {
    let mut changes = floodwatch_setup::changes(&old.topology, topology);
    changes.extend(floodwatch_setup::changes_of_credentials(&old.cluster, cluster));
    for new in &cluster.servers {
        let addresses = |entry: &floodwatch_config::ServerEntry| {
            (entry.peer.clone(), entry.reports.clone(), entry.api.clone())
        };
        if old.cluster.server(&new.name).is_ok_and(|was| addresses(was) != addresses(new)) {
            changes.push(format!(
                "changes the addresses of server {}: restart it if it listens at the old",
                new.name
            ));
        }
    }
    changes
}

/// A failing disk is no fault of the revision's, so another member may apply it.
async fn hold_here(api: &Api, me: &ServerName, draft: &Draft) -> Answer<bool> {
    let (revisions, bytes) = (api.revisions.clone(), draft.bytes.clone());
    let held = timeout(PATIENCE, spawn_blocking(move || revisions.hold(&bytes))).await;
    let held = held.map_err(|_| Refusal::unavailable("this server's disk is too slow"))?;
    held.expect("a panic aborts").map_err(|error| match error.is::<StoreError>() {
        true => Refusal::unavailable(format!("{me}: {error:#}")),
        false => conflict(format!("{me}: {error:#}")),
    })
}

/// Has a majority of the old members and of the new hold the revision, and every newcomer. A newcomer that
/// does not answer is most likely a wrong address, and would leave the cluster with less room for a failure.
async fn hand_out(
    api: &Api,
    me: &ServerName,
    listens: bool,
    draft: &Draft,
    members: &BTreeSet<ServerName>,
) -> Result<()> {
    let (errand, give_up) = (Errand::HoldRevision(draft.bytes.clone()), Instant::now() + PATIENCE);
    let insist = async |peer: &ServerName, errand: &Errand, give_up: Instant| loop {
        match api.peers.ask(peer, &draft.servers[peer], errand).await {
            Err(_) if Instant::now() < give_up => sleep(RETRY).await,
            answer => return answer,
        }
    };
    let ask = async |peer: ServerName| {
        let mut answer = insist(&peer, &errand, give_up).await;
        if answer.is_ok() && draft.moved.contains(&peer) {
            answer = insist(&peer, &Errand::CheckReady, Instant::now() + PATIENCE).await.and(answer);
        }
        (answer, peer)
    };
    let mut asked: FuturesUnordered<_> = draft.servers.keys().cloned().map(ask).collect();
    let (mut holders, mut troubles) = (BTreeSet::from([me.clone()]), BTreeMap::new());
    let mut listeners = BTreeSet::from_iter(listens.then(|| me.clone()));
    loop {
        let mut needed = &draft.newcomers - &holders;
        for members in [members, &draft.revision.members] {
            if 2 * (members & &holders).len() <= members.len() {
                needed.extend(members - &holders);
            }
        }
        needed.extend(draft.guides.iter().filter(|kept| kept.is_disjoint(&listeners)).flatten().cloned());
        let Some(first) = needed.first() else { return Ok(()) };
        match asked.next().await {
            Some((Ok(outcome), peer)) => {
                listeners.extend(matches!(outcome, Outcome::Held(true)).then(|| peer.clone()));
                holders.insert(peer);
            }
            Some((Err(error), peer)) => _ = troubles.insert(peer, format!("{error:#}")),
            None if holders.contains(first) => anyhow::bail!(
                "nothing was changed: {first} does not listen at its address for reports yet. Restart it, and apply again"
            ),
            None => anyhow::bail!(
                "nothing was changed, for want of {}: start them before you apply. {first}: {}",
                list(&needed),
                troubles.get(first).map_or("it does not answer", String::as_str)
            ),
        }
    }
}
