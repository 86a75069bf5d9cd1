//! All that one server judges, for a caller with one thread.

use floodwatch_model::keys::FleetSecret;
use floodwatch_model::names::{RegionName, ServerName};
use floodwatch_model::time::Now;
use floodwatch_model::topology::Topology;
use floodwatch_model::wire::{DropReason, Room};

use crate::{Assignment, Authenticator, Output, RegionJudge, Verified};

pub struct Judges {
    authenticator: Authenticator,
    regions: Vec<RegionJudge>,
    room: Box<Room>,
}

impl Judges {
    pub fn new(topology: &Topology, server: &ServerName, secret: &FleetSecret) -> Self {
        let assignments = Assignment::all(topology, server);
        let authenticator = Authenticator::new(&assignments, secret);
        Self {
            authenticator,
            regions: assignments.into_iter().map(RegionJudge::new).collect(),
            room: Box::new([0; _]),
        }
    }

    /// The page in a datagram, and the judge that it is for.
    pub fn open(&mut self, datagram: &[u8]) -> Result<(Verified<'_>, &mut RegionJudge), DropReason> {
        let page = self.authenticator.open(datagram, &mut self.room)?;
        let judge = &mut self.regions[page.region()];
        Ok((page, judge))
    }

    /// Call it after each batch of datagrams, and at least every 10 ms.
    pub fn poll(&mut self, now: Now, mut each: impl FnMut(Output)) {
        self.regions.iter_mut().for_each(|judge| judge.poll(now, &mut each));
    }

    /// See [`RegionJudge::check_invariants`].
    pub fn check_invariants(&self) {
        self.regions.iter().for_each(RegionJudge::check_invariants);
    }

    /// None if this server judges no cell of it.
    pub fn region(&mut self, region: &RegionName) -> Option<&mut RegionJudge> {
        self.regions.iter_mut().find(|judge| judge.assignment().region == *region)
    }

    pub fn regions(&mut self) -> &mut [RegionJudge] {
        &mut self.regions
    }
}
