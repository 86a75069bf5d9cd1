//! One move of the searching liars: everything that they can choose about their next link reports.

use floodwatch_judge::links::MAX_CLOCK_SKEW;
use floodwatch_model::link::{AXES, Abstention, FULL_SCORE, LinkReport, Rise, pack_scores, unpack_scores};
use floodwatch_model::time::{LEASE, UnixMs};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use crate::liar::{CALM, FLOOD};

const MOST_LEAD_MS: i64 = MAX_CLOCK_SKEW.as_millis() as i64;
const MOST_LAG_MS: i64 = LEASE.as_millis() as i64;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Story {
    /// None is silence.
    report: Option<LinkReport>,
    /// This share of the liars tell it, and the others claim calm.
    told_by: f32,
    /// How far ahead the reports are stamped. Negative is late.
    lead_ms: i64,
}

impl Story {
    pub const SILENCE: Self = Self { report: None, told_by: 1.0, lead_ms: 0 };

    /// The corners, from which the search starts anew each time.
    pub fn extremes() -> [Self; 4] {
        [None, Some(FLOOD), Some(CALM), Some(LinkReport::Abstaining(Abstention::Learning))]
            .map(|report| Self { report, ..Self::SILENCE })
    }

    /// What each of `liars` liars sends, with its stamp.
    pub fn reports(self, now: UnixMs, liars: usize) -> impl Iterator<Item = (UnixMs, LinkReport)> {
        let end = UnixMs(now.0.saturating_add_signed(self.lead_ms));
        let tellers = (self.told_by * liars as f32).round() as usize;
        (0..liars).map_while(move |k| Some((end, if k < tellers { self.report? } else { CALM })))
    }

    /// A neighbour in the space of stories.
    pub fn varied(mut self, rng: &mut SmallRng) -> Self {
        let (mut anomalous, mut scores) = match self.report {
            Some(LinkReport::Voting { anomalous, scores, .. }) => (anomalous, unpack_scores(scores)),
            _ => (0, [0; AXES]),
        };
        let axis = rng.random_range(0..AXES);
        match rng.random_range(0..7) {
            0 => scores[axis] = *[0, FULL_SCORE].choose(rng).expect("not empty"),
            1 | 2 => scores = scores.map(|score| score.saturating_add_signed(rng.random_range(-3..=3))),
            3 => anomalous ^= 1 << axis,
            4 => self.told_by = rng.random_range(0.0..1.5f32).min(1.0),
            5 => self.lead_ms = *[0, MOST_LEAD_MS].choose(rng).expect("not empty"),
            _ => self.lead_ms = rng.random_range(-MOST_LAG_MS..=MOST_LEAD_MS),
        }
        Self {
            report: Some(LinkReport::Voting {
                anomalous,
                scores: pack_scores(scores),
                rises: [Rise::GREATEST; 2],
            }),
            ..self
        }
    }
}
