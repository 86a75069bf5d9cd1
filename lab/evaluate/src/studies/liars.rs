//! Every strategy against the verdicts.

use super::Effort;
use super::grid::{DEADLINE_MS, Demand, Measure, grid};
use super::targets::KINDS;
use crate::case::Case;
use crate::table::Results;

const STRATEGIES: [&str; 17] = [
    "raise",
    "suppress",
    "invert",
    "edge",
    "creep",
    "equivocate",
    "replay",
    "future",
    "silent",
    "spam",
    "search raise",
    "search suppress",
    "search delay",
    "search prolong",
    "search flap",
    "search unknown",
    "search steer",
];

pub fn run(effort: &Effort) -> Results {
    let mut results = Results::default();
    let demand =
        |strategy| Demand::new(strategy, DEADLINE_MS, move |case| vec![ordeal(case.liars(strategy))]);
    grid("Liars: the slowest alarm", &STRATEGIES.map(demand), effort, &mut results);
    let lingering =
        ["silent", "search prolong"].map(|it| Demand { measure: Measure::Lingering, ..demand(it) });
    grid("Liars: how long attack findings outlast a flood", &lingering, effort, &mut results);
    results
}

/// Calm, a flood, calm with honest vantages silent, and a flood that silences them.
fn ordeal(case: Case) -> Case {
    let (silent, kind) = (case.threat.silent, case.seed as usize);
    (case.lasting(22.0).flood(KINDS[kind % 4], 4.0, "at_s = 3.011; for_s = 3"))
        .silent(silent, 10.0, 3.0)
        .flood(KINDS[(kind + 1) % 4], 2.0, "at_s = 15.037; for_s = 3")
        .silent(silent, 15.037, 3.0)
}
