//! What the controller remembers through a crash, as facts of which the last word counts.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_migrate::controller::Migrated;
use floodwatch_model::attack::{AttackId, Vector};
use floodwatch_model::mitigation::{Diversion, Order, Taken};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::{Epoch, UnixMs};
use floodwatch_model::update::OrderProgress;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::grants::Grant;
use super::victim::{Victim, VictimState};
use crate::event::{AlertKey, Cause, Ending, Route, Target, exact};
use crate::planner::Orders;
use crate::rules::{Customers, Destination, Rules};

/// How many withdrawn routes are remembered, for post-mortems.
pub const MOST_PAST: usize = 2_000;
/// Older ones stay until a server has heard of them, since it records them in the ledger. This bounds those.
pub const MOST_UNHEARD: usize = 100_000;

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
    pub since_ms: UnixMs,
    #[serde(default, skip_serializing_if = "Taken::is_unrecorded")]
    pub taken_ms: Taken,
    /// The vectors for which it has been a merged rule.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub merged_for: BTreeSet<Vector>,
    /// Whether the receiver has refused every try, and so cannot have it.
    pub is_refused: bool,
    /// Whether only an order has kept it in force, so that no hold may.
    pub is_only_ordered: bool,
    /// Set when its withdrawal is first tried, so that each retry has the same key.
    pub ending: Option<Ending>,
}

impl Sent {
    pub fn new(route: Route, since_ms: UnixMs) -> Self {
        Self {
            route,
            since_ms,
            taken_ms: Taken::Never,
            merged_for: BTreeSet::new(),
            is_refused: false,
            is_only_ordered: false,
            ending: None,
        }
    }

    /// What an earlier release saved counts as taken, unless it was refused.
    pub fn taken(&self) -> Taken {
        match self.taken_ms {
            Taken::Unrecorded => (!self.is_refused).then_some(self.since_ms).into(),
            taken => taken,
        }
    }

    pub fn note_taken(&mut self, now: UnixMs) {
        if self.taken_ms == Taken::Never {
            self.taken_ms = Taken::At(now.max(self.since_ms));
        }
    }

    pub fn raise_cause(&mut self, cause: &Cause) {
        if *cause > self.route.cause {
            self.route.cause = cause.clone();
        }
    }
}

/// The rules under which routes may have been sent, and not saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedRules {
    pub text: Arc<str>,
    /// The text hides where each output leads, so this has its receiver, by its name.
    pub receivers: BTreeMap<SmolStr, SmolStr>,
}

impl SavedRules {
    pub fn of(rules: &Rules) -> Self {
        let receivers = rules.profiles.iter().map(|(name, profile)| (name.clone(), profile.receiver.clone()));
        Self { text: rules.text.clone(), receivers: receivers.collect() }
    }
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

/// The alerts that an open attack is in at one Alertmanager, the latest last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alerted {
    pub attack: AttackId,
    pub keys: Vec<AlertKey>,
}

