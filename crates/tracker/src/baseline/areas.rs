//! Where in a block its usual traffic goes. Without this, a carpet would have to outgrow its busiest neighbour.
//!
//! All routers share these levels, and they only ever lower a baseline. What a liar adds is [its own](super::surplus).

use std::ops::RangeInclusive;

use floodwatch_model::shape::{CLASSES, Class};
use serde::{Deserialize, Serialize};

use super::levels::Levels;
use crate::prefetch::Wanted;
use crate::prefix::Prefix;
use crate::sampling::larger;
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
        Cut::of(block.length(), self.depth).area_of(address)
    }

    pub fn areas_of(self, block: Prefix, part: Prefix) -> RangeInclusive<u8> {
        self.area_of(block, part.first())..=self.area_of(block, part.last())
    }
}

/// The bits of an address that are its area in one grid.
#[derive(Clone, Copy)]
pub struct Cut {
    shift: u8,
    mask: u8,
}

impl Cut {
    #[inline(always)]
    pub fn of(block_length: u8, depth: u8) -> Self {
        let host_bits = 128 - block_length;
        let shift = host_bits.saturating_sub(AREA_BITS * (depth + 1));
        Self { shift, mask: (1 << (host_bits - shift).min(AREA_BITS)) - 1 }
    }

    #[inline(always)]
    pub fn area_of(self, address: u128) -> u8 {
        (address >> self.shift) as u8 & self.mask & (AREAS as u8 - 1)
    }
}

/// Where an address lies in its block: its area in each grid, five bits for each.
#[derive(Clone, Copy)]
pub struct Position(u16);

impl Position {
    /// By the cuts of its block's grids.
    #[inline(always)]
    pub fn of(cuts: &[Cut], address: u128) -> Self {
        Self(cuts.iter().rfold(0, |bits, cut| bits << AREA_BITS | u16::from(cut.area_of(address))))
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
pub struct Areas(Vec<(Grid, Levels)>);

/// Some areas of one grid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AreaSet {
    pub grid: Grid,
    pub bits: u32,
}

impl Areas {
    pub fn of(&self, grid: Grid) -> Option<&Levels> {
        self.0.iter().find(|(own, _)| *own == grid).map(|(_, levels)| levels)
    }

    pub fn of_mut(&mut self, grid: Grid) -> &mut Levels {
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

    pub fn iter(&self) -> impl Iterator<Item = (Grid, &Levels)> {
        self.0.iter().map(|(grid, levels)| (*grid, levels))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (Class, &mut Levels)> {
        self.0.iter_mut().map(|(grid, levels)| (grid.class, levels))
    }

    /// The most that a part of the block usually has, and the grid that gives this bound.
    pub fn most_pps(&self, block: Prefix, part: Prefix, class: Class) -> (f32, Grid) {
        let bound = |grid: Grid| {
            let sum =
                |levels: &Levels| grid.areas_of(block, part).map(|area| levels.usual_of(area.into())).sum();
            (self.of(grid).map_or(0.0f32, sum), grid)
        };
        let bounds = Grid::all(class, block).map(bound);
        bounds.min_by(|one, other| one.0.total_cmp(&other.0)).expect("each block has a grid")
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
        // Each turn joins the halves. One that lies outside the set spoils every prefix around it.
        let mut sums: [_; AREAS] =
            std::array::from_fn(|area| if self.has_area(area) { each[area] } else { f32::NEG_INFINITY });
        let mut most = sums.into_iter().fold(0.0, larger);
        for parts in (0..AREA_BITS).rev().map(|bits| 1 << bits) {
            for part in 0..parts {
                sums[part] = sums[2 * part] + sums[2 * part + 1];
                most = larger(most, sums[part]);
            }
        }
        most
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
