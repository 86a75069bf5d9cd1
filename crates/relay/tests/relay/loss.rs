//! What arrives, and what counts as heard.

use floodwatch_model::groups::{Limits, Listing, PrefixList};
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Sample;
use floodwatch_relay::GuardFilter;
use floodwatch_stream::Survivor;
use floodwatch_stream::listing::Listed;
use proptest::prelude::*;
use rand::Rng as _;

use crate::path::*;

fn any_sample() -> impl Strategy<Value = Sample> {
    let destination = prop_oneof![(0_u32..1 << 26).prop_map(Sample::ipv4), (1_u128 << 120..)];
    let port = || prop_oneof![Just(443), Just(53), any::<u16>()];
    let protocol = prop_oneof![Just(Sample::TCP), Just(Sample::UDP), any::<u8>()];
    let weight = prop_oneof![Just(1024), 1..100_u32, 1_u32..];
    (destination, any::<(u128, u16, u8)>(), port(), port(), protocol, weight).prop_map(
        |(destination, (source, length, flags), source_port, destination_port, protocol, weight)| Sample {
            destination,
            source,
            weight,
            length,
            source_port,
            destination_port,
            protocol,
            flags,
            ..Sample::default()
        },
    )
}

fn listing(net: &str) -> Listing {
    Listing { net: net.parse().unwrap(), ..Listing::default() }
}

proptest! {
    #[test]
    fn a_clean_path_changes_no_sample(samples in prop::collection::vec(any_sample(), 0..200)) {
        let list = PrefixList::new(vec![
            listing("0.0.0.0/0"),
            listing("::/0"),
            Listing { limits: Limits { floor_pps: Some(300), ..Limits::default() }, ..listing("1.0.0.0/8") },
            Listing { limits: Limits { ceiling_bps: Some(1 << 33), ..Limits::default() }, ..listing("2.0.0.0/8") },
        ]);
        let mut path = Path::listing(1, 1, 1000.0, list.unwrap().into());
        path.run(5, |_, _| samples.clone());
        path.idle(50);
        // As the tracker would see it. The two ends' clocks differ, so it is dated by its age.
        let observed = |sample: &Survivor| {
            let seen = sample.observed(0, 0, Listed::of(0, &Limits::default()), false);
            (seen.entry, seen.block_weight)
        };
        prop_assert!(path.samples.iter().all(|(.., it)| it.entry.at == START + 5));
        prop_assert_eq!(
            Vec::from_iter(path.samples.iter().map(|(.., it)| observed(it))),
            Vec::from_iter(path.offered.iter().map(observed))
        );
    }
}

#[test]
fn a_clean_path_carries_each_record_once_and_soon() {
    let mut path = Path::new(8, 1, 500.0);
    path.run(10_000, steady);
    path.idle(400);
    assert_eq!((path.samples.len(), path.ends[0].sender.statistics().repeated_pages), (16_000, 0));
    assert!(path.samples.iter().all(|(_, given_at, it)| given_at - it.entry.at <= 20));
    assert!((0..8).all(|router| path.heard_ms(router, 0..10_000) == 10_000.0));
}

#[test]
fn only_the_onset_of_a_flood_hurries_the_pages() {
    let mut path = Path::new(1, 1, 2000.0);
    let mut pages_in = |length_ms, host| {
        let before = path.ends[0].sender.statistics().pages;
        path.run(length_ms, |_, _| vec![syn(host); 2]);
        path.ends[0].sender.statistics().pages - before
    };
    assert_eq!([pages_in(500, 7), pages_in(1000, 7), pages_in(500, 8)], [100, 50, 100]);
}

#[test]
fn level_routers_share_their_marks() {
    let mut path = Path::new(1000, 1, 1000.0);
    path.idle(10_000);
    assert_eq!(path.heard_ms(999, 0..9000), 9000.0);
    let bytes = path.ends[0].sender.statistics().record_bytes;
    assert!(bytes < 4000, "{bytes} bytes");
}

