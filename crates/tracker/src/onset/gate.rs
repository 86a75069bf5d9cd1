//! Which classes are worth weighing in which windows, by their plain totals.
//!
//! One pass over the log costs a fiftieth of a weighing. Liars can only add to the totals, so they can make the gate
//! pass too much, but never too little.

use floodwatch_model::shape::{CLASSES, Class, FULL_SEGMENT, Shape, Size};
use floodwatch_rule::sieve::{self, may_be_of_one_size};
use floodwatch_rule::tiers::{self, Demand};

use super::Weighing;
use super::anchor::Anchor;
use super::loud::LoudSamples;
use super::window::Window;
use crate::baseline::areas::{AREAS, AreaSet};
use crate::classes::ClassSet;
use crate::group::Group;
use crate::intake::Entry;
use crate::prefix::Prefix;
use crate::sampling::floor_seconds;
use crate::thresholds::{COLD_BLOCK_SHARE, RECENT_MS, RISE};
use crate::time::{Ms, WINDOWS_MS, seconds};

/// One figure for each window, the shortest first.
type ByWindow<T> = [T; WINDOWS_MS.len()];

#[derive(Clone, Copy, Default)]
struct Total {
    samples: f32,
    packets: f32,
    bits: f32,
    floor_s: f32,
    /// As how many of the key's usual samples they count. That is fewer while a block is logged finely.
    usual_samples: f32,
}

/// Each class's total, by the shortest window that its samples lie in.
#[derive(Default)]
struct Totals(ByWindow<[Total; CLASSES]>);

impl Totals {
    #[inline]
    fn add(&mut self, band: usize, entry: &Entry, usual_samples: f32) {
        let total = &mut self.0[band][entry.class as usize];
        total.samples += 1.0;
        total.usual_samples += usual_samples;
        total.packets += entry.weight;
        total.bits += entry.bits();
        total.floor_s += floor_seconds(entry.weight, entry.length);
    }

    fn sum(&self, window: usize, classes: &[Class], figure: impl Fn(&Total) -> f32) -> f32 {
        let of_band =
            |band: &[Total; CLASSES]| classes.iter().map(|&it| figure(&band[it as usize])).sum::<f32>();
        self.0[..=window].iter().map(of_band).sum()
    }
}

/// The samples of one class in each area of a block, some of whose areas have filled their gauges.
struct AreaCounts {
    risen: AreaSet,
    samples: ByWindow<[f32; AREAS]>,
}

