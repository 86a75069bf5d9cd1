//! A change names its base, so that one which comes late undoes nothing.

use std::fs;

use floodwatch_model::status::Status;
use reqwest::Method;
use serde_json::{Value, json};

use crate::provision::{listed, with_a_prefix};
use crate::site::{Site, TRIO};
use crate::support::eventually;
use crate::support::proxy::{Operator, Proxy};

fn base_in(site: &Site, list: &str) -> String {
    let page: Value = eventually("the list", || site.get(2, list)?.json().ok());
    format!("?base={}", page["base"].as_str().unwrap())
}

/// A busy machine can cost any server its quorum for a moment.
fn ask(site: &Site, method: Method, path: &str, body: &str) -> (u16, Value) {
    let request =
        site.http().request(method, format!("{}v1/admin/{path}", site.api(1))).bearer_auth(&site.token);
    let send = || request.try_clone()?.body(body.to_owned()).send().ok().filter(|it| it.status() != 503);
    let answer = eventually("a final answer", send);
    (answer.status().as_u16(), answer.json().unwrap())
}

fn status(site: &Site, what: &str, query: &str, body: &Value) -> u16 {
    ask(site, Method::POST, &format!("{what}{query}"), &body.to_string()).0
}

fn adding(prefix: &str) -> Value {
    json!({"add": [{"prefix": prefix}]})
}

fn removing(prefix: &str) -> Value {
    json!({"remove": [prefix]})
}

fn window(vantage: u32, for_s: u32) -> Value {
    json!({"vantages": vantage.to_string(), "for_s": for_s})
}

#[test]
fn only_rows_that_nobody_has_written_can_be_added_without_a_base() {
    let site = with_a_prefix();
    let router = |vantage| json!({"add": [{"vantage": vantage, "region": "r0", "cell": "c0"}]});
    assert_eq!(status(&site, "prefixes", "", &adding("10.1.0.0/24")), 200);
    assert_eq!(status(&site, "routers", "", &router(21)), 200);
    assert_eq!(status(&site, "prefixes", &base_in(&site, "/v1/prefixes"), &removing("10.2.0.0/24")), 200);

    let present = base_in(&site, "/v1/base");
    for (what, body) in [
        ("prefixes", adding("10.0.0.0/24")),
        ("prefixes", adding("10.1.0.0/24")),
        ("prefixes", adding("10.2.0.0/24")),
        ("prefixes", removing("10.3.0.0/24")),
        ("routers", router(20)),
        ("routers", router(21)),
        ("maintenance", window(1, 60)),
    ] {
        let (status, answer) = ask(&site, Method::POST, what, &body.to_string());
        assert_eq!(
            (status, format!("?base={}", answer["base"].as_str().unwrap())),
            (428, present.clone()),
            "{body}"
        );
    }
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    assert_eq!(ask(&site, Method::PUT, "cluster", &file).0, 428);
    assert_eq!(ask(&site, Method::PUT, "cluster?dry_run=true", &file).0, 200);
    assert_eq!(status(&site, "prefixes", "?base=412", &removing("10.0.0.0/24")), 400);
    assert_eq!(base_in(&site, "/v1/base"), present, "nothing was written");
}

#[test]
fn a_base_is_too_old_only_for_what_was_written_since_even_if_that_altered_nothing_and_all_servers_restarted()
{
    let mut site = with_a_prefix();
    site.apply(0);
    let [old, ..] = ["/v1/prefixes", "/v1/maintenance", "/v1/vantages"].map(|list| base_in(&site, list));
    let same_row = json!({"add": [{"prefix": "10.0.0.0/24", "customer": "first"}]});
    for (what, body) in
        [("prefixes", same_row), ("routers", json!({"remove": [21]})), ("maintenance", window(1, 0))]
    {
        assert_eq!(status(&site, what, &old, &body), 200);
    }
    site.run("token add . alice --role read", 0);
    site.apply(0);
    site.kill(&TRIO);
    site.start(&TRIO);
    site.wait_until_reading(Status::Clear);
    site.wipe(&[1]);
    site.start(&[1]);

    let router = |vantage| json!({"add": [{"vantage": vantage, "region": "r0", "cell": "c0"}]});
    for (what, written, untouched) in [
        ("prefixes", removing("10.0.0.0/24"), adding("10.1.0.0/24")),
        ("routers", router(21), router(22)),
        ("maintenance", window(1, 60), window(2, 60)),
    ] {
        let (refused, answer) = ask(&site, Method::POST, &format!("{what}{old}"), &written.to_string());
        assert_eq!((refused, &answer["code"]), (409, &json!("stale-base")), "{answer}");
        assert_eq!(status(&site, what, &old, &untouched), 200);
        assert_eq!(
            status(&site, what, &format!("?base={}", answer["base"].as_str().unwrap()), &written),
            200
        );
    }
}

#[test]
fn a_whole_file_touches_every_row() {
    let site = with_a_prefix();
    let export = || eventually("the file", || site.get(0, "/v1/admin/cluster"));
    let base = |answer: &reqwest::blocking::Response| {
        format!("?base={}", answer.headers()["floodwatch-base"].to_str().unwrap())
    };
    let (old, file) = (base(&export()), export().text().unwrap());
    assert_eq!(status(&site, "prefixes", "", &adding("10.1.0.0/24")), 200);
    assert_eq!(ask(&site, Method::PUT, &format!("cluster{old}"), &file).0, 409);
    assert_eq!(listed(&site, 0).len(), 2);

    let (old, file) = (base(&export()), export().text().unwrap());
    assert_eq!(ask(&site, Method::PUT, &format!("cluster{old}"), &file).0, 200);
    assert_eq!(status(&site, "prefixes", &old, &removing("10.0.0.0/24")), 409);
}

#[test]
fn no_base_outlasts_a_restore_and_a_removed_row_stays_known() {
    let mut site = with_a_prefix();
    site.run("prefixes remove 10.1.0.0/24 --config admin.toml", 0);
    site.run("backup whole.backup --config admin.toml", 0);
    let old = base_in(&site, "/v1/base");
    site.wipe(&TRIO);
    site.ledger(0, "restore whole.backup", 0);
    site.start(&TRIO);
    assert_eq!(status(&site, "prefixes", &old, &removing("10.0.0.0/24")), 409);
    assert_eq!(status(&site, "maintenance", &old, &window(1, 60)), 409);
    assert_eq!(status(&site, "prefixes", "", &adding("10.1.0.0/24")), 428);
}

#[test]
fn changes_that_a_proxy_delivers_late_undo_nothing_that_was_acknowledged() {
    let (mut site, seed) =
        (with_a_prefix(), std::env::var("PROXY_SEED").map_or(1, |seed| seed.parse().unwrap()));
    let (dir, mut refusals) = (site.path(""), 0);
    let (proxy, mut operator) = (Proxy::start(&dir, seed), Operator::new(&dir, &["r0 cell=c0"], seed));
    for step in 1..=40 {
        if step % 10 == 5 {
            operator.replace_all_rows()
        } else {
            operator.change_something()
        }
        if step % 10 == 0 {
            let stopped = if step == 20 { &TRIO[..] } else { &[step / 10 % 3] };
            site.kill(stopped);
            site.start(stopped);
            site.wait_until_reading(Status::Clear);
        }
        refusals += proxy.deliver_late().iter().filter(|&&status| status == 409).count();
        operator.check();
    }
    assert!(refusals > 100, "only {refusals} late changes were heard");
}
