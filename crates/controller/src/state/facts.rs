//! What the controller remembers through a crash, as facts of which the last word counts.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::attack::{AttackId, Rate, Vector};
use floodwatch_model::mitigation::{Diversion, Order};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::{Epoch, UnixMs};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::event::{Cause, Route, Target};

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
    /// Whether the controller was away when it ended, and so cannot be sure what was done for it.
    #[serde(default)]
    pub ended_unseen: bool,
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
            ended_unseen: false,
            confirmed,
        }
    }

    /// Whether its attack is open, or its hold runs.
    pub fn is_live(&self) -> bool {
        matches!(self.phase, Phase::Open | Phase::Held(_))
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
}

/// How far a reader has got in a region's history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub done: u64,
    /// The `seq` and epoch of the newest verdict known to exist.
    pub head: Option<(u64, Epoch)>,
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
    Past(Arc<Diversion>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct State {
    pub claims: BTreeMap<Victim, Claim>,
    pub calms: BTreeMap<RegionName, Calm>,
    pub routes: BTreeMap<(SmolStr, Target), Sent>,
    pub marks: BTreeMap<(Option<SmolStr>, RegionName), Mark>,
    pub orders: Vec<Order>,
    pub last_order: Option<u64>,
    pub past: std::collections::VecDeque<Arc<Diversion>>,
}

impl State {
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
            Fact::Past(diversion) => {
                self.past.push_back(diversion);
                self.past.drain(..self.past.len().saturating_sub(MOST_PAST));
            }
        }
    }

    /// The fewest that add up to it.
    pub fn into_facts(self) -> impl Iterator<Item = Fact> {
        let claims = self.claims.into_iter().map(|(victim, claim)| Fact::Claim(victim, Some(claim)));
        (claims.chain(self.calms.into_iter().map(|(region, calm)| Fact::Calm(region, calm))))
            .chain(
                self.routes
                    .into_iter()
                    .map(|((output, target), sent)| Fact::Route(output, target, Some(sent))),
            )
            .chain(
                self.marks.into_iter().map(|((reader, region), mark)| Fact::Mark(reader, region, Some(mark))),
            )
            .chain([Fact::Orders(self.orders)])
            .chain(self.last_order.map(Fact::LastOrder))
            .chain(self.past.into_iter().map(Fact::Past))
    }
}
