//! The calm samples of the routers with a key's largest baselines.
//!
//! Those baselines may be poisoned, so no sum includes them. But each may cancel its own router's samples. Without that,
//! a block that has most of its traffic from a few routers would always seem to have doubled.

use floodwatch_model::shape::{CLASSES, Class};
use rustc_hash::FxHashMap;

use super::Weighing;
use crate::intake::Entry;
use crate::routers::RouterIndex;
use crate::time::{WINDOWS_MS, seconds};

#[derive(Default)]
pub struct LoudSamples(FxHashMap<(RouterIndex, Class), Tally>);

struct Tally {
    /// By the shortest window that they lie in.
    samples: [f32; WINDOWS_MS.len()],
    /// At the weight of the heaviest of them.
    baseline_per_s: f32,
    /// So many are usual in any window. The cell's sums leave out as many routers as are loud, so they lack one sample
    /// for each of those anyway. A guard's leave out fewer.
    least_usual: f32,
}

impl LoudSamples {
    #[inline]
    pub fn add(
        &mut self,
        &Weighing { key, routers, terms, .. }: &Weighing,
        &Entry { router, class, weight, .. }: &Entry,
        window: usize,
    ) {
        if key.rise.classes.has(class)
            && let Some(baseline_pps) = key.gauges.loud_baseline_pps(router, class)
        {
            let tally = self.0.entry((router, class)).or_insert_with(|| {
                let guards =
                    terms.groups.iter().any(|group| group.is_guard() && group.counts(&routers[router]));
                Tally { samples: [0.0; _], baseline_per_s: f32::MAX, least_usual: f32::from(!guards) }
            });
            tally.samples[window] += 1.0;
            tally.baseline_per_s = tally.baseline_per_s.min(baseline_pps / weight);
        }
    }

    /// For each class, how many of a window's samples lie within twice their own routers' baselines.
    pub fn usual(&self, window: usize) -> [f32; CLASSES] {
        let mut usual = [0.0; CLASSES];
        for (&(_, class), tally) in &self.0 {
            let doubled = 2.0 * tally.baseline_per_s * seconds(WINDOWS_MS[window]);
            usual[class as usize] +=
                doubled.max(tally.least_usual).min(tally.samples[..=window].iter().sum());
        }
        usual
    }
}
