//! One router at one sender: its decoder, and its share of the reader's time.

use std::time::Duration;

use floodwatch_evidence::traffic::Heard;
use floodwatch_flow::Router;
use floodwatch_model::link::Abstention;
use floodwatch_model::sample::Coverage;
use floodwatch_model::time::{Mono, TICK};
use floodwatch_stream::chance::Dice;
use parking_lot::{Mutex, MutexGuard};

use crate::bucket::Bucket;

/// A datagram that waited this long shows that reading is behind. Only then is a router held to its share.
const BEHIND: Duration = Duration::from_millis(20);
/// All routers together can send too much, each within its share. Then a socket fills although it is read all the time, and
/// datagrams wait longer than this. One that follows its router's last so closely has only this chance to be decoded.
/// That almost doubles what a reader takes in, and leaves quiet routers whole.
const CROWDED_WAIT: Duration = Duration::from_millis(10);
const CROWDED_CHANCE: f32 = 1.0 / 3.0;
/// A datagram counts as this many samples at least, and as one for so many of its bytes.
const LEAST_SAMPLES: usize = 4;
const SAMPLE_BYTES: usize = 200;
/// Some 40 ms of decoding.
const LEAST_BURST: u32 = 96_000;
/// A cache sends in sweeps, and nothing makes up for a flow that is left out. So this many count as one sample.
const FLOWS_PER_SAMPLE: usize = 4;
/// A cached flow that is left out may be all that tells of a flood until its next record, a timeout later.
const LONGEST_TIMEOUT: Duration = Duration::from_secs(62);
/// A stretch of which less was delivered says nothing of calm.
const SHOWING_SHARE: f32 = 0.5;
/// A longer silence in a stall has longer ticks, so that the work of making them up is bounded.
const MOST_MADE_UP_TICKS: u32 = 64;

/// A datagram, when it arrived, the UDP port that it came from, and its router's place in its cell.
#[derive(Clone, Copy, Default)]
pub struct Arrival<'a> {
    pub router: usize,
    pub at: Mono,
    pub port: u16,
    pub bytes: &'a [u8],
    /// Whether the socket that it waited in is about to overflow.
    pub is_crowded: bool,
}

/// Its lock is taken last, and for one datagram at a time.
#[repr(align(64))]
pub(super) struct SharedExporter {
    exporter: Mutex<Exporter>,
}

impl SharedExporter {
    pub fn new(exporter: Exporter) -> Self {
        Self { exporter: exporter.into() }
    }

    #[inline]
    pub fn lock(&self) -> MutexGuard<'_, Exporter> {
        self.exporter.lock()
    }

    #[inline]
    pub fn try_lock(&self) -> Option<MutexGuard<'_, Exporter>> {
        self.exporter.try_lock()
    }
}

pub(super) struct Exporter {
    /// Whether its newest traffic came from a flow cache.
    pub has_cache: bool,
    share: Bucket,
    /// When its last datagram arrived that was decoded.
    admitted_at: Mono,
    /// Turns would fall in step with those of its line cards.
    dice: Dice,
    /// When a datagram of its flow cache was last left out.
    cut_at: Option<Mono>,
    pub over_share: u64,
    /// The first tick that it has not had, while a stall's are made up.
    next_tick: Mono,
    pub heard: Heard,
    /// The last time whose traffic it has delivered well enough to show a flood.
    pub shown_until: Option<Mono>,
    pub decoder: Router,
}

impl Exporter {
    /// `share_per_s` is how many samples are its own while reading is behind.
    pub fn new(decoder: Router, share_per_s: u32) -> Self {
        let share = Bucket::new(share_per_s.into(), LEAST_BURST.max(share_per_s / 2));
        Self {
            has_cache: false,
            share,
            admitted_at: Mono::default(),
            dice: Dice { state: 0 },
            cut_at: None,
            over_share: 0,
            next_tick: Mono::default(),
            heard: Heard::default(),
            shown_until: None,
            decoder,
        }
    }

