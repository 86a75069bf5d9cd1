//! What a table with `customers` is told of others.

use floodwatch_model::listed::Listed;
use rand::prelude::*;
use serde_json::json;

use super::*;
use crate::notify::customers::Customers;

fn listed(rows: &[(&str, &str)]) -> Customers {
    let row = |&(prefix, name): &(&str, &str)| Listed {
        prefix: prefix.parse().unwrap(),
        customer: Some(name.into()),
    };
    Customers::of(rows.iter().map(row).collect())
}

fn route(prefix: &str, action: &str, state: &str) -> Diversion {
    let row = json!({"prefix": prefix, "action": action, "state": state, "reason": "why", "controller": "one",
        "attacks": ["r0-2-1"], "since_ms": 1});
    serde_json::from_value(row).unwrap()
}

/// The lines of each message to `c1` about a flood on that victim, while the routes are each of these in turn.
fn told(
    customers: &Customers,
    victim: &str,
    other: Option<&str>,
    turns: &[Vec<Diversion>],
) -> Vec<Vec<String>> {
    let mut rig = Rig::new("customers = ['c1']");
    let flood = Flood { victim: victim.parse().ok(), ..rig.flood(1, GIGA) };
    other
        .into_iter()
        .for_each(|name| rig.set(&Flood { customer: Some(name.into()), ..rig.flood(300, GIGA) }));
    for routes in turns {
        let mitigation = Mitigation::of(&flood, &RouteIndex::new(routes, &customers.list));
        rig.set(&Flood { mitigation, ..flood.clone() });
        rig.wait(70);
    }
    let lines = |mut notice: Notice| {
        notice.floods.iter_mut().for_each(|flood| flood.narrow(&customers.list));
        Message::new(notice, "").lines
    };
    rig.told.into_iter().map(lines).collect()
}

#[test]
fn nothing_that_is_done_to_one_customers_addresses_changes_what_another_is_told() {
    for seed in 0..50 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let other = *["C1", "bank"].choose(&mut rng).unwrap();
        let customers = listed(&[("10.0.0.0/22", "c1"), ("10.0.1.0/25", other), ("10.0.1.128/25", other)]);
        let mut draw = |prefixes: &[&str], most| {
            let count = rng.random_range(0..=most);
            let one = |_| {
                let choices = [prefixes, &["divert", "blackhole"], &["announced", "proposed", "refused"]];
                let [prefix, action, state] = choices.map(|all| *all.choose(&mut rng).unwrap());
                route(prefix, action, state)
            };
            Vec::from_iter((0..count).map(one))
        };
        let own = [(); 3].map(|()| draw(&["10.0.0.0/22", "10.0.0.7/32", "10.0.2.0/24"], 2));
        let both = own
            .clone()
            .map(|own| [own, draw(&["10.0.1.0/24", "10.0.1.44/32", "10.0.1.128/25"], 12)].concat());
        let alone = told(&customers, "10.0.0.0/22", None, &own);
        assert!(!alone.is_empty());
        assert_eq!(told(&customers, "10.0.0.0/22", Some(other), &both), alone, "seed {seed}");
    }
}

#[test]
fn a_customer_is_told_no_reason_and_a_route_that_covers_others_too_with_the_victims_prefix() {
    let customers = listed(&[("10.0.0.0/24", "c1"), ("10.0.1.0/24", "bank")]);
    for (prefix, line) in
        [("10.0.0.0/24", "Done: divert 10.0.0.0/24."), ("10.0.0.0/23", "Done: divert 10.0.0.1/32.")]
    {
        let messages = told(&customers, "10.0.0.1/32", None, &[vec![route(prefix, "divert", "announced")]]);
        assert_eq!(messages[0].last().unwrap(), line);
    }
}

#[test]
fn a_tables_misspelt_customer_is_reported_with_the_listed_spelling() {
    let misnamed = |name: &str| listed(&[("10.0.0.0/24", "acme")]).misnamed(&["acme".into(), name.into()]);
    assert_eq!(misnamed("acme"), None);
    assert_eq!(misnamed("acne").unwrap(), "the prefix list has no customer \"acne\"");
    assert!(
        misnamed("Acme")
            .unwrap()
            .starts_with("the prefix list has no customer \"Acme\", and \"acme\" is another")
    );
}
