//! What the planner remembers of a victim: its attacks, and what each was granted.

use std::collections::{BTreeMap, BTreeSet};
use std::iter;
use std::time::Duration;

use floodwatch_model::attack::{AttackId, Rate, Vector};
use floodwatch_model::flowspec::{self, Match};
use floodwatch_model::mitigation::{Action, Order, OrderKind};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::{Epoch, UnixMs};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::{Confirmation, Grant, Grants, Mining};
use crate::event::{Cause, Target};

/// A victim in one region. An unconfirmed flood is kept apart, so that it never passes for an attack.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Victim {
    pub net: IpNet,
    pub region: RegionName,
    pub is_confirmed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VictimState {
    pub latest: AttackState,
    /// The attacks in whose hold the latest began, the newest first. They share its hold.
    pub earlier: Vec<AttackState>,
    pub phase: Phase,
    /// How many times running the flood has come back once its routes were gone.
    pub returns: u8,
}

/// Each time is a reading of the region's clock for holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Phase {
    Open,
    Held(Duration),
    /// The victim is remembered for a while, to notice a return.
    Released(Duration),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttackState {
    /// None for an unconfirmed flood, and for a diversion that was taken over from 0.3.
    pub id: Option<AttackId>,
    pub customer: Option<SmolStr>,
    pub vectors: Vec<Vector>,
    /// Those of the `vectors` that the ledger no longer lists, since they have turned out to be a nested attack's.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub given_back: Vec<Vector>,
    pub source_ports: Vec<u16>,
    pub routers: u32,
    /// The peak of the sure size, in this region.
    pub peak: Rate,
    /// The peak there to which liars can add nothing. It is not saved, since what it has earned is among the grants.
    #[serde(skip)]
    pub trimmed_peak: Rate,
    /// The peak of the plain sum over all regions. It is never below `peak`.
    pub reported_peak: Rate,
    pub began_ms: UnixMs,
    pub is_slow: bool,
    pub cause: Cause,
    /// Whether the epoch in `cause` is only a lower bound, since the verdict that began it has not been read.
    pub is_undated: bool,
    /// Whether the ledger has been restored since, so that its id may now be another attack's.
    pub is_of_old_ledger: bool,
    /// The epoch of the verdict that ended it.
    pub ended: Option<Epoch>,
    pub confirmation: Option<Confirmation>,
    /// Its newest dismissal. It is kept here since the order may leave the list before the attack's end is read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dismissal: Option<Box<Order>>,
    #[serde(default, skip_serializing_if = "Mining::is_blank")]
    pub mining: Mining,
    /// Whether its flood has been shown to pass its Flowspec rules.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_failed: bool,
    /// The prefixes for which a budget has no room for all of its Flowspec rules.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub unfiltered: BTreeSet<IpNet>,
    /// What a budget has admitted for it, and nothing has taken away since.
    pub grants: Grants,
    /// What may be in force for it besides.
    pub suspected: Grants,
}

impl VictimState {
    pub fn new(latest: AttackState, phase: Phase) -> Self {
        Self { latest, earlier: Vec::new(), phase, returns: 0 }
    }

    /// The newest comes first.
    pub fn attacks(&self) -> impl Iterator<Item = &AttackState> {
        iter::once(&self.latest).chain(&self.earlier)
    }

    pub fn attacks_mut(&mut self) -> impl Iterator<Item = &mut AttackState> {
        iter::once(&mut self.latest).chain(&mut self.earlier)
    }

    /// For each of `attacks`, the dismissal that takes its routes. One also takes those of the earlier pulses that are
    /// within what its giver saw, since they would hold the same routes for as long as the dismissed attack lasts.
    pub fn dismissals(&self) -> Vec<Option<Order>> {
        let mut standing = Vec::new();
        let of = |attack| {
            standing.extend(AttackState::standing_dismissal(attack));
            standing.iter().rfind(|order| attack.is_within(order)).map(|&order| order.clone())
        };
        self.attacks().map(of).collect()
    }

    /// Whether the earlier attacks keep this grant for the longest hold at most, since the latest does not need it.
    pub fn lapses(&self) -> impl Fn(&Grant) -> bool + Copy + use<> {
        let is_dismissed = self.latest.standing_dismissal().is_some();
        move |grant| is_dismissed || grant.action == Action::Blackhole
    }

    pub fn grant(&mut self, grant: Grant) {
        self.latest.suspected.remove(&grant);
        self.latest.grants.insert(grant);
    }

    pub fn revoke(&mut self, grant: &Grant) {
        for attack in self.attacks_mut() {
            attack.grants.remove(grant);
        }
    }

    /// The same route on a wider prefix takes the place of one that is granted, or that the latest attack asks for.
    pub fn merge(&mut self, grant: &Grant, prefix: IpNet) {
        let merged = Grant { target: Target { prefix, ..grant.target }, ..grant.clone() };
        for attack in &mut self.earlier {
            if attack.grants.remove(grant) {
                attack.grants.insert(merged.clone());
            }
        }
        self.latest.grants.remove(grant);
        self.grant(merged);
    }

