#![allow(unused)]
use std::time::Duration;

use floodwatch_model::counters::Counters;
use floodwatch_model::names::VantageId;
use floodwatch_model::note::Note;
use floodwatch_model::report::Report;
use floodwatch_model::time::{TICK, UnixMs};
use floodwatch_model::topology::JUDGES_PER_CELL;

use crate::Baseline;

/// Where in the tick a vantage reports, in whole milliseconds. Any run of ids is spread evenly.
pub fn phase_of(vantage: VantageId) -> Duration {
    let turn = u64::from(vantage.0.wrapping_mul(0x9e37_79b9));
    Duration::from_millis((turn * TICK.as_millis() as u64) >> 32)
}

/// A report to seal and send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outgoing {
    pub report: Report,
    /// How many datagrams each judge gets, in the order of the cell's judges.
    pub copies: [u8; JUDGES_PER_CELL],
}

#[derive(Clone, Debug)]
pub struct Reporter {}

impl Reporter {
    pub fn new(vantage: VantageId, judges: usize, phase: Duration, saved: Option<Baseline>) -> Self {
        todo!()
    }
    pub fn on_slot(&mut self, end: UnixMs, counters: Option<&Counters>) -> Option<Outgoing> {
        todo!()
    }
    pub fn on_note(&mut self, judge: usize, note: &Note) {
        todo!()
    }
    pub fn baseline(&self) -> Option<Baseline> {
        todo!()
    }
}
