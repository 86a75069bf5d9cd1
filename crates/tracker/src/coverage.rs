//! How much of one router's recent past was heard. `flow` says so stretch by stretch, and this remembers it.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use floodwatch_rule::trim::honest_most;

use crate::thresholds::LEAST_CALM_MS;
use crate::time::{LATEST_MS, LONG_AGO, Ms};

/// Gaps are remembered for as long as any test looks back.
const REMEMBERED_MS: Ms = 2 * LATEST_MS;
/// Shorter gaps are merged with the next, so that a router cannot make the list grow beyond a thousand.
const SHORTEST_GAP_MS: Ms = 250;
/// A router that keeps losing datagrams has so many gaps in the last seconds.
const RECENT_GAPS: usize = 16;
/// Records that cannot be read are of one fault if they come within this long of each other, and a cache's timeout.
const SAME_FAULT_MS: Ms = 5000;

/// A stretch in which some of the router's traffic is not accounted for.
#[derive(Clone)]
struct Gap {
    span: Range<Ms>,
    missed_ms: f32,
    /// The same for all earlier gaps together, so that no span's gaps have to be added up.
    missed_before_ms: f64,
}

impl Gap {
    fn missed_share(&self) -> f32 {
        self.missed_ms / (self.span.end - self.span.start) as f32
    }
}

#[derive(Clone)]
#[repr(C)]
pub struct CoverageHistory {
    /// Nothing has been missed since then. It spares a search of the gaps, which are seldom in the cache.
    unbroken_since: Ms,
    /// From the first stretch to the watermark.
    known: Range<Ms>,
    /// The gaps since then are only losses, in which some samples still came.
    silent_until: Ms,
    /// Oldest first. Copies of the history share them.
    gaps: Option<Arc<VecDeque<Gap>>>,
    /// As its latest stretch gave them.
    pub longest_hole_ms: Ms,
    pub inactive_timeout_ms: Ms,
    all_missed_ms: f64,
    /// When the first and the last record of its latest fault came, which could not be read.
    pub unread: Range<Ms>,
}

impl Default for CoverageHistory {
    fn default() -> Self {
        Self {
            unbroken_since: LONG_AGO,
            known: LONG_AGO..LONG_AGO,
            silent_until: LONG_AGO,
            gaps: None,
            longest_hole_ms: 0,
            inactive_timeout_ms: 0,
            all_missed_ms: 0.0,
            unread: LONG_AGO..LONG_AGO,
        }
    }
}

impl CoverageHistory {
    /// Moves the watermark to the end of `stretch`. Any time that was skipped was not heard.
    pub fn record(&mut self, stretch: Range<Ms>, share: f32) {
        if self.known.end == LONG_AGO {
            (self.known, self.unbroken_since) = (stretch.start..stretch.start, stretch.start);
        }
        self.advance(stretch.start, 0.0);
        self.advance(stretch.end, share);
    }

    fn advance(&mut self, until: Ms, share: f32) {
        let from = self.known.end;
        self.known.end = from.max(until);
        if until <= from || share >= 1.0 {
            return;
        }
        self.unbroken_since = until;
        let gaps = Arc::make_mut(self.gaps.get_or_insert_default());
        while gaps.pop_front_if(|gap| gap.span.end < until - REMEMBERED_MS).is_some() {}
        let missed_ms = (until - from) as f32 * (1.0 - share.max(0.0));
        let missed_before_ms = self.all_missed_ms;
        self.all_missed_ms += f64::from(missed_ms);
        match gaps.back_mut() {
            Some(last) if until <= last.span.start + SHORTEST_GAP_MS => {
                last.span.end = until;
                last.missed_ms += missed_ms;
            }
            _ => gaps.push_back(Gap { span: from..until, missed_ms, missed_before_ms }),
        }
        if gaps.back().is_some_and(|last| last.missed_share() >= 1.0) {
            self.silent_until = until;
        }
    }

    pub fn on_unread(&mut self, at: Ms) {
        let since = if self.is_impaired(at) { self.unread.start } else { at };
        self.unread = since..self.unread.end.max(at);
    }

    /// Whether its latest fault may still stand.
    pub fn is_impaired(&self, now: Ms) -> bool {
        self.unread.end + SAME_FAULT_MS >= now.min(self.known.end).max(now - LATEST_MS)
    }

    /// The watermark: no more samples are expected from before this.
    pub fn complete_until(&self) -> Ms {
        self.known.end
    }

    /// Whether anything came of the last stretch before the watermark.
    pub fn is_heard(&self) -> bool {
        self.silent_until < self.known.end
    }

    /// For how much of `span` the samples account. Time after the watermark counts for nothing.
    #[inline]
    pub fn heard_ms(&self, span: Range<Ms>) -> Ms {
        let (from, until) = (span.start.max(self.known.start), span.end.min(self.known.end));
        if until <= from {
            return 0;
        }
        if from >= self.unbroken_since {
            return until - from;
        }
        (until - from - (self.missed_ms_until(until) - self.missed_ms_until(from)).round() as Ms).max(0)
    }

    /// Whether any of `span` was heard. A router that keeps losing datagrams has hundreds of gaps, which this seldom searches.
    #[inline]
    pub fn has_heard_any(&self, span: Range<Ms>) -> bool {
        span.start.max(self.known.start).max(self.silent_until) + LEAST_CALM_MS
            <= span.end.min(self.known.end)
            || self.heard_ms(span) > 0
    }

