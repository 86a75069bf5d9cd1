//! The prefix list of all zones. Each zone has every prefix, with only the guards that lie in it.

use std::sync::Arc;

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::response::{IntoResponse, Response};
use floodwatch_model::groups::{PrefixList, Terms};
use floodwatch_server::shared::{Answer, Lists, PrefixSelection, Refusal};
use floodwatch_tables::{Difference, Digest};
use parking_lot::Mutex;

use super::{Hub, missed_header};

pub struct Joined {
    last: Mutex<Sum>,
    lists: Mutex<Lists>,
}

/// What the zones' lists add up to.
#[derive(Default)]
struct Sum {
    digests: Vec<Digest>,
    list: PrefixList,
    /// For each zone, whether it lacks a row, or has one with other terms. It does not protect that as listed.
    differs: Vec<bool>,
}

impl Sum {
    fn of(lists: &[&PrefixList]) -> Self {
        let list = lists[1..].iter().copied().fold(lists[0].clone(), union);
        let differs = |own: &&PrefixList| {
            own.diff(&list).into_iter().any(|Difference { old, new, .. }| {
                old.map(|it| (&it.customer, it.limits)) != new.map(|it| (&it.customer, it.limits))
            })
        };
        let differs = lists.iter().map(differs).collect();
        Self { digests: lists.iter().map(|list| list.digest()).collect(), differs, list }
    }
}

impl Default for Joined {
    fn default() -> Self {
        Self { last: Mutex::default(), lists: Lists::new(PrefixList::default()).into() }
    }
}

/// Its `revision` is the sum of the zones' versions, which rises whenever one of them does.
pub async fn list(
    State(hub): State<Arc<Hub>>,
    query: Result<Query<PrefixSelection>, QueryRejection>,
) -> Answer<Response> {
    let Query(mut selection) = query?;
    selection.check()?;
    let reading = hub.read_configurations().await;
    let base = hub.base(&reading.view);
    let (names, known): (Vec<_>, Vec<_>) =
        hub.zones.iter().filter_map(|zone| Some((zone.name.clone(), hub.known(zone.index)?))).unzip();
    if known.is_empty() {
        return Err(Refusal::unavailable("this hub has yet to fetch a configuration: ask another"));
    }
    let (joined, mut missed) = (hub.prefixes.clone(), reading.missed(hub.all_zones()));
    let (computing, version_base) = (hub.computing.clone(), hub.file.version_base);
    hub.compute(move || {
        let version = version_base + known.iter().map(|known| known.configuration.version()).sum::<u64>();
        let lists: Vec<_> = known.iter().map(|known| &**known.topology.prefixes()).collect();
        let mut last = joined.last.lock();
        if last.digests != Vec::from_iter(lists.iter().map(|list| list.digest())) {
            *last = Sum::of(&lists);
        }
        if missed.is_empty() {
            selection.forget_unless_of(version, &last.list);
        }
        missed.extend(
            names.into_iter().zip(&last.differs).filter_map(|(name, differs)| differs.then_some(name)),
        );
        missed.sort();
        missed.dedup();
        let header = missed_header(&missed);
        (header, selection.answer(version, base, &last.list, &joined.lists, missed, &computing))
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
