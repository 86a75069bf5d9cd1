//! The detector's targets: floods that it must flag in time, and traffic that it must not flag.

use super::Effort;
use super::grid::{DEADLINE_MS, Demand, grid};
use crate::case::Case;
use crate::table::Results;

/// The kinds that change the mix.
pub const KINDS: [&str; 4] = ["udp", "syn", "amplification", "carpet"];
const WEAK_LIMIT_MS: f64 = 2000.0;
/// Whole seconds and 7 ms: fifty onsets this far apart fall on every millisecond of the tick.
const ONSET_GAP_S: f64 = 4.007;

pub fn run(effort: &Effort) -> Results {
    let mut demands = vec![Demand::new("1 to 8 of 8 regions attacked at once", DEADLINE_MS, many_regions)];
    let onsets = effort.onsets;
    demands.push(Demand::new("abrupt 2x, with honest vantages silent", DEADLINE_MS, move |case| {
        abrupt(&case, 1.0, case.threat.silent, onsets)
    }));
    demands.push(Demand::new("abrupt 5x, sampled 1 in 1,000", DEADLINE_MS, move |case| {
        abrupt(&case.sampled(1000), 4.0, 0.0, onsets)
    }));
    demands.extend([1, 1000].into_iter().flat_map(weak));
    demands.extend([1, 1000].into_iter().flat_map(|sampling| harmless(sampling, onsets)));
    let mut results = Results::default();
    grid("Targets: the slowest alarm", &demands, effort, &mut results);
    results
}

fn many_regions(case: Case) -> Vec<Case> {
    let attacked = |case: Case, count: usize| {
        let regions: Vec<_> = (0..count).map(|k| format!("r{}", (k + count) % 8)).collect();
        let at_s = count as f64 * ONSET_GAP_S - 3.0;
        case.flood(KINDS[count % 4], 4.0, format_args!("regions = {regions:?}; at_s = {at_s}; for_s = 0.5"))
    };
    vec![(1..=8).fold(case.across(8).lasting(31.0).liars("invert"), attacked)]
}

/// Honest vantages fall silent at each onset, so that their last word is a fresh "calm".
fn abrupt(case: &Case, intensity: f64, silent: f64, onsets: usize) -> Vec<Case> {
    let spaced = |kind: usize, strategy| {
        let start = case.clone().lasting(onsets as f64 * ONSET_GAP_S).liars(strategy);
        (0..onsets).fold(start, |case, k| {
            let at_s = 1.0 + k as f64 * ONSET_GAP_S + (kind * onsets) as f64 * 0.007;
            case.flood(KINDS[kind], intensity, format_args!("at_s = {at_s:.3}; for_s = 0.4"))
                .silent(silent, at_s, 0.4)
        })
    };
    (0..KINDS.len()).flat_map(|kind| ["invert", "search delay"].map(|it| spaced(kind, it))).collect()
}

pub fn sampled(what: &str, sampling: u32) -> String {
    if sampling == 1 { what.into() } else { format!("{what}, sampled") }
}

fn weak(sampling: u32) -> Vec<Demand> {
    // Each rises to `intensity`, and must be flagged soon after it passes `due`.
    let shapes: [(&str, &'static [&str], f64, f64, f64); 6] = [
        ("+50% with a changed mix", &KINDS, 0.5, 0.0, 0.5),
        ("ramp to 5x in 8 s, from +50%", &KINDS, 4.0, 8.0, 0.5),
        ("ramp to +50% in 30 s", &KINDS, 0.5, 30.0, 0.5),
        ("look-alike 3x", &["mimic"], 2.0, 0.0, 2.0),
        ("look-alike ramp to 3x in 5 s", &["mimic"], 2.0, 5.0, 2.0),
        ("look-alike ramp to 3x in 20 s", &["mimic"], 2.0, 20.0, 2.0),
    ];
    let demand = |(what, kinds, intensity, ramp_s, due): (_, &'static [&str], f64, f64, f64)| {
        let due_s = ramp_s * due / intensity;
        let keys = format!("expect = 'eventually'; at_s = 1.013; for_s = inf; ramp_s = {ramp_s}");
        let cases = move |case: Case| {
            let case = case.sampled(sampling).lasting(due_s + 7.0).liars("suppress");
            kinds.iter().map(|kind| case.clone().flood(kind, intensity, &keys)).collect()
        };
        Demand { from_ms: due_s * 1000.0, ..Demand::new(sampled(what, sampling), WEAK_LIMIT_MS, cases) }
    };
    shapes.into_iter().map(demand).collect()
}

fn harmless(sampling: u32, onsets: usize) -> Vec<Demand> {
    let demand = |what, cases: fn(Case, usize) -> Vec<Case>| {
        Demand::new(sampled(what, sampling), 0.0, move |case| {
            let framed = |case: Case| ["raise", "search raise"].map(|strategy| case.clone().liars(strategy));
            cases(case.sampled(sampling), onsets).into_iter().flat_map(framed).collect()
        })
    };
    vec![
        demand("bursts of 50 ms, 2x to 100x", bursts),
        demand("crowds of +60%, a doubled cell, and 15% of links at 10x", crowds),
        demand("a late or silent minority", laggards),
    ]
}

fn bursts(case: Case, onsets: usize) -> Vec<Case> {
    let repeat = 4 * onsets;
    let burst = |intensity| {
        let keys = format!(
            "at_s = 1.0004; for_s = 0.05; intensity = {intensity}; repeat = {repeat}; every_s = 0.407"
        );
        case.clone().lasting(2.0 + repeat as f64 * 0.407).with("surge", keys)
    };
    [1, 5, 99].map(burst).into()
}

fn crowds(case: Case, _: usize) -> Vec<Case> {
    let surge = |keys| case.clone().lasting(45.0).with("surge", format_args!("at_s = 1; for_s = 30; {keys}"));
    ["intensity = 0.6; ramp_s = 10", "intensity = 1", "intensity = 9; seen_by = 0.15"].map(surge).into()
}

fn laggards(case: Case, _: usize) -> Vec<Case> {
    let late = "fraction = 0.49; delay_ms = [100, 2500]; at_s = 1; for_s = 4";
    vec![case.lasting(14.0).with("drowning", late).silent(0.49, 8.0, 4.0)]
}
