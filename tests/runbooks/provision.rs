//! Prefixes and routers that are changed by the API, beside a deployment's folder.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::thread::{scope, sleep};
use std::time::Duration;

use floodwatch_config::{ClientFile, ServerEntry};
use floodwatch_model::status::Status;
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::network::{Network, SETTLE};
use crate::site::{Site, TRIO, server};
use crate::support::{eventually, send_with_base, wait_for};

fn post(site: &Site, k: usize, path: &str, body: Value) -> (u16, Value) {
    let request = site.http().post(format!("{}v1/admin/{path}", site.api(k))).bearer_auth(&site.token);
    let answer = send_with_base(request.json(&body)).unwrap();
    (answer.status().as_u16(), answer.json().unwrap())
}

#[track_caller]
fn add(site: &Site, k: usize, prefix: &str, customer: &str) {
    let (status, answer) =
        post(site, k, "prefixes", json!({"add": [{"prefix": prefix, "customer": customer}]}));
    assert_eq!(status, 200, "{answer}");
}

fn list_page(site: &Site, k: usize, query: &str) -> Value {
    eventually("the list", || site.get(k, &format!("/v1/prefixes{query}"))?.json().ok())
}

pub fn listed(site: &Site, k: usize) -> Vec<String> {
    let page = list_page(site, k, "");
    page["prefixes"].as_array().unwrap().iter().map(|row| row["prefix"].as_str().unwrap().into()).collect()
}

#[track_caller]
fn admin(site: &Site, command: &str, exit: i32) -> String {
    site.run(&format!("{command} --config admin.toml"), exit)
}

fn edit_text(site: &Site, edit: impl FnOnce(String) -> String) {
    fs::write(site.path("cluster.toml"), edit(fs::read_to_string(site.path("cluster.toml")).unwrap()))
        .unwrap();
    site.run("init . --update", 0);
}

/// Its folder lists 10.0.0.0/24, in a revision that the servers were founded with and that was never applied.
pub fn with_a_prefix() -> Site {
    let mut site = Site::write("http");
    fs::write(site.path("prefixes.csv"), "prefix,customer\n10.0.0.0/24,first\n").unwrap();
    site.run("init . --update --prefixes prefixes.csv", 0);
    site.start(&TRIO);
    site.wait_until_reading(Status::Clear);
    site
}

#[test]
fn changes_at_every_server_at_once_lose_nothing_and_are_read_at_once_anywhere() {
    let site = with_a_prefix();
    site.run("token add . alice --role read", 0);
    scope(|scope| {
        for client in 0..6 {
            let site = &site;
            scope.spawn(move || {
                for row in 0..10 {
                    let prefix = format!("10.{}.{row}.0/24", client + 1);
                    add(site, client % 3, &prefix, "acme");
                    assert!(listed(site, (client + 1) % 3).contains(&prefix));
                }
            });
        }
        site.apply(0);
    });
    let (mut paged, mut from) = (Vec::new(), String::new());
    loop {
        let page = list_page(&site, 0, &format!("?limit=7{from}"));
        paged.extend(page["prefixes"].as_array().unwrap().iter().map(|row| row["prefix"].clone()));
        let Some(next) = page["next"].as_str() else { break };
        from = format!("&from={next}");
    }
    assert_eq!(paged.len(), 61);
    assert_eq!(paged, listed(&site, 1));
    assert_eq!(admin(&site, "prefixes list --customer First", 0), "10.0.0.0/24 customer=\"first\"\n");
    let changes = admin(&site, "changes --limit 1000", 0);
    assert_eq!(changes.matches("adds prefixes: ").count(), 60, "{changes}");
    assert!(changes.contains("adds a token of: alice (read)"));
}

#[test]
fn a_reader_that_has_the_list_is_sent_only_what_has_changed() {
    let site = with_a_prefix();
    let since = |digest: &str| list_page(&site, 0, &format!("?since={digest}"));
    add(&site, 1, "10.1.0.0/24", "acme");
    let whole = since(&"0".repeat(64));
    assert_eq!((whole["prefixes"].as_array().unwrap().len(), whole.get("removed")), (2, None));
    add(&site, 1, "10.2.0.0/24", "acme");
    admin(&site, "prefixes remove 10.0.0.0/24", 0);
    let difference = since(whole["digest"].as_str().unwrap());
    assert_eq!(difference["prefixes"], json!([{"prefix": "10.2.0.0/24", "customer": "acme"}]));
    assert_eq!(difference["removed"], json!(["10.0.0.0/24"]));
    assert_eq!(since(difference["digest"].as_str().unwrap())["prefixes"], json!([]));
}

