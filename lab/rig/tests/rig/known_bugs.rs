//! Harmless traffic that is taken for an attack, as `docs/known-issues.md` lists. Each test asks for the right answer.

use floodwatch_rig::prelude::*;

use crate::forwarding::gre_hub;

/// A service moves from the first three routers to three others.
fn failover() -> Scene {
    let [before, after] = [(0..3, 0.0..60.0), (3..6, 60.0..100.0)]
        .map(|(routers, seconds)| gre_hub(3e5).through(routers).during(seconds));
    Scene::new(100.0).servers(1).tolerating(1).checked_every(200).with(before).with(after)
}

#[test]
#[should_panic(expected = "the service is named")]
fn known_bug_a_service_that_fails_over_between_lone_vantages_is_an_attack() {
    let outcome = failover().layout(Layout::Lone).run();
    assert!(outcome.attacks().is_empty(), "the service is named: {outcome}");
}
