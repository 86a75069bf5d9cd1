//! What a hub reads to keep its copy of this zone. These paths are between daemons, and no part of the public API.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Json;
use axum::body::{Body, Bytes};
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use floodwatch_config::Inventory;
use floodwatch_config::TokenEntry;
use floodwatch_ledger::{Checkpoint, Gap, LedgerId, Link};
use floodwatch_model::attack::{Attack, AttackId, Entrance, Rate, Unwatched};
use floodwatch_model::run::Size;
use floodwatch_model::time::UnixMs;
use floodwatch_node::{Feed, Shipment, Shipper, ShipperStep};
use floodwatch_tables::Blob;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::Api;
use super::access::{LAST_EVENT_ID, large_body};
use super::error::{Answer, Refusal};
use super::stream::event_stream;

pub const PREFIX: &str = "/v1/replica/";
pub const STREAM: &str = "/v1/replica/stream";
pub const HEAD: &str = "/v1/replica/head";
pub const CONFIGURATION: &str = "/v1/replica/configuration";
pub const SKIP: &str = "/v1/replica/skip";
pub const SIZES: &str = "/v1/replica/sizes";
pub const LEAST_STAMP: &str = "/v1/replica/least-stamp";
pub const UNWATCHED: &str = "/v1/replica/unwatched";
/// Room for the inventory of the largest configuration.
const MAX_BODY_BYTES: usize = 8 << 20;

/// Where the ledger ended at some moment after the request began.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Head {
    pub ledger: LedgerId,
    pub link: Link,
    /// The zone's time at that moment.
    pub now_ms: UnixMs,
    /// That of the configuration. A hub must follow it even while it can store no slot.
    pub version: u64,
    /// If they may have changed since the hub's version. The rest of that can take minutes to fetch, and no revocation may wait for it.
    pub tokens: Option<VersionTokens>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VersionTokens {
    pub version: u64,
    pub revision: u64,
    pub tokens: Vec<TokenEntry>,
}

#[derive(Deserialize)]
pub(super) struct HeadOptions {
    /// The version whose tokens the hub has.
    tokens_of: Option<u64>,
}

/// What takes a hub past the slots that every server has lost. Only a checkpoint knows what those held.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Skip {
    pub holes: Vec<Gap>,
    /// It is after all of them.
    pub checkpoint: Checkpoint,
}

/// The answer is a [`Skip`], as a blob. A hub asks for it when the stream answers 410.
pub(super) async fn skip(State(api): State<Arc<Api>>) -> Answer<Bytes> {
    api.confirmed_read().await?;
    let (holes, checkpoint) = api.stored(|store| Ok((store.lost(), store.checkpoint()))).await?;
    let checkpoint = checkpoint.filter(|own| holes.iter().all(|hole| hole.last.number <= own.link.number));
    let checkpoint =
        checkpoint.ok_or_else(|| Refusal::unavailable("this server has no checkpoint after them yet"))?;
    api.compute(move || Blob::encode(&Skip { holes, checkpoint }).bytes().clone()).await
}

pub(super) async fn head(
    State(api): State<Arc<Api>>,
    Query(options): Query<HeadOptions>,
) -> Answer<Json<Head>> {
    let (feed, own) = (api.confirmed_read().await?, api.revisions.config());
    let (version, revision) = (own.topology.version(), own.cluster.revision);
    let changed_in =
        Some(api.callers.borrow()).filter(|it| it.version == version).map_or(version, |it| it.same_since);
    let is_news = changed_in > options.tokens_of.unwrap_or(0) && version == feed.config_version();
    let ledger = feed.ledger().ok_or_else(|| Refusal::unavailable("this server holds no ledger yet"))?;
    Ok(Json(Head {
        ledger,
        link: feed.link(),
        now_ms: feed.statuses().now_ms,
        version: feed.config_version(),
        tokens: is_news.then(|| VersionTokens { version, revision, tokens: own.cluster.tokens.clone() }),
    }))
}

