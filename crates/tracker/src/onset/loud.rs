//! The calm samples of the routers with a key's largest baselines.
//!
//! Those baselines may be poisoned, so no sum includes them. But each may cancel its own router's samples. Without that,
//! a block that has most of its traffic from a few routers would always seem to have doubled.

use floodwatch_model::shape::{CLASSES, Class};
use rustc_hash::FxHashMap;

use crate::intake::Entry;
use crate::key::Key;
use crate::routers::RouterIndex;
use crate::time::{WINDOWS_MS, seconds};

#[derive(Default)]
pub struct LoudSamples(FxHashMap<(RouterIndex, Class), Tally>);

struct Tally {
    /// By the shortest window that they lie in.
    samples: [f32; WINDOWS_MS.len()],
    /// At the weight of the heaviest of them.
    baseline_per_s: f32,
}

impl LoudSamples {
    #[inline]
    pub fn add(&mut self, key: &Key, &Entry { router, class, weight, .. }: &Entry, window: usize) {
        if key.rise.classes.has(class)
            && let Some(baseline_pps) = key.gauges.loud_baseline_pps(router, class)
        {
            let tally = self
                .0
                .entry((router, class))
                .or_insert(Tally { samples: [0.0; _], baseline_per_s: f32::MAX });
            tally.samples[window] += 1.0;
            tally.baseline_per_s = tally.baseline_per_s.min(baseline_pps / weight);
        }
    }

    /// For each class, how many of a window's samples lie within twice their own routers' baselines.
    pub fn usual(&self, window: usize) -> [f32; CLASSES] {
        let mut usual = [0.0; CLASSES];
        for (&(_, class), tally) in &self.0 {
            let doubled = 2.0 * tally.baseline_per_s * seconds(WINDOWS_MS[window]);
            usual[class as usize] += doubled.min(tally.samples[..=window].iter().sum());
        }
        usual
    }
}
