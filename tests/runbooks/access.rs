//! Named tokens, their roles, and a proxy.

use std::io::Read;

use floodwatch_config::ClientFile;
use floodwatch_model::status::Status;
use reqwest::Method;
use reqwest::blocking::RequestBuilder;

use crate::site::{Site, TRIO};
use crate::support::wait_for;

const ORDER: &str = r#"{"kind": "divert", "prefix": "203.0.113.0/24", "by": "mallory"}"#;

fn start() -> Site {
    let mut site = Site::write("https");
    site.start(&TRIO);
    site.wait_until_reading(Status::Clear);
    site
}

fn token(site: &Site, file: &str) -> String {
    ClientFile::load(&site.path(file)).unwrap().token.unwrap().expose().into()
}

fn request(site: &Site, token: &str, method: Method, path: &str) -> RequestBuilder {
    site.http().request(method, format!("{}{path}", site.api(0))).bearer_auth(token)
}

fn status(request: RequestBuilder) -> u16 {
    request.send().unwrap().status().as_u16()
}

/// Whether it may read, report, give orders and take a backup.
fn rights(site: &Site, token: &str) -> [bool; 4] {
    let asked = [
        (Method::GET, "v1/regions"),
        (Method::PUT, "v1/controllers/c"),
        (Method::POST, "v1/admin/orders"),
        (Method::POST, "v1/admin/backup"),
    ];
    asked.map(|(method, path)| ![401, 403].contains(&status(request(site, token, method, path))))
}

#[test]
fn each_role_may_do_its_own_and_a_revoked_token_nothing() {
    let site = start();
    let reader = token(&site, "reader.toml");
    assert_eq!(rights(&site, &reader), [true, true, false, false], "a controller of 0.3.0 has this one");
    for (name, role) in
        [("grafana", "read"), ("scrubber", "controller"), ("alice", "operator"), ("bob", "admin")]
    {
        site.run(&format!("token add . {name} --role {role}"), 0);
    }
    assert!(site.apply(0).contains("adds a token of: alice (operator), bob (admin)"));
    let [grafana, scrubber, alice, bob] =
        ["grafana", "scrubber", "alice", "bob"].map(|name| token(&site, &format!("tokens/{name}.toml")));
    wait_for("the tokens", || rights(&site, &bob) == [true; 4]);
    assert_eq!([&reader, &grafana].map(|it| rights(&site, it)), [[true, false, false, false]; 2]);
    assert_eq!(rights(&site, &scrubber), [true, true, false, false]);
    assert_eq!(rights(&site, &alice), [true, false, true, false]);
    site.wait_until_logged(0, "refused POST /v1/admin/backup from 127.0.0.1: alice has the role operator");

    let given = request(&site, &alice, Method::POST, "v1/admin/orders").body(ORDER).send().unwrap();
    assert!(given.text().unwrap().contains(r#""by":"alice""#));
    site.wait_until_logged(0, "alice from 127.0.0.1: POST /v1/admin/orders: 200");

    let mut stream = request(&site, &alice, Method::GET, "v1/stream").send().unwrap();
    site.run("token revoke . alice", 0);
    assert!(site.apply(0).contains("revokes a token of: alice"));
    stream.read_to_end(&mut Vec::new()).expect("the server ends it");
    assert_eq!((rights(&site, &alice), rights(&site, &grafana)[0]), ([false; 4], true));
    assert!(!site.path("tokens/alice.toml").exists() && !site.log(0).contains(&alice));
}

#[test]
fn the_admin_token_rotates_with_an_overlap_and_cannot_lock_its_holder_out() {
    let mut site = start();
    for _ in 0..2 {
        let old = token(&site, "admin.toml");
        std::fs::copy(site.path("admin.toml"), site.path("old.toml")).unwrap();
        site.run("token add . admin", 0);
        site.apply(0);
        let new = token(&site, "tokens/admin.toml");
        wait_for("both to count", || [&old, &new].map(|it| rights(&site, it)) == [[true; 4]; 2]);
        site.run("token revoke . admin --old", 0);
        assert!(site.run("apply . --config old.toml", 2).contains("locked out"));
        site.apply(0);
        site.token = new;
        site.start(&[0]);
        site.wait_until_reading(Status::Clear);
        assert_eq!(rights(&site, &old), [false; 4]);
    }
}

#[test]
fn only_a_proxy_is_believed_about_who_asks() {
    let site = start();
    site.run("token add . sso --role operator --identity-header X-Forwarded-User", 0);
    site.run("token add . alice --role operator", 0);
    site.apply(0);
    let [proxy, alice] = ["sso", "alice"].map(|name| token(&site, &format!("tokens/{name}.toml")));
    let order = |token| request(&site, token, Method::POST, "v1/admin/orders").body(ORDER);
    let as_carol = |token| order(token).header("x-forwarded-user", "carol@example.com");
    wait_for("the tokens", || status(order(&alice)) == 200);
    assert!(as_carol(&proxy).send().unwrap().text().unwrap().contains(r#""by":"carol@example.com (sso)""#));
    assert!(as_carol(&alice).send().unwrap().text().unwrap().contains(r#""by":"alice""#));
    assert_eq!(status(order(&proxy)), 401);
    assert_eq!(status(as_carol(&proxy).header("x-forwarded-user", "dave")), 401);
    assert_eq!(status(as_carol(&proxy).header("sec-fetch-site", "cross-site")), 403);
}
