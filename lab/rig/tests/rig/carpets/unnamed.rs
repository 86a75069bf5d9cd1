//! A block that passes the rule is never calm, even while it has no name.

use super::ranges::{address, pieces, surge, sweep};
use super::*;

/// Its links are so large that no flood here raises an alarm on them, which would hide a clear.
fn wide_links(until_s: f64) -> impl Iterator<Item = Scene> {
    let large = |scene: Scene| scene.carrier(|routers| routers.median_gbps = 7.0).sampling(0..8, 2048);
    scenes(until_s).map(move |scene| large(scene).checked_every(999))
}

/// They are each under their ceiling, and too few for a carpet on their block.
fn scattered_carpets(seconds: Range<f64>) -> [Traffic; 1] {
    [surge("10.2.0.0/16", 4.8e6).scattered(24, 28).during(seconds)]
}

fn hops(stay_s: f64, pps: f64, seconds: Range<f64>) -> impl Iterator<Item = Traffic> {
    (0..((seconds.end - seconds.start) / stay_s) as u32).map(move |hop| {
        let (part, at_s) =
            ((hop * hop).wrapping_mul(0x9e37_79b1) >> 24, seconds.start + f64::from(hop) * stay_s);
        ntp(&format!("{}/24", address(1, 256 * part)), pps).during(at_s..at_s + stay_s)
    })
}

#[test]
fn a_carpet_that_hops_never_reads_clear() {
    for (stay_s, pps) in [(0.03, 3e5), (0.1, 3e5), (0.1, 1e5), (0.25, 1e5), (0.5, 6e4), (1.0, 6e4)] {
        for scene in wide_links(70.0) {
            let outcome = run(&scene, hops(stay_s, pps, WARM..60.0));
            assert_eq!(outcome.clear_s(32.0..60.0), 0.0, "hops of {stay_s} s at {pps}: {outcome}");
        }
    }
}

#[test]
fn nor_does_a_thin_one_that_walks() {
    for (addresses, round_s) in [(256, 4.0), (4096, 30.0), (65_536, 10.0), (65_536, 39.0)] {
        for scene in wide_links(70.0) {
            let outcome = run(&scene, sweep(1, addresses, round_s, 7e4));
            assert_eq!(outcome.clear_s(32.0..70.0), 0.0, "{addresses} in {round_s} s: {outcome}");
        }
    }
}

#[test]
fn a_block_with_no_name_is_listed_and_reads_unknown_until_it_has_gone() {
    for scene in wide_links(60.0) {
        let outcome = run(&scene, scattered_carpets(WARM..44.0));
        assert_eq!((outcome.clear_s(33.0..44.0), outcome.unknown_s(48.0..60.0)), (0.0, 0.0), "{outcome}");
        let listed = outcome.unconfirmed("10.2.0.0/16");
        assert!(listed.iter().any(|it| it.start < 34.0 && it.end > 43.0), "{listed:?}");
    }
}

#[test]
fn or_until_it_has_been_learned() {
    let outcome = run(&wide_links(120.0).next().unwrap(), scattered_carpets(WARM..120.0));
    assert!(outcome.unknown_s(WARM..45.0) > 10.0 && outcome.unknown_s(90.0..120.0) == 0.0, "{outcome}");
}

#[test]
fn a_liar_cannot_make_a_block_unknown() {
    let lies = pieces(1, 15_360..17_408)
        .map(|(to, _)| forgery(Vector::Syn, &to, 1e6).through([2]).during(WARM..45.0));
    assert_eq!(run(&wide_links(45.0).next().unwrap(), lies).unknown_s(WARM..45.0), 0.0);
}

#[test]
fn nor_can_a_few_hosts_that_are_each_under_their_limit_whatever_a_liar_adds() {
    let hosts = (1..=7).map(|host| format!("10.2.{}.9", 30 * host));
    let games = hosts
        .zip(0..)
        .flat_map(|(host, place)| [surge(&host, 2.5e5), syn(&host, 1.2e4).bytes(60..=60).through([place])]);
    let decoys = forgery(Vector::Udp, "10.2.0.0/16", 5e6).scattered(10, 32).through([7]);
    let outcome =
        run(&wide_links(50.0).next().unwrap(), games.chain([decoys]).map(|it| it.during(WARM..50.0)));
    assert_eq!(outcome.assert_victims([]).unknown_s(WARM..50.0), 0.0);
}

#[test]
fn nor_can_dozens_of_servers_that_start_together_under_their_ceilings() {
    for (scene, (count, pps)) in wide_links(50.0)
        .flat_map(|it| [(24, 1.5e5), (24, 3e5), (40, 3e5), (100, 6e4)].map(|n| (it.clone(), n)))
    {
        let servers = surge("10.2.0.0/16", f64::from(count) * pps).scattered(count, 32).during(WARM..50.0);
        let outcome = run(&scene, [servers]);
        assert_eq!(outcome.assert_victims([]).unknown_s(WARM..50.0), 0.0, "{count} of {pps}");
        assert_eq!(outcome.history.unconfirmed, [].into(), "{count} of {pps}");
    }
}

