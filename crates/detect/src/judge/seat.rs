//! What a judge keeps about one vantage: its newest report, and little else.

use floodwatch_model::names::VantageId;
use floodwatch_model::report::{AXES, Axes, DropReason, Report, Score, Verified};
use floodwatch_model::time::{LEASE, UnixMs};

use super::MAX_CLOCK_SKEW;
use super::line::Line;
use crate::median::length;

/// A score above this is not normal, though far from a witness's.
pub(super) const RAISED_SCORE: f32 = 0.8;

/// How a seat counted at the last count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Vote {
    /// No fresh report, or an abstention.
    #[default]
    None,
    Calm,
    Witness(Axes),
}

/// Aligned so that a report touches two cache lines, not three.
#[derive(Clone, Debug, Default)]
#[repr(align(128))]
pub(super) struct Seat {
    pub vantage: VantageId,
    pub generation: u16,
    pub vote: Vote,
    /// The report's stamp, or its arrival if that was earlier: a fast clock earns no longer lease.
    pub at: UnixMs,
    /// The length of the report's score vector.
    pub distance: f32,
    /// When the newest report came, whether in time or late.
    pub arrived: UnixMs,
    /// Rises in each tick in which the vote contradicts the cell, and falls in each in which it agrees.
    pub dissent: u8,
    pub line: Line,
    pub report: Report,
}

impl Seat {
    pub fn new(vantage: VantageId) -> Self {
        Self { vantage, ..Self::default() }
    }

    /// Keeps the report if it is the newest. A late one is kept too, and counts as an abstention.
    pub fn take(&mut self, now: UnixMs, verified: &Verified) -> Result<(), DropReason> {
        let report = verified.report();
        let horizon = now + MAX_CLOCK_SKEW;
        if report.end > horizon {
            return Err(DropReason::Future);
        }
        // A stamp beyond the horizon was taken while this judge's clock ran ahead, and must not bar the seat.
        if report.end <= self.report.end && self.report.end <= horizon {
            return Err(if report.end == self.report.end {
                DropReason::Duplicate
            } else {
                DropReason::Replayed
            });
        }
        self.generation = verified.generation();
        self.at = report.end.min(now);
        self.arrived = now;
        let is_late = !self.is_fresh(now);
        self.line.on_report(self.vantage, report, &self.report, is_late);
        self.report = *report;
        self.distance = length(self.scores());
        if is_late { Err(DropReason::Late) } else { Ok(()) }
    }

    pub fn is_fresh(&self, now: UnixMs) -> bool {
        now < self.at + LEASE && self.at <= now + MAX_CLOCK_SKEW
    }

    /// Its reports still come, but too late to count.
    pub fn is_late(&self, now: UnixMs) -> bool {
        !self.is_fresh(now) && now < self.arrived + LEASE && self.arrived > self.at + LEASE / 2
    }

    pub fn is_raised(&self, axis: usize) -> bool {
        self.report.scores[axis].deviations() > RAISED_SCORE
    }

    pub fn scores(&self) -> [f32; AXES] {
        self.report.scores.map(Score::deviations)
    }
}
