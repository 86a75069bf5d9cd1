//! From counters to what a report says: runs both views against the baseline, and feeds the baseline.

use floodwatch_model::counters::Measured;
use floodwatch_model::report::{Axes, Axis, Report, Score, Stance};
use floodwatch_model::time::UnixMs;
use wide::f32x8;

use super::baseline::{Baseline, LESSON_SLOTS, Lesson};
use super::excess::Excess;
use super::fast::FastView;
use super::gauge::{Gauge, Reading};
use super::habit::Habit;
use super::history::History;
use super::kind::Mix;
use super::plateau::Plateau;
use super::slow::{BLOCK_SLOTS, STIRRED_SCORE, SlowView, WITNESS_SCORE};
use super::traffic::{Traffic, VOLUME, mask_of};

/// From this score on a vantage stops learning.
const SUSPICIOUS_SCORE: f32 = 2.0;
/// No slot or block teaches a larger rise, so that a rare spike does not deafen the vantage.
const MOST_LEARNED_RISE: f32 = 1.0;
/// With fewer samples in a slot, one slot a second would say too little about the prefixes.
const FEW_SAMPLES: u64 = 50;

/// Fields are laid out in order of use, most frequent first, since a fleet of these outgrows any cache.
#[derive(Clone, Debug, Default)]
#[repr(C)]
pub(super) struct Scorer {
    is_warm: bool,
    is_stirred: bool,
    lesson_is_spoiled: bool,
    pub has_vanished: bool,
    anomalous: Axes,
    /// Copies of the slow view's state, so that a slot need not fetch it.
    slow_anomalous: Axes,
    slow_is_stirred: bool,
    pub plateau: Plateau,
    cell_is_quiet: bool,
    habit: Habit,
    gauge: Gauge,
    /// The rise of the last second learned. Spread is measured from it, or a ramp would be learned as noise.
    centre: f32x8,
    block: Traffic,
    lesson: Lesson,
    fast: FastView,
    history: History,
    slow: SlowView,
    /// These two hold the slots since the vantage was last not stirred, or a larger flood ended.
    mix: Mix,
    excess: Excess,
    pub baseline: Baseline,
}

impl Scorer {
    pub fn new(baseline: Baseline) -> Self {
        Self { is_warm: baseline.is_warm(), gauge: baseline.gauge(), baseline, ..Self::default() }
    }

    #[inline]
    pub fn on_slot(&mut self, slot: &mut dyn Measured) {
        let traffic = Traffic::of(slot.counts());
        let reading = self.gauge.read(&traffic);
        self.lesson.slot_rises += self.learnable(&reading);
        self.block += traffic;
        if self.is_warm {
            let confirmed =
                self.habit.filter(self.fast.push(&reading, self.gauge.slot_spread, self.history.swell));
            self.anomalous = Axes(confirmed.0 | self.slow_anomalous.0);
            self.lesson_is_spoiled |= !self.anomalous.is_empty();
            let is_stirred = self.fast.is_stirred() || self.slow_is_stirred || self.is_anomalous();
            if self.is_stirred && !is_stirred {
                (self.mix, self.excess) = Default::default();
            }
            if is_stirred {
                self.mix.add(traffic, &self.gauge);
                self.excess.add(traffic, slot.in_full());
            }
            self.is_stirred = is_stirred;
        }
        let ends_block = self.block.slots == BLOCK_SLOTS;
        // The shares are the costliest thing to learn, and a few slots a second keep up with them.
        let is_due = ends_block && (slot.counts().samples < FEW_SAMPLES || self.lesson.traffic.slots == 0.0);
        if !self.is_warm || is_due && !self.is_stirred {
            self.baseline.shares.add(slot.in_full());
        }
        if ends_block {
            self.on_block();
        }
    }

