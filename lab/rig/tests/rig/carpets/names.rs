//! Which prefixes are named.

use super::*;

#[test]
fn a_carpet_has_one_exact_name() {
    let v4 = ["10.1.2.64/28", "10.1.2.0/24", "10.1.2.0/23", "10.1.16.0/20", "10.1.0.0/19", "10.1.0.0/16"];
    let v6 =
        ["2001:db8:7:9::/64", "2001:db8:7:1000::/56", "2001:db8:7::/48", "2001:db8:10::/46", "2001:db8::/32"];
    for scene in scenes(56.0) {
        for (carpet, pps) in v4.into_iter().chain(v6).flat_map(|carpet| [(carpet, 4e5), (carpet, 2e7)]) {
            scene.clone().with(syn(carpet, pps)).run().assert_right().assert_victims([carpet]);
        }
    }
}

#[test]
fn scattered_victims_each_have_their_own() {
    let campaigns = [
        ("11.1.0.0/16", 256, 32, 1e5),
        ("11.1.0.0/16", 41, 24, 3e6),
        ("11.1.0.0/16", 41, 24, 2e5),
        ("11.1.0.0/16", 12, 22, 1e6),
        ("2001:db8:100::/40", 41, 48, 1e6),
        ("2001:db8:100::/44", 64, 128, 2e5),
    ];
    for scene in scenes(38.0) {
        for (block, count, length, pps) in campaigns {
            let traffic = syn(block, pps * f64::from(count)).scattered(count, length);
            let victims = scene.clone().with(traffic).run().victims();
            // Two that lie side by side share a name.
            let named: u128 = victims.iter().map(|name| 1 << length.saturating_sub(name.prefix_len())).sum();
            assert_eq!(named, count.into(), "{victims:?}");
        }
    }
}

#[test]
fn so_do_carpets_that_lie_apart_in_one_block() {
    let sets: [&[_]; 4] = [
        &[("10.1.0.0/19", 5e5), ("10.1.96.0/19", 5e5), ("10.1.192.0/19", 5e5)],
        &[("10.1.0.0/17", 4e7), ("10.1.192.0/18", 1e6)],
        &[("10.1.2.16/28", 3e5), ("10.1.2.192/28", 3e5)],
        &[("2001:db8:7:1000::/56", 3e5), ("2001:db8:7:c000::/56", 3e5)],
    ];
    for scene in layouts(46.0) {
        for carpets in sets {
            let outcome = scene.clone().with_all(carpets.iter().map(|&(to, pps)| syn(to, pps))).run();
            outcome.assert_right().assert_victims(carpets.iter().map(|&(to, _)| to));
        }
    }
}

#[test]
fn a_host_in_a_carpet_is_an_attack_of_its_own_and_adds_nothing_to_the_carpet() {
    for scene in layouts(48.0) {
        for carpet in ["10.1.2.0/24", "10.1.0.0/16"] {
            for (vector, pps, from_s) in [
                (Vector::Syn, 2e7, 34.0),
                (Vector::Syn, 3e5, 34.0),
                (Vector::Syn, 4e6, WARM),
                (Vector::Ntp, 4e6, 34.0),
            ] {
                let host = flood(vector, "10.1.2.9", pps).during(from_s..38.0);
                let outcome = scene.clone().with(syn(carpet, 8e5).during(WARM..44.0)).with(host).run();
                outcome.assert_right().assert_victims([carpet, "10.1.2.9"]);
            }
        }
    }
}

#[test]
fn so_is_a_quarter_of_a_carpet_that_has_as_much_again() {
    for scene in layouts(44.0) {
        let traffic = [ntp("10.1.4.0/22", 1.2e6), ntp("10.1.6.0/24", 1.1e6).during(31.0..40.0)];
        run(&scene, traffic).assert_right().assert_victims(["10.1.4.0/22", "10.1.6.0/24"]);
    }
}

#[test]
fn a_carpet_that_begins_around_another_has_one_name() {
    for (inner, outer) in [("10.1.5.0/24", "10.1.4.0/22"), ("10.1.2.64/26", "10.1.2.0/24")] {
        for scene in seeds(3).map(|seed| scene(40.0).seed(seed)) {
            run(&scene, [ntp(inner, 1e6), ntp(outer, 1.5e6).during(32.0..40.0)])
                .assert_victims([inner, outer]);
        }
    }
}

