//! A track's samples, reduced to what its end and its size need: which router, when, and how much.

use std::ops::Range;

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

    #[inline]
    fn bin(&self) -> (RouterIndex, Ms) {
        (self.router, end_of_bin(self.at))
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

/// However heavy a flood is, it has no more than two tallies for each router and bin.
#[derive(Default)]
pub struct Tallies {
    list: Vec<Tally>,
    /// How many were left by the last merge.
    merged_len: usize,
}

impl Tallies {
    #[inline]
    pub fn push(&mut self, tally: Tally) {
        self.list.push(tally);
        if self.list.len() >= FEWEST_MERGED.max(2 * self.merged_len) {
            self.merge();
        }
    }

    #[cold]
    fn merge(&mut self) {
        self.list.sort_by_key(Tally::bin);
        self.list.dedup_by(|next, kept| (kept.bin() == next.bin()).then(|| kept.absorb(next)).is_some());
        self.merged_len = self.list.len();
    }

    /// In no order.
    pub fn all(&self) -> &[Tally] {
        &self.list
    }

    pub fn within(&self, span: Range<Ms>) -> impl Iterator<Item = &Tally> + Clone {
        self.list.iter().filter(move |tally| tally.is_in(&span))
    }

    pub fn forget_until(&mut self, time: Ms) {
        self.list.retain(|tally| tally.at > time);
        self.merged_len = self.merged_len.min(self.list.len());
    }
}
