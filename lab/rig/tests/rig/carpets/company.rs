//! A flood gets no less visible from more flood, nor from ordinary traffic of another shape or to other addresses.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;

/// Each with the most bits that a carpet in it adds.
const BLOCKS: [(&str, u8); 6] = [
    ("10.1.2.0/24", 4),
    ("10.1.16.0/20", 5),
    ("10.1.0.0/16", 5),
    ("2001:db9:7:1::/64", 0),
    ("2001:db9:7::/48", 10),
    ("2001:db9::/32", 12),
];
const VECTORS: [Vector; 9] = {
    use Vector::*;
    [Syn, SynAck, Rst, Ntp, Dns, Cldap, Fragment, Icmp, Gre]
};
const SERVICES: [Role; 7] = {
    use Role::*;
    [Web, Game, Vpn, NatPool, Resolver, Voice, Iperf]
};

fn draw_inside(rng: &mut SmallRng, block: IpNet, bits: u8) -> IpNet {
    (0..bits)
        .fold(block, |it, _| it.subnets(it.prefix_len() + 1).unwrap().nth(rng.random_range(0..2)).unwrap())
}

/// A host or a carpet.
fn draw_target(rng: &mut SmallRng, (block, deepest): (&str, u8)) -> String {
    let to_a_host = net(block).max_prefix_len() - net(block).prefix_len();
    let bits = if rng.random_ratio(1, 3) { to_a_host } else { rng.random_range(0..=deepest) };
    draw_inside(rng, net(block), bits).to_string()
}

fn draw_routers(rng: &mut SmallRng) -> Range<usize> {
    [0..8, 0..4, 3..8, 5..8].choose(rng).unwrap().clone()
}

/// Plays a story for each seed, and fails with all that `play` finds.
fn search(count: u64, play: impl Fn(&mut SmallRng, Scene) -> Option<String>) {
    let story = |seed| {
        let scene = scene(46.0).seed(seed).layout(LAYOUTS[seed as usize % 3]);
        play(&mut SmallRng::seed_from_u64(seed), scene)
    };
    let finds: Vec<_> = seeds(count).filter_map(story).collect();
    assert!(finds.is_empty(), "{} stories:\n{}", finds.len(), finds.join("\n"));
}

#[test]
fn a_second_flood_in_its_block_neither_ends_a_flood_nor_goes_unnamed() {
    search(40, |rng, scene| {
        let block = *BLOCKS.choose(rng).unwrap();
        let [first, second] = [(); 2].map(|()| draw_target(rng, block));
        let [vector, other] = [(); 2].map(|()| *VECTORS.choose(rng).unwrap());
        let (other, times) =
            (*[vector, other].choose(rng).unwrap(), *[0.5, 1.0, 10.0, 40.0].choose(rng).unwrap());
        let from_s = *[WARM, 32.0].choose(rng).unwrap();
        let traffic = [
            flood(vector, &first, 1e6).during(WARM..42.0),
            flood(other, &second, 1e6 * times).during(from_s..42.0),
        ];
        let outcome = run(&scene.sampling(0..8, 2048), traffic);
        let first_named_s = if from_s == WARM { 34 } else { 32 };
        let gaps =
            [first_gap(&outcome, net(&first), first_named_s..42), first_gap(&outcome, net(&second), 35..42)];
        (gaps != [None; 2] || !still_open(&outcome).is_empty()).then(|| {
            format!("{vector:?} {first}, {other:?} {second} x{times} at {from_s}: {gaps:?}\n{outcome}")
        })
    });
}

#[test]
fn no_service_beside_a_flood_hides_it() {
    search(40, |rng, scene| {
        let (block, role) = (*BLOCKS.choose(rng).unwrap(), *SERVICES.choose(rng).unwrap());
        let [victim, served] = [(); 2].map(|()| draw_target(rng, block));
        if net(&victim).contains(&net(&served)) || net(&served).contains(&net(&victim)) {
            return None;
        }
        let (vector, pps) = (*VECTORS.choose(rng).unwrap(), *[3e5, 1e6, 1e7].choose(rng).unwrap());
        let from_s = *[0.0, WARM - 3.0, WARM, WARM + 4.0].choose(rng).unwrap();
        let traffic = [
            flood(vector, &victim, 1e6).through(draw_routers(rng)).during(WARM..40.0),
            service(role, &served, pps).through(draw_routers(rng)).during(from_s..40.0),
        ];
        let outcome = run(&scene, traffic);
        let gap = first_gap(&outcome, net(&victim), 34..40)?;
        Some(format!("{vector:?} {victim} beside {role:?} {served} at {pps} from {from_s}: {gap}\n{outcome}"))
    });
}

