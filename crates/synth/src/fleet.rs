//! A range of vantages, stepped through time.
#![allow(unused_variables, clippy::todo)]

use std::ops::Range;
use std::time::Duration;

use floodwatch_model::keys::FleetSecret;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::UnixMs;
use floodwatch_model::topology::Topology;

use crate::world::World;

/// One report on its way to one judge. Those that drowning loses are never handed out.
#[derive(Clone, Copy, Debug)]
pub struct Datagram<'a> {
    pub from: VantageId,
    /// An index into the topology's servers.
    pub server: usize,
    pub bytes: &'a [u8],
    /// The true time at which the vantage sent it.
    pub sent: UnixMs,
    /// How long drowning holds it back. The network's own delay comes on top.
    pub delay: Duration,
}

/// What each vantage sends follows from the seed, `start`, t0 and the notes that it gets, however
/// the world is split into fleets.
pub struct Fleet {}

impl Fleet {
    /// The vantages start at `start` with no baseline. `topology` must hold the world's cells.
    pub fn new(
        world: &World,
        topology: &Topology,
        secret: &FleetSecret,
        vantages: Range<usize>,
        start: UnixMs,
    ) -> Self {
        todo!()
    }

    /// Fixes the scenario's t0. Until then, and before it, the fleet is warming up.
    pub fn set_t0(&mut self, t0: UnixMs) {
        todo!()
    }

    /// Plays every millisecond up to and including `now`, in true time, and hands out what is sent.
    /// A `start` in the past warms the baselines up faster than real time.
    pub fn step(&mut self, now: UnixMs, send: impl FnMut(Datagram<'_>)) {
        todo!()
    }

    /// Delivers a note from `server`. One that is forged, or for another fleet's vantage, is dropped.
    pub fn on_note(&mut self, server: usize, bytes: &[u8]) {
        todo!()
    }
}
