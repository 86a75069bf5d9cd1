//! Plays scenario files on several seeds.

use std::path::PathBuf;

use anyhow::{Context, Result};
use floodwatch_rig::score::ENOUGH_SAMPLES;
use floodwatch_rig::{Fault, Layout, Machines, Outcome, Scene};
use floodwatch_synth::Scenario;
use rayon::prelude::*;

use crate::table::{self, Row};

#[derive(clap::Args)]
pub struct Options {
    #[arg(required = true)]
    files: Vec<PathBuf>,
    #[command(flatten)]
    runs: crate::Runs,
    /// In place of a key of the scenarios, as in --set routers.guards=2
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<toml::Table>,
    /// In place of a pair of collectors for each region
    #[arg(long, value_enum)]
    layout: Option<Layout>,
    /// The share of the datagrams between senders and servers that is lost, each way, after the warm-up
    #[arg(long, value_name = "SHARE")]
    report_loss: Option<f64>,
    /// List this many wrong answers of each run, and as many missed floods that gave 15 samples and reasons for unknown
    #[arg(long, value_name = "N", default_value_t = 0)]
    list: usize,
    /// Also give the figures by the floods' size and samples, and count the harmless events
    #[arg(long)]
    details: bool,
    /// Count a flood as caught only if it is named this soon after its onset
    #[arg(long, value_name = "MS")]
    within_ms: Option<u32>,
}

pub fn run(options: &Options) -> Result<()> {
    let seeds = options.runs.seeds();
    table::print_heading();
    for file in &options.files {
        let name = file.file_stem().unwrap_or_default().to_string_lossy();
        let scene = Scene::of(Scenario::load_with(file, &options.set)?)
            .with_context(|| format!("in {}", file.display()))?;
        let scene =
            options.layout.into_iter().fold(scene, Scene::layout).checked_every(options.runs.checked_every);
        let lossy = |scene: Scene, loss| {
            scene.fault(0.0..f64::MAX, Fault::Lossy(Machines::Servers(0..usize::MAX), loss))
        };
        let scene = options.report_loss.into_iter().fold(scene, lossy);
        let run = |&seed: &u64| listed(&name, &scene.clone().seed(seed).run(), options);
        table::print(&name, seeds.par_iter().map(run).collect(), options.details);
    }
    Ok(())
}

fn listed(name: &str, outcome: &Outcome, options: &Options) -> Row {
    let (mut row, title, most) = (Row::of(outcome), &outcome.title, options.list);
    for flood in &mut row.score.floods {
        flood.took_s.take_if(|took_s| options.within_ms.is_some_and(|ms| *took_s * 1e3 > ms.into()));
    }
    row.score.wrong.iter().take(most).for_each(|wrong| println!("{name}, {title}: {wrong}"));
    let misses = row.score.floods.iter().filter(|it| it.took_s.is_none() && it.samples >= ENOUGH_SAMPLES);
    misses.take(most).for_each(|flood| println!("{name}, {title}: not caught: {}", flood.what));
    let reasons = outcome.history.reasons.iter().filter(|(_, span)| span.end > 0.0);
    reasons
        .take(most)
        .for_each(|(reason, span)| println!("{name}, {title}: unknown in {span:.1?}: {reason}"));
    row
}