#[test]
fn usual_traffic_of_its_class_elsewhere_in_its_block_hides_no_carpet() {
    for (served, carpet) in [("10.1.2.0/26", "10.1.2.192/26"), ("10.1.2.0/24", "10.1.128.0/18")] {
        for scene in layouts(40.0) {
            let traffic = [service(Role::Web, served, 1e7), syn(carpet, 4e5)];
            run(&scene.sampling(0..8, 4096), traffic).assert_victims([carpet]);
        }
    }
}

#[test]
fn nor_does_a_crowd_that_begins_with_it() {
    for (served, carpet) in [("10.1.2.0/26", "10.1.2.192/26"), ("10.1.2.9", "10.1.2.0/24")] {
        let traffic =
            [service(Role::Web, served, 3e6).during(WARM..40.0), syn(carpet, 4e5).during(32.0..40.0)];
        run(&scene(46.0), traffic).assert_one(carpet, 32.0..33.0, 42.0..43.0);
    }
}

#[test]
fn a_crowd_on_a_block_whose_halves_hold_different_services_is_no_carpet() {
    let vpn = |port, lengths| only(udp(port, Port::Is(1194), lengths));
    let half = |to, pps| service(Role::NatPool, to, pps).during(WARM..40.0);
    let (lower, upper) = (|pps| half("10.1.2.0/25", pps), || half("10.1.2.128/25", 4e4));
    let media = [lower(4e5), upper().packets(vpn(Port::Is(3478), [200, 1200]))];
    let tunnels =
        [lower(1.6e5).packets(vpn(EPHEMERAL, [100, 1100])), upper().packets(vpn(EPHEMERAL, [1400; 2]))];
    for scene in layouts(40.0) {
        let scene = scene.sampling(0..8, 64).carrier(|routers| routers.median_gbps = 0.05);
        run(&scene, media.clone()).assert_victims([]);
        run(&scene, tunnels.clone()).assert_victims([]);
    }
}

#[test]
fn what_is_under_a_carpets_limits_is_named_inside_it_only_if_it_is_on_one_host() {
    for scene in layouts(50.0) {
        for (to, names) in [("10.1.2.9", 2), ("10.1.0.0/16", 1)] {
            let traffic = [ntp("10.1.0.0/16", 8e5).during(WARM..45.0), syn(to, 3.8e4).during(33.0..44.0)];
            let outcome = run(&scene, traffic);
            assert!(
                outcome.victims().len() == names && outcome.attacks()[0].vectors == [Vector::Ntp],
                "{outcome}"
            );
        }
    }
}

#[test]
fn a_crowd_that_its_host_is_allowed_is_no_attack_inside_a_carpet() {
    let game = |pps| service(Role::Game, "10.1.2.9", pps);
    for scene in layouts(56.0) {
        let traffic = [game(8e4), game(5.2e5).during(34.0..50.0), syn("10.1.2.0/24", 4e5).during(WARM..50.0)];
        assert_eq!(
            run(&scene, traffic).assert_one("10.1.2.0/24", WARM..31.0, 51.0..54.0).vectors,
            [Vector::Syn]
        );
    }
}

#[test]
fn a_flood_inside_a_carpet_that_only_the_judges_sum_confirms_is_not_learned() {
    let scene = scene(125.0).routers(11).sampling(0..11, 256).carrier(|routers| routers.median_gbps = 0.2);
    let traffic = [
        ntp("10.1.2.0/24", 4e5).through(0..3).during(WARM..100.0),
        syn("10.1.2.3", 6.4e4).through(3..11).during(33.0..125.0),
    ];
    assert_eq!(still_open(&run(&scene.layout(Layout::Lone), traffic)), [net("10.1.2.3")]);
}

