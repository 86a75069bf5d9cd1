//! Runs trials on several seeds, and adds up what came of them.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use floodwatch_audit::{Attack, Promise};
use floodwatch_routers::trial::{Outcome, Trial};
use floodwatch_routers::{Event, EventKind};
use floodwatch_synth::Scenario;
use rayon::prelude::*;

/// The bounds between rows, in trimmed samples a second.
const BANDS: [f64; 7] = [0.0, 1.0, 3.0, 10.0, 30.0, 100.0, f64::INFINITY];

#[derive(clap::Args)]
pub struct Options {
    #[arg(required = true)]
    files: Vec<PathBuf>,
    #[command(flatten)]
    changes: crate::Changes,
    /// How many seeds, counting up. RAYON_NUM_THREADS says how many run at once
    #[arg(long, default_value_t = 1)]
    runs: u64,
    /// List each missed flood that gave this many samples a second, without its loudest routers
    #[arg(long, value_name = "N", default_value_t = 10.0)]
    misses_from: f64,
    /// Count a flood as caught only if it is named this soon after its onset
    #[arg(long, value_name = "MS")]
    within_ms: Option<u64>,
}

/// What came of one flood.
struct Flood {
    samples_per_s: f64,
    gbps: f64,
    /// Infinite for a miss.
    took_ms: f64,
    is_noticed: bool,
    is_exact: bool,
    /// Its peak as a share of the truth, for a plain flood on one host.
    size: Option<f64>,
}

#[derive(Default)]
struct Tally {
    floods: Vec<Flood>,
    /// By kind: how many, and how many were listed as unconfirmed.
    harmless: BTreeMap<&'static str, [usize; 2]>,
    flaws: BTreeMap<Promise, usize>,
    known: Vec<f64>,
}

pub fn run(options: &Options) -> Result<()> {
    for file in &options.files {
        let scenario = options.changes.load(file)?;
        let (name, first) = (file.file_stem().unwrap_or_default().display(), scenario.seed);
        let tallies = (0..options.runs).into_par_iter().map(|run| {
            let seed = first.wrapping_add(run);
            let mut trial =
                Trial::run(&Scenario { seed, ..scenario.clone() }).context("it has no [routers]")?;
            let is_in_time =
                |took: &Duration| options.within_ms.is_none_or(|ms| took.as_millis() <= ms.into());
            trial.outcomes.iter_mut().for_each(|outcome| outcome.took = outcome.took.filter(is_in_time));
            remarks(&trial, options.misses_from).for_each(|remark| println!("{name} seed {seed}: {remark}"));
            Ok(Tally::of(&trial))
        });
        let tallies =
            tallies.collect::<Result<Vec<_>>>().with_context(|| format!("in {}", file.display()))?;
        let days = (options.runs * scenario.fleet.regions as u64) as f64 * scenario.duration_s / 86_400.0;
        println!("\n{name}: {days:.2} region-days");
        tallies.into_iter().fold(Tally::default(), Tally::and).print();
    }
    Ok(())
}

fn remarks(trial: &Trial, misses_from: f64) -> impl Iterator<Item = String> {
    let flaws = trial.flaws.iter().map(|flaw| {
        let attack @ Attack { region, victim, vectors, shown, ended, peak, .. } = &trial.attacks[flaw.attack];
        let victim = victim.map_or("whole links".into(), |net| net.to_string());
        let [from_s, until_s] = [Some(*shown), *ended].map(|at| at.map_or(f64::INFINITY, |at| at.seconds_from(trial.t0)));
        let cause = trial.cause(attack).map_or("calm".into(), Event::to_string);
        let (what, pps) = (&flaw.what, peak.pps);
        format!("WRONG: {what}: {vectors:?} on {victim}, {region} {from_s:.1} to {until_s:.1} s, {pps} pps | {cause}")
    });
    let is_missed = move |(event, outcome): &(&Event, &Outcome)| {
        outcome.took.is_none() && event.attack().is_some_and(|attack| attack.samples_per_s() >= misses_from)
    };
    let misses = trial.script.events.iter().zip(&trial.outcomes).filter(is_missed);
    flaws.chain(misses.map(|(event, _)| format!("MISSED: {event}")))
}

