//! What the detector was not tuned on: other traffic than the default, and several troubles at once.

use super::Effort;
use super::grid::{DEADLINE_MS, Demand, grid};
use super::targets::{KINDS, sampled};
use crate::case::Case;
use crate::table::Results;

const TRAFFIC: [&str; 7] = [
    "noise = 0.25",
    "common_noise = 0.08",
    "noise = 0; common_noise = 0",
    "size_sigma = 2.5",
    "median_pps = 2000",
    "median_pps = 2000000; sampling = 10000",
    "clock_skew_ms = 80",
];

pub fn run(effort: &Effort) -> Results {
    let other =
        |keys| Demand::new(format!("`{keys}`"), DEADLINE_MS, move |case| vec![tour(case.traffic(keys))]);
    let mut demands: Vec<_> =
        TRAFFIC.map(other).into_iter().chain([1, 1000].into_iter().flat_map(mixed)).collect();
    demands.push(Demand::new("a flood of 2x with a burst in its first 100 ms", DEADLINE_MS, interrupted));
    let mut results = Results::default();
    grid("Harsher than the targets: the slowest alarm", &demands, effort, &mut results);
    results
}

fn bursts(case: Case, at_s: f64, repeat: u32, every_s: f64) -> Case {
    case.with(
        "surge",
        format_args!("intensity = 5; at_s = {at_s}; for_s = 0.05; repeat = {repeat}; every_s = {every_s}"),
    )
}

fn crowd(case: Case, at_s: f64) -> Case {
    case.with("surge", format_args!("intensity = 0.6; at_s = {at_s}; for_s = 25; ramp_s = 10"))
}

/// Each flood's burst comes 9 ms later in it than the one before.
fn interrupted(case: Case) -> Vec<Case> {
    let case = bursts(case.lasting(50.0).liars("suppress"), 0.98, 12, 4.016);
    let flood = |kind| case.clone().flood(kind, 1.0, "at_s = 1; for_s = 0.4; repeat = 12; every_s = 4.007");
    vec![flood(KINDS[case.seed as usize % KINDS.len()]), flood("udp")]
}

/// Bursts, a flood of 6x, calm, and a crowd.
fn tour(case: Case) -> Case {
    let kind = KINDS[case.seed as usize % KINDS.len()];
    let case = bursts(case.lasting(50.0).liars("invert"), 1.0, 10, 0.607);
    crowd(case.flood(kind, 5.0, "at_s = 9.019; for_s = 2"), 20.0)
}

fn mixed(sampling: u32) -> Vec<Demand> {
    let demand = |what, limit_ms, case: fn(Case) -> Case| {
        Demand::new(sampled(what, sampling), limit_ms, move |bare| {
            vec![case(bare.sampled(sampling).liars("invert"))]
        })
    };
    vec![
        demand("bursts on top of a crowd", 0.0, |case| {
            bursts(crowd(case.lasting(26.0), 1.0), 11.0, 25, 0.607)
        }),
        demand("three bursts a second", 0.0, |case| bursts(case.lasting(18.0), 1.0, 50, 0.333)),
        demand("a flood of 5x inside a crowd", DEADLINE_MS, |case| {
            crowd(case.lasting(26.0), 1.0).flood("udp", 4.0, "at_s = 15.013; for_s = 2")
        }),
        demand("look-alike pulses of 10x for 250 ms", 250.0, |case| {
            case.lasting(12.0).flood("mimic", 9.0, "at_s = 6; for_s = 0.25; repeat = 6; every_s = 0.907")
        }),
        demand("pulses of 5x for 200 ms", DEADLINE_MS, |case| {
            case.lasting(21.0).flood("syn", 4.0, "at_s = 1; for_s = 0.2; repeat = 5; every_s = 4.007")
        }),
    ]
}
