//! Leaky buckets that say when a key's samples are worth weighing.
//!
//! They must be as safe as the rule. One bucket that drained at the whole baseline could be emptied by a liar's
//! poisoned baseline, so each of the f largest baselines drains only its own router's bucket.

use branches::prefetch_read_data;
use floodwatch_model::shape::{CLASSES, Class, Size};

use super::router_table::RouterTable;
use crate::baseline::Baselines;
use crate::baseline::areas::{AREAS, AreaSet, Grid};
use crate::baseline::surplus::Surpluses;
use crate::intake::Entry;
use crate::prefix::Prefix;
use crate::routers::{RouterIndex, Routers};
use crate::sampling::{SamplingPolicy, floor_seconds};
use crate::thresholds::{BUSY_MARK_SAMPLES, DRAIN_BASELINES, LUMP_S, SELDOM_PER_S};
use crate::time::{LONG_AGO, LONGEST_WINDOW_MS, Ms, WINDOWS_MS, seconds};

#[derive(Clone, Copy, Debug, Default)]
struct Bucket {
    level: f32,
    /// The low bits of the time at which it was last filled.
    at: u32,
}

/// How a bucket drains, and when it counts as full.
#[derive(Clone, Copy)]
struct Leak {
    per_s: f32,
    mark: f32,
    credit_s: f32,
}

impl Bucket {
    /// Whether it is now up to the mark.
    #[inline]
    fn add(&mut self, now: Ms, amount: f32, leak: Leak) -> bool {
        let drained = (now as u32).wrapping_sub(self.at) as f32 * 1e-3 * leak.per_s;
        let left = (self.level - drained).max(-leak.credit_s * leak.per_s);
        *self = Self { level: left.min(1.5 * leak.mark) + amount, at: now as u32 };
        self.level >= leak.mark
    }
}

#[derive(Clone, Copy, Debug, Default)]
#[repr(align(32))]
struct ClassGauges {
    /// The class's baseline in samples a second, but for the loud routers'.
    baseline_per_s: f32,
    has_loud_routers: bool,
    has_area_gauges: bool,
    prompt: Bucket,
    late: Bucket,
    /// In seconds at the floor.
    volume: Bucket,
}

/// A router with one of the f largest baselines of a class.
#[derive(Clone, Copy)]
struct LoudRouter {
    baseline_pps: f32,
    bucket: Bucket,
}

/// Some areas of a block, in which a carpet would be lost in the baseline of the others.
#[derive(Clone, Copy)]
struct AreaGauge {
    baseline_pps: f32,
    bucket: Bucket,
    risen_at: Ms,
}

impl AreaGauge {
    const EMPTY: Self = Self { baseline_pps: 0.0, bucket: Bucket { level: 0.0, at: 0 }, risen_at: LONG_AGO };

    fn has_risen(&self, now: Ms) -> bool {
        now < self.risen_at + WINDOWS_MS[2]
    }
}

/// The quiet areas of a grid share a gauge, so that a thin carpet adds up.
struct GridGauges {
    quiet: AreaSet,
    of_quiet: AreaGauge,
    /// One for each of the others, if the grid [has carpets in one area](Grid::has_carpets_in_one_area).
    of_each: Option<Box<[AreaGauge; AREAS]>>,
}

#[derive(Default)]
#[repr(C)]
pub struct Gauges {
    loud: RouterTable<LoudRouter>,
    grids: Vec<GridGauges>,
    /// All classes, in seconds at a ceiling that the operator has set.
    ceiling: Bucket,
    classes: [ClassGauges; CLASSES],
}

/// A sample on its way into a key's gauges.
#[derive(Clone, Copy)]
pub struct Arrival<'a> {
    pub now: Ms,
    pub entry: &'a Entry,
    pub is_late: bool,
    /// As [`Routers::doubt_per_s`].
    pub doubt_per_s: f32,
}

impl Gauges {
    #[inline]
    pub fn prefetch(&self, class: Class) {
        prefetch_read_data::<_, 0>(&self.classes[class as usize]);
        prefetch_read_data::<_, 0>(&self.loud);
    }

    #[inline]
    pub fn prefetch_loud(&self, entry: &Entry) {
        if self.classes[entry.class as usize].has_loud_routers {
            self.loud.prefetch((entry.router, entry.class));
        }
    }

    /// A class's baseline in samples a second, without the part that liars could have poisoned.
    pub fn baseline_per_s(&self, class: Class) -> f32 {
        self.classes[class as usize].baseline_per_s
    }

