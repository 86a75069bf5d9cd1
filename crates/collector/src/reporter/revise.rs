//! What a reporter hands to the one that a new revision puts in its place.

use std::mem;

use floodwatch_model::time::Mono;

use super::Reporter;

impl Reporter {
    /// Carries on from the same cell's reporter. `old` is left with its routers' links, and nothing else of use.
    pub fn succeed(&mut self, old: &mut Self) {
        mem::swap(&mut self.tracker, &mut old.tracker);
        self.tracker.revise(&mut old.tracker);
        // A judge would take a lower sequence number for a replay.
        self.channel.sequence = old.channel.sequence;
        self.links.succeed(&old.links);
        self.urgent_until = old.urgent_until;
    }

    /// For a new cell: starts from the normals of a cell that had its routers.
    pub fn inherit(&mut self, now: Mono, saved: &[u8]) {
        self.tracker.restore(now, saved).expect("it has just been saved");
    }

    /// Takes the normals of the routers that have moved here. `saved` is from their old cell's [`Self::normals`].
    pub fn adopt(&mut self, now: Mono, saved: &[u8]) {
        self.tracker.adopt(now, saved).expect("it has just been saved");
    }

    pub fn normals(&self) -> Vec<u8> {
        self.tracker.save()
    }

    pub fn take_router(&mut self, place: usize, old: &mut Self, old_place: usize) {
        self.links.take_router(place, &mut old.links, old_place);
    }
}
