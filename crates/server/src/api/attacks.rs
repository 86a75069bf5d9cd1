//! Attacks: the open ones from the node, with their sizes now, and the ended ones from the store.

use std::num::NonZeroUsize;
use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use floodwatch_model::attack::{Attack, AttackId, AttackPage};
use floodwatch_model::names::RegionName;
use floodwatch_node::OpenAttacks;
use serde::Deserialize;
use utoipa::IntoParams;

use super::Api;
use super::error::{Answer, Refusal};

/// One page holds every open attack of any network that this is built for.
const MAX_OPEN_PAGE: usize = 20_000;
const DEFAULT_PAGE: usize = 100;
const MAX_PAGE: usize = 1000;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// Only those that are open.
    #[serde(default)]
    open: bool,
    /// Only those of this region.
    #[param(value_type = Option<String>)]
    region: Option<RegionName>,
    /// Start after this attack: the `next` of the last page.
    #[param(value_type = Option<String>)]
    before: Option<AttackId>,
    /// At most this many. By default all that are open, or else 100; never over 20,000 or 1,000.
    #[param(value_type = Option<u64>, minimum = 1)]
    limit: Option<NonZeroUsize>,
}

/// A page of attacks, newest first
///
/// A stream that is resumed from `cursor` carries every verdict after this answer. A page may be short, or
/// empty: only a null `next` marks the last.
#[utoipa::path(get, path = "/v1/attacks", params(Selection), responses(
    (status = 200, description = "The page", body = AttackPage),
    (status = 400, description = "A bad parameter", body = Refusal),
    (status = 404, description = "No such region, or no such attack in `before`", body = Refusal),
    (status = 503, description = "This server cannot vouch that the page is complete", body = Refusal),
))]
pub async fn list(
    State(api): State<Arc<Api>>,
    query: Result<Query<Selection>, QueryRejection>,
) -> Answer<Json<AttackPage>> {
    let Query(Selection { open: only_open, region, before, limit }) = query?;
    let open = api.open_attacks(region.clone()).await?;
    let before = match &before {
        Some(id) => Some(api.attack(&open, id).await?),
        None => None,
    };
    let (mut attacks, limit) = match only_open {
        true => {
            let limit = limit.map_or(MAX_OPEN_PAGE, |n| n.get().min(MAX_OPEN_PAGE));
            (open.newest(before.as_ref(), limit + 1), limit)
        }
        false => {
            let limit = limit.map_or(DEFAULT_PAGE, |n| n.get().min(MAX_PAGE));
            api.stored_up_to(open.last_slot()).await?;
            (api.stored(move |store| store.attacks(before.as_ref().map(|a| &a.id), limit + 1)).await?, limit)
        }
    };
    let next = attacks.get(limit).map(|_| attacks[limit - 1].id.clone());
    attacks.truncate(limit);
    if !only_open {
        let known = attacks.into_iter().filter(|stored| open.knows(&stored.id));
        attacks = known.map(|stored| as_of(&open, stored)).collect::<Answer<_>>()?;
    }
    Ok(Json(AttackPage { attacks, cursor: open.cursor().to_string(), next }))
}

/// One attack
#[utoipa::path(get, path = "/v1/attacks/{id}", params(("id" = String, Path)), responses(
    (status = 200, description = "The attack", body = Attack),
    (status = 404, description = "No such attack", body = Refusal),
    (status = 503, description = "This server cannot vouch for it", body = Refusal),
))]
pub async fn one(
    State(api): State<Arc<Api>>,
    id: Result<Path<AttackId>, PathRejection>,
) -> Answer<Json<Attack>> {
    let Path(id) = id?;
    let open = api.open_attacks(Some(id.region.clone())).await?;
    api.attack(&open, &id).await.map(Json)
}

/// The store may be ahead of `open`, which decides.
fn as_of(open: &OpenAttacks, stored: Attack) -> Answer<Attack> {
    let attack = open.get(&stored.id).or(Some(stored).filter(|stored| stored.ended_ms.is_some()));
    attack.ok_or_else(|| Refusal::unavailable("this server's index of attacks is damaged: ask another"))
}

impl Api {
    /// Behind no verdict that was shown before this call.
    pub(super) async fn open_attacks(&self, region: Option<RegionName>) -> Answer<OpenAttacks> {
        let feed = self.confirmed_read().await?;
        region.iter().try_for_each(|region| super::check_region(&feed, region))?;
        let open = self.call(move |node, _| node.open_attacks(region.as_ref())).await?;
        open.ok_or_else(|| Refusal::unavailable("this server holds no ledger yet: ask another"))
    }

    pub(super) async fn attack(&self, open: &OpenAttacks, id: &AttackId) -> Answer<Attack> {
        if let Some(attack) = open.get(id) {
            return Ok(attack);
        }
        let mut stored = None;
        if open.knows(id) {
            self.stored_up_to(open.last_slot()).await?;
            let id = id.clone();
            stored = self.stored(move |store| store.attack(&id)).await?;
        }
        let missing =
            || Refusal::new(StatusCode::NOT_FOUND, format!("there is no attack {id}")).with_code("no-attack");
        as_of(open, stored.ok_or_else(missing)?)
    }
}
