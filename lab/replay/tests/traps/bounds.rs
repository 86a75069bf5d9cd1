//! Twice as many keys as a tracker has room for, from liars and from honest routers.

use floodwatch_model::claim::Class;
use floodwatch_model::groups::Listing;
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Sample;
use rand::SeedableRng;

use crate::carpets::{covered, times};
use crate::network::{ALWAYS, Cache, Network, Setup, Stream, WARM, layouts, net, stream};
use crate::packets::{ACK, FLOODS, GAME, GRE_HUB, ICMP, NTP, Packet, SPRAY, SYN};

const HOST: &str = "10.1.2.3";
const OTHER: &str = "10.1.3.4";
const HEAVY: u32 = 1 << 17;

/// Three of twelve routers may lie. Two others are the hosts' guard.
fn guarded() -> Setup {
    let guards = vec![vec![VantageId(10), VantageId(11)]];
    let listings = vec![
        Listing { net: net("10.0.0.0/8"), ..Listing::default() },
        Listing { net: net("10.1.0.0/16"), guards, ..Listing::default() },
    ];
    Setup { routers: 12, liars: 3, listings, ..Setup::default() }
}

/// 32,768 hosts, each in a /24 of its own.
fn crowd(
    packet: Packet,
    samples: f64,
    routers: std::ops::Range<usize>,
    when: std::ops::Range<f64>,
) -> Stream {
    let pps = samples * f64::from(HEAVY);
    Stream { weight: Some(HEAVY), stride: 256, ..stream(packet, "10.128.0.0/9", pps, routers, when) }
}

#[test]
fn decoys_take_no_baseline_from_a_service_and_no_room_from_a_flood() {
    for decoys_from in [0.0, 40.0] {
        let streams = [
            stream(GRE_HUB, HOST, 2e5, 10..12, ALWAYS),
            crowd(NTP, 3e4, 0..3, decoys_from..70.0),
            stream(SYN, OTHER, 1e6, 3..12, 60.0..64.0),
        ];
        Network::new(guarded(), streams).run(90.0).assert_one(OTHER, 60.0..60.2, 66.0..67.0);
    }
}

#[test]
fn a_baseline_outlasts_a_restart_among_decoys() {
    let streams = [stream(GRE_HUB, HOST, 2e5, 10..12, ALWAYS), crowd(NTP, 3e4, 0..3, 0.0..99.0)];
    Network::new(guarded(), streams).run(40.0).restart(true).run(70.0).assert_calm();
}

#[test]
fn more_victims_than_there_is_room_for_are_all_named_and_a_large_one_at_once() {
    let many = stream(NTP, "32.0.0.0/3", 32_768.0 * 8.0 * 8192.0, 1..5, 30.0..99.0);
    let many = Stream { weight: Some(8192), stride: 1 << 14, ..many };
    let large = stream(SYN, HOST, 8e6, 1..5, 36.0..99.0);
    let mut network = Network::new(Setup::default(), [many, large]);
    let named = network.run(36.6).victims();
    assert!(named.contains(&net(HOST)), "{} others", named.len());
    let named = network.run(46.0).victims().len();
    let ended = network.attacks.iter().filter(|attack| attack.ended.is_some()).count();
    assert!(named > 30_000 && ended == 0, "{named} named, {ended} ended");
}

#[test]
fn services_that_had_no_room_are_no_attacks_when_they_get_some() {
    let crowd =
        Stream { weight: Some(8192), pps: 32_768.0 * 2.0 * 8192.0, ..crowd(GRE_HUB, 0.0, 1..5, 0.0..50.0) };
    let late = stream(GRE_HUB, "10.1.0.0/16", 64.0 * 1e5, 1..5, 2.0..99.0);
    Network::new(Setup::default(), [crowd, Stream { stride: 1024, ..late }]).run(90.0).assert_calm();
}

#[test]
fn an_overrun_router_names_a_flood_far_above_the_services_that_had_no_room() {
    let mut network =
        Network::new(Setup::default(), [services(), stream(GRE_HUB, HOST, 1e6, 1..5, 30.0..40.0)]);
    network.run(50.0).assert_one(HOST, 30.0..31.0, 42.0..46.0);
}

