//! What the controllers of all zones have done.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::request::Parts;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use floodwatch_client::{clock, take_newer};
use floodwatch_model::attack::AttackId;
use floodwatch_model::mitigation::DiversionPage;
use floodwatch_model::names::ZoneName;
use floodwatch_server::shared::{
    Answer, Preview, PreviewQuestion, PreviewSelection, Refusal, check_protection,
};
use futures_util::future::join_all;
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::time::sleep;

use super::lists::Gathered;
use super::{Hub, listed};
use crate::zone::{Request, Zone};

const FILE: &str = "diversions.json";
const SAVE_EVERY: Duration = Duration::from_secs(2);
/// A long list is fetched less often.
const MOST_BYTES_PER_S: usize = 100_000;

/// Each zone's last answer. Its routes stay in force while it is out of reach, so they stay listed.
#[derive(Default)]
pub struct LastLists(Mutex<HashMap<usize, DiversionPage>>);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Selection {
    attack: Option<AttackId>,
    order: Option<u64>,
    #[serde(default)]
    past: bool,
    orders: Option<bool>,
    rows: Option<bool>,
    #[serde(default)]
    protection: bool,
}

pub async fn list(
    State(hub): State<Arc<Hub>>,
    query: Result<Query<Selection>, QueryRejection>,
    parts: Parts,
) -> Answer<Response> {
    let Query(Selection { attack, order, past, orders, rows, protection }) = query?;
    check_protection(protection, attack.is_some() || order.is_some())?;
    if let Some(id) = order {
        return of_order(&hub, id, rows != Some(false), &parts).await;
    }
    if let Some(attack) = attack {
        return of_attack(&hub, &attack, &Request::of_caller(&parts, Bytes::new())).await;
    }
    let ordered = if orders == Some(false) { Vec::new() } else { hub.all_zones() };
    let (gathered, reading) = tokio::join!(hub.all_routes(&parts, past), hub.read(&ordered));
    let (mut page, mut missed) = match gathered {
        Ok(gathered) => gathered,
        Err(refusal) => return Ok(refusal),
    };
    if !ordered.is_empty() {
        let book = &reading.view.orders;
        page.orders = if past { book.all() } else { book.standing_at(reading.view.time(clock::now())) };
    }
    missed.extend(reading.missed(ordered));
    missed.sort();
    missed.dedup();
    let list = hub.prefix_list();
    hub.compute(move || {
        if protection {
            let open = reading.view.zones.iter().filter_map(|zone| zone.open.as_ref());
            page.add_protection(open.flat_map(|open| open.newest(None, usize::MAX)), &list);
        }
        listed(page, &missed)
    })
    .await
}

impl Hub {
    /// With no orders. The zones that it has missed are listed as they last answered.
    pub(super) async fn all_routes(
        &self,
        parts: &Parts,
        past: bool,
    ) -> Result<(DiversionPage, Vec<ZoneName>), Response> {
        let mut request = Request::of_caller(parts, Bytes::new());
        request.path = format!("/v1/diversions?past={past}&orders=false");
        let Gathered { answers, missed } = self.gather(self.all_zones(), &request).await?;
        let mut page = DiversionPage::default();
        for (zone, answer) in answers {
            take_newer(&mut page, self.last_diversions.note(zone, answer));
        }
        Ok((page, missed))
    }
}

/// So the hub has a zone's routes after its own restart too, and if nobody had asked for them before a cut.
pub async fn keep_saving(hub: Arc<Hub>, index: usize) {
    let (zone, mut saved) = (&hub.zones[index], None);
    loop {
        let reply =
            hub.ask(index, &zone.own_request(Method::GET, "/v1/diversions?orders=false", Bytes::new())).await;
        let bytes = reply.as_ref().map_or(0, |reply| reply.body.len());
        if let Ok(Some(page)) = hub.compute(move || reply?.json::<DiversionPage>()).await {
            let page = hub.last_diversions.note(index, Some(page));
            let routes = Some((page.diversions, page.waiting));
            if routes != saved && zone.write_note(FILE, &hub.last_diversions.note(index, None)).await.is_ok()
            {
                saved = routes;
            }
        }
        sleep(SAVE_EVERY.max(Duration::from_secs((bytes / MOST_BYTES_PER_S) as u64))).await;
    }
}

