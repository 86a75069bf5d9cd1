use axum::http::Uri;
use floodwatch_model::attack::Attack;
use floodwatch_model::controller_report::Displacement;
use floodwatch_model::groups::{Listing, PrefixList};
use floodwatch_model::mitigation::Order;
use serde_json::{Value, from_value, json};

use super::*;

const ROUTE: &str = "192.0.2.0/24";
const NTP: &str = "discard udp from port 123 over 300 bytes";

#[derive(Clone, Default)]
struct World {
    rows: Vec<Value>,
    is_cut: bool,
    next_displaced: Vec<Value>,
    /// The hosts of `ROUTE` that are under an NTP flood. Each one's attack is `r0-HOST-1`.
    attacked: Vec<u8>,
    unconfirmed: Vec<&'static str>,
    orders: Vec<Value>,
}

fn with(mut value: Value, more: Value) -> Value {
    value.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    value
}

fn row(prefix: &str, treatment: &str, hosts: &[u8]) -> Value {
    let treatment: floodwatch_model::route::Treatment = treatment.parse().unwrap();
    json!({"prefix": prefix, "action": treatment.action(), "rule": treatment.listed_rule(), "state": "announced",
        "matches": treatment.filter().map_or(Vec::new(), |rule| rule.vectors()), "controller": "one", "output": "edge",
        "attacks": Vec::from_iter(hosts.iter().map(|host| format!("r0-{host}-1"))), "since_ms": 1, "taken_ms": 1})
}

fn order(kind: &str, prefix: &str) -> Value {
    json!({"kind": kind, "prefix": prefix, "by": "noor", "given_ms": 1, "up_to": {"r0": 9}})
}

fn question(query: &str) -> Answer<Question> {
    let uri: Uri = format!("/?{}", query.replace(' ', "+")).parse().unwrap();
    Question::of(Query::try_from_uri(&uri)?.0)
}

impl World {
    /// The route of these hosts' attacks, of which the first has ended.
    fn diverted(hosts: &[u8]) -> Self {
        Self { rows: vec![row(ROUTE, "divert", hosts)], attacked: hosts[1..].into(), ..Self::default() }
    }

    fn preview(&self, query: &str) -> Preview {
        let attack = |host| {
            json!({"id": format!("r0-{host}-1"), "region": "r0", "victim": format!("192.0.2.{host}/32"), "vectors": ["ntp"],
                "source_ports": [], "basis": "cell", "slow": false, "began_ms": 1, "pps": 1, "bps": 1, "peak_pps": 1,
                "peak_bps": 1, "routers": 2, "entrances": [], "entrance_rates": []})
        };
        let numbered = self.orders.iter().zip(1..).map(|(order, id)| with(order.clone(), json!({"id": id})));
        let listing = |(net, name): (&str, &str)| Listing {
            net: net.parse().unwrap(),
            customer: Some(name.into()),
            ..Listing::default()
        };
        let customers = [(ROUTE, "acme"), ("192.0.3.0/25", "bank"), ("192.0.3.128/25", "shop")];
        let displaced: Vec<Displacement> = from_value(json!(self.next_displaced)).unwrap();
        let scene = Scene {
            rows: from_value(json!(self.rows)).unwrap(),
            is_cut: self.is_cut,
            next_displaced: displaced.iter().map(|own| ("one", own)).collect(),
            open: &from_value::<Vec<Attack>>(self.attacked.iter().map(attack).collect()).unwrap(),
            heads: [("r0".parse().unwrap(), 9)].into(),
            unconfirmed: self.unconfirmed.iter().map(|victim| victim.parse().unwrap()).collect(),
            orders: &from_value::<Vec<Order>>(numbered.collect()).unwrap(),
            list: &PrefixList::new(customers.map(listing).into()).unwrap(),
        };
        let question = question(query).ok().unwrap();
        scene.preview(&question).in_words(&question, &[])
    }

    fn losses(&self, query: &str) -> Vec<String> {
        self.preview(query).losses.into_iter().map(|loss| loss.text).collect()
    }

    fn unprotected(&self, query: &str) -> Vec<u64> {
        self.preview(query).unprotected.iter().map(|attack| attack.id.seq).collect()
    }
}

