//! Attacks: the open ones from the node, with their sizes now, and the ended ones from the store.

use std::num::NonZeroUsize;
use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use floodwatch_model::attack::{Attack, AttackId, Unwatched};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::UnixMs;
use floodwatch_node::{OpenAttacks, Sort};
use floodwatch_store::{Found, Search};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::error::{Answer, Refusal};
use super::{Api, parameters};

/// One page holds every open attack of any network that this is built for.
const MAX_OPEN_PAGE: usize = 20_000;
const DEFAULT_PAGE: usize = 100;
pub(super) const MAX_PAGE: usize = 1000;
const MAX_GAPS: usize = 100;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// Only those that are open.
    #[serde(default)]
    pub open: bool,
    /// The order of the open ones: `newest` first, or by their reported `peak`.
    #[serde(default)]
    #[param(value_type = Option<String>)]
    pub sort: Sort,
    /// Only those of this region.
    #[param(value_type = Option<String>)]
    pub region: Option<RegionName>,
    /// Only those whose victim lies inside this prefix or address, or around it.
    prefix: Option<String>,
    /// Only this customer's: the whole name, in either case.
    customer: Option<String>,
    /// Only those that had not ended before this: Unix milliseconds, or RFC 3339.
    since: Option<String>,
    /// Only those that had begun by this.
    until: Option<String>,
    /// Start after this attack: the `next` of the last page.
    #[param(value_type = Option<String>)]
    pub before: Option<AttackId>,
    /// At most this many. By default all that are open, or else 100; never over 20,000 or 1,000.
    #[param(value_type = Option<u64>, minimum = 1)]
    limit: Option<NonZeroUsize>,
}

impl Selection {
    pub fn page_len(&self) -> usize {
        let (default, most) =
            if self.open { (MAX_OPEN_PAGE, MAX_OPEN_PAGE) } else { (DEFAULT_PAGE, MAX_PAGE) };
        self.limit.map_or(default, |limit| limit.get().min(most))
    }

    pub fn search(&self) -> Answer<Search> {
        if self.sort != Sort::Newest && !self.open {
            return Err(Refusal::new(StatusCode::BAD_REQUEST, "sort=peak needs open=true"));
        }
        let (since, until) = parameters::period(self.since.as_deref(), self.until.as_deref())?;
        let prefix = self.prefix.as_deref().map(parameters::prefix).transpose()?;
        Ok(Search { region: self.region.clone(), prefix, customer: self.customer.clone(), since, until })
    }
}

/// An attack, with its times in RFC 3339 too.
#[derive(Serialize, ToSchema)]
pub struct DatedAttack {
    #[serde(flatten)]
    attack: Attack,
    began_at: String,
    ended_at: Option<String>,
}

impl From<Attack> for DatedAttack {
    fn from(attack: Attack) -> Self {
        Self { began_at: attack.began_ms.plain(), ended_at: attack.ended_ms.map(UnixMs::plain), attack }
    }
}

type AttackPage = floodwatch_model::attack::AttackPage<DatedAttack>;

/// A page of attacks, newest first
///
/// A stream that is resumed from `cursor` carries every verdict after this answer. A page may be short, or
/// empty: only a null `next` marks the last.
#[utoipa::path(get, path = "/v1/attacks", params(Selection), responses(
    (status = 200, description = "The page", body = floodwatch_model::attack::AttackPage<DatedAttack>),
    (status = 400, description = "A bad parameter", body = Refusal),
    (status = 404, description = "No such region, or no such attack in `before`", body = Refusal),
    (status = 503, description = "This server cannot vouch that the page is complete", body = Refusal),
))]
pub async fn list(
    State(api): State<Arc<Api>>,
    query: Result<Query<Selection>, QueryRejection>,
) -> Answer<Response> {
    let Query(mut selection) = query?;
    selection.region = api.searched_region(selection.region);
    let search = selection.search()?;
    let open = api.open_attacks(search.region.clone()).await?;
    let before = match &selection.before {
        Some(id) if selection.open => Some(api.attack(&open, id).await?),
        Some(id) => Some(api.attack_as_stored(&open, id).await?),
        None => None,
    };
    let unwatched =
        if selection.open || before.is_some() { Vec::new() } else { api.unwatched(&search).await? };
    let limit = selection.page_len();
    let (cursor, shared) = (open.cursor().to_string(), api.clone());
    let write = move |Found { attacks, next, is_incomplete }| {
        let attacks = attacks.into_iter().map(|attack| shared.shown(attack)).collect();
        Json(AttackPage { attacks, cursor, next, incomplete: is_incomplete, unwatched, copied: [].into() })
            .into_response()
    };
    if selection.open {
        // In one turn, so that no request holds a long list while it waits for another.
        let list = move || write(search_open([&*open], (selection.sort, before.as_ref()), &search, limit));
        return api.compute(list).await;
    }
    let found = api.search_recorded(&open, search, before.map(|attack| attack.id), limit).await?;
    api.compute(move || write(found)).await
}