#[test]
fn a_change_may_ask_for_a_version() {
    let (site, removal) = (with_a_prefix(), json!({"remove": ["10.0.0.0/24"]}));
    let conditional = format!("prefixes?if_version={}", list_page(&site, 0, "")["revision"]);
    assert_eq!(post(&site, 1, &conditional, json!({"add": [{"prefix": "10.1.0.0/24"}]})).0, 200);
    assert_eq!(post(&site, 2, &conditional, removal).0, 409);
}

/// As behind a proxy, the connection stays open.
fn send_to_the_first(site: &Site, line: &str, body: &str) -> TcpStream {
    let (address, token, length) = (site.api(0).split('/').nth(2).unwrap(), &site.token, body.len());
    let head = format!("Host: {address}\r\nAuthorization: Bearer {token}\r\nContent-Length: {length}");
    let mut stream = TcpStream::connect(address).unwrap();
    write!(stream, "{line} HTTP/1.1\r\n{head}\r\nConnection: close\r\n\r\n{body}").unwrap();
    stream
}

#[test]
fn a_server_with_no_quorum_gives_no_prefix_list_and_says_that_its_roster_may_be_old() {
    let site = with_a_prefix();
    let mark = |path| site.get(0, path).map(|page| page.json::<Value>().unwrap()["incomplete"].clone());
    let marks = || ["/v1/vantages", "/v1/coverage"].map(mark);
    wait_for("whole lists", || marks().iter().all(|mark| *mark == Some(Value::Null)));
    site.signal(&[1, 2], Signal::SIGSTOP);
    wait_for("the marks", || marks().iter().all(|mark| *mark == Some(json!(true))));
    assert!(admin(&site, "vantages", 0).contains("may be old"));
    let list = site.http().get(format!("{}v1/prefixes", site.api(0))).bearer_auth(&site.token);
    assert_eq!(list.send().unwrap().status(), 503);
}

#[test]
fn an_order_that_may_stand_though_its_command_has_failed_is_named_by_its_key() {
    let mut site = with_a_prefix();
    site.kill(&[1, 2]);
    let said = admin(&site, "divert 10.0.0.0/24", 2);
    assert!(said.contains("may stand") && said.contains("--key "), "{said}");
    site.kill(&[0]);
    assert!(!admin(&site, "divert 10.0.0.0/24", 2).contains("may stand"), "it was never sent");
}

#[test]
fn no_request_that_has_waited_at_a_stalled_server_undoes_what_was_done_meanwhile() {
    let site = with_a_prefix();
    site.apply(0);
    let (removal, start) = (json!({"remove": ["10.0.0.0/24"]}), json!({"vantages": "1", "for_s": 9000}));
    let base = list_page(&site, 1, "")["base"].as_str().unwrap().to_owned();
    site.signal(&[0], Signal::SIGSTOP);
    let first_tries = [
        ("POST /v1/admin/prefixes", removal.to_string()),
        ("POST /v1/admin/maintenance", start.to_string()),
        ("PUT /v1/admin/cluster", fs::read_to_string(site.path("cluster.toml")).unwrap()),
    ]
    .map(|(line, body)| send_to_the_first(&site, &format!("{line}?base={base}"), &body));
    for (path, body) in
        [("prefixes", removal), ("maintenance", start), ("maintenance", json!({"vantages": "1", "for_s": 0}))]
    {
        wait_for(path, || post(&site, 1, path, body.clone()).0 == 200);
    }
    add(&site, 1, "10.0.0.0/24", "first");
    add(&site, 1, "10.1.0.0/24", "acme");
    site.signal(&[0], Signal::SIGCONT);
    for stream in first_tries {
        let answer = std::io::read_to_string(stream).unwrap();
        assert!(["HTTP/1.1 409", "HTTP/1.1 503"].iter().any(|it| answer.starts_with(it)), "{answer}");
    }
    assert_eq!(listed(&site, 1), ["10.0.0.0/24", "10.1.0.0/24"]);
    assert!(admin(&site, "maintenance list", 0).contains("no vantage"));
}