#[test]
fn the_neighbours_of_a_host_that_stands_out_stay_in_their_carpet() {
    let carpets = Vec::from_iter((1..=12).map(|case| format!("10.{}.2.128/26", 2 * case)));
    let hosts = Vec::from_iter((1..=12).map(|case| format!("10.{}.2.179", 2 * case)));
    let loud =
        (0..).zip(&hosts).map(|(case, host)| ntp(host, 3e5).during(32.0 + f64::from(case) / 12.0..36.0));
    let traffic = carpets.iter().map(|carpet| ntp(carpet, 1e6)).chain(loud).map(|it| it.bytes(1400..=1400));
    let outcome = run(&scene(40.0).sampling(0..8, 2048), traffic);
    outcome.assert_victims(carpets.iter().chain(&hosts).map(String::as_str));
    assert_eq!(still_open(&outcome).len(), carpets.len(), "{outcome}");
}

#[test]
fn a_crowd_elsewhere_in_its_block_hides_no_carpet_of_pings_fragments_or_sprayed_udp() {
    let carpet = "10.1.2.192/26";
    let [pings, fragments] = [Vector::Icmp, Vector::Fragment].map(|vector| flood(vector, carpet, 6e4));
    for flood in [pings, fragments, spray(carpet, 6e4)] {
        let crowd = service(Role::Game, "10.1.2.0/26", 6e5).during(WARM..40.0);
        run(&scene(40.0), [crowd, flood.during(32.0..40.0)]).assert_victims([carpet]);
    }
}

#[test]
fn no_carpet_reads_clear_while_nearly_all_exports_are_lost() {
    let scene = scene(45.0).fault(35.0..45.0, Fault::Exports { routers: 0..8, loss: 0.95, delay_s: 0.0 });
    for seed in seeds(6) {
        let outcome = run(&scene.clone().seed(seed), [syn("10.1.2.0/23", 6e5).during(40.0..45.0)]);
        assert_eq!(outcome.clear_s(41.2..45.0), 0.0, "it read clear");
    }
}

#[test]
fn the_parts_that_a_cell_sees_of_a_guards_carpet_are_no_attacks_of_their_own() {
    let guarded = Listing { guards: vec![guard(4..8)], ..listing("10.1.0.0/16") };
    let scene = scene(44.0).listing([guarded]).change(0.0, Change::Recell { routers: 4..8, cell: "edge" });
    let traffic = [syn("10.1.2.0/24", 1e6).through(4..8), syn("10.1.2.0/25", 1e5).through(0..4)];
    run(&scene, traffic).assert_one("10.1.2.0/24", WARM..31.0, 42.0..43.5);
}

#[test]
fn a_crowd_elsewhere_in_its_block_hides_no_carpet_of_gre() {
    let crowd = service(Role::Game, "10.1.2.0/26", 6e5).during(WARM..40.0);
    let carpet = flood(Vector::Gre, "10.1.2.192/26", 6e4).during(32.0..40.0);
    run(&scene(40.0), [crowd, carpet]).assert_victims(["10.1.2.192/26"]);
}

#[test]
fn a_busy_host_hides_no_carpet_on_the_addresses_next_to_it() {
    carpet_next_to_a_busy_host(90.0);
}

#[test]
fn nor_does_one_that_is_known_for_half_a_minute() {
    carpet_next_to_a_busy_host(WARM);
}

fn carpet_next_to_a_busy_host(from_s: f64) {
    let traffic = [
        service(Role::Web, "10.1.2.1", 3e6),
        syn("10.1.2.8/29", 8e4).bytes(60..=60).during(from_s..from_s + 10.0),
    ];
    for scene in layouts(from_s + 10.0) {
        run(&scene, traffic.clone()).assert_victims(["10.1.2.8/29"]);
    }
}

