//! Refuses values that parse but cannot be played, and finds the line that each stands on.

use std::ops::RangeInclusive;

use floodwatch_model::topology::{MAX_CELLS, MAX_REGIONS, MAX_SERVERS, MAX_TOLERATED_LIARS, MAX_VANTAGES};
use toml::de::DeTable;

use super::{Action, Fault, Flood, Layout, Regions, Scenario, Servers, Strategy, Traffic};
use crate::schedule::Schedule;

const YEAR_S: f64 = 366.0 * 86_400.0;
const MAX_TABLES: usize = 1000;
const MAX_REPEATS: u32 = 100_000;
const MAX_TARGETS: usize = 64;
const MAX_READERS: usize = 10_000;
const MEMBERS: [usize; 4] = [1, 2, 3, 5];
pub(super) const SHARE: RangeInclusive<f64> = 0.0..=1.0;
const INTENSITY: RangeInclusive<f64> = 0.0..=10_000.0;
pub(super) const SPAN_S: RangeInclusive<f64> = 0.0..=YEAR_S;

pub(super) type Checked = Result<(), Problem>;

pub(super) struct Problem {
    table: Table,
    key: &'static str,
    text: String,
}

impl Problem {
    pub(super) fn located_in(self, file: &str) -> anyhow::Error {
        let Self { table, key, text } = &self;
        let line = self.offset_in(file).map_or(1, |offset| 1 + file[..offset].matches('\n').count());
        let dot = if table.name.is_empty() { "" } else { "." };
        anyhow::anyhow!("line {line}: {}{dot}{key} {text}", table.name)
    }

    /// Of the key or, where it was left to its default, of its table.
    fn offset_in(&self, file: &str) -> Option<usize> {
        let root = DeTable::parse(file).ok()?.into_inner();
        let Some(table) = root.get(self.table.name) else {
            return Some(root.get(self.key)?.span().start);
        };
        let table = table.get_ref().get(self.table.index).unwrap_or(table);
        Some(table.get_ref().get(self.key).unwrap_or(table).span().start)
    }
}

/// A place in the file. The top level has no name.
#[derive(Clone, Copy)]
pub(super) struct Table {
    name: &'static str,
    index: usize,
}

impl Table {
    pub(super) fn named(name: &'static str) -> Self {
        Self { name, index: 0 }
    }

    pub(super) fn require(self, holds: bool, key: &'static str, text: impl ToString) -> Checked {
        if holds { Ok(()) } else { Err(Problem { table: self, key, text: text.to_string() }) }
    }

    pub(super) fn within<T: PartialOrd + std::fmt::Display>(
        self,
        key: &'static str,
        value: T,
        range: RangeInclusive<T>,
    ) -> Checked {
        let fix = format_args!("is {value}: use a value from {} to {}", range.start(), range.end());
        self.require(range.contains(&value), key, fix)
    }

    fn numbers(self, key: &'static str, listed: &[usize], prefix: &str, count: usize) -> Checked {
        self.require(!listed.is_empty(), key, "is empty: list at least one")?;
        for (k, &number) in listed.iter().enumerate() {
            let last = count - 1;
            let fix = format_args!("lists {prefix}{number}, but the last one is {prefix}{last}");
            self.require(number < count, key, fix)?;
            self.require(!listed[..k].contains(&number), key, format_args!("lists {prefix}{number} twice"))?;
        }
        Ok(())
    }

    pub(super) fn regions(self, regions: &Regions, fleet: &Layout) -> Checked {
        match regions {
            Regions::All => Ok(()),
            Regions::Listed(listed) => self.numbers("regions", listed, "r", fleet.regions),
        }
    }

    fn servers(self, key: &'static str, servers: &Servers, fleet: &Layout) -> Checked {
        match servers {
            Servers::All | Servers::Busiest => Ok(()),
            Servers::Listed(listed) => self.numbers(key, listed, "", fleet.servers),
        }
    }

    fn fixed_servers(self, key: &'static str, servers: &Servers, fleet: &Layout) -> Checked {
        self.require(*servers != Servers::Busiest, key, "must be \"all\" or a list")?;
        self.servers(key, servers, fleet)
    }

    pub(super) fn delay(self, [least, most]: [f64; 2]) -> Checked {
        self.within("delay_ms", most, 0.0..=60_000.0)?;
        self.within("delay_ms", least, 0.0..=most)
    }

