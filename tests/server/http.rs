//! Single requests: histories, backups, refusals and limits.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

use floodwatch_model::status::{Status, Statuses, VerdictPage};
use reqwest::Method;
use serde_json::Value;

use crate::cluster::{Cluster, PRELOADED};
use crate::fleet::Fleet;
use crate::support::wait_for;

/// Sends the bytes, and returns all that comes back until the server hangs up.
fn exchange(cluster: &Cluster, request: &[u8]) -> String {
    let mut tcp = TcpStream::connect(cluster.api_address(0)).unwrap();
    tcp.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    _ = tcp.write_all(request);
    let mut answer = String::new();
    if let Err(error) = tcp.read_to_string(&mut answer) {
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
    }
    answer
}

#[test]
fn a_history_is_paged_whole_or_refused() {
    let cluster = Cluster::write("http");
    cluster.preload(2500);
    let mut cluster = cluster.started();
    let seqs = |query: &str| -> Vec<u64> {
        let answer = cluster.get(0, &format!("/v1/regions/r0/verdicts{query}")).send().unwrap();
        answer.json::<VerdictPage>().unwrap().verdicts.iter().map(|verdict| verdict.seq).collect()
    };
    assert_eq!(seqs(""), Vec::from_iter(1..=1000));
    assert_eq!(seqs("?after=2000&limit=99999"), Vec::from_iter(2001..=2500));
    assert_eq!(seqs("?after=7&limit=2"), [8, 9]);
    assert!(seqs("?after=2500").is_empty() && seqs(&format!("?after={}", u64::MAX)).is_empty());
    assert!(cluster.admin(0, "/v1/admin/backup").send().unwrap().bytes().unwrap().len() > 2500 * 20);

    (1..3).for_each(|k| cluster.kill(k));
    assert_eq!(cluster.get(0, "/v1/regions/r0/verdicts?after=2500").send().unwrap().status(), 503);
    assert_eq!(cluster.get(0, "/v1/attacks?open=true").send().unwrap().status(), 503);
    assert_eq!(cluster.get(0, "/v1/diversions").send().unwrap().status(), 503);
    assert_eq!(cluster.get(0, "/v1/diversions?orders=false").send().unwrap().status(), 200);
    assert_eq!(cluster.admin(0, "/v1/admin/backup").send().unwrap().status(), 503);
    let status = cluster.status(0).unwrap();
    assert_eq!((status.status, status.seq, status.alarm_open), (Status::Unknown, None, None));
    wait_for("/readyz to fail", || !cluster.is_ready(0));
    assert_eq!(cluster.get(0, "/healthz").send().unwrap().status(), 200);
}

