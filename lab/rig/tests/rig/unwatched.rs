//! The record lists the times in which nobody watched, and no others.

use floodwatch_rig::prelude::*;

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
