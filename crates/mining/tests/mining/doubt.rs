//! Traffic that may be a service, where the samples cannot tell.

use floodwatch_mining::InDoubt::{self, Divert, Drop};
use floodwatch_mining::Maturity::{Provisional, Settled};
use floodwatch_mining::{Traffic, mine};
use floodwatch_model::flowspec::{Match, Rule, bare_syns};
use floodwatch_model::header::Header;
use floodwatch_model::sample::Sample;
use floodwatch_model::time::UnixMs;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::floods::{PLAIN, bare_syn, ntp, scattered_udp};
use crate::traffic::{
    ACK, Network, SYN, Samples, Source, VICTIMS, from, headers_of, high, matched, named, tcp, udp, words,
};
use crate::{WEB, networks, seeds};

fn seen(samples: &Samples, flood: Source, in_doubt: InDoubt, random: &mut SmallRng) -> Traffic {
    Traffic::new(&headers_of([named(samples, flood, random)]), &[], in_doubt)
}

fn ntp_rule() -> Match {
    "discard udp from port 123 over 300 bytes".parse::<Rule>().unwrap().filter
}

#[test]
fn where_nothing_is_in_doubt_a_policy_that_may_divert_filters_all_the_same() {
    for (network, ref mut random) in networks(1) {
        for ((name, flood), (whose, victim)) in
            PLAIN.into_iter().flat_map(|own| VICTIMS.map(|other| (own, other)))
        {
            let seen = seen(&network.sample(&flood, Some(&victim), random), &flood, Divert, random);
            let rules = mine(&seen, &[], Provisional);
            let harm = matched(&rules, &victim, random);
            assert!(
                !seen.falls_short(&rules) && harm <= 0.01,
                "{name} on {whose}: {harm}, {:?}",
                words(&rules)
            );
        }
    }
}

#[test]
fn a_service_by_one_router_that_looks_like_the_flood_is_dropped_only_if_nothing_can_divert() {
    let network = Network { routers: 12, falloff: 1.0, ..Network::SMALL };
    for ref mut random in seeds(3) {
        for (flood, in_doubt) in
            [&ntp as Source, &scattered_udp].into_iter().flat_map(|own| [(own, Drop), (own, Divert)])
        {
            let mut samples = network.sample(flood, Some(WEB), random);
            let hasty = mine(&seen(&samples, flood, in_doubt, random), &[], Provisional);
            samples.routers[0].calm[..30].fill_with(|| flood(random));
            let seen = seen(&samples, flood, in_doubt, random);
            for rules in [mine(&seen, &[], Settled), mine(&seen, &hasty, Settled)] {
                let lost = matched(&rules, flood, random);
                assert!(if in_doubt == Divert { lost <= 0.01 } else { lost >= 0.9 }, "{:?}", words(&rules));
                assert_eq!(seen.falls_short(&rules), in_doubt == Divert);
            }
        }
    }
}

#[test]
fn a_service_that_has_begun_lately_withholds_a_fixed_rule_if_the_policy_may_divert() {
    let random = &mut SmallRng::seed_from_u64(0);
    let mut samples = Network::SMALL.sample(&ntp, Some(WEB), random);
    for router in &mut samples.routers {
        router.calm.extend((0..20).map(|_| Header { at_ms: UnixMs(1), ..ntp(random) }));
    }
    let objects = |in_doubt| seen(&samples, &ntp, in_doubt, random).objects_to(ntp_rule(), true);
    assert_eq!([Drop, Divert].map(objects), [false, true]);
}

