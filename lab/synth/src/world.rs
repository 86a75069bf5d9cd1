//! What follows from a scenario and its seed: who sits where, and the truth about the floods.

use std::net::Ipv4Addr;
use std::sync::Arc;

use floodwatch_model::groups::Tolerance;
use floodwatch_model::names::{CellName, RegionName, VantageId};
use floodwatch_model::topology::{Cell, Parts, Server, Topology, TopologyError};
use ipnet::IpNet;
use rand::Rng;

use crate::draw::{Purpose, stream};
use crate::scenario::{Expect, Flood, Kind, Scenario, Servers};
use crate::schedule::Spell;
use crate::script::Script;
use crate::site::{self, Site};
use crate::traffic::{Attack, Link, customers};

/// Vantages are numbered from 0, cell after cell and region after region.
#[derive(Clone, Debug)]
pub struct World {
    scenario: Arc<Scenario>,
    pub(crate) sites: Vec<Site>,
    /// For each `[[flood]]` table.
    pub(crate) targets: Vec<Vec<IpNet>>,
}

/// One flood in one region, as it really happens.
#[derive(Clone, Debug, PartialEq)]
pub struct TrueFlood {
    pub region: RegionName,
    pub cells: Vec<CellName>,
    pub spell: Spell,
    pub ramp_s: f64,
    pub intensity: f64,
    pub expect: Expect,
    pub kind: Kind,
    pub targets: Vec<IpNet>,
    /// What it hits in each of those: a carpet all, and any other kind one host.
    pub victims: Vec<IpNet>,
    /// False if it goes wherever normal traffic does, so that no target stands out.
    pub aimed: bool,
}

/// Whether an alarm may name a prefix for a flood on `target`: it lies inside, is at most 4 bits wider, or is
/// the /24 or /48 around it, since alarms name nothing finer.
pub fn fits(named: &IpNet, target: &IpNet) -> bool {
    let narrowest = if target.addr().is_ipv4() { 24 } else { 48 };
    let is_tight = || target.prefix_len() - named.prefix_len() <= 4 || named.prefix_len() >= narrowest;
    target.contains(named) || named.contains(target) && is_tight()
}

impl World {
    pub(crate) fn script(&self, site: &Site) -> Script {
        Script::new(&self.scenario, &self.targets, site)
    }

    pub fn new(scenario: &Scenario) -> Self {
        let cells = scenario.fleet.cells_per_region;
        let mut sites = Vec::new();
        let mut first = 0;
        for (region, size) in scenario.fleet.region_sizes().into_iter().enumerate() {
            let edge = |number: usize| first + size * number / cells;
            sites.extend((0..cells).map(|k| Site { region, number: k, vantages: edge(k)..edge(k + 1) }));
            first += size;
        }
        let targets = (scenario.floods.iter().enumerate())
            .map(|(k, flood)| flood.targets.clone().unwrap_or_else(|| draw_targets(scenario.seed, k, flood)))
            .collect();
        Self { scenario: Arc::new(scenario.clone()), sites, targets }
    }

    pub fn scenario(&self) -> &Scenario {
        &self.scenario
    }

    /// `r0`, `r1`, ...
    pub fn region_name(region: usize) -> RegionName {
        format!("r{region}").parse().expect("a valid name")
    }

    /// `r0-c0`, `r0-c1`, ..., with no judges yet.
    pub fn cells(&self) -> Vec<Cell> {
        let cell = |site: &Site| Cell {
            name: site.name(),
            region: Self::region_name(site.region),
            roster: site.vantages.clone().map(site::seat).collect(),
            judges: Vec::new(),
        };
        self.sites.iter().map(cell).collect()
    }

    /// The cells, placed on servers `s0`, `s1`, ..., of which the first `members` vote in the ledger.
    pub fn topology(&self, members: usize) -> Result<Topology, TopologyError> {
        let fleet = &self.scenario.fleet;
        let server = |k| {
            let name = format!("s{k}");
            Server { name: name.parse().expect("a valid name"), domain: name, member: k < members }
        };
        let cluster = "drill".parse().expect("a valid name");
        Topology::try_from(Parts {
            cluster,
            revision: 1,
            tolerance: Tolerance { share: fleet.tolerated_liars, most: fleet.max_liars },
            servers: (0..fleet.servers).map(server).collect(),
            cells: self.cells(),
            collectors: self.collectors(),
            prefixes: Arc::default(),
        })
    }

