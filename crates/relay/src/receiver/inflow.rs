//! What an owner knows of one sender: its clock, its budget, and the records that wait.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use floodwatch_model::names::VantageId;
use floodwatch_model::time::Mono;
use floodwatch_model::widenings::ListStamp;
use floodwatch_model::wire::{DropReason, MAX_BODY};
use floodwatch_stream::time::{LONG_AGO, Ms};

use super::arrivals::Arrivals;
use super::cold_links::ColdLinks;
use super::{DEAF_AFTER_MS, REPAIR_MS};
use crate::bucket::Bucket;
use crate::log::Log;
use crate::page::{Ack, Head};
use crate::{GIVE_UP_AFTER_MS, REPEAT_FOR_MS};

/// The two clocks are compared anew only if they seem to have moved this far apart, so that rounding moves no sample.
const CLOCK_JITTER_MS: Ms = 5;
/// An ack waits this long after the last, or less if it tells of a hole.
const ACK_EVERY_MS: Ms = 250;
const HOLE_ACK_EVERY_MS: Ms = 25;
/// Only an ack tells a sender heavy loss from an outage, and few pages then come to be answered. So each gets the acks of
/// the time before it too, up to so many.
const MOST_ACK_COPIES: Ms = 16;
/// A twin that is this far behind the other, beyond the usual gap between pages, has stopped.
const LEAST_PATIENCE_MS: Ms = 50;
/// Repeats come newest first, so those of a longer silence would date a flood late.
const LONGEST_REPAIRED_MS: Ms = 500;
/// With a hole before this share of the new pages, a sender's loss is scattered. Its ring would not get through either.
const LOSSY_SHARE: f32 = 0.4;

pub struct Inflow {
    /// Sorted by vantage.
    pub feeds: Vec<Feed>,
    pub arrivals: Arrivals,
    /// The marks that came after a hole, by their numbers, each with its time. The budget bounds them.
    pub held_marks: BTreeMap<u64, (Ms, Box<[u8]>)>,
    /// The deliveries of routers for which its twin is read.
    pub standby: Log,
    /// The time of its newest record, and the mean step in which that moves.
    pub heard_until: Ms,
    step_ms: f32,
    /// Also before the owner's last restart.
    pub was_ever_heard: bool,
    /// The mean share of its new pages that have a hole before them, and when that last made it lossy.
    broken_share: f32,
    pub lossy_at: Ms,
    /// The time of its newest mark, and the prefix list that this names.
    list: Option<(Ms, ListStamp)>,
    /// Whether its prefix list has lacked addresses for longer than a revision may take. It drops their samples.
    pub is_stale: bool,
    /// The last long time of which no record had come when a later one did.
    silence: Range<Ms>,
    boot: Option<u64>,
    /// What to add to the sender's clock, and when its newest page was written.
    offset_ms: Ms,
    written_at: Ms,
    pub pages_per_s: f64,
    allowance: Bucket,
    acked_at: Ms,
}

/// One router, as one sender hears it.
#[repr(align(32))]
pub struct Feed {
    pub vantage: VantageId,
    /// The router's place in the group.
    pub router: usize,
    /// When its newest delivery reached the sender.
    pub delivered_at: Ms,
    /// The mean age of its samples by then. None for a flow cache.
    pub lag_ms: Option<f32>,
    /// The share of its last second or so that has reached the owner.
    pub share: f32,
}

impl Inflow {
    pub fn new(feeds: Vec<Feed>, pages_per_s: f64) -> Self {
        // The network can bunch pages up.
        let burst = Bucket::of_datagrams(pages_per_s).size() + pages_per_s as u32;
        Self {
            feeds,
            arrivals: Arrivals::default(),
            held_marks: BTreeMap::new(),
            standby: Log::new(crate::log_bytes(pages_per_s)),
            heard_until: LONG_AGO,
            step_ms: 0.0,
            was_ever_heard: false,
            broken_share: 0.0,
            lossy_at: LONG_AGO,
            list: None,
            is_stale: false,
            silence: LONG_AGO..LONG_AGO,
            boot: None,
            offset_ms: 0,
            written_at: LONG_AGO,
            pages_per_s,
            allowance: Bucket::new(pages_per_s * 1.05, burst),
            acked_at: LONG_AGO,
        }
    }

    /// Takes all that `old` knows of the same sender, but keeps its own routers and budget.
    pub fn succeed(&mut self, old: &mut Self) {
        for feed in &mut self.feeds {
            if let Some(former) = old.place_of(feed.vantage) {
                *feed = Feed { router: feed.router, ..old.feeds[former] };
            }
        }
        std::mem::swap(self, old);
        std::mem::swap(&mut self.feeds, &mut old.feeds);
        if self.pages_per_s != old.pages_per_s {
            std::mem::swap(&mut self.standby, &mut old.standby);
            (self.pages_per_s, self.allowance) = (old.pages_per_s, old.allowance.clone());
        }
    }

    #[inline]
    pub fn place_of(&self, vantage: VantageId) -> Option<usize> {
        // Routers are mostly numbered without gaps.
        let guess = vantage.0.wrapping_sub(self.feeds.first()?.vantage.0) as usize;
        match self.feeds.get(guess) {
            Some(feed) if feed.vantage == vantage => Some(guess),
            _ => self.feeds.binary_search_by_key(&vantage, |feed| feed.vantage).ok(),
        }
    }

