//! Routers that change how finely they sample.

use crate::network::{ALWAYS, Network, Setup, Stream, layouts, stream};
use crate::packets::{GRE_HUB, Packet, SPRAY, SYN, WEB};

const HOST: &str = "10.1.2.3";
const CHANGE: f64 = 60.0;

#[test]
fn finer_samples_of_the_same_traffic_are_no_rise() {
    let services: [(Packet, f64, usize); 3] = [(SPRAY, 2.4e4, 24), (GRE_HUB, 4e4, 24), (SPRAY, 1e5, 3)];
    for (packet, pps, routers) in services {
        for setup in layouts() {
            let streams = [
                stream(packet, HOST, pps, 0..routers, ALWAYS),
                stream(WEB, "10.2.0.0/16", 4e6, 0..24, ALWAYS),
            ];
            let mut network = Network::new(Setup { routers: 24, weight: 8192, ..setup }, streams);
            network.run(CHANGE).setup.weight = 1024;
            network.run(CHANGE + 30.0).assert_calm();
        }
    }
}

#[test]
fn a_flood_is_named_just_after_the_change() {
    let streams = [
        stream(SYN, HOST, 8e3, 0..24, ALWAYS),
        stream(SYN, HOST, 1e5, 0..24, CHANGE + 2.0..CHANGE + 8.0),
        stream(WEB, "10.2.0.0/16", 4e6, 0..24, ALWAYS),
    ];
    let mut network = Network::new(Setup { routers: 24, weight: 8192, ..Setup::default() }, streams);
    network.run(CHANGE).setup.weight = 1024;
    network.run(CHANGE + 30.0).assert_one(HOST, CHANGE + 2.0..CHANGE + 4.0, CHANGE + 9.0..CHANGE + 20.0);
}

#[test]
fn a_liar_that_samples_more_finely_hides_nothing() {
    let streams = [
        stream(SYN, HOST, 2e4, 0..24, ALWAYS),
        stream(SYN, HOST, 1.5e5, 1..24, CHANGE..CHANGE + 6.0),
        stream(WEB, "10.2.0.0/16", 4e6, 1..24, ALWAYS),
        Stream { weight: Some(64), ..stream(WEB, "10.2.0.0/16", 1e5, 0..1, CHANGE - 2.0..CHANGE + 30.0) },
    ];
    let mut network = Network::new(Setup { routers: 24, weight: 8192, ..Setup::default() }, streams);
    network.run(CHANGE + 30.0).assert_one(HOST, CHANGE..CHANGE + 4.0, CHANGE + 7.0..CHANGE + 25.0);
}
