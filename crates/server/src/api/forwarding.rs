//! How a hub brings one zone what another has: it asks the first for an endorsement, and hands that to the second.
//!
//! An endorsement is a signed excerpt of a zone's state after a confirmed read. It holds only what was meant for every
//! zone. So a hub chooses what is forwarded, and when, but cannot make it up.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::StatusCode;
use floodwatch_config::{Configuration, ServerConfig, ZoneKey};
use floodwatch_model::expected::ExpectationKey;
use floodwatch_model::names::{VantageId, ZoneName};
use floodwatch_model::time::UnixMs;
use floodwatch_record::{Given, OrderPick};
use floodwatch_tables::Blob;
use ipnet::IpNet;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::access::{Permit, large_body};
use super::configure::{ForwardedRows, Request, Wish, submit};
use super::error::{Answer, Refusal};
use super::maintenance::{self, StampedWindow};
use super::{Api, orders};

pub const ENDORSE: &str = "/v1/replica/endorse";
pub const FORWARD: &str = "/v1/replica/forward";
const MAX_BODY_BYTES: usize = 64 << 20;
/// It keeps a hub from saving up an order until its end is forgotten, and allows for wrong clocks.
const GOOD_FOR: Duration = Duration::from_secs(300);

/// What a hub asks a zone to endorse.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Wanted {
    Orders(Vec<OrderPick>),
    Prefixes(Vec<IpNet>),
    Routers(Vec<VantageId>),
    Maintenance(Vec<VantageId>),
    Expected(Vec<ExpectationKey>),
}

#[derive(Serialize, Deserialize)]
enum Excerpt {
    /// Each with its stamp.
    Orders(Vec<(Given, u64)>),
    Rows(ForwardedRows),
    Maintenance(Vec<StampedWindow>),
}

#[derive(Serialize, Deserialize)]
struct Endorsement {
    /// The time, and the [`Excerpt`].
    statement: Blob,
    /// Two during a rotation, since other zones may know either key.
    signatures: Vec<Vec<u8>>,
}

impl Endorsement {
    fn of(config: &ServerConfig, now: UnixMs, excerpt: &Excerpt) -> Self {
        let statement = Blob::encode(&(now, excerpt));
        let secrets = [&config.fleet_secret].into_iter().chain(&config.former_secret);
        Self { signatures: secrets.map(|it| ZoneKey::sign(it, &statement.digest())).collect(), statement }
    }

    fn open(&self, config: &ServerConfig, now: UnixMs) -> Answer<(ZoneName, Excerpt)> {
        let has_signed =
            |key: &ZoneKey| self.signatures.iter().any(|it| key.has_signed(&self.statement.digest(), it));
        let signer = config.cluster.zone_keys.iter().find(|(_, keys)| keys.iter().any(has_signed));
        let (zone, _) = signer.ok_or_else(|| {
            let why = "this zone lacks the sender's key: run `floodwatch init DIR --update`, and `apply`";
            Refusal::new(StatusCode::FORBIDDEN, why)
        })?;
        let (at, excerpt): (UnixMs, _) = self.statement.decode().map_err(Refusal::bad_parameter)?;
        let age = now.since(at).max(at.since(now));
        if age > GOOD_FOR {
            let why = format!("the word of zone {zone} is {} s off this zone's clocks", age.as_secs());
            return Err(Refusal::new(StatusCode::FORBIDDEN, why));
        }
        Ok((zone.clone(), excerpt))
    }
}

/// The body is a [`Wanted`], and the answer an endorsement. Both are blobs.
pub(super) async fn endorse(State(api): State<Arc<Api>>, body: Body) -> Answer<Bytes> {
    let wanted = read(&api, body).await?;
    let now = api.confirmed_read().await?.statuses().now_ms;
    let excerpt = match wanted {
        Wanted::Orders(picks) => {
            Excerpt::Orders(api.call(move |node, _| node.orders().to_forward(&picks)).await?)
        }
        Wanted::Prefixes(nets) => {
            let own = configuration(&api).await?;
            Excerpt::Rows(api.compute(move || ForwardedRows::of_prefixes(&own, &nets)).await?)
        }
        Wanted::Routers(routers) => {
            Excerpt::Rows(ForwardedRows::of_routers(&configuration(&api).await?, &routers))
        }
        Wanted::Expected(keys) => {
            Excerpt::Rows(ForwardedRows::of_expected(&configuration(&api).await?, &keys))
        }
        Wanted::Maintenance(routers) => Excerpt::Maintenance(maintenance::to_forward(&api, routers).await?),
    };
    let config = api.revisions.config();
    api.compute(move || Blob::encode(&Endorsement::of(&config, now, &excerpt)).bytes().clone()).await
}

/// The body is another zone's endorsement. It answers once the ledger has all that it takes of that.
pub(super) async fn take(
    State(api): State<Arc<Api>>,
    Extension(permit): Extension<Permit>,
    body: Body,
) -> Answer<()> {
    let endorsement: Endorsement = read(&api, body).await?;
    let feed = api.confirmed_read().await?;
    permit.caller_in(&feed).await?;
    let (config, now) = (api.revisions.config(), feed.statuses().now_ms);
    let (zone, excerpt) = api.compute(move || endorsement.open(&config, now)).await??;
    match excerpt {
        Excerpt::Orders(orders) => orders::take_forwarded(&api, &zone, orders).await,
        Excerpt::Maintenance(windows) => maintenance::take_forwarded(&api, &zone, windows).await,
        Excerpt::Rows(rows) => {
            let wish = Wish::Forwarded(zone, rows.clone());
            let outcome = submit(&api, Request { permit, wish, base: None, if_version: None }, false).await;
            let Err(refusal) = outcome else { return Ok(()) };
            // Another hub may have brought them first.
            let writes = configuration(&api).await?.writes();
            api.compute(move || rows.newer_than(&writes).map_or(Ok(()), |_| Err(refusal))).await?
        }
    }
}

async fn configuration(api: &Api) -> Answer<Configuration> {
    let own = api.config_in_force().await?.configuration.clone();
    own.ok_or_else(|| Refusal::unavailable("this server has no configuration yet"))
}

async fn read<T: DeserializeOwned + Send + 'static>(api: &Api, body: Body) -> Answer<T> {
    let body = large_body(body, MAX_BODY_BYTES).await?;
    api.compute(move || Blob::from(body).decode().map_err(Refusal::bad_parameter)).await?
}
