//! The controller when things are large, full, replaced or upgraded.

use std::net::UdpSocket;
use std::sync::{Arc, Mutex};
use std::thread::sleep;
use std::time::Duration;

use axum::routing::{post, put};
use axum::{Json, Router};
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::controller::{LOGGER, routes, with_logger};
use crate::fake_cluster::Mode;
use crate::harness::{A, B, Bench, signal};
use crate::support::{FLOODWATCH, PATIENCE, Process, private_address, run};

const C: &str = "192.0.2.0/24";
const CONTROLLER: &str = "controller --rules rules.toml --state-dir state";

fn with_rules(rules: &str) -> Bench {
    let bench = with_logger("");
    bench.write("rules.toml", &format!("{rules}\n{LOGGER}"));
    bench
}

fn count(bench: &Bench, kind: &str) -> usize {
    bench.json_lines("events").iter().filter(|event| event["event"] == kind).count()
}

/// Its URL, and the bodies that it has been sent.
fn receiver(bench: &Bench) -> (String, Arc<Mutex<Vec<Value>>>) {
    let bodies = Arc::new(Mutex::new(Vec::new()));
    let taken = bodies.clone();
    let take = post(async move |Json(body): Json<Value>| taken.lock().unwrap().push(body));
    (bench.cluster.serve(Router::new().fallback(take)), bodies)
}

#[test]
fn a_live_victim_does_not_wait_behind_finished_ones() {
    let bench = with_rules(&format!("allow = ['{A}', '{B}', '{C}']\nmax_routes = 2"));
    let _controller = bench.controller("state");
    for victim in [A, B, C] {
        bench.cluster.attack("r0", &[victim]);
        bench.until("it is diverted", || routes(&bench).contains(&victim.into()));
        assert!(routes(&bench).len() <= 2);
    }
}

#[test]
fn a_wide_victim_is_diverted_by_default() {
    let bench = with_rules("allow = ['198.18.0.0/16']");
    let _controller = bench.controller("state");
    bench.cluster.attack("r0", &["198.18.0.0/16"]);
    bench.until("it is diverted", || routes(&bench) == ["198.18.0.0/16"]);
}

#[test]
fn allowed_neighbours_of_a_victim_are_left_alone() {
    let bench = with_rules("allow = ['192.0.2.6/32', '192.0.2.7/32', '192.0.2.9/32']");
    let _controller = bench.controller("state");
    bench.cluster.attack("r0", &["192.0.2.7/32"]);
    bench.until("the attack is reported", || bench.read("calls").contains("attack|r0"));
    assert_eq!(routes(&bench), ["192.0.2.7/32"]);
}

#[test]
fn a_region_that_the_servers_do_not_list_is_not_calm() {
    let bench = with_logger("repeat_s = 1");
    let _controller = bench.controller("state");
    bench.cluster.attack("r0", &[A]);
    bench.until("A is diverted", || routes(&bench) == [A]);
    bench.cluster.world().lacks_r0 = [true; 3];
    let before = count(&bench, "divert");
    bench.until("it is repeated or released", || {
        count(&bench, "divert") > before + 3 || routes(&bench).is_empty()
    });
    assert_eq!(count(&bench, "release"), 0);
    bench.cluster.attack("r0", &[A, B]);
    bench.until("B is diverted too", || routes(&bench) == [B, A]);
}

#[test]
fn after_an_outage_a_live_flood_goes_before_thousands_that_are_over() {
    let bench = Bench::new();
    let ((hook, events), (pager, alerts)) = (receiver(&bench), receiver(&bench));
    let outputs = format!(
        "hook = {{kind = 'webhook', url = '{hook}'}}\npager = {{kind = 'alertmanager', url = '{pager}'}}"
    );
    bench.write("rules.toml", &format!("allow = ['10.0.0.0/8', '{A}']\n[output]\n{outputs}"));
    let controller = bench.controller("state");
    bench.until("both regions are reported", || events.lock().unwrap().len() >= 2);
    drop(controller);
    (0..1_000).for_each(|k| bench.cluster.attack("r0", &[&format!("10.{}.{}.0/24", k / 256, k % 256)]));
    bench.cluster.attack("r0", &[A]);
    let _controller = bench.controller("state");
    bench.until("the last is reported", || {
        events.lock().unwrap().iter().any(|e| e["event"] == "verdict" && e["seq"] == 1_002)
    });
    let events = events.lock().unwrap().clone();
    let diverted = |event: &Value| event["event"] == "divert";
    assert!(
        events.iter().position(diverted) < Some(100)
            && events.iter().filter(|e| diverted(e)).all(|e| e["prefix"] == A)
    );
    bench.until("the alert fires", || json!(*alerts.lock().unwrap()).to_string().contains(A));
    assert!(!json!(*alerts.lock().unwrap()).to_string().contains(" 10."));
}