    fn on_block(&mut self) {
        let block = std::mem::take(&mut self.block);
        let reading = self.gauge.read(&block);
        self.lesson.block_rises += self.learnable(&reading);
        self.lesson.traffic += block;
        if self.is_stirred && self.excess.is_outdated_by(&block) {
            (self.mix, self.excess) = Default::default();
        }
        if self.is_warm {
            let spread = self.baseline.block_spread();
            self.history.push(&reading, spread, self.baseline.shortfall(&block), self.fast.is_stirred());
            self.slow.push(&reading, spread);
            // A quiet cell has no alarm to lose, and a baseline that stopped here would never move again.
            let may_follow = self.cell_is_quiet && self.baseline.is_mature();
            self.lesson_is_spoiled |= self.slow.reaches(SUSPICIOUS_SCORE) && !may_follow;
            (self.slow_anomalous, self.slow_is_stirred) = (self.slow.anomalous(), self.slow.is_stirred());
        }
        if self.lesson.traffic.slots == LESSON_SLOTS {
            self.on_second();
        }
        self.gauge.receded = self.history.receded;
    }

    fn learnable(&self, reading: &Reading) -> f32x8 {
        (reading.rise - self.centre).fast_max(f32x8::ZERO).fast_min(MOST_LEARNED_RISE.into())
    }

    fn on_second(&mut self) {
        let lesson = std::mem::take(&mut self.lesson);
        self.has_vanished = self.baseline.has_vanished(&lesson);
        self.plateau.on_second(self.slow_anomalous, lesson.traffic.on(Axis::Packets));
        if std::mem::take(&mut self.lesson_is_spoiled) || !self.slow.is_full() && self.is_warm {
            return;
        }
        if !self.is_warm {
            self.slow = SlowView::calm();
        }
        self.baseline.learn(&lesson);
        (self.is_warm, self.gauge) = (self.baseline.is_warm(), self.baseline.gauge());
        self.centre = self.gauge.read(&lesson.traffic).rise;
    }

    pub fn on_note(&mut self, cell_is_quiet: bool) {
        self.cell_is_quiet = cell_is_quiet;
        self.habit.on_note(cell_is_quiet);
    }

    pub fn is_anomalous(&self) -> bool {
        !self.anomalous.is_empty()
    }

    /// The axes on which its reports are votes for an attack.
    pub fn witnessed(&self) -> Axes {
        if self.is_anomalous() && self.stance() == Stance::Voting { self.anomalous } else { Axes::NONE }
    }

    /// Whether the vantage may be part of the reason for an alarm, by either test.
    pub fn is_suspicious(&self) -> bool {
        self.is_anomalous() || self.slow.reaches(STIRRED_SCORE)
    }

    pub fn stance(&self) -> Stance {
        match self.is_anomalous() {
            true if self.plateau.explains(self.anomalous) => Stance::Settled,
            false if !self.is_warm || !self.slow.is_full() || self.has_vanished => Stance::Abstaining,
            false if self.baseline.is_relearned() => Stance::Relearned,
            _ => Stance::Voting,
        }
    }

    /// Everything but the pace.
    pub fn report(&mut self, end: UnixMs) -> Report {
        let stance = self.stance();
        // A settled vantage is counted against the budget, so it must not move the median as well.
        let kept = if self.plateau.explains(self.anomalous) { f32x8::ONE - VOLUME } else { f32x8::ONE };
        // The slow view takes a second to show what the fast one has already confirmed.
        let confirmed = mask_of(self.anomalous) & f32x8::splat(WITNESS_SCORE);
        let scores = (self.slow.scores().fast_max(confirmed) * kept).to_array().map(Score::new);
        let mut report = Report { end, stance, anomalous: self.anomalous, scores, ..Report::default() };
        if self.is_stirred {
            let spread = self.baseline.block_spread();
            report.kind = self.mix.kind(&self.gauge, spread, self.anomalous, self.is_suspicious());
            self.excess.describe(&self.gauge, &self.baseline.shares, &mut report);
        }
        report
    }
}
