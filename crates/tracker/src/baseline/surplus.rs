//! Keeps liars out of the levels that all routers share: those of a key's lengths, and of a block's areas.
//!
//! A router adds no more to a shared level than twice what an honest one does, and one sample. The rest is its
//! *surplus*, which is expected of that router alone. So a liar poisons only its own evidence, and a service through
//! one router is still no rise there. At most f routers gain a surplus in a slot at once.

use floodwatch_model::shape::Class;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::areas::Grid;
use super::level::Level;
use super::{Baselines, length_place};
use crate::intake::Entry;
use crate::prefix::Prefix;
use crate::routers::{RouterIndex, Routers};
use crate::sampling::SamplingPolicy;
use crate::thresholds::SELDOM_PER_S;

/// A shared level. Lengths are in samples a second, and areas in packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Slot {
    Length(u8),
    AnyLength,
    Area(Grid, u8),
    AnyArea(Grid),
}

impl Slot {
    pub fn of_length(class: Class, length: u16) -> Self {
        Self::Length(length_place(class, length) as u8)
    }

    pub fn of_area(grid: Grid, block: Prefix, address: u128) -> Self {
        Self::Area(grid, grid.area_of(block, address))
    }

    /// None for lengths, whose levels the classes share.
    pub fn grid(self) -> Option<Grid> {
        match self {
            Self::Length(_) | Self::AnyLength => None,
            Self::Area(grid, _) | Self::AnyArea(grid) => Some(grid),
        }
    }

    pub fn class(self) -> Option<Class> {
        self.grid().map(|grid| grid.class)
    }

    /// A typical sample a second, in its unit.
    pub fn sample(self, policy: SamplingPolicy, routers: &Routers) -> f32 {
        self.class().map_or(1.0, |class| policy.thinned(class, routers.typical_weight))
    }
}

#[derive(Clone, Default)]
pub struct Surpluses(pub FxHashMap<(RouterIndex, Slot), Level>);

impl Surpluses {
    /// The most that the router usually has in the slot.
    pub fn of(&self, router: RouterIndex, slot: Slot) -> f32 {
        self.sum(router, [slot], slot.grid().map_or(Slot::AnyLength, Slot::AnyArea))
    }

    /// The same in a part of a block.
    pub fn pps_in(&self, router: RouterIndex, grid: Grid, block: Prefix, part: Prefix) -> f32 {
        self.sum(router, grid.areas_of(block, part).map(|area| Slot::Area(grid, area)), Slot::AnyArea(grid))
    }

    /// Whether the sample's area is busy at its own router.
    pub fn has_area_of(&self, grid: Grid, block: Prefix, entry: &Entry) -> bool {
        self.of(entry.router, Slot::of_area(grid, block, entry.destination)) >= SELDOM_PER_S * entry.weight
    }

    fn sum(&self, router: RouterIndex, slots: impl IntoIterator<Item = Slot>, any: Slot) -> f32 {
        let levels = slots.into_iter().chain([any]).filter_map(|slot| self.0.get(&(router, slot)));
        levels.fold(0.0, |sum, level| sum + level.usual())
    }

    /// Adds to the recent mean. A new surplus that is `negligible` would only be dropped in the next round, and in a large
    /// cell every second sample has one.
    pub fn add(&mut self, router: RouterIndex, slot: Slot, figure: f32, negligible: f32) {
        if figure >= negligible {
            self.level(router, slot).recent += figure;
        } else if let Some(level) = self.0.get_mut(&(router, slot)) {
            level.recent += figure;
        }
    }

    pub fn level(&mut self, router: RouterIndex, slot: Slot) -> &mut Level {
        self.0.entry((router, slot)).or_default()
    }
}

impl Baselines {
    /// As [`Level::absorb`], for the shared level of one length or area.
    pub fn absorb_shared(&mut self, grid: Option<Grid>, place: u8, other: Level, share: f32) {
        let levels = match grid {
            Some(grid) => self.areas.of_mut(grid),
            None => self.lengths.get_or_insert_default(),
        };
        levels.change(|all| all[usize::from(place)].absorb(other, share));
    }
}
