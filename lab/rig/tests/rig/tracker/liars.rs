//! What f liars cannot do.

use super::*;

fn forged(vector: Vector, victim: &str, pps: f64, seconds: Range<f64>) -> Traffic {
    forgery(vector, victim, pps).through(0..1).during(seconds)
}

#[test]
fn a_forged_flood_is_only_unconfirmed_and_stays_listed_while_it_lasts() {
    let outcome = run(scene(120.0).with(forged(Vector::Gre, HOST, 2e5, WARM..120.0)));
    let listed = outcome.assert_calm().unconfirmed(HOST);
    let is_listed_near =
        |at_s: f64| listed.iter().any(|span| span.start - 1.0 < at_s && at_s < span.end + 1.0);
    assert!((30..120).map(f64::from).all(is_listed_near), "{listed:?}");
}

#[test]
fn echoing_a_busy_router_raises_nothing() {
    run(scene(45.0).with(gre_hub(HOST, 3e5).through(1..2)).with(forged(Vector::Gre, HOST, 1e6, WARM..45.0)))
        .assert_victims([]);
}

#[test]
fn framing_a_service_as_it_fails_over_raises_nothing() {
    let web = service(Role::Web, HOST, 4e5);
    let moved = [web.clone().through(1..2).during(0.0..WARM), web.through(2..3).during(WARM..40.0)];
    run(scene(40.0).with_all(moved).with(forged(Vector::Syn, HOST, 1e6, WARM..40.0))).assert_victims([]);
}

#[test]
fn no_known_trap_hides_renames_inflates_or_holds_a_flood() {
    let traps = [
        // A poisoned baseline, and harmless traffic that would explain the flood.
        forged(Vector::Syn, HOST, 1.5e4, 0.0..WARM).coarser(4),
        service(Role::Web, HOST, 4e6).through(0..1).during(0.0..WARM).coarser(8),
        service(Role::Web, HOST, 4e6).through(0..1).during(WARM..40.0),
        // A flood that begins before the real one and outlasts it, in many samples or in few.
        forged(Vector::Syn, HOST, 5e6, 28.0..40.0),
        forged(Vector::Syn, HOST, 5e8, 28.0..40.0).coarser(16_384),
        forged(Vector::Ntp, HOST, 1e6, WARM..40.0),
        forged(Vector::Syn, "10.1.0.0/16", 5e6, 28.0..40.0),
    ];
    for trap in traps {
        let outcome = run(scene(40.0).with(syn(4e5, WARM..34.0).through(1..8)).with(trap.clone()));
        let attack = outcome.assert_one(HOST, WARM..30.2, 36.0..36.7);
        assert_eq!(attack.vectors, [Vector::Syn], "{trap:?}");
        assert_dated(attack, WARM..34.0, 0.15);
        assert_peak(attack, 4e5, 0.35);
    }
}

#[test]
fn a_liar_that_falls_silent_or_behind_holds_nothing_open() {
    for fault in [Fault::Silence(0..1), Fault::Exports { routers: 0..1, loss: 0.0, delay_s: 2.5 }] {
        run(scene(42.0).with(syn(1e6, WARM..36.0)).fault(32.0..42.0, fault)).assert_one(
            HOST,
            WARM..30.2,
            38.0..39.7,
        );
    }
}

#[test]
fn a_guards_size_counts_a_router_that_hides_the_flood_but_not_a_standby() {
    for (carriers, pps) in [(0..4, 1e6), (1..4, 7.5e5)] {
        let listing = Listing { guards: vec![guard(0..4)], ..listing("10.1.2.0/24") };
        let usual = service(Role::Web, HOST, 1e5).through(carriers);
        let outcome =
            run(scene(38.0).listing([listing]).with(usual).with(syn(7.5e5, WARM..34.0).through(1..4)));
        assert_peak(outcome.assert_one(HOST, WARM..30.2, 36.0..36.7), pps, 0.12);
    }
}
