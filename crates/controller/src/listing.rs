//! The rows that `floodwatch diversions` shows for this controller, and which of them have changed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use floodwatch_model::attack::Vector;
use floodwatch_model::controller_report::{Incidents, ListRow, Notifying};
use floodwatch_model::mitigation::{Action, Diversion, DiversionState, Taken};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::UnixMs;
use floodwatch_routes::Match;
use foldhash::HashMap;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::event::{Cause, Measure, Route, Target, rule};
use crate::planner::Source;
use crate::state::{MOST_PAST, MOST_UNHEARD};

/// What a row does not say of a route that an output may have. The servers keep it, so it outlasts the state folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memo {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub filter: Option<Match>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rate_bps: Option<u64>,
    pub cause: Cause,
    /// The hold of that cause does not end before this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub held_until: Option<UnixMs>,
    /// Whether the controller's own speaker has it, which is found again without the rules.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_at_peer: bool,
    /// Whether the controller has read the ledger and wants it in force, though its session may be down.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_wanted: bool,
    /// Whether only an order keeps it, whichever attacks it has served before.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_only_ordered: bool,
}

impl Memo {
    pub fn of(Route { target, measure, cause, .. }: &Route) -> Self {
        Self {
            filter: target.filter,
            rate_bps: measure.rate_bps,
            cause: cause.clone(),
            held_until: None,
            is_at_peer: false,
            is_wanted: false,
            is_only_ordered: false,
        }
    }
}

/// A route in a controller's last report.
#[derive(Clone, Debug)]
pub struct ReportedRoute {
    pub output: SmolStr,
    /// Stands for where that led.
    pub receiver: SmolStr,
    pub route: Route,
    pub state: DiversionState,
    pub since_ms: UnixMs,
    pub taken_ms: Taken,
    pub merged_for: BTreeSet<Vector>,
    pub held_until: Option<UnixMs>,
    pub needs_address: bool,
    pub is_only_ordered: bool,
    pub is_wanted: bool,
}

/// By receiver, the oldest controller that is up, unless that is this one.
pub type Seniors = BTreeMap<SmolStr, Senior>;

#[derive(Clone, Debug)]
pub struct Senior {
    /// Whether it has no trouble, and its output to that receiver is not failing.
    pub is_working: bool,
    /// Its notifier to that receiver, and the regions that this hears of.
    pub notifying: Option<(Notifying, BTreeSet<RegionName>)>,
    pub heard_ms: UnixMs,
    /// What it has there. They are read only while a budget is full.
    pub routes: Option<Vec<ReportedRoute>>,
}

/// Any other controller that the servers list, or that a hub has told them of.
#[derive(Clone, Debug, Default)]
pub struct Twin {
    pub name: String,
    pub is_up: bool,
    pub is_older: bool,
    /// Whether it follows a region that this controller does not.
    pub sees_more: bool,
    pub incidents: Incidents,
    pub receivers: BTreeSet<SmolStr>,
    /// What it has at the receivers that the two share. None unless the plan has asked for that.
    pub routes: Option<Vec<ReportedRoute>>,
}

impl ReportedRoute {
    /// `receivers` are that report's.
    pub fn of(row: &ListRow, receivers: &BTreeMap<SmolStr, SmolStr>) -> Option<Self> {
        let Memo { filter, rate_bps, cause, held_until, is_at_peer, is_wanted, is_only_ordered } =
            serde_json::from_str(row.memo.as_ref()?).ok()?;
        let Diversion { prefix, action, state, output, attacks, customer, by, since_ms, .. } =
            Diversion::clone(&row.diversion);
        let (target, measure) = (Target { prefix, filter }, Measure { action, rate_bps });
        let route = Route { target, measure, cause, attacks, customer, by };
        Some(Self {
            receiver: receivers.get(output.as_ref()?)?.clone(),
            output: output?,
            needs_address: !is_at_peer,
            is_only_ordered: is_only_ordered || route.by.is_some() && route.attacks.is_empty(),
            is_wanted,
            route,
            state,
            since_ms: since_ms?,
            taken_ms: row.diversion.taken_at().into(),
            merged_for: row.diversion.merged_for.iter().copied().collect(),
            held_until,
        })
    }
}

