//! A thin flood takes up to a window to rise again after a restart. Until then its lack must end nothing, unless the judges
//! have had the time to ask for the keys of all their floods.

use crate::time::{LONGEST_WINDOW_MS, Ms};

/// A judge lists the keys that it wants once a second, so it has done that again within this.
const ASKED_WITHIN_MS: Ms = 1500;

#[derive(Default)]
pub struct Start {
    pub at: Option<Ms>,
    /// The time of the first answer, or of the last that asked for more.
    wanted_at: Option<Ms>,
    is_over: bool,
}

impl Start {
    pub fn may_lack_floods(&self, now: Ms) -> bool {
        !self.is_over && self.at.is_some_and(|at| now < at + LONGEST_WINDOW_MS)
    }

    pub fn on_answer(&mut self, now: Ms, may_want_more: bool) {
        self.wanted_at.take_if(|_| may_want_more);
        self.is_over |= now >= *self.wanted_at.get_or_insert(now) + ASKED_WITHIN_MS;
    }
}
