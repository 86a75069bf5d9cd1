//! Samples in a row with one origin, which are weighed together.

use floodwatch_model::sample::Sample;

use super::wire::{Counts, Origin};

pub struct Run {
    pub origin: Origin,
    pub count: u32,
    pub first: Counts,
    pub last: Counts,
    /// Of its sampler.
    pub place: u16,
    /// Whether its packets were also sampled on their way in.
    pub is_repeat: bool,
}

#[inline(always)]
pub fn extend(runs: &mut Vec<Run>, origin: Origin, counts: Counts) {
    match runs.last_mut() {
        Some(run) if run.origin == origin => (run.count, run.last) = (run.count + 1, counts),
        _ => runs.push(Run { origin, count: 1, first: counts, last: counts, place: 0, is_repeat: false }),
    }
}

pub fn with_samples<'a>(
    runs: &'a [Run],
    mut samples: &'a mut [Sample],
) -> impl Iterator<Item = (&'a Run, &'a mut [Sample])> {
    runs.iter().map_while(move |run| Some((run, samples.split_off_mut(..run.count as usize)?)))
}
