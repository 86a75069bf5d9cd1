//! No part of an even carpet is an attack of its own.

use super::*;

/// The liar takes the loudest router's place, so that a host needs fewer honest samples.
#[test]
fn a_lucky_host_is_not_named_just_before_its_carpet() {
    let carpets = prefixes(40, "7.64/26");
    let traffic = carpets.iter().zip(0..).flat_map(|(carpet, place)| {
        let at_s = WARM + 1.0 + 0.137 * f64::from(place);
        let lie = forgery(Vector::Ntp, carpet, 2e7).coarser(10).through(0..1);
        [ntp(carpet, 1.5e6).during(at_s..at_s + 0.5), lie.during(at_s - 0.5..at_s + 0.1)]
    });
    for scene in scenes(38.0) {
        let scene = scene.routers(12).hiding(0..1).carrier(|routers| routers.flush_ms = 100.0);
        run(&scene, traffic.clone()).assert_victims(carpets.iter().map(String::as_str));
    }
}

#[test]
fn a_host_that_had_its_own_flood_is_not_named_again_as_its_carpet_stops() {
    let (carpets, hosts) = (prefixes(4, "7.64/26"), prefixes(4, "7.93"));
    let floods = carpets.iter().zip(&hosts).zip(0..).flat_map(|((carpet, host), place)| {
        let end_s = 39.0 + 0.27 * f64::from(place);
        // Its samples have the host weighed again once the carpet's rate has fallen.
        let lie = forgery(Vector::Ntp, carpet, 1.4e6).through(0..1).during(end_s - 1.0..43.0);
        [ntp(carpet, 1.4e6).during(WARM..end_s), ntp(host, 6e5).during(32.0..34.0), lie]
    });
    for scene in scenes(43.0) {
        run(&scene, floods.clone()).assert_victims(carpets.iter().chain(&hosts).map(String::as_str));
    }
}

#[test]
fn a_judge_that_restarts_in_a_carpet_adds_no_attack() {
    let carpets = prefixes(3, "4.0/22");
    for (layout, servers) in [(Layout::Split, 1..3), (Layout::Lone, 2..3)] {
        for scene in scenes(45.0) {
            let scene =
                scene.layout(layout).servers(3).fault(35.4..38.9, Fault::Kill(Servers(servers.clone())));
            let floods = carpets.iter().map(|carpet| ntp(carpet, 7e5).during(31.0..41.0));
            run(&scene, floods).assert_right().assert_victims(carpets.iter().map(String::as_str));
        }
    }
}

#[test]
fn a_denser_part_of_an_open_carpet_is_not_named_by_halves() {
    let names: Vec<_> = (1..20)
        .map(|block| [format!("10.{}.0.0/22", 2 * block), format!("10.{}.1.0/24", 2 * block)])
        .collect();
    let floods = names.iter().flat_map(|[carpet, part]| {
        [flood(Vector::Ntp, carpet, 6e5).during(WARM..36.0), flood(Vector::Ntp, part, 6e5).during(32.0..36.0)]
    });
    for scene in layouts(36.0) {
        let outcome = run(&scene.checked_every(199), floods.clone());
        assert!(outcome.victims().len() > names.len(), "{outcome}");
        assert!(
            outcome.victims().iter().all(|it| [22, 24].contains(&it.prefix_len())),
            "{:?}",
            outcome.victims()
        );
    }
}

#[test]
fn a_short_flood_on_a_host_does_not_revive_its_carpet_in_a_long_backlog() {
    let (carpet, host) = ("10.2.0.0/22", "10.2.1.7");
    let floods = [
        flood(Vector::Icmp, carpet, 6e5).during(WARM..45.0),
        flood(Vector::Icmp, host, 2e5).during(49.0..53.0),
    ];
    let scene = Scene::new(105.0).servers(1).checked_every(199).with_all(floods.map(|it| it.bytes(84..=84)));
    let outcome = scene.fault(40.0..100.0, Fault::Pause(Collectors(1..2))).run();
    outcome.assert_right().assert_victims([carpet, host]);
}

