//! Finds a sample's listing in a few reads of memory, however long the list is.
//!
//! A search of the list itself takes some eight cache misses in a row among a million prefixes. So the parts of the list
//! that traffic reaches are compiled into a trie, which compresses paths and levels as Nilsson and Karlsson's does (1999).
//! Its leaves are whole blocks, so its size depends on the list alone, whatever addresses a flood goes to.

use std::hint::select_unpredictable;

use floodwatch_model::sample::{Protection, Sample};
use rustc_hash::FxHashMap;

use crate::listing::{Listed, Lookup};
use crate::prefix::Prefix;

/// A block with no more rows is compiled at once, in some 50 µs. A larger one is only divided.
const COMPILED_ROWS: usize = 256;
/// A branch reads from 4 to 8 bits of an address. The narrowest fills a cache line.
const STRIDES: std::ops::RangeInclusive<u8> = 4..=8;
/// No list needs so many links for each row. The rest is what edits have cut off, so the trie begins again.
const MOST_LINKS_A_ROW: usize = 128;
/// A trie of up to 256 kB stays in a core's own cache.
const CACHED_LINKS: usize = 1 << 16;
/// The places of the roots among the links.
const V6_ROOT: usize = 0;
const V4_ROOT: usize = 1;

/// What the list says of an address, in the form that each sample needs.
#[derive(Clone, Copy)]
pub struct Listing {
    pub listed: Result<Listed, Protection>,
    /// As [`Listed::ceiling_weight`].
    pub ceiling_weight: f32,
}

/// A packed [`Node`].
#[derive(Clone, Copy, Default, PartialEq)]
struct Link(u32);

#[derive(Clone, Copy)]
enum Node {
    /// No sample has come here yet.
    Unknown,
    /// All addresses of the block have the listing at this place.
    Leaf(usize),
    /// The next `stride` bits of an address choose among the links from `first` on.
    Branch { first: usize, stride: u8 },
    /// All rows of the block lie in the narrower one of the [`Shortcut`] at this place.
    Shortcut(usize),
}

struct Shortcut {
    /// The narrower block's first address, the bits that all its addresses share, and their number.
    first: u128,
    mask: u128,
    length: u8,
    inside: Link,
    outside: Link,
}

/// How far the search for an address has come: to the link of its block of this length.
#[derive(Clone, Copy)]
struct Walk {
    address: u128,
    link: Link,
    length: u8,
}

/// Remembers what one [`Lookup`] has said.
pub struct ListingCache {
    links: Vec<Link>,
    shortcuts: Vec<Shortcut>,
    /// Each distinct one once. Few lists have more than some dozens.
    listings: Vec<Listing>,
    // Only the configuration inserts, so a fast hash is safe against chosen collisions.
    leaves: FxHashMap<Result<[u32; 4], bool>, Link>,
    /// It is empty between calls.
    walks: Vec<Walk>,
}

impl Default for ListingCache {
    fn default() -> Self {
        let (shortcuts, listings, leaves, walks) = Default::default();
        Self { links: vec![Link::default(); 1 << STRIDES.start()], shortcuts, listings, leaves, walks }
    }
}

impl ListingCache {
    /// Whether it has been asked nothing yet.
    pub fn is_empty(&self) -> bool {
        self.listings.is_empty()
    }

    /// Call it for each prefix whose row has changed. The default prefix stands for both families.
    pub fn forget(&mut self, prefix: Prefix) {
        if prefix == Prefix::default() {
            return *self = Self::default();
        }
        let (place, _) = self.last_branch_to(prefix);
        self.links[place] = Link::default();
    }

    /// The address's listing, or why it has none.
    #[inline(always)]
    pub fn get(&mut self, lookup: &impl Lookup, address: u128) -> Result<Listed, Protection> {
        self.listing(lookup, address).listed
    }

    #[inline(always)]
    pub fn listing(&mut self, lookup: &impl Lookup, address: u128) -> &Listing {
        let leaf = self.find(address).unwrap_or_else(|| self.compile_way_to(lookup, address));
        &self.listings[leaf]
    }

    #[inline(always)]
    fn find(&self, address: u128) -> Option<usize> {
        let mut walk = self.begin(address);
        while let Some(next) = self.step(walk) {
            walk = next;
        }
        if let Node::Leaf(place) = walk.link.node() { Some(place) } else { None }
    }