    /// The servers, by index, that a fault or junk hits during `spell`. The busiest is the ledger member
    /// that judges most vantages in flooded cells then, or failing that most vantages. Equals take turns.
    pub fn servers_hit(&self, servers: &Servers, spell: Spell, topology: &Topology) -> Vec<usize> {
        let flooded = |site: &Site| {
            let Scenario { floods, attacks, duration_s, .. } = &*self.scenario;
            let floods = floods.iter().filter(|it| site.is_hit_by(it)).map(|it| it.schedule(*duration_s));
            let attacks = attacks.iter().filter(|it| it.regions.contains(site.region));
            let mut schedules = floods.chain(attacks.map(|it| it.schedule(*duration_s)));
            schedules.any(|schedule| schedule.during(spell).next().is_some())
        };
        let harm = |server: &Server| {
            let judged =
                self.sites.iter().zip(topology.cells()).filter(|(_, c)| c.judges.contains(&server.name));
            let sizes = judged.map(|(site, _)| (flooded(site), site.vantages.len()));
            let (hit, all) =
                sizes.fold((0, 0), |(hit, all), (flooded, n)| (hit + n * usize::from(flooded), all + n));
            (server.member, hit, all)
        };
        let all = 0..topology.servers().len();
        match servers {
            Servers::All => all.collect(),
            Servers::Listed(listed) => listed.clone(),
            Servers::Busiest => {
                let harms: Vec<_> = topology.servers().iter().map(harm).collect();
                let equals: Vec<_> = all.filter(|&k| harms.iter().all(|other| harms[k] >= *other)).collect();
                let faults =
                    self.scenario.faults.iter().filter(|fault| fault.servers.as_ref() == Some(servers));
                let earlier = faults.flat_map(|fault| fault.schedule(spell.start_s).spells()).count();
                vec![equals[earlier % equals.len()]]
            }
        }
    }

    /// The sum of a cell's vantages' normal packet rates.
    pub fn normal_pps(&self, cell: usize) -> f64 {
        self.normal_rates(cell).sum()
    }

    /// Each one's.
    pub fn normal_rates(&self, cell: usize) -> impl Iterator<Item = f64> {
        let site = &self.sites[cell];
        site.vantages.clone().map(|k| Link::new(&self.scenario, site, k).normal_pps())
    }

    /// The vantages of a cell that are lying at `at_s`.
    pub fn liars(&self, cell: usize, at_s: f64) -> Vec<VantageId> {
        let Site { vantages, .. } = &self.sites[cell];
        let mut script = self.script(&self.sites[cell]);
        script.cue(at_s);
        let lying = vantages.clone().filter(|k| script.lie(k - vantages.start).is_some());
        lying.map(|k| VantageId(k as u32)).collect()
    }

    /// Every spell of every flood in every region that it hits, table by table.
    pub fn floods(&self) -> impl Iterator<Item = TrueFlood> {
        let regions = self.sites.chunks(self.scenario.fleet.cells_per_region);
        self.scenario.floods.iter().zip(&self.targets).enumerate().flat_map(
            move |(table, (flood, targets))| {
                regions.clone().filter(|sites| flood.regions.contains(sites[0].region)).flat_map(
                    move |sites| {
                        flood.schedule(self.scenario.duration_s).spells().map(move |spell| TrueFlood {
                            region: Self::region_name(sites[0].region),
                            cells: sites
                                .iter()
                                .filter(|site| site.is_hit_by(flood))
                                .map(Site::name)
                                .collect(),
                            spell,
                            ramp_s: flood.ramp_s,
                            intensity: flood.intensity,
                            expect: flood.expect,
                            kind: flood.kind,
                            targets: targets.clone(),
                            victims: Attack::of_table(self.scenario.seed, table, flood.kind, targets)
                                .victims(),
                            aimed: targets[..] != customers(),
                        })
                    },
                )
            },
        )
    }
}

/// From 198.18.0.0/15, which is set aside for benchmarks. A carpet covers whole /20s.
/// A mimic goes where normal traffic goes, so that not even its destinations give it away.
fn draw_targets(seed: u64, table: usize, flood: &Flood) -> Vec<IpNet> {
    if flood.kind == Kind::Mimic {
        return customers().to_vec();
    }
    let mut rng = stream(seed, Purpose::Targets, [table, 0]);
    let length = if flood.kind == Kind::Carpet { 20 } else { 24 };
    let mut targets: Vec<_> = (0..rng.random_range(1..=2))
        .map(|_| Ipv4Addr::from_bits(Ipv4Addr::new(198, 18, 0, 0).to_bits() + rng.random_range(0..1 << 17)))
        .map(|address| IpNet::new_assert(address.into(), length).trunc())
        .collect();
    targets.dedup();
    targets
}