impl LastLists {
    pub fn saved(zones: &[Arc<Zone>]) -> Self {
        Self(Mutex::new(zones.iter().filter_map(|zone| Some((zone.index, zone.read_note(FILE)?))).collect()))
    }

    /// Without an answer it gives the last, in which no controller is known to be up.
    fn note(&self, zone: usize, answer: Option<DiversionPage>) -> DiversionPage {
        let mut lists = self.0.lock();
        let last = lists.entry(zone).or_default();
        let Some(page) = answer else { return last.clone() };
        *last = DiversionPage { past: Vec::new(), ..page.clone() };
        last.controllers.iter_mut().for_each(|it| (it.up, it.out_of_reach) = (false, true));
        page
    }
}

/// Only the attack's own zone can say what was done for it.
async fn of_attack(hub: &Hub, attack: &AttackId, request: &Request) -> Answer<Response> {
    let zone = hub.zone_of(&attack.region).await?;
    let Some(reply) = hub.ask_patiently(zone, request).await else {
        let mut page = hub.last_diversions.note(zone, None);
        for list in [&mut page.diversions, &mut page.waiting] {
            list.retain(|done| done.attacks.contains(attack));
        }
        return Ok(listed(page, &[hub.zones[zone].name.clone()]));
    };
    let book = hub.view().orders.clone();
    hub.compute(move || {
        let Some(mut page) = reply.json::<DiversionPage>() else { return reply.into_response() };
        page.orders.iter_mut().for_each(|order| *order = book.as_listed(zone, order));
        listed(page, &[])
    })
    .await
}

/// Each zone is asked by its own id of the order. The controllers of a zone that lacks the order lack it too.
async fn of_order(hub: &Hub, id: u64, has_rows: bool, parts: &Parts) -> Answer<Response> {
    let mut book = hub.view().orders.clone();
    if book.get(id).is_none() {
        book = hub.read(&hub.all_zones()).await.view.orders.clone();
    }
    let unknown = || Refusal::new(StatusCode::NOT_FOUND, format!("this hub knows no order {id}"));
    let order = book.get(id).ok_or_else(unknown)?;
    let zones = hub.zones_of(order.attack.as_ref().map(|attack| &attack.region)).await?;
    let ask = async |zone| {
        let query = book.id_in(zone, id).map_or("orders=false".into(), |own| format!("order={own}"));
        let mut request = Request::of_caller(parts, Bytes::new());
        request.path = format!("{}?{query}&rows={has_rows}", parts.uri.path());
        (zone, hub.gather::<DiversionPage>(vec![zone], &request).await)
    };
    let (mut page, mut missed) = (DiversionPage::default(), Vec::new());
    for (zone, gathered) in join_all(zones.into_iter().map(ask)).await {
        let mut gathered = match gathered {
            Ok(gathered) => gathered,
            Err(refusal) => return Ok(refusal),
        };
        missed.append(&mut gathered.missed);
        let mut own = gathered.answers.remove(0).1.unwrap_or_else(|| hub.last_diversions.note(zone, None));
        own.controllers.iter_mut().for_each(|status| _ = status.has_order.get_or_insert(false));
        take_newer(&mut page, own);
    }
    page.narrow_to(order);
    if !has_rows {
        page = DiversionPage { controllers: page.controllers, orders: page.orders, ..Default::default() };
    }
    Ok(listed(page, &missed))
}

pub async fn preview(
    State(hub): State<Arc<Hub>>,
    query: Result<Query<PreviewSelection>, QueryRejection>,
    parts: Parts,
) -> Answer<Response> {
    let question = PreviewQuestion::of(query?.0)?;
    let Gathered { answers, missed } =
        match hub.gather(hub.all_zones(), &Request::of_caller(&parts, Bytes::new())).await {
            Ok(gathered) => gathered,
            Err(refusal) => return Ok(refusal),
        };
    let zones = answers.into_iter().filter_map(|(_, preview)| preview);
    hub.compute(move || listed(Preview::joined(zones).in_words(&question, &missed), &missed)).await
}
