//! Named tokens, their roles, and a proxy.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use floodwatch_config::{ClientFile, Role};
use floodwatch_model::listed::PrefixPage;
use floodwatch_model::status::Status;
use floodwatch_store::SavedVersions;
use nix::sys::signal::Signal;
use reqwest::Method;
use reqwest::blocking::RequestBuilder;

use crate::site::{Site, TRIO};
use crate::support::{eventually, send_with_base, wait_for};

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
    send_with_base(request).unwrap().status().as_u16()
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
    assert_eq!(rights(&site, &reader), [true, false, false, false]);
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
fn a_server_with_an_empty_disk_shows_a_revoked_admin_token_no_changes() {
    let mut site = start();
    let (old, before) = (token(&site, "admin.toml"), std::fs::read(site.path("cluster.toml")).unwrap());
    let own_file = std::fs::read(site.path("server-s0.toml")).unwrap();
    for step in ["token add . admin", "token revoke . admin --old"] {
        site.run(step, 0);
        site.apply(0);
    }
    site.wipe(&[0]);
    std::fs::write(site.path("cluster.toml"), before).unwrap();
    std::fs::write(site.path("server-s0.toml"), own_file).unwrap();
    site.start(&[0]);
    let answer = crate::support::eventually("a final answer", || {
        let answer = request(&site, &old, Method::GET, "v1/admin/changes").send().ok()?;
        Some(answer.status().as_u16()).filter(|&status| status != 503)
    });
    assert_eq!(answer, 401);
    for _ in 0..3 {
        site.wipe(&[0]);
        site.signal(&[1, 2], Signal::SIGSTOP);
        site.start(&[0]);
        wait_for("its start", || site.get(0, "/healthz").is_some());
        let asked = request(&site, &old, Method::GET, "v1/prefixes");
        let waiting = std::thread::spawn(|| status(asked));
        std::thread::sleep(std::time::Duration::from_millis(100));
        site.signal(&[1, 2], Signal::SIGCONT);
        assert_ne!(waiting.join().unwrap(), 200);
        wait_for("its tokens", || status(request(&site, &old, Method::GET, "v1/prefixes")) == 401);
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

/// Sends a request's head, and waits until the server asks for its body. The result sends that, and gives the status.
fn begun(site: &Site, token: &str, line: &str, body: String) -> impl FnOnce() -> u16 + use<> {
    let mut tcp =
        TcpStream::connect(site.api(0).trim_start_matches("http://").trim_end_matches('/')).unwrap();
    let head =
        format!("Authorization: Bearer {token}\r\nContent-Length: {}\r\nExpect: 100-continue", body.len());
    write!(tcp, "{line} HTTP/1.1\r\nHost: localhost\r\n{head}\r\n\r\n").unwrap();
    let lines = BufReader::new(tcp.try_clone().unwrap()).lines().map(Result::unwrap);
    let mut statuses = lines.filter_map(|line| line.strip_prefix("HTTP/1.1 ")?[..3].parse().ok());
    assert_eq!(statuses.next(), Some(100));
    move || {
        tcp.write_all(body.as_bytes()).unwrap();
        statuses.next().unwrap()
    }
}

#[test]
fn a_request_that_began_before_its_token_was_revoked_takes_no_effect() {
    let mut site = Site::write("http");
    site.start(&TRIO);
    site.wait_until_reading(Status::Clear);
    site.run("token add . bob --role admin", 0);
    site.run("token add . scrubber --role controller", 0);
    site.apply(0);
    let bob = token(&site, "tokens/bob.toml");
    wait_for("the token", || rights(&site, &bob) == [true; 4]);
    let file = std::fs::read_to_string(site.path("cluster.toml")).unwrap();
    let requests = [
        ("POST /v1/admin/orders", ORDER.into()),
        ("POST /v1/admin/maintenance", r#"{"vantages": "1", "for_s": 60}"#.into()),
        ("PUT /v1/controllers/c", r#"{"revision": 1, "outputs": [], "diversions": []}"#.into()),
        ("PUT /v1/admin/cluster", file.replacen("revision = ", "revision = 9", 1)),
    ];
    let requests = requests.map(|(line, body)| begun(&site, &bob, line, body));
    site.run("token revoke . bob", 0);
    site.apply(0);
    wait_for("the revocation", || !rights(&site, &bob)[2]);
    assert_eq!(requests.map(|finish| finish()), [401; 4]);
}

#[test]
fn a_token_that_init_wrote_has_the_role_of_its_table() {
    let mut site = Site::write("https");
    site.edit(|cluster| {
        cluster.tokens = cluster.all_tokens();
        cluster.tokens.iter_mut().find(|entry| entry.name.as_str() == "admin").unwrap().role = Role::Read;
    });
    site.start(&TRIO);
    site.wait_until_reading(Status::Clear);
    assert_eq!(rights(&site, &token(&site, "admin.toml")), [true, false, false, false]);
}

#[test]
fn a_token_keeps_its_role_and_no_older_copy_of_the_folder_brings_it_back() {
    let site = start();
    site.run("token add . eve --role operator", 0);
    site.apply(0);
    let eve = token(&site, "tokens/eve.toml");
    assert!(site.run("token add . eve --role admin", 2).contains("role never changes"));
    site.copy_folder("copy");
    site.run("token revoke . eve", 0);
    site.run("token add . eve --role admin", 0);
    site.apply(0);

    (0..3).for_each(|n| _ = site.run(&format!("token add copy user{n} --role read"), 0));
    assert!(site.run("apply copy --config admin.toml", 2).contains("this folder never had it"));
    assert!(site.run("apply copy --replace --config admin.toml", 2).contains("a token of eve was revoked"));
    let file = std::fs::read_to_string(site.path("copy/cluster.toml")).unwrap();
    assert_eq!(status(request(&site, &site.token, Method::PUT, "v1/admin/cluster").body(file)), 409);

    site.run("export copy --force --config admin.toml", 0);
    site.run("token add copy frank --role read", 0);
    site.run("apply copy --config admin.toml", 0);
    assert_eq!(rights(&site, &eve), [false; 4]);
}

#[test]
fn a_bare_file_revokes_a_token_and_issues_another_to_its_name() {
    let site = start();
    for steps in
        [&["add . eve --role read"][..], &["revoke . eve", "add . eve"], &["revoke . eve"], &["add . eve"]]
    {
        steps.iter().for_each(|step| _ = site.run(&format!("token {step}"), 0));
        let file = std::fs::read_to_string(site.path("cluster.toml")).unwrap();
        let put = || status(request(&site, &site.token, Method::PUT, "v1/admin/cluster").body(file.clone()));
        assert_eq!(eventually("a final answer", || Some(put()).filter(|&it| it != 503)), 200, "{steps:?}");
    }
}

#[test]
fn a_large_file_is_applied_beside_another_client() {
    let site = start();
    let _stream = request(&site, &site.token, Method::GET, "v1/stream").send().unwrap();
    let file = std::fs::read_to_string(site.path("cluster.toml")).unwrap() + &"# A note.\n".repeat(4 << 20);
    let apply = request(&site, &site.token, Method::PUT, "v1/admin/cluster?dry_run=true");
    assert_eq!(status(apply.timeout(std::time::Duration::from_secs(120)).body(file)), 200);
}

#[test]
fn the_first_admin_token_is_kept_until_another_is_applied() {
    let (site, _) = Site::with_history();
    site.apply(0);
    site.run("token add . admin", 0);
    assert!(site.run("token revoke . admin --old", 2).contains("lock you out"));
    site.apply(0);
    site.run("token revoke . admin --old", 0);
    site.apply(0);
}

#[test]
fn the_first_admin_token_is_kept_in_a_folder_that_has_applied_nothing() {
    let mut site = Site::write("http");
    let path = site.path("server-s0.toml");
    let unspent = std::fs::read(&path).unwrap();
    site.start(&TRIO);
    wait_for("the founding", || std::fs::read(&path).unwrap() != unspent);
    // On a machine of its own, a server spends only its copy of the token.
    std::fs::write(&path, unspent).unwrap();
    site.run("token add . admin", 0);
    site.run("token add . bob --role admin", 0);
    for command in ["token revoke . admin --old", "token revoke . admin"] {
        assert!(site.run(command, 2).contains("lock you out"));
    }
    site.apply(0);
    site.run("token revoke . admin --old", 0);
    site.apply(0);
}

#[test]
fn a_prefix_list_reaches_a_reader_though_its_answer_is_larger_than_any_file() {
    const COUNT: u32 = 240_000;
    let mut site = Site::write("http");
    // The file names the customer once. The answer does so for each prefix, and escapes each character.
    let row = |n: u32| format!("{}/32,{}\n", std::net::Ipv4Addr::from(n + (11 << 24)), "\\".repeat(128));
    let rows = String::from_iter((0..COUNT).map(row));
    std::fs::write(site.path("prefixes.csv"), format!("prefix,customer\n{rows}")).unwrap();
    site.run("init . --update --prefixes prefixes.csv", 0);
    site.start(&TRIO);
    wait_for("the first version", || site.metric(0, "config_version") > Some(0.0));
    let client = floodwatch_client::Client::new(&[site.api(0).into()], Some(&site.token), None).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    // A busy machine may take longer to write 70 MB than a client waits. No other try cures an answer that is too long.
    let page = eventually("the list", || runtime.block_on(client.fetch::<PrefixPage>("/v1/prefixes")).ok());
    assert_eq!(page.prefixes.unwrap().len(), COUNT as usize);
}

#[test]
fn a_server_that_learns_of_a_revocation_drops_what_the_token_has_reported_meanwhile() {
    let mut site = start();
    site.run("token add . stolen --role controller", 0);
    site.run("token add . honest --role controller", 0);
    site.apply(0);
    wait_for("s0 to save it", || SavedVersions::peek(&site.data(0)).is_some_and(|it| it.revision() == 3));
    let tokens = ["stolen", "honest"].map(|name| (name, token(&site, &format!("tokens/{name}.toml"))));
    site.kill(&[0]);
    site.run("token revoke . stolen", 0);
    site.apply(0);
    site.kill(&TRIO);
    site.start(&[0]);
    wait_for("its start", || site.get(0, "/v1/regions").is_some());
    for (name, token) in &tokens {
        let report = request(&site, token, Method::PUT, &format!("v1/controllers/{name}"));
        assert_eq!(status(report.body(r#"{"revision": 1, "outputs": [], "diversions": []}"#)), 204);
    }
    let saved = || std::fs::read_to_string(site.data(0).join("controllers.json")).unwrap_or_default();
    wait_for("both on its disk", || saved().contains("stolen") && saved().contains("honest"));
    site.start(&TRIO);
    wait_for("its restart", || site.get(0, "/v1/regions").is_some());
    let listed = || site.get(0, "/v1/diversions?orders=false").unwrap().text().unwrap();
    wait_for("the report to go", || !listed().contains("stolen"));
    assert!(listed().contains("honest"));
}

#[test]
fn a_server_that_has_missed_a_revocation_lets_the_token_change_nothing() {
    let mut site = start();
    site.run("token add . alice --role operator", 0);
    site.apply(0);
    let (alice, before) =
        (token(&site, "tokens/alice.toml"), std::fs::read(site.path("cluster.toml")).unwrap());
    site.kill(&[0]);
    site.run("token revoke . alice", 0);
    site.apply(0);
    site.kill(&TRIO);
    std::fs::write(site.path("cluster.toml"), before).unwrap();
    site.start(&[0]);
    wait_for("its start", || site.get(0, "/healthz").is_some());
    let asked = [
        (Method::POST, "v1/admin/cells/c0/relearn?force=true", ""),
        (Method::POST, "v1/admin/orders", ORDER),
        (Method::POST, "v1/admin/maintenance", r#"{"vantages": "1", "for_s": 60}"#),
        (Method::DELETE, "v1/admin/controllers/c", ""),
    ];
    assert_eq!(
        asked.map(|(method, path, body)| status(request(&site, &alice, method, path).body(body))),
        [503; 4]
    );
}
