//! What each shape must show before it is an attack.
//!
//! A rise is not enough, since new services rise too. A service sends a mix of packets, so each shape names
//! the other traffic that would explain it, and how many samples must be left unexplained. The more a shape
//! looks like some service, the more samples it needs: that is the price of telling them apart.

use floodwatch_model::attack::Vector;
use floodwatch_model::groups::Limits;
use floodwatch_model::shape::Class::{self, *};
use floodwatch_model::shape::{FULL_SEGMENT, Shape, Size};
use ipnet::IpNet;

use crate::poisson::sure_share;

/// A hostile shape is an attack from here.
pub const FLOOR: Size = Size { pps: 20e3, bps: 30e6 };
/// The shape of a service is one from here.
pub const CEILING: Size = Size { pps: 400e3, bps: 4e9 };

const UNLIMITED: Size = Size { pps: f32::INFINITY, bps: f32::INFINITY };

/// How many samples of a shape one sample of harmless traffic explains, at the least. So a shape that is a few
/// per cent of a new service is no attack, while a fifth of a mixed flood is.
pub const STRANGER: f32 = 0.125;

/// The log-likelihood ratio that a rise must reach. Calm traffic does that once in e^NATS windows, at the most.
const NATS: f32 = 18.0;
/// For a shape that calm traffic seldom has, so that far fewer windows get the chance. Handshakes are
/// not among those, since every server has them all day.
const RARE_NATS: f32 = 11.0;
/// In deviations of sampling.
const DOUBT: f32 = 2.0;
/// The rate is all that marks a flood in the shape of a service.
const SERVICE_DOUBT: f32 = 3.5;
/// So many samples with nothing else among them are reason to wait for more before anyone says calm.
const SUSPECT: f32 = 16.0;
/// How many times its normal a host's own service may add to the ceiling.
const SURGE: f32 = 20.0;
/// The slowest call: a packet every 20 ms.
const CALL_PPS: f32 = 50.0;
/// So many calls are ruled out at any rate. It takes 134 samples, so a flood that has begun has some to spare.
const FEWEST_CALLS: f32 = 500.0;
/// A tunnel with five full packets in six has so many unexplained ones once in e^NATS tries.
const BEYOND_A_TUNNEL: f32 = 192.0;
/// And so has an upload that pushes once in 64 KB.
pub(crate) const BEYOND_AN_UPLOAD: f32 = 1536.0;

#[derive(Clone, Copy, Debug)]
pub struct Demand {
    /// No service looks like this. It needs no normal, and above the ceiling only one source.
    pub is_certain: bool,
    /// How far beyond chance its rise must be.
    pub nats: f32,
    /// How many samples other traffic must leave unexplained.
    pub samples: f32,
    /// How many if it is under the ceiling, where small services are and where there is time to wait.
    pub samples_if_small: f32,
    /// The share of the ceiling up to which that holds.
    pub small: f32,
    /// Whether it could be the traffic of open connections, whose ports come back again and again.
    pub is_connected: bool,
    pub sources: f32,
    /// By how many deviations of sampling its rate must pass the limit.
    doubt: f32,
    /// How many samples of the shape are explained by one of these classes that is not of the shape.
    pub kin: &'static [(Class, f32)],
    /// And by any other harmless one.
    stranger: f32,
    /// And by each sample of a call that has been seen twice.
    pub repeat: f32,
}

