//! The answer to `GET /v1/explain`: why an address is under attack, or is not.

mod trial;

use std::cmp::Reverse;
use std::net::IpAddr;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use utoipa::ToSchema;

pub use self::trial::{GroupTrials, Reason, Trial};
use crate::attack::{AttackId, Basis, Rate, Vector};
use crate::expected::Expectation;
use crate::names::RegionName;
use crate::time::UnixMs;

pub const PATH: &str = "/v1/explain";
/// An answer has the address's latest attacks, up to so many.
pub const MOST_ATTACKS: usize = 3;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    #[schema(value_type = String)]
    pub address: IpAddr,
    /// The longest listed prefix that holds it.
    #[schema(value_type = Option<String>)]
    pub prefix: Option<IpNet>,
    #[schema(value_type = Option<String>)]
    pub customer: Option<SmolStr>,
    pub finding: AddressFinding,
    /// The finding and its main reason, in words.
    pub reason: String,
    /// The rates from which a hostile shape, and the shape of a service, are an attack on this host.
    pub floor: Rate,
    pub ceiling: Rate,
    /// What operators expect on it. No figure counts such traffic while it is under its ceiling.
    pub expected: Vec<Expectation>,
    /// The cells and guards in which it has enough traffic to be followed, the nearest to an attack first.
    pub groups: Vec<ExplainedGroup>,
    /// How many others have answered that it has less.
    pub quiet_groups: usize,
    /// What has not answered, such as `cell ams` or `3 of the 8 routers of cell ams`, and the regions that read unknown.
    pub unanswered: Vec<String>,
    /// Whether some routers export cached flows, which show a flood late.
    #[serde(default)]
    pub cached: bool,
    /// The open ones first, and then the newest.
    pub attacks: Vec<NamedAttack>,
}

/// Of two, the earlier one says more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum AddressFinding {
    Attack,
    /// A tracker has a flood that the ledger lacks so far.
    Unrecorded,
    Unconfirmed,
    Unknown,
    NoAttack,
    Exempt,
    Unlisted,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ExplainedGroup {
    pub region: RegionName,
    /// Such as `cell ams`, or `the guard of routers 4, 5`.
    pub name: String,
    pub routers: u32,
    /// So many of them are not heard, so the figures lack their traffic.
    #[serde(default)]
    pub silent: u32,
    /// So many of the loudest routers are left out.
    pub liars: u32,
    pub has_baselines: bool,
    pub traffic: Vec<ExplainedTraffic>,
}

/// One shape of traffic, as the tracker's rule finds it now.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ExplainedTraffic {
    /// The address, or a carpet around it.
    #[schema(value_type = String)]
    pub victim: IpNet,
    /// In words.
    pub shape: String,
    /// The rates are means over this time. An attack's are of its rise above the baseline.
    pub window_ms: u32,
    /// Whether the loudest routers are counted after all, since the others have next to nothing.
    pub with_loudest: bool,
    pub pps: u64,
    pub bps: u64,
    pub baseline_pps: u64,
    /// Either figure will do. Null for traffic that is never an attack.
    pub limit: Option<Rate>,
    /// Its rate as a multiple of that. An attack needs 1 or more, and must pass the other tests too.
    pub share_of_limit: Option<f32>,
    /// Where the rule stops, from `never` to `attack`.
    pub outcome: String,
    /// The place of `outcome` among the rule's tests. The higher, the nearer to an attack.
    pub progress: u8,
    pub reason: String,
}

/// What the ledger says of the moment at which an attack was named. It keeps no baseline.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NamedAttack {
    pub id: AttackId,
    #[schema(value_type = String)]
    pub victim: IpNet,
    pub began_ms: UnixMs,
    pub ended_ms: Option<UnixMs>,
    pub vectors: Vec<Vector>,
    pub basis: Basis,
    pub routers: u32,
    /// Above its baseline, as far as liars could not have inflated it.
    pub pps: u64,
    pub bps: u64,
    pub peak_pps: u64,
    pub peak_bps: u64,
}

