//! What the controllers of all zones have done. A controller that follows the hubs reports to every zone, through them.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use floodwatch_client::{clock, take_newer};
use floodwatch_model::attack::AttackId;
use floodwatch_model::controller_report::MAX_REPORT_BYTES;
use floodwatch_model::mitigation::{Diversion, DiversionPage, ReleasePreview};
use floodwatch_server::shared::{Answer, Refusal, large_body};
use futures_util::future::join_all;
use parking_lot::Mutex;
use serde::Deserialize;

use super::lists::Gathered;
use super::{Hub, listed};
use crate::zone::{Reply, Request};

/// A controller counts as down after 5 s, so no hung server may hold up its reports for that long.
const REPORT_WITHIN: Duration = Duration::from_millis(1_500);
const FORGET_WITHIN: Duration = Duration::from_secs(4);

/// Each zone's last answer. Its routes stay in force while it is out of reach, so they stay listed.
#[derive(Default)]
pub struct LastLists(Mutex<HashMap<usize, DiversionPage>>);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Selection {
    attack: Option<AttackId>,
    #[serde(default)]
    past: bool,
    orders: Option<bool>,
}

pub async fn list(
    State(hub): State<Arc<Hub>>,
    query: Result<Query<Selection>, QueryRejection>,
    parts: Parts,
) -> Answer<Response> {
    let Query(Selection { attack, past, orders }) = query?;
    let mut request = Request::of_caller(&parts, Bytes::new());
    if let Some(attack) = attack {
        return of_attack(&hub, hub.zone_of(&attack.region)?, &request).await;
    }
    request.path = format!("{}?past={past}&orders=false", parts.uri.path());
    let ordered = if orders == Some(false) { Vec::new() } else { hub.all_zones() };
    let (gathered, reading) = tokio::join!(hub.gather(hub.all_zones(), &request), hub.read(&ordered));
    let Gathered { answers, mut missed } = match gathered {
        Ok(gathered) => gathered,
        Err(refusal) => return Ok(refusal),
    };
    let mut page = DiversionPage::default();
    for (zone, answer) in answers {
        take_newer(&mut page, hub.last_diversions.note(zone, answer));
    }
    if !ordered.is_empty() {
        let book = &reading.view.orders;
        page.orders = if past { book.all() } else { book.standing_at(reading.view.time(clock::now())) };
    }
    missed.extend(reading.missed(ordered));
    missed.sort();
    missed.dedup();
    hub.compute(move || listed(page, &missed)).await
}

impl LastLists {
    /// Without an answer it gives the last, in which no controller is known to be up.
    fn note(&self, zone: usize, answer: Option<DiversionPage>) -> DiversionPage {
        let mut lists = self.0.lock();
        let last = lists.entry(zone).or_default();
        let Some(page) = answer else { return last.clone() };
        *last = DiversionPage { past: Vec::new(), ..page.clone() };
        last.controllers.iter_mut().for_each(|controller| controller.up = false);
        page
    }
}

/// Only the attack's own zone can say what was done for it.
async fn of_attack(hub: &Hub, zone: usize, request: &Request) -> Answer<Response> {
    let reply = hub.ask(zone, request).await.ok_or_else(|| hub.out_of_reach(zone))?;
    let Some(mut page) = reply.json::<DiversionPage>() else { return Ok(reply.into_response()) };
    let view = hub.view();
    page.orders = page.orders.iter().filter_map(|order| view.orders.find(zone, order.id)).cloned().collect();
    Ok(listed(page, &[]))
}

/// A route of a controller that reports to every zone is listed once. It may protect attacks in several.
pub async fn release_preview(State(hub): State<Arc<Hub>>, parts: Parts) -> Result<Response, Response> {
    let Gathered { answers, missed } =
        hub.gather(hub.all_zones(), &Request::of_caller(&parts, Bytes::new())).await?;
    let (mut withdrawn, mut unprotected, mut seen) = (Vec::new(), BTreeMap::new(), HashSet::new());
    for preview in answers.into_iter().filter_map(|(_, preview): (_, Option<ReleasePreview>)| preview) {
        let key = |it: &Arc<Diversion>| {
            (it.controller.clone(), it.output.clone(), it.prefix, it.action, it.rule.clone())
        };
        withdrawn.extend(preview.withdrawn.into_iter().filter(|route| seen.insert(key(route))));
        unprotected.extend(preview.unprotected.into_iter().map(|attack| (attack.id.clone(), attack)));
    }
    Ok(listed(ReleasePreview { withdrawn, unprotected: unprotected.into_values().rev().collect() }, &missed))
}

/// One server's refusal is the answer, so that the controller sends its whole list if any lacks it.
pub async fn report(State(hub): State<Arc<Hub>>, parts: Parts, body: Body) -> Answer<Reply> {
    let request = Request::of_caller(&parts, large_body(body, MAX_REPORT_BYTES).await?);
    let heard = hub.zones.iter().filter(|zone| zone.is_answering());
    let replies = join_all(heard.map(|zone| zone.ask_each(&request, REPORT_WITHIN))).await;
    let replies = replies.into_iter().flatten().flatten().filter(|reply| !reply.status.is_server_error());
    let worst =
        replies.max_by_key(|reply| (reply.status == StatusCode::CONFLICT, reply.status.is_client_error()));
    worst.ok_or_else(|| Refusal::unavailable("this hub reaches no zone: ask another"))
}

/// Any server that still lists the controller would bring it back.
pub async fn forget(State(hub): State<Arc<Hub>>, parts: Parts) -> Answer<Response> {
    let request = Request::of_caller(&parts, Bytes::new());
    let replies = join_all(hub.zones.iter().map(|zone| zone.ask_each(&request, FORGET_WITHIN))).await;
    for (zone, replies) in hub.zones.iter().zip(replies) {
        for reply in replies {
            let silent =
                || Refusal::unavailable(format!("a server of zone {} does not answer", zone.entry.name));
            let reply = reply.ok_or_else(silent)?;
            if !reply.status.is_success() {
                return Ok(reply.into_response());
            }
        }
    }
    Ok(StatusCode::NO_CONTENT.into_response())
}
