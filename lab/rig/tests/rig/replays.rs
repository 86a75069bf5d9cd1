//! Floods that no judge heard while they lasted. Their senders keep them in their rings.

use floodwatch_rig::prelude::*;

use crate::split::{HOST, assert_peak, narrow_flood, outcomes};

#[track_caller]
fn assert_dates(outcome: &Outcome, address: &str, spans: &[[f64; 2]]) {
    let dates = outcome.flooded(address).into_iter().flat_map(|span| [span.start, span.end]);
    let errors = Vec::from_iter(dates.clone().zip(spans.concat()).map(|(date, truth)| (date - truth).abs()));
    assert!(dates.count() == 2 * spans.len() && errors.iter().all(|&error| error < 0.5), "{outcome}");
}

#[test]
fn floods_that_end_while_no_judge_hears_are_recorded_afterwards() {
    let all = || Servers(0..3);
    for outage in [Fault::Kill(all()), Fault::Pause(all()), Fault::Lossy(all(), 1.0)] {
        let pulses = [30.0..30.5, 36.0..42.0].map(|span| narrow_flood().during(span));
        let carpet = flood(Vector::Ntp, "10.7.7.0/24", 1e6).through(2..5).during(33.0..36.0);
        for outcome in outcomes(Scene::new(58.0).with_all(pulses).with(carpet).fault(28.0..50.0, outage)) {
            assert_dates(&outcome, HOST, &[[30.0, 30.5], [36.0, 42.0]]);
            assert_dates(&outcome, "10.7.7.7", &[[33.0, 36.0]]);
            assert!(
                outcome.attacks().len() == 3 && outcome.attacks().iter().all(|it| it.shown.is_empty()),
                "{outcome}"
            );
        }
    }
}

#[test]
fn a_kept_flood_has_its_size_and_outlasts_judges_that_die_again_before_they_have_weighed_it() {
    let scene = Scene::new(66.0).servers(1).with(narrow_flood().during(WARM..45.0));
    let kill = |scene: Scene, span| scene.fault(span, Fault::Kill(Servers(0..1)));
    for outcome in outcomes([28.0..50.0, 51.3..58.0].into_iter().fold(scene, kill)) {
        assert_dates(&outcome, HOST, &[[WARM, 45.0]]);
        assert_peak(&outcome, 2e5, 0.2);
    }
}

#[test]
fn an_end_that_no_judge_heard_has_its_date() {
    let scene =
        Scene::new(65.0).servers(1).with(narrow_flood()).fault(34.0..52.0, Fault::Kill(Servers(0..1)));
    for outcome in outcomes(scene) {
        assert_dates(&outcome, HOST, &[[WARM, 40.0]]);
        assert_eq!(outcome.attacks().len(), 1, "{outcome}");
    }
}

/// The flood goes on after the outage.
fn hear_an_onset_late(outage_until_s: f64) {
    let scene = Scene::new(56.0).servers(1).with(narrow_flood().during(WARM..52.0));
    for outcome in outcomes(scene.fault(28.0..outage_until_s, Fault::Kill(Servers(0..1)))) {
        let attack = outcome.assert_one(HOST, outage_until_s..outage_until_s + 1.0, 54.0..55.0);
        assert_peak(&outcome, 2e5, 0.3);
        assert!((attack.dated.start - WARM).abs() < 0.5, "it is dated late: {outcome}");
    }
}

#[test]
fn a_flood_that_judges_first_hear_seconds_late_has_its_date_and_size() {
    hear_an_onset_late(38.0);
}

#[test]
fn a_flood_that_outlasts_a_long_outage_of_its_judges_has_its_date() {
    hear_an_onset_late(46.0);
}

#[test]
fn dense_carpets_that_judges_first_hear_seconds_late_get_their_own_names() {
    let victims = ["10.7.7.64/26", "10.9.4.0/22", "10.10.4.0/22", "10.12.0.0/20"];
    let floods = victims.map(|it| flood(Vector::Syn, it, 2e6).through(0..4).during(WARM..37.0));
    let scene = Scene::new(37.0).servers(1).with_all(floods).fault(28.0..35.0, Fault::Kill(Servers(0..1)));
    for layout in [Layout::Split, Layout::Lone] {
        scene.clone().layout(layout).run().assert_victims(victims);
    }
}

