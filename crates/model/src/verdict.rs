//! Verdicts as readers are sent them. The `record` crate has their stored form.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use utoipa::ToSchema;

use crate::attack::{AttackId, Basis, Vector};
use crate::names::{RegionName, VantageId};
use crate::run::Size;
use crate::time::{CALM_BEFORE_CLEAR, Epoch, UnixMs};

/// The most prefixes in a verdict's `targets`.
pub const MAX_TARGETS: usize = 256;

/// One immutable record in a region's history.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
pub struct Verdict {
    pub region: RegionName,
    /// Counts 1, 2, 3, ... in each region, with no gap.
    pub seq: u64,
    /// The tick of the decision. Rises strictly with `seq`.
    pub epoch: Epoch,
    /// Whether any attack is open after this verdict.
    pub status: Ruling,
    #[serde(default)]
    pub began: Vec<Began>,
    #[serde(default)]
    pub changed: Vec<Changed>,
    /// An attack that is also in `began` was over before it could be recorded. It was never open.
    #[serde(default)]
    pub ended: Vec<Ended>,
    pub evidence: Evidence,
}

impl Verdict {
    /// One that begins, changes and ends nothing.
    pub fn plain(region: RegionName, seq: u64, epoch: Epoch, status: Ruling, evidence: Evidence) -> Self {
        let (began, changed, ended) = Default::default();
        Self { region, seq, epoch, status, began, changed, ended, evidence }
    }

    /// The attack on a victim that it puts in the place of `alarm`, an attack on whole links which only came a moment
    /// before that victim's name. Of several, it is the one with the most routers.
    pub fn explanation(&self, alarm: &AttackId, began_ms: UnixMs) -> Option<&AttackId> {
        let ended_ms = self.ended.iter().find(|it| it.id == *alarm && it.victim.is_none())?.ended_ms;
        let is_same_flood = |it: &&Began| {
            it.victim.is_some() && it.began_ms <= ended_ms && began_ms <= it.began_ms + CALM_BEFORE_CLEAR
        };
        let victims = self.began.iter().filter(is_same_flood);
        let largest = victims.max_by_key(|it| (it.routers, it.pps))?;
        (ended_ms <= began_ms + CALM_BEFORE_CLEAR).then_some(&largest.id)
    }
}

/// The start of an attack.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
pub struct Began {
    pub id: AttackId,
    /// Null if a cell's links show a flood with no victim.
    #[schema(value_type = Option<String>)]
    pub victim: Option<IpNet>,
    #[schema(value_type = Option<String>)]
    pub customer: Option<SmolStr>,
    pub vectors: Vec<Vector>,
    /// The source ports of the reflectors among `vectors`.
    pub source_ports: Vec<u16>,
    pub basis: Basis,
    /// How many routers see it.
    pub routers: u32,
    /// The loudest of them first, and 32 at most.
    pub entrances: Vec<VantageId>,
    /// When the flood began, which may be long before it was recorded.
    pub began_ms: UnixMs,
    pub pps: u64,
    pub bps: u64,
    /// Whether only cached flows showed it.
    pub slow: bool,
    /// The plain sum of what its entrances report. Absent if that was not recorded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reported_pps: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reported_bps: Option<u64>,
    /// The attack on a wider prefix inside which it began, if one was recorded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub within: Option<AttackId>,
}

impl Began {
    pub fn size(&self) -> Size {
        Size::of_figures((self.pps, self.bps), (self.reported_pps, self.reported_bps))
    }
}

/// An open attack has a new vector, has reached another cell, or its peak has doubled.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
pub struct Changed {
    pub id: AttackId,
    #[schema(value_type = Option<String>)]
    pub victim: Option<IpNet>,
    /// All that it has used so far.
    pub vectors: Vec<Vector>,
    pub source_ports: Vec<u16>,
    pub routers: u32,
    pub entrances: Vec<VantageId>,
    pub peak_pps: u64,
    pub peak_bps: u64,
    /// The peak of the plain sum of what its entrances report. Absent if that was not recorded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peak_reported_pps: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peak_reported_bps: Option<u64>,
}

impl Changed {
    pub fn peak(&self) -> Size {
        Size::of_figures((self.peak_pps, self.peak_bps), (self.peak_reported_pps, self.peak_reported_bps))
    }
}

/// The end of an attack, with its final figures. Its peaks are lower than earlier ones if those were another flood's.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
pub struct Ended {
    pub id: AttackId,
    #[schema(value_type = Option<String>)]
    pub victim: Option<IpNet>,
    /// When the flood began. Present only if later word has shown that to be earlier than the attack's start said.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub began_ms: Option<UnixMs>,
    /// When the flood was last seen.
    pub ended_ms: UnixMs,
    pub peak_pps: u64,
    pub peak_bps: u64,
    /// The peak of the plain sum of what its entrances report. Absent if that was not recorded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peak_reported_pps: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peak_reported_bps: Option<u64>,
}

impl Ended {
    pub fn peak(&self) -> Size {
        Size::of_figures((self.peak_pps, self.peak_bps), (self.peak_reported_pps, self.peak_reported_bps))
    }
}

/// What a verdict says. Unknown is never recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Ruling {
    Attack,
    Clear,
}

/// A summary of what is open after a verdict. The tolerated liars can neither choose a target nor
/// inflate a rate.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
pub struct Evidence {
    /// Null when clear, and when too few vantages agree on one yet.
    pub kind: Option<FloodKind>,
    /// The /24s, /48s or wider prefixes of the open attacks: the oldest 256. Sorted, without repeats.
    #[schema(value_type = Vec<String>)]
    pub targets: Vec<IpNet>,
    /// Lower bound on the packets a second above normal.
    pub pps: u64,
    /// Lower bound on the bits a second above normal.
    pub bps: u64,
    pub witnesses: u32,
    pub heard: u32,
    pub roster: u32,
    pub distance: Deviations,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum FloodKind {
    Udp,
    Syn,
    Amplification,
    Carpet,
    /// None of those: more of the normal mix, other TCP, or ICMP.
    Volume,
}

impl FloodKind {
    /// For a flood on whole links.
    pub fn vector(self) -> Vector {
        match self {
            Self::Udp | Self::Carpet => Vector::Udp,
            Self::Syn => Vector::Syn,
            Self::Amplification => Vector::Reflection,
            Self::Volume => Vector::Volume,
        }
    }

    /// The kind that sums up an attack's vectors.
    pub fn of(victim: Option<IpNet>, vectors: &[Vector]) -> Option<Self> {
        let is_spread =
            victim.is_some_and(|net| net.prefix_len() <= if net.addr().is_ipv4() { 24 } else { 48 });
        let kind = |&vector: &Vector| match vector {
            _ if vector >= Vector::Reflection || vector == Vector::Fragment => (3, Self::Amplification),
            Vector::Syn => (2, Self::Syn),
            Vector::Udp if is_spread => (1, Self::Carpet),
            Vector::Udp => (1, Self::Udp),
            _ => (0, Self::Volume),
        };
        vectors.iter().map(kind).max().map(|(_, kind)| kind)
    }
}

/// A distance in one vantage's deviations. Held in hundredths, so that records compare exactly.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(from = "f64", into = "f64")]
#[schema(value_type = f64)]
pub struct Deviations(u32);

impl From<f64> for Deviations {
    fn from(deviations: f64) -> Self {
        Self((deviations * 100.0).round() as u32)
    }
}

impl From<Deviations> for f64 {
    fn from(deviations: Deviations) -> Self {
        f64::from(deviations.0) / 100.0
    }
}
