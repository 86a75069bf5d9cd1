//! False alarms that are too rare for `calm` to count.
//!
//! Chance in single vantages is what the margin is for, so the alarms that remain come from the noise that
//! a whole region shares. That noise alone is thousands of times cheaper to draw than a cell is to play.
//! This study searches years of it, and plays a fresh cell through each large spike. The rate that it
//! gives leaves out whatever smaller spikes cause, so the table names each spike that raised an alarm.

use floodwatch_synth::Spike;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

use super::Effort;
use super::calm::{DAY_S, THREATS, calm};
use crate::case::Case;
use crate::review::Review;
use crate::rig::Rig;
use crate::table::Results;

/// Each size of cell, and the days searched for each day that `calm` plays.
const SIZES: [(usize, f64); 3] = [(12, 100.0), (100, 20.0), (1250, 4.0)];
/// A spike is played if it moves a quantity by this share of normal, or more.
const LEAST: f32 = 0.8;
/// Each seed's noise is searched from when its baselines are mature, for this long.
const FROM_S: u64 = 70;
const FOR_S: u64 = 30;
/// A spike has passed, and so has its trace in the scores.
const AFTER_S: u64 = 4;

/// Each trial is a seed of its own, so that a miss is a scenario file like any other.
fn search(bare: &Case, days: f64) -> Vec<(Case, Spike)> {
    let seeds = (days * DAY_S / FOR_S as f64).ceil() as usize;
    let found: Vec<_> = (0..seeds)
        .into_par_iter()
        .map_with(bare.scenario(), |scenario, k| {
            scenario.seed = bare.seed + k as u64;
            let t0_s = (Rig::start(scenario.seed) + Rig::LEAD).0 / 1000;
            let spike = Spike::all(scenario, 0, t0_s + FROM_S..t0_s + FROM_S + FOR_S, LEAST).last()?;
            Some((scenario.seed, spike.second - t0_s + AFTER_S, spike))
        })
        .flatten()
        .collect();
    let trial = |(trial, (seed, duration_s, spike))| {
        (calm(Case::new(bare.roster, bare.threat, seed), trial).lasting(duration_s as f64), spike)
    };
    found.into_iter().enumerate().map(trial).collect()
}

pub fn run(effort: &Effort) -> Results {
    let mut results = Results::default();
    let mut rows = Vec::new();
    // Each row searches a stretch of seeds of its own.
    let mut first_seeds = SmallRng::seed_from_u64(effort.seed);
    for (roster, multiple) in SIZES {
        for (threat, part) in THREATS {
            let bare = Case::new(roster, threat, first_seeds.random_range(0..1 << 62));
            rows.push(row(&bare, effort.days * multiple * part, &mut results));
        }
    }
    let head = ["cell", "days searched", "spikes played", "false alarms", "the spikes that raised them"];
    results.table("The largest shared spikes", &head, rows);
    results
}

fn row(bare: &Case, days: f64, results: &mut Results) -> Vec<String> {
    let trials = search(bare, days);
    let reviews: Vec<_> =
        trials.par_iter().with_max_len(1).map(|(case, _)| Review::of(&case.play())).collect();
    let mut alarming = Vec::new();
    for ((case, spike), review) in trials.iter().zip(reviews) {
        let name = format!("{} × {:.1}", spike.quantity, spike.factor);
        results.note(&name, case, &review.faults(0.0));
        alarming.extend((review.false_alarms > 0).then_some(name));
    }
    alarming.sort();
    let cell = format!("{} at {}", bare.roster, bare.threat.name);
    eprintln!("spikes: cells of {cell} are done");
    vec![
        cell,
        format!("{days:.0}"),
        trials.len().to_string(),
        alarming.len().to_string(),
        alarming.join(", "),
    ]
}
