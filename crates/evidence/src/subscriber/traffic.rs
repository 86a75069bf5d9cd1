//! Sorts the headers of all of a prefix's traffic for those who mine or try rules, and says whose calm is missing. Nothing
//! of it is stored.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::attack::Attack;
use floodwatch_model::groups::Prefix;
use floodwatch_model::header::{AttackHeaders, GroupHeaders, Header};
use floodwatch_model::names::VantageId;
use floodwatch_model::topology::Topology;
use floodwatch_tracker::FloodTest;
use ipnet::IpNet;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::Reading;
use crate::thinning::{thin, thin_calm};
use crate::wire::{CALM_HEADERS, Search, Subject};

/// The groups share twice a sender's calm headers, but each keeps at least so many.
const LEAST_CALM_HEADERS: usize = CALM_HEADERS / 8;

/// The answer about an attack's victim.
pub fn traffic_of(reading: Reading, attack: &Attack, topology: &Topology) -> AttackHeaders {
    let Some(victim) = attack.victim else { return AttackHeaders::default() };
    let mut test = FloodTest::new(victim);
    test.add(attack.vectors.iter().copied().collect(), &attack.source_ports);
    let rows = topology.expected().rows().iter().filter(|row| {
        attack.began_ms < row.expires_ms && (row.prefix.contains(&victim) || victim.contains(&row.prefix))
    });
    AttackHeaders {
        expected: rows.map(|row| row.traffic).collect(),
        ..Groups { topology, prefix: victim, is_trial: false }.sort(reading, &test, attack.began_ms.0)
    }
}

/// The answer to a search.
pub fn calm_of(reading: Reading, Search { prefix, rule, .. }: Search, topology: &Topology) -> AttackHeaders {
    Groups { topology, prefix, is_trial: rule.is_some() }.sort(reading, &FloodTest::new(prefix), 0)
}

/// The groups within which liars are counted: the prefix's guards, and otherwise cells.
struct Groups<'a> {
    topology: &'a Topology,
    prefix: IpNet,
    /// A trial is judged address by address, and so by the guards of each address.
    is_trial: bool,
}

impl Groups<'_> {
    fn sort(&self, reading: Reading, test: &FloodTest, seed: u64) -> AttackHeaders {
        let (mut groups, rng) = (BTreeMap::<String, GroupHeaders>::new(), &mut SmallRng::seed_from_u64(seed));
        let is_nearby = reading.traffic.contains_key(&Subject::NearbyCalm);
        for (subject, by_set) in reading.traffic {
            let mut headers = Vec::from_iter(by_set.into_values().flatten());
            if !subject.is_calm() {
                thin(&mut headers, 2 * subject.headers(), rng);
            }
            for mut header in headers {
                header.weight /= Subject::RATE_PERIOD.as_secs_f32();
                let Some((name, size)) = self.group_of(&header) else { continue };
                let liars = self.topology.tolerance().liars(size);
                let group =
                    groups.entry(name).or_insert_with(|| GroupHeaders { liars, ..Default::default() });
                match subject.is_calm() {
                    true => {
                        group.calm.push(header);
                        group.calm_middles_ms.extend(reading.calm_middles.get_key_value(&header.vantage));
                    }
                    false if test.selects(&header.to_sample()) => group.flood.push(header),
                    false => group.other.push(header),
                }
            }
        }
        // Each group is thinned by itself, so that a busy region hides no quiet one's service. The smallest go first,
        // and leave their spare room to the others.
        let mut calms =
            Vec::from_iter(groups.values_mut().map(|group| &mut group.calm).filter(|_| !self.is_trial));
        calms.sort_by_key(|calm| calm.len());
        let (count, mut room) = (calms.len(), 2 * CALM_HEADERS);
        for (place, calm) in calms.into_iter().enumerate() {
            thin_calm(calm, (room / (count - place)).max(LEAST_CALM_HEADERS), self.topology.prefixes(), rng);
            room = room.saturating_sub(calm.len());
        }
        let unheard = reading.heard.map(|heard| match !is_nearby && self.is_heard_at_guards(&heard) {
            true => BTreeSet::new(),
            false => self.unheard(&heard),
        });
        AttackHeaders { groups, unheard, crowded: reading.is_crowded, ..AttackHeaders::default() }
    }

    /// Its name, and how many routers it has.
    fn group_of(&self, header: &Header) -> Option<(String, usize)> {
        let net = if self.is_trial { header.destination.into() } else { self.prefix };
        let guard = self.topology.prefixes().longest(net).and_then(|row| {
            let place = row.guards.iter().position(|guard| guard.vantages.contains(&header.vantage))?;
            Some((self.guard_name(row, place), row.guards[place].vantages.len()))
        });
        guard.or_else(|| {
            self.topology.seat(header.vantage).map(|(cell, _)| (cell.name.to_string(), cell.roster.len()))
        })
    }

    fn guard_name(&self, row: &Prefix, place: usize) -> String {
        match row.net.contains(&self.prefix) {
            true => format!("guard {}", place + 1),
            false => format!("guard {} of {}", place + 1, row.net),
        }
    }

    /// Guards carry all of their prefix's traffic. So if every address has guards, and each is heard, a silent cell hides
    /// nothing.
    fn is_heard_at_guards(&self, heard: &BTreeSet<VantageId>) -> bool {
        let is_heard = |row: &Prefix| {
            !row.guards.is_empty() && row.guards.iter().all(|guard| !self.is_unheard(&guard.vantages, heard))
        };
        let rows = self.topology.prefixes();
        rows.longest(self.prefix).is_some_and(is_heard) && rows.within(self.prefix).all(is_heard)
    }

    fn is_unheard(&self, routers: &[VantageId], heard: &BTreeSet<VantageId>) -> bool {
        routers.iter().filter(|router| !heard.contains(router)).count()
            > self.topology.tolerance().liars(routers.len())
    }

    /// A group is heard if all but f of its routers are, so that no silent liar keeps a rule waiting.
    fn unheard(&self, heard: &BTreeSet<VantageId>) -> BTreeSet<String> {
        let (mut unheard, mut lacks_any) = (BTreeSet::new(), false);
        for cell in self.topology.cells() {
            let routers = Vec::from_iter(cell.roster.iter().map(|seat| seat.vantage));
            unheard.extend(self.is_unheard(&routers, heard).then(|| cell.name.to_string()));
            lacks_any |= routers.iter().any(|router| !heard.contains(router));
        }
        // A trial's prefix may hold very many rows, and one name is enough to say that it is not over.
        let rows = self.topology.prefixes();
        let inside = rows.within(self.prefix).take_while(|_| self.is_trial && lacks_any);
        let mut guards = rows.longest(self.prefix).into_iter().chain(inside).flat_map(|row| {
            row.guards.iter().enumerate().map(move |(place, guard)| (row, place, &guard.vantages))
        });
        let guard = guards.find(|(.., routers)| self.is_unheard(routers, heard));
        unheard.extend(guard.map(|(row, place, _)| self.guard_name(row, place)));
        unheard
    }
}
