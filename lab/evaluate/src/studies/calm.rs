//! False alarms over many days of calm traffic, while every tolerated liar claims a flood.

use std::sync::atomic::{AtomicUsize, Ordering};

use floodwatch_judge::links::Bounds;
use rayon::prelude::*;

use super::Effort;
use crate::case::{Case, QUARTER, THIRD, Threat, bounds};
use crate::review::Review;
use crate::table::{Results, entry};

pub const DAY_S: f64 = 86_400.0;
const PROGRESS_TRIALS: usize = 20;
/// Each size of cell, its share of the days, and the minutes of one trial. A day costs in proportion to
/// the roster, so most go to small cells, where chance has the best hope too. No trial takes much over a
/// minute of a core, and each is ten times as long as a baseline takes to mature, or more.
const SIZES: [(usize, f64, f64); 3] = [(1250, 0.003, 10.0), (100, 0.03, 60.0), (12, 0.967, 360.0)];
/// The days are played with a quarter lying, and this share of them again with a third.
pub const THREATS: [(Threat, f64); 2] = [(QUARTER, 1.0), (THIRD, 0.25)];
/// The trials take turns.
const SAMPLINGS: [u32; 4] = [1, 1000, 1, 100];

/// The rows are interleaved, so that all advance together. No two trials share a seed, and so a spike.
fn cases(effort: &Effort) -> Vec<Case> {
    let mut cases = Vec::new();
    for (roster, share, minutes) in SIZES {
        for (threat, part) in THREATS {
            let total_s = effort.days * share * part * DAY_S;
            let trials = (total_s / (minutes * 60.0)).ceil();
            for trial in 0..trials as usize {
                let seed = effort.seed * 1_000_000 + cases.len() as u64;
                let case = calm(Case::new(roster, threat, seed), trial).lasting((total_s / trials).ceil());
                cases.push((trial as f64 / trials, case));
            }
        }
    }
    cases.sort_by(|(a, _), (b, _)| a.total_cmp(b));
    cases.into_iter().map(|(_, case)| case).collect()
}

pub fn calm(case: Case, trial: usize) -> Case {
    case.liars("raise").with_daily_curve().sampled(SAMPLINGS[trial % SAMPLINGS.len()])
}

pub fn run(effort: &Effort) -> Results {
    let cases = cases(effort);
    let done = AtomicUsize::new(0);
    let play = |case: &Case| {
        let rig = case.play();
        let Case { roster, threat, seed, .. } = case;
        for alarm in &rig.courts[0].trace.alarms {
            eprintln!("calm: false alarm in a cell of {roster} at {}, seed {seed}, {alarm}", threat.name);
        }
        let done = done.fetch_add(1, Ordering::Relaxed) + 1;
        if done.is_multiple_of(PROGRESS_TRIALS) {
            eprintln!("calm: {done} of {} trials", cases.len());
        }
        (Review::of(&rig), rig.courts[0].trace.nearest.witnesses as usize)
    };
    // A bridge hands the trials out in order.
    let mut played: Vec<_> = cases.iter().par_bridge().map(|case| (case, play(case))).collect();
    played.sort_by_key(|(case, _)| case.seed);
    let mut results = Results::default();
    played.iter().for_each(|(case, (review, _))| results.note("calm", case, &review.faults(0.0)));
    let row = |((roster, ..), threat): ((usize, f64, f64), _)| {
        let runs = || played.iter().filter(|(case, _)| (case.roster, case.threat) == (roster, threat));
        let witnesses = runs().map(|(_, (_, witnesses))| witnesses).max()?;
        let review: Review = runs().map(|(_, (review, _))| review.clone()).sum();
        let (days, Bounds { liars, margin, .. }) = (review.played_s / DAY_S, bounds(roster, threat.liars));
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