#[test]
fn spare_budget_makes_up_for_any_loss_that_it_can() {
    for loss in [0.02, 0.5, 0.95] {
        let mut path = Path::new(1, 1, 2000.0);
        path.ends[0].loss = loss;
        path.run(20_000, steady);
        path.idle(4000);
        assert_eq!((path.samples.len(), path.heard_ms(0, 0..20_000)), (4000, 20_000.0), "{loss}");
        let pages = path.ends[0].sender.statistics().pages;
        assert!(pages <= if loss < 0.1 { 2000 } else { 48_064 }, "{pages} pages at {loss}");
    }
}

#[test]
fn under_heavy_loss_more_arrives_of_a_destination_that_recurs_and_all_rates_stay_true() {
    let mut path = Path::new(1, 1, 10.0);
    path.ends[0].loss = 0.9;
    path.run(1_000_000, |rng, _| vec![syn(if rng.random_bool(0.02) { 7 } else { rng.random() })]);
    let time = 100_000..990_000;
    let heard_ms = path.heard_ms(0, time.clone());
    assert!(heard_ms > 0.3 * 890_000.0, "{heard_ms}");
    let share = |is_host| {
        path.packets(time.clone(), |_, to| (to == 7) == is_host) / (heard_ms / 5.0) / f64::from(WEIGHT)
    };
    assert_near(share(true), 0.02, 0.1);
    assert_near(share(false), 0.98, 0.1);
}

/// Samples are then shed too, so it takes all routers and 1,000 s for chance to stay within 2%.
#[test]
fn the_rate_of_destinations_that_never_recur_stays_true_at_any_loss() {
    for loss in [0.6, 0.9, 0.97] {
        let mut path = Path::new(8, 1, 60.0);
        path.ends[0].loss = loss;
        path.run(1_000_000, steady);
        let heard_ms: f64 = (0..8).map(|router| path.heard_ms(router, 5000..990_000)).sum();
        assert_near(path.packets(5000..990_000, |_, _| true) / heard_ms, f64::from(WEIGHT) / 5.0, 0.05);
    }
}

#[test]
fn an_outage_sheds_nothing() {
    let mut path = Path::new(1, 1, 10.0);
    for loss in [0.0, 1.0, 0.0] {
        path.ends[0].loss = loss;
        path.run(10_000, steady);
    }
    assert!(path.samples.iter().all(|(.., it)| it.packets() == WEIGHT as f32));
}

#[test]
fn repeats_feed_no_overload() {
    let repeats_in_10_s = |prepare: fn(&mut Path)| {
        let mut path = Path::new(1, 1, 2000.0);
        prepare(&mut path);
        path.run(11_000, steady);
        let before = path.ends[0].sender.statistics().repeated_pages;
        path.run(10_000, steady);
        path.ends[0].sender.statistics().repeated_pages - before
    };
    // The second owner never answers.
    assert_eq!(repeats_in_10_s(|path| path.ends[0].sender.set_owners(2)), 0);
    assert_eq!(repeats_in_10_s(|path| path.round_trip_ms = 900), 0);
    // About 25 pages are lost, and each is sent again about once.
    let far_away = repeats_in_10_s(|path| (path.round_trip_ms, path.ends[0].loss) = (200, 0.05));
    assert!((10..50).contains(&far_away), "{far_away}");
    let when_busy = |path: &mut Path| {
        path.ends[0].loss = 0.5;
        path.queue_ms = 300;
    };
    assert_eq!(repeats_in_10_s(when_busy), 0);
    let when_only_its_judge_answers = |path: &mut Path| {
        path.ends[0].loss = 1.0;
        path.has_notes = true;
    };
    assert_eq!(repeats_in_10_s(when_only_its_judge_answers), 0);
    let in_an_outage = repeats_in_10_s(|path| path.ends[0].loss = 1.0);
    assert!((40..600).contains(&in_an_outage), "{in_an_outage}");
}

#[test]
fn an_owner_that_is_deaf_or_down_costs_nothing_while_another_keeps_up() {
    let mut path = Path::new(1, 1, 2000.0);
    path.ends[0].sender.set_owners(2);
    path.run(10_000, steady);
    assert_eq!(path.ends[0].sender.statistics().repeated_pages, 0);
}

