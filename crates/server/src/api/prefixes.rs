//! Whose each prefix is, so that a controller keeps to the policies of every customer inside a route.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use floodwatch_model::listed::{Listed, PrefixPage};
use serde::Deserialize;
use utoipa::IntoParams;

use super::Api;
use super::error::Answer;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// The revision whose list the caller has.
    after: Option<u64>,
}

/// The prefix list, with each prefix's customer
#[utoipa::path(get, path = "/v1/prefixes", operation_id = "prefixes", params(Selection), responses(
    (status = 200, description = "The list", body = PrefixPage),
))]
pub async fn list(
    State(api): State<Arc<Api>>,
    query: Result<Query<Selection>, QueryRejection>,
) -> Answer<Json<PrefixPage>> {
    let (Query(Selection { after }), config) = (query?, api.revisions.config());
    let (revision, all) = (config.cluster.revision, config.cluster.prefixes.iter());
    let all = all.map(|own| Listed { prefix: own.net, customer: own.customer.clone() });
    Ok(Json(PrefixPage { revision, prefixes: (after < Some(revision)).then(|| all.collect()) }))
}
