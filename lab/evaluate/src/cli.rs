//! The `evaluate` subcommand.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use floodwatch_synth::Scenario;
use floodwatch_synth::scenario::Action;

use crate::review::Review;
use crate::rig::{Rig, Tests};
use crate::studies::{DEADLINE_MS, Effort, Study};
use crate::table::{Results, entry, milliseconds, percent};

const EXAMPLES: &str = "Examples:
  floodwatch evaluate --quick
  floodwatch evaluate targets liars --out results
  floodwatch evaluate --scenario results/targets-miss-1.toml

Exits 0 if every target was met, 1 if not, and 2 for bad input.";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Measure the detector in virtual time, and write tables and plots
    #[command(after_help = EXAMPLES)]
    Evaluate(Options),
}

#[derive(clap::Args)]
pub struct Options {
    /// The studies to run [default: all]
    studies: Vec<Study>,
    /// Write tables, plots and a scenario file for each miss into this folder
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Try small cells and few onsets: seconds, not minutes
    #[arg(long)]
    quick: bool,
    /// Draw other cells and other traffic
    #[arg(long, default_value_t = 1)]
    seed: u32,
    /// Cell-days of calm traffic, each about two minutes of one core; `spikes` searches 124 for each [default: 1, or 0.01 if quick]
    #[arg(long, value_parser = days)]
    days: Option<f64>,
    /// How many threads to use [default: one for each core]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: Option<u16>,
    /// Play one scenario to its judges, and print what they found
    #[arg(long, value_name = "FILE", conflicts_with_all = ["studies", "out", "quick", "seed", "days"])]
    scenario: Option<PathBuf>,
}

fn days(text: &str) -> Result<f64> {
    let days = text.parse()?;
    ensure!((0.001..=3650.0).contains(&days), "use 0.001 to 3650");
    Ok(days)
}

pub fn run(Command::Evaluate(options): Command) -> Result<ExitCode> {
    rayon::ThreadPoolBuilder::new().num_threads(options.threads.map_or(0, usize::from)).build_global()?;
    let met = match &options.scenario {
        Some(file) => play(&Scenario::load(file)?),
        None => study(&options)?,
    };
    Ok(if met { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn study(options: &Options) -> Result<bool> {
    let effort = if options.quick { Effort::QUICK } else { Effort::FULL };
    let effort = Effort { seed: options.seed.into(), days: options.days.unwrap_or(effort.days), ..effort };
    if let Some(out) = &options.out {
        fs::create_dir_all(out).with_context(|| format!("cannot create {}", out.display()))?;
    }
    let mut met = true;
    for study in if options.studies.is_empty() { Study::value_variants() } else { &options.studies } {
        let name = study.to_possible_value().expect("no study is hidden").get_name().to_owned();
        let started = Instant::now();
        let results = study.run(&effort);
        print!("{}", results.markdown);
        eprintln!("{name}: {} trials missed, in {:.0?}", results.misses.len(), started.elapsed());
        if let Some(out) = &options.out {
            save(out, &name, &results)?;
        }
        met &= results.misses.is_empty();
    }
    Ok(met)
}

fn save(out: &Path, study: &str, results: &Results) -> Result<()> {
    let write = |name: &str, text: &str| {
        let path = out.join(name);
        fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))
    };
    write(&format!("{study}.md"), &results.markdown)?;
    results.plots.iter().try_for_each(|(name, svg)| write(name, svg))?;
    (1..).zip(&results.misses).try_for_each(|(number, miss)| {
        let scenario = miss.case.as_ref().map_or_else(String::new, ToString::to_string);
        write(&format!("{study}-miss-{number}.toml"), &format!("# {}\n{scenario}", miss.what))
    })
}

fn play(scenario: &Scenario) -> bool {
    if !scenario.junk.is_empty() || scenario.faults.iter().any(|it| it.action != Action::RestartVantages) {
        eprintln!("note: junk and server faults are left out here; `floodwatch drill` plays them");
    }
    let rig = Rig::play(scenario, Tests::Both);
    let deadline_ms = DEADLINE_MS + scenario.network.rtt_ms / 2.0;
    let faults = |review: &Review| {
        let overdue = (review.slowest_urgent_ms > deadline_ms).then(|| "past the deadline".to_owned());
        review.faults(f64::MAX).into_iter().chain(overdue).collect::<Vec<_>>()
    };
    let rows = rig.world.cells().into_iter().enumerate().map(|(k, cell)| {
        let review = Review::of_cell(&rig, k);
        let times: Vec<_> = review.times_ms.iter().copied().map(milliseconds).collect();
        let alarms: Vec<_> = rig.courts[k].trace.alarms.iter().map(ToString::to_string).collect();
        let times = entry(times.join(", "), &faults(&review));
        vec![cell.name.to_string(), percent(review.availability()), times, alarms.join("; ")]
    });
    let mut results = Results::default();
    results.table("Findings", &["cell", "known", "times to alarm", "alarms"], rows);
    print!("{}", results.markdown);
    faults(&Review::of(&rig)).is_empty()
}
