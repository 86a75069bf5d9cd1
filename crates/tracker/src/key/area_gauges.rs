//! The gauges of one class in the areas of a block, where a carpet would be lost in the baseline of the other areas.

use floodwatch_model::shape::Class;

use super::bucket::{Bucket, Leak};
use super::gauges::Arrival;
use crate::baseline::areas::{AREAS, AreaSet, Areas, Cut, Grid, MOST_GRIDS};
use crate::baseline::surplus::Surpluses;
use crate::prefetch::Wanted;
use crate::prefix::Prefix;
use crate::thresholds::{BUSY_MARK_SAMPLES, DRAIN_BASELINES, LUMP_S};
use crate::time::{Ms, WINDOWS_MS};

/// The blocks of IPv4 that are wider than a /24. Their busy areas have no gauges.
const WIDE_V4_LENGTHS: std::ops::Range<u8> = 112..120;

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
        let grids = || areas.iter().filter(|(grid, _)| grid.class == class);
        grids().next()?;
        let mut gauges = before.unwrap_or_default();
        (gauges.quiet, gauges.has_each) = Default::default();
        for (grid, levels) in grids() {
            let (usual_pps, depth) = (levels.usual(), usize::from(grid.depth));
            let (quiet, baseline_pps) = AreaSet::quiet(grid, &usual_pps);
            (gauges.quiet[depth], gauges.of_quiet[depth].baseline_pps) = (quiet.bits, baseline_pps);
            if grid.has_carpets_in_one_area(block) {
                gauges.has_each = true;
                gauges.of_each.iter_mut().zip(usual_pps).for_each(|(it, pps)| it.baseline_pps = pps);
            }
        }
        (gauges.has_each || gauges.quiet != [0; _]).then_some(gauges)
    }

    #[inline(always)]
    pub fn prefetch(&self, block_length: u8, address: u128, wanted: &mut Wanted) {
        wanted.line(self);
        if !WIDE_V4_LENGTHS.contains(&block_length) {
            wanted.line(&self.of_each[usize::from(Cut::of(block_length, 0).area_of(address))]);
        }
    }

    /// Whether the sample's class has risen in its area.
    #[inline(always)]
    pub fn add(&mut self, arrival: Arrival, surpluses: &Surpluses) -> bool {
        let has_risen = self.add_to_grid(0, arrival, surpluses);
        if self.quiet[1..] == [0; MOST_GRIDS - 1] {
            has_risen
        } else {
            has_risen | self.add_deeper(arrival, surpluses)
        }
    }

    #[inline(never)]
    fn add_deeper(&mut self, arrival: Arrival, surpluses: &Surpluses) -> bool {
        (1..MOST_GRIDS)
            .fold(false, |has_risen, depth| has_risen | self.add_to_grid(depth, arrival, surpluses))
    }

    #[inline(always)]
    fn add_to_grid(&mut self, depth: usize, arrival: Arrival, surpluses: &Surpluses) -> bool {
        let Arrival { now, entry, is_late, doubt_per_s, key_length, .. } = arrival;
        let (quiet, has_each) = (self.quiet(entry.class, depth), depth == 0 && self.has_each);
        let area = usize::from(Cut::of(key_length, depth as u8).area_of(entry.destination));
        let gauge = match quiet.has_area(area) {
            true => &mut self.of_quiet[depth],
            false if has_each => &mut self.of_each[area],
            false => return false,
        };
        let per_s =
            DRAIN_BASELINES * (gauge.baseline_pps / entry.weight + doubt_per_s) + BUSY_MARK_SAMPLES / 32.0;
        let leak = Leak { per_s, mark: BUSY_MARK_SAMPLES, credit_s: if is_late { LUMP_S } else { 0.0 } };
        let mut bucket = gauge.bucket;
        let is_full = bucket.add(arrival.fills_at(), 1.0, leak);
        // A surplus is costly to look up, and matters only to a gauge that is filling.
        if bucket.level > leak.mark / 3.0
            && surpluses.has_area_of(quiet.grid, Prefix::new(entry.destination, key_length), entry)
        {
            return false;
        }
        gauge.bucket = bucket;
        if is_full {
            gauge.risen_until = (now + WINDOWS_MS[2]) as u32;
        }
        is_full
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
