//! What an operator changes takes effect on open attacks too.

use floodwatch_model::groups::{Limits, Listing};
use floodwatch_model::names::VantageId;

use crate::carpets::covered;
use crate::network::{ALWAYS, Cache, Network, Setup, WARM, layouts, net, stream};
use crate::packets::{GAME, GRE_HUB, ICMP, NTP, SPRAY, SYN, WEB};

const HOST: &str = "10.1.2.3";

fn listed(prefixes: &[&str]) -> Vec<Listing> {
    prefixes.iter().map(|prefix| Listing { net: net(prefix), ..Listing::default() }).collect()
}

#[test]
fn a_carpet_ends_after_longer_prefixes_have_covered_it() {
    let setup = Setup { listings: listed(&["10.1.2.0/23"]), ..Setup::default() };
    let streams =
        [stream(SYN, "10.1.2.0/23", 4e5, 0..8, WARM..33.0), stream(SYN, HOST, 4e5, 0..8, 45.0..47.0)];
    let mut network = Network::new(setup, streams);
    network.run(33.0).relist(listed(&["10.1.2.0/23", "10.1.2.0/24", "10.1.3.0/24"])).run(55.0);
    assert_eq!(network.victims(), ["10.1.2.0/23", HOST].map(net));
    assert!(network.attacks.iter().all(|attack| attack.ended.is_some()));
}

#[test]
fn an_address_that_leaves_the_list_loses_its_attack_and_gets_no_other() {
    for setup in layouts() {
        let setup = Setup { listings: listed(&["10.1.0.0/16", "10.2.0.0/16"]), ..setup };
        let flood = |when| stream(SYN, HOST, 2e6, 0..8, when);
        let mut network = Network::new(setup, [flood(WARM..45.0), flood(50.0..55.0)]);
        network.run(33.0).relist(listed(&["10.2.0.0/16"])).run(60.0);
        network.assert_one(HOST, WARM..30.1, 33.0..37.0);
    }
}

#[test]
fn routers_in_maintenance_raise_nothing_beside_a_hosts_own_traffic() {
    for setup in layouts() {
        let streams = [stream(WEB, HOST, 2e5, 0..8, ALWAYS), stream(SYN, HOST, 1e6, 0..2, 32.0..40.0)];
        Network::new(setup, streams).run(WARM).take_out(0..2).run(42.0).assert_calm();
    }
}

#[test]
fn nor_do_more_of_them_than_a_claim_lists() {
    let setup = Setup { routers: 96, weight: 4096, ..Setup::default() };
    let mut network = Network::new(setup, [stream(SYN, HOST, 4e6, 0..40, WARM..33.0)]);
    network.run(20.0).take_out(0..40).run(34.0).assert_calm();
}

#[test]
fn nor_before_their_collector_has_been_told() {
    let streams = [stream(WEB, HOST, 1e5, 0..8, ALWAYS), stream(SYN, HOST, 1e6, 0..2, 32.0..40.0)];
    let mut network = Network::new(Setup::default(), streams);
    network.run(WARM).take_out(0..2).region.maintenance.clear();
    network.run(42.0).assert_calm();
}

#[test]
fn routers_in_maintenance_hold_nothing_and_do_not_learn_their_flood() {
    for setup in layouts() {
        let mut network = Network::new(setup, [stream(ICMP, HOST, 3e5, 0..3, WARM..400.0)]);
        network.run(33.0).take_out(0..3).run(300.0).assert_one(HOST, WARM..30.3, 33.0..38.0);
        assert_eq!(network.take_out(0..0).run(302.0).attacks.len(), 2);
    }
}

#[test]
fn a_guard_in_the_cell_of_the_entrances_does_not_double_the_size() {
    let guards = vec![(6..8).map(VantageId).collect()];
    let listings = vec![Listing { net: net("10.1.0.0/16"), guards, ..Listing::default() }];
    for setup in layouts() {
        for entrances in [0..2, 0..6] {
            let flood = |routers| stream(SYN, HOST, 2e6, routers, WARM..34.0);
            let setup = Setup { listings: listings.clone(), ..setup.clone() };
            let mut network = Network::new(setup, [flood(entrances), flood(6..8)]);
            let flood = network.run(40.0).assert_one(HOST, WARM..30.1, 36.0..37.0);
            assert!((1.6e6..2.6e6).contains(&(flood.rate.pps as f64)), "{flood:?}");
        }
    }
}

