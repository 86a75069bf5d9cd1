//! How much of a shape's traffic there would have been with no export lost.
//!
//! That is only an estimate, so it never names a flood. It keeps flooded hosts from passing for a thin carpet.

use super::evidence::{Evidence, RouterEvidence};
use super::timing::Timing;
use super::window::Window;
use crate::routers::Router;
use crate::thresholds::BURST_MS;
use crate::time::Ms;
use floodwatch_rule::trim::trimmed;

impl<'a> Evidence<'a> {
    /// As [`Self::sum`], for a `figure` that grows with the samples in the time that the traffic has lasted.
    ///
    /// Each router's own loss suits a flood through a few lossy ones. The group's suits routers that lost all of theirs.
    pub fn sum_with_unheard(
        &self,
        loudest: usize,
        timing: Timing,
        figure: impl Fn(&RouterEvidence<'a>) -> f32,
    ) -> f32 {
        let Window { of: weighing, group, liars, ends_at, .. } = *self.window;
        let until = ends_at - timing.latest_ms;
        let from: Ms = (ends_at - timing.first_ms).min(until - BURST_MS);
        let heard_share = |router: &Router| router.coverage.heard_share(from..until);

        let routers = weighing.routers.iter().map(|(_, router)| router);
        let routers = routers.filter(|it| group.counts(it) && it.was_lately_heard(until));
        let lost = trimmed(routers.clone().map(|it| 1.0 - heard_share(it)), liars);
        if lost == 0.0 {
            return self.sum(loudest, figure);
        }
        // Samples may come from time that was not heard, in a backlog. Nothing says how many others were lost then.
        let least_share = ((until - from) as f32).recip();
        let by_own_loss = self.sum(loudest, |it| figure(it) / heard_share(it.own.router).max(least_share));
        let group_share = 1.0 - lost / (routers.count() - liars) as f32;
        by_own_loss.max(self.sum(loudest, figure) / group_share.max(least_share))
    }
}
