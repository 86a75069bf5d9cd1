//! Which router sent a datagram.

use std::net::{IpAddr, Ipv6Addr};

use rustc_hash::FxHashMap;

/// A cell's place at this collector, and a router's place in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    pub(crate) cell: u32,
    pub(crate) router: u32,
}

// Only the configuration inserts, so a fast hash is safe against chosen collisions.
#[derive(Default)]
pub(crate) struct Directory {
    /// Apart, in under half the memory: it is seldom in the cache.
    by_v4: FxHashMap<u32, Place>,
    by_v6: FxHashMap<Ipv6Addr, Place>,
    by_agent: FxHashMap<(IpAddr, IpAddr), Place>,
}

impl Directory {
    pub(crate) fn insert(&mut self, exporter: IpAddr, agent: Option<IpAddr>, place: Place) {
        match (exporter.to_canonical(), agent) {
            (IpAddr::V4(v4), None) => self.by_v4.insert(v4.to_bits(), place),
            (IpAddr::V6(v6), None) => self.by_v6.insert(v6, place),
            (exporter, Some(agent)) => self.by_agent.insert((exporter, agent.to_canonical()), place),
        };
    }

    pub(crate) fn find(&self, exporter: IpAddr, datagram: &[u8]) -> Option<Place> {
        let by_agent = || self.by_agent.get(&(exporter, floodwatch_flow::agent_of(datagram)?));
        let by_exporter = match exporter {
            IpAddr::V4(v4) => self.by_v4.get(&v4.to_bits()),
            IpAddr::V6(v6) => self.by_v6.get(&v6),
        };
        by_exporter.or_else(by_agent).copied()
    }
}
