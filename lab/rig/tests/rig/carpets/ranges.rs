//! Carpets that fill no prefix, or not all of it at once.

use std::net::Ipv4Addr;

use super::*;

pub type Kind = fn(&str, f64) -> Traffic;

/// UDP of any size to one port, which needs the ceiling.
pub fn surge(victim: &str, pps: f64) -> Traffic {
    flood(Vector::Udp, victim, pps).packets(only(udp(Port::Any, Port::Is(80), [300, 1300])))
}

/// The addresses are counted from the start of a /16.
pub fn address(block: u8, place: u32) -> Ipv4Addr {
    (u32::from(Ipv4Addr::new(10, 2 * block, 0, 0)) + place).into()
}

/// The prefixes that make up a range, each with its share of it.
pub fn pieces(block: u8, range: Range<u32>) -> impl Iterator<Item = (String, f64)> {
    let pieces = ipnet::Ipv4Subnets::new(address(block, range.start), address(block, range.end - 1), 0);
    pieces.map(move |it| (it.to_string(), f64::from(1 << (32 - it.prefix_len())) / range.len() as f64))
}

pub fn attacks_in(outcome: &Outcome, block: u8) -> Vec<&Attack> {
    let block = net(&format!("{}/16", address(block, 0)));
    outcome.attacks().into_iter().filter(|it| it.victim.is_some_and(|it| block.contains(&it))).collect()
}

#[test]
fn the_end_of_a_range_is_named_though_it_is_under_its_own_limit() {
    let ranges = [0..160, 0..1280, 0..2560, 96..256, 1792..3072];
    for scene in layouts(70.0) {
        for (kind, pps) in [(syn as Kind, 1.5e5), (surge, 2.5e6)] {
            let all = || (1..).zip(ranges.clone()).flat_map(|(block, range)| pieces(block, range));
            let floods = all().map(|(to, share)| kind(&to, share * pps).during(WARM..70.0));
            let outcome = run(&scene.clone().sampling(0..8, 2048), floods);
            all().for_each(|(to, _)| assert_covered(&outcome, &to, 45..70));
        }
    }
}

#[test]
fn a_trickle_beside_a_carpet_is_no_end_of_it() {
    for scene in layouts(50.0) {
        let floods = [syn("10.2.0.0/22", 1e6), syn("10.2.4.0/24", 3e4), syn("10.2.9.0/28", 2.5e4)];
        run(&scene, floods.map(|it| it.during(WARM..50.0))).assert_victims(["10.2.0.0/22"]);
    }
}

pub fn sweep(block: u8, addresses: u32, round_s: f64, pps: f64) -> impl Iterator<Item = Traffic> + Clone {
    (0..256).map(move |step| {
        let (each, step_s) = (addresses / 256, round_s / 256.0);
        let (to, _) = pieces(block, step * each..(step + 1) * each).next().unwrap();
        ntp(&to, pps).during(WARM + f64::from(step) * step_s..70.0).pulsed(step_s, round_s - step_s)
    })
}

#[test]
fn a_carpet_that_walks_through_its_addresses_comes_to_stay_named() {
    let sweeps = [(256, 2.0), (256, 3.0), (256, 4.0), (256, 6.0), (1024, 5.0)];
    let floods =
        (1..).zip(sweeps).flat_map(|(block, (addresses, round_s))| sweep(block, addresses, round_s, 3e5));
    for scene in layouts(70.0) {
        let outcome = run(&scene.sampling(0..8, 2048), floods.clone());
        for (block, (addresses, _)) in (1..).zip(sweeps) {
            let attacks = Vec::from_iter(attacks_in(&outcome, block).iter().map(ToString::to_string));
            assert!(attacks.len() <= 16, "{}: {attacks:#?}", outcome.title);
            pieces(block, 0..addresses).for_each(|(to, _)| assert_covered(&outcome, &to, 45..70));
        }
    }
}

/// Each of its hosts is far over the floor while the carpet passes it.
#[test]
fn so_does_a_loud_one_and_a_host_that_is_attacked_inside_it_still_gets_its_own_name() {
    for scene in scenes(70.0) {
        let host = ntp("10.2.1.9", 4e6).during(55.0..70.0);
        let outcome =
            run(&scene.sampling(0..8, 2048).checked_every(999), sweep(1, 1024, 5.4, 1.4e7).chain([host]));
        assert_covered(&outcome, "10.2.0.0/22", 42..70);
        let later = outcome.attacks().into_iter().filter(|it| it.shown.start > 42.0);
        assert_eq!(Vec::from_iter(later.filter_map(|it| it.victim)), [net("10.2.1.9")]);
    }
}

