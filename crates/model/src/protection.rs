//! Which of the controllers' routes and rules are for which attack, and how much of it they are known to stop.
//!
//! Messages, reports, the list of customers and the page all take their word from [`Protection::of`].

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::attack::{Attack, AttackId, Vector};
use crate::flowspec::{Match, bare_syns, cover, packets_of};
use crate::groups::PrefixList;
use crate::mitigation::{ControllerStatus, Diversion, DiversionPage, DiversionState};
use crate::sight::Sight;
use crate::time::UnixMs;

/// How much of a flood is dropped, limited or diverted by what outputs have taken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Protection {
    /// No output has a route for it, or a rule that can match it.
    #[default]
    None,
    /// An output may still have its route or rule. Or a rule that was not made for it may match it.
    Unknown,
    /// Some of its addresses or packets are not known to be covered.
    Part,
    Whole,
}

/// What decides which routes and rules stop an attack.
#[derive(Clone, Copy, Debug)]
pub struct Threat<'a> {
    pub id: &'a AttackId,
    pub victim: IpNet,
    pub vectors: &'a [Vector],
    pub began_ms: UnixMs,
}

impl<'a> Threat<'a> {
    /// None for a flood on whole links.
    pub fn of(attack: &'a Attack) -> Option<Self> {
        Some(Self {
            id: &attack.id,
            victim: attack.victim?,
            vectors: &attack.vectors,
            began_ms: attack.began_ms,
        })
    }
}

/// Whether an output has a route or rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    Present,
    /// It has had it, but its session or its controller is down, or the withdrawal is under way.
    InDoubt,
    Absent,
}

impl Protection {
    /// Whether any of the flood is known to be stopped.
    pub fn is_some(self) -> bool {
        self >= Self::Part
    }

    /// `rows` are those that overlap the victim and serve the flood.
    pub fn of(threat: Threat, rows: &[(&Diversion, Presence)]) -> Self {
        // A policy's rules are enough only if their controller has nothing more to ask for.
        let wanting = rows.iter().filter(|(row, _)| row.is_lacking_for(threat));
        let wanting = BTreeSet::from_iter(wanting.map(|(row, _)| &row.controller));
        let is_enough = |row: &Diversion| row.is_a_persons() || !wanting.contains(&row.controller);
        let present = || {
            let present = rows.iter().filter(|(_, it)| *it == Presence::Present).map(|(row, _)| *row);
            present.filter(|row| is_enough(row) || !row.is_a_guess())
        };
        let routes = present().filter(|row| row.stops_everything()).map(|row| row.prefix);
        if is_covered(threat.victim, routes.clone()) {
            return Self::Whole;
        }
        let rules = Vec::from_iter(present().filter_map(|row| Some((row, row.route()?.treatment.filter()?))));
        let vectors = if rules.is_empty() { &[] } else { threat.vectors };
        let fixed = cover(vectors, &[], false).matches;
        let (mut is_whole, mut is_part) = (!vectors.is_empty(), false);
        for &vector in vectors {
            // A rule that was mined from the flood's own packets need not match all others of its vector.
            let is_mined =
                |row: &Diversion, rule| row.is_against(threat.id, &[vector]) && !fixed.contains(rule);
            for kind in packets_of(vector) {
                let stopping = rules.iter().filter(|(row, rule)| rule.includes(kind) || is_mined(row, rule));
                is_part |= stopping.clone().next().is_some();
                let enough = stopping.filter(|(row, _)| is_enough(row)).map(|(row, _)| row.prefix);
                is_whole = is_whole && is_covered(threat.victim, routes.clone().chain(enough));
            }
        }
        // A controller that starts later gives an old order a new date.
        let is_older = |row: &Diversion| {
            let is_same = |own: &Diversion| (own.prefix, &own.rule) == (row.prefix, &row.rule);
            rows.iter().any(|(own, _)| is_same(own) && own.since_ms.is_some_and(|at| at < threat.began_ms))
        };
        if is_whole {
            Self::Whole
        } else if is_part
            || present().any(|row| row.is_answer_to(threat) || row.is_a_persons() && !is_older(row))
        {
            Self::Part
        } else if rows.iter().any(|(_, it)| *it != Presence::Absent) {
            Self::Unknown
        } else {
            Self::None
        }
    }
}

