//! Bugs that are still open. `journal/bugs/open-faults-of-victims.md` says why.

use std::time::Duration;

use floodwatch_model::attack::Vector;
use floodwatch_model::groups::Listing;
use floodwatch_model::sample::{Delivery, Sample};
use floodwatch_model::time::Mono;
use rand::SeedableRng;

use crate::bounds::services;
use crate::network::{ALWAYS, Cache, Network, Setup, Stream, WARM, net, stream};
use crate::packets::{ACK, FLOODS, GRE_HUB, NTP, Packet, SPRAY, SYN, WEB};

const HOST: &str = "10.1.2.3";
const FOREVER: f64 = ALWAYS.end;

#[test]
#[should_panic(expected = "it was learned")]
fn known_bug_a_small_flood_at_a_cold_start_is_learned() {
    let mut network = Network::new(Setup::default(), [stream(SPRAY, HOST, 1e5, 0..8, ALWAYS)]);
    assert!(!network.run(40.0).attacks.is_empty(), "it was learned");
}

#[test]
#[should_panic(expected = "it was learned")]
fn known_bug_so_is_one_through_routers_that_are_new_to_their_collector() {
    let mut network = Network::new(Setup::default(), [stream(SPRAY, HOST, 1e5, 0..4, 42.0..FOREVER)]);
    network.silent = 0..4;
    network.run(40.0).silent = 0..0;
    assert!(!network.run(80.0).attacks.is_empty(), "it was learned");
}

#[test]
#[should_panic(expected = "it has no name")]
fn known_bug_a_flood_that_begins_as_its_routers_run_out_of_room_has_no_name() {
    let streams = [services(), stream(GRE_HUB, HOST, 6e4, 1..5, 13.0..FOREVER)];
    let mut network = Network::new(Setup::default(), streams);
    assert!(network.run(14.0).restart(true).run(30.0).victims() == [net(HOST)], "it has no name");
}

#[test]
#[should_panic(expected = "there was no attack")]
fn known_bug_a_thin_flood_on_a_host_is_named_after_its_carpet_has_ended() {
    let streams = [
        stream(SYN, "10.1.0.0/22", 2e6, 0..8, WARM..40.0),
        stream(ACK, "10.1.0.9", 7e4, 0..8, 31.0..FOREVER),
    ];
    let mut network = Network::new(Setup::default(), streams);
    assert_eq!(network.run(55.0).victims(), ["10.1.0.0/22", "10.1.0.9"].map(net));
    let gap = network.attacks[1].began - network.attacks[0].ended.unwrap();
    assert!(gap < 0.05, "there was no attack for {gap} s");
}

#[test]
#[should_panic(expected = "bystanders are named")]
fn known_bug_three_carpets_in_a_block_are_named_by_the_prefix_around_them() {
    let carpets = ["10.1.0.0/19", "10.1.96.0/19", "10.1.192.0/19"];
    let floods = carpets.map(|carpet| stream(SYN, carpet, 5e5, 0..8, WARM..40.0));
    let victims = Network::new(Setup::default(), floods).run(40.0).victims();
    assert!(victims.iter().all(|victim| victim.prefix_len() >= 19), "bystanders are named: {victims:?}");
}

#[test]
#[should_panic(expected = "it was over")]
fn known_bug_a_thin_flood_can_be_named_after_its_last_samples() {
    for until in (320..400).map(|tenths| f64::from(tenths) / 10.0) {
        let mut network = Network::new(Setup::default(), [stream(ACK, HOST, 1.1e5, 0..8, WARM..until)]);
        assert!(network.run(42.0).attacks.iter().all(|attack| attack.began < until + 0.15), "it was over");
    }
}

#[test]
#[should_panic(expected = "the service was named")]
fn known_bug_a_new_service_with_a_hostile_shape_is_named() {
    let mut network = Network::new(Setup::default(), [stream(GRE_HUB, HOST, 1e5, 0..8, WARM..FOREVER)]);
    assert!(network.run(40.0).attacks.is_empty(), "the service was named");
}

#[test]
#[should_panic(expected = "it has no name")]
fn known_bug_a_flood_of_the_usual_mix_that_fills_no_links_has_no_name() {
    let streams =
        [stream(WEB, "10.9.0.0/16", 4e6, 0..8, ALWAYS), stream(WEB, HOST, 4e6, 0..8, WARM..FOREVER)];
    let mut network = Network::new(Setup { weight: 8192, ..Setup::default() }, streams);
    assert!(!network.run(40.0).attacks.is_empty(), "it has no name");
}