    /// Gives these outputs all that is granted at any. The planner then cuts that down to what each takes.
    pub fn share_grants(&mut self, outputs: &[SmolStr]) {
        for attack in self.attacks_mut() {
            let at = |name: &SmolStr, grant: &Grant| Grant { output: name.clone(), ..*grant };
            let shared =
                attack.grants.iter().flat_map(|grant| outputs.iter().map(move |name| at(name, grant)));
            attack.grants.extend(Vec::from_iter(shared));
        }
    }

    pub fn rename_outputs(&mut self, renamed: &BTreeMap<SmolStr, SmolStr>) {
        let rename = |grant: Grant| match renamed.get(&grant.output) {
            Some(name) => Grant { output: name.clone(), ..grant },
            None => grant,
        };
        for attack in self.attacks_mut() {
            for grants in [&mut attack.grants, &mut attack.suspected] {
                *grants = grants.iter().cloned().map(rename).collect();
            }
        }
    }
}

impl AttackState {
    pub fn unconfirmed(cause: Cause, began_ms: UnixMs, routers: u32, bps: u64) -> Self {
        let peak = Rate { pps: 0, bps };
        Self { routers, peak, reported_peak: peak, began_ms, ..Self::bare(cause) }
    }

    /// An attack of which nothing else is known.
    pub fn bare(cause: Cause) -> Self {
        Self {
            id: None,
            customer: None,
            vectors: Vec::new(),
            given_back: Vec::new(),
            source_ports: Vec::new(),
            routers: 0,
            peak: Rate::default(),
            trimmed_peak: Rate::default(),
            reported_peak: Rate::default(),
            began_ms: cause.epoch.start(),
            is_slow: false,
            cause,
            is_undated: false,
            is_of_old_ledger: false,
            ended: None,
            confirmation: None,
            dismissal: None,
            mining: Mining::default(),
            has_failed: false,
            unfiltered: BTreeSet::new(),
            grants: Grants::default(),
            suspected: Grants::default(),
        }
    }

    /// A restored ledger may use an id again.
    pub fn is_same(&self, other: &Self) -> bool {
        self.id == other.id && self.began_ms == other.began_ms
    }

    /// Those that spare ordinary traffic. Some may be withheld, or have stopped.
    pub fn fixed_rules(&self) -> BTreeSet<Match> {
        flowspec::cover(&self.vectors, &self.source_ports, false).matches
    }

    /// Whether it keeps nothing once it has ended.
    pub fn is_spent(&self) -> bool {
        self.grants.is_empty() && self.suspected.is_empty()
    }

    /// Takes a confirmation or a dismissal of this attack.
    pub fn take_order(&mut self, order: &Order) {
        if order.kind == OrderKind::Confirm {
            self.confirmation.get_or_insert_default().add(order);
        } else if self.dismissal.as_ref().is_none_or(|known| known.id <= order.id) {
            // Its giver cannot have seen those.
            if self.dismissal.as_ref().is_none_or(|known| known.id < order.id) {
                self.vectors.retain(|vector| !self.given_back.contains(vector));
            }
            self.dismissal = Some(order.clone().into());
        }
    }

    /// Its dismissal, unless a confirmation has taken that back or the attack has outgrown it.
    pub fn standing_dismissal(&self) -> Option<&Order> {
        let is_newest =
            |order: &&Order| self.confirmation.as_ref().is_none_or(|given| given.order < order.id);
        self.dismissal.as_deref().filter(is_newest).filter(|order| self.is_within(order))
    }

    /// Whether it has no more vectors and size than the giver of this dismissal saw.
    pub fn is_within(&self, dismissal: &Order) -> bool {
        dismissal.seen.as_ref().is_some_and(|seen| seen.covers(&self.vectors, self.peak))
    }

    pub fn raise_peaks(&mut self, sure: Rate, reported: Rate) {
        self.peak = larger(self.peak, sure);
        self.reported_peak = larger(self.reported_peak, larger(sure, reported));
    }

    /// No vector is ever taken away, since a rule that is in force may be hiding it.
    pub fn add_vectors(&mut self, vectors: &[Vector], source_ports: &[u16]) {
        self.given_back.retain(|own| !vectors.contains(own));
        self.vectors.extend(vectors);
        self.vectors.sort_unstable();
        self.vectors.dedup();
        self.source_ports.extend(source_ports);
        self.source_ports.sort_unstable();
        self.source_ports.dedup();
    }

    /// Takes the vectors that the ledger lists now.
    pub fn set_recorded_vectors(&mut self, vectors: &[Vector], source_ports: &[u16]) {
        self.add_vectors(vectors, source_ports);
        self.given_back = self.vectors.iter().copied().filter(|own| !vectors.contains(own)).collect();
    }

    /// Adds what `other` shows of the same attack.
    pub fn absorb(&mut self, other: &Self) {
        self.add_vectors(&other.vectors, &other.source_ports);
        self.routers = self.routers.max(other.routers);
        self.raise_peaks(other.peak, other.reported_peak);
        self.trimmed_peak = larger(self.trimmed_peak, other.trimmed_peak);
        if self.is_undated && !other.is_undated {
            (self.cause, self.is_undated) = (other.cause.clone(), false);
        }
    }
}

/// The larger of each figure.
pub fn larger(a: Rate, b: Rate) -> Rate {
    Rate { pps: a.pps.max(b.pps), bps: a.bps.max(b.bps) }
}
