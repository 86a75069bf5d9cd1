//! Cached flows. A record tells of up to minutes at once, so its samples are spread over as long as they took.
//! Then the windows see the true rate, and not a spike at each export.
//!
//! The first second of that time is laid in the past, and so counts at once. The rest is played as it comes due,
//! which bridges the time until a long flow's next record. A flow's last record is short, and so comes early. It is
//! played as late as the one before, or the two would add up.

use std::hash::BuildHasher;
use std::ops::Range;

use floodwatch_model::claim::FULL_SEGMENT;
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Sample;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::Intake;
use crate::key::Key;
use crate::routers::Millis;

/// A long flow leaves a gap of this length before its next record, which must not pass for the end of a flood.
const BACKDATED_MS: u64 = 1000;
const MOST_FLOW_MS: u64 = 300_000;
/// The longest timeout of a cache that we support.
const MOST_LATE_MS: u64 = 60_000;

/// Each router's long flows that have lately been played, by a digest.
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
    /// When it will have been played, and how long after its end that is.
    until: Millis,
    late_ms: u64,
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
        for copies in samples.chunk_by(Sample::eq) {
            // One push among a flow's full segments marks the whole record, so it says nothing.
            let is_bulk = copies[0].length >= FULL_SEGMENT && copies[0].flags & Sample::SYN == 0;
            let sample = Sample { flags: copies[0].flags & !(u8::from(is_bulk) * Sample::PSH), ..copies[0] };
            let (flow, vantage) = (digest(self.seed, &sample), self.routers[router as usize].vantage);
            let playing = self.playing.flows.entry(vantage).or_default();
            let before = playing.get(&flow).filter(|before| passed.start > before.middle);
            let [wait, overlap] = before.map_or([0; 2], |it| {
                [passed.start + it.late_ms, it.until].map(|at| (at + BACKDATED_MS).saturating_sub(arrived))
            });
            // Up to half of it is left out instead, so that one late record does not make all the rest late.
            let left_out = wait.min(overlap).min(span / 2);
            let time = |offset: u64| (arrived + wait + offset - left_out).saturating_sub(BACKDATED_MS);
            if own_span > BACKDATED_MS && playing.len() < 4 * self.share as usize {
                let until = time(own_span.max(left_out));
                let late_ms = until.saturating_sub(passed.end).min(MOST_LATE_MS);
                playing.insert(flow, Record { middle: passed.start + own_span / 2, until, late_ms });
            }
            // Copies are evenly apart, since chance would only add to the peak.
            let (first, apart) = (self.dice.roll(), span as f32 / copies.len() as f32);
            let offsets = (0..copies.len()).map(|copy| ((first + copy as f32) * apart) as u64);
            for offset in offsets.filter(|&offset| offset >= left_out) {
                let (at, from) = (time(offset), &mut self.routers[router as usize]);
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
                flows.retain(|_, it| swept < it.until + it.late_ms + BACKDATED_MS);
                !flows.is_empty()
            });
        }
    }
}

fn digest(seed: u64, it: &Sample) -> u64 {
    let ends = (it.source, it.source_port, it.destination_port, it.protocol);
    FxBuildHasher.hash_one((Key::host(it.destination).digest(seed), ends))
}
