//! The controller, ExaBGP, and BIRD as the router, all on loopback. BIRD never touches the kernel's routes.

use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::net::UnixStream;

use crate::harness::{A, B, Bench, finish};
use crate::support::{FLOODWATCH, Process, private_address};

const V6: &str = "2001:db8:7::/48";

struct Lab {
    bench: Bench,
}

impl Lab {
    fn new(output_keys: &str) -> Self {
        let (bench, router) = (Bench::new(), private_address());
        let (ip, port) = (router.ip(), router.port());
        let socket = bench.path("relay.sock").display().to_string();
        let bird = format!(
            "router id 192.0.2.1;
            log stderr all;
            protocol device {{}}
            protocol bgp floodwatch {{
                local {ip} port {port} as 64500;
                neighbor 127.0.0.2 as 64500;
                strict bind; passive; error wait time 1, 1;
                ipv4 {{ import all; export none; }};
                ipv6 {{ import all; export none; }};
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
                family {{ ipv4 unicast; ipv6 unicast; }}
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
        let user = finish(&mut self.bench.command("id", "-un")).out;
        let mut command = self.bench.command("exabgp", "");
        command
            .arg(self.bench.path("exabgp.conf"))
            .env("exabgp_daemon_user", user.trim())
            .env("exabgp_api_cli", "false");
        self.bench.spawn("exabgp", &mut command)
    }

    fn table(&self) -> String {
        finish(&mut self.bench.command("birdc", "-s bird.sock show route all")).out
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
    let (bird, exabgp, controller) = (lab.bird(), lab.exabgp(), lab.bench.controller("state", "bgp"));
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
    let _controller = lab.bench.controller("state", "bgp");
    lab.until_the_router_has(&[B]);
}

#[test]
#[ignore = "needs exabgp and bird2"]
fn two_controllers_share_one_exabgp_for_a_blackhole() {
    let lab = Lab::new("blackhole = true");
    let [one, _two] = ["one", "two"].map(|name| lab.bench.controller(name, "bgp"));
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
    let _running = (lab.bird(), lab.exabgp(), lab.bench.controller("state", "bgp"));
    lab.bench.cluster.attack("r0", &[A]);
    lab.until_the_router_has(&[A]);
    let mut slow = BufReader::new(UnixStream::connect(lab.bench.path("relay.sock")).unwrap());
    let mut order = |verb, prefix| {
        writeln!(slow.get_mut(), "v1 7 {verb} route {prefix} next-hop 192.0.2.66").unwrap();
        assert_eq!(slow.by_ref().lines().next().unwrap().unwrap(), "done");
    };
    order("withdraw", A);
    assert!(lab.bench.read("exabgp.err").contains(&format!("kept {A}")));
    order("announce", B);
    lab.until_the_router_has(&[A, B]);
    order("withdraw", B);
    lab.bench.cluster.clear("r0");
    lab.until_the_router_has(&[]);
}
