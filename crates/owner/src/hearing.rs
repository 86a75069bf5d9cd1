//! When an owner has heard most of its routers.
//!
//! It goes by when their watermarks arrive, since a flow cache's are minutes behind. A pause in those is no gap if the
//! time comes late. It is one if the watermarks then skip that time, as after their sender's restart.

use std::ops::Range;

use floodwatch_model::sample::Coverage;
use floodwatch_model::time::{LEASE, Mono};
use floodwatch_rule::trim::honest_most;

/// A stretch accounts for at most so many times its length of waiting. The last moment before a silence often comes only
/// after it, and must not stand for all of it. A router whose lag has grown for good still catches up.
const CATCH_UP: u32 = 2;

#[derive(Clone, Default)]
pub(crate) struct Hearing {
    /// Until when it has been heard. None if nothing of its last stretch has arrived.
    pub at: Option<Mono>,
    /// The router's last stretch of time with no hole of over a lease.
    unbroken: Range<Mono>,
}

impl Hearing {
    pub fn on_coverage(&mut self, now: Mono, coverage: &Coverage) {
        let &Coverage { from, complete_until, share, .. } = coverage;
        if share <= 0.0 {
            self.at = None;
            return;
        }
        if from > self.unbroken.end + LEASE {
            (self.at, self.unbroken.start) = (None, from);
        }
        self.at = Some(self.at.map_or(now, |at| now.min(at + CATCH_UP * complete_until.since(from))));
        self.unbroken.end = complete_until;
    }

    /// Since when it has been heard with no break, if it has been heard at that time or later.
    fn since(&self, time: Mono) -> Option<Mono> {
        let length = self.unbroken.end.since(self.unbroken.start);
        self.at.filter(|&at| at >= time).map(|at| Mono(at.0.saturating_sub(length)))
    }
}

/// When most of these routers were last heard. None once they have been given up, which takes seconds.
pub(crate) fn most_heard_at<'a>(routers: impl Iterator<Item = &'a Hearing> + Clone) -> Option<Mono> {
    honest_most(routers.clone().filter_map(|it| it.at), routers.count() / 2)
}

/// Since when most of them have been heard with no break. `heard_at` is what [`most_heard_at`] gives.
pub(crate) fn most_heard_since<'a>(
    routers: impl Iterator<Item = &'a Hearing> + Clone,
    heard_at: Mono,
) -> Mono {
    let starts = routers.clone().filter_map(|it| it.since(heard_at)).map(std::cmp::Reverse);
    honest_most(starts, routers.count() / 2).map_or(heard_at, |it| it.0)
}
