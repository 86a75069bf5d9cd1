//! What harmless traffic looks like as it arrives at a host. The mixes follow from each protocol's
//! packet sizes; their shares and rates are assumptions, not measurements of a carrier.

use floodwatch_synth::scenario::Role;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::draw::Draw;
use crate::packet::{ACK, ESP, FIN, Fragment, GRE, ICMP, PSH, RST, SYN};
use crate::shape::{Blend, EPHEMERAL, Port, Shape, bare, tcp, udp};

const HTTPS: Port = Port::Is(443);
const DNS: Port = Port::Is(53);
const NTP: Port = Port::Is(123);
const FULL: [u16; 2] = [1500, 1500];

pub(crate) const ALL: [Role; 21] = [
    Role::Cache,
    Role::Resolver,
    Role::Vpn,
    Role::Tunnel,
    Role::NatPool,
    Role::Web,
    Role::Game,
    Role::Voice,
    Role::DnsServer,
    Role::NtpServer,
    Role::Conference,
    Role::Quic,
    Role::SpeedTest,
    Role::Bittorrent,
    Role::Telemetry,
    Role::Ingest,
    Role::Backup,
    Role::Iperf,
    Role::LiveStream,
    Role::Scanned,
    Role::Scanner,
];

/// One host, or one prefix, in its role.
#[derive(Clone, Debug)]
pub(crate) struct Habit {
    pub blend: Blend,
    /// A usual rate for it.
    pub pps: f64,
    /// The most that it reaches in a surge.
    pub most_pps: f64,
    /// How many bits of address it spreads over.
    pub host_bits: u8,
    /// How much its rate wanders.
    pub swing: f64,
}

/// What crosses a link when nothing stands out.
pub(crate) fn backbone() -> Blend {
    let fragment = Shape { fragment: Fragment::Later, ..udp(EPHEMERAL, EPHEMERAL, [60, 1500]) };
    let others = vec![
        (9.0, tcp(ACK, EPHEMERAL, HTTPS, [52, 52])),
        (4.0, tcp(ACK | PSH, EPHEMERAL, HTTPS, [80, 1500])),
        (2.0, udp(EPHEMERAL, HTTPS, [60, 110])),
        (3.0, udp(EPHEMERAL, EPHEMERAL, [60, 1400])),
        (0.9, tcp(SYN, EPHEMERAL, Port::Kept(1, 10_000), [40, 60])),
        (0.3, bare(ICMP, [56, 120])),
        (0.5, bare(ESP, [100, 1450])),
        (0.2, bare(GRE, [80, 1476])),
        (0.1, fragment),
        (0.1, udp(NTP, EPHEMERAL, [76, 76])),
    ];
    Blend::new(5e6, [downloads(), others].concat())
}

/// What people fetch. The weights add up to about 80.
fn downloads() -> Vec<(f64, Shape)> {
    vec![
        (33.0, tcp(ACK, HTTPS, Port::Any, FULL)),
        (18.0, udp(HTTPS, Port::Any, [1278, 1278])),
        (9.0, tcp(ACK | PSH, HTTPS, Port::Any, [80, 1500])),
        (9.0, tcp(ACK, HTTPS, Port::Any, [52, 52])),
        (3.0, udp(HTTPS, Port::Any, [55, 600])),
        (3.0, tcp(ACK, Port::Is(80), Port::Any, FULL)),
        (1.2, tcp(SYN | ACK, HTTPS, Port::Any, [60, 60])),
        (1.0, tcp(FIN | ACK, HTTPS, Port::Any, [52, 52])),
        (0.4, tcp(RST, HTTPS, Port::Any, [40, 40])),
        (0.9, udp(DNS, Port::Any, [70, 400])),
    ]
}

/// One large flow.
pub(crate) fn elephant(rng: &mut SmallRng) -> Blend {
    let (data, quic) = (tcp(ACK, HTTPS, EPHEMERAL, FULL), udp(HTTPS, EPHEMERAL, [1278, 1278]));
    let (upload, tunnel) = (tcp(ACK, EPHEMERAL, EPHEMERAL, FULL), udp(EPHEMERAL, EPHEMERAL, [1480, 1480]));
    Blend::new(1.0, vec![(1.0, rng.weighted(&[(5.0, data), (2.0, quic), (2.0, upload), (1.0, tunnel)]))])
}

/// What clients send to a TCP server. `acks` is the weight of bare acknowledgements, against about 12.
fn clients(port: Port, acks: f64) -> Vec<(f64, Shape)> {
    vec![
        (acks * 0.7, tcp(ACK, EPHEMERAL, port, [52, 52])),
        (acks * 0.2, tcp(ACK, EPHEMERAL, port, [40, 40])),
        (acks * 0.1, tcp(ACK, EPHEMERAL, port, [64, 80])),
        (7.0, tcp(ACK | PSH, EPHEMERAL, port, [90, 900])),
        (2.0, tcp(SYN, EPHEMERAL, port, [52, 64])),
        (2.0, tcp(FIN | ACK, EPHEMERAL, port, [52, 52])),
        (0.6, tcp(RST, EPHEMERAL, port, [40, 40])),
    ]
}

