//! When, within its span, the packets of one lump passed.
//!
//! Evenly is the best guess, unless the lump holds more than usual. Then it may hold a short burst, which
//! an even spread would stretch into a flood. So the excess is placed where a single burst would have put it,
//! for as long as one burst explains it: at the end of the first such lump, and within a tick from there.
//! A real flood soon outlasts the tick.
//!
//! An exporter that stalls sends too little for a long span, and then too much while it catches up. That
//! backlog belongs to slots that are gone, so it is left out. Nothing else is.

use std::ops::Range;
use std::time::Duration;

use floodwatch_model::time::{Mono, TICK};

use super::MAX_GAP;
use crate::packet::Packet;

const MEMORY: Duration = Duration::from_secs(2);
/// A lump holds more than usual beyond this factor, plus this many deviations of sampling noise.
const USUAL_FACTOR: f64 = 1.25;
const USUAL_DEVIATIONS: f64 = 3.0;

/// One sender's recent traffic. The sums fade over `MEMORY`.
#[derive(Default)]
pub struct History {
    pub packets: f64,
    samples: f64,
    seconds: f64,
    /// Since when every lump has held more than usual.
    raised_since: Option<Mono>,
    /// Samples that a stall may have held back, and until when they may come.
    owed: f64,
    owed_until: Mono,
}

impl History {
    /// After a silence that was taken for death, but may have been a stall. `packets` is its rank now.
    pub fn resumed(&self, packets: f64, silence: Range<Mono>) -> Self {
        let owed = self.expected(silence.end.since(silence.start)).unwrap_or(0.0);
        Self { packets, raised_since: None, owed, owed_until: silence.end + MAX_GAP, ..*self }
    }

    fn expected(&self, length: Duration) -> Option<f64> {
        (self.seconds > 0.0).then(|| self.samples / self.seconds * length.as_secs_f64())
    }

    /// Divides a lump into two parts, each with the time over which to spread it evenly.
    pub fn place<'a>(
        &mut self,
        lump: &'a [Packet],
        lost: u64,
        span: Range<Mono>,
    ) -> [(&'a [Packet], Range<Mono>); 2] {
        let length = span.end.since(span.start);
        let samples = lump.len() as f64 + lost as f64;
        let expected = self.expected(length).unwrap_or(samples);
        let held_back = self.held_back(samples, expected, &span);
        let backlog = (samples - expected).clamp(0.0, self.owed);
        self.owed += held_back - backlog;
        let lump = &lump[(lump.len() as f64 * backlog / samples) as usize..];
        let samples = samples - backlog;
        let raised = samples > USUAL_FACTOR * expected + USUAL_DEVIATIONS * expected.sqrt();
        let usual = (lump.len() as f64 * expected / samples) as usize;

        let earlier = self.raised_since.filter(|_| raised);
        self.raised_since = raised.then(|| earlier.unwrap_or(span.end));
        let burst_ends = self.raised_since.map(|since| since + TICK).filter(|ends| *ends > span.start);
        // A burst is not learned, or its own tail would pass for usual.
        self.remember(lump, held_back + if burst_ends.is_some() { expected } else { samples }, length);
        match (burst_ends, earlier) {
            (None, _) => [(&[], span.clone()), (lump, span)],
            (Some(_), None) => [(&lump[usual..], span.end..span.end), (&lump[..usual], span)],
            (Some(ends), Some(_)) => {
                let (excess, rest) = lump.split_at(lump.len() - usual);
                [(excess, span.start..ends.min(span.end)), (rest, span)]
            }
        }
    }

    /// How many more samples this lump would hold, if it ends a stall. No more than a `MAX_GAP` of them is
    /// waited for, so a lasting drop in traffic is still learned.
    fn held_back(&mut self, samples: f64, expected: f64, span: &Range<Mono>) -> f64 {
        if span.start > self.owed_until {
            self.owed = 0.0;
        }
        let too_few = expected / USUAL_FACTOR - USUAL_DEVIATIONS * expected.sqrt();
        // A lump with no samples vouched for an idle link, which holds nothing back.
        if span.end.since(span.start) <= TICK || samples == 0.0 || samples >= too_few {
            return 0.0;
        }
        self.owed_until = span.end + MAX_GAP;
        let room = self.expected(MAX_GAP).unwrap_or(0.0) - self.owed;
        (expected - samples).min(room).max(0.0)
    }

    fn remember(&mut self, lump: &[Packet], samples: f64, length: Duration) {
        let kept = (-length.div_duration_f64(MEMORY)).exp();
        let packets: u64 = lump.iter().map(|packet| u64::from(packet.weight)).sum();
        self.packets = self.packets * kept + packets as f64;
        self.samples = self.samples * kept + samples;
        self.seconds = self.seconds * kept + length.as_secs_f64();
    }
}
