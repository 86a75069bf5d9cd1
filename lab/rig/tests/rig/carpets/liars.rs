//! Carpets in cells where tens of routers may lie, so that the trimming takes most of a narrow prefix's samples.

use super::*;

/// A quarter of its routers may lie. Those that do are the first.
fn large_cells(routers: usize, until_s: f64) -> impl Iterator<Item = Scene> {
    scenes(until_s).map(move |scene| {
        let scene = scene.routers(routers).tolerating(routers as u32 / 4).sampling(0..routers, 2048);
        scene.carrier(|it| it.median_gbps = 0.4).checked_every(999)
    })
}

#[test]
fn an_even_carpet_has_one_name_however_many_routers_may_lie() {
    for scene in large_cells(40, 42.0) {
        for (tail, pps, routers) in [
            ("0.0/20", 4.9e5, 10..40),
            ("0.0/22", 1.2e6, 10..24),
            ("0.0/16", 1e6, 0..40),
            ("0.16/28", 6e5, 10..30),
        ] {
            let carpets = prefixes(10, tail);
            run(&scene, carpets.iter().map(|carpet| ntp(carpet, pps).through(routers.clone())))
                .assert_victims(carpets.iter().map(String::as_str));
        }
    }
}

#[test]
fn liars_make_no_part_of_a_carpet_an_attack_of_its_own() {
    let cases = [("0.0/24", "0.0/27"), ("0.0/24", "0.0/25"), ("0.0/22", "1.0/24"), ("0.0/26", "0.9")];
    for scene in large_cells(40, 42.0) {
        for ((whole, part), from_s) in cases.into_iter().flat_map(|it| [(it, WARM), (it, 33.0)]) {
            let (carpets, parts) = (prefixes(6, whole), prefixes(6, part));
            let real = carpets.iter().map(|carpet| ntp(carpet, 8.6e5).through(10..24));
            let lie = |part: &String| forgery(Vector::Ntp, part, 1.2e6).through(0..10).during(from_s..40.0);
            run(&scene, real.chain(parts.iter().map(lie))).assert_victims(carpets.iter().map(String::as_str));
        }
    }
}

#[test]
#[should_panic = "the victims are not"]
fn known_bug_with_some_seeds_they_have_that_part_named_before_the_whole() {
    let (carpets, parts) = (prefixes(6, "0.0/26"), prefixes(6, "0.9"));
    for seed in 1..=100 {
        let real = carpets.iter().map(|carpet| ntp(carpet, 8.6e5).through(10..24));
        let lies =
            parts.iter().map(|part| forgery(Vector::Ntp, part, 1.2e6).through(0..10).during(WARM..40.0));
        let scene = large_cells(40, 33.0).next().unwrap().seed(seed);
        run(&scene, real.chain(lies)).assert_victims(carpets.iter().map(String::as_str));
    }
}

#[test]
fn nor_do_they_keep_a_part_that_stands_out_from_its_name() {
    for scene in large_cells(40, 42.0) {
        for part in ["10.1.1.0/24", "10.1.1.9"] {
            let real =
                [ntp("10.1.0.0/22", 1e6), ntp(part, 2e6).during(33.0..40.0)].map(|it| it.through(10..40));
            let lie = forgery(Vector::Ntp, "10.1.0.0/22", 4e6).through(0..10).during(WARM..40.0);
            run(&scene.clone().with(lie), real).assert_victims(["10.1.0.0/22", part]);
        }
    }
}

#[test]
fn nor_do_they_widen_or_delay_the_names_of_scattered_carpets() {
    let carpets = Vec::from_iter((0..12).map(|at| format!("10.1.{}.0/24", 20 * at)));
    for scene in large_cells(40, 36.0) {
        let lie = forgery(Vector::Ntp, "10.1.0.0/16", 8e6).through(0..10).during(WARM..40.0);
        let outcome = run(&scene.with(lie), carpets.iter().map(|carpet| ntp(carpet, 1e6).through(10..30)));
        let attacks = outcome.assert_victims(carpets.iter().map(String::as_str)).attacks();
        assert!(attacks.iter().all(|it| it.shown.start < 31.5), "{outcome}");
    }
}

#[test]
fn liars_that_claim_downloads_hide_no_short_carpet() {
    let (carpets, downloads) =
        (prefixes(8, "4.0/26"), only(tcp(packet::ACK, Port::Is(443), Port::Any, [1400; 2])));
    let traffic = carpets.iter().flat_map(|carpet| {
        let lie = service(Role::Web, carpet, 1.4e6).packets(downloads.clone());
        [spray(carpet, 2.84e5).through(35..98).during(31.0..35.5), lie.through(0..35).during(WARM..36.0)]
    });
    for scene in large_cells(140, 38.0) {
        run(&scene, traffic.clone()).assert_victims(carpets.iter().map(String::as_str));
    }
}

#[test]
fn a_liar_widens_no_carpet_beside_a_busy_neighbour() {
    let traffic = [
        service(Role::Web, "10.1.2.1", 3e6).through(1..8),
        syn("10.1.2.192/26", 1.5e5).through(1..8).during(50.0..56.0),
        service(Role::Web, "10.1.2.128/25", 4e6).through(0..1).during(49.0..56.0),
    ];
    for scene in layouts(56.0) {
        run(&scene.sampling(0..8, 2048), traffic.clone()).assert_victims(["10.1.2.192/26"]);
    }
}
