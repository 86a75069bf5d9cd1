//! A victim's usual traffic neither hides its flood nor changes its size.

use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Sample;

use crate::network::{ALWAYS, Network, Setup, Stream, WARM, layouts, net, stream};
use crate::packets::{NTP, Packet, SPRAY, SYN, WEB};

const HOST: &str = "10.1.2.3";

/// One router's moment of more usual traffic, or of samples that come bunched.
fn swell() -> Stream {
    stream(WEB, HOST, 2e7, 7..8, 32.0..32.1)
}

#[test]
fn a_flood_on_a_busy_host_keeps_its_size_and_its_entrances() {
    for setup in layouts() {
        let streams =
            [stream(WEB, HOST, 3e6, 0..8, ALWAYS), swell(), stream(NTP, HOST, 3e5, 1..5, WARM..70.0)];
        let mut network = Network::new(setup, streams);
        for second in 36..70 {
            let flood = network.run(second.into()).region.latest.clone().unwrap();
            assert!((2e5..4e5).contains(&(flood.rate.pps as f64)), "{second} s: {flood:?}");
            let mut loud: Vec<_> = flood.entrances.iter().take(4).map(|it| it.vantage).collect();
            loud.sort_unstable();
            assert_eq!(loud, [1, 2, 3, 4].map(VantageId), "{second} s");
        }
    }
}

#[test]
fn a_busy_hosts_attack_outlasts_the_silence_of_its_entrances() {
    let streams = [stream(WEB, HOST, 3e6, 0..8, ALWAYS), swell(), stream(NTP, HOST, 7.5e4, 1..4, WARM..90.0)];
    let mut network = Network::new(Setup::default(), streams);
    network.run(60.0).silent = 1..4;
    network.run(80.0).silent = 0..0;
    network.run(99.0).assert_one(HOST, WARM..31.0, 91.5..95.0);
}

#[test]
fn a_liar_sets_no_peak_on_a_busy_host_nor_as_its_flood_stops() {
    for setup in layouts() {
        for packet in [WEB, NTP] {
            let lie = Stream { weight: Some(100_000), ..stream(packet, HOST, 1e8, 0..1, 35.0..50.0) };
            let truth = [stream(WEB, HOST, 1.2e6, 0..8, ALWAYS), stream(NTP, HOST, 1.75e5, 1..8, WARM..45.0)];
            let mut network = Network::new(setup.clone(), truth.into_iter().chain([lie]));
            let flood = network.run(52.0).assert_one(HOST, WARM..31.0, 46.5..50.0);
            assert!((140_000..350_000).contains(&flood.rate.pps), "{setup:?}: {flood:?}");
        }
    }
}

#[test]
fn usual_traffic_of_one_size_or_port_through_many_routers_hides_no_flood_through_two() {
    const TUNNELS: Packet = |rng| Sample { source_port: 4500, destination_port: 51_820, ..SPRAY(rng) };
    let floods: [Packet; 2] = [
        |rng| Sample { length: 1000, ..SPRAY(rng) },
        |rng| Sample { source_port: 427, length: 300 + SPRAY(rng).source_port % 600, ..SPRAY(rng) },
    ];
    for (flood, (usual, pps)) in floods.into_iter().zip([(1.2e5, 3.6e5), (5e4, 7.5e5)]) {
        let streams =
            [stream(TUNNELS, HOST, usual, 0..48, ALWAYS), stream(flood, HOST, pps, 1..3, 45.0..70.0)];
        let mut network = Network::new(Setup { routers: 48, ..Setup::default() }, streams);
        network.run(80.0).assert_one(HOST, 45.0..46.0, 71.0..74.0);
    }
}

#[test]
fn a_carpet_takes_no_size_from_a_hosts_flood_that_came_before_it_or_comes_after() {
    let carpet = "10.1.2.0/24";
    let mut wrong = Vec::new();
    for setup in layouts() {
        for (packet, vector) in [(SYN, "syn"), (NTP, "ntp")] {
            for host_from in [WARM, 35.1, 35.4, 36.2] {
                let streams = [
                    stream(NTP, carpet, 4e5, 1..5, 32.0..35.0),
                    stream(packet, HOST, 3e6, 4..8, host_from..host_from + 4.0),
                ];
                let mut network = Network::new(setup.clone(), streams);
                let attacks = &network.run(50.0).attacks;
                let on = |victim| attacks.iter().find(|attack| attack.flood.victim == Some(net(victim)));
                let peaks = [carpet, HOST].map(|victim| on(victim).map_or(0, |attack| attack.flood.rate.pps));
                if !(300_000..640_000).contains(&peaks[0]) || peaks[1] < 2_000_000 {
                    wrong.push((setup.senders, vector, host_from, peaks));
                }
            }
        }
    }
    assert!(wrong.is_empty(), "{wrong:?}");
}
