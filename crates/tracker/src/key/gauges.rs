//! Leaky buckets that say when a key's samples are worth weighing.
//!
//! They must be as safe as the rule. One bucket that drained at the whole baseline could be emptied by a liar's
//! poisoned baseline, so each of the f largest baselines drains only its own router's bucket.

use floodwatch_model::shape::{CLASSES, Class, Size};

use super::area_gauges::AreaGauges;
use super::bucket::{Bucket, Leak};
use super::router_table::RouterTable;
use crate::baseline::Baselines;
use crate::baseline::areas::{AREAS, AreaSet, Grid};
use crate::baseline::surplus::Surpluses;
use crate::classes::ClassSet;
use crate::intake::Entry;
use crate::prefetch::Wanted;
use crate::prefix::Prefix;
use crate::routers::{RouterIndex, Routers};
use crate::sampling::{SamplingPolicy, floor_seconds, larger, smaller};
use crate::thresholds::{BUSY_MARK_SAMPLES, DRAIN_BASELINES, LUMP_S, SELDOM_PER_S};
use crate::time::{LONGEST_WINDOW_MS, Ms, seconds};

/// One cache line.
#[derive(Default)]
#[repr(align(64))]
struct ClassGauges {
    /// As [`Gauges::baseline_per_s`].
    baseline_per_s: f32,
    excuse: Excuse,
    prompt: Bucket,
    late: Bucket,
    /// In seconds at the floor.
    volume: Bucket,
    loud: RouterTable<LoudRouter>,
    areas: Option<Box<AreaGauges>>,
}

/// While a key is cold, a rate of one class that its other traffic explains.
#[derive(Clone, Copy, Default)]
pub struct Excuse {
    per_s: f32,
    /// The low bits of the time at which it lapses. It also ends when the key learns and is warm.
    until: u32,
}

impl Excuse {
    pub fn new(per_s: f32, until: Ms) -> Self {
        Self { per_s, until: until as u32 }
    }

    /// Zero once it has lapsed.
    #[inline]
    fn per_s(self, now: Ms) -> f32 {
        if self.left_ms(now) > 0 { self.per_s } else { 0.0 }
    }

    #[inline]
    fn left_ms(self, now: Ms) -> Ms {
        self.until.wrapping_sub(now as u32).cast_signed().into()
    }
}

/// A router with one of the f largest baselines of a class.
#[derive(Clone, Copy)]
struct LoudRouter {
    baseline_pps: f32,
    bucket: Bucket,
}

/// A calm sample reads only its last two fields.
#[derive(Default)]
#[repr(C)]
pub struct Gauges {
    baselines_per_s: [f32; CLASSES],
    /// All classes, in seconds at a ceiling that the operator has set.
    ceiling: Bucket,
    gauged: ClassSet,
    /// In the order of the classes that are `gauged`. Most keys have only a few.
    classes: Box<[ClassGauges]>,
}

/// A sample on its way into a key's gauges.
#[derive(Clone, Copy)]
pub struct Arrival<'a> {
    pub now: Ms,
    pub entry: &'a Entry,
    pub is_late: bool,
    /// As [`Routers::doubt_per_s`].
    pub doubt_per_s: f32,
    pub key_length: u8,
    pub policy: SamplingPolicy,
}

impl Arrival<'_> {
    /// The time at which it fills a bucket. If a long turn's samples all came at its end, every busy key would rise, and
    /// weighing those would make the next turn as long.
    #[inline]
    pub fn fills_at(&self) -> Ms {
        if self.is_late { self.now } else { self.entry.at }
    }
}

impl Gauges {
    #[inline]
    fn of(&self, class: Class) -> Option<&ClassGauges> {
        self.gauged.has(class).then(|| &self.classes[self.gauged.rank(class)])
    }

    #[inline(always)]
    fn of_mut(&mut self, class: Class) -> &mut ClassGauges {
        if !self.gauged.has(class) {
            self.add_class(class);
        }
        &mut self.classes[self.gauged.rank(class)]
    }

