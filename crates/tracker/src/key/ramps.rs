//! Keeps a slow ramp out of the baselines of the hostile shapes.
//!
//! A mean of five minutes follows a flood that doubles every three, to any size. So a baseline may lie above its
//! settled level only by an allowance, or by what the key's other traffic explains if that is more. For ICMP and the
//! shapes that no service has, the allowance is so small that a ramp is named at the floor. For the others it is the ceiling.
//! Twins that have heard different parts of a ramp would still differ by that allowance. So a host whose samples are
//! fine enough learns no such growth, and has a constant least baseline instead.

use std::sync::LazyLock;

use floodwatch_model::groups::Limits;
use floodwatch_model::shape::{Class, Shape, Size};
use floodwatch_rule::sieve::{self, LARGE_FOR_EACH_PLAIN};
use floodwatch_rule::tiers::{self, Demand};
use floodwatch_rule::trim::trimmed;

use super::Key;
use crate::baseline::level::Level;
use crate::classes::ClassSet;
use crate::routers::Routers;
use crate::thresholds::{LEAST_BASELINE_SHARE, RISE, THINNEST_PER_S};

/// The least baseline of a host whose floor gives so many samples a second. The samples that any flood needs are left
/// out, since a coarse router has none to spare.
pub fn least_baseline_per_s(floor_per_s: f32) -> f32 {
    LEAST_BASELINE_SHARE * (floor_per_s - THINNEST_PER_S).max(0.0)
}

impl Key {
    /// Works out the figures that the rule uses from the levels.
    pub(super) fn cap_ramps(&mut self, routers: &Routers, limits: &Limits) {
        let policy = self.policy();
        let mut growth_pps = Class::ALL.map(|class| {
            growth(class, self.baselines.shared[class as usize].pool)
                * policy.thinned(class, routers.typical_weight)
        });
        self.baselines
            .rows
            .iter()
            .for_each(|row| growth_pps[row.class as usize] += growth(row.class, row.level));
        let counted = Class::ALL.map(|class| {
            if growth_pps[class as usize] == 0.0 {
                return 1.0;
            }
            let is_presumed = self.has_ample_least_baseline(class, routers, limits);
            let allowed_pps = if is_presumed { 0.0 } else { self.allowed_growth_pps(class, limits) };
            if growth_pps[class as usize] > allowed_pps {
                self.share_of_growth(class, allowed_pps, routers)
            } else {
                1.0
            }
        });
        let baseline = |class: Class, level| {
            usual(class, level) - (1.0 - counted[class as usize]) * growth(class, level)
        };
        for row in &mut self.baselines.rows {
            row.baseline_pps = baseline(row.class, row.level);
        }
        for (class, shared) in Class::ALL.into_iter().zip(&mut self.baselines.shared) {
            shared.pool_baseline = baseline(class, shared.pool);
        }
    }

    /// Whether the host's least baseline has half of its share even with long packets, and so needs no allowance.
    pub fn has_ample_least_baseline(&self, class: Class, routers: &Routers, limits: &Limits) -> bool {
        ClassSet::NEVER_LEARNED.has(class) && self.prefix.is_host() && {
            let floor_pps = self.in_pps(class, tiers::floor(self.prefix.into(), limits));
            floor_pps / routers.typical_weight >= 2.0 * THINNEST_PER_S
        }
    }

    fn allowed_growth_pps(&self, class: Class, limits: &Limits) -> f32 {
        if tiers::is_service(Shape::Only(class)) {
            return f32::INFINITY;
        }
        let victim = self.prefix.into();
        let of_floor = |share: f32| tiers::times(tiers::floor(victim, limits), share / (RISE + 1.0));
        let limit = match class {
            // These two make one shape, whose floor is few samples and so needs room for chance.
            Class::Amplified | Class::Tail => of_floor(0.25),
            _ if ClassSet::NEVER_LEARNED.has(class) => of_floor(1.0),
            _ => tiers::ceiling(victim, limits),
        };
        self.in_pps(class, limit)
    }

