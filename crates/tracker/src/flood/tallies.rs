//! A track's samples, reduced to what its end and its size need: which router, when, and how much.

use std::ops::Range;

use floodwatch_rule::by_router::ByRouter;

use crate::intake::Entry;
use crate::routers::RouterIndex;
use crate::time::Ms;

/// Once there are many, each router's samples are merged in bins of this length.
pub const BIN_MS: Ms = 125;
/// They are not merged until there are this many.
const FEWEST_MERGED: usize = 512;

/// Some samples of one router.
#[derive(Clone, Copy, Debug)]
pub struct Tally {
    /// When the last of them passed.
    pub at: Ms,
    pub router: RouterIndex,
    pub samples: f32,
    pub packets: f32,
    pub bits: f32,
}

impl Tally {
    #[inline]
    pub fn absorb(&mut self, other: &Self) {
        self.at = self.at.max(other.at);
        self.samples += other.samples;
        self.packets += other.packets;
        self.bits += other.bits;
    }

    /// A span has the samples that come after its start, up to its end.
    #[inline]
    pub fn is_in(&self, span: &Range<Ms>) -> bool {
        span.start < self.at && self.at <= span.end
    }
}

impl From<&Entry> for Tally {
    #[inline]
    fn from(entry: &Entry) -> Self {
        Self {
            at: entry.passed_at(),
            router: entry.router,
            samples: 1.0,
            packets: entry.weight,
            bits: entry.bits(),
        }
    }
}

/// The end of the bin that has `time`. A span between two such ends splits no tally.
#[inline]
pub fn end_of_bin(time: Ms) -> Ms {
    last_bin_end(time + BIN_MS - 1)
}

/// The end of the last bin that is over by `time`.
#[inline]
pub fn last_bin_end(time: Ms) -> Ms {
    time - time.rem_euclid(BIN_MS)
}

/// They are kept in the order of their times, so a step reads only those of its own seconds, and sorts only the new ones.
/// However heavy a flood is, it has no more than two for each router and bin.
#[derive(Default)]
pub struct Tallies {
    list: Vec<Tally>,
    /// So many are in order. The others have come since.
    sorted_len: usize,
    /// How many were left by the last merge.
    merged_len: usize,
    /// The earliest time among those that have been put in order, since this was last taken.
    earliest_news: Option<Ms>,
}

impl Tallies {
    #[inline]
    pub fn push(&mut self, tally: Tally) {
        self.list.push(tally);
        if self.list.len() >= FEWEST_MERGED.max(2 * self.merged_len) {
            self.merge();
        }
    }

    /// Puts the new ones in their places. Returns the earliest time of any that have come since the last call.
    pub fn settle(&mut self) -> Option<Ms> {
        self.sort();
        self.earliest_news.take()
    }

    #[inline(never)]
    fn sort(&mut self) {
        let Some(earliest) = self.list[self.sorted_len..].iter().map(|it| it.at).min() else { return };
        self.earliest_news = Some(self.earliest_news.map_or(earliest, |other| other.min(earliest)));
        let first = self.count_until(earliest);
        self.list[first..].sort_by_key(|tally| tally.at);
        self.sorted_len = self.list.len();
    }

    /// A router's last tally in a bin takes in its earlier ones there.
    #[cold]
    fn merge(&mut self) {
        self.sort();
        let (list, mut places) = (&mut self.list, ByRouter::with_capacity(FEWEST_MERGED));
        let mut kept_from = list.len();
        for place in (0..list.len()).rev() {
            let (tally, bin_end) = (list[place], end_of_bin(list[place].at));
            match places.entry(tally.router.into(), || (Ms::MAX, 0)) {
                &mut (end, later) if end == bin_end => list[later].absorb(&tally),
                last => {
                    kept_from -= 1;
                    (*last, list[kept_from]) = ((bin_end, kept_from), tally);
                }
            }
        }
        list.drain(..kept_from);
        (self.sorted_len, self.merged_len) = (list.len(), list.len());
    }

    /// How many of the sorted ones are from up to that time. It is mostly recent, and the others are not in the cache.
    #[inline]
    fn count_until(&self, time: Ms) -> usize {
        let (sorted, mut back) = (&self.list[..self.sorted_len], 8);
        while back < sorted.len() && sorted[sorted.len() - back].at > time {
            back *= 4;
        }
        let skipped = sorted.len().saturating_sub(back);
        skipped + sorted[skipped..].partition_point(|tally| tally.at <= time)
    }

    pub fn all(&self) -> &[Tally] {
        &self.list
    }

    #[inline]
    pub fn within(&self, span: Range<Ms>) -> impl Iterator<Item = &Tally> + Clone {
        let sorted = &self.list[self.count_until(span.start)..self.count_until(span.end.max(span.start))];
        sorted.iter().chain(self.list[self.sorted_len..].iter().filter(move |tally| tally.is_in(&span)))
    }

    pub fn forget_until(&mut self, time: Ms) {
        self.sort();
        if self.list.first().is_some_and(|first| first.at <= time) {
            self.list.drain(..self.count_until(time));
            (self.sorted_len, self.merged_len) = (self.list.len(), self.merged_len.min(self.list.len()));
        }
    }
}

#[test]
fn each_router_keeps_its_samples_in_each_bin_however_they_arrive() {
    let tally = |place: Ms| Tally {
        at: place / 4 - place * 7919 % 900,
        router: (place % 5) as RouterIndex,
        samples: 1.0,
        packets: 1.0,
        bits: 1.0,
    };
    let mut tallies = Tallies::default();
    (0..20_000).for_each(|place| tallies.push(tally(place)));
    tallies.forget_until(8 * BIN_MS);
    (20_000..20_100).for_each(|place| tallies.push(tally(place)));
    assert!(tallies.all().len() <= FEWEST_MERGED, "{} are held", tallies.all().len());
    for (bin, router) in (8..42).flat_map(|bin| (0..5).map(move |router| (bin, router))) {
        let span = bin * BIN_MS..(bin + 1) * BIN_MS;
        let sent = (0..20_100).map(tally).filter(|it| it.router == router && it.is_in(&span)).count();
        let held: f32 = tallies.within(span).filter(|it| it.router == router).map(|it| it.samples).sum();
        assert_eq!(held, sent as f32);
    }
}
