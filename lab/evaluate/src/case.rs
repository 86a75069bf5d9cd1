//! Writes the scenario files of the trials.

use std::fmt;

use floodwatch_judge::links::Bounds;
use floodwatch_model::groups::Tolerance;
use floodwatch_synth::Scenario;

use crate::rig::{Rig, Tests};

/// How many may lie, and how many of the honest must then be able to fall silent.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Threat {
    pub name: &'static str,
    pub liars: f64,
    pub silent: f64,
}

pub const QUARTER: Threat = Threat { name: "25%", liars: 0.25, silent: 0.5 };
pub const THIRD: Threat = Threat { name: "1/3", liars: 1.0 / 3.0, silent: 0.25 };

pub fn bounds(roster: usize, share: f64) -> Bounds {
    Bounds::new(roster, Tolerance { share, most: None })
}

/// Regions of one cell each, with the default traffic unless said otherwise.
#[derive(Clone, Debug)]
pub struct Case {
    pub seed: u64,
    pub duration_s: f64,
    pub regions: usize,
    pub roster: usize,
    pub threat: Threat,
    tests: Tests,
    traffic: String,
    tables: String,
}

impl Case {
    pub fn new(roster: usize, threat: Threat, seed: u64) -> Self {
        let (traffic, tables) = Default::default();
        Self { seed, duration_s: 10.0, regions: 1, roster, threat, tests: Tests::Links, traffic, tables }
    }

    /// Has the judges look for victims too.
    pub fn with_victims(self) -> Self {
        Self { tests: Tests::Both, ..self }
    }

    /// Adds a table. `keys` are its lines, joined by semicolons; `regions` defaults to all.
    pub fn with(mut self, table: &str, keys: impl fmt::Display) -> Self {
        let keys = keys.to_string().replace("; ", "\n");
        let regions = if keys.contains("regions") { "" } else { "regions = 'all'\n" };
        self.tables += &format!("\n[[{table}]]\n{regions}{keys}\n");
        self
    }

    pub fn lasting(self, duration_s: f64) -> Self {
        Self { duration_s, ..self }
    }

    /// Adds lines, joined by semicolons, to the `[traffic]` table.
    pub fn traffic(mut self, keys: &str) -> Self {
        self.traffic += &(keys.replace("; ", "\n") + "\n");
        self
    }

    pub fn sampled(self, sampling: u32) -> Self {
        self.traffic(&format!("sampling = {sampling}"))
    }

    pub fn across(self, regions: usize) -> Self {
        Self { regions, ..self }
    }

    /// With a day's peak three times its trough.
    pub fn with_daily_curve(self) -> Self {
        self.traffic("daily_swing = 0.5")
    }

    /// As many liars as are tolerated.
    pub fn liars(self, strategy: &str) -> Self {
        let fraction = self.threat.liars;
        self.share_of_liars(fraction, strategy)
    }

    /// "search delay" is the searching liar with that goal.
    pub fn share_of_liars(self, fraction: f64, strategy: &str) -> Self {
        let strategy = strategy.replace(' ', "'; goal = '");
        self.with("liars", format_args!("fraction = {fraction}; strategy = '{strategy}'"))
    }

    pub fn flood(self, kind: &str, intensity: f64, keys: impl fmt::Display) -> Self {
        self.with("flood", format_args!("kind = '{kind}'; intensity = {intensity}; {keys}"))
    }

    /// Silences a share of the honest vantages.
    pub fn silent(self, fraction: f64, at_s: f64, for_s: f64) -> Self {
        self.with("drowning", format_args!("fraction = {fraction}; loss = 1; at_s = {at_s}; for_s = {for_s}"))
    }

    pub fn scenario(&self) -> Scenario {
        Scenario::parse(&self.to_string()).expect("the studies write valid scenarios")
    }

    pub fn play(&self) -> Rig {
        Rig::play(&self.scenario(), self.tests)
    }
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, duration_s, regions, roster, threat, traffic, tables, .. } = self;
        writeln!(f, "seed = {seed}\nduration_s = {duration_s}\n")?;
        writeln!(f, "[fleet]\nregions = {regions}\nvantages = {}", regions * roster)?;
        writeln!(f, "tolerated_liars = {}\n", threat.liars)?;
        write!(f, "[traffic]\n{traffic}{tables}")
    }
}
