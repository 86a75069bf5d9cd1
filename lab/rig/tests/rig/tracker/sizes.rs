//! How large a flood reads.

use std::collections::BTreeSet;

use floodwatch_model::verdict::Verdict;

use super::*;

#[test]
fn a_flood_of_one_second_has_its_size() {
    assert_peak(
        run(scene(35.0).with(syn(1e6, WARM..31.0))).assert_one(HOST, WARM..30.2, 33.0..34.0),
        1e6,
        0.15,
    );
}

#[test]
fn a_flood_on_a_busy_host_is_sized_by_its_rise() {
    let flood = flood(Vector::Gre, HOST, 1e6).through(0..4).during(WARM..35.0);
    let outcome = run(scene(39.0).with(gre_hub(HOST, 1.5e5)).with(flood));
    let attack = outcome.assert_one(HOST, WARM..30.3, 37.0..38.0);
    assert_peak(attack, 1e6, 0.15);
    assert_dated(attack, WARM..35.0, 0.1);
}

#[test]
fn a_flood_that_takes_a_busy_host_over_its_ceiling_counts_once() {
    let listing = limited("10.1.2.0/24", Limits { ceiling_pps: Some(400_000), ..Limits::default() });
    let flood = flood(Vector::Ack, HOST, 1.5e6).during(WARM..36.0);
    let outcome = run(scene(40.0).listing([listing]).with(gre_hub(HOST, 2e5)).with(flood));
    assert_peak(outcome.assert_one(HOST, WARM..30.5, 38.0..39.0), 1.5e6, 0.15);
}

#[test]
fn a_backlog_neither_raises_a_peak_nor_makes_a_flood_of_standing_traffic() {
    for scene in in_each_layout() {
        for pause in [33.0..33.8, 33.0..37.0] {
            let scene = scene(46.0).with(gre_hub(OTHER, 3e5)).with(syn(1e6, WARM..42.0));
            let outcome = run(scene.fault(pause, Fault::Pause(ALL_SENDERS)));
            assert_peak(outcome.assert_one(HOST, WARM..30.2, 44.0..45.0), 1e6, 0.12);
        }
    }
}

#[test]
fn vectors_that_follow_each_other_do_not_add_up() {
    let outcome = run(scene(42.0).with(syn(1e6, WARM..34.0)).with(ntp(1e6, 34.0..38.0)));
    assert_peak(outcome.assert_one(HOST, WARM..30.2, 40.0..41.0), 1e6, 0.15);
}

#[test]
fn a_flood_on_a_busy_host_keeps_its_size_and_its_entrances() {
    for scene in in_each_layout() {
        let swell = web(HOST, 2e7).through(7..8).during(32.0..32.1);
        let traffic = [web(HOST, 3e6), swell, ntp(3e5, WARM..70.0).through(1..5)];
        let outcome = run(scene(75.0).checked_every(200).with_all(traffic));
        let attack = outcome.assert_one(HOST, WARM..30.5, 72.0..73.0);
        assert_peak(attack, 3e5, 0.25);
        assert_eq!(BTreeSet::from_iter(&attack.entrances), guard(1..5).iter().collect());
    }
}

#[test]
fn a_flood_on_a_host_near_its_ceiling_is_sized_by_its_rise_and_has_only_its_own_entrances() {
    let listing = limited("10.1.0.0/16", Limits { ceiling_pps: Some(300_000), ..Limits::default() });
    for seed in 0..4 {
        for (usual_pps, flood, pps) in [(2.1e5, game(HOST, 3e5), 3e5), (2.6e5, ntp(9e4, 0.0..0.0), 9e4)] {
            let scene = scene(55.0).seed(seed).routers(12).sampling(0..12, 512).listing([listing.clone()]);
            let traffic = [web(HOST, usual_pps), flood.through(1..4).during(WARM..36.0)];
            let outcome = run(scene.checked_every(200).with_all(traffic));
            let attack = outcome.assert_one(HOST, WARM..34.0, 36.0..52.0);
            assert_peak(attack, pps, 0.25);
            assert_eq!(BTreeSet::from_iter(&attack.entrances), guard(1..4).iter().collect(), "{outcome}");
        }
    }
}

#[test]
fn a_guard_in_the_cell_of_the_entrances_does_not_double_the_size() {
    for scene in in_each_layout() {
        for entrances in [0..2, 0..6] {
            let listing = Listing { guards: vec![guard(6..8)], ..listing("10.1.0.0/16") };
            let floods = [entrances, 6..8].map(|routers| syn(2e6, WARM..34.0).through(routers));
            let outcome = run(scene(40.0).listing([listing]).with_all(floods));
            assert_peak(outcome.assert_one(HOST, WARM..30.15, 36.0..37.0), 2e6, 0.15);
        }
    }
}

#[test]
fn a_collector_that_drops_datagrams_still_reads_the_whole_size() {
    for loss in [0.5, 0.8, 0.95] {
        let scene =
            scene(50.0).with(syn(4e6, WARM..40.0)).fault(WARM..40.0, Fault::Lossy(Collectors(0..1), loss));
        assert_peak(run(scene).assert_one(HOST, WARM..31.0, 41.5..43.0), 4e6, 0.25);
    }
}

#[test]
fn a_pause_at_a_floods_onset_leaves_its_peak_as_it_was() {
    for scene in in_each_layout() {
        for pause_s in [0.3, 1.0, 3.0] {
            let scene =
                scene(44.0).with(ntp(8e5, WARM..40.0)).fault(29.9..29.9 + pause_s, Fault::Pause(ALL_SENDERS));
            assert_peak(run(scene).assert_one(HOST, WARM..33.1, 42.0..43.0), 8e5, 0.15);
        }
    }
}