    #[cold]
    fn add_class(&mut self, class: Class) {
        let mut classes = std::mem::take(&mut self.classes).into_vec();
        classes.reserve_exact(1);
        let new = ClassGauges { baseline_per_s: self.baseline_per_s(class), ..ClassGauges::default() };
        classes.insert(self.gauged.rank(class), new);
        (self.classes, self.gauged) = (classes.into(), self.gauged | class.into());
    }

    /// Asks for the class's gauges, and gives a guess at their place for [`Self::prefetch_parts`].
    #[inline(always)]
    pub fn prefetch_class(&self, class: Class, wanted: &mut Wanted) -> u8 {
        let place = if self.gauged.has(class) { self.gauged.rank(class) as u8 } else { u8::MAX };
        self.classes.get(usize::from(place)).into_iter().for_each(|it| wanted.line(it));
        place
    }

    /// Asks for what the gauges in that place point to.
    #[inline(always)]
    pub fn prefetch_parts(&self, place: u8, key_length: u8, entry: &Entry, wanted: &mut Wanted) {
        if let Some(gauges) = self.classes.get(usize::from(place)) {
            gauges.loud.prefetch(entry.router, wanted);
            gauges.areas.iter().for_each(|areas| areas.prefetch(key_length, entry.destination, wanted));
        }
    }

    pub fn prefetch_all(&self, wanted: &mut Wanted) {
        wanted.list(&self.classes);
    }

    /// Asks for the gauges of areas, which each round of learning sets anew.
    pub fn prefetch_areas(&self, wanted: &mut Wanted) {
        self.classes.iter().flat_map(|it| &it.areas).for_each(|it| wanted.list(std::slice::from_ref(&**it)));
    }

    /// A class's baseline in samples a second, without the part that liars could have poisoned.
    pub fn baseline_per_s(&self, class: Class) -> f32 {
        self.baselines_per_s[class as usize]
    }

    /// None unless the router has one of the f largest baselines of the class.
    #[inline]
    pub fn loud_baseline_pps(&self, router: RouterIndex, class: Class) -> Option<f32> {
        Some(self.of(class)?.loud.get(router)?.baseline_pps)
    }

    /// Zero unless the class has an [`Excuse`].
    pub fn excused_per_s(&self, now: Ms, class: Class) -> f32 {
        self.of(class).map_or(0.0, |gauges| gauges.excuse.per_s(now))
    }

    pub fn excuse(&mut self, class: Class, excuse: Excuse) {
        self.of_mut(class).excuse = excuse;
    }

    /// How long it is until the first lapses.
    pub fn all_excuses_last_ms(&self, now: Ms) -> Ms {
        let excuses = self.classes.iter().map(|it| it.excuse).filter(|it| it.per_s(now) > 0.0);
        excuses.map(|it| it.left_ms(now)).min().unwrap_or(Ms::MAX)
    }

    pub fn end_excuses(&mut self) {
        self.classes.iter_mut().for_each(|gauges| gauges.excuse = Excuse::default());
    }

    pub fn has_loud_routers(&self) -> bool {
        self.classes.iter().any(|it| !it.loud.is_empty())
    }

    /// Whether the sample's class has risen, in the whole key or in the sample's area of a block.
    #[inline(always)]
    pub fn add(&mut self, arrival: Arrival, surpluses: &Surpluses) -> bool {
        arrival.policy.can_flood(arrival.entry.class) && {
            let gauges = self.of_mut(arrival.entry.class);
            let has_risen = gauges.add(arrival);
            match &mut gauges.areas {
                Some(areas) => has_risen | areas.add(arrival, surpluses),
                None => has_risen,
            }
        }
    }

    /// The areas of each of a block's grids in which the class has lately risen.
    pub fn risen_areas(&self, now: Ms, class: Class) -> impl Iterator<Item = AreaSet> {
        self.areas(class).into_iter().flat_map(move |areas| areas.risen(now, class))
    }

    /// Each busy area's share of its block's baseline. It is zero for a quiet one, and for one with no gauge.
    pub fn busy_shares(&self, grid: Grid) -> [f32; AREAS] {
        self.areas(grid.class).and_then(|areas| areas.busy_shares(grid)).unwrap_or_default()
    }

