//! Judges that have too little time for their senders' samples.

use floodwatch_rig::prelude::*;

use crate::split::{large_cell, narrow_flood};

const PULSES: [std::ops::Range<f64>; 2] = [30.0..35.0, 40.0..42.0];

fn pulses(layout: Layout) -> Scene {
    PULSES.into_iter().fold(Scene::new(60.0).layout(layout), |it, span| it.with(narrow_flood().during(span)))
}

fn pages(outcome: &Outcome) -> usize {
    outcome.work.iter().map(|it| it.sample_pages).sum()
}

#[track_caller]
fn assert_recorded_and_not_stale(outcome: &Outcome) {
    let mut dates = Vec::from_iter(outcome.attacks().iter().flat_map(|it| [it.dated.start, it.dated.end]));
    dates.sort_by(f64::total_cmp);
    let errors =
        dates.iter().zip(PULSES.iter().flat_map(|it| [it.start, it.end])).map(|(a, b)| (a - b).abs());
    assert!(dates.len() == 4 && errors.fold(0.0, f64::max) < 0.5, "{outcome}");
    let attack_s = 5.0 - outcome.clear_s(45.0..50.0) - outcome.unknown_s(45.0..50.0);
    assert!(attack_s < 1e-6, "it reads attack for {attack_s} s too long: {outcome}");
}

#[test]
fn a_live_server_whose_trackers_stand_still_holds_no_attack_open() {
    for layout in [Layout::Split, Layout::Lone] {
        let outcome = pulses(layout).fault(32.0..50.0, Fault::Overloaded(Servers(0..1), 0.0)).run();
        assert_recorded_and_not_stale(outcome.assert_right());
    }
}

#[test]
fn overloaded_judges_read_unknown_are_sent_little_more_and_record_the_floods_later() {
    for layout in [Layout::Split, Layout::Lone] {
        let usual = pages(&pulses(layout).run());
        for pages_per_s in [0.0, 10.0] {
            let outcome =
                pulses(layout).fault(29.0..50.0, Fault::Overloaded(Servers(0..3), pages_per_s)).run();
            assert!(2 * pages(&outcome) < 3 * usual, "{} pages in place of {usual}", pages(&outcome));
            assert_eq!(outcome.clear_s(31.2..35.0) + outcome.clear_s(41.2..42.0), 0.0, "{outcome}");
            assert_recorded_and_not_stale(&outcome);
        }
    }
}

#[test]
fn liars_of_a_large_cell_hide_no_narrow_carpet_in_a_wide_one() {
    let carpet = |victim| flood(Vector::Syn, victim, 6e7).through(150..600).during(21.0..23.0);
    let [wide, narrow] = ["10.1.16.0/20", "10.1.18.0/24"];
    for victim in [wide, narrow] {
        large_cell(600, Layout::Split).with(carpet(victim)).run().assert_victims([victim]);
    }
    let lie = forgery(Vector::Syn, wide, 6e8).through(0..150).during(20.8..23.0);
    large_cell(600, Layout::Split).with_all([lie, carpet(narrow)]).run().assert_victims([narrow]);
}

#[test]
fn judges_that_have_time_for_a_part_of_a_flood_record_its_whole_size() {
    let outcome = pulses(Layout::Lone).fault(29.0..50.0, Fault::Overloaded(Servers(0..3), 25.0)).run();
    assert!(outcome.attacks().iter().all(|it| it.peak.pps > 150_000), "undersized: {outcome}");
}
