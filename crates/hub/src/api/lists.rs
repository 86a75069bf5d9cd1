//! The lists of routers, of unconfirmed floods and of maintenance, joined from all zones.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use floodwatch_client::clock;
use floodwatch_model::base::Base;
use floodwatch_model::effect::Passing;
use floodwatch_model::names::{RegionName, ZoneName};
use floodwatch_model::status::{VantagePage, VantageStatus};
use floodwatch_model::unconfirmed::{NO_VICTIM, UnconfirmedFlood, UnconfirmedPage};
use floodwatch_model::view::VantageState;
use floodwatch_server::shared::{
    Answer, MaintenancePage, count_coverage, maintenance_page, rank_text, unconfirmed_page_len,
};
use futures_util::future::join_all;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::{Hub, listed};
use crate::merge::View;
use crate::zone::Request;

/// What the hub itself needs of a query. The zones check all of it.
#[derive(Deserialize)]
pub struct Selection {
    region: Option<RegionName>,
    limit: Option<NonZeroUsize>,
    per_router: Option<NonZeroUsize>,
    #[serde(default)]
    trouble: bool,
    #[serde(default)]
    unconfirmed: bool,
}

/// Each zone's answer to one request.
pub struct Gathered<T> {
    /// With the zone's index. None for those that were `missed`.
    pub answers: Vec<(usize, Option<T>)>,
    pub missed: Vec<ZoneName>,
}

impl Hub {
    /// Fails with the first refusal, which any other zone would give too.
    pub(super) async fn gather<T: DeserializeOwned + Send + 'static>(
        &self,
        zones: Vec<usize>,
        request: &Request,
    ) -> Result<Gathered<T>, Response> {
        let mut replies = join_all(zones.iter().map(|&zone| self.ask(zone, request))).await;
        if let Some(refusal) =
            replies.iter_mut().find_map(|it| it.take_if(|reply| !reply.status.is_success()))
        {
            return Err(refusal.into_response());
        }
        let read =
            move || Vec::from_iter(zones.into_iter().zip(replies.into_iter().map(|reply| reply?.json())));
        let answers = self.compute(read).await.map_err(IntoResponse::into_response)?;
        let missed = answers.iter().filter(|(_, answer)| answer.is_none());
        Ok(Gathered { missed: missed.map(|&(zone, _)| self.zones[zone].name.clone()).collect(), answers })
    }

    /// The zones that gave no answer, or one by a roster that may be old, as a server with no quorum does.
    fn with_old_rosters<T>(
        &self,
        answers: &[(usize, Option<T>)],
        is_incomplete: fn(&T) -> bool,
    ) -> Vec<ZoneName> {
        let view = self.view();
        let doubted = answers.iter().filter(|(zone, page)| {
            page.as_ref().is_none_or(is_incomplete) || view.zones[*zone].trouble.is_some()
        });
        doubted.map(|&(zone, _)| view.zones[zone].name.clone()).collect()
    }

    /// As a server lists the routers whose judges it cannot reach.
    fn unheard_vantages(&self, zone: usize) -> Vec<VantageStatus> {
        let (view, Some(known)) = (self.view(), self.known(zone)) else { return Vec::new() };
        let windows = view.zones[zone].maintenance.open(view.time(clock::now()));
        let until: BTreeMap<_, _> =
            windows.flat_map(|it| it.vantages.iter().map(|&own| (own, it.until))).collect();
        let seats =
            known.topology.cells().iter().flat_map(|cell| cell.roster.iter().map(move |seat| (cell, seat)));
        let status = seats.map(|(cell, seat)| {
            let until = until.get(&seat.vantage).copied();
            let state = if until.is_some() { VantageState::Maintenance } else { VantageState::Silent };
            VantageStatus { maintenance_until_ms: until, ..VantageStatus::of(cell, seat, state.into()) }
        });
        status.collect()
    }
}

