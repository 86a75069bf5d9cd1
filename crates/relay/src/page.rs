//! The two bodies that cross the network: a page of records, and an owner's ack.

use std::ops::{Range, RangeInclusive};

use floodwatch_model::names::VantageId;
use floodwatch_model::wire::DropReason::{self, Malformed};
use floodwatch_model::wire::MAX_BODY;
use floodwatch_stream::time::Ms;
use serde::{Deserialize, Serialize};

use crate::record;

/// A page of the ring has the head of its recall too.
const MAX_HEAD_LEN: usize = 52;
/// How many bytes of records a page holds.
pub const ROOM: usize = MAX_BODY - MAX_HEAD_LEN;
/// No sender gets this far, in milliseconds or in records. It keeps the receiver's sums from overflowing.
const FARTHEST: u64 = 1 << 48;
/// So many ranges of records fit an ack, and so many runs of routers beside them.
pub const MOST_RANGES: usize = 64;
pub const MOST_FLOODED: usize = 16;

/// Records with consecutive numbers follow it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// Drawn at each start of the sender. Its records count from 0.
    #[serde(with = "postcard::fixint::le")]
    pub boot: u64,
    /// The sender's monotonic clock, at the moment of the datagram's stamp.
    pub sent_at: u64,
    pub first: u64,
    /// How many of the records before `first` the sender still repeats.
    pub held_before: u32,
}

impl Head {
    /// Gives the page's length.
    pub fn write(self, records: &[u8], body: &mut [u8]) -> usize {
        let len = postcard::to_slice(&self, body).expect("a head fits").len();
        body[len..][..records.len()].copy_from_slice(records);
        len + records.len()
    }

    /// Gives the records too, once it has found that they fill the page exactly.
    pub fn read(body: &[u8]) -> Result<(Self, &[u8]), DropReason> {
        let (head, records): (Self, _) = postcard::take_from_bytes(body).map_err(|_| Malformed)?;
        let mut rest = records;
        while record::split_off(&mut rest).is_some() {}
        let is_sound = rest.is_empty() && records.len() <= ROOM && head.sent_at.max(head.first) < FARTHEST;
        is_sound.then_some((head, records)).ok_or(Malformed)
    }

    pub fn sent_at(self) -> Ms {
        self.sent_at as Ms
    }
}

/// Which of a sender's records an owner needs no more.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    #[serde(with = "postcard::fixint::le")]
    pub boot: u64,
    /// It has all before this one, or has given them up.
    pub below: u64,
    /// The newest of those that it has beyond, in order.
    pub ranges: Vec<Range<u64>>,
    /// Whether it is short of time, so that repeats would only harm it.
    pub is_busy: bool,
    /// The routers whose cold links carry much to victims, so that they must learn no normal now.
    pub flooded: Vec<RangeInclusive<VantageId>>,
}

impl Ack {
    pub fn write(&self, body: &mut [u8]) -> usize {
        postcard::to_slice(self, body).expect("the ranges are bounded").len()
    }

    pub fn read(body: &[u8]) -> Result<Self, DropReason> {
        let is_sound = |ack: &Self| {
            let edges = ack.ranges.iter().flat_map(|it| [it.start, it.end]);
            [ack.below].into_iter().chain(edges).is_sorted_by(|one, next| one < next)
        };
        postcard::from_bytes(body).ok().filter(is_sound).ok_or(Malformed)
    }

    /// Where the newest record that it knows of ends.
    pub fn end(&self) -> u64 {
        self.ranges.last().map_or(self.below, |last| last.end)
    }

    /// The share of these records, and of any later ones up to its end, that the owner has. A full ack tells only of the
    /// newest.
    pub fn share_of(&self, numbers: Range<u64>) -> f32 {
        let told_from =
            self.ranges.first().filter(|_| self.ranges.len() >= MOST_RANGES).map_or(0, |it| it.start);
        let (start, end) = (numbers.start.max(told_from), numbers.end.max(self.end()));
        let held = std::iter::once(0..self.below).chain(self.ranges.iter().cloned());
        let count: u64 = held.map(|it| it.end.saturating_sub(it.start.max(start))).sum();
        if start < end { count as f32 / (end - start) as f32 } else { 1.0 }
    }

    /// An outage leaves only one hole.
    pub fn shows_heavy_loss(&self) -> bool {
        self.ranges.len() > 1 && !self.is_busy && self.share_of(self.below..self.below) < 0.5
    }

    /// The newest run of records before `end` that the owner lacks.
    pub fn last_lacked(&self, end: u64) -> Option<Range<u64>> {
        let before = self.ranges.partition_point(|it| it.start < end);
        let start_of_hole = |place: usize| place.checked_sub(1).map_or(self.below, |it| self.ranges[it].end);
        let lacked = match start_of_hole(before) {
            start if start < end || before == 0 => start..end,
            _ => start_of_hole(before - 1)..self.ranges[before - 1].start,
        };
        Some(lacked).filter(|it| !it.is_empty())
    }
}
