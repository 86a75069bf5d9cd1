//! Services that are a small part of the victim's packets, or that enter by one router.

use floodwatch_mining::Maturity::{Provisional, Settled};
use floodwatch_mining::mine;
use floodwatch_model::flowspec::{Rule, bare_syns};
use floodwatch_model::header::Header;
use floodwatch_model::time::UnixMs;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::floods::{bare_syn, ntp, perfect_syn};
use crate::traffic::{
    ACK, Network, SYN, Source, first_rules, from, high, matched, one_of, tcp, traffic, traffic_of, udp, words,
};
use crate::{WEB, networks, seeds};

fn upload(r: &mut SmallRng) -> Header {
    tcp(high(r), 443, ACK, 1_500)
}

#[test]
fn handshakes_connections_and_dns_answers_are_spared_though_no_calm_sample_shows_them() {
    let vital: [Source; 4] =
        [&perfect_syn, &|r| tcp(443, high(r), SYN | ACK, 60), &|r| tcp(high(r), 22, ACK, 52), &|r| {
            udp(53, high(r), r.random_range(85..500))
        }];
    for (network, ref mut random) in networks(1) {
        for packets in vital {
            let rules = first_rules(network, packets, Some(&upload), random);
            assert!(matched(&rules, packets, random) <= 0.01, "{:?}", words(&rules));
        }
    }
}

#[test]
fn the_rule_for_bare_syns_goes_for_a_few_clients_but_not_for_as_many_scans() {
    let network = Network { routers: 12, falloff: 1.0, calm_samples: 1_200, ..Network::SMALL };
    for ref mut random in seeds(3) {
        for (port, is_kept) in [(443, false), (23, true)] {
            let mut samples = network.sample(&bare_syn, Some(&upload), random);
            for router in &mut samples.routers[..5] {
                router.calm[0] = tcp(high(random), port, SYN, 44);
            }
            let rules = mine(&traffic(&samples, &bare_syn, random), &[bare_syns(false)], Provisional);
            let lost = matched(&rules, &|r| tcp(high(r), 443, SYN, 44), random);
            assert!(if is_kept { lost == 1.0 } else { lost <= 0.01 }, "{:?}", words(&rules));
        }
    }
}

/// The `service` is all that the first router carried before the flood.
fn assert_spared(flood: Source, service: Source, others: Option<Source>, judged: Source) {
    let network = Network { routers: 12, falloff: 1.0, recent_samples: 600, ..Network::SMALL };
    for ref mut random in seeds(5) {
        let mut samples = network.sample(flood, others, random);
        samples.routers[0] = network.sample(flood, Some(service), random).routers.remove(0);
        let seen = traffic(&samples, flood, random);
        // The first few samples may have given a rule that overrules the router.
        let hasty = first_rules(network, flood, others, random);
        assert!(matched(&hasty, service, random) > 0.9, "{:?}", words(&hasty));
        for rules in [mine(&seen, &[], Provisional), mine(&seen, &hasty, Settled)] {
            let (dropped, harm) = (matched(&rules, judged, random), matched(&rules, service, random));
            assert!(dropped >= 0.95 && harm <= 0.01, "{dropped}, {harm}, {:?}", words(&rules));
        }
    }
}

#[test]
fn one_routers_calls_are_not_given_up_for_a_floods_last_few_bits() {
    let flood = |r: &mut SmallRng| udp(high(r), high(r), r.random_range(60..1_460));
    let calls = |r: &mut SmallRng| udp(high(r), r.random_range(16_384..17_406), r.random_range(60..=200));
    // These have 98% of the flood's bits.
    let longer = |r: &mut SmallRng| udp(high(r), high(r), r.random_range(201..1_460));
    assert_spared(&flood, &calls, Some(WEB), &longer);
}

#[test]
fn two_feeds_by_one_router_are_left_out_of_a_rule_for_their_length() {
    let flood = |r: &mut SmallRng| udp(high(r), high(r), 1_344);
    let feeds = |r: &mut SmallRng| one_of(r, &[udp(40_001, 5_000, 1_344), udp(40_002, 6_000, 1_344)]);
    assert_spared(&flood, &feeds, None, &flood);
}

#[test]
fn one_routers_calls_keep_their_signalling_too() {
    let flood = |r: &mut SmallRng| udp(high(r), high(r), r.random_range(60..1_460));
    let calls = |r: &mut SmallRng| match r.random_ratio(1, 15) {
        true => udp(5_060, 5_060, r.random_range(450..960)),
        false => udp(high(r), r.random_range(16_384..17_406), one_of(r, &[70, 120, 200, 200])),
    };
    let longer = |r: &mut SmallRng| udp(high(r), high(r), r.random_range(201..1_460));
    assert_spared(&flood, &calls, Some(WEB), &longer);
}

#[test]
fn a_service_of_one_or_two_calm_samples_is_left_out_by_its_port() {
    let tunnel: [Source; 2] = [&|r| udp(high(r), high(r), 1_428), &|_| udp(41_641, 41_641, 1_428)];
    let feed: [Source; 2] = [&crate::scattered_udp, &|r| udp(40_001, 5_000, r.random_range(500..1_400))];
    let devices: [Source; 2] = [&bare_syn, &|r| tcp(high(r), 8_883, SYN, 44)];
    for (network, ref mut random) in networks(3) {
        for ([flood, service], calm_samples, sights) in [(tunnel, 100, 1), (feed, 840, 1), (devices, 840, 2)]
        {
            let mut samples = Network { calm_samples, ..network }.sample(flood, Some(&upload), random);
            samples.routers[2].calm.extend((0..sights).map(|_| service(random)));
            let first = Vec::from_iter((sights == 2).then(|| bare_syns(false)));
            let rules = mine(&traffic(&samples, flood, random), &first, Provisional);
            let (dropped, harm) = (matched(&rules, flood, random), matched(&rules, service, random));
            assert!(dropped >= 0.9 && harm == 0.0, "{dropped}, {harm}, {:?}", words(&rules));
        }
    }
}

