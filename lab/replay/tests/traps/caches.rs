//! Routers that export cached flows, in lumps.

use floodwatch_model::sample::{Delivery, Sample};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::network::{ALWAYS, Cache, Network, Setup, net, stream};
use crate::packets::{GAME, NTP};

const HOST: &str = "10.1.2.3";

fn cached(sweep_ms: u64, has_long_flows: bool) -> Setup {
    Setup { cache: Some(Cache { sweep_ms, has_long_flows }), ..Setup::default() }
}

#[test]
fn cached_flows_show_one_steady_attack_of_its_true_size() {
    let streams = [stream(GAME, HOST, 2e5, 0..8, ALWAYS), stream(NTP, HOST, 1e6, 0..8, 120.0..180.0)];
    let mut network = Network::new(cached(10_000, true), streams);
    let flood = network.run(220.0).assert_one(HOST, 120.0..126.0, 180.0..215.0);
    assert!(flood.is_slow && (8e5..1.3e6).contains(&(flood.rate.pps as f64)), "{flood:?}");
}

#[test]
fn a_sweep_counts_as_soon_as_it_arrives() {
    // Router 1 exports the flood's first 0.9 s at 120.9 s, and router 0 a whole second at 121 s.
    let mut network = Network::new(cached(1000, false), [stream(NTP, HOST, 1e5, 0..2, 120.0..140.0)]);
    network.run(160.0).assert_one(HOST, 121.0..121.05, 140.0..145.0);
}

#[test]
fn a_new_service_below_the_ceiling_is_no_flood_however_seldom_the_cache_is_swept() {
    for sweep_ms in [1000, 5000, 60_000] {
        let game = stream(GAME, HOST, 3e5, 0..8, 200.0..400.0);
        Network::new(cached(sweep_ms, false), [stream(GAME, "10.9.9.9", 1e4, 0..8, ALWAYS), game])
            .run(400.0)
            .assert_calm();
    }
}

#[test]
fn a_flood_in_the_first_lump_after_a_restart_is_not_played_for_a_minute() {
    let mut network = Network::new(
        cached(1000, false),
        [stream(GAME, HOST, 1e4, 0..8, ALWAYS), stream(NTP, HOST, 4e7, 0..8, 120.0..131.0)],
    );
    network.run(130.0).restart(true).run(220.0).assert_one(HOST, 120.0..122.0, 131.0..140.0);
}

#[test]
fn nor_are_the_first_records_of_a_router_that_turns_out_to_have_no_cache() {
    let mut network = Network::new(Setup::default(), [stream(NTP, HOST, 4e6, 0..8, 40.0..43.0)]);
    let now = network.run(42.0).restart(true).now();
    let destination = Sample::destination_of(HOST.parse().unwrap());
    let mut rng = SmallRng::seed_from_u64(1);
    let samples = [(); 64].map(|()| Sample { destination, weight: 16_000, ..NTP(&mut rng) });
    for router in 0..8 {
        network.region.on_delivery(
            0,
            router,
            &Delivery { from: now, to: now, samples: &samples, is_slow: true },
        );
    }
    network.run(120.0).assert_one(HOST, 40.0..40.2, 43.0..50.0);
}

/// 1 Gbit/s gives four samples a second.
#[test]
#[should_panic(expected = "over 2 s after the timeout")]
fn known_bug_a_thin_flood_of_cached_flows_is_named_within_2_s_of_the_timeout() {
    let is_in_time = |&seed: &u64| {
        let streams =
            [stream(GAME, "10.9.9.9", 1e5, 0..8, ALWAYS), stream(NTP, HOST, 2.7e5, 0..8, 120.0..140.0)];
        let mut network = Network::new(Setup { weight: 65_536, seed, ..cached(1000, false) }, streams);
        network.run(123.0).victims() == [net(HOST)]
    };
    let late = 40 - (0..40).filter(is_in_time).count();
    assert!(late <= 2, "{late} of 40 took over 2 s after the timeout");
}
