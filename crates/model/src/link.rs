//! What a vantage says about its whole link.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::verdict::FloodKind;

/// The length of a score vector.
pub const AXES: usize = 8;
/// The score of traffic at its limit. Normal traffic scores 0.
pub const SCORE_AT_LIMIT: u8 = 11;
/// The score of an axis on which the vantage is a witness.
pub const FULL_SCORE: u8 = 15;

/// What a score counts. No packet is in two classes, and every packet is in `Packets`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Axis {
    Packets,
    Syn,
    SynAck,
    Rst,
    /// Amplified answers from a reflector's port.
    Reflected,
    Fragment,
    Icmp,
    /// Short UDP packets, other than QUIC's.
    SmallUdp,
}

impl Axis {
    pub const ALL: [Self; AXES] = [
        Self::Packets,
        Self::Syn,
        Self::SynAck,
        Self::Rst,
        Self::Reflected,
        Self::Fragment,
        Self::Icmp,
        Self::SmallUdp,
    ];

    /// Its bit in a report's `anomalous`.
    pub const fn bit(self) -> u8 {
        1 << self as u8
    }

    /// Crowds have the usual mix, and games and calls are short UDP.
    pub fn is_hostile(self) -> bool {
        !matches!(self, Self::Packets | Self::SmallUdp)
    }

    /// The first is that of all traffic, and the second that of the hostile classes together.
    pub fn rise_in(self, rises: [Rise; 2]) -> Rise {
        rises[usize::from(self.is_hostile())]
    }

    pub fn kind(self) -> FloodKind {
        match self {
            Self::Syn => FloodKind::Syn,
            Self::Reflected | Self::Fragment => FloodKind::Amplification,
            Self::SmallUdp => FloodKind::Udp,
            Self::Packets | Self::SynAck | Self::Rst | Self::Icmp => FloodKind::Volume,
        }
    }
}

/// Whether an attack on whole links is open, which decides what a vantage may learn as normal.
/// Attacks on victims do not count: a busy region always has some.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Alarm {
    #[default]
    Closed,
    /// The flood is a class of packets, which shows even to a vantage that has no normal.
    Class,
    /// It is the one class that can be much of a link's usual traffic too.
    SmallUdp,
    /// The flood may have the normal mix.
    Volume,
}

impl Alarm {
    /// For an open attack whose finding had this kind.
    pub fn of(kind: Option<FloodKind>) -> Self {
        match kind {
            None | Some(FloodKind::Volume) => Self::Volume,
            Some(FloodKind::Udp | FloodKind::Carpet) => Self::SmallUdp,
            Some(_) => Self::Class,
        }
    }
}

/// A link's normal packets a second, to within a tenth.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Level(pub u8);

impl Level {
    pub fn of(pps: f32) -> Self {
        Self((4.0 * pps.log2()).round() as u8)
    }

    pub fn pps(self) -> f32 {
        (f32::from(self.0) / 4.0).exp2()
    }
}

/// A smaller rise in a whole cell is left to the test for victims, which can tell a service from a
/// flood. One download triples a quiet link.
pub const CELL_FLOOR_PPS: f32 = 400_000.0;

/// The traffic that has made a link a witness: a [`Level`] in the low bits, and whether it is aimed in the highest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Rise(pub u8);

impl Rise {
    pub const NONE: Self = Self(0);
    pub const GREATEST: Self = Self(!Self::AIMED);
    const AIMED: u8 = 0x80;

    pub fn new(pps: f32, is_aimed: bool) -> Self {
        Self(Level::of(pps).0.min(!Self::AIMED) | (Self::AIMED * u8::from(is_aimed)))
    }

    /// Above the link's normal.
    pub fn pps(self) -> f32 {
        Level(self.0 & !Self::AIMED).pps()
    }

    /// Whether much of it goes to one protected block, so that it should have a victim.
    pub fn is_aimed(self) -> bool {
        self.0 & Self::AIMED != 0
    }
}

pub fn pack_scores(scores: [u8; AXES]) -> u32 {
    scores.iter().rev().fold(0, |packed, &score| packed << 4 | u32::from(score.min(FULL_SCORE)))
}

pub fn unpack_scores(packed: u32) -> [u8; AXES] {
    std::array::from_fn(|axis| (packed >> (4 * axis)) as u8 & FULL_SCORE)
}

/// Why a vantage is neither calm nor a witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Abstention {
    /// Nothing comes from the router.
    NoSamples,
    /// The vantage has no normal yet.
    Learning,
    /// Most of the sampled headers cannot be read.
    Unreadable,
    /// The samples cannot be scaled: they have no rate, or the router drops them without saying how many.
    NoRate,
    /// The router samples too seldom to show that a flood has ended.
    Sparse,
    /// The router exports only cached flows.
    Slow,
    /// A busy link's traffic is gone, which a dead feed looks like too.
    Vanished,
}

impl Abstention {
    /// Its name in the API and in metrics, and its meaning for people.
    pub fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::NoSamples => ("no_samples", "the traffic source is silent or down"),
            Self::Learning => ("learning", "learning the baseline"),
            Self::Unreadable => ("unreadable", "most sampled headers cannot be read"),
            Self::NoRate => ("no_rate", "the samples have no credible sampling rate"),
            Self::Sparse => ("sparse", "too few samples to show calm"),
            Self::Slow => ("slow", "records come too late to show calm"),
            Self::Vanished => ("vanished", "nearly all of the usual traffic is gone"),
        }
    }
}

/// One vantage's word on its link. A liar may put anything in any field.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkReport {
    Abstaining(Abstention),
    /// Calm, if no axis is anomalous.
    Voting {
        /// A bit for each axis on which the vantage has confirmed a rise that no single burst explains.
        anomalous: u8,
        /// How far above normal each axis is: four bits each, from the lowest.
        scores: u32,
        /// For a witness, [`Axis::rise_in`] says which is which. A calm link's first is its fall, if it has lost most
        /// of its traffic.
        rises: [Rise; 2],
    },
}
