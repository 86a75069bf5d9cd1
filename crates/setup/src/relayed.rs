//! What the guards that span cells cost: their prefixes' samples are relayed to the judges, and weighed there.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};

use floodwatch_model::groups::Guard;
use floodwatch_model::names::RegionName;
use floodwatch_model::topology::Topology;
use serde::Serialize;

/// Of one region.
#[derive(Serialize)]
pub struct SpanningGuards<'a> {
    region: &'a RegionName,
    guards: usize,
    prefixes: usize,
    /// All the routers of the cells that they join.
    routers: usize,
    /// What the budget carries for each of those, unthinned.
    samples_per_router_s: u64,
}

impl<'a> SpanningGuards<'a> {
    pub fn of(topology: &'a Topology) -> Vec<Self> {
        let cells_of = |guard: &Guard| {
            BTreeSet::from_iter(guard.vantages.iter().filter_map(|&it| Some(topology.place_of(it)?.0)))
        };
        let mut regions = BTreeMap::<_, (BTreeSet<_>, BTreeSet<_>)>::new();
        for guard in topology.prefixes().guards() {
            let mut joined = cells_of(guard);
            if let Some(&first) = joined.first().filter(|_| joined.len() > 1) {
                let (guards, cells) = regions.entry(&topology.cells()[first].region).or_default();
                guards.insert(guard);
                cells.append(&mut joined);
            }
        }
        let of_region = |(region, (guards, cells)): (_, (BTreeSet<_>, BTreeSet<usize>))| {
            let guarded =
                topology.prefixes().iter().filter(|row| row.guards.iter().any(|it| guards.contains(it)));
            let rosters = cells
                .iter()
                .map(|&cell| Vec::from_iter(topology.cells()[cell].roster.iter().map(|it| it.vantage)));
            let room = |roster: Vec<_>| {
                (floodwatch_relay::samples_per_s(topology.budget().spare_per_s(&roster))
                    / roster.len() as f64) as u64
            };
            Self {
                region,
                guards: guards.len(),
                prefixes: guarded.count(),
                routers: rosters.clone().map(|roster| roster.len()).sum(),
                samples_per_router_s: rosters.map(room).min().unwrap_or(0),
            }
        };
        regions.into_iter().map(of_region).collect()
    }

    pub fn print(&self, out: &mut impl Write) -> io::Result<()> {
        let Self { region, guards, prefixes, routers, samples_per_router_s } = self;
        writeln!(
            out,
            "Guards that span cells in {region}: {guards}, on {prefixes} of the prefixes. The judges weigh those prefixes' \
             samples from {routers} routers,\nand each router's are thinned above about {samples_per_router_s} a second."
        )
    }
}