    fn in_pps(&self, class: Class, limit: Size) -> f32 {
        // Answers and pings can be long enough to reach a limit by their bits.
        let can_be_long = matches!(class, Class::Amplified | Class::Tail | Class::Icmp);
        let length = self.policy().usual_length(if can_be_long { Class::Bulk } else { class });
        limit.pps.min(limit.bps / 8.0 / f32::from(length))
    }

    /// How much of a class's growth counts. Only growth is ever taken off, so no liar can lower another router's
    /// settled level, and the sums are trimmed, so none can excuse a ramp.
    fn share_of_growth(&self, class: Class, allowed_pps: f32, routers: &Routers) -> f32 {
        let own = self.baselines.rows.iter().filter(|row| row.class == class);
        let pooled = growth(class, self.baselines.shared[class as usize].pool)
            * self.policy().thinned(class, routers.typical_weight);
        let growth_pps = trimmed(own.map(|row| growth(class, row.level)), loudest(routers)) + pooled;
        if growth_pps <= allowed_pps {
            return 1.0;
        }
        (allowed_pps.max(self.most_explained_pps(shape_of(class), routers)) / growth_pps).min(1.0)
    }

    /// How many packets a second of a shape the recent means of the other classes excuse. What explains amplifiers'
    /// answers depends on their ports, which no mean tells.
    pub fn usually_explained_pps(&self, shape: Shape, routers: &Routers) -> f32 {
        if shape.is_amplified() { 0.0 } else { self.most_explained_pps(shape, routers) }
    }

    fn most_explained_pps(&self, shape: Shape, routers: &Routers) -> f32 {
        let explained_by = explained_by(shape);
        self.sum_levels(routers, |class, level| level.recent * explained_by[class as usize])
    }

    /// In packets a second, without the loudest routers.
    pub(super) fn sum_levels(&self, routers: &Routers, figure: impl Fn(Class, Level) -> f32) -> f32 {
        let by_router = self.baselines.rows.chunk_by(|one, next| one.router == next.router);
        let own = by_router.map(|rows| rows.iter().map(|row| figure(row.class, row.level)).sum());
        let pooled = |class: Class| {
            figure(class, self.baselines.shared[class as usize].pool)
                * self.policy().thinned(class, routers.typical_weight)
        };

        trimmed(own, loudest(routers)) + Class::ALL.into_iter().map(pooled).sum::<f32>()
    }
}

/// How many routers a sum of levels leaves out. A lone vantage's router can mislead no other.
fn loudest(routers: &Routers) -> usize {
    if routers.len() == 1 { 0 } else { routers.liars() }
}

/// How many packets of a shape each packet of another class excuses.
pub(super) fn explained_by(shape: Shape) -> [f32; Class::ALL.len()] {
    let (demand, own) = (Demand::of(shape), sieve::classes(shape));
    Class::ALL.map(|class| match class {
        _ if own.contains(&class) => 0.0,
        Class::Service if shape.is_amplified() => LARGE_FOR_EACH_PLAIN,
        _ => demand.explained_by(class),
    })
}

/// The shape whose excuses hold for a class's growth. Later fragments come with first ones, or with a resolver's answers.
fn shape_of(class: Class) -> Shape {
    if class == Class::Tail { Shape::Amplified } else { Shape::Only(class) }
}

#[inline]
fn is_certain(class: Class) -> bool {
    static CERTAIN: LazyLock<ClassSet> =
        LazyLock::new(|| ClassSet::ALL.iter().filter(|&it| Demand::of(Shape::Only(it)).is_certain).collect());
    CERTAIN.has(class)
}

/// A service that returns explains its own handshakes, so their peak would only hide a flood while it is away.
#[inline]
pub fn usual(class: Class, level: Level) -> f32 {
    if is_certain(class) { level.recent } else { level.usual() }
}

#[inline]
fn growth(class: Class, level: Level) -> f32 {
    (usual(class, level) - level.settled()).max(0.0)
}
