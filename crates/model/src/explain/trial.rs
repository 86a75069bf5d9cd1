//! What a tracker says of one address: how far each shape of its traffic gets through the rule.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::attack::Rate;
use crate::ids::GroupId;
use crate::shape::{Class, Shape};

/// One tracker's word on one cell or guard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GroupTrials {
    pub group: GroupId,
    /// How many of the group's routers this tracker has.
    pub routers: u32,
    /// How many of those it does not hear now.
    pub silent: u32,
    pub liars: u32,
    pub has_baselines: bool,
    /// The nearest to an attack first. Empty if the address has too little traffic to be followed.
    pub trials: Vec<Trial>,
}

impl GroupTrials {
    /// So many fit a datagram.
    pub const MOST_TRIALS: usize = 8;

    /// Whether the routers that it hears are too few to rule a flood out.
    pub fn is_deaf(&self) -> bool {
        self.silent > self.liars
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trial {
    /// The address, or a carpet around it.
    pub victim: IpNet,
    pub shape: Shape,
    /// The source ports of the reflectors that it comes from, up to [`Self::MOST_PORTS`].
    pub reflectors: Vec<u16>,
    pub window_ms: u32,
    /// Whether the figures and the reason are with the loudest routers, since the others have next to nothing.
    pub with_loudest: bool,
    pub rate: Rate,
    pub baseline_pps: u64,
    /// None for traffic that is never a flood.
    pub limit: Option<Rate>,
    pub reason: Reason,
}

/// Where the rule stops, in the order of its tests.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reason {
    NeverAFlood,
    FewSamples {
        seen: f32,
        needed: f32,
    },
    NoRise,
    ExplainedByOthers,
    Stopped,
    Burst,
    /// `limit` has the rule's allowances for sampling and for a busy host.
    UnderLimit {
        limit: Rate,
        reached: f32,
    },
    FewUnexplained {
        seen: f32,
        needed: f32,
    },
    MayBeChance,
    FewSources {
        seen: f32,
        needed: f32,
    },
    NoBaseline,
    Unconfirmed,
    Passes,
    Attack {
        ends_under_pps: u64,
    },
}

impl Reason {
    /// How far it has come, its name in the API, and its words.
    pub(super) fn parts(self) -> (u8, &'static str, String) {
        match self {
            Self::NeverAFlood => (
                0,
                "never",
                "Such traffic is no attack, unless the prefix list caps all traffic to the address.".into(),
            ),
            Self::FewSamples { seen, needed } => (
                1,
                "few-samples",
                format!("It has {seen:.0} samples, and a flood of this shape needs {needed:.0}."),
            ),
            Self::NoRise => (2, "no-rise", "It has not surely risen to three times its baseline.".into()),
            Self::ExplainedByOthers => {
                (3, "explained", "It has risen together with other traffic, as a service's does.".into())
            }
            Self::Stopped => (4, "stopped", "It had risen, but has not been seen in the last 2 s.".into()),
            Self::Burst => (5, "burst", "So far it is one short burst.".into()),
            Self::UnderLimit { reached, .. } => (
                6,
                "under-limit",
                format!("It has risen, but only to {:.0}% of its limit.", (100.0 * reached).floor()),
            ),
            Self::FewUnexplained { seen, needed } => (
                7,
                "unproven",
                format!(
                    "It is over its limit, but has only {seen:.0} of the {needed:.0} samples that rule out a service."
                ),
            ),
            Self::MayBeChance => {
                (8, "chance", "It is over its limit, but that may be chance or the tail of a burst.".into())
            }
            Self::FewSources { seen, needed } => (
                9,
                "few-sources",
                format!(
                    "It is over its limit, but comes from only {seen:.0} of the {needed:.0} sources that it needs."
                ),
            ),
            Self::NoBaseline => {
                (10, "no-baseline", "It could be a standing service, since there is no baseline yet.".into())
            }
            Self::Unconfirmed => (
                11,
                "unconfirmed",
                "It is a flood, but too few routers show it to rule out a faulty one.".into(),
            ),
            Self::Passes => (12, "passes", "It passes every test, and is being named.".into()),
            Self::Attack { ends_under_pps } => (
                13,
                "attack",
                format!(
                    "It is an attack, and ends once its rise is under {:.1} kpps.",
                    ends_under_pps as f32 / 1e3
                ),
            ),
        }
    }

    /// The higher, the nearer to an attack.
    pub fn progress(self) -> u8 {
        self.parts().0
    }
}

impl Trial {
    pub const MOST_PORTS: usize = 4;

    /// Its rate as a multiple of its limit, in packets or in bits.
    pub fn share_of_limit(&self) -> Option<f32> {
        let share = |rate: u64, limit: u64| rate as f32 / limit.max(1) as f32;
        match self.reason {
            Reason::UnderLimit { reached, .. } => Some(reached),
            _ => self.limit.map(|it| share(self.rate.pps, it.pps).max(share(self.rate.bps, it.bps))),
        }
    }
}

pub(super) fn shape_in_words(shape: Shape, reflectors: &[u16]) -> String {
    match shape {
        _ if shape.is_amplified() && !reflectors.is_empty() => {
            let noun = if reflectors.len() == 1 { "port" } else { "ports" };
            format!("{} from {noun} {}", class_in_words(Class::Amplified), crate::names::list(reflectors))
        }
        Shape::Only(class) => class_in_words(class).into(),
        Shape::Amplified => class_in_words(Class::Amplified).into(),
        Shape::Fragments => "fragments".into(),
        Shape::OneSize(class, length) => format!("{} in frames of {length} bytes", class_in_words(class)),
        Shape::Spray(length) => format!("UDP in frames of {length} bytes, to scattered ports"),
        Shape::OnePort(port) => format!("UDP from port {port}"),
        Shape::Scatter => "UDP to scattered ports".into(),
        Shape::Surge => "all UDP".into(),
        Shape::Volume => "all traffic".into(),
    }
}

fn class_in_words(class: Class) -> &'static str {
    match class {
        Class::Syn => "TCP SYN",
        Class::SynAck => "TCP SYN-ACK",
        Class::Rst => "TCP RST",
        Class::OddFlags => "TCP with odd flags",
        Class::Ack => "bare TCP ACKs",
        Class::Bulk => "TCP uploads",
        Class::Request => "TCP data from clients",
        Class::Download => "TCP downloads",
        Class::Quic => "QUIC downloads",
        Class::Amplified => "amplifiers' answers",
        Class::Head => "first fragments",
        Class::Tail => "later fragments",
        Class::Service => "DNS, NTP and tunnels",
        Class::Udp => "UDP",
        Class::Icmp => "ICMP",
        Class::Gre => "GRE",
        Class::Other => "other protocols",
    }
}
