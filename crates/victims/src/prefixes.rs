//! Finds an address's longest listed prefix.

use floodwatch_judge::victims::tiers::{CEILING, FLOOR};
use floodwatch_model::claim::Group;
use floodwatch_model::groups::{Limits, PrefixList};
use floodwatch_model::names::VantageId;
use ipnet::{IpNet, Ipv4Net, Ipv6Net};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::key::Key;

const V4: u128 = 0xffff << 32;

/// What the list says about some addresses.
#[derive(Clone, Debug, Default)]
pub struct Owner {
    pub limits: Limits,
    /// Places in [`Prefixes::guard`].
    pub guards: Vec<u32>,
    /// The next shorter listed prefix around it.
    around: Option<Match>,
}

/// An owner's place, and what each sample needs to know about it.
#[derive(Clone, Copy, Debug)]
pub struct Match {
    pub place: u32,
    /// The prefix's length, as in a [`Key`].
    pub length: u8,
    pub is_exempt: bool,
    pub is_guarded: bool,
    pub has_ceiling: bool,
    /// Its lowest limit, as a share of the default.
    pub fineness: f32,
}

impl Default for Match {
    fn default() -> Self {
        Self { place: 0, length: 0, is_exempt: false, is_guarded: false, has_ceiling: false, fineness: 1.0 }
    }
}

/// The prefix list, flattened into ranges that do not overlap.
pub struct Prefixes {
    list: PrefixList,
    owners: Vec<Owner>,
    guards: Vec<(Group, Vec<VantageId>)>,
    /// Each range's first address, and the longest prefix there. They lie apart, so that a search reads few lines.
    firsts: Vec<u128>,
    matches: Vec<Option<Match>>,
    /// The range in which each IPv4 /16 starts, so that a search among 200,000 takes a few steps.
    starts: Vec<u32>,
    /// The IPv4 address before each range, for the same search in a quarter of the memory.
    befores: Vec<u32>,
    /// The routers that are in any guard.
    guarding: FxHashSet<VantageId>,
    fineness: f32,
    digest: u64,
}

/// A list that has been replaced. It shares its rows with the present one, so that many can be kept.
pub(crate) struct FormerList {
    list: PrefixList,
    /// The outermost prefixes whose rows differ in the list that replaced it, sorted.
    changed: Vec<IpNet>,
}

impl Prefixes {
    pub fn new(list: &PrefixList) -> Self {
        let listed = list.guards();
        let place_of = |guard| listed.partition_point(|&other| other < guard) as u32;
        let guards = listed.iter().map(|guard| (Group::of(guard), guard.vantages.clone())).collect();
        let mut keys: Vec<_> = list.iter().map(|prefix| (Key::of(prefix.net), prefix)).collect();
        keys.sort_by_key(|listed| listed.0);
        // The first has all addresses if there is no list, and otherwise the open attacks that the list leaves out.
        let limits = Limits { is_exempt: !list.is_empty(), ..Limits::default() };
        let mut owners = vec![Owner { limits, ..Owner::default() }];
        let mut ranges = vec![(0, list.is_empty().then(Match::default))];
        let mut around: Vec<(Key, Match)> = Vec::new();
        let close = |around: &mut Vec<(Key, Match)>, ranges: &mut Vec<_>, before: u128| {
            while let Some((done, _)) = around.pop_if(|open| open.0.last() < before) {
                ranges.push((done.last() + 1, around.last().map(|open| open.1)));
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
                fineness: fineness(&prefix.limits),
            };
            let (limits, guards) = (prefix.limits, prefix.guards.iter().map(place_of).collect());
            owners.push(Owner { limits, guards, around: around.last().map(|open| open.1) });
            ranges.push((key.first(), Some(found)));
            around.push((key, found));
        }
        close(&mut around, &mut ranges, u128::MAX);
        // Of those that start together, only the last has any address.
        let (firsts, matches): (Vec<_>, Vec<_>) =
            ranges.chunk_by(|a, b| a.0 == b.0).map(|same| same[same.len() - 1]).unzip();
        let start = |block: u128| firsts.partition_point(|&first| first <= V4 + (block << 16)) as u32 - 1;
        let starts = if firsts.len() > 256 { (0..=1 << 16).map(start).collect() } else { Vec::new() };
        let befores = firsts.iter().map(|first| first.wrapping_sub(1) as u32).collect();
        let guarding = listed.iter().flat_map(|guard| &guard.vantages).copied().collect();
        let fineness = owners.iter().map(|owner| fineness(&owner.limits)).fold(1.0, f32::min);
        let counted =
            |found: &Option<Match>| found.filter(|it| !it.is_exempt).map_or(0, |it| 1 + u64::from(it.length));
        let ranges = firsts.iter().zip(&matches);
        let digest =
            ranges.fold(0, |digest, (&first, found)| Key::host(first).digest(digest ^ counted(found)));
        Self {
            list: list.clone(),
            owners,
            guards,
            firsts,
            matches,
            starts,
            befores,
            guarding,
            fineness,
            digest,
        }
    }

