//! Searches the unconfirmed floods.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use floodwatch_model::attack::Entrance;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::time::{LEASE, UnixMs};
use floodwatch_model::topology::Topology;
use floodwatch_model::unconfirmed::{NO_VICTIM, ShownBy, UnconfirmedFlood, UnconfirmedPage};
use ipnet::IpNet;
use serde::Deserialize;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use utoipa::IntoParams;

use super::error::{Answer, Refusal};
use super::regions::{Range, page_of_verdicts};
use super::{Api, parameters};
use crate::unconfirmed::{Rank, Row};

const DEFAULT_PAGE: usize = 100;
const MAX_PAGE: usize = 1000;
/// A flood counts as over once no sighting has come for this long. One from another server's judge takes seconds.
const OVER_AFTER: Duration = Duration::from_secs(10);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// Only those of this region.
    #[param(value_type = Option<String>)]
    region: Option<RegionName>,
    /// Only those whose victim lies inside this prefix or address, or around it.
    prefix: Option<String>,
    /// Only this customer's: the whole name, in either case.
    customer: Option<String>,
    /// Only those that the router with this number has shown.
    #[param(value_type = Option<u32>)]
    vantage: Option<VantageId>,
    /// Also the rises on a few links, whose `victim` is null. No `prefix` or `customer` matches those.
    #[serde(default)]
    links: bool,
    /// Only those that are not over.
    #[serde(default)]
    open: bool,
    /// At most this many of each router, its largest first, so that no router crowds out another. `more` sums up the
    /// rest, and there is no next page.
    #[param(value_type = Option<u64>, minimum = 1)]
    per_router: Option<NonZeroUsize>,
    /// Only those that had not ended before this: Unix milliseconds, or RFC 3339.
    since: Option<String>,
    /// Only those that had begun by this.
    until: Option<String>,
    /// The `next` of the last page.
    before: Option<String>,
    /// At most this many: 100 by default, and never over 1,000.
    #[param(value_type = Option<u64>, minimum = 1)]
    limit: Option<NonZeroUsize>,
}

/// The unconfirmed floods of the last 30 days, newest first
///
/// Too few routers showed them to rule out a lie. They are no part of the ledger, so it needs no quorum.
#[utoipa::path(get, path = "/v1/unconfirmed", operation_id = "unconfirmed", params(Selection), responses(
    (status = 200, description = "The page", body = UnconfirmedPage),
    (status = 400, description = "A bad parameter", body = Refusal),
    (status = 404, description = "No such region", body = Refusal),
))]
pub async fn list(
    State(api): State<Arc<Api>>,
    query: Result<Query<Selection>, QueryRejection>,
) -> Answer<Json<UnconfirmedPage>> {
    let Query(Selection {
        region,
        prefix,
        customer,
        vantage,
        links,
        open,
        per_router,
        since,
        until,
        before,
        limit,
    }) = query?;
    if let Some(before) = before.as_ref().filter(|_| per_router.is_some()) {
        return Err(parameters::refusal(before, "of use with per_router, which gives one page"));
    }
    let (since, until) = parameters::period(since.as_deref(), until.as_deref())?;
    let prefix = prefix.as_deref().map(parameters::prefix).transpose()?;
    let before = before.as_deref().map(parse_rank).transpose()?;
    let (region, limit) = (api.searched_region(region), page_len(limit));
    let (now, topology) = api.call(|node, now| (node.time(now).best, node.topology().clone())).await?;
    if let Some((region, feed)) = region.as_ref().zip(api.node.feeds.borrow().as_ref()) {
        super::check_region(feed, region)?;
    }
    let is_wanted = move |row: &Row| {
        let overlaps = |prefix: IpNet| prefix.contains(&row.victim) || row.victim.contains(&prefix);
        let is_named = |name: &str| row.customer.as_deref() == Some(name);
        region.as_ref().is_none_or(|region| *region == row.region)
            && if row.victim == NO_VICTIM { links && prefix.is_none() } else { prefix.is_none_or(overlaps) }
            && customer.as_deref().is_none_or(is_named)
            && vantage.is_none_or(|vantage| row.entrances.contains(&vantage))
            && (!open || !is_over(row, now))
            && since.is_none_or(|since| row.current_at() >= since)
            && until.is_none_or(|until| row.first_seen_at <= until)
    };
    let history = api.unconfirmed.clone();
    let shown = move |rows: Vec<Row>| rows.into_iter().map(|row| shown(row, now, &topology)).collect();
    if let Some(per_router) = per_router {
        let share = move || {
            let rows = history.lock().search(None, usize::MAX, is_wanted);
            UnconfirmedPage { unconfirmed: shown(rows), ..Default::default() }
                .share_among_routers(per_router.get(), limit)
        };
        return Ok(Json(api.compute(share).await?));
    }
    let mut rows = api.compute(move || history.lock().search(before.as_ref(), limit + 1, is_wanted)).await?;
    let last = (rows.len() > limit).then(|| &rows[limit - 1]);
    let next = last.map(|row| rank_text(&(row.first_seen_at, row.region.clone(), row.victim)));
    rows.truncate(limit);
    Ok(Json(UnconfirmedPage { unconfirmed: shown(rows), next, more: Vec::new() }))
}

