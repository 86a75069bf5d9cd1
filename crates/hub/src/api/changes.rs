//! Changes that go to several zones. Each zone takes its part or fails by itself, and the answer names those that were missed.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Bytes;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use floodwatch_client::clock;
use floodwatch_model::names::{CellName, ZoneName, list};
use floodwatch_server::shared::{Answer, Connection, NOT_AFTER, Permit, Refusal};
use futures_util::future::join_all;
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio::time::sleep;

use super::Hub;
use crate::merge::Reading;
use crate::zone::{Known, Reply, Request};

/// A zone refuses a change that arrives later than this. The hub waits at least as long before it calls the zone missed.
const ARRIVES_WITHIN: Duration = Duration::from_secs(2);
/// For the zone's answer. The page waits 4.5 s for an order, and a long list of prefixes takes longer.
const ANSWER_WITHIN: Duration = Duration::from_secs(4);
const LARGE_ANSWER_WITHIN: Duration = Duration::from_secs(600);
const CHECK_EVERY: Duration = Duration::from_millis(100);

/// What each zone has made of its part, with its index and name. An error says why it has not answered.
pub struct Outcomes(pub Vec<(usize, ZoneName, Result<Reply, String>)>);

impl Outcomes {
    pub fn failed(&self) -> Vec<usize> {
        let failed = self.0.iter().filter(|(.., it)| !it.as_ref().is_ok_and(|it| it.status.is_success()));
        failed.map(|&(zone, ..)| zone).collect()
    }

    /// The zones' answers, or else a refusal that says which zones have the change. An order has `keys`: its own,
    /// and the one for another try.
    pub fn all_done<T: DeserializeOwned>(
        self,
        keys: Option<(&str, &str)>,
    ) -> Result<Vec<(usize, T)>, Response> {
        let (mut done, mut reached, mut missed, mut whys) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        let (mut refusal, mut is_in_doubt) = (None, false);
        for (index, zone, outcome) in self.0 {
            if let Some(answer) = outcome.as_ref().ok().and_then(Reply::json) {
                done.push((index, answer));
                reached.push(zone);
                continue;
            }
            whys.push(
                outcome.as_ref().map_or_else(Clone::clone, |it| format!("zone {zone}: {}", it.complaint())),
            );
            missed.push(zone);
            match outcome {
                Ok(reply) if reply.status.is_client_error() => refusal = refusal.or(Some(reply)),
                _ => is_in_doubt = true,
            }
        }
        // A zone may have had two parts.
        reached.dedup();
        reached.retain(|zone| !missed.contains(zone));
        let base = refusal.as_ref().and_then(Reply::base);
        let status = match refusal {
            _ if missed.is_empty() => return Ok(done),
            Some(refusal) if done.is_empty() => return Err(refusal.into_response()),
            // Sending it again would not help.
            Some(_) if !is_in_doubt => StatusCode::CONFLICT,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        let has = if reached.is_empty() {
            String::new()
        } else {
            format!("it is in force in {}, but ", list(&reached))
        };
        let (key, resend_key) = keys.unzip();
        let again = resend_key.map_or(String::new(), |key| format!(" with the key {key}"));
        let next = match keys.is_some() && !reached.is_empty() && is_in_doubt {
            true => "The hubs will pass it on, and it is safe to send again",
            false => "Send it again",
        };
        let error = format!("{has}it has not reached {}. {next}{again}: {}", list(&missed), whys.join("; "));
        let body = json!({"code": "zones-missed", "error": error, "reached": reached, "missed": missed, "key": key, "resend_key": resend_key, "base": base});
        Err((status, Json(body)).into_response())
    }
}

impl Hub {
    /// Sends nothing to a zone that is out of reach, and nothing for a caller who has hung up or whose token is revoked.
    pub(super) async fn change(&self, parts: &Parts, requests: Vec<(usize, Request)>) -> Answer<Outcomes> {
        let permit = parts.extensions.get::<Permit>().expect("the guard has given one");
        let connection = parts.extensions.get::<Connection>().expect("every request has one");
        let hung_up = async {
            while !connection.is_closed() {
                sleep(CHECK_EVERY).await;
            }
        };
        permit.caller()?;
        let send = async |(zone, request): (usize, Request)| {
            (zone, self.zones[zone].name.clone(), self.send(zone, request).await)
        };
        tokio::select! {
            biased;
            () = hung_up => Err(Refusal::unavailable("the connection was closed, so the change is given up")),
            outcomes = join_all(requests.into_iter().map(send)) => Ok(Outcomes(outcomes)),
        }
    }

    pub(super) async fn send(&self, index: usize, mut request: Request) -> Result<Reply, String> {
        let (zone, view, began) = (&self.zones[index], self.view(), clock::now());
        if view.zones[index].trouble.is_some() && !zone.is_answering() {
            return Err(self.out_of_reach(index).to_string());
        }
        let now = view.zones[index].time(began);
        request.headers.insert(NOT_AFTER, (now + ARRIVES_WITHIN).0.into());
        let is_configuration = ["prefixes", "routers", "expectations", "cluster", "forward"]
            .iter()
            .any(|end| request.path.contains(end));
        let give_up = async {
            sleep(ARRIVES_WITHIN).await;
            let within = if is_configuration { LARGE_ANSWER_WITHIN } else { ANSWER_WITHIN };
            while zone.is_answering() && clock::now().mono.since(began.mono) < within {
                sleep(CHECK_EVERY).await;
            }
        };
        tokio::select! {
            reply = zone.ask_in_turn(&request) => reply,
            () = give_up => None,
        }
        .ok_or_else(|| self.out_of_reach(index).to_string())
    }

    /// For a request that only one zone can take. Its answer goes back as it is.
    pub(super) async fn change_one(&self, parts: &Parts, zone: usize, request: Request) -> Answer<Reply> {
        let (.., outcome) = self.change(parts, vec![(zone, request)]).await?.0.remove(0);
        outcome.map_err(Refusal::unavailable)
    }

    /// A zone whose configuration passes the test. Only fresh copies of all can say that there is none.
    pub(super) fn find(
        &self,
        reading: &Reading,
        has: impl Fn(&Known) -> bool,
        missing: Refusal,
    ) -> Answer<usize> {
        let found =
            self.all_zones().into_iter().filter(|&zone| self.known(zone).is_some_and(|known| has(&known)));
        let unknown = || reading.is_fresh.iter().position(|is_fresh| !is_fresh);
        found
            .min_by_key(|&zone| !reading.is_fresh[zone])
            .ok_or_else(|| unknown().map_or(missing, |zone| self.out_of_reach(zone)))
    }
}

pub async fn relearn(
    State(hub): State<Arc<Hub>>,
    cell: Result<Path<CellName>, PathRejection>,
    parts: Parts,
) -> Answer<Reply> {
    let Path(cell) = cell?;
    let missing =
        Refusal::new(StatusCode::NOT_FOUND, format!("there is no cell {cell}")).with_code("no-cell");
    let reading = hub.read_configurations().await;
    let zone =
        hub.find(&reading, |known| known.topology.cells().iter().any(|own| own.name == cell), missing)?;
    hub.change_one(&parts, zone, Request::of_caller(&parts, Bytes::new())).await
}
