//! When a table's flood began and was last seen, and so its rate.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use floodwatch_model::claim::{LONGEST_MS, Row, Size, Table, WINDOWS_MS};
use floodwatch_rule::poisson::by_chance;

use super::tiers;
use super::trim::trimmed;

/// Traffic that spans no more than this is one burst: 50 ms, and a little for jitter in its delivery.
pub const BURST_MS: u16 = 54;
/// A long window remembers a flood that is over. Only this long after its last samples does it still count.
pub const RECENT_MS: u16 = 2000;

/// Up to this many in a window, calm samples come by chance alone. More of them swing with their traffic.
const SPARSE: f32 = 6.0;

/// How many of a flood's earliest and of its latest samples may be strays, given the calm traffic in its window.
/// Only recent samples can be its latest, so only that time's calm is among those, as far as calm is sparse.
pub fn strays(samples: f32, normal: f32, window: usize) -> [f32; 2] {
    let recent = (f32::from(RECENT_MS) / WINDOWS_MS[window] as f32).min(1.0);
    let strays = |normal| (samples / 32.0 + by_chance(normal)).min(samples / 2.0 - 0.5).max(0.0);
    [normal, f32::max(normal * recent, normal - SPARSE)].map(strays)
}

/// A flood's ages, as in a [`Row`], that the loudest routers cannot stretch.
#[derive(Default)]
pub struct Timing {
    pub first: u16,
    pub last: u16,
    pub latest: u16,
    /// `first`, with the time that the skipped samples took.
    pub lasted: u16,
}

impl Timing {
    /// None unless the traffic is recent.
    pub fn of(table: &Table, loudest: usize) -> Option<Self> {
        let mut counts: Vec<u32> = table.rows.iter().map(|row| row.samples).collect();
        let place = counts.len().checked_sub(loudest + 1)?;
        let most = *counts.select_nth_unstable(place).1;
        let samples = trimmed(table.rows.iter().map(|row| row.samples as f32), loudest);
        let normal = table.normal + trimmed(table.rows.iter().map(|row| row.normal), loudest);
        let [early, late] = strays(samples, normal.max(0.0), table.window.into()).map(f32::floor);
        // One calm sample can make a whole row look recent, with all that it has of a flood that is over.
        let rows = table.rows.iter().filter(|row| row.samples > 0).count().saturating_sub(loudest).max(1);
        let late = match WINDOWS_MS[usize::from(table.window)] {
            LONGEST_MS => (late * samples / rows as f32).min(samples / 2.0 - 0.5).floor().max(late),
            _ => late,
        };
        // The age by which the rows have more samples than that, without the loudest among them.
        let rank = |strays: f32, order: fn(&Row) -> i32| {
            let rows = table.rows.iter().filter(|row| row.samples > 0);
            let mut rows: Vec<_> = rows.map(|row| (order(row), row.samples)).collect();
            rows.sort_unstable();
            let (mut left_out, mut kept) = (BinaryHeap::new(), 0.0);
            let found = rows.into_iter().find(|row| {
                left_out.push(Reverse(row.1));
                if left_out.len() > loudest {
                    kept += left_out.pop().map_or(0.0, |least| least.0 as f32);
                }
                kept > strays
            });
            found.map(|row| row.0.unsigned_abs() as u16)
        };
        let first = rank(early, |row| -i32::from(row.first_ms))?;
        let [skipped, counted] = [early, samples].map(|samples| samples + loudest as f32 * most as f32);
        // A start that is dated late raises the rate, and for a service the rate is all there is to go by.
        let share = if tiers::is_service(table.shape) { 0.0 } else { 1.0 - skipped / counted };
        let lasted = (f32::from(first.max(1)) / share.max(0.0)) as u32;
        Some(Self {
            first,
            lasted: lasted.min(WINDOWS_MS[usize::from(table.window)]) as u16,
            last: rank(late, |row| row.last_ms.into())?,
            latest: rank(late, |row| row.latest_ms.into()).filter(|&latest| latest <= RECENT_MS)?,
        })
    }

    pub fn reaches(&self, limit: Size, table: &Table, loudest: usize) -> bool {
        self.counted_multiple(limit, table, loudest) >= 1.0
    }

    /// What has lasted under a second needs a higher rate, by the root of how short it is.
    pub fn counted_multiple(&self, limit: Size, table: &Table, loudest: usize) -> f32 {
        self.multiple_of(limit, table, loudest) * self.seconds().sqrt().min(1.0)
    }

    pub fn pps(&self, table: &Table, loudest: usize) -> f32 {
        self.multiple_of(Size { pps: 1.0, bps: f32::INFINITY }, table, loudest)
    }

    pub fn share_of_window(&self, table: &Table) -> f32 {
        self.seconds() * 1e3 / WINDOWS_MS[usize::from(table.window)] as f32
    }

    fn seconds(&self) -> f32 {
        f32::from(self.lasted.max(BURST_MS)) / 1e3
    }

    /// How many times `limit` the rate is, in packets or in bits.
    pub fn multiple_of(&self, limit: Size, table: &Table, loudest: usize) -> f32 {
        // A row that began earlier counts only for its share of this time.
        let sum = |figure: fn(&Row) -> f32| {
            let share =
                |row: &Row| f32::from(self.lasted.max(1)) / f32::from(row.first_ms.max(self.lasted).max(1));
            trimmed(table.rows.iter().map(|row| figure(row).max(0.0) * share(row)), loudest)
        };
        (sum(|row| row.packets) / limit.pps).max(sum(|row| row.bits) / limit.bps) / self.seconds()
    }
}
