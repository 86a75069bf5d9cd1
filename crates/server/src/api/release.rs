//! What a release would withdraw, by the controllers' last reports.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use floodwatch_model::attack::{Attack, AttackId};
use floodwatch_model::mitigation::{
    Diversion, DiversionState, Order, OrderKind, ReleasePreview, Unprotected,
};
use floodwatch_model::route::Treatment;
use ipnet::IpNet;
use serde::Deserialize;
use utoipa::IntoParams;

use super::error::{Answer, Refusal};
use super::{Api, parameters, unconfirmed};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Release {
    /// The prefix or address that would be released. Without one, the answer is for a `pause`.
    prefix: Option<String>,
    /// Just this route of the prefix: `divert`, `blackhole`, or a row's `rule`.
    #[param(value_type = Option<String>)]
    only: Option<Treatment>,
}

/// What a release would withdraw, and which floods would lose their protection
#[utoipa::path(get, path = "/v1/release-preview", params(Release), responses(
    (status = 200, description = "By the controllers' last reports", body = ReleasePreview),
    (status = 503, description = "This server cannot vouch for the open attacks", body = Refusal),
))]
pub async fn preview(
    State(api): State<Arc<Api>>,
    query: Result<Query<Release>, QueryRejection>,
) -> Answer<Json<ReleasePreview>> {
    let Query(Release { prefix, only }) = query?;
    let prefix = prefix.as_deref().map(parameters::prefix).transpose()?.map(|prefix| prefix.trunc());
    let open = api.open_attacks(None).await?;
    let orders = api.call(|node, now| node.standing_orders(now)).await?;
    let reports = api.controllers.heard.lock().clone();
    let unconfirmed = unconfirmed::open_victims(&api).await?;
    let work_out = move || {
        let routes = reports.values().flat_map(|heard| heard.list.sorted());
        let is_cut = reports.values().any(|heard| heard.list.is_cut);
        let attacks = open.newest(None, usize::MAX);
        let preview = preview_of(prefix, only, routes.collect(), is_cut, &attacks, unconfirmed, &orders);
        ReleasePreview { up_to: Some(open.heads()), ..preview }
    };
    Ok(Json(api.compute(work_out).await?))
}

