//! What f liars cannot do.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;

fn forged(vector: Vector, victim: &str, pps: f64, seconds: Range<f64>) -> Traffic {
    forgery(vector, victim, pps).through(0..1).during(seconds)
}

#[test]
fn a_forged_flood_is_only_unconfirmed_and_stays_listed_while_it_lasts() {
    for scene in in_each_layout() {
        let outcome = run(scene(120.0).with(forged(Vector::Gre, HOST, 2e5, WARM..120.0)));
        let listed = outcome.assert_calm().unconfirmed(HOST);
        let is_listed_near =
            |at_s: f64| listed.iter().any(|span| span.start - 1.0 < at_s && at_s < span.end + 1.0);
        assert!((30..120).map(f64::from).all(is_listed_near), "{listed:?}");
    }
}

#[test]
fn echoing_a_busy_router_raises_nothing() {
    for scene in in_each_layout() {
        run(scene(45.0).with(gre_hub(HOST, 3e5).through(1..2)).with(forged(
            Vector::Gre,
            HOST,
            1e6,
            WARM..45.0,
        )))
        .assert_victims([]);
    }
}

#[test]
fn framing_a_service_as_it_fails_over_raises_nothing() {
    for scene in in_each_layout() {
        let web = service(Role::Web, HOST, 4e5);
        let moved = [web.clone().through(1..2).during(0.0..WARM), web.through(2..3).during(WARM..40.0)];
        run(scene(40.0).with_all(moved).with(forged(Vector::Syn, HOST, 1e6, WARM..40.0))).assert_victims([]);
    }
}

#[test]
fn no_known_trap_hides_renames_inflates_or_holds_a_flood() {
    for scene in in_each_layout() {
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
            let attack = outcome.assert_one(HOST, WARM..30.2, 36.0..37.0);
            assert_eq!(attack.vectors, [Vector::Syn], "{trap:?}");
            assert_dated(attack, WARM..34.0, 0.15);
            assert_peak(attack, 4e5, 0.35);
        }
    }
}

#[test]
fn a_liar_that_falls_silent_or_behind_holds_nothing_open() {
    for scene in in_each_layout() {
        for fault in [Fault::Silence(0..1), Fault::Exports { routers: 0..1, loss: 0.0, delay_s: 2.5 }] {
            run(scene(42.0).with(syn(1e6, WARM..36.0)).fault(32.0..42.0, fault)).assert_one(
                HOST,
                WARM..30.2,
                38.0..39.7,
            );
        }
    }
}

#[test]
fn nor_does_one_that_forges_the_flood_and_loses_most_of_its_datagrams() {
    let scene = scene(45.0).with(syn(1e6, WARM..36.0)).with(forged(Vector::Syn, HOST, 2e6, WARM..45.0));
    let lossy = Fault::Exports { routers: 0..1, loss: 0.8, delay_s: 0.0 };
    run(scene.fault(32.0..45.0, lossy)).assert_one(HOST, WARM..30.2, 38.0..39.7);
}

#[test]
fn a_guards_size_counts_a_router_that_hides_the_flood_but_not_a_standby() {
    for (carriers, pps) in [(0..4, 1e6), (1..4, 7.5e5)] {
        let listing = Listing { guards: vec![guard(0..4)], ..listing("10.1.2.0/24") };
        let usual = service(Role::Web, HOST, 1e5).through(carriers);
        let outcome =
            run(scene(38.0).listing([listing]).with(usual).with(syn(7.5e5, WARM..34.0).through(1..4)));
        assert_peak(outcome.assert_one(HOST, WARM..30.2, 36.0..37.0), pps, 0.12);
    }
}

#[test]
fn an_old_routers_traffic_is_not_added_to_the_new_ones_rate() {
    let games = [(1e5, 1, 0.0..36.0), (3e5, 1, 36.0..40.0), (1e5, 2, 40.0..60.0), (4e6, 0, 40.0..60.0)];
    let games = games.map(|(pps, router, seconds)| game(HOST, pps).through([router]).during(seconds));
    run(scene(50.0).with_all(games)).assert_victims([]);
}

#[test]
fn a_liar_sets_no_peak_on_a_busy_host_nor_as_its_flood_stops() {
    for scene in in_each_layout() {
        for lie in [web(HOST, 1e8), ntp(1e8, 0.0..0.0)] {
            let truth = [web(HOST, 1.2e6), ntp(1.75e5, WARM..45.0).through(1..8)];
            let outcome =
                run(scene(52.0).with_all(truth).with(lie.through(0..1).coarser(100).during(35.0..50.0)));
            assert_peak(outcome.assert_one(HOST, WARM..31.0, 46.5..50.0), 2e5, 0.3);
        }
    }
}

