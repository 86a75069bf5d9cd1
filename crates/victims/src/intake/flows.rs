//! Cached flows. A record tells of up to minutes at once, so its samples are spread over as long as they took.
//! Then the windows see the true rate, and not a spike at each export.
//!
//! The first second of that time is laid in the past, and so counts at once. The rest is played as it comes due,
//! which bridges the time until a long flow's next record.

use std::ops::Range;

use floodwatch_model::claim::FULL_SEGMENT;
use floodwatch_model::sample::Sample;

use super::Intake;
use crate::routers::Millis;

/// A long flow leaves a gap of this length before its next record, which must not pass for the end of a flood.
const BACKDATED_MS: u64 = 1000;
const MOST_FLOW_MS: u64 = 300_000;

impl Intake {
    /// `waited` is from their arrival until now.
    pub fn on_flows(&mut self, waited: Range<Millis>, router: u32, span: u64, samples: &[Sample]) {
        let Range { start: arrived, end: now } = waited;
        let sweep_ms = self.routers[router as usize].sweeps.on_records(arrived);
        let (own_span, span) = (span, span.max(sweep_ms).min(MOST_FLOW_MS));
        for sample in samples {
            // One push among a flow's full segments marks the whole record, so it says nothing.
            let is_bulk = sample.length >= FULL_SEGMENT && sample.flags & Sample::SYN == 0;
            let sample = Sample { flags: sample.flags & !(u8::from(is_bulk) * Sample::PSH), ..*sample };
            let at =
                (arrived + (self.dice.roll() * span as f32) as u64).saturating_sub(span.min(BACKDATED_MS));
            let from = &mut self.routers[router as usize];
            if at <= now {
                self.on_samples(router, at, at.max(arrived), &[sample]);
            } else if from.flows >= 4 * self.share {
                // Beyond its share, a router's flows are laid in the past altogether.
                self.on_samples(router, at.saturating_sub(span - BACKDATED_MS), now, &[sample]);
            } else {
                from.flows += 1;
                let is_guess = !from.sweeps.is_measured && at > arrived + own_span;
                self.flows.entry(at - at % 16).or_default().push((router, sample, is_guess));
            }
        }
    }

    pub fn play_flows(&mut self, now: Millis) {
        while let Some(due) = self.flows.first_entry().filter(|first| *first.key() <= now) {
            for (router, sample, is_guess) in due.remove() {
                let from = &mut self.routers[router as usize];
                from.flows -= 1;
                // Newer records have taken over, and these would outlast their flood.
                if !is_guess || (from.is_slow && !from.sweeps.is_measured) {
                    self.on_samples(router, now, now, &[sample]);
                }
            }
        }
    }
}
