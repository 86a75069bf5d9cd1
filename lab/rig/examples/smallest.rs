//! Prints the tables of docs/detection.md: how soon each flood is named, and the smallest that is.

use floodwatch_rig::prelude::Port::{Any, Is};
use floodwatch_rig::prelude::packet::{ACK, FIN, Fragment, GRE, ICMP, PSH, RST, SYN};
use floodwatch_rig::prelude::*;
use rayon::prelude::*;

const ROUTERS: usize = 16;
const ONSET_S: f64 = 120.0;
const PATIENCE_S: f64 = 10.0;
const RUNS: u64 = 15;
/// An Ethernet header and its checksum.
const FRAME_BYTES: f64 = 18.0;

/// Each kind of flood, with its packets in equal parts.
fn floods() -> [(&'static str, Vec<Shape>); 15] {
    let to_web = |flags, bytes| tcp(flags, Any, Is(443), [bytes; 2]);
    let fragment = |fragment| Shape { fragment, ..udp(Is(53), Is(80), [1500; 2]) };
    [
        ("SYN", vec![to_web(SYN, 46)]),
        ("SYN-ACK", vec![tcp(SYN | ACK, Is(443), Is(443), [46; 2])]),
        ("RST", vec![to_web(RST, 46)]),
        ("odd TCP flags", vec![to_web(FIN | PSH, 46)]),
        ("ACK", vec![to_web(ACK, 46)]),
        ("large TCP data, pushed", vec![to_web(ACK | PSH, 1382)]),
        ("NTP", vec![udp(Is(123), Is(80), [468; 2])]),
        ("DNS, in fragments", [Fragment::First, Fragment::Later, Fragment::Later].map(fragment).into()),
        ("reflection from another port", vec![udp(Is(427), Is(80), [282, 882])]),
        ("fragments", vec![fragment(Fragment::Later)]),
        ("UDP of one size, to any port", vec![udp(Any, Any, [1382; 2])]),
        ("UDP of one size, to one port", vec![udp(Any, Is(443), [1232; 2])]),
        ("ICMP", vec![bare(ICMP, [84; 2])]),
        ("GRE", vec![bare(GRE, [582; 2])]),
        ("UDP shaped like a game", vec![udp(Any, Is(27_015), [62, 182])]),
    ]
}

/// The median time until a reader has its name, if that is soon enough.
fn delay_s(shapes: &[Shape], pps: f64, sampling: u32) -> Option<f64> {
    let packets = Blend::new(4e9, shapes.iter().map(|&shape| (1.0, shape)).collect());
    let flood = flood(Vector::Udp, "10.1.2.3", pps).packets(packets).during(ONSET_S..ONSET_S + PATIENCE_S);
    // Each router has 30 calm samples a second, and sends each sample within 5 ms.
    let scene = Scene::new(ONSET_S + PATIENCE_S)
        .routers(ROUTERS)
        .carrier(|routers| {
            (routers.median_gbps, routers.flush_ms) = (0.21 * f64::from(sampling) / 1024.0, 5.0)
        })
        .sampling(0..ROUTERS, sampling)
        .layout(Layout::Single)
        .servers(1)
        .checked_every(2000)
        .with(flood);
    let run = |seed| {
        let outcome = scene.clone().seed(seed).run();
        outcome.attacks().first().map_or(f64::INFINITY, |attack| attack.shown.start - ONSET_S)
    };
    let mut delays: Vec<_> = (0..RUNS).into_par_iter().map(run).collect();
    delays.sort_by(f64::total_cmp);
    Some(delays[delays.len() / 2]).filter(|delay| delay.is_finite())
}

fn smallest_pps(shapes: &[Shape], sampling: u32) -> f64 {
    let (mut missed, mut caught) = (1e3_f64, 4e6_f64);
    while caught > 1.07 * missed {
        let pps = (missed * caught).sqrt();
        *if delay_s(shapes, pps, sampling).is_some() { &mut caught } else { &mut missed } = pps;
    }
    caught
}

fn main() {
    let rates = [1.0, 3.0, 10.0, 30.0, 100.0, 300.0, 1000.0];
    println!("| samples a second | {} |", rates.map(|rate| rate.to_string()).join(" | "));
    for (name, shapes) in floods() {
        let text = |rate| {
            delay_s(&shapes, rate * 32_768.0, 32_768).map_or("no".into(), |delay| format!("{delay:.2}"))
        };
        println!("| {name} | {} |", rates.map(text).join(" | "));
    }

    let samplings = [1024, 8192, 32_768];
    println!("\n| 1 in | {} |", samplings.map(|sampling| sampling.to_string()).join(" | "));
    for (name, shapes) in floods() {
        let bits = 8.0 * (f64::from(shapes[0].bytes[0] + shapes[0].bytes[1]) / 2.0 + FRAME_BYTES);
        let text = |sampling| {
            let pps = smallest_pps(&shapes, sampling);
            format!("{:.0}k, {:.0}", pps / 1e3, pps * bits / 1e6)
        };
        println!("| {name} | {} |", samplings.map(text).join(" | "));
    }
}
