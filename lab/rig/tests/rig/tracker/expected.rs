//! Traffic that an operator expects.

use super::*;

const SERVICE_PPS: f64 = 1.5e5;
const TRAFFIC: &str = "udp to port 5004";

/// A video service of 1.7 Gbit/s. Its packets have one size, so it passes for a flood.
fn video(pps: f64, seconds: Range<f64>) -> Traffic {
    flood(Vector::Udp, HOST, pps).packets(only(udp(EPHEMERAL, Port::Is(5004), [1382; 2]))).during(seconds)
}

fn expect(until_s: f64) -> Change {
    Change::Expect { prefix: HOST, traffic: TRAFFIC, ceiling_pps: 2.0 * SERVICE_PPS, until_s }
}

fn with_service(scene: Scene) -> Scene {
    scene.change(1.0, expect(9999.0)).with(video(SERVICE_PPS, WARM..9999.0))
}

#[test]
fn its_open_attack_ends_and_it_is_named_again_once_the_row_has_expired() {
    for scene in layouts(75.0) {
        let outcome = run(scene.with(video(SERVICE_PPS, WARM..75.0)).change(33.0, expect(70.0)));
        let [first, second] = outcome.attacks()[..] else { panic!("{outcome}") };
        assert!((33.0..37.0).contains(&first.shown.end), "{outcome}");
        assert!((70.0..70.5).contains(&second.shown.start), "{outcome}");
        assert_peak(second, SERVICE_PPS, 0.25);
    }
}

/// The service has run for long enough to be learned, and each flood is far smaller.
#[test]
fn other_floods_on_its_host_are_named_as_soon_and_have_their_own_size() {
    let to_its_port = only(udp(Port::Is(123), Port::Is(5004), [468; 2]));
    for flood in [ntp(5e4, 70.0..75.0).packets(to_its_port), spray(HOST, 5e4, 70.0..75.0)] {
        for scene in in_each_layout() {
            let alone = run(scene(80.0).with(flood.clone())).attacks()[0].shown.start;
            let outcome = run(with_service(scene(80.0)).with(flood.clone()));
            assert_peak(outcome.assert_one(HOST, 70.0..alone + 0.1, 75.0..80.0), 5e4, 0.25);
        }
    }
}

#[test]
fn above_its_ceiling_it_is_an_attack_until_it_is_back_under() {
    for (times, within_s) in [(10.0, 0.15), (3.0, 0.6)] {
        for scene in layouts(56.0) {
            let outcome = run(with_service(scene).with(video(times * SERVICE_PPS, 40.0..46.0)));
            let attack = outcome.assert_one(HOST, 40.0..40.0 + within_s, 46.0..52.0);
            assert_peak(attack, (times + 1.0) * SERVICE_PPS, 0.2);
        }
    }
}

#[test]
fn a_router_that_claims_far_more_of_it_lifts_no_row() {
    let scene = with_service(scene(45.0)).with(video(100.0 * SERVICE_PPS, 35.0..45.0).through(0..1));
    let outcome = run(scene);
    outcome.assert_victims([]);
    assert!(!outcome.unconfirmed(HOST).is_empty(), "a flood through one router is still listed");
}

#[test]
fn coarse_samples_never_put_it_above_its_ceiling_by_chance() {
    let scene = |until_s| with_service(scene(until_s).routers(4).sampling(0..4, 32_768).checked_every(200));
    run(scene(620.0).with(video(10.0 * SERVICE_PPS, 590.0..600.0))).assert_one(
        HOST,
        590.0..592.0,
        600.0..620.0,
    );
}

#[test]
fn it_raises_no_alarm_on_whole_links() {
    let traffic = game(HOST, 2e7).during(WARM..45.0);
    let row = Change::Expect { prefix: HOST, traffic: "udp to port 27015", ceiling_pps: 4e7, until_s: 99.0 };
    for scene in layouts(45.0) {
        let outcome = run(scene.change(1.0, row.clone()).with(traffic.clone()));
        assert!(outcome.attacks().is_empty() && outcome.unknown_s(WARM..45.0) == 0.0, "{outcome}");
    }
}

#[test]
fn behind_flow_caches_it_is_excused_under_its_ceiling_and_named_above() {
    for timeout_s in [5.0, 60.0] {
        let scene = scene(330.0).exporting(0..8, Format::Ipfix, timeout_s).checked_every(199);
        let traffic = [video(SERVICE_PPS, 100.0..330.0), video(10.0 * SERVICE_PPS, 240.0..330.0)];
        let outcome = run(scene.change(1.0, expect(9999.0)).with_all(traffic.map(|it| it.sources(300))));
        let [attack] = outcome.attacks()[..] else { panic!("{outcome}") };
        assert!((240.0..243.0 + timeout_s).contains(&attack.shown.start), "{outcome}");
        assert!(attack.shown.end.is_infinite(), "{outcome}");
    }
}

/// The row is for ESP, and the flood is of SCTP.
#[test]
#[should_panic = "with the row"]
fn known_bug_a_row_for_one_protocols_number_excuses_a_flood_of_another() {
    let sctp = flood(Vector::Other, HOST, 1e6).packets(only(bare(132, [600; 2]))).during(WARM..40.0);
    let scene = scene(40.0).with(sctp);
    run(scene.clone()).assert_victims([HOST]);
    let row = Change::Expect { prefix: HOST, traffic: "50", ceiling_pps: 2e6, until_s: 99.0 };
    let outcome = run(scene.change(1.0, row));
    assert_eq!(outcome.victims(), [net(HOST)], "with the row: {outcome}");
}
