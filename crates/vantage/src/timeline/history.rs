//! When, within its span, the packets of one lump passed.
//!
//! Evenly is the best guess, unless the lump holds more than usual. Then it may hold a short burst, which
//! an even spread would stretch into a flood. So the excess is placed where a single burst would have put it,
//! for as long as one burst explains it: at the end of the first such lump, and within a tick from there.
//! No packet is dropped, and a real flood soon outlasts the tick.

use std::ops::Range;
use std::time::Duration;

use floodwatch_model::time::{Mono, TICK};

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
}

impl History {
    /// After a silence, a sender keeps its rank among the others, but its usual rate is learned anew.
    pub fn resumed(packets: f64) -> Self {
        Self { packets, ..Self::default() }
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
        let expected =
            if self.seconds > 0.0 { self.samples / self.seconds * length.as_secs_f64() } else { samples };
        let raised = samples > USUAL_FACTOR * expected + USUAL_DEVIATIONS * expected.sqrt();
        let usual = (lump.len() as f64 * expected / samples) as usize;

        let earlier = self.raised_since.filter(|_| raised);
        self.raised_since = raised.then(|| earlier.unwrap_or(span.end));
        let burst_ends = self.raised_since.map(|since| since + TICK).filter(|ends| *ends > span.start);
        // A burst is not learned, or its own tail would pass for usual.
        self.remember(lump, if burst_ends.is_some() { expected } else { samples }, length);
        match (burst_ends, earlier) {
            (None, _) => [(&[], span.clone()), (lump, span)],
            (Some(_), None) => [(&lump[usual..], span.end..span.end), (&lump[..usual], span)],
            (Some(ends), Some(_)) => {
                let (excess, rest) = lump.split_at(lump.len() - usual);
                [(excess, span.start..ends.min(span.end)), (rest, span)]
            }
        }
    }

    fn remember(&mut self, lump: &[Packet], samples: f64, length: Duration) {
        let kept = (-length.div_duration_f64(MEMORY)).exp();
        let packets: u64 = lump.iter().map(|packet| u64::from(packet.weight)).sum();
        self.packets = self.packets * kept + packets as f64;
        self.samples = self.samples * kept + samples;
        self.seconds = self.seconds * kept + length.as_secs_f64();
    }
}
