//! Only the silence of a flood's own routers holds its attack, and it always does.

use std::time::Duration;

use floodwatch_model::sample::{Delivery, Sample};
use floodwatch_model::time::Mono;
use rand::SeedableRng;

use crate::network::{Attack, Cache, Network, Setup, WARM, layouts, net, stream};
use crate::packets::{NTP, SYN};

const HOST: &str = "10.1.2.3";

#[test]
fn tolerated_routers_that_are_silent_hold_nothing_however_they_are_scattered() {
    for routers in [256, 600] {
        let setup = Setup { routers, liars: routers as u32 / 4, weight: 4096, ..Setup::default() };
        let mut network = Network::new(setup, [stream(SYN, HOST, 1e7, 0..routers, WARM..33.0)]);
        (network.silent, network.silent_step) = (0..routers, 4);
        network.run(40.0).assert_one(HOST, WARM..30.5, 35.0..37.0);
    }
}

#[test]
fn caches_that_fall_silent_keep_their_attack_open() {
    for (sweep_ms, has_long_flows) in [(1000, false), (5000, false), (10_000, true)] {
        let setup = Setup { cache: Some(Cache { sweep_ms, has_long_flows }), ..Setup::default() };
        let mut network = Network::new(setup, [stream(NTP, HOST, 3e5, 1..4, 120.0..259.0)]);
        network.run(150.0).silent = 1..4;
        network.run(200.0).silent = 0..0;
        network.run(300.0).assert_one(HOST, 120.0..131.0, 259.0..285.0);
    }
}

/// A flood of twenty minutes, which enters through routers 0 to 2 and then through 3 to 5.
fn moving_flood(setup: Setup) -> Network {
    let flood = |routers, when| stream(SYN, HOST, 2e5, routers, when);
    Network::new(setup, [flood(0..3, WARM..40.0), flood(3..6, 40.0..1200.0)])
}

#[test]
fn a_new_judge_does_not_take_the_first_entrances_for_those_that_carry_the_flood_now() {
    for setup in layouts() {
        let mut network = moving_flood(setup);
        network.run(50.0).silent = 3..6;
        network.run(55.0).restart_judge().run(80.0).silent = 0..0;
        assert!(
            matches!(network.run(85.0).attacks[..], [Attack { ended: None, .. }]),
            "{:?}",
            network.attacks
        );
    }
}

#[test]
fn ten_minutes_count_from_the_silence_and_not_from_the_start() {
    let mut network = moving_flood(Setup::default());
    network.run(900.0).silent = 3..6;
    network.run(1100.0).silent = 0..0;
    network.run(1210.0).assert_one(HOST, WARM..30.5, 1202.0..1203.0);
}

#[test]
fn a_revision_neither_ends_an_attack_nor_makes_it_wait_for_routers_that_never_saw_it() {
    for (silent, ended) in [(3..6, 649.9..654.0), (6..8, 54.0..55.0)] {
        let mut network = moving_flood(Setup::default());
        network.streams[1].when.end = 52.0;
        network.run(50.0).silent = silent;
        network.run(53.9).relist(Vec::new()).run(660.0).assert_one(HOST, WARM..30.5, ended);
    }
}

#[test]
fn witnesses_that_fall_silent_are_not_forgotten_while_others_go_on() {
    for setup in layouts() {
        let streams = [stream(SYN, HOST, 1e6, 0..3, WARM..80.0), stream(SYN, HOST, 1e6, 3..6, WARM..50.0)];
        let mut network = Network::new(setup, streams);
        network.run(35.0).silent = 0..3;
        network.run(70.0).silent = 0..0;
        network.run(90.0).assert_one(HOST, WARM..30.2, 82.0..83.0);
    }
}

/// Routers 0 to 2 deliver an NTP flood from `from_s` to `until_s`, as one span.
fn deliver_flood(network: &mut Network, from_s: f64, until_s: f64) {
    let (mut rng, destination) = (SeedableRng::seed_from_u64(1), Sample::destination_of(net(HOST).addr()));
    let sample = |_| Sample { destination, weight: 1024, ..NTP(&mut rng) };
    let samples: Vec<_> = (0..((until_s - from_s) * 200.0) as usize).map(sample).collect();
    let [from, to] = [from_s, until_s].map(|at| Mono(Duration::from_secs_f64(at)));
    for router in 0..3 {
        network.region.on_delivery(0, router, &Delivery { from, to, samples: &samples, is_slow: false });
    }
}

#[test]
fn witnesses_whose_samples_come_late_or_blurred_neither_end_an_attack_nor_learn_its_flood() {
    for is_blurred in [false, true] {
        let streams = [WARM..33.0, 93.0..100.0].map(|when| stream(NTP, HOST, 6e5, 0..3, when));
        let mut network = Network::new(Setup::default(), streams);
        network.run(33.0).silent = 0..3;
        if is_blurred {
            for at in (38..=93).step_by(5).map(f64::from) {
                (0..2).for_each(|_| deliver_flood(network.run(at), at - 3.0, at));
            }
        } else {
            for at in (356..930).map(|tenths| f64::from(tenths) / 10.0) {
                deliver_flood(network.run(at), at - 2.6, at - 2.5);
            }
            // The decoder takes the delay for the new usual.
            deliver_flood(network.run(93.0), 90.4, 93.0);
        }
        network.silent = 0..0;
        network.run(110.0).assert_one(HOST, WARM..30.2, 102.0..103.0);
    }
}

#[test]
fn stalls_that_lose_nothing_neither_end_a_thin_floods_attack_nor_hold_it() {
    for senders in [1, 2] {
        let setup = Setup { senders, weight: 4096, ..Setup::default() };
        let mut network = Network::new(setup, [stream(NTP, HOST, 4e4, 0..8, WARM..90.0)]);
        for at in (12..130).step_by(10).map(f64::from) {
            let [from, to] = [at - 2.0, at - 1.9].map(|at| Mono(Duration::from_secs_f64(at)));
            let samples = &[Sample { weight: 4096, ..NTP(&mut SeedableRng::seed_from_u64(1)) }];
            for (routers, tracker) in &mut network.run(at).region.trackers {
                let late = Delivery { from, to, samples, is_slow: false };
                (0..routers.len()).for_each(|router| tracker.on_delivery(router, &late));
            }
        }
        network.run(130.0).assert_one(HOST, WARM..40.0, 90.0..112.0);
    }
}