impl From<Trial> for ExplainedTraffic {
    fn from(trial: Trial) -> Self {
        let share_of_limit = trial.share_of_limit();
        let Trial { victim, shape, reflectors, window_ms, with_loudest, rate, baseline_pps, limit, reason } =
            trial;
        let (progress, outcome, reason) = reason.parts();
        Self {
            victim,
            shape: trial::shape_in_words(shape, &reflectors),
            window_ms,
            with_loudest,
            pps: rate.pps,
            bps: rate.bps,
            baseline_pps,
            limit,
            share_of_limit,
            outcome: outcome.into(),
            progress,
            reason,
        }
    }
}

impl Explanation {
    /// Adds another zone's.
    pub fn join(mut self, mut other: Self) -> Self {
        if other.finding < self.finding {
            std::mem::swap(&mut self, &mut other);
        }
        self.groups.extend(other.groups);
        self.quiet_groups += other.quiet_groups;
        self.unanswered.extend(other.unanswered);
        self.cached |= other.cached;
        self.attacks.extend(other.attacks);
        self.expected.extend(other.expected);
        self
    }

    /// Puts the lists in order, and works out `reason`. `finding` gives way to any that they show, and that says more.
    pub fn conclude(mut self) -> Self {
        let nearness = |own: &ExplainedGroup| own.traffic.first().map(|it| (it.progress, it.bps));
        self.groups.sort_by_key(|own| Reverse(nearness(own)));
        self.attacks.sort_by_key(|own| (own.ended_ms.is_some(), Reverse(own.began_ms)));
        self.attacks.truncate(MOST_ATTACKS);
        self.expected.sort_by_key(Expectation::key);
        self.expected.dedup_by_key(|row| row.key());
        let nearest = self.groups.first().and_then(|group| Some((&group.name, group.traffic.first()?)));
        let has_reached = |reason: Reason| nearest.is_some_and(|(_, own)| own.progress >= reason.progress());
        let shown = [
            (self.attacks.iter().any(|own| own.ended_ms.is_none()), AddressFinding::Attack),
            (has_reached(Reason::Passes), AddressFinding::Unrecorded),
            (has_reached(Reason::Unconfirmed), AddressFinding::Unconfirmed),
            (!self.unanswered.is_empty(), AddressFinding::Unknown),
        ];
        self.finding = shown.into_iter().filter(|it| it.0).map(|it| it.1).fold(self.finding, Ord::min);
        let finding = match self.finding {
            AddressFinding::Attack => "is under attack.",
            AddressFinding::Unrecorded => "has a flood that is not on record yet.",
            AddressFinding::Unconfirmed => "has an unconfirmed flood.",
            AddressFinding::Unknown => "has no known attack, but too little is heard to rule one out.",
            AddressFinding::NoAttack if self.cached => {
                "was not under attack when its routers last emptied their flow caches. A newer flood does not show yet."
            }
            AddressFinding::NoAttack if nearest.is_none() && self.expected.is_empty() => {
                "is not under attack. It has too little traffic for any tracker to follow it."
            }
            AddressFinding::NoAttack => "is not under attack.",
            AddressFinding::Exempt => "lies in an exempt prefix, so no flood on it is reported.",
            AddressFinding::Unlisted => "lies in no listed prefix, so no flood on it is reported.",
        };
        let why = nearest
            .map(|(group, own)| format!(" What counts most is {} in {group}. {}", own.shape, own.reason));
        self.reason = format!("{} {finding}{}", self.address, why.unwrap_or_default());
        if let Some((first, others)) = self.expected.split_first() {
            let more = if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) };
            self.reason += &format!(
                " Expected traffic does not count while it is under its ceiling: {}{more}.",
                first.key()
            );
        }
        self
    }
}
