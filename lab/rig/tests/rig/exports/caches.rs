//! Flow caches.

use super::*;

/// By then a cache with a timeout of a minute is warm.
const LATER: f64 = 100.0;

#[test]
fn flows_whose_samples_are_seconds_apart_add_little_to_the_peak_as_they_end() {
    for (timeout_s, sources) in [(2.0, 20), (5.0, 100), (10.0, 400), (10.0, 3000), (60.0, 400), (60.0, 3000)]
    {
        println!("{timeout_s} s, {sources} sources");
        let end_s = LATER + 1.5 * timeout_s + 6.0;
        let scene = scene(end_s + timeout_s + 10.0).exporting(0..8, Format::Ipfix, timeout_s);
        let outcome = scene.with(long_flows(sources, 5e5, LATER..end_s)).run();
        let attack = outcome.assert_one(HOST, LATER..LATER + timeout_s + 2.0, end_s..end_s + timeout_s + 6.0);
        assert_true_to(attack, 5e5, LATER..end_s);
    }
}

#[test]
fn an_attack_stays_open_until_its_long_flows_are_first_exported() {
    for sources in [10, 20, 30] {
        let scene = scene(260.0).exporting(0..8, Format::Ipfix, 60.0).inactive_timeout(0..8, 1.0);
        let outcome = scene.with(long_flows(sources, 5e5, LATER..190.0)).run();
        assert_true_to(outcome.assert_one(HOST, LATER..162.0, 192.0..256.0), 5e5, LATER..190.0);
    }
}

#[test]
fn a_caches_last_sweep_begins_no_second_attack() {
    for (timeout_s, sources, pps) in [(15.0, u32::MAX, 3e5), (30.0, 30, 3e4)] {
        let flood = |case: u32| {
            let lasting = LATER..120.0 + 1.3 * f64::from(case);
            flood(Vector::Ntp, &format!("10.{}.2.3", case + 1), pps).sources(sources).port(80).during(lasting)
        };
        let scene = scene(190.0).exporting(0..8, Format::Netflow9, timeout_s).with_all((0..12).map(flood));
        let outcome = scene.run();
        assert_eq!(outcome.assert_right().attacks().len(), 12, "{outcome}");
    }
}

#[test]
fn a_cache_with_a_timeout_of_a_second_shows_a_flood_in_its_next_sweeps() {
    for format in [Format::Ipfix, Format::Netflow9, Format::Netflow5] {
        println!("{format:?}");
        for flood in [forged(1e6, WARM..40.0), long_flows(100, 1e6, WARM..40.0)] {
            let outcome = scene(48.0).exporting(0..8, format, 1.0).with(flood).run();
            assert_true_to(outcome.assert_one(HOST, 31.0..32.25, 42.0..47.0), 1e6, WARM..40.0);
        }
    }
}

#[test]
fn a_flood_in_the_first_sweep_after_a_restart_is_not_stretched() {
    let scene = scene(60.0).exporting(0..8, Format::Ipfix, 1.0).with(forged(4e6, WARM..41.0));
    let outcome = scene.fault(40.0..40.1, Fault::Kill(Collectors(0..1))).run();
    assert_true_to(outcome.assert_one(HOST, WARM..32.2, 41.0..50.0), 4e6, WARM..41.0);
}

#[test]
fn a_part_of_a_cached_flood_has_a_vector_only_if_it_has_a_tenth() {
    for timeout_s in [1.0, 5.0, 30.0] {
        for (part_pps, vectors) in [(3e4, &[Vector::Ntp][..]), (2.5e5, &[Vector::Udp, Vector::Ntp])] {
            for sources in [300, u32::MAX] {
                let small_talk =
                    Blend::new(sources.into(), vec![(1.0, udp(EPHEMERAL, Port::Is(80), [62, 182]))]);
                let part = flood(Vector::Udp, HOST, part_pps).packets(small_talk).during(60.0..80.0);
                let scene = scene(90.0 + timeout_s).exporting(0..8, Format::Netflow9, timeout_s);
                let outcome = scene.with_all([long_flows(sources, 1e6, 60.0..80.0), part]).run();
                let attack = outcome.assert_one(HOST, 60.0..62.0 + timeout_s, 82.0..87.0 + timeout_s);
                assert_eq!(attack.vectors, vectors, "{timeout_s} s, {sources} sources");
            }
        }
    }
}

#[test]
fn a_short_flood_has_the_size_that_caches_add_to_it_after_its_end() {
    let scene = scene(175.0).exporting(2..8, Format::Ipfix, 60.0).with(forged(1e6, LATER..106.0));
    let outcome = scene.run();
    assert_true_to(outcome.assert_one(HOST, LATER..100.4, 108.0..172.0), 1e6, LATER..106.0);
}

