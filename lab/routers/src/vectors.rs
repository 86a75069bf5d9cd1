//! What each kind of flood looks like. No two floods are quite alike: each draws its ports and sizes.
//!
//! The reflectors' sizes are those of their usual answers, after Rossow, "Amplification Hell" (NDSS 2014).

use floodwatch_model::attack::{REFLECTORS, Vector};
use floodwatch_synth::scenario::Attack;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::draw::Draw;
use crate::packet::{ACK, ESP, FIN, Fragment, GRE, ICMP, PSH, RST, SYN, UDP, URG};
use crate::roles;
use crate::shape::{Blend, EPHEMERAL, Port, Shape, bare, tcp, udp};
use crate::traffic::Changes;

const SPOOFED: f64 = 4e9;

/// How often each is seen. Reflectors together make about 40%.
pub(crate) const COMMON: [(f64, Vector); 25] = [
    (16.0, Vector::Syn),
    (3.0, Vector::SynAck),
    (8.0, Vector::Ack),
    (3.0, Vector::Rst),
    (1.0, Vector::Tcp),
    (17.0, Vector::Udp),
    (3.0, Vector::Icmp),
    (3.0, Vector::Gre),
    (1.0, Vector::Other),
    (2.0, Vector::Fragment),
    (4.0, Vector::Reflection),
    (15.0, Vector::Dns),
    (7.0, Vector::Ntp),
    (3.0, Vector::Cldap),
    (3.0, Vector::Ssdp),
    (2.0, Vector::Memcached),
    (1.0, Vector::Chargen),
    (1.0, Vector::Snmp),
    (1.0, Vector::WsDiscovery),
    (1.0, Vector::Coap),
    (1.0, Vector::Ard),
    (0.5, Vector::Mssql),
    (0.5, Vector::Portmap),
    (0.5, Vector::Netbios),
    (0.5, Vector::Mdns),
];

/// The flood of one vector, with what its table says in place of the draws.
pub(crate) fn flood_of(vector: Vector, table: &Attack, rng: &mut SmallRng) -> Blend {
    let source_port = table.source_port.filter(|_| vector == Vector::Reflection);
    let changes =
        Changes { bytes: table.packet_bytes, port: table.port, source_port, sources: table.sources };
    flood(vector, rng).with(changes)
}

pub(crate) fn flood(vector: Vector, rng: &mut SmallRng) -> Blend {
    let fixed = rng.random_range(1024..=65535);
    let port = rng.one_of(&[Port::Is(80), Port::Is(443), Port::Is(fixed), Port::Any, Port::Any]);
    let bots = rng.between(200.0, 50_000.0);
    let senders = rng.one_of(&[SPOOFED, bots]);
    let from = rng.one_of(&[Port::Any, Port::Any, EPHEMERAL]);
    let mut one_size = |choices: &[u16]| [rng.one_of(choices); 2];
    let only = |sources, shape| Blend::new(sources, vec![(1.0, shape)]);
    match vector {
        Vector::Syn => only(senders, tcp(SYN, from, port, one_size(&[40, 44, 52, 60, 60, 936]))),
        Vector::SynAck => {
            let answer = |from| tcp(SYN | ACK, Port::Is(from), port, [44, 44]);
            let refusal = tcp(RST | ACK, Port::Is(80), port, [40, 40]);
            Blend::new(bots * 4.0, vec![(5.0, answer(443)), (4.0, answer(80)), (1.0, refusal)])
        }
        Vector::Ack => match one_size(&[40, 40, 52, 552, 1440]) {
            bytes @ [..=52, _] => only(senders, tcp(ACK, from, port, bytes)),
            bytes => only(senders, tcp(rng.one_of(&[ACK, ACK | PSH]), from, port, bytes)),
        },
        Vector::Rst => only(senders, tcp(rng.one_of(&[RST, RST | ACK]), from, port, [40, 40])),
        Vector::Tcp => only(senders, tcp(rng.one_of(&[FIN, FIN | PSH | URG, 0]), from, port, [40, 40])),
        Vector::Udp => {
            let one = one_size(&[29, 46, 128, 540, 1052, 1428, 1500]);
            only(senders, udp(from, port, rng.one_of(&[one, one, one, [60, 1400], [900, 1400]])))
        }
        Vector::Icmp => only(senders, bare(ICMP, one_size(&[28, 84, 1052, 1500]))),
        Vector::Gre => only(bots, bare(GRE, one_size(&[564, 578, 1450]))),
        Vector::Other => only(senders, bare(ESP, one_size(&[60, 540, 1400]))),
        Vector::Fragment => only(senders, Shape { fragment: Fragment::Later, ..bare(UDP, [1500, 1500]) }),
        Vector::Volume => roles::backbone(),
        reflector => reflection(reflector, port, rng),
    }
}

fn reflection(vector: Vector, port: Port, rng: &mut SmallRng) -> Blend {
    let known = REFLECTORS.iter().find(|(_, known)| *known == vector).map(|&(port, _)| port);
    let from =
        Port::Is(known.unwrap_or_else(|| rng.one_of(&[427, 1194, 3478, 5060, 10074, 27015, 32414, 37810])));
    let whole = |bytes| vec![(1.0, udp(from, port, bytes))];
    // An answer of several fragments, of which only the first has ports.
    let fragmented = |middles: f64, tail| {
        let part = |fragment, bytes| Shape { fragment, ..udp(from, port, bytes) };
        let (first, full) = (part(Fragment::First, [1500; 2]), part(Fragment::Later, [1500; 2]));
        vec![(1.0, first), (middles, full), (1.0, part(Fragment::Later, tail))]
    };
    let shapes = match vector {
        Vector::Dns if rng.random_bool(0.3) => whole([1100, 1480]),
        Vector::Dns => [fragmented(rng.random_range(0.3..1.2), [200, 1200]), whole([500, 1450])].concat(),
        Vector::Cldap => fragmented(0.2, [1100, 1500]),
        Vector::Chargen | Vector::Snmp => [fragmented(0.5, [100, 1400]), whole([200, 1400])].concat(),
        Vector::Ntp => vec![(19.0, udp(from, port, [468; 2])), (1.0, udp(from, port, [108, 468]))],
        Vector::Memcached => whole([1428; 2]),
        Vector::Ssdp => whole([270, 420]),
        Vector::Ard => whole([1034; 2]),
        Vector::Rdp => whole([1260; 2]),
        Vector::Rip => whole([532; 2]),
        Vector::Netbios | Vector::Ubiquiti | Vector::Qotd => whole([150, 330]),
        Vector::Mssql | Vector::Coap | Vector::Mdns | Vector::Tftp => whole([200, 700]),
        _ => {
            let least = rng.random_range(200..1100);
            whole([least, least + rng.random_range(0..400)])
        }
    };
    let most = if vector == Vector::Memcached { 1000.0 } else { 30_000.0 };
    Blend::new(rng.between(100.0, most), shapes)
}