impl Demand {
    pub fn of(shape: Shape) -> Self {
        let likely = |samples, sources, kin| Self {
            is_certain: false,
            nats: NATS,
            samples,
            samples_if_small: samples,
            small: 1.0,
            is_connected: false,
            stranger: STRANGER,
            repeat: 0.0,
            sources,
            doubt: DOUBT,
            kin,
        };
        let certain = |samples, sources, kin| Self { is_certain: true, ..likely(samples, sources, kin) };
        // The floor of amplifiers' answers marks what is too small to matter, and keeps no service out.
        let amplified =
            |kin| Self { nats: RARE_NATS, stranger: STRANGER / 4.0, doubt: 0.0, ..certain(4.0, 4.0, kin) };
        // It takes some 200 samples to see that a few thousand connections repeat.
        let connected =
            |samples, kin| Self { samples_if_small: 192.0, is_connected: true, ..likely(samples, 16.0, kin) };
        match shape {
            // A connection has one handshake, and at least one request or answer.
            Shape::Only(Syn | SynAck | Rst | OddFlags) => {
                certain(10.0, 8.0, &[(Request, 1.0), (Download, 0.5), (Ack, 0.25)])
            }
            // A few per cent of a resolver's answers are large. A tunnel's fragments come in pairs.
            Shape::Amplified => amplified(&[(Service, 3.0), (Head, 3.0)]),
            Shape::Only(Amplified) => amplified(&[(Service, 3.0), (Head, STRANGER / 4.0)]),
            Shape::Fragments => likely(12.0, 12.0, &[(Udp, 3.0), (Service, 3.0), (Amplified, 3.0)]),
            // A video cache hears one request in fifty packets.
            Shape::Only(Ack) => Self {
                samples_if_small: 512.0,
                ..connected(512.0, &[(Request, 200.0), (Bulk, 4.0), (Download, 4.0)])
            },
            // An uploader pushes once in 64 KB, or more often.
            Shape::Only(Bulk) => {
                Self { sources: 28.0, ..connected(128.0, &[(Request, 64.0), (Ack, 1.0), (Download, 4.0)]) }
            }
            // Data of any length with nothing to acknowledge. Log shippers look so too, so it needs the ceiling.
            Shape::Only(Request) => connected(128.0, &[(Ack, 16.0), (Bulk, 16.0), (Download, 4.0)]),
            // Clients' stacks differ in their options, so their acknowledgements differ in length.
            Shape::OneSize(Ack, _) => {
                connected(64.0, &[(Ack, 8.0), (Request, 16.0), (Bulk, 4.0), (Download, 4.0)])
            }
            // One program's requests can all be alike, but they seldom fill a segment.
            Shape::OneSize(Request, ..FULL_SEGMENT) => {
                connected(32.0, &[(Request, 4.0), (Bulk, 8.0), (Ack, 0.25)])
            }
            Shape::OneSize(Request, _) => likely(10.0, 8.0, &[(Request, 4.0), (Bulk, 8.0), (Ack, 0.25)]),
            // Most of what a VPN carries can be of full size.
            Shape::OneSize(..) => likely(40.0, 16.0, &[(Udp, 8.0), (Service, 8.0), (Other, 8.0)]),
            Shape::Spray(_) => Self { nats: RARE_NATS, ..likely(6.0, 6.0, &[(Udp, 3.0)]) },
            // A media server gives each call a port, which it keeps. Subscribers' calls come with their downloads.
            Shape::Scatter => Self {
                repeat: 32.0,
                ..likely(96.0, 16.0, &[(Udp, 0.25), (Download, 1.0), (Quic, 1.0), (Request, 1.0)])
            },
            // Half of a game's players can be consoles, which all use one port.
            Shape::OnePort(_) => likely(20.0, 16.0, &[(Udp, 4.0), (Download, 1.0), (Quic, 1.0)]),
            // It is sought only on a host that fills most of a cell's links, which nothing explains.
            Shape::Only(Download) => Self { stranger: 0.0, ..likely(32.0, 16.0, &[]) },
            Shape::Only(Quic) => likely(32.0, 16.0, &[(Download, 16.0)]),
            Shape::Surge | Shape::Only(Other) => {
                likely(32.0, 16.0, &[(Download, 1.0), (Quic, 1.0), (Request, 1.0)])
            }
            Shape::Only(_) => likely(8.0, 8.0, &[]),
            Shape::Volume => Self { stranger: 0.0, ..likely(16.0, 0.0, &[]) },
        }
    }

