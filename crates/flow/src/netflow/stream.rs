//! One session's records in time: whether they come from a cache, how late they are, and how many were lost.

use floodwatch_model::time::Now;

use super::decoder::Decoded;
use super::flow::{FRESH_MS, Flow};
use super::message::{Domain, Message};
use crate::health::Format;
use crate::timing::{
    Departure, ExportClock, Holes, MAX_GAP, MILLISECOND, Micros, Pace, SECOND, Stamp, micros,
};

/// An exporter has no cache once this many records in a row were single, fresh packets.
const SINGLES: u32 = 64;
/// A flood from forged sources fills a cache with single packets too, so one sign of a cache counts this long.
const CACHE_MEMORY: Micros = 120 * SECOND;
/// Numbers show loss once they have counted the records of this many datagrams in a row exactly.
const EXACT_DATAGRAMS: u8 = 8;
/// More datagrams than this in a row are not lost by chance.
const MAX_LOST_DATAGRAMS: f32 = 128.0;
/// A record of one packet that is older than this has waited for a sweep, and not just for a full datagram.
const HELD_BACK: Micros = 500 * MILLISECOND;
/// Datagrams that are overtaken by no more than this many count as they come.
const SWAPPED_DATAGRAMS: f32 = 8.0;

pub struct Stream {
    pub session: u32,
    pub domain: Domain,
    pub heard: Micros,
    /// The UDP port that it was last heard from.
    pub port: u16,
    /// Of the samples that it sends at once.
    pub pace: Pace,
    /// Whether datagrams have been lost since its latest records of traffic.
    pub has_skipped: bool,
    pub clock: ExportClock,
    holes: Holes,
    singles: u32,
    cached_until: Micros,
    /// When its latest record arrived, and how many milliseconds before its export that record ended.
    latest_record: (Micros, u32),
    exact: u8,
    /// Whether two of its records have been a fraction of a second apart. Many exporters' times are whole seconds.
    has_fine_times: bool,
    held_back_until: Micros,
    has_sections: bool,
}

impl Stream {
    pub fn new(now: Micros, session: u32, message: &Message) -> Self {
        let clock = match message.uptime_ms {
            Some(uptime_ms) => ExportClock::by_uptime(now, uptime_ms),
            None => ExportClock::by_wall_clock(now, reading_ms(message)),
        };
        Self {
            session,
            domain: message.domain,
            heard: now,
            port: 0,
            pace: Pace::default(),
            has_skipped: false,
            clock,
            holes: Holes::new(now, stamp(message)),
            singles: 0,
            cached_until: 0,
            latest_record: (0, u32::MAX),
            exact: 0,
            has_fine_times: false,
            held_back_until: 0,
            has_sections: false,
        }
    }

    #[inline]
    pub fn departure(&self, now: Micros, message: &Message) -> Departure {
        self.clock.departure(now, reading_ms(message))
    }

    /// Whether the datagram was overtaken by more than a few others. It then says nothing of loss or of the clock.
    #[inline]
    pub fn is_overtaken(&self, now: Micros, message: &Message) -> bool {
        self.holes.hold(now, stamp(message))
    }

    /// Takes any other datagram, which left at `sent`. True if it is the first in a while to skip more than a few.
    #[inline]
    pub fn on_next(&mut self, sent: Micros, now: Micros, message: &Message, decoded: &Decoded) -> bool {
        let is_far = decoded.step.skipped_datagrams > SWAPPED_DATAGRAMS || self.pace.gap(sent) > HELD_BACK;
        self.holes.on_next(now, stamp(message), decoded.step.follows_loss && is_far)
    }

    /// Records that have waited, in a backlog or for a sweep, are dated better by their own times than by their
    /// datagram's. A cache with a timeout of a second passes for none while its flows are single packets.
    /// The ages are those of the oldest and the newest record.
    #[inline]
    pub fn date_by_records(&mut self, now: Micros, departure: Departure, ages_ms: [u32; 2]) -> Departure {
        let (sent, [oldest, newest]) =
            (departure.at_latest(now), ages_ms.map(|age| Micros::from(age) * MILLISECOND));
        self.has_fine_times |= (oldest - newest) % SECOND != 0;
        if oldest > HELD_BACK || matches!(departure, Departure::Within(_)) {
            self.held_back_until = now + HELD_BACK;
        }
        match self.has_fine_times && now < self.held_back_until {
            true => Departure::Within(sent.saturating_sub(oldest)..sent.saturating_sub(newest)),
            false => departure,
        }
    }

    /// Whether any of its traffic comes at once. All its records count as cached from the first sign of a cache.
    pub fn has_pace(&self, now: Micros) -> bool {
        self.has_sections || !self.has_cache(now)
    }

    /// Whether the record has waited in a cache, or may have.
    #[inline(always)]
    pub fn is_cached(&mut self, now: Micros, flow: &Flow) -> bool {
        if flow.is_section {
            self.has_sections = true;
            return false;
        }
        let [start, end] = flow.ages_ms.unwrap_or_default();
        // A sweep sends a second's flows in any order. Dated as they come, those would all have passed in one moment.
        let (arrived, before) = std::mem::replace(&mut self.latest_record, (now, end));
        let older = Micros::from(end.saturating_sub(before)) * MILLISECOND;
        let is_swept = (arrived == now) & (older > HELD_BACK) && !older.is_multiple_of(SECOND);
        if (flow.packets > 1) | (start > FRESH_MS) | is_swept {
            (self.singles, self.cached_until) = (0, now + CACHE_MEMORY);
        }
        self.singles = self.singles.saturating_add(1);
        self.singles <= SINGLES || now < self.cached_until
    }

    pub fn has_cache(&self, now: Micros) -> bool {
        now < self.cached_until || (1..=SINGLES).contains(&self.singles)
    }

    /// How late the datagram is. `clock` is ours.
    #[inline]
    pub fn lag(&mut self, now: Micros, clock: Now, message: &Message, decoded: &Decoded) -> Micros {
        let own_ms =
            clock.wall.0.wrapping_add(now / MILLISECOND).wrapping_sub(micros(clock.mono) / MILLISECOND);
        let own_ms = message.uptime_ms.is_none().then_some(own_ms as u32);
        // It may be of the second before, and would pass for a wall clock that was set back.
        if own_ms.is_none() || !decoded.step.is_overtaken {
            self.clock.on_datagram(now, reading_ms(message), own_ms);
        }
        self.clock.lag()
    }

    /// Whether its numbers have been shown to count its records.
    #[inline]
    pub fn counts_records(&self) -> bool {
        self.exact >= EXACT_DATAGRAMS && self.domain.format == Format::Ipfix
    }

    /// The records that were lost just before this datagram.
    ///
    /// Only IPFIX numbers the records themselves, and not every exporter does so by the standard.
    #[inline]
    pub fn lost_before(&mut self, now: Micros, decoded: &Decoded) -> u32 {
        let skipped = decoded.step.skipped_records;
        let lost = skipped.filter(|&skipped| {
            self.counts_records()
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

fn stamp(message: &Message) -> Stamp {
    Stamp { number: message.sequence, reading_ms: reading_ms(message) }
}

/// IPFIX has no uptime, so the time of its export serves.
fn reading_ms(message: &Message) -> u32 {
    message.uptime_ms.unwrap_or(message.unix_s.wrapping_mul(1000))
}
