//! One exact route or rule, as an order names it.

use std::fmt;
use std::str::FromStr;

use ipnet::IpNet;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use utoipa::ToSchema;

use crate::flowspec::{Match, Rule};

/// A way to mitigate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Action {
    Divert,
    Blackhole,
    Flowspec,
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Divert => "divert",
            Self::Blackhole => "blackhole",
            Self::Flowspec => "flowspec",
        })
    }
}

/// All that a route does to its prefix's traffic. It is spelt `divert`, `blackhole`, or as its rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Treatment {
    Divert,
    Blackhole,
    Flowspec(Rule),
    /// All the rules that an adaptive policy finds for one attack. It is proposed and confirmed, but never announced.
    /// It is spelt as a rule whose match is `adaptive`.
    Adaptive {
        rate_bps: Option<u64>,
    },
}

impl Treatment {
    /// From the `action` and the `rule` of a listed row.
    pub fn of(action: Action, rule: Option<&str>) -> Result<Self, &'static str> {
        match (action, rule) {
            (Action::Divert, None) => Ok(Self::Divert),
            (Action::Blackhole, None) => Ok(Self::Blackhole),
            (Action::Flowspec, Some(words)) => Self::of_rule(words),
            _ => Err("flowspec needs a rule, and no other action takes one"),
        }
    }

    fn of_rule(words: &str) -> Result<Self, &'static str> {
        let rate_bps = match Vec::from_iter(words.split_whitespace())[..] {
            ["discard", "adaptive"] => None,
            ["limit", "adaptive", "to", rate, "bit/s"] => {
                Some(rate.parse().or(Err("the rate is not a whole number"))?)
            }
            _ => return words.parse().map(Self::Flowspec),
        };
        Ok(Self::Adaptive { rate_bps })
    }

    /// The `rule` of its row.
    pub fn listed_rule(self) -> Option<String> {
        (self.action() == Action::Flowspec).then(|| self.to_string())
    }

    pub fn action(self) -> Action {
        match self {
            Self::Divert => Action::Divert,
            Self::Blackhole => Action::Blackhole,
            Self::Flowspec(_) | Self::Adaptive { .. } => Action::Flowspec,
        }
    }

    pub fn rule(self) -> Option<Rule> {
        match self {
            Self::Flowspec(rule) => Some(rule),
            Self::Divert | Self::Blackhole | Self::Adaptive { .. } => None,
        }
    }

    pub fn filter(self) -> Option<Match> {
        self.rule().map(|rule| rule.filter)
    }

    /// Whether they differ at most in their rate. A router holds only one of two such rules.
    pub fn is_like(self, other: Self) -> bool {
        (self.action(), self.filter()) == (other.action(), other.filter())
    }
}

impl fmt::Display for Treatment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Flowspec(rule) => rule.fmt(f),
            Self::Adaptive { rate_bps: None } => f.write_str("discard adaptive"),
            Self::Adaptive { rate_bps: Some(rate) } => write!(f, "limit adaptive to {rate} bit/s"),
            Self::Divert | Self::Blackhole => self.action().fmt(f),
        }
    }
}

impl FromStr for Treatment {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.trim() {
            "divert" => Ok(Self::Divert),
            "blackhole" => Ok(Self::Blackhole),
            words => Self::of_rule(words),
        }
    }
}

impl Serialize for Treatment {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Treatment {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        String::deserialize(from)?.parse().map_err(de::Error::custom)
    }
}

/// A prefix, with the action, the match and the rate of its route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "ListedRoute", into = "ListedRoute")]
pub struct ExactRoute {
    pub prefix: IpNet,
    pub treatment: Treatment,
}

/// A route or rule, by the fields of its row in `/v1/diversions`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = Proposal)]
pub struct ListedRoute {
    #[schema(value_type = String)]
    pub prefix: IpNet,
    pub action: Action,
    pub rule: Option<String>,
}

impl TryFrom<ListedRoute> for ExactRoute {
    type Error = &'static str;

    fn try_from(ListedRoute { prefix, action, rule }: ListedRoute) -> Result<Self, Self::Error> {
        Ok(Self { prefix, treatment: Treatment::of(action, rule.as_deref())? })
    }
}

impl From<ExactRoute> for ListedRoute {
    fn from(ExactRoute { prefix, treatment }: ExactRoute) -> Self {
        Self { prefix, action: treatment.action(), rule: treatment.listed_rule() }
    }
}

impl ExactRoute {
    /// Whether it is wider than a /24 or /48, and so is likely to cover several customers.
    pub fn is_wide(self) -> bool {
        self.prefix.prefix_len() < if self.prefix.addr().is_ipv4() { 24 } else { 48 }
    }
}

impl fmt::Display for ExactRoute {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.treatment.listed_rule() {
            Some(rule) => write!(f, "filter {}: {rule}", self.prefix),
            None => write!(f, "{} {}", self.treatment, self.prefix),
        }
    }
}
