//! Downloads and streams that begin during a flood of their own class.

use floodwatch_mining::Maturity::{Provisional, Settled};
use floodwatch_mining::mine;
use floodwatch_model::header::Header;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::traffic::{Network, Source, first_rules, from, high, matched, traffic_of, udp, words};
use crate::{WEB, networks};

fn flood(r: &mut SmallRng) -> Header {
    udp(r.random(), high(r), r.random_range(540..750))
}

fn download(r: &mut SmallRng) -> Header {
    udp(443, high(r), 1_278)
}

fn stream(_: &mut SmallRng) -> Header {
    from(0xc633_6401, udp(40_001, 5_000, 1_344))
}

#[test]
fn no_rule_grows_onto_a_new_transfer_at_all_routers_or_at_one_that_liars_echo() {
    for (network, ref mut random) in networks(2) {
        let first = first_rules(network, &flood, Some(WEB), random);
        for transfer in [&download as Source, &stream] {
            for (routers, is_hidden) in
                [(network.routers, false), (network.liars + 1, false), (2 * network.liars, true)]
            {
                let shown = Network { flood_pps: if is_hidden { 0.0 } else { network.flood_pps }, ..network };
                let mut samples = shown.sample(&flood, Some(WEB), random);
                for router in &mut samples.routers[..routers] {
                    let count = router.recent.len().div_ceil(4).max(2);
                    let weight = 0.15 * router.recent.len() as f32 / count as f32;
                    router.recent.extend((0..count).map(|_| Header { weight, ..transfer(random) }));
                }
                let seen = traffic_of([samples.group(|own| own.protocol == 17)], &[]);
                for (in_force, maturity) in [(&first[..], Settled), (&first, Provisional), (&[], Provisional)]
                {
                    let rules = mine(&seen, in_force, maturity);
                    assert_eq!(matched(&rules, transfer, random), 0.0, "{routers}: {:?}", words(&rules));
                    let outcome = (matched(&rules, &flood, random) >= 0.95, seen.falls_short(&rules));
                    assert!(
                        is_hidden || outcome == (true, false),
                        "{routers}: {outcome:?}, {:?}",
                        words(&rules)
                    );
                }
            }
        }
    }
}

#[test]
fn a_flood_that_begins_as_quic_or_as_a_few_streams_gets_its_rule() {
    let bots = |r: &mut SmallRng| from(r.random_range(1..4), udp(high(r), 20_480, 1_322));
    for (network, ref mut random) in networks(2) {
        for flood in [&download as Source, &bots] {
            let rules = first_rules(network, flood, Some(WEB), random);
            assert!(matched(&rules, flood, random) >= 0.95, "{:?}", words(&rules));
        }
    }
}

#[test]
fn a_later_vector_of_many_streams_gets_its_rule_and_one_of_few_falls_short() {
    for (network, ref mut random) in networks(2) {
        let first = first_rules(network, &flood, Some(WEB), random);
        for (sources, is_mined) in [(10, true), (2, false)] {
            let bots = |r: &mut SmallRng| from(r.random_range(1..=sources), udp(high(r), 20_480, 1_322));
            let seen =
                traffic_of([network.sample(&bots, Some(WEB), random).group(|own| own.protocol == 17)], &[]);
            let rules = mine(&seen, &first, Settled);
            assert_eq!(
                (matched(&rules, &bots, random) >= 0.95, seen.falls_short(&rules)),
                (is_mined, !is_mined)
            );
        }
    }
}
