//! Asks every tracker why an address is under attack or is not. Collectors track whole cells, and judges the other groups.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use floodwatch_config::Configuration;
use floodwatch_model::attack::{Attack, Rate};
use floodwatch_model::explain::{
    AddressFinding, ExplainedGroup, Explanation, GroupTrials, MOST_ATTACKS, NamedAttack,
};
use floodwatch_model::groups::Guard;
use floodwatch_model::ids::{GroupId, GuardId};
use floodwatch_model::shape::Size;
use floodwatch_model::status::{RegionStatus, Status};
use floodwatch_model::topology::{Cell, Topology};
use floodwatch_node::{Feed, Sort};
use floodwatch_rule::tiers;
use floodwatch_store::Search;
use serde::Deserialize;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};
use utoipa::IntoParams;

use super::attacks::{as_of, search_open};
use super::error::{Answer, Refusal};
use super::regions::{Range, page_of_verdicts};
use super::{Api, parameters, unconfirmed};
use crate::peers::{Errand, Outcome};

/// When it asks again for the groups that have not answered, and then also their judges. A judge costs a TLS handshake.
const ASKS_AGAIN: [Duration; 2] = [Duration::from_millis(30), Duration::from_millis(250)];
/// A hub gives up on its zone after 1.2 s.
const GIVES_UP: Duration = Duration::from_millis(700);
const TURN_WAIT: Duration = Duration::from_millis(300);
/// So many questions at once reach the trackers.
static TURNS: Semaphore = Semaphore::const_new(4);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// One IPv4 or IPv6 address.
    address: String,
}

/// A cell or a guard whose word is wanted.
struct Group<'a> {
    name: String,
    /// For a guard, that of its first router.
    cell: &'a Cell,
    /// A guard that spans cells is whole only at its judges, though each cell's tracker has a part.
    spans_cells: bool,
    answer: Option<GroupTrials>,
    is_settled: bool,
}