#[test]
fn a_change_that_would_do_less_or_more_than_it_seems_to_says_so() {
    let site = with_a_prefix();
    assert!(admin(&site, "prefixes remove 10.0.0.0/25", 2).contains("stays part of 10.0.0.0/24"));
    assert!(admin(&site, "prefixes remove 10.0.0.0/24 --dry-run", 0).contains("every address is protected"));
    assert!(admin(&site, "prefixes add 10.0.0.0/24 vantages=2", 2).contains("would lose its customer"));
    admin(&site, "prefixes add 10.0.0.0/24 vantages=2 --replace", 0);
    assert!(admin(&site, "routers remove 2", 2).contains("guards 10.0.0.0/24"));
    assert!(admin(&site, "routers add 3 region=r0 name=edge", 2).contains("would lose its cell"));

    let csv = |body: &'static str| {
        let request = site.http().post(format!("{}v1/admin/prefixes", site.api(0))).bearer_auth(&site.token);
        request.header("content-type", "text/csv").body(body).send().unwrap().json::<Value>().unwrap()
    };
    assert_eq!(csv("Prefix,Mask\n10.1.0.0,24\n")["code"], "bad-row");
    assert_eq!(csv("Prefix,Owner\n10.1.0.0/24,acme\n")["unread_columns"], json!(["Owner"]));

    let most = String::from_iter((4..=20).map(|vantage| format!(" {vantage}")));
    assert!(admin(&site, &format!("routers remove{most} --dry-run"), 0).contains("lets any one router"));
    admin(&site, "maintenance start 1-3", 0);
    assert!(admin(&site, &format!("routers remove{most}"), 2).contains("0 routers of cell c0 in service"));
}

#[test]
fn a_bad_row_or_a_dry_run_changes_nothing() {
    let site = with_a_prefix();
    assert!(admin(&site, "prefixes remove 10.0.0.9/24", 2).contains("has bits set"));
    assert!(admin(&site, "prefixes add 10.1.0.0/24 vantages=1 vantages=2", 2).contains("given twice"));
    let good = json!({"prefix": "10.1.0.0/24", "vantages": [1, 2], "floor_pps": "400k", "exempt": false});
    for (bad, cause) in [
        (json!({"prefix": "10.2.0.1/24"}), "added row 2: 10.2.0.1/24 has bits set"),
        (json!({"prefix": "10.2.0.0/24", "custmer": "a"}), "added row 2: there is no column \"custmer\""),
        (json!({"prefix": "10.2.0.0/24", "floor_pps": -1}), "added row 2: floor_pps"),
        (json!({"prefix": "10.2.0.0/24", "customer": "a\nb"}), "no control character"),
        (json!({"prefix": "10.2.0.0/24", "vantages": "99"}), "a guard of 10.2.0.0/24 names vantage 99"),
        (json!({"prefix": "10.1.0.0/24", "floor_pps": 5}), "added rows 1 and 2 both list"),
        (json!({"prefix": "10.0.0.0/24"}), "removed row 1: 10.0.0.0/24 is both added and removed"),
        (json!("10.2.0.0/24"), "added row 2: write an object"),
    ] {
        let (status, answer) =
            post(&site, 0, "prefixes", json!({"add": [good, bad], "remove": ["10.0.0.0/24"]}));
        assert!(status == 400 && answer["error"].as_str().unwrap().contains(cause), "{answer}");
    }
    let (status, answer) = post(&site, 0, "prefixes?dry_run=true", json!({"add": [good]}));
    assert_eq!((status, &answer["changes"]), (200, &json!(["adds prefixes: 10.1.0.0/24"])));
    assert_eq!(post(&site, 0, "prefixes?dryrun=true", json!({"add": [good]})).0, 400);
    assert_eq!(listed(&site, 0), ["10.0.0.0/24"]);
}

