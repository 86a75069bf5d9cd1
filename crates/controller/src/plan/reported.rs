//! What the plan makes of controllers' reports: the last run's, and those of others at the same receivers.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::controller_report::{ControllerReport, Deliveries, EndedOrder, RefusedOrder};
use floodwatch_model::mitigation::{Diversion, DiversionState};
use floodwatch_model::time::UnixMs;
use smol_str::SmolStr;

use super::Plan;
use super::outlets::{base_name, former_name};
use crate::delivery::Outlet;
use crate::event::rule;
use crate::listing::{ReportedRoute, Senior, Seniors};
use crate::rules::Profile;
use crate::state::{Grant, Sent};

impl Plan {
    /// The receiver of each output that may have routes, by the output's name.
    pub fn receivers(&self) -> BTreeMap<SmolStr, SmolStr> {
        let own = self.outlets.iter().map(|(name, outlet)| (name, &outlet.profile.receiver));
        let lost = self.stranded.iter().map(|(name, routes)| (name, &routes[0].receiver));
        own.chain(lost).map(|(name, receiver)| (name.clone(), receiver.clone())).collect()
    }

    /// Fills in what a later run needs to know.
    pub fn add_to(&self, report: &mut ControllerReport) {
        (report.receivers, report.delivered) = (self.receivers(), self.delivered());
        report.regions.clone_from(&self.regions);
        (report.refusals, report.next_displaced) = (self.refusals(), self.planner.next_displaced().collect());
        report.ended_orders = match self.recovery.has_orders {
            true => EndedOrder::all_of(self.orders()).collect(),
            false => self.recovery.ended_orders.clone(),
        };
    }

    fn refusals(&self) -> Vec<RefusedOrder> {
        if !self.recovery.has_orders {
            return self.recovery.refusals.clone();
        }
        let refused = self.orders().iter().filter(|order| !order.refused.is_empty());
        refused
            .map(|own| RefusedOrder { id: own.id, given_ms: own.given_ms, parts: own.refused.clone() })
            .collect()
    }

    fn delivered(&self) -> Deliveries {
        let of = |outlet: &Outlet| {
            Some((outlet.profile.receiver.clone(), outlet.reports.as_ref()?.trail.delivered()))
        };
        self.outlets.values().filter_map(of).collect()
    }

    /// Until then, no report of this run may replace it.
    pub fn needs_last_report(&self) -> bool {
        self.recovery.reported.is_none()
    }

    /// What the last run reported, whatever its rules were and whatever has become of its folder.
    pub fn on_last_report(
        &mut self,
        routes: Vec<ReportedRoute>,
        heard_at: UnixMs,
        report: &ControllerReport,
    ) {
        (self.recovery.reported_at, self.recovery.refusals) = (heard_at, report.refusals.clone());
        self.recovery.ended_orders.clone_from(&report.ended_orders);
        self.planner.set_orders(self.recovery.as_last_reported(self.orders().iter()), &mut self.effects);
        for outlet in self.outlets.values_mut() {
            let blank = outlet.reports.as_mut().filter(|reports| reports.trail.is_blank());
            if let Some((reports, delivered)) = blank.zip(report.delivered.get(&outlet.profile.receiver)) {
                reports.trail.resume(delivered);
            }
        }
        // As at a reload, a new output shares in what any other has.
        let is_new = |profile: &Profile| {
            report.receivers.iter().all(|(name, known)| *known != profile.receiver || base_name(name) != name)
        };
        let mut granted = BTreeMap::new();
        for (name, _) in self.rules().profiles.iter().filter(|(_, profile)| is_new(profile)) {
            granted.extend(routes.iter().filter_map(|last| grant_of(last, name)));
        }
        granted.extend(self.take_reported(routes));
        self.recovery.reported = Some(granted);
        self.take_held_back_orders();
    }