/// The reports do not say which ended attacks still hold a route. So a route may be listed here that such a hold keeps.
/// If a list `is_cut`, any attack on the prefix may have a route that is not among the `routes`.
fn preview_of(
    released: Option<IpNet>,
    only: Option<Treatment>,
    mut routes: Vec<Arc<Diversion>>,
    is_cut: bool,
    open: &[Attack],
    mut unconfirmed: BTreeSet<IpNet>,
    orders: &[Order],
) -> ReleasePreview {
    // A route goes on listing an attack that has been released or dismissed, which no longer keeps it.
    let mut releases = BTreeMap::<_, Vec<_>>::new();
    let (mut confirmed, mut dismissals) = (BTreeMap::new(), BTreeSet::new());
    for order in orders {
        match order.kind {
            OrderKind::Release if order.only.is_none() => {
                releases.entry(order.prefix).or_default().push(order)
            }
            OrderKind::Confirm => _ = confirmed.insert(order.attack.as_ref(), order.id),
            OrderKind::Dismiss => _ = dismissals.insert(order.attack.as_ref()),
            _ => {}
        }
    }
    let is_released = |Attack { id, victim, dismissed, .. }: &Attack| {
        let mut around =
            successors(*victim, IpNet::supernet).filter_map(|net| releases.get(&Some(net))).flatten();
        dismissed.is_some() && dismissals.contains(&Some(id))
            || around.any(|order| {
                order.up_to.get(&id.region) >= Some(&id.seq) && confirmed.get(&Some(id)) < Some(&order.id)
            })
    };
    let victims: BTreeMap<&AttackId, IpNet> = open
        .iter()
        .filter(|attack| !is_released(attack))
        .filter_map(|attack| Some((&attack.id, attack.victim?)))
        .collect();
    let goes = |route: &Diversion| {
        if let Some(only) = only {
            return Some(route.prefix) == released
                && route.route().is_some_and(|own| own.treatment.is_like(only));
        }
        let Some(released) = released.filter(|released| !released.contains(&route.prefix)) else {
            return true;
        };
        let is_earned_only_inside = || {
            let mut served = route.attacks.iter().filter_map(|id| victims.get(id));
            !route.attacks.is_empty() && served.all(|victim| released.contains(victim))
        };
        let is_ordered = || route.route().is_some_and(|own| orders.iter().any(|it| it.route() == Some(own)));
        // Few routes lie around the prefix, and only those are worth a pass over the orders.
        route.prefix.contains(&released) && is_earned_only_inside() && !is_ordered()
    };
    routes.retain(|route| {
        matches!(route.state, DiversionState::Announced | DiversionState::Held | DiversionState::Sending)
            && goes(route)
    });

    let gone = BTreeSet::from_iter(routes.iter().map(|route| route.prefix));
    let is_touched =
        |victim: IpNet| released.is_none_or(|own| own.contains(&victim) || victim.contains(&own));
    let loses = |victim: IpNet| {
        successors(Some(victim), IpNet::supernet).any(|around| gone.contains(&around))
            || gone.range(victim..).next().is_some_and(|inside| victim.contains(inside))
            || (is_cut && is_touched(victim))
    };
    let unprotected = open.iter().filter_map(|attack| {
        let victim = attack.victim.filter(|&victim| loses(victim))?;
        Some(Unprotected { id: attack.id.clone(), victim, customer: attack.customer.clone() })
    });
    unconfirmed.retain(|&victim| loses(victim));
    ReleasePreview { unprotected: unprotected.collect(), unconfirmed, withdrawn: routes, up_to: None }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    const ROUTE: &str = "192.0.2.0/24";

    /// The first attack has ended, and the others are open, on 192.0.2.2 and so on.
    fn unprotected(released: &str, attacks: u8, is_ordered: bool) -> Vec<String> {
        unprotected_by(1, released, attacks, &[("divert", ROUTE)][..is_ordered.into()])
    }

    /// With no `listed_routes`, the list is cut.
    fn unprotected_by(
        listed_routes: usize,
        released: &str,
        attacks: u8,
        orders: &[(&str, &str)],
    ) -> Vec<String> {
        let id = |host| format!("r0-{host}-1");
        let attack = |host| {
            json!({"id": id(host), "region": "r0", "victim": format!("192.0.2.{host}/32"), "vectors": [], "source_ports": [],
                "basis": "cell", "slow": false, "began_ms": 1, "pps": 1, "bps": 1, "peak_pps": 1, "peak_bps": 1,
                "routers": 2, "entrances": [], "entrance_rates": []})
        };
        let open: Vec<Attack> = from_value((2..=attacks).map(attack).collect()).unwrap();
        let routes = json!([{"prefix": ROUTE, "action": "divert", "state": "announced", "controller": "one",
            "attacks": Vec::from_iter((1..=attacks).map(id))}]);
        let order = |(id, &(kind, prefix)): (usize, &(&str, &str))| {
            json!({"id": id, "kind": kind, "prefix": prefix, "attack": (kind == "confirm").then_some("r0-3-1"),
                "by": "noc", "given_ms": 1, "up_to": {"r0": 9}})
        };
        let orders: Vec<Order> = from_value(orders.iter().enumerate().map(order).collect()).unwrap();
        let routes = from_value::<Vec<_>>(routes).unwrap()[..listed_routes].to_vec();
        let preview = preview_of(
            released.parse().ok(),
            None,
            routes,
            listed_routes == 0,
            &open,
            BTreeSet::new(),
            &orders,
        );
        preview.unprotected.iter().map(|attack| attack.id.to_string()).collect()
    }

    #[test]
    fn releasing_the_route_of_an_ended_attack_names_the_live_ones_behind_it() {
        assert_eq!(unprotected(ROUTE, 3, false), ["r0-2-1", "r0-3-1"]);
        assert!(unprotected("198.51.100.0/24", 3, false).is_empty());
    }

    #[test]
    fn a_release_of_one_route_withdraws_no_other() {
        let rows = [
            (ROUTE, "divert", None),
            (ROUTE, "flowspec", Some("discard udp")),
            ("192.0.2.2/32", "divert", None),
        ];
        let routes: Vec<Arc<Diversion>> = from_value(json!(rows.map(|(prefix, action, rule)| {
            json!({"prefix": prefix, "action": action, "rule": rule, "state": "held", "controller": "one", "attacks": []})
        })))
        .unwrap();
        for (only, withdrawn) in
            [("divert", &routes[..1]), ("discard udp", &routes[1..2]), ("discard tcp", &[])]
        {
            let preview = preview_of(
                ROUTE.parse().ok(),
                only.parse().ok(),
                routes.clone(),
                false,
                &[],
                BTreeSet::new(),
                &[],
            );
            assert_eq!(preview.withdrawn, withdrawn);
        }
    }

    #[test]
    fn a_release_or_a_pause_names_the_unconfirmed_floods_under_its_routes() {
        let route = json!([{"prefix": ROUTE, "action": "divert", "state": "announced", "controller": "one", "attacks": []}]);
        let floods = ["192.0.2.9/32", "198.51.100.9/32"].map(|victim| victim.parse().unwrap());
        let named = |released: &str| {
            let routes = from_value(route.clone()).unwrap();
            Vec::from_iter(
                preview_of(released.parse().ok(), None, routes, false, &[], floods.into(), &[]).unconfirmed,
            )
        };
        assert_eq!([ROUTE, "everything", "198.51.100.0/24"].map(named), [&floods[..1], &floods[..1], &[]]);
    }

    #[test]
    fn a_released_attack_keeps_no_route_until_it_is_confirmed() {
        let orders = [("release", "192.0.2.3/32"), ("confirm", "192.0.2.3/32")];
        assert!(unprotected_by(1, "192.0.2.2/32", 3, &orders[..1]).contains(&"r0-2-1".into()));
        assert!(unprotected_by(1, "192.0.2.2/32", 3, &orders).is_empty());
    }

    #[test]
    fn an_attack_is_named_though_its_route_did_not_fit_the_list() {
        assert_eq!(unprotected_by(0, ROUTE, 3, &[]), ["r0-2-1", "r0-3-1"]);
        assert!(unprotected_by(0, "198.51.100.0/24", 3, &[]).is_empty());
    }

    #[test]
    fn a_route_around_the_prefix_goes_only_if_no_order_and_no_other_open_attack_needs_it() {
        assert_eq!(unprotected("192.0.2.2/32", 2, false), ["r0-2-1"]);
        for (released, attacks, is_ordered) in
            [("192.0.2.1/32", 2, false), ("192.0.2.2/32", 3, false), ("192.0.2.2/32", 2, true)]
        {
            assert!(unprotected(released, attacks, is_ordered).is_empty());
        }
    }
}
