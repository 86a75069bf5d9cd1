//! Finds what is filed under the prefixes around a prefix, or inside it.

use std::collections::BTreeMap;

use ipnet::IpNet;
use smallvec::SmallVec;

/// Prefixes have no host bits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NetIndex<T> {
    items: BTreeMap<IpNet, SmallVec<[T; 1]>>,
    /// How many prefixes have each family and length. Few are in use, so a search tries only those.
    lengths: BTreeMap<(bool, u8), usize>,
}

impl<T> Default for NetIndex<T> {
    fn default() -> Self {
        Self { items: BTreeMap::new(), lengths: BTreeMap::new() }
    }
}

fn length(net: IpNet) -> (bool, u8) {
    (net.addr().is_ipv6(), net.prefix_len())
}

impl<T: Copy + PartialEq> NetIndex<T> {
    pub fn insert(&mut self, net: IpNet, item: T) {
        self.items.entry(net).or_default().push(item);
        *self.lengths.entry(length(net)).or_default() += 1;
    }

    pub fn remove(&mut self, net: IpNet, item: T) {
        let Some(items) = self.items.get_mut(&net) else { return };
        let Some(place) = items.iter().position(|own| *own == item) else { return };
        items.remove(place);
        if items.is_empty() {
            self.items.remove(&net);
        }
        self.lengths.entry(length(net)).and_modify(|count| *count -= 1);
        self.lengths.retain(|_, count| *count > 0);
    }

    pub fn at(&self, net: IpNet) -> impl Iterator<Item = T> + use<'_, T> {
        self.items.get(&net).into_iter().flatten().copied()
    }

    /// Those of `net` itself too.
    pub fn around(&self, net: IpNet) -> impl Iterator<Item = T> {
        let lengths = self.lengths.range((length(net).0, 0)..=length(net));
        lengths.flat_map(move |(&(_, len), _)| self.at(IpNet::new_assert(net.addr(), len).trunc()))
    }

    /// Only those of longer prefixes.
    pub fn inside(&self, net: IpNet) -> impl Iterator<Item = T> {
        let longer = self.items.range(net..).skip_while(move |(own, _)| **own == net);
        longer.take_while(move |(own, _)| net.contains(*own)).flat_map(|(_, items)| items).copied()
    }
}
