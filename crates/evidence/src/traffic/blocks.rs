//! Finds an IPv4 address's leaf in two reads and no loop, as Gupta, Lin and McKeown's tables do (1998).
//!
//! A walk of the trie ends in a branch that the processor must guess, so one sample's cache misses wait for the last one's.

use std::hint::select_unpredictable;

use floodwatch_model::groups::PrefixList;
use floodwatch_model::sample::Sample;
use floodwatch_stream::prefix::Prefix;
use floodwatch_stream::trie::Trie;

/// The lengths of a /16 and of a /24, as those of a [`Prefix`].
const WIDE: u8 = 112;
const NARROW: u8 = 120;
/// It marks a /16 that has one leaf.
const IS_LEAF: u32 = 1 << 31;
/// It stands for a /24 that holds longer prefixes.
const MIXED: u32 = !IS_LEAF;

#[derive(Clone)]
pub struct Blocks {
    /// For each /16, its leaf or the number of its page.
    wide: Box<[u32; 1 << 16]>,
    /// For each /24 of a /16, its leaf. A /16 keeps its page for good, and the first page is nobody's.
    pages: Vec<[u32; 256]>,
}

impl Default for Blocks {
    fn default() -> Self {
        Self { wide: vec![IS_LEAF; 1 << 16].try_into().expect("it has that length"), pages: vec![[0; 256]] }
    }
}

impl Blocks {
    /// Takes the leaves of all the /16s that touch those prefixes from a complete trie.
    pub fn update(&mut self, changed: &[Prefix], list: &PrefixList, trie: &Trie) {
        let mut is_changed = vec![false; 1 << 16];
        for prefix in changed {
            let ends = [prefix.first().max(Sample::ipv4(0)), prefix.last().min(Sample::ipv4(u32::MAX))];
            if ends[0] <= ends[1] {
                is_changed[(ends[0] as u32 >> 16) as usize..=(ends[1] as u32 >> 16) as usize].fill(true);
            }
        }
        let leaf = |address| trie.find(address).expect("the trie is complete") as u32;
        for (number, entry) in
            (0..).zip(self.wide.iter_mut()).filter(|&(number, _)| is_changed[number as usize])
        {
            let first = Sample::ipv4(number << 16);
            let rows = list.within(Prefix::new(first, WIDE).into()).map(|row| Prefix::from(row.net));
            let mut rows = rows.filter(|row| row.length() > WIDE).peekable();
            if *entry & IS_LEAF != 0 {
                if rows.peek().is_none() {
                    *entry = IS_LEAF | leaf(first);
                    continue;
                }
                *entry = self.pages.len() as u32;
                self.pages.push([0; 256]);
            }
            let page = &mut self.pages[*entry as usize];
            *page = std::array::from_fn(|narrow| leaf(first | (narrow as u128) << 8));
            rows.filter(|row| row.length() > NARROW)
                .for_each(|row| page[usize::from((row.first() >> 8) as u8)] = MIXED);
        }
    }

    #[inline(always)]
    pub fn prefetch(&self, address: u128) {
        let entry = self.wide[usize::from((address >> 16) as u16)];
        let page = select_unpredictable(entry & IS_LEAF != 0, 0, entry) as usize;
        prefetch(self.pages.as_flattened(), page << 8 | usize::from((address >> 8) as u8));
    }

    /// None for IPv6, and in a /24 that has several leaves.
    #[inline(always)]
    pub fn find(&self, address: u128) -> Option<usize> {
        let entry = self.wide[usize::from((address >> 16) as u16)];
        let is_leaf = entry & IS_LEAF != 0;
        let narrow =
            self.pages[select_unpredictable(is_leaf, 0, entry) as usize][usize::from((address >> 8) as u8)];
        let leaf = select_unpredictable(is_leaf, entry & !IS_LEAF, narrow);
        (address >> 32 == Sample::ipv4(0) >> 32 && leaf != MIXED).then_some(leaf as usize)
    }
}

#[inline(always)]
pub fn prefetch<T>(all: &[T], place: usize) {
    branches::prefetch_read_data::<T, 0>(all.as_ptr().wrapping_add(place));
}