#[test]
fn a_file_of_rows_is_read_with_the_roster_in_force() {
    let site = with_a_prefix();
    for (row, exit) in [("10.1.0.0/24,1,2", 2), ("10.1.0.0/24,1-2,50000", 0)] {
        fs::write(site.path("new.csv"), format!("prefix,vantages,floor_pps\n{row}\n")).unwrap();
        admin(&site, "prefixes add --file new.csv", exit);
    }
    assert!(admin(&site, "prefixes list", 0).contains("floor_pps=50000 guards=[[1,2]]"));
}

#[test]
fn a_provisioner_may_change_rows_and_nothing_else_and_is_named() {
    let site = with_a_prefix();
    site.run("token add . billing --role provisioner", 0);
    site.run("token add . alice --role operator", 0);
    site.apply(0);
    fs::write(site.path("new.csv"), "\u{feff}Prefix;Customer\r\n10.1.0.0/24; acme\r\n").unwrap();
    site.run("prefixes add --file new.csv --config tokens/billing.toml", 0);
    site.run("routers add 21 region=r0 cell=c0 --config tokens/billing.toml", 0);
    assert!(
        site.run("prefixes list --config tokens/billing.toml", 0).contains("10.1.0.0/24 customer=\"acme\"")
    );
    assert!(site.run("prefixes remove 10.1.0.0/24 --config tokens/alice.toml", 2).contains("403"));
    for command in ["apply .", "export elsewhere", "changes", "divert 10.1.0.0/24", "backup copy"] {
        assert!(site.run(&format!("{command} --config tokens/billing.toml"), 2).contains("403"), "{command}");
    }
    let token = ClientFile::load(&site.path("tokens/billing.toml")).unwrap().token.unwrap();
    let attacks = site.http().get(format!("{}v1/attacks", site.api(0))).bearer_auth(token.expose());
    assert_eq!(attacks.send().unwrap().status(), 403);
    let last = admin(&site, "changes --limit 1", 0);
    assert!(last.contains("by billing at") && last.contains("adds vantages: 21"), "{last}");
}

#[test]
fn apply_keeps_the_rows_of_the_api_unless_it_is_told_to_replace_them() {
    let site = with_a_prefix();
    add(&site, 0, "10.1.0.0/24", "acme");
    admin(&site, "routers remove 20", 0);
    edit_text(&site, |text| text + "\n[[customer]]\nname = 'second'\nprefixes = ['10.2.0.0/24']\n");
    let said = site.apply(0);
    assert!(said.contains("adds prefixes: 10.2.0.0/24") && !said.contains("vantages"), "{said}");
    assert_eq!(listed(&site, 1), ["10.0.0.0/24", "10.1.0.0/24", "10.2.0.0/24"]);

    add(&site, 0, "10.2.0.0/24", "acme");
    edit_text(&site, |text| text.replace("second", "third"));
    assert!(site.apply(2).contains("They are the prefixes 10.2.0.0/24"));

    site.run("init . --update --prefixes prefixes.csv", 0);
    assert!(site.apply(2).contains("They are the prefixes 10.2.0.0/24"));
    let said = admin(&site, "apply . --replace", 0);
    assert!(
        said.contains("has set for the prefixes 10.1.0.0/24, 10.2.0.0/24, and the vantages 20\n"),
        "{said}"
    );
    add(&site, 0, "10.3.0.0/24", "acme");
    site.run("init . --update --prefixes prefixes.csv", 0);
    site.apply(0);
    assert_eq!(listed(&site, 1), ["10.0.0.0/24", "10.3.0.0/24"]);
}

#[test]
fn a_list_that_lacks_exported_rows_removes_them_only_with_replace() {
    let site = with_a_prefix();
    site.apply(0);
    add(&site, 0, "10.1.0.0/24", "acme");
    admin(&site, "routers add 21 region=r0 cell=c0", 0);
    admin(&site, "export .", 0);
    site.run("token add . alice --role read", 0);
    site.apply(0);
    let import_roster = |last| {
        let rows = String::from_iter((1..=last).map(|vantage| format!("{vantage},r0,c0\n")));
        fs::write(site.path("roster.csv"), format!("vantage,region,cell\n{rows}")).unwrap();
        site.run("init . --update --roster roster.csv", 0);
    };
    import_roster(20);
    assert!(site.apply(2).contains("the vantages 21"));
    // A roster that once had the router knows what it removes.
    for last in [21, 20] {
        import_roster(last);
        site.apply(0);
    }
    site.run("init . --update --prefixes prefixes.csv", 0);
    assert!(site.apply(2).contains("the prefixes 10.1.0.0/24"));
    admin(&site, "apply . --replace", 0);
    site.apply(0);
    assert_eq!(listed(&site, 1), ["10.0.0.0/24"]);
}

