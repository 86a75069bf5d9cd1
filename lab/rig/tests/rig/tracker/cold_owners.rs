//! An owner that starts with no baselines, while an attack is open.

use super::*;

/// Floods that a cold tracker cannot tell from a service.
fn modest(victim: &str, seconds: Range<f64>) -> [Traffic; 3] {
    [
        spray(victim, 2e5, seconds.clone()),
        flood(Vector::Gre, victim, 2e5).during(seconds.clone()),
        flood(Vector::Icmp, victim, 2e5).during(seconds),
    ]
}

/// A server forgets the baselines that were left with it when it restarts.
fn wiped_at_35(scene: Scene, collectors: Range<usize>) -> Scene {
    scene.fault(35.0..36.0, Fault::Kill(Servers(0..1))).fault(35.0..36.0, Fault::Wipe(Collectors(collectors)))
}

/// The first flood lasts until 100 s, and the second from 125 s to 135 s.
fn assert_both_are_recorded(scene: Scene) {
    let mut wrong = Vec::new();
    for victim in [HOST, "10.1.2.0/24"] {
        for (first, second) in modest(victim, WARM..100.0).into_iter().zip(modest(victim, 125.0..135.0)) {
            let outcome = run(scene.clone().checked_every(999).with_all([first, second]));
            let is_dated = |(attack, (from_s, until_s)): (&Attack, (f64, f64))| {
                (attack.dated.start - from_s).abs().max((attack.dated.end - until_s).abs()) < 1.0
            };
            let attacks = outcome.attacks();
            if attacks.len() != 2
                || !attacks.iter().copied().zip([(WARM, 100.0), (125.0, 135.0)]).all(is_dated)
            {
                wrong.push(outcome.to_string());
            }
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn one_that_is_told_at_once_neither_ends_the_attack_nor_learns_it() {
    assert_both_are_recorded(wiped_at_35(scene(145.0), 0..1));
}

#[test]
fn nor_does_one_that_no_server_tells_for_half_a_minute() {
    assert_both_are_recorded(wiped_at_35(scene(145.0), 0..1).fault(36.0..66.0, Fault::Kill(Servers(0..1))));
}

#[test]
fn nor_does_one_whose_warm_twin_dies_later_in_the_flood() {
    let scene = wiped_at_35(scene(145.0).layout(Layout::Twins), 0..1);
    assert_both_are_recorded(scene.fault(80.0..145.0, Fault::Kill(Collectors(1..2))));
}

#[test]
fn nor_does_one_whose_warm_twin_dies_after_the_flood() {
    let scene = wiped_at_35(scene(145.0).layout(Layout::Twins), 0..1);
    assert_both_are_recorded(scene.fault(110.0..145.0, Fault::Kill(Collectors(1..2))));
}

#[test]
fn nor_does_one_that_was_down_as_the_flood_began_and_gets_no_baselines() {
    let scene = scene(100.0).layout(Layout::Twins).checked_every(999).fault(0.0..100.0, Fault::NoDeposits);
    let scene = scene.fault(25.0..36.0, Fault::Wipe(Collectors(0..1)));
    let floods = [WARM..70.0, 85.0..95.0].map(|seconds| spray(HOST, 1e5, seconds));
    run(scene.fault(78.0..100.0, Fault::Kill(Collectors(1..2))).with_all(floods)).assert_victims([HOST; 2]);
}
