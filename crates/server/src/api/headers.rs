//! The samples that Flowspec rules are mined from, and tried on.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use floodwatch_evidence::wire::Subject;
use floodwatch_model::attack::AttackId;
use floodwatch_model::flowspec::Rule;
use floodwatch_model::header::AttackHeaders;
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
    calm: Option<bool>,
    /// With `rule`: only what that rule would have matched of the calm traffic to this prefix around the victim.
    #[param(value_type = Option<String>)]
    prefix: Option<IpNet>,
    /// In the words of `/v1/diversions`.
    rule: Option<String>,
}

/// Sampled headers of all that an open attack's victim gets now, and got before
#[utoipa::path(get, path = "/v1/attacks/{id}/headers", params(("id" = String, Path), Wanted), responses(
    (status = 200, description = "The headers. There are none once the attack has ended", body = AttackHeaders),
    (status = 400, description = "The rule cannot be read, or the prefix does not hold the victim", body = Refusal),
    (status = 404, description = "No such attack", body = Refusal),
    (status = 503, description = "This server cannot vouch for the attack", body = Refusal),
))]
pub async fn headers(
    State(api): State<Arc<Api>>,
    id: Result<Path<AttackId>, PathRejection>,
    wanted: Result<Query<Wanted>, QueryRejection>,
) -> Answer<Response> {
    let (Query(Wanted { calm, prefix, rule }), attack) = (wanted?, api.attack_by_id(&id?.0).await?);
    let refuse = |why: String| Refusal::new(StatusCode::BAD_REQUEST, why);
    let subjects = match (calm, prefix, rule) {
        (Some(false), None, None) => vec![Subject::Recent],
        (_, None, None) => vec![Subject::Recent, Subject::Calm],
        (None, Some(prefix), Some(rule)) if attack.victim.is_some_and(|victim| prefix.contains(&victim)) => {
            vec![Subject::Matched(
                prefix.trunc(),
                rule.parse::<Rule>().map_err(|why| refuse(why.to_string()))?.filter,
            )]
        }
        _ => {
            return Err(refuse(
                "give a rule together with a prefix that holds the victim, and without calm".into(),
            ));
        }
    };
    let headers = api.profiles.traffic(attack, &subjects).await;
    api.compute(move || Json(headers).into_response()).await
}
