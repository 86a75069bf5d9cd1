use std::time::Duration;

use floodwatch_detect::Baseline;
use floodwatch_model::note::Relearn;
use floodwatch_model::report::Stance;

use crate::support::{Vantage, normal, syn_flood};

#[test]
fn a_new_vantage_abstains_for_three_seconds() {
    let mut vantage = Vantage::new(1, 0, None);
    vantage.play(2.99, &normal(1.0));
    assert_eq!((vantage.report.stance, vantage.reporter.baseline()), (Stance::Abstaining, None));
    vantage.play(0.06, &normal(1.0));
    assert_eq!(vantage.report.stance, Stance::Voting);
}

#[test]
fn a_restart_in_a_weak_flood_never_claims_calm() {
    let mut before = Vantage::warm(1, 0);
    before.play(60.0, &syn_flood(0.08));
    let bytes = postcard::to_stdvec(&before.reporter.baseline().unwrap()).unwrap();
    let mut after = Vantage::new(1, 0, Some(postcard::from_bytes(&bytes).unwrap()));
    for _ in 0..200 {
        after.play(0.05, &syn_flood(0.08));
        assert!(after.report.stance == Stance::Abstaining || !after.report.anomalous.is_empty());
    }
    assert!(!after.report.anomalous.is_empty());
}

#[test]
fn a_stale_or_damaged_baseline_is_dropped() {
    let saved = Vantage::warm(1, 0).reporter.baseline().unwrap();
    let mut bytes = postcard::to_stdvec(&saved).unwrap();
    *bytes.last_chunk_mut().unwrap() = f32::NAN.to_le_bytes();
    let damaged: Baseline = postcard::from_bytes(&bytes).unwrap();
    for (baseline, hours, kept) in [(&saved, 1, true), (&saved, 3, false), (&damaged, 0, false)] {
        let mut vantage = Vantage::new(1, 0, Some(baseline.clone()));
        vantage.now = vantage.now + Duration::from_hours(hours);
        vantage.play(0.1, &normal(1.0));
        assert_eq!(vantage.reporter.baseline().is_some(), kept);
    }
}

#[test]
fn follows_a_day_but_not_a_ramp() {
    // Both triple the traffic: one in two hours, one in two minutes.
    for (steps, reported) in [(7200, false), (120, true)] {
        let mut vantage = Vantage::warm(100, 1);
        let level = |step: i32| 3f64.powf(f64::from(step) / f64::from(steps));
        assert_eq!((0..steps).any(|step| vantage.play(1.0, &normal(level(step))).is_some()), reported);
    }
}

#[test]
fn traffic_that_returns_after_an_outage_is_calm() {
    let mut vantage = Vantage::warm(100, 2);
    vantage.play(1800.0, &[]);
    assert_eq!(vantage.play(10.0, &normal(1.0)), None);
}

#[test]
fn a_busy_link_that_falls_silent_is_not_called_calm_but_still_shows_a_flood() {
    for sampling in [1, 1000] {
        let mut vantage = Vantage::warm(sampling, 2);
        vantage.play(5.0, &normal(0.1));
        assert_eq!(vantage.report.stance, Stance::Voting);
        for seconds in [2.1, 1800.0] {
            vantage.play(seconds, &normal(0.0001));
            assert_eq!(vantage.report.stance, Stance::Abstaining);
        }
        assert!(vantage.play(0.2, &syn_flood(5.0)).is_some());
        assert_eq!(vantage.report.stance, Stance::Voting);
    }
}

#[test]
fn a_second_without_samples_is_calm_where_they_are_sparse() {
    let mut vantage = Vantage::warm(20_000, 2);
    vantage.play(2.1, &[]);
    assert_eq!(vantage.report.stance, Stance::Voting);
}

#[test]
fn an_hour_of_flood_teaches_nothing() {
    let mut vantage = Vantage::warm(100, 3);
    for _ in 0..60 {
        vantage.play(60.0, &syn_flood(0.5));
        vantage.tell(Relearn::No);
        assert!(vantage.report.stance == Stance::Voting && !vantage.report.anomalous.is_empty());
    }
}

#[test]
fn a_rerouted_link_settles_and_still_sees_floods() {
    let mut vantage = Vantage::warm(1, 4);
    vantage.play(30.0, &normal(3.0));
    assert_eq!(vantage.report.stance, Stance::Voting);
    vantage.play(35.0, &normal(3.0));
    assert_eq!(vantage.report.stance, Stance::Settled);
    vantage.play(0.07, &[normal(2.0), syn_flood(3.0)].concat());
    assert!(vantage.report.stance == Stance::Voting && !vantage.report.anomalous.is_empty());
    vantage.play(65.0, &normal(3.0));
    assert_eq!(vantage.report.stance, Stance::Settled);
    vantage.play(2.0, &normal(9.0));
    assert_eq!(vantage.report.stance, Stance::Voting);
}

#[test]
fn relearning_takes_half_an_hour_and_a_judges_leave_or_an_operator() {
    for (seconds, relearn, stance, is_calm) in [
        (600.0, Relearn::IfLasting, Stance::Voting, false),
        (1810.0, Relearn::IfLasting, Stance::Relearned, true),
        (2.0, Relearn::Now, Stance::Voting, true),
    ] {
        let mut vantage = Vantage::warm(100, 5);
        vantage.play(seconds, &syn_flood(1.0));
        vantage.tell(relearn);
        vantage.play(4.0, &syn_flood(1.0));
        assert_eq!((vantage.report.stance, vantage.report.anomalous.is_empty()), (stance, is_calm));
    }
}

#[test]
fn a_replayed_command_to_relearn_is_ignored() {
    let mut vantage = Vantage::warm(1, 6);
    let old = vantage.note(floodwatch_model::note::Hearing::Enough, Relearn::Now);
    vantage.play(6.0, &syn_flood(1.0));
    vantage.reporter.on_note(0, &old);
    assert!(vantage.reporter.baseline().is_some());
}
