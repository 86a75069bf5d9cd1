//! Cached flows. A record tells of up to minutes at once, so its samples are played over as long as they took.
//! Then the windows see the true rate, and not a spike at each export.

use floodwatch_model::claim::FULL_SEGMENT;
use floodwatch_model::sample::Sample;

use super::Intake;
use crate::routers::Millis;

/// Flow caches are swept about once a second, so their records come in lumps.
const LEAST_FLOW_MS: u64 = 2000;
const MOST_FLOW_MS: u64 = 300_000;

impl Intake {
    pub fn on_flows(&mut self, now: Millis, router: u32, span: u64, samples: &[Sample]) {
        for sample in samples {
            // One push among a flow's full segments marks the whole record, so it says nothing.
            let is_bulk = sample.length >= FULL_SEGMENT && sample.flags & Sample::SYN == 0;
            let sample = &Sample { flags: sample.flags & !(u8::from(is_bulk) * Sample::PSH), ..*sample };
            let from = &mut self.routers[router as usize];
            let mut at = now + (self.dice.roll() * span.clamp(LEAST_FLOW_MS, MOST_FLOW_MS) as f32) as u64;
            at -= at % 16;
            // Beyond its share, a router's flows count at once.
            if from.flows >= 4 * self.share {
                self.on_samples(router, now.saturating_sub(span), now, &[*sample]);
                continue;
            }
            from.flows += 1;
            self.flows.entry(at).or_default().push((router, *sample));
        }
    }

    pub fn play_flows(&mut self, now: Millis) {
        while let Some(due) = self.flows.first_entry().filter(|first| *first.key() <= now) {
            for (router, sample) in due.remove() {
                self.routers[router as usize].flows -= 1;
                self.on_samples(router, now, now, &[sample]);
            }
        }
    }
}
