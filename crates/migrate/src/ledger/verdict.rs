//! The types that 0.1.0 to 0.3.0 stored. Their fields, and the order of fields and variants, are frozen:
//! they fix both the encoding and the order of ballots.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::names::{ClusterName, RegionName, ServerName};
use floodwatch_model::time::Epoch;
use floodwatch_model::verdict as model;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Verdict {
    pub region: RegionName,
    pub seq: u64,
    pub epoch: u64,
    pub status: Ruling,
    pub evidence: Evidence,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Ruling {
    Attack,
    Clear,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Evidence {
    pub kind: Option<FloodKind>,
    pub targets: Vec<IpNet>,
    pub pps: u64,
    pub bps: u64,
    pub witnesses: u32,
    pub heard: u32,
    pub roster: u32,
    pub distance: Hundredths,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FloodKind {
    Udp,
    Syn,
    Amplification,
    Carpet,
    Volume,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "f64", into = "f64")]
pub struct Hundredths(u32);

impl From<f64> for Hundredths {
    fn from(value: f64) -> Self {
        Self((value * 100.0).round() as u32)
    }
}

impl From<Hundredths> for f64 {
    fn from(value: Hundredths) -> Self {
        f64::from(value.0) / 100.0
    }
}

impl From<Verdict> for model::Verdict {
    fn from(Verdict { region, seq, epoch, status, evidence }: Verdict) -> Self {
        let status = match status {
            Ruling::Attack => model::Ruling::Attack,
            Ruling::Clear => model::Ruling::Clear,
        };
        let Evidence { kind, targets, pps, bps, witnesses, heard, roster, distance } = evidence;
        let kind = kind.map(|kind| match kind {
            FloodKind::Udp => model::FloodKind::Udp,
            FloodKind::Syn => model::FloodKind::Syn,
            FloodKind::Amplification => model::FloodKind::Amplification,
            FloodKind::Carpet => model::FloodKind::Carpet,
            FloodKind::Volume => model::FloodKind::Volume,
        });
        let distance = f64::from(distance).into();
        let evidence = model::Evidence { kind, targets, pps, bps, witnesses, heard, roster, distance };
        Self::plain(region, seq, Epoch(epoch), status, evidence)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ballot {
    pub round: u32,
    pub verdict: Verdict,
}

/// Within a round an attack outbids a clear, and then a later epoch an earlier one.
impl Ord for Ballot {
    fn cmp(&self, other: &Self) -> Ordering {
        let rank = |ballot: &Self| (ballot.round, ballot.verdict.status == Ruling::Attack);
        (rank(self), &self.verdict).cmp(&(rank(other), &other.verdict))
    }
}

impl PartialOrd for Ballot {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub ballot: Ballot,
    pub cast: bool,
}

/// A region's latest verdict, and what was promised and voted for the next.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    pub head: Option<Verdict>,
    pub promised: Option<Ballot>,
    pub vote: Option<Vote>,
}

impl Tip {
    pub fn seq(&self) -> u64 {
        self.head.as_ref().map_or(0, |head| head.seq)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub cluster: ClusterName,
    pub members: BTreeSet<ServerName>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tenure {
    pub lives: BTreeMap<ServerName, u64>,
    pub joined: bool,
    pub excused: BTreeSet<ServerName>,
}
