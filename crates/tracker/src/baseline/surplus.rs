//! Keeps liars out of the levels that all routers share: those of a key's lengths, and of a block's areas.
//!
//! A router adds no more to a shared level than twice what an honest one does, and one sample. The rest is its
//! *surplus*, which is expected of that router alone. So a liar poisons only its own evidence, and a service through
//! one router is still no rise there. At most f routers gain a surplus in a slot at once.

use floodwatch_model::shape::Class;
use floodwatch_rule::trim::honest_most;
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

    pub fn level(&mut self, router: RouterIndex, slot: Slot) -> &mut Level {
        self.0.entry((router, slot)).or_default()
    }
}

/// What each router adds to the shared levels in one round of learning.
///
/// Each number holds a slot, a router and one sample's figure, since plain numbers sort faster than a table adds up.
#[derive(Default)]
pub struct SharedAdditions(Vec<u64>);

impl SharedAdditions {
    /// A sample is of one length or one area, so the slots for any of them get nothing.
    #[inline]
    pub fn add(&mut self, slot: Slot, router: RouterIndex, figure: f32) {
        let [list, place] = match slot {
            Slot::Length(place) => [0, place],
            Slot::Area(grid, area) => [1 + u8::from(grid), area],
            Slot::AnyLength | Slot::AnyArea(_) => unreachable!("a sample has a slot of its own"),
        };
        let slot = u16::from_be_bytes([list, place]);
        self.0.push(u64::from(slot) << 48 | u64::from(router) << 32 | u64::from(figure.to_bits()));
    }

    /// Sorted by slot. No pair comes twice.
    pub fn into_sums(mut self) -> Vec<((Slot, RouterIndex), f32)> {
        self.0.sort_unstable();
        let sum = |same: &[u64]| {
            let slot = match ((same[0] >> 48) as u16).to_be_bytes() {
                [0, place] => Slot::Length(place),
                [list, area] => Slot::Area((list - 1).into(), area),
            };
            ((slot, (same[0] >> 32) as RouterIndex), same.iter().map(|&it| f32::from_bits(it as u32)).sum())
        };
        let mut sums = Vec::with_capacity(self.0.len());
        sums.extend(self.0.chunk_by(|one, next| one >> 32 == next >> 32).map(sum));
        sums
    }
}

impl Baselines {
    /// Adds each router's figure to a slot's recent mean. No pair comes twice. `by_chance` is one sample's figure.
    pub fn share(
        &mut self,
        mut additions: Vec<((Slot, RouterIndex), f32)>,
        liars: usize,
        by_chance: impl Fn(Slot) -> f32,
    ) {
        additions.sort_unstable_by_key(|&((slot, _), _)| slot);
        for same in additions.chunk_by(|one, next| one.0.0 == next.0.0) {
            let honest = honest_most(same.iter().map(|(_, figure)| figure.to_bits()), liars);
            let slot = same[0].0.0;
            let most = 2.0 * honest.map_or(0.0, f32::from_bits) + by_chance(slot);
            let shared: f32 = same.iter().map(|(_, figure)| figure.min(most)).sum();
            self.shared_levels(slot).iter_mut().for_each(|level| level.recent += shared);
            for &((_, router), figure) in same.iter().filter(|&&(_, figure)| figure > most) {
                self.surpluses.level(router, slot).recent += figure - most;
            }
        }
    }

    pub fn shared_levels(&mut self, slot: Slot) -> &mut [Level] {
        let all: &mut [Level] = match slot.grid() {
            Some(grid) => self.areas.of_mut(grid),
            None => &mut **self.lengths.get_or_insert_default(),
        };
        match slot {
            Slot::Length(place) | Slot::Area(_, place) => &mut all[place.into()..=place.into()],
            Slot::AnyLength | Slot::AnyArea(_) => all,
        }
    }
}
