//! A service that does not change stays normal, whenever its routers are heard.

use floodwatch_model::sample::{Delivery, Sample};

use crate::network::{ALWAYS, Network, Setup, WARM, layouts, stream};
use crate::packets::{GRE_HUB, Packet, SPRAY, SYN};

const HOST: &str = "10.1.2.3";

#[test]
fn routers_that_begin_to_export_late_raise_no_attack() {
    // At each phase of the folds.
    for late in 0..8 {
        let streams = [stream(GRE_HUB, HOST, 2e4, 0..2, ALWAYS), stream(GRE_HUB, HOST, 4e5, 2..8, ALWAYS)];
        let mut network = Network::new(Setup::default(), streams);
        network.silent = 2..8;
        network.run(50.0 + f64::from(late)).silent = 0..0;
        network.run(90.0).assert_calm();
    }
}

#[test]
fn an_outage_just_after_the_first_start_raises_no_attack() {
    for setup in layouts() {
        for from in [1.0, 6.0, 9.0, 14.0] {
            let mut network = Network::new(setup.clone(), [stream(GRE_HUB, HOST, 3e5, 0..8, ALWAYS)]);
            network.run(from).silent = 0..8;
            network.run(from + 20.0).silent = 0..0;
            network.run(70.0).assert_calm();
        }
    }
}

#[test]
fn exports_that_come_and_go_leave_a_normal_as_it_was() {
    let streams =
        [stream(GRE_HUB, HOST, 3e5, 0..8, ALWAYS), stream(GRE_HUB, HOST, 1.5e6, 0..8, 290.0..295.0)];
    let mut network = Network::new(Setup::default(), streams);
    for from in (26..266).step_by(20).map(f64::from) {
        network.run(from).silent = 0..8;
        network.run(from + 17.0).silent = 0..0;
    }
    network.run(302.0).assert_one(HOST, 290.0..291.0, 296.0..301.0);
}

#[test]
fn the_eldest_router_cannot_make_the_others_cold() {
    for is_by_cache in [false, true] {
        // It grows too slowly to be a flood, to a size that a cold tracker would name.
        let steps = (0..40).map(|step| stream(SYN, HOST, 1e3, 1..8, f64::from(step) * 1.5..f64::MAX));
        let forged = stream(SYN, HOST, 1e6, 0..1, 70.0..f64::MAX);
        let streams = steps.chain([stream(SYN, HOST, 5e3, 1..8, ALWAYS), forged]);
        let mut network = Network::new(Setup { weight: 128, ..Setup::default() }, streams);
        network.silent = 1..8;
        network.run(1.0).silent = 0..0;
        let now = network.run(70.03).now();
        let tracker = &mut network.region.trackers[0].1;
        if is_by_cache {
            // A router with a cache takes longer to be warm.
            tracker.on_delivery(0, &Delivery { from: now, to: now, samples: &[], is_slow: true });
            network.silent = 0..1;
        } else {
            tracker.make_cold(0);
        }
        network.run(75.0).assert_calm();
    }
}

#[test]
fn an_unconfirmed_flood_through_several_routers_is_not_learned() {
    let tunnels: Packet = |rng| Sample { destination_port: 51_820, ..SPRAY(rng) };
    let streams =
        [stream(tunnels, HOST, 3.6e4, 0..3, WARM..90.0), stream(tunnels, HOST, 6e4, 0..5, 90.0..120.0)];
    let mut network = Network::new(Setup { routers: 12, liars: 3, ..Setup::default() }, streams);
    network.run(140.0).assert_one(HOST, 90.0..96.0, 120.0..136.0);
}

#[test]
fn headers_that_could_not_be_read_were_no_lull() {
    for from in [0.0, WARM] {
        let streams =
            [stream(GRE_HUB, HOST, 1e5, 1..4, 0.0..from), stream(GRE_HUB, HOST, 1e5, 1..4, 150.0..f64::MAX)];
        let mut network = Network::new(Setup::default(), streams);
        network.run(from).silent = 1..4;
        let samples = [Sample { weight: 1024, length: 600, ..Sample::default() }; 3];
        for tenths in (10.0 * from) as u32..1500 {
            let (from, to) = (network.now(), network.run(f64::from(tenths + 1) / 10.0).now());
            let delivery = Delivery { from, to, samples: &samples, is_slow: false };
            (1..4).for_each(|router| network.region.on_delivery(0, router, &delivery));
        }
        network.silent = 0..0;
        network.run(180.0).assert_calm();
    }
}