#[test]
fn judges_that_return_do_not_join_a_pulse_to_the_one_before() {
    let pulses =
        [33.0..35.0, 39.0..45.0].map(|span| flood(Vector::Syn, HOST, 1e6).through(0..4).during(span));
    // They fail before the first pulse, or in it.
    for from_s in [32.0, 34.0] {
        let scene = Scene::new(50.0).servers(1).with_all(pulses.clone());
        for outcome in outcomes(scene.fault(from_s..42.0, Fault::Kill(Servers(0..1)))) {
            assert_dates(&outcome, HOST, &[[33.0, 35.0], [39.0, 45.0]]);
        }
    }
}

#[test]
fn a_liars_ring_is_no_attack() {
    let scene =
        Scene::new(48.0).servers(1).with(forgery(Vector::Ntp, HOST, 2e6).through([7]).during(WARM..35.0));
    outcomes(scene.fault(28.0..40.0, Fault::Kill(Servers(0..1))))
        .for_each(|outcome| _ = outcome.assert_calm());
}

#[test]
fn each_pulse_in_the_backlog_of_paused_senders_is_recorded() {
    let pulses = [31.0..33.0, 38.0..40.0].map(|span| narrow_flood().during(span));
    for outcome in outcomes(
        Scene::new(52.0).servers(1).with_all(pulses).fault(WARM..44.0, Fault::Pause(Collectors(0..8))),
    ) {
        assert_dates(&outcome, HOST, &[[31.0, 33.0], [38.0, 40.0]]);
    }
}

#[test]
fn a_kept_flood_outlasts_restarts_of_its_senders() {
    let pulses = [30.0..32.0, 42.0..44.0].map(|span| narrow_flood().during(span));
    let scene = Scene::new(64.0).servers(1).with_all(pulses).fault(28.0..58.0, Fault::Kill(Servers(0..1)));
    let restart = |scene: Scene, span| scene.fault(span, Fault::Kill(Collectors(0..8)));
    for outcome in outcomes([33.0..34.0, 48.0..49.0].into_iter().fold(scene, restart)) {
        assert_dates(&outcome, HOST, &[[30.0, 32.0], [42.0, 44.0]]);
    }
}

#[test]
fn a_flood_keeps_its_first_part_though_its_senders_crash_in_an_outage() {
    let scene = Scene::new(66.0).servers(1).with(narrow_flood().during(33.0..60.0));
    let scene = scene.fault(32.0..45.0, Fault::Kill(Servers(0..1)));
    for outcome in outcomes(scene.fault(38.0..44.0, Fault::Kill(Collectors(0..8)))) {
        assert_dates(&outcome, HOST, &[[33.0, 60.0]]);
    }
}

#[test]
fn senders_keep_what_only_a_server_with_no_quorum_has_weighed() {
    let scene = Scene::new(66.0).with(narrow_flood().during(WARM..32.0)).layout(Layout::Split);
    let scene =
        scene.fault(28.0..45.0, Fault::Kill(Servers(0..1))).fault(56.0..66.0, Fault::Kill(Servers(0..1)));
    assert_dates(&scene.fault(28.0..58.0, Fault::Isolate(Servers(1..3))).run(), HOST, &[[WARM, 32.0]]);
}

#[test]
fn a_paused_judge_does_not_take_its_pause_for_calm() {
    let scene = Scene::new(58.0).servers(1).with(narrow_flood().during(WARM..37.0));
    for outcome in outcomes(scene.fault(32.0..52.0, Fault::Pause(Servers(0..1)))) {
        assert_dates(&outcome, HOST, &[[WARM, 37.0]]);
        assert_eq!(outcome.attacks().len(), 1, "{outcome}");
    }
}

/// Neither of the flood's two routers confirms it alone.
fn with_a_sender_away_until(back_s: f64) -> Scene {
    let scene = Scene::new(back_s + 8.0).servers(1).layout(Layout::Lone);
    let scene = scene.with(narrow_flood().during(WARM..35.0)).fault(28.0..46.0, Fault::Kill(Servers(0..1)));
    scene.fault(28.0..back_s, Fault::Isolate(Collectors(0..1)))
}

#[test]
fn rings_meet_however_far_apart_their_senders_return() {
    for back_s in [49.0, 70.0] {
        assert_dates(&with_a_sender_away_until(back_s).run(), HOST, &[[WARM, 35.0]]);
    }
}

#[test]
fn rings_meet_though_their_judge_restarts_between_them() {
    let scene = with_a_sender_away_until(75.0).fault(68.0..70.0, Fault::Kill(Servers(0..1)));
    assert_dates(&scene.run(), HOST, &[[WARM, 35.0]]);
}