    /// None if the list leaves the address out.
    #[inline]
    pub(crate) fn find(&self, address: u128) -> Option<Match> {
        let block = usize::try_from(address.wrapping_sub(V4) >> 16).unwrap_or(usize::MAX);
        self.matches[match self.starts.get(block..).unwrap_or_default() {
            &[first, last, ..] => {
                let later = &self.befores[first as usize + 1..last as usize + 1];
                first as usize + later.partition_point(|&before| before < address as u32)
            }
            _ => self.range_of(address),
        }]
    }

    #[inline]
    fn range_of(&self, address: u128) -> usize {
        self.firsts.partition_point(|&first| first <= address) - 1
    }

    /// The longest prefix that covers all of `key`.
    pub(crate) fn owner_of(&self, key: Key) -> Option<Match> {
        let longest = self.find(key.first())?;
        [longest].into_iter().chain(self.around(longest)).find(|owner| owner.length <= key.length())
    }

    #[inline]
    pub(crate) fn is_guarding(&self, vantage: VantageId) -> bool {
        self.guarding.contains(&vantage)
    }

    pub(crate) fn owner(&self, found: Match) -> &Owner {
        &self.owners[found.place as usize]
    }

    pub(crate) fn guard(&self, place: u32) -> (Group, &[VantageId]) {
        let (group, vantages) = &self.guards[place as usize];
        (*group, vantages)
    }

    pub(crate) fn guard_places(&self) -> FxHashMap<Group, u32> {
        self.guards.iter().map(|guard| guard.0).zip(0..).collect()
    }

    /// The listed prefixes around `owner`, longest first.
    pub(crate) fn around(&self, owner: Match) -> impl Iterator<Item = Match> {
        std::iter::successors(self.owner(owner).around, |&found| self.owner(found).around)
    }

    /// What the tracker must remember of this list once it has gone on to `next`.
    pub(crate) fn replaced_by(&self, next: &Self) -> FormerList {
        let mut changed: Vec<IpNet> = match self.list.is_empty() == next.list.is_empty() {
            true => self.list.diff(&next.list).into_iter().map(|row| row.net).collect(),
            false => vec![Ipv4Net::default().into(), Ipv6Net::default().into()],
        };
        changed.dedup_by(|inner, outer| outer.contains(&*inner));
        FormerList { list: self.list.clone(), changed }
    }

    /// Whether some address counts for `key` that did not under the `former` list.
    pub(crate) fn has_added_to(&self, key: Key, former: &FormerList) -> bool {
        let mut borders = former.changed_parts_of(key.net()).flat_map(|part| self.borders_in(part, former));
        borders.any(|address| self.has_added_at(address, key, former))
    }

    /// Whether it has for any key.
    pub(crate) fn has_added(&self, former: &FormerList) -> bool {
        former.changed.iter().flat_map(|&net| self.borders_in(net, former)).any(|address| {
            let (host, owner) = (Key::host(address), self.find(address));
            let mut keys = owner.into_iter().flat_map(|owner| host.blocks(owner.length).chain([host]));
            keys.any(|key| self.has_added_at(address, key, former))
        })
    }

    fn has_added_at(&self, address: u128, key: Key, former: &FormerList) -> bool {
        let host = Key::host(address);
        let counts = |owner: Match| {
            !owner.is_exempt && (key.is_host() || host.blocks(owner.length).any(|it| it == key))
        };
        self.find(address).is_some_and(counts) && !former.owner_of(host).is_some_and(counts)
    }

