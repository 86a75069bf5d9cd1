//! Operators' orders, and what controllers report that they have done.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use ipnet::IpNet;
use serde::{Deserialize, Deserializer, Serialize, de};
use smol_str::SmolStr;
use utoipa::ToSchema;

use crate::attack::{AttackId, Vector};
use crate::flowspec::Rule;
use crate::names::{RegionName, ZoneName};
use crate::protection::Protection;
use crate::remarks::Seen;
pub use crate::route::Action;
use crate::route::{ExactRoute, ListedRoute, Treatment};
use crate::time::UnixMs;

/// A controller reports every second, so one that is silent for this long is down.
pub const DOWN_AFTER: Duration = Duration::from_secs(5);

pub const MAX_NAME_CHARS: usize = 64;
pub const MAX_NOTE_CHARS: usize = 200;

/// For a person's name or note, which goes into tables and logs.
pub fn is_one_line(text: &str, most_chars: usize) -> bool {
    (1..=most_chars).contains(&text.chars().count()) && !text.contains(char::is_control)
}

/// A controller's name goes into URLs and tables as it is.
pub fn is_controller_name(name: &str) -> bool {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
    is_plain && name.len() <= 64 && name.starts_with(|first: char| first.is_ascii_alphanumeric())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum OrderKind {
    /// Divert `prefix`, attacked or not.
    Divert,
    Blackhole,
    /// Withdraw what is in force inside `prefix`. Later attacks are mitigated as usual.
    Release,
    /// Carry out what a policy proposes for `attack`, and take back its release or dismissal.
    Confirm,
    /// A person is looking at `attack`. Controllers ignore it.
    Acknowledge,
    /// Withdraw everything, and let no policy act.
    Pause,
    Resume,
    /// Announce a Flowspec `rule` for `prefix`, attacked or not.
    Filter,
    /// Mark `attack`, open or ended, as a false alarm, and withdraw its routes, until it outgrows what was `seen`.
    Dismiss,
    /// Add `note` to the record of `attack`, open or ended.
    Note,
}

impl OrderKind {
    /// Whether it adds to an attack's record, which may have ended.
    pub fn is_remark(self) -> bool {
        matches!(self, Self::Dismiss | Self::Note)
    }

    /// Whether it asks for a route or rule of its own.
    pub fn announces(self) -> bool {
        matches!(self, Self::Divert | Self::Blackhole | Self::Filter)
    }
}

/// The body of `POST /v1/admin/orders`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewOrder {
    pub kind: OrderKind,
    #[serde(default, deserialize_with = "typed_prefix")]
    #[schema(value_type = Option<String>)]
    pub prefix: Option<IpNet>,
    pub attack: Option<AttackId>,
    /// How long it stands. By default a diversion, blackhole or filter until it is released, and a release or pause an hour.
    pub for_s: Option<u32>,
    /// Who gives it.
    pub by: Option<String>,
    pub note: Option<String>,
    /// From `/v1/admin/orders/key`, or any text that is new for each order. A request that is sent again with the same
    /// key gives no second order.
    pub key: Option<String>,
    /// For a release: the `up_to` of its preview. An attack that has been recorded since then is not released, nor
    /// is any in a region that it leaves out.
    #[schema(value_type = Option<BTreeMap<String, u64>>)]
    pub up_to: Option<BTreeMap<RegionName, u64>>,
    /// For a release: take just this route of `prefix`. It is `divert`, `blackhole`, or a row's `rule`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub only: Option<Treatment>,
    /// For a filter: its rule in words, such as `discard udp from port 123 over 300 bytes`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub rule: Option<Rule>,
    /// For a confirmation: the routes that it approves. By default, those that are proposed when it arrives.
    #[schema(value_type = Option<Vec<ListedRoute>>)]
    pub proposals: Option<BTreeSet<ExactRoute>>,
    /// For a dismissal: the attack as its giver saw it. By default, as it is when the order arrives.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seen: Option<Seen>,
}

impl NewOrder {
    /// The one route or rule that it is about, if it names one.
    pub fn named_route(&self) -> Option<Treatment> {
        Some(match (self.only.or(self.rule.map(Treatment::Flowspec))?, self.prefix) {
            (Treatment::Flowspec(rule), Some(prefix)) => Treatment::Flowspec(rule.to(prefix)),
            (route, _) => route,
        })
    }
}

