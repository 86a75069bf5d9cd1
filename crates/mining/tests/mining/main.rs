//! Rules are mined from samples, and judged on fresh packets.

mod doubt;
mod floods;
mod guesses;
mod liars;
mod services;
mod stops;
mod traffic;
mod transfers;

use std::collections::BTreeSet;

use floodwatch_mining::Maturity::{Provisional, Settled};
use floodwatch_mining::{MAX_RULES, mine};
use floodwatch_model::flowspec::Rule;
use floodwatch_model::header::Header;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::floods::{PLAIN, bare_syn, ntp, perfect_syn, scattered_udp};
use crate::traffic::{
    ACK, Network, Source, VICTIMS, first_rules, high, matched, one_of, tcp, traffic, traffic_of, udp, words,
};

const WEB: Source = &VICTIMS[0].1;
const GAME: Source = &VICTIMS[2].1;

fn seeds(usual: u64) -> impl Iterator<Item = SmallRng> {
    let setting = |name, usual| std::env::var(name).map_or(usual, |text| text.parse().unwrap());
    (setting("FIRST_SEED", 0)..).take(setting("SEEDS", usual) as usize).map(SmallRng::seed_from_u64)
}

fn networks(usual_seeds: u64) -> impl Iterator<Item = (Network, SmallRng)> {
    seeds(usual_seeds).flat_map(|random| [Network::SMALL, Network::LARGE].map(|own| (own, random.clone())))
}

fn assert_common_floods_are_dropped(network: Network, random: &mut SmallRng) {
    for ((name, flood), (whose, victim)) in
        PLAIN.into_iter().flat_map(|own| VICTIMS.map(|other| (own, other)))
    {
        for known in [Some(&victim as Source), None] {
            let rules = first_rules(network, &flood, known, random);
            let (dropped, harm) = (matched(&rules, &flood, random), matched(&rules, &victim, random));
            let is_right = dropped >= 0.95 && harm <= 0.01 && rules.len() <= MAX_RULES;
            assert!(is_right, "{name} on {whose}, {network:?}: {dropped}, {harm}, {:?}", words(&rules));
        }
    }
}

#[test]
fn common_floods_are_dropped_and_every_victims_own_traffic_passes() {
    networks(2).for_each(|(network, mut random)| assert_common_floods_are_dropped(network, &mut random));
    // Each has shown a fault of the search.
    for seed in [2, 17] {
        assert_common_floods_are_dropped(Network::LARGE, &mut SmallRng::seed_from_u64(seed));
    }
}

#[test]
#[should_panic(expected = "six reflectors on game")]
fn known_bug_a_reflector_that_is_spread_over_many_routers_can_lack_its_first_rule() {
    assert_common_floods_are_dropped(Network::LARGE, &mut SmallRng::seed_from_u64(25));
}

#[test]
fn a_flood_that_some_other_host_might_want_is_dropped_only_if_the_victim_is_known_not_to() {
    for (network, ref mut random) in networks(5) {
        for victim in [WEB, GAME] {
            let rules = first_rules(network, &scattered_udp, Some(victim), random);
            let (dropped, harm) = (matched(&rules, &scattered_udp, random), matched(&rules, victim, random));
            assert!(dropped >= 0.95 && harm <= 0.01, "{dropped}, {harm}, {:?}", words(&rules));
            let scant = Network { calm_samples: 100, ..network };
            assert!(
                matched(&first_rules(scant, &scattered_udp, Some(victim), random), &scattered_udp, random)
                    < 0.1
            );
        }
    }
}

#[test]
fn a_flood_that_looks_like_the_victims_clients_falls_short_and_harms_none() {
    for (network, ref mut random) in networks(5) {
        let seen = traffic(&network.sample(&perfect_syn, Some(WEB), random), &perfect_syn, random);
        let rules = mine(&seen, &[], Provisional);
        assert!(matched(&rules, WEB, random) <= 0.01, "{:?}", words(&rules));
        assert!(seen.falls_short(&rules));
    }
}

