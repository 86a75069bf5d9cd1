//! Sorts the headers of all of a victim's traffic for those who mine or try rules. Nothing of it is stored.

use std::collections::BTreeMap;

use floodwatch_model::attack::Attack;
use floodwatch_model::groups::Guard;
use floodwatch_model::header::{AttackHeaders, GroupHeaders};
use floodwatch_model::names::VantageId;
use floodwatch_model::topology::Topology;
use floodwatch_tracker::FloodTest;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::Reading;
use crate::thinning::thin;
use crate::wire::Subject;

/// By the groups within which liars are counted: the victim's guards, and otherwise cells.
pub fn traffic_of(reading: Reading, attack: &Attack, topology: &Topology) -> AttackHeaders {
    let Some(victim) = attack.victim else { return AttackHeaders::default() };
    let guards = topology.prefixes().longest(victim).map_or(&[][..], |row| &row.guards);
    let group_of = |router: VantageId| {
        let is_its = |(_, guard): &(usize, &Guard)| guard.vantages.contains(&router);
        let guard = guards.iter().enumerate().find(is_its);
        let guard = guard.map(|(place, guard)| (format!("guard {}", place + 1), guard.vantages.len()));
        guard.or_else(|| topology.seat(router).map(|(cell, _)| (cell.name.to_string(), cell.roster.len())))
    };
    let mut test = FloodTest::new(victim);
    test.add(attack.vectors.iter().copied().collect(), &attack.source_ports);
    let mut groups = BTreeMap::<String, GroupHeaders>::new();
    for (subject, by_set) in reading.traffic {
        let mut headers = Vec::from_iter(by_set.into_values().flatten());
        thin(&mut headers, 2 * subject.headers(), &mut SmallRng::seed_from_u64(attack.began_ms.0));
        for mut header in headers {
            header.weight /= Subject::RATE_PERIOD.as_secs_f32();
            let Some((name, size)) = group_of(header.vantage) else { continue };
            let liars = topology.tolerance().liars(size);
            let group = groups.entry(name).or_insert_with(|| GroupHeaders { liars, ..Default::default() });
            match subject != Subject::Recent {
                true => group.calm.push(header),
                false if test.selects(&header.to_sample()) => group.flood.push(header),
                false => group.other.push(header),
            }
        }
    }
    AttackHeaders { groups }
}
