//! A range of vantages, stepped through time.

use std::ops::Range;

use floodwatch_model::keys::FleetSecret;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::UnixMs;
use floodwatch_model::topology::Topology;
use floodwatch_model::wire::Envelope;
use floodwatch_model::wire::budget::Budget;

use crate::common::{Common, Datagram, PAST};
use crate::crew::Crew;
use crate::world::World;

/// What each sender sends follows from the seed, `start`, t0 and the notes that it gets, however the
/// world is split into fleets.
pub struct Fleet {
    crews: Vec<Crew>,
    /// The first millisecond not yet played.
    next: UnixMs,
    /// From when its pages are sent.
    heard_from: UnixMs,
    t0: Option<UnixMs>,
}

impl Fleet {
    /// Plays the senders whose first vantage is among `vantages`. A cell with searching liars is not
    /// split, since they overhear all of it.
    ///
    /// They start at `start` with no baseline, and abstain until they have had a note from a judge.
    /// `topology` must hold the world's cells, in order, and its collectors.
    pub fn new(
        world: &World,
        topology: &Topology,
        secret: &FleetSecret,
        vantages: Range<usize>,
        start: UnixMs,
    ) -> Self {
        Self::of(&Common::new(world, topology, secret), vantages, start)
    }

    fn of(common: &Common, vantages: Range<usize>, start: UnixMs) -> Self {
        let Common { world, topology, .. } = common;
        let crews = (world.sites.iter().zip(topology.cells()))
            .filter(|(site, _)| site.vantages.start < vantages.end && vantages.start < site.vantages.end)
            .filter_map(|(site, cell)| Crew::new(common, site, cell, &vantages, start));
        Self { crews: crews.collect(), next: start, heard_from: start, t0: None }
    }

    /// Like [`Self::new`], but the senders have already seen enough calm by `now`, so that they need only a note.
    pub fn with_a_past(
        world: &World,
        topology: &Topology,
        secret: &FleetSecret,
        vantages: Range<usize>,
        now: UnixMs,
    ) -> Self {
        Self::caught_up(world, topology, secret, vantages, || now)
    }

    /// The same for a clock that runs on while the past is played. That lasts until it has reached the clock.
    pub fn caught_up(
        world: &World,
        topology: &Topology,
        secret: &FleetSecret,
        vantages: Range<usize>,
        clock: impl Fn() -> UnixMs,
    ) -> Self {
        // Nobody hears their past, so they write as few pages of it as they can.
        let common =
            Common { budget: Budget::from(0), has_rings: false, ..Common::new(world, topology, secret) };
        let mut fleet = Self::of(&common, vantages, clock() - PAST);
        while fleet.next <= clock() {
            fleet.heard_from = fleet.next;
            fleet.step(fleet.next, |_| {});
        }
        fleet.crews.iter_mut().for_each(|crew| crew.end_past(fleet.next, topology.budget()));
        fleet
    }

    /// For a fleet that is played in real time. Large collectors weigh on a thread of their own, as the daemon does, so
    /// what they send no longer follows from the seed alone.
    pub fn weigh_apart(&mut self) {
        self.crews.iter_mut().for_each(Crew::weigh_apart);
    }

    /// Has the vantages describe no packets, so that only whole links can show a flood.
    pub fn count_only(&mut self) {
        self.crews.iter_mut().for_each(|crew| crew.describes_packets = false);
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
    pub fn step(&mut self, now: UnixMs, mut send: impl FnMut(Datagram<'_>)) {
        while self.next <= now {
            for crew in &mut self.crews {
                crew.step(self.next, self.t0, self.next.since(self.heard_from), &mut send);
            }
            self.next.0 += 1;
        }
    }

    /// The senders of the first cell take a revision that lacks its `last` vantage.
    pub fn retire(&mut self, last: VantageId) {
        self.crews[0].retire(self.next, last);
    }

    /// The first millisecond not yet played.
    pub fn next_due(&self) -> UnixMs {
        self.next
    }

    /// Delivers what a server has answered: a note, a receipt, an ack or a recall. One that is forged, or for another fleet's sender, is dropped.
    pub fn on_note(&mut self, server: usize, bytes: &[u8]) {
        if let Ok(Envelope { sender, .. }) = Envelope::parse(bytes) {
            self.crews.iter_mut().for_each(|crew| crew.on_note(self.next, server, sender, bytes));
        }
    }
}
