//! What the judges make of each vantage.

use std::collections::HashMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use floodwatch_model::names::RegionName;
use floodwatch_model::status::{VantagePage, VantageStatus};
use floodwatch_model::view::VantageState;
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
    let (topology, states, until) = api
        .call(move |node, now| {
            let cells = node.topology().cells().iter().enumerate();
            let cells = cells.filter(|(_, cell)| only.as_ref().is_none_or(|only| cell.region == *only));
            let states: Vec<_> = cells.map(|(place, cell)| (place, node.vantage_states(now, cell))).collect();
            let time = node.time(now).best;
            let windows = node.maintenance().open(time);
            let until = windows.flat_map(|window| window.vantages.iter().map(|&it| (it, window.until)));
            (node.topology().clone(), states, until.collect::<HashMap<_, _>>())
        })
        .await?;
    if let Some(region) = region.filter(|_| states.is_empty()) {
        return Err(Refusal::no_region(&region));
    }
    let vantages = states.into_iter().flat_map(|(place, states)| {
        let cell = &topology.cells()[place];
        cell.roster.iter().zip(states).map(|(seat, view)| VantageStatus {
            vantage: seat.vantage,
            name: seat.name.clone(),
            region: cell.region.clone(),
            cell: cell.name.clone(),
            // The ledger's word is newer than a judge's.
            state: if until.contains_key(&seat.vantage) { VantageState::Maintenance } else { view.state },
            reason: view.why,
            exporter: seat.exporter,
            agent: seat.agent,
            maintenance_until_ms: until.get(&seat.vantage).copied(),
        })
    });
    Ok(Json(VantagePage { vantages: vantages.collect() }))
}
