//! The small versions of the checks. The `check` example runs the large ones.

use std::time::Duration;

use floodwatch_ledger::Bug;
use floodwatch_modelcheck::bounds::{Bounds, Event};
use floodwatch_modelcheck::busy::{Load, entry_times};
use floodwatch_modelcheck::latency::{Trouble, commit_times};
use floodwatch_modelcheck::promises::Breach;
use floodwatch_modelcheck::server::Shape;
use floodwatch_modelcheck::{bounds, exhaustive, search};

#[test]
fn every_state_within_the_small_bounds_is_safe() {
    for bounds in bounds::SMALL {
        let outcome = exhaustive::check(bounds, None, 2);
        assert_eq!((outcome.breach, outcome.commits), (None, true), "{}", bounds.name);
    }
}

#[test]
fn the_exhaustive_check_finds_a_planted_bug_unaided() {
    let events = &[Event::Propose(0), Event::Wipe(1), Event::Read(2)];
    let bounds = Bounds { learners: 1, link_capacity: 1, ..Bounds::new("a learner, a wipe, a read", events) };
    let found = exhaustive::check(&bounds, Some(Bug::NoPurge), 2).breach;
    assert_eq!(found.map(|(breach, _)| breach), Some(Breach::StaleRead));
}

#[test]
fn random_runs_are_safe_and_heal() {
    // A run of five members shows only about nine slots, so it takes more runs to cover as many.
    for (members, seeds) in [(1, 300), (2, 300), (3, 300), (4, 300), (5, 400)] {
        let shape = Shape::new(members, 2);
        let run = |seed| {
            search::wander(shape, seed).unwrap_or_else(|breach| panic!("{breach:?}: {shape:?}, seed {seed}"))
        };
        let slots: usize = (0..seeds).map(run).sum();
        assert!(slots > 3000, "{slots} slots of {members} members are too few for the runs to mean much");
    }
}

#[test]
fn the_random_search_finds_a_planted_bug_unaided() {
    let shape = Shape { bug: Some(Bug::NoClockCheck), ..Shape::new(3, 1) };
    assert!(
        (0..20_000)
            .any(|seed| matches!(search::wander(shape, seed), Err(Breach::Changed | Breach::StaleRead)))
    );
}

#[test]
fn the_random_search_finds_a_planted_bug_in_recovery_unaided() {
    let shape = Shape { bug: Some(Bug::StartersVouch), ..Shape::new(4, 2) };
    let is_found = |seed| matches!(search::wander(shape, seed), Err(Breach::Changed | Breach::StaleRead));
    assert!((0..20_000).any(is_found));
}

fn slowest(members: usize, rtt: Duration, trouble: Trouble, seeds: u64) -> Duration {
    commit_times(members, rtt, trouble, seeds).pop().unwrap()
}

#[test]
fn rival_proposals_commit_in_about_two_round_trips_with_a_member_out() {
    let rtt = Duration::from_millis(65);
    for (members, worst) in [(3, 2.15), (5, 2.7)] {
        for trouble in [Trouble::None, Trouble::Gone, Trouble::SlowDisk] {
            let time = slowest(members, rtt, trouble, 1000);
            assert!(time < rtt.mul_f64(worst), "{members} members, {trouble:?}: {time:?}");
        }
    }
}

#[test]
fn a_death_in_mid_commit_makes_nobody_wait_for_a_tick() {
    for members in [3, 5] {
        let time = slowest(members, Duration::from_millis(2), Trouble::GoesMidway, 1000);
        assert!(time < Duration::from_millis(15));
    }
}

#[test]
fn members_that_only_some_can_hear_keep_no_duel_going() {
    let rtt = Duration::from_millis(65);
    for (trouble, worst) in [(Trouble::HalfCut, 5.2), (Trouble::HalfCutMidway, 10.0)] {
        let time = slowest(5, rtt, trouble, 3000);
        assert!(time < rtt.mul_f64(worst), "{trouble:?}: {time:?}");
    }
}

#[test]
fn votes_that_cross_in_flight_make_nobody_wait_for_a_tick() {
    let rtt = Duration::from_millis(20);
    assert!(slowest(5, rtt, Trouble::GoesAmidJitter, 3000) < 8 * rtt);
}

#[test]
fn two_deaths_in_mid_commit_cost_one_tick_at_most() {
    let time = slowest(5, Duration::from_millis(2), Trouble::MinorityGoes, 3000);
    assert!(time < Duration::from_millis(65));
}

#[test]
fn a_tenth_lost_costs_resends_and_no_round_trip() {
    let rtt = Duration::from_millis(65);
    for members in [3, 5] {
        let times = commit_times(members, rtt, Trouble::GoneAmidLoss, 500);
        assert!(times[490] < rtt.mul_f64(2.4), "{members} members: {:?}", times[490]);
    }
}

#[test]
fn a_log_that_is_always_busy_costs_about_one_round_trip_more() {
    let rtt = Duration::from_millis(65);
    for (members, bytes, loss) in [(3, 300, 0.0), (5, 300, 0.1), (3, 16_000, 0.1)] {
        let load = Load { members, rtt, loss, is_one_gone: true, bytes, is_busy: true };
        let times = entry_times(load, 100);
        assert!(times[95] < rtt.mul_f64(3.75), "{load:?}: {:?}", times[95]);
    }
}