#[test]
fn releasing_the_route_of_an_ended_attack_names_the_live_ones_behind_it() {
    let world = World::diverted(&[1, 2, 3]);
    assert_eq!(
        world.losses("prefix=192.0.2.0/24"),
        ["the protection of r0-2-1 on 192.0.2.2", "the protection of r0-3-1 on 192.0.2.3"]
    );
    assert_eq!(world.preview("prefix=192.0.2.0/24").summary, "This leaves 2 attacks unprotected.");
    assert!(world.losses("prefix=198.51.100.0/24").is_empty());
}

#[test]
fn a_release_of_one_route_withdraws_no_other_and_says_whether_any_protection_is_left() {
    let rows =
        vec![row(ROUTE, "divert", &[2]), row(ROUTE, "discard tcp", &[]), row("192.0.2.2/32", NTP, &[2])];
    let world = World { rows, attacked: vec![2], ..World::default() };
    for (only, withdrawn, losses) in [
        ("divert", 1, &["part of the protection of r0-2-1 on 192.0.2.2"][..]),
        ("discard tcp", 1, &[]),
        ("discard gre", 0, &[]),
    ] {
        let query = format!("prefix={ROUTE}&only={only}");
        assert_eq!(world.preview(&query).withdrawn.len(), withdrawn);
        assert_eq!(world.losses(&query), losses);
    }
}

#[test]
fn a_release_or_a_pause_names_the_unconfirmed_floods_under_its_routes() {
    let world = World { unconfirmed: vec!["192.0.2.9/32", "198.51.100.9/32"], ..World::diverted(&[1]) };
    let named = |query| world.preview(query).unconfirmed.len();
    assert_eq!(["prefix=192.0.2.0/24", "", "prefix=198.51.100.0/24"].map(named), [1, 1, 0]);
    assert_eq!(world.losses("prefix=192.0.2.0/24"), ["the protection of an unconfirmed flood on 192.0.2.9"]);
}

#[test]
fn a_released_attack_keeps_no_route_until_it_is_confirmed() {
    let mut world = World { orders: vec![order("release", "192.0.2.3/32")], ..World::diverted(&[1, 2, 3]) };
    assert!(world.unprotected("prefix=192.0.2.2").contains(&2));
    world.orders.push(with(order("confirm", "192.0.2.3/32"), json!({"attack": "r0-3-1"})));
    assert!(world.unprotected("prefix=192.0.2.2").is_empty());
}

#[test]
fn an_attack_is_named_though_its_route_did_not_fit_the_list() {
    let world = World { is_cut: true, attacked: vec![2, 3], ..World::default() };
    assert_eq!(world.unprotected("prefix=192.0.2.0/24"), [2, 3]);
    assert!(world.unprotected("prefix=198.51.100.0/24").is_empty());
}

#[test]
fn a_route_around_the_prefix_goes_only_if_no_order_and_no_other_open_attack_needs_it() {
    let alone = World::diverted(&[1, 2]);
    assert_eq!(
        alone.losses("prefix=192.0.2.2"),
        ["the protection of r0-2-1 on 192.0.2.2", "divert 192.0.2.0/24"]
    );
    assert!(alone.losses("prefix=192.0.2.1").is_empty());
    assert!(World::diverted(&[1, 2, 3]).losses("prefix=192.0.2.2").is_empty());
    assert!(World { orders: vec![order("divert", ROUTE)], ..alone }.losses("prefix=192.0.2.2").is_empty());
}

#[test]
fn a_release_names_its_prefixs_manual_orders_reported_or_not_and_the_proposals_inside() {
    let proposed =
        with(row("192.0.2.2/32", "blackhole", &[2]), json!({"state": "proposed", "since_ms": null}));
    let world = World {
        rows: vec![with(row(ROUTE, "divert", &[]), json!({"by": "noor"})), proposed],
        orders: vec![order("divert", ROUTE), with(order("filter", ROUTE), json!({"rule": "discard gre"}))],
        ..World::default()
    };
    for query in ["prefix=192.0.2.0/24", ""] {
        assert_eq!(
            world.losses(query),
            [
                "divert 192.0.2.0/24, from noor, for good",
                "flowspec 192.0.2.0/24 (discard gre), from noor, for good",
                "blackhole 192.0.2.2/32, which is proposed",
            ]
        );
        let Preview { summary, losses, .. } = world.preview(query);
        assert_eq!(summary, "It withdraws 2 manual routes and 1 automatic route.");
        assert_eq!(Vec::from_iter(losses.iter().map(|loss| loss.for_good)), [true, true, false]);
    }
    assert!(world.losses("prefix=192.0.2.0/24&only=divert").is_empty());
}

