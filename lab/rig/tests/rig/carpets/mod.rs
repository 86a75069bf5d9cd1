//! The tracker's names: each is as narrow as its flood, whatever else goes on around it.
//!
//! `CARPET_SEEDS=100` searches a hundred times as long.

mod by_products;
mod campaigns;
mod company;
mod ends;
mod liars;
mod names;
mod parts;
mod random;
mod ranges;
mod revisions;
mod unnamed;

use std::ops::Range;

use floodwatch_rig::prelude::*;
use ipnet::IpNet;

/// So many seeds, or a multiple in a longer search.
fn seeds(count: u64) -> std::ops::RangeInclusive<u64> {
    1..=count * std::env::var("CARPET_SEEDS").map_or(1, |times| times.parse().unwrap())
}

fn scene(until_s: f64) -> Scene {
    Scene::new(until_s).layout(Layout::Single).servers(1).checked_every(50)
}

/// A scene for each seed.
fn scenes(until_s: f64) -> impl Iterator<Item = Scene> {
    seeds(1).map(move |seed| scene(until_s).seed(seed))
}

const LAYOUTS: [Layout; 3] = [Layout::Single, Layout::Split, Layout::Lone];

/// The same cell behind one collector, spread over two, and as lone vantages.
fn layouts(until_s: f64) -> impl Iterator<Item = Scene> {
    scenes(until_s).flat_map(|scene| LAYOUTS.map(|layout| scene.clone().layout(layout)))
}

/// Each lies in a /16 of its own.
fn prefixes(count: u8, tail: &str) -> Vec<String> {
    (1..=count).map(|block| format!("10.{}.{tail}", 2 * block)).collect()
}

fn run(scene: &Scene, traffic: impl IntoIterator<Item = Traffic>) -> Outcome {
    scene.clone().with_all(traffic).run()
}

fn syn(victim: &str, pps: f64) -> Traffic {
    flood(Vector::Syn, victim, pps).during(WARM..40.0)
}

fn ntp(victim: &str, pps: f64) -> Traffic {
    flood(Vector::Ntp, victim, pps)
        .packets(only(udp(Port::Is(123), Port::Is(80), [468; 2])))
        .during(WARM..40.0)
}

fn acks(victim: &str, pps: f64) -> Traffic {
    let packets = only(tcp(packet::ACK, Port::Any, Port::Is(443), [40; 2]));
    flood(Vector::Ack, victim, pps).packets(packets).during(WARM..40.0)
}

/// UDP of one size to any port.
fn spray(victim: &str, pps: f64) -> Traffic {
    flood(Vector::Udp, victim, pps).packets(only(udp(Port::Any, Port::Any, [1382; 2]))).during(WARM..40.0)
}

/// A standing service of the same shape.
fn sprayed(host: &str, pps: f64) -> Traffic {
    service(Role::Conference, host, pps).packets(only(udp(Port::Any, Port::Any, [1382; 2])))
}

fn only(shape: Shape) -> Blend {
    Blend::new(1e5, vec![(1.0, shape)])
}

/// How much of `prefix` lies in attacks that are shown as open at that time.
fn covered(outcome: &Outcome, prefix: IpNet, at_s: f64) -> f64 {
    let open = outcome.attacks().into_iter().filter(|attack| attack.shown.contains(&at_s));
    let victims = IpNet::aggregate(&open.filter_map(|attack| attack.victim).collect());
    let share = |victim: &IpNet| match victim.contains(&prefix) {
        true => 1.0,
        false if prefix.contains(victim) => 0.5f64.powi((victim.prefix_len() - prefix.prefix_len()).into()),
        false => 0.0,
    };
    victims.iter().map(share).sum()
}

/// The first tenth of a second in which some of `prefix` is under no name.
fn first_gap(outcome: &Outcome, prefix: IpNet, seconds: Range<u32>) -> Option<f64> {
    let mut times = (10 * seconds.start..10 * seconds.end).map(|tenths| f64::from(tenths) / 10.0);
    times.find(|&at_s| covered(outcome, prefix, at_s) < 1.0)
}

#[track_caller]
fn assert_covered(outcome: &Outcome, prefix: &str, seconds: Range<u32>) {
    assert_eq!(first_gap(outcome, net(prefix), seconds), None, "{prefix} has no name\n{outcome}");
}

#[track_caller]
fn attack_on<'a>(outcome: &'a Outcome, victim: &str) -> &'a Attack {
    let attack = outcome.attacks().into_iter().find(|attack| attack.victim == Some(net(victim)));
    attack.unwrap_or_else(|| panic!("{victim} is no victim\n{outcome}"))
}

/// The victims of the attacks that are still open at the end.
fn still_open(outcome: &Outcome) -> Vec<IpNet> {
    let open = outcome.attacks().into_iter().filter(|attack| attack.shown.end.is_infinite());
    let mut victims: Vec<_> = open.filter_map(|attack| attack.victim).collect();
    victims.sort();
    victims
}
