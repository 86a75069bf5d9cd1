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
}

impl Treatment {
    /// From the `action` and the `rule` of a listed row.
    pub fn of(action: Action, rule: Option<&str>) -> Result<Self, &'static str> {
        match (action, rule) {
            (Action::Divert, None) => Ok(Self::Divert),
            (Action::Blackhole, None) => Ok(Self::Blackhole),
            (Action::Flowspec, Some(words)) => words.parse().map(Self::Flowspec),
            _ => Err("flowspec needs a rule, and no other action takes one"),
        }
    }

    pub fn action(self) -> Action {
        match self {
            Self::Divert => Action::Divert,
            Self::Blackhole => Action::Blackhole,
            Self::Flowspec(_) => Action::Flowspec,
        }
    }

    pub fn rule(self) -> Option<Rule> {
        match self {
            Self::Flowspec(rule) => Some(rule),
            Self::Divert | Self::Blackhole => None,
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
        match self.rule() {
            Some(rule) => rule.fmt(f),
            None => self.action().fmt(f),
        }
    }
}

impl FromStr for Treatment {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.trim() {
            "divert" => Ok(Self::Divert),
            "blackhole" => Ok(Self::Blackhole),
            words => words.parse().map(Self::Flowspec),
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
        Self { prefix, action: treatment.action(), rule: treatment.rule().map(|rule| rule.to_string()) }
    }
}

impl fmt::Display for ExactRoute {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.treatment.rule() {
            Some(rule) => write!(f, "filter {}: {rule}", self.prefix),
            None => write!(f, "{} {}", self.treatment, self.prefix),
        }
    }
}
