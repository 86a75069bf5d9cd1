//! A service that pauses for longer than the mean remembers.

use floodwatch_model::sample::Sample;

use crate::network::{ALWAYS, Network, Setup, stream};
use crate::packets::{GAME, GRE_HUB, Packet, SYN, WEB};

const HOST: &str = "10.1.2.3";
const VIDEO: Packet = |rng| Sample { length: 1378, ..GAME(rng) };
const PAUSE_S: f64 = 330.0;
const RETURN_S: f64 = 2100.0;

fn pausing(setup: Setup, packet: Packet, pps_on_return: f64) -> Network {
    let routers = 0..setup.routers;
    let streams = [
        stream(packet, HOST, 1e5, routers.clone(), 0.0..PAUSE_S),
        stream(packet, HOST, pps_on_return, routers, RETURN_S..RETURN_S + 30.0),
    ];
    Network::new(setup, streams)
}

#[test]
fn a_service_that_returns_is_no_attack() {
    for (packet, senders) in [(GRE_HUB, 1), (VIDEO, 1), (GRE_HUB, 2), (WEB, 1)] {
        pausing(Setup { senders, ..Setup::default() }, packet, 1e5).run(RETURN_S + 30.0).assert_calm();
    }
}

#[test]
fn its_length_is_remembered_beside_other_traffic_of_its_class() {
    let mut network = pausing(Setup::default(), VIDEO, 1e5);
    network.streams.push(stream(GAME, HOST, 2e4, 0..8, ALWAYS));
    network.run(RETURN_S + 30.0).assert_calm();
}

#[test]
fn it_is_remembered_across_a_restart() {
    for packet in [GRE_HUB, VIDEO] {
        let mut network = pausing(Setup::default(), packet, 1e5);
        network.run(RETURN_S - 60.0).restart(true).run(RETURN_S + 30.0).assert_calm();
    }
}

#[test]
fn three_times_as_much_is_a_flood_of_its_whole_size() {
    let mut network = pausing(Setup::default(), GRE_HUB, 3e5);
    network.run(RETURN_S + 35.0);
    let flood = network.assert_one(HOST, RETURN_S..RETURN_S + 1.0, RETURN_S + 32.0..RETURN_S + 35.0);
    assert!(flood.rate.pps >= 300_000, "{flood:?}");
}

#[test]
fn a_paused_services_handshakes_excuse_no_syn_flood() {
    let streams =
        [stream(WEB, HOST, 1e6, 0..8, 0.0..PAUSE_S), stream(SYN, HOST, 5e4, 0..8, RETURN_S..RETURN_S + 5.0)];
    let mut network = Network::new(Setup::default(), streams);
    network.run(RETURN_S + 10.0).assert_one(HOST, RETURN_S..RETURN_S + 1.5, RETURN_S + 6.5..RETURN_S + 10.0);
}
