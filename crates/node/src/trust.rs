//! Holds a flood against a revision that its judges did not know of, because their server was cut off.

use std::collections::BTreeSet;

use floodwatch_judge::links::Bounds;
use floodwatch_model::attack::Entrance;
use floodwatch_model::groups::Guard;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::topology::{Cell, Collector, Topology};

use crate::region::Episode;

pub(crate) struct Trust<'a> {
    pub before: &'a Topology,
    pub next: &'a Topology,
}

impl Trust<'_> {
    /// Whether `next` tolerates more liars in the region, or lacks a key that could speak for it.
    pub(crate) fn is_less_in(&self, region: &RegionName) -> bool {
        let Self { before, next } = *self;
        let is_trusted = |cell: &Cell| {
            let liars = before.tolerance().liars(cell.roster.len());
            let is_alike = |(now, _): (&Cell, _)| next.tolerance().liars(now.roster.len()) <= liars;
            cell.roster
                .iter()
                .all(|it| self.keeps_keys(it.vantage) && next.seat(it.vantage).is_some_and(is_alike))
        };
        let is_guard_alike = |guard: &Guard| {
            next.tolerance().liars(guard.vantages.len()) <= before.tolerance().liars(guard.vantages.len())
        };
        !(before.cells_of(region).all(is_trusted)
            && before.prefixes().guards().into_iter().all(is_guard_alike))
    }

    /// Whether the routers that `next` trusts carry half or more of what confirmed the flood, or are witnesses enough.
    pub(crate) fn still_shows(&self, region: &RegionName, episode: &Episode) -> bool {
        if episode.begin.victim.is_none() {
            return episode.begin.profile.routers as usize > self.most_idle_witnesses(region);
        }
        let trusted: Vec<_> =
            episode.entrances.iter().filter(|it| self.keeps_keys(it.vantage)).copied().collect();
        let left = honest_pps(self.next, episode, &trusted);
        left > 0 && left >= honest_pps(self.before, episode, &episode.entrances) / 2
    }

    /// How many witnesses the region's whole links may have while `next` finds no cell flooded. A flood does not say
    /// which routers they were.
    fn most_idle_witnesses(&self, region: &RegionName) -> usize {
        let of_cell = |cell: &Cell| {
            let trusted = cell.roster.iter().filter(|it| self.keeps_keys(it.vantage));
            let homes: Vec<_> = trusted.filter_map(|it| Some(self.next.place_of(it.vantage)?.0)).collect();
            let too_few = |&home: &usize| {
                Bounds::new(self.next.cells()[home].roster.len(), self.next.tolerance()).witnesses_needed - 1
            };
            cell.roster.len() - homes.len() + BTreeSet::from_iter(homes).iter().map(too_few).sum::<usize>()
        };
        self.before.cells_of(region).map(of_cell).sum()
    }

    /// Whether `next` has every key that could speak for the router.
    fn keeps_keys(&self, vantage: VantageId) -> bool {
        let keeps = |now: &[u16], then: &[u16]| then.iter().all(|key| now.contains(key));
        let stays = |then: &Collector| {
            self.next.collectors().iter().any(|now| now.id == then.id && keeps(&now.keys, &then.keys))
        };
        let seats = self.before.seat(vantage).zip(self.next.seat(vantage));
        seats.is_some_and(|((_, then), (_, now))| keeps(&now.keys, &then.keys))
            && self.before.collectors().iter().filter(|it| it.vantages.contains(&vantage)).all(stays)
    }
}

/// The most that one cell or guard carries without its f loudest. `entrances` has the loudest first.
fn honest_pps(topology: &Topology, episode: &Episode, entrances: &[Entrance]) -> u64 {
    let without_liars = |roster: usize, has: &dyn Fn(VantageId) -> bool| {
        let honest = entrances.iter().filter(|it| has(it.vantage)).skip(topology.tolerance().liars(roster));
        honest.fold(0_u64, |sum, it| sum.saturating_add(it.pps))
    };
    let cell_of = |vantage| topology.place_of(vantage).map(|(cell, _)| cell);
    let cells = entrances.iter().filter_map(|it| cell_of(it.vantage));
    let cells =
        cells.map(|cell| without_liars(topology.cells()[cell].roster.len(), &|it| cell_of(it) == Some(cell)));
    let guards = episode.guards(topology.prefixes());
    let guards = guards.map(|guard| without_liars(guard.vantages.len(), &|it| guard.vantages.contains(&it)));
    cells.chain(guards).max().unwrap_or(0)
}