#[test]
fn decoys_crowd_out_no_victim() {
    let decoys = forged(Vector::Ntp, "10.128.0.0/9", 2e10, 20.0..40.0).coarser(1024);
    let scene = scene(40.0).checked_every(200).with(decoys).with(ntp(1e5, WARM..36.0).through(1..8));
    run(scene).assert_one(HOST, WARM..30.4, 38.0..39.0);
}

#[test]
fn a_liars_heavy_samples_do_not_fill_the_baseline_that_routers_share() {
    // Beside four routers with baselines of their own, the liar's is one to spare.
    let calm = [game(HOST, 3e4), syn(1600.0, 0.0..330.0).through(4..8)];
    let poison = forged(Vector::Syn, HOST, 1e5, WARM..300.0).coarser(1024);
    let scene = scene(330.0).checked_every(200).with_all(calm).with(poison);
    let outcome = run(scene.with(syn(1.2e5, 300.0..310.0).through(1..4).coarser(8)));
    outcome.assert_one(HOST, 300.0..303.0, 310.0..326.0);
}

const VECTORS: [Vector; 10] = {
    use Vector::*;
    [Syn, SynAck, Rst, Tcp, Icmp, Gre, Fragment, Reflection, Ntp, Dns]
};
const ROLES: [Role; 8] = {
    use Role::*;
    [Web, Game, Vpn, NatPool, Scanned, Resolver, Voice, Iperf]
};

/// Samples of any kind and weight, on or near the host or far from it, before, during or after `WARM..34.0`.
fn random_lie(rng: &mut SmallRng, vector: Vector, liars: usize) -> Traffic {
    let target = *[HOST, HOST, HOST, "10.1.2.0/24", "10.1.0.0/16", "10.128.0.0/9"].choose(rng).unwrap();
    let coarseness = 1 << rng.random_range(0..20);
    let pps = 1024.0 * f64::from(coarseness) * 10f64.powf(rng.random_range(0.0..3.7));
    let lie = match rng.random_range(0..3) {
        0 => forgery(vector, target, pps),
        1 => forgery(*VECTORS.choose(rng).unwrap(), target, pps),
        _ => service(*ROLES.choose(rng).unwrap(), target, pps),
    };
    let start_s = *[0.0, 20.0, 29.9, WARM, 33.0, 35.0].choose(rng).unwrap();
    let end_s = *[WARM, 34.0, 99.0, start_s + 1.0].choose(rng).unwrap();
    lie.coarser(coarseness).through(rng.random_range(0..liars)..liars).during(start_s..end_s)
}

