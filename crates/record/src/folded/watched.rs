//! When somebody was watching each cell. Where nobody was, the lack of an attack in the record means nothing.

use std::collections::BTreeMap;

use floodwatch_model::ids::CellId;
use floodwatch_model::run::{Period, Watched};
use floodwatch_model::time::{LEASE, UnixMs};
use serde::{Deserialize, Serialize};

/// How many stretches of one cell are kept apart. Beyond that the shortest counts as unwatched, which errs safely.
const MAX_STRETCHES: usize = 256;

/// Each cell's stretches are in order, and more than a lease apart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WatchLog(BTreeMap<CellId, Vec<Period>>);

impl WatchLog {
    pub fn add(&mut self, Watched { cell, period }: Watched) {
        let stretches = self.0.entry(cell).or_default();
        let first = stretches.partition_point(|stretch| stretch.until + LEASE < period.from);
        let after = stretches.partition_point(|stretch| stretch.from <= period.until + LEASE).max(first);
        let whole = stretches.drain(first..after).fold(period, Period::hull);
        stretches.insert(first, whole);
        if stretches.len() > MAX_STRETCHES
            && let Some(shortest) = (1..stretches.len() - 1).min_by_key(|&place| stretches[place].length())
        {
            stretches.remove(shortest);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = Watched> {
        self.0
            .iter()
            .flat_map(|(&cell, stretches)| stretches.iter().map(move |&period| Watched { cell, period }))
    }

    pub fn cells(&self) -> impl Iterator<Item = CellId> {
        self.0.keys().copied()
    }

    /// From when anybody first watched the cell, until the last word of it. An owner with no open run sends that only
    /// once a minute, so a shorter time since then is no gap.
    pub fn extent(&self, cell: CellId) -> Option<Period> {
        let stretches = self.0.get(&cell)?;
        Some(stretches.first()?.hull(*stretches.last()?))
    }

    /// The times within the cell's [extent](Self::extent) in which nobody watched it, oldest first.
    pub fn gaps(&self, cell: CellId) -> impl Iterator<Item = Period> {
        let pairs = self.0.get(&cell).into_iter().flat_map(|stretches| stretches.windows(2));
        pairs.map(|pair| Period { from: pair[0].until, until: pair[1].from })
    }

    /// Of any cell.
    pub fn last_gap_end(&self) -> Option<UnixMs> {
        self.0.values().filter_map(|stretches| Some(stretches.get(1..)?.last()?.from)).max()
    }

    /// After clocks were set back, what lies in the future has not been watched yet.
    pub(super) fn forget_after(&mut self, now: UnixMs) {
        for stretches in self.0.values_mut() {
            stretches.retain(|stretch| stretch.from <= now);
            if let Some(last) = stretches.last_mut() {
                last.until = last.until.min(now);
            }
        }
    }
}
