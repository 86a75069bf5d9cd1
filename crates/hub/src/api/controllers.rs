//! What a controller that follows the hubs needs. It reports to every zone, through them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use floodwatch_client::clock;
use floodwatch_model::controller_report::{ControllerPage, LastReport, MAX_REPORT_BYTES};
use floodwatch_model::time::Mono;
use floodwatch_server::shared::{Answer, GrowthLog, GrowthSelection, Refusal, large_body};
use futures_util::future::join_all;
use serde::Deserialize;
use tokio::sync::Mutex;

use super::lists::Gathered;
use super::{Hub, listed};
use crate::zone::{Reply, Request};

/// A controller counts as down after 5 s, so no hung server may hold up its reports for that long.
const REPORT_WITHIN: Duration = Duration::from_millis(1_500);
const FORGET_WITHIN: Duration = Duration::from_secs(4);
const GROWTH_NEW_FOR: Duration = Duration::from_millis(250);

/// The hub keeps a log of its own, since only it can add up a victim's floods in several zones. It has its last sample's time.
pub struct Growth(Arc<Mutex<(GrowthLog, Option<Mono>)>>);

impl Default for Growth {
    fn default() -> Self {
        Self(Mutex::new((GrowthLog::new(None), None)).into())
    }
}

pub async fn growth(
    State(hub): State<Arc<Hub>>,
    query: Result<Query<GrowthSelection>, QueryRejection>,
) -> Answer<Response> {
    let (Query(GrowthSelection { after }), mut log) = (query?, hub.growth.0.clone().lock_owned().await);
    let is_due = log.1.is_none_or(|at| clock::now().mono.since(at) >= GROWTH_NEW_FOR);
    let sample = if is_due { Some(hub.open_attacks().await?) } else { None };
    let view = hub.view();
    let missed =
        Vec::from_iter(view.zones.iter().filter(|it| it.trouble.is_some()).map(|it| it.name.clone()));
    hub.compute(move || {
        if let Some((reading, open)) = sample {
            log.0.note(&reading.view.ledger(), &open);
            log.1 = Some(clock::now().mono);
        }
        listed(log.0.page(&after), &missed)
    })
    .await
}

pub async fn list(State(hub): State<Arc<Hub>>, parts: Parts) -> Result<Response, Response> {
    let Gathered { answers, missed } =
        hub.gather(hub.all_zones(), &Request::of_caller(&parts, Bytes::new())).await?;
    let pages = answers.into_iter().filter_map(|(_, page): (_, Option<ControllerPage>)| page);
    let mut reports: Vec<_> = pages.flat_map(|page| page.controllers).collect();
    reports.sort_by_key(|(_, last)| last.heard_ms);
    let mut controllers = BTreeMap::new();
    controllers.extend(reports);
    Ok(listed(ControllerPage { controllers, ..ControllerPage::default() }, &missed))
}

/// The answer of the zone that has heard that controller last.
pub async fn routes(State(hub): State<Arc<Hub>>, parts: Parts) -> Answer<Reply> {
    #[derive(Deserialize)]
    struct Routes {
        last: LastReport,
    }
    let request = Request::of_caller(&parts, Bytes::new());
    let replies = join_all(hub.all_zones().into_iter().map(|zone| hub.ask(zone, &request))).await;
    let heard_at = |reply: &Reply| reply.json().map(|routes: Routes| routes.last.heard_ms);
    hub.compute(move || replies.into_iter().flatten().max_by_key(heard_at)).await?.ok_or_else(no_zone)
}

/// One server's refusal is the answer, so that the controller sends its whole list if any lacks it.
pub async fn report(State(hub): State<Arc<Hub>>, parts: Parts, body: Body) -> Answer<Reply> {
    let request = Request::of_caller(&parts, large_body(body, MAX_REPORT_BYTES).await?);
    let heard = hub.zones.iter().filter(|zone| zone.is_answering());
    let replies = join_all(heard.map(|zone| zone.ask_each(&request, REPORT_WITHIN))).await;
    let replies = replies.into_iter().flatten().flatten().filter(|reply| !reply.status.is_server_error());
    let worst =
        replies.max_by_key(|reply| (reply.status == StatusCode::CONFLICT, reply.status.is_client_error()));
    worst.ok_or_else(no_zone)
}

/// Any server that still lists the controller would bring it back.
pub async fn forget(State(hub): State<Arc<Hub>>, parts: Parts) -> Answer<Response> {
    let request = Request::of_caller(&parts, Bytes::new());
    let replies = join_all(hub.zones.iter().map(|zone| zone.ask_each(&request, FORGET_WITHIN))).await;
    for (zone, replies) in hub.zones.iter().zip(replies) {
        for reply in replies {
            let silent = || Refusal::unavailable(format!("a server of zone {} does not answer", zone.name));
            let reply = reply.ok_or_else(silent)?;
            if !reply.status.is_success() {
                return Ok(reply.into_response());
            }
        }
    }
    Ok(StatusCode::NO_CONTENT.into_response())
}

fn no_zone() -> Refusal {
    Refusal::unavailable("this hub reaches no zone: ask another")
}