    #[inline(always)]
    fn begin(&self, address: u128) -> Walk {
        let (root, length) = root_of(address);
        Walk { address, link: self.links[root], length }
    }

    #[inline(always)]
    fn step(&self, Walk { address, link, length }: Walk) -> Option<Walk> {
        let (link, length) = match link.node() {
            Node::Branch { first, stride } => {
                (self.links[first + bits_after(address, length, stride)], length + stride)
            }
            Node::Shortcut(place) => {
                let Shortcut { first, mask, length, inside, outside } = self.shortcuts[place];
                (select_unpredictable(address & mask == first, inside, outside), length)
            }
            Node::Unknown | Node::Leaf(_) => return None,
        };
        Some(Walk { address, link, length })
    }

    /// Call it before many addresses are looked up. A large trie is then walked for all of them in step, so that
    /// their cache misses overlap.
    #[inline(always)]
    pub fn prefetch(&mut self, addresses: impl Iterator<Item = u128>) {
        if self.size() > CACHED_LINKS {
            self.walk_in_step(addresses);
        }
    }

    #[inline(never)]
    fn walk_in_step(&mut self, addresses: impl Iterator<Item = u128>) {
        let mut walks = std::mem::take(&mut self.walks);
        walks.extend(addresses.map(|address| self.begin(address)));
        while !walks.is_empty() {
            walks.retain_mut(|walk| self.step(*walk).map(|next| *walk = next).is_some());
        }
        self.walks = walks;
    }

    /// As so many links.
    #[inline(always)]
    fn size(&self) -> usize {
        self.links.len()
            + size_of::<Shortcut>() / size_of::<Link>() * (self.shortcuts.len() + self.listings.len())
    }

    /// The place of the last link that branches alone lead to, and whose block holds all of `prefix`. With that block.
    fn last_branch_to(&self, prefix: Prefix) -> (usize, Prefix) {
        let (mut place, mut length) = root_of(prefix.first());
        while let Node::Branch { first, stride } = self.links[place].node()
            && length + stride <= prefix.length()
        {
            (place, length) = (first + bits_after(prefix.first(), length, stride), length + stride);
        }
        (place, Prefix::new(prefix.first(), length))
    }

    #[cold]
    #[inline(never)]
    fn compile_way_to(&mut self, lookup: &impl Lookup, address: u128) -> usize {
        if self.size() > MOST_LINKS_A_ROW * (lookup.list().len() + COMPILED_ROWS) {
            *self = Self::default();
        }
        loop {
            // Only a branch can lead to an unknown node.
            let (place, block) = self.last_branch_to(Prefix::host(address));
            let rows = lookup.list().within(block.into()).map(|row| Prefix::from(row.net));
            let rows = Vec::from_iter(rows.take(COMPILED_ROWS + 1));
            self.links[place] = if rows.len() > COMPILED_ROWS {
                // 257 prefixes need a block of 256 addresses.
                let stride = within_half(block, *STRIDES.end());
                Node::Branch { first: self.add_links(stride), stride }.into()
            } else {
                let around = self.leaf_of(lookup, block);
                self.compile(lookup, block, &rows, around)
            };
            if let Some(leaf) = self.find(address) {
                return leaf;
            }
        }
    }

    /// `rows` are all that lie in the block, in order. `around` is the leaf of the addresses that are in none of them.
    fn compile(
        &mut self,
        lookup: &impl Lookup,
        block: Prefix,
        mut rows: &[Prefix],
        mut around: Link,
    ) -> Link {
        if rows.first() == Some(&block) {
            (around, rows) = (self.leaf_of(lookup, block), &rows[1..]);
        }
        let Some(&last) = rows.last() else { return around };
        let longest = rows.iter().map(|row| row.length()).fold(0, u8::max);
        let stride = (rows.len().ilog2() as u8 + 2).clamp(*STRIDES.start(), *STRIDES.end());
        let stride = within_half(block, stride.min(longest - block.length()));
        let shared = rows[0].length().min((rows[0].first() ^ last.first()).leading_zeros() as u8);
        if shared >= block.length() + stride {
            let to = Prefix::new(last.first(), shared);
            let inside = self.compile(lookup, to, rows, around);
            if inside == around {
                return around;
            }
            self.shortcuts.push(Shortcut {
                first: to.first(),
                mask: !(to.first() ^ to.last()),
                length: shared,
                inside,
                outside: around,
            });
            return Node::Shortcut(self.shortcuts.len() - 1).into();
        }
        let (first, length) = (self.add_links(stride), block.length() + stride);
        self.links[first..][..1 << stride].fill(around);
        // A wide row comes before those inside it, so each link holds the leaf around its own rows by their turn.
        while let Some(&row) = rows.first() {
            let place = first + bits_after(row.first(), block.length(), stride);
            if row.length() < length {
                let leaf = self.leaf_of(lookup, row);
                self.links[place..][..1 << (length - row.length())].fill(leaf);
                rows = &rows[1..];
            } else {
                let part = Prefix::new(row.first(), length);
                let (own, later) = rows.split_at(rows.partition_point(|it| part.has(it.first())));
                (self.links[place], rows) = (self.compile(lookup, part, own, self.links[place]), later);
            }
        }
        let own = &self.links[first..][..1 << stride];
        if matches!(own[0].node(), Node::Leaf(_)) && own.iter().all(|&link| link == own[0]) {
            // They are one leaf, so nothing has been added behind them.
            return self.links.split_off(first)[0];
        }
        Node::Branch { first, stride }.into()
    }

