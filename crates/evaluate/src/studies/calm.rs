//! False alarms over many days of calm traffic, while every tolerated liar claims a flood.

use floodwatch_detect::Bounds;
use rayon::prelude::*;

use super::Effort;
use crate::case::{Case, QUARTER, THIRD};
use crate::review::Review;
use crate::table::{Results, entry};

const DAY_S: f64 = 86_400.0;
/// Each size of cell, its share of the days, and the hours of one run. A day costs in proportion to
/// the roster, so most go to small cells, where chance has the best hope too.
const SIZES: [(usize, f64, f64); 3] = [(1250, 0.004, 0.5), (100, 0.036, 2.0), (12, 0.96, 12.0)];

/// Runs take turns: sampled or not, and now and then with a third lying.
fn cases(effort: &Effort, (roster, share, hours): (usize, f64, f64)) -> Vec<Case> {
    let total_s = effort.days * share * DAY_S;
    let runs = (total_s / (hours * 3600.0)).ceil();
    let case = |run: u64| {
        let case = Case::new(roster, if run % 3 == 2 { THIRD } else { QUARTER }, effort.seed * 10_000 + run);
        let case = case.lasting((total_s / runs).ceil()).with_daily_curve().liars("raise");
        case.sampled([1, 1000, 1, 100][run as usize % 4])
    };
    (0..runs as u64).map(case).collect()
}

pub fn run(effort: &Effort) -> Results {
    let cases: Vec<_> = SIZES.into_iter().flat_map(|size| cases(effort, size)).collect();
    let play = |case: &Case| {
        let rig = case.play();
        (Review::of(&rig), rig.courts[0].trace.nearest.witnesses as usize)
    };
    let played: Vec<_> = cases.par_iter().with_max_len(1).map(play).collect();
    let played: Vec<_> = cases.iter().zip(played).collect();
    let mut results = Results::default();
    played.iter().for_each(|(case, (review, _))| results.note("calm", case, &review.faults(0.0)));
    let row = |((roster, ..), threat): ((usize, f64, f64), _)| {
        let runs = || played.iter().filter(|(case, _)| (case.roster, case.threat) == (roster, threat));
        let witnesses = runs().map(|(_, (_, witnesses))| witnesses).max()?;
        let review: Review = runs().map(|(_, (review, _))| review.clone()).sum();
        let (days, Bounds { liars, margin, .. }) =
            (review.played_s / DAY_S, Bounds::new(roster, threat.liars));
        // The rule of three: with no event in d days, the rate is under 3/d at 95% confidence.
        let bound = if review.false_alarms == 0 { format!("under {:.2}", 3.0 / days) } else { String::new() };
        Some(vec![
            format!("{roster} at {}", threat.name),
            runs().count().to_string(),
            format!("{days:.2}"),
            entry(bound, &review.faults(0.0)),
            format!("{} of {margin}", witnesses.saturating_sub(liars)),
            format!("{:.4}%", review.availability() * 100.0),
        ])
    };
    let groups = SIZES.into_iter().rev().flat_map(|size| [(size, QUARTER), (size, THIRD)]);
    let head = ["cell", "cells drawn", "days", "false alarms a cell-day", "most of the margin used", "clear"];
    results.table("Calm traffic", &head, groups.filter_map(row));
    results
}
