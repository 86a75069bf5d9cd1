//! The leaderless ledger against openraft. journal/ledger-against-raft.md discusses the results.
//!
//!     cargo run --release --manifest-path experiments/raft/Cargo.toml -- tune|commits|stalls|disks [--seeds N]
//!
//! A seed fixes the links, the syncs and the faults. openraft draws its own timeouts, so its figures
//! differ a little from run to run.

mod ours;
mod raft;
mod trials;
mod world;

use clap::{Parser, ValueEnum};
use rayon::prelude::*;

use crate::ours::Ours;
use crate::raft::{OpenRaft, Tuning};
use crate::trials::{Aftermath, Case, Fault, Harm, Trial, budget_ms};
use crate::world::World;

const ROUND_TRIPS_MS: [f64; 3] = [0.0, 20.0, 65.0];

#[derive(Parser)]
struct Args {
    table: Table,
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u64).range(1..))]
    seeds: u64,
}

#[derive(Clone, Copy, ValueEnum)]
enum Table {
    /// openraft's timeouts, from too short to ample
    Tune,
    /// From the proposal to the slowest survivor, with a member failing
    Commits,
    /// Needless elections and late commits, over 10 s for each seed
    Stalls,
    /// A member returns with a wiped or rolled-back disk
    Disks,
}

/// openraft with this tuning, or with none the ledger.
type Entrant = Option<Tuning>;

/// Gives the result of `$body` for each seed. A closure could not take both contenders.
macro_rules! each_seed {
    ($entrant:expr, $rtt_ms:expr, $seeds:expr, |$trial:ident| $body:expr) => {{
        let run = |seed| {
            World::run($rtt_ms, seed, async |world| match $entrant {
                Some(tuning) => {
                    let $trial = Trial { cluster: OpenRaft::new(&world, tuning), world };
                    $body.await
                }
                None => {
                    let $trial = Trial { cluster: Ours::new(&world), world };
                    $body.await
                }
            })
        };
        (0..$seeds).into_par_iter().map(run).collect::<Vec<_>>()
    }};
}

fn main() {
    let Args { table, seeds } = Args::parse();
    for rtt_ms in ROUND_TRIPS_MS {
        println!("\nround trip {rtt_ms} ms, budget {} ms", budget_ms(rtt_ms));
        match table {
            Table::Tune => tune(rtt_ms, seeds),
            Table::Commits => commits(rtt_ms, seeds),
            Table::Stalls => stalls(rtt_ms, seeds),
            Table::Disks => disks(rtt_ms, seeds),
        }
    }
}

/// The leader has one heartbeat in flight, and refuses writes unless an answered one was sent within
/// `max_ms`. So with a lease of one round trip it accepts them in moments, and with two always.
fn tuning(rtt_ms: f64, trips: f64, slack_ms: f64, pre_vote: bool) -> Tuning {
    Tuning { min_ms: rtt_ms + slack_ms / 2.0, max_ms: trips * rtt_ms + slack_ms, pre_vote }
}

/// The ledger, then openraft at its quickest with and without pre-vote, and with more and more slack.
fn entrants(rtt_ms: f64) -> Vec<Entrant> {
    let tunings = [(1.0, 10.0, true), (1.0, 20.0, false), (2.0, 20.0, true), (2.0, 60.0, true)];
    let tunings = tunings.map(|(trips, slack_ms, pre_vote)| Some(tuning(rtt_ms, trips, slack_ms, pre_vote)));
    [None].into_iter().chain(tunings).collect()
}

fn label(entrant: Entrant) -> String {
    entrant.map_or("ledger".into(), |tuning| tuning.to_string())
}

/// The median, the 99th percentile, the longest, and the share over the budget.
fn summary(mut times: Vec<f64>, rtt_ms: f64) -> String {
    times.sort_by(f64::total_cmp);
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|share| times[(share * (times.len() - 1) as f64) as usize]);
    let late = times.iter().filter(|&&time| time > budget_ms(rtt_ms)).count() as f64 / times.len() as f64;
    format!("{p50:4.0} /{p99:4.0} /{max:4.0} ms, {:6.2}% late", 100.0 * late)
}