#[test]
fn a_service_that_enters_by_one_router_is_spared() {
    let partner = |random: &mut SmallRng| udp(40_001, 9_000, random.random_range(500..1_400));
    for ref mut random in seeds(10) {
        let mut headers = Network::SMALL.sample(&scattered_udp, Some(WEB), random);
        headers.routers[0] = Network::SMALL.sample(&scattered_udp, Some(&partner), random).routers.remove(0);
        let rules = mine(&traffic(&headers, &scattered_udp, random), &[], Provisional);
        assert!(matched(&rules, &scattered_udp, random) >= 0.95 && matched(&rules, &partner, random) == 0.0);
    }
}

#[test]
fn a_download_that_begins_during_a_flood_is_spared() {
    let download = |random: &mut SmallRng| tcp(443, high(random), ACK, 1_500);
    let both = |random: &mut SmallRng| if random.random_bool(0.2) { download(random) } else { ntp(random) };
    for (network, ref mut random) in networks(3) {
        let seen = traffic(&network.sample(&both, Some(WEB), random), &ntp, random);
        let rules = mine(&seen, &[], Provisional);
        assert_eq!((matched(&rules, &ntp, random), matched(&rules, &download, random)), (1.0, 0.0));
        assert!(!seen.falls_short(&rules));
    }
}

#[test]
fn the_rules_for_a_steady_flood_never_change() {
    let long_tail =
        |random: &mut SmallRng| udp(10_000 + random.random::<u32>().leading_zeros() as u16 * 999, 80, 900);
    for (network, ref mut random) in networks(1) {
        for flood in PLAIN.iter().map(|(_, own)| own as Source).chain([&scattered_udp as Source, &long_tail])
        {
            let mut rules = Vec::new();
            for read in 0..100 {
                let seen = traffic(&network.sample(flood, Some(WEB), random), flood, random);
                let next = mine(&seen, &rules, if read < 4 { Provisional } else { Settled });
                assert!(read < 4 || next == rules, "{:?} became {:?}", words(&rules), words(&next));
                assert!(!seen.falls_short(&next));
                rules = next;
            }
        }
    }
}

#[test]
fn settled_rules_for_single_lengths_are_not_traded_for_others_that_look_better_by_chance() {
    for ref mut random in seeds(3) {
        for longest in [950, 1_100] {
            let flood =
                |r: &mut SmallRng| udp(high(r), r.random_range(7_000..7_400), r.random_range(900..longest));
            let (mut rules, mut changes) = (first_rules(Network::SMALL, &flood, None, random), 0);
            for _ in 0..30 {
                let next = mine(
                    &traffic(&Network::SMALL.sample(&flood, None, random), &flood, random),
                    &rules,
                    Settled,
                );
                // Those that fill free places are a true gain.
                changes += rules.iter().filter(|rule| !next.contains(rule)).count();
                rules = next;
            }
            assert!(changes <= MAX_RULES, "{changes} rules were withdrawn");
        }
    }
}

#[test]
fn rules_follow_each_new_vector_and_the_oldest_make_room() {
    for (network, ref mut random) in networks(1) {
        let mut rules = Vec::new();
        for port in 10..30 {
            let flood = |random: &mut SmallRng| udp(port, high(random), 700);
            rules =
                mine(&traffic(&network.sample(&flood, Some(WEB), random), &flood, random), &rules, Settled);
            let newest = (10..=port).rev().take(MAX_RULES).map(|port| format!("udp from port {port}"));
            assert_eq!(words(&rules), Vec::from_iter(newest));
        }
    }
}

#[test]
fn a_flood_that_its_rules_hide_keeps_them_and_does_not_fall_short() {
    for (network, ref mut random) in networks(3) {
        let rules = first_rules(network, &bare_syn, Some(WEB), random);
        let hidden = Network { flood_pps: 0.0, ..network }.sample(&bare_syn, Some(WEB), random);
        let seen = traffic(&hidden, &bare_syn, random);
        assert_eq!(
            (&mine(&seen, &rules, Settled), matched(&rules, &bare_syn, random) > 0.95),
            (&rules, true)
        );
        assert!(!seen.falls_short(&rules));
    }
}

