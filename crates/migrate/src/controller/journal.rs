//! The state files of 0.4 and 0.5. They have no grants: what was sent stood for those.

use std::collections::BTreeMap;
use std::iter::successors;
use std::ops::RangeInclusive;

use floodwatch_model::attack::Rate;
use floodwatch_model::mitigation::Action;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use super::{Migrated, start_of, with};

pub const VERSIONS: RangeInclusive<u64> = 2..=4;

pub fn has_checksums(version: u64) -> bool {
    version > 2
}

/// `Fact` is that of the present version.
#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum OldFact<Fact> {
    Claim(Victim, Option<Claim>),
    Route(String, Target, Option<Sent>),
    Rules(String),
    #[serde(untagged)]
    Unchanged(Fact),
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Victim {
    region: String,
    net: IpNet,
    is_confirmed: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Target {
    prefix: IpNet,
    #[serde(flatten)]
    rest: Map<String, Value>,
}

#[derive(Deserialize)]
pub struct Claim {
    attack: Option<Value>,
    peak: Rate,
    phase: Value,
    returns: u8,
    #[serde(default, alias = "ended_unseen")]
    is_unseen: bool,
    #[serde(default)]
    earlier: Vec<Claim>,
    confirmed: Option<(u64, String)>,
    /// These mean what they did.
    #[serde(flatten)]
    rest: Value,
}

#[derive(Deserialize)]
pub struct Sent {
    route: Value,
    /// None for a stray.
    since_ms: Option<u64>,
    receiver: Option<String>,
    #[serde(default)]
    is_refused: bool,
    /// Whether a hold keeps a diversion beneath it.
    #[serde(default)]
    covers_diversion: bool,
    #[serde(default)]
    is_only_ordered: bool,
    ending: Option<Value>,
    /// A stray with another action.
    beside: Option<Box<Sent>>,
}

/// The facts that have not changed go to `take`, before all that it returns.
pub fn read_journal<Fact>(facts: Vec<OldFact<Fact>>, mut take: impl FnMut(Fact)) -> Migrated {
    let (mut migrated, mut claims, mut routes) = (Migrated::default(), BTreeMap::new(), BTreeMap::new());
    for fact in facts {
        match fact {
            OldFact::Claim(victim, claim) => _ = claims.insert(victim, claim),
            OldFact::Route(output, target, sent) => {
                _ = routes.insert((output, json!(target).to_string()), (target, sent))
            }
            OldFact::Rules(text) => migrated.facts.push(json!({"rules": {"text": text, "receivers": {}}})),
            OldFact::Unchanged(fact) => take(fact),
        }
    }
    let (mut grants, mut receivers) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
    for ((output, _), (target, sent)) in routes {
        let Some(sent) = sent else { continue };
        let grant = |action| json!({"output": output, "target": target, "action": action});
        grants.entry(target.prefix).or_default().extend(sent.granted_actions().map(grant));
        let all: Vec<_> = successors(Some(&sent), |it| it.beside.as_deref()).collect();
        receivers.extend(all.iter().filter_map(|it| Some((output.clone(), it.receiver.clone()?))));
        let (in_force, strays) = all.split_at(usize::from(sent.since_ms.is_some()));
        let strays: Vec<_> = strays.iter().map(|it| it.upgraded(None)).collect();
        migrated
            .facts
            .extend(in_force.iter().map(|it| json!({"route": [output, target, it.upgraded(it.since_ms)]})));
        migrated.facts.push(json!({"strays": [output, target, strays]}));
    }
    migrated.facts.push(json!({"receivers": receivers}));
    for (victim, claim) in claims {
        let Some(claim) = claim else { continue };
        // The planner cuts these down to what each attack earns.
        let grants: Vec<_> =
            overlapping(&grants, victim.net).filter(|_| claim.phase.get("released").is_none()).collect();
        if claim.is_unseen || claim.earlier.iter().any(|earlier| earlier.is_unseen) {
            migrated.unseen.push(json!(victim));
        }
        let earlier: Vec<_> = claim.earlier.iter().map(|earlier| earlier.attack(&grants)).collect();
        let phase = claim.phase.get("missed").map_or(claim.phase.clone(), |since| json!({"held": since}));
        let state = json!({"latest": claim.attack(&grants), "earlier": earlier, "phase": phase, "returns": claim.returns});
        migrated.facts.push(json!({"victim": [victim, state]}));
    }
    migrated
}

fn overlapping(grants: &BTreeMap<IpNet, Vec<Value>>, net: IpNet) -> impl Iterator<Item = &Value> {
    let around = successors(net.supernet(), IpNet::supernet).filter_map(|wider| grants.get(&wider));
    let inside = grants.range(net..).take_while(move |(own, _)| net.contains(*own)).map(|(_, grants)| grants);
    around.chain(inside).flatten()
}

impl Sent {
    fn granted_actions(&self) -> impl Iterator<Item = Value> {
        let action = self.route["action"].clone();
        let is_earned = self.since_ms.is_some() && self.ending.is_none() && !self.is_only_ordered;
        let beneath = if action == json!(Action::Blackhole) { json!(Action::Divert) } else { action.clone() };
        [is_earned.then_some(action), self.covers_diversion.then_some(beneath)].into_iter().flatten()
    }

    fn upgraded(&self, since_ms: Option<u64>) -> Value {
        let Self { route, is_refused, is_only_ordered, ending, .. } = self;
        let since_ms = since_ms.map_or_else(|| start_of(route), Value::from);
        let ending = ending.as_ref().map(|it| if it == "stray" { json!("over") } else { it.clone() });
        json!({"route": route, "since_ms": since_ms, "is_refused": is_refused, "is_only_ordered": is_only_ordered, "ending": ending})
    }
}

impl Claim {
    fn attack(&self, grants: &[&Value]) -> Value {
        // With no routers, all that a confirmation used to widen stays as wide.
        let confirmation =
            self.confirmed.as_ref().map(|(order, by)| json!({"order": order, "by": by, "routers": 0}));
        let new = json!({
            "id": self.attack, "peak": self.peak, "reported_peak": self.peak, "is_undated": false, "is_of_old_ledger": false,
            "confirmation": confirmation, "grants": grants, "suspected": [],
        });
        with(new, &self.rest)
    }
}
