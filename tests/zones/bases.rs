//! A hub's base holds a position in each zone.

use std::sync::atomic::Ordering;
use std::thread;

use serde_json::{Value, json};

use crate::fleet::{EU, Fleet, HUBS, US, column};
use crate::support::proxy::{Operator, Proxy};
use crate::support::{eventually, wait_for};

fn base_of(answer: &Value) -> String {
    format!("?base={}", answer["base"].as_str().unwrap())
}

fn row(customer: &str) -> Value {
    json!({"add": [{"prefix": "192.0.2.0/24", "customer": customer}]})
}

/// A busy machine may make any request miss a zone.
fn ask(fleet: &Fleet, at: &str, what: &str, body: &Value) -> (u16, Value) {
    let request = || fleet.http.post(format!("{at}/v1/admin/{what}")).bearer_auth(&fleet.token).json(body);
    let answer = eventually("a final answer", || request().send().ok().filter(|it| it.status() != 503));
    (answer.status().as_u16(), answer.json().unwrap())
}

#[test]
fn a_base_from_any_list_of_a_hub_counts_at_the_other_hub_and_in_each_zone() {
    let fleet = Fleet::start();
    let listed = json!({"add": [{"prefix": "203.0.113.0/24"}]});
    let (status, answer) = ask(&fleet, HUBS[0], "prefixes", &listed);
    assert_eq!(status, 428);
    for list in ["/v1/prefixes", "/v1/vantages", "/v1/maintenance", "/v1/base"] {
        wait_for(list, || fleet.list(HUBS[1], list)["base"] == fleet.list(HUBS[0], "/v1/base")["base"]);
    }
    let old = base_of(&fleet.list(HUBS[0], "/v1/base"));
    assert!(answer["base"].is_string());

    // One zone's write is enough for a refusal, and the other zone then gets nothing.
    assert_eq!(ask(&fleet, US, &format!("prefixes{old}"), &row("a")).0, 200);
    assert_eq!(ask(&fleet, HUBS[1], "prefixes", &row("b")).0, 428);
    let (status, refusal) = ask(&fleet, HUBS[1], &format!("prefixes{old}"), &row("b"));
    assert_eq!((status, &refusal["code"]), (409, &json!("stale-base")));
    assert!(!column(&fleet.list(EU, "/v1/prefixes")["prefixes"], "customer").contains('b'));

    let window = json!({"vantages": "1, 9", "for_s": 60});
    assert_eq!(ask(&fleet, HUBS[0], "maintenance", &window).0, 428);
    fleet.insist("maintenance end 9");
    assert_eq!(
        ask(&fleet, HUBS[1], &format!("maintenance{old}"), &json!({"vantages": "9", "for_s": 60})).0,
        409
    );
}

#[test]
fn of_two_changes_with_one_base_that_cross_no_zone_takes_the_loser() {
    let fleet = Fleet::start();
    (0..2).for_each(|hub| fleet.links[hub][1 - hub].is_far.store(true, Ordering::Relaxed));
    wait_for("a winner and a loser", || {
        let path = format!("prefixes{}", base_of(&fleet.list(HUBS[0], "/v1/base")));
        let change = |hub: usize| fleet.post(HUBS[hub], &path, row(["one", "other"][hub]));
        let answers = thread::scope(|scope| {
            [0, 1].map(|hub| scope.spawn(move || change(hub))).map(|it| it.join().unwrap())
        });
        let statuses = answers.each_ref().map(|(status, _)| *status);
        if statuses.contains(&503) {
            return false;
        }
        assert!(matches!(statuses, [200, 409] | [409, 200]), "{answers:?}");
        let [eu, us] = [EU, US].map(|zone| column(&fleet.list(zone, "/v1/prefixes")["prefixes"], "customer"));
        assert_eq!(eu, us);
        true
    });
}

#[test]
fn changes_that_a_proxy_delivers_late_to_the_hubs_undo_nothing_that_was_acknowledged() {
    let (fleet, seed) = (Fleet::start(), std::env::var("PROXY_SEED").map_or(1, |seed| seed.parse().unwrap()));
    let (dir, mut refusals) = (fleet.path(""), 0);
    let (proxy, mut operator) = (Proxy::start(&dir, seed), Operator::new(&dir, &["ams", "nyc"], seed));
    for step in 1..=30 {
        if step % 10 == 5 {
            operator.replace_all_rows()
        } else {
            operator.change_something()
        }
        refusals += proxy.deliver_late().iter().filter(|&&status| status == 409).count();
        operator.check();
    }
    assert!(refusals > 100, "only {refusals} late changes were heard");
}
