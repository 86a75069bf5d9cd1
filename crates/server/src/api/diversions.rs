//! What the controllers have done, as they last reported it.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use floodwatch_model::attack::{Attack, AttackId};
use floodwatch_model::mitigation::{
    Action, ControllerReport, ControllerStatus, Diversion, DiversionPage, DiversionState, MAX_REPORT_BYTES,
    Order, OrderKind, is_controller_name,
};
use floodwatch_model::time::UnixMs;
use ipnet::IpNet;
use serde::Deserialize;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use utoipa::IntoParams;

use super::Api;
use super::access::{Permit, large_body};
use super::controllers::{Heard, MAX_CONTROLLERS};
use super::error::{Answer, Refusal};

pub const REPORTS: &str = "/v1/controllers/";
const REPORT_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// All that was done and ordered for this attack, and nothing else.
    #[param(value_type = Option<String>)]
    attack: Option<AttackId>,
    /// Also what has been withdrawn, and the orders that no longer stand.
    #[serde(default)]
    past: bool,
    /// With false the orders are left out, and the answer needs no quorum.
    orders: Option<bool>,
}

/// What is diverted, blackholed or filtered, and which controllers are down
#[utoipa::path(get, path = "/v1/diversions", operation_id = "diversions", params(Selection), responses(
    (status = 200, description = "As the controllers last reported", body = DiversionPage),
    (status = 404, description = "No such attack", body = Refusal),
    (status = 503, description = "This server cannot vouch for the orders", body = Refusal),
))]
pub async fn list(
    State(api): State<Arc<Api>>,
    query: Result<Query<Selection>, QueryRejection>,
) -> Answer<Json<DiversionPage>> {
    let Query(Selection { attack: id, past, orders }) = query?;
    let past = past || id.is_some();
    let attack = match &id {
        Some(id) => Some(api.attack(&*api.open_attacks(Some(id.region.clone())).await?, id).await?),
        None => None,
    };
    let mut page = DiversionPage::default();
    if orders != Some(false) {
        api.confirmed_read().await?;
        let orders = api.call(move |node, now| match past {
            true => node.orders().all().collect(),
            false => node.standing_orders(now),
        });
        page.orders = orders.await?;
    }
    let heard = api.controllers.heard.lock().clone();
    for (name, heard) in heard {
        let (up, ControllerReport { trouble, outputs, diversions, .. }) = (heard.is_up(), heard.report);
        page.controllers.push(ControllerStatus {
            name: name.into(),
            up,
            heard_ms: heard.at_ms,
            trouble,
            outputs,
        });
        let is_asked = |done: &Arc<Diversion>| attack.as_ref().is_none_or(|attack| was_for(done, attack));
        for diversion in without_needless(diversions.unwrap_or_default()).filter(is_asked) {
            match diversion.state {
                DiversionState::Withdrawn => page.past.extend(past.then_some(diversion)),
                state if state.is_in_force() => page.diversions.push(diversion),
                _ => page.waiting.push(diversion),
            }
        }
    }
    if let Some(attack) = &attack {
        let ends = page.past.iter().map(|done| done.withdrawn_ms).chain([attack.ended_ms]);
        let until = ends.collect::<Option<Vec<_>>>().and_then(|ends| ends.into_iter().max());
        let until = until.filter(|_| page.diversions.is_empty());
        let given: BTreeMap<_, _> = page.orders.iter().map(|order| (order.id, order.given_ms)).collect();
        let ended = |order: &Order| order.ended_by.and_then(|id| given.get(&id).copied());
        page.orders.retain(|order| bears_on(order, ended(order), attack, until));
    }
    Ok(Json(page))
}

/// Leaves out one controller's proposals of what it has in force already, as for the same victim in another region.
fn without_needless(all: Vec<Arc<Diversion>>) -> impl Iterator<Item = Arc<Diversion>> {
    let in_force = BTreeSet::from_iter([Action::Divert, Action::Blackhole].into_iter().flat_map(|action| {
        let stays =
            |own: &&Arc<Diversion>| matches!(own.state, DiversionState::Announced | DiversionState::Held);
        let routes = all.iter().filter(stays).filter(|own| own.action == action).map(|own| own.prefix);
        IpNet::aggregate(&routes.collect()).into_iter().map(move |prefix| (action, prefix))
    }));
    all.into_iter().filter(move |own| {
        let mut around = successors(Some(own.prefix), IpNet::supernet);
        own.state != DiversionState::Proposed || !around.any(|net| in_force.contains(&(own.action, net)))
    })
}

/// A route that a person ordered names no attack, and counts for those that it met.
fn was_for(done: &Diversion, attack: &Attack) -> bool {
    let covers =
        attack.victim.is_some_and(|victim| done.prefix.contains(&victim) || victim.contains(&done.prefix));
    let met = done.withdrawn_ms.is_none_or(|withdrawn| withdrawn >= attack.began_ms)
        && attack.ended_ms.is_none_or(|ended| done.since_ms.is_some_and(|since| since <= ended));
    done.attacks.contains(&attack.id) || (covers && met)
}