#[test]
fn restarts_more_frequent_than_the_hold_do_not_prevent_the_release() {
    let bench = with_rules(&format!("allow = ['{A}']\nhold_s = 4"));
    let mut controller = Some(bench.controller("state"));
    bench.cluster.attack("r0", &[A]);
    bench.until("A is diverted", || routes(&bench) == [A]);
    bench.cluster.clear("r0");
    bench.until("A is released", || {
        controller = None;
        controller = Some(bench.controller("state"));
        sleep(Duration::from_millis(1_500));
        routes(&bench).is_empty()
    });
}

#[test]
#[ignore = "needs root, to mount a small disk"]
fn it_starts_on_a_full_disk_and_strands_nothing() {
    nix::sched::unshare(nix::sched::CloneFlags::CLONE_NEWNS).unwrap();
    run("mount", "--make-rprivate /");
    let bench = with_logger("");
    std::fs::create_dir(bench.path("state")).unwrap();
    run("mount", &format!("-t tmpfs -o size=64k none {}", bench.path("state").display()));
    drop(bench.controller("state"));
    assert!(std::fs::write(bench.path("state/filler"), [0; 1 << 17]).is_err());
    let controller = bench.spawn("full", &mut bench.command(FLOODWATCH, CONTROLLER));
    bench.cluster.attack("r0", &[A]);
    bench.until("A is diverted", || routes(&bench) == [A]);
    drop(controller);
    bench.cluster.attack("r0", &[B]);
    let controller = bench.spawn("full", &mut bench.command(FLOODWATCH, CONTROLLER));
    bench.until("only B is diverted", || routes(&bench) == [B]);
    std::fs::remove_file(bench.path("state/filler")).unwrap();
    bench.until("it saves again", || bench.read("state/state.jsonl").contains(B));
    drop(controller);
    run("umount", &bench.path("state").display().to_string());
}

#[test]
#[ignore = "needs root, for a hosts file of its own"]
fn it_starts_again_while_no_name_can_be_looked_up() {
    crate::support::enter_private_network();
    nix::sched::unshare(nix::sched::CloneFlags::CLONE_NEWNS).unwrap();
    run("mount", "--make-rprivate /");
    let bench = with_logger("");
    bench.write("hosts", "127.0.0.1 localhost\n");
    run("mount", &format!("--bind {} /etc/hosts", bench.path("hosts").display()));
    bench.write("reader.toml", &bench.read("reader.toml").replace("127.0.0.1", "localhost"));
    let controller = bench.controller("state");
    bench.until("it has noted the address", || bench.read("state/names").contains("127.0.0.1"));
    drop(controller);
    bench.write("hosts", "");
    let _controller = bench.controller("state");
    bench.cluster.attack("r0", &[A]);
    bench.until("A is diverted", || routes(&bench) == [A]);
    assert!(bench.read("state.err").contains("its last addresses stay in use"));
}

#[test]
fn it_takes_up_a_replaced_token_and_ends_if_it_gets_none() {
    let bench = with_logger("");
    let mut controller = bench.controller("state");
    let replace = |token| {
        bench.cluster.world().token = Some(token);
        bench.cluster.world().modes = [Mode::Down; 3];
        bench.until("it is refused", || bench.read("state.err").contains("401"));
        bench.cluster.world().modes = [Mode::Up; 3];
    };
    replace("second");
    bench.write("reader.toml", &format!("servers = {:?}\ntoken = 'second'", bench.cluster.urls));
    bench.cluster.attack("r0", &[A]);
    bench.until("A is diverted", || routes(&bench) == [A]);
    replace("third");
    bench
        .until("it ends", || controller.0.try_wait().unwrap().is_some_and(|status| status.code() == Some(2)));
    assert!(bench.read("state.err").contains("no longer takes this controller's token"));
}

