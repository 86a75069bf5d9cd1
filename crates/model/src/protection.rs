//! Which of the controllers' routes and rules are for which open attack.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;

use crate::attack::{AttackId, Vector};
use crate::mitigation::{Diversion, DiversionState};

/// Rows of `/v1/diversions` by their prefixes, so that each of 100,000 attacks finds its own in a few steps.
pub struct RouteIndex<'a> {
    rows: BTreeMap<IpNet, Vec<&'a Diversion>>,
    lengths: BTreeSet<u8>,
}

impl<'a> FromIterator<&'a Diversion> for RouteIndex<'a> {
    fn from_iter<I: IntoIterator<Item = &'a Diversion>>(all: I) -> Self {
        let mut rows = BTreeMap::<_, Vec<_>>::new();
        for row in all.into_iter().filter(|row| row.state != DiversionState::Withdrawn) {
            rows.entry(row.prefix.trunc()).or_default().push(row);
        }
        Self { lengths: rows.keys().map(IpNet::prefix_len).collect(), rows }
    }
}

impl<'a> RouteIndex<'a> {
    /// What is in force for an open attack, waits, or was refused. The widest prefix comes first.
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
        let found = RouteIndex::from_iter([&row]).of(&id, victim, &[Vector::Ntp]).count();
        assert_eq!(found, usize::from(expected), "{row:?}");
    }
}
