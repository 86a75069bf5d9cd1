//! What the plan does about the routes that other controllers have at its webhooks and commands.
//!
//! Such a receiver has one table for all who send to it, so whoever withdraws a route takes it from all. A twin that
//! follows the same regions comes to the same end by itself. One that follows other regions may still need the route,
//! and one that is down withdraws nothing.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::controller_report::{ControllerReport, LastReport};
use floodwatch_model::mitigation::{Action, Order, OrderKind};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::UnixMs;
use smol_str::SmolStr;

use super::Plan;
use crate::delivery::Outlet;
use crate::event::exact;
use crate::listing::{ReportedRoute, Twin};
use crate::planner::takes;
use crate::state::Sent;

/// By the name of each twin that is down: the date of the newest release that has been carried out for it.
pub type Obeyed = BTreeMap<String, UnixMs>;

/// Whose routes the plan needs. A list can be long, so no other is read.
pub struct WantedTwins {
    regions: BTreeSet<RegionName>,
    /// Each with whether the plan has any route there.
    receivers: BTreeMap<SmolStr, bool>,
    last_release: Option<UnixMs>,
    obeyed: Obeyed,
}

impl WantedTwins {
    pub fn sees_more(&self, report: &ControllerReport) -> bool {
        !report.regions.is_subset(&self.regions)
    }

    pub fn needs_routes(&self, name: &str, LastReport { up, report, .. }: &LastReport) -> bool {
        let mut shared = report.receivers.values().filter_map(|receiver| self.receivers.get(receiver));
        match (*up, self.sees_more(report)) {
            (true, true) => shared.any(|&has_routes| has_routes),
            (false, false) => shared.next().is_some() && self.obeyed.get(name).copied() < self.last_release,
            _ => false,
        }
    }
}

impl Plan {
    pub fn wanted_twins(&self) -> WantedTwins {
        let shared = self.outlets.values().filter(|outlet| outlet.profile.peering.is_none());
        WantedTwins {
            regions: self.regions.clone(),
            receivers: shared.map(|own| (own.profile.receiver.clone(), !own.register.is_empty())).collect(),
            last_release: releases(self.orders()).map(|order| order.given_ms).max(),
            obeyed: self.obeyed_for_twins.clone(),
        }
    }

    /// None if they cannot be read. No withdrawal waits for a twin of which nothing is known.
    pub fn on_twins(&mut self, read: Option<&[Twin]>) {
        self.settle();
        let twins = read.unwrap_or_default();
        let seeing_more = twins.iter().filter(|twin| twin.is_up && twin.sees_more);
        let (now, standing) = (self.cluster_now(), Vec::from_iter(releases(self.planner.orders().all())));
        // A twin with no quorum hears no release, and its holds stand still.
        let is_needed = |own: &&ReportedRoute| {
            let is_overdue = own.held_until.is_some() && own.held_until <= now;
            own.is_wanted
                && !(is_overdue && own.route.measure.action == Action::Blackhole)
                && !standing.iter().any(|order| is_taken_by(order, own))
        };
        for outlet in self.outlets.values_mut().filter(|outlet| outlet.profile.peering.is_none()) {
            if read.is_some() {
                let shares = |twin: &Twin| twin.is_up && twin.receivers.contains(&outlet.profile.receiver);
                outlet.register.has_twin = twins.iter().any(shares);
            }
            // A twin that waits to withdraw a route no longer wants it, so no two wait for each other.
            let needed = seeing_more.clone().flat_map(|twin| routes_at(twin, outlet)).filter(is_needed);
            let needed = needed.map(|own| (own.route.target, own.route.measure.action)).collect();
            outlet.register.set_needed_by_twins(needed, &mut self.effects);
        }
        for twin in twins.iter().filter(|twin| !twin.is_up && !twin.sees_more && twin.routes.is_some()) {
            self.obey_for(twin);
        }
    }

    /// Withdraws what each new release or pause takes from a twin that cannot hear it, unless the plan wants that itself.
    fn obey_for(&mut self, twin: &Twin) {
        let obeyed = self.obeyed_for_twins.get(&twin.name).copied();
        let new =
            Vec::from_iter(releases(self.planner.orders().all()).filter(|own| obeyed < Some(own.given_ms)));
        for outlet in self.outlets.values_mut() {
            for own @ ReportedRoute { route, .. } in routes_at(twin, outlet) {
                // The order's date goes into the withdrawal's key, so each further order is heard too.
                if let Some(order) = new.iter().rfind(|order| is_taken_by(order, own)) {
                    outlet.register.add_stray(Sent::new(route.clone(), order.given_ms), &mut self.effects);
                }
            }
        }
        self.obeyed_for_twins
            .extend(new.iter().map(|order| order.given_ms).max().map(|at| (twin.name.clone(), at)));
    }
}

fn is_taken_by(release: &Order, ReportedRoute { route, since_ms, .. }: &ReportedRoute) -> bool {
    *since_ms <= release.given_ms
        && (release.kind == OrderKind::Pause || takes(release, exact(route.target, route.measure)))
}

fn releases(orders: &[Order]) -> impl Iterator<Item = &Order> {
    let releases = |order: &&Order| matches!(order.kind, OrderKind::Release | OrderKind::Pause);
    orders.iter().filter(releases).filter(|order| order.ended_by.is_none())
}

fn routes_at<'a>(twin: &'a Twin, outlet: &Outlet) -> impl Iterator<Item = &'a ReportedRoute> + use<'a> {
    let receiver = outlet.profile.receiver.clone();
    twin.routes.iter().flatten().filter(move |own| own.receiver == receiver)
}
