//! Floods that have something of a service about them, each beside the service that it resembles.

use floodwatch_model::attack::{Flood, Vector};
use floodwatch_model::sample::Sample;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::network::{Network, Setup, WARM, layouts, stream};
use crate::packets::{DNS, DOWNLOADS, ICMP, NTP, Packet, SYN, portless, tcp, udp};

const HOST: &str = "10.1.2.3";

/// Plays a mix for 8 s. Each part has its packets a second.
fn play(setup: Setup, to: &str, mix: &[(Packet, f64)]) -> Network {
    let streams = mix.iter().map(|&(packet, pps)| stream(packet, to, pps, 0..8, WARM..38.0));
    let mut network = Network::new(setup, streams);
    network.run(55.0);
    network
}

/// The mix is one attack, however the routers are spread over collectors. Returns it for a single collector.
#[track_caller]
fn assert_named(to: &str, mix: &[(Packet, f64)]) -> Flood {
    let [whole, ..] =
        layouts().map(|setup| play(setup, to, mix).assert_one(to, WARM..34.0, 39.5..50.0).clone());
    whole
}

#[track_caller]
fn assert_left_alone(mix: &[(Packet, f64)]) {
    for setup in layouts() {
        let network = play(setup, HOST, mix);
        network.assert_calm();
        assert_eq!(network.unconfirmed, [], "{:?}", network.setup);
    }
}

/// From one of so many senders, each of which keeps its port.
fn from_few(senders: u16, sample: Sample, rng: &mut SmallRng) -> Sample {
    let sender = rng.random_range(0..senders);
    Sample { source: Sample::ipv4(sender.into()), source_port: 30_000 + 7 * sender, ..sample }
}

fn to_any_port(sample: Sample, rng: &mut SmallRng) -> Sample {
    Sample { destination_port: rng.random_range(1024..=u16::MAX), ..sample }
}

const SHORT_ANSWER: Packet = |rng| Sample { source_port: 53, ..udp(rng, 50_000, 90..=400) };

#[test]
fn short_answers_do_not_hide_amplification() {
    let truncated: Packet = |rng| Sample { source_port: 53, ..from_few(8, udp(rng, 80, 64..=78), rng) };
    let between_equal_ports: Packet = |rng| Sample { source_port: 4500, ..udp(rng, 4500, 100..=900) };
    for (flood, pps, cover, vector) in [
        (DNS, 2e4, truncated, Vector::Dns),
        (DNS, 1e5, SHORT_ANSWER, Vector::Dns),
        (NTP, 3e4, SHORT_ANSWER, Vector::Ntp),
        (NTP, 1e5, between_equal_ports, Vector::Ntp),
    ] {
        assert!(assert_named(HOST, &[(flood, pps), (cover, 2e5)]).vectors.contains(&vector));
    }
}

#[test]
fn a_new_resolver_may_get_one_large_answer_in_twenty() {
    assert_left_alone(&[(DNS, 1e4), (SHORT_ANSWER, 2e5)]);
}

#[test]
fn other_fragments_do_not_hide_an_amplifiers() {
    let in_two: Packet = |rng| {
        let head = Sample { flags: Sample::FRAGMENT, ..udp(rng, 80, 1518..=1518) };
        [Sample { source_port: 389, ..head }, head, head][rng.random_range(0..3)]
    };
    let tail: Packet = |rng| portless(Sample { flags: Sample::FRAGMENT, ..udp(rng, 0, 900..=1400) });
    let whole: Packet = |rng| udp(rng, 80, 300..=1400);
    assert!(assert_named(HOST, &[(in_two, 6e4), (tail, 6e4), (whole, 4e4)]).vectors.contains(&Vector::Cldap));
}

#[test]
fn a_few_servers_are_a_flood_far_above_the_ceiling() {
    let floods: [(Packet, &str, f64); 6] = [
        (|rng| from_few(10, udp(rng, 20_480, 1340..=1340), rng), HOST, 1e6),
        (|rng| from_few(2, udp(rng, 80, 64..=64), rng), HOST, 3e6),
        (|rng| from_few(12, udp(rng, 80, 100..=1400), rng), HOST, 2e6),
        (|rng| portless(from_few(3, ICMP(rng), rng)), HOST, 2e6),
        (
            |rng| Sample { source: rng.random_range(1..=5), ..tcp(rng, Sample::ACK | Sample::PSH, 1400) },
            HOST,
            2e6,
        ),
        (|rng| from_few(10, SYN(rng), rng), "10.1.2.0/24", 4e6),
    ];
    for (packet, victim, pps) in floods {
        assert_named(victim, &[(packet, pps)]);
    }
}