#[test]
fn a_carpet_that_narrows_ends_and_what_is_left_has_its_names_before_that() {
    let scenes_of = [
        ("10.1.16.0/20", syn("10.1.16.0/23", 6e5), 1),
        ("10.1.2.0/24", syn("10.1.2.64/26", 6e5), 1),
        ("10.1.0.0/16", syn("10.1.128.0/17", 6e5), 1),
        ("10.1.0.0/22", syn("10.1.0.9", 6e4), 1),
        ("10.1.0.0/16", syn("10.1.0.0/16", 4e6).scattered(40, 32), 40),
    ];
    for scene in layouts(58.0) {
        for (carpet, left, names) in scenes_of.clone() {
            let scene = scene.clone().with(syn(carpet, 6e5).during(WARM..34.0)).with(left.during(34.0..52.0));
            let outcome = scene.run();
            assert_eq!(outcome.assert_right().victims().len(), 1 + names, "{:?}", outcome.victims());
            assert_eq!(outcome.clear_s(32.0..52.0), 0.0);
        }
    }
}

#[test]
fn so_has_a_flood_that_is_left_of_it_and_takes_seconds_to_name() {
    let cases = [
        (ntp as fn(&str, f64) -> _, "0.0/16", "0.9", 2e4),
        (syn, "0.0/20", "2.0/24", 9e4),
        (acks, "0.0/22", "0.9", 1.2e5),
    ];
    for scene in layouts(42.0) {
        for (flood, wide, left, pps) in cases {
            let (carpets, parts) = (prefixes(8, wide), prefixes(8, left));
            let traffic = carpets.iter().zip(&parts).zip(0..).flat_map(|((carpet, part), place)| {
                let at_s = 27.0 + 0.13 * f64::from(place);
                [flood(carpet, 2e6).during(22.0..at_s), flood(part, pps).during(at_s..42.0)]
            });
            let outcome = run(&scene.clone().sampling(0..8, 4096), traffic);
            parts.iter().for_each(|part| assert_covered(&outcome, part, 25..42));
            assert_eq!(still_open(&outcome), Vec::from_iter(parts.iter().map(|it| net(it))), "{outcome}");
        }
    }
}

#[test]
fn a_carpet_on_any_run_of_addresses_is_named_throughout() {
    for (scene, seed) in seeds(12).map(|seed| scene(45.0).seed(seed)).zip(0u32..) {
        let first = 0x0a01_1000 + (108 + 331 * seed) % 1024;
        let last = first + 35 + 67 * seed % 260;
        let pieces = ipnet::Ipv4Subnets::new(first.into(), last.into(), 0);
        let floods = pieces.map(|it| syn(&it.to_string(), 11e3 * f64::from(1 << (32 - it.prefix_len()))));
        let outcome = scene.with_all(floods).run();
        // Under eight addresses at either end are hosts, and these are under their floor.
        for address in (first + 7..last - 7).map(std::net::Ipv4Addr::from) {
            let flooded = outcome.flooded(&address.to_string());
            assert!(
                flooded.iter().any(|it| it.start < 33.0 && it.end > 39.5),
                "{address}: {:?}",
                outcome.victims()
            );
        }
    }
}

#[test]
fn a_carpet_among_downloads_has_its_name_at_once_in_any_layout() {
    for scene in layouts(38.0) {
        for carpet in
            ["10.1.2.64/26", "10.1.2.0/24", "10.1.4.0/22", "10.1.16.0/20", "10.1.0.0/16", "2001:db8:5::/48"]
        {
            let traffic = [service(Role::NatPool, "10.1.0.0/16", 2e6), ntp(carpet, 2e6).during(WARM..34.0)];
            run(&scene, traffic).assert_one(carpet, WARM..WARM + 0.3, 36.0..37.0);
        }
    }
}

#[test]
fn a_thin_carpet_is_not_first_named_by_one_of_its_halves() {
    for seed in seeds(600) {
        let (carpet, pps) = [("10.1.0.0/24", 3e5), ("10.1.0.0/26", 2e5)][seed as usize / 2 % 2];
        let scene = scene(24.0).seed(seed).sampling(0..8, 8192).layout(LAYOUTS[seed as usize % 3]);
        run(&scene, [[syn, ntp][seed as usize % 2](carpet, pps).during(17.0..24.0)]).assert_victims([carpet]);
    }
}

#[test]
fn two_thin_carpets_do_not_make_the_prefix_around_them_one() {
    for (carpets, pps) in [(["10.1.2.0/24", "10.1.200.0/24"], 1e5), (["10.1.0.0/18", "10.1.192.0/18"], 5e5)] {
        for scene in layouts(40.0) {
            run(&scene, carpets.map(|carpet| ntp(carpet, pps))).assert_victims(carpets);
        }
    }
}