    pub(super) fn schedule(self, schedule: Schedule) -> Checked {
        let Schedule { at_s, for_s, repeat, every_s, .. } = schedule;
        self.within("at_s", at_s, SPAN_S)?;
        self.require(for_s > 0.0, "for_s", format_args!("is {for_s}: it must be above 0"))?;
        self.within("repeat", repeat, 1..=MAX_REPEATS)?;
        self.within("every_s", every_s, SPAN_S)?;
        self.require(
            repeat == 1 || every_s >= 0.001,
            "every_s",
            "must be at least 0.001 when repeat is above 1",
        )
    }
}

pub(super) fn each<T>(name: &'static str, tables: &[T], check: impl Fn(Table, &T) -> Checked) -> Checked {
    let fix = format_args!("has {} tables: use at most {MAX_TABLES}", tables.len());
    Table::named("").require(tables.len() <= MAX_TABLES, name, fix)?;
    tables.iter().enumerate().try_for_each(|(index, table)| check(Table { name, index }, table))
}

pub(super) fn check(scenario: &Scenario) -> Checked {
    let (fleet, until_s) = (&scenario.fleet, scenario.duration_s);
    Table::named("").within("duration_s", until_s, 0.05..=YEAR_S)?;
    check_fleet(fleet)?;
    check_traffic(&scenario.traffic)?;
    Table::named("network").within("rtt_ms", scenario.network.rtt_ms, 0.0..=10_000.0)?;
    each("flood", &scenario.floods, |at, flood| check_flood(at, flood, scenario))?;
    each("surge", &scenario.surges, |at, surge| {
        at.regions(&surge.regions, fleet)?;
        at.schedule(surge.schedule(until_s))?;
        at.within("intensity", surge.intensity, INTENSITY)?;
        at.within("seen_by", surge.seen_by, SHARE)?;
        at.within("ramp_s", surge.ramp_s, 0.0..=surge.for_s.min(YEAR_S))
    })?;
    each("liars", &scenario.liars, |at, liars| {
        at.regions(&liars.regions, fleet)?;
        let at_s = if liars.at_s < 0.0 { 0.0 } else { liars.at_s };
        at.schedule(Schedule { at_s, ..liars.schedule(until_s) })?;
        at.within("fraction", liars.fraction, SHARE)?;
        let paired = liars.goal.is_some() == (liars.strategy == Strategy::Search);
        at.require(paired, "goal", "goes with strategy = \"search\": set both or neither")
    })?;
    each("drowning", &scenario.drowning, |at, drowning| {
        at.regions(&drowning.regions, fleet)?;
        at.schedule(drowning.schedule(until_s))?;
        at.within("fraction", drowning.fraction, SHARE)?;
        at.within("loss", drowning.loss, SHARE)?;
        at.delay(drowning.delay_ms)
    })?;
    each("junk", &scenario.junk, |at, junk| {
        at.fixed_servers("servers", &junk.servers, fleet)?;
        at.schedule(junk.schedule(until_s))?;
        at.within("pps", junk.pps, 0.0..=1e8)
    })?;
    each("fault", &scenario.faults, |at, fault| check_fault(at, fault, scenario))
}

fn check_fleet(fleet: &Layout) -> Checked {
    let at = Table::named("fleet");
    at.within("regions", fleet.regions, 1..=MAX_REGIONS)?;
    at.within("vantages", fleet.vantages, 1..=MAX_VANTAGES)?;
    at.within("region_skew", fleet.region_skew, 0.0..=10.0)?;
    at.within("cells_per_region", fleet.cells_per_region, 1..=MAX_CELLS / fleet.regions)?;
    at.within("pairs_per_cell", fleet.pairs_per_cell, 1..=MAX_VANTAGES)?;
    at.within("servers", fleet.servers, 1..=MAX_SERVERS)?;
    let (members, servers) = (fleet.members(), fleet.servers);
    at.require(MEMBERS.contains(&members), "members", format_args!("is {members}: use 1, 2, 3 or 5"))?;
    let fix = format_args!("is {members}, but servers is {servers}: every member is a server");
    at.require(members <= servers, "members", fix)?;
    at.within("readers", fleet.readers, 0..=MAX_READERS)?;
    at.within("history", fleet.history, 0..=1_000_000_000)?;
    at.within("tolerated_liars", fleet.tolerated_liars, 0.0..=MAX_TOLERATED_LIARS)?;
    let filled = fleet.region_sizes().iter().all(|&size| size >= fleet.cells_per_region);
    at.require(filled, "vantages", "leaves a cell empty: add vantages, or use fewer cells or less skew")
}