#[derive(Clone, Debug)]
struct Row {
    number: u64,
    diversion: Arc<Diversion>,
    memo: Option<Memo>,
}

#[derive(Debug, Default)]
pub struct Listing {
    controller: SmolStr,
    last_number: u64,
    /// By the output's name.
    routes: HashMap<(SmolStr, Target), Row>,
    /// What reaches no output.
    notes: HashMap<Source, Vec<Row>>,
    past: VecDeque<Row>,
    /// By number. None for a row that has been removed.
    changed: BTreeMap<u64, Option<Row>>,
}

impl Listing {
    pub fn new(controller: SmolStr, past: VecDeque<Arc<Diversion>>) -> Self {
        let mut listing = Self { controller, ..Self::default() };
        past.into_iter().for_each(|withdrawn| listing.add_past(withdrawn));
        listing
    }

    /// Up to `most` of the rows that have changed since they were last taken, by their numbers. The lowest come first.
    pub fn take_changes(&mut self, most: usize) -> impl Iterator<Item = (u64, Option<ListRow>)> + use<> {
        let encode = |Row { number, diversion, memo }| {
            let memo = memo.map(|memo| serde_json::to_string(&memo).expect("it is plain data").into());
            ListRow { number, diversion, memo }
        };
        let taken = Vec::from_iter(std::iter::from_fn(|| self.changed.pop_first()).take(most));
        taken.into_iter().map(move |(number, row)| (number, row.map(encode)))
    }

    pub fn has_changes(&self) -> bool {
        !self.changed.is_empty()
    }

    /// Forgets surplus withdrawn routes whose numbers are before `heard`. If there were any, returns how many are left.
    pub fn forget_oldest(&mut self, heard: u64) -> Option<usize> {
        let beyond = |most| self.past.len().saturating_sub(most);
        let count = self
            .past
            .partition_point(|row| row.number < heard)
            .clamp(beyond(MOST_UNHEARD), beyond(MOST_PAST));
        self.changed.extend(self.past.drain(..count).map(|row| (row.number, None)));
        (count > 0).then_some(self.past.len())
    }

    /// As they will be once it has the `newer` rows of routes.
    #[cfg(test)]
    pub fn rows(
        &self,
        newer: impl Iterator<Item = ((SmolStr, Target), Option<Diversion>)>,
    ) -> Vec<Arc<Diversion>> {
        let mut routes = BTreeMap::from_iter(
            self.routes.iter().map(|(key, row)| (key.clone(), Some(row.diversion.clone()))),
        );
        routes.extend(newer.map(|(key, row)| (key, row.map(Arc::new))));
        let others = BTreeMap::from_iter(&self.notes).into_values().flatten().chain(&self.past);
        routes.into_values().flatten().chain(others.map(|row| row.diversion.clone())).collect()
    }

    pub fn past(&self) -> impl Iterator<Item = &Diversion> {
        self.past.iter().map(|row| &*row.diversion)
    }

