//! A collector that is paused reads each router's backlog in turn, and so not in the order of time.

use crate::network::{ALWAYS, Network, Setup, WARM, layouts, stream};
use crate::packets::{FLOODS, NTP, WEB};

const HOST: &str = "10.1.2.3";

#[test]
fn a_backlog_leaves_a_floods_peak_as_it_was() {
    for (setup, pause_s) in
        layouts().into_iter().flat_map(|it| [0.3, 1.0, 3.0].map(|pause| (it.clone(), pause)))
    {
        for from_s in [WARM - 0.1, 33.0] {
            let mut network = Network::new(setup.clone(), [stream(NTP, HOST, 8e5, 0..8, WARM..40.0)]);
            network.run(from_s).fall_behind(from_s + pause_s).run(44.0);
            let flood = network.assert_one(HOST, WARM..33.1, 42.0..43.0);
            assert!((6e5..1.1e6).contains(&(flood.rate.pps as f64)), "{pause_s} s from {from_s}: {flood:?}");
        }
    }
}

#[test]
fn a_backlog_makes_no_flood_of_standing_traffic() {
    for (packet, pause_s) in
        FLOODS.map(|it| it.0).into_iter().chain([WEB]).zip([0.3, 1.0, 3.0].into_iter().cycle())
    {
        for pps in [2e4, 1e5] {
            let calm = || Network::new(Setup::default(), [stream(packet, HOST, pps, 0..8, ALWAYS)]);
            let named = calm().run(50.0).attacks.len();
            let mut network = calm();
            network.run(40.0).fall_behind(40.0 + pause_s).run(50.0);
            assert_eq!(network.attacks.len(), named, "{pps} for {pause_s} s: {:?}", network.attacks);
        }
    }
}

#[test]
fn a_backlog_does_not_raise_the_peak_of_a_flood_whose_routers_are_over_their_share_of_memory() {
    for (pps, pause_s) in [8e7, 1.6e8].into_iter().flat_map(|it| [(it, 0.5), (it, 1.0), (it, 2.0)]) {
        let mut network = Network::new(Setup::default(), [stream(NTP, HOST, pps, 0..8, WARM..37.0)]);
        network.run(33.0).fall_behind(33.0 + pause_s).run(41.0);
        let peak = network.assert_one(HOST, WARM..33.1, 39.0..41.0).rate.pps as f64 / pps;
        assert!((0.85..1.15).contains(&peak), "{pps} with a pause of {pause_s} s: {peak}");
    }
}
