//! Finds a sample's listing through a [`Trie`], which is compiled as traffic reaches its parts.

use floodwatch_model::groups::PrefixList;
use floodwatch_model::sample::Protection;
use rustc_hash::FxHashMap;

use crate::listing::{Listed, Lookup};
use crate::prefix::Prefix;
use crate::trie::{Leaves, Trie, Walk};

/// A trie of up to 256 kB stays in a core's own cache.
const CACHED_LINKS: usize = 1 << 16;
/// A listing counts as so many of the trie's links.
const LINKS_A_LISTING: usize = 12;

/// What the list says of an address, in the form that each sample needs.
#[derive(Clone, Copy)]
pub struct Listing {
    pub listed: Result<Listed, Protection>,
    /// As [`Listed::ceiling_weight`].
    pub ceiling_weight: f32,
}

/// Remembers what one [`Lookup`] has said.
#[derive(Default)]
pub struct ListingCache {
    trie: Trie,
    listings: Listings,
    walks: Vec<Walk>,
}

/// Each distinct one once. Few lists have more than some dozens.
#[derive(Clone, Default)]
struct Listings {
    all: Vec<Listing>,
    // Only the configuration inserts, so a fast hash is safe against chosen collisions.
    places: FxHashMap<Result<[u32; 4], bool>, usize>,
}

impl ListingCache {
    /// Whether it has been asked nothing yet.
    pub fn is_empty(&self) -> bool {
        self.listings.all.is_empty()
    }

    /// Call it for each prefix whose row has changed. The default prefix stands for both families.
    pub fn forget(&mut self, prefix: Prefix) {
        if prefix == Prefix::default() {
            return *self = Self::default();
        }
        self.trie.forget(prefix);
    }

    /// The address's listing, or why it has none.
    #[inline(always)]
    pub fn get(&mut self, lookup: &impl Lookup, address: u128) -> Result<Listed, Protection> {
        self.listing(lookup, address).listed
    }

    #[inline(always)]
    pub fn listing(&mut self, lookup: &impl Lookup, address: u128) -> &Listing {
        let leaf = self.trie.find(address).unwrap_or_else(|| self.compile_way_to(lookup, address));
        &self.listings.all[leaf]
    }

    /// Call it before many addresses are looked up. A large trie is then walked for all of them in step, so that
    /// their cache misses overlap.
    #[inline(always)]
    pub fn prefetch(&mut self, addresses: impl Iterator<Item = u128>) {
        if self.trie.size() + LINKS_A_LISTING * self.listings.all.len() > CACHED_LINKS {
            self.trie.walk_in_step(&mut self.walks, addresses);
        }
    }

    #[cold]
    #[inline(never)]
    fn compile_way_to(&mut self, lookup: &impl Lookup, address: u128) -> usize {
        if self.trie.is_overgrown(lookup.list(), LINKS_A_LISTING * self.listings.all.len()) {
            *self = Self::default();
        }
        self.trie.compile_way_to(&mut (lookup, &mut self.listings), address)
    }
}

impl<L: Lookup> Leaves for (&L, &mut Listings) {
    fn list(&self) -> &PrefixList {
        self.0.list()
    }

    fn leaf_of(&mut self, prefix: Prefix) -> usize {
        let (lookup, Listings { all, places }) = self;
        let is_exempt = || lookup.list().longest(prefix.into()).is_some_and(|row| row.limits.is_exempt);
        let listed = lookup.listed(prefix).ok_or_else(is_exempt);
        let bits = |Listed { length, fineness, volume_ceiling: most }| {
            [length.into(), fineness.to_bits(), most.pps.to_bits(), most.bps.to_bits()]
        };
        *places.entry(listed.map(bits)).or_insert_with(|| {
            all.push(Listing {
                listed: listed.map_err(|it| if it { Protection::Exempt } else { Protection::Unlisted }),
                ceiling_weight: listed.map_or(0.0, Listed::ceiling_weight),
            });
            all.len() - 1
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use floodwatch_model::groups::{self, Limits};
    use floodwatch_model::sample::Sample;

    use super::*;
    use crate::chance::{Dice, mix};
    use crate::listing::changes;
    use crate::trie::{COMPILED_ROWS, MOST_LINKS_A_ROW, root_of};

    fn draw(dice: &mut Dice, below: u32) -> u32 {
        (dice.roll() * below as f32) as u32
    }

    /// Addresses crowd around a few others at every scale, so that rows nest, and blocks have from none to thousands.
    fn address(dice: &mut Dice) -> u128 {
        let random =
            u128::from(mix(dice.state, !dice.state)) << 64 | u128::from(mix(dice.state, 0x9e37_79b9));
        let (middle, bits) = match draw(dice, 4) {
            0 | 1 => (Sample::ipv4(0x0a01_0203), 32),
            2 => (0x2001_0db8 << 96 | 77, 126),
            _ => (u128::MAX, 12),
        };
        middle ^ random >> (127 - draw(dice, bits))
    }

    #[test]
    fn it_agrees_with_a_search_of_the_list_through_any_edits() {
        let (dice, mut rows) = (&mut Dice { state: 1 }, BTreeMap::new());
        let (mut cache, mut list) = (ListingCache::default(), PrefixList::default());
        for added in [0, 1, 3, 30, 3000, 2, 2, 300, 0, 1] {
            rows.retain(|_, _| draw(dice, 100) > 0);
            for _ in 0..added {
                let address = address(dice);
                let shortest = root_of(address).1;
                let spare = draw(dice, 129 - u32::from(shortest)).min(draw(dice, 160)) as u8;
                let floor_pps = Some(100 << draw(dice, 4));
                let limits = Limits { is_exempt: draw(dice, 8) == 0, floor_pps, ..Limits::default() };
                rows.insert(Prefix::new(address, 128 - spare), limits);
            }
            let row = |(&net, &limits): (&Prefix, _)| groups::Listing {
                net: net.into(),
                limits,
                ..Default::default()
            };
            let next = PrefixList::new(rows.iter().map(row).collect()).unwrap();
            changes(&list, &next).into_iter().for_each(|prefix| cache.forget(prefix));
            list = next;
            let edges = rows.keys().flat_map(|row| [[row.first(), row.last()], row.beside()]).flatten();
            cache.trie.walk_in_step(&mut cache.walks, edges.clone());
            let (mut whole, mut listings) = (cache.trie.clone(), cache.listings.clone());
            whole.complete(&mut (&list, &mut listings));
            for address in edges.chain((0..2000).map(|_| address(dice))) {
                let host = Prefix::host(address);
                let is_exempt = list.longest(host.into()).is_some_and(|row| row.limits.is_exempt);
                let why = if is_exempt { Protection::Exempt } else { Protection::Unlisted };
                assert_eq!(cache.get(&list, address), list.listed(host).ok_or(why), "{host:?}");
                assert_eq!(listings.all[whole.find(address).unwrap()].listed, list.listed(host).ok_or(why));
            }
        }
    }

    #[test]
    fn neither_edits_nor_scattered_addresses_make_it_grow_for_good() {
        let dice = &mut Dice { state: 2 };
        let row = |_| groups::Listing { net: Prefix::host(address(dice)).into(), ..Default::default() };
        let (list, mut cache) =
            (PrefixList::new((0..200).map(row).collect()).unwrap(), ListingCache::default());
        for _ in 0..5000 {
            let address = address(dice);
            cache.forget(Prefix::new(address, root_of(address).1 + 1));
            _ = cache.get(&list, address);
            assert!(cache.trie.size() < 2 * MOST_LINKS_A_ROW * (list.len() + COMPILED_ROWS));
        }
    }
}
