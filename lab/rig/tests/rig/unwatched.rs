//! The record lists the times in which nobody watched, and no others.

use floodwatch_rig::prelude::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const LAYOUTS: [Layout; 4] = [Layout::Twins, Layout::Split, Layout::Scattered, Layout::Lone];
/// A crash also loses the ring's last second.
const ERROR_S: f64 = 1.5;
/// Relayed watermarks come in rounds.
const ROUND_S: f64 = 0.2;

#[track_caller]
fn assert_unwatched(scene: Scene, gap: Option<[f64; 2]>) {
    for layout in LAYOUTS {
        let outcome = scene.clone().layout(layout).checked_every(200).run();
        let listed = &outcome.history.unwatched;
        let is_right = match (&listed[..], gap) {
            ([listed], Some([from_s, until_s])) => {
                (from_s - ERROR_S..from_s + ROUND_S).contains(&listed.start)
                    && (until_s - ROUND_S..until_s + ERROR_S).contains(&listed.end)
            }
            (listed, gap) => listed.is_empty() && gap.is_none(),
        };
        assert!(is_right, "{listed:.2?} are listed for {:?}: {outcome}", outcome.plot.faults);
    }
}

#[test]
fn a_few_seconds_without_any_sender_are_listed() {
    for until_s in [31.5, 33.0, 34.5, 38.0] {
        let scene = Scene::new(until_s + 7.0).servers(1).fault(WARM..until_s, Fault::Kill(Collectors(0..8)));
        assert_unwatched(scene, Some([WARM, until_s]));
    }
}

#[test]
fn so_are_they_in_an_outage_of_the_servers() {
    for until_s in [36.0, 38.0] {
        let scene = Scene::new(53.0).servers(1).fault(28.0..44.0, Fault::Kill(Servers(0..1)));
        assert_unwatched(scene.fault(34.0..until_s, Fault::Kill(Collectors(0..8))), Some([34.0, until_s]));
    }
}

#[test]
fn so_are_a_few_seconds_in_which_no_router_is_heard() {
    assert_unwatched(Scene::new(41.0).servers(1).fault(WARM..33.0, Fault::Silence(0..8)), Some([WARM, 33.0]));
}

#[test]
fn time_that_comes_late_is_not_listed() {
    for fault in [Fault::Isolate(Collectors(0..8)), Fault::Pause(Collectors(0..8))] {
        for until_s in [32.0, 33.5, 36.0] {
            assert_unwatched(Scene::new(45.0).servers(1).fault(WARM..until_s, fault.clone()), None);
        }
    }
}

#[test]
fn nor_is_an_outage_of_the_servers_that_repeats_fill() {
    for from_s in [30.1, 31.2, 32.3, 33.4, 34.5] {
        assert_unwatched(
            Scene::new(45.0).servers(1).fault(from_s..from_s + 2.3, Fault::Kill(Servers(0..1))),
            None,
        );
    }
}

/// A flood may enter through those routers alone.
#[test]
fn time_is_listed_if_more_routers_are_silent_than_may_lie() {
    for (routers, gap) in [(0..1, None), (0..3, Some([WARM, 36.0]))] {
        assert_unwatched(Scene::new(45.0).servers(1).fault(WARM..36.0, Fault::Silence(routers)), gap);
    }
}

#[test]
fn a_flow_cache_beside_a_dead_router_leaves_no_time_unwatched() {
    let scene = Scene::new(140.0).servers(1).exporting(0..1, Format::Ipfix, 20.0);
    assert_unwatched(scene.fault(60.0..90.0, Fault::Silence(1..2)), None);
}

/// Plays pulses while all senders crash in or beside an outage of the servers, which may then be short of time. Gives the
/// parts of those that are neither recorded nor listed.
fn silent_losses(seed: u64) -> Vec<String> {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let (mut scene, mut pulses) = (Scene::new(100.0).seed(seed).servers(1), Vec::new());
    for victim in (1..=6).map(|block| format!("10.{block}.1.9")) {
        let (first, mut at_s) = (rng.random_range(0..6), WARM + rng.random_range(0.0..10.0));
        while at_s < 60.0 {
            let span = at_s..at_s + rng.random_range(0.0..4.5f64).exp2();
            at_s = span.end + rng.random_range(3.5..9.0);
            scene =
                scene.with(flood(Vector::Syn, &victim, 3e5).through(first..first + 3).during(span.clone()));
            pulses.push((victim.clone(), span));
        }
    }
    let outage = rng.random_range(35.0..40.0)..rng.random_range(42.0..58.0);
    let crash_s = rng.random_range(outage.start - 3.0..outage.end + 3.0);
    let busy = Fault::Overloaded(Servers(0..1), rng.random_range(0.0..100.0));
    let scene = scene
        .fault(crash_s..crash_s + rng.random_range(0.3..8.0), Fault::Kill(Collectors(0..8)))
        .fault(outage.end..outage.end + rng.random_range(-10.0..12.0), busy)
        .fault(outage, Fault::Kill(Servers(0..1)));
    let outcome = scene.layout(LAYOUTS[1 + seed as usize % 3]).checked_every(2000).run();
    let lost = pulses.into_iter().filter_map(|(victim, span)| {
        let known = [outcome.flooded(&victim), outcome.history.unwatched.clone()].concat();
        let is_known = |at_s: &f64| known.iter().any(|it| it.contains(at_s));
        let moments = (0..).map(|tenth| span.start + 0.1 * f64::from(tenth)).take_while(|&it| it < span.end);
        let lost_s = 0.1 * moments.filter(|it| !is_known(it)).count() as f64;
        (lost_s > ERROR_S).then(|| {
            format!(
                "seed {seed}: {lost_s:.1} s of {victim} in {span:.1?}, beside {known:.1?}: {:.1?}",
                outcome.plot.faults
            )
        })
    });
    lost.collect()
}

#[test]
fn each_flood_round_a_crash_of_all_senders_in_an_outage_is_recorded_or_its_time_is_listed() {
    assert_eq!(Vec::from_iter((0..6).flat_map(silent_losses)), [""; 0]);
}

/// A cache's sweep reaches the judges through one twin first, so they change twins many times within its timeout.
#[test]
fn twins_that_take_turns_leave_no_time_of_flow_caches_unwatched() {
    let mut scene =
        Scene::new(170.0).servers(1).layout(Layout::Scattered).exporting(0..8, Format::Ipfix, 20.0);
    for turn in 0..40 {
        let at_s = 60.0 + 1.3 * turn as f64;
        scene = scene.fault(at_s..at_s + 0.7, Fault::Pause(Collectors(turn % 2..turn % 2 + 1)));
    }
    let outcome = scene.checked_every(999).run();
    assert!(outcome.history.unwatched.is_empty(), "{:.1?}", outcome.history.unwatched);
}
