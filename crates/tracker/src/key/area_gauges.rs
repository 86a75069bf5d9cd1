//! The gauges of one class in the areas of a block, where a carpet would be lost in the baseline of the other areas.

use floodwatch_model::shape::Class;

use super::bucket::{Bucket, Leak};
use super::gauges::Arrival;
use crate::baseline::areas::{AREAS, AreaSet, Areas, Grid, MOST_GRIDS};
use crate::baseline::surplus::Surpluses;
use crate::intake::Entry;
use crate::prefetch::Wanted;
use crate::prefix::Prefix;
use crate::thresholds::{BUSY_MARK_SAMPLES, DRAIN_BASELINES, LUMP_S};
use crate::time::{Ms, WINDOWS_MS};

#[derive(Clone, Copy, Default)]
struct AreaGauge {
    baseline_pps: f32,
    bucket: Bucket,
    /// The low bits of the time at which its last rise is over. A wrap can only make the gate pass too much.
    risen_until: u32,
}

impl AreaGauge {
    fn has_risen(&self, now: Ms) -> bool {
        (1..=WINDOWS_MS[2]).contains(&self.risen_until.wrapping_sub(now as u32).into())
    }
}

/// A sample touches the first cache line, and at most one other.
#[derive(Default)]
#[repr(C, align(64))]
pub struct AreaGauges {
    /// A bit for each quiet area of each grid. Those share a gauge, so that a thin carpet adds up.
    quiet: [u32; MOST_GRIDS],
    /// Whether the first grid [has carpets in one area](Grid::has_carpets_in_one_area). Each of its busy areas then has
    /// a gauge too.
    has_each: bool,
    of_quiet: [AreaGauge; MOST_GRIDS],
    of_each: [AreaGauge; AREAS],
}

impl AreaGauges {
    /// Keeps the levels of the gauges from `before`. None if no area needs a gauge.
    pub fn renew(before: Option<Box<Self>>, class: Class, block: Prefix, areas: &Areas) -> Option<Box<Self>> {
        areas.grids(class).next()?;
        let mut gauges = before.unwrap_or_default();
        (gauges.quiet, gauges.has_each) = Default::default();
        for grid in areas.grids(class) {
            let (usual_pps, depth) = (areas.usual_pps(grid), usize::from(grid.depth));
            let (quiet, baseline_pps) = AreaSet::quiet(grid, &usual_pps);
            (gauges.quiet[depth], gauges.of_quiet[depth].baseline_pps) = (quiet.bits, baseline_pps);
            if grid.has_carpets_in_one_area(block) {
                gauges.has_each = true;
                gauges.of_each.iter_mut().zip(usual_pps).for_each(|(it, pps)| it.baseline_pps = pps);
            }
        }
        (gauges.has_each || gauges.quiet != [0; _]).then_some(gauges)
    }

    #[inline]
    pub fn prefetch(&self, block: Prefix, entry: &Entry, wanted: &mut Wanted) {
        let area = Grid { class: entry.class, depth: 0 }.area_of(block, entry.destination);
        wanted.line(self);
        if block.narrower_block_length().is_none() || !block.is_v4() {
            wanted.line(&self.of_each[usize::from(area)]);
        }
    }

    /// Whether the sample's class has risen in its area.
    #[inline]
    pub fn add(&mut self, arrival: Arrival, surpluses: &Surpluses) -> bool {
        let Arrival { now, entry, is_late, doubt_per_s, key: block, .. } = arrival;
        let mut has_risen = false;
        for depth in 0..MOST_GRIDS {
            let has_each = depth == 0 && self.has_each;
            if self.quiet[depth] == 0 && !has_each {
                continue;
            }
            let quiet = self.quiet(entry.class, depth);
            let area = usize::from(quiet.grid.area_of(block, entry.destination));
            let gauge = match quiet.has_area(area) {
                true => &mut self.of_quiet[depth],
                false if has_each => &mut self.of_each[area],
                false => continue,
            };
            let per_s = DRAIN_BASELINES * (gauge.baseline_pps / entry.weight + doubt_per_s)
                + BUSY_MARK_SAMPLES / 32.0;
            let leak = Leak { per_s, mark: BUSY_MARK_SAMPLES, credit_s: if is_late { LUMP_S } else { 0.0 } };
            let mut bucket = gauge.bucket;
            let is_full = bucket.add(arrival.fills_at(), 1.0, leak);
            // A surplus is costly to look up, and matters only to a gauge that is filling.
            if bucket.level > leak.mark / 3.0 && surpluses.has_area_of(quiet.grid, block, entry) {
                continue;
            }
            gauge.bucket = bucket;
            if is_full {
                (gauge.risen_until, has_risen) = ((now + WINDOWS_MS[2]) as u32, true);
            }
        }
        has_risen
    }

    /// The areas of each grid in which the class has lately risen.
    pub fn risen(&self, now: Ms, class: Class) -> impl Iterator<Item = AreaSet> {
        let risen = move |depth: usize| {
            let quiet = self.quiet(class, depth);
            let of_quiet = if self.of_quiet[depth].has_risen(now) { quiet.bits } else { 0 };
            let of_each = match depth == 0 && self.has_each {
                true => AreaSet::of(quiet.grid, |area| self.of_each[area].has_risen(now)).bits,
                false => 0,
            };
            AreaSet { bits: of_quiet | of_each & !quiet.bits, ..quiet }
        };
        (0..MOST_GRIDS).map(risen).filter(|areas| areas.bits != 0)
    }

    /// Each busy area's share of the block's baseline, and zero for a quiet one. None if they have no gauges.
    pub fn busy_shares(&self, grid: Grid) -> Option<[f32; AREAS]> {
        (grid.depth == 0 && self.has_each).then(|| {
            let (quiet, each) = (self.quiet(grid.class, 0), self.of_each.map(|it| it.baseline_pps));
            let all_pps = each.iter().sum::<f32>().max(f32::MIN_POSITIVE);
            std::array::from_fn(|area| if quiet.has_area(area) { 0.0 } else { each[area] / all_pps })
        })
    }

    #[inline]
    fn quiet(&self, class: Class, depth: usize) -> AreaSet {
        AreaSet { grid: Grid { class, depth: depth as u8 }, bits: self.quiet[depth] }
    }
}