fn is_covered(victim: IpNet, prefixes: impl Iterator<Item = IpNet> + Clone) -> bool {
    let contains = |prefix: IpNet| prefix.contains(&victim);
    let pieces = prefixes.clone();
    prefixes.into_iter().any(contains) || {
        let pieces = Vec::from_iter(pieces);
        pieces.len() > 1 && IpNet::aggregate(&pieces).into_iter().any(contains)
    }
}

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

    /// Of an open attack. A controller that `is_silent` may have withdrawn what it last reported.
    pub fn protection(&self, threat: Threat, is_silent: impl Fn(&str) -> bool) -> Protection {
        let rows = self.of(threat.id, threat.victim, threat.vectors);
        Protection::of(
            threat,
            &Vec::from_iter(rows.map(|row| (row, row.presence(is_silent(&row.controller))))),
        )
    }

    /// Of an open attack, by the last reports of these controllers.
    pub fn reported_protection(&self, attack: &Attack, controllers: &[ControllerStatus]) -> Protection {
        let is_silent = |name: &str| controllers.iter().any(|own| own.name == name && !own.up);
        Threat::of(attack).map_or(Protection::None, |threat| self.protection(threat, is_silent))
    }
}

impl DiversionPage {
    /// Without the withdrawn ones.
    pub fn rows(&self) -> impl Iterator<Item = &Diversion> {
        self.diversions.iter().chain(&self.waiting).map(|row| &**row)
    }

    pub fn add_protection(&mut self, open: impl IntoIterator<Item = Attack>, list: &PrefixList) {
        let index = RouteIndex::new(self.rows(), list);
        let judge = |attack: Attack| {
            let protection = index.reported_protection(&attack, &self.controllers);
            (attack.id, protection)
        };
        self.protection = Some(open.into_iter().map(judge).collect());
    }
}

impl Diversion {
    /// Whether it bears on an attack that its prefix overlaps. A route that is out does on every flood, and a rule on
    /// those that it can match. Before 0.9.0 a row did not say which those are, and a person's rule counted for all.
    pub(crate) fn serves(&self, id: &AttackId, vectors: &[Vector]) -> bool {
        let is_for_all = self.rule.is_none() || self.taken_ms.is_unrecorded() && self.is_a_persons();
        self.is_made_for(id, vectors) || self.since_ms.is_some() && (is_for_all || self.can_match(vectors))
    }

    pub(crate) fn presence(&self, is_controller_silent: bool) -> Presence {
        match self.was_taken() {
            true if self.is_at_output() && !is_controller_silent => Presence::Present,
            true => Presence::InDoubt,
            false => Presence::Absent,
        }
    }

    fn is_made_for(&self, id: &AttackId, vectors: &[Vector]) -> bool {
        self.attacks.contains(id) || self.merged_for.iter().any(|vector| vectors.contains(vector))
    }

    fn can_match(&self, vectors: &[Vector]) -> bool {
        self.matches.iter().any(|vector| vectors.contains(vector))
    }

    pub(crate) fn is_a_persons(&self) -> bool {
        self.by.is_some() && self.attacks.is_empty()
    }

    /// A rule that was stored before 0.9.0 keeps the credit that it had.
    fn stops_everything(&self) -> bool {
        let is_partial = self.reason.as_ref().is_some_and(|reason| reason.starts_with(Self::PARTLY));
        (self.rule.is_none() || self.taken_ms.is_unrecorded()) && !is_partial
    }

    fn is_against(&self, id: &AttackId, vectors: &[Vector]) -> bool {
        self.can_match(vectors) && self.is_made_for(id, vectors)
    }

    /// Whether it is a route, or a policy's rule against the flood.
    fn is_answer_to(&self, threat: Threat) -> bool {
        self.rule.is_none() || self.stops_everything() || self.is_against(threat.id, threat.vectors)
    }

    /// Whether it is the rule for bare SYNs. That goes out before any sample is read, and may match none of the flood.
    fn is_a_guess(&self) -> bool {
        let is_bare = |rule| {
            Match { source_port: None, destination_port: None, ..rule }
                == bare_syns(self.prefix.addr().is_ipv6())
        };
        self.route().and_then(|route| route.treatment.filter()).is_some_and(is_bare)
    }

    /// Whether the flood needs it, and it waits or is refused. A spare rule is not needed.
    fn is_lacking_for(&self, Threat { id, vectors, .. }: Threat) -> bool {
        !self.state.is_in_force()
            && self.state != DiversionState::Withdrawn
            && self.is_made_for(id, vectors)
            && (self.matches.is_empty() || self.can_match(vectors))
    }
}

