//! The relay, with the test in ExaBGP's place.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;
use std::sync::mpsc;
use std::thread;

use crate::harness::{A, B, Bench};
use crate::support::{FLOODWATCH, PATIENCE, Process};

#[test]
fn a_missing_acknowledgement_leaves_no_route_up() {
    let bench = Bench::new();
    let output = "[output.bgp]\nkind = 'exabgp'\nsocket = 'relay.sock'\nnext_hop_v4 = '192.0.2.66'";
    bench.write("rules.toml", &format!("allow = ['{A}', '{B}']\nhold_s = 0.2\n{output}"));
    let mut command = bench.command(FLOODWATCH, "exabgp-relay relay.sock");
    let mut relay = Process::start(command.stdin(Stdio::piped()).stdout(Stdio::piped()));
    let (mut answers, lines) =
        (relay.0.stdin.take().unwrap(), BufReader::new(relay.0.stdout.take().unwrap()));
    let (heard, hearing) = mpsc::channel();
    thread::spawn(move || {
        for (line, number) in lines.lines().map_while(Result::ok).zip(1..) {
            _ = (number != 1).then(|| writeln!(answers, "done"));
            _ = heard.send(line);
        }
    });
    let until_told = |words: String| {
        let mut lines = std::iter::from_fn(|| hearing.recv_timeout(PATIENCE).ok()).take(100);
        assert!(lines.any(|line| line.starts_with(&words)), "it never said {words}");
    };
    let _controller = bench.controller("state");
    bench.cluster.attack("r0", &[A]);
    until_told(format!("announce route {A}"));
    bench.cluster.attack("r0", &[B]);
    until_told(format!("withdraw route {A}"));
    bench.cluster.clear("r0");
    until_told(format!("withdraw route {B}"));
}
