//! The long checks of the outbox and the fold. It prints how often each promise is broken, with its shortest history.
//!
//! ```text
//! sweep singles EVERY_MS
//! sweep pairs EVERY_MS
//! sweep random FIRST_SEED COUNT MOST_FAULTS
//! sweep thinned FIRST_SEED COUNT MOST_FAULTS
//! sweep replays FIRST_SEED COUNT
//! sweep mistakes EVERY_MS
//! sweep interleavings RECOVERIES RESTARTS POLLS MOST_EVENTS
//! ```

#[path = "../tests/runs/histories/mod.rs"]
mod histories;
#[path = "../tests/runs/interleavings.rs"]
mod interleavings;
#[path = "../tests/runs/parts.rs"]
mod parts;

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::Mutex;

use rayon::prelude::*;

use crate::histories::{
    MISTAKES, Script, check, check_replay, pairs_of_faults, single_faults, with_thinned_owners,
};
use crate::interleavings::{Bounds, explore};

#[derive(Default)]
struct Broken {
    seeds: Vec<u64>,
    shortest: String,
}

/// Says whether every promise held.
fn sweep(scripts: impl ParallelIterator<Item = Script>) -> bool {
    tally(scripts.map(|script| (script.seed, check(&script))))
}

fn tally(results: impl ParallelIterator<Item = (u64, Result<(), String>)>) -> bool {
    let broken = Mutex::new(BTreeMap::<String, Broken>::new());
    let count = |(seed, result): (u64, Result<(), String>)| {
        let Err(history) = result else { return };
        let mut broken = broken.lock().unwrap();
        let promise = broken.entry(history.split(':').next().unwrap().into()).or_default();
        promise.seeds.push(seed);
        if promise.seeds.len() == 1 || history.len() < promise.shortest.len() {
            promise.shortest = history;
        }
    };
    println!("{} histories", results.map(count).count());
    let broken = broken.into_inner().unwrap();
    for Broken { seeds, shortest } in broken.values() {
        println!("{} times, as in {:?}: {shortest}\n", seeds.len(), &seeds[..seeds.len().min(20)]);
    }
    broken.is_empty()
}

fn main() -> ExitCode {
    let mut args = std::env::args().skip(1);
    let (mode, numbers): (_, Vec<usize>) = (args.next(), args.map_while(|arg| arg.parse().ok()).collect());
    let is_right = match (mode.as_deref(), &numbers[..]) {
        (Some("singles"), &[every_ms]) => sweep(single_faults(every_ms)),
        (Some("pairs"), &[every_ms]) => sweep(pairs_of_faults(every_ms)),
        (Some("random"), &[first, count, most_faults]) => {
            sweep((first..first + count).into_par_iter().map(|seed| Script::random(seed as u64, most_faults)))
        }
        (Some("thinned"), &[first, count, most_faults]) => {
            let random =
                (first..first + count).into_par_iter().map(|seed| Script::random(seed as u64, most_faults));
            sweep(random.map(with_thinned_owners))
        }
        (Some("replays"), &[first, count]) => {
            let seeds = (first as u64..(first + count) as u64).into_par_iter();
            tally(seeds.map(|seed| (seed, check_replay(seed).map(drop))))
        }
        (Some("mistakes"), &[every_ms]) => MISTAKES.into_iter().all(|mistake| {
            println!("{mistake:?}");
            !sweep(single_faults(every_ms).map(|script| Script { mistake: Some(mistake), ..script }))
        }),
        (Some("interleavings"), &[recoveries, restarts, polls, most_events]) => {
            let states = explore(Bounds { recoveries, restarts, polls }, most_events);
            println!("{states:?}");
            states.is_ok()
        }
        _ => {
            eprintln!("see the head of examples/sweep.rs for its arguments");
            false
        }
    };
    ExitCode::from(u8::from(!is_right))
}
