//! Services that are a small part of the victim's packets, or that enter by one router.

use floodwatch_mining::Maturity::{Provisional, Settled};
use floodwatch_mining::mine;
use floodwatch_mining::ordinary::bare_syns;
use floodwatch_model::header::Header;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::floods::{bare_syn, perfect_syn};
use crate::traffic::{
    ACK, Network, SYN, Source, first_rules, high, matched, one_of, tcp, traffic, udp, words,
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
        assert!(matched(&hasty, service, random) > 0.9);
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
