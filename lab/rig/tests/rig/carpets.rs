//! The tracker's names: each is as narrow as its flood, whatever else goes on around it.
//!
//! `CARPET_SEEDS=100` searches for longer.

use floodwatch_rig::prelude::*;

/// A scene for each seed.
fn scenes(until_s: f64) -> impl Iterator<Item = Scene> {
    let seeds = std::env::var("CARPET_SEEDS").map_or(1, |count| count.parse().unwrap());
    (1..=seeds).map(move |seed| Scene::new(until_s).seed(seed).servers(1).checked_every(20))
}

fn syn(victim: &str, pps: f64) -> Traffic {
    flood(Vector::Syn, victim, pps).during(WARM..40.0)
}

#[test]
fn a_carpet_has_one_exact_name() {
    let v4 = ["10.1.2.64/28", "10.1.2.0/24", "10.1.2.0/23", "10.1.16.0/20", "10.1.0.0/19", "10.1.0.0/16"];
    let v6 =
        ["2001:db8:7:9::/64", "2001:db8:7:1000::/56", "2001:db8:7::/48", "2001:db8:10::/46", "2001:db8::/32"];
    for scene in scenes(56.0) {
        for (carpet, pps) in v4.into_iter().chain(v6).flat_map(|carpet| [(carpet, 4e5), (carpet, 2e7)]) {
            scene.clone().with(syn(carpet, pps)).run(Pipeline::Runs).assert_right().assert_victims([carpet]);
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
            let victims = scene.clone().with(traffic).run(Pipeline::Runs).victims();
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
    for scene in scenes(56.0) {
        for carpets in sets {
            let outcome =
                scene.clone().with_all(carpets.iter().map(|&(to, pps)| syn(to, pps))).run(Pipeline::Runs);
            outcome.assert_right().assert_victims(carpets.iter().map(|&(to, _)| to));
        }
    }
}

#[test]
fn a_host_in_a_carpet_is_an_attack_of_its_own_and_adds_nothing_to_the_carpet() {
    for scene in scenes(60.0) {
        for carpet in ["10.1.2.0/24", "10.1.0.0/16"] {
            for (vector, pps, from_s) in [
                (Vector::Syn, 2e7, 34.0),
                (Vector::Syn, 3e5, 34.0),
                (Vector::Syn, 4e6, WARM),
                (Vector::Ntp, 4e6, 34.0),
            ] {
                let host = flood(vector, "10.1.2.9", pps).during(from_s..38.0);
                let outcome =
                    scene.clone().with(syn(carpet, 8e5).during(WARM..44.0)).with(host).run(Pipeline::Runs);
                outcome.assert_right().assert_victims([carpet, "10.1.2.9"]);
            }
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
    for scene in scenes(70.0) {
        for (carpet, left, names) in scenes_of.clone() {
            let scene = scene.clone().with(syn(carpet, 6e5).during(WARM..34.0)).with(left.during(34.0..52.0));
            let outcome = scene.run(Pipeline::Runs);
            assert_eq!(outcome.assert_right().victims().len(), 1 + names, "{:?}", outcome.victims());
            assert_eq!(outcome.clear_s(32.0..52.0), 0.0);
        }
    }
}

#[test]
fn a_carpet_on_any_run_of_addresses_is_named_throughout() {
    for (scene, seed) in scenes(45.0).zip(0u32..) {
        let first = 0x0a01_1000 + (108 + 331 * seed) % 1024;
        let last = first + 35 + 67 * seed % 260;
        let pieces = ipnet::Ipv4Subnets::new(first.into(), last.into(), 0);
        let floods = pieces.map(|it| syn(&it.to_string(), 11e3 * f64::from(1 << (32 - it.prefix_len()))));
        let outcome = scene.with_all(floods).run(Pipeline::Runs);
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