    pub fn notes(&self, source: &Source) -> impl Iterator<Item = &Diversion> + use<'_> {
        self.notes.get(source).into_iter().flatten().map(|row| &*row.diversion)
    }

    /// With no `number`, it is a new row.
    fn note(&mut self, number: Option<u64>, diversion: Arc<Diversion>, memo: Option<Memo>) -> Row {
        self.last_number += 1;
        let row = Row { number: number.unwrap_or(self.last_number), diversion, memo };
        self.changed.insert(row.number, Some(row.clone()));
        row
    }

    pub fn set_route(&mut self, output: &SmolStr, target: Target, new: Option<(Diversion, Option<Memo>)>) {
        let key = (output.clone(), target);
        let Some((diversion, memo)) = new else {
            return self.changed.extend(self.routes.remove(&key).map(|old| (old.number, None)));
        };
        let old = self.routes.get(&key);
        if old.is_none_or(|old| *old.diversion != diversion || old.memo != memo) {
            let row = self.note(old.map(|old| old.number), diversion.into(), memo);
            self.routes.insert(key, row);
        }
    }

    pub fn set_stranded(
        &mut self,
        output: &SmolStr,
        ReportedRoute { route, since_ms, taken_ms, .. }: &ReportedRoute,
    ) {
        let diversion = Diversion {
            reason: Some("the address of its receiver is lost".into()),
            since_ms: Some(*since_ms),
            taken_ms: *taken_ms,
            ..self.row_of(output, route, DiversionState::Withdrawing)
        };
        self.set_route(output, route.target, Some((diversion, Some(Memo::of(route)))));
    }

    pub fn row_of(&self, output: &SmolStr, route: &Route, state: DiversionState) -> Diversion {
        Diversion {
            rule: rule(route.target, route.measure),
            matches: route.target.filter.map(Match::vectors).unwrap_or_default(),
            output: Some(output.clone()),
            attacks: route.attacks.clone(),
            customer: route.customer.clone(),
            by: route.by.clone(),
            ..self.blank_row(route.target.prefix, route.measure.action, state)
        }
    }

    /// Each new note is logged too.
    pub fn set_notes(&mut self, source: Source, notes: Vec<Diversion>) {
        let (mut old, mut rows) = (self.notes.remove(&source).unwrap_or_default(), Vec::new());
        for note in notes {
            if let Some(same) = old.iter().position(|own| *own.diversion == note) {
                rows.push(old.remove(same));
                continue;
            }
            let verb = match note.state {
                DiversionState::Proposed => "waiting for a person to confirm",
                DiversionState::Queued => "waiting to",
                _ => "refusing",
            };
            tracing::warn!(
                "{verb} {} {}: {}",
                note.action,
                note.prefix,
                note.reason.as_deref().unwrap_or_default()
            );
            rows.push(self.note(None, note.into(), None));
        }
        self.changed.extend(old.iter().map(|gone| (gone.number, None)));
        if !rows.is_empty() {
            self.notes.insert(source, rows);
        }
    }

    pub fn add_past(&mut self, withdrawn: Arc<Diversion>) {
        let row = self.note(None, withdrawn, None);
        self.past.push_back(row);
    }

    /// Takes the region's attacks out of the withdrawn routes, and returns those that had any.
    pub fn forget_attacks(&mut self, region: &RegionName) -> Vec<Arc<Diversion>> {
        let mut edited = Vec::new();
        for row in
            self.past.iter_mut().filter(|row| row.diversion.attacks.iter().any(|id| id.region == *region))
        {
            Arc::make_mut(&mut row.diversion).attacks.retain(|id| id.region != *region);
            self.changed.insert(row.number, Some(row.clone()));
            edited.push(row.diversion.clone());
        }
        edited
    }

    pub fn blank_row(&self, prefix: IpNet, action: Action, state: DiversionState) -> Diversion {
        Diversion {
            prefix,
            action,
            rule: None,
            state,
            reason: None,
            controller: self.controller.clone(),
            output: None,
            attacks: Vec::new(),
            merged_for: Vec::new(),
            matches: Vec::new(),
            customer: None,
            by: None,
            since_ms: None,
            taken_ms: Taken::Never,
            withdrawn_ms: None,
            other_customers: Vec::new(),
        }
    }
}

#[cfg(test)]
#[test]
fn a_report_that_0_6_0_left_on_the_servers_gives_each_rule_back() {
    let saved = include_str!("../../server/tests/fixtures/controllers-0.6.0.json");
    let heard = &serde_json::from_str::<serde_json::Value>(saved).unwrap()["controllers"]["a"];
    let receivers = BTreeMap::deserialize(&heard["report"]["receivers"]).unwrap();
    let rows = Vec::<ListRow>::deserialize(&heard["list"]).unwrap();
    assert_eq!(rows.iter().filter(|row| row.diversion.rule.is_some()).count(), 8);
    for row in rows {
        let Route { target, measure, .. } = ReportedRoute::of(&row, &receivers).unwrap().route;
        assert_eq!(rule(target, measure), row.diversion.rule);
    }
}
