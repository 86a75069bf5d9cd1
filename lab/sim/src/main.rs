//! Runs a range of seeds on all cores, or traces one.

use std::cell::Cell;
use std::process::ExitCode;
use std::time::Instant;

use clap::{ArgAction, Parser};
use floodwatch_sim::Detector;
use rayon::prelude::*;
use tracing::Level;

/// Runs whole clusters in virtual time, one for each seed, and prints each broken promise.
#[derive(Parser)]
#[command(after_help = "Examples:\n  floodwatch-sim 0 --count 100000\n  floodwatch-sim 4711 -v")]
struct Args {
    /// The first seed.
    seed: u64,
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Run the real detector in every seed that can, rather than in one of 16.
    #[arg(long)]
    real: bool,
    /// Run it in none.
    #[arg(long, conflicts_with = "real")]
    scripted: bool,
    /// Trace the plan, faults and statuses. Twice adds findings and writes.
    #[arg(short, action = ArgAction::Count)]
    verbose: u8,
}

thread_local!(static SEED: Cell<u64> = const { Cell::new(0) });

fn main() -> ExitCode {
    let args = Args::parse();
    let level = [Level::WARN, Level::DEBUG, Level::TRACE][usize::from(args.verbose.min(2))];
    tracing_subscriber::fmt()
        .with_max_level(level)
        .without_time()
        .with_target(false)
        .with_level(false)
        .init();
    let began = Instant::now();
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        eprintln!("seed {}: panicked", SEED.get());
        report(panic);
    }));
    let tally = |seed| {
        SEED.set(seed);
        let detector = match args {
            Args { real: true, .. } => Detector::Real,
            Args { scripted: true, .. } => Detector::Scripted,
            _ => Detector::of(seed),
        };
        let outcome = floodwatch_sim::run(seed, detector, None);
        outcome
            .breaches
            .iter()
            .for_each(|breach| println!("seed {seed}: {breach} ({} faults)", outcome.faults));
        let failed = usize::from(!outcome.breaches.is_empty());
        [failed, outcome.faults, outcome.floods, outcome.verdicts, outcome.simulated.as_millis() as usize]
    };
    let seeds = (args.seed..args.seed.saturating_add(args.count)).into_par_iter();
    let [failed, faults, floods, verdicts, millis] =
        seeds.map(tally).reduce(|| [0; 5], |a, b| std::array::from_fn(|k| a[k] + b[k]));
    println!(
        "{failed} of {} seeds failed: {faults} faults, {floods} timed floods, {verdicts} verdicts, {:.1} simulated hours in {:.1?}",
        args.count,
        millis as f64 / 3.6e6,
        began.elapsed()
    );
    ExitCode::from(u8::from(failed > 0))
}