#[test]
fn nor_does_one_in_ipv6_however_close_it_lies() {
    let pairs = [
        ("2001:db9:7::1", "2001:db9:7:100::/56"),
        ("2001:dba:7::1", "2001:dba:7:2::/63"),
        ("2001:dbb:1::/48", "2001:dbb:100::/40"),
        ("2001:dbc:1::1", "2001:dbc:10::/44"),
    ];
    let traffic = pairs.map(|(served, carpet)| [service(Role::Web, served, 3e6), syn(carpet, 1.2e5)]);
    for scene in layouts(40.0) {
        run(&scene, traffic.concat()).assert_victims(pairs.map(|(_, carpet)| carpet));
    }
}

#[test]
fn a_crowd_that_comes_before_or_after_it_hides_no_carpet_of_acks_or_of_udp_to_one_port() {
    let carpet = "10.1.2.192/26";
    let udp = flood(Vector::Udp, carpet, 6e4).packets(only(udp(Port::Any, Port::Is(80), [1382; 2])));
    for (role, pps, flood) in [(Role::Web, 1e6, acks(carpet, 4e5)), (Role::Game, 3e5, udp)] {
        for (scene, from_s) in scenes(44.0).flat_map(|scene| [WARM, 35.8].map(|it| (scene.clone(), it))) {
            let crowd = service(role, "10.1.2.0/26", pps).during(from_s..44.0);
            run(&scene, [crowd, flood.clone().during(34.0..44.0)]).assert_victims([carpet]);
        }
    }
}

#[test]
fn nor_does_it_behind_lone_vantages_or_within_a_second() {
    let carpet = "10.1.2.192/26";
    for (layout, from_s) in [(Layout::Lone, 36.0), (Layout::Split, 35.0), (Layout::Split, 33.0)] {
        let crowd = service(Role::Web, "10.1.2.0/26", 1e6).during(from_s..40.0);
        run(&scene(40.0).layout(layout), [crowd, acks(carpet, 4e5).during(34.0..40.0)])
            .assert_victims([carpet]);
    }
}

#[test]
fn chance_does_not_part_the_services_of_a_site_that_begin_together() {
    let sites = prefixes(12, "2.0/26").into_iter().zip(prefixes(12, "2.192/26"));
    let traffic = sites.flat_map(|(web, cache)| [service(Role::Web, &web, 5e5), acks(&cache, 6e5)]);
    for seed in seeds(2) {
        run(&scene(30.0).seed(seed).checked_every(999), traffic.clone().map(|it| it.during(20.0..30.0)))
            .assert_victims([]);
    }
}

#[test]
#[should_panic = "too small"]
fn known_bug_a_carpet_lacks_what_enters_through_the_cell_of_a_denser_one_around_it() {
    let scene = scene(40.0).change(0.0, Change::Recell { routers: 4..8, cell: "second" });
    let inner = |pps| syn("10.1.2.0/25", pps).during(33.0..40.0);
    let traffic = [syn("10.1.2.0/24", 2e6).through(0..4), inner(6e5).through(0..4), inner(2e5).through(4..8)];
    assert!(attack_on(&run(&scene, traffic), "10.1.2.0/25").peak.pps > 400_000, "it is too small");
}

#[test]
fn a_crowd_that_is_learned_beside_a_carpet_of_acks_is_no_attack() {
    let traffic = [
        service(Role::Web, "10.1.2.0/26", 1e6).during(34.0..60.0),
        acks("10.1.2.192/26", 6e5).during(WARM..60.0),
    ];
    for seed in seeds(3) {
        run(&scene(60.0).seed(seed), traffic.clone()).assert_victims(["10.1.2.192/26"]);
    }
}

#[test]
#[should_panic = "the victims are not"]
fn known_bug_a_carpet_around_a_busier_host_is_named_in_pieces() {
    run(&scene(40.0), [service(Role::Web, "10.1.2.9", 3e6), syn("10.1.2.0/24", 4e5)])
        .assert_victims(["10.1.2.0/24"]);
}

fn around_a_busier_host(pps: f64, seed: u64) -> Outcome {
    let carpet = syn("10.1.2.0/24", pps).bytes(60..=60).during(WARM..50.0);
    run(&scene(68.0).seed(seed), [service(Role::Web, "10.1.2.9", 1e6), carpet])
}