#[test]
fn a_flood_that_begins_while_its_exports_are_lost_has_its_true_peak() {
    for start_s in [30.1, 30.5, 30.8] {
        let scene = scene(40.0).with(syn(1.5e6, start_s..36.0));
        let outcome = run(scene.fault(WARM..30.86, Fault::Lossy(Collectors(0..1), 1.0)));
        assert_peak(outcome.assert_one(HOST, 30.86..31.2, 38.0..39.0), 1.5e6, 0.15);
    }
}

/// The samples of the flood's first 0.15 s come in one batch. That falls before the first stretch, or in it.
/// There it adds a fifth to 0.75 s of samples, and sampling adds its own error.
#[test]
fn a_flood_whose_first_samples_arrive_together_has_its_true_peak() {
    for scene in in_each_layout() {
        for (seed, start_s) in (0..4).flat_map(|seed| [30.02, 30.06, 30.1].map(|start_s| (seed, start_s))) {
            let traffic = [syn(15.0 * 1.5e6, start_s..start_s + 0.01), syn(1.5e6, start_s..32.0)];
            let outcome = run(scene(35.0).seed(seed).with_all(traffic));
            let attack = outcome.assert_one(HOST, start_s..start_s + 0.2, 33.9..35.0);
            assert_peak(attack, 1.5e6, 0.35);
            assert!(attack.first.pps > 750_000, "{attack} began with {:?}", attack.first);
        }
    }
}

/// The first 0.14 s come on top of the next 30 to 70 ms, so evenly that no part of that time looks like a batch.
#[test]
fn so_has_one_whose_first_samples_catch_up_evenly() {
    let cases = Vec::from_iter((0..10).map(|case| (format!("10.{}.4.0/22", 1 + case), f64::from(case))));
    let traffic = cases.iter().flat_map(|(victim, case)| {
        let (start_s, catch_up_s) = (WARM + 1.013 * case, 0.03 + 0.01 * (case % 5.0));
        [(4e6, 2.0), (4e6 * 0.14 / catch_up_s, catch_up_s)]
            .map(|(pps, length_s)| flood(Vector::Syn, victim, pps).during(start_s..start_s + length_s))
    });
    let outcome = run(scene(45.0).checked_every(199).with_all(traffic));
    outcome.assert_victims(cases.iter().map(|case| case.0.as_str()));
    outcome.attacks().iter().for_each(|attack| assert_peak(attack, 4e6, 0.25));
}

#[test]
fn a_flood_that_is_shorter_than_a_stretch_has_its_true_peak() {
    for length_s in [0.1, 0.3, 0.6] {
        let outcome = run(scene(35.0).with(syn(8e6, WARM..WARM + length_s)));
        assert_peak(outcome.assert_one(HOST, WARM..30.2, 32.0..34.0), 8e6, 0.25);
    }
}

#[test]
fn so_have_short_pulses_while_they_go_on() {
    let pulses = syn(8e6, 31.5..40.0).pulsed(0.4, 1.1);
    let outcome = run(scene(39.0).with(syn(2e6, WARM..30.4)).with(pulses));
    assert_peak(outcome.attacks()[0], 8e6, 0.25);
}

/// The routers stand still for half a second, and then send what they have missed as if it were new.
#[test]
fn samples_that_arrive_together_in_mid_flood_do_not_double_its_peak() {
    let hosts = Vec::from_iter((1..=16).map(|case| format!("10.{}.2.3", 2 * case)));
    let traffic = (0..).zip(&hosts).flat_map(|(case, host)| {
        let back_s = 32.0 + f64::from(case) / 16.0;
        [(3e5, WARM..back_s - 0.5), (1.2e6, back_s..back_s + 0.125), (3e5, back_s..back_s + 0.3)]
            .map(|(pps, seconds)| flood(Vector::Syn, host, pps).during(seconds))
    });
    let outcome = run(scene(37.0).checked_every(199).with_all(traffic));
    outcome.assert_victims(hosts.iter().map(String::as_str));
    outcome.attacks().iter().for_each(|attack| assert_peak(attack, 3e5, 0.5));
}

#[test]
fn a_flood_that_has_thinned_out_adds_only_what_is_left_to_the_next() {
    for seed in 0..4 {
        let traffic = [syn(1e6, WARM..33.0), syn(6e4, 33.0..45.0), ntp(1e6, 37.0..41.0)];
        let outcome = run(scene(62.0).seed(seed).sampling(0..8, 4096).checked_every(199).with_all(traffic));
        assert_peak(outcome.assert_one(HOST, WARM..30.3, 46.0..61.0), 1.06e6, 0.25);
    }
}

/// A policy with a threshold acts only then.
#[test]
fn a_floods_peak_is_near_the_truth_soon_after_its_alarm() {
    let outcomes = Vec::from_iter((0..11).map(|seed: u32| {
        let flood = syn(2e6, WARM + 0.047 * f64::from(seed)..33.0);
        run(scene(33.0).seed(seed.into()).checked_every(199).with(flood))
    }));
    let peak_pps = |verdict: &Verdict| {
        let changed = verdict.changed.iter().map(|it| it.peak_pps);
        verdict.began.iter().map(|it| it.pps).chain(changed).max().unwrap_or(0)
    };
    let is_prompt = |outcome: &&Outcome| {
        let by_s = outcome.attacks()[0].shown.start + 0.6;
        outcome.history.verdicts.iter().any(|(at_s, verdict)| *at_s <= by_s && peak_pps(verdict) >= 1_400_000)
    };
    assert!(outcomes.iter().filter(is_prompt).count() >= 9);
}