/// `ended` is when another order ended it, and `until` when the attack and all that was done for it had ended.
fn bears_on(order: &Order, ended: Option<UnixMs>, attack: &Attack, until: Option<UnixMs>) -> bool {
    if let Some(id) = &order.attack {
        return *id == attack.id;
    }
    let touches = order.prefix.is_none_or(|prefix| {
        attack.victim.is_some_and(|victim| prefix.contains(&victim) || victim.contains(&prefix))
    });
    // An earlier order that still stood explains what was done, or why nothing was.
    let stood = matches!(order.kind, OrderKind::Pause | OrderKind::Divert | OrderKind::Blackhole)
        && ended.into_iter().chain(order.expires_ms).all(|end| end > attack.began_ms);
    touches
        && (stood || order.given_ms >= attack.began_ms)
        && until.is_none_or(|until| order.given_ms <= until)
}

/// Take a controller's report
#[utoipa::path(put, path = "/v1/controllers/{name}", params(("name" = String, Path)),
    security(("controller" = [])), request_body = ControllerReport, responses(
        (status = 204, description = "It was taken"),
        (status = 400, description = "It is not a report", body = Refusal),
        (status = 409, description = "This server lacks that revision, or has too many controllers", body = Refusal),
    ))]
pub async fn report(
    State(api): State<Arc<Api>>,
    name: Result<Path<String>, PathRejection>,
    Extension(permit): Extension<Permit>,
    body: Body,
) -> Answer<StatusCode> {
    let Path(name) = name?;
    if !is_controller_name(&name) {
        return Err(Refusal::bad_parameter(
            "a controller's name is 1 to 64 ASCII letters, digits, '.', '-' or '_'",
        ));
    }
    let read = timeout(REPORT_TIMEOUT, async {
        let _turn = api.controllers.turns.acquire().await.expect("it is never closed");
        let report = serde_json::from_slice::<ControllerReport>(&large_body(body, MAX_REPORT_BYTES).await?);
        report.map_err(|error| Refusal::new(StatusCode::BAD_REQUEST, error))
    });
    let mut report = read.await.map_err(|_| Refusal::unavailable("the report took too long"))??;
    let (at_ms, is_ready) = api.call(|node, now| (node.time(now).best, node.is_ready(now))).await?;
    permit.caller()?;

    let conflict = |why| Refusal::new(StatusCode::CONFLICT, why);
    let mut heard = api.controllers.heard.lock();
    let at = Some(Instant::now());
    let mut listed_at = at;
    if report.diversions.is_none() {
        // A saved report may be from an earlier run of the controller, whose revisions had the same numbers.
        let last =
            heard.get_mut(&name).filter(|last| last.at.is_some() && last.report.revision == report.revision);
        let last = last.ok_or_else(|| conflict("send the diversions too"))?;
        (report.diversions, listed_at) = (last.report.diversions.take(), last.listed_at);
    }
    if heard.len() >= MAX_CONTROLLERS && !heard.contains_key(&name) {
        let down =
            heard.iter().filter(|(_, heard)| !heard.is_up()).min_by_key(|(_, heard)| (heard.at, heard.at_ms));
        let down = down.ok_or_else(|| conflict("this server has as many controllers as it takes"))?.0.clone();
        heard.remove(&down);
    }
    heard
        .insert(name, Heard { at, listed_at, doubtful: (!is_ready).then(|| permit.bearer()), at_ms, report });
    Ok(StatusCode::NO_CONTENT)
}

/// Have this server forget a controller that has been retired
#[utoipa::path(delete, path = "/v1/admin/controllers/{name}", params(("name" = String, Path)),
    security(("operator" = [])), responses(
        (status = 204, description = "This server does not list it now, nor after a restart"),
        (status = 503, description = "This server has no quorum, or could not save that", body = Refusal),
    ))]
pub async fn forget(
    State(api): State<Arc<Api>>,
    name: Result<Path<String>, PathRejection>,
    Extension(permit): Extension<Permit>,
) -> Answer<StatusCode> {
    permit.caller_in(&*api.confirmed_read().await?).await?;
    let Path(name) = name?;
    if is_controller_name(&name) {
        api.controllers.forget(name, api.call(|node, now| node.time(now).best).await?);
    }
    let saved = spawn_blocking(move || api.controllers.save()).await.unwrap_or_else(|why| Err(why.into()));
    saved
        .map_err(|why| Refusal::unavailable(format!("it would be listed again after a restart: {why:#}")))?;
    Ok(StatusCode::NO_CONTENT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proposal_is_left_out_only_while_routes_of_its_kind_cover_it() {
        let row = |(prefix, action, state): (&str, &str, &str)| {
            let row = serde_json::json!({"prefix": prefix, "action": action, "state": state, "controller": "one", "attacks": []});
            serde_json::from_value(row).unwrap()
        };
        for (routes, is_listed) in [
            (
                &[("192.0.2.0/25", "blackhole", "held"), ("192.0.2.128/25", "blackhole", "announced")][..],
                false,
            ),
            (&[("192.0.0.0/16", "blackhole", "announced")], false),
            (&[("192.0.2.0/25", "blackhole", "announced")], true),
            (&[("192.0.2.0/24", "divert", "announced")], true),
            (&[("192.0.2.0/24", "blackhole", "withdrawing")], true),
        ] {
            let all = routes.iter().copied().chain([("192.0.2.0/24", "blackhole", "proposed")]).map(row);
            assert_eq!(without_needless(all.collect()).count(), routes.len() + usize::from(is_listed));
        }
    }
}