#[test]
fn a_liar_that_fills_the_common_room_hides_no_flood_from_routers_beyond_their_share() {
    let services = stream(GRE_HUB, "10.64.0.0/11", 8192.0 * 8.0 * 1024.0, 3..6, 4.0..f64::MAX);
    let streams = [
        crowd(NTP, 6e4, 0..1, ALWAYS),
        Stream { stride: 256, ..services },
        stream(GRE_HUB, HOST, 2.4e5, 3..6, 30.0..40.0),
    ];
    let mut network = Network::new(Setup { routers: 12, ..Setup::default() }, streams);
    network.run(50.0).assert_one(HOST, 30.0..31.0, 42.0..46.0);
}

/// 32,768 services of 16 kpps each.
pub fn services() -> Stream {
    Stream { weight: Some(8192), pps: 32_768.0 * 2.0 * 8192.0, ..crowd(GRE_HUB, 0.0, 1..5, ALWAYS) }
}

fn is_blind(network: &Network) -> bool {
    network.region.trackers.iter().any(|(_, tracker)| tracker.suspects_since() == Some(Default::default()))
}

#[test]
fn an_overrun_router_vouches_for_no_calm_beside_a_flood_that_could_be_a_service() {
    let mut network =
        Network::new(Setup::default(), [services(), stream(GRE_HUB, HOST, 2e5, 1..5, 30.0..40.0)]);
    assert!(!is_blind(network.run(29.0)));
    for second in 32..40 {
        assert!(is_blind(network.run(second.into())) || network.victims() == [net(HOST)], "at {second} s");
    }
}

#[test]
fn an_overrun_router_names_floods_that_are_smaller_than_its_services_and_is_calm_beside_those() {
    let busy = stream(GRE_HUB, "10.64.0.0/11", 8192.0 * 6e4, 1..5, ALWAYS);
    let streams = [
        crowd(NTP, 3e4, 0..1, ALWAYS),
        Stream { stride: 256, weight: Some(16_384), ..busy },
        stream(GRE_HUB, HOST, 4e4, 1..5, 30.0..40.0),
    ];
    let mut network = Network::new(Setup { routers: 12, ..Setup::default() }, streams);
    assert!((27..30).all(|second| !is_blind(network.run(second.into()))));
    network.run(46.0).assert_one(HOST, 30.0..36.0, 41.0..46.0);
}

#[test]
fn services_that_had_no_room_are_no_attacks_after_a_restart() {
    let busy = Stream { stride: 1024, ..stream(GRE_HUB, "10.1.0.0/16", 64.0 * 1e5, 1..5, 6.0..99.0) };
    Network::new(Setup::default(), [services(), busy]).run(30.0).restart(true).run(40.0).assert_calm();
}

/// 16,384 hosts and their blocks, which just fill the room.
fn fillers() -> Stream {
    Stream {
        stride: 16,
        weight: Some(8192),
        ..stream(GRE_HUB, "10.64.0.0/14", 16_384.0 * 1.2e4, 1..5, ALWAYS)
    }
}

#[test]
fn nor_are_those_whose_trial_never_ended() {
    let late = Stream { stride: 1024, ..stream(GRE_HUB, "10.1.0.0/16", 64.0 * 1e5, 1..5, 6.0..99.0) };
    Network::new(Setup::default(), [fillers(), late]).run(30.0).restart(true).run(45.0).assert_calm();
}

#[test]
fn an_overrun_router_names_a_small_flood_that_begins_as_its_collector_restarts() {
    let streams = [services(), stream(GRE_HUB, HOST, 6e4, 1..5, 39.0..f64::MAX)];
    let mut network = Network::new(Setup::default(), streams);
    assert_eq!(network.run(40.0).restart(true).run(50.0).victims(), [net(HOST)]);
}

