//! What stands in for the baseline of a class that a flood has kept from being learned.

use floodwatch_model::shape::{Class, Shape};
use floodwatch_rule::sieve;
use floodwatch_rule::tiers::is_harmless;

use super::Key;
use super::ramps::explained_by;
use crate::classes::ClassSet;
use crate::prefix::Prefix;
use crate::routers::Routers;
use crate::thresholds::{KNOWN_SHARE_PER_S, RISE};
use crate::time::Ms;

/// The recent means of the classes other than one.
pub struct TrafficBeside {
    pps: f32,
    /// How many packets of that one they would explain.
    explained_pps: f32,
}

/// The baseline that a flood was held against. Its key may have lost that, and then needs some time to learn it anew.
#[derive(Clone, Copy)]
pub struct FormerBaseline {
    pub victim: Prefix,
    pub shape: Shape,
    /// Without the loudest routers.
    pub pps: f32,
    pub holds_until: Ms,
}

impl Key {
    pub(super) fn traffic_beside(&self, classes: ClassSet, routers: &Routers) -> Vec<TrafficBeside> {
        // A prior turns into rows as a young key learns, which is no growth.
        let of_priors = |share: &dyn Fn(Class) -> f32| {
            Class::ALL.into_iter().map(|other| share(other) * self.prior_pps(other, routers)).sum::<f32>()
        };
        let beside = |class: Class| {
            let is_other = |other| f32::from(other != class && is_harmless(other));
            let (shape, explained_by) = (Shape::Only(class), explained_by(Shape::Only(class)));
            let explains = |other: Class| f32::from(!shape.is_amplified()) * explained_by[other as usize];
            TrafficBeside {
                pps: self.sum_levels(routers, |other, level| is_other(other) * level.recent)
                    + of_priors(&is_other),
                explained_pps: self.usually_explained_pps(shape, routers) + of_priors(&explains),
            }
        };
        classes.iter().map(beside).collect()
    }

    /// A service that grows during a flood has more packets of the flood's class too, and those cannot be learned. So
    /// that they are no rise afterwards, the class's threshold grows by as much as the other traffic explains.
    ///
    /// One request explains 200 acknowledgements, so mere noise would hide the next flood. The class
    /// therefore grows only in proportion, or by as many packets as the others have.
    pub(super) fn grow_with_other_traffic(
        &mut self,
        claimed: ClassSet,
        before: Vec<TrafficBeside>,
        routers: &Routers,
    ) {
        for ((class, before), after) in claimed.iter().zip(before).zip(self.traffic_beside(claimed, routers))
        {
            let (weight, usual_per_s) =
                (self.policy().thinned(class, routers.typical_weight), self.gauges.baseline_per_s(class));
            let growth_pps = after.explained_pps - before.explained_pps;
            let most_per_s = f32::max(
                usual_per_s.max(KNOWN_SHARE_PER_S) * growth_pps.abs() / before.explained_pps.max(1.0),
                (after.pps - before.pps).abs() / weight,
            );
            let prior = &mut self.baselines.shared[class as usize].prior;
            *prior = (*prior + (growth_pps / weight / RISE).clamp(-most_per_s, most_per_s)).max(0.0);
        }
    }

    /// None unless a flood of this very shape has just ended there.
    pub fn former_pps_of(&self, now: Ms, victim: Prefix, shape: Shape) -> Option<f32> {
        self.former_baseline(now, victim, shape).filter(|it| it.shape == shape).map(|it| it.pps)
    }

    /// None unless a flood of the shape's class has just ended there.
    pub fn former_baseline(&self, now: Ms, victim: Prefix, shape: Shape) -> Option<&FormerBaseline> {
        self.former_baselines.iter().rfind(|it| {
            now < it.holds_until
                && it.victim == victim
                && sieve::classes(it.shape)[0] == sieve::classes(shape)[0]
        })
    }
}
