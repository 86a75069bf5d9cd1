//! Every strategy against the verdicts, and the searching liar against the evidence.

use super::Effort;
use super::grid::{DEADLINE_MS, Demand, Measure, grid};
use super::targets::{KINDS, sampled};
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
    let evidence: Vec<_> = [1, 1000].into_iter().flat_map(evidence).collect();
    grid("Evidence: the rate given, as a share of the true one", &evidence, effort, &mut results);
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

fn evidence(sampling: u32) -> Vec<Demand> {
    let floods = [
        ("udp", "'192.0.2.0/24', '198.51.100.0/24'"),
        ("syn", "'2001:db8:5::/48'"),
        ("amplification", "'192.0.2.0/24'"),
        ("carpet", "'198.18.16.0/20'"),
        ("carpet", "'198.19.0.0/16'"),
        ("carpet", "'2001:db8::/32'"),
        ("mimic", "'192.0.2.0/24'"),
    ];
    let demand = |(kind, targets): (&'static str, &'static str)| {
        let what = sampled(&format!("{kind} on {}", targets.replace('\'', "")), sampling);
        let cases = move |case: Case| {
            let keys = format!("targets = [{targets}]; at_s = 1.021; for_s = 3");
            let case = case.sampled(sampling).lasting(6.0).flood(kind, 4.0, keys);
            ["search steer", "suppress"].map(|strategy| case.clone().liars(strategy)).into()
        };
        Demand { measure: Measure::Evidence, ..Demand::new(what, 2000.0, cases) }
    };
    floods.map(demand).into()
}
