//! Calm links renew a clear only as far as the tracker has looked, and the ledger holds what it found.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::names::VantageId;
use floodwatch_model::run::Period;
use floodwatch_model::sample::Sample;
use floodwatch_model::time::{LEASE, UnixMs};
use floodwatch_model::verdict::Ruling;
use floodwatch_model::wire::budget::Budget;

use crate::bench::Bench;

/// Until its sender has confirmed a flood, a lease is renewed.
const FINDING: Duration = Duration::from_millis(150);

const ENDLESS: Period = Period { from: UnixMs(0), until: UnixMs(u64::MAX) };

#[test]
fn calm_routers_make_a_clear_cell_and_a_flood_is_named() {
    let mut bench = Bench::new(40, 40, Budget::MOST);
    bench.play(20, 0);
    assert_eq!(bench.rulings().last(), Some(&Ruling::Clear));
    assert!(!bench.rulings().contains(&Ruling::Attack));
    bench.play(1, 1);
    assert_eq!(bench.flood().unwrap().victim, "10.0.0.1/32".parse().ok());
}

#[test]
fn a_judge_that_misses_the_runs_finds_no_clear_in_their_flood() {
    let mut bench = Bench::narrow();
    bench.play(20, 0);
    bench.loses_runs = true;
    let onset = bench.now.wall;
    bench.play(3, 1);
    assert!(bench.flood().is_none() && !bench.rulings().contains(&Ruling::Attack));
    assert!(bench.clear_until().unwrap() <= onset + LEASE + FINDING);
    bench.play(4, 0);
    assert_eq!(bench.clear_until(), None, "the flood is over, but the ledger lacks it");
    bench.loses_runs = false;
    bench.play(2, 0);
    assert!(bench.clear_until() > Some(bench.now.wall));
}

#[test]
fn an_idle_collector_counts_as_calm_again_soon_after_the_ledger_has_lost_its_marks() {
    let mut bench = Bench::narrow();
    bench.play(20, 0);
    bench.play(2, 1);
    bench.play(8, 0);
    bench.ledger = Default::default();
    bench.play(3, 0);
    assert!(bench.clear_until() > Some(bench.now.wall));
}

#[test]
fn maintenance_lets_a_flood_read_clear_only_if_judges_would_not_confirm_it() {
    // A quarter of 160 may lie, and more are out than one note lists.
    for (out, is_clear) in [(159..160, false), (43..90, false), (5..45, true)] {
        let mut bench = Bench { entrances: 46, ..Bench::new(160, 160, Budget::MOST) };
        bench.judges.regions()[0]
            .set_maintenance(&Arc::new(out.map(|it| (VantageId(it), ENDLESS)).collect()));
        bench.play(5, 0);
        let onset = bench.now.wall;
        bench.loses_runs = !is_clear;
        bench.play(3, 1);
        assert!(bench.flood().is_none());
        assert_eq!(bench.clear_until().unwrap() > onset + LEASE + FINDING, is_clear);
    }
}

#[test]
fn a_judge_that_starts_in_a_flood_finds_no_clear_until_the_ledger_holds_it() {
    let mut bench = Bench::narrow();
    bench.play(20, 0);
    bench.loses_runs = true;
    bench.play(2, 1);
    bench.restart_judge();
    bench.play(1, 1);
    assert_eq!(bench.clear_until(), None);
    bench.loses_runs = false;
    bench.play(2, 1);
    assert_eq!(
        bench.rulings().last(),
        Some(&Ruling::Clear),
        "calm links must be able to end their own attack"
    );
}

#[test]
fn a_collector_that_returns_in_a_flood_is_not_calm_before_it_has_looked() {
    for is_restarted in [true, false] {
        let mut bench = Bench::narrow();
        bench.play(20, 0);
        for victims in [0, 1] {
            match is_restarted {
                true => bench.restart_collector(true),
                false => bench.now = bench.now + 2 * LEASE,
            }
            bench.play(1, victims);
            assert_eq!(
                (bench.clear_until().is_some(), bench.flood().is_some()),
                (victims == 0, victims == 1)
            );
        }
    }
}

#[test]
fn a_flood_just_above_the_floor_is_not_clear_at_a_cold_collector() {
    // On a host, and on all of a /24, whose floor is twice as high.
    for (seconds_calm, victims, flood_weight) in [(20, 1, 16), (5, 1, 16), (20, 250, 24), (5, 250, 24)] {
        let mut bench =
            Bench { protocol: Sample::ICMP, flood_weight, entrances: 18, apart: 1, ..Bench::narrow() };
        bench.play(seconds_calm, 0);
        let onset = bench.now.wall;
        bench.play(4, victims);
        assert_eq!(bench.flood().is_some(), seconds_calm == 20);
        assert!(bench.clear_until().unwrap() <= onset + 2 * LEASE, "{victims} hosts, after {seconds_calm} s");
    }
}

#[test]
fn a_judge_without_a_quorum_is_believed_only_while_no_other_answers() {
    for (has_others, is_named) in [(true, true), (false, false)] {
        let mut bench = Bench::narrow();
        let mut stale = Bench::new(40, 40, Budget::MOST).judges;
        stale.regions()[0].set_maintenance(&Arc::new((0..12).map(|it| (VantageId(it), ENDLESS)).collect()));
        stale.regions()[0].set_cut_off(true);
        bench.judges.regions()[0].set_cut_off(!has_others);
        bench.last_judges = Some(stale);
        bench.play(20, 0);
        bench.play(1, 1);
        assert_eq!(bench.flood().is_some(), is_named);
    }
}

#[test]
fn a_judge_that_misses_the_samples_of_a_split_cell_finds_no_clear_either() {
    for loses_runs in [false, true] {
        // The four routers of another collector could make it a flood.
        let mut bench = Bench { entrances: 10, ..Bench::split(36, 40, Budget::MOST) };
        bench.flood_weight = 200;
        bench.play(20, 0);
        bench.loses_runs = loses_runs;
        let onset = bench.now.wall;
        bench.play(4, 1);
        assert_eq!(bench.clear_until().unwrap() <= onset + 2 * LEASE, loses_runs);
        bench.loses_runs = false;
        bench.play(15, 0);
        assert!(bench.clear_until() > Some(bench.now.wall));
    }
}

#[test]
fn a_flood_that_a_cold_collector_cannot_name_is_not_clear() {
    let mut bench = Bench { flags: Sample::ACK, ..Bench::narrow() };
    bench.play(20, 0);
    let onset = bench.now.wall;
    bench.play(2, 1);
    let when_warm = bench.clear_until().unwrap().since(onset);
    bench.restart_collector(false);
    bench.play(10, 0);
    assert!(
        bench.clear_until() > Some(bench.now.wall),
        "calm traffic is clear as soon as the links have learned"
    );
    let onset = bench.now.wall;
    bench.play(5, 1);
    assert!(bench.flood().is_none() && !bench.rulings().contains(&Ruling::Attack));
    let lasted = bench.clear_until().unwrap().since(onset);
    assert!(lasted <= when_warm + FINDING, "{lasted:?}, and {when_warm:?} when warm");
    bench.play(4, 1);
    assert!(bench.flood().is_some());
    assert_eq!(bench.clear_until(), None);
}
