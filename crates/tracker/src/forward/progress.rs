//! A router's watermark at a judge. It follows the sender's, as far as all of the router's excerpts have arrived.

use std::collections::VecDeque;

use super::forwarder::TAIL_MS;
use super::page::Progress;
use crate::coverage::CoverageHistory;
use crate::time::{LATEST_MS, LONG_AGO, Ms, PROMPT_MS, WINDOWS_MS};

/// So many words wait for their excerpts. A newer one says all that an older does.
const MOST_WAITING: usize = 32;

/// What one sender has said of one router.
pub struct Follower {
    /// Oldest first, each with the time of its page.
    waiting: VecDeque<(Ms, Progress)>,
    /// The last that was followed.
    followed: Option<(Ms, Progress)>,
    /// When its words resumed after a silence in which it had rises.
    resumed_at: Ms,
    /// Its usual watermark at the end of its last silence.
    heard_from: Ms,
    /// The times of its last word, and of its last excerpt.
    pub heard_at: Ms,
    pub excerpt_at: Ms,
    pub is_warm: bool,
    /// Whether its last word counted excerpts that the judge lacks.
    pub is_lacking: bool,
    serial: u16,
    /// How often its serial numbers have shown a loss.
    pub losses: u32,
    /// An excerpt that has arrived since the last of those has all of its samples up to here.
    pub unbroken_until: Ms,
}

impl Default for Follower {
    fn default() -> Self {
        Self {
            waiting: VecDeque::new(),
            followed: None,
            resumed_at: LONG_AGO,
            heard_from: LONG_AGO,
            heard_at: LONG_AGO,
            excerpt_at: LONG_AGO,
            is_warm: false,
            is_lacking: false,
            serial: 0,
            losses: 0,
            unbroken_until: LONG_AGO,
        }
    }
}

pub fn watermark((at, progress): (Ms, Progress)) -> Ms {
    at - Ms::from(progress.lag_ms).min(LATEST_MS)
}

impl Follower {
    pub fn on_excerpt(&mut self, at: Ms, serial: u16) {
        self.check_serial(serial.wrapping_sub(1));
        (self.excerpt_at, self.serial) = (at, serial);
    }

    fn check_serial(&mut self, last_sent: u16) {
        if std::mem::replace(&mut self.serial, last_sent) != last_sent {
            self.losses = self.losses.wrapping_add(1);
        }
    }

    /// Whether all of the router's traffic has reached the sender since its last word, and promptly.
    pub fn has_kept_up(&self, next: &Progress) -> bool {
        let last = self.waiting.back().or(self.followed.as_ref());
        last.is_some_and(|(_, last)| last.missed_ms == next.missed_ms)
            && Ms::from(next.lag_ms) <= PROMPT_MS
            && next.unread_age_ms.is_none()
    }

    pub fn add(&mut self, at: Ms, progress: Progress) {
        self.check_serial(progress.serial);
        self.unbroken_until = at - Ms::from(progress.unsent_ms);
        (self.heard_at, self.is_warm) = (at, progress.is_warm);
        self.waiting.truncate(MOST_WAITING - 1);
        self.waiting.push_back((at, progress));
    }

    /// Every rise that the sender had found by then has arrived. Those of a silence take a moment to be weighed.
    pub fn forwarded_until(&self) -> Ms {
        self.followed
            .map(|(at, _)| at)
            .filter(|&at| at >= self.resumed_at + WINDOWS_MS[0])
            .unwrap_or(LONG_AGO)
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
            if next.0 > last.0 + TAIL_MS {
                // Only a few merged samples come of such a silence, so none of it counts as heard.
                self.heard_from = watermark((next.0, last.1));
                self.resumed_at = if next.1.excerpts > 0 { next.0 } else { LONG_AGO };
            } else if Ms::from(missed_ms) < until - from {
                // What this sender has not heard, its twin may have.
                coverage.record(
                    self.heard_from.clamp(from, until)..until,
                    1.0 - missed_ms as f32 / (until - from) as f32,
                );
            }
        }
    }

    /// The watermark passes on to here in any case, as time that was not heard. A rise whose pages have all been lost
    /// for longer may be over, and no longer counted among the router's excerpts.
    pub fn given_up_until(&self, now: Ms) -> Option<Ms> {
        self.followed.map(|(_, progress)| watermark((now - TAIL_MS, progress)))
    }
}