fn check_traffic(traffic: &Traffic) -> Checked {
    let at = Table::named("traffic");
    at.within("median_pps", traffic.median_pps, 1.0..=1e9)?;
    at.within("size_sigma", traffic.size_sigma, 0.0..=3.0)?;
    at.within("noise", traffic.noise, SHARE)?;
    at.within("common_noise", traffic.common_noise, SHARE)?;
    at.within("sampling", traffic.sampling, 1..=1 << 24)?;
    at.within("clock_skew_ms", traffic.clock_skew_ms, 0.0..=60_000.0)?;
    at.within("daily_swing", traffic.daily_swing, 0.0..=0.9)
}

fn check_flood(at: Table, flood: &Flood, scenario: &Scenario) -> Checked {
    at.regions(&flood.regions, &scenario.fleet)?;
    at.schedule(flood.schedule(scenario.duration_s))?;
    at.within("intensity", flood.intensity, INTENSITY)?;
    at.within("seen_by", flood.seen_by, SHARE)?;
    at.within("ramp_s", flood.ramp_s, SPAN_S)?;
    at.within("stages", flood.stages, 1..=1000)?;
    at.within("stage_s", flood.stage_s, SPAN_S)?;
    if let Some(cells) = &flood.cells {
        at.numbers("cells", cells, "", scenario.fleet.cells_per_region)?;
    }
    let Some(targets) = &flood.targets else { return Ok(()) };
    let fix = format_args!("lists {} prefixes: use 1 to {MAX_TARGETS}", targets.len());
    at.require((1..=MAX_TARGETS).contains(&targets.len()), "targets", fix)?;
    targets.iter().try_for_each(|target| {
        let fix = format_args!("lists {target}, which has host bits set: write {}", target.trunc());
        at.require(*target == target.trunc(), "targets", fix)?;
        let fix = format_args!("lists {target}: use a /8 or longer");
        at.require(target.prefix_len() >= 8, "targets", fix)
    })
}

fn check_fault(at: Table, fault: &Fault, scenario: &Scenario) -> Checked {
    at.schedule(fault.schedule(scenario.duration_s))?;
    check_cut(at, fault, &scenario.fleet)?;
    if let Some(collectors) = &fault.collectors {
        let count = scenario.routers.as_ref().map_or(0, |routers| routers.collectors);
        at.require(count > 0, "collectors", "needs a [routers] table")?;
        let is_alone = fault.servers.is_none() && fault.regions.is_none();
        at.require(is_alone, "collectors", "does not go with servers or regions: use a table for each")?;
        let is_playable = matches!(fault.action, Action::Kill | Action::Pause | Action::Wipe);
        at.require(is_playable, "action", "must be \"kill\", \"pause\" or \"wipe\" for collectors")?;
        return at.numbers("collectors", collectors, "", count);
    }
    let is_playable = scenario.routers.is_none() || fault.action != Action::RestartVantages;
    at.require(is_playable, "action", "does not go with [routers]: use \"wipe\" on collectors")?;
    match (fault.action == Action::RestartVantages, &fault.servers, &fault.regions) {
        (true, None, Some(regions)) => at.regions(regions, &scenario.fleet),
        (true, Some(_), _) => at.require(false, "servers", "does not go with restart-vantages: use regions"),
        (true, None, None) => at.require(false, "regions", "is missing"),
        (false, Some(servers), None) => at.servers("servers", servers, &scenario.fleet),
        (false, _, Some(_)) => at.require(false, "regions", "goes only with restart-vantages: use servers"),
        (false, None, None) => at.require(false, "servers", "is missing"),
    }
}

fn check_cut(at: Table, fault: &Fault, fleet: &Layout) -> Checked {
    let is_cut = fault.action == Action::Cut;
    for (key, peers) in [("to", &fault.to), ("from", &fault.from)] {
        let Some(peers) = peers else { continue };
        at.require(is_cut, key, "goes only with action = \"cut\"")?;
        at.fixed_servers(key, peers, fleet)?;
        let alone = matches!(peers, Servers::Listed(listed) if listed.len() == 1);
        let itself = alone && fault.servers.as_ref() == Some(peers);
        at.require(!itself, key, "lists only the server itself: list its peers")?;
    }
    let named = fault.to.is_some() || fault.from.is_some();
    at.require(named || !is_cut, "action", "is \"cut\": name the peers with to, from or both")
}
