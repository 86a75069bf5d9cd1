//! One move of the searching liars: everything that they can choose about their next reports.

use floodwatch_detect::MAX_CLOCK_SKEW;
use floodwatch_model::report::{AXES, Axes, Report, Score, Stance};
use floodwatch_model::time::{LEASE, UnixMs};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use crate::liar::{calm, flood};

const VOTING_STANCES: [Stance; 3] = [Stance::Voting, Stance::Settled, Stance::Relearned];
const MOST_LEAD_MS: i64 = MAX_CLOCK_SKEW.as_millis() as i64;
const MOST_LAG_MS: i64 = LEASE.as_millis() as i64;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Story {
    /// None is silence.
    pub report: Option<Report>,
    /// This share of the liars tell it, and the others claim calm.
    pub told_by: f32,
    /// How far ahead the reports are stamped. Negative is late.
    pub lead_ms: i64,
}

impl Story {
    pub const SILENCE: Self = Self { report: None, told_by: 1.0, lead_ms: 0 };

    pub fn of(report: Report) -> Self {
        Self { report: Some(report), ..Self::SILENCE }
    }

    /// The corners, from which the search starts anew each time.
    pub fn extremes() -> [Self; 3] {
        let abstaining = Report { stance: Stance::Abstaining, ..Report::default() };
        [flood(UnixMs(0), 0), calm(UnixMs(0)), abstaining].map(Self::of)
    }

    /// What each of `liars` liars sends.
    pub fn reports(self, now: UnixMs, liars: usize) -> impl Iterator<Item = Report> {
        let end = UnixMs(now.0.saturating_add_signed(self.lead_ms));
        let tellers = (self.told_by * liars as f32).round() as usize;
        let told = move |k| Some(if k < tellers { Report { end, ..self.report? } } else { calm(end) });
        (0..liars).map_while(told)
    }

    /// A neighbour in the space of stories.
    pub fn varied(mut self, rng: &mut SmallRng) -> Self {
        let report = self.report.get_or_insert_default();
        let axis = rng.random_range(0..AXES);
        match rng.random_range(0..8) {
            0 => report.scores[axis] = *[Score(0), Score::MAX].choose(rng).expect("not empty"),
            1 | 2 => {
                let nudged = |score: Score| Score(score.0.saturating_add_signed(rng.random_range(-40..=40)));
                report.scores = report.scores.map(nudged);
            }
            3 => report.anomalous = Axes(report.anomalous.0 ^ 1 << axis),
            4 => report.stance = *VOTING_STANCES.choose(rng).expect("not empty"),
            5 => self.told_by = rng.random_range(0.0..1.5f32).min(1.0),
            6 => self.lead_ms = *[0, MOST_LEAD_MS].choose(rng).expect("not empty"),
            _ => self.lead_ms = rng.random_range(-MOST_LAG_MS..=MOST_LEAD_MS),
        }
        self
    }
}
