//! Finds an address's row of the prefix list in a few reads of memory, however long the list is.
//!
//! A search of the list itself takes some eight cache misses in a row among a million prefixes. So the parts of the list
//! that traffic reaches are compiled into a trie, which compresses paths and levels as Nilsson and Karlsson's does (1999).
//! Its leaves are whole blocks, so its size depends on the list alone, whatever addresses a flood goes to.

use std::hint::select_unpredictable;

use floodwatch_model::groups::PrefixList;
use floodwatch_model::sample::Sample;

use crate::prefix::Prefix;

/// A block with no more rows is compiled at once, in some 50 µs. A larger one is only divided.
pub(crate) const COMPILED_ROWS: usize = 256;
/// A branch reads from 4 to 8 bits of an address. The narrowest fills a cache line.
const STRIDES: std::ops::RangeInclusive<u8> = 4..=8;
/// No list needs so many links for each row. The rest is what edits have cut off, so the trie begins again.
pub(crate) const MOST_LINKS_A_ROW: usize = 128;
/// The places of the roots among the links.
const V6_ROOT: usize = 0;
const V4_ROOT: usize = 1;

/// A packed [`Node`].
#[derive(Clone, Copy, Default, PartialEq)]
struct Link(u32);

#[derive(Clone, Copy)]
enum Node {
    /// No sample has come here yet.
    Unknown,
    /// All addresses of the block have this leaf.
    Leaf(usize),
    /// The next `stride` bits of an address choose among the links from `first` on.
    Branch { first: usize, stride: u8 },
    /// All rows of the block lie in the narrower one of the [`Shortcut`] at this place.
    Shortcut(usize),
}

#[derive(Clone)]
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
pub(crate) struct Walk {
    address: u128,
    link: Link,
    length: u8,
}

/// Numbers what a list says of its addresses. Neighbours with the same number become one leaf.
pub trait Leaves {
    fn list(&self) -> &PrefixList;

    /// The number of the longest row around the prefix.
    fn leaf_of(&mut self, prefix: Prefix) -> usize;
}

#[derive(Clone)]
pub struct Trie {
    links: Vec<Link>,
    shortcuts: Vec<Shortcut>,
}

impl Default for Trie {
    fn default() -> Self {
        Self { links: vec![Link::default(); 1 << STRIDES.start()], shortcuts: Vec::new() }
    }
}

impl Trie {
    /// Call it for each prefix whose row has changed. The default prefix stands for both families.
    pub fn forget(&mut self, prefix: Prefix) {
        if prefix == Prefix::default() {
            return *self = Self::default();
        }
        let (place, _) = self.last_branch_to(prefix);
        self.links[place] = Link::default();
    }

    /// The address's leaf, unless that part of the list is still to be compiled.
    #[inline(always)]
    pub fn find(&self, address: u128) -> Option<usize> {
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

    /// Walks to all the addresses in step, so that their cache misses overlap. `walks` is empty between calls.
    #[inline(never)]
    pub(crate) fn walk_in_step(&self, walks: &mut Vec<Walk>, addresses: impl Iterator<Item = u128>) {
        walks.extend(addresses.map(|address| self.begin(address)));
        while !walks.is_empty() {
            walks.retain_mut(|walk| self.step(*walk).map(|next| *walk = next).is_some());
        }
    }

    /// As so many links.
    #[inline(always)]
    pub(crate) fn size(&self) -> usize {
        self.links.len() + size_of::<Shortcut>() / size_of::<Link>() * self.shortcuts.len()
    }

    /// Whether it should begin again, if its leaves take the room of so many links.
    pub fn is_overgrown(&self, list: &PrefixList, leaves: usize) -> bool {
        self.size() + leaves > MOST_LINKS_A_ROW * (list.len() + COMPILED_ROWS)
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

    /// Gives the address's leaf.
    pub(crate) fn compile_way_to(&mut self, leaves: &mut impl Leaves, address: u128) -> usize {
        loop {
            // Only a branch can lead to an unknown node.
            let (place, block) = self.last_branch_to(Prefix::host(address));
            self.compile_or_divide(leaves, place, block);
            if let Some(leaf) = self.find(address) {
                return leaf;
            }
        }
    }

    /// Compiles all that is still unknown. Then every address is found, and threads can share the trie.
    pub fn complete(&mut self, leaves: &mut impl Leaves) {
        for address in [0, Sample::ipv4(0)] {
            let (root, length) = root_of(address);
            self.complete_block(leaves, root, Prefix::new(address, length));
        }
    }

    fn complete_block(&mut self, leaves: &mut impl Leaves, place: usize, block: Prefix) {
        if matches!(self.links[place].node(), Node::Unknown) {
            self.compile_or_divide(leaves, place, block);
        }
        let Node::Branch { first, stride } = self.links[place].node() else { return };
        let length = block.length() + stride;
        for part in 0..1 << stride {
            if matches!(self.links[first + part].node(), Node::Unknown | Node::Branch { .. }) {
                let inner = Prefix::new(block.first() | (part as u128) << (128 - length), length);
                self.complete_block(leaves, first + part, inner);
            }
        }
    }

    fn compile_or_divide(&mut self, leaves: &mut impl Leaves, place: usize, block: Prefix) {
        let rows = leaves.list().within(block.into()).map(|row| Prefix::from(row.net));
        let rows = Vec::from_iter(rows.take(COMPILED_ROWS + 1));
        self.links[place] = if rows.len() > COMPILED_ROWS {
            // 257 prefixes need a block of 256 addresses.
            let stride = within_half(block, *STRIDES.end());
            Node::Branch { first: self.add_links(stride), stride }.into()
        } else {
            let around = leaf_of(leaves, block);
            self.compile(leaves, block, &rows, around)
        };
    }

    /// `rows` are all that lie in the block, in order. `around` is the leaf of the addresses that are in none of them.
    fn compile(
        &mut self,
        leaves: &mut impl Leaves,
        block: Prefix,
        mut rows: &[Prefix],
        mut around: Link,
    ) -> Link {
        if rows.first() == Some(&block) {
            (around, rows) = (leaf_of(leaves, block), &rows[1..]);
        }
        let Some(&last) = rows.last() else { return around };
        let longest = rows.iter().map(|row| row.length()).fold(0, u8::max);
        let stride = (rows.len().ilog2() as u8 + 2).clamp(*STRIDES.start(), *STRIDES.end());
        let stride = within_half(block, stride.min(longest - block.length()));
        let shared = rows[0].length().min((rows[0].first() ^ last.first()).leading_zeros() as u8);
        if shared >= block.length() + stride {
            let to = Prefix::new(last.first(), shared);
            let inside = self.compile(leaves, to, rows, around);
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
                let leaf = leaf_of(leaves, row);
                self.links[place..][..1 << (length - row.length())].fill(leaf);
                rows = &rows[1..];
            } else {
                let part = Prefix::new(row.first(), length);
                let (own, later) = rows.split_at(rows.partition_point(|it| part.has(it.first())));
                (self.links[place], rows) = (self.compile(leaves, part, own, self.links[place]), later);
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
}

fn leaf_of(leaves: &mut impl Leaves, prefix: Prefix) -> Link {
    Node::Leaf(leaves.leaf_of(prefix)).into()
}

/// The place of its family's root, and the length of that block.
#[inline(always)]
pub(crate) fn root_of(address: u128) -> (usize, u8) {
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