#[test]
fn a_carpet_that_hops_between_the_parts_of_its_block_comes_to_stay_named() {
    let carpets = [(256, 0.1), (16, 0.2)];
    let floods = (1..).zip(carpets).flat_map(|(block, (parts, stay_s))| {
        (0..(30.0 / stay_s) as u32).map(move |hop| {
            let part = ((hop * hop).wrapping_mul(0x9e37_79b1) >> 24) % parts;
            let at_s = WARM + f64::from(hop) * stay_s;
            ntp(&format!("{}/24", address(block, 256 * part)), 3e5).during(at_s..at_s + stay_s)
        })
    });
    for scene in layouts(60.0) {
        let outcome = run(&scene.sampling(0..8, 1000), floods.clone());
        ["10.2.0.0/16", "10.4.0.0/20"].iter().for_each(|it| assert_covered(&outcome, it, 42..60));
    }
}

#[test]
fn the_stretches_of_a_thin_carpet_that_walks_are_seldom_named_inside_it() {
    for scene in layouts(70.0) {
        let outcome =
            run(&scene.sampling(0..8, 1000), (1..=8).flat_map(|block| sweep(block, 4096, 5.0, 6e4)));
        let is_last = |&block: &u8| {
            let attacks = attacks_in(&outcome, block).into_iter();
            attacks.skip_while(|it| it.victim.is_some_and(|it| it.prefix_len() > 20)).count() == 1
        };
        assert!((1..=8).filter(is_last).count() >= 7, "{outcome}");
    }
}

#[test]
fn a_thin_carpet_that_stops_walking_narrows() {
    for scene in layouts(70.0) {
        let steps = (0..192).map(|step| {
            let at_s = WARM + f64::from(step) * 5.0 / 64.0;
            ntp(&format!("{}/26", address(1, step % 64 * 64)), 6e4).during(at_s..at_s + 5.0 / 64.0)
        });
        let outcome =
            run(&scene.sampling(0..8, 1000), steps.chain([ntp("10.2.3.0/24", 6e4).during(45.0..70.0)]));
        assert!(attack_on(&outcome, "10.2.0.0/20").shown.end < 60.0, "{outcome}");
        assert_covered(&outcome, "10.2.3.0/24", 45..70);
    }
}

#[test]
fn a_restart_ends_no_carpet_that_walks() {
    let blocks = [1, 3, 4, 5, 6];
    for at_s in [48.3, 50.0, 52.7] {
        let scene = scene(65.0).sampling(0..8, 1000).fault(at_s..at_s + 0.5, Fault::Kill(Collectors(0..1)));
        let outcome = run(&scene, (1..=6).flat_map(walk));
        blocks.iter().for_each(|&it| assert_covered(&outcome, &format!("{}/24", address(it, 0)), 48..65));
        let later = blocks.iter().flat_map(|&it| attacks_in(&outcome, it)).filter(|it| it.shown.start > at_s);
        assert_eq!(later.count(), 0, "{outcome}");
    }
}

/// The second block's round takes 4 s.
fn walk(block: u8) -> impl Iterator<Item = Traffic> + Clone {
    sweep(block, 256, 3.0 + f64::from(block) / 2.0, 1e5)
}

#[test]
#[should_panic = "has no name"]
fn known_bug_a_walk_of_four_seconds_can_stay_named_as_halves_that_end_in_turn() {
    for seed in 1..=60 {
        let outcome = run(&scene(60.0).seed(seed).sampling(0..8, 1000), (1..=6).flat_map(walk));
        assert_covered(&outcome, "10.4.0.0/24", 42..60);
    }
}

fn assert_many_short_carpets_name_no_block(layout: Layout) {
    let floods = (1..=3).flat_map(|block| {
        let part = move |part: u32| ntp(&format!("{}/24", address(block, 256 * (part * 95 % 256))), 3e4);
        (1..=30).map(move |it| part(it).during(WARM..31.0)).chain([part(0).during(34.0..50.0)])
    });
    let outcome = run(&scene(45.0).layout(layout).sampling(0..8, 2048), floods);
    assert!(outcome.victims().iter().all(|it| it.prefix_len() > 20), "a block is named: {outcome}");
}

#[test]
fn many_short_carpets_at_once_do_not_make_their_block_one() {
    assert_many_short_carpets_name_no_block(Layout::Single);
}