#[test]
fn a_command_that_hangs_for_one_prefix_starves_no_other() {
    let bench = with_logger("timeout_s = 3600");
    bench.script(
        "log.sh",
        &format!("[ $3 = {A} ] && touch hung && while [ -e hung ]; do sleep 0.1; done; cat >> events"),
    );
    let _controller = bench.controller("state");
    bench.cluster.attack("r0", &[A]);
    bench.until("it hangs", || bench.path("hung").exists());
    bench.cluster.attack("r0", &[A, B]);
    bench.until("B is diverted", || routes(&bench) == [B]);
    bench.cluster.attack("r0", &[A]);
    bench.until("B is released", || routes(&bench).is_empty());
}

#[test]
fn sighup_loads_good_rules_and_bad_ones_cost_only_its_readiness() {
    let (bench, address) = (with_rules(&format!("allow = ['{A}']")), private_address());
    bench.cluster.attack("r0", &[A, B]);
    let controller = bench
        .spawn("state", bench.command(FLOODWATCH, CONTROLLER).env("FLOODWATCH_METRICS", address.to_string()));
    bench.until("A is diverted", || routes(&bench) == [A]);
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let get = |path| http.get(format!("http://{address}/{path}")).send().unwrap().text().unwrap();
    bench.write("rules.toml", "allow = [");
    signal(&controller, Signal::SIGHUP);
    bench.until("it says why", || bench.read("state.err").contains("it keeps its old rules"));
    bench.until("it is not ready", || get("readyz").contains("it keeps its old rules"));
    assert_eq!((routes(&bench), get("healthz")), (vec![A.into()], "ok\n".into()));
    bench.write("rules.toml", &format!("allow = ['{B}']\n{LOGGER}"));
    signal(&controller, Signal::SIGHUP);
    bench.until("only B is diverted", || routes(&bench) == [B]);
    let lines = [
        "ready 1",
        "routes{output=\"log\"} 1",
        "diversions{state=\"refused\"} 1",
        "deliveries_total{output=\"log\",outcome=\"failed\"} 0",
    ];
    bench.until("the metrics say so", || {
        lines.iter().all(|line| get("metrics").contains(&format!("floodwatch_controller_{line}\n")))
    });
}

#[test]
fn diversions_of_0_3_outlast_the_upgrade_and_end_with_their_floods() {
    let bench = with_logger("");
    bench.cluster.attack("r0", &["203.0.113.77/32"]);
    let verdict = bench.cluster.world().ledger[2].clone();
    let cause = json!({"epoch": verdict.epoch, "region": "r0", "seq": 2, "kind": "syn"});
    let claim = json!({"cause": cause, "regions": ["r0"], "diverted": true});
    let cursor = json!({"verdict": verdict, "delivered": true});
    std::fs::create_dir(bench.path("state")).unwrap();
    let old = json!({"version": 1, "cursors": {"r0": cursor}, "claims": {A: claim, B: claim}});
    bench.write("state/log.json", &old.to_string());
    let _controller = bench.controller("state");
    bench.until("the one whose flood is over is released", || count(&bench, "release") > 0);
    assert_eq!(routes(&bench), [A]);
    bench.cluster.clear("r0");
    bench.until("the other is released", || routes(&bench).is_empty());
    let events = bench.json_lines("events");
    let releases = events.iter().filter(|event| event["event"] == "release").map(|event| &event["key"]);
    assert!(releases.eq(&[B, A].map(|prefix| json!(format!("release:r0:2:{}:{prefix}", verdict.epoch.0)))));
}

