//! What the controller has done, refused or proposed for a flood, and when a change of that is worth a message.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::Duration;

use floodwatch_model::mitigation::{Action, Diversion, DiversionState};
use floodwatch_model::protection::{Protection, RouteIndex, Threat};
use floodwatch_model::sight::Sight;
use floodwatch_model::time::Mono;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::notice::Flood;

const MOST_MEASURES: usize = 8;
/// A shorter change is a route on its way, or a session that was reset.
const LASTING: Duration = Duration::from_secs(3);
/// Between two messages about one incident's mitigation.
const PAUSE: Duration = Duration::from_mins(1);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mitigation {
    /// Whether `protection` is `whole` or `part`.
    pub protected: bool,
    /// None in what was saved before 0.9.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub protection: Option<Protection>,
    /// The first few of its rows in `/v1/diversions`. Rules that are in force come last, since they can be many.
    pub measures: Vec<Measure>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Measure {
    pub action: Action,
    pub state: DiversionState,
    pub prefix: IpNet,
    pub rule: Option<String>,
    pub reason: Option<String>,
}

/// What people should know. A message is due when there is one more of these than in the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Point {
    Unprotected,
    Done(Action),
    Proposed(Action),
    Lacking(Action),
}

impl Mitigation {
    /// None for a flood with no victim, and for an unconfirmed one.
    pub fn of(flood: &Flood, routes: &RouteIndex) -> Option<Self> {
        let measure = |row: &Diversion| Measure {
            action: row.action,
            state: row.state,
            prefix: row.prefix,
            rule: row.rule.clone(),
            reason: row.reason.clone(),
        };
        let Flood { vectors, began_ms, .. } = flood;
        let threat = Threat { id: flood.id.as_ref()?, victim: flood.victim?, vectors, began_ms: *began_ms };
        let protection = routes.protection(threat, |_| false);
        let measures = first_few(routes.of(threat.id, threat.victim, vectors).map(measure));
        Some(Self { protected: protection.is_some(), protection: Some(protection), measures })
    }

    /// For the victim's customer, who gets no reason, since that may name an operator or another's attack. A route that also
    /// covers others is no wider than the victim.
    pub fn narrow(&mut self, sight: Sight, victim: IpNet) {
        let own = self.measures.drain(..).filter(|own| sight.is_concerned_by(own.prefix, victim));
        let cut = |own: Measure| {
            let is_cut = own.prefix.contains(&victim) && !sight.has_all_of(own.prefix);
            Measure { prefix: if is_cut { victim } else { own.prefix }, reason: None, ..own }
        };
        self.measures = first_few(own.map(cut));
    }

    /// Of one victim's attacks in two regions.
    pub fn joined(self, other: &Self) -> Self {
        Self {
            protected: self.protected && other.protected,
            protection: self.protection.min(other.protection),
            measures: first_few(self.measures.into_iter().chain(other.measures.clone())),
        }
    }

    fn points(&self) -> BTreeSet<Point> {
        let point = |own: &Measure| match own.state {
            DiversionState::Proposed => Point::Proposed(own.action),
            DiversionState::Queued | DiversionState::Refused => Point::Lacking(own.action),
            _ => Point::Done(own.action),
        };
        self.measures.iter().map(point).chain((!self.protected).then_some(Point::Unprotected)).collect()
    }

    pub fn lines(&self) -> impl Iterator<Item = String> {
        let line = |Measure { action, state, prefix, rule, reason }: &Measure| {
            let heading = match state {
                DiversionState::Sending => "Being sent",
                DiversionState::Queued => "Queued",
                DiversionState::Proposed => "Awaiting confirmation",
                DiversionState::Refused => "Refused",
                _ => "Done",
            };
            let rule = rule.as_ref().map(|rule| format!(", {rule}")).unwrap_or_default();
            let reason = reason.as_ref().map(|reason| format!(" ({reason})")).unwrap_or_default();
            format!("{heading}: {action} {prefix}{rule}{reason}.")
        };
        let warning = match self.protection {
            Some(Protection::Part) => Some("Partly protected: some of the flood may pass."),
            Some(Protection::Unknown) => Some("Perhaps unprotected: no route or rule is known to stop it."),
            _ => (!self.protected).then_some("Unprotected: it has no route or rule."),
        };
        warning.map(String::from).into_iter().chain(self.measures.iter().map(line))
    }
}

