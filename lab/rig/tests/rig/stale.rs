//! Senders and owners that go by an old configuration, or by old baselines.

use std::ops::Range;

use floodwatch_rig::prelude::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const LAYOUTS: [Layout; 4] = [Layout::Twins, Layout::Split, Layout::Scattered, Layout::Lone];
const NEW_HOST: &str = "10.9.4.9/32";
const OLD_HOST: &str = "10.1.4.9/32";
const LISTED_AT_S: f64 = 32.0;

/// A prefix is added, which some senders take only much later. One of its hosts is flooded meanwhile, and then one
/// that they know.
fn with_late_senders(
    layout: Layout,
    late: Range<usize>,
    entrances: &[usize],
    seed: u64,
) -> (Outcome, Range<f64>) {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let from_s = LISTED_AT_S + rng.random_range(2.5..6.0);
    let flooded = from_s..from_s + rng.random_range(2.0..6.0);
    let rows = ["10.0.0.0/15", "10.9.0.0/16"].map(listing);
    let scene = Scene::new(62.0).seed(seed).servers(1).layout(layout).listing([rows[0].clone()]);
    let scene = scene
        .change(LISTED_AT_S, Change::Relist(rows.into()))
        .fault(31.0..rng.random_range(49.0..53.0), Fault::Unrevised(Collectors(late)))
        .with(flood(Vector::Ntp, NEW_HOST, 2e5).through(entrances.iter().copied()).during(flooded.clone()))
        .with(flood(Vector::Ntp, OLD_HOST, 1e5).during(47.0..49.0));
    (scene.checked_every(999).run(), flooded)
}

#[test]
fn a_flood_that_senders_do_not_know_to_protect_is_named_or_unwatched_and_never_clear() {
    for (seed, layout) in (0..).zip(LAYOUTS) {
        for late in [0..1, 1..2, 0..4, 0..8] {
            let (outcome, flooded) = with_late_senders(layout, late.clone(), &[0, 2, 4, 6], seed);
            let known = [outcome.flooded(NEW_HOST), outcome.history.unwatched.clone()].concat();
            let inside = flooded.start + 1.0..flooded.end - 0.5;
            let is_known = known.iter().any(|it| it.start <= inside.start && inside.end <= it.end);
            assert!(is_known && outcome.clear_s(inside) == 0.0, "{late:?}, {known:.1?}: {outcome}");
            assert!(!outcome.flooded(OLD_HOST).is_empty(), "{late:?}: {outcome}");
            assert!(outcome.clear_s(59.0..62.0) > 2.9, "{late:?}: {outcome}");
        }
    }
}

#[test]
fn a_twin_that_knows_the_prefix_is_read_in_place_of_one_that_does_not() {
    for layout in [Layout::Twins, Layout::Scattered] {
        for late in [0..1, 1..2] {
            let (outcome, _) = with_late_senders(layout, late, &[0, 4], 7);
            outcome.assert_victims([NEW_HOST, OLD_HOST]);
            assert!(outcome.history.unwatched.is_empty(), "{:?}", outcome.history.unwatched);
        }
    }
}

#[test]
fn edits_that_senders_take_a_second_late_blank_nothing() {
    for layout in LAYOUTS {
        let mut scene = Scene::new(50.0).servers(1).layout(layout).listing([listing("10.0.0.0/16")]);
        for edit in 1..10 {
            let rows = (0..=edit).map(|block| listing(&format!("10.{block}.0.0/16")));
            let at_s = WARM + 1.5 * f64::from(edit);
            scene = scene
                .change(at_s, Change::Relist(rows.collect()))
                .fault(at_s - 0.1..at_s + 1.0, Fault::Unrevised(Collectors(0..8)));
        }
        let outcome = scene.checked_every(999).run();
        assert!(outcome.unknown_s(WARM..50.0) < 0.5, "{:?}: {outcome}", outcome.history.reasons);
        assert!(outcome.history.unwatched.is_empty(), "{:?}", outcome.history.unwatched);
    }
}

/// Its packets have one size, so it passes for a flood.
fn video(host: &str, seconds: Range<f64>) -> Traffic {
    flood(Vector::Udp, host, 1.5e5)
        .packets(Blend::new(1e5, vec![(1.0, udp(EPHEMERAL, Port::Is(5004), [1382; 2]))]))
        .during(seconds)
}

#[test]
fn a_collector_that_misses_a_row_of_expected_traffic_names_only_the_real_flood() {
    for seed in 0..4 {
        let back_s = SmallRng::seed_from_u64(seed).random_range(42.0..52.0);
        let row = Change::Expect {
            prefix: OLD_HOST,
            traffic: "udp to port 5004",
            ceiling_pps: 1e6,
            until_s: 999.0,
        };
        let scene = Scene::new(70.0).seed(seed).change(33.0, row);
        let scene = scene.fault(31.0..back_s, Fault::Isolate(Collectors(1..2)));
        let scene = scene.fault(31.0..back_s + 1.0, Fault::Unrevised(Collectors(1..2)));
        let outcome = scene
            .with_all([video(OLD_HOST, 36.0..70.0), video(NEW_HOST, 38.0..58.0)])
            .checked_every(999)
            .run();
        outcome.assert_one(NEW_HOST, 38.0..39.0, 58.0..62.0);
        assert!(outcome.clear_s(64.0..70.0) > 5.9, "{:?}: {outcome}", outcome.history.reasons);
    }
}