impl Tally {
    fn of(trial: &Trial) -> Self {
        let mut tally = Self { known: vec![trial.known], ..Self::default() };
        trial.flaws.iter().for_each(|flaw| *tally.flaws.entry(flaw.promise).or_default() += 1);
        for (event, outcome) in trial.script.events.iter().zip(&trial.outcomes) {
            let kind = match &event.kind {
                EventKind::Attack(_) => {
                    tally.floods.extend(Flood::of(event, outcome, trial));
                    continue;
                }
                EventKind::Service => "changes in services",
                EventKind::Reroute => "reroutes",
                EventKind::Forgery => "forgeries",
            };
            let [count, listed] = tally.harmless.entry(kind).or_default();
            (*count, *listed) = (*count + 1, *listed + usize::from(outcome.was_listed));
        }
        tally
    }

    fn and(mut self, other: Self) -> Self {
        self.floods.extend(other.floods);
        self.known.extend(other.known);
        other.flaws.into_iter().for_each(|(promise, count)| *self.flaws.entry(promise).or_default() += count);
        for (kind, [count, listed]) in other.harmless {
            let sum = self.harmless.entry(kind).or_default();
            *sum = [sum[0] + count, sum[1] + listed];
        }
        self
    }

    fn print(&self) {
        if !self.floods.is_empty() {
            println!("{:24} floods  caught  noticed  exact  sized  median ms", "");
            self.print_row("all", |_| true);
            self.print_row("from 1 Gbit/s", |flood| flood.gbps >= 1.0);
            for band in BANDS.windows(2) {
                let name = format!("{} to {} samples/s", band[0], band[1]);
                self.print_row(&name, |flood| (band[0]..band[1]).contains(&flood.samples_per_s));
            }
        }
        self.harmless
            .iter()
            .for_each(|(kind, [count, listed])| println!("{count} {kind}, {listed} listed as unconfirmed"));
        self.flaws.iter().for_each(|(promise, count)| println!("BROKEN: {promise} ({count} times)"));
        println!(
            "cells were known {:.2}% of the time\n",
            100.0 * self.known.iter().sum::<f64>() / self.known.len() as f64
        );
    }

    fn print_row(&self, name: &str, counts: impl Fn(&Flood) -> bool) {
        let floods: Vec<_> = self.floods.iter().filter(|flood| counts(flood)).collect();
        let percent = |test: fn(&Flood) -> Option<bool>| {
            let tested: Vec<_> = floods.iter().filter_map(|flood| test(flood)).collect();
            let held = tested.iter().filter(|&&held| held).count();
            if tested.is_empty() {
                "-".into()
            } else {
                format!("{:.0}%", 100.0 * held as f64 / tested.len() as f64)
            }
        };
        let mut times: Vec<_> = floods.iter().map(|flood| flood.took_ms).collect();
        times.sort_by(f64::total_cmp);
        let Some(median_ms) = times.get(times.len() / 2) else { return };
        let caught = percent(|flood| Some(flood.took_ms.is_finite()));
        let noticed = percent(|flood| Some(flood.is_noticed));
        let exact = percent(|flood| flood.took_ms.is_finite().then_some(flood.is_exact));
        let sized = percent(|flood| flood.size.map(|size| (size - 1.0).abs() <= 0.25));
        println!(
            "{name:24} {:6}  {caught:>6}  {noticed:>7}  {exact:>5}  {sized:>5}  {median_ms:9.0}",
            floods.len()
        );
    }
}

impl Flood {
    fn of(event: &Event, outcome: &Outcome, trial: &Trial) -> Option<Self> {
        let (attack, target) = (event.attack()?, event.target?);
        let named = || outcome.named.iter().map(|&k| &trial.attacks[k]);
        let inside: Vec<_> = named().filter_map(|attack| attack.victim).collect();
        // A host is named as itself, and of a carpet over half is named.
        let share =
            |net: &ipnet::IpNet| 0.5f64.powi(i32::from(net.prefix_len()) - i32::from(target.prefix_len()));
        let covered: f64 = ipnet::IpNet::aggregate(&inside).iter().map(share).sum();
        let is_host = target.prefix_len() == target.max_prefix_len();
        let peak = named().map(|attack| attack.peak.bps as f64 / event.bps).reduce(f64::max);
        Some(Self {
            samples_per_s: attack.samples_per_s(),
            gbps: event.bps / 1e9,
            took_ms: outcome.took.map_or(f64::INFINITY, |took| took.as_secs_f64() * 1e3),
            is_noticed: outcome.took.is_some() || outcome.was_listed,
            is_exact: if is_host { covered == 1.0 } else { covered > 0.5 },
            size: peak.filter(|_| is_host && attack.is_plain()),
        })
    }
}
