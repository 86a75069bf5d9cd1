//! The controller, ExaBGP, and BIRD as the router, in a network of their own.
//!
//! `EXABGP` names another ExaBGP to test than the system's.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;

use crate::harness::{A, B, Bench, finish, signal};
use crate::support::{FLOODWATCH, Process, enter_private_network};

const ODD: &str =
    "!0x0/0x8 && !0x0/0x2 || !0x0/0x8 && !0x0/0x4 || !0x0/0x2 && !0x0/0x1 || !0x0/0x2 && !0x0/0x4";
const V6: &str = "2001:db8:7::/48";

struct Lab {
    bench: Bench,
}

impl Lab {
    fn new(output_keys: &str) -> Self {
        Self::with("", output_keys)
    }

    /// `neighbor_keys` are for ExaBGP.
    fn with(neighbor_keys: &str, output_keys: &str) -> Self {
        enter_private_network();
        let (bench, ip, port) = (Bench::new(), "127.0.0.1", 1790);
        let socket = bench.path("relay.sock").display().to_string();
        let bird = format!(
            "router id 192.0.2.1;
            log stderr all;
            ipv4 table master4 {{ trie on; }};
            ipv6 table master6 {{ trie on; }};
            flow4 table rules4;
            flow6 table rules6;
            protocol device {{}}
            protocol bgp floodwatch {{
                local {ip} port {port} as 64500;
                neighbor 127.0.0.2 as 64500;
                strict bind; passive; error wait time 1, 1;
                ipv4 {{ import all; export none; }};
                ipv6 {{ import all; export none; }};
                flow4 {{ table rules4; import all; export none; validate on; base table master4; }};
                flow6 {{ table rules6; import all; export none; validate on; base table master6; }};
            }}"
        );
        let exabgp = format!(
            "process floodwatch {{
                run {FLOODWATCH} exabgp-relay {socket};
                encoder text;
            }}
            neighbor {ip} {{
                router-id 192.0.2.2;
                local-address 127.0.0.2;
                connect {port};
                local-as 64500;
                peer-as 64500;
                family {{ ipv4 unicast; ipv6 unicast; ipv4 flow; ipv6 flow; }}
                {neighbor_keys}
                api {{ processes [ floodwatch ]; }}
            }}\n"
        );
        let rules = format!(
            "allow = ['{A}', '{B}', '2001:db8::/32']
            hold_s = 0.2
            repeat_s = 3600
            [output.bgp]
            kind = 'exabgp'
            socket = 'relay.sock'
            next_hop_v4 = '192.0.2.66'
            next_hop_v6 = '2001:db8:ffff::66'
            {output_keys}"
        );
        bench.write("bird.conf", &bird);
        bench.write("exabgp.conf", &exabgp);
        bench.write("rules.toml", &rules);
        Self { bench }
    }

    fn bird(&self) -> Process {
        self.bench.spawn("bird", &mut self.bench.command("bird", "-f -c bird.conf -s bird.sock"))
    }

    fn exabgp(&self) -> Process {
        self.exabgp_that_acknowledges(true)
    }

    fn exabgp_that_acknowledges(&self, does: bool) -> Process {
        self.exabgp_by("env", "", does)
    }

    /// As in a container.
    fn exabgp_apart(&self) -> Process {
        self.exabgp_by("unshare", "--pid --fork --kill-child", true)
    }

    fn exabgp_by(&self, program: &str, args: &str, acknowledges: bool) -> Process {
        let user = finish(&mut self.bench.command("id", "-un")).out;
        let mut command = self.bench.command(program, args);
        command.arg(std::env::var("EXABGP").unwrap_or("exabgp".into()));
        command
            .arg(self.bench.path("exabgp.conf"))
            .env("exabgp_daemon_user", user.trim())
            .env("exabgp_api_ack", acknowledges.to_string())
            .env("exabgp_api_cli", "false");
        self.bench.spawn("exabgp", &mut command)
    }

    fn table(&self) -> String {
        finish(&mut self.bench.command("birdc", "-s bird.sock show route table all all")).out
    }

    /// The rules that have passed the router's validation, without their braces.
    #[track_caller]
    fn until_the_rules_are(&self, expected: &[&str]) {
        self.bench.until(&format!("the router has just {expected:?}"), || {
            let table = self.table();
            let valid = table.lines().filter(|line| line.starts_with("flow") && line.contains("] * ("));
            let rules = valid.filter_map(|line| Some(line.split_once("{ ")?.1.split_once("; }")?.0));
            self.bench.write("table.out", &table);
            BTreeSet::from_iter(rules) == BTreeSet::from_iter(expected.iter().copied())
        });
    }

    #[track_caller]
    fn until_the_states_are(&self, expected: &[&str]) {
        self.bench.until(&format!("the routes read {expected:?}"), || {
            self.bench.cluster.world().diversions.iter().map(|own| &own["state"]).eq(expected)
        });
    }

    fn edit(&self, file: &str, old: &str, new: &str) {
        self.bench.write(file, &self.bench.read(file).replace(old, new));
    }

    #[track_caller]
    fn until_the_router_has(&self, prefixes: &[&str]) {
        self.bench.until(&format!("the router has just {prefixes:?}"), || {
            let table = self.table();
            table.contains("ready")
                && [A, B, V6].iter().all(|known| table.contains(known) == prefixes.contains(known))
        });
    }
}

