//! What the controllers have done, as they last reported it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use floodwatch_model::attack::{Attack, AttackId};
use floodwatch_model::groups::PrefixList;
use floodwatch_model::mitigation::{Diversion, DiversionPage, DiversionState, Order, OrderKind};
use floodwatch_model::time::UnixMs;
use floodwatch_record::PastOrder;
use serde::Deserialize;
use utoipa::IntoParams;

use super::Api;
use super::controllers::Heard;
use super::error::{Answer, Refusal};
use super::past::was_for;
use super::portal::keep_own_routes;
use crate::revisions::prefix_history::owners;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// All that was done and ordered for this attack, and nothing else.
    #[param(value_type = Option<String>)]
    attack: Option<AttackId>,
    /// What has come of the order with this id: the rows that overlap its prefix, and each controller's `has_order`.
    order: Option<u64>,
    /// Also what has been withdrawn, and the orders that no longer stand.
    #[serde(default)]
    past: bool,
    /// With false the orders are left out, and the answer needs no quorum.
    orders: Option<bool>,
    /// Only with `order`. With false the routes and rules are left out, so the answer is short however many there are.
    rows: Option<bool>,
    /// Also the `protection` of each open attack. Not with `attack` or `order`.
    #[serde(default)]
    protection: bool,
}

/// What is diverted, blackholed or filtered, and which controllers are down
#[utoipa::path(get, path = "/v1/diversions", operation_id = "diversions", params(Selection), responses(
    (status = 200, description = "As the controllers last reported", body = DiversionPage),
    (status = 404, description = "No such attack or order", body = Refusal),
    (status = 503, description = "This server cannot vouch for the orders", body = Refusal),
))]
pub async fn list(
    State(api): State<Arc<Api>>,
    query: Result<Query<Selection>, QueryRejection>,
    asked: HeaderMap,
) -> Answer<Response> {
    let Query(Selection { attack: id, order, past, orders, rows, protection }) = query?;
    check_protection(protection, id.is_some() || order.is_some())?;
    // The rows need no quorum, so these are the attacks that this server knows of.
    let open = protection.then(|| api.node.open.borrow().clone()).flatten();
    let (lists_all_orders, past) = (past || id.is_some(), past && id.is_none());
    let attack = match &id {
        Some(id) => Some(api.attack(&*api.open_attacks(Some(id.region.clone())).await?, id).await?),
        None => None,
    };
    let mut page = DiversionPage::default();
    let order = match order {
        Some(id) => Some(find_order(&api, id).await?),
        None => None,
    };
    if orders != Some(false) && order.is_none() {
        api.confirmed_read().await?;
        let orders = api.call(move |node, now| match lists_all_orders {
            true => node.orders().all().collect(),
            false => node.standing_orders(now),
        });
        page.orders = orders.await?;
    }
    let heard = api.controllers.heard.lock().clone();
    let (config, history) = (api.revisions.config(), api.revisions.prefix_history());
    let ledger = api.node.feeds.borrow().as_ref().and_then(|feed| feed.statuses().ledger.clone());
    let (sought, mut listed) = (attack.clone(), heard.clone());
    let has_rows = rows != Some(false) || order.is_none();
    page.controllers.extend(heard.iter().map(|(name, heard)| heard.status(name.clone())));
    listed.retain(|_, _| has_rows);
    let mut page = api.compute(move || filled(page, &listed, sought.as_ref(), past)).await?;
    if let Some(attack) = &attack {
        page.past = api.past_routes(attack, &heard).await?;
        narrow_orders(&api, &mut page, attack).await?;
    }
    api.compute(move || {
        if let Some(order) = order {
            for (status, heard) in page.controllers.iter_mut().zip(heard.values()) {
                heard.mark_order(status, ledger.as_deref(), &order);
            }
            page.narrow_to(order);
        }
        if let Some(attack) = &attack {
            for routes in [&mut page.diversions, &mut page.waiting, &mut page.past] {
                keep_own_routes(routes, &asked, attack, &history);
            }
        }
        if let Some(open) = open {
            page.add_protection(open.newest(None, usize::MAX), config.topology.prefixes());
        }
        let rows = page.diversions.iter_mut().chain(&mut page.waiting).chain(&mut page.past);
        rows.for_each(|row| name_customers(row, config.topology.prefixes()));
        Json(page).into_response()
    })
    .await
}

/// Protection is judged by all rows, so it cannot be had with a selection of them.
pub fn check_protection(is_asked: bool, is_selection: bool) -> Answer<()> {
    match is_asked && is_selection {
        true => Err(Refusal::bad_parameter("protection is for all open attacks: leave out attack and order")),
        false => Ok(()),
    }
}

/// It needs a quorum only if this server has not applied the order yet.
async fn find_order(api: &Api, id: u64) -> Answer<Order> {
    let find = || api.call(move |node, _| node.orders().all().find(|order| order.id == id));
    if let Some(order) = find().await? {
        return Ok(order);
    }
    api.confirmed_read().await?;
    find().await?.ok_or_else(|| Refusal::new(StatusCode::NOT_FOUND, format!("there is no order {id}")))
}