#[test]
fn a_service_that_enters_only_by_routers_that_export_no_ports_withholds_a_fixed_rule() {
    let portless =
        |own: Header| Header { source_port: 0, destination_port: 0, guesses: Sample::UNSURE_PORTS, ..own };
    for ref mut random in seeds(3) {
        for (has_service, in_doubt, is_withheld) in
            [(true, Drop, true), (false, Drop, false), (false, Divert, true)]
        {
            let mut samples = Network::SMALL.sample(&ntp, Some(WEB), random);
            for router in &mut samples.routers[..2] {
                router.calm[..if has_service { 100 } else { 0 }].fill_with(|| ntp(random));
                router.calm.iter_mut().for_each(|own| *own = portless(*own));
            }
            assert_eq!(seen(&samples, &ntp, in_doubt, random).objects_to(ntp_rule(), false), is_withheld);
        }
    }
}

#[test]
fn a_liar_that_swells_its_calm_makes_no_service_of_ordinary_packets_without_ports() {
    let quic = |r: &mut SmallRng| udp(high(r), 443, 1_250);
    let victim = |r: &mut SmallRng| if r.random_bool(0.2) { quic(r) } else { WEB(r) };
    for ref mut random in seeds(3) {
        for liar in 0..4 {
            let mut samples = Network::SMALL.sample(&ntp, Some(&victim), random);
            // Where ports are exported it swells the other traffic, and elsewhere the packets that may match.
            let swollen = samples.routers[liar].calm.iter_mut();
            swollen.filter(|own| (own.length == 1_250) == (liar < 2)).for_each(|own| own.weight *= 100.0);
            for own in samples.routers[..2].iter_mut().flat_map(|router| &mut router.calm) {
                (own.source_port, own.destination_port, own.guesses) = (0, 0, Sample::UNSURE_PORTS);
            }
            assert!(!seen(&samples, &ntp, Drop, random).objects_to(ntp_rule(), true), "router {liar}");
        }
    }
}

#[test]
fn a_liar_that_leaves_ordinary_packets_or_their_ports_out_of_its_calm_makes_no_service_of_the_others() {
    let portless =
        |own: Header| Header { source_port: 0, destination_port: 0, guesses: Sample::UNSURE_PORTS, ..own };
    let victim = |r: &mut SmallRng| if r.random_bool(0.2) { udp(high(r), 443, 1_250) } else { WEB(r) };
    for ref mut random in seeds(3) {
        for portless_routers in [2, 3] {
            let mut samples = Network::SMALL.sample(&ntp, Some(&victim), random);
            samples.routers[2].calm.retain(|own| own.protocol == Sample::TCP);
            for own in samples.routers[..portless_routers].iter_mut().flat_map(|router| &mut router.calm) {
                *own = portless(*own);
            }
            assert!(!seen(&samples, &ntp, Drop, random).objects_to(ntp_rule(), true), "{portless_routers}");
        }
    }
}

#[test]
fn expected_syns_are_taken_to_be_ordinary_ones_and_leave_the_rule_for_bare_syns() {
    let random = &mut SmallRng::seed_from_u64(0);
    let samples = Network::SMALL.sample(&bare_syn, Some(WEB), random);
    let mut headers = headers_of([named(&samples, &bare_syn, random)]);
    for group in headers.groups.values_mut() {
        group.calm.retain(|own| own.tcp_flags != Some(SYN));
    }
    headers.expected = vec!["tcp syn to port 443".parse().unwrap()];
    let seen = Traffic::new(&headers, &[], Drop);
    let longer = Match { shorter_than: Some(100), ..bare_syns(false) };
    assert_eq!([bare_syns(false), longer].map(|rule| seen.forbids(rule)), [false, true]);
}

#[test]
fn a_syn_inside_a_connections_record_may_be_bare_unless_lone_syns_show_the_clients_lengths() {
    for ref mut random in seeds(3) {
        for (lone_share, in_doubt, stands) in [(0.0, Drop, true), (0.0, Divert, false), (0.1, Divert, true)] {
            let connections = |r: &mut SmallRng| match r.random_bool(lone_share) {
                true => tcp(high(r), 443, SYN, 60),
                false => Header {
                    is_merged: true,
                    guesses: Sample::UNSURE_LENGTH,
                    ..tcp(high(r), 443, SYN | ACK | Sample::PSH, 700)
                },
            };
            let seen = seen(
                &Network::SMALL.sample(&bare_syn, Some(&connections), random),
                &bare_syn,
                in_doubt,
                random,
            );
            let rules = mine(&seen, &[bare_syns(false)], Provisional);
            assert_eq!(
                (rules.contains(&bare_syns(false)), seen.falls_short(&rules)),
                (stands, !stands),
                "{:?}",
                words(&rules)
            );
        }
    }
}