#[test]
#[ignore = "needs exabgp and bird2"]
fn diversions_outlast_restarts_of_exabgp_the_router_and_the_controller() {
    let lab = Lab::new("communities = ['64500:10', '4200000000:1:2']");
    let (bird, exabgp, controller) = (lab.bird(), lab.exabgp(), lab.bench.controller("state"));
    lab.bench.cluster.attack("r0", &[A, V6]);
    lab.until_the_router_has(&[A, V6]);
    let table = lab.table();
    for attribute in
        ["next_hop: 192.0.2.66", "next_hop: 2001:db8:ffff::66", "(64500,10)", "(4200000000, 1, 2)"]
    {
        assert!(table.contains(attribute), "no {attribute} in {table}");
    }

    drop(exabgp);
    lab.until_the_router_has(&[]);
    let _exabgp = lab.exabgp();
    lab.until_the_router_has(&[A, V6]);

    drop(bird);
    let _bird = lab.bird();
    lab.until_the_router_has(&[A, V6]);

    drop(controller);
    lab.bench.cluster.clear("r0");
    lab.bench.cluster.attack("r1", &[B]);
    lab.until_the_router_has(&[A, V6]);
    let _controller = lab.bench.controller("state");
    lab.until_the_router_has(&[B]);
}

#[test]
#[ignore = "needs exabgp and bird2"]
fn two_controllers_share_one_exabgp_for_a_blackhole() {
    let lab = Lab::new("blackhole = true");
    let [one, _two] = ["one", "two"].map(|name| lab.bench.controller(name));
    lab.bench.cluster.attack("r0", &[A]);
    let _daemons = (lab.exabgp(), lab.bird());
    lab.until_the_router_has(&[A]);
    assert!(lab.table().contains("(65535,666) (65535,65281)"), "{}", lab.table());
    drop(one);
    lab.bench.cluster.clear("r0");
    lab.until_the_router_has(&[]);
}

#[test]
#[ignore = "needs exabgp and bird2"]
fn a_slow_controllers_withdrawal_never_reaches_the_router() {
    let lab = Lab::new("");
    let _running = (lab.bird(), lab.exabgp(), lab.bench.controller("state"));
    lab.bench.cluster.attack("r0", &[A]);
    lab.until_the_router_has(&[A]);
    // The relay hangs up on everybody when it first sees the session.
    lab.until_the_states_are(&["announced"]);
    let mut slow = BufReader::new(UnixStream::connect(lab.bench.path("relay.sock")).unwrap());
    let mut order = |verb, prefix, answer| {
        writeln!(slow.get_mut(), "v1 7 {verb} route {prefix} next-hop 192.0.2.66").unwrap();
        assert_eq!(slow.by_ref().lines().next().unwrap().unwrap(), answer);
    };
    order("withdraw", A, "kept");
    lab.bench.until("the relay keeps it", || lab.bench.read("exabgp.err").contains(&format!("kept {A}")));
    order("announce", B, "done");
    lab.until_the_router_has(&[A, B]);
    order("withdraw", B, "done");
    lab.bench.cluster.clear("r0");
    lab.until_the_router_has(&[]);
}

