//! One router at an owner: which of its twins is read, and its watermark.
//!
//! Twins thin by their own dice, so samples from both would count twice. One is read at a time. The change to the other is
//! made at a point in time: that of the last delivery that was read. The other's deliveries since then have been kept.

use std::ops::Range;
use std::time::Duration;

use floodwatch_model::sample::Coverage;
use floodwatch_stream::time::{LONG_AGO, Ms, mono};

use super::DEAF_AFTER_MS;
use super::inflow::Inflow;
use super::losses::REMEMBERED_MS;
use crate::record::{Quality, Stretch};
use crate::{GIVE_UP_AFTER_MS, QUIET_SUMMARY_MS};

/// Twins get the same datagram within about this long.
const TWINS_APART_MS: Ms = 2;
/// A twin must hear this much more of a router's time to be read for that alone.
const BETTER_SHARE: f32 = 0.2;

/// A sender's place, and the router's place among that sender's feeds.
pub type Twin = (usize, usize);

/// What each delivery needs lies in its first cache line.
#[repr(C, align(64))]
pub struct Router {
    /// None until one has been heard.
    pub reading: Option<Twin>,
    /// That twin is read for the deliveries that reached it after this time.
    pub since: Ms,
    /// The share of the time before it that the former twins account for.
    share_before: f32,
    /// A change of twins lost deliveries then. A flow cache's may have held any earlier time.
    lost_until: Ms,
    pub read_until: Ms,
    watermark: Ms,
    quality: Quality,
    /// How far its last mark was behind the time at which it was written.
    pub lag_ms: Option<Ms>,
    pub twins: Vec<Twin>,
}

impl Default for Router {
    fn default() -> Self {
        Self {
            twins: Vec::new(),
            reading: None,
            since: LONG_AGO,
            share_before: 0.0,
            lost_until: LONG_AGO,
            read_until: LONG_AGO,
            watermark: LONG_AGO,
            quality: Quality::default(),
            lag_ms: None,
        }
    }
}

impl Router {
    /// Takes over from the same router before a revision. `reading` is the twin that was read, if it still is one.
    pub fn succeed(&mut self, old: Self, reading: Option<Twin>) {
        *self = Self { twins: std::mem::take(&mut self.twins), reading, ..old };
        if reading.is_none() {
            [self.since, self.lost_until] = [self.read_until + TWINS_APART_MS; 2];
        }
    }

    /// Whether this twin is read. The first to be heard is.
    #[inline]
    pub fn reads(&mut self, twin: Twin) -> bool {
        *self.reading.get_or_insert(twin) == twin
    }

    /// Changes to a twin that is clearly better, and gives its sender's place.
    pub fn change_twin(&mut self, now: Ms, inflows: &[Inflow]) -> Option<usize> {
        let reading = self.reading?;
        let parts = |(sender, feed): Twin| (&inflows[sender], &inflows[sender].feeds[feed]);
        let is_ahead = |one, other| {
            let ((inflow, feed), (other_inflow, other_feed)) = (parts(one), parts(other));
            // A stale twin is read only in place of one that has stopped.
            let is_staler = inflow.is_stale && !other_inflow.is_stale;
            let patience_ms = inflow.patience_ms() + if is_staler { DEAF_AFTER_MS } else { 0 };
            inflow.heard_until > other_inflow.heard_until + patience_ms
                || feed.delivered_at > other_feed.delivered_at + QUIET_SUMMARY_MS + patience_ms
        };
        let (old, old_feed) = parts(reading);
        let is_better = |&twin: &Twin| {
            let (inflow, feed) = parts(twin);
            let has_more = match inflow.is_stale == old.is_stale {
                true => feed.share > old_feed.share + BETTER_SHARE,
                false => old.is_stale,
            };
            !is_ahead(reading, twin) && (is_ahead(twin, reading) || has_more)
        };
        let next = self.twins.iter().copied().filter(|&twin| twin != reading).find(is_better)?;
        let kept_since = now - GIVE_UP_AFTER_MS;
        // The former twin's repeats are no longer read, and nothing vouches for the time that neither was read for.
        let is_whole = !old.arrivals.has_holes() && self.read_until >= kept_since && self.quality.share > 0;
        // A flow cache's watermark lags by its timeout, in which the twins can change many times.
        let earlier_share = if self.watermark < self.since { self.share_before } else { 1.0 };
        (self.reading, self.since) = (Some(next), (self.read_until + TWINS_APART_MS).max(kept_since));
        match is_whole {
            true => self.share_before = earlier_share.min(f32::from(self.quality.share) / 255.0),
            false => (self.lost_until, self.share_before) = (self.since, 1.0),
        }
        Some(next.0)
    }