#[test]
fn transfers_tunnels_and_a_test_of_one_port_may_be_far_above_the_ceiling() {
    let services: [(Packet, f64); 4] = [
        (|rng| from_few(10, tcp(rng, Sample::ACK, 1518), rng), 3e6),
        (|rng| Sample { source_port: 443, ..from_few(10, udp(rng, 50_000, 1296..=1296), rng) }, 3e6),
        (|rng| from_few(4, udp(rng, 51_820, 100..=1450), rng), 4e6),
        (|rng| from_few(1, udp(rng, 5201, 1490..=1490), rng), 8e5),
    ];
    for service in services {
        assert_left_alone(&[service]);
    }
}

#[test]
fn reflectors_on_several_unlisted_ports_do_not_hide_each_other() {
    const PORTS: [u16; 5] = [427, 3478, 32_414, 37_810, 47_808];
    let two: Packet =
        |rng| Sample { source_port: PORTS[rng.random_range(0..4) / 3], ..udp(rng, 30_120, 100..=800) };
    let five: Packet =
        |rng| Sample { source_port: PORTS[rng.random_range(0..5)], ..udp(rng, 30_120, 100..=800) };
    for (packet, ports) in [(two, &PORTS[..2]), (five, &PORTS)] {
        assert_named(HOST, &[(packet, 3e5)]);
        let mut network = Network::new(Setup::default(), [stream(packet, HOST, 3e5, 0..8, WARM..40.0)]);
        let flood = network.run(35.0).region.latest.clone().unwrap();
        assert_eq!((&flood.vectors[..], &flood.source_ports[..]), (&[Vector::Reflection][..], ports));
    }
}

#[test]
fn peers_on_a_few_ports_and_consoles_among_players_are_no_reflectors() {
    let services: [Packet; 4] = [
        |rng| Sample { source_port: 8000 + rng.random_range(0..3) / 2, ..udp(rng, 8000, 500..=1260) },
        |rng| Sample {
            source_port: [8000, 8000, 9000][rng.random_range(0..3)],
            ..udp(rng, 8000, 500..=1260)
        },
        |rng| Sample { source_port: rng.random_range(8001..8005), ..udp(rng, 8000, 500..=1260) },
        |rng| {
            let player = udp(rng, 7777, 80..=200);
            let ports = [3074, 27_005, player.source_port];
            Sample { source_port: ports[rng.random_range(0..3)], ..player }
        },
    ];
    for packet in services {
        assert_left_alone(&[(packet, 3e5)]);
    }
}

#[test]
fn udp_of_any_lengths_to_scattered_ports_is_a_flood() {
    let floods: [Packet; 3] = [
        |rng| to_any_port(udp(rng, 0, 540..=750), rng),
        |rng| to_any_port(udp(rng, 0, 64..=600), rng),
        |rng| to_any_port(from_few(300, udp(rng, 0, 900..=1400), rng), rng),
    ];
    for packet in floods {
        assert_eq!(assert_named(HOST, &[(packet, 3.5e5)]).vectors, [Vector::Udp]);
    }
    // A block's samples are thinned.
    let (setup, block) = (Setup { weight: 256, ..Setup::default() }, "10.1.2.0/24");
    play(setup, block, &[(floods[0], 3.5e5)]).assert_one(block, WARM..34.0, 39.5..50.0);
}

#[test]
fn calls_and_subscribers_may_use_many_ports() {
    /// Each keeps to its router.
    fn calls<const ROUTER: u16>(rng: &mut SmallRng) -> Sample {
        let caller = 2000 * ROUTER + rng.random_range(0..2000);
        Sample {
            source: caller.into(),
            source_port: 50_000 - caller,
            ..udp(rng, 10_000 + caller, 900..=1250)
        }
    }
    for setup in layouts() {
        let callers: [Packet; 3] = [calls::<0>, calls::<1>, calls::<2>];
        let streams = (0..3).map(|router| stream(callers[router], HOST, 1e5, router..router + 1, WARM..60.0));
        Network::new(setup, streams).run(65.0).assert_calm();
    }
    let one_port_a_core: Packet =
        |rng| Sample { destination_port: rng.random_range(10_000..10_064), ..udp(rng, 0, 900..=1250) };
    let peers: Packet = |rng| to_any_port(udp(rng, 0, 64..=1400), rng);
    assert_left_alone(&[(one_port_a_core, 3e5)]);
    assert_left_alone(&[(peers, 1e5), (DOWNLOADS, 3e5)]);
}
