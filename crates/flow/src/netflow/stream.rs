//! One session's records in time: whether they come from a cache, how late they are, and how many were lost.

use floodwatch_model::time::Now;

use super::decoder::Decoded;
use super::flow::Flow;
use super::message::Message;
use crate::health::Format;
use crate::timing::{Lag, MAX_GAP, MILLISECOND, Micros, Pace, SECOND, micros};

/// An exporter has no cache once this many records in a row were single, fresh packets.
const SINGLES: u32 = 64;
/// A flood from forged sources fills a cache with single packets too, so one sign of a cache counts this long.
const CACHE_MEMORY: Micros = 120 * SECOND;
/// A second of waiting for a full datagram, and one of doubt about the export's time.
const FRESH_MS: u32 = 2000;
/// Numbers show loss once they have counted the records of this many datagrams in a row exactly.
const EXACT_DATAGRAMS: u8 = 8;
/// More datagrams than this in a row are not lost by chance.
const MAX_LOST_DATAGRAMS: f32 = 128.0;

pub struct Stream {
    pub session: u32,
    pub format: Format,
    pub heard: Micros,
    /// The UDP port that it was last heard from.
    pub port: u16,
    /// Of the samples that it sends at once.
    pub pace: Pace,
    /// Whether datagrams have been lost since its latest records of traffic.
    pub has_skipped: bool,
    lag: Option<Lag>,
    singles: u32,
    cached_until: Micros,
    exact: u8,
}

impl Stream {
    pub fn new(now: Micros, session: u32, format: Format) -> Self {
        let (pace, has_skipped, lag, singles, cached_until, exact) = Default::default();
        Self { session, format, heard: now, port: 0, pace, has_skipped, lag, singles, cached_until, exact }
    }

    /// Whether the record has waited in a cache, or may have.
    #[inline(always)]
    pub fn is_cached(&mut self, now: Micros, flow: &Flow) -> bool {
        if flow.is_section {
            return false;
        }
        let [start, _] = flow.ages_ms.unwrap_or_default();
        if (flow.packets > 1) | (start > FRESH_MS) {
            (self.singles, self.cached_until) = (0, now + CACHE_MEMORY);
        }
        self.singles = self.singles.saturating_add(1);
        self.singles <= SINGLES || now < self.cached_until
    }

    pub fn has_cache(&self, now: Micros) -> bool {
        now < self.cached_until || (1..=SINGLES).contains(&self.singles)
    }

    /// Whether it has just been heard, and sends a flow record for each packet as that passes.
    pub fn is_prompt(&self, now: Micros) -> bool {
        self.singles > SINGLES && !self.has_cache(now) && now <= self.heard + MAX_GAP
    }

    /// How late the datagram is. IPFIX has no uptime, so the time of its export serves. `clock` is ours.
    #[inline]
    pub fn lag(&mut self, now: Micros, clock: Now, message: &Message, decoded: &Decoded) -> Micros {
        if let Some(uptime) = message.uptime_ms {
            return self.lag.get_or_insert_with(|| Lag::new(now, uptime)).of(now, uptime);
        }
        let time = message.unix_s.wrapping_mul(1000);
        let lag = self.lag.get_or_insert_with(|| Lag::by_wall_clock(now, time));
        let own = clock.wall.0.wrapping_add(now / MILLISECOND).wrapping_sub(micros(clock.mono) / MILLISECOND);
        // It may be of the second before, and would pass for a clock that was set back.
        if decoded.step.is_overtaken { lag.latest() } else { lag.beside(now, time, own as u32) }
    }

    /// The records that were lost just before this datagram.
    ///
    /// Only IPFIX numbers the records themselves, and not every exporter does so by the standard.
    #[inline]
    pub fn lost_before(&mut self, now: Micros, decoded: &Decoded) -> u32 {
        let skipped = decoded.step.skipped_records;
        let lost = skipped.filter(|&skipped| {
            self.exact >= EXACT_DATAGRAMS
                && self.format == Format::Ipfix
                && now <= self.heard + MAX_GAP
                && skipped as f32 <= MAX_LOST_DATAGRAMS * self.pace.fill()
        });
        self.exact = match (decoded.records, skipped) {
            (Ok(_), Some(0)) => self.exact.saturating_add(1),
            (Ok(_), _) if lost.is_some() => self.exact,
            _ => 0,
        };
        lost.unwrap_or(0)
    }
}
