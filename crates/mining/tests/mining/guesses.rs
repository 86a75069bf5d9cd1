//! Exports that lack a field, or give a guess for it.

use floodwatch_mining::Maturity::Provisional;
use floodwatch_mining::mine;
use floodwatch_model::attack::Vector;
use floodwatch_model::flowspec::{Rule, cover};
use floodwatch_model::header::Header;
use floodwatch_model::sample::Sample;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::floods::ntp;
use crate::traffic::{SYN, Source, high, matched, one_of, tcp, traffic, traffic_of, udp, words};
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
