//! Mines rules for captured floods, beside each of the tests' victims. Rules are mined from every other packet of a
//! capture, and judged on the rest.
//!
//! Each line of the input has a flood's name, and then its packets' IPv4 and transport headers in hex.
//!
//!     captures [RECENT_SAMPLES] [CALM_SAMPLES] < FILE

#[path = "../tests/mining/traffic.rs"]
mod traffic;

use std::time::{Duration, Instant};

use floodwatch_model::header::{Fragment, Header};
use floodwatch_model::sample::Sample;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::traffic::{Network, Source, VICTIMS, first_rules, from, ip, matched, one_of, tcp, udp, words};

const RUNS: u64 = 20;

fn header(hex: &str) -> Header {
    let mut bytes = hex::decode(hex).expect("a packet is in hex");
    bytes.resize(80, 0);
    let word = |at: usize| u16::from_be_bytes([bytes[at], bytes[at + 1]]);
    let (payload, length, is_later) = (usize::from(bytes[0] & 15) * 4, word(2), word(6) & 0x1fff != 0);
    let header = match bytes[9] {
        Sample::TCP if !is_later => tcp(word(payload), word(payload + 2), bytes[payload + 13] & 31, length),
        Sample::UDP if !is_later => udp(word(payload), word(payload + 2), length),
        protocol => ip(protocol, length),
    };
    let header = from(u32::from(word(12)) << 16 | u32::from(word(14)), header);
    let is_first = word(6) & 0x2000 != 0;
    Header { fragment: is_later.then_some(Fragment::Later).or(is_first.then_some(Fragment::First)), ..header }
}

fn main() {
    let count =
        |place, usual| std::env::args().nth(place).map_or(usual, |text| text.parse().expect("a number"));
    let (recent_samples, calm_samples) = (count(1, 400), count(2, 1_000));
    println!("flood victim mean_dropped least_dropped mean_harm most_harm most_ms last_rules");
    for line in std::io::stdin().lines().map_while(Result::ok).filter(|line| !line.starts_with('#')) {
        let (name, packets) = line.split_once(' ').expect("a line has a name and packets");
        let [shown, unseen] =
            [0, 1].map(|first| Vec::from_iter(packets.split(' ').skip(first).step_by(2).map(header)));
        let busy = VICTIMS.iter().map(|(whose, victim)| (*whose, Some(victim as Source)));
        for (whose, victim) in busy.chain([("idle", None)]) {
            let (mut dropped, mut harm, mut rules, mut longest) =
                (Vec::new(), Vec::new(), Vec::new(), Duration::ZERO);
            for (seed, network) in (0..RUNS).zip([Network::LARGE, Network::SMALL].into_iter().cycle()) {
                let (random, began) = (&mut SmallRng::seed_from_u64(seed), Instant::now());
                let network = Network { recent_samples, calm_samples, ..network };
                rules = first_rules(network, &|random| one_of(random, &shown), victim, random);
                longest = longest.max(began.elapsed());
                dropped.push(100.0 * matched(&rules, &|random| one_of(random, &unseen), random));
                harm.push(victim.map_or(0.0, |victim| 100.0 * matched(&rules, victim, random)));
            }
            let [mean_dropped, mean_harm] =
                [&dropped, &harm].map(|own| own.iter().sum::<f64>() / RUNS as f64);
            let (least, most) =
                (dropped.into_iter().fold(100.0, f64::min), harm.into_iter().fold(0.0, f64::max));
            let (ms, rules) = (longest.as_millis(), words(&rules).join("; "));
            println!("{name} {whose} {mean_dropped:.1} {least:.1} {mean_harm:.2} {most:.2} {ms} {rules}");
        }
    }
}
