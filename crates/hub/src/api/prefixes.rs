//! The prefix list of all zones. Each zone has every prefix, with only the guards that lie in it.

use std::sync::Arc;

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::response::{IntoResponse, Response};
use floodwatch_model::groups::{PrefixList, Terms};
use floodwatch_node::REVISION_GRACE;
use floodwatch_server::shared::{Answer, Lists, PrefixSelection, Refusal};
use floodwatch_tables::{Difference, Digest};
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{Hub, missed_header};

pub struct Joined {
    /// The digests of the zones' lists, and what those add up to.
    last: Mutex<(Vec<Digest>, PrefixList)>,
    lists: Mutex<Lists>,
}

impl Default for Joined {
    fn default() -> Self {
        Self { last: Mutex::default(), lists: Lists::new(PrefixList::default()).into() }
    }
}

/// Its `revision` is the sum of the zones' versions, which rises whenever one of them does. It falls when a zone is removed.
pub async fn list(
    State(hub): State<Arc<Hub>>,
    query: Result<Query<PrefixSelection>, QueryRejection>,
) -> Answer<Response> {
    let Query(mut selection) = query?;
    selection.check()?;
    let mut reading = hub.read(&hub.all_zones()).await;
    let fetched = async |zone: usize| {
        let has_it = hub.zones[zone].known_by_now(&reading.view.zones[zone]);
        reading.is_fresh[zone] && timeout(REVISION_GRACE, has_it).await.is_ok()
    };
    reading.is_fresh = join_all(hub.all_zones().into_iter().map(fetched)).await;
    let (names, known): (Vec<_>, Vec<_>) =
        hub.zones.iter().filter_map(|zone| Some((zone.name.clone(), hub.known(zone.index)?))).unzip();
    if known.is_empty() {
        return Err(Refusal::unavailable("this hub has yet to fetch a configuration: ask another"));
    }
    let (joined, mut missed) = (hub.prefixes.clone(), reading.missed(hub.all_zones()));
    let computing = hub.computing.clone();
    hub.compute(move || {
        let version = known.iter().map(|known| known.configuration.version()).sum();
        if missed.is_empty() {
            selection.forget_later_than(version);
        }
        let lists: Vec<_> = known.iter().map(|known| &**known.topology.prefixes()).collect();
        let (digests, mut last) =
            (Vec::from_iter(lists.iter().map(|list| list.digest())), joined.last.lock());
        if last.0 != digests {
            *last = (digests, lists[1..].iter().copied().fold(lists[0].clone(), union));
        }
        // A zone that lacks a row does not protect it.
        let lacking = names.into_iter().zip(lists).filter(|(_, list)| list.len() < last.1.len());
        missed.extend(lacking.map(|(name, _)| name));
        missed.sort();
        missed.dedup();
        (missed_header(&missed), selection.answer(version, &last.1, &joined.lists, missed, &computing))
            .into_response()
    })
    .await
}

/// If a change has missed a zone and they disagree about a row, the first counts.
fn union(first: PrefixList, second: &PrefixList) -> PrefixList {
    let differing = first.diff(second).into_iter().filter_map(|Difference { net, old, new }| {
        let (theirs, own) = (new?, old.or(new)?);
        let guards = own.guards.iter().chain(&theirs.guards).map(|guard| guard.vantages.clone()).collect();
        Some((net, Some(Terms::new(own.customer.clone(), guards, own.limits).into())))
    });
    PrefixList(first.patched(&differing.collect()))
}