#[test]
fn nor_do_they_behind_lone_vantages() {
    assert_many_short_carpets_name_no_block(Layout::Lone);
}

#[test]
fn short_carpets_in_turn_do_not_make_their_block_one() {
    for (scene, hops) in layouts(60.0).flat_map(|scene| [3, 8].map(|hops| (scene.clone(), hops))) {
        let floods = (1..=8).flat_map(|block| {
            (1..=hops).map(move |hop| {
                let (to, at_s) = (address(block, 256 * (hop * 95 % 256)), 27.0 + f64::from(3 * hop));
                let pps = if hop < hops { 3e4 + 5e3 * f64::from(block) } else { 9e4 };
                ntp(&format!("{to}/24"), pps).during(at_s..if hop < hops { at_s + 1.0 } else { 60.0 })
            })
        });
        let victims = run(&scene.sampling(0..8, 2048), floods).victims();
        assert!(victims.len() >= 8 && victims.iter().all(|it| it.prefix_len() >= 24), "{victims:?}");
    }
}

/// Each lies across the middle of a prefix that it does not nearly fill.
const ACROSS: [Range<u32>; 5] = [15_360..17_408, 32_512..33_024, 1792..2304, 112..144, 15_872..17_408];

#[test]
fn a_range_across_the_middle_of_a_wide_prefix_is_held_against_one_limit() {
    for scene in scenes(70.0) {
        for (kind, pps) in [(syn as Kind, 8.5e4), (surge, 1.65e6)] {
            let all = || (1..).zip(ACROSS).flat_map(|(block, range)| pieces(block, range));
            let outcome = run(&scene, all().map(|(to, share)| kind(&to, share * pps).during(WARM..60.0)));
            all().for_each(|(to, _)| assert_covered(&outcome, &to, 42..60));
            assert_eq!(still_open(&outcome), [], "{outcome}");
        }
    }
}

#[test]
fn so_a_range_under_that_limit_has_no_name() {
    for (scene, (kind, pps)) in
        scenes(50.0).flat_map(|it| [(syn as Kind, 3e4), (surge, 6e5)].map(|kind| (it.clone(), kind)))
    {
        let all = (1..).zip(ACROSS).flat_map(|(block, range)| pieces(block, range));
        let floods = all.map(|(to, share)| kind(&to, share * pps).bytes(60..=60).during(WARM..50.0));
        run(&scene, floods).assert_victims([]);
    }
}

/// Each pair touches at the edge of a /16 or /32.
const SIDES: [[&str; 2]; 4] = [
    ["10.1.255.0/24", "10.2.0.0/24"],
    ["10.4.240.0/20", "10.5.0.0/22"],
    ["10.7.255.192/26", "10.8.0.0/24"],
    ["2001:db8:ffff::/48", "2001:db9::/48"],
];

/// Each side has this share of its own limit, without the loudest router.
fn across_edges(scene: Scene, (kind, host_limit): (Kind, f64), shares: [f64; 2]) -> Outcome {
    let side = |(to, share): (&str, f64)| {
        let limit = host_limit * f64::from(floodwatch_rule::tiers::breadth(net(to)));
        kind(to, share * limit * 8.0 / 7.0).during(WARM..60.0)
    };
    run(&scene.checked_every(999), SIDES.into_iter().flat_map(|pair| pair.into_iter().zip(shares)).map(side))
}

const SHORT_SYNS: (Kind, f64) = (|to, pps| syn(to, pps).bytes(60..=60), 2e4);

fn wide_rows() -> [Listing; 2] {
    [listing("10.0.0.0/8"), listing("2001:db8::/29")]
}

#[test]
fn a_range_across_the_edge_of_a_slash_16_is_held_against_one_limit() {
    for (scene, kind) in scenes(70.0).flat_map(|it| [SHORT_SYNS, (surge, 4e5)].map(|kind| (it.clone(), kind)))
    {
        for (shares, shards) in [([0.8, 0.8], 1), ([0.8, 0.8], 4), ([0.8, 2.0], 1)] {
            let outcome = across_edges(scene.clone().shards(shards).listing(wide_rows()), kind, shares);
            SIDES.as_flattened().iter().for_each(|side| assert_covered(&outcome, side, 45..60));
            assert_eq!(still_open(outcome.assert_victims(SIDES.concat())), [], "{outcome}");
        }
    }
}

/// The two sides of each edge lie in different rows.
const PARTING_ROWS: [&str; 6] =
    ["10.0.0.0/15", "10.2.0.0/15", "10.4.0.0/16", "10.0.0.0/8", "10.8.0.0/13", "2001:db9::/32"];