#[test]
fn routers_that_move_to_another_cell_keep_their_normals() {
    for start in [WARM, 43.0] {
        let streams =
            [stream(GRE_HUB, "10.7.0.1", 3e5, 0..8, ALWAYS), stream(SPRAY, HOST, 1e5, 0..8, start..90.0)];
        let mut network = Network::new(Setup { senders: 2, ..Setup::default() }, streams);
        network.run(40.0).exchange_routers().run(99.0).assert_one(HOST, start..start + 1.0, 91.0..97.0);
    }
}

#[test]
fn moves_wear_no_normal_down() {
    for (apart, pps, routers) in [(4.0, 3e5, 0..8), (12.0, 3e5, 0..8), (20.0, 1e5, 0..4), (45.0, 3e5, 0..8)] {
        let setup = Setup { senders: 2, ..Setup::default() };
        let mut network = Network::new(setup, [stream(GRE_HUB, HOST, pps, routers, ALWAYS)]);
        for turn in 0..12 {
            network.run(WARM + apart * f64::from(turn)).exchange_routers();
        }
        network.run(WARM + apart * 12.0 + 30.0).assert_calm();
    }
}

#[test]
fn a_service_that_is_spread_thinly_over_the_movers_keeps_its_normal() {
    let network = |routers, when| {
        let setup = Setup { routers, weight: 32_768, ..Setup::default() };
        Network::new(setup, [stream(GRE_HUB, HOST, 2e5, 0..96, when)])
    };
    let saved = network(1024, ALWAYS).run(90.0).region.trackers[0].1.save();
    let mut home = network(96, 90.0..f64::MAX);
    let now = home.run(90.0).now();
    home.region.trackers[0].1.adopt(now, &saved).unwrap();
    home.run(130.0).assert_calm();
}

#[test]
fn a_carpet_whose_prefix_is_listed_in_parts_stays_an_attack() {
    for setup in layouts() {
        let setup = Setup { listings: listed(&["10.1.0.0/16"]), ..setup };
        let mut network = Network::new(setup, [stream(SPRAY, "10.1.5.0/24", 8e5, 0..8, WARM..99.0)]);
        network.run(35.0).relist(listed(&["10.1.0.0/16", "10.1.5.0/25", "10.1.5.128/25"])).run(80.0);
        let open: Vec<_> = network.region.open().filter_map(|flood| flood.victim).collect();
        assert_eq!(open, ["10.1.5.0/25", "10.1.5.128/25"].map(net), "{:?}", network.attacks);
        assert!(
            network.attacks[2].began <= network.attacks[0].ended.unwrap() + 0.05,
            "{:?}",
            network.attacks
        );
    }
}

/// Each service has always been there, and the later list is the first to count it for some key.
fn newly_counted() -> impl Iterator<Item = (Network, Vec<Listing>)> {
    let exempt = Listing {
        limits: Limits { is_exempt: true, ..Limits::default() },
        ..listed(&["10.1.4.0/22"]).remove(0)
    };
    let cases = [
        (HOST, listed(&["10.2.0.0/16"])),
        ("10.1.4.0/22", listed(&["10.1.0.0/16", "10.1.4.0/22"])),
        ("10.1.4.64/26", listed(&["10.1.0.0/16", "10.1.4.64/26"])),
        ("10.1.4.0/22", [listed(&["10.1.0.0/16"]), vec![exempt]].concat()),
    ];
    cases.into_iter().map(|(to, listings)| {
        let streams = [stream(SPRAY, to, 6e4, 1..4, ALWAYS), stream(WEB, "10.1.0.0/16", 2e5, 0..8, ALWAYS)];
        (Network::new(Setup { listings, ..Setup::default() }, streams), listed(&["10.1.0.0/16"]))
    })
}

