//! A carpet lasts as long as its flood, and shares no vector, size or end with the floods before and after it.

use super::*;

const HOST: &str = "10.1.2.3";

#[test]
fn two_carpets_far_apart_keep_their_own_vectors_sizes_and_ends() {
    let pairs = [
        ["10.1.0.0/18", "10.1.192.0/19"],
        ["10.1.2.16/28", "10.1.2.192/28"],
        ["2001:db8:7:1000::/56", "2001:db8:7:c000::/56"],
    ];
    for (scene, [first, second]) in layouts(48.0).flat_map(|scene| pairs.map(|pair| (scene.clone(), pair))) {
        let traffic =
            [syn(first, 3e5).during(WARM..36.0), flood(Vector::Icmp, second, 3e5).during(WARM..44.0)];
        let outcome = run(&scene.sampling(0..8, 256), traffic);
        outcome.assert_victims([first, second]);
        for (victim, vector, until_s) in [(first, Vector::Syn, 36.0), (second, Vector::Icmp, 44.0)] {
            let attack = attack_on(&outcome, victim);
            let is_right = attack.vectors == [vector] && attack.peak.pps < 450_000;
            assert!(is_right && (attack.dated.end - until_s).abs() < 0.5, "{outcome}");
        }
    }
}

#[test]
fn a_carpet_on_a_few_ipv6_sites_stays_named() {
    for (seed, pps) in seeds(16).zip([3e5, 3e5, 1e6, 2e7].into_iter().cycle()) {
        let carpet = ["2001:db8:10::/44", "2001:db8:10::/46"][seed as usize / 4 % 2];
        let scene =
            scene(50.0).seed(seed).routers(24).sampling(0..24, 8192).layout(LAYOUTS[seed as usize / 8 % 2]);
        let outcome = run(&scene, [[syn, ntp][seed as usize % 2](carpet, pps).during(WARM..50.0)]);
        assert_eq!(still_open(&outcome).len(), outcome.victims().len(), "{outcome}");
        assert_covered(&outcome, carpet, 36..50);
    }
}

#[test]
fn a_carpet_that_weakens_to_a_thin_one_stays_one_attack() {
    let traffic = [spray("10.1.2.0/24", 9e5), spray("10.1.2.0/24", 3.6e4).during(WARM..60.0)];
    for scene in scenes(60.0) {
        let outcome = run(&scene.sampling(0..8, 4096), traffic.clone());
        assert_eq!(still_open(outcome.assert_victims(["10.1.2.0/24"])), [net("10.1.2.0/24")]);
    }
}

#[test]
fn a_host_that_outlasts_its_carpet_is_under_a_name_throughout() {
    let acks = flood(Vector::Ack, "10.1.0.9", 7e4).packets(only(tcp(
        packet::ACK,
        Port::Any,
        Port::Is(443),
        [40; 2],
    )));
    let hosts = [4e4, 6e4, 1.2e5, 2e5].map(|pps| ntp("10.1.0.9", pps).through(2..6));
    for scene in layouts(50.0) {
        for host in hosts.iter().chain([&acks]) {
            let carpet = ntp("10.1.0.0/22", 1e6).through(2..6).during(WARM..38.0);
            let outcome = run(&scene, [carpet, host.clone().during(31.0..50.0)]);
            assert_covered(outcome.assert_victims(["10.1.0.0/22", "10.1.0.9"]), "10.1.0.9", 31..50);
        }
    }
}

#[test]
fn a_carpet_takes_no_size_or_vector_from_a_hosts_flood_before_it_or_after() {
    for scene in layouts(44.0) {
        for (host, from_s) in
            [syn, ntp].into_iter().flat_map(|it| [WARM, 35.1, 35.4, 36.2].map(|at| (it, at)))
        {
            let carpet = ntp("10.1.2.0/24", 4e5).through(1..5).during(32.0..35.0);
            let outcome = run(&scene, [carpet, host(HOST, 3e6).through(4..8).during(from_s..from_s + 4.0)]);
            let [carpet, host] = ["10.1.2.0/24", HOST].map(|victim| attack_on(&outcome, victim));
            let are_sized = (300_000..640_000).contains(&carpet.peak.pps) && host.peak.pps > 2_000_000;
            assert!(are_sized && carpet.vectors == [Vector::Ntp] && host.vectors.len() == 1, "{outcome}");
        }
    }
}

#[test]
fn a_carpets_end_is_not_dated_by_the_first_samples_of_a_later_flood_on_one_of_its_hosts() {
    for seed in seeds(24) {
        let carpet = ntp("10.1.0.0/20", 1e6).during(WARM..33.0);
        let host = ntp(HOST, 1.5e5).during(34.3 + 0.03 * (seed % 24) as f64..37.0);
        let outcome = run(&scene(40.0).seed(seed).sampling(0..8, 4096), [carpet, host]);
        assert!(attack_on(&outcome, "10.1.0.0/20").dated.end < 33.5, "seed {seed}\n{outcome}");
    }
}

#[test]
fn a_carpet_takes_no_vector_of_one_that_has_just_stopped() {
    let (wide, narrow) = ("10.1.0.0/22", "10.1.2.0/24");
    for [first, second] in [[wide, narrow], [narrow, wide]] {
        let floods = [
            (ntp(second, 3.5e5), WARM..33.0),
            (ntp(first, 3.5e5), 41.0..43.0),
            (syn(second, 3.5e5), 43.75..50.0),
        ];
        let outcome = run(&scene(50.0), floods.map(|(flood, seconds)| flood.through(1..6).during(seconds)));
        let vectors: Vec<_> = outcome.attacks().iter().map(|attack| attack.vectors.clone()).collect();
        assert_eq!(vectors, [[Vector::Ntp], [Vector::Ntp], [Vector::Syn]], "{outcome}");
    }
}

