//! A router's watermark at a judge. It follows the sender's, as far as all of the router's excerpts have arrived.

use std::collections::VecDeque;

use super::forwarder::TAIL_MS;
use super::page::Progress;
use crate::coverage::CoverageHistory;
use crate::time::{LATEST_MS, LONG_AGO, Ms};

/// So many words wait for their excerpts. A newer one says all that an older does.
const MOST_WAITING: usize = 32;

/// What one sender has said of one router.
pub struct Follower {
    /// Oldest first, each with the time of its page.
    waiting: VecDeque<(Ms, Progress)>,
    /// The last that was followed.
    followed: Option<(Ms, Progress)>,
    pub heard_at: Ms,
    pub is_warm: bool,
}

impl Default for Follower {
    fn default() -> Self {
        Self { waiting: VecDeque::new(), followed: None, heard_at: LONG_AGO, is_warm: false }
    }
}

fn watermark((at, progress): (Ms, Progress)) -> Ms {
    at - Ms::from(progress.lag_ms).min(LATEST_MS)
}

impl Follower {
    pub fn add(&mut self, at: Ms, progress: Progress) {
        (self.heard_at, self.is_warm) = (at, progress.is_warm);
        self.waiting.truncate(MOST_WAITING - 1);
        self.waiting.push_back((at, progress));
    }

    /// Every rise that the sender had found by then has arrived.
    pub fn forwarded_until(&self) -> Ms {
        self.followed.map_or(LONG_AGO, |(at, _)| at)
    }

    /// Each of the router's excerpts has arrived as of `arrived_until`.
    pub fn follow(&mut self, arrived_until: Ms, coverage: &mut CoverageHistory) {
        while let Some(next) = self.waiting.pop_front_if(|(at, _)| *at <= arrived_until) {
            [coverage.longest_hole_ms, coverage.inactive_timeout_ms] =
                [next.1.longest_hole_ms, next.1.inactive_timeout_ms].map(|it| Ms::from(it).min(LATEST_MS));
            next.1.unread_age_ms.into_iter().for_each(|age_ms| coverage.on_unread(next.0 - Ms::from(age_ms)));
            let Some(last) = self.followed.replace(next) else { continue };
            let (from, until) = (watermark(last), watermark(next));
            let missed_ms = next.1.missed_ms.wrapping_sub(last.1.missed_ms);
            // What this sender has not heard, its twin may have.
            if Ms::from(missed_ms) < until - from {
                coverage.record(from..until, 1.0 - missed_ms as f32 / (until - from) as f32);
            }
        }
    }

    /// The watermark passes on to here in any case, as time that was not heard. A rise whose pages have all been lost
    /// for longer may be over, and no longer counted among the router's excerpts.
    pub fn given_up_until(&self, now: Ms) -> Option<Ms> {
        self.followed.map(|(_, progress)| watermark((now - TAIL_MS, progress)))
    }
}