#[test]
#[ignore = "needs exabgp and bird2"]
fn flowspec_rules_pass_validation_and_match_the_vectors() {
    let lab = Lab::new(&format!(
        "flowspec.communities = ['64500:20', '4200000000:1:3']
        [[policy]]
        action = 'flowspec'
        [[policy]]
        prefixes = ['{B}', '2001:db8:8::/48']
        action = 'flowspec'
        broad = true
        rate_bps = 1e6"
    ));
    let _running = (lab.bird(), lab.exabgp(), lab.bench.controller("state"));
    lab.bench.cluster.world().vectors = vec!["ntp", "syn"];
    lab.bench.cluster.attack("r0", &["203.0.113.7/32", "2001:db8:7::7/128"]);
    lab.until_the_rules_are(&[
        "dst 203.0.113.7/32; proto 17; sport 123; length > 300",
        "dst 203.0.113.7/32; proto 17; length > 900; fragment !!is_fragment",
        "dst 2001:db8:7::7/128; next header 17; sport 123; length > 300",
        "dst 2001:db8:7::7/128; next header 17; length > 900; fragment !!is_fragment",
    ]);
    for attribute in ["(generic, 0x80060000, 0x0)", "(64500,20)", "(4200000000, 1, 3)"] {
        assert_eq!(lab.table().matches(attribute).count(), 4, "{}", lab.table());
    }
    lab.bench.cluster.world().vectors = vec!["syn", "ack", "icmp"];
    lab.bench.cluster.attack("r0", &["198.51.100.7/32", "2001:db8:8::/48"]);
    lab.until_the_rules_are(&[
        "dst 198.51.100.7/32; proto 6; tcp flags !0x0/0x2 && 0x0/0x10",
        "dst 198.51.100.7/32; proto 6; tcp flags !0x0/0x10 && 0x0/0x2 && 0x0/0x4",
        &format!("dst 198.51.100.7/32; proto 6; tcp flags {ODD}"),
        &format!("dst 2001:db8:8::/48; next header 6; tcp flags {ODD}"),
        "dst 198.51.100.7/32; proto 1",
        "dst 2001:db8:8::/48; next header 6; tcp flags !0x0/0x2 && 0x0/0x10",
        "dst 2001:db8:8::/48; next header 6; tcp flags !0x0/0x10 && 0x0/0x2 && 0x0/0x4",
        "dst 2001:db8:8::/48; next header 58",
    ]);
    // 125,000 bytes a second, as a float.
    assert_eq!(lab.table().matches("(generic, 0x80060000, 0x47f42400)").count(), 8);
    lab.bench.cluster.clear("r0");
    lab.until_the_rules_are(&[]);
}

#[test]
#[ignore = "needs exabgp and bird2"]
fn a_host_is_blackholed_with_its_own_attributes_and_can_reach_an_upstream() {
    let lab = Lab::new(
        "neighbor = '127.0.0.1'
        divert = {local_preference = 200, length_v4 = 25}
        blackhole = {next_hop_v4 = '192.0.2.99', next_hop_v6 = '100::1', communities = ['65535:666']}
        [[policy]]
        action = 'blackhole'
        [[policy]]
        prefixes = ['198.51.100.0/24']",
    );
    let _running = (lab.bird(), lab.exabgp(), lab.bench.controller("state"));
    lab.bench.cluster.attack("r0", &["203.0.113.7/32", "2001:db8:7::7/128", "198.51.100.200/32"]);
    let routes = ["203.0.113.7/32", "2001:db8:7::7/128", "198.51.100.128/25"];
    lab.bench.until("the router has all three", || routes.iter().all(|route| lab.table().contains(route)));
    let counts = ["192.0.2.99", "100::1", "(65535,666)", "(65535,65281)", "local_pref: 200"];
    assert_eq!(
        counts.map(|attribute| lab.table().matches(attribute).count()),
        [1, 1, 2, 0, 1],
        "{}",
        lab.table()
    );
}

