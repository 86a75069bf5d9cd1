//! What the tracker must make of floods on hosts, of services, and of its routers' faults.

mod adoption;
mod baselines;
mod caches;
mod cells;
mod changing;
mod cold_owners;
mod cold_starts;
mod cuts;
mod edits;
mod ends;
mod expected;
mod failovers;
mod guards;
mod heavy_loss;
mod liars;
mod limits;
mod maintenance;
mod moves;
mod onsets;
mod outages;
mod pauses;
mod poison;
mod ramps;
mod rates;
mod restarts;
mod revisions;
mod services;
mod silence;
mod sizes;
mod sweeps;
mod thin;
mod unreadable;
mod usual_mix;

use std::ops::Range;

use floodwatch_rig::Machines;
use floodwatch_rig::prelude::*;

const HOST: &str = "10.1.2.3";
const OTHER: &str = "10.1.9.9";

/// One collector and one server, since neither a twin nor the ledger is what is tested.
fn scene(until_s: f64) -> Scene {
    Scene::new(until_s).layout(Layout::Single).servers(1)
}

/// The same cell behind one collector, spread over two, and as lone vantages.
fn in_each_layout() -> [impl Fn(f64) -> Scene; 3] {
    [Layout::Single, Layout::Split, Layout::Lone]
        .map(|layout| move |until_s| scene(until_s).layout(layout).checked_every(199))
}

fn layouts(until_s: f64) -> [Scene; 3] {
    in_each_layout().map(|scene| scene(until_s))
}

/// Whatever the layout.
const ALL_SENDERS: Machines = Collectors(0..usize::MAX);

/// Few samples, so that many minutes are cheap.
fn long_scene(until_s: f64) -> Scene {
    scene(until_s).routers(4).sampling(0..4, 4096).checked_every(200)
}

/// The same behind one collector, and as lone vantages.
fn long_layouts(until_s: f64) -> [Scene; 2] {
    [Layout::Single, Layout::Lone].map(|layout| long_scene(until_s).layout(layout))
}

fn run(scene: Scene) -> Outcome {
    scene.run()
}

fn syn(pps: f64, seconds: Range<f64>) -> Traffic {
    flood(Vector::Syn, HOST, pps).during(seconds)
}

fn ntp(pps: f64, seconds: Range<f64>) -> Traffic {
    flood(Vector::Ntp, HOST, pps).packets(only(udp(Port::Is(123), Port::Is(80), [468; 2]))).during(seconds)
}

fn icmp(pps: f64, seconds: Range<f64>) -> Traffic {
    flood(Vector::Icmp, HOST, pps).packets(only(bare(packet::ICMP, [84; 2]))).during(seconds)
}

/// UDP of one size, to scattered ports. With no baseline it is named only above the ceiling.
fn spray(victim: &str, pps: f64, seconds: Range<f64>) -> Traffic {
    flood(Vector::Udp, victim, pps).packets(only(udp(EPHEMERAL, Port::Any, [1382; 2]))).during(seconds)
}

/// UDP of varied sizes, to scattered ports.
fn scatter(victim: &str, pps: f64, seconds: Range<f64>) -> Traffic {
    flood(Vector::Udp, victim, pps).packets(only(udp(Port::Any, Port::Any, [300, 1300]))).during(seconds)
}

fn reflection(port: u16, pps: f64, seconds: Range<f64>) -> Traffic {
    flood(Vector::Udp, HOST, pps).packets(only(udp(Port::Is(port), Port::Any, [700, 760]))).during(seconds)
}

/// One answer in 25 is large.
fn resolver(pps: f64) -> Traffic {
    let answer = |bytes| udp(Port::Is(53), Port::Any, bytes);
    service(Role::Web, HOST, pps)
        .packets(Blend::new(1e5, vec![(24.0, answer([90, 340])), (1.0, answer([1400; 2]))]))
}

/// So many callers each keep a port of a media server.
fn calls(pps: f64, callers: u32) -> Traffic {
    service(Role::Game, HOST, pps).packets(only(udp(EPHEMERAL, EPHEMERAL, [300, 1300]))).sources(callers)
}

fn downloads(gbps: f64, seconds: Range<f64>) -> Traffic {
    let segments = only(tcp(packet::ACK, Port::Is(443), Port::Any, [1500; 2]));
    service(Role::Web, HOST, gbps * 1e9 / 8.0 / 1518.0).packets(segments).during(seconds)
}

/// What clients send to a web server. One packet in twelve is a SYN.
fn web(host: &str, pps: f64) -> Traffic {
    let packet = |flags, bytes| tcp(flags, Port::Any, Port::Is(443), bytes);
    let shapes = vec![
        (8.0, packet(packet::SYN, [60; 2])),
        (2.0, packet(packet::RST, [40; 2])),
        (25.0, packet(packet::ACK | packet::PSH, [130, 880])),
        (15.0, packet(packet::ACK, [40; 2])),
        (50.0, packet(packet::ACK, [52; 2])),
    ];
    service(Role::Web, host, pps).packets(Blend::new(1e5, shapes))
}

/// Only the ceiling makes this a flood.
fn game(host: &str, pps: f64) -> Traffic {
    service(Role::Game, host, pps).packets(only(udp(EPHEMERAL, Port::Is(27_015), [62, 182])))
}

/// Packets of one shape, from many sources.
fn only(shape: Shape) -> Blend {
    Blend::new(1e5, vec![(1.0, shape)])
}

/// A standing service that has a hostile shape.
fn gre_hub(host: &str, pps: f64) -> Traffic {
    service(Role::Tunnel, host, pps).packets(only(bare(packet::GRE, [600; 2]))).sources(200)
}

fn limited(prefix: &str, limits: Limits) -> Listing {
    Listing { limits, ..listing(prefix) }
}

#[track_caller]
fn assert_peak(attack: &Attack, pps: f64, error: f64) {
    assert!((attack.peak.pps as f64 / pps - 1.0).abs() <= error, "{attack}, and not {pps}");
}

#[track_caller]
fn assert_dated(attack: &Attack, seconds: Range<f64>, error_s: f64) {
    let errors = [attack.dated.start - seconds.start, attack.dated.end - seconds.end];
    assert!(errors.iter().all(|error| error.abs() <= error_s), "{attack}, and not {seconds:?}");
}