#[test]
fn a_replay_by_a_later_prefix_list_does_not_record_a_carpet_again() {
    let rows = [listing("10.0.0.0/8"), Listing { customer: Some("next".into()), ..listing("10.6.4.0/25") }];
    for (layout, pps) in [(Layout::Split, 1e6), (Layout::Split, 1e5), (Layout::Lone, 2e5)] {
        let scene = Scene::new(65.0)
            .layout(layout)
            .listing([rows[0].clone()])
            .change(46.0, Change::Relist(rows.to_vec()));
        let scene = scene.fault(31.0..49.0, Fault::Kill(Servers(2..3)));
        let carpet = flood(Vector::Syn, "10.6.4.0/24", pps).during(33.0..41.0);
        scene.with(carpet).checked_every(999).run().assert_victims(["10.6.4.0/24"]);
    }
}

#[test]
fn an_owner_that_starts_as_carpets_end_adds_none_of_their_parts() {
    let carpets = Vec::from_iter((1..7).map(|block| format!("10.{block}.4.0/22")));
    for (seed, back_s) in (0..).zip([36.2, 36.4, 36.6]) {
        let each = (0..).zip(&carpets).map(|(place, it)| {
            flood(Vector::Memcached, it, 8e5).during(WARM..33.8 + 0.05 * f64::from(place))
        });
        let scene =
            Scene::new(50.0).seed(seed).layout(Layout::Lone).fault(34.0..back_s, Fault::Kill(Servers(1..2)));
        scene.with_all(each).checked_every(999).run().assert_victims(carpets.iter().map(String::as_str));
    }
}

/// A service starts under the ceiling while an owner is away, and later doubles.
fn with_grown_service(layout: Layout) -> Scene {
    let packets = Blend::new(1e5, vec![(1.0, udp(EPHEMERAL, Port::Is(3478), [400, 1300]))]);
    let calls = |seconds| flood(Vector::Udp, OLD_HOST, 2.4e5).packets(packets.clone()).during(seconds);
    let owner = if layout == Layout::Twins { Collectors(1..2) } else { Servers(2..3) };
    let scene = Scene::new(135.0).layout(layout).fault(31.0..112.0, Fault::Kill(owner));
    scene.with_all([calls(32.0..999.0), calls(87.0..999.0)]).checked_every(999)
}

#[test]
fn a_returning_owner_names_no_service_that_has_grown_meanwhile_but_a_real_flood_at_once() {
    for layout in [Layout::Twins, Layout::Split] {
        let outcome =
            with_grown_service(layout).with(flood(Vector::Ntp, NEW_HOST, 1e5).during(112.1..120.0)).run();
        outcome.assert_one(NEW_HOST, 112.1..113.1, 120.0..124.0);
        assert!(outcome.clear_s(128.0..135.0) > 6.9, "{:?}: {outcome}", outcome.history.reasons);
    }
}

#[test]
fn a_returning_collector_whose_twin_dies_names_a_flood_that_is_there() {
    for death_s in [38.0, 39.9, 40.3, 41.0] {
        let scene = Scene::new(60.0).fault(31.0..40.0, Fault::Kill(Collectors(1..2)));
        let scene = scene.fault(death_s..60.0, Fault::Kill(Collectors(0..1)));
        let flooded = flood(Vector::Syn, NEW_HOST, 3e5).during(39.95..52.0);
        scene.with(flooded).checked_every(999).run().assert_one(NEW_HOST, 39.95..44.0, 52.0..58.0);
    }
}

/// A flood that is open lasts at three quarters of a floor, but this stream has never had enough for a name under the new one.
#[test]
fn a_stream_that_only_an_old_floor_has_named_ends_under_the_new_one_and_a_flood_over_that_goes_on() {
    let limits = Limits { floor_pps: Some(150_000), floor_bps: Some(u64::MAX), ..Limits::default() };
    let scene = Scene::new(100.0).listing([listing("10.0.0.0/8")]);
    let scene = scene.change(33.0, Change::Relist(vec![Listing { limits, ..listing("10.0.0.0/8") }]));
    let scene = scene.fault(31.0..42.0, Fault::Isolate(Collectors(1..2)));
    let scene =
        scene.fault(31.0..43.0, Fault::Unrevised(Collectors(1..2))).with(video(OLD_HOST, 37.0..999.0));
    for seed in 0..3 {
        let outcome = scene.clone().seed(seed).checked_every(999).run();
        outcome.assert_victims([""; 0]);
        assert!(outcome.clear_s(90.0..100.0) > 9.9, "{:?}: {outcome}", outcome.history.reasons);
    }
    let alone = scene.fault(36.0..100.0, Fault::Kill(Collectors(0..1)));
    let outcome = alone.with(video(OLD_HOST, 37.0..90.0)).checked_every(999).run();
    assert!(outcome.attacks().len() == 1 && outcome.flooded(OLD_HOST)[0].end > 89.0, "{outcome}");
}