    /// What makes a rise suspect, if it takes long to be sure of its shape. A rate counts for a third in its first
    /// tenth of a second, so a third of the ceiling will do. What could be calls is soon named as a surge if it is large.
    pub fn for_suspicion(self) -> Option<Self> {
        let sources = self.sources.min(SUSPECT / 2.0);
        (self.samples >= 4.0 * SUSPECT && self.repeat == 0.0).then_some(Self {
            samples: SUSPECT,
            small: 1.0 / 3.0,
            sources,
            ..self
        })
    }

    /// For full packets that are known to come with others. Their windows are so many tries at a lucky run of them.
    pub fn beyond_luck(self, shape: Shape) -> Self {
        let samples = if shape == Shape::Only(Bulk) { BEYOND_AN_UPLOAD } else { BEYOND_A_TUNNEL };
        Self { samples, samples_if_small: samples, ..self }
    }

    /// How many unexplained samples show that `pps` are no calls, if the shape could be those. Among n samples of N
    /// calls none comes twice with a chance of e^(-n² / 2N), which must be as small as that of a false rise.
    pub fn samples_against_calls(&self, pps: f32) -> f32 {
        if self.repeat > 0.0 { (2.0 * NATS * (pps / CALL_PPS).max(FEWEST_CALLS)).sqrt() } else { 0.0 }
    }

    /// How many times its limit a measured rate must be, if its relative deviation is `noise`.
    pub fn margin(&self, shape: Shape, limits: &Limits, noise: f32) -> f32 {
        if is_service(shape) {
            return sure_share(noise, SERVICE_DOUBT).recip();
        }
        // A floor that the operator has set is always meant to keep something out.
        1.0 + noise * if limits.floor_pps.or(limits.floor_bps).is_some() { DOUBT } else { self.doubt }
    }

    pub fn explained_by(&self, class: Class) -> f32 {
        let otherwise = if is_harmless(class) { self.stranger } else { 0.0 };
        self.kin.iter().find(|kin| kin.0 == class).map_or(otherwise, |kin| kin.1)
    }

    /// The most that one sample, or one repeat, can explain.
    pub fn most_explained(&self) -> f32 {
        self.kin.iter().map(|kin| kin.1).fold(1.0, f32::max).max(2.0 * self.repeat)
    }
}

pub fn is_harmless(class: Class) -> bool {
    matches!(class, Ack | Bulk | Request | Download | Quic | Service | Udp | Other)
}

/// Whether only a ceiling makes the shape an attack.
pub fn is_service(shape: Shape) -> bool {
    matches!(shape, Shape::Surge | Shape::Only(Quic | Request | Download | Other) | Shape::Volume)
}

/// Whether the floor alone decides the shape, however slowly it has grown.
pub fn is_never_learned(shape: Shape) -> bool {
    Demand::of(shape).is_certain || shape == Shape::Only(Icmp)
}

/// The rate up to which `shape` may be a standing service, for all that a router with no normal knows.
pub fn presumed(shape: Shape, victim: IpNet, limits: &Limits) -> Size {
    match (shape, Demand::of(shape)) {
        (Shape::Volume, _) | (_, Demand { is_certain: true, .. }) => Size::default(),
        (_, demand) if !(demand.is_connected || is_service(shape) || shape == Shape::Only(Gre)) => {
            ceiling(victim, limits)
        }
        _ if victim.prefix_len() == victim.max_prefix_len() => times(ceiling(victim, limits), 16.0),
        _ => UNLIMITED,
    }
}

/// The rate from which `shape` is an attack on `victim`.
pub fn limit(shape: Shape, victim: IpNet, limits: &Limits) -> Size {
    match shape {
        Shape::Volume if victim.prefix_len() == victim.max_prefix_len() => {
            or(limits.ceiling_pps, limits.ceiling_bps, UNLIMITED, 1.0)
        }
        Shape::Volume => UNLIMITED,
        _ if is_service(shape) => ceiling(victim, limits),
        _ => floor(victim, limits),
    }
}