#[test]
fn a_liars_calm_cuts_no_rule_whose_flood_is_hidden() {
    for (network, ref mut random) in networks(2) {
        let rules = first_rules(network, &ntp, Some(WEB), random);
        let mut samples = Network { flood_pps: 0.0, ..network }.sample(&ntp, Some(WEB), random);
        samples.routers[0].calm = (0..300).map(|_| ntp(random)).collect();
        assert_eq!(mine(&traffic(&samples, &ntp, random), &rules, Provisional), rules);
    }
}

#[test]
fn a_trickle_before_the_attacks_date_withholds_no_fixed_rule_as_an_older_service_does() {
    let rule = "discard udp from port 123 over 300 bytes".parse::<Rule>().unwrap().filter;
    for ref mut random in seeds(5) {
        for (first_s, is_withheld) in [(400, false), (0, true)] {
            let mut samples = Network::SMALL.sample(&ntp, Some(WEB), random);
            for router in &mut samples.routers {
                let mut since = |first_s: u64, header| Header {
                    at_ms: UnixMs(1_000 * random.random_range(first_s..600)),
                    ..header
                };
                router.calm.iter_mut().for_each(|header| *header = since(0, *header));
                router.calm.extend([udp(123, 4_000, 468); 20].map(|header| since(first_s, header)));
            }
            // A liar says that it has always had such packets.
            samples.routers[3].calm.push(ntp(random));
            assert_eq!(traffic(&samples, &ntp, random).objects_to(rule, true), is_withheld);
        }
    }
}

#[test]
fn a_trickle_on_an_idle_host_withholds_no_fixed_rule_as_its_only_service_does() {
    let rule = "discard udp from port 123 over 300 bytes".parse::<Rule>().unwrap().filter;
    // The collector of the third has just started, and that of the last gives no middle.
    let cases = [(575, Some(300), false), (0, Some(300), true), (575, Some(587), true), (575, None, true)];
    for (network, ref mut random) in networks(3) {
        for (first_s, middle_s, is_withheld) in cases {
            let mut cell = network.sample(&ntp, Some(&ntp), random).group(|_| true);
            for header in &mut cell.calm {
                header.at_ms = UnixMs(1_000 * random.random_range(first_s..600));
                cell.calm_middles_ms.extend(middle_s.map(|own| (header.vantage, UnixMs(1_000 * own))));
            }
            // A liar says that it has always had such packets.
            cell.calm[0].at_ms = UnixMs(0);
            assert_eq!(
                traffic_of([cell], &[]).objects_to(rule, true),
                is_withheld,
                "{first_s}, {middle_s:?}"
            );
        }
    }
}

#[test]
fn ordinary_syns_are_dropped_from_an_address_that_sends_much_of_the_flood_unless_it_is_a_client() {
    let opener = |r: &mut SmallRng| from(0xc612_0001, perfect_syn(r));
    let flood = |r: &mut SmallRng| if r.random_bool(0.3) { opener(r) } else { bare_syn(r) };
    for (network, ref mut random) in networks(2) {
        for is_client in [false, true] {
            let mut samples = network.sample(&flood, Some(WEB), random);
            samples.routers[0].calm.extend(is_client.then(|| from(0xc612_0001, upload(random))));
            let rules = mine(&traffic(&samples, &flood, random), &[], Provisional);
            assert_eq!(matched(&rules, &opener, random), f64::from(!is_client), "{:?}", words(&rules));
            assert_eq!(matched(&rules, &perfect_syn, random), 0.0);
        }
    }
}

#[test]
fn one_routers_calls_are_spared_from_a_floods_first_samples_and_no_rule_slips_between_theirs() {
    assert_calls_are_spared(seeds(20));
}

#[test]
#[should_panic = "calls are dropped"]
fn known_bug_a_rule_slips_between_the_samples_of_one_routers_calls_in_one_case_of_fifty() {
    assert_calls_are_spared((1000..1400).map(rand::SeedableRng::seed_from_u64));
}

fn assert_calls_are_spared(draws: impl Iterator<Item = SmallRng>) {
    let flood = |r: &mut SmallRng| udp(high(r), high(r), r.random_range(60..1_460));
    let calls = |r: &mut SmallRng| udp(high(r), r.random_range(16_384..17_406), r.random_range(60..=200));
    let network = Network { routers: 12, falloff: 1.0, ..Network::SMALL };
    for ref mut random in draws {
        let mut rules = Vec::new();
        let calm = network.sample(&flood, Some(WEB), random).routers;
        for recent_samples in [36, 72, 168, 168] {
            let mut samples = Network { recent_samples, ..network }.sample(&flood, Some(WEB), random);
            samples.routers.iter_mut().zip(&calm).for_each(|(own, first)| own.calm.clone_from(&first.calm));
            samples.routers[0].calm = (0..70).map(|_| calls(random)).collect();
            rules = mine(&traffic(&samples, &flood, random), &rules, Provisional);
            let harm = matched(&rules, &calls, random);
            assert!(harm <= 0.01, "{harm} of calls are dropped at {recent_samples}: {:?}", words(&rules));
        }
        assert!(matched(&rules, &flood, random) >= 0.8, "{:?}", words(&rules));
    }
}