    /// Gives the place of the first. They are all unknown.
    fn add_links(&mut self, stride: u8) -> usize {
        let first = self.links.len();
        self.links.resize(first + (1 << stride.max(*STRIDES.start())), Link::default());
        first
    }

    /// That of the longest row around the prefix.
    fn leaf_of(&mut self, lookup: &impl Lookup, prefix: Prefix) -> Link {
        let is_exempt = || lookup.list().longest(prefix.into()).is_some_and(|row| row.limits.is_exempt);
        let listed = lookup.listed(prefix).ok_or_else(is_exempt);
        let bits = |Listed { length, fineness, volume_ceiling: most }| {
            [length.into(), fineness.to_bits(), most.pps.to_bits(), most.bps.to_bits()]
        };
        *self.leaves.entry(listed.map(bits)).or_insert_with(|| {
            self.listings.push(Listing {
                listed: listed.map_err(|it| if it { Protection::Exempt } else { Protection::Unlisted }),
                ceiling_weight: listed.map_or(0.0, Listed::ceiling_weight),
            });
            Node::Leaf(self.listings.len() - 1).into()
        })
    }
}

/// The place of its family's root, and the length of that block.
#[inline(always)]
fn root_of(address: u128) -> (usize, u8) {
    if address >> 32 == Sample::ipv4(0) >> 32 { (V4_ROOT, 96) } else { (V6_ROOT, 0) }
}

/// No branch reads from both halves of an address.
fn within_half(block: Prefix, stride: u8) -> u8 {
    stride.min(64 - block.length() % 64)
}

#[inline(always)]
fn bits_after(address: u128, length: u8, count: u8) -> usize {
    let half = if length < 64 { address >> 64 } else { address } as u64;
    (half << (length % 64) >> (64 - count)) as usize
}

/// The lowest two bits tell the kind. A branch begins at a multiple of 16, which leaves four more for its stride.
impl From<Node> for Link {
    fn from(node: Node) -> Self {
        let (number, kind) = match node {
            Node::Unknown => (0, 0),
            Node::Leaf(place) => (place, 1),
            Node::Branch { first, stride } => (first | usize::from(stride), 2),
            Node::Shortcut(place) => (place, 3),
        };
        Self(u32::try_from(number << 2 | kind).expect("a list has too few rows for a billion links"))
    }
}

impl Link {
    #[inline(always)]
    fn node(self) -> Node {
        let number = (self.0 >> 2) as usize;
        match self.0 & 3 {
            0 => Node::Unknown,
            1 => Node::Leaf(number),
            2 => Node::Branch { first: number & !15, stride: number as u8 & 15 },
            _ => Node::Shortcut(number),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use floodwatch_model::groups::{self, Limits, PrefixList};

    use super::*;
    use crate::chance::{Dice, mix};
    use crate::listing::changes;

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
            cache.walk_in_step(edges.clone());
            for address in edges.chain((0..2000).map(|_| address(dice))) {
                let host = Prefix::host(address);
                let is_exempt = list.longest(host.into()).is_some_and(|row| row.limits.is_exempt);
                let why = if is_exempt { Protection::Exempt } else { Protection::Unlisted };
                assert_eq!(cache.get(&list, address), list.listed(host).ok_or(why), "{host:?}");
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
            assert!(cache.links.len() < 2 * MOST_LINKS_A_ROW * (list.len() + COMPILED_ROWS));
        }
    }
}
