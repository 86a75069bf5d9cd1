//! Finds the prefixes around a prefix, or inside it, in a time that does not grow with their number.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;

/// Prefixes have no host bits.
#[derive(Clone, Debug)]
pub struct PrefixMap<T> {
    items: BTreeMap<IpNet, T>,
    lengths: BTreeSet<u8>,
}

impl<T> PrefixMap<T> {
    pub fn new(items: BTreeMap<IpNet, T>) -> Self {
        Self { lengths: items.keys().map(IpNet::prefix_len).collect(), items }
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

/// Two prefixes are either nested or apart.
pub fn overlaps(a: IpNet, b: IpNet) -> bool {
    a.contains(&b) || b.contains(&a)
}

/// None for a host.
pub fn halves(net: IpNet) -> impl Iterator<Item = IpNet> {
    net.subnets(net.prefix_len() + 1).into_iter().flatten()
}