#[test]
fn pages_that_are_only_overtaken_are_not_repeated() {
    let mut path = Path::new(200, 1, 4000.0);
    path.overtaken_share = 0.3;
    path.run(2000, steady);
    path.idle(400);
    assert_eq!((path.samples.len(), path.ends[0].sender.statistics().repeated_pages), (80_000, 0));
}

#[test]
fn what_is_given_up_is_not_heard_so_rates_stay_true() {
    for loss in [0.6, 0.9, 0.97] {
        let mut path = Path::new(8, 1, 60.0);
        path.ends[0].loss = loss;
        // One host recurs, so no sample is shed, and only the holes can make the rate wrong.
        path.run(120_000, |rng, _| vec![Sample { source: rng.random::<u32>().into(), ..syn(7) }]);
        let (time, heard_ms) = (5000..110_000, path.heard_ms(3, 5000..110_000));
        assert!(heard_ms < 100_000.0);
        assert_near(path.packets(time, |router, _| router == 3) / heard_ms, f64::from(WEIGHT) / 5.0, 0.05);
    }
}

#[test]
fn a_short_deafness_is_waited_out_and_a_long_one_is_unheard() {
    // The last 3 s of a deafness are repeated, but the oldest of those expire meanwhile, and the marks before it are lost.
    for (deaf_ms, heard_ms) in [(2000, 15_000.0..=15_000.0), (9000, 8500.0..=9000.0)] {
        let mut path = Path::new(2, 1, 200.0);
        path.run(3000, steady);
        path.ends[0].loss = 1.0;
        path.run(deaf_ms, steady);
        path.ends[0].loss = 0.0;
        path.run(15_000, steady);
        assert!(heard_ms.contains(&path.heard_ms(0, 0..15_000)), "{} ms", path.heard_ms(0, 0..15_000));
        assert!(heard_ms.contains(&(path.packets(0..15_000, |router, _| router == 0) / 200.0)));
        assert!((900..=2100).contains(&path.waited_ms), "{} ms", path.waited_ms);
    }
}

#[test]
fn the_watermarks_of_a_dead_sender_pass_its_silence() {
    let mut path = Path::new(1, 1, 200.0);
    path.run(3000, steady);
    path.ends[0].loss = 1.0;
    path.idle(10_000);
    let (_, last) = path.coverage.last().unwrap();
    assert!(last.share == 0.0 && floodwatch_stream::time::millis(last.complete_until) > START + 9000);
}

#[test]
fn a_restart_loses_only_its_own_time() {
    let mut path = Path::new(1, 1, 200.0);
    path.run(3000, steady);
    path.ends[0].hears = 0..0;
    path.idle(500);
    (path.ends[0].sender, path.ends[0].hears) = (sender(path.now, 1, 200.0, 55), 0..1);
    path.run(3000, steady);
    path.idle(500);
    assert_eq!(path.samples.len(), 1200);
    assert_near(path.heard_ms(0, 0..6500), 5950.0, 0.02);
}

#[test]
fn a_filter_passes_only_the_prefixes_of_guards_that_span_cells() {
    let guarded =
        |net, guard: [u32; 2]| Listing { guards: vec![guard.map(VantageId).into()], ..listing(net) };
    let rows = vec![
        listing("0.0.0.0/0"),
        guarded("1.0.0.0/8", [1, 2]),
        guarded("2.0.0.0/8", [2, 3]),
        guarded("3.0.0.0/8", [3, 4]),
    ];
    let mut path = Path::new(2, 1, 200.0);
    let list = std::sync::Arc::new(PrefixList::new(rows).unwrap());
    assert!(GuardFilter::new(list.clone(), vantages(4)).is_none());
    path.ends[0].filter = GuardFilter::new(list, vantages(2));
    path.run(1000, |_, _| (1..5).map(|block| syn(block << 24)).collect());
    path.idle(400);
    assert_eq!((path.samples.len(), path.packets(0..1000, |_, to| to != 2 << 24)), (400, 0.0));
    assert_eq!(path.heard_ms(0, 0..1000), 1000.0);
}
