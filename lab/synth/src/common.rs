//! What all of a fleet's senders are made from, and what they hand back.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_collector::tracking::{CellPlan, Plan};
use floodwatch_model::keys::{FleetSecret, Sender, SenderKey};
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_model::topology::Topology;
use floodwatch_model::wire::budget::Budget;

use crate::world::World;

/// The calm that a tracker must have seen before it can tell every kind of flood from a service.
pub(crate) const PAST: Duration = Duration::from_secs(20);

/// With no disk, a ring holds a sixteenth of its size. That is some minutes of its samples.
pub(crate) fn ring_bytes(cell: &CellPlan) -> u64 {
    (4 << 20) * cell.routers.len() as u64
}

pub(crate) struct Common<'a> {
    pub world: &'a World,
    pub topology: &'a Topology,
    pub secret: &'a FleetSecret,
    pub budget: Budget,
    /// False while the past is played, which no owner should recall.
    pub has_rings: bool,
}

impl<'a> Common<'a> {
    pub fn new(world: &'a World, topology: &'a Topology, secret: &'a FleetSecret) -> Self {
        Self { world, topology, secret, budget: topology.budget(), has_rings: true }
    }

    pub fn plan(&self, key: SenderKey, cell: CellPlan) -> Plan {
        Plan {
            version: self.topology.version(),
            key,
            budget: self.budget,
            tolerance: self.topology.tolerance(),
            prefixes: self.topology.prefixes().clone(),
            expected: Default::default(),
            tunnel_ends: Arc::default(),
            ring_bytes: Some(if self.has_rings { ring_bytes(&cell) } else { 0 }),
            threads: Default::default(),
            cells: vec![cell],
            lockstep_seed: None,
        }
    }
}

/// One page on its way to one judge. Those that drowning loses are never handed out.
#[derive(Clone, Copy, Debug)]
pub struct Datagram<'a> {
    pub from: Sender,
    /// An index into the topology's servers.
    pub server: usize,
    pub bytes: &'a [u8],
    /// The true time at which it was sent.
    pub sent: UnixMs,
    /// How long drowning holds it back. The network's own delay comes on top.
    pub delay: Duration,
}

/// The clocks of a machine that has the true time.
pub fn true_clocks(time: UnixMs) -> Now {
    Now { wall: time, mono: Mono(Duration::from_millis(time.0)) }
}