#[test]
fn traffic_that_a_new_list_counts_for_another_key_is_no_rise() {
    for (mut network, list) in newly_counted() {
        network.run(45.0).relist(list).run(80.0).assert_calm();
    }
}

#[test]
fn nor_is_it_after_a_silence_at_the_revision() {
    assert_calm_after_a_gap(2..4);
}

#[test]
#[should_panic(expected = "victim: Some(10.1.2.3/32)")]
fn known_bug_it_is_a_rise_after_a_crash_at_the_revision() {
    assert_calm_after_a_gap(0..1);
}

#[test]
#[should_panic(expected = "victim: Some(10.1.2.3/32)")]
fn known_bug_and_after_a_restart_before_its_first_samples() {
    assert_calm_after_a_gap(1..2);
}

fn assert_calm_after_a_gap(ways: std::ops::Range<u8>) {
    for way in ways {
        for (mut network, list) in newly_counted() {
            let before = network.run(45.0).region.trackers[0].1.save();
            network.relist(list);
            match way {
                0 => {
                    let now = network.restart(false).now();
                    network.region.trackers[0].1.restore(now, &before).unwrap();
                }
                1 => network.restart(true).silent = 0..8,
                2 => network.silent = 0..8,
                _ => network.silent = 1..4,
            }
            network.run(65.0).silent = 0..0;
            network.run(100.0).assert_calm();
        }
    }
}

#[test]
fn a_restart_after_a_new_row_learns_no_flood_on_an_old_prefix() {
    for is_clean in [true, false] {
        let setup = Setup { listings: listed(&["10.1.0.0/16"]), ..Setup::default() };
        let mut network = Network::new(setup, [stream(SPRAY, HOST, 1e5, 0..8, 51.0..80.0)]);
        let before = network.run(45.0).region.trackers[0].1.save();
        network.relist(listed(&["10.1.0.0/16", "10.9.0.0/24"]));
        let now = network.run(48.0).restart(is_clean).now();
        if !is_clean {
            network.region.trackers[0].1.restore(now, &before).unwrap();
        }
        network.run(90.0).assert_one(HOST, 51.0..52.0, 81.0..87.0);
    }
}

#[test]
fn a_cold_start_in_a_carpet_does_not_name_the_service_of_a_prefix_inside_it() {
    let setup = Setup { listings: listed(&["10.1.0.0/16", "10.1.4.0/24"]), ..Setup::default() };
    let parts = [("10.1.0.0/22", 4e5), ("10.1.5.0/24", 1e5), ("10.1.6.0/23", 2e5), ("10.1.8.0/21", 8e5)];
    let carpet = parts.map(|(to, pps)| stream(SPRAY, to, pps, 0..8, WARM..45.0));
    let service = stream(SPRAY, "10.1.4.0/24", 6e4, 0..8, ALWAYS);
    let mut network = Network::new(setup, carpet.into_iter().chain([service]));
    network.run(35.0).restart(false).run(95.0);
    assert_eq!(network.victims(), [net("10.1.0.0/20")]);
    assert_eq!(network.region.open().count(), 0, "{:?}", network.attacks);
}

