//! How much of an open flood its victim's other traffic accounts for.
//!
//! A crowd that comes during a flood brings packets of its kind, which must not hold it open. But an attacker can send
//! what looks like a crowd, and that explains nothing which was there before it. So a flood ends by falling under its
//! excuse, and never because the excuse has grown over it. Only a resolver can take its place, if its [`Likeness`] goes.

use floodwatch_model::shape::{Class, Shape};

use super::latest_samples::Mix;
use super::likeness::Likeness;
use crate::thresholds::{
    COUNTED_EXCUSE_SHARE, DROWNING_FACTOR, LASTING_SHARE, LEAST_CALM_MS, RESOLVERS_SHARE,
};
use crate::time::{LATEST_MS, LONGEST_WINDOW_MS, Ms};

/// A likeness is sought in so much of the latest time. The thinner a flood is, the more it takes.
const LIKENESS_MS: [Ms; 3] = [LEAST_CALM_MS, LONGEST_WINDOW_MS, 4 * LONGEST_WINDOW_MS];

/// A flood's rate in its last few seconds, without the loudest routers.
#[derive(Clone, Copy)]
pub struct RecentRate {
    pub pps: f32,
    /// Beyond the noise of sampling.
    pub sure_pps: f32,
}

#[derive(Clone, Copy, Default)]
pub struct Excuse {
    pub pps: f32,
    /// The most that it has been. What is explained is noisy, and may dip just as the flood falls.
    highest_pps: f32,
    /// The flood's rate and likeness when it was last more than the other traffic would explain.
    unexplained: Option<(f32, Likeness)>,
}

impl Excuse {
    pub fn lasting_pps(pps: f32) -> f32 {
        COUNTED_EXCUSE_SHARE * pps
    }

    /// The other traffic would explain so much now. `latest` gives the flood's samples of so much time.
    pub fn follow(&mut self, explained_pps: f32, rate: RecentRate, shape: Shape, latest: impl Fn(Ms) -> Mix) {
        self.unexplained.take_if(|_| explained_pps < rate.pps);
        let likeness = || match shape.is_amplified() {
            true => Likeness::of(&latest(LATEST_MS), Class::Amplified),
            false => Likeness::default(),
        };
        let (before_pps, likeness) = *self.unexplained.get_or_insert_with(|| (rate.pps, likeness()));
        let is_drowned = rate.sure_pps > DROWNING_FACTOR * before_pps;
        let shows_nothing = 2.0 * rate.sure_pps < rate.pps && !likeness.is_to_one_port();
        let is_replaced =
            || LIKENESS_MS.into_iter().any(|it| likeness.is_gone_from(&latest(it), Class::Amplified));
        let may_be_a_resolver =
            shape.is_amplified() && (shows_nothing || explained_pps >= rate.pps && is_replaced());
        let most_pps = self.highest_pps.max(LASTING_SHARE * rate.sure_pps / COUNTED_EXCUSE_SHARE);
        let most_pps = most_pps.max(f32::from(may_be_a_resolver) * RESOLVERS_SHARE * explained_pps);
        self.pps = if is_drowned { explained_pps } else { explained_pps.min(most_pps) };
        self.highest_pps = self.highest_pps.max(self.pps);
    }
}
