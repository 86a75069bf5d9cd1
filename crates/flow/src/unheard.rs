//! The stretches of one sender's time for which its exports were lost.
//!
//! They are kept where they lay, and not as a sum. After a stall a sender has a backlog, then the time that its socket
//! had no room for, and then fresh exports. One share for all of that would multiply the backlog's rate.

use std::collections::VecDeque;
use std::ops::Range;

use crate::timing::{Micros, SPARE};

/// Beyond this many, the newest grows in place of another, and the samples within it count for no size.
const MOST_GAPS: usize = 1024;

/// Oldest first, from the router's watermark on.
#[derive(Default)]
pub struct Unheard(VecDeque<Range<Micros>>);

impl Unheard {
    #[inline]
    pub fn add(&mut self, gap: Range<Micros>) {
        let is_full = self.0.len() == MOST_GAPS;
        match self.0.back_mut() {
            _ if gap.is_empty() => {}
            Some(last) if is_full || gap.start <= last.end => last.end = last.end.max(gap.end),
            _ => self.0.push_back(gap),
        }
    }

    /// Exports that were overtaken have filled the gap around this time from its start up to it.
    pub fn fill_until(&mut self, time: Micros) {
        self.0
            .iter_mut()
            .filter(|gap| (gap.start..=gap.end).contains(&time))
            .for_each(|gap| gap.start = time);
    }

    /// The first time after `from` that no stretch may straddle. Short gaps share a stretch with their close
    /// neighbours, so that a lossy path makes few stretches.
    #[inline]
    pub fn next_edge(&self, from: Micros) -> Option<Micros> {
        self.0.iter().find_map(|gap| {
            let after = if gap.end - gap.start > SPARE { from } else { from + SPARE };
            [gap.start, gap.end].into_iter().find(|&edge| edge > after)
        })
    }

    /// How much of the stretch was heard, by a sender that has been followed up to `until`. Forgets what is then past.
    #[inline]
    pub fn take_heard(&mut self, stretch: &Range<Micros>, until: Micros) -> Micros {
        let until = until.min(stretch.end);
        let overlap = |gap: &Range<Micros>| gap.end.min(until).saturating_sub(gap.start.max(stretch.start));
        let missed: Micros = self.0.iter().take_while(|gap| gap.start < until).map(overlap).sum();
        while self.0.pop_front_if(|gap| gap.end <= stretch.end).is_some() {}
        until.saturating_sub(stretch.start) - missed
    }
}