/// By what its limit is multiplied for a host whose normal is `usual` times that limit.
///
/// Crowds come to the hosts that already serve, so those get up to twice the default ceiling.
pub fn headroom(shape: Shape, victim: IpNet, limits: &Limits, usual: f32) -> f32 {
    let is_default = limits.ceiling_pps.is_none() && limits.ceiling_bps.is_none();
    let is_host = victim.prefix_len() == victim.max_prefix_len();
    if is_service(shape) && is_default && is_host { 1.0 + (SURGE * usual).clamp(0.0, 1.0) } else { 1.0 }
}

pub fn floor(victim: IpNet, limits: &Limits) -> Size {
    or(limits.floor_pps, limits.floor_bps, FLOOR, breadth(victim))
}

/// Never below the floor.
pub fn ceiling(victim: IpNet, limits: &Limits) -> Size {
    let (floor, ceiling) =
        (floor(victim, limits), or(limits.ceiling_pps, limits.ceiling_bps, CEILING, breadth(victim)));
    Size { pps: ceiling.pps.max(floor.pps), bps: ceiling.bps.max(floor.bps) }
}

/// A /24 has twice a host's limits, and a /16 three times.
pub fn breadth(victim: IpNet) -> f32 {
    1.0 + f32::from((victim.max_prefix_len() - victim.prefix_len()).min(16)) / 8.0
}

pub fn times(size: Size, factor: f32) -> Size {
    Size { pps: size.pps * factor, bps: size.bps * factor }
}

fn or(pps: Option<u64>, bps: Option<u64>, default: Size, factor: f32) -> Size {
    let figure = |own: Option<u64>, default| own.map_or(default, |own| own as f32) * factor;
    Size { pps: figure(pps, default.pps), bps: figure(bps, default.bps) }
}

/// What to call a shape, apart from the reflectors that it comes from.
pub fn vector(shape: Shape) -> Vector {
    match shape {
        Shape::Only(class) | Shape::OneSize(class, _) => match class {
            Syn => Vector::Syn,
            SynAck => Vector::SynAck,
            Rst => Vector::Rst,
            Ack | Bulk | Request => Vector::Ack,
            OddFlags => Vector::Tcp,
            Download => Vector::Volume,
            Quic | Amplified | Service | Udp => Vector::Udp,
            Head | Tail => Vector::Fragment,
            Icmp => Vector::Icmp,
            Gre => Vector::Gre,
            Other => Vector::Other,
        },
        Shape::Amplified | Shape::Fragments => Vector::Fragment,
        Shape::Spray(_) | Shape::Scatter | Shape::Surge => Vector::Udp,
        Shape::OnePort(_) => Vector::Reflection,
        Shape::Volume => Vector::Volume,
    }
}

/// If e^(tilt x) has a mean of at most one over a walk's steps x, the walk reaches h once in e^(tilt h) tries (Wald).
#[test]
fn a_full_tunnel_passes_for_one_size_no_more_often_than_calm_does_for_a_rise() {
    let shape = Shape::OneSize(Udp, 1400);
    let demand = Demand::of(shape).beyond_luck(shape);
    let (tilt, full) = (NATS / demand.samples, 5.0 / 6.0);
    assert!(full * tilt.exp() + (1.0 - full) * (-tilt * demand.explained_by(Udp)).exp() <= 1.0);
}

#[test]
fn a_service_at_its_ceiling_passes_it_no_more_often_with_few_samples_than_with_many() {
    for samples in [8.0f32, 32.0, 1000.0] {
        let margin =
            Demand::of(Shape::Surge).margin(Shape::Surge, &Limits::default(), samples.sqrt().recip());
        let nats = samples * (margin.recip() - 1.0 + margin.ln());
        assert!((6.0..6.5).contains(&nats), "{nats} for {samples}");
    }
}