#[test]
#[should_panic(expected = "it was late")]
fn known_bug_a_flood_of_full_segments_takes_long_to_name() {
    let segments: Packet = |rng| Sample { length: 1518, ..ACK(rng) };
    let setup = Setup { weight: 4096, ..Setup::default() };
    let mut network = Network::new(setup, [stream(segments, HOST, 1.6e6, 0..8, WARM..FOREVER)]);
    assert!(network.run(35.0).attacks[0].began < WARM + 0.15, "it was late");
}

#[test]
#[should_panic(expected = "all vouch for calm")]
fn known_bug_no_sender_withholds_calm_from_a_flood_that_only_the_judges_sum_confirms() {
    let setup = Setup { senders: 8, ..Setup::default() };
    let mut network = Network::new(setup, [stream(SYN, HOST, 1e6, 0..8, WARM..FOREVER)]);
    network.run(WARM).region.is_cut_off = true;
    let trackers = &network.run(35.0).region.trackers;
    assert!(trackers.iter().any(|(_, tracker)| tracker.suspects_since().is_some()), "all vouch for calm");
}

/// Three routers deliver a flood's samples 2.6 s late, in lumps of so many tenths of a second.
fn assert_named_though_late(lump: u32, until_s: u32) {
    let (mut network, mut rng) = (Network::new(Setup::default(), []), SeedableRng::seed_from_u64(1));
    let destination = Sample::destination_of(net(HOST).addr());
    network.run(WARM).silent = 0..3;
    for tenths in 300..10 * until_s {
        network.run(f64::from(tenths.next_multiple_of(lump)) / 10.0 + 2.6);
        let [from, to] = [tenths, tenths + 1].map(|at| Mono(Duration::from_millis(100) * at));
        let samples = [(); 20].map(|()| Sample { destination, weight: 1024, ..NTP(&mut rng) });
        let delivery = Delivery { from, to, samples: &samples, is_slow: false };
        (0..3).for_each(|router| network.region.on_delivery(0, router, &delivery));
    }
    assert!(!network.attacks.is_empty(), "it has no name");
}

#[test]
#[should_panic(expected = "it has no name")]
fn known_bug_a_flood_whose_samples_are_all_seconds_late_has_no_name() {
    assert_named_though_late(1, 38);
}

#[test]
#[should_panic(expected = "it has no name")]
fn known_bug_in_lumps_it_never_gets_one() {
    assert_named_though_late(50, 80);
}

#[test]
#[should_panic(expected = "it has no name")]
fn known_bug_a_carpet_of_bare_acks_is_thinned_away() {
    let mut network =
        Network::new(Setup::default(), [stream(ACK, "10.1.2.0/24", 2.8e5, 0..8, WARM..FOREVER)]);
    assert!(!network.run(60.0).attacks.is_empty(), "it has no name");
}

#[test]
#[should_panic(expected = "it ended")]
fn known_bug_a_carpet_that_weakens_to_a_thin_one_ends_and_begins_again() {
    let spray = |pps, when| stream(SPRAY, "10.1.2.0/24", pps, 0..8, when);
    let streams = [spray(9e5, WARM..40.0), spray(3.6e4, WARM..FOREVER)];
    let mut network = Network::new(Setup { weight: 4096, ..Setup::default() }, streams);
    assert!(network.run(60.0).attacks.iter().all(|attack| attack.ended.is_none()), "it ended");
}

#[test]
#[should_panic(expected = "it ended")]
fn known_bug_the_sites_of_a_thin_ipv6_carpet_end_in_mid_flood() {
    for seed in 0..16 {
        let setup = Setup { routers: 24, senders: 2, weight: 8192, seed, ..Setup::default() };
        let flood = stream([SYN, NTP][seed as usize % 2], "2001:db8:10::/46", 3e5, 0..24, 17.0..FOREVER);
        assert!(
            Network::new(setup, [flood]).run(45.0).attacks.iter().all(|it| it.ended.is_none()),
            "it ended"
        );
    }
}

#[test]
#[should_panic(expected = "it has two names")]
fn known_bug_a_very_thin_carpet_is_now_and_then_named_by_its_half_first() {
    for seed in 0..400 {
        let flood = stream([SYN, NTP][seed as usize % 2], "10.1.0.0/26", 2e5, 0..8, 17.0..FOREVER);
        let mut network = Network::new(Setup { weight: 8192, seed, ..Setup::default() }, [flood]);
        assert!(network.run(24.0).attacks.len() < 2, "it has two names");
    }
}

#[test]
#[should_panic(expected = "it has no name")]
fn known_bug_a_short_thin_carpet_has_no_name() {
    let flood = stream(SYN, "10.1.0.0/16", 1e6, 0..8, WARM..30.3);
    let mut network = Network::new(Setup { weight: 16_384, ..Setup::default() }, [flood]);
    assert!(!network.run(40.0).attacks.is_empty(), "it has no name");
}

