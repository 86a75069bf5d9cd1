//! How new an owner's baselines are, router by router.
//!
//! They come from its disk, from its twin, and from the owner of a router's former cell. There is one rule for all of
//! those: a router that has not been watched here lately takes the newest that is offered.

use std::collections::BTreeSet;

use floodwatch_model::names::VantageId;
use floodwatch_model::time::UnixMs;

#[derive(Default)]
pub(crate) struct Ages {
    /// Sorted.
    routers: Vec<Age>,
    /// The last time at which the tracker would have seen a flood.
    pub watched_until: UnixMs,
}

#[derive(Clone, Copy)]
struct Age {
    vantage: VantageId,
    /// False if it has not been watched here all the time, and no server has been asked since.
    is_current: bool,
    /// How far its baselines reached before the last interruption.
    known_as_of: UnixMs,
    /// Whether a guard has just gained it, so that no owner of guards knows all that it carries.
    needs_its_cells: bool,
}

impl Ages {
    pub fn set_routers(&mut self, vantages: &[VantageId]) {
        let unknown =
            |vantage| Age { vantage, is_current: false, known_as_of: UnixMs(0), needs_its_cells: false };
        let age = |&vantage| self.place_of(vantage).map_or(unknown(vantage), |place| self.routers[place]);
        self.routers = vantages.iter().map(age).collect();
    }

    pub fn place_of(&self, vantage: VantageId) -> Option<usize> {
        self.routers.binary_search_by_key(&vantage, |it| it.vantage).ok()
    }

    /// The owner was stalled or deaf from then on, and its twin may have learned more meanwhile.
    pub fn interrupt(&mut self, at: UnixMs) {
        for router in self.routers.iter_mut().filter(|it| it.is_current) {
            (router.is_current, router.known_as_of) = (false, router.known_as_of.max(at));
        }
    }

    pub fn set_current(&mut self, vantage: VantageId) {
        if let Some(router) = self.place_of(vantage).map(|place| &mut self.routers[place]) {
            (router.is_current, router.needs_its_cells) = (true, false);
        }
    }

    pub fn ask_its_cell(&mut self, vantage: VantageId) {
        if let Some(place) = self.place_of(vantage) {
            self.routers[place] =
                Age { vantage, is_current: false, known_as_of: UnixMs(0), needs_its_cells: true };
        }
    }

    /// A cell's owner may have learned a flood that only a guard can confirm, so its baselines are the guards' last choice.
    pub fn takes(&self, vantage: VantageId, are_cells: bool) -> bool {
        self.place_of(vantage).map(|place| self.routers[place]).is_some_and(|it| match are_cells {
            true => it.needs_its_cells || it.known_as_of == UnixMs(0),
            false => !it.needs_its_cells,
        })
    }

    pub fn dates(&self, learned_until: UnixMs) -> Vec<(VantageId, UnixMs)> {
        self.routers.iter().map(|it| (it.vantage, it.known_as_of.max(learned_until))).collect()
    }

    pub fn lacking(&self) -> impl Iterator<Item = (VantageId, UnixMs)> {
        self.routers.iter().filter(|it| !it.is_current).map(|it| (it.vantage, it.known_as_of))
    }

    /// A router takes baselines that span more of the time that it has missed than it has watched since.
    pub fn choose(&mut self, offered: &[(VantageId, UnixMs)]) -> BTreeSet<VantageId> {
        let mut taken = BTreeSet::new();
        for &(vantage, date) in offered {
            let Some(router) = self.place_of(vantage).map(|place| &mut self.routers[place]) else { continue };
            if !router.is_current && date.since(router.known_as_of) > self.watched_until.since(date) {
                router.known_as_of = date;
                taken.insert(vantage);
            }
        }
        taken
    }
}
