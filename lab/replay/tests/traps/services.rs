//! What is only new.

use floodwatch_model::claim::{
    Claim, Class, Group, MAX_PAGE, Part, RosterTag, Row, Shape, Size, Table, Writer,
};
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Sample;
use floodwatch_model::time::{Now, UnixMs};

use crate::network::{ALWAYS, Network, Setup, Stream, WARM, layouts, net, stream};
use crate::packets::{ACK, DOWNLOADS, GAME, GRE_HUB, Packet, SCAN, SERVICES, SYN, WEB};

const HOST: &str = "10.1.2.3";

#[test]
fn a_service_that_starts_is_neither_an_attack_nor_unconfirmed() {
    for setup in layouts() {
        for (place, packet) in SERVICES.into_iter().enumerate() {
            let mut network = Network::new(setup.clone(), [stream(packet, HOST, 2e5, 0..8, WARM..50.0)]);
            network.run(55.0).assert_calm();
            assert_eq!(network.unconfirmed, [], "service {place}, {setup:?}");
        }
    }
}

#[test]
fn a_service_that_fails_over_is_no_attack() {
    for packet in SERVICES {
        let streams =
            [stream(packet, HOST, 2e5, 1..2, 0.0..40.0), stream(packet, HOST, 2e5, 2..8, 40.0..60.0)];
        Network::new(Setup::default(), streams).run(55.0).assert_calm();
    }
}

#[test]
fn a_standing_service_of_any_shape_is_normal_from_a_cold_start() {
    for setup in layouts() {
        let streams =
            [stream(GRE_HUB, HOST, 1e6, 0..8, ALWAYS), stream(WEB, "10.1.9.0/24", 2e6, 0..8, ALWAYS)];
        Network::new(setup, streams).run(60.0).assert_calm();
    }
}

#[test]
fn a_scan_does_not_borrow_the_sources_of_calm_traffic() {
    let streams =
        [stream(SYN, "10.1.0.0/16", 3e4, 0..8, ALWAYS), stream(SCAN, "10.1.0.0/16", 2e5, 0..8, WARM..60.0)];
    Network::new(Setup { liars: 0, ..Setup::default() }, streams).run(60.0).assert_calm();
}

#[test]
fn clients_that_reconnect_at_once_may_send_only_syns_for_a_round_trip() {
    let streams = [stream(WEB, HOST, 3e4, 0..8, ALWAYS), stream(SYN, HOST, 5e4, 0..8, WARM..30.12)];
    Network::new(Setup { weight: 64, ..Setup::default() }, streams).run(35.0).assert_calm();
}

#[test]
fn the_luckiest_of_many_lone_vantages_do_not_add_up_to_a_rise() {
    // One router in ten thousand windows has such luck. Four of 400 can have it at once, but not sixteen.
    for (speakers, is_attack) in [(4, false), (16, true)] {
        let mut network = Network::new(Setup { routers: 400, senders: 400, ..Setup::default() }, []);
        let now = Now { wall: UnixMs(10_000), mono: network.run(0.1).now() };
        for vantage in (0..speakers).map(VantageId) {
            let (sources, first_ms) = ((0..9).map(|at| at + 9 * vantage.0 as u16).collect(), 9000);
            let row =
                Row { vantage, samples: 9, normal: 1.5, packets: 1e6, first_ms, sources, ..Row::default() };
            let tables = vec![Table {
                shape: Shape::Only(Class::Gre),
                window: 3,
                rows: vec![row],
                normal: 0.0,
                explained: 0.0,
            }];
            let (size, entrances) = (Size::default(), vec![(vantage, Size { pps: 1e5, bps: 1e8 })]);
            let part = Part {
                group: Group::Cell,
                finding: None,
                tables,
                size,
                routers: 1,
                entrances,
                is_slow: false,
            };
            let mut page = [0; MAX_PAGE];
            let mut writer = Writer::new(&mut page, RosterTag::of([vantage]), &[]).unwrap();
            assert!(writer.push(&Claim {
                key: net(HOST),
                calm_ms: 0,
                flooded_ms: None,
                carpets: Vec::new(),
                is_cold: false,
                parts: vec![part]
            }));
            let length = writer.written();
            network
                .region
                .judge
                .on_page(now, vantage.0.into(), &[vantage], now.wall, &page[..length])
                .unwrap();
        }
        assert_eq!(network.run(0.5).attacks.len(), usize::from(is_attack));
    }
}

