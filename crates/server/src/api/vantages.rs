//! What the judges make of each vantage.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use floodwatch_model::names::RegionName;
use floodwatch_model::status::{VantagePage, VantageStatus};
use serde::Deserialize;
use utoipa::IntoParams;

use super::Api;
use super::error::{Answer, Refusal};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// Only those of this region.
    #[param(value_type = Option<String>)]
    region: Option<RegionName>,
}

/// The vantages and their states
///
/// By the judge that hears the most of them, about a second ago. It needs no quorum.
#[utoipa::path(get, path = "/v1/vantages", params(Selection), responses(
    (status = 200, description = "Cell by cell, in the order of their numbers", body = VantagePage),
    (status = 400, description = "A bad parameter", body = Refusal),
    (status = 404, description = "No such region", body = Refusal),
))]
pub async fn list(
    State(api): State<Arc<Api>>,
    query: Result<Query<Selection>, QueryRejection>,
) -> Answer<Json<VantagePage>> {
    let Query(Selection { region }) = query?;
    let only = region.clone();
    let (topology, states) = api
        .call(move |node, now| {
            let cells = node.topology().cells().iter().enumerate();
            let cells = cells.filter(|(_, cell)| only.as_ref().is_none_or(|only| cell.region == *only));
            let states: Vec<_> = cells.map(|(place, cell)| (place, node.vantage_states(now, cell))).collect();
            (node.topology().clone(), states)
        })
        .await?;
    if let Some(region) = region.filter(|_| states.is_empty()) {
        return Err(Refusal::no_region(&region));
    }
    let vantages = states.into_iter().flat_map(|(place, states)| {
        let cell = &topology.cells()[place];
        cell.roster.iter().zip(states).map(|(seat, state)| VantageStatus {
            vantage: seat.vantage,
            name: seat.name.clone(),
            region: cell.region.clone(),
            cell: cell.name.clone(),
            state,
        })
    });
    Ok(Json(VantagePage { vantages: vantages.collect() }))
}
