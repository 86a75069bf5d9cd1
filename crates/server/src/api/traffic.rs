//! All traffic, flood or not: a customer's steps, and the busiest customers and hosts.
//!
//! With `addable=true` each path answers in a form that a hub can add to other zones'. That form is no part of the API.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use floodwatch_evidence::traffic::busiest::{Busiest, MOST_ROWS};
use floodwatch_evidence::traffic::series::LoadSeries;
use floodwatch_evidence::traffic::{Account, store};
use floodwatch_model::run::Period;
use floodwatch_model::time::UnixMs;
use floodwatch_model::traffic::{Measure, Top, TrafficSeries};
use serde::Deserialize;
use smol_str::SmolStr;
use utoipa::IntoParams;

use super::error::{Answer, Refusal};
use super::regions::{Range, page_of_verdicts};
use super::{Api, parameters};

const DEFAULT_PERIOD: Duration = Duration::from_hours(1);
const DEFAULT_ROWS: usize = 10;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// The whole name, in either case. By default, all protected addresses together.
    #[param(value_type = Option<String>)]
    pub customer: Option<SmolStr>,
    /// Unix milliseconds, or RFC 3339. By default an hour before `until`.
    pub since: Option<String>,
    /// By default now.
    pub until: Option<String>,
    /// Give steps of at least this length, or else of a day.
    pub step_ms: Option<u64>,
    #[serde(default)]
    #[param(ignore)]
    addable: bool,
}

/// A customer's traffic, step by step, for up to 400 days
///
/// It has the shortest steps that are still kept, and of which it needs no more than 1,000: 10 s for 3 hours, 5 minutes for
/// 8 days, an hour for 70 days, and then a day.
#[utoipa::path(get, path = "/v1/traffic", operation_id = "traffic", params(Selection), responses(
    (status = 200, description = "The plain mean of each step", body = TrafficSeries),
    (status = 400, description = "A bad parameter", body = Refusal),
    (status = 404, description = "No such customer is listed, or had traffic in that period", body = Refusal),
    (status = 503, description = "This server keeps no record of traffic, and cannot reach one that does", body = Refusal),
))]
pub async fn graph(
    State(api): State<Arc<Api>>,
    query: Result<Query<Selection>, QueryRejection>,
) -> Answer<Response> {
    let Query(Selection { customer, since, until, step_ms, addable }) = query?;
    let (since, until) = parameters::period(since.as_deref(), until.as_deref())?;
    let until = until.unwrap_or(api.profiles.now());
    let period = Period { from: since.unwrap_or(until - DEFAULT_PERIOD), until };
    let name = customer.as_ref();
    let account = name.map_or(Account::ALL, |name| Account::of(name));
    let is_listed = api.profiles.senders().customer(account).is_some();
    let selection = store::Selection { account, period, least_step_ms: step_ms.unwrap_or(0) };
    let series = api.profiles.series(&api.peers, selection).await.ok_or_else(no_member)?;
    if let Some(name) = name.filter(|_| !is_listed && !series.has_traffic()) {
        let why = format!("the prefix list has no customer named {name:?}");
        return Err(Refusal::new(StatusCode::NOT_FOUND, why).with_code("no-customer"));
    }
    let mut series = LoadSeries { customer: name.cloned(), ..series };
    if addable && series.recorded_from.is_none_or(|from| period.from < from) {
        series.set_running_since(first_verdict(&api).await.unwrap_or_default());
    }
    Ok(if addable {
        Json(series).into_response()
    } else {
        Json(TrafficSeries::from(&series)).into_response()
    })
}

/// When this zone began to watch its routers. A rebuilt zone has its ledger back, but not its record of traffic.
/// None if that cannot be read.
async fn first_verdict(api: &Api) -> Option<UnixMs> {
    let (feed, mut first) = (api.node.feeds.borrow().clone()?, api.profiles.now());
    for (region, _) in feed.heads().regions.into_iter().filter(|&(_, head)| head > 0) {
        let range = Range { after: None, limit: Some(NonZeroUsize::MIN) };
        let page = page_of_verdicts(&feed, &api.archive, region, &range).await.ok()?;
        first = first.min(page.verdicts.first().filter(|_| page.lost.is_none())?.epoch.start());
    }
    Some(first)
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TopSelection {
    /// Sort by `bps`, which is the default, or by `pps`.
    #[serde(default)]
    #[param(value_type = Option<String>)]
    by: Measure,
    /// The length of each list: 10 by default, and never over 100.
    #[param(value_type = Option<u64>, minimum = 1)]
    limit: Option<NonZeroUsize>,
    #[serde(default)]
    #[param(ignore)]
    addable: bool,
}

impl TopSelection {
    pub fn of(&self, busiest: Busiest) -> Top {
        busiest.top(self.by, self.limit.map_or(DEFAULT_ROWS, |limit| limit.get().min(MOST_ROWS)))
    }
}

/// The customers and hosts that received the most in the latest complete step
#[utoipa::path(get, path = "/v1/top", params(TopSelection), responses(
    (status = 200, description = "The lists", body = Top),
    (status = 400, description = "A bad parameter", body = Refusal),
    (status = 503, description = "This server keeps no record of traffic, and cannot reach one that does", body = Refusal),
))]
pub async fn top(
    State(api): State<Arc<Api>>,
    query: Result<Query<TopSelection>, QueryRejection>,
) -> Answer<Response> {
    let Query(selection) = query?;
    let busiest = api.profiles.busiest(&api.peers).await.ok_or_else(no_member)?;
    Ok(if selection.addable {
        Json(busiest).into_response()
    } else {
        Json(selection.of(busiest)).into_response()
    })
}

fn no_member() -> Refusal {
    Refusal::unavailable("this server keeps no record of traffic, and cannot reach a member: ask another")
}
