//! Exports that lack a field, or give a guess for it.

use floodwatch_mining::Maturity::{Provisional, Settled};
use floodwatch_mining::mine;
use floodwatch_model::attack::Vector;
use floodwatch_model::flowspec::{Rule, bare_syns, cover};
use floodwatch_model::header::Header;
use floodwatch_model::sample::Sample;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::floods::{bare_syn, ntp};
use crate::traffic::{
    ACK, Network, SYN, Source, from, high, matched, one_of, tcp, traffic, traffic_of, udp, words,
};
use crate::{WEB, networks};

type Export = fn(Header) -> Header;

fn with_mean(length: u16, header: Header) -> Header {
    Header { length, guesses: Sample::UNSURE_LENGTH, ..header }
}

#[test]
fn rules_that_count_as_enough_drop_the_packets_and_not_just_their_samples() {
    let players = |r: &mut SmallRng| {
        let lengths = one_of(r, &[(60, 200), (1_200, 1_400)]);
        udp(high(r), 27_015, r.random_range(lengths.0..lengths.1))
    };
    let cases: [(Source, Export, Source); 3] = [
        (&|r| udp(high(r), 27_015, one_of(r, &[300, 1_100])), |own| with_mean(700, own), &players),
        (
            &|r| udp(high(r), 80, 1_200),
            |own| Header { guesses: Sample::UNSURE_PORTS, ..udp(0, 0, own.length) },
            WEB,
        ),
        (
            &|r| tcp(high(r), 443, SYN, 124),
            |own| Header { guesses: Sample::UNSURE_FLAGS, tcp_flags: None, ..own },
            WEB,
        ),
    ];
    for (network, ref mut random) in networks(3) {
        for (flood, export, victim) in cases {
            let exported = |r: &mut SmallRng| export(flood(r));
            let seen = traffic(&network.sample(&exported, Some(victim), random), &exported, random);
            let rules = mine(&seen, &[], Provisional);
            assert!(matched(&rules, flood, random) >= 0.9 || seen.falls_short(&rules), "{:?}", words(&rules));
            assert!(matched(&rules, victim, random) <= 0.01, "{:?}", words(&rules));
        }
    }
}

#[test]
fn routers_that_export_no_ports_withhold_no_fixed_rule_and_hide_no_service_that_the_others_show() {
    let rule = "discard udp from port 123 over 300 bytes".parse::<Rule>().unwrap().filter;
    for (network, ref mut random) in networks(3) {
        for (source_port, is_withheld) in [(40_000, false), (123, true)] {
            let victim =
                |r: &mut SmallRng| if r.random_bool(0.3) { udp(source_port, 443, 1_250) } else { WEB(r) };
            let mut samples = network.sample(&ntp, Some(&victim), random);
            for header in samples.routers.iter_mut().step_by(2).flat_map(|own| &mut own.calm) {
                (header.source_port, header.destination_port, header.guesses) = (0, 0, Sample::UNSURE_PORTS);
            }
            let seen = traffic(&samples, &ntp, random);
            assert_eq!([true, false].map(|is_needed| seen.objects_to(rule, is_needed)), [is_withheld; 2]);
            assert!(seen.forbids(rule), "a mined rule spares what may match");
        }
    }
}

#[test]
fn a_fixed_rule_is_judged_by_a_flows_mean_length() {
    let (cached, fixed) = (
        |r: &mut SmallRng| with_mean(468, ntp(r)),
        Vec::from_iter(cover(&[Vector::Ntp], &[], false).matches),
    );
    for (network, ref mut random) in networks(1) {
        let seen = traffic_of(
            [network.sample(&cached, Some(WEB), random).group(|own| own.source_port == 123)],
            &fixed,
        );
        assert!(seen.is_covered_by(&fixed) && !seen.falls_short(&fixed));
    }
}

#[test]
fn the_rule_for_bare_syns_stands_beside_cached_connections_unless_their_syns_are_bare() {
    for (network, ref mut random) in networks(2) {
        for (syn_length, stands) in [(60, true), (40, false)] {
            let connections = |r: &mut SmallRng| {
                let flags = one_of(r, &[SYN, SYN | ACK | Sample::PSH, ACK | Sample::PSH, ACK]);
                let record = Header { is_merged: true, ..tcp(high(r), 443, flags, syn_length) };
                if flags == SYN { record } else { with_mean(r.random_range(100..1_400), record) }
            };
            let seen = traffic(&network.sample(&bare_syn, Some(&connections), random), &bare_syn, random);
            let rules = mine(&seen, &[bare_syns(false)], Provisional);
            assert_eq!(rules.contains(&bare_syns(false)), stands, "{:?}", words(&rules));
        }
    }
}

#[test]
fn bots_that_find_no_room_among_the_rules_fall_short_and_a_transfer_beside_a_botnet_does_not() {
    let bot = |number: u16| from(number.into(), with_mean(1_400, udp(5_000 * number, 27_015, 1_400)));
    let transfer = |_: &mut SmallRng| from(99, with_mean(1_344, udp(62_001, 5_000, 1_344)));
    let players = |r: &mut SmallRng| udp(high(r), 27_015, r.random_range(60..400));
    for ref mut random in crate::seeds(3) {
        for (bots, transfers) in [(11, 0), (8, 12)] {
            let mut samples = Network::SMALL.sample(&|_| bot(1), Some(&players), random);
            samples
                .routers
                .iter_mut()
                .for_each(|own| own.recent = (1..=bots).flat_map(|it| [bot(it); 6]).collect());
            let seen = traffic_of([samples.group(|_| true)], &[]);
            let rules = mine(&seen, &[], Provisional);
            for router in &mut samples.routers {
                router.recent.extend((0..transfers).map(|_| transfer(random)));
            }
            let seen = traffic_of([samples.group(|_| true)], &[]);
            let rules = mine(&seen, &rules, Settled);
            let dropped = matched(&rules, &|r| bot(r.random_range(1..=bots)), random);
            assert_eq!(seen.falls_short(&rules), dropped < 0.9, "{dropped}, {:?}", words(&rules));
            assert_eq!(matched(&rules, &transfer, random), 0.0, "{:?}", words(&rules));
            assert!(matched(&rules, &players, random) <= 0.01, "{:?}", words(&rules));
        }
    }
}
