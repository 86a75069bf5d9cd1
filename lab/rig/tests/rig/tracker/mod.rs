//! What the tracker must make of floods on hosts, of services, and of its routers' faults.

mod baselines;
mod caches;
mod ends;
mod liars;
mod onsets;
mod revisions;
mod services;
mod sizes;

use std::ops::Range;

use floodwatch_rig::prelude::*;

const HOST: &str = "10.1.2.3";
const OTHER: &str = "10.1.9.9";

/// One collector and one server, since neither a twin nor the ledger is what is tested.
fn scene(until_s: f64) -> Scene {
    Scene::new(until_s).layout(Layout::Single).servers(1)
}

fn run(scene: Scene) -> Outcome {
    scene.run(Pipeline::Runs)
}

fn syn(pps: f64, seconds: Range<f64>) -> Traffic {
    flood(Vector::Syn, HOST, pps).during(seconds)
}

fn ntp(pps: f64, seconds: Range<f64>) -> Traffic {
    flood(Vector::Ntp, HOST, pps).packets(only(udp(Port::Is(123), Port::Is(80), [468; 2]))).during(seconds)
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
