//! What mitigation has done to a flood.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode};
use floodwatch_evidence::effect::{effect as effect_of, passage};
use floodwatch_evidence::wire::Subject;
use floodwatch_model::attack::{Attack, AttackId};
use floodwatch_model::effect::{Effect, Passing, RouteChange};
use serde::Deserialize;
use utoipa::IntoParams;

use super::Api;
use super::error::{Answer, Refusal};
use super::profile::narrowed;

/// What routers were offered and dropped of an attack's flood, which of them leak, and what was done
#[utoipa::path(get, path = "/v1/attacks/{id}/effect", params(("id" = String, Path)), responses(
    (status = 200, description = "The effect, which has no steps if none was gathered or they have expired", body = Effect),
    (status = 404, description = "No such attack", body = Refusal),
    (status = 503, description = "This server cannot vouch for the attack", body = Refusal),
))]
pub async fn effect(
    State(api): State<Arc<Api>>,
    id: Result<Path<AttackId>, PathRejection>,
    asked: HeaderMap,
) -> Answer<Json<Effect>> {
    let attack = api.attack_by_id(&id?.0).await?;
    let (reading, routes) = tokio::join!(
        api.profiles.read(&api.peers, &attack, &[Subject::Steps, Subject::Rates]),
        api.routes_for(&attack, true)
    );
    let (senders, routes) = (api.profiles.senders(), routes?.unwrap_or_default());
    let history = api.revisions.prefix_history();
    api.compute(move || {
        let reading = narrowed(reading, &asked, &attack, &history);
        let mut actions = Vec::from_iter(routes.iter().flat_map(|route| RouteChange::of(route)));
        actions.sort_by_key(|change| change.at_ms);
        Json(Effect { actions, ..effect_of(&reading.whole, &reading.rates, &attack, &senders) })
    })
    .await
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// Up to 32 ids, separated by commas.
    attacks: String,
}

impl Selection {
    fn ids(&self) -> Answer<Vec<AttackId>> {
        let refuse = |why: String| Refusal::new(StatusCode::BAD_REQUEST, why);
        if self.attacks.split(',').count() > Passing::MOST_ATTACKS {
            return Err(refuse(format!("name {} attacks at most", Passing::MOST_ATTACKS)));
        }
        self.attacks.split(',').map(|id| id.parse().map_err(|why| refuse(format!("{why}")))).collect()
    }
}

/// Whether these attacks' floods still pass routers that are known to mark drops
///
/// A controller asks it before it takes an attack's rules to have failed.
#[utoipa::path(get, path = "/v1/passing", params(Selection), responses(
    (status = 200, description = "A row for each of them that is open", body = Passing),
    (status = 400, description = "That is no list of ids, or it is too long", body = Refusal),
    (status = 503, description = "This server cannot vouch for the attacks", body = Refusal),
))]
pub async fn passing(
    State(api): State<Arc<Api>>,
    query: Result<Query<Selection>, QueryRejection>,
) -> Answer<Json<Passing>> {
    let (ids, open) = (query?.0.ids()?, api.open_attacks(None).await?);
    let attacks: Arc<[Attack]> = ids.iter().filter_map(|id| open.get(id)).collect();
    let (readings, config) =
        (api.profiles.ask_senders(attacks.clone(), &[Subject::Rates]).await, api.revisions.config());
    api.compute(move || {
        let rows =
            attacks.iter().zip(readings).map(|(attack, it)| passage(&it.rates, attack, &config.topology));
        Json(Passing { attacks: rows.collect() })
    })
    .await
}