    pub fn charge(&mut self, arrived: Mono) -> Result<(), DropReason> {
        self.allowance
            .has_more_than(0, arrived)
            .then(|| self.allowance.spend(arrived))
            .ok_or(DropReason::Excess)
    }

    /// Whether the page is from a later start of the sender. One from an earlier start is refused.
    pub fn is_restarted_by(&self, head: Head, written_at: Ms) -> Result<bool, DropReason> {
        match self.boot == Some(head.boot) {
            false if written_at <= self.written_at => Err(DropReason::Replayed),
            is_same => Ok(!is_same),
        }
    }

    /// Gives the page's time by the owner's clock.
    pub fn date(&mut self, head: Head, written_at: Ms) -> Ms {
        let offset_ms = written_at - head.sent_at();
        if self.boot.replace(head.boot) != Some(head.boot)
            || (offset_ms - self.offset_ms).abs() > CLOCK_JITTER_MS
        {
            self.offset_ms = offset_ms;
        }
        self.written_at = self.written_at.max(written_at);
        head.sent_at() + self.offset_ms
    }

    /// After a longer silence in which records were lost, their time is owed.
    pub fn longest_hole_ms(&self) -> Ms {
        match self.is_lossy() {
            true => REPEAT_FOR_MS,
            false => self.patience_ms().clamp(LONGEST_REPAIRED_MS, REPEAT_FOR_MS),
        }
    }

    pub fn is_lossy(&self) -> bool {
        self.broken_share > LOSSY_SHARE
    }

    /// Whether a recall is likely to be answered.
    pub fn can_answer(&self, now: Ms) -> bool {
        self.heard_until > now - GIVE_UP_AFTER_MS && !self.is_lossy()
    }

    pub fn has_had_a_mark(&self) -> bool {
        self.list.is_some()
    }

    /// The places among its feeds of these routers.
    pub fn places_of(&self, routers: RangeInclusive<VantageId>) -> Range<usize> {
        let first = self.feeds.partition_point(|feed| feed.vantage < *routers.start());
        first..self.feeds.partition_point(|feed| feed.vantage <= *routers.end())
    }

    /// A page has brought records until then. It `is_broken` if some are missing before it. That shows no loss in a page
    /// which was `sent_at` much later, since a sender that is behind gives its oldest records up.
    pub fn on_heard(&mut self, until: Ms, sent_at: Ms, is_broken: bool) {
        if until > self.heard_until + DEAF_AFTER_MS {
            self.silence = self.heard_until..until;
        }
        if until > self.heard_until {
            self.step_ms += ((until - self.heard_until).min(1000) as f32 - self.step_ms) / 16.0;
            if sent_at < until + LONGEST_REPAIRED_MS || !is_broken {
                self.broken_share += (f32::from(u8::from(is_broken)) - self.broken_share) / 8.0;
            }
            (self.heard_until, self.was_ever_heard) = (until, true);
            self.lossy_at = if self.is_lossy() { until } else { self.lossy_at };
        }
    }

    pub fn on_list(&mut self, at: Ms, list: Option<ListStamp>) {
        self.list = self.list.max(list.map(|list| (at, list)));
    }

    pub fn check_list(&mut self, is_stale: impl Fn(ListStamp) -> bool) {
        self.is_stale = self.list.is_some_and(|(_, list)| is_stale(list));
    }

    /// Until when its calm can count. The first pages after a silence have too few samples to show a flood that began
    /// in it, so they count only once the repeats have come, or have had their time.
    pub fn vouches_until(&self) -> Ms {
        let awaits_repeats = self.arrivals.has_holes() && self.heard_until < self.silence.end + REPAIR_MS;
        let is_fetching = self.list.is_some_and(|(_, list)| list.is_fetching_next);
        match awaits_repeats {
            _ if self.is_stale && !is_fetching => LONG_AGO,
            true => self.silence.start,
            false => self.heard_until,
        }
    }

    /// How far a twin may be behind this sender by chance.
    pub fn patience_ms(&self) -> Ms {
        LEAST_PATIENCE_MS + (4.0 * self.step_ms) as Ms
    }

    pub fn acknowledge(
        &mut self,
        now: Ms,
        is_busy: bool,
        cold_links: &ColdLinks,
        mut send: impl FnMut(&[u8]),
    ) {
        let every_ms = if self.arrivals.has_lost() { HOLE_ACK_EVERY_MS } else { ACK_EVERY_MS };
        if let Some(boot) = self.boot.filter(|_| now >= self.acked_at + every_ms) {
            let ack = Ack { is_busy, flooded: cold_links.flooded(&self.feeds), ..self.arrivals.ack(boot) };
            let (body, missed) = (&mut [0; MAX_BODY], (now - self.acked_at) / HOLE_ACK_EVERY_MS);
            let (len, copies) = (ack.write(body), if ack.shows_heavy_loss() { missed } else { 1 });
            (0..copies.min(MOST_ACK_COPIES)).for_each(|_| send(&body[..len]));
            self.acked_at = now;
        }
    }
}