#[test]
#[should_panic(expected = "it stays open")]
fn known_bug_a_service_that_is_larger_than_the_flood_on_its_new_row_stays_an_attack() {
    let list = |prefixes: &[&str]| {
        prefixes.iter().map(|it| Listing { net: net(it), ..Listing::default() }).collect()
    };
    let streams = [
        stream(SPRAY, "10.1.4.0/28", 8e4, 0..8, ALWAYS),
        stream(SPRAY, "10.1.4.0/24", 3.2e5, 0..8, WARM..45.0),
    ];
    let mut network = Network::new(Setup { listings: list(&["10.1.0.0/16"]), ..Setup::default() }, streams);
    network.run(35.0).relist(list(&["10.1.0.0/16", "10.1.4.0/28"])).run(90.0);
    assert_eq!(network.region.open().count(), 0, "it stays open");
}

#[test]
#[should_panic(expected = "it stays open")]
fn known_bug_so_does_a_service_of_its_floods_kind_after_a_cold_start() {
    let streams = [stream(SPRAY, HOST, 8e4, 0..8, ALWAYS), stream(SPRAY, HOST, 2e6, 0..8, WARM..45.0)];
    let mut network = Network::new(Setup::default(), streams);
    assert_eq!(network.run(35.0).restart(false).run(90.0).region.open().count(), 0, "it stays open");
}

#[test]
#[should_panic(expected = "it stays open")]
fn known_bug_and_one_that_had_no_room_until_its_flood() {
    let streams = [
        services(),
        stream(GRE_HUB, HOST, 2e4, 1..5, 6.0..FOREVER),
        stream(GRE_HUB, HOST, 2e6, 1..5, WARM..33.0),
    ];
    let mut network = Network::new(Setup::default(), streams);
    assert_eq!(network.run(55.0).region.open().count(), 0, "it stays open");
}

#[test]
#[should_panic(expected = "some have no name")]
fn known_bug_an_overrun_router_misses_some_floods_of_under_twice_its_services() {
    let floods = Stream { stride: 256, ..stream(GRE_HUB, "10.1.0.0/18", 64.0 * 2.4e4, 1..5, 22.0..FOREVER) };
    assert_eq!(
        Network::new(Setup::default(), [services(), floods]).run(40.0).attacks.len(),
        64,
        "some have no name"
    );
}

#[test]
#[should_panic(expected = "it was late")]
fn known_bug_a_table_for_each_of_many_liars_keeps_a_floods_off_the_page() {
    for seed in 0..12 {
        let lies = (0..).step_by(2).zip([0, 1, 2, 3, 4, 5, 6, 7, 9, 12, 13]);
        let lies =
            lies.map(|(liar, shape)| stream(FLOODS[shape].0, HOST, 3e5, liar..liar + 1, 27.0..FOREVER));
        let setup = Setup { seed, routers: 44, liars: 11, senders: 2, ..Setup::default() };
        let mut network = Network::new(setup, lies.chain([stream(SPRAY, HOST, 2e6, 22..38, WARM..FOREVER)]));
        assert!(!network.run(31.0).attacks.is_empty(), "it was late");
    }
}

#[test]
#[should_panic(expected = "it began again")]
fn known_bug_a_caches_last_sweep_can_begin_a_second_attack() {
    for (seed, (sweep_ms, has_long_flows, pps)) in
        (0..12).flat_map(|seed| [(seed, (15_000, false, 3e5)), (seed, (30_000, true, 3e4))])
    {
        let setup = Setup { seed, cache: Some(Cache { sweep_ms, has_long_flows }), ..Setup::default() };
        let flood = stream(NTP, HOST, pps, 0..8, 130.0..150.0 + 1.3 * seed as f64);
        assert!(Network::new(setup, [flood]).run(240.0).attacks.len() < 2, "it began again");
    }
}

#[test]
#[should_panic(expected = "it is also udp")]
fn known_bug_an_ntp_flood_with_a_twelfth_of_short_packets_is_also_udp() {
    let short: Packet = |rng| Sample { length: 200, ..NTP(rng) };
    let streams = [stream(NTP, HOST, 6e7, 0..8, WARM..35.0), stream(short, HOST, 5e6, 0..8, WARM..35.0)];
    let mut network = Network::new(Setup { weight: 16_384, ..Setup::default() }, streams);
    assert_eq!(network.run(39.0).attacks[0].flood.vectors, [Vector::Ntp], "it is also udp");
}
