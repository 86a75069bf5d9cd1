//! Keeps a slow ramp out of the baselines of the shapes that no service has.
//!
//! A mean of five minutes follows a flood that doubles every three, to any size. So in those classes a baseline may
//! lie above its settled level only by the floor, or by what the key's other traffic explains if that is more.

use floodwatch_model::claim::{Class, Shape, Size};
use floodwatch_rule::tiers::Demand;
use floodwatch_rule::trim::trimmed;

use super::baselines::Baselines;
use super::level::Level;
use crate::routers::Routers;
use crate::sampling::SamplingPolicy;

impl Baselines {
    /// Works out the figures that the rule uses from the levels.
    pub fn settle(&mut self, routers: &Routers, policy: SamplingPolicy, floor: Size) {
        let mut growth_pps = Class::ALL.map(|class| {
            growth(self.shared[class as usize].pool) * policy.thinned(class, routers.typical_weight)
        });
        self.rows.iter().for_each(|row| growth_pps[row.class as usize] += growth(row.level));
        let counted = Class::ALL.map(|class| {
            let floor_pps = floor.pps.min(floor.bps / 8.0 / f32::from(policy.usual_length(class)));
            let is_suspect =
                growth_pps[class as usize] > floor_pps && Demand::of(Shape::Only(class)).is_certain;
            if is_suspect { self.share_of_growth(class, floor_pps, routers, policy) } else { 1.0 }
        });
        let baseline = |level: Level, counted: f32| level.usual() - (1.0 - counted) * growth(level);
        for row in &mut self.rows {
            row.baseline_pps = baseline(row.level, counted[row.class as usize]);
        }
        for (shared, counted) in self.shared.iter_mut().zip(counted) {
            shared.pool_baseline = baseline(shared.pool, counted);
        }
    }

    /// How much of a class's growth counts. Only growth is ever taken off, so no liar can lower another router's
    /// settled level, and the sums are trimmed, so none can excuse a ramp.
    fn share_of_growth(
        &self,
        class: Class,
        floor_pps: f32,
        routers: &Routers,
        policy: SamplingPolicy,
    ) -> f32 {
        let sum = |figure: &dyn Fn(Class, Level) -> f32| {
            let by_router = self.rows.chunk_by(|one, next| one.router == next.router);
            let own = by_router.map(|rows| rows.iter().map(|row| figure(row.class, row.level)).sum());
            let pooled = |class: Class| {
                figure(class, self.shared[class as usize].pool)
                    * policy.thinned(class, routers.typical_weight)
            };
            trimmed(own, routers.liars()) + Class::ALL.into_iter().map(pooled).sum::<f32>()
        };
        let demand = Demand::of(Shape::Only(class));
        let growth_pps = sum(&|of, level| if of == class { growth(level) } else { 0.0 });
        let explained_pps = sum(&|of, level| level.recent * demand.explained_by(of));
        (floor_pps.max(explained_pps) / growth_pps).min(1.0)
    }
}

fn growth(level: Level) -> f32 {
    (level.usual() - level.settled()).max(0.0)
}
