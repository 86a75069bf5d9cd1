//! What the controller remembers through a crash, as facts of which the last word counts.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::attack::{AttackId, Rate, Vector};
use floodwatch_model::listed::Listed;
use floodwatch_model::mitigation::{Diversion, Order};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::{Epoch, UnixMs};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::event::{Cause, Ending, Route, Target};

/// How many withdrawn routes are remembered, for post-mortems.
pub const MOST_PAST: usize = 2_000;

/// A victim in one region. An unconfirmed flood is kept apart, so that it never passes for an attack.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Victim {
    pub region: RegionName,
    pub net: IpNet,
    pub is_confirmed: bool,
}

/// A victim's claim to mitigation: its attack, and the hold after it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub attack: Option<AttackId>,
    pub customer: Option<SmolStr>,
    pub vectors: Vec<Vector>,
    pub source_ports: Vec<u16>,
    pub routers: u32,
    pub peak: Rate,
    pub began_ms: UnixMs,
    pub is_slow: bool,
    pub cause: Cause,
    pub phase: Phase,
    /// How many times running the flood has come back once its routes were gone.
    pub returns: u8,
    /// Whether the controller was away for part of it, and so cannot be sure what was done for it.
    #[serde(default, alias = "ended_unseen")]
    pub is_unseen: bool,
    /// Whether the epoch in `cause` is only a lower bound, since the verdict that began it has not been read.
    #[serde(default)]
    pub is_undated: bool,
    /// Whether the ledger has been restored since, so that its id may now be another attack's.
    #[serde(default)]
    pub is_of_old_ledger: bool,
    /// Of the verdict that ended it.
    #[serde(default)]
    pub ended: Option<Epoch>,
    /// The attacks in whose hold it began, the newest first. Each keeps what it had earned and is still in force.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier: Vec<Claim>,
    /// The order that confirmed it, and who gave that.
    pub confirmed: Option<(u64, SmolStr)>,
}

impl Claim {
    /// An open one of which nothing else is known.
    pub fn bare(cause: Cause) -> Self {
        let (attack, customer, vectors, source_ports, routers, peak, is_slow, returns, confirmed) =
            Default::default();
        let (began_ms, phase) = (cause.epoch.start(), Phase::Open);
        Self {
            attack,
            customer,
            vectors,
            source_ports,
            routers,
            peak,
            began_ms,
            is_slow,
            cause,
            phase,
            returns,
            is_unseen: false,
            is_undated: false,
            is_of_old_ledger: false,
            ended: None,
            earlier: Vec::new(),
            confirmed,
        }
    }

    /// A restored ledger may use an id again.
    pub fn is_of_attack(&self, other: &Self) -> bool {
        self.attack == other.attack && self.began_ms == other.began_ms
    }

    /// Its own attack, and then the earlier ones.
    pub fn attacks(&self) -> impl Iterator<Item = &Self> {
        std::iter::once(self).chain(&self.earlier)
    }
}

/// Each time is a reading of the region's [`Calm`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Phase {
    Open,
    Held(Duration),
    /// It came and went while the controller was away. Another controller may have acted on it.
    Missed(Duration),
    /// Remembered for a while, to notice a return.
    Released(Duration),
}

/// A region's clock for holds. It runs only while the region is known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Calm {
    pub seen: Duration,
    /// For how long a working cluster has not listed the region.
    pub unlisted: Duration,
}

/// Recorded before the output is told, so it may be of a route that is not in force, never the reverse.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sent {
    pub route: Route,
    /// None for a route that only another controller can have announced.
    pub since_ms: Option<UnixMs>,
    pub neighbor: Option<IpAddr>,
    /// As in the output's profile. None if an earlier release recorded it.
    #[serde(default)]
    pub receiver: Option<SmolStr>,
    /// Whether the receiver has refused every try, and so cannot have it.
    #[serde(default)]
    pub is_refused: bool,
    /// Whether it is a blackhole that an order has put in the place of a diversion.
    #[serde(default)]
    pub covers_diversion: bool,
    /// Whether only an order has kept it in force, so that no hold may.
    #[serde(default)]
    pub is_only_ordered: bool,
    /// Of a cause that has stopped asking for it early, and may ask again.
    #[serde(default)]
    pub unspent: Option<Epoch>,
    /// Set when its withdrawal is first tried, so that each retry has the same key.
    #[serde(default)]
    pub ending: Option<Ending>,
    /// Another action that may be in force on the prefix, at an output that has a word for each. It is withdrawn next.
    #[serde(default)]
    pub beside: Option<Box<Sent>>,
}

impl Sent {
    pub fn new(route: Route, since_ms: Option<UnixMs>) -> Self {
        Self {
            route,
            since_ms,
            neighbor: None,
            receiver: None,
            is_refused: false,
            covers_diversion: false,
            is_only_ordered: false,
            unspent: None,
            ending: None,
            beside: None,
        }
    }

    pub fn may_be_in_force(&self) -> bool {
        self.since_ms.is_some() && !self.is_refused
    }
}

/// The part of the cluster's prefix list that the policies need.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Customers {
    /// The names that were looked for, in lower case.
    pub names: BTreeSet<SmolStr>,
    /// Their prefixes, and all that are listed inside those.
    pub prefixes: Vec<Listed>,
}