/// Why an address is under attack, or is not
///
/// The trackers run their own rule on the address's last samples, and say where it stops. It needs no quorum.
#[utoipa::path(get, path = "/v1/explain", params(Selection), responses(
    (status = 200, description = "The explanation", body = Explanation),
    (status = 400, description = "That is not one address", body = Refusal),
    (status = 503, description = "Too many questions at once", body = Refusal),
))]
pub async fn explain(
    State(api): State<Arc<Api>>,
    query: Result<Query<Selection>, QueryRejection>,
) -> Answer<Json<Explanation>> {
    let Query(Selection { address: text }) = query?;
    let host = parameters::prefix(&text).ok().filter(|net| net.prefix_len() == net.max_prefix_len());
    let host = host.ok_or_else(|| parameters::refusal(&text, "one address, such as 203.0.113.77"))?;
    let _turn = timeout(TURN_WAIT, TURNS.acquire()).await;
    let _turn =
        _turn.map_err(|_| Refusal::unavailable("this server explains too much at once: ask another"))?;
    let (address, config) = (host.addr().to_canonical(), api.revisions.config());
    let (topology, host) = (&config.topology, address.into());
    let row = topology.prefixes().longest(host);
    let limits = row.map(|row| row.limits).unwrap_or_default();
    let mut finding = match row {
        None if !topology.prefixes().is_empty() => AddressFinding::Unlisted,
        _ if limits.is_exempt => AddressFinding::Exempt,
        _ => AddressFinding::NoAttack,
    };
    let mut groups = match finding {
        AddressFinding::NoAttack => groups_of(topology, row.map_or(&[], |row| &row.guards)),
        _ => BTreeMap::new(),
    };
    let ask_ledger = async {
        let feed = api.confirmed_read().await?;
        Answer::Ok((named_attacks(&api, &feed, address).await?, feed.statuses().regions.clone()))
    };
    let ((), recorded) = tokio::join!(ask_trackers(&api, address, &mut groups), ask_ledger);
    let unanswered = Vec::from_iter(recorded.is_err().then(|| "the ledger".into()));
    let (attacks, statuses) = recorded.unwrap_or_default();
    if unconfirmed::victims_in_statuses(&api).iter().any(|victim| victim.contains(&address)) {
        finding = AddressFinding::Unconfirmed;
    }
    let expected = config.configuration.as_ref().map(Configuration::expected).unwrap_or_default();
    let now = api.call(|node, now| node.time(now).best).await?;
    let rate = |Size { pps, bps }| Rate { pps: pps as u64, bps: bps as u64 };
    let mut explanation = Explanation {
        address,
        prefix: row.map(|row| row.net),
        customer: row.and_then(|row| row.customer.clone()),
        finding,
        reason: String::new(),
        floor: rate(tiers::floor(host, &limits)),
        ceiling: rate(tiers::ceiling(host, &limits)),
        expected: expected.standing(now).filter(|row| row.prefix.contains(&address)).cloned().collect(),
        groups: Vec::new(),
        quiet_groups: 0,
        unanswered,
        cached: false,
        attacks,
    };
    let (is_watched, mut lacking) = (!groups.is_empty(), BTreeSet::new());
    for Group { name, cell, answer, .. } in groups.into_values() {
        let lack = match &answer {
            None => Some(name.clone()),
            Some(own) => {
                own.is_deaf().then(|| format!("{} of the {} routers of {name}", own.silent, own.routers))
            }
        };
        lacking.extend(lack.as_ref().map(|_| &cell.region));
        match answer {
            Some(GroupTrials { routers, silent, liars, has_baselines, trials, .. }) if !trials.is_empty() => {
                let (region, traffic) = (cell.region.clone(), trials.into_iter().map(Into::into).collect());
                let group = ExplainedGroup { region, name, routers, silent, liars, has_baselines, traffic };
                explanation.groups.push(group);
            }
            _ => explanation.quiet_groups += usize::from(lack.is_none()),
        }
        explanation.unanswered.extend(lack);
    }
    // The judges know more reasons for doubt than the trackers, such as routers that are late or sample too seldom.
    for status in statuses.iter().filter(|status| is_watched && !lacking.contains(&status.region)) {
        explanation.cached |= status.cached_only;
        explanation.unanswered.extend(doubt(status).map(|why| format!("region {} ({why})", status.region)));
    }
    Ok(Json(explanation.conclude()))
}

/// Why a flood on the address could go unseen in that region.
fn doubt(status: &RegionStatus) -> Option<&str> {
    match status.status {
        Status::Unknown if !status.cached_only => status.reason.as_deref(),
        _ => status.partly_watched.then_some("it is only partly watched"),
    }
}

fn groups_of<'a>(topology: &'a Topology, guards: &[Guard]) -> BTreeMap<GroupId, Group<'a>> {
    let group = |name, cell, spans_cells| Group { name, cell, spans_cells, answer: None, is_settled: false };
    let of_cell = |cell: &'a Cell| {
        (GroupId::Cell(topology.cell_id(&cell.name)), group(format!("cell {}", cell.name), cell, false))
    };
    let of_guard = |Guard { vantages, .. }: &Guard| {
        let seats = Vec::from_iter(vantages.iter().filter_map(|&vantage| topology.seat(vantage)));
        let ((cell, first), others) = seats.split_first()?;
        let first = first.name.as_ref().map_or(format!("router {}", first.vantage), ToString::to_string);
        let spans_cells = others.iter().any(|(other, _)| other.name != cell.name);
        Some((
            GroupId::Guard(GuardId::of(vantages)),
            group(format!("the guard with {first}"), *cell, spans_cells),
        ))
    };
    topology.cells().iter().map(of_cell).chain(guards.iter().filter_map(of_guard)).collect()
}

