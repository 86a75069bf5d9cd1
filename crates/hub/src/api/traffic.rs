//! All traffic, flood or not. A customer's traffic can enter in any zone, so the zones' answers are added up.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use floodwatch_model::names::ZoneName;
use floodwatch_model::traffic::TrafficSeries;
use floodwatch_server::shared::{Answer, Busiest, LoadSeries, TopSelection, TrafficSelection, respelled};
use futures_util::future::join_all;
use serde::de::DeserializeOwned;

use super::{Hub, listed};
use crate::zone::{Reply, Request};

pub async fn graph(
    State(hub): State<Arc<Hub>>,
    query: Result<Query<TrafficSelection>, QueryRejection>,
    parts: Parts,
) -> Answer<Response> {
    let Query(TrafficSelection { customer, since, until, mut step_ms, .. }) = query?;
    let given = [("customer", customer.as_deref()), ("since", since.as_deref()), ("until", until.as_deref())];
    loop {
        let step = step_ms.map(|ms| ms.to_string());
        let all = given.into_iter().chain([("step_ms", step.as_deref()), ("addable", Some("true"))]);
        let pairs = all.filter_map(|(name, value)| Some((name, value?)));
        let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(pairs).finish();
        let (mut zones, missed) =
            match hub.ask_all::<LoadSeries>(&parts, format!("/v1/traffic?{query}")).await {
                Ok(answers) => answers,
                Err(refusal) => return Ok(refusal),
            };
        // A zone with a longer record may have chosen longer steps. Then all are asked for those.
        let longest = zones.iter().map(|it| it.step_ms).max();
        if longest > step_ms && zones.iter().any(|it| Some(it.step_ms) != longest) {
            step_ms = longest;
            continue;
        }
        let mut sum = zones.pop().unwrap_or_default();
        zones.into_iter().for_each(|zone| sum.add(zone));
        let mut series = TrafficSeries::from(&sum);
        series.complete_from_ms.take_if(|_| !missed.is_empty());
        return Ok(listed(series, &missed));
    }
}

/// Only all zones together can say that a name has had no traffic.
pub async fn respell(State(hub): State<Arc<Hub>>, request: axum::extract::Request) -> axum::extract::Request {
    let is_stranger = async |parts: &Parts, name: &str| {
        let name = String::from_iter(form_urlencoded::byte_serialize(name.as_bytes()));
        let request = Request {
            path: format!("/v1/traffic?customer={name}&since=0"),
            ..Request::of_caller(parts, Bytes::new())
        };
        let replies = join_all(hub.all_zones().into_iter().map(|zone| hub.ask(zone, &request))).await;
        replies.iter().all(|reply| reply.as_ref().is_some_and(|it| it.status == StatusCode::NOT_FOUND))
    };
    respelled(request, || hub.prefix_list(), is_stranger).await
}

pub async fn top(
    State(hub): State<Arc<Hub>>,
    query: Result<Query<TopSelection>, QueryRejection>,
    parts: Parts,
) -> Answer<Response> {
    let Query(selection) = query?;
    let answers = hub.ask_all(&parts, "/v1/top?addable=true".into()).await;
    Ok(answers.map_or_else(
        |refusal| refusal,
        |(zones, missed)| {
            let mut sum = Busiest::default();
            zones.into_iter().for_each(|zone| sum.add(zone));
            listed(selection.of(sum), &missed)
        },
    ))
}

impl Hub {
    /// With the zones that it has missed. If no zone has an answer, a zone's refusal is the hub's.
    async fn ask_all<T: DeserializeOwned>(
        &self,
        parts: &Parts,
        path: String,
    ) -> Result<(Vec<T>, Vec<ZoneName>), Response> {
        let request = Request { path, ..Request::of_caller(parts, Bytes::new()) };
        let replies =
            join_all(self.all_zones().into_iter().map(|zone| self.ask_patiently(zone, &request))).await;
        let (mut answers, mut missed) = (Vec::new(), Vec::new());
        for (zone, reply) in self.zones.iter().zip(&replies) {
            match reply.as_ref().and_then(Reply::json) {
                Some(answer) => answers.push(answer),
                // That zone has never carried the customer's traffic.
                None if reply.as_ref().is_some_and(|it| it.status == StatusCode::NOT_FOUND) => {}
                None => missed.push(zone.name.clone()),
            }
        }
        if answers.is_empty() {
            let refusal = replies.into_iter().flatten().next();
            return Err(refusal.map_or_else(|| self.out_of_reach(0).into_response(), Reply::into_response));
        }
        Ok((answers, missed))
    }
}
