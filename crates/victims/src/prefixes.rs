//! Finds an address's longest listed prefix.

use floodwatch_judge::victims::tiers::{CEILING, FLOOR};
use floodwatch_model::claim::Group;
use floodwatch_model::groups::{Limits, PrefixList};
use floodwatch_model::names::VantageId;

use crate::key::Key;

const V4: u128 = 0xffff << 32;

/// What the list says about some addresses.
#[derive(Clone, Debug, Default)]
pub struct Owner {
    pub limits: Limits,
    /// Places in [`Prefixes::guard`].
    pub guards: Vec<u32>,
}

/// From here to the next range, this owner's prefix is the longest.
#[derive(Clone, Copy)]
struct Range {
    first: u128,
    owner: Option<Match>,
}

/// An owner's place, and what each sample needs to know about it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Match {
    pub place: u32,
    /// The prefix's length, as in a [`Key`].
    pub length: u8,
    pub is_exempt: bool,
    pub is_guarded: bool,
    pub has_ceiling: bool,
}

/// The prefix list, flattened into ranges that do not overlap.
pub struct Prefixes {
    owners: Vec<Owner>,
    guards: Vec<(Group, Vec<VantageId>)>,
    ranges: Vec<Range>,
    /// The range in which each IPv4 /16 starts, so that a search among 200,000 takes a few steps.
    starts: Vec<u32>,
    fineness: f32,
}

impl Prefixes {
    pub fn new(list: &PrefixList) -> Self {
        let guards = list.guards.iter().map(|guard| (Group::of(guard), guard.vantages.clone())).collect();
        let mut keys: Vec<_> = list.prefixes.iter().map(|prefix| (Key::of(prefix.net), prefix)).collect();
        keys.sort_by_key(|listed| listed.0);
        let mut owners = vec![Owner::default()];
        let mut ranges = vec![Range { first: 0, owner: list.is_empty().then(Match::default) }];
        let mut around: Vec<(Key, Match)> = Vec::new();
        let close = |around: &mut Vec<(Key, Match)>, ranges: &mut Vec<Range>, before: u128| {
            while let Some((done, _)) = around.pop_if(|open| open.0.last() < before) {
                ranges.push(Range { first: done.last() + 1, owner: around.last().map(|open| open.1) });
            }
        };
        for (key, prefix) in keys {
            close(&mut around, &mut ranges, key.first());
            let (place, is_guarded) = (owners.len() as u32, !prefix.guards.is_empty());
            let has_ceiling = prefix.limits.ceiling_pps.or(prefix.limits.ceiling_bps).is_some();
            let found = Match {
                place,
                length: key.length(),
                is_exempt: prefix.limits.is_exempt,
                is_guarded,
                has_ceiling,
            };
            owners.push(Owner { limits: prefix.limits, guards: prefix.guards.clone() });
            ranges.push(Range { first: key.first(), owner: Some(found) });
            around.push((key, found));
        }
        close(&mut around, &mut ranges, u128::MAX);
        let start =
            |block: u128| ranges.partition_point(|range| range.first <= V4 + (block << 16)) as u32 - 1;
        let starts = if ranges.len() > 256 { (0..=1 << 16).map(start).collect() } else { Vec::new() };
        let fineness = owners.iter().map(|owner| fineness(&owner.limits)).fold(1.0, f32::min);
        Self { owners, guards, ranges, starts, fineness }
    }

    /// None if the list leaves the address out.
    #[inline]
    pub(crate) fn find(&self, address: u128) -> Option<Match> {
        let block = usize::try_from(address.wrapping_sub(V4) >> 16).unwrap_or(usize::MAX);
        let ranges = match self.starts.get(block..).unwrap_or_default() {
            &[first, last, ..] => &self.ranges[first as usize..=last as usize],
            _ => &self.ranges[..],
        };
        ranges[ranges.partition_point(|range| range.first <= address) - 1].owner
    }

    /// The longest prefix that covers all of `key`.
    pub(crate) fn owner_of(&self, key: Key) -> Option<Match> {
        let from = self.ranges.partition_point(|range| range.first <= key.first()) - 1;
        let inside = self.ranges[from..].iter().take_while(|range| range.first <= key.last());
        inside.filter_map(|range| range.owner).find(|owner| owner.length <= key.length())
    }

    pub(crate) fn owner(&self, found: Match) -> &Owner {
        &self.owners[found.place as usize]
    }

    pub(crate) fn guard(&self, place: u32) -> (Group, &[VantageId]) {
        let (group, vantages) = &self.guards[place as usize];
        (*group, vantages)
    }

    pub(crate) fn guard_places(&self) -> rustc_hash::FxHashMap<Group, u32> {
        self.guards.iter().map(|guard| guard.0).zip(0..).collect()
    }

    /// The lowest limit that any customer has, as a share of the default.
    pub(crate) fn fineness(&self) -> f32 {
        self.fineness
    }
}

fn fineness(limits: &Limits) -> f32 {
    // A ceiling limits downloads too, which are counted more coarsely than floods.
    let own = [limits.floor_pps, limits.floor_bps, limits.ceiling_pps, limits.ceiling_bps];
    let defaults = [FLOOR.pps, FLOOR.bps, CEILING.pps, CEILING.bps / 4.0];
    own.into_iter()
        .zip(defaults)
        .filter_map(|(own, default)| Some(own? as f32 / default))
        .fold(1.0, f32::min)
        .max(1e-3)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::net::Ipv4Addr;

    use floodwatch_model::groups::Listing;
    use ipnet::{IpNet, Ipv4Net};
    use proptest::prelude::*;

    use super::*;

    /// Few bits vary, so that prefixes nest and touch.
    fn prefix() -> impl Strategy<Value = IpNet> {
        let address = any::<u32>().prop_map(|bits| Ipv4Addr::from_bits(bits & 0x8183_8383));
        (address, 0..=32u8).prop_map(|(address, length)| Ipv4Net::new_assert(address, length).trunc().into())
    }

    proptest! {
        #[test]
        fn the_match_is_the_longest_prefix(listed in prop::collection::btree_set(prefix(), 1..400), sought in prefix()) {
            let listing = |&net: &IpNet| Listing { net, ..Listing::default() };
            let prefixes = Prefixes::new(&PrefixList::new(listed.iter().map(listing).collect()).unwrap());
            let longest = |listed: &BTreeSet<IpNet>, net: IpNet| {
                listed.iter().filter(|wider| wider.contains(&net)).map(|&wider| Key::of(wider).length()).max()
            };
            for address in [sought.network(), sought.broadcast()] {
                let found = prefixes.find(Key::of(address.into()).first());
                prop_assert_eq!(found.map(|it| it.length), longest(&listed, address.into()));
            }
            if let Some(owner) = prefixes.owner_of(Key::of(sought)) {
                prop_assert_eq!(Some(owner.length), longest(&listed, sought));
            }
        }
    }
}