#[test]
fn new_traffic_that_a_liar_echoes_gets_no_bold_rule_if_the_policy_may_divert() {
    for ref mut random in seeds(3) {
        let mut samples = Network::SMALL.sample(&scattered_udp, Some(WEB), random);
        let quiet = Network { flood_pps: 0.0, ..Network::SMALL }.sample(&scattered_udp, Some(WEB), random);
        samples.routers[2..].clone_from_slice(&quiet.routers[2..]);
        let lost = |in_doubt| {
            let rules = mine(&seen(&samples, &scattered_udp, in_doubt, random), &[], Settled);
            matched(&rules, &scattered_udp, random) > 0.01
        };
        assert_eq!([Drop, Divert].map(lost), [true, false]);
    }
}

#[test]
fn a_later_vector_from_one_address_falls_short_from_a_tenth_if_the_policy_may_divert() {
    let both =
        |r: &mut SmallRng| if r.random_bool(0.12) { from(7, udp(5_000, 6_000, 1_400)) } else { ntp(r) };
    let network = Network { recent_samples: 1_200, ..Network::SMALL };
    for ref mut random in seeds(3) {
        let headers = headers_of([network.sample(&both, Some(WEB), random).group(|own| own.protocol == 17)]);
        let falls_short =
            |in_doubt| Traffic::new(&headers, &[ntp_rule()], in_doubt).falls_short(&[ntp_rule()]);
        assert_eq!([Drop, Divert].map(falls_short), [false, true]);
    }
}

#[test]
fn expected_traffic_is_spared_before_any_of_it_has_come() {
    let players = |r: &mut SmallRng| udp(high(r), 27_015, r.random_range(500..1_400));
    let polls = |r: &mut SmallRng| udp(161, high(r), 300);
    let snmp_rule = "discard udp from port 161".parse::<Rule>().unwrap().filter;
    for (network, ref mut random) in networks(2) {
        for rows in [&[][..], &["udp to port 27015", "udp from port 161"]] {
            let mut headers = headers_of([named(
                &network.sample(&scattered_udp, Some(WEB), random),
                &scattered_udp,
                random,
            )]);
            headers.expected = rows.iter().map(|row| row.parse().unwrap()).collect();
            let seen = Traffic::new(&headers, &[], Drop);
            let rules = mine(&seen, &[], Provisional);
            assert!(matched(&rules, &scattered_udp, random) >= 0.95, "{:?}", words(&rules));
            let lost = matched(&rules, &players, random) + matched(&rules, &polls, random);
            assert_eq!((lost > 0.0, seen.objects_to(snmp_rule, true)), (rows.is_empty(), !rows.is_empty()));
            assert!(!seen.objects_to(ntp_rule(), true));
        }
    }
}

#[test]
#[should_panic(expected = "the quiet host's game is dropped")]
fn known_bug_a_carpets_rule_drops_a_quiet_hosts_only_service_if_that_is_a_small_part_of_the_calm() {
    let random = &mut SmallRng::seed_from_u64(0);
    let game = |r: &mut SmallRng| Header { destination: [203, 0, 113, 200].into(), ..scattered_udp(r) };
    let mut samples = Network::SMALL.sample(&scattered_udp, Some(WEB), random);
    samples.routers[3].calm[0] = game(random);
    let rules = mine(&seen(&samples, &scattered_udp, Divert, random), &[], Settled);
    assert!(matched(&rules, &game, random) <= 0.01, "the quiet host's game is dropped");
}