#[test]
fn a_sender_that_never_returns_holds_up_no_later_replay() {
    let pulses = [WARM..32.0, 62.0..64.0].map(|span| narrow_flood().during(span));
    let scene = Scene::new(92.0).servers(1).layout(Layout::Lone).with_all(pulses);
    let scene = scene.fault(28.0..92.0, Fault::Kill(Collectors(7..8)));
    let kill = |scene: Scene, span| scene.fault(span, Fault::Kill(Servers(0..1)));
    let outcome = [28.0..44.0, 60.0..76.0].into_iter().fold(scene, kill).run();
    assert_dates(&outcome, HOST, &[[WARM, 32.0], [62.0, 64.0]]);
    assert_eq!(outcome.attacks().len(), 2, "{outcome}");
}

#[test]
fn senders_keep_their_samples_while_no_server_can_write() {
    let scene = Scene::new(75.0).with(narrow_flood().during(WARM..32.0)).layout(Layout::Split);
    let kill = |scene: Scene, span| scene.fault(span, Fault::Kill(Servers(0..3)));
    let scene =
        scene.fault(28.0..46.0, Fault::Isolate(Collectors(0..8))).fault(45.0..66.0, Fault::StuckDisks);
    assert_dates(&kill(scene, 65.0..67.0).run(), HOST, &[[WARM, 32.0]]);
}

#[test]
fn a_flood_that_only_a_server_with_no_quorum_has_heard_outlasts_that_server() {
    let scene = Scene::new(58.0).with(narrow_flood().during(WARM..33.0));
    let scene =
        scene.fault(28.0..50.0, Fault::Isolate(Servers(1..3))).fault(48.0..58.0, Fault::Kill(Servers(0..1)));
    outcomes(scene).for_each(|outcome| assert_dates(&outcome, HOST, &[[WARM, 33.0]]));
}

#[test]
fn a_flood_of_which_paused_senders_send_only_the_end_live_is_one_attack() {
    let scene = Scene::new(58.0).servers(1).with(narrow_flood().during(33.0..40.0));
    for outcome in outcomes(scene.fault(WARM..46.0, Fault::Pause(Collectors(0..8)))) {
        assert_dates(&outcome, HOST, &[[33.0, 40.0]]);
        assert_eq!(outcome.attacks().len(), 1, "{outcome}");
    }
}

#[test]
fn a_flood_that_resumes_does_not_wait_for_a_replay() {
    let pulses = [33.0..43.5, 46.3..56.0].map(|span| narrow_flood().during(span));
    let scene = Scene::new(50.0).servers(1).layout(Layout::Lone).with_all(pulses);
    let scene = scene.fault(WARM..46.0, Fault::Pause(Collectors(0..7)));
    let outcome = scene.fault(WARM..50.0, Fault::Kill(Collectors(7..8))).run();
    assert!(outcome.attacks().iter().any(|it| it.shown.contains(&47.3)), "{outcome}");
}

fn replay_half_of_a_flood(from_s: f64, fault: Fault) {
    let scene = Scene::new(60.0).servers(1).layout(Layout::Lone).with(narrow_flood().during(WARM..35.0));
    let outcome = scene.fault(from_s..50.0, fault).checked_every(20).run();
    assert_dates(outcome.assert_victims([HOST]), HOST, &[[WARM, 35.0]]);
    assert_peak(&outcome, 2e5, 0.2);
}

#[test]
fn a_flood_that_needs_a_ring_and_the_live_pages_of_another_sender_is_recorded() {
    replay_half_of_a_flood(28.0, Fault::Isolate(Collectors(0..1)));
}

#[test]
fn a_flood_that_needs_a_long_backlog_and_the_live_pages_of_another_sender_is_recorded() {
    replay_half_of_a_flood(WARM, Fault::Pause(Collectors(0..1)));
}

#[test]
fn live_pages_beside_a_ring_add_nothing_to_the_floods_that_they_confirmed_alone() {
    let spans = [26.0..33.0, 37.0..40.0, 44.0..56.0, 60.0..66.0];
    let floods = [HOST, "10.7.7.0/24"].map(|victim| flood(Vector::Syn, victim, 1e6).through(0..3));
    let floods = floods.iter().flat_map(|it| spans.clone().map(|span| it.clone().during(span)));
    let lie = forgery(Vector::Ntp, "10.3.2.1", 2e6).through([7]).during(WARM..35.0);
    let scene = Scene::new(80.0).servers(1).layout(Layout::Lone).with_all(floods).with(lie);
    let outcome = scene.fault(28.0..50.0, Fault::Isolate(Collectors(0..1))).checked_every(20).run();
    outcome.assert_victims([[HOST; 4], ["10.7.7.0/24"; 4]].concat());
}