    /// None unless the router has one of the f largest baselines of the class.
    #[inline]
    pub fn loud_baseline_pps(&self, router: RouterIndex, class: Class) -> Option<f32> {
        let loud = self.classes[class as usize].has_loud_routers.then(|| self.loud.get((router, class)));
        loud.flatten().map(|loud| loud.baseline_pps)
    }

    pub fn has_loud_routers(&self) -> bool {
        !self.loud.is_empty()
    }

    /// Whether the sample's class has risen, and has a good part of the floor.
    #[inline]
    pub fn add(
        &mut self,
        Arrival { now, entry, is_late, doubt_per_s }: Arrival,
        policy: SamplingPolicy,
    ) -> bool {
        let (gauges, least) = (&mut self.classes[entry.class as usize], policy.least_floor_s(entry.class));
        let leak = Leak { per_s: least, mark: least / 8.0, credit_s: 0.0 };
        if !policy.can_flood(entry.class)
            || !gauges.volume.add(now, floor_seconds(entry.weight, entry.length), leak)
        {
            return false;
        }
        let loud = gauges.has_loud_routers.then(|| self.loud.get_mut((entry.router, entry.class))).flatten();
        let least_rise = policy.least_rise(entry.class);
        let (bucket, baseline_per_s, least_rise) = match loud {
            Some(loud) => (&mut loud.bucket, loud.baseline_pps / entry.weight, least_rise / 2.0),
            None if is_late => (&mut gauges.late, gauges.baseline_per_s, least_rise),
            None => (&mut gauges.prompt, gauges.baseline_per_s, least_rise),
        };
        let baseline_per_s = baseline_per_s + doubt_per_s;
        let leak = Leak {
            per_s: DRAIN_BASELINES * baseline_per_s + least_rise / 32.0,
            mark: (1.5 + baseline_per_s * seconds(LONGEST_WINDOW_MS)).min(BUSY_MARK_SAMPLES).max(least_rise),
            credit_s: if is_late { LUMP_S } else { 0.0 },
        };
        bucket.add(now, 1.0, leak)
    }

    /// Whether the sample's class has risen in its area of its block.
    #[inline]
    pub fn add_to_areas(
        &mut self,
        Arrival { now, entry, is_late, doubt_per_s }: Arrival,
        block: Prefix,
        surpluses: &Surpluses,
    ) -> bool {
        let fills = |GridGauges { quiet, of_quiet, of_each }: &mut GridGauges| {
            let gauge = match quiet.has(block, entry.destination) {
                true => of_quiet,
                false => &mut of_each.as_mut()?[usize::from(quiet.grid.area_of(block, entry.destination))],
            };
            let per_s = DRAIN_BASELINES * (gauge.baseline_pps / entry.weight + doubt_per_s)
                + BUSY_MARK_SAMPLES / 32.0;
            let leak = Leak { per_s, mark: BUSY_MARK_SAMPLES, credit_s: if is_late { LUMP_S } else { 0.0 } };
            let mut bucket = gauge.bucket;
            let is_full = bucket.add(now, 1.0, leak);
            // A surplus is costly to look up, and matters only to a gauge that is filling.
            if bucket.level > leak.mark / 3.0 && surpluses.has_area_of(quiet.grid, block, entry) {
                return None;
            }
            gauge.bucket = bucket;
            is_full.then(|| gauge.risen_at = now)
        };
        let grids = self.grids.iter_mut().filter(|it| it.quiet.grid.class == entry.class);
        self.classes[entry.class as usize].has_area_gauges && grids.filter_map(fills).count() > 0
    }

    /// The areas of each of a block's grids in which the class has lately risen.
    pub fn risen_areas(&self, now: Ms, class: Class) -> impl Iterator<Item = AreaSet> {
        let risen = move |GridGauges { quiet, of_quiet, of_each }: &GridGauges| {
            let has_risen = |area: usize| match quiet.has_area(area) {
                true => of_quiet.has_risen(now),
                false => of_each.as_ref().is_some_and(|each| each[area].has_risen(now)),
            };
            (of_quiet.has_risen(now) || of_each.is_some()).then(|| AreaSet::of(quiet.grid, has_risen))
        };
        let grids = self.grids.iter().filter(move |it| it.quiet.grid.class == class);
        grids.filter_map(risen).filter(|areas| areas.count() > 0)
    }

