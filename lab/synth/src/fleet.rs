//! A range of vantages, stepped through time.

use std::ops::Range;
use std::time::Duration;

use floodwatch_model::counters::SLOT;
use floodwatch_model::keys::FleetSecret;
use floodwatch_model::names::VantageId;
use floodwatch_model::note::Note;
use floodwatch_model::time::UnixMs;
use floodwatch_model::topology::Topology;

use crate::crew::{Crew, Stride};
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

/// The vantages that one fleet plays.
#[derive(Clone, Debug)]
pub struct Share {
    pub vantages: Range<usize>,
    /// Keeps only those whose slots end in this millisecond of `SLOT_MS`. A cell with searching
    /// liars is costly to replay, so all of it counts as phase 0.
    pub phase: Option<u64>,
}

impl From<Range<usize>> for Share {
    fn from(vantages: Range<usize>) -> Self {
        Self { vantages, phase: None }
    }
}

/// What each vantage sends follows from the seed, `start`, t0 and the notes that it gets, however
/// the world is split into fleets. The searching liars are the exception: each fleet that has one
/// replays its whole cell for them to overhear, but hears only its own vantages' notes.
#[derive(Clone)]
pub struct Fleet {
    crews: Vec<Crew>,
    /// The first millisecond not yet played.
    next: UnixMs,
    t0: Option<UnixMs>,
}

impl Fleet {
    /// The vantages start at `start` with no baseline. `topology` must hold the world's cells, in order.
    pub fn new(
        world: &World,
        topology: &Topology,
        secret: &FleetSecret,
        share: impl Into<Share>,
        start: UnixMs,
    ) -> Self {
        let share @ Share { vantages, .. } = &share.into();
        let crews = (world.sites.iter().zip(topology.cells()))
            .filter(|(site, _)| site.vantages.start < vantages.end && vantages.start < site.vantages.end)
            .filter_map(|(site, cell)| Crew::new(world, site, cell, topology, secret, share, start));
        Self { crews: crews.collect(), next: start, t0: None }
    }

    pub fn vantage_count(&self) -> usize {
        self.crews.iter().map(Crew::vantage_count).sum()
    }

    /// Fixes the scenario's t0. Until then, and before it, the fleet is warming up. After the
    /// scenario's end its traffic is calm, and every vantage says so.
    pub fn set_t0(&mut self, t0: UnixMs) {
        self.t0 = Some(t0);
    }

    /// Plays every millisecond up to and including `now`, in true time, and hands out what is sent.
    /// A `start` in the past warms the baselines up faster than real time.
    pub fn step(&mut self, now: UnixMs, send: impl FnMut(Datagram<'_>)) {
        self.play(now, Stride::Slot, send);
    }

    /// Like [`Self::step`], but plays each vantage's whole tick at one visit, since a large fleet
    /// outgrows any cache. So datagrams come out of order and up to a tick before they are `sent`, and
    /// notes are heeded up to a tick late.
    pub fn step_by_ticks(&mut self, now: UnixMs, send: impl FnMut(Datagram<'_>)) {
        self.play(now, Stride::Tick, send);
    }

    fn play(&mut self, now: UnixMs, stride: Stride, mut send: impl FnMut(Datagram<'_>)) {
        while self.next <= now {
            for crew in &mut self.crews {
                crew.step(self.next, self.t0, stride, &mut send);
            }
            self.next.0 += 1;
        }
    }

    /// When the first slot that has not been played ends. There is nothing to step until then.
    pub fn next_due(&self) -> UnixMs {
        self.crews.iter().filter_map(Crew::next_due).min().unwrap_or(self.next + SLOT)
    }

    /// Delivers a note from `server`. One that is forged, or for another fleet's vantage, is dropped.
    pub fn on_note(&mut self, server: usize, bytes: &[u8]) {
        let Ok(vantage) = Note::addressee(bytes) else { return };
        let crew = self.crews.partition_point(|crew| crew.vantages.end <= vantage.0 as usize);
        if let Some(crew) = self.crews.get_mut(crew) {
            crew.on_note(vantage, server, bytes);
        }
    }
}
