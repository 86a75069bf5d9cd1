//! An owner that hears little must not join the floods that others hear apart, nor record the time between them.

use floodwatch_rig::prelude::*;

use crate::split::HOST;

fn assert_pulses_stay_apart(scene: Scene, traffic: Traffic, pulses: &[[f64; 2]]) {
    let scene =
        scene.with_all(pulses.iter().map(|&[from_s, until_s]| traffic.clone().during(from_s..until_s)));
    for seed in 1..=4 {
        let outcome = scene.clone().seed(seed).checked_every(200).run();
        let flooded = outcome.flooded(HOST);
        let is_near = |(span, [from_s, until_s]): (&std::ops::Range<f64>, &[f64; 2])| {
            (span.start - from_s).abs() < 1.0 && (span.end - until_s).abs() < 1.0
        };
        assert!(flooded.len() == pulses.len() && flooded.iter().zip(pulses).all(is_near), "{outcome}");
    }
}

const CLOSE_PULSES: [[f64; 2]; 4] = [[30.0, 33.0], [36.5, 39.5], [43.0, 46.0], [49.5, 52.5]];

#[test]
fn a_judge_that_loses_most_pages_records_no_gap_between_pulses() {
    let scene = Scene::new(80.0).layout(Layout::Lone).fault(28.0..80.0, Fault::Lossy(Servers(2..3), 0.92));
    assert_pulses_stay_apart(scene.sampling(0..8, 2048), flood(Vector::Syn, HOST, 6e5), &CLOSE_PULSES);
}

#[test]
fn nor_does_a_twin_that_loses_most_datagrams() {
    let scene = Scene::new(80.0).fault(28.0..80.0, Fault::Lossy(Collectors(1..2), 0.92));
    assert_pulses_stay_apart(scene.sampling(0..8, 2048), flood(Vector::Syn, HOST, 3e5), &CLOSE_PULSES);
}

#[test]
fn a_judge_that_hears_few_of_the_senders_joins_no_floods() {
    let cut = Fault::Cut(Collectors(0..5), Servers(2..3));
    let scene =
        Scene::new(75.0).layout(Layout::Lone).tolerating(2).sampling(0..8, 2048).fault(28.0..75.0, cut);
    assert_pulses_stay_apart(
        scene,
        flood(Vector::Ntp, HOST, 1e5),
        &[[30.0, 35.0], [41.0, 46.0], [52.0, 57.0]],
    );
}

#[test]
fn the_thinned_backlog_of_a_paused_sender_delays_no_end() {
    let scene = Scene::new(65.0).layout(Layout::Split).sampling(0..8, 2048).servers(1);
    let syn = |victim: &str| flood(Vector::Syn, victim, 2e5).through(0..4);
    let others = (2..20).map(|number| syn(&format!("10.{number}.2.3")).during(32.0..37.5));
    let scene = scene.with_all(others).fault(WARM..38.0, Fault::Pause(Collectors(0..2)));
    assert_pulses_stay_apart(scene, syn(HOST), &[[32.0, 37.5], [44.0, 47.0]]);
}

#[test]
fn senders_that_restart_together_end_no_thin_flood() {
    let scene = Scene::new(70.0).layout(Layout::Lone).tolerating(2).sampling(0..8, 2048).servers(1);
    let scene = scene.fault(42.0..42.2, Fault::Kill(Collectors(0..8)));
    for traffic in [flood(Vector::Icmp, HOST, 6e4), flood(Vector::Ntp, "10.1.2.0/24", 1.2e5)] {
        assert_pulses_stay_apart(scene.clone(), traffic, &[[30.0, 60.0]]);
    }
}

#[test]
fn a_flood_in_a_backlog_is_neither_joined_to_the_next_nor_dropped_for_it() {
    let victims = Vec::from_iter((1..=10).map(|number| format!("10.{number}.2.3")));
    let vectors = [Vector::Syn, Vector::Ntp, Vector::Icmp].into_iter().cycle();
    let floods =
        victims.iter().zip(vectors).map(|(victim, vector)| flood(vector, victim, 1e5).through([0, 2]));
    let scene = Scene::new(62.0).layout(Layout::Split).sampling(0..8, 2048).servers(1).checked_every(200);
    let scene =
        scene.with_all(floods.flat_map(|it| [32.0..37.5, 44.0..47.0].map(|span| it.clone().during(span))));
    // The replay would wait for the dead sender's ring.
    let scene = scene
        .fault(WARM..38.0, Fault::Pause(Collectors(0..1)))
        .fault(20.0..62.0, Fault::Kill(Collectors(1..2)));
    for seed in 1..=4 {
        scene.clone().seed(seed).run().assert_victims(victims.iter().flat_map(|it| [it.as_str(); 2]));
    }
}

#[test]
fn restarted_senders_are_asked_for_the_floods_that_do_not_rise_again() {
    let scene = Scene::new(66.0).layout(Layout::Lone).tolerating(2).sampling(0..8, 2048).servers(1);
    let victims = Vec::from_iter((1..=20).map(|number| format!("10.{number}.2.3")));
    let scene = scene.with_all(victims.iter().map(|it| flood(Vector::Icmp, it, 5e4).during(WARM..66.0)));
    for seed in 1..=4 {
        let scene = scene.clone().seed(seed).fault(42.0..42.2, Fault::Kill(Collectors(0..8)));
        scene.checked_every(200).run().assert_victims(victims.iter().map(String::as_str));
    }
}

#[test]
fn restarted_senders_soon_vouch_for_the_calm_between_two_floods() {
    let pulses = [WARM..37.0, 44.0..46.0].map(|span| crate::split::narrow_flood().during(span));
    let scene = Scene::new(52.0).servers(1).with_all(pulses);
    for down in [34.0..36.4, 36.9..37.1] {
        for outcome in crate::split::outcomes(scene.clone().fault(down, Fault::Kill(Collectors(0..8)))) {
            outcome.assert_victims([HOST; 2]);
        }
    }
}

