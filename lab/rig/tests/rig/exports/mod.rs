//! Floods through routers whose exports are cached, late, lumpy or lost.

mod caches;
mod delays;
mod known_bugs;
mod losses;
mod overflows;

use std::ops::Range;

use floodwatch_rig::prelude::*;

const HOST: &str = "10.1.2.3";

/// One collector and one server, since neither a twin nor the ledger is what is tested.
fn scene(until_s: f64) -> Scene {
    Scene::new(until_s).layout(Layout::Single).servers(1).checked_every(199)
}

/// Each source is one flow, which lasts as long as the flood.
fn long_flows(sources: u32, pps: f64, seconds: Range<f64>) -> Traffic {
    let answers = Blend::new(sources.into(), vec![(1.0, udp(Port::Is(123), Port::Is(80), [468; 2]))]);
    flood(Vector::Ntp, HOST, pps).packets(answers).during(seconds)
}

/// Each packet is a flow of its own.
fn forged(pps: f64, seconds: Range<f64>) -> Traffic {
    flood(Vector::Syn, HOST, pps).sources(u32::MAX).during(seconds)
}

#[track_caller]
fn assert_true_to(attack: &Attack, pps: f64, seconds: Range<f64>) {
    let is_dated =
        (attack.dated.start - seconds.start).abs() <= 1.0 && (attack.dated.end - seconds.end).abs() <= 1.0;
    let is_sized = (0.8..1.25).contains(&(attack.peak.pps as f64 / pps));
    assert!(is_dated && is_sized, "{attack}, and not {pps} pps during {seconds:?}");
}
