//! Senders that cannot reach their judges, or have lost their normals, in a flood.

use floodwatch_model::attack::Vector;
use floodwatch_model::sample::Sample;

use crate::network::{ALWAYS, Network, Setup, WARM, layouts, net, stream};
use crate::packets::{GAME, NTP, Packet, SPRAY, SYN};

const HOST: &str = "10.1.2.3";
/// A service that only its normal tells from a flood.
const TUNNELS: Packet = |rng| Sample { destination_port: 51_820, ..SPRAY(rng) };

#[test]
fn a_flood_that_only_the_judges_sum_confirms_is_not_learned_while_they_are_cut_off() {
    for (senders, pps) in [(2, 7e5), (8, 1.6e6)] {
        for (cut, began) in [(35.0, WARM..33.0), (WARM - 1.0, 200.0..201.0)] {
            let setup = Setup { senders, weight: 4096, ..Setup::default() };
            let mut network = Network::new(setup, [stream(GAME, HOST, pps, 0..8, WARM..240.0)]);
            network.run(cut).region.is_cut_off = true;
            network.run(200.0).region.is_cut_off = false;
            network.run(260.0).assert_one(HOST, began, 241.0..256.0);
        }
    }
}

#[test]
fn a_flood_that_returns_in_a_cut_keeps_its_date_and_holds_calm_back() {
    for healed in [55.0, 140.0] {
        let flood = |when| stream(SYN, HOST, 2e6, 0..8, when);
        let mut network = Network::new(layouts()[0].clone(), [flood(WARM..33.0), flood(40.0..150.0)]);
        network.run(39.0).region.is_cut_off = true;
        let since = network.run(healed).region.trackers[0].1.suspects_since();
        assert!(since.is_some_and(|since| since.0.as_millis() < 40_100), "{since:?}");
        network.region.is_cut_off = false;
        let began = network.run(healed + 1.0).attacks[1].flood.since;
        assert!((39_950..=40_050).contains(&began.0), "{began:?}");
    }
}

#[test]
fn a_cold_collector_takes_no_service_of_another_kind_for_the_open_attack() {
    let streams = [stream(TUNNELS, HOST, 8e4, 0..8, ALWAYS), stream(SYN, HOST, 2e6, 0..8, WARM..60.0)];
    let mut network = Network::new(Setup::default(), streams);
    let flood = network.run(35.0).restart(false).run(130.0).assert_one(HOST, WARM..30.1, 62.0..63.0);
    assert_eq!(flood.vectors, [Vector::Syn]);
}

#[test]
fn a_cold_collector_holds_no_attack_against_its_warm_twin() {
    let streams = [stream(TUNNELS, HOST, 8e4, 0..8, ALWAYS), stream(SPRAY, HOST, 2e6, 0..8, WARM..60.0)];
    let mut network = Network::new(Setup { has_twin: true, ..Setup::default() }, streams);
    network.run(35.0).restart_one(0, false);
    network.run(130.0).assert_one(HOST, WARM..30.1, 62.0..63.0);
}

#[test]
fn nor_is_a_flood_learned_that_only_the_judges_sum_confirms_inside_a_carpet() {
    let streams =
        [stream(NTP, "10.1.2.0/24", 4e5, 0..3, WARM..100.0), stream(SYN, HOST, 6.4e4, 3..11, 33.0..130.0)];
    let setup = Setup { routers: 11, senders: 11, weight: 256, ..Setup::default() };
    let mut network = Network::new(setup, streams);
    network.run(125.0);
    let open: Vec<_> = network.region.open().filter_map(|flood| flood.victim).collect();
    assert_eq!(open, [net(HOST)]);
}

#[test]
fn nor_while_the_ledger_has_no_quorum() {
    for (senders, pps) in [(2, 7e5), (2, 6.2e5), (8, 1.6e6), (8, 7e5), (8, 6.2e5)] {
        for seed in 0..2 {
            let setup = Setup { senders, weight: 4096, seed, ..Setup::default() };
            let mut network = Network::new(setup, [stream(GAME, HOST, pps, 0..8, WARM..240.0)]);
            network.run(WARM - 1.0).region.lacks_quorum = true;
            network.run(200.0).region.lacks_quorum = false;
            network.run(260.0).assert_one(HOST, 200.0..205.0, 239.0..256.0);
        }
    }
}
