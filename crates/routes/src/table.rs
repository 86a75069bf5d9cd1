//! All that one peer is to hold.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use floodwatch_model::flowspec::Match;
use ipnet::IpNet;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::community::Community;
use crate::peer::PeerAddress;

/// What BGP knows a route or a rule by: its NLRI. So a prefix can be diverted or blackholed, but not both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Target {
    pub prefix: IpNet,
    /// Some for a Flowspec rule.
    #[serde(rename = "match", default, skip_serializing_if = "Option::is_none")]
    pub filter: Option<Match>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Family {
    Ipv4Unicast,
    Ipv6Unicast,
    Ipv4Flowspec,
    Ipv6Flowspec,
}

impl Family {
    pub const ALL: [Self; 4] = [Self::Ipv4Unicast, Self::Ipv6Unicast, Self::Ipv4Flowspec, Self::Ipv6Flowspec];
}

impl Target {
    /// The target of a unicast route.
    pub fn route(prefix: IpNet) -> Self {
        Self { prefix, filter: None }
    }

    pub fn family(self) -> Family {
        match (self.prefix, self.filter) {
            (IpNet::V4(_), None) => Family::Ipv4Unicast,
            (IpNet::V6(_), None) => Family::Ipv6Unicast,
            (IpNet::V4(_), Some(_)) => Family::Ipv4Flowspec,
            (IpNet::V6(_), Some(_)) => Family::Ipv6Flowspec,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Route {
    Unicast(UnicastRoute),
    Flowspec(FlowRule),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnicastRoute {
    pub prefix: IpNet,
    /// The controller gives it the prefix's family.
    pub next_hop: IpAddr,
    pub local_preference: Option<u32>,
    pub communities: BTreeSet<Community>,
    /// Whether the next hop discards. The communities cannot tell, since each network has its own.
    pub is_blackhole: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowRule {
    pub destination: IpNet,
    pub filter: Match,
    pub action: FlowAction,
    pub communities: BTreeSet<Community>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FlowAction {
    Discard,
    /// The rate is in bits a second, whereas BGP carries bytes.
    Limit {
        rate_bps: u64,
    },
}

impl Route {
    pub fn target(&self) -> Target {
        match self {
            Self::Unicast(route) => Target { prefix: route.prefix, filter: None },
            Self::Flowspec(rule) => Target { prefix: rule.destination, filter: Some(rule.filter) },
        }
    }

    pub fn is_blackhole(&self) -> bool {
        matches!(self, Self::Unicast(UnicastRoute { is_blackhole: true, .. }))
    }
}

/// A peer that is not listed has an empty table.
pub type Tables = BTreeMap<PeerAddress, Table>;

/// At most one route for each target. It is stored and sent as a list of routes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Table(BTreeMap<Target, Route>);

impl Table {
    /// Returns the route that it replaces.
    pub fn insert(&mut self, route: Route) -> Option<Route> {
        self.0.insert(route.target(), route)
    }

    pub fn remove(&mut self, target: &Target) -> Option<Route> {
        self.0.remove(target)
    }

    pub fn get(&self, target: &Target) -> Option<&Route> {
        self.0.get(target)
    }

    pub fn targets(&self) -> impl Iterator<Item = Target> {
        self.0.keys().copied()
    }

    pub fn routes(&self) -> impl Iterator<Item = &Route> {
        self.0.values()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl FromIterator<Route> for Table {
    fn from_iter<I: IntoIterator<Item = Route>>(routes: I) -> Self {
        Self(routes.into_iter().map(|route| (route.target(), route)).collect())
    }
}

impl Serialize for Table {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.routes())
    }
}

impl<'de> Deserialize<'de> for Table {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::<Route>::deserialize(deserializer).map(Self::from_iter)
    }
}
