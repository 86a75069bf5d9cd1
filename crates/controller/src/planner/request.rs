//! What one attack or order asks of one output, and what comes of all that is asked for one target.

use floodwatch_model::attack::AttackId;
use floodwatch_model::mitigation::Action;
use floodwatch_model::run::VectorSet;
use floodwatch_model::time::UnixMs;
use ipnet::IpNet;
use smol_str::SmolStr;

use crate::event::{Ending, Route};
use crate::state::{Grant, Victim};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Source {
    Victim(Victim),
    /// The order that counts for this prefix.
    Order(IpNet),
    /// An ordered blackhole around this prefix, which a policy diverts.
    Extension(IpNet),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    pub output: SmolStr,
    pub route: Route,
    pub rank: Rank,
    pub standing: Standing,
    /// An attack that the rule outlasts but does not match. The rule is not listed for that attack.
    pub unmatched: Option<AttackId>,
    /// Its victim's hold does not end before this.
    pub held_until: Option<UnixMs>,
    /// When the budget is full, a diversion of this prefix may take its place, or a like rule inside this prefix. It may
    /// be the route's own.
    pub block: Option<IpNet>,
    /// If it is for such a rule in place of the victim's own, the vectors of its attack.
    pub merged_for: Option<VectorSet>,
    /// Whether it diverts a wide victim, and lacks the route of some block inside that.
    pub is_partial: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// A flood that is going on, or an order, asks for the route.
    Asks { is_granted: bool },
    /// A grant keeps the route. It `is_held` unless it serves a flood that is going on.
    Keeps { is_held: bool },
    /// Another controller, or an earlier run of this one, may have announced the route, and its hold is not over.
    /// Unless it `is_earned`, that would have taken a size or a confirmation of which nothing is known.
    Suspects { is_earned: bool },
}

impl Request {
    pub fn new(output: SmolStr, route: Route, rank: Rank, standing: Standing) -> Self {
        Self {
            output,
            route,
            rank,
            standing,
            unmatched: None,
            held_until: None,
            block: None,
            merged_for: None,
            is_partial: false,
        }
    }

    pub fn action(&self) -> Action {
        self.route.measure.action
    }

    /// Whether it asks for a place in the budget.
    pub fn counts(&self) -> bool {
        !matches!(self.standing, Standing::Suspects { .. })
    }

    pub fn is_ordered(&self) -> bool {
        matches!(self.rank.class, Class::Ordered | Class::Extension)
    }

    pub fn is_merged(&self) -> bool {
        self.merged_for.is_some()
    }

    pub fn is_granted(&self) -> bool {
        matches!(self.standing, Standing::Asks { is_granted: true } | Standing::Keeps { .. })
    }

    pub fn grant(&self) -> Grant {
        Grant { output: self.output.clone(), target: self.route.target, action: self.action() }
    }
}

/// Decides who gets a place in a budget.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    pub class: Class,
    /// For an attack, its sure peak in bits a second, which never falls. An older order weighs more than a newer.
    pub weight: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// A liar can make such a flood up, so it displaces nothing.
    Unconfirmed,
    /// It gets only a place that no victim needs. That is a block inside a wider diversion, which would lose to a
    /// customer's own route of that block, or a rule against packets that the flood probably lacks.
    Spare,
    Extension,
    /// Its attack has ended, or it is a rule whose packets the open attack no longer has.
    Held,
    Open,
    Ordered,
}

/// What one output should hold for one target.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Desired {
    pub wanted: Option<Wanted>,
    /// A route that is asked for and cannot be had, and why.
    pub queued: Option<(Box<Route>, &'static str)>,
    /// These may stay where they are in force, but are not announced.
    pub tolerated: Vec<Route>,
    /// Another controller may have these in force, and those that are tolerated. It is too early to withdraw them for it.
    pub suspected: Vec<Route>,
}

impl Desired {
    pub fn suspicions(&self, action: Action) -> impl Iterator<Item = &Route> {
        self.tolerated.iter().chain(&self.suspected).filter(move |route| route.measure.action == action)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wanted {
    pub route: Route,
    pub rank: Rank,
    pub ground: Ground,
    /// Whether all the attacks that it serves have ended.
    pub is_held: bool,
    /// Whether no attack asks for it or keeps it.
    pub is_only_ordered: bool,
    /// Whether it is a diversion that lacks some of its blocks, or an order to discard that a rate limit shadows.
    pub is_partial: bool,
    pub unmatched: Vec<AttackId>,
    /// If it is a merged rule, the vectors that its attacks have in common.
    pub merged_for: VectorSet,
    /// The hold of its newest cause does not end before this.
    pub held_until: Option<UnixMs>,
}

/// Where the reason for a route is on record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ground {
    /// Only in this controller's grants.
    Grant,
    /// In what the cluster says now, of which it keeps no history.
    Present,
    /// In the ledger, where a start after a crash would find it.
    Ledger,
}

/// Why a request was dropped.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reason {
    pub words: SmolStr,
    /// None if it is this controller's own doing.
    pub ending: Option<Ending>,
}

impl Reason {
    /// A hold or an order has come to its end, as it does at every controller.
    pub fn over(words: impl Into<SmolStr>) -> Self {
        Self { words: words.into(), ending: Some(Ending::Over) }
    }

    pub const fn own(words: &'static str) -> Self {
        Self { words: SmolStr::new_static(words), ending: None }
    }
}
