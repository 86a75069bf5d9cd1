//! Statuses, views and histories.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::header;
use axum::response::IntoResponse;
use floodwatch_model::names::RegionName;
use floodwatch_model::status::{Heads, Statuses, VerdictPage};
use floodwatch_model::verdict::Verdict;
use floodwatch_model::view::RegionView;
use floodwatch_node::Feed;
use serde::Deserialize;
use utoipa::IntoParams;

use super::Api;
use super::error::{Answer, Refusal};
use crate::disk::Archive;

const MAX_PAGE: usize = 1000;

type Region = Result<Path<RegionName>, PathRejection>;

/// Every region's status
///
/// Never behind a verdict that any server showed before the request began. Without a quorum the
/// regions read unknown. Answers within 1 s.
#[utoipa::path(get, path = "/v1/regions", responses((status = 200, description = "The statuses", body = Statuses)))]
pub async fn statuses(State(api): State<Arc<Api>>) -> Answer<impl IntoResponse> {
    Ok(([(header::CONTENT_TYPE, "application/json")], api.read().await?.statuses().json().clone()))
}

/// What the judges see in a region's cells
#[utoipa::path(get, path = "/v1/regions/{region}", params(("region" = String, Path)), responses(
    (status = 200, description = "A cell whose judges are all out of reach is left out", body = RegionView),
    (status = 404, description = "No such region", body = Refusal),
))]
pub async fn view(State(api): State<Arc<Api>>, region: Region) -> Answer<Json<RegionView>> {
    let Path(region) = region?;
    api.call(move |node, now| {
        node.region_view(now, &region).map(Json).ok_or_else(|| Refusal::no_region(&region))
    })
    .await?
}

/// Where each region's history ends
#[utoipa::path(get, path = "/v1/history", responses(
    (status = 200, description = "With the regions that were renamed or removed", body = Heads),
    (status = 503, description = "This server cannot vouch for that", body = Refusal),
))]
pub async fn heads(State(api): State<Arc<Api>>) -> Answer<Json<Heads>> {
    Ok(Json(api.confirmed_read().await?.heads()))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Range {
    /// Start after this `seq`. By default, at the first verdict.
    pub(super) after: Option<u64>,
    /// At most this many, and never over 1,000.
    #[param(value_type = Option<u64>, minimum = 1)]
    pub(super) limit: Option<std::num::NonZeroUsize>,
}

/// A page of a region's verdicts, oldest first
///
/// A page may be shorter than `limit`. Only the end of the history gives one with no verdicts and no `lost`.
#[utoipa::path(get, path = "/v1/regions/{region}/verdicts", params(("region" = String, Path), Range), responses(
    (status = 200, description = "The page", body = VerdictPage),
    (status = 400, description = "A bad parameter", body = Refusal),
    (status = 404, description = "No such region", body = Refusal),
    (status = 503, description = "This server cannot vouch that the page is complete", body = Refusal),
))]
pub async fn verdicts(
    State(api): State<Arc<Api>>,
    region: Region,
    range: Result<Query<Range>, QueryRejection>,
) -> Answer<Json<VerdictPage>> {
    let (Path(region), Query(range)) = (region?, range?);
    let feed = api.confirmed_read().await?;
    super::check_region(&feed, &region)?;
    page_of_verdicts(&feed, &api.archive, region, &range).await.map(Json)
}

/// It goes no further than the feed.
pub async fn page_of_verdicts(
    feed: &Feed,
    archive: &Archive,
    region: RegionName,
    range: &Range,
) -> Answer<VerdictPage> {
    let (after, limit) = (range.after.unwrap_or(0), range.limit.map_or(MAX_PAGE, |n| n.get().min(MAX_PAGE)));
    if let Some(recent) = feed.verdicts_after(&region, after) {
        let verdicts = recent.iter().take(limit).map(|verdict| Verdict::clone(verdict)).collect();
        return Ok(VerdictPage { verdicts, lost: None });
    }
    let head = (feed.head(&region), feed.last_slot());
    let page = archive.read(move |store| match store.lost_verdicts(&region, after, head)? {
        0 => Ok(VerdictPage { verdicts: store.verdicts(&region, after, limit)?, lost: None }),
        lost => {
            let verdicts = store.verdicts(&region, after + lost, limit).unwrap_or_default();
            Ok(VerdictPage { verdicts, lost: Some(lost) })
        }
    });
    let mut page = page.await.map_err(Refusal::unavailable)?;
    page.verdicts.retain(|verdict| verdict.seq <= head.0);
    let is_behind = || Refusal::unavailable("this server has not stored those verdicts yet: ask another");
    Some(page).filter(|page| page.end(after) > after).ok_or_else(is_behind)
}