fn first_few(all: impl Iterator<Item = Measure>) -> Vec<Measure> {
    let mut measures = Vec::from_iter(BTreeSet::from_iter(all));
    measures.sort_by_key(|own| (own.state.is_in_force(), own.rule.is_some(), own.action == Action::Divert));
    measures.truncate(MOST_MEASURES);
    measures
}

/// What the messages about one flood have said of its mitigation.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Told {
    points: BTreeSet<Point>,
    /// Its flood was told by a release that did not record this.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_unrecorded: bool,
    #[serde(skip)]
    differs_since: Option<Mono>,
    #[serde(skip)]
    quiet_until: Mono,
}

impl Told {
    pub fn unrecorded() -> Self {
        Self { is_unrecorded: true, ..Self::default() }
    }

    pub fn of(flood: &Flood) -> Self {
        Self {
            points: flood.mitigation.as_ref().map(Mitigation::points).unwrap_or_default(),
            ..Self::default()
        }
    }

    /// Returns whether a message is due, and then takes it as sent.
    pub fn review(&mut self, flood: &Flood, now: Mono) -> bool {
        // Nothing says that it has changed. But a flood that stays unprotected is news in any case.
        if self.is_unrecorded && flood.mitigation.as_ref().is_some_and(|own| own.protected) {
            *self = Self::of(flood);
        }
        let points = flood.mitigation.as_ref().map(Mitigation::points).filter(|own| *own != self.points);
        self.differs_since = points.is_some().then(|| self.differs_since.unwrap_or(now));
        let has_lasted = self.differs_since.is_some_and(|since| now.since(since) >= LASTING);
        let Some(points) = points.filter(|_| has_lasted && self.quiet_until <= now) else { return false };
        let is_news = !points.is_subset(&self.points);
        *self = Self { points, quiet_until: if is_news { now + PAUSE } else { now }, ..Self::default() };
        is_news
    }
}

/// A campaign's open floods that have nothing in force, although a policy asks for something. It is not saved, so a
/// restart tells of them again.
#[derive(Debug, Default)]
pub struct Unprotected {
    /// Each with the time at which it was first reviewed.
    untold: HashMap<SmolStr, (Flood, Option<Mono>)>,
    told: HashSet<SmolStr>,
    quiet_until: Mono,
}

impl Unprotected {
    pub fn set(&mut self, key: &str, flood: &Flood) {
        let is_bare = |own: &Mitigation| !own.protected && !own.measures.is_empty();
        let old = self.untold.remove(key);
        if flood.ended_ms.is_some() || !flood.mitigation.as_ref().is_some_and(is_bare) {
            self.told.remove(key);
        } else if !self.told.contains(key) {
            self.untold.insert(key.into(), (flood.clone(), old.and_then(|(_, since)| since)));
        }
    }

    /// Those that a message is due for, of the campaign's `members`.
    pub fn take_untold(&mut self, is_member: impl Fn(&str) -> bool, now: Mono) -> Vec<Flood> {
        if now < self.quiet_until {
            return Vec::new();
        }
        let lasting = self.untold.extract_if(|_, (_, since)| now.since(*since.get_or_insert(now)) >= LASTING);
        let (keys, floods): (Vec<_>, Vec<_>) =
            lasting.filter(|(key, _)| is_member(key)).map(|(key, (flood, _))| (key, flood)).unzip();
        if !floods.is_empty() {
            self.told.retain(|key| is_member(key));
            self.told.extend(keys);
            self.quiet_until = now + PAUSE;
        }
        floods
    }

    pub fn told_count(&self) -> usize {
        self.told.len()
    }
}
