//! Who sends for whom. Vantages are packed behind pairs of collectors, but for the liars that need a key.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use floodwatch_config::{ClusterFile, CollectorEntry, RouterEntry};
use floodwatch_model::keys::CollectorId;
use floodwatch_model::names::VantageId;
use floodwatch_model::topology::Collector;

use crate::common::PAST;
use crate::script::Script;
use crate::site::Site;
use crate::world::World;

/// The most vantages behind one pair of collectors. One thread plays this many, even in a flood. A cell is split
/// as little as it can be, since each part then has to outnumber the whole cell's liars.
const PACK: usize = 4500;
/// A larger cell has two pairs at least, since one thread would fall behind on a busy machine.
const HALVED_ABOVE: usize = 2000;
/// A huge fleet's samples are so thin that whole links show a flood first, which leaves less time to spare.
const HALVED_ABOVE_IF_HUGE: usize = 1250;
/// What a vantage costs to play, as `--per-process` counts: behind a collector that hears its whole cell,
const WHOLE_COST: usize = 2;
/// behind one that relays its samples,
const SPLIT_COST: usize = 3;
/// and alone.
const LONE_COST: usize = 12;
/// And one that sends 1,200 datagrams a second.
const SPAMMER_COST: usize = 60;

/// The seats of one cell that one sender speaks for, in order.
pub(crate) enum Seats {
    Pack { collectors: [CollectorId; 2], seats: Vec<usize> },
    Lone(usize),
}

impl Seats {
    /// The seat that decides which fleet plays it. Searching liars overhear their whole cell, so that is not split.
    pub fn first(&self, script: &Script) -> usize {
        match self {
            _ if script.has_search() => 0,
            Self::Pack { seats, .. } => seats[0],
            Self::Lone(seat) => *seat,
        }
    }
}

pub(crate) fn senders(site: &Site, script: &Script) -> Vec<Seats> {
    let (lone, packed): (Vec<_>, Vec<_>) =
        (0..site.vantages.len()).partition(|&it| script.sends_for_itself(it));
    let most_whole = if script.is_huge { HALVED_ABOVE_IF_HUGE } else { HALVED_ABOVE };
    let least_packs = script.least_pairs.max(1 + usize::from(packed.len() > most_whole));
    let size = packed.len().div_ceil(packed.len().div_ceil(PACK).max(least_packs)).max(1);
    let pack = |seats: &[usize]| {
        let first = (site.vantages.start + seats[0]) as u32;
        Seats::Pack { collectors: [0, 1].map(|copy| CollectorId(2 * first + copy)), seats: seats.to_vec() }
    };
    packed.chunks(size).map(pack).chain(lone.into_iter().map(Seats::Lone)).collect()
}

/// Whether no collector hears the whole cell, so that its owners are in the servers.
pub(crate) fn is_relayed(site: &Site, script: &Script) -> bool {
    !matches!(senders(site, script)[..], [Seats::Pack { .. }])
}

impl World {
    /// For how long the servers must hear a fleet before t0. Its collectors can be given a past, but owners in the servers
    /// learn as the time passes.
    pub fn learning_time(&self) -> Duration {
        let has_relay = self.sites.iter().any(|site| is_relayed(site, &self.script(site)));
        if has_relay && self.scenario().routers.is_none() { PAST } else { Duration::ZERO }
    }

    /// Nothing listens at their addresses, since a fleet hands them their traffic.
    pub fn collectors(&self) -> Vec<Collector> {
        let mut all = Vec::new();
        for site in &self.sites {
            for sender in senders(site, &self.script(site)) {
                let Seats::Pack { collectors, seats } = sender else { continue };
                all.extend(collectors.map(|id| Collector {
                    id,
                    keys: vec![0],
                    address: SocketAddr::from((Ipv4Addr::from_bits(0x7f80_0000 + id.0), 6343)),
                    vantages:
                        seats.iter().map(|seat| VantageId((site.vantages.start + seat) as u32)).collect(),
                }));
            }
        }
        all
    }

    /// What a fleet cannot split, by its first vantage, with what it costs to play in vantages behind a collector.
    pub fn workloads(&self) -> BTreeMap<usize, usize> {
        let mut all = BTreeMap::new();
        for site in &self.sites {
            let script = self.script(site);
            for sender in senders(site, &script) {
                *all.entry(site.vantages.start + sender.first(&script)).or_default() += match &sender {
                    Seats::Pack { seats, .. } if seats.len() == site.vantages.len() => {
                        WHOLE_COST * seats.len()
                    }
                    Seats::Pack { seats, .. } => SPLIT_COST * seats.len(),
                    Seats::Lone(seat) if script.ever_spams(*seat) => SPAMMER_COST,
                    Seats::Lone(_) => LONE_COST,
                };
            }
        }
        all
    }

    /// Adds the collectors, and the routers' addresses, to a configuration that has this world's cells.
    pub fn enrol(&self, cluster: &mut ClusterFile) {
        let entry = |it: Collector| CollectorEntry::new(it.id, it.address, it.vantages.into_iter().collect());
        cluster.collectors = self.collectors().into_iter().map(entry).collect();
        cluster.routers = self.cells().iter().flat_map(|cell| &cell.roster).map(RouterEntry::from).collect();
    }
}
