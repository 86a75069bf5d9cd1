//! Lets each of a sender's pages count once, in whatever order they come, and no more of them than a budget.

use std::time::Duration;

use floodwatch_model::time::{Mono, UnixMs};
use floodwatch_model::wire::{DropReason, Header};

/// The sliding window of RFC 4303. A sender that restarts counts afresh, which its newer stamps allow.
#[derive(Clone, Debug, Default)]
pub(crate) struct Window {
    newest: UnixMs,
    highest: u32,
    /// Bit n is set if page `highest - n` has come.
    seen: u128,
    second_ends: Mono,
    this_second: u32,
}

impl Window {
    pub(crate) fn admit(&mut self, now: Mono, header: &Header, per_second: u32) -> Result<(), DropReason> {
        let ahead = header.sequence.wrapping_sub(self.highest) as i32;
        if ahead > 0 || header.stamp > self.newest {
            self.seen = self.seen.checked_shl(ahead as u32).unwrap_or(0) | 1;
            (self.highest, self.newest) = (header.sequence, header.stamp.max(self.newest));
        } else {
            let bit = 1_u128.checked_shl(ahead.unsigned_abs()).ok_or(DropReason::Replayed)?;
            if self.seen & bit != 0 {
                return Err(DropReason::Duplicate);
            }
            self.seen |= bit;
        }
        if now >= self.second_ends {
            (self.second_ends, self.this_second) = (now + Duration::from_secs(1), 0);
        }
        self.this_second += 1;
        if self.this_second > per_second { Err(DropReason::Excess) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use floodwatch_model::wire::Kind;

    use super::*;

    fn admit(window: &mut Window, stamp: u64, sequence: u32) -> Result<(), DropReason> {
        let (kind, cell, stamp) = (Kind::Links, Default::default(), UnixMs(stamp));
        let header = Header {
            kind,
            cell,
            stamp,
            sequence,
            is_urgent: false,
            asks_for_note: false,
            is_claiming: false,
        };
        window.admit(Mono::default(), &header, 6)
    }

    #[test]
    fn a_page_counts_once_in_any_order() {
        let window = &mut Window::default();
        assert_eq!([(10, 501), (12, 503), (11, 502)].map(|(at, n)| admit(window, at, n)), [Ok(()); 3]);
        assert_eq!(
            [(10, 501), (12, 503)].map(|(at, n)| admit(window, at, n)),
            [Err(DropReason::Duplicate); 2]
        );
        assert_eq!(admit(window, 1, 300), Err(DropReason::Replayed));
    }

    #[test]
    fn a_sender_may_restart_but_not_pass_its_budget() {
        let window = &mut Window::default();
        assert_eq!([(10, 9000), (20, 1), (20, 2)].map(|(at, n)| admit(window, at, n)), [Ok(()); 3]);
        let outcomes = [3, 4, 5, 6].map(|n| admit(window, 30, n));
        assert_eq!(outcomes, [Ok(()), Ok(()), Ok(()), Err(DropReason::Excess)]);
    }
}