#[test]
fn a_flood_is_protected_only_as_far_as_rules_that_were_taken_are_known_to_match_it() {
    use Protection::{None, Part, Unknown, Whole};
    use serde_json::{Value, json};
    let of = |vectors: &[Vector], rows: &[(&str, Value)]| {
        let row = |(words, more): &(&str, Value)| {
            let treatment: crate::route::Treatment = words.parse().unwrap();
            let mut row = json!({"prefix": "10.0.0.0/23", "action": treatment.action(), "rule": treatment.listed_rule(),
                "matches": treatment.filter().map_or(Vec::new(), |rule| rule.vectors()), "state": "announced",
                "controller": "one", "attacks": [], "by": "noc", "since_ms": 1, "taken_ms": 2});
            row.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
            serde_json::from_value::<Diversion>(row).unwrap()
        };
        let (rows, id) = (Vec::from_iter(rows.iter().map(row)), &"r0-1-1".parse().unwrap());
        let threat = Threat { id, victim: "10.0.0.0/23".parse().unwrap(), vectors, began_ms: UnixMs(50) };
        RouteIndex::new(&rows, &PrefixList::default()).protection(threat, |name| name == "silent")
    };
    let (plain, own) = (|| json!({}), || json!({"by": null, "attacks": ["r0-1-1"]}));
    let half = |prefix: &str| ("divert", json!({"prefix": prefix}));
    let refusal =
        ("divert", json!({"state": "refused", "attacks": ["r0-1-1"], "since_ms": null, "taken_ms": null}));
    let bare = format!("discard {}", bare_syns(false));
    let (syn, ntp) = (&[Vector::Syn][..], &[Vector::Ntp][..]);
    for (vectors, rows, expected) in [
        (syn, vec![("divert", plain())], Whole),
        (syn, vec![half("10.0.0.0/24")], Part),
        (syn, vec![half("10.0.0.0/24"), half("10.0.1.0/24")], Whole),
        (syn, vec![("divert", json!({"reason": "partly diverted: some are not"}))], Part),
        (syn, vec![("divert", json!({"state": "withdrawing", "taken_ms": null}))], None),
        (syn, vec![("divert", json!({"state": "withdrawing"}))], Unknown),
        (syn, vec![("divert", json!({"state": "sending"}))], Unknown),
        (syn, vec![("divert", json!({"controller": "silent"}))], Unknown),
        (syn, vec![("discard udp from port 11211", plain())], None),
        (syn, vec![("discard tcp syn", plain()), refusal.clone()], Whole),
        (syn, vec![("discard tcp to port 80", plain())], Unknown),
        (syn, vec![("discard tcp to port 80", json!({"since_ms": 60}))], Part),
        (syn, vec![("discard tcp to port 80", own())], Whole),
        (syn, vec![("discard tcp to port 80", own()), refusal.clone()], Part),
        (
            syn,
            vec![("discard tcp to port 80", json!({"since_ms": 60})), ("discard tcp to port 80", plain())],
            Unknown,
        ),
        (syn, vec![(bare.as_str(), own())], Whole),
        (syn, vec![(bare.as_str(), own()), refusal.clone()], Unknown),
        (ntp, vec![("discard udp", plain())], Whole),
        (ntp, vec![("discard udp fragments over 900 bytes", own())], Unknown),
        (&[Vector::Syn, Vector::Ntp], vec![("discard udp from port 123", plain())], Part),
        (&[Vector::Dns], vec![("discard udp from port 53 over 1280 bytes", own())], Part),
        (&[Vector::Cldap], vec![("discard udp from port 389", plain())], Part),
    ] {
        assert_eq!(of(vectors, &rows), expected, "{vectors:?} under {rows:?}");
    }
}

#[test]
fn a_row_of_0_8_0_is_written_back_as_it_was_read_and_counts_as_taken() {
    let old = serde_json::json!({"prefix": "10.0.0.0/24", "action": "divert", "rule": null, "state": "withdrawn",
        "reason": null, "controller": "one", "output": "edge", "attacks": [], "customer": null, "by": null,
        "since_ms": 1, "withdrawn_ms": 9});
    let row = Diversion::deserialize(&old).unwrap();
    assert_eq!((serde_json::json!(row), row.taken_at()), (old, Some(UnixMs(1))));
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