pub async fn vantages(
    State(hub): State<Arc<Hub>>,
    query: Result<Query<Selection>, QueryRejection>,
    parts: Parts,
) -> Answer<Result<Response, Response>> {
    let Query(Selection { region, trouble, unconfirmed, .. }) = query?;
    let gathered =
        hub.gather(hub.zones_of(region.as_ref()).await?, &Request::of_caller(&parts, Bytes::new())).await;
    Ok(gathered.map(|Gathered { answers, .. }| {
        let (view, missed) =
            (hub.view(), hub.with_old_rosters(&answers, |page: &VantagePage| page.incomplete));
        let is_asked = |it: &VantageStatus| {
            (trouble || !unconfirmed) && region.as_ref().is_none_or(|own| *own == it.region)
        };
        let of_zone = |(zone, page): (usize, Option<VantagePage>)| match page {
            Some(page) => page.vantages,
            None => hub.unheard_vantages(zone).into_iter().filter(is_asked).collect(),
        };
        let answered = answers.iter().filter_map(|(_, page)| Some(page.as_ref()?.base.clone()));
        let base = answered.chain([hub.base(&view)]).collect();
        let vantages = answers.into_iter().flat_map(of_zone).collect();
        listed(VantagePage { vantages, base, incomplete: false }, &missed)
    }))
}

pub async fn coverage(State(hub): State<Arc<Hub>>, parts: Parts) -> Result<Response, Response> {
    #[derive(Deserialize)]
    struct Page {
        coverage: BTreeMap<RegionName, Value>,
        #[serde(default)]
        incomplete: bool,
    }
    let Gathered { answers, .. } =
        hub.gather(hub.all_zones(), &Request::of_caller(&parts, Bytes::new())).await?;
    let missed = hub.with_old_rosters(&answers, |page: &Page| page.incomplete);
    let mut coverage = BTreeMap::new();
    for (zone, page) in answers {
        let unheard = || {
            let states = hub.unheard_vantages(zone).into_iter().map(|it| (it.region, it.state.into()));
            let counts = count_coverage(states);
            counts.into_iter().map(|(region, counts)| (region, json!(counts))).collect()
        };
        coverage.extend(page.map_or_else(unheard, |page: Page| page.coverage));
    }
    Ok(listed(json!({"coverage": coverage}), &missed))
}

/// Each zone leaves out the attacks that it does not have.
pub async fn passing(State(hub): State<Arc<Hub>>, parts: Parts) -> Result<Response, Response> {
    let Gathered { answers, missed } =
        hub.gather(hub.all_zones(), &Request::of_caller(&parts, Bytes::new())).await?;
    let pages = answers.into_iter().filter_map(|(_, page): (_, Option<Passing>)| page);
    Ok(listed(Passing { attacks: pages.flat_map(|page| page.attacks).collect() }, &missed))
}

/// A page's `next` is a rank, which means the same in every zone.
pub async fn unconfirmed(
    State(hub): State<Arc<Hub>>,
    query: Result<Query<Selection>, QueryRejection>,
    parts: Parts,
) -> Answer<Result<Response, Response>> {
    let Query(Selection { region, limit, per_router, .. }) = query?;
    let region = hub.searched_region(region);
    let gathered =
        hub.gather(hub.zones_of(region.as_ref()).await?, &Request::of_caller(&parts, Bytes::new())).await;
    Ok(gathered.map(|Gathered { answers, missed }| {
        let pages: Vec<UnconfirmedPage> = answers.into_iter().filter_map(|(_, page)| page).collect();
        let (has_more, limit) = (pages.iter().any(|page| page.next.is_some()), unconfirmed_page_len(limit));
        let more = pages.iter().flat_map(|page| page.more.clone()).collect();
        let mut floods: Vec<_> = pages.into_iter().flat_map(|page| page.unconfirmed).collect();
        if let Some(per_router) = per_router {
            let all = UnconfirmedPage { unconfirmed: floods, next: None, more };
            return listed(all.share_among_routers(per_router.get(), limit), &missed);
        }
        let rank = |it: &UnconfirmedFlood| (it.began_ms, it.region.clone(), it.victim.unwrap_or(NO_VICTIM));
        floods.sort_by_key(|flood| Reverse(rank(flood)));
        let has_more = has_more || floods.len() > limit;
        floods.truncate(limit);
        let next = floods.last().filter(|_| has_more).map(|flood| rank_text(&rank(flood)));
        listed(UnconfirmedPage { unconfirmed: floods, next, more }, &missed)
    }))
}

pub async fn maintenance(State(hub): State<Arc<Hub>>) -> Response {
    let reading = hub.read(&hub.all_zones()).await;
    listed(windows(&reading.view, hub.base(&reading.view)), &reading.missed(hub.all_zones()))
}

pub fn windows(view: &View, base: Base) -> MaintenancePage {
    maintenance_page(view.time(clock::now()), &view.maintenance(), base).0
}
