//! Amounts of traffic that can be added up over any routers.

use std::ops::{Add, AddAssign, Mul};

use floodwatch_model::attack::Rate;
use floodwatch_model::headers::Header;
use floodwatch_model::ids::CustomerId;
use floodwatch_model::time::UnixMs;
use floodwatch_model::traffic::TrafficSeries;
use serde::{Deserialize, Serialize};

/// The length of the finest steps of every graph.
pub const STEP_MS: u64 = 10_000;
/// A figure is sent and stored as this many times its logarithm. So 16 bits reach 6e15, to within 0.03%.
const LOG_SCALE: f32 = 1800.0;

/// Packets and bits a second. A guard sees again what has entered by the other routers, so the two kinds are added up
/// apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "[u16; 4]", into = "[u16; 4]")]
pub struct Load([f32; 4]);

impl Load {
    /// As if all its packets had passed in one second.
    pub fn of(header: &Header, is_of_guard: bool) -> Self {
        let (packets, bits) = (header.weight, header.bits());
        Self(if is_of_guard { [0.0, 0.0, packets, bits] } else { [packets, bits, 0.0, 0.0] })
    }

    pub fn of_packets(pps: f32, is_of_guard: bool) -> Self {
        Self(if is_of_guard { [0.0, 0.0, pps, 0.0] } else { [pps, 0.0, 0.0, 0.0] })
    }

    /// The same rate, in a form that can be added to that of other destinations.
    pub fn settled(self) -> Self {
        let [pps, bps, guarded_pps, guarded_bps] = self.0;
        Self([pps.max(guarded_pps), bps.max(guarded_bps), 0.0, 0.0])
    }

    pub fn rate(self) -> Rate {
        let [pps, bps, ..] = self.settled().0.map(|figure| figure.round() as u64);
        Rate { pps, bps }
    }

    /// Of two twins' accounts, that of the one that has missed less.
    pub fn or_larger(self, twin: Self) -> Self {
        Self(std::array::from_fn(|figure| self.0[figure].max(twin.0[figure])))
    }
}

impl Add for Load {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(std::array::from_fn(|figure| self.0[figure] + other.0[figure]))
    }
}

impl AddAssign for Load {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Mul<f32> for Load {
    type Output = Self;

    fn mul(self, factor: f32) -> Self {
        Self(self.0.map(|figure| figure * factor))
    }
}

impl From<Load> for [u16; 4] {
    fn from(load: Load) -> Self {
        load.0.map(|figure| (figure.ln_1p() * LOG_SCALE).round() as u16)
    }
}

impl From<[u16; 4]> for Load {
    fn from(coded: [u16; 4]) -> Self {
        Self(coded.map(|figure| (f32::from(figure) / LOG_SCALE).exp_m1()))
    }
}

/// Whose traffic it is: the first half of a [`CustomerId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Account(pub [u8; 8]);

impl Account {
    /// All protected addresses together.
    pub const ALL: Self = Self([0; 8]);
    const NO_CUSTOMER: Self = Self([0xff; 8]);

    pub fn of(customer: Option<&str>) -> Self {
        let half = |name| Self(*CustomerId::of(name).0.first_chunk().expect("an id is longer"));
        customer.map_or(Self::NO_CUSTOMER, half)
    }
}

/// A graph that can still be added to another. A step in which no router was heard is none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoadSeries {
    pub from_ms: UnixMs,
    pub step_ms: u64,
    pub loads: Vec<Option<Load>>,
}

impl LoadSeries {
    /// Adds another zone's. A step that either has missed is unknown, since a part would read as a dip. But before its
    /// first step a zone may not have existed, so there it counts as nothing.
    pub fn add(&mut self, other: Self) {
        let own = self.clone();
        for (at_ms, sum) in (own.from_ms.0..).step_by(own.step_ms.max(1) as usize).zip(&mut self.loads) {
            let loads = [&own, &other].into_iter().filter_map(|series| series.since_first(at_ms));
            *sum = loads.reduce(|one, other| Some(one? + other?)).flatten();
        }
    }

    /// The step at that time, or none before the first that is known.
    fn since_first(&self, at_ms: u64) -> Option<Option<Load>> {
        let place = at_ms.saturating_sub(self.from_ms.0).checked_div(self.step_ms)? as usize;
        (place >= self.loads.iter().position(Option::is_some)?).then(|| *self.loads.get(place)?)
    }

    pub fn is_unknown(&self) -> bool {
        self.loads.iter().all(Option::is_none)
    }
}

impl From<&LoadSeries> for TrafficSeries {
    fn from(&LoadSeries { from_ms, step_ms, ref loads }: &LoadSeries) -> Self {
        let first = loads.iter().position(Option::is_some).unwrap_or(0);
        let known = &loads[first..loads.iter().rposition(Option::is_some).map_or(0, |last| last + 1)];
        let (pps, bps) =
            known.iter().map(|load| load.map(Load::rate).map(|it| (it.pps, it.bps)).unzip()).unzip();
        Self { from_ms: UnixMs(from_ms.0 + first as u64 * step_ms), step_ms, pps, bps }
    }
}
