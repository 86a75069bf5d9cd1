//! Floods that their exports are known to make wrong. Each test asks for the right record, and is expected to fail.

use super::*;

/// The roster does not state the timeout.
#[test]
#[should_panic = "it ends in mid-flood"]
fn known_bug_a_timeout_of_three_minutes_ends_a_steady_floods_attack_between_exports() {
    let scene = scene(560.0).routers(4).sampling(0..4, 4096).exporting(0..4, Format::Netflow5, 180.0);
    let outcome = scene.with(long_flows(50, 1e6, WARM..560.0)).run();
    let first = outcome.attacks()[0];
    assert!(first.shown.end.is_infinite(), "it ends in mid-flood: {outcome}");
}
