//! Which of the controllers' routes and rules are for which open attack.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;

use crate::attack::{AttackId, Vector};
use crate::groups::PrefixList;
use crate::mitigation::{Diversion, DiversionState};
use crate::sight::Sight;

/// Rows of `/v1/diversions` by their prefixes, so that each of 100,000 attacks finds its own in a few steps.
pub struct RouteIndex<'a> {
    rows: BTreeMap<IpNet, Vec<&'a Diversion>>,
    lengths: BTreeSet<u8>,
    list: &'a PrefixList,
}

impl<'a> RouteIndex<'a> {
    pub fn new(all: impl IntoIterator<Item = &'a Diversion>, list: &'a PrefixList) -> Self {
        let mut rows = BTreeMap::<_, Vec<_>>::new();
        for row in all.into_iter().filter(|row| row.state != DiversionState::Withdrawn) {
            rows.entry(row.prefix.trunc()).or_default().push(row);
        }
        Self { lengths: rows.keys().map(IpNet::prefix_len).collect(), rows, list }
    }

    /// What is in force for an open attack, waits, or was refused. The widest prefix comes first. A route for another
    /// customer inside a carpet does nothing for the carpet's customer, and is left out.
    pub fn of(
        &self,
        id: &AttackId,
        victim: IpNet,
        vectors: &[Vector],
    ) -> impl Iterator<Item = &'a Diversion> {
        let wider = self.lengths.range(..victim.prefix_len());
        let around =
            wider.filter_map(move |&length| self.rows.get(&IpNet::new(victim.addr(), length).ok()?.trunc()));
        let inside = self.rows.range(victim..).take_while(move |(prefix, _)| victim.contains(*prefix));
        let sight = Sight::of_victim(self.list, victim);
        // A carpet that is no one customer's is the concern of all who are under it.
        let is_one_customers = sight.is_a_customers() && sight.has_any_of(victim);
        let inside =
            inside.filter(move |(prefix, _)| !is_one_customers || sight.is_concerned_by(**prefix, victim));
        around
            .chain(inside.map(|(_, rows)| rows))
            .flatten()
            .copied()
            .filter(move |row| row.serves(id, vectors))
    }
}

impl Diversion {
    /// Whether it is for an attack that its prefix overlaps. A route that is out serves every flood, and so does a
    /// person's own rule, as far as anyone can tell. A policy's rule serves only the kind that it was made for.
    pub(crate) fn serves(&self, id: &AttackId, vectors: &[Vector]) -> bool {
        let is_for_all = self.rule.is_none() || (self.by.is_some() && self.attacks.is_empty());
        (is_for_all && self.since_ms.is_some())
            || self.attacks.contains(id)
            || self.merged_for.iter().any(|vector| vectors.contains(vector))
    }
}

#[test]
fn a_route_serves_every_flood_under_it_and_a_rule_only_its_own_kind() {
    use serde_json::json;
    let row = |prefix: &str, state: &str, more: serde_json::Value| {
        let mut row = json!({"prefix": prefix, "action": "divert", "state": state, "controller": "one",
            "attacks": ["r0-1-1"], "since_ms": (state != "queued").then_some(1)});
        row.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
        serde_json::from_value::<Diversion>(row).unwrap()
    };
    let rule = json!({"rule": "discard udp"});
    for (row, expected) in [
        (row("10.0.0.0/16", "held", json!({})), true),
        (row("10.0.1.128/25", "announced", json!({})), true),
        (row("10.0.2.0/24", "announced", json!({})), false),
        (row("10.0.0.0/16", "withdrawn", json!({})), false),
        (row("10.0.0.0/16", "queued", json!({})), false),
        (row("10.0.1.0/24", "queued", json!({"attacks": ["r0-2-1"]})), true),
        (row("10.0.1.0/24", "announced", rule), false),
        (row("10.0.1.0/24", "announced", json!({"rule": "discard udp", "by": "noc", "attacks": []})), true),
        (row("10.0.0.0/16", "announced", json!({"rule": "discard udp", "merged_for": ["ntp"]})), true),
        (row("10.0.0.0/16", "announced", json!({"rule": "discard udp", "merged_for": ["ssdp"]})), false),
    ] {
        let (id, victim) = ("r0-2-1".parse().unwrap(), "10.0.1.0/24".parse().unwrap());
        let found = RouteIndex::new([&row], &PrefixList::default()).of(&id, victim, &[Vector::Ntp]).count();
        assert_eq!(found, usize::from(expected), "{row:?}");
    }
}

#[test]
fn another_customers_route_inside_a_carpet_is_not_the_carpets() {
    let list =
        crate::sight::list_of(&[("10.0.0.0/22", "acme"), ("10.0.1.0/25", "bank"), ("10.0.1.128/25", "ACME")]);
    let rows = ["10.0.0.0/23", "10.0.0.7/32", "10.0.1.0/24", "10.0.1.7/32", "10.0.1.128/25"].map(|prefix| {
        let row = serde_json::json!({"prefix": prefix, "action": "divert", "state": "announced", "controller": "one",
            "attacks": ["r0-1-1"], "customer": "acme", "since_ms": 1});
        serde_json::from_value::<Diversion>(row).unwrap()
    });
    let (index, id) = (RouteIndex::new(&rows, &list), "r0-1-1".parse().unwrap());
    let of = |victim: &str| {
        Vec::from_iter(index.of(&id, victim.parse().unwrap(), &[]).map(|it| it.prefix.to_string()))
    };
    assert_eq!(of("10.0.0.0/22"), ["10.0.0.0/23", "10.0.0.7/32"]);
    assert_eq!(of("10.0.1.0/25"), ["10.0.0.0/23", "10.0.1.0/24", "10.0.1.7/32"]);
    assert_eq!([of("10.0.0.0/16").len(), of("10.0.1.0/24").len()], [5, 4], "no one customer's");
}
