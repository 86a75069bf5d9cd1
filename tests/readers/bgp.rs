//! The controller, ExaBGP or its own speaker, and BIRD as the router, in a network of their own.
//!
//! `EXABGP` names another ExaBGP to test than the system's.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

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

    /// With `floodwatch bgp` in the place of ExaBGP.
    fn for_own_speaker(output_keys: &str) -> Self {
        let lab = Self::new(output_keys);
        lab.edit(
            "rules.toml",
            "'exabgp'",
            "'bgp'\nlocal_as = 64500\npeer_as = 64500\nrouter_id = '192.0.2.2'",
        );
        lab.edit(
            "rules.toml",
            "socket = 'relay.sock'",
            "neighbor = '127.0.0.1'\nport = 1790\nlocal_address = '127.0.0.2'",
        );
        lab
    }

    fn speaker(&self) -> Process {
        self.bench
            .spawn("speaker", &mut self.bench.command(FLOODWATCH, "bgp --rules rules.toml --state-dir state"))
    }

    fn birdc(&self, order: &str) -> String {
        finish(&mut self.bench.command("birdc", &format!("-s bird.sock {order}"))).out
    }

    /// Each IPv4 route's prefix and next hop.
    fn next_hops(&self) -> BTreeSet<(String, String)> {
        let table = self.birdc("show route table master4 all");
        let prefixes =
            table.lines().filter_map(|line| line.split(' ').next().filter(|word| word.contains('/')));
        let hops = table.lines().filter_map(|line| Some(line.split_once("next_hop: ")?.1));
        prefixes.zip(hops).map(|(prefix, hop)| (prefix.into(), hop.into())).collect()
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
        self.birdc("show route table all all")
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
            self.bench.cluster.world().diversions.values().map(|own| &own["state"]).eq(expected)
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
fn a_second_controller_on_one_exabgp_takes_over_when_the_first_has_gone() {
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
fn an_operators_rule_reaches_the_router_with_all_of_its_tests() {
    let lab = Lab::new("flowspec = {}");
    let _running = (lab.bird(), lab.exabgp(), lab.bench.controller("state"));
    let order = |id, rule| serde_json::json!({"id": id, "kind": "filter", "prefix": A, "by": "noc", "given_ms": 1, "up_to": {}, "rule": rule});
    lab.bench.cluster.world().orders = vec![
        order(1, "discard tcp only-psh-ack from port 1024-2047 to port 443 of 100-200 bytes"),
        order(2, "discard icmp type 8 from 192.0.2.0/24"),
        order(3, "discard all"),
    ];
    let flags = "!0x0/0x8 && !0x0/0x10 && 0x0/0x2 && 0x0/0x1 && 0x0/0x4";
    lab.until_the_rules_are(&[
        &format!("dst {A}; proto 6; dport 443; sport 1024..2047; tcp flags {flags}; length 100..200"),
        &format!("dst {A}; src 192.0.2.0/24; proto 1; icmp type 8"),
        &format!("dst {A}"),
    ]);
    lab.bench.cluster.world().orders.clear();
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
    // ExaBGP gives a session's age in whole seconds, so a younger one could pass for the next.
    std::thread::sleep(Duration::from_secs(3));
    lab.birdc("restart floodwatch");
    lab.bench.until("the session is back", || lab.birdc("show protocols").contains("Established"));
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
        ("127.0.0.21", "no BGP session", false),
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
        let sessions = || lab.birdc("show protocols");
        lab.bench.until("the session is up", || sessions().contains("Established"));
        lab.bench.cluster.attack("r0", &[A]);
        let order = serde_json::json!({"id": 1, "kind": "divert", "prefix": B, "by": "noc", "given_ms": 1, "up_to": {}});
        lab.bench.cluster.world().orders = vec![order];
        lab.until_the_states_are(&["sending", "sending"]);
        lab.bench.until("ExaBGP has answered", || count(answer) > 0);
        if is_drained {
            lab.edit("rules.toml", "neighbor", "actions = []\nneighbor");
            reload();
            let is_gone = |row: &serde_json::Value| row["state"] == "withdrawn" || row["state"] == "refused";
            lab.bench.until("it is drained", || lab.bench.cluster.world().diversions.values().all(is_gone));
        }
        lab.edit("rules.toml", "actions = []", "");
        lab.edit("rules.toml", wrong, "127.0.0.1");
        reload();
        lab.until_the_router_has(&[A, B]);
        lab.bench.until("both read announced", || {
            lab.bench.cluster.world().diversions.values().filter(|row| row["state"] == "announced").count()
                == 2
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
        let all = lab.birdc("show protocols all");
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
    // An order that the old rules refuse stays refused.
    lab.bench
        .until("it has read its rules", || lab.bench.read("state.err").contains("new rules are in force"));
    let order = serde_json::json!({"id": 1, "kind": "blackhole", "prefix": A, "by": "noc", "given_ms": 1, "up_to": {}});
    lab.bench.cluster.world().orders = vec![order];
    lab.until_the_states_are(&["announced"]);
    lab.edit("rules.toml", discard, "");
    lab.edit("rules.toml", "hold_s", "give_up = ['discard']\nhold_s");
    signal(&controller, Signal::SIGHUP);
    lab.until_the_router_has(&[]);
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
    lab.bench.until("all is withdrawn", || lab.bench.cluster.world().diversions.values().all(is_withdrawn));
    std::thread::sleep(Duration::from_secs(1));
    lab.until_the_router_has(&[]);
}

#[test]
#[ignore = "needs bird2"]
fn after_random_crashes_reloads_and_resets_the_router_has_just_what_is_wanted() {
    let seed = std::env::var("FIRST_SEED").map_or(0, |text| text.parse().unwrap());
    let mut random = StdRng::seed_from_u64(seed);
    let lab = Lab::for_own_speaker("blackhole = {next_hop_v4 = '192.0.2.99', next_hop_v6 = '100::1'}");
    lab.edit("rules.toml", "allow = [", "allow = ['10.0.0.0/8', ");
    let (bench, _bird) = (&lab.bench, lab.bird());
    let (mut speaker, mut controller) = (Some(lab.speaker()), Some(bench.controller("state")));
    let (mut hops, mut backup) = (["192.0.2.66", "192.0.2.67"], String::new());
    for round in 1..=16 {
        let [kills_controller, kills_speaker, changes_rules, resets] =
            [0.6, 0.3, 0.4, 0.2].map(|p| random.random_bool(p));
        controller.take_if(|_| kills_controller);
        speaker.take_if(|_| kills_speaker);

        let victims = Vec::from_iter((0..8).filter(|_| random.random()).map(|k| format!("10.0.{k}.0/24")));
        bench.cluster.attack("r0", &Vec::from_iter(victims.iter().map(String::as_str)));
        let blackholed = format!("10.0.{}.0/24", random.random_range(0..8));
        bench.cluster.world().orders = vec![
            serde_json::json!({"id": round, "kind": "blackhole", "prefix": blackholed, "by": "noc", "given_ms": round, "up_to": {}}),
        ];
        if changes_rules {
            lab.edit("rules.toml", hops[0], hops[1]);
            hops.reverse();
            controller.iter().for_each(|controller| signal(controller, Signal::SIGHUP));
        }
        if resets {
            lab.birdc("restart floodwatch");
        }
        match random.random_range(0..3) {
            0 if kills_controller => std::fs::remove_file(bench.path("state/state.jsonl")).unwrap(),
            1 if kills_controller => bench.write("state/state.jsonl", &backup),
            _ => backup = bench.read("state/state.jsonl"),
        }
        speaker.get_or_insert_with(|| lab.speaker());
        controller.get_or_insert_with(|| bench.controller("state"));

        let diverted =
            victims.into_iter().filter(|victim| *victim != blackholed).map(|victim| (victim, hops[0].into()));
        let wanted = BTreeSet::from_iter(diverted.chain([(blackholed.clone(), "192.0.2.99".into())]));
        bench.until(&format!("round {round} ends with {wanted:?}"), || {
            lab.next_hops() == wanted && bench.path("state/state.jsonl").exists()
        });
    }
}

#[test]
#[ignore = "needs exabgp and bird2"]
fn a_relay_that_is_ended_costs_no_route_and_strands_none() {
    let lab = Lab::new("");
    let (_bird, exabgp, controller) = (lab.bird(), lab.exabgp(), lab.bench.controller("state"));
    lab.bench.cluster.attack("r0", &[A, B]);
    lab.until_the_router_has(&[A, B]);
    lab.bench.until("both are saved", || lab.bench.read("state/routes.jsonl").contains(B));
    drop(controller);
    let relay = std::fs::read_to_string(format!("/proc/{0}/task/{0}/children", exabgp.0.id())).unwrap();
    nix::sys::signal::kill(nix::unistd::Pid::from_raw(relay.trim().parse().unwrap()), Signal::SIGTERM)
        .unwrap();
    lab.bench.cluster.attack("r0", &[A]);
    let _controller = lab.bench.controller("state");
    lab.bench.until("the other is withdrawn", || {
        let table = lab.table();
        assert!(table.contains(A));
        !table.contains(B)
    });
}