#[test]
fn a_pause_that_was_ordered_while_it_was_down_holds_from_the_start() {
    let bench = with_logger("");
    bench.cluster.attack("r0", &[A]);
    let pause = json!({"id": 1, "kind": "pause", "by": "noc", "given_ms": 1, "up_to": {}});
    bench.cluster.world().orders = vec![pause];
    let _controller = bench.controller("state");
    bench.until("it refuses", || bench.read("state.err").contains("paused by noc"));
    assert_eq!(count(&bench, "divert"), 0);
    bench.cluster.world().orders.clear();
    bench.until("A is diverted", || routes(&bench) == [A]);
}

#[test]
fn a_pause_that_was_ordered_while_its_requests_hung_holds_when_the_streams_are_back() {
    let bench = with_logger("");
    let _controller = bench.controller("state");
    bench.until("it has read r0 and r1", || count(&bench, "verdict") == 2);
    bench.cluster.world().modes = [Mode::Stalled; 3];
    sleep(Duration::from_secs(2));
    bench.cluster.world().orders =
        vec![json!({"id": 1, "kind": "pause", "by": "noc", "given_ms": 1, "up_to": {}})];
    bench.cluster.world().modes = [Mode::Up; 3];
    bench.cluster.attack("r0", &[A]);
    bench.until("it refuses", || bench.read("state.err").contains("paused by noc"));
    assert_eq!(count(&bench, "divert"), 0);
}

#[test]
fn it_takes_up_a_new_file_when_a_server_that_it_does_not_follow_is_gone() {
    let bench = with_logger("");
    bench.cluster.world().modes[2] = Mode::Down;
    let _controller = bench.controller("state");
    bench.until("it has read r0 and r1", || count(&bench, "verdict") == 2);
    let (url, reports) = (bench.cluster.urls[2].clone(), Arc::new(Mutex::new(0)));
    let counted = reports.clone();
    let new = bench.cluster.serve(Router::new().fallback(put(async move || *counted.lock().unwrap() += 1)));
    bench.write("reader.toml", &bench.read("reader.toml").replace(&url, &new));
    bench.until("the new server has a report", || *reports.lock().unwrap() > 0);
}

#[test]
fn syslog_hears_of_attacks_and_of_what_other_outputs_did() {
    let syslog = UdpSocket::bind("127.0.0.1:0").unwrap();
    syslog.set_read_timeout(Some(PATIENCE)).unwrap();
    let bench =
        with_logger(&format!("[output.sys]\nkind = 'syslog'\naddress = '{}'", syslog.local_addr().unwrap()));
    let _controller = bench.controller("state");
    bench.cluster.attack("r0", &[A]);
    let (mut heard, mut buffer) = (String::new(), [0; 2_048]);
    while !(heard.contains("ATTACK r0-2-1 began: syn on 203.0.113.0/24") && heard.contains("(r0 #2) at log"))
    {
        let length = syslog.recv(&mut buffer).unwrap();
        heard += &format!("{}\n", str::from_utf8(&buffer[..length]).unwrap());
    }
    assert!(
        heard.lines().all(|line| line.starts_with("<28>1 20") || line.starts_with("<29>1 20")),
        "{heard}"
    );
    assert!(heard.contains(" divert - divert 203.0.113.0/24") && !heard.contains('\u{1b}'), "{heard}");
}

#[test]
fn a_log_that_nobody_reads_stops_neither_the_controller_nor_a_talkative_command() {
    let (bench, (_unread, pipe)) = (with_logger(""), std::io::pipe().unwrap());
    bench.script("log.sh", "seq 100000 >&2; cat >> events");
    let _controller = Process::start(bench.command(FLOODWATCH, CONTROLLER).stderr(pipe));
    bench.cluster.attack("r0", &[A]);
    bench.until("A is diverted", || routes(&bench) == [A]);
}

#[test]
fn rules_whose_password_file_is_missing_are_refused() {
    let bench = with_rules(
        "[output.edge]\nkind = 'bgp'\nneighbor = '127.0.0.20'\nlocal_as = 1\npeer_as = 1\nrouter_id = '192.0.2.21'
        md5_password_file = 'mistyped'",
    );
    bench.run("controller --rules rules.toml --dry-run --for-s 1").assert_refused("mistyped");
}

#[test]
fn a_script_blackholes_a_wide_prefix_only_with_yes() {
    with_rules("").run("divert 100.64.0.0/16 --blackhole").assert_refused("--yes");
}