#[test]
fn a_recovery_lets_no_old_export_undo_what_the_api_has_taken_back() {
    for is_revised_first in [false, true] {
        let mut site = with_a_prefix();
        site.apply(0);
        add(&site, 0, "10.1.0.0/24", "acme");
        admin(&site, "prefixes remove 10.0.0.0/24", 0);
        admin(&site, "export .", 0);
        add(&site, 0, "10.0.0.0/24", "first");
        admin(&site, "prefixes remove 10.1.0.0/24", 0);
        admin(&site, "backup whole.backup", 0);
        site.wipe(&TRIO);
        if is_revised_first {
            site.run("token add . bob --role read", 0);
        }
        site.ledger(0, "restore whole.backup", 0);
        site.start(&TRIO);
        site.wait_until_reading(Status::Clear);
        site.run("token add . alice --role read", 0);
        site.apply(0);
        assert_eq!(listed(&site, 1), ["10.0.0.0/24"]);
    }
}

#[test]
fn a_recovery_by_a_revision_that_was_missed_keeps_a_later_removal() {
    let mut site = with_a_prefix();
    site.apply(0);
    site.run("token add . alice --role read", 0);
    edit_text(&site, |text| text.replace("10.0.0.0/24", "10.9.0.0/24"));
    admin(&site, "prefixes remove 10.9.0.0/24", 0);
    add(&site, 0, "10.1.0.0/24", "acme");
    admin(&site, "backup whole.backup", 0);
    site.wipe(&TRIO);
    site.ledger(0, "restore whole.backup", 0);
    site.start(&TRIO);
    site.wait_until_reading(Status::Clear);
    assert_eq!(listed(&site, 1), ["10.1.0.0/24"]);
}

#[test]
fn an_export_lets_the_folder_change_the_rows_of_the_api() {
    let site = with_a_prefix();
    add(&site, 0, "10.1.0.0/24", "acme");
    site.run("token add . alice --role read", 0);
    assert!(admin(&site, "export .", 2).contains("apply it first"));
    site.apply(0);
    admin(&site, "routers add 21 region=r0 cell=c0", 0);
    admin(&site, "export .", 0);
    assert!(site.path("vantages/21.toml").exists());
    add(&site, 0, "10.2.0.0/24", "later");
    assert!(site.apply(0).starts_with("revision 3 is in force"), "an export changes nothing");
    edit_text(&site, |text| text.replace("10.1.0.0/24", "10.9.0.0/24"));
    site.apply(0);
    assert_eq!(listed(&site, 2), ["10.0.0.0/24", "10.2.0.0/24", "10.9.0.0/24"]);
}

#[test]
fn rows_of_the_api_reach_a_new_member_and_outlast_restarts_and_empty_disks() {
    let mut site = with_a_prefix();
    site.kill(&[2]);
    // Enough for the files of blobs to be merged.
    for row in 0..300 {
        add(&site, row % 2, &format!("11.{}.{}.0/24", row / 256, row % 256), "acme");
    }
    site.kill(&TRIO);
    site.start(&TRIO);
    site.wait_until_reading(Status::Clear);
    site.revise(|file| {
        file.servers.extend([server(3, "http"), ServerEntry { member: false, ..server(4, "http") }])
    });
    site.start(&[3, 4]);
    site.apply(0);
    site.wipe(&[0]);
    site.start(&[0]);
    site.wait_until_reading(Status::Clear);
    add(&site, 4, "12.0.0.0/24", "acme");
    assert_eq!([0, 1, 2, 3, 4].map(|k| listed(&site, k).len()), [302; 5]);
}

