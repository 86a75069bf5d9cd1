//! What samplers' own counts of packets say about the rate that their records are scaled by (RFC 5476, section 6.5.3).

use foldhash::HashMap;

use super::fields::{Field, Fields, Values};
use super::template::Digests;
use crate::quality::COUNTED_SAMPLES;
use crate::timing::{Micros, SECOND};

const MAX_SAMPLERS: usize = 2048;
/// A sampler whose counts no longer come has been removed. Routers repeat their options every half hour by default.
const MEMORY: Micros = 3600 * SECOND;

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

    pub fn coarsest_rate(&self) -> f32 {
        self.samplers.values().map(|it| it.rate).fold(0.0, f32::max)
    }
}
