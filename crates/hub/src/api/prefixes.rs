//! The prefix list of all zones. Each zone has every prefix, with only the guards that lie in it.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::response::{IntoResponse, Response};
use floodwatch_config::Configuration;
use floodwatch_model::groups::{PrefixList, Terms};
use floodwatch_server::shared::{Answer, Lists, PrefixSelection, Refusal};
use floodwatch_tables::{Difference, Digest, Patch};
use parking_lot::Mutex;

use super::{Hub, missed_header};

pub struct Joined {
    last: Mutex<Sum>,
    lists: Mutex<Lists>,
}

/// What the zones' lists add up to.
#[derive(Default)]
struct Sum {
    digests: Vec<[Digest; 2]>,
    list: PrefixList,
    /// For each zone, whether it lacks a row, or has one with other terms. It does not protect that as listed.
    differs: Vec<bool>,
}

impl Sum {
    fn digests_of(zones: &[&Configuration]) -> Vec<[Digest; 2]> {
        zones
            .iter()
            .map(|it| [it.in_force().prefixes.digest(), it.writes().prefixes_from_hubs().digest()])
            .collect()
    }

    fn of(zones: &[&Configuration]) -> Self {
        let lists = Vec::from_iter(zones.iter().map(|zone| &*zone.in_force().prefixes));
        let list = lists[1..].iter().copied().fold(lists[0].clone(), union);
        let list = PrefixList(list.patched(&still_to_be_forwarded(zones)));
        let differs = |own: &&PrefixList| {
            own.diff(&list).into_iter().any(|Difference { old, new, .. }| {
                old.map(|it| (&it.customer, it.limits)) != new.map(|it| (&it.customer, it.limits))
            })
        };
        let differs = lists.iter().map(differs).collect();
        Self { digests: Self::digests_of(zones), differs, list }
    }
}

impl Default for Joined {
    fn default() -> Self {
        Self { last: Mutex::default(), lists: Lists::new(PrefixList::default()).into() }
    }
}

/// Its `revision` is the sum of the zones' versions, which rises whenever one of them does.
impl Hub {
    /// To tell whose an address is, which any zone's list can. It is that of a zone in reach, if there is one.
    pub(super) fn prefix_list(&self) -> PrefixList {
        let (view, zones) = (self.view(), self.all_zones().into_iter());
        let known = zones.filter_map(|zone| Some((view.zones[zone].trouble.is_some(), self.known(zone)?)));
        let nearest = known.min_by_key(|(is_away, _)| *is_away);
        nearest.map(|(_, known)| PrefixList::clone(known.topology.prefixes())).unwrap_or_default()
    }
}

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
        let zones = Vec::from_iter(known.iter().map(|known| &known.configuration));
        let mut last = joined.last.lock();
        if last.digests != Sum::digests_of(&zones) {
            *last = Sum::of(&zones);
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

/// The rows whose last change came through a hub, and has yet to reach some zone. They are listed as changed.
fn still_to_be_forwarded(zones: &[&Configuration]) -> Patch<Terms> {
    let writes = Vec::from_iter(zones.iter().map(|zone| zone.writes()));
    let uneven = writes.iter().flat_map(|it| writes[0].prefixes_from_hubs().diff(it.prefixes_from_hubs()));
    let newest = |net| {
        let (zone, writes) = zones.iter().zip(&writes).max_by_key(|(_, it)| it.of_prefix(net).stamp)?;
        let guards = &writes.prefixes_from_hubs().get(net)?.guards;
        let terms = zone.in_force().prefixes.get(net);
        Some((net, terms.map(|it| Terms { guards: guards.clone(), ..Terms::clone(it) }.into())))
    };
    BTreeSet::from_iter(uneven.map(|it| it.net)).into_iter().filter_map(newest).collect()
}

/// If zones have been given different terms for a row, the first counts.
fn union(first: PrefixList, second: &PrefixList) -> PrefixList {
    let differing = first.diff(second).into_iter().filter_map(|Difference { net, old, new }| {
        let (theirs, own) = (new?, old.or(new)?);
        let guards = own.guards.iter().chain(&theirs.guards).map(|guard| guard.vantages.clone()).collect();
        Some((net, Some(Terms::new(own.customer.clone(), guards, own.limits).into())))
    });
    PrefixList(first.patched(&differing.collect()))
}
