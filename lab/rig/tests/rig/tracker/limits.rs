//! The cases of `docs/limits.md`. Each asks for what no design can give, and is expected to fail.

use super::*;

#[test]
#[should_panic(expected = "it was learned")]
fn limit_a_small_flood_that_is_there_from_the_first_start_is_learned() {
    assert!(!run(scene(40.0).with(spray(HOST, 1e5, 0.0..40.0))).attacks().is_empty(), "it was learned");
}

#[test]
#[should_panic(expected = "it was learned")]
fn limit_so_is_one_that_begins_as_its_routers_are_first_heard() {
    let scene = scene(80.0).checked_every(199).with(spray(HOST, 1e5, 42.0..80.0).through(0..4));
    assert!(!run(scene.fault(0.0..40.0, Fault::Silence(0..4))).attacks().is_empty(), "it was learned");
}

#[test]
#[should_panic(expected = "the service was named")]
fn limit_a_new_service_with_a_hostile_shape_is_named() {
    let outcome = run(scene(40.0).with(gre_hub(HOST, 1e5).during(WARM..40.0)));
    assert!(outcome.attacks().is_empty(), "the service was named");
}

#[test]
#[should_panic(expected = "it has no name")]
fn limit_a_flood_of_the_usual_mix_that_fills_no_links_has_no_name() {
    let traffic = [web("10.9.0.0/16", 4e6), web(HOST, 4e6).during(WARM..40.0)];
    assert!(!run(scene(40.0).sampling(0..8, 8192).with_all(traffic)).attacks().is_empty(), "it has no name");
}

#[test]
#[should_panic(expected = "it was late")]
fn limit_a_flood_of_full_segments_takes_long_to_name() {
    let segments = only(tcp(packet::ACK, Port::Any, Port::Is(443), [1500; 2]));
    let flood = flood(Vector::Ack, HOST, 1.6e6).packets(segments).during(WARM..35.0);
    let outcome = run(scene(35.0).sampling(0..8, 4096).with(flood));
    assert!(outcome.attacks()[0].shown.start < WARM + 0.2, "it was late");
}

#[test]
#[should_panic(expected = "it has no name")]
fn limit_a_short_thin_carpet_has_no_name() {
    let carpet = flood(Vector::Syn, "10.1.0.0/16", 1e6).during(WARM..30.3);
    assert!(!run(scene(40.0).sampling(0..8, 16_384).with(carpet)).attacks().is_empty(), "it has no name");
}

#[test]
#[should_panic(expected = "after the timeout")]
fn limit_a_thin_flood_of_cached_flows_can_be_named_over_2_s_after_the_timeout() {
    let is_late = |&seed: &u64| {
        let scene = scene(63.0).seed(seed).exporting(0..8, Format::Ipfix, 1.0).sampling(0..8, 65_536);
        run(scene.checked_every(199).with(ntp(2.7e5, 60.0..63.0))).victims() != [net(HOST)]
    };
    let late = (0..40).filter(is_late).count();
    assert!(late <= 2, "{late} of 40 took over 2 s after the timeout");
}
