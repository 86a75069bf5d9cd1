//! False alarms over many days of calm traffic, while every tolerated liar claims a flood.

use floodwatch_detect::Bounds;
use rayon::prelude::*;

use super::Effort;
use crate::case::{Case, QUARTER, THIRD, Threat};
use crate::review::Review;
use crate::table::{Results, entry};

const DAY_S: f64 = 86_400.0;
/// Each size of cell, its share of the days, and the hours of one run. A day costs in proportion to
/// the roster, so most go to small cells, where chance has the best hope too.
const SIZES: [(usize, f64, f64); 3] = [(1250, 0.01, 1.0), (100, 0.05, 3.0), (12, 0.94, 12.0)];
/// The days are played with a quarter lying, and this share of them again with a third.
const THREATS: [(Threat, f64); 2] = [(QUARTER, 1.0), (THIRD, 0.25)];
/// The runs take turns.
const SAMPLINGS: [u32; 4] = [1, 1000, 1, 100];

fn cases(effort: &Effort, (roster, share, hours): (usize, f64, f64)) -> impl Iterator<Item = Case> {
    THREATS.into_iter().flat_map(move |(threat, part)| {
        let total_s = effort.days * share * part * DAY_S;
        let runs = (total_s / (hours * 3600.0)).ceil();
        (0..runs as usize).map(move |run| {
            let case = Case::new(roster, threat, effort.seed * 10_000 + run as u64).liars("raise");
            case.lasting((total_s / runs).ceil()).with_daily_curve().sampled(SAMPLINGS[run % SAMPLINGS.len()])
        })
    })
}

pub fn run(effort: &Effort) -> Results {
    let cases: Vec<_> = SIZES.into_iter().flat_map(|size| cases(effort, size)).collect();
    let play = |case: &Case| {
        let rig = case.play();
        (Review::of(&rig), rig.courts[0].trace.nearest.witnesses as usize)
    };
    let played: Vec<_> = cases.par_iter().with_max_len(1).map(|case| (case, play(case))).collect();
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
    let groups = SIZES.into_iter().rev().flat_map(|size| THREATS.map(|(threat, _)| (size, threat)));
    let head = ["cell", "cells drawn", "days", "false alarms a cell-day", "most of the margin used", "clear"];
    results.table("Calm traffic", &head, groups.filter_map(row));
    results
}
