//! Cached flows. A record tells of up to minutes at once, so its samples are spread over as long as they took.
//! Then the windows see the true rate, and not a spike at each export.
//!
//! The first second of that time is laid in the past, and so counts at once. The rest is played as it comes due,
//! which bridges the time until a long flow's next record. A flow's last record is short, and so comes early. While
//! the one before is still being played, only what it has well beyond that one's rate counts.

use std::hash::BuildHasher;
use std::ops::Range;

use floodwatch_model::claim::{Class, FULL_SEGMENT};
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Sample;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::Intake;
use crate::key::Key;
use crate::routers::Millis;

/// A long flow leaves a gap of this length before its next record, which must not pass for the end of a flood.
const BACKDATED_MS: u64 = 1000;
const MOST_FLOW_MS: u64 = 300_000;
/// The rates of a flow's records differ by this factor through sampling alone.
const CHANCE: f32 = 2.0;

/// Each router's long flows whose records are being played, by a digest.
#[derive(Default)]
pub struct Playing {
    flows: FxHashMap<VantageId, FxHashMap<u64, Record>>,
    swept: Millis,
}

/// A flow's latest.
#[derive(Clone, Copy)]
struct Record {
    /// Of the time that it tells of. One that begins before this is another flow's.
    middle: Millis,
    /// When it will have been played.
    until: Millis,
    /// Its packets and bytes in a millisecond.
    rates: [f32; 2],
}

impl Intake {
    /// `waited` is from their arrival until now, and `passed` is the time that they tell of.
    pub fn on_flows(
        &mut self,
        waited: Range<Millis>,
        router: u32,
        passed: Range<Millis>,
        samples: &[Sample],
    ) {
        let Range { start: arrived, end: now } = waited;
        let sweep_ms = self.routers[router as usize].sweeps.on_records(arrived);
        let own_span = passed.end.saturating_sub(passed.start).min(MOST_FLOW_MS);
        let span = own_span.max(sweep_ms);
        let time = |offset: u64| (arrived + offset).saturating_sub(BACKDATED_MS);
        for copies in samples.chunk_by(Sample::eq) {
            // One push among a flow's full segments marks the whole record, so it says nothing.
            let is_bulk = copies[0].length >= FULL_SEGMENT && copies[0].flags & Sample::SYN == 0;
            let sample = Sample { flags: copies[0].flags & !(u8::from(is_bulk) * Sample::PSH), ..copies[0] };
            let (flow, vantage) = (digest(self.seed, &sample), self.routers[router as usize].vantage);
            let playing = self.playing.flows.entry(vantage).or_default();
            let per_ms = sample.weight as f32 * copies.len() as f32 / span as f32;
            let rates = [per_ms, per_ms * f32::from(sample.length)];
            let before = playing.get(&flow).filter(|before| passed.start > before.middle);
            let (hidden_until, hidden) = before
                .map_or((0, 0.0), |it| (it.until, (it.rates[0] / rates[0]).min(it.rates[1] / rates[1])));
            let until = time(own_span);
            if own_span > BACKDATED_MS && until > hidden_until && playing.len() < 4 * self.share as usize {
                playing.insert(flow, Record { middle: passed.start + own_span / 2, until, rates });
            }
            // Copies are evenly apart, since chance would only add to the peak.
            let (first, apart) = (self.dice.roll(), span as f32 / copies.len() as f32);
            for offset in (0..copies.len()).map(|copy| ((first + copy as f32) * apart) as u64) {
                let (at, from) = (time(offset), &mut self.routers[router as usize]);
                if at < hidden_until && self.dice.roll() < CHANCE * hidden {
                    continue;
                }
                if at <= now {
                    self.on_samples(router, at, at.max(arrived), &[sample]);
                } else if from.flows >= 4 * self.share {
                    // Beyond its share, a router's flows are laid in the past altogether.
                    self.on_samples(router, (arrived + offset).saturating_sub(span), now, &[sample]);
                } else {
                    from.flows += 1;
                    let is_guess = !from.sweeps.is_measured && offset > BACKDATED_MS + own_span;
                    self.flows.entry(at - at % 16).or_default().push((router, sample, is_guess));
                }
            }
        }
    }

    /// What came due in a stall has the time at which it did.
    pub fn play_flows(&mut self, now: Millis) {
        while let Some(due) = self.flows.first_entry().filter(|first| *first.key() <= now) {
            let (at, due) = due.remove_entry();
            for (router, sample, is_guess) in due {
                let from = &mut self.routers[router as usize];
                from.flows -= 1;
                // Newer records have taken over, and these would outlast their flood.
                if !is_guess || (from.is_slow && !from.sweeps.is_measured) {
                    self.on_samples(router, at, at, &[sample]);
                }
            }
        }
        if now >= self.playing.swept + BACKDATED_MS {
            // A stall's backlog may be read after this, so nothing is forgotten that the last sweep still needed.
            let swept = std::mem::replace(&mut self.playing.swept, now);
            self.playing.flows.retain(|_, flows| {
                flows.retain(|_, it| swept < it.until + BACKDATED_MS);
                !flows.is_empty()
            });
        }
    }
}

fn digest(seed: u64, it: &Sample) -> u64 {
    let ends = (it.source_digest(), it.source_port, it.destination_port, it.protocol, Class::of(it) as u8);
    FxBuildHasher.hash_one((Key::host(it.destination).digest(seed), ends))
}