#[test]
#[ignore = "needs exabgp and bird2"]
fn routes_come_and_go_with_acknowledgements_off() {
    let lab = Lab::new("");
    let _running = (lab.bird(), lab.exabgp_that_acknowledges(false), lab.bench.controller("state"));
    lab.bench.cluster.attack("r0", &[A, B]);
    lab.until_the_router_has(&[A, B]);
    lab.bench.cluster.clear("r0");
    lab.until_the_router_has(&[]);
}

#[test]
#[ignore = "needs exabgp and bird2"]
fn routes_return_soon_after_a_reset_though_exabgp_keeps_none() {
    let lab = Lab::with("adj-rib-out false;", "");
    let _running = (lab.bird(), lab.exabgp(), lab.bench.controller("state"));
    lab.bench.cluster.attack("r0", &[A]);
    lab.until_the_router_has(&[A]);
    let birdc = |order: &str| finish(&mut lab.bench.command("birdc", &format!("-s bird.sock {order}"))).out;
    // From then on, reminders are 16 s apart.
    std::thread::sleep(Duration::from_secs(18));
    birdc("restart floodwatch");
    lab.bench.until("the session is back", || birdc("show protocols").contains("Established"));
    let back = Instant::now();
    lab.until_the_router_has(&[A]);
    assert!(back.elapsed() < Duration::from_secs(5), "{:?}", back.elapsed());
}

#[test]
#[ignore = "needs exabgp and bird2"]
fn a_route_reads_announced_only_while_a_session_carries_its_family() {
    let lab = Lab::new("");
    lab.edit("bird.conf", "ipv6 { import all; export none; };", "");
    let _running = (lab.exabgp(), lab.bench.controller("state"));
    lab.bench.cluster.attack("r0", &[A, V6]);
    lab.bench.until("it finds no session", || lab.bench.read("state.err").contains("no BGP session"));
    lab.until_the_states_are(&["sending", "sending"]);
    let bird = lab.bird();
    lab.until_the_router_has(&[A]);
    lab.until_the_states_are(&["announced", "sending"]);
    drop(bird);
    lab.until_the_states_are(&["sending", "sending"]);
}