impl Weighing<'_> {
    /// For each group, the risen classes that could be a flood in each of the first `windows`.
    pub(super) fn candidates(&self, anchor: &Anchor, windows: usize) -> Vec<ByWindow<ClassSet>> {
        let Self { now, key, routers, terms, .. } = *self;
        let has_baseline = self.is_warm();
        let (mut totals, mut recent, mut loud) =
            (Totals::default(), ClassSet::default(), LoudSamples::default());
        let risen = key.rise.classes.iter().flat_map(|class| key.gauges.risen_areas(now, class));
        let mut areas = Vec::from_iter(risen.map(|risen| AreaCounts { risen, samples: Default::default() }));
        let indices =
            |group: &Group| Vec::from_iter(group.guarding().iter().filter_map(|&it| routers.index_of(it)));
        let mut guards = Vec::from_iter(terms.groups.iter().map(|group| (indices(group), Totals::default())));
        let drawn_on = key.rise.classes.iter().flat_map(shapes_of).flat_map(sieve::classes);
        let (drawn_on, is_cold_block) = (ClassSet::from_iter(drawn_on.copied()), key.is_cold_block(routers));
        let was_fine = key.fine.end > anchor.earliest - WINDOWS_MS[windows - 1];
        let mut all: ByWindow<f32> = Default::default();
        self.aged(anchor, WINDOWS_MS[windows - 1]).for_each(|(entry, age)| {
            let band = WINDOWS_MS.iter().filter(|&&length| length < age).count();
            all[band] += 1.0;
            if !drawn_on.has(entry.class) {
                return;
            }
            let usual_weight = || key.policy().thinned(entry.class, routers[entry.router].weight);
            let usual_samples = if was_fine { entry.weight / usual_weight() } else { 1.0 };
            totals.add(band, &entry, usual_samples);
            for (_, totals) in guards.iter_mut().filter(|(own, _)| own.contains(&entry.router)) {
                totals.add(band, &entry, usual_samples);
            }
            for counts in areas.iter_mut().filter(|it| with_tails(it.risen.grid.class).contains(&entry.class))
            {
                let area = usize::from(counts.risen.grid.area_of(key.prefix, entry.destination));
                counts.samples[band][area] += 1.0;
            }
            loud.add(self, &entry, band);
            if age <= RECENT_MS {
                recent |= entry.class.into();
            }
        });
        let risen_in = |window: usize| {
            let samples = |classes| totals.sum(window, classes, |it| it.samples);
            let all = if is_cold_block { all[..=window].iter().sum() } else { 0.0 };
            let (usual_of_loud, length_s) = (loud.usual(window), seconds(WINDOWS_MS[window]));
            let has_risen = |&class: &Class| {
                let mut own_areas = areas.iter().filter(|it| it.risen.grid.class == class);
                let doubled = self.doubled_samples(class, WINDOWS_MS[window]) + usual_of_loud[class as usize];
                let mut has_carpet = || own_areas.any(|it| self.could_hold_a_carpet(it, window, doubled));
                let least = key.policy().least_rise(class) + 2.0 * self.doubt_per_s() * length_s;
                let (samples, usual_samples) = (
                    samples(with_tails(class)),
                    totals.sum(window, with_tails(class), |it| it.usual_samples),
                );
                let is_unusual = match has_baseline {
                    true => {
                        samples >= least + doubled
                            && usual_samples >= self.doubled_samples(class, WINDOWS_MS[window])
                    }
                    false => samples >= least + key.gauges.excused_per_s(now, class) * length_s,
                };
                samples >= least.max(COLD_BLOCK_SHARE * all)
                    && (is_unusual || has_carpet())
                    && totals.sum(window, with_tails(class), |it| it.floor_s)
                        >= key.policy().least_floor_s(class) / 2.0
            };
            (key.rise.classes & recent).iter().filter(has_risen).collect()
        };
        let risen: ByWindow<ClassSet> =
            std::array::from_fn(
                |window| if window < windows { risen_in(window) } else { ClassSet::default() },
            );
        let of_group = |(group, (_, own)): (&Group, &(_, Totals))| {
            let totals = if group.is_guard() { own } else { &totals };
            let could_be_found = |window, class| self.could_be_found(group, totals, window, class);
            std::array::from_fn(|window| {
                risen[window].iter().filter(|&it| could_be_found(window, it)).collect()
            })
        };
        terms.groups.iter().zip(&guards).map(of_group).collect()
    }

    /// A carpet that is lost in its block's baseline lies in one prefix of risen areas. The baseline there is at least the
    /// doubt. One turn's samples fill the gauge of a busy area, so that must also have doubled in the window.
    fn could_hold_a_carpet(
        &self,
        AreaCounts { risen, samples }: &AreaCounts,
        window: usize,
        doubled: f32,
    ) -> bool {
        let each = std::array::from_fn(|area| samples[..=window].iter().map(|band| band[area]).sum());
        let risen = self.without_calm_areas(*risen, &each, doubled);
        let demands = shapes_of(risen.grid.class).map(Demand::of);
        let fewest = demands.map(|it| it.for_suspicion().unwrap_or(it).samples).fold(f32::INFINITY, f32::min);
        risen.most_in_one_prefix(each) >= fewest.max(RISE * self.doubt_per_s() * seconds(WINDOWS_MS[window]))
    }

    /// Twice what the class usually has in that time, without its loud routers.
    fn doubled_samples(&self, class: Class, length_ms: Ms) -> f32 {
        2.0 * self.key.gauges.baseline_per_s(class) * seconds(length_ms)
    }

    /// A busy area stays if it has its share of the class's `doubled` samples. Its own level lacks much of the largest
    /// routers' traffic, so calm packets can double that.
    fn without_calm_areas(&self, risen: AreaSet, samples: &[f32; AREAS], doubled: f32) -> AreaSet {
        let (shares, least_rise) =
            (self.key.gauges.busy_shares(risen.grid), self.key.policy().least_rise(risen.grid.class));
        let has_doubled =
            |area: usize| shares[area] == 0.0 || samples[area] >= shares[area] * doubled + least_rise;
        AreaSet::of(risen.grid, |area| risen.has_area(area) && has_doubled(area))
    }

    /// Nothing is left of f samples without the f loudest routers, so only the search for unconfirmed floods can use
    /// those. On a cold key, that finds only what outgrows any service that the key may always have had.
    fn could_be_found(&self, group: &Group, totals: &Totals, window: usize, class: Class) -> bool {
        let (key, liars) = (self.key, group.liars(self.routers));
        let is_presumed = !self.is_warm() && key.rise.naming.baseline_around.is_none();
        let outgrows = |shape: Shape| {
            let sum = |figure: fn(&Total) -> f32| totals.sum(window, sieve::classes(shape), figure);
            let presumed = match is_presumed {
                true => tiers::presumed(shape, narrowest_victim(key.prefix).into(), &self.terms.limits),
                false => Size::default(),
            };
            let usual = tiers::times(presumed, seconds(WINDOWS_MS[window]));
            sum(|it| it.samples) > liars as f32
                || self.seeks_unconfirmed
                    && (sum(|it| it.packets) > usual.pps || sum(|it| it.bits) > usual.bps)
        };
        shapes_of(class).any(outgrows)
    }
}

