//! Which rows and maintenance a zone lacks: those for which another zone has a write with a higher stamp.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_config::Configuration;
use floodwatch_model::expected::ExpectationKey;
use floodwatch_model::names::{VantageId, ZoneName};
use floodwatch_model::time::UnixMs;
use floodwatch_record::{Schedule, Window};
use ipnet::IpNet;

use super::view::View;

/// For each key, the highest stamp and the zone that has it.
struct Newest<K>(BTreeMap<K, (u64, usize)>);

impl<K: Ord> Newest<K> {
    fn of(writes: impl Iterator<Item = (K, u64, usize)>) -> Self {
        let mut newest = BTreeMap::<K, (u64, usize)>::new();
        for (key, stamp, zone) in writes {
            let own = newest.entry(key).or_insert((stamp, zone));
            *own = if stamp > own.0 { (stamp, zone) } else { *own };
        }
        Self(newest)
    }

    fn by_zone(self) -> Vec<(usize, K)> {
        let mut keys = Vec::from_iter(self.0.into_iter().map(|(key, (_, zone))| (zone, key)));
        keys.sort_by_key(|&(zone, _)| zone);
        keys
    }
}

/// Each with the zone that has its newest write from a hub. Removals come first, since they make room.
pub fn prefixes_owed(own: &Configuration, others: &[(usize, &Configuration)]) -> Vec<(usize, IpNet)> {
    let writes = own.writes();
    let newer = others.iter().flat_map(|&(zone, other)| {
        let theirs = other.writes();
        let differences = writes.prefixes_from_hubs().diff(theirs.prefixes_from_hubs());
        let rows = differences.into_iter().filter_map(|it| Some((it.net, it.new?.stamp, zone)));
        Vec::from_iter(rows.filter(|&(net, stamp, _)| stamp > writes.of_prefix(net).stamp))
    });
    let (mut owed, others) = (Newest::of(newer).by_zone(), BTreeMap::from_iter(others.iter().copied()));
    let is_addition = |(zone, net): &(usize, IpNet)| others[zone].in_force().prefixes.get(*net).is_some();
    owed.sort_by_cached_key(is_addition);
    let (removals, list) = (owed.partition_point(|it| !is_addition(it)), &own.in_force().prefixes);
    // An empty list protects all addresses, so it must not arise between two parts.
    if removals < owed.len()
        && owed[..removals].iter().filter(|it| list.get(it.1).is_some()).count() == list.len()
    {
        owed[..=removals].rotate_right(1);
    }
    owed
}

pub fn expected_owed(
    own: &Configuration,
    others: &[(usize, &Configuration)],
) -> Vec<(usize, ExpectationKey)> {
    let own = own.expected();
    let theirs = Vec::from_iter(others.iter().map(|&(zone, other)| (zone, other.expected())));
    let writes = theirs.iter().flat_map(|(zone, rows)| {
        rows.entries().iter().filter(|(_, it)| it.is_from_hub).map(|(&key, it)| (key, it.write.stamp, *zone))
    });
    Newest::of(writes.filter(|(key, stamp, _)| *stamp > own.last_write(key).stamp)).by_zone()
}

/// The routers that the zone still has, though a hub has since removed them or put them in another. A zone that does not
/// know of this one yet cannot speak of its routers.
pub fn routers_owed(
    name: &ZoneName,
    own: &Configuration,
    others: &[(usize, &Configuration)],
) -> Vec<(usize, VantageId)> {
    let (writes, roster) = (own.writes(), own.in_force().vantages());
    let others = others.iter().filter(|(_, other)| other.in_force().zone_keys.contains_key(name));
    let newer = others.flat_map(|&(zone, other)| {
        Vec::from_iter(other.writes().routers_from_hubs().map(|(vantage, stamp)| (vantage, stamp, zone)))
    });
    Newest::of(newer.filter(|&(it, stamp, _)| roster.contains(&it) && stamp > writes.of_router(it).stamp))
        .by_zone()
}

impl View {
    /// Every zone keeps every router's maintenance, so that a router finds its own wherever it moves.
    pub fn maintenance_owed(&self, to: usize, sources: &[bool]) -> Vec<(usize, VantageId)> {
        let own = &self.zones[to].maintenance_writes;
        let is_newer = |&(vantage, stamp, zone): &_| {
            sources[zone] && own.get(&vantage).is_none_or(|last| last.stamp < stamp)
        };
        Newest::of(self.maintenance_writes().filter(is_newer)).by_zone()
    }

    /// Each router's maintenance by its newest write, with the oldest window first.
    pub fn maintenance(&self) -> Schedule {
        let Newest(newest) = Newest::of(self.maintenance_writes());
        let mut windows = BTreeMap::<(u64, UnixMs), Window>::new();
        for (index, zone) in self.zones.iter().enumerate() {
            for window in &zone.maintenance.windows {
                for &vantage in window.vantages.iter().filter(|it| newest[it].1 == index) {
                    let empty = || Window { vantages: BTreeSet::new(), ..window.clone() };
                    windows
                        .entry((newest[&vantage].0, window.until))
                        .or_insert_with(empty)
                        .vantages
                        .insert(vantage);
                }
            }
        }
        Schedule { windows: windows.into_values().collect(), ..Schedule::default() }
    }

    fn maintenance_writes(&self) -> impl Iterator<Item = (VantageId, u64, usize)> {
        let zones = self.zones.iter().enumerate();
        zones.flat_map(|(index, zone)| {
            zone.maintenance_writes.iter().map(move |(&it, last)| (it, last.stamp, index))
        })
    }
}