#[test]
fn a_router_with_four_times_its_share_of_normals_raises_no_attack() {
    // 9,216 hosts with four classes each. A router's share is 9,216 normals.
    let service = |packet, to| {
        let hosts = f64::from(1 << (32 - net(to).prefix_len()) >> 8);
        Stream { weight: Some(32_768), stride: 256, ..stream(packet, to, hosts * 9e4, 1..4, ALWAYS) }
    };
    let packets = [GRE_HUB, ICMP, GAME, ACK];
    let streams =
        packets.into_iter().flat_map(|packet| ["10.64.0.0/11", "10.96.0.0/14"].map(|to| service(packet, to)));
    Network::new(Setup { routers: 128, ..Setup::default() }, streams).run(22.0).assert_calm();
}

#[test]
fn a_liar_with_twice_its_room_for_samples_and_flows_thins_no_flood() {
    for cache in [None, Some(Cache { sweep_ms: 10_000, has_long_flows: true })] {
        let decoys = Stream { stride: 256, ..stream(SYN, "10.1.0.0/16", 2e7, 0..1, 95.0..130.0) };
        let mut network = Network::new(
            Setup { cache, ..Setup::default() },
            [decoys, stream(SYN, "10.1.2.0", 6e4, 1..4, 110.0..130.0)],
        );
        let flood = network.run(160.0).assert_one(
            "10.1.2.0",
            110.0..if cache.is_some() { 120.0 } else { 111.0 },
            130.0..156.0,
        );
        assert!(flood.rate.pps < 400_000, "{flood:?}");
    }
}

#[test]
fn twice_the_carpets_that_a_block_tells_apart_are_all_named() {
    for setup in layouts() {
        let carpets: Vec<_> = (0..16).map(|at| format!("10.1.{}.0/23", 16 * at)).collect();
        let floods = carpets.iter().map(|carpet| stream(SYN, carpet, 3e5, 0..8, WARM..ALWAYS.end));
        let mut network = Network::new(setup.clone(), floods);
        network.run(40.0);
        let is_named =
            |carpet: &String| times(34, 40).all(|time| covered(&network, net(carpet), time) == 1.0);
        assert!(carpets.iter().all(is_named), "{setup:?}: {:?}", network.victims());
    }
}

#[test]
fn liars_whose_tables_fill_a_page_twice_hide_no_flood_in_a_split_cell() {
    // Routers 0, 2, 4 and so on are at one collector. Four of them lie, and the flood needs one of the others.
    let lies: [Packet; 4] = [
        |rng| Sample { length: 1300, ..SPRAY(rng) },
        |rng| Sample { length: 1320, ..SPRAY(rng) },
        |rng| Sample { length: 1420, ..SPRAY(rng) },
        |rng| Sample { length: 1440, ..SPRAY(rng) },
    ];
    let mut streams = Vec::new();
    for (liar, lie) in (0..).step_by(2).zip(lies) {
        let packets = FLOODS
            .iter()
            .map(|flood| flood.0)
            .filter(|packet| Class::of(&packet(&mut SeedableRng::seed_from_u64(1))) != Class::Udp);
        streams
            .extend(packets.chain([lie]).map(|packet| stream(packet, HOST, 3e5, liar..liar + 1, 27.0..40.0)));
    }
    streams.push(stream(SPRAY, HOST, 1e6, 8..14, WARM..40.0));
    let mut network = Network::new(Setup { routers: 16, liars: 4, senders: 2, ..Setup::default() }, streams);
    network.run(46.0).assert_one(HOST, WARM..31.0, 42.0..44.0);
}

#[test]
fn one_prefixs_low_floor_gets_no_other_prefixs_hosts_followed() {
    let saved_bytes = |floor_pps| {
        let mut listings =
            ["10.1.0.0/16", "10.2.0.0/24"].map(|it| Listing { net: net(it), ..Listing::default() });
        listings[1].limits.floor_pps = floor_pps;
        let setup = Setup { listings: listings.into(), ..Setup::default() };
        let mut network = Network::new(setup, [stream(GAME, "10.1.0.0/22", 1e6, 0..8, ALWAYS)]);
        network.run(WARM).region.trackers[0].1.save().len()
    };
    assert!(saved_bytes(Some(1000)) < 2 * saved_bytes(None));
}