impl Window<'_> {
    /// The areas of each grid in which the class has risen. A cell's busy area must have doubled in this window.
    pub(super) fn risen_areas(&self, class: Class) -> impl Iterator<Item = AreaSet> {
        let Weighing { now, key, .. } = *self.of;
        let doubled = move |risen: AreaSet| {
            if self.group.is_guard() {
                return risen;
            }
            let mut samples = [0.0; AREAS];
            for entry in self.routers.iter().flat_map(|own| own.entries) {
                if with_tails(class).contains(&entry.class) {
                    samples[usize::from(risen.grid.area_of(key.prefix, entry.destination))] +=
                        self.strides[entry.class as usize] as f32;
                }
            }
            self.of.without_calm_areas(risen, &samples, self.of.doubled_samples(class, self.length_ms))
        };
        key.gauges.risen_areas(now, class).map(doubled).filter(|areas| areas.count() > 0)
    }
}

/// Later fragments are weighed with the packets that they follow.
#[inline]
fn with_tails(class: Class) -> &'static [Class] {
    sieve::classes(match class {
        Class::Amplified => Shape::Amplified,
        Class::Head => Shape::Fragments,
        _ => Shape::Only(class),
    })
}

/// One of each kind of [shape](super::shapes) that a rise in the class can suggest.
pub fn shapes_of(class: Class) -> impl Iterator<Item = Shape> {
    let others: &[Shape] = match class {
        Class::Amplified | Class::Tail | Class::Head => &[Shape::Amplified, Shape::Fragments],
        Class::Udp => &[Shape::Spray(0), Shape::OnePort(0), Shape::Scatter, Shape::Surge],
        Class::Service => &[Shape::Surge],
        _ => &[],
    };
    let lengths = [0, FULL_SEGMENT].into_iter().filter(move |&it| may_be_of_one_size(class, it));
    let whole = (!matches!(class, Class::Udp | Class::Service)).then_some(Shape::Only(class));
    lengths.map(move |it| Shape::OneSize(class, it)).chain(whole).chain(others.iter().copied())
}

/// Of the victims that are the key's to name, one with the lowest limits.
pub(super) fn narrowest_victim(key: Prefix) -> Prefix {
    if key.is_host() { key } else { Prefix::new(key.first(), key.narrower_block_length().unwrap_or(128) - 1) }
}

#[test]
fn two_lengths_stand_for_all_that_the_gate_asks_of_a_shape() {
    let carpet = Prefix::new(0, 120).into();
    let asked = |shape| {
        let demand = Demand::of(shape);
        (
            demand.for_suspicion().unwrap_or(demand).samples,
            tiers::presumed(shape, carpet, &Default::default()).pps,
        )
    };
    for class in Class::ALL {
        for length in (0..=9000).filter(|&it| may_be_of_one_size(class, it)) {
            let own = asked(Shape::OneSize(class, length));
            assert!(shapes_of(class).any(|it| asked(it) == own), "{class:?} of {length} bytes");
        }
    }
}
