//! Tries the properties on random stories.

use std::collections::BTreeMap;

use floodwatch_rig::Layout;
use floodwatch_rig::gate::{Check, Property, Story};
use rayon::prelude::*;

#[derive(clap::Args)]
pub struct Options {
    #[arg(value_enum, default_values_t = Property::ALL)]
    properties: Vec<Property>,
    #[command(flatten)]
    runs: crate::Runs,
    /// The length of each story
    #[arg(long, default_value_t = 120)]
    minutes: u32,
    #[arg(long, value_enum, default_value_t = Layout::Twins)]
    layout: Layout,
    /// List this many failures of each check in each story
    #[arg(long, value_name = "N", default_value_t = 3)]
    list: usize,
}

/// Says whether every property held.
pub fn run(options: &Options) -> bool {
    let (seeds, mut has_held) = (options.runs.seeds(), true);
    for &property in &options.properties {
        let checks: Vec<_> = seeds.par_iter().flat_map(|&seed| listed(options, property, seed)).collect();
        let mut sums = BTreeMap::<_, [usize; 2]>::new();
        for check in checks {
            let [failures, cases] = sums.entry(check.name).or_default();
            *failures += check.failures.len();
            *cases += check.cases;
        }
        for (name, [failures, cases]) in sums {
            let word = if failures == 0 { "holds" } else { "FAILS" };
            println!("{word}  {name}: {failures} failures in {cases} cases");
            has_held &= failures == 0;
        }
    }
    has_held
}

fn listed(options: &Options, property: Property, seed: u64) -> Vec<Check> {
    let Options { minutes, layout, .. } = *options;
    let checks = property.check(&Story { seed, minutes, layout, checked_every: options.runs.checked_every });
    for Check { name, failures, figures, .. } in &checks {
        let lines = figures.as_ref().map_or(&failures[..], std::slice::from_ref);
        lines.iter().take(options.list).for_each(|line| println!("  seed {seed}, {name}: {line}"));
    }
    checks
}