/// The answer to `POST /v1/admin/orders/key`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct OrderKey {
    pub key: String,
}

fn typed_prefix<'de, D: Deserializer<'de>>(from: D) -> Result<Option<IpNet>, D::Error> {
    let wrong = |text| de::Error::custom(format!("{text:?} is not a prefix, such as 203.0.113.0/24"));
    Option::<String>::deserialize(from)?
        .map(|text| crate::groups::prefix_or_address(&text).ok_or_else(|| wrong(text)))
        .transpose()
}

/// An order that the ledger holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Order {
    /// Counts 1, 2, 3, ... At a hub it only rises with time.
    pub id: u64,
    pub kind: OrderKind,
    /// For an order about an attack, its victim.
    #[schema(value_type = Option<String>)]
    pub prefix: Option<IpNet>,
    pub attack: Option<AttackId>,
    #[schema(value_type = String)]
    pub by: SmolStr,
    pub note: Option<String>,
    pub given_ms: UnixMs,
    pub expires_ms: Option<UnixMs>,
    /// The later order that ended it.
    pub ended_by: Option<u64>,
    /// The last diversion that has replaced this blackhole for good, wherever diversions of its prefix are accepted.
    #[serde(default)]
    pub replaced_by: Option<u64>,
    /// The parts of this diversion, blackhole or filter that have been released since.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub released: Vec<IpNet>,
    /// A release is about the attacks that began up to these verdicts. One from before 0.9.0 lists only the attacked regions.
    #[schema(value_type = BTreeMap<String, u64>)]
    pub up_to: BTreeMap<RegionName, u64>,
    /// The one route of `prefix` that a release takes. Absent if it takes all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub only: Option<Treatment>,
    /// Whether the release of a rule also takes the attacks' rules with that match inside `prefix`. Absent if not.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub takes_inside: bool,
    /// A filter's rule, in words.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub rule: Option<Rule>,
    /// What a confirmation approves. Absent for other orders, and for those that were given before 0.7.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub approves: Option<Approval>,
    /// What a dismissal covers. Absent for other orders, and for a dismissal from before 0.9.0, which changes no route.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seen: Option<Box<Seen>>,
    /// Only in a controller's own copy: the parts that its rules refused when the order arrived.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(ignore, value_type = Vec<String>)]
    pub refused: Vec<IpNet>,
    /// In a zone: the orders with lower ids that were given after it, and arrived first. Absent if there is none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub arrived_after: Vec<u64>,
    /// At a hub: its id in each zone in which it stands.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, u64>)]
    pub zones: BTreeMap<ZoneName, u64>,
    /// At a hub: the zones in which it does not stand, though it does in others. Absent if there is none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub missed: Vec<ZoneName>,
}

/// A proposed route is announced only if it equals one of these.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Approval {
    #[serde(deserialize_with = "exact_routes")]
    #[schema(value_type = Vec<ListedRoute>)]
    pub proposals: BTreeSet<ExactRoute>,
}

/// 0.7.0 stored whatever a controller had listed. A Flowspec proposal with no readable rule approves nothing.
fn exact_routes<'de, D: Deserializer<'de>>(from: D) -> Result<BTreeSet<ExactRoute>, D::Error> {
    Ok(Vec::<ListedRoute>::deserialize(from)?.into_iter().filter_map(|route| route.try_into().ok()).collect())
}

impl Approval {
    /// It bounds an order at some 200 kB. Any further proposal stays listed, for the next confirmation.
    pub const MOST_ROUTES: usize = 2_000;

    pub fn of(routes: BTreeSet<ExactRoute>) -> Self {
        Self { proposals: routes.into_iter().take(Self::MOST_ROUTES).collect() }
    }
}

/// The answer to `GET /v1/orders`, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OrderPage {
    /// With one diversion or blackhole for each prefix.
    pub orders: Vec<Order>,
    /// The earlier ones of those prefixes, for a controller that refuses the later.
    #[serde(default)]
    pub replaced: Vec<Order>,
    /// The cluster's time, by which they stand.
    #[serde(default)]
    pub now_ms: Option<UnixMs>,
}

