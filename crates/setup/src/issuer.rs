//! Each sender's part of a revision. Servers hand it to those that run, and `init` writes its seeds as a file.

use std::convert::identity;
use std::sync::Arc;

use anyhow::Result;
use floodwatch_config::{
    Address, ClusterFile, CollectorCell, CollectorFile, RouterEntry, VantageFile, Version,
};
use floodwatch_model::keys::{FleetSecret, Sender};
use floodwatch_model::topology::{Cell, Collector, Seat, Topology};
use floodwatch_model::wire::budget::Budget;
use ipnet::IpNet;

pub struct Issuer<'a> {
    pub cluster: &'a ClusterFile,
    pub topology: &'a Topology,
    pub secret: &'a FleetSecret,
    /// These two follow from the whole fleet, so they are worked out once.
    pub tunnel_ends: &'a [IpNet],
    pub budget: Budget,
}

impl Issuer<'_> {
    /// The text of a sender's part. None if it is gone or revoked.
    pub fn own_text(&self, sender: Sender) -> Result<Option<String>> {
        self.text(sender, identity, identity)
    }

    /// Likewise, of the file for its host.
    pub(crate) fn seeds_text(&self, sender: Sender) -> Result<Option<String>> {
        self.text(sender, VantageFile::seeds, CollectorFile::seeds)
    }

    fn text(
        &self,
        sender: Sender,
        of_vantage: fn(VantageFile) -> VantageFile,
        of_collector: fn(CollectorFile) -> CollectorFile,
    ) -> Result<Option<String>> {
        let topology = self.topology;
        let text = match sender {
            Sender::Vantage(vantage) => (topology.seat(vantage))
                .and_then(|(cell, seat)| self.vantage_file(cell, seat))
                .map(|file| toml::to_string(&of_vantage(file))),
            Sender::Collector(id) => (topology.collectors().iter().find(|collector| collector.id == id))
                .and_then(|collector| self.collector_file(collector))
                .map(|file| toml::to_string(&of_collector(file))),
        };
        Ok(text.transpose()?)
    }

    /// With the newest generation of the vantage's key. A revoked vantage is issued nothing.
    pub fn vantage_file(&self, cell: &Cell, seat: &Seat) -> Option<VantageFile> {
        Some(VantageFile {
            version: Version,
            revision: self.cluster.revision,
            judges: self.judges_of(cell),
            other_servers: self.servers_besides(&self.judges_of(cell)),
            roster: Some(cell.roster.len()),
            exporter: seat.exporter,
            agent: seat.agent,
            sampling_rate: seat.export.sampling_rate,
            active_timeout_s: seat.export.active_timeout_s,
            direction: seat.export.direction,
            overrule: seat.export.overrule,
            vrfs: seat.export.vrfs,
            tunnel_ends: self.tunnel_ends.into(),
            expected: self.topology.expected().clone(),
            budget: self.budget,
            key: self.secret.key(seat.vantage, *seat.keys.iter().max()?),
            tolerance: Some(self.topology.tolerance()),
            needs_prefixes: !self.topology.prefixes().is_empty(),
            prefixes: Arc::default(),
        })
    }

    /// As `vantage_file`. Its `state` is relative to the file.
    pub fn collector_file(&self, collector: &Collector) -> Option<CollectorFile> {
        let entry = self.cluster.collectors.iter().find(|entry| entry.id == collector.id)?;
        let topology = self.topology;
        let cell = |(cell, vantages): (usize, Vec<_>)| {
            let (cell, seats) =
                (&topology.cells()[cell], vantages.into_iter().filter_map(|v| topology.seat(v)));
            let routers = seats.map(|(_, seat)| RouterEntry::from(seat)).collect();
            CollectorCell {
                name: cell.name.clone(),
                id: self.cluster.cell_ids.get(&cell.name).copied(),
                region: Some(cell.region.clone()),
                roster: Some(cell.roster.len()),
                judges: self.judges_of(cell),
                routers,
            }
        };
        let cells: Vec<_> = topology.vantages_by_cell(collector).into_iter().map(cell).collect();
        let judges: Vec<_> = cells.iter().flat_map(|cell| cell.judges.clone()).collect();
        Some(CollectorFile {
            version: Version,
            revision: self.cluster.revision,
            listen: entry.listen.unwrap_or(entry.address),
            state: entry.state.clone().unwrap_or_else(|| format!("{}.state", file_stem(collector)).into()),
            metrics: entry.metrics,
            dscp: entry.dscp,
            tunnel_ends: self.tunnel_ends.into(),
            expected: self.topology.expected().clone(),
            budget: self.budget,
            key: self.secret.collector_key(collector.id, *collector.keys.iter().max()?),
            tolerance: Some(topology.tolerance()),
            other_servers: self.servers_besides(&judges),
            cells,
            needs_prefixes: !topology.prefixes().is_empty(),
            prefixes: Arc::default(),
        })
    }

    fn servers_besides(&self, judges: &[Address]) -> Vec<Address> {
        self.cluster.servers.iter().map(|s| &s.reports).filter(|at| !judges.contains(at)).cloned().collect()
    }

    fn judges_of(&self, cell: &Cell) -> Vec<Address> {
        cell.judges.iter().flat_map(|name| self.cluster.server(name)).map(|s| s.reports.clone()).collect()
    }
}

/// `192.0.2.9-6343`. A colon would trouble `scp`.
pub(crate) fn file_stem(collector: &Collector) -> String {
    format!("{}-{}", collector.address.ip(), collector.address.port()).replace(':', "_")
}