async fn ask_trackers(api: &Arc<Api>, address: IpAddr, groups: &mut BTreeMap<GroupId, Group<'_>>) {
    if groups.is_empty() {
        return;
    }
    let (began, mut of_collectors) = (Instant::now(), api.profiles.explained.subscribe());
    let (mut of_judges, mut asked, ingest) = (JoinSet::new(), BTreeSet::new(), api.ingest.clone());
    of_judges.spawn_blocking(move || ingest.explain(address));
    for until in ASKS_AGAIN.into_iter().chain([GIVES_UP]) {
        api.profiles.inlet.ask_to_explain(address);
        while groups.values().any(|group| !group.is_settled) {
            tokio::select! {
                Ok((about, answer)) = of_collectors.recv() => if about == address { take(groups, answer, false) },
                Some(Ok(answers)) = of_judges.join_next() => answers.into_iter().for_each(|it| take(groups, it, true)),
                () = sleep_until(began + until) => break,
            }
        }
        let lacking = groups.values().filter(|group| !group.is_settled);
        let judges = BTreeSet::from_iter(lacking.flat_map(|group| &group.cell.judges));
        if judges.is_empty() || until == GIVES_UP {
            return;
        }
        for (judge, at) in api.peers.addresses() {
            if judges.contains(&judge) && asked.insert(judge.clone()) {
                let peers = api.peers.clone();
                of_judges.spawn(async move {
                    match peers.ask(&judge, &at, &Errand::Explain(address)).await {
                        Ok(Outcome::Explained(answers)) => answers,
                        _ => Vec::new(),
                    }
                });
            }
        }
    }
}

/// Of a group's owners, the first to answer counts, unless another has baselines or hears more of its routers.
fn take(groups: &mut BTreeMap<GroupId, Group>, answer: GroupTrials, is_of_judge: bool) {
    let Some(group) = groups.get_mut(&answer.group) else { return };
    group.is_settled |= (is_of_judge || !group.spans_cells) && !answer.is_deaf();
    let worth = |own: &GroupTrials| (own.routers.saturating_sub(own.silent), own.has_baselines);
    if group.answer.as_ref().map(worth) < Some(worth(&answer)) {
        group.answer = Some(answer);
    }
}

async fn named_attacks(api: &Api, feed: &Feed, address: IpAddr) -> Answer<Vec<NamedAttack>> {
    let open = api.open_attacks_as_of(feed.last_slot()).await?;
    api.stored_up_to(open.last_slot()).await?;
    let search = move || Search { prefix: Some(address.into()), ..Search::default() };
    let stored = api.stored(move |store| store.search(&search(), None, MOST_ATTACKS)).await?.attacks;
    let known = stored.into_iter().filter(|attack| open.knows(&attack.id));
    let ended =
        known.filter_map(|attack| as_of(&open, attack).ok()).filter(|attack| attack.ended_ms.is_some());
    let ended = Vec::from_iter(ended);
    let open =
        api.compute(move || search_open([&*open], (Sort::Newest, None), &search(), MOST_ATTACKS)).await?;
    let mut named = Vec::new();
    for Attack { id, victim, began_ms, ended_ms, peak_pps, peak_bps, .. } in
        open.attacks.into_iter().chain(ended)
    {
        let range = Range { after: Some(id.seq.saturating_sub(1)), limit: Some(NonZeroUsize::MIN) };
        let page = page_of_verdicts(feed, &api.archive, id.region.clone(), &range).await?;
        let first = page.verdicts.into_iter().flat_map(|verdict| verdict.began).find(|own| own.id == id);
        named.extend(first.zip(victim).map(|(first, victim)| NamedAttack {
            id,
            victim,
            began_ms,
            ended_ms,
            vectors: first.vectors,
            basis: first.basis,
            routers: first.routers,
            pps: first.pps,
            bps: first.bps,
            peak_pps,
            peak_bps,
        }));
    }
    Ok(named)
}