/// None takes the thing away.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Fact {
    Victim(Victim, Option<Box<VictimState>>),
    Calm(RegionName, Calm),
    /// By the output's name.
    Route(SmolStr, Target, Option<Box<Sent>>),
    Strays(SmolStr, Target, Vec<Sent>),
    /// The receiver of each output that may have routes, by the output's name.
    Receivers(BTreeMap<SmolStr, SmolStr>),
    /// By the output's name, or with none the plan's own.
    Mark(Option<SmolStr>, RegionName, Option<Mark>),
    Orders(Vec<Order>),
    /// How much of each zone's orders those take in.
    Zones(OrderProgress),
    /// The highest `id` of an order that has been read.
    LastOrder(u64),
    Withdrawn(Arc<Diversion>),
    /// A withdrawn route too, but it replaces any that differs only in its attacks.
    Past(Arc<Diversion>),
    /// Only so many of the withdrawn routes, the latest, are still remembered.
    Remembered(usize),
    /// By the output's receiver, which a new name does not change.
    Alerted(SmolStr, Victim, Option<Alerted>),
    Customers(Customers),
    /// By how many milliseconds the cluster's time is ahead of this machine's.
    Skew(i64),
    Rules(SavedRules),
    Incomplete(bool),
    /// These may hold secrets, and so have a file of their own.
    #[serde(skip)]
    Destinations(Vec<Destination>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct State {
    pub victims: HashMap<Victim, VictimState>,
    pub calms: BTreeMap<RegionName, Calm>,
    pub routes: HashMap<(SmolStr, Target), Sent>,
    pub strays: HashMap<(SmolStr, Target), Vec<Sent>>,
    pub receivers: BTreeMap<SmolStr, SmolStr>,
    pub marks: HashMap<(Option<SmolStr>, RegionName), Mark>,
    pub alerted: HashMap<(SmolStr, Victim), Alerted>,
    pub orders: Vec<Order>,
    pub order_progress: OrderProgress,
    pub last_order: Option<u64>,
    pub customers: Customers,
    pub skew_ms: Option<i64>,
    pub rules: Option<SavedRules>,
    pub past: std::collections::VecDeque<Arc<Diversion>>,
    /// Whether facts were lost from the file that it was read from.
    pub is_damaged: bool,
    /// Whether they were lost from that or an earlier file, and the ledger has not been read since.
    pub is_incomplete: bool,
    /// The victims for which an earlier release could not tell what had been done. No fact holds this.
    pub unseen: BTreeSet<Victim>,
    /// Where the receivers are, so that one can still be drained after a start with rules that lack it.
    pub destinations: Vec<Destination>,
}

impl State {
    /// As `last_order`, it leaves no past order to look into.
    pub const EVERY_ORDER: u64 = u64::MAX;

    /// Any route may be missing from the state, so all of the ledger's recent attacks and orders count as unseen.
    pub fn note_loss(&mut self) {
        (self.is_incomplete, self.last_order) = (true, None);
        self.marks.retain(|(reader, _), _| reader.is_some());
    }

    /// Adds what an earlier release had saved.
    pub fn take_over(&mut self, Migrated { facts, unseen }: Migrated) -> serde_json::Result<()> {
        self.unseen = serde_json::from_value(unseen.into())?;
        let outcomes =
            facts.into_iter().map(|fact| serde_json::from_value(fact).map(|fact| self.apply(fact)));
        // A damaged fact costs no other.
        Vec::from_iter(outcomes).into_iter().collect()
    }

    /// Earlier releases saved no exact routes with a confirmation. It approves what was sent on a person's word.
    pub fn make_confirmations_exact(&mut self) {
        let confirmed = |grant: &Grant| {
            let Route { target, measure, by, .. } =
                &self.routes.get(&(grant.output.clone(), grant.target))?.route;
            (measure.action == grant.action && by.is_some()).then(|| exact(*target, *measure))
        };
        for attack in self.victims.values_mut().flat_map(VictimState::attacks_mut) {
            if let Some(given) = attack.confirmation.as_mut().filter(|given| given.routes.is_empty()) {
                let grants = attack.grants.iter().chain(&attack.suspected);
                given.routes.insert(given.order, grants.filter_map(confirmed).collect());
            }
        }
    }

    /// An earlier release did not save what it had refused of an order, but its rules show that.
    pub fn mark_old_refusals(&mut self) {
        if let Some(Ok(rules)) = self.rules.as_ref().map(|saved| Rules::parse(&saved.text)) {
            self.orders = Orders::default().with_refusals(std::mem::take(&mut self.orders), &rules);
        }
    }

    /// Earlier releases saved customers' names in lower case. The saved rules show which spellings they had looked for.
    pub fn mark_folded_customers(&mut self) {
        self.customers.is_folded = !self.customers.names.is_empty();
        let saved = self.rules.as_ref().filter(|_| self.customers.is_folded);
        if let Some(Ok(rules)) = saved.map(|saved| Rules::parse(&saved.text)) {
            self.customers.names = rules.policies.names();
        }
    }

    pub fn apply(&mut self, fact: Fact) {
        fn set<K: Eq + Hash, V>(map: &mut HashMap<K, V>, key: K, value: Option<V>) {
            _ = match value {
                Some(value) => map.insert(key, value),
                None => map.remove(&key),
            };
        }
        match fact {
            Fact::Victim(victim, state) => set(&mut self.victims, victim, state.map(|state| *state)),
            Fact::Strays(output, target, strays) => {
                set(&mut self.strays, (output, target), Some(strays).filter(|strays| !strays.is_empty()));
            }
            Fact::Receivers(receivers) => self.receivers = receivers,
            Fact::Calm(region, calm) => _ = self.calms.insert(region, calm),
            Fact::Route(output, target, sent) => {
                set(&mut self.routes, (output, target), sent.map(|sent| *sent))
            }
            Fact::Mark(reader, region, mark) => set(&mut self.marks, (reader, region), mark),
            Fact::Orders(orders) => self.orders = orders,
            Fact::Zones(progress) => self.order_progress = progress,
            Fact::LastOrder(id) => self.last_order = Some(id),
            Fact::Customers(customers) => self.customers = customers,
            Fact::Skew(skew_ms) => self.skew_ms = Some(skew_ms),
            Fact::Rules(rules) => self.rules = Some(rules),
            Fact::Incomplete(is_so) => self.is_incomplete = is_so,
            Fact::Destinations(destinations) => self.destinations = destinations,
            Fact::Past(diversion) => {
                let is_same = |own: &&mut Arc<Diversion>| {
                    (own.withdrawn_ms, own.prefix) == (diversion.withdrawn_ms, diversion.prefix)
                        && *diversion
                            == Diversion { attacks: diversion.attacks.clone(), ..Diversion::clone(own) }
                };
                match self.past.iter_mut().find(is_same) {
                    Some(known) => *known = diversion,
                    None => self.apply(Fact::Withdrawn(diversion)),
                }
            }
            Fact::Withdrawn(diversion) => self.past.push_back(diversion),
            Fact::Remembered(count) => _ = self.past.drain(..self.past.len().saturating_sub(count)),
            Fact::Alerted(receiver, victim, alerted) => set(&mut self.alerted, (receiver, victim), alerted),
        }
    }

    /// The fewest facts that add up to it.
    pub fn into_facts(self) -> Vec<Fact> {
        let mut facts = vec![Fact::Incomplete(self.is_incomplete), Fact::Receivers(self.receivers)];
        facts
            .extend(self.victims.into_iter().map(|(victim, state)| Fact::Victim(victim, Some(state.into()))));
        facts.extend(self.calms.into_iter().map(|(region, calm)| Fact::Calm(region, calm)));
        facts.extend(
            self.routes
                .into_iter()
                .map(|((output, target), sent)| Fact::Route(output, target, Some(sent.into()))),
        );
        facts.extend(
            self.strays.into_iter().map(|((output, target), strays)| Fact::Strays(output, target, strays)),
        );
        facts.extend(
            self.marks.into_iter().map(|((reader, region), mark)| Fact::Mark(reader, region, Some(mark))),
        );
        facts.extend([Fact::Orders(self.orders), Fact::Customers(self.customers)]);
        facts.extend((!self.order_progress.is_empty()).then_some(Fact::Zones(self.order_progress)));
        facts.extend(self.skew_ms.map(Fact::Skew));
        facts.extend(self.rules.map(Fact::Rules));
        facts.extend(self.last_order.map(Fact::LastOrder));
        facts.extend(self.past.into_iter().map(Fact::Withdrawn));
        facts.extend(
            self.alerted
                .into_iter()
                .map(|((receiver, victim), own)| Fact::Alerted(receiver, victim, Some(own))),
        );
        facts
    }
}
