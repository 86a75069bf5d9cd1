//! Finds the longest of some sorted prefixes that contains another.
//!
//! Prefixes sort by address and then by length, so a prefix comes just before those inside it. Whatever contains the
//! sought prefix therefore also contains the last listed one that does not sort after it. One binary search finds that
//! one, and a walk through its parents does the rest.

use std::iter::successors;

use ipnet::IpNet;

/// The place of a prefix's parent, which is the longest of the others that contains it.
pub(crate) type Parent = Option<u32>;

/// The parent of each of some sorted prefixes.
pub(crate) fn parents(nets: impl Iterator<Item = IpNet>) -> Vec<Parent> {
    let mut open: Vec<(u32, IpNet)> = Vec::new();
    let parent = |(place, net): (u32, IpNet)| {
        while open.pop_if(|(_, wider)| !wider.contains(&net)).is_some() {}
        let parent = open.last().map(|&(place, _)| place);
        open.push((place, net));
        parent
    };
    (0..).zip(nets).map(parent).collect()
}

/// The place itself, then its parent's, and so on.
pub(crate) fn outwards(parents: &[Parent], place: Parent) -> impl Iterator<Item = usize> {
    successors(place, |&place| parents[place as usize]).map(|place| place as usize)
}

/// A number that sorts as the prefix does, except that IPv6 prefixes may tie. A search over these reads a third of the
/// memory that a search over prefixes would.
pub(crate) fn rank(net: IpNet) -> u64 {
    match net {
        IpNet::V4(net) => u64::from(net.addr().to_bits()) << 8 | u64::from(net.prefix_len()),
        IpNet::V6(net) => 1 << 63 | (net.addr().to_bits() >> 65) as u64,
    }
}

/// How many of the sorted `items` do not sort after `net`. `ranks` has the rank of each.
pub(crate) fn count_up_to<T>(net: IpNet, ranks: &[u64], items: &[T], net_of: impl Fn(&T) -> IpNet) -> usize {
    let sought = rank(net);
    let end = ranks.partition_point(|&rank| rank <= sought);
    if ranks[..end].last() != Some(&sought) {
        return end;
    }
    let first_tie = ranks[..end].partition_point(|&rank| rank < sought);
    first_tie + items[first_tie..end].partition_point(|item| net_of(item) <= net)
}