    pub fn on_lag(&mut self, at: Ms, stretch: &Stretch) {
        self.lag_ms = Some((at - stretch.span.end).min(REMEMBERED_MS));
    }

    /// Takes a mark of the twin that is read, which was written `at` that time.
    pub fn on_mark(
        &mut self,
        at: Ms,
        stretch: &Stretch,
        inflow: &Inflow,
        feed: usize,
        mut emit: impl FnMut(Coverage),
    ) {
        let span = stretch.span.start.max(self.watermark).max(at - REMEMBERED_MS)..stretch.span.end;
        if span.is_empty() {
            return;
        }
        self.on_lag(at, stretch);
        let longest = |ms: u32| ms.min(REMEMBERED_MS as u32);
        let Quality { longest_hole_ms, inactive_timeout_ms, .. } = stretch.quality;
        (self.watermark, self.quality) = (
            span.end,
            Quality {
                longest_hole_ms: longest(longest_hole_ms),
                inactive_timeout_ms: longest(inactive_timeout_ms),
                ..stretch.quality
            },
        );
        let (share, losses) = (f32::from(self.quality.share) / 255.0, &inflow.arrivals.losses);
        let change = self.since.clamp(span.start, span.end);
        let lost = self.lost_until.clamp(span.start, change);
        for (part, share) in [(span.start..lost, 0.0), (lost..change, share.min(self.share_before))] {
            if !part.is_empty() {
                emit(coverage(part, share, self.quality));
            }
        }
        match inflow.feeds[feed].lag_ms.map(|lag_ms| lag_ms as Ms) {
            _ if change == span.end => {}
            Some(lag_ms) => losses.pieces(change + lag_ms..span.end + lag_ms, |piece, heard| {
                emit(coverage(piece.start - lag_ms..piece.end - lag_ms, share * heard, self.quality))
            }),
            // A cache's flows of that time were in any record since, and a lost one may have held all of a flood.
            None => {
                let heard = losses.share(change..at);
                let longest_hole_ms =
                    self.quality.longest_hole_ms.max(if heard < 1.0 { (at - change) as u32 } else { 0 });
                emit(coverage(change..span.end, share * heard, Quality { longest_hole_ms, ..self.quality }))
            }
        }
    }

    /// Moves the watermark on through silence, as a decoder does: by `quiet_ms`, and to where any router's would be.
    pub fn on_silence(&mut self, now: Ms, quiet_ms: Ms) -> Option<Coverage> {
        let until = (self.watermark + quiet_ms).min(now - GIVE_UP_AFTER_MS).max(now - REMEMBERED_MS);
        (self.reading.is_some() && until > self.watermark && until > 0).then(|| {
            let from = std::mem::replace(&mut self.watermark, until).max(until - REMEMBERED_MS);
            coverage(from..until, 0.0, Quality { has_unread: false, ..self.quality })
        })
    }
}

fn coverage(span: Range<Ms>, share: f32, quality: Quality) -> Coverage {
    Coverage {
        from: mono(span.start),
        complete_until: mono(span.end),
        share,
        longest_hole: Duration::from_millis(quality.longest_hole_ms.into()),
        inactive_timeout: Duration::from_millis(quality.inactive_timeout_ms.into()),
        has_unread: quality.has_unread,
    }
}
