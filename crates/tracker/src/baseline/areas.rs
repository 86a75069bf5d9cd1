//! Where in a block its usual traffic goes. Without this, a carpet would have to outgrow its busiest neighbour.
//!
//! All routers share these levels, and they only ever lower a baseline. What a liar adds is [its own](super::surplus).

use std::ops::RangeInclusive;

use floodwatch_model::shape::{CLASSES, Class};
use serde::{Deserialize, Serialize};

use super::level::Level;
use crate::prefetch::Wanted;
use crate::prefix::Prefix;
use crate::thresholds::QUIET_SHARE;

/// An area of a /24 is then a /29, which is the narrowest carpet.
const AREA_BITS: u8 = 5;
pub const AREAS: usize = 1 << AREA_BITS;
/// A block is at most 16 bits shorter than the next narrower one.
pub const MOST_GRIDS: usize = 3;

/// Divides one class of a block into areas, by five bits of the address.
///
/// A block of IPv6 has thousands of possible carpets, too many for a level each. So it also has grids for the next five
/// bits, and for those after them. An address outside a carpet differs from it in at least one grid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "u8", into = "u8")]
pub struct Grid {
    pub class: Class,
    pub depth: u8,
}

impl Grid {
    pub fn all(class: Class, block: Prefix) -> impl Iterator<Item = Self> + Clone {
        (0..Self::count_in(block)).map(move |depth| Self { class, depth })
    }

    /// How many a block has for each class.
    pub fn count_in(block: Prefix) -> u8 {
        let carpet_bits = block.narrower_block_length().map_or(0, |length| length - 1 - block.length());
        carpet_bits.div_ceil(AREA_BITS).max(1)
    }

    /// Whether the block names carpets that lie in one of these areas. Others are for a narrower block to name.
    pub fn has_carpets_in_one_area(self, block: Prefix) -> bool {
        self.depth == 0 && block.narrower_block_length().is_none_or(|it| it > block.length() + AREA_BITS)
    }

    #[inline]
    pub fn area_of(self, block: Prefix, address: u128) -> u8 {
        let shift = (128 - block.length()).saturating_sub(AREA_BITS * (self.depth + 1));
        ((address - block.first()) >> shift) as u8 % AREAS as u8
    }

    pub fn areas_of(self, block: Prefix, part: Prefix) -> RangeInclusive<u8> {
        self.area_of(block, part.first())..=self.area_of(block, part.last())
    }
}

/// Where an address lies in its block: its area in each grid, five bits for each.
#[derive(Clone, Copy)]
pub struct Position(u16);

impl Position {
    /// For a block that has so many `grids`.
    #[inline]
    pub fn of(block: Prefix, grids: u8, address: u128) -> Self {
        let area = |depth| u16::from(Grid { class: Class::Udp, depth }.area_of(block, address));
        Self((0..grids).fold(0, |bits, depth| bits | area(depth) << (AREA_BITS * depth)))
    }

    #[inline]
    pub fn area(self, depth: u8) -> u8 {
        (self.0 >> (AREA_BITS * depth)) as u8 % AREAS as u8
    }
}

impl From<u8> for Grid {
    fn from(number: u8) -> Self {
        Self { class: Class::ALL[usize::from(number) % CLASSES], depth: number / CLASSES as u8 }
    }
}

impl From<Grid> for u8 {
    fn from(Grid { class, depth }: Grid) -> Self {
        class as u8 + depth * CLASSES as u8
    }
}

/// The packets a second that each area of a block has, for the classes that it has at all.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Areas(Vec<(Grid, [Level; AREAS])>);

/// Some areas of one grid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AreaSet {
    pub grid: Grid,
    pub bits: u32,
}

impl Areas {
    pub fn of(&self, grid: Grid) -> Option<&[Level; AREAS]> {
        self.0.iter().find(|(own, _)| *own == grid).map(|(_, levels)| levels)
    }

    pub fn of_mut(&mut self, grid: Grid) -> &mut [Level; AREAS] {
        let place = self.0.iter().position(|(own, _)| *own == grid).unwrap_or_else(|| {
            self.0.reserve_exact(1);
            self.0.push((grid, Default::default()));
            self.0.len() - 1
        });
        &mut self.0[place].1
    }

    pub fn prefetch(&self, wanted: &mut Wanted) {
        wanted.list(&self.0);
    }