    /// The first address of `net`, and each at which either list changes its longest prefix.
    fn borders_in(&self, net: IpNet, former: &FormerList) -> impl Iterator<Item = u128> {
        let (first, last) = (Key::of(net).first(), Key::of(net).last());
        let own = &self.firsts[self.range_of(first) + 1..=self.range_of(last)];
        let rows = former.list.within(net).map(|row| Key::of(row.net));
        let others = rows.flat_map(move |row| [row.first(), row.last().saturating_add(1).min(last)]);
        [first].into_iter().chain(own.iter().copied()).chain(others)
    }

    /// The same for lists under which each key has the same addresses. It is stored.
    pub(crate) fn digest(&self) -> u64 {
        self.digest
    }

    /// The lowest limit of the address's owner, as a share of the default. Most lists need no search for that.
    #[inline]
    pub(crate) fn fineness_at(&self, address: u128) -> f32 {
        if self.fineness < 1.0 { self.find(address).map_or(1.0, |owner| owner.fineness) } else { 1.0 }
    }

    /// The lowest limit that any customer has, as a share of the default.
    pub(crate) fn fineness(&self) -> f32 {
        self.fineness
    }
}

impl FormerList {
    /// Only the match's length, and whether it is exempt, are filled in.
    pub(crate) fn owner_of(&self, key: Key) -> Option<Match> {
        let row = self.list.longest(key.net());
        let found = row.map(|row| Match {
            length: Key::of(row.net).length(),
            is_exempt: row.limits.is_exempt,
            ..Match::default()
        });
        found.or(self.list.is_empty().then(Match::default))
    }

    fn changed_parts_of(&self, net: IpNet) -> impl Iterator<Item = IpNet> {
        let (before, after) = self.changed.split_at(self.changed.partition_point(|&changed| changed < net));
        let whole = before.last().filter(|wider| wider.contains(&net)).map(|_| net);
        whole.into_iter().chain(after.iter().copied().take_while(move |part| net.contains(part)))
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
    use proptest::prelude::*;

    use super::*;

    /// Few bits vary, so that prefixes nest and touch.
    fn prefix() -> impl Strategy<Value = IpNet> {
        let address = any::<u32>().prop_map(|bits| Ipv4Addr::from_bits(bits & 0x8183_8383));
        (address, 0..=32u8).prop_map(|(address, length)| Ipv4Net::new_assert(address, length).trunc().into())
    }

    proptest! {
        #[test]
        fn looking_only_at_the_changed_rows_finds_all_that_a_walk_over_both_lists_does(
            rows in prop::collection::btree_map(prefix(), [0..6u8, 0..6], 0..12),
            sought in prefix(),
        ) {
            let [old, new] = [0, 1].map(|side| {
                let listed = rows.iter().filter(|(_, kinds)| kinds[side] > 1).map(|(&net, kinds)| {
                    let limits = Limits { is_exempt: kinds[side] == 2, ..Limits::default() };
                    Listing { net, limits, ..Listing::default() }
                });
                Prefixes::new(&PrefixList::new(listed.collect()).unwrap())
            });
            let counts = |list: &Prefixes, address, key: Key| {
                let has = |owner: Match| key.is_host() || Key::host(address).blocks(owner.length).any(|it| it == key);
                key.contains(Key::host(address)) && list.find(address).is_some_and(|it| !it.is_exempt && has(it))
            };
            let (former, host) = (old.replaced_by(&new), Key::host(Key::of(sought).first()));
            for key in host.blocks(0).chain([host]).chain(rows.keys().map(|&net| Key::of(net))) {
                let mut addresses = old.firsts.iter().chain(&new.firsts).copied().chain([key.first()]);
                let is_added = addresses.any(|it| counts(&new, it, key) && !counts(&old, it, key));
                prop_assert_eq!(new.has_added_to(key, &former), is_added);
                prop_assert!(!is_added || new.has_added(&former));
            }
        }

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
            prop_assert_eq!(prefixes.owner_of(Key::of(sought)).map(|it| it.length), longest(&listed, sought));
        }
    }
}
