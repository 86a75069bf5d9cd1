//! Where in a block its usual traffic goes. Without this, a carpet would have to outgrow its busiest neighbour.
//!
//! All routers share these levels, and they only ever lower a baseline. What a liar adds is [its own](super::surplus).

use floodwatch_model::shape::Class;
use serde::{Deserialize, Serialize};

use super::level::Level;
use crate::prefix::Prefix;

/// An area of a /24 is then a /29, which is the narrowest carpet.
const AREA_BITS: u8 = 5;
pub const AREAS: usize = 1 << AREA_BITS;
/// An area is quiet if it has under this share of the mean.
const QUIET_SHARE: f32 = 0.25;

/// The packets a second that each area of a block has, for the classes that it has at all.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Areas(Vec<(Class, [Level; AREAS])>);

/// A bit for each of a block's areas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AreaSet(u32);

#[inline]
pub fn area_of(block: Prefix, address: u128) -> usize {
    ((address - block.first()) >> (128 - block.length()).saturating_sub(AREA_BITS)) as usize
}

impl Areas {
    pub fn of(&self, class: Class) -> Option<&[Level; AREAS]> {
        self.0.iter().find(|(own, _)| *own == class).map(|(_, levels)| levels)
    }

    pub fn of_mut(&mut self, class: Class) -> &mut [Level; AREAS] {
        let place = self.0.iter().position(|(own, _)| *own == class).unwrap_or_else(|| {
            self.0.reserve_exact(1);
            self.0.push((class, Default::default()));
            self.0.len() - 1
        });
        &mut self.0[place].1
    }

    pub fn levels(&self) -> impl Iterator<Item = Level> {
        self.0.iter().flat_map(|(_, levels)| *levels)
    }

    pub fn levels_mut(&mut self) -> impl Iterator<Item = (Class, &mut Level)> {
        self.0.iter_mut().flat_map(|(class, levels)| levels.iter_mut().map(|level| (*class, level)))
    }

    /// The most that a part of the block usually has.
    pub fn most_pps(&self, block: Prefix, part: Prefix, class: Class) -> f32 {
        let areas = area_of(block, part.first())..=area_of(block, part.last());
        self.of(class).map_or(0.0, |levels| levels[areas].iter().map(|level| level.usual()).sum())
    }

    /// The areas that have far less than the others, and the packets a second of those together.
    pub fn quiet(&self, class: Class) -> Option<(AreaSet, f32)> {
        let each = self.of(class)?.map(Level::usual);
        let most_pps = QUIET_SHARE * each.iter().sum::<f32>() / AREAS as f32;
        let quiet = (0..).zip(each).filter(|&(_, pps)| pps < most_pps).map(|(area, pps)| (1 << area, pps));
        quiet.reduce(|one, other| (one.0 | other.0, one.1 + other.1)).map(|(bits, pps)| (AreaSet(bits), pps))
    }
}

impl AreaSet {
    #[inline]
    pub fn has(self, block: Prefix, address: u128) -> bool {
        self.0 >> area_of(block, address) & 1 == 1
    }

    pub fn count(self) -> u32 {
        self.0.count_ones()
    }

    /// The fewest prefixes that they make up.
    pub fn prefixes(self, block: Prefix) -> Vec<Prefix> {
        let (mut prefixes, mut pending) = (Vec::new(), vec![block]);
        while let Some(part) = pending.pop() {
            let areas = area_of(block, part.first())..area_of(block, part.last()) + 1;
            match areas.clone().filter(|area| self.0 >> area & 1 == 1).count() {
                0 => {}
                count if count == areas.len() => prefixes.push(part),
                _ => pending.extend([part.last(), part.first()].map(|it| Prefix::new(it, part.length() + 1))),
            }
        }
        prefixes
    }
}