/// Each host has 15 times its ceiling for 50 ms, and is under it in every window.
#[test]
fn a_flood_that_hops_from_host_to_host_does_not_pass_for_servers() {
    let hops = (0..300_u32).map(|hop| {
        let (place, at_s) =
            ((hop * hop + 7 * hop).wrapping_mul(0x9e37_79b1) >> 16, WARM + f64::from(hop) * 0.05);
        surge(&address(1, place).to_string(), 6e6).during(at_s..at_s + 0.05)
    });
    for scene in wide_links(45.0) {
        let outcome = run(&scene, hops.clone());
        assert_eq!(outcome.clear_s(34.0..45.0), 0.0, "{outcome}");
    }
}

/// UDP that only a ceiling makes a flood. It goes to so many `hosts` of a /16 at a time, and then moves on.
fn host_hops(hosts: u32, stay_s: f64, pps: f64, seconds: Range<f64>) -> impl Iterator<Item = Traffic> {
    (0..hosts * ((seconds.end - seconds.start) / stay_s) as u32).map(move |hop| {
        let place = (hop * hop + 7 * hop).wrapping_mul(0x9e37_79b1) >> 16;
        let at_s = seconds.start + f64::from(hop / hosts) * stay_s;
        surge(&address(1, place).to_string(), pps / f64::from(hosts)).during(at_s..at_s + stay_s)
    })
}

/// Dozens of servers in the same /16, each under its ceiling.
fn servers(seconds: Range<f64>) -> Traffic {
    surge("10.2.0.0/16", 3.6e6).scattered(24, 32).during(seconds)
}

/// The ceiling of a /16 is 1.2 million packets a second.
#[test]
fn twice_a_blocks_ceiling_ends_the_clear_in_two_seconds_whatever_its_dwell_links_or_company() {
    let mut clear = Vec::new();
    for scene in wide_links(36.0) {
        for stay_s in [0.01, 0.02, 0.05, 0.1, 0.5] {
            for (hosts, links, has_company) in [(1, 8, false), (1, 4, false), (4, 8, false), (1, 8, true)] {
                let flood = host_hops(hosts, stay_s, 2.4e6, WARM..36.0).map(|it| it.through(0..links));
                let outcome = run(&scene, flood.chain(has_company.then(|| servers(WARM..36.0))));
                // Hosts that are each under twice their ceiling are servers until the flood has left them.
                let as_servers_s = if hosts > 1 { 2.0 * stay_s } else { 0.0 };
                let clear_s = outcome.clear_s(WARM + 2.0 + as_servers_s..36.0);
                if clear_s > 0.0 {
                    clear.push(format!(
                        "{clear_s:.1} s: {hosts} for {stay_s} s, {links} links, {has_company}"
                    ));
                }
            }
        }
    }
    assert!(clear.is_empty(), "{clear:#?}");
}

#[test]
fn hops_that_are_only_just_over_the_blocks_ceiling_do_not_read_clear_either() {
    let mut clear = Vec::new();
    for (stay_s, pps) in [(0.01, 3e6), (0.02, 1.5e6), (0.05, 1.5e6), (0.05, 2e6), (0.1, 1.5e6)] {
        for scene in wide_links(45.0) {
            let clear_s = run(&scene, host_hops(1, stay_s, pps, WARM..45.0)).clear_s(34.0..45.0);
            if clear_s > 0.0 {
                clear.push(format!("{clear_s:.1} s: {stay_s} s at {pps}"));
            }
        }
    }
    assert!(clear.is_empty(), "{clear:#?}");
}

/// Each server enters through one router, so the liar's would be the second latest word of it.
#[test]
fn a_liar_cannot_make_it_seem_that_the_traffic_has_left_a_few_servers() {
    let traffic = (0..7).flat_map(|place| {
        let host = address(1, 8009 * place as u32).to_string();
        let claim = forgery(Vector::Udp, &host, 3e6).packets(only(udp(Port::Any, Port::Is(80), [300, 1300])));
        [surge(&host, 3e5).through([place]).during(WARM..40.0), claim.through([7]).during(WARM..WARM + 0.3)]
    });
    assert_eq!(run(&wide_links(40.0).next().unwrap(), traffic).assert_victims([]).unknown_s(WARM..40.0), 0.0);
}

#[test]
fn servers_that_stop_together_or_in_turn_leave_their_region_clear() {
    let in_turn = (0..24).map(|place| {
        let at_s = WARM + f64::from(place) * 0.1;
        surge(&address(1, 2711 * place).to_string(), 1.5e5).during(at_s..at_s + 4.0)
    });
    for traffic in [vec![servers(WARM..34.0)], in_turn.collect()] {
        for scene in wide_links(42.0) {
            assert_eq!(run(&scene, traffic.clone()).assert_victims([]).unknown_s(WARM..42.0), 0.0);
        }
    }
}

/// Each /24 has half of its floor, and together they have five times that of a /16.
#[test]
#[should_panic = "it reads clear"]
fn known_bug_a_carpet_over_several_listed_prefixes_reads_clear_if_each_is_under_its_floor() {
    let rows = (0..16).map(|part| listing(&format!("10.2.{part}.0/24"))).chain([listing("10.0.0.0/16")]);
    let scene = wide_links(40.0).next().unwrap().listing(rows);
    let outcome = run(&scene, [syn("10.2.0.0/20", 3e5).bytes(60..=60)]);
    assert!(outcome.clear_s(35.0..40.0) == 0.0, "it reads clear");
}