#[test]
fn bad_requests_get_a_reason() {
    let cluster = Cluster::running();
    let get = |path| cluster.get(0, path);
    let resumed = |id: String| get("/v1/stream").header("last-event-id", id);
    let ledger = get("/v1/regions").send().unwrap().json::<Statuses>().unwrap().ledger.unwrap();
    let cases = [
        (get("/v2/regions"), 404, "not-found", "no such path"),
        (get("/v1/regions/r9"), 404, "no-region", "no region named r9"),
        (get("/v1/regions/r9/verdicts"), 404, "no-region", "r9"),
        (get("/v1/stream?region=r0,r9"), 404, "no-region", "r9"),
        (get("/v1/attacks?region=r9"), 404, "no-region", "r9"),
        (get("/v1/vantages?region=r9"), 404, "no-region", "r9"),
        (get("/v1/attacks/r0-1-1"), 404, "no-attack", "r0-1-1"),
        (get("/v1/attacks?before=r0-1-1"), 404, "no-attack", "r0-1-1"),
        (get("/v1/attacks/r0"), 400, "bad-parameter", "r3-8-1"),
        (get("/v1/attacks?open=yes"), 400, "bad-parameter", "open"),
        (get("/v1/regions/%3Cb%3E/verdicts"), 400, "bad-parameter", "not a valid name"),
        (get("/v1/regions/%ff"), 400, "bad-parameter", "UTF-8"),
        (get("/v1/regions/r0/verdicts?after=-1"), 400, "bad-parameter", "after"),
        (get("/v1/regions/r0/verdicts?limit=0"), 400, "bad-parameter", "limit"),
        (get("/v1/regions/r0/verdicts?afer=1"), 400, "bad-parameter", "afer"),
        (get("/v1/regions?region=r0"), 400, "bad-parameter", "no query"),
        (get("/v1/stream?regions=r0"), 400, "bad-parameter", "regions"),
        (get("/v1/stream?orders=true"), 400, "bad-parameter", "updates=true"),
        (get("/v1/unconfirmed?before=7"), 400, "bad-parameter", "the next of a page"),
        (get("/v1/stream?region="), 400, "bad-parameter", "not a valid name"),
        (get("/v1/vantages?cell=c0"), 400, "bad-parameter", "cell"),
        (resumed("nonsense".into()), 400, "bad-cursor", "cursor"),
        (resumed("v1~r0:1~".into()), 400, "bad-cursor", "cursor"),
        (resumed(format!("v2~{PRELOADED}~1~0~")), 409, "other-ledger", "another ledger"),
        (resumed(format!("v2~{ledger}~99~0~")), 409, "cursor-ahead", "ahead"),
        (get("/v1/regions").header("host", "rebound.example"), 403, "forbidden", "localhost"),
        (get("/v1/regions").body(vec![0; 2000]), 413, "too-large", "body"),
        (
            cluster.admin(0, "/v1/admin/orders?dry_run=true").body(r#"{"kind":"pause"}"#),
            400,
            "bad-parameter",
            "no query",
        ),
        (cluster.admin(0, "/v1/admin/maintenance?dry_run=true"), 400, "bad-parameter", "dry_run"),
        (cluster.admin(0, "/v1/admin/backup?after=1"), 400, "bad-parameter", "no query"),
        (
            cluster.http.put(cluster.url(0, "/v1/controllers/c")).body(vec![b' '; (8 << 20) + 1]),
            413,
            "too-large",
            "8 MiB",
        ),
        (cluster.admin(0, "/v1/regions"), 405, "wrong-method", "method"),
        (cluster.http.post(cluster.url(0, "/v1/admin/backup")), 401, "unauthorized", "admin token"),
    ];
    for (request, status, code, reason) in cases {
        let answer = request.send().unwrap();
        assert_eq!(answer.status(), status, "{reason}");
        let refusal = answer.json::<Value>().unwrap();
        assert!(
            refusal["code"] == code && refusal["error"].to_string().contains(reason),
            "{refusal}: {reason}"
        );
    }
}

#[test]
fn a_search_takes_a_region_in_either_case() {
    let cluster = Cluster::write("http");
    cluster.preload(2);
    let cluster = cluster.started();
    let get = |path| cluster.get(0, path).send().unwrap().json::<Value>().unwrap();
    wait_for("the attack", || get("/v1/attacks?region=R0")["attacks"][0]["id"] == "r0-1-1");
    assert!(get("/v1/unconfirmed?region=R0")["unconfirmed"].is_array());
}

#[test]
fn oversized_and_unfinished_requests_are_cut_off() {
    let cluster = Cluster::running();
    let padded = |bytes| format!("GET /healthz HTTP/1.0\r\nx: {}\r\n\r\n", "x".repeat(bytes));
    assert!(exchange(&cluster, padded(60_000).as_bytes()).contains(" 200 "));
    assert!(!exchange(&cluster, padded(200_000).as_bytes()).contains(" 200 "));
    assert!(exchange(&cluster, b"\x00\xff\r\n\r\n").contains(" 400 "));
    assert_eq!(exchange(&cluster, b"GET /healthz HT"), "");
}

#[test]
fn without_a_token_only_local_pages_may_read() {
    let cluster = Cluster::running();
    let allows = |origin: &str| {
        let answer = cluster.get(0, "/v1/regions").header("origin", origin).send().unwrap();
        answer.headers().contains_key("access-control-allow-origin")
    };
    assert!(["http://localhost:7401", "http://127.0.0.1:9", "http://[::1]:7401"].into_iter().all(allows));
    assert!(!["https://example.com", "http://localhost.example.com", "null"].into_iter().any(allows));
}

#[test]
fn every_documented_path_answers_as_documented() {
    let cluster = Cluster::write("http");
    cluster.preload(2);
    let cluster = cluster.started();
    let document: Value = cluster.get(0, "/openapi.json").send().unwrap().json().unwrap();
    let paths = document["paths"].as_object().unwrap();
    let report = cluster
        .http
        .put(cluster.url(0, "/v1/controllers/c"))
        .body(r#"{"revision": 1, "outputs": [], "diversions": []}"#);
    report.send().unwrap().error_for_status().unwrap();
    for (path, methods) in paths {
        assert!(
            include_str!("../../docs/api.md").contains(path.split('{').next().unwrap()),
            "docs/api.md lacks {path}"
        );
        let path = path.replace("{region}", "r0").replace("{cell}", "c0").replace("{id}", "r0-1-1");
        let path = path.replace("{name}", "c").replace("release-preview", "release-preview?prefix=192.0.2.7");
        let path = path.replace("/explain", "/explain?address=192.0.2.7");
        let path = path.replace("/passing", "/passing?attacks=r0-1-1");
        let path = path.replace("/v1/calm", "/v1/calm?prefix=192.0.2.0/24");
        let path = path.replace("/v1/customers", "/v1/customers?attacked=true");
        let path = path.replace("/v1/report", "/v1/report?customer=acme&since=0");
        let (request, described) = match (methods.get("get"), methods.get("post")) {
            (Some(get), _) if path.starts_with("/v1/admin/") => {
                (cluster.as_admin(Method::GET, 0, &path), get)
            }
            (Some(get), _) => (cluster.get(0, &path), get),
            (_, Some(post)) if post.get("requestBody").is_none() => (cluster.admin(0, &path), post),
            // It takes a body, and has tests of its own.
            _ => continue,
        };
        let answer = request.send().unwrap().error_for_status().unwrap();
        let kind = answer.headers()["content-type"].to_str().unwrap().split(';').next().unwrap();
        assert!(described["responses"][answer.status().as_str()]["content"].get(kind).is_some(), "{path}");
    }
    let refuses =
        |path: &str| ["401", "403"].map(|status| paths[path]["get"]["responses"].get(status).is_some());
    assert_eq!([refuses("/v1/stream"), refuses("/healthz")], [[true; 2], [false; 2]]);
    assert_eq!(document["components"]["schemas"]["Event"]["oneOf"].as_array().unwrap().len(), 3);
    for reference in document.to_string().split("#/components/schemas/").skip(1) {
        let name = reference.split('"').next().unwrap();
        assert!(document["components"]["schemas"].get(name).is_some(), "{name} is not defined");
    }
}

#[test]
fn the_docs_and_the_alert_rules_name_real_metrics() {
    let cluster = Cluster::running();
    let _fleet = Fleet::start(&cluster);
    wait_for("a view", || cluster.metric(0, r#"cell_vantages{region="r0",cell="c0",state="calm"}"#) == 20.0);
    cluster.wait_until_reading(Status::Clear);
    wait_for("a verdict", || cluster.metric(0, r#"region_seq{region="r0"}"#) == 1.0);
    let text = cluster.get(0, "/metrics").send().unwrap().text().unwrap();
    let words = |text: &'static str| text.split(|c: char| !c.is_alphanumeric() && c != '_');
    let (docs, rules) =
        (include_str!("../../docs/api.md"), include_str!("../../packaging/prometheus/alerts.yml"));
    for name in words(rules).filter(|word| word.starts_with("floodwatch_")) {
        let is_served = match name.strip_prefix("floodwatch_collector_") {
            Some(name) => words(include_str!("../../docs/collector.md")).any(|word| word == name),
            None if let Some(name) = name.strip_prefix("floodwatch_controller_") => {
                words(include_str!("../../docs/controller.md")).any(|word| word == name)
            }
            None => text.contains(name),
        };
        assert!(is_served, "the rules use {name}, which is not served");
    }
    for name in text.lines().filter_map(|line| line.strip_prefix("# TYPE floodwatch_")?.split(' ').next()) {
        assert!(words(docs).any(|word| word == name), "docs/api.md lacks {name}");
    }
}

#[test]
#[ignore = "needs promtool"]
fn promtool_accepts_the_metrics_and_the_alert_rules() {
    let cluster = Cluster::running();
    std::fs::write(cluster.path("metrics"), cluster.get(0, "/metrics").send().unwrap().text().unwrap())
        .unwrap();
    for arguments in ["check metrics", "check rules alerts.yml", "test rules alerts.test.yml"] {
        let mut promtool = Command::new("promtool");
        promtool.args(arguments.split(' ')).current_dir("packaging/prometheus");
        let ended = promtool.stdin(std::fs::File::open(cluster.path("metrics")).unwrap()).status().unwrap();
        assert!(ended.success(), "promtool {arguments}");
    }
}
