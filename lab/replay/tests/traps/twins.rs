//! A collector that returns has old normals.

use std::time::Duration;

use crate::network::{ALWAYS, Network, Setup, Stream, WARM, net, stream};
use crate::packets::{GRE_HUB, Packet, SPRAY, SYN};

const HOST: &str = "10.1.2.3";
const BACK: f64 = 130.0;

/// The first tracker gets no samples for 100 s, and then may start again from what it had saved.
fn returning(setup: Setup, streams: impl IntoIterator<Item = Stream>, restarts: bool) -> Network {
    let mut network = Network::new(setup, streams);
    let saved = network.run(WARM).region.trackers[0].1.save();
    (network.deaf, network.region.has_twins) = (Some(0), network.setup.has_twin);
    let now = network.run(BACK).now();
    network.deaf = None;
    if restarts {
        network.restart_one(0, false);
        let tracker = &mut network.region.trackers[0].1;
        tracker.on_absence(Duration::from_secs_f64(BACK - WARM));
        tracker.restore(now, &saved).unwrap();
    }
    network
}

fn twins(senders: usize) -> Setup {
    Setup { senders, has_twin: true, ..Setup::default() }
}

/// It has 40 kpps, and gains `step` in each second until then.
fn growing(packet: Packet, to: &str, step: f64, until: u32) -> Vec<Stream> {
    let steps = (30..until).map(|second| stream(packet, to, step, 0..8, f64::from(second)..f64::MAX));
    steps.chain([stream(packet, to, 4e4, 0..8, ALWAYS)]).collect()
}

#[test]
fn a_twin_that_returns_names_no_service_that_grew_meanwhile() {
    // The second is under three times its old normal at the return, and over that soon afterwards.
    for (packet, to, step, until) in [(GRE_HUB, HOST, 1600.0, 130), (SPRAY, "10.1.2.0/24", 700.0, 200)] {
        for (senders, restarts) in [(1, true), (1, false), (2, true)] {
            returning(twins(senders), growing(packet, to, step, until), restarts).run(220.0).assert_calm();
        }
    }
}

#[test]
fn with_no_twin_it_names_a_small_flood_that_began_meanwhile() {
    for restarts in [true, false] {
        let mut network =
            returning(Setup::default(), [stream(SPRAY, HOST, 1e5, 0..8, 90.0..170.0)], restarts);
        network.run(180.0).assert_one(HOST, BACK..131.0, 171.0..177.0);
    }
}

#[test]
fn it_can_carry_on_an_attack_that_its_twin_began_before_or_after_its_return() {
    for start in [120.0, 133.0] {
        let streams = [stream(SPRAY, HOST, 3e4, 0..8, ALWAYS), stream(SPRAY, HOST, 2e5, 0..8, start..170.0)];
        let mut network = returning(twins(1), streams, true);
        network.run(136.0).restart_one(1, false);
        (network.deaf, network.region.has_twins) = (Some(1), false);
        network.run(200.0).assert_one(HOST, start..start + 1.0, 171.0..177.0);
    }
}

#[test]
fn a_small_flood_is_named_if_the_twin_dies_before_it_can() {
    for start in [BACK, 134.0] {
        let mut network = returning(twins(1), [stream(SPRAY, HOST, 8e4, 0..8, start..170.0)], true);
        network.run(start).deaf = Some(1);
        // The judges have yet to notice.
        network.run(135.0).region.has_twins = false;
        network.run(180.0).assert_one(HOST, BACK..137.0, 171.0..177.0);
    }
}

#[test]
fn routers_that_were_in_maintenance_make_neither_twin_wait_for_the_other() {
    let mut network = Network::new(twins(1), [stream(SPRAY, HOST, 8e4, 0..8, 83.0..100.0)]);
    network.region.has_twins = true;
    network.run(40.0).take_out(0..8).run(80.0).take_out(0..0);
    network.run(110.0).assert_one(HOST, 83.0..84.0, 101.0..107.0);
}

#[test]
fn it_leaves_no_unconfirmed_flood_to_its_twin() {
    let streams =
        [stream(SPRAY, HOST, 4e4, 1..2, 100.0..190.0), stream(SPRAY, HOST, 4e4, 2..3, 170.0..190.0)];
    let mut network = returning(twins(1), streams, true);
    network.run(160.0).deaf = Some(1);
    network.run(210.0).assert_one(HOST, 170.0..172.0, 190.0..206.0);
}

#[test]
fn its_twin_may_die_as_soon_as_it_is_back() {
    let streams =
        [stream(SYN, "10.9.9.9", 1e6, 0..8, 132.0..160.0), stream(SPRAY, HOST, 1e5, 0..8, 134.0..160.0)];
    let mut network = returning(twins(1), streams, true);
    network.run(132.0);
    (network.deaf, network.region.has_twins) = (Some(1), false);
    assert_eq!(network.run(135.0).victims(), ["10.9.9.9", HOST].map(net));
    assert!(network.attacks[0].began < 132.15, "{:?}", network.attacks);
}
