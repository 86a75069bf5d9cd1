//! Changes that go to several zones. Each zone takes its part or fails by itself, and the answer names those that were missed.
//!
//! Two changes of one row can reach the zones in different orders. So a change succeeds only if the zones agree on its
//! rows after its last write. If they go on differing, it is made again. Whoever wrote last has then seen the zones agree.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::body::{Body, Bytes};
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use floodwatch_client::clock;
use floodwatch_config::VantageIds;
use floodwatch_model::listed::Edited;
use floodwatch_model::names::{CellName, VantageId, ZoneName, list};
use floodwatch_server::shared::{
    Answer, Connection, EditOptions, FIRST_SENT, MaintenanceChange, NOT_AFTER, Permit, Refusal, edit_request,
    read_edit,
};
use floodwatch_setup::{EditRequest, Home, Homes};
use futures_util::future::join_all;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{Hub, lists};
use crate::merge::Reading;
use crate::zone::{Known, Reply, Request};

/// A zone refuses a change that arrives later than this. The hub waits at least as long before it calls the zone missed.
const ARRIVES_WITHIN: Duration = Duration::from_secs(2);
/// For the zone's answer. The page waits 4.5 s for an order, and a long list of prefixes takes longer.
const ANSWER_WITHIN: Duration = Duration::from_secs(4);
const LARGE_ANSWER_WITHIN: Duration = Duration::from_secs(600);
const CHECK_EVERY: Duration = Duration::from_millis(100);
/// How often the zones are compared while other changes of the same rows cross one.
const MOST_CHECKS: u32 = 12;
/// Beyond the round trips, for a change that one zone has to reach the others.
const SETTLES_WITHIN: Duration = Duration::from_millis(500);

/// What each zone has made of its part, with its index and name. An error says why it has not answered.
pub struct Outcomes(Vec<(usize, ZoneName, Result<Reply, String>)>);

impl Outcomes {
    fn first_failed(&self) -> Option<usize> {
        let failed = self.0.iter().find(|(.., it)| !it.as_ref().is_ok_and(|it| it.status.is_success()));
        failed.map(|&(zone, ..)| zone)
    }

