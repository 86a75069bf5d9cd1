//! Traffic outside an alarm: graphs, the busiest destinations, and why an address is a victim or is none.
//!
//! With `addable=true` each path answers in a form that a hub can add to other zones'. That form is no part of the API.

use std::net::IpAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use floodwatch_model::run::Period;
use floodwatch_model::traffic::{Explanation, Measure, Top, TrafficSeries};
use floodwatch_node::{OpenAttacks, Sort};
use floodwatch_telemetry::explain::AddressFacts;
use floodwatch_telemetry::load::Account;
use floodwatch_telemetry::survey::{MOST_TOP_ROWS, Survey};
use floodwatch_telemetry::wire;
use serde::Deserialize;
use utoipa::IntoParams;

use super::error::{Answer, Refusal};
use super::unconfirmed::OVER_AFTER;
use super::{Api, parameters};
use crate::unconfirmed::Row;

const DEFAULT_PERIOD: Duration = Duration::from_hours(1);
const DEFAULT_TOP_ROWS: usize = 10;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct GraphSelection {
    /// The whole name, in either case. By default, all protected addresses together.
    customer: Option<String>,
    /// Unix milliseconds, or RFC 3339. By default an hour before `until`.
    since: Option<String>,
    /// By default now.
    until: Option<String>,
    #[serde(default)]
    #[param(ignore)]
    addable: bool,
}

/// A customer's traffic over the last 35 days at most
///
/// Steps are 10 s long within the last two hours, 5 minutes for up to three days within the last week, and otherwise an hour.
#[utoipa::path(get, path = "/v1/traffic", operation_id = "traffic", params(GraphSelection), responses(
    (status = 200, description = "The graph", body = TrafficSeries),
    (status = 400, description = "A bad parameter", body = Refusal),
    (status = 404, description = "No such customer", body = Refusal),
    (status = 503, description = "This server keeps no graphs, and cannot reach one that does", body = Refusal),
))]
pub async fn graph(
    State(api): State<Arc<Api>>,
    query: Result<Query<GraphSelection>, QueryRejection>,
) -> Answer<Response> {
    let Query(GraphSelection { customer, since, until, addable }) = query?;
    let (since, until) = parameters::period(since.as_deref(), until.as_deref())?;
    let until = until.unwrap_or(api.telemetry.clock.now().wall);
    let period = Period { from: since.unwrap_or(until - DEFAULT_PERIOD), until };
    let customers = api.telemetry.with_subscriber(|it, _| it.customers()).await;
    let account = customer.map_or(Ok(Account::ALL), |name| {
        let unknown =
            || Refusal::new(StatusCode::NOT_FOUND, format!("the prefix list has no customer named {name:?}"));
        customers.find(&name).ok_or_else(|| unknown().with_code("no-customer"))
    })?;
    let series = api.telemetry.series(&api.peers, account, period).await;
    let series =
        series.ok_or_else(|| Refusal::unavailable("this server cannot reach a member: ask another"))?;
    Ok(if addable {
        Json(series).into_response()
    } else {
        Json(TrafficSeries::from(&series)).into_response()
    })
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
    pub fn of(&self, survey: Survey) -> Top {
        survey.top(self.by, self.limit.map_or(DEFAULT_TOP_ROWS, |limit| limit.get().min(MOST_TOP_ROWS)))
    }
}

/// The hosts, prefixes and customers that receive the most traffic now
#[utoipa::path(get, path = "/v1/top", params(TopSelection), responses(
    (status = 200, description = "The lists", body = Top),
    (status = 400, description = "A bad parameter", body = Refusal),
    (status = 503, description = "Too many such questions are under way", body = Refusal),
))]
pub async fn top(
    State(api): State<Arc<Api>>,
    query: Result<Query<TopSelection>, QueryRejection>,
) -> Answer<Response> {
    let Query(selection) = query?;
    let survey = api.survey(wire::Query::Top(selection.by)).await?;
    Ok(if selection.addable {
        Json(survey).into_response()
    } else {
        Json(selection.of(survey)).into_response()
    })
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AddressSelection {
    /// An IPv4 or IPv6 address.
    address: String,
    #[serde(default)]
    #[param(ignore)]
    addable: bool,
}

/// An address's traffic now, its baseline and its limits, and why it is or is not under attack
#[utoipa::path(get, path = "/v1/explain", params(AddressSelection), responses(
    (status = 200, description = "The explanation", body = Explanation),
    (status = 400, description = "A bad parameter", body = Refusal),
    (status = 503, description = "This server cannot vouch for the open attacks", body = Refusal),
))]
pub async fn explain(
    State(api): State<Arc<Api>>,
    query: Result<Query<AddressSelection>, QueryRejection>,
) -> Answer<Response> {
    let Query(AddressSelection { address: text, addable }) = query?;
    let host = parameters::prefix(text.trim()).ok().filter(|net| net.prefix_len() == net.max_prefix_len());
    let address: IpAddr = host
        .ok_or_else(|| parameters::refusal(&text, "one address, such as 203.0.113.77"))?
        .addr()
        .to_canonical();
    let (open, survey) = tokio::try_join!(api.open_attacks(None), api.survey(wire::Query::Address(address)))?;
    let mut facts = AddressFacts::new(address, api.revisions.config().topology.prefixes(), survey);
    let (now, history) = (api.telemetry.clock.now().wall, api.unconfirmed.clone());
    api.compute(move || {
        let own = OpenAttacks::sorted_among([&*open], Sort::Newest, None, |it| {
            it.victim.is_some_and(|victim| victim.contains(&address))
        });
        facts.attacks = own.map(|attack| attack.id).collect();
        let is_present =
            |row: &Row| row.victim.contains(&address) && now.since(row.last_seen_at) < OVER_AFTER;
        facts.is_unconfirmed = !history.lock().search(None, 1, is_present).is_empty();
        if addable { Json(facts).into_response() } else { Json(facts.explain()).into_response() }
    })
    .await
}

impl Api {
    async fn survey(&self, query: wire::Query) -> Answer<Survey> {
        let survey = self.telemetry.survey(query).await;
        survey
            .ok_or_else(|| Refusal::unavailable("too many questions about traffic are under way: try again"))
    }
}