    /// Takes all but the share from the same router, of the revision before.
    pub fn succeed(&mut self, before: &mut Self) {
        std::mem::swap(self, before);
        std::mem::swap(&mut self.share, &mut before.share);
    }

    /// Whether a datagram is to be decoded. The decoder counts those that are not by the gap in their numbers, and
    /// scales up the rest.
    #[inline]
    pub fn admit(&mut self, now: Mono, &Arrival { at, is_crowded, .. }: &Arrival) -> bool {
        let is_over_share = now.since(at) > BEHIND && !self.share.has_more_than(0, at);
        if is_over_share || is_crowded && self.gives_way(now, at) {
            self.over_share += 1;
            self.cut_at = self.has_cache.then_some(at).or(self.cut_at);
            return false;
        }
        self.admitted_at = at;
        true
    }

    fn gives_way(&mut self, now: Mono, arrived: Mono) -> bool {
        now.since(arrived) > CROWDED_WAIT
            && arrived.since(self.admitted_at) < CROWDED_WAIT
            && self.decoder.makes_up_for_loss()
            && self.dice.roll() >= CROWDED_CHANCE
    }

    /// For a datagram that held so many samples or flows.
    #[inline]
    pub fn charge(&mut self, arrival: &Arrival, records: u64) {
        let samples = records as usize / if self.has_cache { FLOWS_PER_SAMPLE } else { 1 };
        if self.share.has_more_than(0, arrival.at) {
            let cost = samples.max(arrival.bytes.len() / SAMPLE_BYTES).max(LEAST_SAMPLES);
            self.share.spend_many(cost as u32, arrival.at);
        }
    }

    /// Whether it has spent half of its share. Its datagrams must then not wait for a calm sweep, or they would seem to show
    /// that reading is behind.
    #[inline]
    pub fn is_loud(&self, at: Mono) -> bool {
        !self.share.has_more_than(self.share.size() / 2, at)
    }

    /// Gives the stretches that have become complete since the tick that was `due`, each with the time of its tick.
    pub fn tick(&mut self, due: Mono, now: Mono, mut push: impl FnMut(Mono, Coverage)) {
        self.make_up_ticks(due, Mono(now.0.saturating_sub(TICK / 2)), &mut push);
        self.poll_coverage(now, push);
    }

    /// The same for the ticks before `until` that a stall has missed. All datagrams from before then must have been read.
    pub fn make_up_ticks(&mut self, due: Mono, until: Mono, mut push: impl FnMut(Mono, Coverage)) {
        self.next_tick = self.next_tick.max(due);
        let step = TICK.max(until.since(self.next_tick) / MOST_MADE_UP_TICKS);
        while self.next_tick < until {
            let at = self.next_tick;
            self.poll_coverage(at, &mut push);
            self.next_tick = at + step;
        }
    }

    #[inline]
    fn poll_coverage(&mut self, at: Mono, mut push: impl FnMut(Mono, Coverage)) {
        while let Some(coverage) = self.decoder.poll_coverage(at) {
            self.heard.add(&coverage);
            if coverage.share >= SHOWING_SHARE && !coverage.has_unread {
                let until = Mono(coverage.complete_until.0.saturating_sub(coverage.longest_hole));
                self.shown_until = self.shown_until.max(Some(until));
            }
            push(at, coverage);
        }
    }

    /// The time up to which its deliveries would have shown a flood, or why their calm proves nothing.
    pub fn known_until(&self, now: Mono) -> Result<Mono, Abstention> {
        match self.decoder.known_until(now) {
            // A slow router leaves the quorum for clear only since its floods will show in the end.
            Err(Abstention::Slow) if self.cut_at.is_some_and(|at| now.since(at) < LONGEST_TIMEOUT) => {
                Err(Abstention::NoSamples)
            }
            known => known,
        }
    }
}
