//! Floods through exports that give no TCP flags.

use floodwatch_model::attack::Vector;
use floodwatch_model::sample::Sample;

use crate::network::{Network, WARM, layouts, stream};
use crate::packets::{ACK, Packet};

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