#[test]
#[ignore = "needs exabgp and bird2"]
fn a_mistyped_neighbor_is_corrected_at_once_or_after_a_drain() {
    const SESSIONLESS: &str = "neighbor 127.0.0.21 {
        router-id 192.0.2.2;
        local-address 127.0.0.2;
        local-as 64500;
        peer-as 64500;
        passive;
        family { ipv4 unicast; }
        api { processes [ floodwatch ]; }
    }\n";
    for (wrong, answer, is_drained) in [
        ("127.0.0.9", "ExaBGP refused", false),
        ("127.0.0.9", "ExaBGP refused", true),
        ("127.0.0.21", "no BGP session", true),
    ] {
        let lab = Lab::new(&format!("neighbor = '{wrong}'"));
        lab.bench.write("exabgp.conf", &(lab.bench.read("exabgp.conf") + SESSIONLESS));
        let (_running, controller) = ((lab.bird(), lab.exabgp()), lab.bench.controller("state"));
        let count = |words| lab.bench.read("state.err").matches(words).count();
        let reload = || {
            let before = count("the new rules are in force");
            signal(&controller, Signal::SIGHUP);
            lab.bench.until("it has read its rules", || {
                count("the new rules are in force") + count("keeps its old rules") > before
            });
            assert_eq!(count("keeps its old rules"), 0, "{}", lab.bench.read("state.err"));
        };
        let sessions = || finish(&mut lab.bench.command("birdc", "-s bird.sock show protocols")).out;
        lab.bench.until("the session is up", || sessions().contains("Established"));
        lab.bench.cluster.attack("r0", &[A]);
        let order = serde_json::json!({"id": 1, "kind": "divert", "prefix": B, "by": "noc", "given_ms": 1, "up_to": {}});
        lab.bench.cluster.world().orders = vec![order];
        lab.until_the_states_are(&["sending", "sending"]);
        // A try that is under way may yet be taken. After so many they are 2 s apart.
        lab.bench.until("ExaBGP has answered both, many times", || count(answer) >= 12);
        if is_drained {
            lab.edit("rules.toml", "neighbor", "actions = []\nneighbor");
            reload();
            let is_gone = |row: &serde_json::Value| row["state"] == "withdrawn" || row["state"] == "refused";
            lab.bench.until("it is drained", || lab.bench.cluster.world().diversions.iter().all(is_gone));
        }
        lab.edit("rules.toml", "actions = []", "");
        lab.edit("rules.toml", wrong, "127.0.0.1");
        reload();
        lab.until_the_router_has(&[A, B]);
        lab.bench.until("both read announced", || {
            lab.bench.cluster.world().diversions.iter().filter(|row| row["state"] == "announced").count() == 2
        });
        drop(controller);
        let _controller = lab.bench.controller("state");
        lab.bench.cluster.clear("r0");
        lab.until_the_router_has(&[B]);
        lab.bench.cluster.world().orders.clear();
        lab.until_the_router_has(&[]);
    }
}