#[test]
fn sixteen_carpets_in_one_block_have_a_name_each() {
    let carpets: Vec<_> = (0..16).map(|at| format!("10.1.{}.0/23", 16 * at)).collect();
    for scene in layouts(40.0) {
        let outcome = run(&scene, carpets.iter().map(|carpet| syn(carpet, 3e5)));
        carpets.iter().for_each(|carpet| assert_covered(&outcome, carpet, 34..40));
        assert!(outcome.victims().iter().all(|victim| victim.prefix_len() >= 23), "{outcome}");
    }
}

#[test]
fn a_liar_neither_widens_a_name_nor_hides_a_carpet_behind_a_decoy() {
    for scene in layouts(50.0) {
        for (real, decoy) in [
            ("10.1.5.128/26", "10.1.5.0/26"),
            ("10.1.5.128/26", "10.1.5.192/26"),
            ("10.1.5.0/24", "10.1.0.0/16"),
            ("10.1.5.9", "10.1.5.0/24"),
        ] {
            for from_s in [29.0, 33.0] {
                let lie = forgery(Vector::Ntp, decoy, 2e6).through([2]).during(from_s..43.0);
                let traffic = [ntp(real, 1e6).through(2..5).during(WARM..45.0), lie];
                run(&scene, traffic).assert_one(real, WARM..31.0, 47.0..48.0);
            }
        }
    }
}

#[test]
fn a_drowning_routers_calm_samples_make_no_carpet() {
    for seed in seeds(10) {
        let scene = scene(65.0).seed(seed).routers(1).tolerating(0).sampling(0..1, 32_768);
        let traffic = [service(Role::Web, "10.1.0.0/16", 2e6), syn("10.1.2.3", 1e8).during(60.0..70.0)];
        run(&scene.backing_off(0..1, 60.0, 128), traffic).assert_victims(["10.1.2.3"]);
    }
}

#[test]
fn a_carpet_on_a_slash_12_is_named_though_it_is_under_the_floor_of_each_slash_16() {
    for scene in scenes(60.0) {
        let carpet = syn("11.16.0.0/12", 8e5).bytes(60..=60).during(WARM..50.0);
        let outcome = run(&scene.listing([listing("11.0.0.0/8")]), [carpet]);
        assert_covered(&outcome, "11.16.0.0/12", 45..50);
        assert!(outcome.victims().iter().all(|it| net("11.16.0.0/12").contains(it)), "{outcome}");
        assert_eq!((outcome.victims().len(), still_open(&outcome)), (16, vec![]), "{outcome}");
    }
}

/// Each /16 has 33,000 packets a second without the loudest router, and half of its floor is 30,000.
#[test]
#[should_panic = "has no name"]
fn known_bug_a_slash_12_with_ten_times_the_floor_of_a_slash_16_is_named_only_in_part() {
    let carpet = syn("11.16.0.0/12", 6e5).bytes(60..=60).during(WARM..50.0);
    assert_covered(&run(&scene(50.0).listing([listing("11.0.0.0/8")]), [carpet]), "11.16.0.0/12", 45..50);
}

fn among_web_servers(layout: Layout, carpet: &str, pps: f64) -> Outcome {
    run(
        &scene(50.0).layout(layout),
        [service(Role::Web, "10.1.0.0/16", 2e5), acks(carpet, pps).during(WARM..45.0)],
    )
}

#[test]
fn a_carpet_of_bare_acks_is_not_thinned_away() {
    for (carpet, pps) in [("10.1.2.0/24", 2.8e5), ("10.1.2.0/24", 1e5), ("10.1.16.0/20", 1.5e5)] {
        among_web_servers(Layout::Single, carpet, pps).assert_one(carpet, WARM..44.0, 47.0..49.0);
        among_web_servers(Layout::Split, carpet, pps).assert_one(carpet, WARM..44.0, 46.5..49.0);
    }
}

#[test]
fn lone_vantages_name_a_carpet_of_bare_acks() {
    among_web_servers(Layout::Lone, "10.1.2.0/24", 1e5).assert_victims(["10.1.2.0/24"]);
}

fn assert_carpets_of_a_second_are_named(layout: Layout) {
    let carpets = prefixes(16, "2.0/24");
    let traffic = carpets.iter().map(|carpet| ntp(carpet, 1.5e5).through(2..6).during(WARM..31.0));
    run(&scene(36.0).layout(layout), traffic).assert_victims(carpets.iter().map(String::as_str));
}

#[test]
fn a_thin_carpet_of_a_second_is_not_thinned_away() {
    assert_carpets_of_a_second_are_named(Layout::Single);
}

#[test]
fn nor_is_it_lost_in_a_split_cell() {
    assert_carpets_of_a_second_are_named(Layout::Split);
}
