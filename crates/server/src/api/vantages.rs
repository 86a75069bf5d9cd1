//! What the judges make of each vantage.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use floodwatch_model::base::Base;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::status::{VantagePage, VantageStatus};
use floodwatch_model::time::UnixMs;
use floodwatch_model::topology::Topology;
use floodwatch_model::view::{VantageState, VantageView};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Api;
use super::base::Present;
use super::error::{Answer, Refusal};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// Only those of this region.
    #[param(value_type = Option<String>)]
    region: Option<RegionName>,
    /// Only those that are suspect, or neither calm nor a witness.
    #[serde(default)]
    trouble: bool,
    /// Only those that have shown an unconfirmed flood in the last 24 hours. With `trouble`, both kinds are listed.
    #[serde(default)]
    unconfirmed: bool,
}

/// How many of a region's routers are in each kind of trouble.
#[derive(Default, Serialize, ToSchema)]
pub struct Coverage {
    roster: u32,
    late: u32,
    silent: u32,
    abstaining: u32,
    maintenance: u32,
    suspect: u32,
}

/// The answer to `GET /v1/coverage`.
#[derive(Serialize, ToSchema)]
pub struct CoveragePage {
    #[schema(value_type = BTreeMap<String, Coverage>)]
    coverage: BTreeMap<RegionName, Coverage>,
    /// As in `/v1/vantages`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    incomplete: bool,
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
    let Query(Selection { region, trouble, unconfirmed }) = query?;
    let Views { topology, cells, until, now, base, incomplete } = api.vantage_views(region.clone()).await?;
    if let Some(region) = region.filter(|_| cells.is_empty()) {
        return Err(Refusal::no_region(&region));
    }
    let is_well = |view: &VantageView| {
        !view.is_suspect && matches!(view.state, VantageState::Calm | VantageState::Witness)
    };
    let counts = api.unconfirmed.lock().recent_counts(now);
    let floods_of = |vantage| counts.get(&vantage).copied().unwrap_or(0);
    let is_asked = |vantage, view: &VantageView| {
        !trouble && !unconfirmed || trouble && !is_well(view) || unconfirmed && floods_of(vantage) > 0
    };
    let vantages = cells.into_iter().flat_map(|(place, views)| {
        let cell = &topology.cells()[place];
        let asked = cell.roster.iter().zip(views).filter(|(seat, view)| is_asked(seat.vantage, view));
        asked.map(|(seat, view)| VantageStatus {
            maintenance_until_ms: until.get(&seat.vantage).copied(),
            unconfirmed: floods_of(seat.vantage),
            ..VantageStatus::of(cell, seat, view)
        })
    });
    Ok(Json(VantagePage { vantages: vantages.collect(), base, incomplete }))
}

/// How many of each region's vantages are not heard
#[utoipa::path(get, path = "/v1/coverage", responses(
    (status = 200, description = "The counts of /v1/vantages, by region", body = CoveragePage),
))]
pub async fn coverage(State(api): State<Arc<Api>>) -> Answer<Json<CoveragePage>> {
    let Views { topology, cells, incomplete, .. } = api.vantage_views(None).await?;
    let region = |place: usize| &topology.cells()[place].region;
    let views =
        cells.iter().flat_map(|(place, views)| views.iter().map(|view| (region(*place).clone(), *view)));
    Ok(Json(CoveragePage { coverage: count_coverage(views), incomplete }))
}

pub fn count_coverage(
    views: impl Iterator<Item = (RegionName, VantageView)>,
) -> BTreeMap<RegionName, Coverage> {
    let mut coverage = BTreeMap::<_, Coverage>::new();
    for (region, VantageView { state, is_suspect, .. }) in views {
        let counts = coverage.entry(region).or_default();
        counts.roster += 1;
        counts.suspect += u32::from(is_suspect);
        match state {
            VantageState::Calm | VantageState::Witness => {}
            VantageState::Late => counts.late += 1,
            VantageState::Silent => counts.silent += 1,
            VantageState::Abstaining => counts.abstaining += 1,
            VantageState::Maintenance => counts.maintenance += 1,
        }
    }
    coverage
}

struct Views {
    topology: Arc<Topology>,
    /// For each cell, its place in the topology and its roster's states.
    cells: Vec<(usize, Vec<VantageView>)>,
    /// When each one's maintenance ends.
    until: HashMap<VantageId, UnixMs>,
    now: UnixMs,
    base: Base,
    incomplete: bool,
}

impl Api {
    async fn vantage_views(&self, only: Option<RegionName>) -> Answer<Views> {
        let views = self.call(move |node, now| {
            let cells = node.topology().cells().iter().enumerate();
            let cells = cells.filter(|(_, cell)| only.as_ref().is_none_or(|only| cell.region == *only));
            let cells = cells.map(|(place, cell)| (place, node.vantage_states(now, cell))).collect();
            let time = node.time(now).best;
            let windows = node.maintenance().open(time);
            let until = windows.flat_map(|window| window.vantages.iter().map(|&it| (it, window.until)));
            let (topology, incomplete) = (node.topology().clone(), !node.is_ready(now));
            let base =
                Present::of(node).map(|it| it.in_version(topology.version()).base()).unwrap_or_default();
            Views { topology, cells, until: until.collect(), now: time, base, incomplete }
        });
        let mut views = views.await?;
        for (place, own) in &mut views.cells {
            for (seat, view) in views.topology.cells()[*place].roster.iter().zip(own) {
                // The ledger's word is newer than a judge's.
                if views.until.contains_key(&seat.vantage) {
                    view.state = VantageState::Maintenance;
                }
            }
        }
        Ok(views)
    }
}
