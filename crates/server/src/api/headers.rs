//! The samples that Flowspec rules are mined from, and tried on.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use floodwatch_evidence::wire::{Search, Subject};
use floodwatch_model::attack::AttackId;
use floodwatch_model::flowspec::Rule;
use floodwatch_model::header::AttackHeaders;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::UnixMs;
use ipnet::IpNet;
use serde::Deserialize;
use utoipa::IntoParams;

use super::Api;
use super::error::{Answer, Refusal};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Wanted {
    /// `false` leaves out the traffic from before the attack, which does not change.
    pub calm: Option<bool>,
    /// `true` asks only the attack's region for that, which is quicker. Other regions are then unheard.
    #[serde(default)]
    pub nearby: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Searched {
    #[param(value_type = String)]
    prefix: IpNet,
    /// When a flood on it began. By default 10 s ago, since a younger flood may have no attack yet.
    #[param(value_type = Option<u64>)]
    before_ms: Option<UnixMs>,
    /// In the words of `/v1/diversions`. The answer then has one header for each address and router at which it matches.
    rule: Option<String>,
}

/// Sampled headers of all that an open attack's victim gets now, and got before
#[utoipa::path(get, path = "/v1/attacks/{id}/headers", params(("id" = String, Path), Wanted), responses(
    (status = 200, description = "The headers. There are none once the attack has ended", body = AttackHeaders),
    (status = 400, description = "A parameter cannot be read", body = Refusal),
    (status = 404, description = "No such attack", body = Refusal),
    (status = 503, description = "This server cannot vouch for the attack", body = Refusal),
))]
pub async fn headers(
    State(api): State<Arc<Api>>,
    id: Result<Path<AttackId>, PathRejection>,
    wanted: Result<Query<Wanted>, QueryRejection>,
) -> Answer<Response> {
    let (Query(Wanted { calm, nearby }), attack) = (wanted?, api.attack_by_id(&id?.0).await?);
    let subjects: &[Subject] = match (calm, nearby) {
        (Some(false), _) => &[Subject::Recent],
        (_, true) => &[Subject::Recent, Subject::NearbyCalm],
        (_, false) => &[Subject::Recent, Subject::Calm],
    };
    let headers = api.profiles.traffic(attack, subjects, in_maintenance(&api).await?).await;
    api.compute(move || Json(headers).into_response()).await
}

/// Sampled headers of what a prefix has got in the last ten minutes outside its attacks, in every region
#[utoipa::path(get, path = "/v1/calm", params(Searched), responses(
    (status = 200, description = "Only `calm` has headers", body = AttackHeaders),
    (status = 400, description = "The prefix or the rule cannot be read", body = Refusal),
))]
pub async fn calm(
    State(api): State<Arc<Api>>,
    searched: Result<Query<Searched>, QueryRejection>,
) -> Answer<Response> {
    let Query(Searched { prefix, before_ms, rule }) = searched?;
    let rule = rule.map(|words| words.parse::<Rule>()).transpose();
    let rule =
        rule.map_err(|why| Refusal::new(StatusCode::BAD_REQUEST, why.to_string()))?.map(|rule| rule.filter);
    let search = Search { prefix: prefix.trunc(), before: before_ms, rule };
    let headers = api.profiles.calm(search, in_maintenance(&api).await?).await;
    api.compute(move || Json(headers).into_response()).await
}

async fn in_maintenance(api: &Api) -> Answer<Vec<VantageId>> {
    let routers = api.call(|node, now| {
        let now = node.time(now).best;
        node.maintenance().out(now).collect()
    });
    routers.await
}