/// The known bug below has SYNs at the shares that the surge has here.
#[test]
fn but_not_if_a_side_has_under_half_of_its_limit_or_another_row() {
    for (scene, (kind, shares)) in scenes(60.0)
        .flat_map(|it| [(SHORT_SYNS, [0.6, 0.3]), ((surge, 4e5), [0.8, 0.35])].map(|kind| (it.clone(), kind)))
    {
        across_edges(scene.clone().listing(wide_rows()), kind, shares).assert_victims([]);
        across_edges(scene.listing(PARTING_ROWS.map(listing)), kind, [shares[0]; 2]).assert_victims([]);
    }
}

/// Neither side is over its limit, and one has under half of it. About a third of the seeds name a side all the same.
#[test]
#[should_panic = "the victims are not"]
fn known_bug_syns_at_four_fifths_of_their_floor_can_be_named() {
    for scene in (1..=40).map(|seed| scene(60.0).seed(seed)) {
        across_edges(scene.clone().listing(wide_rows()), SHORT_SYNS, [0.8, 0.35]).assert_victims([]);
        across_edges(scene.listing(PARTING_ROWS.map(listing)), SHORT_SYNS, [0.8, 0.8]).assert_victims([]);
    }
}

#[test]
fn a_restart_ends_no_prefix_that_has_only_a_share_of_its_ranges_limit() {
    for scene in scenes(70.0) {
        let all = || (1..).zip(ACROSS).flat_map(|(block, range)| pieces(block, range));
        let floods = all().map(|(to, share)| surge(&to, share * 1.65e6).during(WARM..70.0));
        let outcome = run(&scene.fault(48.0..48.5, Fault::Kill(Collectors(0..1))), floods);
        all().for_each(|(to, _)| assert_covered(&outcome, &to, 42..70));
    }
}

/// An open attack needs three quarters of its ceiling, so neither side lasts without the other.
#[test]
fn nor_does_it_end_the_sides_of_an_edge() {
    let sides = SIDES[0];
    for (scene, shards) in scenes(70.0).flat_map(|it| [1, 4].map(|shards| (it.clone(), shards))) {
        let scene =
            scene.shards(shards).listing(wide_rows()).fault(48.0..48.5, Fault::Kill(Collectors(0..1)));
        let outcome = run(&scene, sides.map(|to| surge(to, 6e5).during(WARM..70.0)));
        sides.iter().for_each(|side| assert_covered(&outcome, side, 42..70));
    }
}

/// The service has other ports and lengths, and three quarters of its own ceiling.
#[test]
#[should_panic = "the victims are not"]
fn known_bug_a_new_service_across_an_edge_from_a_carpet_is_named_with_it() {
    let [flooded, beside] = SIDES[0];
    let traffic =
        [surge(flooded, 3e6).during(WARM..50.0), service(Role::DnsServer, beside, 6e5).during(34.0..50.0)];
    run(&scene(50.0).sampling(0..8, 4096).listing(wide_rows()), traffic).assert_victims([flooded]);
}

#[test]
fn a_higher_floor_ends_the_attacks_on_a_range() {
    let limits = Limits { floor_pps: Some(1_000_000), floor_bps: Some(1_000_000_000), ..Limits::default() };
    let rows = wide_rows().map(|row| Listing { limits, ..row });
    let scene = scene(60.0).listing(wide_rows()).change(48.0, Change::Relist(rows.into()));
    let within = ["10.20.127.0/24", "10.20.128.0/24"];
    let scene = scene.with_all(within.map(|to| SHORT_SYNS.0(to, 4e4).during(WARM..60.0)));
    let outcome = across_edges(scene, SHORT_SYNS, [0.8, 0.8]);
    assert_eq!(still_open(outcome.assert_victims(SIDES.concat().into_iter().chain(within))), []);
}

#[test]
fn a_side_of_a_range_that_begins_after_the_other_has_its_name_needs_only_half_of_its_limit() {
    for scene in scenes(60.0) {
        let floods = [SHORT_SYNS.0("10.2.127.0/24", 7e4), SHORT_SYNS.0("10.2.128.0/24", 4e4)];
        let outcome =
            run(&scene, floods.into_iter().zip([WARM, 36.0]).map(|(it, from)| it.during(from..50.0)));
        assert_eq!(still_open(outcome.assert_victims(["10.2.127.0/24", "10.2.128.0/24"])), []);
    }
}
