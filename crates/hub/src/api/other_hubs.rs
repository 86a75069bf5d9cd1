//! What a hub asks of the others: whether they are ready, and whether they know more of a zone that it cannot reach.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::Method;
use axum::http::request::Parts;
use floodwatch_client::Client;
use floodwatch_config::HubFile;
use floodwatch_model::names::ZoneName;
use floodwatch_setup::Homes;
use futures_util::future::join_all;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::sleep;

use super::{Hub, LIST_WITHIN};
use crate::merge::Reading;
use crate::zone::Request;

pub const VERSIONS: &str = "/v1/hub/versions";
const PROBE_EVERY: Duration = Duration::from_secs(1);
const PROBE_WITHIN: Duration = Duration::from_secs(2);

pub struct OtherHubs {
    client: Client,
    /// For each hub, whether it is ready. None while it does not answer.
    pub states: Arc<Mutex<Vec<Option<bool>>>>,
}

impl OtherHubs {
    pub fn watch(file: &HubFile) -> Result<Self> {
        let urls: Vec<_> = file.hubs.iter().map(|hub| hub.api.to_string()).collect();
        let client = Client::new(&urls, None, file.ca.as_deref().map(str::as_bytes))?;
        let states = Arc::new(Mutex::new(vec![None; urls.len()]));
        for (index, _) in file.hubs.iter().enumerate().filter(|(_, hub)| hub.name != file.name) {
            let (client, states) = (client.clone(), states.clone());
            tokio::spawn(async move {
                loop {
                    let answer =
                        client.request(index, Method::GET, "/readyz").timeout(PROBE_WITHIN).send().await;
                    states.lock()[index] = answer.ok().map(|answer| answer.status().is_success());
                    sleep(PROBE_EVERY).await;
                }
            });
        }
        Ok(Self { client, states })
    }
}

/// How a copy of a zone's configuration stands to those of the other hubs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Currency {
    Fresh,
    /// No hub in reach has a later one, but the zone itself may.
    Newest,
    Outdated,
}

type Versions = BTreeMap<ZoneName, u64>;

pub async fn versions(State(hub): State<Arc<Hub>>) -> Json<Versions> {
    let view = hub.read(&hub.all_zones()).await.view;
    Json(
        hub.zones
            .iter()
            .zip(&view.zones)
            .map(|(zone, own)| (zone.name.clone(), zone.newest_version(own)))
            .collect(),
    )
}

impl Hub {
    /// With the caller's token. None for a hub that does not answer in time, or is known to be silent.
    pub(super) async fn ask_other_hubs<T: DeserializeOwned>(
        &self,
        parts: &Parts,
        path: &str,
    ) -> Vec<Option<T>> {
        let ask = async |index: usize| {
            self.others.states.lock()[index]?;
            let request = self.others.client.request(index, Method::GET, path).timeout(LIST_WITHIN);
            let answer =
                request.headers(Request::of_caller(parts, Bytes::new()).headers).send().await.ok()?;
            answer.error_for_status().ok()?.json().await.ok()
        };
        let others = (0..self.file.hubs.len()).filter(|&index| self.file.hubs[index].name != self.file.name);
        join_all(others.map(ask)).await
    }

    /// For each zone.
    pub(super) async fn currency(&self, parts: &Parts, reading: &Reading, homes: &Homes) -> Vec<Currency> {
        let answers: Vec<Option<Versions>> = match reading.is_fresh.contains(&false) {
            true => self.ask_other_hubs(parts, VERSIONS).await,
            false => Vec::new(),
        };
        let of_zones = homes.0.iter().zip(&reading.is_fresh).map(|(home, is_fresh)| {
            let is_later = |theirs: &Versions| theirs.get(&home.zone) > Some(&home.topology.version());
            match is_fresh {
                true => Currency::Fresh,
                false if answers.iter().flatten().any(is_later) => Currency::Outdated,
                false => Currency::Newest,
            }
        });
        of_zones.collect()
    }
}
