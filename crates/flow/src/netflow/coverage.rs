//! Whether what a router has delivered can pass for its normal traffic.
//!
//! Until a template or a rate has come, only a part of the traffic counts. A normal that is learned from that part
//! makes a flood of the rest, the moment that it counts too.

use super::lacks::Lacks;
use crate::batch::Batch;
use crate::timing::{Micros, SECOND};

/// A shorter lack hardly moves a normal that was learned from the whole.
pub(super) const HARMLESS: Micros = 30 * SECOND;

#[derive(Default)]
pub struct Coverage {
    latest: Option<Micros>,
    /// For how much longer a lack is harmless.
    credit: Micros,
    has_guessed: bool,
    has_scaled: bool,
    pub(super) lacks: Lacks,
    pub is_partial: bool,
    /// Whether more of its traffic counts from the latest datagram on.
    pub has_grown: bool,
}

impl Coverage {
    /// For a router whose normals were learned before a restart.
    pub fn restored() -> Self {
        Self { credit: HARMLESS, lacks: Lacks::restored(), ..Self::default() }
    }

    /// `is_short` says whether many of its recent records had no rate or no template.
    #[inline]
    pub fn on_batch(&mut self, now: Micros, batch: &Batch, is_short: bool) {
        let elapsed = now - self.latest.replace(now).unwrap_or(now);
        self.credit = if is_short {
            self.credit.saturating_sub(elapsed)
        } else {
            (self.credit + elapsed).min(HARMLESS)
        };
        let was_guess_wrong = self.has_guessed && !self.has_scaled && batch.scaled > 0;
        self.has_guessed |= batch.guessed > 0;
        self.has_scaled |= batch.scaled > 0;
        self.is_partial = was_guess_wrong || (is_short && self.credit == 0);
        self.has_grown = was_guess_wrong || self.lacks.has_ended;
    }
}