fn are_both_pieces_named(outcome: &Outcome) -> bool {
    ["10.1.2.128/25", "10.1.2.64/26"].iter().all(|it| first_gap(outcome, net(it), 49..50).is_none())
}

/// So near the floor, both pieces are named in nine runs of ten at the higher rate, and in six at the lower.
#[test]
fn a_carpet_around_a_busier_host_is_held_against_one_limit() {
    for (pps, least_share) in [(8.5e4, 0.8), (6.5e4, 0.45)] {
        let is_right = |seed| {
            let outcome = around_a_busier_host(pps, seed);
            let have_ended = |longest, by_s| {
                let mut all = outcome.attacks().into_iter();
                all.all(|it| it.shown.end < by_s || it.victim.is_some_and(|it| it.prefix_len() > longest))
            };
            // A narrower piece is seldom sampled, so its end can take 15 s.
            assert!(have_ended(25, 56.0) && still_open(&outcome).is_empty(), "{outcome}");
            assert!(outcome.flooded("10.1.2.9").is_empty(), "{outcome}");
            are_both_pieces_named(&outcome) && have_ended(26, 56.0)
        };
        let right = seeds(20).filter(|&seed| is_right(seed)).count();
        assert!(right as f64 >= least_share * seeds(20).count() as f64, "{right} were right at {pps}");
    }
}

#[test]
#[should_panic = "a piece has no name"]
fn known_bug_a_piece_of_such_a_carpet_can_have_no_name_after_19_s() {
    for outcome in seeds(40).map(|seed| around_a_busier_host(6.5e4, seed)) {
        assert!(are_both_pieces_named(&outcome), "a piece has no name: {outcome}");
    }
}

#[test]
#[should_panic = "it reads clear"]
fn known_bug_its_region_can_read_clear_meanwhile() {
    for outcome in seeds(40).map(|seed| around_a_busier_host(6.5e4, seed)) {
        assert!(outcome.clear_s(40.0..50.0) == 0.0, "it reads clear: {outcome}");
    }
}

#[test]
fn widely_spread_traffic_hides_no_narrow_carpet() {
    let cases = [
        ("2001:db9:7::/48", "2001:db9:7:100::/56"),
        ("2001:db9:7::/48", "2001:db9:7:a550::/60"),
        ("2001:db9::/32", "2001:db9:4500::/40"),
        ("2001:db9::/32", "2001:db9:e410::/44"),
        ("10.1.2.0/24", "10.1.2.48/28"),
    ];
    for (scene, (block, carpet)) in scenes(40.0).flat_map(|it| cases.map(|case| (it.clone(), case))) {
        run(&scene, [service(Role::Web, block, 1.5e6), syn(carpet, 1.2e5)]).assert_victims([carpet]);
    }
}

#[test]
fn a_carpet_that_far_outgrows_a_busy_host_in_it_is_not_named_in_pieces() {
    let (hosts, carpets) = (prefixes(12, "2.9"), prefixes(12, "2.0/24"));
    let traffic =
        hosts.iter().zip(&carpets).flat_map(|(host, to)| [service(Role::Web, host, 3e5), syn(to, 4e5)]);
    for scene in scenes(34.0) {
        run(&scene.sampling(0..8, 2048).checked_every(999), traffic.clone())
            .assert_victims(carpets.iter().map(String::as_str));
    }
}

#[test]
fn a_carpet_that_far_outgrows_the_busy_hosts_in_it_is_seldom_named_in_pieces() {
    let (hosts, carpets) = (prefixes(12, "2.0/28"), prefixes(12, "2.0/24"));
    let traffic = hosts.iter().zip(&carpets).zip(0..).flat_map(|((hosts, to), place)| {
        [service(Role::Web, hosts, 2e6), syn(to, 1.5e6).during(36.5 + 0.07 * f64::from(place)..41.0)]
    });
    for scene in scenes(41.0) {
        let outcome = run(&scene.sampling(0..8, 2048).checked_every(999), traffic.clone());
        assert!(carpets.iter().filter(|it| outcome.victims().contains(&net(it))).count() >= 10, "{outcome}");
    }
}