#[test]
fn one_cache_confirms_a_flood_that_one_prompt_router_showed_long_before() {
    let flood = forged(4e5, LATER..106.0).through(0..2);
    let outcome = scene(180.0).exporting(0..1, Format::Netflow9, 60.0).with(flood).run();
    assert_true_to(outcome.assert_one(HOST, 115.0..117.5, 116.0..172.0), 4e5, LATER..106.0);
}

#[test]
fn a_liar_that_poses_as_a_cache_delays_no_end() {
    let scene =
        scene(112.0).exporting(0..1, Format::Ipfix, 60.0).with(forged(1e6, LATER..106.0).through(1..8));
    scene.run().assert_one(HOST, LATER..100.2, 108.0..109.1);
}

#[test]
fn a_liar_beside_a_slow_cache_does_not_prolong_a_flood() {
    let scene = scene(200.0).exporting(1..2, Format::Netflow9, 60.0).with(forged(1e6, LATER..125.0));
    let outcome = scene.with(forgery(Vector::Syn, HOST, 1.2e5).through(0..1).during(125.0..200.0)).run();
    assert_true_to(outcome.assert_one(HOST, LATER..100.2, 127.0..193.0), 1e6, LATER..125.0);
}

/// Four routers each have sFlow, and timeouts of 2, 5 and 30 s.
fn unlike_caches(until_s: f64) -> Scene {
    let caches = [(4..8, 2.0), (8..12, 5.0), (12..16, 30.0)].into_iter();
    let scene = scene(until_s).routers(16).sampling(0..16, 8192);
    caches.fold(scene, |scene, (routers, timeout_s)| scene.exporting(routers, Format::Netflow9, timeout_s))
}

#[test]
fn the_samples_of_a_thin_flood_add_up_over_unlike_timeouts() {
    let flood = |case| {
        flood(Vector::Udp, &format!("10.{case}.2.3"), 4.5e4).bytes(540..=540).port(80).sources(u32::MAX)
    };
    let scene = unlike_caches(150.0).with_all((1..=10).map(|case| flood(case).during(LATER..130.0)));
    let outcome = scene.run();
    assert!(outcome.attacks().len() >= 8, "{outcome}");
}

#[test]
fn unlike_timeouts_do_not_stretch_a_burst_into_a_flood() {
    let burst = |case: u32| {
        let at_s = LATER + 0.37 * f64::from(case);
        flood(Vector::Ntp, &format!("10.{case}.2.3"), 4e6 * f64::from(case)).during(at_s..at_s + 0.01)
    };
    unlike_caches(135.0).with_all((1..=10).map(burst)).run().assert_victims([]);
}

#[test]
fn a_cache_is_silent_for_its_timeout_after_a_restart_a_lost_disk_or_a_move() {
    for timeout_s in [20.0, 60.0] {
        let (at_s, end_s) = (WARM + 2.0 * timeout_s - 1.0, WARM + 4.5 * timeout_s);
        let scene =
            scene(end_s + timeout_s + 20.0).exporting(0..8, Format::Ipfix, timeout_s).checked_every(9999);
        let scene = scene.inactive_timeout(0..8, 2.0).with(long_flows(20, 1e6, WARM..end_s));
        let restarts =
            [Fault::Kill, Fault::Wipe].map(|it| scene.clone().fault(at_s..at_s + 4.0, it(Collectors(0..1))));
        let moved = scene.change(at_s + 4.0, Change::Move { routers: 0..8, collectors: vec![1] });
        for scene in restarts.into_iter().chain([moved]) {
            scene.run().assert_one(HOST, WARM..at_s, end_s..end_s + timeout_s + 20.0);
        }
    }
}

#[test]
#[should_panic = "the victims are not"]
fn limit_pulses_of_the_same_long_flows_become_one_attack() {
    let pulses = long_flows(300, 2e5, 100.0..140.0).pulsed(10.0, 5.0);
    let scene = scene(200.0).checked_every(1999).exporting(0..8, Format::Ipfix, 60.0);
    scene.with(pulses).run().assert_victims([HOST; 3]);
}

/// Each flow is a single packet, and is exported within two seconds, so no one record shows the cache.
#[test]
fn a_cache_of_one_second_does_not_put_new_servers_over_their_ceiling() {
    let udp = Blend::new(1e5, vec![(1.0, udp(Port::Any, Port::Is(80), [300, 1300]))]);
    let traffic = |to, pps| flood(Vector::Udp, to, pps).packets(udp.clone()).during(35.0..50.0);
    for format in [Format::Ipfix, Format::Netflow9] {
        let scene = Scene::new(50.0).layout(Layout::Single).servers(1).checked_every(999).exporting(
            0..8,
            format,
            1.0,
        );
        let servers = traffic("10.2.0.0/16", 4.0 * 3.5e5).scattered(4, 32);
        scene.with_all([servers, traffic("10.4.0.9", 6e5)]).run().assert_victims(["10.4.0.9"]);
    }
}