fn tune(rtt_ms: f64, seeds: u64) {
    let spans = [(1.0, 6.0), (1.0, 10.0), (1.0, 20.0), (2.0, 10.0), (2.0, 20.0), (2.0, 60.0), (2.0, 100.0)];
    let tunings =
        [true, false].map(|pre_vote| spans.map(|(trips, slack)| tuning(rtt_ms, trips, slack, pre_vote)));
    let hasty = |pre_vote| Tuning { min_ms: rtt_ms / 2.0 + 3.0, ..tuning(rtt_ms, 1.0, 10.0, pre_vote) };
    for tuning in tunings.concat().into_iter().chain([true, false].map(hasty)) {
        let [normal, killed] = [Case::Normal, Case::LeaderAtOnset(Fault::Killed)]
            .map(|case| summary(each_seed!(Some(tuning), rtt_ms, seeds, |trial| trial.commit(case)), rtt_ms));
        println!("{:32} normal {normal}; leader killed {killed}", tuning.to_string());
    }
}

fn commits(rtt_ms: f64, seeds: u64) {
    let faults = [Fault::Killed, Fault::Paused, Fault::CutOff];
    let cases = [&[Case::Normal][..], &faults.map(Case::FollowerAtOnset), &faults.map(Case::LeaderAtOnset)];
    for entrant in entrants(rtt_ms) {
        for case in cases.concat().into_iter().chain([Case::LeaderInMidCommit]) {
            let times = each_seed!(entrant, rtt_ms, seeds, |trial| trial.commit(case));
            println!("{:32} {:24} {}", label(entrant), format!("{case:?}"), summary(times, rtt_ms));
        }
    }
}

/// As measured on an overloaded VM: every second, 10 ms or more: one in ten is over 32 ms, one in a hundred over 100 ms.
fn stall_ms(random: f64) -> f64 {
    (10.0 / (1.0 - random).sqrt()).min(1_000.0)
}

fn stalls(rtt_ms: f64, seeds: u64) {
    for entrant in entrants(rtt_ms) {
        for (host, every_ms) in [("calm", 1e9), ("stalling", 1_000.0)] {
            let runs = each_seed!(entrant, rtt_ms, seeds, |trial| trial.stalls(10, every_ms, stall_ms));
            let hourly = runs.iter().map(|(elections, _)| elections).sum::<u64>() * 360 / seeds;
            let times = summary(runs.into_iter().flat_map(|(_, times)| times).collect(), rtt_ms);
            println!("{:32} {host:8} {hourly:5} elections an hour; {times}", label(entrant));
        }
    }
}

fn disks(rtt_ms: f64, seeds: u64) {
    for entrant in [None, Some(tuning(rtt_ms, 2.0, 20.0, true))] {
        for (outage, others) in [(false, "others up"), (true, "leader away")] {
            for harm in [Harm::Intact, Harm::Wiped, Harm::RolledBack] {
                let runs = each_seed!(entrant, rtt_ms, seeds, |trial| trial.bad_disk(harm, outage));
                let count = |holds: fn(&&Aftermath) -> bool| runs.iter().filter(holds).count();
                let (lost, waited, stuck) =
                    (count(|run| run.lost), count(|run| run.waited), count(|run| run.stuck));
                let case = format!("{harm:?}, {others}");
                println!(
                    "{:32} {case:24} of {seeds}: {lost} lost, {waited} waited, {stuck} stuck",
                    label(entrant)
                );
            }
        }
    }
}

#[test]
fn openraft_misses_the_deadline_on_a_long_link_and_loses_a_record_where_the_ledger_does_neither() {
    let (rtt_ms, case) = (65.0, Case::LeaderAtOnset(Fault::Killed));
    for entrant in [None, Some(tuning(rtt_ms, 1.0, 10.0, true))] {
        let in_time = |case| {
            let times = each_seed!(entrant, rtt_ms, 10, |trial| trial.commit(case));
            assert!(times.iter().all(|time| time.is_finite()));
            times.iter().filter(|&&time| time <= budget_ms(rtt_ms)).count()
        };
        let survived = |harm| {
            let runs = each_seed!(entrant, rtt_ms, 10, |trial| trial.bad_disk(harm, true));
            runs.iter().filter(|run| !run.lost).count()
        };
        assert_eq!([in_time(Case::Normal), survived(Harm::Intact)], [10; 2]);
        let expected = if entrant.is_none() { 10 } else { 0 };
        assert_eq!([in_time(case), survived(Harm::Wiped), survived(Harm::RolledBack)], [expected; 3]);
    }
}