#[test]
fn the_release_of_a_merged_rule_names_every_victim_under_it_and_that_of_a_persons_rule_none() {
    let (own, query) = (row("192.0.2.9/32", NTP, &[9]), format!("prefix={ROUTE}&only={NTP}"));
    let merged = with(row(ROUTE, NTP, &[2]), json!({"merged_for": ["ntp"]}));
    let world = World { rows: vec![merged, own.clone()], attacked: vec![2, 3, 9], ..World::default() };
    assert_eq!((world.unprotected(&query), world.preview(&query).withdrawn.len()), (vec![2, 3, 9], 2));
    assert_eq!(world.preview(&query).up_to.unwrap().len(), 1);

    let gone = World { rows: vec![own.clone()], attacked: vec![9], ..World::default() }.preview(&query);
    assert_eq!((gone.withdrawn.len(), gone.up_to), (0, Some(BTreeMap::new())));

    let rows = vec![with(row(ROUTE, NTP, &[]), json!({"by": "noor"})), own];
    let orders = vec![with(order("filter", ROUTE), json!({"rule": NTP}))];
    let Preview { withdrawn, up_to, .. } = World { rows, orders, ..world }.preview(&query);
    assert_eq!((withdrawn.len(), up_to), (1, Some(BTreeMap::new())));
}

#[test]
fn an_order_at_a_full_budget_names_the_route_that_it_displaces_unless_it_needs_no_new_place() {
    let displaced = json!({"output": "edge", "by": "divert", "route": {"prefix": ROUTE, "action": "divert"}});
    let mut world = World { next_displaced: vec![displaced], ..World::diverted(&[1, 2]) };
    world.rows.push(row("192.0.3.0/24", "blackhole", &[]));
    assert_eq!(
        world.losses("kind=divert&prefix=198.51.100.0/24"),
        ["the protection of r0-2-1 on 192.0.2.2", "divert 192.0.2.0/24"]
    );
    for query in ["kind=divert&prefix=192.0.3.0/24", "kind=filter&prefix=198.51.100.0/24&rule=discard gre"] {
        assert!(world.losses(query).is_empty(), "{query}");
    }
}

#[test]
fn a_blackhole_names_its_customers_if_it_is_wide_or_has_several() {
    let there =
        |names: &[&str]| Vec::from_iter(names.iter().map(|name| format!("the traffic of {name} there")));
    for (query, expected) in [
        ("kind=blackhole&prefix=192.0.0.0/16", there(&["acme", "bank", "shop"])),
        ("kind=blackhole&prefix=192.0.3.0/24", there(&["bank", "shop"])),
        ("kind=filter&prefix=192.0.3.0/24&rule=discard all", there(&["bank", "shop"])),
        ("kind=blackhole&prefix=10.0.0.0/16", vec!["all traffic to 10.0.0.0/16".into()]),
        ("kind=blackhole&prefix=192.0.2.0/24", vec![]),
        ("kind=divert&prefix=192.0.0.0/16", vec![]),
    ] {
        assert_eq!(World::default().losses(query), expected, "{query}");
    }
}

#[test]
fn a_dismissal_names_the_other_floods_that_only_its_route_protects() {
    let mut world =
        World { attacked: vec![2, 3], unconfirmed: vec!["192.0.2.2/32"], ..World::diverted(&[1, 2]) };
    assert_eq!(world.losses("kind=dismiss&attacks=r0-2-1"), ["the protection of r0-3-1 on 192.0.2.3"]);
    world.rows = vec![row(ROUTE, "divert", &[2, 3])];
    assert!(world.losses("kind=dismiss&attacks=r0-2-1").is_empty());
}

#[test]
fn a_hub_lists_a_shared_route_once_and_names_the_zone_that_it_has_missed() {
    let zones = [[1, 2], [1, 3]].map(|hosts| World::diverted(&hosts).preview(""));
    let whole = Preview::joined(zones).in_words(&Question::Pause, &["us".parse().unwrap()]);
    assert_eq!((whole.withdrawn.len(), whole.unprotected.len(), whole.up_to), (1, 2, None));
    assert_eq!(whole.losses[0].text, "whatever is in force in zone us, which is out of reach");
}

#[test]
fn parameters_that_are_no_order_are_refused() {
    for query in [
        "kind=divert",
        "only=divert",
        "kind=confirm",
        "kind=dismiss&attacks=x",
        "kind=filter&prefix=10.0.0.0/8",
    ] {
        assert!(question(query).is_err(), "{query}");
    }
}
