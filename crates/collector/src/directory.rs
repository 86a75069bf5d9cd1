//! Which router sent a datagram.

use std::net::IpAddr;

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
    by_exporter: FxHashMap<IpAddr, Place>,
    by_agent: FxHashMap<(IpAddr, IpAddr), Place>,
}

impl Directory {
    pub(crate) fn insert(&mut self, exporter: IpAddr, agent: Option<IpAddr>, place: Place) {
        match agent {
            None => self.by_exporter.insert(exporter.to_canonical(), place),
            Some(agent) => self.by_agent.insert((exporter.to_canonical(), agent.to_canonical()), place),
        };
    }

    pub(crate) fn find(&self, exporter: IpAddr, datagram: &[u8]) -> Option<Place> {
        let by_agent = || self.by_agent.get(&(exporter, floodwatch_flow::agent_of(datagram)?));
        self.by_exporter.get(&exporter).or_else(by_agent).copied()
    }
}