/// The victims of the floods that are not over. The statuses have the newest, which another server's history gets later.
pub(super) async fn open_victims(api: &Api) -> Answer<BTreeSet<IpNet>> {
    let (now, history) = (api.call(|node, now| node.time(now).best).await?, api.unconfirmed.clone());
    let is_open = move |row: &Row| row.victim != NO_VICTIM && !is_over(row, now);
    let rows = api.compute(move || history.lock().search(None, usize::MAX, is_open)).await?;
    Ok(victims_in_statuses(api).into_iter().chain(rows.iter().map(|row| row.victim)).collect())
}

pub(super) fn victims_in_statuses(api: &Api) -> Vec<IpNet> {
    let feed = api.node.feeds.borrow().clone();
    let statuses = feed.iter().flat_map(|feed| &feed.statuses().regions);
    statuses.flat_map(|status| &status.unconfirmed).map(|flood| flood.victim).collect()
}

/// Tells the history of each attack that begins or ends from now on.
pub(super) async fn keep_confirming(api: Arc<Api>) {
    let mut read = BTreeMap::new();
    loop {
        sleep(LEASE).await;
        let Some(feed) = api.node.feeds.borrow().clone().filter(|feed| feed.last_slot() > 0) else {
            continue;
        };
        for (region, head) in feed.heads().regions {
            let after = read.entry(region.clone()).or_insert(head);
            *after = head.min(*after);
            let range = Range { after: Some(*after), limit: None };
            let Ok(page) = page_of_verdicts(&feed, &api.archive, region.clone(), &range).await else {
                continue;
            };
            *after = page.end(*after);
            let began = Vec::from_iter(
                page.verdicts
                    .iter()
                    .flat_map(|verdict| &verdict.began)
                    .filter_map(|it| Some((it.victim?, it.began_ms))),
            );
            let ended = page.verdicts.iter().flat_map(|verdict| &verdict.ended);
            let ended = Vec::from_iter(ended.filter_map(|it| Some((it.victim?, it.ended_ms))));
            if !began.is_empty() || !ended.is_empty() {
                let history = api.unconfirmed.clone();
                let note = move || {
                    began
                        .into_iter()
                        .for_each(|(victim, at)| history.lock().on_recorded(&region, victim, at));
                    ended.into_iter().for_each(|(victim, at)| history.lock().on_ended(&region, victim, at));
                };
                _ = spawn_blocking(note).await;
            }
        }
    }
}

pub fn page_len(limit: Option<NonZeroUsize>) -> usize {
    limit.map_or(DEFAULT_PAGE, |limit| limit.get().min(MAX_PAGE))
}

pub fn rank_text((began, region, victim): &Rank) -> String {
    format!("{}~{region}~{victim}", began.0)
}

fn parse_rank(text: &str) -> Answer<Rank> {
    let parse = || {
        let (began_ms, rest) = text.split_once('~')?;
        let (region, victim) = rest.split_once('~')?;
        Some((UnixMs(began_ms.parse().ok()?), region.parse().ok()?, victim.parse().ok()?))
    };
    parse().ok_or_else(|| parameters::refusal(text, "the next of a page"))
}

fn is_over(row: &Row, now: UnixMs) -> bool {
    now.since(row.current_at()) >= OVER_AFTER
}

fn shown(mut row: Row, now: UnixMs, topology: &Topology) -> UnconfirmedFlood {
    let ended_ms = is_over(&row, now).then_some(row.last_seen_at);
    row.main_entrances.sort_by_key(|own| Reverse(own.bps));
    let shown_by = |Entrance { vantage, pps, bps }| {
        let name = topology.seat(vantage).and_then(|(_, seat)| seat.name.clone());
        ShownBy { vantage, name, peak_pps: pps, peak_bps: bps }
    };
    UnconfirmedFlood {
        victim: (row.victim != NO_VICTIM).then_some(row.victim),
        region: row.region,
        customer: row.customer,
        vectors: row.vectors.iter().collect(),
        shown_by: row.main_entrances.into_iter().map(shown_by).collect(),
        began_ms: row.first_seen_at,
        ended_ms,
        entrances: row.entrances,
        peak_reported_pps: row.peak.pps,
        peak_reported_bps: row.peak.bps,
    }
}
