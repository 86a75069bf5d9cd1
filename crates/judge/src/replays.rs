//! Lets each of a sender's pages count once, in whatever order they come, and no more of them than a budget.

use std::time::Duration;

use floodwatch_model::time::{Mono, UnixMs};
use floodwatch_model::wire::{DropReason, Header};

/// A server reads its lanes in turn, so a busy sender's pages can overtake each other by hundreds. This allows for 1,984.
const BLOCKS: u32 = 32;

/// The sliding window of RFC 6479. A sender that restarts counts afresh, which its newer stamps allow.
#[derive(Clone, Debug, Default)]
pub(crate) struct Window {
    newest: UnixMs,
    highest: u32,
    /// A bit for each page that has come, by its number.
    seen: [u64; BLOCKS as usize],
    second_ends: Mono,
    this_second: u32,
}

impl Window {
    pub(crate) fn admit(&mut self, now: Mono, header: &Header, per_second: u32) -> Result<(), DropReason> {
        let ahead = header.sequence.wrapping_sub(self.highest) as i32;
        let place = |block: u32| (block % BLOCKS) as usize;
        if ahead > 0 || header.stamp > self.newest {
            let passed = (ahead as u32).saturating_add(self.highest % u64::BITS) / u64::BITS;
            for step in 1..=if ahead > 0 { passed.min(BLOCKS) } else { BLOCKS } {
                self.seen[place(self.highest / u64::BITS + step)] = 0;
            }
            (self.highest, self.newest) = (header.sequence, header.stamp.max(self.newest));
        } else if ahead.unsigned_abs() > (BLOCKS - 1) * u64::BITS {
            return Err(DropReason::Replayed);
        }
        let (block, bit) =
            (&mut self.seen[place(header.sequence / u64::BITS)], 1 << (header.sequence % u64::BITS));
        if *block & bit != 0 {
            return Err(DropReason::Duplicate);
        }
        *block |= bit;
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
        let header = Header { kind, cell, stamp, sequence, is_urgent: false, asks_for_note: false };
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
        assert_eq!([(1, 300), (13, 2348), (2, 400)].map(|(at, n)| admit(window, at, n)), [Ok(()); 3]);
        assert_eq!(admit(window, 11, 502), Err(DropReason::Duplicate));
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