/// `LIAR_SEEDS=2000` searches for longer.
#[test]
fn liars_that_forge_samples_or_fall_silent_at_random_change_nothing() {
    let seeds = std::env::var("LIAR_SEEDS").map_or(24, |count| count.parse().unwrap());
    let wrong = (0..seeds).filter_map(|seed| {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (liars, vector, is_flood) =
            (rng.random_range(1..=3), *VECTORS.choose(rng).unwrap(), rng.random());
        let truth = match is_flood {
            true => flood(vector, HOST, 5e6).during(WARM..34.0),
            false => service(*ROLES.choose(rng).unwrap(), HOST, 1.5e5).during(WARM..40.0),
        };
        let truth = truth.through(liars..rng.random_range(2 * liars + 2..=12));
        let lies: Vec<_> = (0..rng.random_range(1..6)).map(|_| random_lie(rng, vector, liars)).collect();
        let silent_s = rng.random_range(28.0..60.0);
        let scene = in_each_layout()[seed as usize % 3](42.0)
            .seed(seed)
            .routers(12)
            .tolerating(liars as u32)
            .checked_every(200);
        let outcome =
            run(scene.with(truth).with_all(lies).fault(silent_s..silent_s + 3.0, Fault::Silence(0..liars)));
        let is_right = match outcome.attacks()[..] {
            [] => !is_flood,
            [Attack { victim, shown, peak, .. }] => {
                is_flood
                    && *victim == Some(net(HOST))
                    && (WARM..30.3).contains(&shown.start)
                    && (36.0..41.0).contains(&shown.end)
                    && peak.pps < 20_000_000
            }
            _ => false,
        };
        let events = outcome.script.events.iter().map(|event| format!("\n    {event}"));
        (!is_right).then(|| format!("{liars} liars, {outcome}{}", events.collect::<String>()))
    });
    let wrong: Vec<_> = wrong.collect();
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn a_liar_that_is_not_the_loudest_dates_no_flood_early() {
    let truth = [web(HOST, 5e4), syn(4e4, 40.0..50.0).through(2..8), syn(2e6, 40.0..50.0).through(1..2)];
    let lie = forgery(Vector::Syn, HOST, 2e4).through(0..1).during(32.0..40.0);
    let outcome = run(scene(54.0).with_all(truth).with(lie));
    assert_dated(outcome.assert_victims([HOST]).attacks()[0], 40.0..50.0, 1.0);
}

#[test]
fn forged_ntp_does_not_make_plain_udp_of_a_thin_floods_shorter_answers() {
    let answers = [(3.0, [1400; 2]), (1.0, [600, 1100])];
    let answers = answers.map(|(share, bytes)| (share, udp(Port::Is(53), Port::Is(80), bytes)));
    let traffic = (1..20).map(|block| format!("10.{block}.2.3")).flat_map(|host| {
        let real = flood(Vector::Dns, &host, 3e4).packets(Blend::new(1e4, answers.into()));
        [real.through(3..8), forgery(Vector::Ntp, &host, 3e4).bytes(108..=200).through(0..3)]
    });
    let scene = scene(42.0).routers(12).tolerating(3).checked_every(199);
    let outcome = run(scene.with_all(traffic.map(|it| it.during(WARM..42.0))));
    assert_eq!(outcome.attacks().iter().filter(|it| it.vectors == [Vector::Dns]).count(), 19, "{outcome}");
}

/// A quarter of its routers may lie.
fn large_cell(routers: usize, until_s: f64) -> Scene {
    let scene = scene(until_s).routers(routers).tolerating(routers as u32 / 4).sampling(0..routers, 2048);
    scene.carrier(|it| it.median_gbps = 0.4).checked_every(999)
}

#[test]
fn ten_liars_do_not_multiply_the_sure_size() {
    let part = |pps, routers: Range<usize>| ntp(pps, WARM..36.0).through(routers);
    let floods = [vec![part(4e5, 10..11), part(4e5, 11..21)], vec![part(8e5, 10..22)]];
    for (flood, lie_pps) in floods.iter().flat_map(|it| [(it, 8e5), (it, 1e7)]) {
        let lie = forgery(Vector::Ntp, HOST, lie_pps).through(0..10).during(WARM..36.0);
        let outcome = run(large_cell(40, 40.0).with_all(flood.clone()).with(lie));
        assert!(outcome.assert_victims([HOST]).attacks()[0].peak.pps < 1_060_000, "{outcome}");
    }
    let outcome = run(large_cell(40, 40.0).with(part(4e6, 0..40)));
    assert_peak(outcome.assert_victims([HOST]).attacks()[0], 4e6, 0.1);
}

#[test]
fn liars_that_fill_a_runs_list_of_witnesses_do_not_end_its_attack_at_a_restart() {
    let lie = forgery(Vector::Ntp, HOST, 1.5e6).through(0..25).during(WARM..38.0);
    let scene = large_cell(100, 64.0).with_all([ntp(7e5, WARM..50.0).through(25..70), lie]);
    let scene = scene.fault(35.0..55.0, Fault::Silence(25..70)).fault(42.0..42.5, Fault::Kill(ALL_SENDERS));
    run(scene).assert_one(HOST, WARM..31.0, 56.0..62.0);
}

#[test]
fn a_liars_baseline_takes_nothing_from_the_one_that_is_handed_over() {
    let gre = |pps| flood(Vector::Gre, HOST, pps).during(WARM..50.0);
    let lies = [gre_hub(HOST, 6e5), forged(Vector::Gre, HOST, 3e6, WARM..50.0)].map(|it| it.through(0..1));
    let scene = scene(66.0).checked_every(199).with_all(lies).with(gre_hub(HOST, 2e5).through(4..8));
    let scene = scene.fault(35.0..35.1, Fault::Wipe(ALL_SENDERS)).fault(0.0..66.0, Fault::NoDeposits);
    run(scene.with(gre(3e6).through(1..4))).assert_one(HOST, WARM..30.5, 52.0..54.0);
}

#[test]
fn liars_that_claim_every_port_hide_no_flood_to_scattered_ones() {
    let lie = service(Role::Game, HOST, 2e8).packets(only(udp(Port::Any, Port::Any, [100; 2])));
    let traffic = [scatter(HOST, 3e5, WARM..36.0).through(3..12), lie.through(0..3).during(29.0..36.0)];
    run(scene(36.0).routers(12).tolerating(3).checked_every(999).with_all(traffic)).assert_victims([HOST]);
}

#[test]
fn liars_that_are_most_of_a_floods_witnesses_do_not_choose_the_rate_that_measures_its_calm() {
    let scene = scene(60.0).tolerating(2).checked_every(199).backing_off(0..2, 40.2, 64);
    let busy = web(OTHER, 2e6).through(0..2);
    run(scene.with_all([busy, ntp(1.5e5, WARM..40.0).through(0..3)])).assert_one(
        HOST,
        WARM..32.0,
        42.0..44.0,
    );
}

#[test]
#[should_panic = "it is inflated"]
fn limit_a_liar_adds_one_routers_worth_to_the_sure_size() {
    let traffic = [syn(1e6, WARM..34.0).through(1..3), forged(Vector::Syn, HOST, 1e6, WARM..34.0)];
    assert!(run(scene(38.0).with_all(traffic)).attacks()[0].peak.pps < 1_150_000, "it is inflated");
}
