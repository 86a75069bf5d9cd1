//! What hubs tell a zone of the others, for the controllers that follow this zone alone.
//!
//! None of it is saved or endorsed. A hub that lies can raise a reported size, as one router can, and put off a withdrawal.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use floodwatch_model::attack::{AttackId, Rate};
use floodwatch_model::controller_report::{ControllerRoutes, MAX_REPORT_BYTES};
use floodwatch_model::mitigation::DOWN_AFTER;
use ipnet::IpNet;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Api;
use super::access::large_body;
use super::error::{Answer, Refusal};

pub const SUMS: &str = "/v1/replica/sums";
/// A hub reads the zone's own controllers there, and puts the other zones'.
pub const CONTROLLERS: &str = "/v1/replica/controllers";

/// An attack of this zone whose victim is flooded in others too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sum {
    pub id: AttackId,
    pub victim: IpNet,
    /// In all zones together.
    pub reported: Rate,
}

/// By name, with when a hub last told of each.
#[derive(Default)]
pub struct OtherZones(Mutex<BTreeMap<String, (Instant, ControllerRoutes)>>);

impl OtherZones {
    pub fn controllers(&self) -> BTreeMap<String, ControllerRoutes> {
        let mut all = self.0.lock();
        all.retain(|_, (told_at, _)| told_at.elapsed() < DOWN_AFTER);
        all.iter().map(|(name, (_, routes))| (name.clone(), routes.clone())).collect()
    }
}

pub(super) async fn take_sums(State(api): State<Arc<Api>>, body: Body) -> Answer<StatusCode> {
    let sums: Vec<Sum> = read(&api, body).await?;
    let mut log = api.growth.lock().await;
    sums.iter().for_each(|sum| log.raise(sum));
    Ok(StatusCode::NO_CONTENT)
}

pub(super) async fn take_controllers(State(api): State<Arc<Api>>, body: Body) -> Answer<StatusCode> {
    let (told, now): (BTreeMap<String, ControllerRoutes>, _) = (read(&api, body).await?, Instant::now());
    let mut all = api.other_zones.0.lock();
    all.retain(|_, (told_at, _)| told_at.elapsed() < DOWN_AFTER);
    all.extend(told.into_iter().map(|(name, routes)| (name, (now, routes))));
    Ok(StatusCode::NO_CONTENT)
}

async fn read<T: DeserializeOwned + Send + 'static>(api: &Api, body: Body) -> Answer<T> {
    let json = large_body(body, MAX_REPORT_BYTES).await?;
    let read = api.compute(move || serde_json::from_slice(&json)).await?;
    read.map_err(|error| Refusal::new(StatusCode::BAD_REQUEST, error))
}
