//! The scenario file. Times are seconds from t0, when warm-up is over.

mod check;
mod check_routers;
mod routers;
mod selection;

use std::path::Path;

use anyhow::Context;
use floodwatch_model::groups::Tolerance;
use floodwatch_model::verdict::FloodKind;
use ipnet::IpNet;
use serde::Deserialize;
use toml::{Table, Value};

pub use self::routers::*;
pub use self::selection::{Regions, Servers};
use crate::schedule::Schedule;

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    #[serde(default)]
    pub seed: u64,
    pub duration_s: f64,
    #[serde(default)]
    pub fleet: Layout,
    #[serde(default)]
    pub traffic: Traffic,
    #[serde(default)]
    pub network: Network,
    #[serde(default, rename = "flood")]
    pub floods: Vec<Flood>,
    #[serde(default, rename = "surge")]
    pub surges: Vec<Surge>,
    #[serde(default)]
    pub liars: Vec<Liars>,
    #[serde(default)]
    pub drowning: Vec<Drowning>,
    #[serde(default)]
    pub junk: Vec<Junk>,
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
    /// If present, routers export the traffic, and the tables below replace floods, surges and liars.
    pub routers: Option<Routers>,
    #[serde(default, rename = "attack")]
    pub attacks: Vec<Attack>,
    #[serde(default, rename = "service")]
    pub services: Vec<Service>,
    #[serde(default, rename = "reroute")]
    pub reroutes: Vec<Reroute>,
    #[serde(default, rename = "forgery")]
    pub forgeries: Vec<Forgery>,
    #[serde(default)]
    pub mix: Mix,
}

impl Scenario {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        Self::parse(&floodwatch_config::read_text(path)?).with_context(|| format!("in {}", path.display()))
    }

    /// With the keys of `changes` in place of the file's own.
    pub fn load_with(path: &Path, changes: &[Table]) -> anyhow::Result<Self> {
        let scenario = Self::load(path)?;
        if changes.is_empty() {
            return Ok(scenario);
        }
        let mut table: Table = floodwatch_config::read_text(path)?.parse()?;
        changes.iter().for_each(|change| merge(&mut table, change));
        Self::parse(&table.to_string()).context("after --set")
    }

    /// Refuses unknown keys and impossible values, naming the key and its line.
    pub fn parse(text: &str) -> anyhow::Result<Self> {
        let scenario: Self = floodwatch_config::parse_toml(text)?;
        let checked = check::check(&scenario).and_then(|()| check_routers::check(&scenario));
        checked.map_err(|problem| problem.located_in(text))?;
        Ok(scenario)
    }

    pub fn has_fault(&self, actions: &[Action]) -> bool {
        self.faults.iter().any(|fault| actions.contains(&fault.action))
    }
}

fn merge(table: &mut Table, change: &Table) {
    for (key, new) in change {
        match (table.get_mut(key), new) {
            (Some(Value::Table(old)), Value::Table(new)) => merge(old, new),
            _ => _ = table.insert(key.clone(), new.clone()),
        }
    }
}

/// The `[fleet]` table.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Layout {
    pub regions: usize,
    pub vantages: usize,
    /// Region k gets vantages in proportion to 1/(k+1)^skew.
    pub region_skew: f64,
    pub cells_per_region: usize,
    /// Each cell is split among at least so many pairs of collectors, if it has as many vantages.
    pub pairs_per_cell: usize,
    pub servers: usize,
    /// Read it with [`Self::members`].
    members: Option<usize>,
    pub readers: usize,
    /// Verdicts already in the ledger at the start.
    pub history: u64,
    pub tolerated_liars: f64,
    /// The most that are tolerated in any cell or guard.
    pub max_liars: Option<u32>,
}

impl Default for Layout {
    fn default() -> Self {
        Self {
            regions: 8,
            vantages: 10_000,
            region_skew: 0.0,
            cells_per_region: 1,
            pairs_per_cell: 1,
            servers: 3,
            members: None,
            readers: 41,
            history: 0,
            tolerated_liars: floodwatch_model::topology::DEFAULT_TOLERATED_LIARS,
            max_liars: None,
        }
    }
}

impl Layout {
    pub fn tolerance(&self) -> Tolerance {
        Tolerance { share: self.tolerated_liars, most: self.max_liars }
    }

    /// How many of the servers, from the first, vote in the ledger.
    pub fn members(&self) -> usize {
        self.members.unwrap_or(self.servers.min(3))
    }

