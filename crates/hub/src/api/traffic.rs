//! Traffic outside an alarm. A customer's traffic can enter in any zone, so the zones' answers are added up.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use floodwatch_model::traffic::TrafficSeries;
use floodwatch_server::shared::{Answer, TopSelection};
use floodwatch_telemetry::explain::AddressFacts;
use floodwatch_telemetry::load::LoadSeries;
use floodwatch_telemetry::survey::Survey;
use futures_util::future::join_all;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Hub, listed};
use crate::zone::{Reply, Request};

pub async fn graph(State(hub): State<Arc<Hub>>, parts: Parts) -> Answer<Response> {
    hub.add_up(&parts, LoadSeries::add, |sum| TrafficSeries::from(&sum)).await
}

pub async fn top(
    State(hub): State<Arc<Hub>>,
    query: Result<Query<TopSelection>, QueryRejection>,
    parts: Parts,
) -> Answer<Response> {
    let Query(selection) = query?;
    hub.add_up(&parts, Survey::add, |sum| selection.of(sum)).await
}

pub async fn explain(State(hub): State<Arc<Hub>>, parts: Parts) -> Answer<Response> {
    hub.add_up(&parts, AddressFacts::add, AddressFacts::explain).await
}

impl Hub {
    /// If no zone answers, a zone's refusal is the hub's.
    async fn add_up<T: DeserializeOwned, Shown: Serialize>(
        &self,
        parts: &Parts,
        add: fn(&mut T, T),
        show: impl FnOnce(T) -> Shown,
    ) -> Answer<Response> {
        let mut request = Request::of_caller(parts, Bytes::new());
        request.path += if parts.uri.query().is_some() { "&addable=true" } else { "?addable=true" };
        let replies = join_all(self.all_zones().into_iter().map(|zone| self.ask(zone, &request))).await;
        let (mut sum, mut missed) = (None, Vec::new());
        for (zone, reply) in self.zones.iter().zip(&replies) {
            match (reply.as_ref().and_then(Reply::json), &mut sum) {
                (Some(own), Some(sum)) => add(sum, own),
                (Some(own), None) => sum = Some(own),
                // That zone's list does not have the customer.
                (None, _) if reply.as_ref().is_some_and(|it| it.status == StatusCode::NOT_FOUND) => {}
                (None, _) => missed.push(zone.name.clone()),
            }
        }
        match sum {
            Some(sum) => Ok(listed(show(sum), &missed)),
            None => {
                Ok(replies.into_iter().flatten().next().ok_or_else(|| self.out_of_reach(0))?.into_response())
            }
        }
    }
}