    pub fn levels(&self) -> impl Iterator<Item = Level> {
        self.0.iter().flat_map(|(_, levels)| *levels)
    }

    pub fn levels_mut(&mut self) -> impl Iterator<Item = (Class, &mut Level)> {
        self.0.iter_mut().flat_map(|(grid, levels)| levels.iter_mut().map(|level| (grid.class, level)))
    }

    pub fn usual_pps(&self, grid: Grid) -> [f32; AREAS] {
        self.of(grid).map_or([0.0; AREAS], |levels| levels.map(Level::usual))
    }

    /// The most that a part of the block usually has, and the grid that gives this bound.
    pub fn most_pps(&self, block: Prefix, part: Prefix, class: Class) -> (f32, Grid) {
        let bound = |grid: Grid| {
            let sum = |levels: &[Level; AREAS]| {
                grid.areas_of(block, part).map(|area| levels[usize::from(area)].usual()).sum()
            };
            (self.of(grid).map_or(0.0f32, sum), grid)
        };
        let bounds = Grid::all(class, block).map(bound);
        bounds.min_by(|one, other| one.0.total_cmp(&other.0)).expect("each block has a grid")
    }

    pub fn grids(&self, class: Class) -> impl Iterator<Item = Grid> {
        self.0.iter().map(|&(grid, _)| grid).filter(move |grid| grid.class == class)
    }
}

impl AreaSet {
    pub fn of(grid: Grid, has_area: impl Fn(usize) -> bool) -> Self {
        Self { grid, bits: (0..AREAS).fold(0, |bits, area| bits | u32::from(has_area(area)) << area) }
    }

    /// The areas that have far less than the others, and the packets a second of those together.
    pub fn quiet(grid: Grid, usual_pps: &[f32; AREAS]) -> (Self, f32) {
        let most_pps = QUIET_SHARE * usual_pps.iter().sum::<f32>() / AREAS as f32;
        (
            Self::of(grid, |area| usual_pps[area] < most_pps),
            usual_pps.iter().filter(|&&it| it < most_pps).sum(),
        )
    }

    #[inline]
    pub fn has_area(self, area: usize) -> bool {
        self.bits >> area & 1 == 1
    }

    #[inline]
    pub fn has(self, block: Prefix, address: u128) -> bool {
        self.has_area(self.grid.area_of(block, address).into())
    }

    /// The largest sum of the areas' figures in any prefix that lies wholly in the set.
    pub fn most_in_one_prefix(self, each: [f32; AREAS]) -> f32 {
        let parts = (0..=AREA_BITS)
            .flat_map(|bits| (0..AREAS).step_by(1 << bits).map(move |it| it..it + (1 << bits)));
        let quiet = parts.filter(|part| part.clone().all(|area| self.has_area(area)));
        quiet.map(|part| each[part].iter().sum()).fold(0.0, f32::max)
    }

    pub fn count(self) -> u32 {
        self.bits.count_ones()
    }

    /// The widest prefixes that lie wholly in one of the `sets`. Nothing is sought in a prefix that is not wanted.
    pub fn prefixes(sets: &[Self], block: Prefix, is_wanted: impl Fn(Prefix) -> bool) -> Vec<Prefix> {
        let (mut prefixes, mut pending) = (Vec::new(), vec![block]);
        while let Some(part) = pending.pop() {
            let each = |&Self { grid, bits }| grid.areas_of(block, part).map(move |area| bits >> area & 1);
            if sets.iter().any(|set| each(set).all(|bit| bit == 1)) {
                prefixes.push(part);
            } else if sets.iter().flat_map(each).any(|bit| bit == 1) {
                let halves = [part.last(), part.first()].map(|it| Prefix::new(it, part.length() + 1));
                pending.extend(halves.into_iter().filter(|&half| is_wanted(half)));
            }
        }
        prefixes
    }
}

#[test]
fn areas_add_up_only_within_a_prefix_that_lies_in_the_set() {
    let most =
        |bits| AreaSet { grid: 0.into(), bits }.most_in_one_prefix(std::array::from_fn(|area| area as f32));
    assert_eq!([0, 0b0110, 0b1100, 0b1111, u32::MAX].map(most), [0.0, 2.0, 5.0, 6.0, 496.0]);
}
