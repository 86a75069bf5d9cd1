//! What an output is told.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_client::table;
use floodwatch_model::attack::{AttackId, Rate, Vector};
use floodwatch_model::flowspec::Rule;
use floodwatch_model::mitigation::Action;
use floodwatch_model::names::RegionName;
use floodwatch_model::route::{ExactRoute, Treatment};
use floodwatch_model::time::{Epoch, UnixMs};
use floodwatch_model::verdict::{FloodKind, Verdict};
pub use floodwatch_routes::Target;
use floodwatch_routes::{self as bgp, FlowAction};
use ipnet::IpNet;
use serde::{Deserialize, Serialize, Serializer};
use smol_str::SmolStr;

pub const MAX_ATTACKS_LISTED: usize = 32;
pub const MAX_VICTIMS_NAMED: usize = 8;
/// An alert that is not renewed ends after this, so none outlasts a dead controller for long.
pub const ALERT_LIFETIME: Duration = Duration::from_secs(120);

/// What is done to a target's traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Measure {
    pub action: Action,
    /// What a Flowspec rule lets through. With none it discards.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rate_bps: Option<u64>,
}

impl Measure {
    pub fn plain(action: Action) -> Self {
        Self { action, rate_bps: None }
    }

    pub fn of(route: &bgp::Route) -> Self {
        match route {
            bgp::Route::Unicast(route) if route.is_blackhole => Self::plain(Action::Blackhole),
            bgp::Route::Unicast(_) => Self::plain(Action::Divert),
            bgp::Route::Flowspec(rule) => match rule.action {
                FlowAction::Discard => Self::plain(Action::Flowspec),
                FlowAction::Limit { rate_bps } => Self { action: Action::Flowspec, rate_bps: Some(rate_bps) },
            },
        }
    }
}

/// The newest verdict or order that asked for a route. Later causes compare greater.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cause {
    pub epoch: Epoch,
    pub region: RegionName,
    pub seq: u64,
    pub kind: Option<FloodKind>,
}

impl Cause {
    pub fn of_order(id: u64, given_ms: UnixMs) -> Self {
        let region = "operator".parse().expect("it is a plain name");
        Self { epoch: given_ms.epoch(), region, seq: id, kind: None }
    }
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

impl Route {
    /// The oldest comes first.
    pub fn sort_attacks(&mut self) {
        self.attacks.sort_by(|a, b| (a.seq, a).cmp(&(b.seq, b)));
        self.attacks.dedup();
    }
}

/// All that an output should hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Sync {
    pub at_ms: UnixMs,
    pub routes: Vec<Route>,
    /// The receiver keeps these if it has them, but does not add them.
    pub may_keep: Vec<Route>,
}

/// What Alertmanager knows an alert about victims by.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AlertKey {
    pub region: RegionName,
    pub scope: AlertScope,
    pub is_critical: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum AlertScope {
    Victim {
        victim: IpNet,
        customer: Option<SmolStr>,
    },
    /// In a campaign, one customer's other victims.
    Customer(Option<SmolStr>),
    /// The victims of all other customers.
    Rest,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Alert {
    pub key: AlertKey,
    pub since_ms: UnixMs,
    /// How many open attacks it stands for. With none it has ended.
    pub attacks: usize,
    pub largest: Vec<Sighting>,
}

/// An open attack, as an alert describes it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sighting {
    pub id: AttackId,
    pub victim: IpNet,
    pub customer: Option<SmolStr>,
    pub vectors: Vec<Vector>,
    pub size: Rate,
}

/// Why a route is withdrawn. One cause can put a route in force several times, and this tells its withdrawals apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Ending {
    /// Its hold or its order has ended, so that cause is spent.
    Over,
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
    Sync(Sync),
    Alerts(Vec<Alert>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    pub news: News,
    /// Whether this only says again what the output has acknowledged, in case it has forgotten.
    pub repeat: bool,
    /// For an output that tells how things stand: the first victims of the region's open attacks, and how many there are.
    pub victims: Vec<IpNet>,
    pub victim_count: usize,
    /// When it was sent.
    pub cluster_time: Option<UnixMs>,
}

impl Event {
    pub fn new(news: News) -> Self {
        Self { news, repeat: false, victims: Vec::new(), victim_count: 0, cluster_time: None }
    }
}

impl News {
    pub fn route(&self) -> Option<&Route> {
        match self {
            Self::Announce(route) | Self::Withdraw(route, _) => Some(route),
            Self::Verdict(_) | Self::Sync(_) | Self::Alerts(_) => None,
        }
    }

    /// Each action has words of its own, so that a receiver which knows only diversions ignores the rest.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Verdict(_) => "verdict",
            Self::Sync(_) => "sync",
            Self::Alerts(_) => "alerts",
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
            Self::Sync(sync) => format!("sync:{}", sync.at_ms.0),
            Self::Alerts(_) => self.name().into(),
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
            News::Sync(fields) => Json { event, fields, key, repeat }.serialize(serializer),
            News::Alerts(_) => Err(serde::ser::Error::custom("alerts are only for Alertmanager")),
            News::Announce(fields) | News::Withdraw(fields, _) => {
                Json { event, fields, key, repeat }.serialize(serializer)
            }
        }
    }
}

/// As an order names it.
pub fn exact(Target { prefix, filter }: Target, Measure { action, rate_bps }: Measure) -> ExactRoute {
    let treatment = match (filter, action) {
        (Some(filter), _) => Treatment::Flowspec(Rule { filter, rate_bps }),
        (None, Action::Blackhole) => Treatment::Blackhole,
        (None, _) => Treatment::Divert,
    };
    ExactRoute { prefix, treatment }
}

/// A Flowspec rule in words.
pub fn rule(target: Target, measure: Measure) -> Option<String> {
    Some(exact(target, measure).treatment.rule()?.to_string())
}

impl fmt::Display for News {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Route { target, measure, cause, by, .. } = match self {
            Self::Verdict(verdict) => return write!(f, "report {}", table::verdict_line(verdict)),
            Self::Sync(_) => return f.write_str("sync its table"),
            Self::Alerts(_) => return f.write_str("take the victims' alerts"),
            Self::Announce(route) | Self::Withdraw(route, _) => route,
        };
        let rule = rule(*target, *measure).map(|rule| format!(": {rule}")).unwrap_or_default();
        let by = by.as_ref().map(|by| format!(", by {by}")).unwrap_or_default();
        write!(f, "{} {}{rule} ({} #{}{by})", self.name(), target.prefix, cause.region, cause.seq)
    }
}
