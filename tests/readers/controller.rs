//! The controller, with commands and webhooks as its outputs.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::extract::ConnectInfo;
use axum::http::{HeaderMap, StatusCode};
use axum::{Json, Router, routing::post};
use nix::sys::signal::Signal;
use serde_json::Value;

use crate::fake_cluster::Mode;
use crate::harness::{A, B, Bench, signal};
use crate::support::FLOODWATCH;

const LIMITS: &str = "allow = ['203.0.113.0/24', '198.51.100.0/24']\nhold_s = 0.2\n";
pub const LOGGER: &str = "[output.log]\nkind = 'command'\nprogram = 'log.sh'\nargs = ['a b; $c']\n";

/// The logger appends its input to `events`, and its arguments to `calls`.
pub fn with_logger(more_rules: &str) -> Bench {
    let bench = Bench::new();
    bench.script("log.sh", r#"cat >> events; echo "$1|$2|$3|$FLOODWATCH_TOKEN" >> calls"#);
    bench.write("rules.toml", &format!("{LIMITS}{more_rules}\n{LOGGER}"));
    bench
}

pub fn routes(bench: &Bench) -> Vec<String> {
    let mut routes = std::collections::BTreeSet::new();
    for event in bench.json_lines("events") {
        match (event["event"].as_str(), event["prefix"].as_str()) {
            (Some("divert"), Some(prefix)) => routes.insert(prefix.to_owned()),
            (Some("release"), Some(prefix)) => routes.remove(prefix),
            _ => false,
        };
    }
    routes.into_iter().collect()
}

/// The verdicts of r0, as a receiver that drops known keys sees them.
fn seqs(events: &[Value]) -> Vec<u64> {
    let mut keys = std::collections::HashSet::new();
    let new = events.iter().filter(|event| keys.insert(event["key"].clone()));
    let of_r0 = new.filter(|event| event["event"] == "verdict" && event["region"] == "r0");
    of_r0.map(|event| event["seq"].as_u64().unwrap()).collect()
}

#[test]
fn a_command_gets_arguments_and_json_but_not_the_token() {
    let bench = with_logger("");
    let mut command = bench.command(FLOODWATCH, "controller --rules rules.toml --state-dir state");
    bench.cluster.attack("r0", &[A, "0.0.0.0/0", "192.0.2.0/24"]);
    let _controller = bench.spawn("controller", command.env("FLOODWATCH_TOKEN", crate::fake_cluster::TOKEN));
    bench.until("it reports the attack", || bench.read("calls").contains("a b; $c|attack|r0|\n"));
    assert!(bench.read("calls").contains("a b; $c|divert|203.0.113.0/24|\n"));
    assert_eq!(routes(&bench), [A]);
    let divert = bench.json_lines("events").into_iter().find(|event| event["event"] == "divert").unwrap();
    assert_eq!(divert["key"], format!("divert:r0:2:{}:{A}", divert["epoch"]));
}

#[test]
fn after_a_crash_it_catches_up_releases_the_old_and_diverts_the_new() {
    let bench = with_logger("");
    let controller = bench.controller("state");
    bench.cluster.attack("r0", &[A]);
    bench.until("A is diverted", || routes(&bench) == [A]);
    drop(controller);
    for _ in 0..10 {
        bench.cluster.clear("r0");
        bench.cluster.attack("r0", &[B]);
    }
    let _controller = bench.controller("state");
    bench.until("only B is diverted", || routes(&bench) == [B]);
    bench.until("the last is reported", || seqs(&bench.json_lines("events")).contains(&22));
    assert_eq!(seqs(&bench.json_lines("events")), Vec::from_iter(1..=22));
}

#[test]
fn nothing_is_released_while_the_cluster_is_away_or_blind() {
    let bench = with_logger("repeat_s = 1");
    let controller = bench.controller("state");
    bench.cluster.attack("r0", &[A]);
    bench.until("A is diverted", || routes(&bench) == [A]);
    let outlast_the_hold = || {
        let reminders = || bench.json_lines("events").iter().filter(|event| event["repeat"] == true).count();
        let before = reminders();
        bench.until("two reminders have come", || reminders() >= before + 2);
        assert_eq!(routes(&bench), [A]);
    };
    bench.cluster.world().drowning = true;
    bench.cluster.clear("r0");
    outlast_the_hold();
    drop(controller);
    bench.cluster.world().modes = [Mode::Down; 3];
    bench.cluster.world().drowning = false;
    let _controller = bench.controller("state");
    outlast_the_hold();
    bench.cluster.world().modes = [Mode::Up; 3];
    bench.until("A is released", || routes(&bench).is_empty());
}

#[test]
fn a_stuck_output_holds_up_no_other() {
    let bench = with_logger("timeout_s = 3600\n[output.stuck]\nkind = 'command'\nprogram = 'stuck.sh'");
    bench.script("stuck.sh", "touch stuck; while [ -e stuck ]; do sleep 0.1; done");
    let _controller = bench.controller("state");
    bench.until("the other output is stuck", || bench.path("stuck").exists());
    bench.cluster.attack("r0", &[A]);
    bench.until("A is diverted", || routes(&bench) == [A]);
}

#[test]
fn verdicts_that_fail_or_hang_hold_up_no_diversion_and_are_delivered_in_the_end() {
    let bench = with_logger("timeout_s = 3600");
    let reports =
        "[ -e failed$3 ] || { touch failed$3; exit 1; }; touch hung; while [ -e hung ]; do sleep 0.1; done";
    bench.script(
        "log.sh",
        &format!("case $2$3 in clearr0) [ -e mended ] || {{ {reports}; }};; esac; cat >> events"),
    );
    let controller = bench.controller("state");
    bench.until("the first verdict's retry hangs", || bench.path("hung").exists());
    bench.cluster.attack("r0", &[A]);
    bench.until("A is diverted", || routes(&bench) == [A]);
    bench.cluster.attack("r0", &[A, B]);
    bench.until("B is diverted", || routes(&bench) == [B, A]);
    assert!(seqs(&bench.json_lines("events")).is_empty());
    drop(controller);
    bench.write("mended", "");
    let _controller = bench.controller("state");
    bench.until("all are reported", || seqs(&bench.json_lines("events")) == [1, 2, 3]);
}

#[test]
fn a_command_that_hangs_is_killed_with_its_children_and_tried_again() {
    let bench = with_logger("timeout_s = 1");
    bench.script("log.sh", "[ -e child ] || { sleep 100 & echo $! > child; wait; }; cat >> events");
    let _controller = bench.controller("state");
    bench.until("r0 is reported", || seqs(&bench.json_lines("events")) == [1]);
    let stat = format!("/proc/{}/stat", bench.read("child").trim());
    bench.until("the child is dead", || {
        std::fs::read_to_string(&stat).map_or(true, |stat| stat.contains(") Z"))
    });
}

#[test]
fn two_controllers_use_the_same_keys_and_a_failing_webhook_loses_nothing() {
    let bench = Bench::new();
    let (tries, taken) = (Arc::new(Mutex::new(0)), Arc::new(Mutex::new(Vec::new())));
    let hook = {
        let taken = taken.clone();
        async move |headers: HeaderMap, Json(event): Json<Value>| {
            assert_eq!(headers["idempotency-key"], event["key"].as_str().unwrap());
            assert_eq!(headers["authorization"], "Bearer hook-secret");
            let mut tries = tries.lock().unwrap();
            *tries += 1;
            match *tries % 4 {
                1 => return StatusCode::BAD_REQUEST,
                2 => return StatusCode::BAD_GATEWAY,
                _ => taken.lock().unwrap().push(event),
            }
            StatusCode::NO_CONTENT
        }
    };
    let url = bench.cluster.serve(Router::new().route("/", post(hook)));
    bench.write("secret", "hook-secret\n");
    bench.write(
        "rules.toml",
        &format!("{LIMITS}[output.hook]\nkind='webhook'\nurl='{url}'\ntoken_file='secret'"),
    );
    let _both = ["one", "two"].map(|name| bench.controller(name));
    let keys = |kind: &str| {
        let taken = taken.lock().unwrap();
        taken
            .iter()
            .filter(|event| event["event"] == kind && event["repeat"] == false)
            .map(|event| event["key"].clone())
            .collect::<Vec<_>>()
    };
    // A new controller begins with each region's latest verdict, so both must have met the first ones.
    bench.until("both report the two regions", || keys("verdict").len() >= 4);
    bench.cluster.attack("r0", &[A]);
    bench.until("both divert", || keys("divert").len() == 2);
    bench.cluster.clear("r0");
    bench.until("both release", || keys("release").len() == 2);
    assert!(keys("divert")[0] == keys("divert")[1] && keys("release")[0] == keys("release")[1]);
    // A release does not wait for a verdict that was refused.
    bench.until("the clear is reported", || seqs(&taken.lock().unwrap()).contains(&3));
    assert_eq!(seqs(&taken.lock().unwrap()), [1, 2, 3]);
    // Or one controller could lose a refused verdict, and the other cover for it. There are four in all.
    bench.until("each has reported every verdict", || keys("verdict").len() >= 8);
    let reported = keys("verdict");
    assert!(reported.iter().all(|key| reported.iter().filter(|other| *other == key).count() == 2));
}

#[test]
fn a_second_controller_on_the_same_folder_stands_by() {
    let bench = with_logger("");
    let first = bench.controller("state");
    let _second = bench
        .spawn("second", &mut bench.command(FLOODWATCH, "controller --rules rules.toml --state-dir state"));
    bench.until("it stands by", || bench.read("second.err").contains("standing by"));
    bench.cluster.attack("r0", &[A]);
    bench.until("A is diverted", || routes(&bench) == [A]);
    drop(first);
    bench.cluster.clear("r0");
    bench.until("the second releases A", || routes(&bench).is_empty());
}

#[test]
fn it_follows_a_ledger_that_was_restored_from_an_old_backup() {
    let bench = with_logger("");
    let _controller = bench.controller("state");
    bench.cluster.attack("r0", &[]);
    bench.cluster.attack("r0", &[A]);
    bench.until("A is diverted", || routes(&bench) == [A]);
    bench.cluster.world().ledger.truncate(2);
    bench.cluster.attack("r0", &[B]);
    bench.until("only B is diverted", || routes(&bench) == [B]);
}

#[test]
fn it_notices_a_restored_ledger_that_has_grown_past_its_cursor() {
    let bench = with_logger("");
    let controller = bench.controller("state");
    bench.cluster.attack("r0", &[A]);
    bench.until("A is diverted", || routes(&bench) == [A]);
    bench.until("its cursor is saved", || bench.read("state/state.jsonl").contains(r#""r0",{"done":2,"#));
    drop(controller);
    bench.cluster.world().ledger.truncate(2);
    (0..3).for_each(|_| bench.cluster.attack("r0", &[B]));
    let _controller = bench.controller("state");
    bench.until("it says so", || bench.read("state.err").contains("r0 #2 is gone"));
    bench.until("only B is diverted", || routes(&bench) == [B]);
}

#[test]
fn a_dry_run_touches_no_output_and_no_state() {
    let bench = with_logger("");
    bench.cluster.attack("r0", &[A]);
    let args = "controller --rules rules.toml --state-dir state --dry-run";
    let mut controller = bench.spawn("dry", &mut bench.command(FLOODWATCH, args));
    bench.until("it would divert", || bench.read("dry.out").contains("would divert 203.0.113.0/24 (r0 #2)"));
    bench.cluster.clear("r0");
    bench.until("it would release", || bench.read("dry.out").contains("would release 203.0.113.0/24"));
    bench.cluster.world().vectors = vec!["udp"];
    bench.cluster.attack("r0", &[B]);
    bench.until("it would divert again", || bench.read("dry.out").contains("would divert 198.51.100.0/24"));
    signal(&controller, Signal::SIGINT);
    assert!(controller.0.wait().unwrap().success());
    let report = bench.read("dry.out").split_whitespace().collect::<Vec<_>>().join(" ");
    assert!(report.contains("2 2 0 0 0 1.2 Mpps, 500.0 Mbit/s 3.0 Mpps, 1.0 Gbit/s"), "{report}");
    assert!(!bench.path("state").exists() && !bench.path("calls").exists());
}

#[test]
fn no_start_strands_a_route() {
    let bench = with_logger("");
    let controller = bench.controller("state");
    bench.cluster.attack("r0", &[A]);
    bench.until("A is diverted", || routes(&bench) == [A]);
    bench.until("that is saved", || {
        bench.read("state/state.jsonl").contains(A) && bench.path("state/destinations").exists()
    });
    drop(controller);
    let start = || bench.run("controller --rules rules.toml --state-dir state");
    bench.script("other.sh", "cat >> elsewhere");
    bench.write("rules.toml", &format!("{LIMITS}{}", LOGGER.replace("log.sh", "other.sh")));
    let controller = bench.controller("state");
    bench.until("A has moved", || routes(&bench).is_empty() && bench.read("elsewhere").contains("divert"));
    drop(controller);
    bench.write("rules.toml", &format!("{LIMITS}{LOGGER}"));
    let controller = bench.controller("state");
    bench.until("A is back", || routes(&bench) == [A]);
    drop(controller);
    bench.write("state/state.jsonl", &bench.read("state/state.jsonl").replace("route", "r0ute"));
    bench.cluster.clear("r0");
    let controller = bench.controller("state");
    bench.until("the route of the lost lines is withdrawn", || routes(&bench).is_empty());
    assert!(bench.read("state.err").contains("state.jsonl is damaged"));
    drop(controller);
    bench.write("state/state.jsonl", "{\"version\":999}\n");
    start().assert_refused("upgrade Floodwatch");
}

#[test]
fn bad_rules_are_refused_by_name() {
    let bench = Bench::new();
    let bgp = "allow = ['2001:db8::/32']\n[output.x]\nkind = 'exabgp'\nsocket = 's'\n";
    for (rules, message) in [
        ("", "no [output.NAME] table"),
        ("allow = ['0.0.0.0/0']", "prefixes that are yours"),
        ("allow = ['203.0.113.9/24']", "did you mean 203.0.113.0/24"),
        ("shortest_v4 = 0", "shortest_v4 must be from 8 to 24"),
        ("hold_s = nan", "hold_s must be from"),
        ("hold = 5", "unknown field `hold`"),
        ("[output.x]\nkind = 'command'\nprogram = 'echo hi'", "path of an executable file"),
        ("[output.x]\nkind = 'command'\nprogram = '/bin/true'\nshell = true", "unknown field `shell`"),
        ("[output.'a/b']\nkind = 'command'\nprogram = '/bin/true'", "needs a name of"),
        ("[output.x]\nkind = 'command'\nprogram = '/bin/true'\nurl = 'http://a'", "url is not a key of"),
        ("[output.x]\nkind = 'alertmanager'\nurl = 'http://me:word@192.0.2.1'", "password unencrypted"),
        ("[[policy]]\naction = 'blackhole'\nunconfirmed = true", "can only be diverted"),
        (&format!("{bgp}next_hop_v6 = '::1'\n[[policy]]\naction = 'flowspec'"), "[output.NAME.flowspec]"),
        (&format!("{bgp}next_hop_v6 = '::1'\n[output.x.blackhole]"), "set next_hop_v6 for blackhole"),
        (bgp, "set next_hop_v6"),
        (&format!("{bgp}communities = ['70000:1']"), "is not a community"),
    ] {
        bench.write("rules.toml", rules);
        bench.run("controller --rules rules.toml --state-dir state").assert_refused(message);
    }
}

#[test]
fn a_run_and_its_children_die_with_a_controller_that_is_killed() {
    let bench = with_logger("timeout_s = 3600");
    // The controller starts the run's warden before it writes the run's input.
    bench.script("log.sh", "[ $2 = divert ] || exit 0; cat > /dev/null; sleep 60 & echo $! > child; wait");
    let controller = bench.controller("state");
    bench.cluster.attack("r0", &[A]);
    bench.until("the run has a child", || bench.read("child").ends_with('\n'));
    signal(&controller, Signal::SIGKILL);
    let stat = format!("/proc/{}/stat", bench.read("child").trim());
    bench.until("that is dead", || !std::fs::read_to_string(&stat).is_ok_and(|own| !own.contains(") Z ")));
}

#[test]
fn no_event_is_sent_on_a_connection_that_a_firewall_may_have_forgotten() {
    let (bench, heard) = (Bench::new(), Arc::new(Mutex::new(Vec::new())));
    let own = heard.clone();
    let hear = async move |ConnectInfo(from): ConnectInfo<SocketAddr>| own.lock().unwrap().push(from);
    let url = bench.cluster.serve(Router::new().route("/", post(hear)));
    bench.write("rules.toml", &format!("[output.hook]\nkind = 'webhook'\nurl = '{url}'"));
    let _controller = bench.controller("state");
    bench.until("two verdicts arrive", || heard.lock().unwrap().len() >= 2);
    // A connection is used for 100 ms after its first answer. A busy machine only makes this pause longer.
    std::thread::sleep(Duration::from_secs(1));
    let before = heard.lock().unwrap().len();
    bench.cluster.attack("r0", &[A]);
    bench.until("the attack arrives", || heard.lock().unwrap().len() > before);
    let senders = heard.lock().unwrap().clone();
    assert!(!senders[before..].contains(&senders[0]), "{senders:?}");
    // The receiver would keep an idle connection for ever. State 01 is ESTABLISHED.
    let port: u16 = url.rsplit(':').next().unwrap().parse().unwrap();
    let to_receiver = format!(" 0100007F:{port:04X} 01 ");
    let is_connected = || std::fs::read_to_string("/proc/net/tcp").unwrap().contains(&to_receiver);
    bench.until("the controller has closed its idle connections", || !is_connected());
}

#[test]
fn reports_take_up_a_replaced_token_where_reading_needs_none() {
    let bench = with_logger("");
    let _controller = bench.controller("state");
    bench.cluster.world().report_token = Some("replaced");
    bench.write("reader.toml", &bench.read("reader.toml").replace(crate::fake_cluster::TOKEN, "replaced"));
    bench.cluster.attack("r0", &[A]);
    bench.until("the route is reported", || !bench.cluster.world().diversions.is_empty());
}

#[test]
fn a_controller_that_reaches_no_server_takes_up_a_new_file() {
    let bench = with_logger("");
    let right = bench.read("reader.toml");
    bench.write("reader.toml", &right.replace("http://", "https://"));
    let mut command = bench.command(FLOODWATCH, "controller --rules rules.toml --state-dir state");
    let _controller = bench.spawn("state", &mut command);
    bench.until("it has started", || bench.read("state.err").contains("is starting"));
    bench.cluster.attack("r0", &[A]);
    bench.write("reader.toml", &right);
    bench.until("A is diverted", || routes(&bench) == [A]);
}
