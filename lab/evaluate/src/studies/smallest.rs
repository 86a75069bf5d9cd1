//! The smallest flood that is caught while the tolerated liars deny it.

use rayon::prelude::*;

use super::{DEADLINE_MS, Effort};
use crate::case::{Case, QUARTER};
use crate::review::Review;
use crate::table::{Results, percent};

const KINDS: [&str; 5] = ["udp", "syn", "amplification", "carpet", "mimic"];
const SAMPLINGS: [u32; 3] = [1, 100, 1000];
const SEEN_BY: [f64; 3] = [1.0, 0.75, 0.5];
const LIMITS_MS: [f64; 2] = [2000.0, DEADLINE_MS];
const INTENSITIES: [f64; 24] = [
    0.01, 0.015, 0.02, 0.03, 0.04, 0.05, 0.07, 0.1, 0.15, 0.2, 0.25, 0.3, 0.4, 0.5, 0.7, 1.0, 1.25, 1.5, 2.0,
    3.0, 4.0, 7.0, 10.0, 20.0,
];

/// By bisection, so it takes a larger flood to be no harder to catch than a smaller one.
fn smallest(bare: &Case, kind: &str, seen_by: f64, limit_ms: f64) -> String {
    let for_s = limit_ms / 1000.0;
    let keys = format!(
        "seen_by = {seen_by}; at_s = 1.013; for_s = {for_s}; repeat = 3; every_s = {}",
        for_s + 2.017
    );
    let is_missed = |&intensity: &f64| {
        let case = bare.clone().lasting(3.0 * for_s + 5.1).liars("suppress").flood(kind, intensity, &keys);
        Review::of(&case.play()).slowest_ms() > limit_ms
    };
    let caught = INTENSITIES.get(INTENSITIES.partition_point(is_missed));
    caught.map_or("none".into(), |intensity| format!("+{}%", (intensity * 1000.0).round() / 10.0))
}

pub fn run(effort: &Effort) -> Results {
    let mut results = Results::default();
    let columns: Vec<_> = SAMPLINGS.into_iter().flat_map(|rate| SEEN_BY.map(|share| (rate, share))).collect();
    let names = columns.iter().map(|(sampling, seen_by)| format!("1 in {sampling}, {}", percent(*seen_by)));
    let head: Vec<_> = ["sampling, and share of the cell".to_owned()].into_iter().chain(names).collect();
    let roster = effort.largest_cell();
    for limit_ms in LIMITS_MS {
        let row = |kind: &str| {
            let entries = columns.par_iter().with_max_len(1).map(|&(sampling, seen_by)| {
                smallest(&Case::new(roster, QUARTER, effort.seed).sampled(sampling), kind, seen_by, limit_ms)
            });
            rayon::iter::once(kind.to_owned()).chain(entries).collect()
        };
        let title = format!("The smallest flood flagged within {limit_ms} ms, in a cell of {roster}");
        results.table(&title, &head, KINDS.into_par_iter().map(row).collect::<Vec<_>>());
    }
    results
}
