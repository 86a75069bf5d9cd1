//! One row for a victim that several regions see at once, since people want the total.

use std::collections::HashMap;

use ipnet::IpNet;

use crate::attack::Attack;
use crate::time::UnixMs;

/// Each row stands where its first attack did. A row's attacks are of different regions, and were all on at some moment.
pub fn rows<'a>(attacks: impl IntoIterator<Item = &'a Attack>) -> Vec<Vec<&'a Attack>> {
    let (mut rows, mut by_victim) = (Vec::<Vec<&Attack>>::new(), HashMap::<IpNet, Vec<usize>>::new());
    for attack in attacks {
        let Some(victim) = attack.victim else {
            rows.push(vec![attack]);
            continue;
        };
        let places = by_victim.entry(victim).or_default();
        match places.iter().rfind(|&&place| rows[place].iter().all(|other| add_up(attack, other))) {
            Some(&place) => rows[place].push(attack),
            None => {
                places.push(rows.len());
                rows.push(vec![attack]);
            }
        }
    }
    rows
}

fn add_up(one: &Attack, other: &Attack) -> bool {
    let end = |attack: &Attack| attack.ended_ms.unwrap_or(UnixMs(u64::MAX));
    one.region != other.region && one.began_ms <= end(other) && other.began_ms <= end(one)
}