#[test]
fn collectors_of_two_cells_deliver_both_rings_of_a_guard_long_after_its_flood() {
    let guarded = Listing { guards: vec![guard([0, 1, 4, 5])], ..listing("10.1.0.0/16") };
    let scene = Scene::new(72.0).servers(1).listing([guarded]);
    let scene = scene.change(0.0, Change::Recell { routers: 4..8, cell: "other" });
    let scene = scene.with(narrow_flood().through([0, 4]).during(WARM..35.0));
    assert_dates(&scene.fault(28.0..58.0, Fault::Kill(Servers(0..1))).run(), HOST, &[[WARM, 35.0]]);
}

/// The flood's routers go into maintenance while their senders are cut off.
fn with_maintenance_from(from_s: f64) -> Scene {
    let scene = Scene::new(66.0).servers(1).with(narrow_flood().during(WARM..35.0));
    scene.fault(28.0..52.0, Fault::Isolate(Collectors(0..8))).fault(from_s..66.0, Fault::Maintenance(0..2))
}

#[test]
fn maintenance_that_begins_after_a_replayed_flood_does_not_hide_it() {
    outcomes(with_maintenance_from(48.0)).for_each(|outcome| assert_dates(&outcome, HOST, &[[WARM, 35.0]]));
}

#[test]
fn a_ring_of_routers_that_were_in_maintenance_is_no_attack() {
    outcomes(with_maintenance_from(29.0)).for_each(|outcome| _ = outcome.assert_victims([]));
    let restart = with_maintenance_from(29.0).fault(40.0..50.0, Fault::Kill(Servers(0..1)));
    outcomes(restart).for_each(|outcome| _ = outcome.assert_victims([]));
}

#[test]
fn later_maintenance_hides_no_replayed_flood_from_a_judge_that_has_restarted() {
    let scene = with_maintenance_from(44.0).fault(48.0..50.0, Fault::Kill(Servers(0..1)));
    assert_dates(&scene.layout(Layout::Split).run(), HOST, &[[WARM, 35.0]]);
}

#[test]
fn pulses_round_random_outages_each_have_their_own_record() {
    for seed in [13, 14, 16, 25, 45, 50, 83, 97, 99, 100, 105, 139, 221] {
        assert_eq!(floodwatch_rig::pulses::play(seed, 1).2, [""; 0], "seed {seed}");
    }
}

#[test]
fn so_do_pulses_round_three_faults_at_once() {
    for seed in [1063, 1069, 1085, 1115, 1127] {
        let flaws = floodwatch_rig::pulses::play(seed, 3).2;
        assert!(flaws.iter().all(|&flaw| flaw == "nameless"), "seed {seed}: {flaws:?}");
    }
}

#[test]
fn a_flood_is_recorded_though_its_judges_restart_between_its_live_half_and_the_rest() {
    let scene = Scene::new(70.0).servers(1).layout(Layout::Lone).with(narrow_flood().during(WARM..35.0));
    let scene = scene.fault(28.0..55.0, Fault::Isolate(Collectors(0..1)));
    scene.fault(48.0..50.0, Fault::Kill(Servers(0..1))).checked_every(20).run().assert_victims([HOST]);
}

#[test]
fn three_faults_at_once_join_no_two_pulses() {
    for seed in [1091, 1082, 1058, 1141] {
        assert!(!floodwatch_rig::pulses::play(seed, 3).2.contains(&"joined"), "it is joined");
    }
}

#[test]
fn a_campaign_leaves_room_in_the_rings_for_a_later_flood() {
    let campaign = flood(Vector::Syn, "10.64.0.0/10", 2e7).scattered(100, 32).through(0..2);
    let scene = Scene::new(100.0).servers(1).layout(Layout::Lone).with(campaign.during(WARM..60.0));
    let scene = scene.with(narrow_flood().during(62.0..65.0)).fault(28.0..80.0, Fault::Kill(Servers(0..1)));
    let outcome = scene.checked_every(2000).run();
    assert_dates(&outcome, HOST, &[[62.0, 65.0]]);
    assert_eq!(outcome.attacks().len(), 101, "{outcome}");
}

#[test]
fn floods_outlast_judges_that_could_not_write_and_then_restart() {
    let spans = [[WARM, 37.0], [42.0, 43.0], [48.0, 51.0]];
    let pulses = spans.map(|[from_s, until_s]| narrow_flood().during(from_s..until_s));
    for from_s in [28.0, 33.0, 41.0] {
        let scene = Scene::new(75.0).with_all(pulses.clone()).fault(from_s..63.0, Fault::StuckDisks);
        for outcome in outcomes(scene.fault(62.0..64.0, Fault::Kill(Servers(0..3)))) {
            assert_dates(outcome.assert_victims([HOST; 3]), HOST, &spans);
        }
    }
}