    /// Each busy area's share of its block's baseline. It is zero for a quiet one, and for one with no gauge.
    pub fn busy_shares(&self, grid: Grid) -> [f32; AREAS] {
        let own = self.grids.iter().find(|it| it.quiet.grid == grid);
        let Some(GridGauges { quiet, of_each: Some(each), .. }) = own else { return [0.0; AREAS] };
        let all_pps = each.iter().map(|it| it.baseline_pps).sum::<f32>().max(f32::MIN_POSITIVE);
        std::array::from_fn(|area| if quiet.has_area(area) { 0.0 } else { each[area].baseline_pps / all_pps })
    }

    fn set_areas(&mut self, block: Prefix, baselines: &Baselines, routers: &Routers, policy: SamplingPolicy) {
        let mut before = std::mem::take(&mut self.grids);
        for (class, gauges) in Class::ALL.into_iter().zip(&mut self.classes) {
            // A smaller baseline hides nothing that has the floor.
            let each_s =
                floor_seconds(policy.thinned(class, routers.typical_weight), policy.usual_length(class));
            let can_hide =
                gauges.baseline_per_s * each_s >= policy.least_floor_s(class) || gauges.has_loud_routers;
            gauges.has_area_gauges = false;
            for grid in can_hide.then(|| baselines.areas.grids(class)).into_iter().flatten() {
                let usual_pps = baselines.areas.usual_pps(grid);
                let (quiet, baseline_pps) = AreaSet::quiet(grid, &usual_pps);
                let before = before.iter_mut().find(|it| it.quiet.grid == grid);
                let (of_quiet, of_each) =
                    before.map_or((AreaGauge::EMPTY, None), |it| (it.of_quiet, it.of_each.take()));
                let of_each = grid.has_carpets_in_one_area(block).then(|| {
                    let mut each = of_each.unwrap_or_else(|| Box::new([AreaGauge::EMPTY; _]));
                    each.iter_mut().zip(usual_pps).for_each(|(it, pps)| it.baseline_pps = pps);
                    each
                });
                if quiet.count() > 0 || of_each.is_some() {
                    self.grids.push(GridGauges {
                        quiet,
                        of_quiet: AreaGauge { baseline_pps, ..of_quiet },
                        of_each,
                    });
                    gauges.has_area_gauges = true;
                }
            }
        }
    }

    /// Whether all of a host's traffic has half of the operator's `ceiling`.
    #[inline]
    pub fn add_volume(&mut self, now: Ms, entry: &Entry, ceiling: Size) -> bool {
        let seconds = (entry.weight / ceiling.pps).max(entry.bits() / ceiling.bps);
        self.ceiling.add(now, seconds, Leak { per_s: 0.5, mark: 1.0 / 16.0, credit_s: 0.0 })
    }

    pub fn set_drains(
        &mut self,
        key: Prefix,
        baselines: &Baselines,
        routers: &Routers,
        policy: SamplingPolicy,
    ) {
        for (gauges, shared) in self.classes.iter_mut().zip(&baselines.shared) {
            gauges.baseline_per_s = shared.prior + shared.pool_baseline;
            gauges.has_loud_routers = false;
        }
        let mut busy = Vec::new();
        for row in &baselines.rows {
            // The baselines of [absent](super::absent) routers can count for as little as half.
            let share = if routers[row.router].is_in_service() { 1.0 } else { 0.5 };
            let per_s = share * row.baseline_pps / policy.thinned(row.class, routers[row.router].weight);
            match per_s >= SELDOM_PER_S {
                true => busy.push((row, per_s)),
                false => self.classes[row.class as usize].baseline_per_s += per_s,
            }
        }
        busy.sort_unstable_by_key(|&(row, per_s)| (row.class as u64) << 32 | u64::from(!per_s.to_bits()));
        let mut all_loud = Vec::new();
        for same in busy.chunk_by(|one, next| one.0.class == next.0.class) {
            let class = same[0].0.class as usize;
            let (loud, rest) = same.split_at(routers.liars().min(same.len()));
            self.classes[class].baseline_per_s += rest.iter().map(|&(_, per_s)| per_s).sum::<f32>();
            self.classes[class].has_loud_routers = !loud.is_empty();
            all_loud.extend(loud.iter().map(|&(row, _)| {
                let bucket = self.loud.get_mut(row.order()).map(|before| before.bucket).unwrap_or_default();
                (row.order(), LoudRouter { baseline_pps: row.baseline_pps, bucket })
            }));
        }
        self.loud = RouterTable::new(all_loud);
        self.set_areas(key, baselines, routers, policy);
    }
}
