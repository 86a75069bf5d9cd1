//! What an output is told.

use std::fmt;
use std::sync::Arc;

use floodwatch_client::table;
use floodwatch_model::attack::AttackId;
use floodwatch_model::mitigation::Action;
use floodwatch_model::names::RegionName;
use floodwatch_model::time::{Epoch, UnixMs};
use floodwatch_model::verdict::{FloodKind, Verdict};
pub use floodwatch_routes::Target;
use ipnet::IpNet;
use serde::{Deserialize, Serialize, Serializer};
use smol_str::SmolStr;

/// What is done to a target's traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Measure {
    pub action: Action,
    /// What a Flowspec rule lets through. With none it discards.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rate_bps: Option<u64>,
}

/// The newest verdict or order that asked for a route. Later causes compare greater.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cause {
    pub epoch: Epoch,
    pub region: RegionName,
    pub seq: u64,
    pub kind: Option<FloodKind>,
}

/// All that is said about a route or a rule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    #[serde(flatten)]
    pub target: Target,
    #[serde(flatten)]
    pub measure: Measure,
    #[serde(flatten)]
    pub cause: Cause,
    pub attacks: Vec<AttackId>,
    pub customer: Option<SmolStr>,
    pub by: Option<SmolStr>,
}

/// Why a route is withdrawn. One cause can put a route in force several times, and this tells its withdrawals apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Ending {
    /// Its hold or its order has ended, so that cause is spent.
    Over,
    /// The same, of a route that only another controller, or this one on a full disk, can have announced.
    Stray,
    /// This order overrules it.
    Order(u64),
    /// This controller's own budget or rules took away the place that it was given at this time.
    Own(UnixMs),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum News {
    Verdict(Arc<Verdict>),
    Announce(Route),
    Withdraw(Route, Ending),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    pub news: News,
    /// Whether this only says again what the output has acknowledged, in case it has forgotten.
    pub repeat: bool,
    /// Whether it is a withdrawal that says nothing of the flood, and so must not take the route from another controller.
    pub yields: bool,
    /// For an output that tells how things stand: those of the open attacks in the verdict's region.
    pub victims: Vec<IpNet>,
}

impl News {
    /// Each action has words of its own, so that a receiver which knows only diversions ignores the rest.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Verdict(_) => "verdict",
            Self::Announce(route) => match route.measure.action {
                Action::Divert => "divert",
                Action::Blackhole => "blackhole",
                Action::Flowspec => "filter",
            },
            Self::Withdraw(route, _) => match route.measure.action {
                Action::Divert => "release",
                Action::Blackhole => "unblackhole",
                Action::Flowspec => "unfilter",
            },
        }
    }

    /// The same on every retry and, but for [`Ending::Own`], from every controller. The epoch
    /// keeps keys apart when a restored ledger uses a `seq` again.
    pub fn key(&self) -> String {
        match self {
            Self::Verdict(verdict) => {
                format!("verdict:{}:{}:{}", verdict.region, verdict.seq, verdict.epoch.0)
            }
            Self::Announce(route) | Self::Withdraw(route, _) => {
                let (Cause { region, seq, epoch, .. }, Target { prefix, filter }) =
                    (&route.cause, route.target);
                let filter = filter.map(|filter| format!(":{filter}").replace(' ', "-")).unwrap_or_default();
                let early = match self {
                    Self::Withdraw(_, Ending::Order(id)) => format!(":order-{id}"),
                    Self::Withdraw(_, Ending::Own(since)) => format!(":since-{}", since.0),
                    _ => String::new(),
                };
                format!("{}:{region}:{seq}:{}:{prefix}{filter}{early}", self.name(), epoch.0)
            }
        }
    }
}

impl Serialize for Event {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Json<'a, T> {
            event: &'static str,
            #[serde(flatten)]
            fields: &'a T,
            key: String,
            repeat: bool,
        }
        let (event, key, repeat) = (self.news.name(), self.news.key(), self.repeat);
        match &self.news {
            News::Verdict(fields) => Json { event, fields, key, repeat }.serialize(serializer),
            News::Announce(fields) | News::Withdraw(fields, _) => {
                Json { event, fields, key, repeat }.serialize(serializer)
            }
        }
    }
}

/// A Flowspec rule in words.
pub fn rule(target: Target, measure: Measure) -> Option<String> {
    let filter = target.filter?;
    Some(match measure.rate_bps {
        Some(rate) => format!("limit {filter} to {rate} bit/s"),
        None => format!("discard {filter}"),
    })
}

impl fmt::Display for News {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Route { target, measure, cause, by, .. } = match self {
            Self::Verdict(verdict) => return write!(f, "report {}", table::verdict_line(verdict)),
            Self::Announce(route) | Self::Withdraw(route, _) => route,
        };
        let rule = rule(*target, *measure).map(|rule| format!(": {rule}")).unwrap_or_default();
        let by = by.as_ref().map(|by| format!(", by {by}")).unwrap_or_default();
        write!(f, "{} {}{rule} ({} #{}{by})", self.name(), target.prefix, cause.region, cause.seq)
    }
}