#[test]
fn nothing_that_follows_a_carpet_begins_it_again_or_is_hidden_by_it() {
    for scene in layouts(42.0) {
        for next in [HOST, "10.1.2.0/24"] {
            let floods = [syn("10.1.0.0/16", 2e7).during(WARM..34.0), syn(next, 2e7).during(37.0..39.0)];
            let scene = scene.clone().sampling(0..8, 4096).with(service(Role::Web, "10.1.0.0/16", 2e6));
            let outcome = run(&scene, floods);
            let attacks = outcome.assert_victims(["10.1.0.0/16", next]).attacks();
            assert!(attacks[0].shown.end < 37.0 && attacks[1].shown.start < 37.3, "{outcome}");
        }
    }
}

#[test]
fn a_carpet_of_one_second_has_its_size() {
    for scene in layouts(35.0) {
        let outcome = run(&scene, [syn("10.1.0.0/20", 2e6).during(WARM..31.0)]);
        assert!((1_500_000..2_500_000).contains(&attack_on(&outcome, "10.1.0.0/20").peak.pps), "{outcome}");
    }
}

#[test]
fn a_small_carpet_that_a_liar_goes_on_with_does_not_fall_into_its_hosts() {
    for seed in seeds(12) {
        let until_s = 35.0 + seed as f64 / 12.0;
        let real =
            [Vector::Icmp, Vector::Cldap].map(|it| flood(it, "10.1.2.16/28", 2e6).during(WARM..until_s));
        let lie = forgery(Vector::Cldap, "10.1.2.16/28", 2e6).through([0]).during(34.0..45.0);
        run(&scene(45.0).seed(seed).with(lie), real).assert_victims(["10.1.2.16/28"]);
    }
}

#[test]
fn a_twin_that_wakes_after_a_carpet_has_ended_does_not_record_it_again() {
    let scene = scene(60.0).layout(Layout::Twins).fault(38.5..55.0, Fault::Pause(Collectors(0..1)));
    run(&scene, [syn("10.1.4.0/22", 8e5)]).assert_one("10.1.4.0/22", WARM..30.5, 42.0..46.0);
}

#[test]
fn a_host_that_outlasts_a_carpet_in_a_backlog_neither_prolongs_it_nor_gives_it_a_vector() {
    for (seed, vector) in seeds(6).zip([Vector::Ntp, Vector::Memcached].into_iter().cycle()) {
        let scene = scene(55.0).seed(seed).fault(WARM..47.0, Fault::Pause(Collectors(0..1)));
        let traffic = [
            ntp("10.1.16.0/20", 9e5).during(35.0..41.0),
            flood(vector, "10.1.30.21", 4e5).during(40.0..48.0),
        ];
        let outcome = run(&scene, traffic);
        let carpet = attack_on(outcome.assert_victims(["10.1.16.0/20", "10.1.30.21"]), "10.1.16.0/20");
        assert!(carpet.vectors == [Vector::Ntp] && carpet.dated.end < 42.0, "{outcome}");
    }
}

#[test]
fn a_carpets_smaller_vector_that_outlasts_the_larger_dates_its_end() {
    let carpets = Vec::from_iter((1..=10).map(|case| format!("10.{}.2.0/24", 2 * case)));
    let vectors = (0..).zip(&carpets).flat_map(|(case, carpet)| {
        [ntp(carpet, 4e5).during(WARM..34.0), syn(carpet, 7e4 + 1e4 * f64::from(case)).during(30.3..35.5)]
    });
    let outcome = run(&scene(42.0), vectors);
    assert!(outcome.attacks().iter().all(|it| (it.dated.end - 35.5).abs() < 0.5), "{outcome}");
}

#[test]
fn a_later_carpet_does_not_hold_a_hosts_attack_open() {
    let traffic = [ntp("10.1.2.9", 5e5).during(WARM..34.0), ntp("10.1.2.0/26", 6e5).during(31.0..42.0)];
    assert_eq!(
        still_open(run(&scene(42.0), traffic).assert_victims(["10.1.2.9", "10.1.2.0/26"])),
        [net("10.1.2.0/26")]
    );
}

#[test]
fn nor_does_a_carpet_hold_that_of_a_part_open() {
    let pairs =
        [["10.2.0.0/21", "10.2.2.0/24"], ["10.4.0.0/24", "10.4.0.64/26"], ["10.6.0.0/23", "10.6.1.0/24"]];
    let floods = pairs
        .map(|[carpet, part]| [ntp(carpet, 2.5e5).during(WARM..50.0), ntp(part, 2e6).during(35.0..40.0)]);
    for scene in layouts(50.0) {
        let outcome = run(&scene, floods.concat());
        assert_eq!(
            still_open(outcome.assert_victims(pairs.concat())),
            pairs.map(|it| net(it[0])),
            "{outcome}"
        );
        assert!(
            pairs.iter().all(|it| (attack_on(&outcome, it[1]).dated.end - 40.0).abs() < 1.0),
            "{outcome}"
        );
    }
}