    /// Returns those that are in force.
    fn take_reported(&mut self, routes: Vec<ReportedRoute>) -> BTreeMap<Grant, ReportedRoute> {
        // Outputs that were sent a route at one moment share its date.
        let stay = |row: &Diversion| {
            let output = SmolStr::from(base_name(row.output.as_ref()?));
            Some((output, row.prefix, row.action, row.rule.clone(), row.since_ms?))
        };
        let withdrawn = BTreeSet::from_iter(self.effects.listing.past().filter_map(stay));
        let mut in_force = BTreeMap::new();
        for last in routes {
            let (target, measure) = (last.route.target, last.route.measure);
            let output = base_name(&last.output).into();
            if withdrawn.contains(&(
                output,
                target.prefix,
                measure.action,
                rule(target, measure),
                last.since_ms,
            )) {
                continue;
            }
            let outlets = self.outlets.values_mut().filter(|outlet| outlet.profile.receiver == last.receiver);
            let Some(outlet) = outlets.max_by_key(|outlet| outlet.register.sent(target).is_some()) else {
                self.strand(last);
                continue;
            };
            let sent = Sent {
                is_only_ordered: last.is_only_ordered,
                taken_ms: last.taken_ms,
                merged_for: last.merged_for.clone(),
                ..Sent::new(last.route.clone(), last.since_ms)
            };
            outlet.register.take_reported(sent, &mut self.effects);
            in_force.extend(grant_of(&last, &outlet.name));
        }
        in_force
    }

    /// Only the rules and the state folder say where an output leads, since that may be a secret. If neither does any more,
    /// its routes stay in the report, until the output is put back or given up.
    fn strand(&mut self, last: ReportedRoute) {
        if last.needs_address && !self.rules().give_up.iter().any(|name| name == base_name(&last.output)) {
            let name = former_name(&last.output, &last.receiver);
            self.effects.listing.set_stranded(&name, &last);
            self.stranded.entry(name).or_default().push(last);
        }
    }

    pub(super) fn review_stranded(&mut self) {
        for (name, routes) in std::mem::take(&mut self.stranded) {
            routes.iter().for_each(|last| self.effects.listing.set_route(&name, last.route.target, None));
            self.take_reported(routes);
        }
    }

    pub fn trouble(&self) -> Option<String> {
        let name = base_name(self.stranded.keys().next()?);
        Some(format!(
            "routes are left where output {name} used to lead: put it back with actions = [], or add it to give_up"
        ))
    }

    /// Whether a budget is full, so that another controller may have chosen other routes.
    pub fn has_queue(&self) -> bool {
        self.outlets.values().any(|outlet| outlet.register.is_contested())
    }

    pub fn on_seniors(&mut self, seniors: &Seniors) {
        let stays = |own: &&ReportedRoute| own.state != DiversionState::Withdrawing;
        let at = |outlet: &Outlet| seniors.get(&outlet.profile.receiver);
        for (name, outlet) in &self.outlets {
            let routes = at(outlet).and_then(|senior| senior.routes.as_ref()).into_iter().flatten();
            self.planner.set_senior(name, routes.filter(stays).map(|own| own.route.target).collect());
        }
        self.settle();
        for outlet in self.outlets.values_mut() {
            outlet.register.fill_places(&mut self.effects);
            let senior = at(outlet).filter(|senior| senior.is_working);
            let targets =
                |senior: &Senior| senior.routes.iter().flatten().map(|own| own.route.target).collect();
            if senior.is_none_or(|senior| senior.routes.is_some()) || !outlet.register.is_contested() {
                outlet.register.set_senior(senior.map(targets).as_ref(), &mut self.effects);
            }
        }
    }
}

/// None unless a policy had the route in force, or only its session was down.
fn grant_of(last: &ReportedRoute, output: &SmolStr) -> Option<(Grant, ReportedRoute)> {
    let grant =
        Grant { output: output.clone(), target: last.route.target, action: last.route.measure.action };
    let was_in_force =
        last.is_wanted || matches!(last.state, DiversionState::Announced | DiversionState::Held);
    (was_in_force && !last.is_only_ordered).then(|| (grant, last.clone()))
}