/// Other traffic inside a tunnel: full packets, acknowledgements, and the rest.
fn tunnelled(outer: Shape, rng: &mut SmallRng) -> Vec<(f64, Shape)> {
    let (full, small) = (rng.random_range(1380..=1500), rng.random_range(96..=140));
    let of = |bytes| Shape { bytes, ..outer };
    vec![(rng.between(1.0, 12.0), of([full; 2])), (3.0, of([small; 2])), (2.0, of([small, full]))]
}

pub(crate) fn habit(role: Role, rng: &mut SmallRng) -> Habit {
    let own = Port::Is(rng.random_range(1024..=65535));
    // Sources, the least and the most packets a second, and the shapes.
    let (sources, [least, most], shapes) = match role {
        Role::Resolver => {
            let answers = |weight, bytes| (weight, udp(DNS, Port::Any, bytes));
            let first = Shape { fragment: Fragment::First, ..udp(DNS, Port::Any, FULL) };
            let shapes = vec![
                answers(55.0, [70, 250]),
                answers(25.0, [250, 700]),
                answers(rng.between(3.0, 15.0), [700, 1260]),
                (0.2, first),
                (0.2, Shape { fragment: Fragment::Later, bytes: [60, 600], ..first }),
                (rng.between(1.0, 150.0), udp(Port::Any, DNS, [56, 110])),
                (2.0, tcp(ACK | PSH, DNS, Port::Any, [52, 1500])),
            ];
            (30_000.0, [3e3, 1.5e5], shapes)
        }
        Role::DnsServer => {
            let shapes =
                vec![(97.0, udp(Port::Any, DNS, [58, 115])), (3.0, tcp(ACK, Port::Any, DNS, [52, 130]))];
            (100_000.0, [3e3, 2.5e5], shapes)
        }
        Role::NtpServer => {
            (2e6, [3e3, 2e5], vec![(7.0, udp(Port::Any, NTP, [76, 76])), (3.0, udp(NTP, NTP, [76, 76]))])
        }
        Role::NatPool => {
            let peers = (6.0, udp(EPHEMERAL, Port::Any, [60, 1300]));
            (20_000.0, [3e4, 1.5e6], [downloads(), vec![peers]].concat())
        }
        Role::Vpn => {
            let port = rng.one_of(&[Port::Is(51820), Port::Is(1194), Port::Is(4500), HTTPS, own]);
            let from = if matches!(port, Port::Is(4500 | 51820)) && rng.random() { port } else { EPHEMERAL };
            (rng.between(30.0, 5000.0), [5e3, 2.5e5], tunnelled(udp(from, port, FULL), rng))
        }
        Role::Tunnel => {
            let (vxlan, wireguard) = (udp(Port::Any, Port::Is(4789), FULL), udp(own, Port::Is(51820), FULL));
            let outer = rng.one_of(&[bare(GRE, FULL), bare(ESP, FULL), vxlan, wireguard]);
            let mut shapes = tunnelled(outer, rng);
            // A tunnel with the wrong MTU splits each full packet in two.
            if rng.random_bool(0.2) {
                shapes[0].1 = Shape { fragment: Fragment::First, ..outer };
                shapes.push((shapes[0].0, Shape { fragment: Fragment::Later, bytes: [44, 44], ..outer }));
            }
            (rng.between(1.0, 5.0), [1e4, 2.5e5], shapes)
        }
        Role::Game => {
            let port = rng.one_of(&[Port::Is(27015), Port::Kept(7777, 7790), own]);
            let (small, console) = (rng.random_range(50..100), rng.one_of(&[3074, 27005]));
            let moves = |from| udp(from, port, [small, small + 120]);
            let shapes = vec![
                (7.0, moves(EPHEMERAL)),
                (rng.between(0.5, 6.0), moves(Port::Is(console))),
                (0.5, udp(EPHEMERAL, port, [200, 1200])),
            ];
            (rng.between(300.0, 5000.0), [5e3, 2e5], shapes)
        }
        Role::Voice => {
            // G.711, G.729 and Opus at 20 ms, then RTCP and SIP.
            let rtp = |bytes| udp(EPHEMERAL, Port::Kept(10_000, 20_000), bytes);
            let shapes = vec![
                (rng.between(3.0, 30.0), rtp([200, 200])),
                (2.0, rtp([60, 60])),
                (3.0, rtp([80, 180])),
                (0.2, rtp([90, 130])),
                (0.2, udp(Port::Is(5060), Port::Is(5060), [400, 1200])),
            ];
            (rng.between(20.0, 2000.0), [3e3, 1e5], shapes)
        }
        Role::Conference => {
            let port = rng.one_of(&[Port::Is(3478), Port::Is(8801), Port::Is(10_000)]);
            let media = |bytes| udp(EPHEMERAL, port, bytes);
            let shapes = vec![(6.0, media([950, 1250])), (3.0, media([90, 300])), (1.0, media([300, 950]))];
            (rng.between(200.0, 3000.0), [1e4, 2.5e5], shapes)
        }
        Role::Cache => {
            let fill = (rng.between(1.0, 60.0), tcp(ACK, HTTPS, Port::Any, FULL));
            (20_000.0, [2e4, 8e5], [clients(HTTPS, rng.between(100.0, 600.0)), vec![fill]].concat())
        }
        Role::Web => (100_000.0, [1e4, 6e5], clients(rng.one_of(&[HTTPS, own]), rng.between(8.0, 40.0))),
        Role::Quic => {
            let to = |bytes| udp(EPHEMERAL, HTTPS, bytes);
            (
                30_000.0,
                [1e4, 2.5e5],
                vec![(16.0, to([59, 75])), (3.0, to([75, 700])), (1.0, to([1228, 1280]))],
            )
        }
        Role::SpeedTest => {
            let uploads = (400.0, tcp(ACK, EPHEMERAL, Port::Is(8080), FULL));
            (rng.between(5.0, 200.0), [3e4, 8e5], [clients(Port::Is(8080), 500.0), vec![uploads]].concat())
        }
        Role::Iperf => {
            let (port, bytes) = (Port::Is(5201), [rng.one_of(&[1498, 1476, 540]); 2]);
            (1.0, [1e4, 2e5], vec![(1.0, rng.one_of(&[udp(own, port, bytes), tcp(ACK, own, port, FULL)]))])
        }
        Role::Backup => {
            let port = rng.one_of(&[Port::Is(22), Port::Is(873), HTTPS]);
            let data = |flags| tcp(flags, EPHEMERAL, port, FULL);
            (rng.between(1.0, 40.0), [3e4, 8e5], vec![(15.0, data(ACK)), (1.0, data(ACK | PSH))])
        }
        Role::Bittorrent => {
            let shapes = vec![
                (8.0, udp(EPHEMERAL, own, [1466, 1466])),
                (3.0, udp(Port::Is(6881), own, [1466, 1466])),
                (3.0, udp(EPHEMERAL, own, [48, 48])),
                (1.0, udp(EPHEMERAL, own, [90, 500])),
                (4.0, tcp(ACK, EPHEMERAL, own, FULL)),
            ];
            (rng.between(50.0, 1000.0), [5e3, 1e5], shapes)
        }
        Role::Telemetry => {
            let (port, bytes) = rng.one_of(&[(514, [120, 600]), (2055, [1300, 1492]), (6343, [900, 1400])]);
            let from = rng.one_of(&[EPHEMERAL, Port::Is(port)]);
            (rng.between(50.0, 5000.0), [3e3, 1e5], vec![(1.0, udp(from, Port::Is(port), bytes))])
        }
        // Video on its way to a broadcaster: seven MPEG-TS cells a packet.
        Role::Ingest => {
            let shapes = vec![(50.0, udp(EPHEMERAL, own, [1360; 2])), (1.0, udp(EPHEMERAL, own, [44, 72]))];
            (rng.between(1.0, 8.0), [3e3, 6e4], shapes)
        }
        Role::LiveStream => {
            let (segments, quic) = (tcp(ACK, HTTPS, Port::Any, FULL), udp(HTTPS, Port::Any, [1278, 1278]));
            let rest = tcp(ACK | PSH, HTTPS, Port::Any, [80, 1500]);
            let shapes = vec![(10.0, segments), (rng.between(0.5, 30.0), quic), (1.0, rest)];
            (rng.between(10.0, 400.0), [1e5, 3e6], shapes)
        }
        // A survey of the Internet passes over a whole prefix.
        Role::Scanned => {
            let probe = rng.one_of(&[
                tcp(SYN, own, Port::Any, [40, 40]),
                udp(own, DNS, [60, 60]),
                bare(ICMP, [28, 28]),
            ]);
            (rng.between(1.0, 6.0), [2e3, 6e4], vec![(1.0, probe)])
        }
        // The answers to one that a customer runs.
        Role::Scanner => {
            let answer = |flags, bytes| tcp(flags, HTTPS, own, bytes);
            let shapes = vec![
                (3.0, answer(SYN | ACK, [44, 44])),
                (4.0, answer(RST | ACK, [40, 40])),
                (2.0, bare(ICMP, [56, 96])),
            ];
            (1e7, [1e3, 1e4], shapes)
        }
    };
    let host_bits = match role {
        Role::NatPool => rng.one_of(&[0, 3, 6]),
        Role::LiveStream | Role::Scanned => rng.one_of(&[12, 16]),
        Role::Game | Role::Cache => rng.one_of(&[0, 0, 0, 3]),
        _ => 0,
    };
    let swing = match role {
        Role::SpeedTest | Role::Backup | Role::Bittorrent => 0.3,
        Role::Iperf | Role::Ingest | Role::Voice | Role::Scanned => 0.02,
        _ => 0.08,
    };
    Habit {
        blend: Blend::new(sources, shapes),
        pps: rng.between(least, most),
        most_pps: most,
        host_bits,
        swing,
    }
}
