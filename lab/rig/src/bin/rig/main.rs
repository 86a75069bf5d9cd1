//! Measures the pipelines side by side, on the same datagrams.

mod evaluate;
mod replay;
mod table;

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use floodwatch_rig::Pipeline;

#[derive(Parser)]
enum Command {
    /// Play scenarios, and print what each pipeline made of them
    Evaluate(evaluate::Options),
    /// Play a folder of recorded datagrams, and print each pipeline's history as a line of JSON
    Replay(replay::Options),
}

#[derive(clap::Args)]
struct Runs {
    /// The first seed. Without this a fresh one is drawn, and printed
    #[arg(long)]
    seed: Option<u64>,
    /// How many seeds, counting up. RAYON_NUM_THREADS says how many run at once
    #[arg(long, default_value_t = 1)]
    runs: u64,
    #[arg(long, value_enum, value_delimiter = ',', default_values_t = Pipeline::ALL)]
    pipelines: Vec<Pipeline>,
}

impl Runs {
    fn seeds(&self) -> Vec<u64> {
        let first = self.seed.unwrap_or_else(|| rand::random_range(1_000_000..1_000_000_000));
        eprintln!("--seed {first} --runs {}", self.runs);
        (0..self.runs).map(|run| first.wrapping_add(run)).collect()
    }
}

fn main() -> Result<ExitCode> {
    match Command::parse() {
        Command::Evaluate(options) => evaluate::run(&options)?,
        Command::Replay(options) => replay::run(&options)?,
    }
    Ok(ExitCode::SUCCESS)
}
