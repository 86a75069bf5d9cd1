//! What each router has lately offered and discarded of a flood.

use std::iter::Sum;
use std::ops::AddAssign;
use std::time::Duration;

use floodwatch_model::names::VantageId;
use floodwatch_model::time::UnixMs;
use serde::{Deserialize, Serialize};

/// Beyond any router. No sum of such rates overflows.
const MOST_PER_S: f32 = 1e16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    pub packets: f32,
    pub bits: f32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    pub offered: Traffic,
    /// A part of what was offered.
    pub discarded: Traffic,
    /// How many samples it rests on.
    pub samples: u32,
    /// Those of them whose export does not say whether they were dropped. Only the sender needs it.
    #[serde(skip)]
    pub without_status: u32,
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        for (own, other) in [(&mut self.offered, other.offered), (&mut self.discarded, other.discarded)] {
            *own = Traffic { packets: own.packets + other.packets, bits: own.bits + other.bits };
        }
        self.samples = self.samples.saturating_add(other.samples);
        self.without_status = self.without_status.saturating_add(other.without_status);
    }
}

impl Sum for Tally {
    fn sum<I: Iterator<Item = Self>>(tallies: I) -> Self {
        let mut sum = Self::default();
        tallies.for_each(|tally| sum += tally);
        sum
    }
}

impl Tally {
    pub(crate) fn per_second_of(self, window: Duration) -> Self {
        let seconds = window.as_secs_f32();
        let rate = |it: Traffic| Traffic { packets: it.packets / seconds, bits: it.bits / seconds };
        Self { offered: rate(self.offered), discarded: rate(self.discarded), ..self }
    }

    pub(crate) fn is_sound(&self) -> bool {
        let Self { offered, discarded, .. } = self;
        let pairs = [(offered.packets, discarded.packets), (offered.bits, discarded.bits)];
        pairs.iter().all(|&(all, part)| all > 0.0 && all <= MOST_PER_S && (0.0..=all).contains(&part))
    }
}

/// What it means when a router marks no drop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Marks {
    /// Its export has no field for that.
    Impossible,
    /// Its sender has seen no mark from it, on any traffic.
    Unseen,
    Seen,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RouterRate {
    pub vantage: VantageId,
    pub per_second: Tally,
    pub marks: Marks,
    /// The oldest of that traffic may have passed then.
    pub since: UnixMs,
}