#[test]
fn a_part_that_is_listed_in_a_carpet_is_an_attack_for_just_as_long() {
    // The last has its service spread so thinly that its routers share one normal.
    let many = Setup { routers: 64, weight: 8192, ..Setup::default() };
    let cases = [
        ("10.1.4.0/24", "10.1.4.0/24", 8e5, "10.1.4.0/25"),
        ("10.1.4.0/27", "10.1.4.0/24", 1.6e6, "10.1.4.0/27"),
        ("10.1.4.0/24", "10.1.4.0/24", 1.2e6, "10.1.4.0/27"),
        ("10.1.4.0/24", "10.1.0.0/20", 8e6, "10.1.4.0/25"),
        ("10.1.4.0/22", "10.1.0.0/20", 4e6, "10.1.4.0/22"),
    ];
    for setup in layouts().into_iter().chain([many]) {
        for (served, flooded, pps, part) in cases {
            let setup = Setup { listings: listed(&["10.1.0.0/16"]), ..setup.clone() };
            let spray = |to, pps, when| stream(SPRAY, to, pps, 0..setup.routers, when);
            let streams = [spray(served, 8e4, ALWAYS), spray(flooded, pps, WARM..55.0)];
            let mut network = Network::new(setup, streams);
            network.run(35.0).relist(listed(&["10.1.0.0/16", part])).run(100.0);
            let case = format!("{:?}, {served} in {flooded}: {:?}", network.setup, network.story());
            assert_eq!(covered(&network, net(part), 54.0), 1.0, "{case}");
            assert!(network.attacks.iter().all(|it| it.ended.is_some_and(|at| at < 72.0)), "{case}");
        }
    }
}

#[test]
fn nor_does_a_cold_start_in_a_carpet_name_a_service_that_it_covered() {
    for setup in layouts() {
        for (seed, served) in (0..6).zip(["10.1.5.0/24", "10.1.5.9"].into_iter().cycle()) {
            let streams =
                [stream(SPRAY, served, 8e4, 0..8, ALWAYS), stream(NTP, "10.1.0.0/20", 4e6, 0..8, WARM..65.0)];
            let mut network = Network::new(Setup { seed, weight: 4096, ..setup.clone() }, streams);
            network.run(35.0).restart(false).run(105.0).assert_one("10.1.0.0/20", WARM..31.0, 66.0..69.0);
        }
    }
}

#[test]
fn a_flood_is_not_learned_while_its_prefix_is_off_the_list_or_exempt() {
    let exempt = Limits { is_exempt: true, ..Limits::default() };
    let list = || listed(&["10.2.0.0/16", "10.1.0.0/16"]);
    let exempted = list().into_iter().map(|it| Listing { limits: exempt, ..it }).collect();
    for without in [listed(&["10.2.0.0/16"]), exempted] {
        let setup = Setup { listings: list(), ..Setup::default() };
        let mut network = Network::new(setup, [stream(SYN, HOST, 4e5, 0..8, WARM..110.0)]);
        network.run(35.0).relist(without).run(80.0).relist(list()).run(120.0);
        let [_, (_, began, Some(ended))] = network.story()[..] else { panic!("{:?}", network.story()) };
        assert!(began < 81.0 && ended > 110.0, "{:?}", network.story());
    }
}

#[test]
fn usual_traffic_above_a_new_ceiling_has_a_size_and_witnesses() {
    for setup in layouts() {
        let list = listed(&["10.1.0.0/16"]);
        let limits = Limits { ceiling_pps: Some(50_000), ..Limits::default() };
        let limited = vec![Listing { limits, ..list[0].clone() }];
        let streams = [stream(GAME, HOST, 1.8e5, 1..4, 0.0..80.0)];
        let mut network = Network::new(Setup { routers: 12, listings: list, ..setup }, streams);
        network.run(40.0).relist(limited).run(50.0).silent = 1..4;
        let flood = network.region.latest.clone().unwrap();
        assert!(flood.entrances.len() == 3 && (130_000..260_000).contains(&flood.rate.pps), "{flood:?}");
        network.run(62.0).silent = 0..0;
        network.run(99.0).assert_one(HOST, 40.0..43.0, 81.0..96.0);
    }
}

#[test]
fn a_much_lower_floor_names_no_standing_traffic_and_hides_no_flood() {
    let list = listed(&["10.1.0.0/16", "10.2.0.0/16"]);
    let mut lowered = list.clone();
    lowered[0].limits.floor_pps = Some(300);
    let streams = [
        stream(ICMP, HOST, 900.0, 1..6, ALWAYS),
        stream(SPRAY, "10.1.0.1", 1e5, 0..8, 42.0..90.0),
        stream(ICMP, "10.1.9.9", 2e3, 1..6, 60.0..90.0),
    ];
    let mut network = Network::new(Setup { weight: 64, listings: list, ..Setup::default() }, streams);
    assert_eq!(network.run(40.0).relist(lowered).run(80.0).victims(), ["10.1.0.1", "10.1.9.9"].map(net));
}