    fn areas(&self, class: Class) -> Option<&AreaGauges> {
        self.of(class)?.areas.as_deref()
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
        let mut all_per_s = baselines.shared.each_ref().map(|it| it.prior + it.pool_baseline);
        let mut busy = Vec::new();
        for row in &baselines.rows {
            // The baselines of [absent](super::absent) routers count only as far as they exceed the others'. With half of
            // them, the gauge could drain as fast as a flood of three baselines fills it.
            let share = if routers[row.router].is_in_service() { 1.0 } else { 0.25 };
            let per_s = share * row.baseline_pps / policy.thinned(row.class, routers[row.router].weight);
            match per_s >= SELDOM_PER_S {
                true => busy.push((row, per_s)),
                false => all_per_s[row.class as usize] += per_s,
            }
        }
        busy.sort_unstable_by_key(|&(row, per_s)| (row.class as u64) << 32 | u64::from(!per_s.to_bits()));
        let mut busy = &busy[..];
        for class in Class::ALL {
            let same;
            (same, busy) = busy.split_at(busy.partition_point(|(row, _)| row.class == class));
            let (loud, rest) = same.split_at(routers.liars().min(same.len()));
            let baseline_per_s = all_per_s[class as usize] + rest.iter().map(|it| it.1).sum::<f32>();
            self.baselines_per_s[class as usize] = baseline_per_s;
            // A smaller baseline hides nothing that has the floor.
            let can_hide = !key.is_host() && {
                let weight = policy.thinned(class, routers.typical_weight);
                baseline_per_s * floor_seconds(weight, policy.usual_length(class))
                    >= policy.least_floor_s(class)
                    || !loud.is_empty()
            };
            if !self.gauged.has(class) && loud.is_empty() && !can_hide {
                continue;
            }
            let gauges = self.of_mut(class);
            let loud = loud.iter().map(|&(row, _)| {
                let bucket = gauges.loud.get(row.router).map(|before| before.bucket).unwrap_or_default();
                (row.router, LoudRouter { baseline_pps: row.baseline_pps, bucket })
            });
            (gauges.baseline_per_s, gauges.loud) = (baseline_per_s, RouterTable::new(loud));
            let before = gauges.areas.take();
            gauges.areas =
                can_hide.then(|| AreaGauges::renew(before, class, key, &baselines.areas)).flatten();
        }
    }
}

impl ClassGauges {
    /// Whether the class has risen, and has a good part of the floor.
    #[inline(always)]
    fn add(&mut self, arrival: Arrival) -> bool {
        let Arrival { now, entry, is_late, doubt_per_s, policy, .. } = arrival;
        let least = policy.least_floor_s(entry.class);
        let leak = Leak { per_s: least, mark: least / 8.0, credit_s: 0.0 };
        if !self.volume.add(arrival.fills_at(), floor_seconds(entry.weight, entry.length), leak) {
            return false;
        }
        let least_rise = policy.least_rise(entry.class);
        let (bucket, baseline_per_s, least_rise) = match self.loud.get_mut(entry.router) {
            Some(loud) => (&mut loud.bucket, loud.baseline_pps / entry.weight, least_rise / 2.0),
            None if is_late => (&mut self.late, self.baseline_per_s, least_rise),
            None => {
                let excused_per_s = self.excuse.per_s(now) / DRAIN_BASELINES;
                (&mut self.prompt, larger(self.baseline_per_s, excused_per_s), least_rise)
            }
        };
        let baseline_per_s = baseline_per_s + doubt_per_s;
        let leak = Leak {
            per_s: DRAIN_BASELINES * baseline_per_s + least_rise / 32.0,
            mark: larger(
                smaller(1.5 + baseline_per_s * seconds(LONGEST_WINDOW_MS), BUSY_MARK_SAMPLES),
                least_rise,
            ),
            credit_s: if is_late { LUMP_S } else { 0.0 },
        };
        bucket.add(arrival.fills_at(), 1.0, leak)
    }
}
