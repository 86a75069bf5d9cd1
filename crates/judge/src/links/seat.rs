//! What a judge keeps about one vantage: the newest report from each of its two senders.

use std::hint::select_unpredictable;

use floodwatch_model::link::{Abstention, Axis, FULL_SCORE, LinkReport, Rise, unpack_scores};
use floodwatch_model::time::{LEASE, TICK_MS, UnixMs};
use floodwatch_model::view::VantageState;

use super::MAX_CLOCK_SKEW;

/// The length of score vector beyond which a vantage supports the distance test: 2.5 times its packets.
const OUTLYING: u32 = 8;
/// Beyond this it supports an alarm that is open: more than double its packets.
const RAISED: u32 = 6;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Word {
    /// The report's stamp, or its arrival if that was earlier: a fast clock earns no longer lease.
    pub at: UnixMs,
    pub scores: u32,
    pub anomalous: u8,
    pub rises: [Rise; 2],
    /// How far the stamp was ahead of `at`, in milliseconds.
    lead_ms: u8,
    abstention: Option<Abstention>,
}

impl Word {
    fn is_fresh(&self, now: UnixMs) -> bool {
        (now < self.at + LEASE) & (self.at <= now + MAX_CLOCK_SKEW)
    }

    fn votes(&self, now: UnixMs) -> bool {
        self.abstention.is_none() && self.is_fresh(now)
    }

    fn squared_length(&self) -> u32 {
        unpack_scores(self.scores).iter().map(|&score| u32::from(score).pow(2)).sum()
    }

    pub fn is_raised(&self) -> bool {
        self.squared_length() > RAISED.pow(2)
    }

    pub fn is_outlying(&self) -> bool {
        self.scores != 0 && self.squared_length() > OUTLYING.pow(2)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Seat([Word; 2]);

impl Seat {
    /// Keeps the report if it is its sender's newest. True if it is a witness on another axis than before,
    /// or one whose packets now score in full.
    #[inline]
    pub fn take(&mut self, now: UnixMs, copy: usize, end: UnixMs, report: LinkReport) -> bool {
        let word = &mut self.0[copy & 1];
        if let LinkReport::Voting { anomalous, scores, rises } = report
            && (word.anomalous, word.scores, word.rises, word.lead_ms, word.abstention)
                == (anomalous, scores, rises, 0, None)
            && (end <= now) & (now.0.wrapping_sub(word.at.0) < LEASE.as_millis() as u64)
        {
            // Nearly every report only renews the last.
            word.at = word.at.max(end);
            return false;
        }
        self.replace(now, copy, end, report)
    }

    #[inline(never)]
    fn replace(&mut self, now: UnixMs, copy: usize, end: UnixMs, report: LinkReport) -> bool {
        let (word, horizon) = (&mut self.0[copy & 1], now + MAX_CLOCK_SKEW);
        let (abstention, anomalous, scores, rises) = match report {
            LinkReport::Voting { anomalous, scores, rises } => (None, anomalous, scores, rises),
            LinkReport::Abstaining(why) => (Some(why), 0, 0, [Rise::NONE; 2]),
        };
        // A judge takes tens of millions a second, and their rounded ages make each branch a toss-up.
        let is_full = |scores| unpack_scores(scores)[Axis::Packets as usize] == FULL_SCORE;
        let known =
            word.anomalous & !select_unpredictable(is_full(scores) & !is_full(word.scores), u8::MAX, 0);
        let is_news = anomalous & !select_unpredictable(word.is_fresh(now), known, 0) != 0;
        // The rounding can also make news look a little older than the report before it.
        let grace = select_unpredictable(is_news, TICK_MS / 2, 0);
        let is_older = end.0.saturating_add(grace) < word.at.0 + u64::from(word.lead_ms);
        // A stamp beyond the horizon was taken while this judge's clock ran ahead, and must not bar the seat.
        if end > horizon || (is_older && word.at <= horizon) {
            return false;
        }
        let at = end.min(now);
        *word = Word { at, scores, anomalous, rises, lead_ms: (end.0 - at.0) as u8, abstention };
        is_news
    }

    /// The louder of the fresh copies. A cold copy says nothing.
    #[inline]
    pub fn word(&self, now: UnixMs) -> Option<Word> {
        let [first, second] = self.0;
        match (first.votes(now), second.votes(now)) {
            (true, true) if first.anomalous == second.anomalous => {
                let is_louder =
                    first.scores != second.scores && second.squared_length() > first.squared_length();
                Some(Word { at: first.at.max(second.at), ..if is_louder { second } else { first } })
            }
            (true, true) => {
                self.0.into_iter().max_by_key(|word| (word.anomalous != 0, word.squared_length()))
            }
            (true, false) => Some(first),
            (false, true) => Some(second),
            (false, false) => None,
        }
    }

    /// Why it has no word, if its senders say so.
    pub fn abstention(&self, now: UnixMs) -> Option<Abstention> {
        let why = self.0.iter().filter(|word| word.is_fresh(now)).find_map(|word| word.abstention);
        why.filter(|_| self.word(now).is_none())
    }

    /// `is_late` says whether a report of it has lately come late.
    pub fn state(&self, now: UnixMs, is_late: bool) -> VantageState {
        match self.word(now) {
            Some(word) if word.anomalous == 0 => VantageState::Calm,
            Some(_) => VantageState::Witness,
            None if self.abstention(now).is_some() => VantageState::Abstaining,
            None if is_late => VantageState::Late,
            None => VantageState::Silent,
        }
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn renewing_a_report_is_the_same_as_replacing_it(
        steps in proptest::collection::vec((-300..1200_i64, -150..1200_i64, 0..3_u8), 1..40)
    ) {
        let (mut quick, mut plain, mut now) = (Seat::default(), Seat::default(), UnixMs(1_000_000));
        for (pause, age, kind) in steps {
            now = UnixMs(now.0.saturating_add_signed(pause));
            let end = UnixMs(now.0.saturating_add_signed(-age));
            let report = match kind {
                2 => LinkReport::Abstaining(Abstention::Learning),
                anomalous => LinkReport::Voting { anomalous, scores: 0, rises: [Rise::NONE; 2] },
            };
            assert_eq!(quick.take(now, 0, end, report), plain.replace(now, 0, end, report));
            assert_eq!(format!("{quick:?}"), format!("{plain:?}"));
        }
    }
}
