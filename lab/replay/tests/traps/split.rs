//! A cell that is split between collectors, with more liars than their tables have rows.

use floodwatch_model::sample::Sample;

use crate::network::{Network, Setup, WARM, stream};
use crate::packets::{FLOODS, NTP, Packet, SYN};

const HOST: &str = "10.1.2.3";

fn split(senders: usize) -> Setup {
    Setup { routers: 400, liars: 100, senders, ..Setup::default() }
}

#[test]
fn its_collectors_name_a_flood_together_while_the_liars_hide_it() {
    for (senders, victim) in [(2, HOST), (3, HOST), (3, "10.1.2.0/24"), (4, HOST)] {
        let mut network = Network::new(split(senders), [stream(SYN, victim, 2e7, 100..400, WARM..32.0)]);
        let flood = network.run(36.0).assert_one(victim, WARM..30.15, 34.0..35.0);
        assert!((1.5e7..2.5e7).contains(&(flood.rate.pps as f64)), "{flood:?}");
    }
}

#[test]
fn liars_forge_nothing_however_they_are_placed() {
    // Routers go to the three collectors in turn.
    let at = |collector: usize, count| (collector..400).step_by(3).take(count);
    for placed in [[100, 0, 0], [50, 50, 0], [51, 49, 0], [34, 33, 33]] {
        let liars = (0..3).flat_map(|collector| at(collector, placed[collector]));
        let mut network = Network::new(split(3), []);
        network.run(WARM).streams.extend(liars.map(|it| stream(NTP, HOST, 1e5, it..it + 1, WARM..31.0)));
        network.run(31.5).assert_calm();
        assert!(!network.unconfirmed.is_empty());
    }
}

#[test]
fn a_liar_cannot_turn_its_collector_to_another_length_or_port() {
    let pairs: [[Packet; 2]; 2] = [
        [FLOODS[11].0, |rng| Sample { length: 1450, ..FLOODS[11].0(rng) }],
        [FLOODS[8].0, |rng| Sample { source_port: 4500, ..FLOODS[8].0(rng) }],
    ];
    for [flood, lie] in pairs {
        let streams = [stream(flood, HOST, 2e5, 2..4, WARM..36.0), stream(lie, HOST, 3e5, 0..1, 27.0..36.0)];
        let mut network = Network::new(Setup { senders: 2, ..Setup::default() }, streams);
        network.run(42.0).assert_one(HOST, WARM..31.5, 38.0..40.0);
    }
}
