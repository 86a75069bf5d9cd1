//! The vantage's side of detection.

mod baseline;
mod busiest;
mod excess;
mod fast;
mod gauge;
mod habit;
mod history;
mod kind;
mod level;
mod pace;
mod picked;
mod plateau;
mod scorer;
mod shares;
mod slow;
mod survey;
mod traffic;

use std::time::Duration;

use floodwatch_model::counters::{Measured, SLOT_MS};
use floodwatch_model::names::VantageId;
use floodwatch_model::note::{Hearing, Note, Relearn, is_in_pause};
use floodwatch_model::report::Report;
use floodwatch_model::time::{TICK_MS, UnixMs};
use floodwatch_model::topology::JUDGES_PER_CELL;

pub use self::baseline::{Baseline, WARM_UP};
use self::pace::Pace;
use self::scorer::Scorer;
pub use self::slow::WITNESS_SCORE;

/// The fast view's thresholds, so that rival rules can be tried on equal terms.
pub mod fast_view {
    pub use super::fast::{ENOUGH, REFERENCE};
    pub use super::gauge::LEAST_RISE;
}

/// A note about an older report than this is taken to be a replay.
const NOTE_LIFE: Duration = Duration::from_secs(5);
/// But the longer a queue, the more it matters that the repeats which fill it can be stopped.
const OVERLOADED_LIFE: Duration = Duration::from_secs(15);

/// Where in the tick a vantage reports, in whole milliseconds. Any run of ids is spread evenly.
pub fn phase_of(vantage: VantageId) -> Duration {
    let turn = u64::from(vantage.0.wrapping_mul(0x9e37_79b9));
    Duration::from_millis((turn * TICK_MS) >> 32)
}

/// Which slot of its tick ends at `end`, for a vantage with that phase.
fn slot_of(end: UnixMs, phase_ms: u64) -> usize {
    ((end.0 % TICK_MS + TICK_MS - phase_ms) % TICK_MS / SLOT_MS) as usize
}

/// Whether only the top level of repetition, or news, would send a report with this stamp.
pub(crate) fn is_top_level_slot(vantage: VantageId, stamp: UnixMs) -> bool {
    pace::only_the_top_level_uses(slot_of(stamp, phase_of(vantage).as_millis() as u64))
}

/// A report to seal and send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outgoing {
    pub report: Report,
    /// How many datagrams each judge gets, in the order of the cell's judges.
    pub copies: [u8; JUDGES_PER_CELL],
}

/// One vantage: counters and notes go in, reports come out.
#[derive(Clone, Debug)]
#[repr(C)]
pub struct Reporter {
    vantage: VantageId,
    phase_ms: u64,
    /// Of the last slot.
    end: UnixMs,
    /// Whether that slot had counters.
    is_measuring: bool,
    pace: Pace,
    scorer: Scorer,
}

impl Reporter {
    /// `phase` is normally [`phase_of`] the vantage. A saved baseline that is damaged or hours old is
    /// dropped at the first slot.
    pub fn new(vantage: VantageId, judges: usize, phase: Duration, saved: Option<Baseline>) -> Self {
        Self {
            vantage,
            phase_ms: phase.as_millis() as u64 % TICK_MS,
            end: UnixMs::default(),
            is_measuring: false,
            pace: Pace::new(judges, vantage.0 as usize % JUDGES_PER_CELL),
            scorer: Scorer::new(saved.unwrap_or_default()),
        }
    }

    /// Call for every slot, in order; `counters` is None while the traffic source is dead.
    /// Alarms come soonest if slots end at the vantage's phase, give or take whole slots.
    pub fn on_slot(&mut self, end: UnixMs, mut counters: Option<impl Measured>) -> Option<Outgoing> {
        self.end = end;
        self.measure(counters.as_mut().map(|it| it as &mut dyn Measured));
        let slot = slot_of(end, self.phase_ms);
        let copies = self.pace.on_slot(slot, self.scorer.witnessed(), is_in_pause(end));
        (copies != [0; JUDGES_PER_CELL]).then(|| Outgoing {
            report: Report { repeating: self.pace.is_repeating(), ..self.scorer.report(end) },
            copies,
        })
    }

    fn measure(&mut self, counters: Option<&mut dyn Measured>) {
        let was_measuring = std::mem::replace(&mut self.is_measuring, counters.is_some());
        match (counters, was_measuring) {
            (Some(counters), _) => {
                if !was_measuring && !self.scorer.baseline.is_usable(self.end) {
                    self.scorer = Scorer::new(Baseline::new(self.vantage));
                }
                self.scorer.on_slot(counters);
            }
            // The views no longer tell what is happening, so only the baseline is kept.
            (None, true) => self.scorer = Scorer::new(self.scorer.baseline.as_of(self.end)),
            (None, false) => {}
        }
    }

    /// `judge` is the sender's place among the cell's judges.
    pub fn on_note(&mut self, judge: usize, note: &Note) {
        let age = self.end.since(note.newest);
        if age <= NOTE_LIFE || age <= OVERLOADED_LIFE && note.hearing == Hearing::Overloaded {
            self.pace.on_note(judge, note.hearing, age);
        }
        if age > NOTE_LIFE {
            return;
        }
        self.scorer.on_note(note.cell_is_quiet);
        let relearn = match note.relearn {
            Relearn::No => false,
            Relearn::IfLasting => self.scorer.plateau.has_lasted(),
            Relearn::Now => self.scorer.is_suspicious(),
        };
        if relearn {
            self.scorer = Scorer::new(Baseline::new(self.vantage));
            self.scorer.baseline.is_own_doing = note.relearn == Relearn::IfLasting;
        }
    }

    /// Whether it abstains because a busy link's traffic is gone, which a dead feed looks like too.
    pub fn traffic_has_vanished(&self) -> bool {
        self.scorer.has_vanished
    }

    /// What to save, every few seconds. None during warm-up.
    pub fn baseline(&self) -> Option<Baseline> {
        let baseline = &self.scorer.baseline;
        baseline
            .is_warm()
            .then(|| if self.is_measuring { baseline.as_of(self.end) } else { baseline.clone() })
    }
}
