//! Measures detection from datagram to verdict, in virtual time.

mod evaluate;
mod gate;
mod replay;
mod table;

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;

/// About once a second. It is prime, so that in time the checks meet every phase of a tick.
const CHECKED_EVERY: u32 = 199;

#[derive(Parser)]
enum Command {
    /// Play scenarios, and print what the cluster made of them
    Evaluate(evaluate::Options),
    /// Try the properties that must always hold on long random stories. Exits 1 if any fails
    Gate(gate::Options),
    /// Play a folder of recorded datagrams, and print the history as a line of JSON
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
    /// Assert the cores' invariants after every so many steps of 5 ms
    #[arg(long, value_name = "STEPS", default_value_t = CHECKED_EVERY, value_parser = clap::value_parser!(u32).range(1..))]
    checked_every: u32,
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
        Command::Gate(options) => return Ok(u8::from(!gate::run(&options)).into()),
        Command::Replay(options) => replay::run(&options)?,
    }
    Ok(ExitCode::SUCCESS)
}