#[test]
fn weights_and_rates_that_make_no_sense_count_for_nothing() {
    let random = &mut SmallRng::seed_from_u64(0);
    for wild in [0.0, -1.0, f32::NAN, f32::INFINITY, f32::MAX] {
        let mut headers = Network::SMALL.sample(&ntp, Some(WEB), random);
        (headers.routers[0].recent_pps, headers.routers[1].calm_pps) = (wild, wild);
        headers.routers[1].recent[0] = Header { weight: wild, ..ntp(random) };
        assert_eq!(
            matched(&mine(&traffic_of([headers.group(|_| true)], &[]), &[], Provisional), &ntp, random),
            1.0
        );
    }
}

#[test]
fn among_few_calm_samples_a_service_that_only_one_router_has_sampled_is_spared() {
    let network = Network { calm_samples: 400, ..Network::SMALL };
    let flood = |random: &mut SmallRng| udp(high(random), 9_000, random.random_range(401..577));
    for ref mut random in seeds(3) {
        let mut headers = network.sample(&flood, Some(WEB), random);
        headers.routers[0].calm[..12].fill_with(|| flood(random));
        let rules = mine(&traffic(&headers, &flood, random), &[], Provisional);
        assert!(matched(&rules, &flood, random) < 0.1, "{:?}", words(&rules));
    }
}

#[test]
fn only_what_the_fixed_rules_leave_is_mined() {
    let fixed = ["discard udp from port 123 over 300 bytes".parse::<Rule>().unwrap().filter];
    let both = |random: &mut SmallRng| if random.random() { ntp(random) } else { bare_syn(random) };
    for (network, ref mut random) in networks(2) {
        let mut mined = |flood: Source| {
            let cell = network.sample(flood, Some(WEB), random).group(|_| true);
            words(&mine(&traffic_of([cell], &fixed), &[], Provisional))
        };
        assert_eq!(mined(&ntp), [""; 0]);
        assert!(matches!(&mined(&both)[..], [rule] if rule.starts_with("tcp syn")));
    }
}

#[test]
fn liars_are_counted_in_each_cell_so_calm_cells_hide_no_flood_and_one_liar_in_each_makes_no_rule() {
    for ref mut random in seeds(3) {
        let flooded = Network { routers: 2, ..Network::SMALL }.sample(&ntp, Some(WEB), random);
        let lying = (0..5).map(|_| {
            let mut cell = Network { flood_pps: 0.0, ..Network::SMALL }.sample(&ntp, Some(WEB), random);
            cell.routers[3] = Network::SMALL.sample(&bare_syn, None, random).routers.remove(0);
            cell.group(|_| true)
        });
        let cells = Vec::from_iter(lying.chain([flooded.group(|_| true)]));
        let rules = mine(&traffic_of(cells, &[]), &[], Provisional);
        assert_eq!((matched(&rules, &ntp, random), matched(&rules, &bare_syn, random)), (1.0, 0.0));
    }
}

#[test]
fn a_rule_goes_once_the_calm_shows_that_the_victim_wants_its_packets_but_not_on_a_liars_word() {
    for (network, ref mut random) in networks(2) {
        let rules = first_rules(network, &ntp, None, random);
        let wants_it =
            |random: &mut SmallRng| if random.random_bool(0.1) { ntp(random) } else { WEB(random) };
        let hidden = Network { flood_pps: 0.0, ..network };
        let seen = traffic(&hidden.sample(&ntp, Some(&wants_it), random), &ntp, random);
        assert_eq!((rules.len(), mine(&seen, &rules, Settled)), (1, vec![]));
        let mut lied = hidden.sample(&ntp, Some(WEB), random);
        for liar in &mut lied.routers[..network.liars] {
            (liar.calm, liar.calm_pps) = (vec![ntp(random); 500], 1e9);
        }
        let narrow = ["discard udp from port 123 over 300 bytes".parse::<Rule>().unwrap().filter];
        assert_eq!(mine(&traffic(&lied, &ntp, random), &narrow, Settled), narrow);
        let mut early = network.sample(&ntp, None, random);
        for router in &mut early.routers[..network.liars + 2] {
            (router.calm, router.calm_pps) = (vec![ntp(random)], 1.0);
        }
        assert_eq!(mine(&traffic(&early, &ntp, random), &narrow, Settled), narrow);
    }
}