    /// How many vantages each region gets. Rounding the running total keeps the sum exact.
    pub fn region_sizes(&self) -> Vec<usize> {
        let weight = |region: usize| (region as f64 + 1.0).powf(-self.region_skew);
        let total: f64 = (0..self.regions).map(weight).sum();
        let (mut share, mut given) = (0.0, 0);
        (0..self.regions)
            .map(|region| {
                share += weight(region) / total;
                let size = (share * self.vantages as f64).round() as usize - given;
                given += size;
                size
            })
            .collect()
    }
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Traffic {
    pub median_pps: f64,
    /// Of the logarithm of the vantages' rates.
    pub size_sigma: f64,
    /// A vantage's own deviation from tick to tick, as a share of its rate.
    pub noise: f64,
    /// The deviation that a region shares, correlated over about a second.
    pub common_noise: f64,
    /// A vantage sees one packet in this many.
    pub sampling: u32,
    pub clock_skew_ms: f64,
    /// Over a day, rates swing this share above and below their mean.
    pub daily_swing: f64,
}

impl Default for Traffic {
    fn default() -> Self {
        Self {
            median_pps: 200_000.0,
            size_sigma: 1.2,
            noise: 0.08,
            common_noise: 0.02,
            sampling: 1,
            clock_skew_ms: 2.0,
            daily_swing: 0.0,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Network {
    /// Between any two machines. The fleet leaves it to whoever moves its datagrams.
    pub rtt_ms: f64,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Flood {
    #[serde(default)]
    pub expect: Expect,
    pub regions: Regions,
    /// Numbered within the region. None means all.
    pub cells: Option<Vec<usize>>,
    /// None means drawn from the seed.
    pub targets: Option<Vec<IpNet>>,
    pub at_s: f64,
    pub for_s: f64,
    pub kind: Kind,
    /// Packets added, as a multiple of each vantage's normal rate.
    pub intensity: f64,
    #[serde(default = "one")]
    pub seen_by: f64,
    #[serde(default)]
    pub ramp_s: f64,
    /// The vantages on its path are reached in this many equal groups, `stage_s` apart.
    #[serde(default = "one")]
    pub stages: u32,
    #[serde(default)]
    pub stage_s: f64,
    #[serde(default = "one")]
    pub repeat: u32,
    #[serde(default)]
    pub every_s: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Expect {
    /// Flagged within three ticks plus network delay.
    #[default]
    Deadline,
    /// Flagged before it ends.
    Eventually,
    /// Attack or unknown, from a second after its onset to its end.
    NotClear,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    Udp,
    Syn,
    Amplification,
    Carpet,
    Mimic,
}

impl From<Kind> for FloodKind {
    /// What an alarm should call it.
    fn from(kind: Kind) -> Self {
        match kind {
            Kind::Udp => Self::Udp,
            Kind::Syn => Self::Syn,
            Kind::Amplification => Self::Amplification,
            Kind::Carpet => Self::Carpet,
            Kind::Mimic => Self::Volume,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Surge {
    pub regions: Regions,
    pub at_s: f64,
    /// Includes the rise. The fall follows it, and takes `ramp_s` too.
    pub for_s: f64,
    pub intensity: f64,
    #[serde(default = "one")]
    pub seen_by: f64,
    #[serde(default)]
    pub ramp_s: f64,
    #[serde(default = "one")]
    pub repeat: u32,
    #[serde(default)]
    pub every_s: f64,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Liars {
    pub regions: Regions,
    /// Of each cell, rounded down.
    pub fraction: f64,
    pub strategy: Strategy,
    /// What the `search` strategy tries to do.
    pub goal: Option<Goal>,
    /// Negative means from the start of warm-up.
    #[serde(default)]
    pub at_s: f64,
    #[serde(default = "forever")]
    pub for_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Strategy {
    Raise,
    Suppress,
    Invert,
    Edge,
    Creep,
    Equivocate,
    Replay,
    Future,
    Silent,
    Spam,
    Search,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Goal {
    Raise,
    Suppress,
    Delay,
    Prolong,
    Flap,
    Unknown,
    Steer,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Drowning {
    pub regions: Regions,
    pub at_s: f64,
    pub for_s: f64,
    /// Of the honest vantages.
    pub fraction: f64,
    #[serde(default)]
    pub loss: f64,
    #[serde(default)]
    pub delay_ms: [f64; 2],
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Junk {
    /// Never `Busiest`.
    pub servers: Servers,
    pub at_s: f64,
    pub for_s: f64,
    /// To each server.
    pub pps: f64,
    pub kind: JunkKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum JunkKind {
    Random,
    /// Well-formed, with a wrong authenticator.
    Lookalike,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: f64,
    pub for_s: f64,
    pub action: Action,
    /// Present unless `regions` or `collectors` is.
    pub servers: Option<Servers>,
    /// For `Kill`, `Pause` and `Wipe` in a scenario with routers.
    pub collectors: Option<Vec<usize>>,
    /// Present for `RestartVantages` alone.
    pub regions: Option<Regions>,
    /// For `Cut` alone: those who do not hear `servers`. Never `Busiest`.
    pub to: Option<Servers>,
    /// For `Cut` alone: those whom `servers` do not hear. Never `Busiest`.
    pub from: Option<Servers>,
    #[serde(default = "one")]
    pub repeat: u32,
    #[serde(default)]
    pub every_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Action {
    Kill,
    PowerCut,
    Pause,
    Isolate,
    Split,
    Cut,
    Wipe,
    Rollback,
    Deaf,
    SlowDisk,
    FullDisk,
    ClockStep,
    /// Played by the fleet itself.
    RestartVantages,
}

fn one<T: From<u8>>() -> T {
    1.into()
}

fn forever() -> f64 {
    f64::INFINITY
}

macro_rules! scheduled {
    ($($table:ty: |$it:pat_param| $repeats:expr;)*) => {$(
        impl $table {
            /// When it is in force, in a scenario that lasts `until_s`.
            pub fn schedule(&self, until_s: f64) -> Schedule {
                let $it = self;
                let (repeat, every_s) = $repeats;
                Schedule { at_s: self.at_s, for_s: self.for_s, repeat, every_s, until_s }
            }
        }
    )*};
}

scheduled! {
    Flood: |it| (it.repeat, it.every_s);
    Surge: |it| (it.repeat, it.every_s);
    Fault: |it| (it.repeat, it.every_s);
    Liars: |_| (1, 0.0);
    Drowning: |_| (1, 0.0);
    Junk: |_| (1, 0.0);
    Attack: |it| (it.repeat, it.every_s);
    Service: |it| (it.repeat, it.every_s);
    Forgery: |it| (it.repeat, it.every_s);
    Reroute: |_| (1, 0.0);
}