#[test]
fn a_carpet_that_outlasts_a_wider_one_gets_one_attack_and_its_own_name() {
    let (carpets, parts) = (prefixes(40, "0.0/22"), prefixes(40, "1.0/24"));
    let floods = carpets.iter().zip(&parts).zip(0..).flat_map(|((carpet, part), place)| {
        [
            ntp(carpet, 1e6).during(22.0..27.0 + 0.13 * f64::from(place % 16)),
            ntp(part, 3e5).during(24.0..33.0),
        ]
    });
    for scene in layouts(33.0) {
        run(&scene.sampling(0..8, 2048).checked_every(999), floods.clone())
            .assert_victims(carpets.iter().chain(&parts).map(String::as_str));
    }
}

fn begin_with_denser_quarters(layout: Layout) {
    let victims = [prefixes(40, "0.0/22"), prefixes(40, "1.0/24")].concat();
    let scene = scene(40.0).layout(layout).sampling(0..8, 2048).checked_every(999);
    run(&scene, victims.iter().map(|it| ntp(it, 5e5))).assert_victims(victims.iter().map(String::as_str));
}

#[test]
fn a_carpet_that_begins_with_a_denser_quarter_is_not_named_by_halves() {
    begin_with_denser_quarters(Layout::Single);
    begin_with_denser_quarters(Layout::Split);
    begin_with_denser_quarters(Layout::Lone);
}

/// Each host needs nearly a longest window of samples, which is as long as a release lasts.
#[test]
fn a_part_keeps_its_samples_when_its_release_lapses() {
    let (carpets, hosts) = (prefixes(24, "0.0/22"), prefixes(24, "0.9"));
    let traffic = carpets.iter().zip(&hosts).zip(0..).flat_map(|((carpet, host), place)| {
        let at_s = 25.0 + 0.04 * f64::from(place);
        [acks(carpet, 1e6).during(20.0..at_s), acks(host, 1.2e5).during(at_s..42.0)]
    });
    let outcome = run(&scene(42.0).layout(Layout::Lone).sampling(0..8, 4096).checked_every(999), traffic);
    hosts.iter().for_each(|host| assert_covered(&outcome, host, 25..42));
}

#[test]
#[should_panic = "the victims are not"]
fn known_bug_one_in_200_carpets_that_begin_with_a_denser_quarter_is_named_in_pieces() {
    let victims = [prefixes(40, "0.0/22"), prefixes(40, "1.0/24")].concat();
    for seed in 101..200 {
        let scene = scene(33.0).seed(seed).sampling(0..8, 2048).checked_every(999);
        run(&scene, victims.iter().map(|it| ntp(it, 5e5))).assert_victims(victims.iter().map(String::as_str));
    }
}

#[test]
fn a_carpet_does_not_list_the_entrances_of_a_later_flood_on_one_of_its_hosts() {
    let (carpets, hosts) = (prefixes(12, "2.0/24"), prefixes(12, "2.9"));
    for (scene, [carpet_pps, host_pps]) in
        scenes(42.0).flat_map(|it| [[3e5, 1e5], [3e6, 3e5]].map(|rates| (it.clone(), rates)))
    {
        let floods = carpets.iter().zip(&hosts).zip(0..).flat_map(|((carpet, host), place)| {
            let later = syn(host, host_pps).through(4..8).during(35.0 + f64::from(place) / 12.0..40.0);
            [syn(carpet, carpet_pps).through(0..4), later]
        });
        let outcome = run(&scene.sampling(0..8, 2048).checked_every(999), floods);
        outcome.assert_victims(carpets.iter().chain(&hosts).map(String::as_str));
        carpets.iter().for_each(|it| assert_eq!(attack_on(&outcome, it).entrances.len(), 4, "{it}"));
    }
}