/// A ledger counts its orders. A hub makes an order's id from its date in milliseconds, which no count reaches.
pub fn is_hubs_id(id: u64) -> bool {
    id >= 1 << 40
}

impl OrderPage {
    /// `standing` has the oldest first.
    pub fn of_standing(standing: Vec<Order>, now: UnixMs) -> Self {
        let is_route = |order: &Order| matches!(order.kind, OrderKind::Divert | OrderKind::Blackhole);
        let routes = standing.iter().filter(|order| is_route(order) && order.replaced_by.is_none());
        let mut newest = BTreeMap::<_, &Order>::new();
        for order in routes {
            newest
                .entry(order.prefix)
                .and_modify(|top| {
                    if order.follows(top) {
                        *top = order
                    }
                })
                .or_insert(order);
        }
        let newest: BTreeMap<_, _> = newest.into_iter().map(|(prefix, order)| (prefix, order.id)).collect();
        let is_on_top = |order: &Order| !is_route(order) || newest.get(&order.prefix) == Some(&order.id);
        let (orders, replaced) = standing.into_iter().partition(is_on_top);
        Self { orders, replaced, now_ms: Some(now) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum DiversionState {
    /// The output has acknowledged it.
    Announced,
    /// Still in force, though its attacks have ended.
    Held,
    /// The output has not acknowledged its withdrawal yet.
    Withdrawing,
    /// The output has not acknowledged it yet.
    Sending,
    /// It waits for room in the output's budget.
    Queued,
    /// It waits for a person to confirm it.
    Proposed,
    /// The rules or an order forbid it.
    Refused,
    Withdrawn,
}

/// One route or Flowspec rule at one output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Diversion {
    #[schema(value_type = String)]
    pub prefix: IpNet,
    pub action: Action,
    /// What a Flowspec rule matches and does, in words.
    pub rule: Option<String>,
    pub state: DiversionState,
    /// Why it waits, or was withdrawn.
    pub reason: Option<String>,
    #[schema(value_type = String)]
    pub controller: SmolStr,
    /// Null for what has reached no output.
    #[schema(value_type = Option<String>)]
    pub output: Option<SmolStr>,
    /// The newest 32 of the attacks that it has been for.
    pub attacks: Vec<AttackId>,
    /// A merged rule also serves every other attack inside its prefix that has one of these vectors. Absent otherwise.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub merged_for: Vec<Vector>,
    /// The vectors whose floods a Flowspec rule can match. Absent if there is none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub matches: Vec<Vector>,
    #[schema(value_type = Option<String>)]
    pub customer: Option<SmolStr>,
    /// The customers of the other listed prefixes that it touches. A server adds them. Absent if there is none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub other_customers: Vec<SmolStr>,
    /// Who ordered or confirmed it. Null if a policy acted by itself.
    #[schema(value_type = Option<String>)]
    pub by: Option<SmolStr>,
    /// When it was given its place at the output.
    pub since_ms: Option<UnixMs>,
    /// When the output first acknowledged it, or a BGP session first carried it. Null if that has not happened. Absent
    /// in what was stored before 0.9.0.
    #[serde(default, skip_serializing_if = "Taken::is_unrecorded")]
    #[schema(value_type = Option<UnixMs>)]
    pub taken_ms: Taken,
    pub withdrawn_ms: Option<UnixMs>,
}

/// When an output first took a route.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Option<UnixMs>", into = "Option<UnixMs>")]
pub enum Taken {
    /// Releases before 0.9.0 did not record it.
    #[default]
    Unrecorded,
    Never,
    At(UnixMs),
}

impl Taken {
    pub fn is_unrecorded(&self) -> bool {
        *self == Self::Unrecorded
    }
}

impl From<Option<UnixMs>> for Taken {
    fn from(time: Option<UnixMs>) -> Self {
        time.map_or(Self::Never, Self::At)
    }
}

impl From<Taken> for Option<UnixMs> {
    fn from(taken: Taken) -> Self {
        if let Taken::At(time) = taken { Some(time) } else { None }
    }
}

impl Diversion {
    /// Begins the `reason` of a wide diversion that lacks some routes inside it, so that a customer's own may beat it.
    pub const PARTLY: &str = "partly diverted";
    /// The `reason` of a withdrawn route that was wanted again while its output may have had it or not.
    pub const UNACKNOWLEDGED: &str = "it was wanted again before its withdrawal was acknowledged";

    /// Whether its output has ever had it.
    pub fn was_taken(&self) -> bool {
        match self.taken_ms {
            Taken::Unrecorded => self.state.is_in_force() || self.state == DiversionState::Withdrawn,
            taken => taken != Taken::Never,
        }
    }

    /// None if its output has never had it.
    pub fn taken_at(&self) -> Option<UnixMs> {
        Option::from(self.taken_ms).or(self.since_ms).filter(|_| self.was_taken())
    }

    /// Whether its output has it, by its controller's report.
    pub fn is_at_output(&self) -> bool {
        matches!(self.state, DiversionState::Announced | DiversionState::Held) && self.was_taken()
    }

    /// None if its rule cannot be read.
    pub fn route(&self) -> Option<ExactRoute> {
        let treatment = Treatment::of(self.action, self.rule.as_deref()).ok()?;
        Some(ExactRoute { prefix: self.prefix, treatment })
    }

    /// None unless the row is proposed for that attack.
    pub fn proposal_for(&self, attack: &AttackId) -> Option<ExactRoute> {
        (self.state == DiversionState::Proposed && self.attacks.contains(attack)).then(|| self.route())?
    }
}

impl DiversionState {
    pub fn is_in_force(self) -> bool {
        matches!(self, Self::Announced | Self::Held | Self::Withdrawing)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OutputStatus {
    #[schema(value_type = String)]
    pub name: SmolStr,
    #[schema(value_type = String)]
    pub kind: SmolStr,
    pub routes: usize,
    pub max_routes: usize,
    pub rules: usize,
    pub max_rules: usize,
    /// Routes and rules that wait for room in those budgets.
    pub queued: usize,
    /// Why a delivery is failing.
    pub error: Option<String>,
    /// Null unless the output is a BGP peer. `error` says why a session is down.
    #[serde(default)]
    pub session: Option<SessionStatus>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SessionStatus {
    /// Null for every neighbor of an ExaBGP.
    #[schema(value_type = Option<String>)]
    pub neighbor: Option<IpAddr>,
    pub established: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ControllerStatus {
    #[schema(value_type = String)]
    pub name: SmolStr,
    /// Whether it has reported in the last 5 s. The routes of one that is down stay as they were.
    pub up: bool,
    /// At a hub, present and true if its zone has not answered. It may then be at work, though `up` is false.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub out_of_reach: bool,
    /// Present if the request names an `order`: whether this report was made after the controller took that order in.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub has_order: Option<bool>,
    /// Present and true if it has taken that order in, and is still reporting the routes that this changes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_reporting_order: bool,
    pub heard_ms: UnixMs,
    pub trouble: Option<String>,
    pub outputs: Vec<OutputStatus>,
}

/// The answer to `GET /v1/diversions`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiversionPage {
    /// In force: `announced`, `held` or `withdrawing`.
    #[schema(value_type = Vec<Diversion>)]
    pub diversions: Vec<Arc<Diversion>>,
    /// Not in force: `sending`, `queued`, `proposed` or `refused`.
    #[schema(value_type = Vec<Diversion>)]
    pub waiting: Vec<Arc<Diversion>>,
    /// `withdrawn`. Empty unless it was asked for.
    #[schema(value_type = Vec<Diversion>)]
    pub past: Vec<Arc<Diversion>>,
    pub orders: Vec<Order>,
    pub controllers: Vec<ControllerStatus>,
    /// By each open attack's id. Present only if it was asked for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<BTreeMap<String, Protection>>)]
    pub protection: Option<BTreeMap<AttackId, Protection>>,
}

impl DiversionPage {
    /// Keeps only that order, and the rows that overlap its prefix.
    pub fn narrow_to(&mut self, order: Order) {
        let overlaps = |row: &Arc<Diversion>| {
            order.prefix.is_none_or(|prefix| prefix.contains(&row.prefix) || row.prefix.contains(&prefix))
        };
        for rows in [&mut self.diversions, &mut self.waiting, &mut self.past] {
            rows.retain(overlaps);
        }
        self.orders = vec![order];
    }
}