    /// For a dry run of an edit that every zone has made. It fails the zones in which other changes have undone it,
    /// unless those have left the zones in agreement, and gives what the edit would change in each.
    fn fail_uneven(&mut self, shares: &[EditRequest], is_of_routers: bool) -> Option<Vec<Vec<String>>> {
        let changes = self.0.iter().map(|(.., it)| Some(it.as_ref().ok()?.json::<Edited>()?.changes));
        let mut changes: Vec<_> = changes.collect::<Option<_>>()?;
        // Only one zone has a guard, or a router.
        changes.iter_mut().for_each(|own| own.retain(|line| !line.contains(" a guard of: ")));
        let is_uneven = if is_of_routers {
            self.0
                .iter()
                .zip(&changes)
                .any(|((zone, ..), own)| own.is_empty() && !shares[*zone].add.is_empty())
                && changes.iter().flatten().any(|line| line.starts_with("removes vantages: "))
        } else {
            changes.iter().any(|own| *own != changes[0])
        };
        for ((_, zone, outcome), own) in self.0.iter_mut().zip(&changes) {
            if is_uneven && !own.is_empty() {
                *outcome = Err(format!("zone {zone}: other changes of these rows keep coming"));
            }
        }
        is_uneven.then_some(changes)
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
        let status = match refusal {
            _ if missed.is_empty() => return Ok(done),
            Some(refusal) if reached.is_empty() => return Err(refusal.into_response()),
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
        let error =
            format!("{has}it has not reached {}. Send it again{again}: {}", list(&missed), whys.join("; "));
        let body = json!({"code": "zones-missed", "error": error, "reached": reached, "missed": missed, "key": key, "resend_key": resend_key});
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
        // A zone would take it for new.
        if connection.is_stale {
            return Err(Refusal::unavailable("the request was held up, so it may be out of date"));
        }
        let send = async |(zone, request): (usize, Request)| {
            (zone, self.zones[zone].name.clone(), self.send(zone, request, connection.sent_at).await)
        };
        tokio::select! {
            biased;
            () = hung_up => Err(Refusal::unavailable("the connection was closed, so the change is given up")),
            outcomes = join_all(requests.into_iter().map(send)) => Ok(Outcomes(outcomes)),
        }
    }

    async fn send(&self, index: usize, mut request: Request, sent_at: Instant) -> Result<Reply, String> {
        let (zone, view, began) = (&self.zones[index], self.view(), clock::now());
        if view.zones[index].trouble.is_some() && !zone.is_answering() {
            return Err(self.out_of_reach(index).to_string());
        }
        let now = view.zones[index].time(began);
        request.headers.insert(NOT_AFTER, (now + ARRIVES_WITHIN).0.into());
        request.headers.insert(FIRST_SENT, (now - sent_at.elapsed()).0.into());
        let is_configuration =
            ["prefixes", "routers", "cluster"].iter().any(|end| request.path.contains(end));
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

    /// It fails while a zone's roster is not known, since anything may be in that zone.
    async fn homes(&self) -> Answer<Homes> {
        let view = self.read_configurations().await.view;
        let zone = |index: usize| {
            let topology = self.known(index).ok_or_else(|| self.out_of_reach(index))?.topology.clone();
            let regions =
                view.zones[index].feed.heads().regions.into_keys().chain(topology.regions().to_vec());
            Ok(Home { zone: view.zones[index].name.clone(), regions: regions.collect(), topology })
        };
        self.all_zones().into_iter().map(zone).collect::<Answer<_>>().map(Homes)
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

pub async fn maintenance(State(hub): State<Arc<Hub>>, parts: Parts, body: Bytes) -> Answer<Response> {
    let change = MaintenanceChange::read(&body)?;
    let reading = hub.read_configurations().await;
    let (mut shares, view) = (BTreeMap::<usize, Vec<VantageId>>::new(), &reading.view);
    for vantage in change.vantages.iter() {
        // A router that has left the roster may still have a window to end.
        let is_out = |zone: &usize| {
            view.zones[*zone].maintenance.windows.iter().any(|it| it.vantages.contains(&vantage))
        };
        let missing = Refusal::new(StatusCode::NOT_FOUND, format!("there is no vantage {vantage}"))
            .with_code("no-vantage");
        let seated = hub.find(&reading, |known| known.topology.seat(vantage).is_some(), missing);
        shares
            .entry(seated.or_else(|why| hub.all_zones().into_iter().find(is_out).ok_or(why))?)
            .or_default()
            .push(vantage);
    }
    let zones: Vec<_> = shares.keys().copied().collect();
    let request = |(zone, vantages): (usize, Vec<_>)| {
        let mut own = change.clone();
        own.vantages = VantageIds::from_iter(vantages);
        (zone, Request::of_caller(&parts, json!(own).to_string().into()))
    };
    let outcomes = hub.change(&parts, shares.into_iter().map(request).collect()).await?;
    Ok(match outcomes.all_done::<Value>(None) {
        Ok(_) => Json(lists::windows(&hub.read(&zones).await.view)).into_response(),
        Err(refusal) => refusal,
    })
}

pub async fn prefixes(
    State(hub): State<Arc<Hub>>,
    options: Result<Query<EditOptions>, QueryRejection>,
    parts: Parts,
    body: Body,
) -> Answer<Response> {
    let (homes, headers) = (hub.homes().await?, parts.headers.clone());
    let split = move |text: &str| {
        let of_csv = |text: &str| EditRequest::of_prefix_file(text, |it| homes.of_vantage(it).is_some());
        let (request, unread) = edit_request(&headers, text, of_csv)?;
        Ok((homes.split_prefixes(&request)?, unread))
    };
    edit(&hub, options?.0, &parts, read_edit(body, split).await?).await
}

pub async fn routers(
    State(hub): State<Arc<Hub>>,
    options: Result<Query<EditOptions>, QueryRejection>,
    parts: Parts,
    body: Body,
) -> Answer<Response> {
    let (homes, headers) = (hub.homes().await?, parts.headers.clone());
    let split = move |text: &str| {
        let (request, unread) = edit_request(&headers, text, EditRequest::of_roster_file)?;
        Ok((homes.split_routers(&request)?, unread))
    };
    edit(&hub, options?.0, &parts, read_edit(body, split).await?).await
}

/// `shares` has each zone's part. The answer's `version` is the sum of the zones' versions, as in the prefix list.
async fn edit(
    hub: &Hub,
    options: EditOptions,
    parts: &Parts,
    (shares, unread_columns): (Vec<EditRequest>, Vec<String>),
) -> Answer<Response> {
    if options.if_version.is_some() {
        return Err(Refusal::bad_parameter(
            "each zone numbers its own versions: send if_version to /zones/NAME/v1/admin/",
        ));
    }
    let replace = options.replace.unwrap_or(true);
    let request = |share: &EditRequest, is_dry_run, replace| {
        let mut request =
            Request::of_caller(parts, serde_json::to_vec(share).expect("it came as JSON").into());
        request.path = format!("{}?dry_run={is_dry_run}&replace={replace}", parts.uri.path());
        request.headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
        request
    };
    let all_shares = &shares;
    let shares =
        shares.iter().enumerate().filter(|(_, share)| !share.add.is_empty() || !share.remove.is_empty());
    let send = async |parts: &Parts, is_dry_run, replace| {
        hub.change(
            parts,
            shares.clone().map(|(zone, share)| (zone, request(share, is_dry_run, replace))).collect(),
        )
        .await
    };
    // One bad row refuses the whole request, so every zone that answers checks its part before any makes it.
    let mut outcomes = send(parts, true, replace).await?;
    let is_refusal =
        |outcome: &Result<Reply, _>| outcome.as_ref().is_ok_and(|reply| reply.status.is_client_error());
    if let Some((.., Ok(refusal))) = outcomes.0.extract_if(.., |(.., outcome)| is_refusal(outcome)).next() {
        return Ok(refusal.into_response());
    }
    if !options.dry_run {
        outcomes = send(parts, false, replace).await?;
        let mut last = None;
        for round in 1..=MOST_CHECKS {
            if outcomes.first_failed().is_some() {
                break;
            }
            // From here on it acts on what this check shows, and no longer on what its client knew.
            let (began, mut parts) = (Instant::now(), parts.clone());
            parts.extensions.get_mut::<Connection>().expect("every request has one").sent_at = began;
            let mut check = send(&parts, true, true).await?;
            let uneven = check.fail_uneven(all_shares, parts.uri.path().ends_with("routers"));
            if uneven.is_none() || round == MOST_CHECKS {
                outcomes = if check.first_failed().is_some() { check } else { outcomes };
                break;
            }
            if last.take() == uneven {
                outcomes = send(&parts, false, replace).await?;
            } else {
                // A later change may be on its way to the other zones, and must not be undone.
                last = uneven;
                sleep((SETTLES_WITHIN + 2 * began.elapsed()).mul_f64(1.0 + rand::random::<f64>())).await;
            }
        }
    } else if let Some(zone) = outcomes.first_failed() {
        return Err(hub.out_of_reach(zone));
    }
    Ok(outcomes
        .all_done(None)
        .map_or_else(|refusal| refusal, |done| Json(hub.joined(done, unread_columns)).into_response()))
}

impl Hub {
    fn joined(&self, done: Vec<(usize, Edited)>, unread_columns: Vec<String>) -> Edited {
        let held = |zone| self.known(zone).map_or(0, |known| known.configuration.version());
        let version =
            |zone| done.iter().find(|(own, _)| *own == zone).map_or(held(zone), |(_, it)| it.version);
        let mut changes: Vec<String> = Vec::new();
        for line in done.iter().flat_map(|(_, edited)| &edited.changes) {
            changes.extend((!changes.contains(line)).then(|| line.clone()));
        }
        // A zone may have removed it at an earlier try.
        let mut not_removed = done.first().map(|(_, it)| it.not_removed.clone()).unwrap_or_default();
        not_removed.retain(|line| done.iter().all(|(_, it)| it.not_removed.contains(line)));
        Edited {
            version: self.all_zones().into_iter().map(version).sum(),
            changes,
            unread_columns,
            not_removed,
        }
    }
}
