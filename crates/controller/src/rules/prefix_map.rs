//! Finds the prefixes around a prefix, or inside it, in a time that does not grow with their number.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use itertools::{EitherOrBoth, Itertools};

/// Prefixes have no host bits.
#[derive(Clone, Debug)]
pub struct PrefixMap<T> {
    items: BTreeMap<IpNet, T>,
    lengths: BTreeSet<u8>,
}

impl<T> Default for PrefixMap<T> {
    fn default() -> Self {
        Self::new(BTreeMap::new())
    }
}

impl<T> PrefixMap<Vec<T>> {
    pub fn push(&mut self, net: IpNet, item: T) {
        self.lengths.insert(net.prefix_len());
        self.items.entry(net).or_insert_with(|| Vec::with_capacity(1)).push(item);
    }

    pub fn retain_at(&mut self, net: IpNet, keep: impl Fn(&T) -> bool) {
        if let Some(items) = self.items.get_mut(&net) {
            items.retain(keep);
            if items.is_empty() {
                self.items.remove(&net);
            }
        }
    }
}

impl<T> PrefixMap<T> {
    pub fn new(items: BTreeMap<IpNet, T>) -> Self {
        Self { lengths: items.keys().map(IpNet::prefix_len).collect(), items }
    }

    pub fn get(&self, net: IpNet) -> Option<&T> {
        self.items.get(&net)
    }

    /// The items of the prefixes around `net`, its own, and those of the prefixes inside it.
    pub fn overlapping(&self, net: IpNet) -> impl Iterator<Item = &T> {
        let inside = self.items.range(net..).take_while(move |(own, _)| net.contains(*own));
        self.around(net).filter(move |(own, _)| **own != net).chain(inside).map(|(_, item)| item)
    }

    /// The widest first, and `net` itself too.
    pub fn around(&self, net: IpNet) -> impl DoubleEndedIterator<Item = (&IpNet, &T)> {
        let lengths = self.lengths.range(..=net.prefix_len());
        lengths.filter_map(move |&length| self.items.get_key_value(&widened(net, length)))
    }

    /// `net` itself too.
    pub fn inside(&self, net: IpNet) -> impl Iterator<Item = IpNet> {
        self.items.range(net..).map(|(own, _)| *own).take_while(move |own| net.contains(own))
    }

    /// Whether any is narrower than `net`, and inside it.
    pub fn divides(&self, net: IpNet) -> bool {
        self.inside(net).any(|own| own != net)
    }

    pub fn covers(&self, net: IpNet) -> bool {
        self.around(net).next().is_some()
    }

    pub fn prefixes(&self) -> impl Iterator<Item = IpNet> {
        self.items.keys().copied()
    }

    /// The prefixes that only one of the two has.
    pub fn differences(&self, other: &Self) -> impl Iterator<Item = IpNet> {
        let pairs = self.prefixes().merge_join_by(other.prefixes(), IpNet::cmp);
        pairs.filter(|pair| !pair.is_both()).map(EitherOrBoth::into_left)
    }
}

impl FromIterator<IpNet> for PrefixMap<()> {
    fn from_iter<I: IntoIterator<Item = IpNet>>(prefixes: I) -> Self {
        Self::new(prefixes.into_iter().map(|prefix| (prefix, ())).collect())
    }
}

/// To `length`, unless it is wider already.
pub fn widened(net: IpNet, length: u8) -> IpNet {
    IpNet::new_assert(net.addr(), net.prefix_len().min(length)).trunc()
}

/// The narrowest prefix that contains both. They must be of one family.
pub fn around_both(a: IpNet, b: IpNet) -> IpNet {
    let mut wider = std::iter::successors(Some(a), IpNet::supernet);
    wider.find(|wide| wide.contains(&b)).expect("a default route contains all of its family")
}

/// Two prefixes are either nested or apart.
pub fn overlaps(a: IpNet, b: IpNet) -> bool {
    a.contains(&b) || b.contains(&a)
}

/// None for a host.
pub fn halves(net: IpNet) -> impl Iterator<Item = IpNet> {
    net.subnets(net.prefix_len() + 1).into_iter().flatten()
}
