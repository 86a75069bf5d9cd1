//! The state files of 0.4 and 0.5, in versions 2 to 4. They have no grants: what was sent stood for those.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::attack::{AttackId, Rate, Vector};
use floodwatch_model::mitigation::Action;
use floodwatch_model::time::{Epoch, UnixMs};
use serde::Deserialize;
use smol_str::SmolStr;

use super::{AttackState, Confirmation, Fact, Grant, Phase, SavedRules, Sent, State, Victim, VictimState};
use crate::event::{Cause, Ending, Route, Target};
use crate::rules::PrefixMap;

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum OldFact {
    Claim(Victim, Option<Claim>),
    Route(SmolStr, Target, Option<OldSent>),
    Rules(String),
    #[serde(untagged)]
    Unchanged(Fact),
}

#[derive(Deserialize)]
pub struct Claim {
    attack: Option<AttackId>,
    customer: Option<SmolStr>,
    vectors: Vec<Vector>,
    source_ports: Vec<u16>,
    routers: u32,
    peak: Rate,
    began_ms: UnixMs,
    is_slow: bool,
    cause: Cause,
    phase: Phase,
    returns: u8,
    #[serde(default, alias = "ended_unseen")]
    is_unseen: bool,
    #[serde(default)]
    is_undated: bool,
    #[serde(default)]
    is_of_old_ledger: bool,
    ended: Option<Epoch>,
    #[serde(default)]
    earlier: Vec<Claim>,
    confirmed: Option<(u64, SmolStr)>,
}

#[derive(Deserialize)]
pub struct OldSent {
    route: Route,
    /// None for a stray.
    since_ms: Option<UnixMs>,
    receiver: Option<SmolStr>,
    #[serde(default)]
    is_refused: bool,
    /// Whether a hold keeps a diversion beneath it.
    #[serde(default)]
    covers_diversion: bool,
    #[serde(default)]
    is_only_ordered: bool,
    ending: Option<Ending>,
    /// A stray with another action.
    beside: Option<Box<OldSent>>,
}

pub fn migrate(facts: Vec<OldFact>) -> State {
    let (mut state, mut claims, mut routes) = (State::default(), BTreeMap::new(), BTreeMap::new());
    for fact in facts {
        match fact {
            OldFact::Claim(victim, claim) => _ = claims.insert(victim, claim),
            OldFact::Route(output, target, sent) => _ = routes.insert((output, target), sent),
            OldFact::Rules(text) => {
                state.rules = Some(SavedRules { text: text.into(), receivers: BTreeMap::new() })
            }
            OldFact::Unchanged(fact) => state.apply(fact),
        }
    }
    let mut grants = PrefixMap::<Vec<Grant>>::default();
    for (key, sent) in routes {
        let Some(sent) = sent else { continue };
        for action in sent.granted_actions() {
            grants.push(key.1.prefix, Grant { output: key.0.clone(), target: key.1, action });
        }
        sent.add_to(key, &mut state);
    }
    for (victim, claim) in claims {
        let Some(mut claim) = claim else { continue };
        let is_released = matches!(claim.phase, Phase::Released(_));
        // The planner cuts these down to what each attack earns.
        let grants =
            BTreeSet::from_iter(grants.overlapping(victim.net).flatten().filter(|_| !is_released).cloned());
        if claim.is_unseen || claim.earlier.iter().any(|earlier| earlier.is_unseen) {
            state.unseen.insert(victim.clone());
        }
        let earlier = claim.earlier.drain(..).map(|earlier| earlier.into_attack(grants.clone())).collect();
        let (phase, returns) = (claim.phase, claim.returns);
        state
            .victims
            .insert(victim, VictimState { latest: claim.into_attack(grants), earlier, phase, returns });
    }
    state
}

impl OldSent {
    fn granted_actions(&self) -> impl Iterator<Item = Action> + use<> {
        let action = self.route.measure.action;
        let is_earned = self.since_ms.is_some() && self.ending.is_none() && !self.is_only_ordered;
        let beneath = if action == Action::Blackhole { Action::Divert } else { action };
        [is_earned.then_some(action), self.covers_diversion.then_some(beneath)].into_iter().flatten()
    }

    fn add_to(self, key: (SmolStr, Target), state: &mut State) {
        let Self { route, since_ms, receiver, is_refused, is_only_ordered, ending, beside, .. } = self;
        state.receivers.extend(receiver.map(|receiver| (key.0.clone(), receiver)));
        let sent = Sent {
            since_ms: since_ms.unwrap_or(route.cause.epoch.start()),
            route,
            is_refused,
            is_only_ordered,
            ending,
        };
        match since_ms {
            Some(_) => _ = state.routes.insert(key.clone(), sent),
            None => state.strays.entry(key.clone()).or_default().push(sent),
        }
        if let Some(beside) = beside {
            Self { since_ms: None, ..*beside }.add_to(key, state);
        }
    }
}

impl Claim {
    fn into_attack(self, grants: BTreeSet<Grant>) -> AttackState {
        AttackState {
            id: self.attack,
            customer: self.customer,
            vectors: self.vectors,
            source_ports: self.source_ports,
            routers: self.routers,
            peak: self.peak,
            reported_peak: self.peak,
            began_ms: self.began_ms,
            is_slow: self.is_slow,
            cause: self.cause,
            is_undated: self.is_undated,
            is_of_old_ledger: self.is_of_old_ledger,
            ended: self.ended,
            // With no routers, all that a confirmation used to widen stays as wide.
            confirmation: self.confirmed.map(|(order, by)| Confirmation { order, by, routers: 0 }),
            grants,
            suspected: BTreeSet::new(),
        }
    }
}
