//! Which traffic is a flood by its shape, and what it is called.

mod disguises;
mod floods;
mod services;

use floodwatch_rig::prelude::Port::{Any, Is, Kept};
use floodwatch_rig::prelude::packet::{ACK, FIN, Fragment, GRE, ICMP, PSH, RST, SYN};
use floodwatch_rig::prelude::*;

const HOST: &str = "10.1.2.3";
const FORGED: f64 = 4e9;
const LAYOUTS: [Layout; 3] = [Layout::Single, Layout::Split, Layout::Lone];

/// One collector and one server, since neither a twin nor the ledger is what is tested.
fn scene(until_s: f64) -> Scene {
    Scene::new(until_s).layout(Layout::Single).servers(1).checked_every(199)
}

/// Packets from so many sources. Each shape comes with its packets a second.
fn traffic(to: &str, sources: f64, shapes: &[(f64, Shape)]) -> Traffic {
    let pps = shapes.iter().map(|(pps, _)| pps).sum();
    service(Role::Web, to, pps).packets(Blend::new(sources, shapes.to_vec()))
}

/// Cases that share a scene each have a block of their own.
fn host(case: usize) -> String {
    format!("10.{}.2.3", case + 1)
}

#[track_caller]
fn only_attack_on<'a>(outcome: &'a Outcome, victim: &str) -> &'a Attack {
    let own: Vec<_> = outcome.attacks().into_iter().filter(|it| it.victim == Some(net(victim))).collect();
    assert_eq!(own.len(), 1, "on {victim}: {outcome}");
    own[0]
}

fn to_web(flags: u8, bytes: [u16; 2]) -> Shape {
    tcp(flags, Any, Is(443), bytes)
}

fn syn() -> Shape {
    to_web(SYN, [46; 2])
}

fn ntp() -> Shape {
    udp(Is(123), Is(80), [468; 2])
}

fn game() -> Shape {
    udp(Any, Is(27_015), [62, 182])
}

fn fragment(fragment: Fragment, whole: Shape) -> Shape {
    Shape { fragment, ..whole }
}

/// Answers in three fragments each.
fn large_dns(pps: f64) -> Vec<(f64, Shape)> {
    let whole = udp(Is(53), Is(80), [1500; 2]);
    vec![(pps / 3.0, fragment(Fragment::First, whole)), (pps * 2.0 / 3.0, fragment(Fragment::Later, whole))]
}

fn web(pps: f64) -> Vec<(f64, Shape)> {
    vec![
        (0.08 * pps, to_web(SYN, [60; 2])),
        (0.02 * pps, to_web(RST, [46; 2])),
        (0.25 * pps, to_web(ACK | PSH, [132, 881])),
        (0.15 * pps, to_web(ACK, [46; 2])),
        (0.5 * pps, to_web(ACK, [52; 2])),
    ]
}

fn downloads(pps: f64) -> Vec<(f64, Shape)> {
    vec![
        (0.03 * pps, tcp(SYN | ACK, Is(443), Any, [60; 2])),
        (0.37 * pps, udp(Is(443), Any, [1278; 2])),
        (0.6 * pps, tcp(ACK, Is(443), Any, [1500; 2])),
    ]
}