#[test]
fn a_lossy_judge_delays_no_end() {
    let pulses = CLOSE_PULSES.map(|[from_s, until_s]| flood(Vector::Syn, HOST, 6e5).during(from_s..until_s));
    let scene =
        Scene::new(58.0).layout(Layout::Lone).sampling(0..8, 2048).with_all(pulses).checked_every(200);
    for (seed, loss) in [(1, 0.8), (2, 0.92), (3, 0.6)] {
        let outcome = scene.clone().seed(seed).fault(28.0..58.0, Fault::Lossy(Servers(2..3), loss)).run();
        let attacks = outcome.assert_victims([HOST; 4]).attacks();
        assert!(attacks.iter().all(|it| it.shown.end < it.dated.end + 3.0), "{outcome}");
    }
}

#[test]
fn a_relaying_twin_that_hears_less_than_the_other_changes_nothing() {
    let faults = [|it| Fault::Lossy(it, 1.0), |it| Fault::Lossy(it, 0.9), |it| Fault::Lagging(it, 3.0)];
    for (seed, fault) in (1..).zip(faults) {
        let scene = Scene::new(66.0).seed(seed).servers(1).layout(Layout::Scattered).checked_every(20);
        let scene = scene.with(flood(Vector::Syn, HOST, 2e5).through(0..2).during(WARM..62.0));
        let outcome =
            scene.fault(33.0..43.0, fault(Collectors(0..1))).fault(48.0..58.0, fault(Collectors(1..2))).run();
        outcome.assert_right().assert_one(HOST, WARM..31.0, 64.0..65.0);
        crate::split::assert_peak(&outcome, 2e5, 0.3);
    }
}

#[test]
fn a_split_cell_records_a_flood_that_ended_long_before_its_paused_senders_woke() {
    let scene = Scene::new(75.0).layout(Layout::Split).servers(1).checked_every(199);
    let scene = scene.with(flood(Vector::Ntp, "10.1.2.3", 9e5).during(32.0..37.0));
    scene.fault(31.0..51.0, Fault::Pause(Collectors(0..8))).run().assert_victims(["10.1.2.3"]);
}

#[test]
fn paused_senders_do_not_learn_a_flood_that_is_too_old_for_their_live_pages() {
    let pulses = [(2e5, 32.0..40.0), (1e5, 70.0..73.0)];
    let scene = Scene::new(78.0).layout(Layout::Lone).servers(1).with(service(Role::Web, HOST, 5e4));
    let scene = scene.with_all(pulses.clone().map(|(pps, span)| flood(Vector::Syn, HOST, pps).during(span)));
    let outcome = scene.fault(31.0..51.0, Fault::Pause(Collectors(0..8))).checked_every(199).run();
    for (attack, (pps, _)) in outcome.assert_victims([HOST; 2]).attacks().iter().zip(pulses) {
        assert!((attack.peak.pps as f64 / pps - 1.0).abs() < 0.12, "{outcome}");
    }
}

/// Its owners have missed the onset, so its attack waits a moment for better word.
#[test]
fn a_flood_that_began_in_a_silence_never_reads_clear_after_it() {
    for (layout, seed) in [Layout::Lone, Layout::Split, Layout::Twins]
        .into_iter()
        .flat_map(|it| [1, 2, 3].map(|seed| (it, seed)))
    {
        let back_s = 35.0 + 0.017 * seed as f64;
        let scene = Scene::new(38.0).layout(layout).seed(seed).with(crate::split::narrow_flood());
        let outcome = scene.fault(29.0..back_s, Fault::Silence(0..8)).run();
        assert_eq!(outcome.clear_s(31.2..38.0), 0.0, "{outcome}");
    }
}

/// Repeats bring it every page in the end, so it hears as much as the others, but up to three seconds later.
#[test]
#[should_panic = "an end is late"]
fn known_bug_a_judge_that_loses_94_per_cent_of_its_pages_can_delay_an_end_beyond_3_s() {
    let pulses = CLOSE_PULSES.map(|[from_s, until_s]| flood(Vector::Syn, HOST, 6e5).during(from_s..until_s));
    let scene = Scene::new(58.0).layout(Layout::Lone).sampling(0..8, 2048).with_all(pulses);
    // About one seed in ten shows it.
    for seed in 151..400 {
        let outcome = scene.clone().seed(seed).fault(28.0..58.0, Fault::Lossy(Servers(2..3), 0.94));
        let outcome = outcome.checked_every(2000).run();
        let is_prompt = outcome.attacks().iter().all(|it| it.shown.end < it.dated.end + 3.0);
        assert!(is_prompt, "an end is late: {outcome}");
    }
}

#[test]
fn a_judge_that_pauses_just_after_a_flood_does_not_join_it_to_the_next() {
    let hosts = Vec::from_iter((0..40).map(|k| (format!("10.{}.0.9", k + 1), 33.4 + 0.05 * f64::from(k))));
    let pulses = hosts.iter().flat_map(|(host, end)| {
        [end - 1.1, end + 4.2].map(|start| flood(Vector::Ntp, host, 1.23e5).during(start..start + 1.1))
    });
    let scene = Scene::new(50.0).sampling(0..8, 2048).with_all(pulses);
    for outcome in crate::split::outcomes(scene.fault(35.0..36.2, Fault::Pause(Servers(0..1)))) {
        let joined = hosts.iter().filter(|(host, _)| outcome.flooded(host).len() != 2);
        assert_eq!(joined.count(), 0, "{outcome}");
    }
}
