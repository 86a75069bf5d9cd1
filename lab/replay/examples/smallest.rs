//! Prints the tables of docs/detection.md: how soon each flood is named, and the smallest that is.

#![allow(dead_code, reason = "the tests' network has more than this needs")]

#[path = "../tests/traps/network.rs"]
mod network;
#[path = "../tests/traps/packets.rs"]
mod packets;

use network::{Network, Setup, stream};
use packets::{FLOODS, GAME, Packet};
use rand::SeedableRng;
use rayon::prelude::*;

const ROUTERS: usize = 16;
const ONSET_S: f64 = 120.0;
const PATIENCE_S: f64 = 10.0;
const RUNS: u64 = 15;
const NAMES: [&str; 15] = [
    "SYN",
    "SYN-ACK",
    "RST",
    "odd TCP flags",
    "ACK",
    "large TCP data, pushed",
    "NTP",
    "DNS, in fragments",
    "reflection from another port",
    "fragments",
    "UDP of one size, to any port",
    "UDP of one size, to one port",
    "ICMP",
    "GRE",
    "UDP shaped like a game",
];

/// The median time until it is named, if that is soon enough.
fn delay_s(packet: Packet, pps: f64, weight: u32) -> Option<f64> {
    let run = |seed| {
        let flood = stream(packet, "10.1.2.3", pps, 0..ROUTERS, ONSET_S..f64::MAX);
        let mut network = Network::new(Setup { routers: ROUTERS, weight, seed, ..Setup::default() }, [flood]);
        let steps = (0..=(PATIENCE_S * 10.0) as u32).map(|step| ONSET_S + f64::from(step) / 10.0);
        steps
            .into_iter()
            .find_map(|until| network.run(until).attacks.first().map(|attack| attack.began - ONSET_S))
    };
    let mut delays: Vec<_> =
        (0..RUNS).into_par_iter().map(|seed| run(seed).unwrap_or(f64::INFINITY)).collect();
    delays.sort_by(f64::total_cmp);
    Some(delays[delays.len() / 2]).filter(|delay| delay.is_finite())
}

fn main() {
    let floods = || NAMES.into_iter().zip(FLOODS.map(|flood| flood.0).into_iter().chain([GAME]));
    let rates = [1.0, 3.0, 10.0, 30.0, 100.0, 300.0, 1000.0];
    println!("| samples a second | {} |", rates.map(|rate| rate.to_string()).join(" | "));
    for (name, packet) in floods() {
        let text = |rate| {
            delay_s(packet, rate * 32_768.0, 32_768).map_or("no".into(), |delay| format!("{delay:.2}"))
        };
        println!("| {name} | {} |", rates.map(text).join(" | "));
    }

    let weights = [1024, 8192, 32_768];
    println!("\n| 1 in | {} |", weights.map(|weight| weight.to_string()).join(" | "));
    for (name, packet) in floods() {
        let bits = (0..100).map(|seed| 8.0 * f64::from(packet(&mut SeedableRng::seed_from_u64(seed)).length));
        let bits = bits.sum::<f64>() / 100.0;
        let text = |weight| {
            let (mut missed, mut caught) = (1e3f64, 4e6f64);
            while caught > 1.07 * missed {
                let pps = (missed * caught).sqrt();
                *if delay_s(packet, pps, weight).is_some() { &mut caught } else { &mut missed } = pps;
            }
            format!("{:.0}k, {:.0}", caught / 1e3, caught * bits / 1e6)
        };
        println!("| {name} | {} |", weights.map(text).join(" | "));
    }
}