    /// The share of `span` that was heard, as far as that is known. For time after a prompt router's watermark, as much
    /// time before the span stands in. A cache's watermark is too old for that.
    #[inline]
    pub fn heard_share(&self, span: Range<Ms>) -> f32 {
        let lag_ms = if self.inactive_timeout_ms > 0 { 0 } else { (span.end - self.known.end).max(0) };
        let known = (span.start - lag_ms).max(self.known.start)..span.end.min(self.known.end);
        if known.is_empty() || known.start >= self.unbroken_since {
            return 1.0;
        }
        self.heard_ms(known.clone()) as f32 / (known.end - known.start) as f32
    }

    fn missed_ms_until(&self, time: Ms) -> f64 {
        self.gaps_after(time).next().map_or(self.all_missed_ms, |gap| {
            gap.missed_before_ms + f64::from((time - gap.span.start).max(0) as f32 * gap.missed_share())
        })
    }

    /// Whether all of the span is complete and was heard, and no lost record can hide any of it.
    #[inline]
    pub fn has_all_of(&self, span: &Range<Ms>) -> bool {
        self.unbroken_since <= span.start && span.end <= self.known.end && self.longest_hole_ms == 0
    }

    /// For how long before that time there had been no silence. Zero if too much of that has yet to be accounted for.
    pub fn listened_ms(&self, until: Ms) -> Ms {
        let mut gaps = self.gaps().range(..self.gaps_until(self.silent_until));
        let silence = gaps.rfind(|gap| gap.span.start < until && gap.missed_share() >= 1.0);
        let since = silence.map_or(self.known.start, |gap| gap.span.end);
        if self.known.end + LEAST_CALM_MS < until { 0 } else { (until - since).max(0) }
    }

    /// For how much of `span` nothing at all came.
    pub fn silent_ms(&self, span: Range<Ms>) -> Ms {
        if self.silent_until <= span.start {
            return 0;
        }
        let gaps = self.gaps_after(span.start).take_while(|gap| gap.span.start < span.end);
        let silences = gaps.filter(|gap| gap.missed_share() >= 1.0);
        silences.map(|gap| gap.span.end.min(span.end) - gap.span.start.max(span.start)).sum()
    }

    /// As much of that as shows that no flood was there. A lost record may have held a flood for some of it.
    pub fn vouched_ms(&self, span: Range<Ms>) -> Ms {
        (self.heard_ms(span) - self.longest_hole_ms).max(0)
    }

    /// The most of `span` that the samples can account for, once all of it is complete.
    pub fn most_heard_ms(&self, span: Range<Ms>) -> Ms {
        (span.end - span.start.max(self.known.end)).max(0) + self.heard_ms(span)
    }

    /// Whether a sample of that time lies in time that was counted as heard, or still may be. One from a backlog
    /// may not.
    #[inline]
    pub fn was_heard_at(&self, at: Ms) -> bool {
        let is_silence = |gap: &Gap| gap.span.start < at && gap.missed_share() >= 1.0;
        self.known.start < at
            && (self.silent_until < at || !self.gaps_after(at - 1).next().is_some_and(is_silence))
    }

    fn gaps(&self) -> &VecDeque<Gap> {
        static NONE: VecDeque<Gap> = VecDeque::new();
        self.gaps.as_deref().unwrap_or(&NONE)
    }

    fn gaps_after(&self, time: Ms) -> impl Iterator<Item = &Gap> {
        self.gaps().range(self.gaps_until(time)..)
    }

    /// How many are over by then. That time is mostly recent, and the older gaps are not in the cache.
    fn gaps_until(&self, time: Ms) -> usize {
        match self.gaps().iter().rev().take(RECENT_GAPS).position(|gap| gap.span.end <= time) {
            Some(later) => self.gaps().len() - later,
            None => self.gaps().partition_point(|gap| gap.span.end <= time),
        }
    }
}

/// How far behind the flow caches of a group are, without its f slowest routers.
#[derive(Clone, Copy, Debug, Default)]
pub struct Caches {
    pub complete_until: Ms,
    pub inactive_timeout_ms: Ms,
}

impl Caches {
    pub fn of<'a>(routers: impl Iterator<Item = &'a CoverageHistory> + Clone, liars: usize) -> Self {
        let caches = routers.filter(|it| it.inactive_timeout_ms > 0);
        Self {
            complete_until: -honest_most(caches.clone().map(|it| -it.complete_until()), liars).unwrap_or(0),
            inactive_timeout_ms: honest_most(caches.map(|it| it.inactive_timeout_ms), liars).unwrap_or(0),
        }
    }
}

#[test]
fn losses_silences_and_skipped_time_are_not_heard() {
    let mut history = CoverageHistory::default();
    for (stretch, share) in [(1000..2000, 1.0), (2000..3000, 0.25), (3000..4000, 0.0), (5000..6000, 1.0)] {
        history.record(stretch, share);
    }
    assert_eq!([0..9000, 1500..2400, 3000..5000].map(|span| history.heard_ms(span)), [2250, 600, 0]);
    assert_eq!([2500, 4500, 7000, 9000].map(|at| history.listened_ms(at)), [1500, 0, 2000, 0]);
    assert_eq!(
        [500, 2500, 4500, 6000, 6001].map(|at| history.was_heard_at(at)),
        [false, true, false, true, true]
    );
}