#[test]
fn a_restore_keeps_the_rows_of_the_api_and_names_the_tokens_that_it_brings_back() {
    let mut site = with_a_prefix();
    site.run("token add . alice --role operator", 0);
    site.apply(0);
    add(&site, 0, "10.1.0.0/24", "acme");
    admin(&site, "backup early.backup", 0);
    let early = fs::read(site.path("cluster.toml")).unwrap();
    fs::copy(site.path("tokens/alice.toml"), site.path("alice.toml")).unwrap();
    site.run("token revoke . alice", 0);
    site.apply(0);
    add(&site, 0, "10.2.0.0/24", "acme");
    let late = fs::read(site.path("cluster.toml")).unwrap();
    admin(&site, "export copy", 0);

    for (file, has_alice) in [(early, true), (late, false)] {
        site.wipe(&TRIO);
        fs::write(site.path("cluster.toml"), file).unwrap();
        let said = site.ledger(0, "restore early.backup", 0);
        assert_eq!(said.contains("alice (operator)"), has_alice, "{said}");
        assert!(has_alice || said.contains("differs, for the prefixes 10.1.0.0/24"), "{said}");
        site.start(&TRIO);
        site.wait_until_reading(Status::Clear);
        assert_eq!(listed(&site, 1), ["10.0.0.0/24", "10.1.0.0/24"]);
        site.run("maintenance start 1 --config alice.toml", if has_alice { 0 } else { 2 });
    }
    assert!(admin(&site, "apply copy", 0).contains("adds prefixes: 10.2.0.0/24"));
}

#[test]
fn an_export_from_before_a_restore_overwrites_no_revision_that_was_applied_since() {
    let mut site = with_a_prefix();
    site.apply(0);
    admin(&site, "backup early.backup", 0);
    site.copy_folder("copy");
    (0..3).for_each(|n| _ = site.run(&format!("token add copy user{n} --role read"), 0));
    admin(&site, "apply copy", 0);
    admin(&site, "export copy", 0);
    site.wipe(&TRIO);
    site.ledger(0, "restore early.backup", 0);
    site.start(&TRIO);
    site.wait_until_reading(Status::Clear);
    site.run("token add . alice --role read", 0);
    site.apply(0);
    assert!(admin(&site, "apply copy", 2).contains("this folder never had it"));
}

#[test]
fn a_stream_of_changes_leaves_an_open_attack_alone_and_each_reaches_the_collectors() {
    let mut network = Network::start("http");
    network.watch(1);
    network.flood("203.0.113.1", 101..=106);
    for row in 0..40 {
        add(&network.site, row % 3, &format!("10.0.{row}.0/24"), "acme");
        sleep(Duration::from_millis(100));
    }
    sleep(SETTLE);
    network.flood("10.0.39.9", 101..=106);
    assert_eq!(network.attacks("?open=true"), network.attacks(""), "none ended and began again");
    admin(&network.site, "prefixes remove 10.0.39.0/24", 0);
    wait_for("its attack to end", || network.attacks("?open=true") == ["203.0.113.1/32"]);
    admin(&network.site, "routers remove 106", 0);
    wait_for("five routers", || network.states(0).len() == 5);
    network.calm();
    network.assert_never_unknown();

    network.site.kill(&TRIO);
    network.restart_collectors();
    wait_for("its start", || network.collector_log(0).contains("listening on"));
    assert!(!network.collector_log(0).contains("reports begin once"), "it has kept the list");
}

