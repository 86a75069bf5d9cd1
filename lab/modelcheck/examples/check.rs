//! The ledger's long checks: `cargo run --release -p floodwatch-modelcheck --example check -- --help`.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::{Args, Parser};
use floodwatch_ledger::Bug;
use floodwatch_modelcheck::busy::{Load, entry_times};
use floodwatch_modelcheck::latency::{Trouble, commit_times};
use floodwatch_modelcheck::promises::Breach;
use floodwatch_modelcheck::server::Shape;
use floodwatch_modelcheck::{bounds, exhaustive, search};
use rayon::prelude::*;

/// RAYON_NUM_THREADS limits the cores used.
#[derive(Parser)]
enum Command {
    /// Visit every state of a small cluster, within each set of bounds
    Exhaustive {
        /// Only the bounds whose name holds this
        #[arg(default_value = "")]
        only: String,
        /// Break one rule on purpose, such as NoPurge
        #[arg(long, value_parser = bug)]
        plant: Option<Bug>,
    },
    /// Play long random runs that end by healing; each takes milliseconds
    Wander(Search),
    /// Play random runs in one slot, resuming from rare situations; each seed takes seconds
    Dig(Search),
    /// The same over three slots that fence, readmit and add members
    DigChanges(Search),
    /// Print commit times in virtual time
    Latency {
        /// Only the troubles whose name holds this
        #[arg(default_value = "")]
        only: String,
        #[arg(long, default_value_t = 65.0)]
        rtt_ms: f64,
        #[arg(long, default_value_t = 20_000)]
        seeds: u64,
    },
    /// Print how long a new entry takes in an idle log, and in one that is always busy
    Busy {
        #[arg(long, default_value_t = 65.0)]
        rtt_ms: f64,
        /// Of what each member proposes in every slot
        #[arg(long, default_value_t = 300)]
        bytes: usize,
        #[arg(long, default_value_t = 2000)]
        seeds: u64,
    },
}

#[derive(Args)]
struct Search {
    /// There are two learners besides, which may become members
    #[arg(long, default_value_t = 5)]
    members: usize,
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// Play only the first seed, and print its steps
    #[arg(long)]
    trace: bool,
    /// Break one rule on purpose, such as NoPurge
    #[arg(long, value_parser = bug)]
    plant: Option<Bug>,
}

fn bug(name: &str) -> Result<Bug, String> {
    Bug::ALL.into_iter().find(|bug| format!("{bug:?}") == name).ok_or(format!("use one of {:?}", Bug::ALL))
}

fn main() -> ExitCode {
    let started = Instant::now();
    let held = match Command::parse() {
        Command::Exhaustive { only, plant } => exhaust(&only, plant),
        Command::Wander(args) => random(&args, search::wander, "slots"),
        Command::Dig(args) => random(&args, search::dig, "situations"),
        Command::DigChanges(args) => random(&args, search::dig_changes, "situations"),
        Command::Busy { rtt_ms, bytes, seeds } => {
            busy(Duration::from_secs_f64(rtt_ms / 1000.0), bytes, seeds);
            true
        }
        Command::Latency { only, rtt_ms, seeds } => {
            latency(&only, Duration::from_secs_f64(rtt_ms / 1000.0), seeds);
            true
        }
    };
    println!("took {:.0?}", started.elapsed());
    ExitCode::from(u8::from(!held))
}

fn exhaust(only: &str, plant: Option<Bug>) -> bool {
    let mut held = true;
    for bounds in bounds::SMALL.iter().chain(bounds::LARGE).filter(|bounds| bounds.name.contains(only)) {
        let started = Instant::now();
        let outcome = exhaustive::check(bounds, plant, rayon::current_num_threads());
        println!("{:<52} {:>11} states {:>8.1?}", bounds.name, outcome.states, started.elapsed());
        if !outcome.commits && outcome.breach.is_none() {
            println!(
                "no path ends with all servers ready and holding a new slot: these bounds are too tight"
            );
            held = false;
        }
        if let Some((breach, steps)) = outcome.breach {
            println!("{breach:?} after:\n{}", steps.join("\n"));
            held = false;
        }
    }
    held
}

fn random(args: &Search, run: fn(Shape, u64) -> Result<usize, Breach>, found: &str) -> bool {
    let (shape, seeds) =
        (Shape { bug: args.plant, is_traced: args.trace, ..Shape::new(args.members, 2) }, args.seeds);
    if args.trace {
        return run(shape, args.first).inspect_err(|breach| println!("{breach:?}")).is_ok();
    }
    let outcomes: Vec<_> = (0..seeds).into_par_iter().map(|nth| run(shape, args.first + nth)).collect();
    let mut broken = BTreeMap::<_, Vec<_>>::new();
    for (seed, breach) in
        outcomes.iter().enumerate().filter_map(|(seed, outcome)| Some((seed, outcome.err()?)))
    {
        broken.entry(format!("{breach:?}")).or_default().push(args.first + seed as u64);
    }
    println!("{seeds} runs; the sound ones reached {} {found}", outcomes.iter().flatten().sum::<usize>());
    for (breach, seeds) in &broken {
        println!("{breach} in {} runs, such as {:?}", seeds.len(), &seeds[..seeds.len().min(5)]);
    }
    broken.is_empty()
}

fn latency(only: &str, rtt: Duration, seeds: u64) {
    println!("members  trouble          p50    p99  p99.9    max  (round trips)");
    for members in [3, 5] {
        for trouble in Trouble::ALL.into_iter().filter(|trouble| format!("{trouble:?}").contains(only)) {
            let times = commit_times(members, rtt, trouble, seeds);
            let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0]
                .map(|q| times[((times.len() - 1) as f64 * q) as usize].div_duration_f64(rtt));
            println!(
                "{members:<8} {:<14} {p50:>5.2}  {p99:>5.2}  {p999:>5.2}  {max:>5.2}",
                format!("{trouble:?}")
            );
        }
    }
}

fn busy(rtt: Duration, bytes: usize, seeds: u64) {
    println!("members  one is gone  loss   idle: p50    p99    max   busy: p50    p99    max  (ms)");
    for members in [3, 5] {
        for (is_one_gone, loss) in [(false, 0.0), (true, 0.0), (false, 0.1), (true, 0.1)] {
            print!("{members:<8} {is_one_gone:<12} {loss:<4}");
            for is_busy in [false, true] {
                let load = Load { members, rtt, loss, is_one_gone, bytes, is_busy };
                let times = entry_times(load, seeds);
                let [p50, p99, max] = [0.5, 0.99, 1.0]
                    .map(|q| times[((times.len() - 1) as f64 * q) as usize].as_secs_f64() * 1e3);
                print!("{p50:>12.1} {p99:>6.1} {max:>6.1}");
            }
            println!();
        }
    }
}