/// A controller names only the customer of one attack, and none for a person's order. A stamped route keeps the customers
/// of its own time.
pub(super) fn name_customers(row: &mut Arc<Diversion>, list: &PrefixList) {
    let is_stamped = !row.other_customers.is_empty();
    let present = (!is_stamped).then(|| owners(list, row.prefix)).into_iter().flatten();
    let mut names = row.customer.iter().chain(&row.other_customers).chain(present);
    let Some(first) = names.next().cloned() else { return };
    let others = BTreeSet::from_iter(names.filter(|name| **name != first).cloned());
    if is_stamped || row.customer.is_none() || !others.is_empty() {
        let row = Arc::make_mut(row);
        (row.customer, row.other_customers) = (Some(first), others.into_iter().collect());
    }
}

/// `page` has the orders and the controllers.
fn filled(
    mut page: DiversionPage,
    heard: &BTreeMap<String, Heard>,
    attack: Option<&Attack>,
    past: bool,
) -> DiversionPage {
    for heard in heard.values() {
        let is_asked = |done: &Arc<Diversion>| attack.is_none_or(|attack| was_for(done, attack));
        // Each attack needs an approval of its own, to keep the route once the others have ended.
        let rows = if attack.is_some() {
            heard.list.sorted()
        } else {
            without_needless(heard.list.sorted()).collect()
        };
        for diversion in rows.into_iter().filter(is_asked) {
            match diversion.state {
                DiversionState::Withdrawn => page.past.extend(past.then_some(diversion)),
                state if state.is_in_force() => page.diversions.push(diversion),
                _ => page.waiting.push(diversion),
            }
        }
    }
    page
}

/// Leaves the orders that bear on the attack, whose routes the page has, and adds those that have left the state.
async fn narrow_orders(api: &Api, page: &mut DiversionPage, attack: &Attack) -> Answer<()> {
    let ends = page.past.iter().map(|done| done.withdrawn_ms).chain([attack.ended_ms]);
    let until = ends.collect::<Option<Vec<_>>>().and_then(|ends| ends.into_iter().max());
    let until = until.filter(|_| page.diversions.is_empty());
    let has_retired = page.orders.last().is_some_and(|last| last.id > page.orders.len() as u64);
    let retired = if has_retired { api.past_orders(attack, until).await? } else { Vec::new() };
    let all = page.orders.iter().chain(retired.iter().map(|past| &past.order));
    let given = BTreeMap::from_iter(all.map(|order| (order.id, order.given_ms)));
    let ended = |order: &Order| order.ended_by.and_then(|id| given.get(&id).copied());
    let held = page.orders.drain(..).map(|order| PastOrder { ended_ms: ended(&order), order });
    let bearing = held.chain(retired).filter(|past| bears_on(&past.order, past.ended_ms, attack, until));
    page.orders =
        BTreeMap::from_iter(bearing.map(|past| (past.order.id, past.order))).into_values().collect();
    Ok(())
}

/// Leaves out one controller's proposals of what it has in force already, as for the same victim in another region.
fn without_needless(all: Vec<Arc<Diversion>>) -> impl Iterator<Item = Arc<Diversion>> {
    let stays = |own: &&Arc<Diversion>| matches!(own.state, DiversionState::Announced | DiversionState::Held);
    let routes = all.iter().filter(stays).filter(|own| own.rule.is_none());
    let in_force = BTreeSet::from_iter(routes.map(|own| (own.action, own.prefix)));
    let is_needless = move |own: &Diversion| {
        own.state == DiversionState::Proposed && in_force.contains(&(own.action, own.prefix))
    };
    all.into_iter().filter(move |own| !is_needless(own))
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
    let stood = (order.kind == OrderKind::Pause || order.kind.announces())
        && ended.into_iter().chain(order.expires_ms).all(|end| end > attack.began_ms);
    touches
        && (stood || order.given_ms >= attack.began_ms)
        && until.is_none_or(|until| order.given_ms <= until)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proposal_is_left_out_only_while_just_that_route_is_in_force() {
        let row = |(prefix, action, state): (&str, &str, &str)| {
            let row = serde_json::json!({"prefix": prefix, "action": action, "state": state, "controller": "one", "attacks": []});
            serde_json::from_value(row).unwrap()
        };
        for (routes, is_listed) in [
            (&[("192.0.2.0/24", "blackhole", "held")][..], false),
            (&[("192.0.2.0/24", "blackhole", "announced")], false),
            (&[("192.0.0.0/16", "blackhole", "announced")], true),
            (&[("192.0.2.0/25", "blackhole", "announced")], true),
            (&[("192.0.2.0/24", "divert", "announced")], true),
            (&[("192.0.2.0/24", "blackhole", "withdrawing")], true),
        ] {
            let all = routes.iter().copied().chain([("192.0.2.0/24", "blackhole", "proposed")]).map(row);
            assert_eq!(without_needless(all.collect()).count(), routes.len() + usize::from(is_listed));
        }
    }
}
