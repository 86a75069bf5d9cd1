//! Only the silence of a flood's own routers holds its attack, and it always does.

use crate::network::{Cache, Network, Setup, WARM, stream};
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