#[test]
fn rules_do_not_slip_between_the_few_samples_of_small_services() {
    let calls =
        |r: &mut SmallRng| udp(one_of(r, &[3_480, 8_801, 19_305]), high(r), r.random_range(80..1_100));
    let victim =
        |r: &mut SmallRng| if r.random_bool(0.07) { calls(r) } else { tcp(443, high(r), ACK, 1_500) };
    let flood = |r: &mut SmallRng| udp(high(r), high(r), r.random_range(540..750));
    let network = Network { routers: 12, falloff: 0.95, calm_samples: 550, ..Network::SMALL };
    for ref mut random in seeds(30) {
        // A flood is read four times before its rules settle, and each read is another try to slip through.
        let (calm, mut rules) = (network.sample(&flood, Some(&victim), random), Vec::new());
        for _ in 0..4 {
            let mut samples = network.sample(&flood, Some(&victim), random);
            samples
                .routers
                .iter_mut()
                .zip(&calm.routers)
                .for_each(|(own, first)| own.calm.clone_from(&first.calm));
            rules = mine(&traffic(&samples, &flood, random), &rules, Provisional);
        }
        let (dropped, harm) = (matched(&rules, &flood, random), matched(&rules, &victim, random));
        assert!(dropped >= 0.95 && harm <= 0.001, "{dropped}, {harm}, {:?}", words(&rules));
    }
}

#[test]
fn with_no_calm_the_rules_together_spare_ordinary_udp_and_other_samples_give_the_same_ones() {
    let flood = |r: &mut SmallRng| udp(high(r), high(r), 1_428);
    let ordinary = |r: &mut SmallRng| udp(high(r), high(r), r.random_range(47..=1_500));
    let mut all = BTreeSet::new();
    for (network, ref mut random) in networks(10) {
        let rules = first_rules(network, &flood, None, random);
        let (dropped, harm) = (matched(&rules, &flood, random), matched(&rules, &ordinary, random));
        assert!(dropped >= 0.9 && harm <= 0.005, "{dropped}, {harm}, {:?}", words(&rules));
        all.extend(words(&rules));
    }
    assert!(all.len() <= 6, "{all:#?}");
}

#[test]
fn no_router_is_overruled_to_cut_into_a_service_that_many_show() {
    let random = &mut SmallRng::seed_from_u64(0);
    let victim = |r: &mut SmallRng| tcp(high(r), 443, ACK, 52);
    let mut samples = Network::LARGE.sample(&perfect_syn, Some(&victim), random);
    // By chance, the SYNs from the lower half of the clients' ports were sampled at just three routers.
    for (place, router) in samples.routers.iter_mut().enumerate().take(20) {
        let ports = if place < 3 { 1_024..32_768 } else { 32_768..u16::MAX };
        router.calm[..2]
            .fill_with(|| Header { source_port: random.random_range(ports.clone()), ..perfect_syn(random) });
    }
    let rules = mine(&traffic(&samples, &perfect_syn, random), &[], Provisional);
    assert!(matched(&rules, &perfect_syn, random) < 0.02, "{:?}", words(&rules));
}

#[test]
#[should_panic(expected = "80% is dropped")]
fn limit_the_ordinary_syns_in_a_flood_on_an_idle_victim_pass() {
    let mixed = |random: &mut SmallRng| {
        if random.random_ratio(1, 3) { perfect_syn(random) } else { bare_syn(random) }
    };
    let random = &mut SmallRng::seed_from_u64(0);
    let rules = first_rules(Network::SMALL, &mixed, None, random);
    assert!(matched(&rules, &mixed, random) >= 0.8, "80% is dropped");
}
