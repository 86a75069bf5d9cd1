//! What an order would take away, by the controllers' last reports. The commands and the page only show its words.

mod question;
mod reach;
#[cfg(test)]
mod tests;
mod words;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use floodwatch_model::attack::AttackId;
use floodwatch_model::mitigation::Diversion;
use floodwatch_model::names::RegionName;
use floodwatch_model::protection::Protection;
use floodwatch_model::route::{ExactRoute, ListedRoute};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use utoipa::ToSchema;

pub use self::question::{Question, Selection};
use self::reach::Scene;
use super::error::{Answer, Refusal};
use super::{Api, unconfirmed};

/// The answer to `GET /v1/release-preview`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = ReleasePreview)]
pub struct Preview {
    /// The routes and rules that outputs would lose.
    #[schema(value_type = Vec<Diversion>)]
    pub withdrawn: Vec<Arc<Diversion>>,
    /// The proposed and queued ones that would go with them.
    #[schema(value_type = Vec<Diversion>)]
    pub cancelled: Vec<Arc<Diversion>>,
    /// The standing orders for routes and rules that it would end for good.
    pub ended: BTreeSet<ManualRoute>,
    /// The open attacks that the `withdrawn` rows protect, the newest first.
    pub unprotected: Vec<Unprotected>,
    /// The victims of the unconfirmed floods that they protect.
    #[schema(value_type = Vec<String>)]
    pub unconfirmed: BTreeSet<IpNet>,
    /// The customers all of whose traffic to the prefix it would discard.
    #[schema(value_type = Vec<String>)]
    pub blackholed: BTreeSet<SmolStr>,
    /// To give with a release. Null if a hub has missed a zone.
    #[schema(value_type = Option<BTreeMap<String, u64>>)]
    pub up_to: Option<BTreeMap<RegionName, u64>>,
    /// The `losses`, counted in a sentence or two.
    pub summary: String,
    /// All that a person should agree to first. Empty if the order takes only what it names.
    pub losses: Vec<Loss>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct ManualRoute {
    #[schema(value_type = ListedRoute)]
    pub route: ExactRoute,
    #[schema(value_type = String)]
    pub by: SmolStr,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Unprotected {
    pub id: AttackId,
    #[schema(value_type = String)]
    pub victim: IpNet,
    #[schema(value_type = Option<String>)]
    pub customer: Option<SmolStr>,
    /// What the remaining routes and rules would give it.
    pub keeps: Protection,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Loss {
    /// It stays the same for as long as the loss does.
    pub text: String,
    /// Whether it is a manual route, which does not return when the order ends.
    pub for_good: bool,
}

/// What an order would withdraw, and which floods would lose their protection
#[utoipa::path(get, path = "/v1/release-preview", params(Selection), responses(
    (status = 200, description = "By the controllers' last reports", body = Preview),
    (status = 400, description = "It is no such order", body = Refusal),
    (status = 503, description = "This server cannot vouch for the open attacks", body = Refusal),
))]
pub async fn preview(
    State(api): State<Arc<Api>>,
    query: Result<Query<Selection>, QueryRejection>,
) -> Answer<Json<Preview>> {
    let question = Question::of(query?.0)?;
    let open = api.open_attacks(None).await?;
    let orders = api.call(|node, now| node.standing_orders(now)).await?;
    let (reports, config) = (api.controllers.heard.lock().clone(), api.revisions.config());
    let unconfirmed = unconfirmed::open_victims(&api).await?;
    let work_out = move || {
        let displaced = reports
            .iter()
            .flat_map(|(name, heard)| heard.next_displaced().iter().map(move |own| (name.as_str(), own)));
        let scene = Scene {
            rows: reports.values().flat_map(|heard| heard.list.sorted()).collect(),
            is_cut: reports.values().any(|heard| heard.list.is_cut),
            next_displaced: displaced.collect(),
            open: &open.newest(None, usize::MAX),
            heads: open.heads(),
            unconfirmed,
            orders: &orders,
            list: config.topology.prefixes(),
        };
        scene.preview(&question).in_words(&question, &[])
    };
    Ok(Json(api.compute(work_out).await?))
}

impl Preview {
    /// Of several zones, without words. A controller may report to all of them, and its routes are listed once.
    pub fn joined(zones: impl IntoIterator<Item = Self>) -> Self {
        let (mut all, mut seen, mut unprotected) = (Self::default(), HashSet::new(), BTreeMap::new());
        let mut is_new = |row: &Arc<Diversion>| {
            seen.insert((
                row.controller.clone(),
                row.output.clone(),
                row.prefix,
                row.action,
                row.rule.clone(),
            ))
        };
        for zone in zones {
            all.withdrawn.extend(zone.withdrawn.into_iter().filter(&mut is_new));
            all.cancelled.extend(zone.cancelled.into_iter().filter(&mut is_new));
            all.ended.extend(zone.ended);
            all.unconfirmed.extend(zone.unconfirmed);
            all.blackholed.extend(zone.blackholed);
            all.up_to.get_or_insert_default().extend(zone.up_to.into_iter().flatten());
            unprotected.extend(zone.unprotected.into_iter().map(|attack| (attack.id.clone(), attack)));
        }
        Self { unprotected: unprotected.into_values().rev().collect(), ..all }
    }
}