#[test]
#[ignore = "needs exabgp and bird2"]
fn a_controller_that_missed_a_flood_does_not_withdraw_what_another_still_holds() {
    let lab = Lab::new("");
    let _daemons = (lab.bird(), lab.exabgp());
    let hasty = lab.bench.controller("hasty");
    lab.bench.until("it has its place in r0", || {
        lab.bench.read("hasty/state.jsonl").contains(r#""r0",{"done":1,"#)
    });
    drop(hasty);
    lab.edit("rules.toml", "hold_s = 0.2", "hold_s = 3600");
    let _patient = lab.bench.controller("patient");
    lab.bench.cluster.attack("r0", &[A]);
    lab.until_the_states_are(&["announced"]);
    lab.bench.cluster.clear("r0");
    lab.edit("rules.toml", "hold_s = 3600", "hold_s = 0.2");
    let _hasty = lab.bench.controller("hasty");
    lab.bench.until("the relay keeps it", || lab.bench.read("hasty.err").contains("still wants it"));
    lab.until_the_router_has(&[A]);
}

#[test]
#[ignore = "needs exabgp and bird2"]
fn a_route_that_new_rules_forbid_stays_for_a_twin_only_until_that_is_paused() {
    let lab = Lab::new("");
    let _daemons = (lab.bird(), lab.exabgp());
    let [strict, twin] = ["strict", "twin"].map(|name| lab.bench.controller(name));
    lab.bench.cluster.attack("r0", &[A]);
    lab.until_the_router_has(&[A]);
    // By then each has told the relay again, after it hung up at the start of the session.
    std::thread::sleep(Duration::from_secs(4));
    lab.edit("rules.toml", &format!("'{A}', "), "");
    signal(&strict, Signal::SIGHUP);
    lab.bench.until("the relay keeps it", || lab.bench.read("strict.err").contains("still wants it"));
    std::thread::sleep(Duration::from_secs(5));
    assert!(lab.table().contains(A) && !lab.bench.read("exabgp.err").contains("does not answer"));
    signal(&twin, Signal::SIGSTOP);
    lab.until_the_router_has(&[]);
    signal(&twin, Signal::SIGCONT);
    lab.until_the_router_has(&[A]);
}

#[test]
#[ignore = "needs exabgp and bird2"]
fn a_blackhole_with_a_community_of_its_own_outlasts_another_outputs_diversion() {
    let neighbor = "neighbor = '127.0.0.1'";
    for (diverting, discarding) in [("", ""), (neighbor, ""), ("", neighbor)] {
        a_blackhole_outlasts_a_diversion(diverting, discarding);
    }
}

/// With more keys for each output.
fn a_blackhole_outlasts_a_diversion(diverting: &str, discarding: &str) {
    let lab = Lab::new(&format!(
        "{diverting}
        [output.discard]
        {discarding}
        kind = 'exabgp'
        socket = 'relay.sock'
        blackhole = {{next_hop_v4 = '192.0.2.99', next_hop_v6 = '100::1', communities = ['64500:666']}}
        [[policy]]
        [[policy]]
        action = 'blackhole'
        min_routers = 1"
    ));
    lab.edit("rules.toml", "repeat_s = 3600", "repeat_s = 1");
    let _running = (lab.bird(), lab.exabgp_apart(), lab.bench.controller("state"));
    lab.bench.cluster.attack("r0", &[A]);
    lab.until_the_states_are(&["announced", "announced"]);
    lab.bench.until("it is blackholed", || lab.table().contains("(64500,666)"));
    let updates = || {
        let all = finish(&mut lab.bench.command("birdc", "-s bird.sock show protocols all")).out;
        let withdrawn = all.lines().find(|line| line.contains("Import withdraws")).unwrap().to_owned();
        (withdrawn, lab.table().contains("(64500,666)"))
    };
    let (withdrawn, _) = updates();
    for _ in 0..30 {
        std::thread::sleep(Duration::from_millis(100));
        assert_eq!(updates(), (withdrawn.clone(), true));
    }
    lab.bench.cluster.clear("r0");
    lab.until_the_router_has(&[]);
}

#[test]
#[ignore = "needs exabgp and bird2"]
fn neither_a_stall_of_exabgp_nor_a_restart_puts_a_diversion_in_a_blackholes_place() {
    // At its pace, `discard` comes to the diverted prefix a second or two after `bgp`.
    let lab = Lab::new(&format!(
        "[output.discard]
        kind = 'exabgp'
        socket = 'relay.sock'
        pace = 1
        blackhole = {{next_hop_v4 = '192.0.2.99', next_hop_v6 = '100::1'}}
        [[policy]]
        action = 'blackhole'
        min_routers = 1
        [[policy]]
        prefixes = ['{A}']
        [[policy]]
        prefixes = ['{A}']
        action = 'blackhole'
        min_routers = 1"
    ));
    let (_bird, exabgp, controller) = (lab.bird(), lab.exabgp(), lab.bench.controller("state"));
    lab.bench.cluster.attack("r0", &[A, B]);
    lab.until_the_states_are(&["announced"; 3]);
    lab.bench.until("both are blackholed", || lab.table().matches("(65535,666)").count() == 2);
    let stays = || {
        for _ in 0..50 {
            assert_eq!(lab.table().matches("(65535,666)").count(), 2);
            std::thread::sleep(Duration::from_millis(100));
        }
    };
    signal(&exabgp, Signal::SIGSTOP);
    lab.until_the_states_are(&["sending"; 3]);
    signal(&exabgp, Signal::SIGCONT);
    stays();
    drop(controller);
    let _controller = lab.bench.controller("state");
    stays();
    lab.bench.cluster.clear("r0");
    lab.until_the_router_has(&[]);
}

#[test]
#[ignore = "needs exabgp and bird2"]
fn the_blackhole_of_an_output_that_is_given_up_yields_to_a_diversion() {
    let discard = "[output.discard]\nkind = 'exabgp'\nsocket = 'relay.sock'
        blackhole = {next_hop_v4 = '192.0.2.99', next_hop_v6 = '100::1'}";
    let lab = Lab::new("");
    let (_daemons, controller) = ((lab.bird(), lab.exabgp()), lab.bench.controller("state"));
    lab.bench.write("rules.toml", &(lab.bench.read("rules.toml") + discard));
    signal(&controller, Signal::SIGHUP);
    let order = serde_json::json!({"id": 1, "kind": "blackhole", "prefix": A, "by": "noc", "given_ms": 1, "up_to": {}});
    lab.bench.cluster.world().orders = vec![order];
    lab.until_the_states_are(&["announced"]);
    lab.edit("rules.toml", discard, "");
    lab.edit("rules.toml", "hold_s", "give_up = ['discard']\nhold_s");
    signal(&controller, Signal::SIGHUP);
    lab.bench.until("it is given up", || lab.bench.read("state.err").contains("giving up"));
    lab.bench.cluster.attack("r0", &[A]);
    lab.bench.until("it is diverted", || lab.table().contains("192.0.2.66"));
    lab.bench.cluster.clear("r0");
    lab.until_the_router_has(&[]);
}

#[test]
#[ignore = "needs exabgp and bird2"]
fn a_damaged_state_file_stops_no_start_and_strands_no_route() {
    let lab = Lab::new("");
    let (_daemons, controller) = ((lab.bird(), lab.exabgp()), lab.bench.controller("state"));
    lab.bench.cluster.attack("r0", &[A]);
    lab.until_the_router_has(&[A]);
    drop(controller);
    lab.bench.write("state/state.jsonl", "nothing that can be read\n");
    lab.bench.cluster.clear("r0");
    lab.bench.cluster.attack("r1", &[B]);
    let _controller = lab.bench.controller("state");
    lab.until_the_router_has(&[B]);
    assert_eq!(lab.bench.read("state/state.jsonl.damaged"), "nothing that can be read\n");
}

#[test]
#[ignore = "needs exabgp and bird2"]
fn a_withdrawal_is_not_done_while_exabgp_stalls() {
    for acknowledges in [true, false] {
        let lab = Lab::new("");
        let (_others, exabgp) =
            ((lab.bird(), lab.bench.controller("state")), lab.exabgp_that_acknowledges(acknowledges));
        lab.bench.cluster.attack("r0", &[A, B]);
        lab.until_the_router_has(&[A, B]);
        lab.until_the_states_are(&["announced", "announced"]);
        signal(&exabgp, Signal::SIGSTOP);
        lab.bench.cluster.clear("r0");
        std::thread::sleep(Duration::from_secs(3));
        lab.until_the_states_are(&["withdrawing", "withdrawing"]);
        signal(&exabgp, Signal::SIGCONT);
        lab.until_the_router_has(&[]);
        lab.until_the_states_are(&["withdrawn", "withdrawn"]);
    }
}

#[test]
#[ignore = "needs exabgp and bird2"]
fn a_hung_exabgp_has_no_route_announced_and_gets_no_line_that_was_given_up() {
    let lab = Lab::new("blackhole = {next_hop_v4 = '192.0.2.99', next_hop_v6 = '100::1'}");
    lab.edit("rules.toml", "repeat_s", "timeout_s = 1\nrepeat_s");
    let (_others, exabgp) = ((lab.bird(), lab.bench.controller("state")), lab.exabgp());
    lab.bench.cluster.attack("r0", &[A]);
    lab.until_the_states_are(&["announced"]);
    signal(&exabgp, Signal::SIGSTOP);
    lab.until_the_states_are(&["sending"]);
    let order = serde_json::json!({"id": 1, "kind": "blackhole", "prefix": A, "by": "noc", "given_ms": 1, "up_to": {}});
    lab.bench.cluster.world().orders = vec![order];
    std::thread::sleep(Duration::from_secs(4));
    lab.bench.cluster.world().orders.clear();
    lab.bench.cluster.clear("r0");
    std::thread::sleep(Duration::from_secs(4));
    signal(&exabgp, Signal::SIGCONT);
    let is_withdrawn = |row: &serde_json::Value| row["state"] == "withdrawn";
    lab.bench.until("all is withdrawn", || lab.bench.cluster.world().diversions.iter().all(is_withdrawn));
    std::thread::sleep(Duration::from_secs(1));
    lab.until_the_router_has(&[]);
}
