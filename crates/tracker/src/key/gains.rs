//! How far one round of learning moves a key's means.

use floodwatch_model::shape::Class;

use super::Distrust;
use crate::baseline::Relearning;
use crate::classes::ClassSet;
use crate::routers::{MEMORY_MS, RouterIndex, Routers, Standing};
use crate::sampling::smaller;
use crate::thresholds::YOUNG_BASELINE_MS;
use crate::time::{Ms, seconds};

/// What chance may give one router in a round is reckoned for a round of up to this length, and grows with a longer one.
const USUAL_ROUND_MS: Ms = 6000;

/// How one round of learning changes the means of one router, or the shared ones.
#[derive(Clone, Copy)]
pub struct Gain {
    /// The share of a mean that is replaced. A young mean is a plain one.
    pub replaced: f32,
    /// What each packet or sample adds to a rate.
    pub per_unit: f32,
    pub is_young: bool,
    /// How many usual rounds it stands for, and at least one.
    pub rounds: f32,
}

impl Gain {
    #[inline(always)]
    pub fn new(heard_ms: Ms, exposure_ms: Ms) -> Self {
        let per_unit =
            if heard_ms > 0 { seconds(exposure_ms.min(MEMORY_MS).max(heard_ms)).recip() } else { 0.0 };
        Self {
            replaced: smaller(seconds(heard_ms) * per_unit, 1.0),
            per_unit,
            is_young: exposure_ms < YOUNG_BASELINE_MS,
            rounds: heard_ms.max(USUAL_ROUND_MS) as f32 / USUAL_ROUND_MS as f32,
        }
    }
}

/// Each router's gain in one round.
pub struct Gains<'a, Heard> {
    pub routers: &'a Routers,
    /// How much of a router's time the round learns.
    pub heard_ms: Heard,
    /// A departed router's rows fade like those of a router that has nothing.
    pub of_departed: Gain,
    /// As in the key's baselines.
    pub exposure_ms: Ms,
    pub watched_from: Option<Ms>,
    pub relearning: Option<Relearning>,
    /// These classes and routers stand still.
    pub claimed: ClassSet,
    pub distrusted: &'a [Distrust],
}

impl<Heard: Fn(RouterIndex) -> Ms> Gains<'_, Heard> {
    /// That of the classes which are neither claimed nor learned anew.
    #[inline(always)]
    pub fn usual(&self, router: RouterIndex) -> Gain {
        self.of(router, false, self.watched_from)
    }

    #[cold]
    pub fn of_class(&self, router: RouterIndex, class: Class) -> Gain {
        let relearned_from = self.relearning.filter(|it| it.classes.has(class)).map(|it| it.from);
        self.of(router, self.claimed.has(class), self.watched_from.max(relearned_from))
    }

    #[inline(always)]
    fn of(&self, index: RouterIndex, is_claimed: bool, watched_from: Option<Ms>) -> Gain {
        let router = &self.routers[index];
        if router.standing == Standing::Departed && !is_claimed {
            return self.of_departed;
        }
        let is_trusted = !is_claimed && self.distrusted.iter().all(|distrust| distrust.router != index);
        let heard_ms = if is_trusted { (self.heard_ms)(index) } else { 0 };
        let watched_ms = router.exposure_since(watched_from);
        Gain::new(heard_ms.min(watched_ms), watched_ms.min(self.exposure_ms))
    }
}
