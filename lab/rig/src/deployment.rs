//! Which routers, collectors and servers there are, and who sends to whom.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::expected::Expectation;
use floodwatch_model::export::ExportSettings;
use floodwatch_model::groups::{Listing, PrefixList, Tolerance};
use floodwatch_model::keys::{CollectorId, Sender};
use floodwatch_model::names::{CellName, RegionName, VantageId};
use floodwatch_model::topology::{Cell, Collector, Parts, Seat, Server, Topology, TopologyError};
use floodwatch_routers::Carrier;
use floodwatch_routers::traffic::net;
use floodwatch_synth::{Scenario, World};
use ipnet::IpNet;

#[derive(Clone, Debug)]
pub struct Deployment {
    pub routers: Vec<Placement>,
    /// Some may have no router yet.
    pub collectors: usize,
    pub servers: usize,
    /// How many of the servers, from the first, vote in the ledger.
    pub members: usize,
    pub tolerance: Tolerance,
    pub prefixes: Arc<PrefixList>,
    pub tunnel_ends: Vec<IpNet>,
    pub expected: Vec<Expectation>,
    /// The round trip between any two collectors or servers.
    pub rtt_ms: f64,
    pub lockstep: Option<Lockstep>,
    /// The pages a second that each router adds to its sender's budget, as in a larger fleet. None is this fleet's own.
    pub pages_per_router_s: Option<f64>,
    /// Of each tracker in a collector, which has one for each core.
    pub shards: usize,
}

/// Takes away the chance by which two layouts' owners would differ. Each then gets the same samples and watermarks, in
/// the same order and the same turns, and throws the same dice.
#[derive(Clone, Copy, Debug)]
pub struct Lockstep {
    /// What every machine's monotonic clock reads at the start.
    pub uptime: Duration,
    /// That of every tracker.
    pub seed: u64,
    /// A collector reads each step's exports in the order in which this layout's senders would relay them.
    pub order: Layout,
}

impl Lockstep {
    /// As long as a sender gathers a page, so that every step has its pages and its turn.
    pub(crate) const STEP: Duration = Duration::from_millis(20);

    pub(crate) fn rank(&self, vantage: VantageId) -> usize {
        let router = vantage.0 as usize - 1;
        self.order.collectors_of(router).first().copied().unwrap_or(router)
    }
}

/// A router's row of the roster.
#[derive(Clone, Debug)]
pub struct Placement {
    pub vantage: VantageId,
    pub region: RegionName,
    pub cell: CellName,
    pub exporter: IpAddr,
    pub export: ExportSettings,
    /// With none, the router sends to a lone vantage of its own.
    pub collectors: Vec<usize>,
}

/// How routers are shared among collectors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Layout {
    /// One collector hears every router.
    Single,
    /// Collectors 0 and 1 both hear every router.
    Twins,
    /// Even routers send to collector 0, and odd ones to collector 1.
    Split,
    /// Routers take turns among four pairs of collectors, so that none hears a whole cell or guard.
    Scattered,
    /// Each router has a lone vantage, which faults name as the collector with the router's number.
    Lone,
}

impl Layout {
    pub const ALL: [Self; 5] = [Self::Single, Self::Twins, Self::Split, Self::Scattered, Self::Lone];

    fn collectors_of(self, router: usize) -> Vec<usize> {
        match self {
            Self::Single => vec![0],
            Self::Twins => vec![0, 1],
            Self::Split => vec![router % 2],
            Self::Scattered => vec![router % 4 * 2, router % 4 * 2 + 1],
            Self::Lone => Vec::new(),
        }
    }
}

/// A row of the prefix list, with no guard and the default limits.
pub fn listing(prefix: &str) -> Listing {
    Listing { net: net(prefix), ..Listing::default() }
}

/// A guard of a scene's routers, for a [`Listing`]. Routers count from 0, and their vantages from 1.
pub fn guard(routers: impl IntoIterator<Item = u32>) -> Vec<VantageId> {
    routers.into_iter().map(|router| VantageId(router + 1)).collect()
}

impl Deployment {
    pub(crate) fn of(scenario: &Scenario, carrier: &Carrier) -> Self {
        let routers = carrier.routers.iter().map(|router| Placement {
            vantage: router.vantage,
            region: World::region_name(router.region),
            cell: router.cell.parse().expect("a carrier's cells have valid names"),
            exporter: router.address.into(),
            export: ExportSettings::default(),
            collectors: router.collectors.clone(),
        });
        Self {
            routers: routers.collect(),
            collectors: carrier.table.collectors,
            servers: scenario.fleet.servers,
            members: scenario.fleet.members(),
            tolerance: carrier.tolerance,
            prefixes: carrier.prefix_list().into(),
            tunnel_ends: Vec::new(),
            expected: Vec::new(),
            rtt_ms: scenario.network.rtt_ms,
            lockstep: None,
            pages_per_router_s: None,
            shards: 1,
        }
    }

    pub fn lay_out(&mut self, layout: Layout) {
        for (place, router) in self.routers.iter_mut().enumerate() {
            router.collectors = layout.collectors_of(place);
        }
        self.collectors = self.routers.iter().flat_map(|it| &it.collectors).max().map_or(0, |last| last + 1);
    }

    /// Senders are the collectors, and then a place for each router's lone vantage. None if the place is unused.
    pub(crate) fn sender(&self, place: usize) -> Option<Sender> {
        match place.checked_sub(self.collectors).map(|router| &self.routers[router]) {
            None => Some(Sender::Collector(collector_id(place))),
            Some(router) => router.collectors.is_empty().then_some(Sender::Vantage(router.vantage)),
        }
    }

    /// The places of the senders that hear a router.
    pub(crate) fn senders_of(&self, router: usize) -> impl Iterator<Item = usize> {
        let collectors = &self.routers[router].collectors;
        collectors.iter().copied().chain(collectors.is_empty().then_some(self.collectors + router))
    }

    pub fn topology(&self, revision: u64) -> Result<Topology, TopologyError> {
        let mut cells = BTreeMap::new();
        for Placement { vantage, region, cell, exporter, export, .. } in &self.routers {
            let empty =
                || Cell { name: cell.clone(), region: region.clone(), roster: vec![], judges: vec![] };
            let seat = Seat { exporter: Some(*exporter), export: *export, ..Seat::new(*vantage) };
            cells.entry(cell).or_insert_with(empty).roster.push(seat);
        }
        let collector = |place: usize| {
            let routers = self.routers.iter().filter(|router| router.collectors.contains(&place));
            Collector {
                id: collector_id(place),
                keys: vec![0],
                address: ([127, 0, 0, 1], 6343 + place as u16).into(),
                vantages: routers.map(|router| router.vantage).collect(),
            }
        };
        let server = |place: usize| Server {
            name: format!("s{place}").parse().expect("a valid name"),
            domain: format!("s{place}"),
            member: place < self.members,
        };
        Topology::try_from(Parts {
            cluster: "rig".parse().expect("a valid name"),
            revision,
            tolerance: self.tolerance,
            servers: (0..self.servers).map(server).collect(),
            cells: cells.into_values().collect(),
            collectors: (0..self.collectors).map(collector).filter(|it| !it.vantages.is_empty()).collect(),
            prefixes: self.prefixes.clone(),
        })
        .map(|topology| topology.with_expected(self.expected.clone().into()))
    }
}

fn collector_id(place: usize) -> CollectorId {
    CollectorId(place as u32 + 1)
}