pub fn search_open<'a>(
    lists: impl IntoIterator<Item = &'a OpenAttacks>,
    (sort, before): (Sort, Option<&Attack>),
    search: &Search,
    limit: usize,
) -> Found {
    let found = OpenAttacks::sorted_among(lists, sort, before, |attack| search.matches(attack));
    let mut attacks: Vec<_> = found.take(limit + 1).collect();
    let next = attacks.get(limit).map(|_| attacks[limit - 1].id.clone());
    attacks.truncate(limit);
    Found { attacks, next, is_incomplete: false }
}

/// One attack
#[utoipa::path(get, path = "/v1/attacks/{id}", params(("id" = String, Path)), responses(
    (status = 200, description = "The attack", body = DatedAttack),
    (status = 404, description = "No such attack", body = Refusal),
    (status = 503, description = "This server cannot vouch for it", body = Refusal),
))]
pub async fn one(
    State(api): State<Arc<Api>>,
    id: Result<Path<AttackId>, PathRejection>,
) -> Answer<Json<DatedAttack>> {
    let Path(id) = id?;
    let open = api.open_attacks(Some(id.region.clone())).await?;
    Ok(Json(api.shown(api.attack(&open, &id).await?)))
}

/// The store may be ahead of `open`, which decides.
pub fn as_of(open: &OpenAttacks, stored: Attack) -> Answer<Attack> {
    let attack = open
        .get(&stored.id)
        .or(Some(stored).filter(|stored| stored.ended_ms.is_some()).map(|stored| open.marked(stored)));
    attack.ok_or_else(|| Refusal::unavailable("this server's index of attacks is damaged: ask another"))
}

/// Those that bear on the search, newest first.
pub fn newest_gaps(mut gaps: Vec<Unwatched>, search: &Search) -> Vec<Unwatched> {
    gaps.retain(|gap| {
        search.region.as_ref().is_none_or(|region| *region == gap.region)
            && search.until.is_none_or(|until| gap.from_ms <= until)
            && search.since.zip(gap.until_ms).is_none_or(|(since, until)| since <= until)
    });
    gaps.sort_by_key(|gap| std::cmp::Reverse(gap.from_ms));
    gaps.truncate(MAX_GAPS);
    gaps
}

impl Api {
    /// Those of all regions, behind no verdict that was shown before this call. `region` must exist.
    pub(super) async fn open_attacks(&self, region: Option<RegionName>) -> Answer<Arc<OpenAttacks>> {
        let feed = self.confirmed_read().await?;
        region.iter().try_for_each(|region| super::check_region(&feed, region))?;
        self.open_attacks_as_of(feed.last_slot()).await
    }

    pub(super) async fn open_attacks_as_of(&self, slot: u64) -> Answer<Arc<OpenAttacks>> {
        let recorded = super::recorded::list_as_of(self.node.open.clone(), slot).await?;
        Ok(recorded.with_sizes(self.call(|node, _| node.sizes_now()).await?).into())
    }

    /// Open or ended, as of `open`.
    pub(super) async fn search_recorded(
        &self,
        open: &OpenAttacks,
        search: Search,
        before: Option<AttackId>,
        limit: usize,
    ) -> Answer<Found> {
        self.stored_up_to(open.last_slot()).await?;
        let (found, has_lost) = self
            .stored(move |store| {
                Ok((store.search(&search, before.as_ref(), limit)?, !store.lost().is_empty()))
            })
            .await?;
        let known = found.attacks.into_iter().filter(|stored| open.knows(&stored.id));
        // No server knows how an attack ended, if it did so in a slot that is lost.
        let (told, untold): (Vec<_>, Vec<_>) =
            known.map(|stored| as_of(open, stored)).partition(|attack| attack.is_ok() || !has_lost);
        let is_incomplete = found.is_incomplete || !untold.is_empty();
        Ok(Found { attacks: told.into_iter().collect::<Answer<_>>()?, next: found.next, is_incomplete })
    }

    async fn unwatched(&self, search: &Search) -> Answer<Vec<Unwatched>> {
        Ok(newest_gaps(self.call(|node, now| node.unwatched(now)).await?, search))
    }

    fn shown(&self, mut attack: Attack) -> DatedAttack {
        let config = self.revisions.config();
        self.charts.lock().add_reported(&mut attack, config.topology.prefixes());
        attack.into()
    }

    pub(super) async fn attack(&self, open: &OpenAttacks, id: &AttackId) -> Answer<Attack> {
        as_of(open, self.attack_as_stored(open, id).await?)
    }

    /// It may lack its end.
    async fn attack_as_stored(&self, open: &OpenAttacks, id: &AttackId) -> Answer<Attack> {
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
        stored.ok_or_else(missing)
    }
}