#[test]
fn commands_that_pass_over_a_long_list_leave_it_whole_and_see_an_edit_of_it() {
    let mut site = Site::write("http");
    let row =
        |n: u32| format!("{}/24,c{},{}\n", std::net::Ipv4Addr::from((n << 8) + (11 << 24)), n % 7, 1 + n % 2);
    let rows = String::from_iter((0..10_000).map(row));
    fs::write(site.path("prefixes.csv"), format!("prefix,customer,vantages\n{rows}")).unwrap();
    assert!(site.run("init . --update --prefixes prefixes.csv", 0).contains("Prefixes: 10000"));
    site.start(&TRIO);
    site.wait_until_reading(Status::Clear);
    site.apply(0);
    add(&site, 0, "10.0.0.0/24", "acme");
    let is_whole = |site: &Site| admin(site, "prefixes list", 0).matches("/24").count() == 10_001;

    site.run("token add . alice --role read", 0);
    assert_eq!(site.apply(0).lines().count(), 2, "only the token is new");
    let roster = |first| String::from_iter((first..=20).map(|vantage| format!("{vantage},r0,ams\n")));
    let write_roster =
        |first| fs::write(site.path("roster.csv"), format!("vantage,region,cell\n{}", roster(first)));
    write_roster(2).unwrap();
    assert!(site.run("init . --update --roster roster.csv", 2).contains("vantage 1"), "it is a guard");
    write_roster(1).unwrap();
    assert!(!site.run("init . --update --roster roster.csv", 0).contains("Prefixes: "), "it was not read");
    assert!(site.apply(0).contains("adds cells: ams") && is_whole(&site));

    // The servers never had this base as a file, and lose its list with their next version.
    admin(&site, "export .", 0);
    admin(&site, "prefixes remove 11.0.1.0/24", 0);
    add(&site, 0, "10.0.1.0/24", "acme");
    site.run("token revoke . alice", 0);
    assert!(site.apply(0).contains("revokes a token") && is_whole(&site));

    edit_text(&site, |text| text.replace("11.0.7.0/24", "12.0.7.0/24"));
    assert!(site.apply(0).contains("removes prefixes: 11.0.7.0/24") && is_whole(&site));
}

#[test]
fn a_column_that_is_given_is_not_lost_and_a_name_is_no_length() {
    let site = with_a_prefix();
    admin(&site, "prefixes add 10.1.0.0/24 exempt=yes", 0);
    assert!(admin(&site, "prefixes add 10.1.0.0/24", 2).contains("would lose its exempt"));
    admin(&site, "prefixes add 10.1.0.0/24 exempt=no", 0);
    admin(&site, "routers add 77 region=far cell=first", 0);
    admin(&site, "routers add 77 region=far cell=far", 0);
    std::fs::write(site.path("more.csv"), "prefix,subnet name\n10.2.0.53,dns\n").unwrap();
    admin(&site, "prefixes add --file more.csv", 0);
    std::fs::write(site.path("merged.csv"), "prefix;;customer\n10.9.0.0;16;beta\n").unwrap();
    assert!(admin(&site, "prefixes add --file merged.csv", 2).contains("a column with no name"));
}

#[test]
fn a_removal_that_names_a_part_of_a_row_removes_no_other_row() {
    let site = with_a_prefix();
    add(&site, 0, "10.1.0.0/24", "acme");
    add(&site, 0, "10.2.0.0/24", "acme");
    admin(&site, "prefixes remove 10.1.0.0/24 10.2.0.0/25", 2);
    assert!(admin(&site, "prefixes list", 0).contains("10.1.0.0/24"));
}

#[test]
fn a_list_may_lack_an_exported_row_once_the_api_has_removed_it() {
    let site = with_a_prefix();
    site.apply(0);
    add(&site, 0, "10.1.0.0/24", "acme");
    admin(&site, "export .", 0);
    site.run("init . --update --prefixes prefixes.csv", 0);
    std::fs::write(
        site.path("typo.csv"),
        "prefix,customer,vantages\n10.1.0.0/24,acme,\n10.2.0.0/24,,998 999\n",
    )
    .unwrap();
    site.run("init . --update --prefixes typo.csv", 2);
    assert!(site.apply(2).contains("undoes what the API or another folder has set"));
    admin(&site, "prefixes remove 10.1.0.0/24", 0);
    site.apply(0);
}

#[test]
fn a_request_that_alters_nothing_takes_a_version_so_that_no_draft_under_way_can() {
    let site = with_a_prefix();
    add(&site, 0, "10.1.0.0/24", "acme");
    let next = list_page(&site, 0, "")["revision"].as_u64().unwrap() + 1;
    let again = admin(&site, "prefixes add 10.1.0.0/24 customer=acme", 0);
    assert!(again.contains(&format!("version {next} says so already")), "{again}");
}

#[test]
fn a_folder_forgets_the_revision_that_an_export_has_dropped() {
    let site = with_a_prefix();
    site.apply(0);
    site.run("token add . alice --role read", 0);
    site.copy_folder("copy");
    admin(&site, "export copy --force", 0);
    site.apply(0);
    (0..2).for_each(|n| _ = site.run(&format!("token add copy user{n} --role read"), 0));
    assert!(admin(&site, "apply copy", 2).contains("this folder never had it"));
}