#[test]
fn a_few_coarse_samples_do_not_lift_a_service_over_the_ceiling() {
    let coarse = Stream { weight: Some(1 << 18), ..stream(GAME, HOST, 1.2e5, 1..8, WARM..90.0) };
    let streams = [coarse, stream(GAME, HOST, 1.2e5, 0..1, WARM..90.0)];
    Network::new(Setup { liars: 0, ..Setup::default() }, streams).run(90.0).assert_calm();
}

#[test]
fn a_standing_service_does_not_rise_when_its_router_drowns() {
    let drowned = Stream { weight: Some(1 << 17), ..stream(GRE_HUB, HOST, 1e5, 0..1, 60.0..70.0) };
    for seed in 0..20 {
        let setup = Setup { routers: 1, liars: 0, seed, ..Setup::default() };
        Network::new(setup, [stream(GRE_HUB, HOST, 1e5, 0..1, 0.0..60.0), drowned.clone()])
            .run(70.0)
            .assert_calm();
    }
}

#[test]
fn a_speed_test_is_acknowledgements_and_uploads_with_hardly_a_request() {
    let upload: Packet = |rng| Sample { length: 1518, ..ACK(rng) };
    let streams = [ACK, upload].map(|packet| stream(packet, HOST, 8e5, 0..8, WARM..40.0));
    Network::new(Setup::default(), streams).run(40.0).assert_calm();
}

#[test]
fn calm_traffic_costs_no_pages() {
    let streams = SERVICES
        .into_iter()
        .zip(0..)
        .map(|(packet, at)| stream(packet, &format!("10.1.{at}.1"), 1e5, 0..8, ALWAYS));
    assert_eq!(Network::new(Setup::default(), streams).run(60.0).region.traffic.pages, 0);
}

#[test]
fn a_networks_own_large_answers_are_normal_from_a_cold_start() {
    let answer: Packet = |rng| Sample { source_port: 53, length: 1300, ..GAME(rng) };
    for setup in layouts() {
        let calm = |packet, pps| stream(packet, "10.1.0.0/16", pps, 0..8, ALWAYS);
        let flood = stream(answer, "10.1.0.0/16", 2e6, 0..8, WARM..33.0);
        let mut network = Network::new(setup, [calm(DOWNLOADS, 1e6), calm(answer, 1.5e5), flood]);
        network.run(38.0).assert_one("10.1.0.0/16", WARM..30.6, 35.0..36.0);
    }
}

#[test]
fn a_host_that_already_serves_may_surge_to_twice_the_ceiling() {
    for (usual, pps, is_attack) in [(0.0, 7e5, true), (2e4, 7e5, false), (2e4, 1.5e6, true)] {
        let streams = [stream(GAME, HOST, usual, 0..8, ALWAYS), stream(GAME, HOST, pps, 0..8, WARM..45.0)];
        let mut network = Network::new(Setup::default(), streams);
        assert_eq!(network.run(45.0).attacks.len(), usize::from(is_attack), "{usual} and {pps}");
    }
}

#[test]
fn a_few_coarse_samples_do_not_excuse_one_source_from_being_many() {
    let test: Packet =
        |rng| Sample { source: Sample::ipv4(1), source_port: 11_211, length: 1500, ..GAME(rng) };
    for seed in 0..10 {
        let setup = Setup { routers: 1, liars: 0, weight: 65_536, seed, ..Setup::default() };
        Network::new(setup, [stream(test, HOST, 1.5e5, 0..1, 60.0..90.0)]).run(90.0).assert_calm();
    }
}

#[test]
fn a_scan_through_one_router_does_not_borrow_the_sources_of_the_others() {
    let block = "10.1.0.0/16";
    let streams = [stream(SYN, block, 3e4, 0..32, ALWAYS), stream(SCAN, block, 6e5, 0..1, 60.0..90.0)];
    for seed in 0..4 {
        let setup = Setup { routers: 32, liars: 0, weight: 8192, seed, ..Setup::default() };
        Network::new(setup, streams.clone()).run(90.0).assert_calm();
    }
}
