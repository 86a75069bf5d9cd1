//! A block that has far more samples of a class than any test needs is weighed on every so-manieth of them.
//!
//! Otherwise a weighing costs more the longer it has waited, and in a storm the queue of blocks never ends. The honest
//! routers set the stride, so no liar can thin a flood.

use floodwatch_model::shape::{CLASSES, Class};
use floodwatch_rule::trim::trimmed;

use super::Weighing;
use super::anchor::Anchor;
use crate::intake::Entry;
use crate::time::{Ms, seconds};

/// So many samples of a class are kept at least: twice what the most exacting shape needs, and enough for each of the
/// routers that are left out of a flood's dates.
const LEAST_KEPT: f32 = 1024.0;
const KEPT_PER_LIAR: f32 = 64.0;
/// And so many times the baseline's, so that a thin carpet beside a busy neighbour loses nothing.
const KEPT_BASELINES: f32 = 4.0;

/// For each class, how many samples one stands for.
pub type Strides = [u32; CLASSES];

impl Weighing<'_> {
    /// Whether the key can have samples to spare.
    pub fn has_plenty(&self) -> bool {
        !self.key.prefix.is_host() && self.key.log.len() as f32 >= 2.0 * self.least_kept()
    }

    fn least_kept(&self) -> f32 {
        LEAST_KEPT + KEPT_PER_LIAR * self.routers.liars() as f32
    }

    /// As [`Self::gather`], for one window alone.
    pub fn gather_enough(&self, anchor: &Anchor, length_ms: Ms) -> (Vec<Entry>, Strides) {
        let mut counts = [const { Vec::<u32>::new() }; CLASSES];
        self.aged(anchor, length_ms).for_each(|(entry, _)| {
            let by_router = &mut counts[entry.class as usize];
            if by_router.is_empty() {
                *by_router = vec![0u32; self.routers.len()];
            }
            by_router[usize::from(entry.router)] += 1;
        });
        let strides = Class::ALL.map(|class| {
            let each = counts[class as usize].iter().filter(|&&count| count > 0).map(|&count| count as f32);
            let usual = self.key.gauges.baseline_per_s(class)
                * self.key.refinement(self.routers)
                * seconds(length_ms);
            ((trimmed(each, self.routers.liars()) / self.least_kept().max(KEPT_BASELINES * usual)) as u32)
                .max(1)
        });
        if strides == [1; _] {
            return (self.gather(anchor, length_ms), strides);
        }
        // Routers begin their strides at different places, or each would give a sample however few it has.
        let taken = self.aged(anchor, length_ms).filter_map(|(entry, age_ms)| {
            let (stride, count) =
                (strides[entry.class as usize], &mut counts[entry.class as usize][usize::from(entry.router)]);
            *count -= 1;
            let is_taken = (*count + u32::from(entry.router)).is_multiple_of(stride);
            is_taken.then_some((Entry { weight: entry.weight * stride as f32, ..entry }, age_ms))
        });
        (self.lay_out(taken), strides)
    }
}