/// Each `update` event is a [`Shipment`]. `Last-Event-ID` is `CLUSTER~SLOT`: the stream goes on after that slot.
pub(super) async fn stream(State(api): State<Arc<Api>>, headers: HeaderMap) -> Answer<Response> {
    let place = headers.get(LAST_EVENT_ID).and_then(|id| id.to_str().ok()?.split_once('~'));
    let place = place.and_then(|(cluster, slot)| Some((cluster, slot.parse::<u64>().ok()?)));
    let (cluster, after) =
        place.ok_or_else(|| Refusal::bad_parameter("send CLUSTER~SLOT as Last-Event-ID"))?;
    let own = api.revisions.config().cluster.name.clone();
    if own.as_str() != cluster {
        return Err(Refusal::new(StatusCode::CONFLICT, format!("this server is of cluster {own}")));
    }
    let next = after.saturating_add(1);
    if api.archive.is_lost(next) {
        return Err(Refusal::new(StatusCode::GONE, format!("every server has lost slot {next}")));
    }
    let start = (api.node.feeds.clone(), Shipper::after(after), api);
    let events = futures_util::stream::unfold(start, async |(mut feeds, mut shipper, api)| {
        let shipment = next_shipment(&api, &mut feeds, &mut shipper).await?;
        let json = serde_json::to_string(&shipment).expect("a shipment is plain data");
        Some((Ok::<_, Infallible>(format!("event: update\ndata: {json}\n\n")), (feeds, shipper, api)))
    });
    Ok(event_stream(Body::from_stream(events)))
}

/// None if this server lacks what comes next. The hub follows the other servers too, and asks this one again.
async fn next_shipment(
    api: &Api,
    feeds: &mut watch::Receiver<Option<Arc<Feed>>>,
    shipper: &mut Shipper,
) -> Option<Shipment> {
    loop {
        let feed = feeds.borrow_and_update().clone();
        match feed.as_ref().map(|feed| (feed, shipper.step(feed))) {
            Some((_, ShipperStep::Send(shipment))) => return Some(shipment),
            Some((feed, ShipperStep::Load { after })) => {
                api.stored_up_to(after + 1).await.ok()?;
                return shipper.ship(feed, api.stored(move |store| store.slots(after)).await.ok()?);
            }
            _ => feeds.changed().await.ok()?,
        }
    }
}

/// The body is the hub's [`Inventory`], and the answer the parcel of the version in force. Both are blobs.
pub(super) async fn configuration(State(api): State<Arc<Api>>, body: Body) -> Answer<Bytes> {
    let known: Inventory =
        Blob::from(large_body(body, MAX_BODY_BYTES).await?).decode().map_err(Refusal::bad_parameter)?;
    let configuration = api.revisions.config().configuration.clone();
    let configuration =
        configuration.ok_or_else(|| Refusal::unavailable("this server has no configuration yet"))?;
    api.compute(move || Blob::encode(&configuration.parcel().without(&known)).bytes().clone()).await
}

/// One open attack's size now.
#[derive(Serialize, Deserialize)]
pub struct LiveSize {
    pub id: AttackId,
    /// It may be above the recorded peak.
    pub size: Size,
    pub trimmed: Rate,
    pub entrances: Vec<Entrance>,
}

/// The answer is a list of [`LiveSize`], as a blob. Sizes decide nothing, so this needs no quorum.
pub(super) async fn sizes(State(api): State<Arc<Api>>) -> Answer<Bytes> {
    let slot = api.node.feeds.borrow().as_ref().map_or(0, |feed| feed.last_slot());
    let open = api.open_attacks_as_of(slot).await?;
    let row = |attack: Attack| LiveSize {
        size: Size { reported: attack.measured(), ..attack.size() },
        trimmed: attack.trimmed,
        id: attack.id,
        entrances: attack.entrance_rates,
    };
    let encode = move || Blob::encode(&Vec::from_iter(open.newest(None, usize::MAX).into_iter().map(row)));
    Ok(api.compute(encode).await?.bytes().clone())
}

/// The ledger alone shows a gap that still lasts only after a minute.
pub(super) async fn unwatched(State(api): State<Arc<Api>>) -> Answer<Json<Vec<Unwatched>>> {
    api.confirmed_read().await?;
    api.call(|node, now| node.unwatched(now)).await.map(Json)
}

/// For a hub whose copy is behind: the least stamp that ranks a new order above all that this zone has.
pub(super) async fn least_stamp(State(api): State<Arc<Api>>) -> Answer<Json<u64>> {
    api.confirmed_read().await?;
    api.call(|node, _| node.orders().ranked(|_| true).map(|(rank, ..)| rank.stamp + 1).fold(0, u64::max))
        .await
        .map(Json)
}
