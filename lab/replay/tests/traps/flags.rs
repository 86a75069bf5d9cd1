//! Floods through exports that give no TCP flags.

use floodwatch_model::attack::Vector;
use floodwatch_model::sample::Sample;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::network::{Network, Setup, WARM, layouts, stream};
use crate::packets::{ACK, Packet, tcp};

const HOST: &str = "10.1.2.3";
const FLAGLESS: Packet = |rng| Sample { flags: Sample::ACK | Sample::GUESSED, ..ACK(rng) };

#[test]
fn tcp_with_unknown_flags_is_not_called_an_ack_flood_but_one_router_cannot_rename_it() {
    for (setup, (flagless, vector)) in
        layouts().into_iter().flat_map(|it| [(it.clone(), (8, Vector::Tcp)), (it, (1, Vector::Ack))])
    {
        let streams = [(FLAGLESS, 0..flagless), (ACK, flagless..8)]
            .map(|(packet, routers)| stream(packet, HOST, 6e5 * routers.len() as f64, routers, WARM..90.0));
        let mut network = Network::new(setup, streams);
        assert_eq!(network.run(96.0).assert_one(HOST, WARM..30.1, 92.0..93.0).vectors, [vector]);
    }
}

#[test]
fn an_ack_does_not_excuse_flags_that_no_connection_sends() {
    fn of_any_length(rng: &mut SmallRng, flags: u8) -> Sample {
        Sample { length: rng.random_range(64..1100), ..tcp(rng, flags | Sample::ACK, 0) }
    }
    let floods: [(Packet, Vector); 4] = [
        (|rng| of_any_length(rng, Sample::SYN | Sample::FIN | Sample::RST | Sample::PSH), Vector::Tcp),
        (|rng| of_any_length(rng, Sample::SYN | Sample::FIN), Vector::Tcp),
        (|rng| of_any_length(rng, Sample::SYN | Sample::PSH), Vector::SynAck),
        (|rng| of_any_length(rng, Sample::RST | Sample::PSH), Vector::Rst),
    ];
    for (packet, vector) in floods {
        let mut network = Network::new(Setup::default(), [stream(packet, HOST, 1e5, 0..8, WARM..35.0)]);
        assert_eq!(network.run(40.0).assert_one(HOST, WARM..31.0, 36.5..38.0).vectors, [vector]);
    }
}