#[test]
fn a_new_prefixs_cached_flows_are_no_rise_however_long_after_the_revision_they_are_exported() {
    for (sweep_ms, has_long_flows) in [(15_000, false), (30_000, true), (60_000, true), (60_000, false)] {
        for at in [181.0, 190.0, 205.0] {
            let cache = Some(Cache { sweep_ms, has_long_flows });
            let setup = Setup { cache, listings: listed(&["10.2.0.0/16"]), ..Setup::default() };
            let mut network = Network::new(setup, [stream(GRE_HUB, HOST, 2e5, 0..8, ALWAYS)]);
            network.run(at).relist(listed(&["10.0.0.0/8"])).run(320.0).assert_calm();
        }
    }
}

#[test]
fn a_cold_start_in_a_carpet_names_the_host_to_which_it_narrows() {
    for setup in layouts() {
        let streams = [
            stream(SPRAY, "10.1.2.0/24", 8e5, 0..8, WARM..65.0),
            stream(SPRAY, HOST, 1.6e5, 0..8, 65.0..99.0),
        ];
        let mut network = Network::new(setup, streams);
        network.run(35.0).restart(false).run(90.0);
        let open: Vec<_> = network.region.open().filter_map(|flood| flood.victim).collect();
        assert_eq!(open, [net(HOST)], "{:?}", network.setup);
    }
}

#[test]
fn a_flood_that_takes_a_busy_host_over_its_ceiling_is_sized_by_its_rise() {
    for seed in 0..8 {
        let limits = Limits { ceiling_pps: Some(300_000), ..Limits::default() };
        let listings = vec![Listing { net: net("10.1.0.0/16"), limits, ..Listing::default() }];
        let streams = [stream(WEB, HOST, 2.1e5, 0..12, ALWAYS), stream(GAME, HOST, 3e5, 1..4, WARM..36.0)];
        let mut network =
            Network::new(Setup { routers: 12, weight: 512, listings, seed, ..Setup::default() }, streams);
        let flood = network.run(55.0).assert_one(HOST, WARM..34.0, 36.0..52.0);
        assert!(flood.rate.pps < 450_000, "{flood:?}");
    }
}

#[test]
fn so_is_one_whose_host_stays_near_its_ceiling_afterwards() {
    let limits = Limits { ceiling_pps: Some(300_000), ..Limits::default() };
    let listings = vec![Listing { net: net("10.1.0.0/16"), limits, ..Listing::default() }];
    let streams = [stream(WEB, HOST, 2.6e5, 0..12, ALWAYS), stream(NTP, HOST, 9e4, 1..4, WARM..36.0)];
    let mut network = Network::new(Setup { routers: 12, weight: 512, listings, ..Setup::default() }, streams);
    network.run(38.0);
    for half in 77..84 {
        let flood = network.run(f64::from(half) / 2.0).region.latest.clone().unwrap();
        assert!(flood.rate.pps < 150_000, "{flood:?}");
    }
}

#[test]
#[should_panic(expected = "it ended")]
fn known_bug_a_new_row_beside_a_busy_neighbour_loses_its_attack_if_its_flood_halves() {
    let spray = |to, pps, when| stream(SPRAY, to, pps, 0..8, when);
    let streams = [
        spray("10.1.4.200", 8e4, ALWAYS),
        spray("10.1.4.0/24", 3.6e5, WARM..45.0),
        spray("10.1.4.0/24", 2.8e5, WARM..99.0),
    ];
    let mut network = Network::new(Setup { listings: listed(&["10.1.0.0/16"]), ..Setup::default() }, streams);
    network.run(35.0).relist(listed(&["10.1.0.0/16", "10.1.4.0/26"])).run(80.0);
    assert!(network.region.open().any(|flood| flood.victim == Some(net("10.1.4.0/26"))), "it ended");
}
