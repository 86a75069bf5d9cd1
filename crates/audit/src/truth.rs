//! What was really done to the cluster, and so what it owed its readers.

use std::time::Duration;

use floodwatch_model::counters::SLOT;
use floodwatch_model::names::RegionName;
use ipnet::IpNet;

use crate::time::Span;

/// How long the cluster may take to catch up once a flood or an outage is over.
pub(crate) const RECOVERY: Duration = Duration::from_secs(3);

/// What a flood is owed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expect {
    /// An alarm within three ticks plus the network delay.
    Deadline,
    /// An alarm before it ends.
    Eventually,
    /// Attack or unknown, from a lease after its onset.
    NotClear,
}

/// One flood in one region.
#[derive(Clone, Debug)]
pub struct Flood {
    pub region: RegionName,
    pub span: Span,
    /// How long it takes to reach its full size.
    pub ramp: Duration,
    pub expect: Expect,
    pub targets: Vec<IpNet>,
}

/// Spans say when something was so. The checkers add the time allowed for recovery.
#[derive(Clone, Debug, Default)]
pub struct Truth {
    /// From t0 to the scenario's end. Streams should be recorded for some seconds more, with every
    /// fault undone, since each owes every verdict that anyone saw within this span.
    pub run: Span,
    pub regions: Vec<RegionName>,
    pub floods: Vec<Flood>,
    /// The network's share of the deadline.
    pub network_delay: Duration,
    /// How far a vantage's clock may be from true time.
    pub vantage_skew: Duration,
    /// How far apart two readers' clocks may be. Zero on one machine.
    pub reader_skew: Duration,
    /// A region's reports are hindered, so it may read unknown.
    pub hindered: Vec<(RegionName, Span)>,
    /// Too few of a region's reports get through for a quorum, so it must not read clear.
    pub blind: Vec<(RegionName, Span)>,
    /// A server cannot reach a majority of the ledger, so it must not say clear.
    pub cut_off: Vec<(usize, Span)>,
    /// A server is dead, paused or out of its readers' reach, so it owes no answer.
    pub absent: Vec<(usize, Span)>,
    /// More is broken than the cluster tolerates: only the safety promises bind.
    pub outages: Vec<Span>,
}

impl Truth {
    /// How far a time stamped by a vantage may be from the same time as a reader recorded it.
    /// Stamps are rounded to a slot.
    pub(crate) fn clock_error(&self) -> Duration {
        self.vantage_skew + self.reader_skew + SLOT
    }

    pub(crate) fn floods_in(&self, region: &RegionName) -> impl Iterator<Item = &Flood> {
        self.floods.iter().filter(move |flood| flood.region == *region)
    }

    /// Each outage, with its recovery.
    pub(crate) fn excuses(&self) -> impl Iterator<Item = Span> {
        self.outages.iter().map(|outage| outage.extended(RECOVERY))
    }
}

/// The spans that are listed under `key`.
pub(crate) fn spans_of<K: PartialEq>(list: &[(K, Span)], key: &K) -> impl Iterator<Item = Span> {
    list.iter().filter(move |(listed, _)| listed == key).map(|(_, span)| *span)
}
