//! How many sources a flood must come from.
//!
//! Scans, tests, tunnels and transfers come from a few sources, so few sources excuse a shape. But they excuse only
//! what such senders do: a scan or a test stays near the ceiling, a tunnel has a few ends, and a transfer keeps its
//! connections.

use floodwatch_model::shape::Class::*;
use floodwatch_model::shape::{FULL_SEGMENT, Shape};

use crate::survey::Header;
use crate::tiers::{BEYOND_AN_UPLOAD, Demand};

/// A scan of a prefix can come from up to this many more sources than a test of a host.
const MORE_FOR_PREFIXES: f32 = 8.0;
/// More clients than a test of bandwidth has at once. A real flood of one size came from ten.
const TESTERS: f32 = 8.0;
/// A shape comes alone if it has so many times the unexplained samples that it needs, and those are this share of it.
const ALONE_TIMES: f32 = 3.0;
const ALONE_SHARE: f32 = 0.75;
/// More far ends than one site's tunnels have, spares included.
const TUNNEL_ENDS: f32 = 6.0;
/// More connections than a few servers' transfers open.
const TRANSFER_CONNECTIONS: f32 = 256.0;

/// What is known of some traffic, without its loudest routers.
#[derive(Clone, Copy, Debug)]
pub struct Traffic {
    pub shape: Shape,
    pub is_to_host: bool,
    /// How many times its victim's ceiling its rate surely is.
    pub ceilings: f32,
    /// How many of its samples have a source and ports that no other sample has. Zero if that was not counted.
    pub lone_connections: f32,
    /// How many of its samples no other traffic explains.
    pub unexplained: f32,
    /// How many lie above its baseline.
    pub risen: f32,
    /// Whether most of them go to one port. Feeds of video each have their own.
    pub is_to_one_port: bool,
    /// Whether most of them [are like early QUIC](is_like_early_quic).
    pub is_like_quic: bool,
}

/// The harmless senders that a shape from few sources could be.
enum Senders {
    /// A scan or a test of bandwidth, which nothing answers.
    Probe,
    Tunnel,
    Upload,
    /// From a few caches, to the many connections of the subscribers behind one address.
    Download,
}

impl Traffic {
    pub fn sources_needed(&self, demand: Demand) -> f32 {
        let many = if self.is_like_quic { Demand::of(Shape::Only(Quic)) } else { demand }.sources;
        let many = if self.is_to_host { many } else { many.max(2.0 * many.min(MORE_FOR_PREFIXES)) };
        // Sixteen sources become none beyond four ceilings. So a test of a 10 Gbit/s port is still left alone.
        let fewer = (many / self.ceilings.max(1.0).powi(2)).floor();
        match senders(self.shape) {
            _ if demand.is_certain && self.is_to_host && self.ceilings >= 1.0 => 0.0,
            // Nobody scans or tests a host with SYN-ACKs, and one reflector can send all of a flood.
            _ if self.shape == Shape::Only(SynAck) && self.is_to_host && self.comes_alone(demand) => 0.0,
            Senders::Probe if self.is_like_quic => fewer,
            Senders::Probe
                if self.is_to_host && self.is_to_one_port && matches!(self.shape, Shape::OneSize(Udp, _)) =>
            {
                fewer.min(TESTERS)
            }
            Senders::Probe => fewer,
            Senders::Tunnel => fewer.max(TUNNEL_ENDS),
            Senders::Upload if !self.may_be_a_transfer() => fewer,
            // Uploads from a few dozen servers are common, and some begin with a long run of segments without a push.
            Senders::Upload if self.shape == Shape::Only(Bulk) => {
                many * (2.0 * demand.samples / self.unexplained).max(1.0)
            }
            Senders::Upload | Senders::Download => many,
        }
    }

    /// Whether hardly any other traffic has come with it. A proxy's short connections leave a few samples unexplained
    /// by chance.
    fn comes_alone(&self, demand: Demand) -> bool {
        self.unexplained >= f32::max(ALONE_TIMES * demand.samples, ALONE_SHARE * self.risen)
    }

    /// A transfer over very many connections shows only by its pushes, and its first samples may lack those by chance.
    fn may_be_a_transfer(&self) -> bool {
        self.lone_connections < TRANSFER_CONNECTIONS
            || self.shape == Shape::Only(Bulk) && self.unexplained < BEYOND_AN_UPLOAD
    }
}

/// Early QUIC was also served from port 80. Floods come from there too, so that port excuses only a few caches.
pub fn is_like_early_quic(header: &Header) -> bool {
    header.class == Udp && header.source_port == 80 && header.length >= FULL_SEGMENT
}

fn senders(shape: Shape) -> Senders {
    match shape {
        Shape::Only(class) | Shape::OneSize(class, _) => match class {
            Syn | SynAck | Rst | OddFlags | Amplified | Icmp | Udp | Service => Senders::Probe,
            Gre | Other | Head | Tail => Senders::Tunnel,
            Ack | Bulk | Request => Senders::Upload,
            Download | Quic => Senders::Download,
        },
        Shape::Amplified | Shape::Spray(_) | Shape::Scatter | Shape::Volume => Senders::Probe,
        Shape::Fragments | Shape::OnePort(_) | Shape::Surge => Senders::Tunnel,
    }
}