/// The wider carpet's start may be dated `early_s` earlier than any other date may.
fn widen_a_carpet_just_before_its_judges_return(from_s: f64, layouts: &[Layout], early_s: f64) {
    let block = flood(Vector::Ntp, "10.7.4.0/24", 6e5).through(0..3).during(from_s..43.5);
    let wider = flood(Vector::Ntp, "10.7.4.0/22", 1.5e6).through(0..3).during(42.0..52.0);
    let scene = Scene::new(60.0).servers(1).with(block).with(wider);
    let scene = scene.fault(28.0..44.0, Fault::Kill(Servers(0..1))).checked_every(20);
    for outcome in layouts.iter().map(|&layout| scene.clone().layout(layout).run()) {
        let start_s =
            outcome.flooded("10.7.7.7").first().map_or(42.0, |it| it.start.clamp(42.0 - early_s, 42.0));
        assert_dates(&outcome, "10.7.7.7", &[[start_s, 52.0]]);
        // The known bug below leaves one short hole between the two attacks.
        let spans = outcome.flooded("10.7.4.4");
        let holes_s = spans.windows(2).map(|pair| pair[1].start - pair[0].end);
        let errors_s = [spans[0].start - from_s, spans[spans.len() - 1].end - 52.0];
        assert!(spans.len() <= 2 && holes_s.chain(errors_s).all(|it| it.abs() < 0.5), "{outcome}");
    }
}

#[test]
fn a_replayed_carpet_is_recorded_though_it_widens_just_before_its_judges_return() {
    widen_a_carpet_just_before_its_judges_return(WARM, &[Layout::Split], 0.0);
    // With the half second that all dates have, the known bug below gets a second.
    widen_a_carpet_just_before_its_judges_return(WARM, &[Layout::Scattered, Layout::Lone], 0.5);
}

/// The live owner dates the wider carpet from the first samples that it hears, and an end never moves a start forward.
#[test]
#[should_panic = "dated 41."]
fn known_bug_a_carpet_that_widens_just_before_its_judges_return_can_be_dated_a_second_early() {
    widen_a_carpet_just_before_its_judges_return(WARM, &[Layout::Scattered, Layout::Lone], 0.0);
}

/// The wider carpet's share is taken off all the time since the narrow one was last tested, which is up to 1.25 s.
#[test]
#[should_panic = "dated 37.04..41."]
fn known_bug_a_carpet_can_be_dated_as_ended_a_second_before_it_widens() {
    widen_a_carpet_just_before_its_judges_return(
        37.0,
        &[Layout::Split, Layout::Scattered, Layout::Lone],
        0.0,
    );
}

#[test]
fn a_paused_twins_ring_does_not_take_a_live_carpet_apart() {
    assert!(!floodwatch_rig::pulses::play_carpets(21, 1).2.contains(&"misdated"));
}

#[test]
#[should_panic(expected = "it has pieces")]
fn known_bug_a_carpets_blocks_can_be_recorded_beside_it_when_a_sender_returns() {
    for seed in [22, 14, 11] {
        assert!(!floodwatch_rig::pulses::play_carpets(seed, 1).2.contains(&"invented"), "it has pieces");
    }
}

#[test]
fn one_fault_parts_joins_and_missizes_no_pulse() {
    for seed in [5041, 5078, 5102, 5114] {
        let flaws = floodwatch_rig::pulses::play(seed, 1).2;
        assert!(flaws.iter().all(|&flaw| flaw == "nameless"), "it is wrong");
    }
}

#[test]
fn a_flood_through_two_cells_has_the_size_of_both_though_one_takes_longer_to_replay() {
    let scene = Scene::new(62.0).servers(1).layout(Layout::Lone).budget(Some(150.0));
    let scene = scene.change(0.0, Change::Recell { routers: 4..8, cell: "other" });
    let campaign = flood(Vector::Syn, "10.64.0.0/10", 2e7).scattered(20, 32).through(4..8);
    let scene = scene.with(narrow_flood().through(0..8).during(WARM..35.0)).with(campaign.during(36.0..48.0));
    let outcome = scene.fault(28.0..52.0, Fault::Kill(Servers(0..1))).checked_every(2000).run();
    let attacks = outcome.attacks();
    let own = Vec::from_iter(attacks.iter().filter(|it| it.victim == format!("{HOST}/32").parse().ok()));
    assert!(matches!(own[..], [attack] if attack.routers == 8 && attack.peak.pps > 150_000), "{outcome}");
}