#[test]
fn a_window_ends_on_time_at_a_collector_that_hears_no_server() {
    for outage in [Fault::Kill(Servers(0..3)), Fault::Isolate(Collectors(0..2))] {
        let scene = Scene::new(65.0).fault(31.0..36.0, Fault::Maintenance(0..3)).fault(33.0..52.0, outage);
        let inside = flood(Vector::Ntp, OLD_HOST, 3e5).through(0..3).during(33.5..35.0);
        let after = flood(Vector::Ntp, NEW_HOST, 3e5).through(0..3).during(41.0..47.0);
        let outcome = scene.with_all([inside, after]).checked_every(999).run();
        outcome.assert_victims([NEW_HOST]);
        assert_eq!(outcome.clear_s(41.5..47.0), 0.0, "{outcome}");
    }
}

/// Three hosts get traffic that is still in the routers' caches when their rows change. A fourth is flooded throughout.
#[test]
fn cached_flows_go_by_the_rows_of_their_own_time() {
    let rows = |customer: &str, is_exempt| {
        let limits = Limits { is_exempt, ..Limits::default() };
        let handed_on = Listing { customer: Some(customer.into()), ..listing("10.1.0.0/16") };
        vec![listing("10.0.0.0/8"), handed_on, Listing { limits, ..listing("10.2.0.0/16") }]
    };
    let row =
        Change::Expect { prefix: NEW_HOST, traffic: "udp to port 5004", ceiling_pps: 1e6, until_s: 82.0 };
    let scene =
        Scene::new(140.0).servers(1).exporting(0..8, Format::Ipfix, 30.0).inactive_timeout(0..8, 15.0);
    let scene = scene
        .listing(rows("first", true))
        .change(70.0, row)
        .change(82.0, Change::Relist(rows("next", false)));
    let ntp = |host, until_s| flood(Vector::Ntp, host, 3e5).during(72.0..until_s);
    let traffic =
        [ntp(OLD_HOST, 77.0), ntp("10.2.4.9", 77.0), video(NEW_HOST, 72.0..77.0), ntp("10.2.5.9", 100.0)];
    let outcome = scene.with_all(traffic).checked_every(999).run();
    outcome.assert_victims([OLD_HOST, "10.2.5.9/32"]);
    let customers = Vec::from_iter(outcome.attacks().iter().filter_map(|it| it.customer.as_deref()));
    assert_eq!(customers, ["first"]);
}

/// A prefix is handed on, and then another is changed. The server takes only the second version, before the export.
#[test]
fn a_server_that_skips_a_version_books_no_cached_flood_to_the_former_customer() {
    let rows = |customer: &str, other| {
        vec![Listing { customer: Some(customer.into()), ..listing("10.0.0.0/8") }, listing(other)]
    };
    let scene =
        Scene::new(120.0).servers(1).exporting(0..8, Format::Ipfix, 30.0).inactive_timeout(0..8, 15.0);
    let scene = scene
        .listing(rows("former", "11.0.0.0/8"))
        .fault(68.0..86.0, Fault::Unrevised(Servers(0..1)))
        .change(70.0, Change::Relist(rows("next", "11.0.0.0/8")))
        .change(85.0, Change::Relist(rows("next", "12.0.0.0/8")));
    let outcome =
        scene.with_all([flood(Vector::Ntp, OLD_HOST, 3e5).during(75.0..79.0)]).checked_every(999).run();
    let customers = Vec::from_iter(outcome.attacks().iter().filter_map(|it| it.customer.as_deref()));
    assert_eq!(customers, ["next"], "{outcome}");
}

#[test]
fn flow_caches_count_for_the_time_before_their_maintenance_and_not_for_that_in_it() {
    for layout in [Layout::Single, Layout::Split] {
        let scene = Scene::new(150.0).servers(1).layout(layout).exporting(0..8, Format::Ipfix, 30.0);
        let scene = scene.inactive_timeout(0..8, 15.0).fault(80.0..150.0, Fault::Maintenance(0..3));
        let ntp = |host, seconds| flood(Vector::Ntp, host, 3e5).through(0..3).during(seconds);
        let outcome =
            scene.with_all([ntp(OLD_HOST, 72.0..76.0), ntp(NEW_HOST, 82.0..86.0)]).checked_every(999).run();
        let dated = &outcome.assert_one(OLD_HOST, 76.0..95.0, 78.0..125.0).dated;
        assert!((dated.start - 72.0).abs() < 0.5 && (dated.end - 76.0).abs() < 0.5, "{outcome}");
        assert!(outcome.history.unwatched.iter().all(|it| it.end < 60.0), "{:?}", outcome.history.unwatched);
    }
}
