//! What samplers' own counts of packets say about the rate that their records are scaled by (RFC 5476, section 6.5.3).

use foldhash::HashMap;

use super::fields::{Field, Fields, Values};
use super::template::Digests;
use crate::quality::COUNTED_SAMPLES;
use crate::timing::{Micros, SECOND};

const MAX_SAMPLERS: usize = 2048;
/// A sampler whose counts no longer come has been removed. Routers repeat their options every half hour by default.
const MEMORY: Micros = 3600 * SECOND;

/// Samplers, by the last six bits of their numbers.
#[derive(Clone, Copy, Default)]
pub struct SamplerSet(u64);

impl SamplerSet {
    /// What names no sampler may be of any.
    #[inline]
    pub fn add(&mut self, sampler: Option<u64>) {
        self.0 |= sampler.map_or(u64::MAX, |number| 1 << (number % 64));
    }

    pub fn meets(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }
}

/// One exporting process's.
#[derive(Default)]
pub struct SamplerCounts {
    /// By the sampler, the interface and any other scope of the options.
    samplers: HashMap<[u64; 3], Counted>,
}

#[derive(Default)]
struct Counted {
    heard: Micros,
    observed: u64,
    selected: u64,
    rate: f32,
    sampler: SamplerSet,
}

impl SamplerCounts {
    pub fn on_options(
        &mut self,
        now: Micros,
        fields: Fields,
        values: &Values,
        digests: impl Fn() -> Digests,
    ) {
        let key = [values[Field::Sampler], values[Field::Input], digests().keys];
        if !fields.has(Field::PacketsObserved)
            || self.samplers.len() == MAX_SAMPLERS && !self.samplers.contains_key(&key)
        {
            return;
        }
        let (observed, selected) = (values[Field::PacketsObserved], values[Field::PacketsSelected]);
        // The first counts may be of months at another rate.
        let counted =
            self.samplers.entry(key).or_insert(Counted { observed, selected, ..Counted::default() });
        counted.heard = now;
        counted.sampler.add(fields.has(Field::Sampler).then(|| values[Field::Sampler]));
        match observed.checked_sub(counted.observed).zip(selected.checked_sub(counted.selected)) {
            Some((_, taken)) if (taken as f32) < COUNTED_SAMPLES => return,
            Some((seen, taken)) => counted.rate = seen as f32 / taken as f32,
            None => {}
        }
        (counted.observed, counted.selected) = (observed, selected);
    }

    pub fn forget_removed(&mut self, now: Micros) {
        self.samplers.retain(|_, it| now <= it.heard + MEMORY);
    }

    /// A sampler whose records go to another collector says nothing about those `in_use`.
    pub fn coarsest_rate(&self, in_use: SamplerSet) -> f32 {
        self.samplers.values().filter(|it| it.sampler.meets(in_use)).map(|it| it.rate).fold(0.0, f32::max)
    }
}
