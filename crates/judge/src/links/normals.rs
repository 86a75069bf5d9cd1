//! The normal that each link last had. One that loses it in a flood could not tell that this has ended.

use floodwatch_model::link::{Alarm, Level};
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{MAX_WITNESSES, Witness};
use floodwatch_model::time::{LEASE, Mono, Now};

use super::Judge;

#[derive(Clone, Debug, Default)]
pub(super) struct Normals {
    pub levels: Vec<Option<Level>>,
    median: Option<Level>,
    next_median: Mono,
    /// The seats whose normals the ledger keeps with the open attack.
    recorded: Vec<usize>,
}

impl Normals {
    pub fn new(roster: usize) -> Self {
        Self { levels: vec![None; roster], ..Self::default() }
    }

    pub fn set(&mut self, seat: usize, level: Level) {
        self.levels[seat] = Some(level);
    }
}

impl Judge {
    pub fn on_level(&mut self, vantage: VantageId, level: Level) {
        self.seat_of(vantage).into_iter().for_each(|seat| self.normals.set(seat, level));
    }

    pub fn level(&self, vantage: VantageId) -> Option<Level> {
        self.normals.levels[self.seat_of(vantage)?]
    }

    /// None while liars could choose it.
    pub fn median_level(&mut self, now: Mono) -> Option<Level> {
        let Normals { levels, median, next_median, .. } = &mut self.normals;
        if now >= *next_median {
            let mut known: Vec<_> = levels.iter().flatten().copied().collect();
            known.sort_unstable();
            *median = (known.len() > 2 * self.bounds.liars).then(|| known[known.len() / 2]);
            *next_median = now + LEASE;
        }
        *median
    }

    /// As many as a run lists. They are evenly spaced from a place that liars cannot foresee.
    pub(super) fn flooded_normals(&self, now: Now) -> Vec<(VantageId, Level)> {
        let is_flooded = |&seat: &usize| self.seats[seat].word(now.wall).is_some_and(|it| it.is_raised());
        let normal = |seat: usize| Some((self.vantages[seat], self.normals.levels[seat]?));
        let all: Vec<_> = (0..self.seats.len()).filter(is_flooded).filter_map(normal).collect();
        let (count, first) = (all.len().min(MAX_WITNESSES), now.mono.0.subsec_micros() as usize);
        (0..count).map(|place| all[(first + place * all.len() / count) % all.len()]).collect()
    }

    /// Takes those back from the ledger.
    pub fn recall_normals(&mut self, witnesses: &[Witness]) {
        let level = |it: &Witness| Some((self.seat_of(it.vantage)?, Level::of(it.baseline_pps as f32)));
        let recorded: Vec<_> = witnesses.iter().filter_map(level).collect();
        recorded.iter().for_each(|&(seat, level)| _ = self.normals.levels[seat].get_or_insert(level));
        if recorded.len() == MAX_WITNESSES {
            self.normals.recorded = recorded.into_iter().map(|(seat, _)| seat).collect();
        }
    }

    /// What the vantages are told, given what the ledger holds. In a large cell the recorded links stand for the others,
    /// which may learn once most of those are back at their normals.
    pub fn word_beside(&mut self, now: Now, recorded: Alarm) -> Alarm {
        if recorded != Alarm::Volume || self.word() != Alarm::Closed {
            self.normals.recorded.clear();
        }
        let has_returned =
            |&&seat: &&usize| self.seats[seat].word(now.wall).is_some_and(|it| !it.is_raised());
        let is_over = 3 * self.normals.recorded.iter().filter(has_returned).count() > 2 * MAX_WITNESSES;
        if is_over { Alarm::Class } else { recorded.max(self.word()) }
    }
}
