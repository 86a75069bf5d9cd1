//! The samples that rules are mined from and tried on. A rule applies in every zone, so each is asked for its calm traffic.

use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use floodwatch_model::attack::AttackId;
use floodwatch_model::header::AttackHeaders;
use floodwatch_server::shared::{Answer, WantedHeaders};
use futures_util::future::join_all;

use super::Hub;
use super::lists::Gathered;
use crate::zone::Request;

pub async fn of_attack(
    State(hub): State<Arc<Hub>>,
    id: Result<Path<AttackId>, PathRejection>,
    wanted: Result<Query<WantedHeaders>, QueryRejection>,
    parts: Parts,
) -> Answer<Response> {
    let (Path(id), Query(WantedHeaders { calm, nearby })) = (id?, wanted?);
    let (zone, request) = (hub.zone_of(&id.region).await?, Request::of_caller(&parts, Bytes::new()));
    let wants_calm = calm != Some(false);
    let attack = hub.view().zones[zone].open.as_ref().and_then(|open| open.get(&id));
    let search = attack.filter(|_| wants_calm && !nearby).and_then(|attack| {
        let mut search = request.clone();
        search.path = format!("/v1/calm?prefix={}&before_ms={}", attack.victim?, attack.began_ms.0);
        Some(search)
    });
    let ask_for_calm = async |other: usize| {
        let reply = if let Some(search) = &search { hub.ask(other, search).await } else { None };
        (hub.zones[other].name.clone(), reply.filter(|reply| reply.status.is_success()))
    };
    let others = hub.all_zones().into_iter().filter(|&other| other != zone);
    let (own, others) = tokio::join!(hub.ask(zone, &request), join_all(others.map(ask_for_calm)));
    let own = own.ok_or_else(|| hub.out_of_reach(zone))?;
    if !wants_calm || !own.status.is_success() {
        return Ok(own.into_response());
    }
    hub.compute(move || {
        let mut all: AttackHeaders = own.json().unwrap_or_default();
        others
            .into_iter()
            .for_each(|(zone, reply)| all.add_zone(&zone, reply.and_then(|reply| reply.json())));
        Json(all).into_response()
    })
    .await
}

pub async fn calm(State(hub): State<Arc<Hub>>, parts: Parts) -> Result<Response, Response> {
    let Gathered { answers, .. } =
        hub.gather(hub.all_zones(), &Request::of_caller(&parts, Bytes::new())).await?;
    let mut all = AttackHeaders { unheard: Some([].into()), ..AttackHeaders::default() };
    answers.into_iter().for_each(|(zone, answer)| all.add_zone(&hub.zones[zone].name, answer));
    hub.compute(move || Json(all).into_response()).await.map_err(IntoResponse::into_response)
}