/// How far a reader has got in a region's history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub done: u64,
    /// The `seq` and epoch of the newest verdict known to exist.
    pub head: Option<(u64, Epoch)>,
    /// Whether the reader has yet to learn which verdict is the latest. It starts there, or after `done` if that is earlier.
    #[serde(default)]
    pub waits: bool,
}

/// None takes the thing away.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Fact {
    Claim(Victim, Option<Claim>),
    Calm(RegionName, Calm),
    /// By the output's name.
    Route(SmolStr, Target, Option<Sent>),
    /// By the output's name, or with none the plan's own.
    Mark(Option<SmolStr>, RegionName, Option<Mark>),
    Orders(Vec<Order>),
    /// The highest `id` of an order that has been read.
    LastOrder(u64),
    /// It replaces one that differs only in its attacks.
    Past(Arc<Diversion>),
    Customers(Customers),
    /// By how many milliseconds the cluster's time is ahead of this machine's.
    Skew(i64),
    /// The text of the rules under which routes may have been sent, and not saved.
    Rules(Arc<str>),
    /// Only after damage, which is also what a release without this fact takes it for.
    Incomplete(bool),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct State {
    pub claims: BTreeMap<Victim, Claim>,
    pub calms: BTreeMap<RegionName, Calm>,
    pub routes: BTreeMap<(SmolStr, Target), Sent>,
    pub marks: BTreeMap<(Option<SmolStr>, RegionName), Mark>,
    pub orders: Vec<Order>,
    pub last_order: Option<u64>,
    pub customers: Customers,
    pub skew_ms: Option<i64>,
    pub rules: Option<Arc<str>>,
    pub past: std::collections::VecDeque<Arc<Diversion>>,
    /// Whether facts were lost from the file that it was read from.
    pub is_damaged: bool,
    /// Whether they were lost from that or an earlier file, and the ledger has not been read since.
    pub is_incomplete: bool,
}

impl State {
    /// Any route may have been lost with them, so all that the ledger holds counts as done unseen.
    pub fn note_damage(&mut self) {
        (self.is_damaged, self.is_incomplete, self.last_order) = (true, true, Some(0));
        for claim in self.claims.values_mut() {
            claim.is_unseen = true;
            claim.earlier.iter_mut().for_each(|earlier| earlier.is_unseen = true);
        }
        let own = self.marks.iter_mut().filter(|((reader, _), _)| reader.is_none());
        own.for_each(|(_, mark)| mark.done = 0);
    }

    pub fn apply(&mut self, fact: Fact) {
        fn set<K: Ord, V>(map: &mut BTreeMap<K, V>, key: K, value: Option<V>) {
            _ = match value {
                Some(value) => map.insert(key, value),
                None => map.remove(&key),
            };
        }
        match fact {
            Fact::Claim(victim, claim) => set(&mut self.claims, victim, claim),
            Fact::Calm(region, calm) => set(&mut self.calms, region, Some(calm)),
            Fact::Route(output, target, sent) => set(&mut self.routes, (output, target), sent),
            Fact::Mark(reader, region, mark) => set(&mut self.marks, (reader, region), mark),
            Fact::Orders(orders) => self.orders = orders,
            Fact::LastOrder(id) => self.last_order = Some(id),
            Fact::Customers(customers) => self.customers = customers,
            Fact::Skew(skew_ms) => self.skew_ms = Some(skew_ms),
            Fact::Rules(text) => self.rules = Some(text),
            Fact::Incomplete(is_so) => self.is_incomplete = is_so,
            Fact::Past(diversion) => {
                let is_same = |own: &&mut Arc<Diversion>| {
                    (own.withdrawn_ms, own.prefix) == (diversion.withdrawn_ms, diversion.prefix)
                        && *diversion
                            == Diversion { attacks: diversion.attacks.clone(), ..Diversion::clone(own) }
                };
                match self.past.iter_mut().find(is_same) {
                    Some(known) => *known = diversion,
                    None => self.past.push_back(diversion),
                }
                self.past.drain(..self.past.len().saturating_sub(MOST_PAST));
            }
        }
    }

    /// The fewest that add up to it.
    pub fn into_facts(self) -> impl Iterator<Item = Fact> {
        let claims = self.claims.into_iter().map(|(victim, claim)| Fact::Claim(victim, Some(claim)));
        (self
            .is_incomplete
            .then_some(Fact::Incomplete(true))
            .into_iter()
            .chain(claims)
            .chain(self.calms.into_iter().map(|(region, calm)| Fact::Calm(region, calm))))
        .chain(
            self.routes.into_iter().map(|((output, target), sent)| Fact::Route(output, target, Some(sent))),
        )
        .chain(self.marks.into_iter().map(|((reader, region), mark)| Fact::Mark(reader, region, Some(mark))))
        .chain([Fact::Orders(self.orders), Fact::Customers(self.customers)])
        .chain(self.skew_ms.map(Fact::Skew))
        .chain(self.rules.map(Fact::Rules))
        .chain(self.last_order.map(Fact::LastOrder))
        .chain(self.past.into_iter().map(Fact::Past))
    }
}
