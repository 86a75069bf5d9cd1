//! Which vantages are out of service, and until when.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::names::VantageId;
use floodwatch_model::run::Period;
use floodwatch_model::time::UnixMs;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

/// How many of a vantage's absences are remembered.
const MOST_ABSENCES: usize = 4;

/// Each change is a whole new schedule, so one that is proposed twice, or late, undoes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// One more than that of the schedule which it was made from.
    pub number: u64,
    /// No vantage is in two.
    pub windows: Vec<Window>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    pub vantages: BTreeSet<VantageId>,
    pub until: UnixMs,
    pub by: SmolStr,
    pub note: Option<String>,
}

/// The next schedule, and the vantages that its request has named, whether or not it alters their windows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rescheduling {
    pub schedule: Schedule,
    pub vantages: BTreeSet<VantageId>,
    /// As in a [`Write`](floodwatch_model::base::Write).
    pub stamp: u64,
}

impl From<Schedule> for Rescheduling {
    fn from(schedule: Schedule) -> Self {
        Self { schedule, ..Self::default() }
    }
}

impl Schedule {
    pub fn open(&self, now: UnixMs) -> impl Iterator<Item = &Window> {
        self.windows.iter().filter(move |window| now < window.until)
    }

    pub fn out(&self, now: UnixMs) -> impl Iterator<Item = VantageId> {
        self.open(now).flat_map(|window| window.vantages.iter().copied())
    }

    /// The next schedule, in which `vantages` are in no window, and those that are over are gone.
    pub fn without(&self, now: UnixMs, vantages: &BTreeSet<VantageId>) -> Self {
        let rest =
            self.open(now).map(|window| Window { vantages: &window.vantages - vantages, ..window.clone() });
        Self { number: self.number + 1, windows: rest.filter(|window| !window.vantages.is_empty()).collect() }
    }
}

/// When each vantage was last out of service, to hold against what a judge that was cut off has seen.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absences(BTreeMap<VantageId, Vec<Absence>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Absence {
    from: UnixMs,
    until: UnixMs,
    /// The schedule that began it, or last made it longer.
    number: u64,
}

impl Absences {
    pub(crate) fn follow(&mut self, schedule: &Schedule, at: UnixMs) {
        let windows = schedule.open(at);
        let mut out: BTreeMap<_, _> =
            windows.flat_map(|window| window.vantages.iter().map(|&it| (it, window.until))).collect();
        for (vantage, absences) in &mut self.0 {
            if let Some(last) = absences.last_mut().filter(|last| at < last.until) {
                let until = out.remove(vantage).unwrap_or(at);
                let number = if until > last.until { schedule.number } else { last.number };
                *last = Absence { until, number, ..*last };
            }
        }
        for (vantage, until) in out {
            let absences = self.0.entry(vantage).or_default();
            absences.push(Absence { from: at, until, number: schedule.number });
            absences.drain(..absences.len().saturating_sub(MOST_ABSENCES));
        }
    }

    /// The number of the schedule by which the vantage was out all the time `from` one moment `to` another.
    pub fn of(&self, vantage: VantageId, from: UnixMs, to: UnixMs) -> Option<u64> {
        Some(self.0.get(&vantage)?.iter().find(|it| it.from <= from && to < it.until)?.number)
    }

    /// The vantage's absence that holds that moment.
    pub fn around(&self, vantage: VantageId, at: UnixMs) -> Option<Period> {
        let absence = self.0.get(&vantage)?.iter().find(|it| it.from <= at && at < it.until)?;
        Some(Period { from: absence.from, until: absence.until })
    }

    /// When the vantage's latest absence began.
    pub fn since(&self, vantage: VantageId) -> Option<UnixMs> {
        Some(self.0.get(&vantage)?.last()?.from)
    }

    pub fn has(&self, vantage: VantageId) -> bool {
        self.0.contains_key(&vantage)
    }

    pub fn vantages(&self) -> impl Iterator<Item = VantageId> {
        self.0.keys().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Entry, State};

    #[test]
    fn the_newest_schedule_stands_through_a_checkpoint_and_its_layout_does_not_change() {
        let window =
            Window { vantages: [1, 2].map(VantageId).into(), until: UnixMs(9), by: "a".into(), note: None };
        let first = Schedule { number: 1, windows: vec![window] };
        assert_eq!(Entry::Maintenance(first.clone()).encode(), b"\x03\x01\x01\x02\x01\x02\x09\x01a\x00");
        let mut state = State::default();
        for schedule in [first.clone(), first.without(UnixMs(5), &[VantageId(1)].into()), first] {
            state.apply(&Entry::Maintenance(schedule));
        }
        let state = State::restore(&state.checkpoint()).unwrap();
        let out = |now| state.maintenance().out(UnixMs(now)).collect::<Vec<_>>();
        assert_eq!([out(8), out(9)], [vec![VantageId(2)], vec![]]);
    }

    #[test]
    fn a_request_that_alters_nothing_is_a_write_unless_another_has_taken_its_number() {
        let ending = |number, vantage| {
            let schedule = Schedule { number, windows: Vec::new() };
            Entry::MaintenanceSet(
                Rescheduling { schedule, vantages: [VantageId(vantage)].into(), stamp: 7 },
                UnixMs(9),
            )
        };
        assert_eq!(ending(1, 3).encode(), b"\x0f\x01\x00\x01\x03\x07\x09");
        let mut state = State::default();
        [ending(1, 3), ending(1, 4), ending(2, 5)].iter().for_each(|entry| state.apply(entry));
        let state = State::restore(&state.checkpoint()).unwrap();
        let written = [3, 4, 5].map(|it| state.maintenance_write(VantageId(it)).map(|write| write.version));
        assert_eq!(written, [Some(1), None, Some(2)]);
    }
}
