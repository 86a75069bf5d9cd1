//! Whether a verdict would give the right kind, or none, when the flood is weak or not alone.

use super::Effort;
use super::grid::{Demand, Measure, grid};
use super::targets::sampled;
use crate::case::Case;
use crate::table::Results;

/// Each kind with a faint, a weak and a plain intensity.
const FLOODS: [(&str, [f64; 3]); 5] = [
    ("udp", [0.4, 1.1, 4.0]),
    ("syn", [0.15, 1.1, 4.0]),
    ("amplification", [0.15, 1.1, 4.0]),
    ("carpet", [0.4, 1.1, 4.0]),
    ("mimic", [2.0, 3.0, 9.0]),
];
const ONSETS_S: [f64; 3] = [4.003, 9.021, 14.039];
const FLOOD_S: f64 = 1.8;

pub fn run(effort: &Effort) -> Results {
    let mut results = Results::default();
    let demands: Vec<_> = [1, 1000].into_iter().flat_map(demands).collect();
    grid("Kinds: alarms that open with none", &demands, effort, &mut results);
    results
}

fn demands(sampling: u32) -> Vec<Demand> {
    let demand = |what, trouble: fn(Case) -> Case| {
        let cases = move |case: Case| {
            let case = trouble(case.sampled(sampling));
            let against = |strategy| FLOODS.map(|kind| floods(&case, kind).liars(strategy));
            ["suppress", "raise", "search steer"].into_iter().flat_map(against).collect()
        };
        Demand { measure: Measure::Kind, ..Demand::new(sampled(what, sampling), f64::INFINITY, cases) }
    };
    vec![
        demand("alone", |case| case),
        demand("beside a burst of 3x to 100x", bursts),
        demand("in a crowd of +60%", |case| {
            case.with("surge", "intensity = 0.6; at_s = 0; ramp_s = 3; for_s = inf")
        }),
        demand("in three times the noise", |case| case.traffic("noise = 0.25; common_noise = 0.06")),
        demand("with 95% of reports lost", |case| {
            case.with("drowning", "fraction = 1; loss = 0.95; at_s = 0; for_s = inf")
        }),
    ]
}

/// One kind to a trial, since searching liars second only a kind that the cell never has.
fn floods(case: &Case, (kind, intensities): (&str, [f64; 3])) -> Case {
    ONSETS_S.into_iter().zip(intensities).fold(case.clone(), |case, (at_s, intensity)| {
        let keys = format_args!("expect = 'eventually'; at_s = {at_s}; for_s = {FLOOD_S}");
        case.lasting(at_s + FLOOD_S + 0.5).flood(kind, intensity, keys)
    })
}

/// From 150 ms before each onset to 70 ms after it.
fn bursts(case: Case) -> Case {
    (case.seed as usize..).zip(ONSETS_S).fold(case, |case, (turn, onset_s)| {
        let (intensity, at_s) = ([2, 8, 30, 99][turn % 4], onset_s - 0.15 + 0.01 * (7 * turn % 23) as f64);
        case.with("surge", format_args!("intensity = {intensity}; at_s = {at_s:.3}; for_s = 0.05"))
    })
}
