//! Many victims at once, each of which must get its own name.

use super::*;

/// Floods `count` prefixes of one `length` in `block` for three seconds. No name may be too wide for them.
fn play(scene: &Scene, block: &str, length: u8, count: u32, each_pps: f64) -> Outcome {
    let campaign = syn(block, each_pps * f64::from(count)).scattered(count, length).during(22.0..25.0);
    let outcome = run(scene, [campaign]);
    // Two that lie side by side may share a name, and so may hosts within one /24.
    let is_too_wide = |name: &IpNet| name.prefix_len() < (length - 1).min(name.max_prefix_len() - 8);
    let wide: Vec<_> = outcome.victims().into_iter().filter(is_too_wide).collect();
    assert!(wide.is_empty(), "{count} /{length}s at {each_pps}, {}: {wide:?}", outcome.title);
    outcome
}

/// How many prefixes of one length in `block` are under a name at that time.
fn named(outcome: &Outcome, block: &str, length: u8, at_s: f64) -> u32 {
    (covered(outcome, net(block), at_s) * f64::from(length - net(block).prefix_len()).exp2()).round() as u32
}

#[test]
fn scattered_networks_are_each_named_and_the_block_around_them_is_not() {
    let campaigns = [
        ("11.1.0.0/16", 24, 41, 3e6),
        ("11.1.0.0/16", 24, 41, 2e5),
        ("11.1.0.0/16", 22, 12, 1e6),
        ("2001:db8:100::/40", 48, 41, 3e6),
    ];
    for (block, length, count, pps) in campaigns {
        for scene in layouts(28.0) {
            let outcome = play(&scene.sampling(0..8, 4096), block, length, count, pps);
            assert_eq!(named(&outcome, block, length, 25.0), count, "{block} at {pps}: {outcome}");
        }
    }
}

#[test]
fn scattered_hosts_just_over_their_floor_get_no_wide_name_even_as_their_floods_stop() {
    for seed in seeds(4) {
        let scene = scene(28.0).seed(seed).sampling(0..8, 8192).layout(LAYOUTS[seed as usize % 3]);
        play(&scene, "11.0.0.0/14", 32, 1024, 2.5e4);
    }
}

#[test]
fn scattered_networks_that_are_each_under_their_floor_are_named_together() {
    let each = |k: u32| syn(&format!("10.1.{}.0/24", 6 * k), 2.5e4).bytes(46..=46).during(22.0..27.0);
    assert_covered(&run(&scene(27.0), (0..41).map(each)), "10.1.0.0/16", 24..27);
}

#[test]
fn long_floods_on_some_hosts_do_not_make_a_carpet_of_their_usual_traffic() {
    let gateways: Vec<_> = (0..18).map(|k| format!("10.1.2.{}", 15 * k)).collect();
    let tunnel =
        |host| service(Role::Tunnel, host, 4e3).packets(only(bare(packet::GRE, [62, 122]))).sources(200);
    for vector in [Vector::Syn, Vector::Gre] {
        let each =
            gateways.iter().flat_map(|host| [tunnel(host), flood(vector, host, 9e4).during(45.0..245.0)]);
        run(&scene(300.0), each).assert_victims(gateways.iter().map(String::as_str));
    }
}

/// Every victim is named within the time, and nothing else is, also when it is over.
fn assert_storm(block: &str, length: u8, count: u32, pps: f64, sampling: u32, within_s: f64) {
    let scene = scene(30.0 + 6.0 * within_s).routers(64).sampling(0..64, sampling).checked_every(2000);
    let outcome = run(&scene, [syn(block, pps).scattered(count, length).during(22.0..23.0 + within_s)]);
    let addresses = outcome.victims().into_iter().map(|it| 1 << length.saturating_sub(it.prefix_len()));
    assert_eq!((addresses.sum::<u32>(), still_open(&outcome).len()), (count, 0), "{outcome}");
    assert_eq!(named(&outcome, block, length, 22.0 + within_s), count, "some are late: {outcome}");
}

#[test]
fn a_storm_on_3000_hosts() {
    assert_storm("11.0.0.0/11", 32, 3000, 1e9, 8192, 2.0);
}

#[test]
fn a_storm_on_500_networks() {
    assert_storm("11.0.0.0/11", 24, 500, 1.4e10, 8192, 0.3);
}

#[test]
#[ignore = "it takes half a minute"]
fn a_storm_on_10_000_hosts() {
    assert_storm("11.0.0.0/11", 32, 10_000, 1e9, 4096, 3.0);
}

#[test]
#[ignore = "it takes minutes"]
#[should_panic(expected = "some are late")]
fn known_bug_a_storm_on_100_000_hosts_is_not_all_shown_in_five_seconds() {
    assert_storm("11.0.0.0/11", 32, 100_000, 1.4e10, 8192, 5.0);
}
