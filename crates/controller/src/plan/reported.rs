//! What the plan makes of controllers' reports: the last run's, and those of others at the same receivers.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::mitigation::DiversionState;
use smol_str::SmolStr;

use super::Plan;
use crate::event::rule;
use crate::listing::ReportedRoute;
use crate::state::{Grant, Sent};

impl Plan {
    /// The receiver of each output that may have routes, by the output's name.
    pub fn receivers(&self) -> BTreeMap<SmolStr, SmolStr> {
        self.outlets.iter().map(|(name, outlet)| (name.clone(), outlet.profile.receiver.clone())).collect()
    }

    /// Until then, no report of this run may replace it.
    pub fn needs_last_report(&self) -> bool {
        self.recovery.reported.is_none()
    }

    /// The routes that the last run reported, whatever its rules were and whatever has become of its folder.
    pub fn on_last_report(&mut self, routes: Vec<ReportedRoute>) {
        let past =
            self.effects.listing.past().map(|row| (row.prefix, row.action, row.rule.clone(), row.since_ms));
        let withdrawn = BTreeSet::from_iter(past);
        let mut at_peers = BTreeMap::new();
        for last in routes {
            let (target, measure) = (last.route.target, last.route.measure);
            if withdrawn.contains(&(
                target.prefix,
                measure.action,
                rule(target, measure),
                Some(last.since_ms),
            )) {
                continue;
            }
            let outlets = self.outlets.values_mut().filter(|outlet| outlet.profile.receiver == last.receiver);
            let Some(outlet) = outlets.max_by_key(|outlet| outlet.register.sent(target).is_some()) else {
                tracing::warn!(
                    "the last run had {} at a receiver that no output leads to now",
                    target.prefix
                );
                continue;
            };
            if outlet.profile.peering.is_some() {
                if matches!(last.state, DiversionState::Announced | DiversionState::Held) {
                    at_peers
                        .insert(Grant { output: outlet.name.clone(), target, action: measure.action }, last);
                }
            } else if outlet
                .register
                .sent(target)
                .is_none_or(|sent| sent.route.measure.action != measure.action)
            {
                outlet.register.add_stray(Sent::new(last.route, last.since_ms), &mut self.effects);
            }
        }
        self.recovery.reported = Some(at_peers);
    }

    /// Whether a budget is full, so that another controller may have chosen other routes.
    pub fn has_queue(&self) -> bool {
        self.outlets.values().any(|outlet| outlet.register.queued() > 0)
    }

    /// The routes of senior controllers at this one's receivers.
    pub fn on_senior_routes(&mut self, routes: &[ReportedRoute]) {
        for (name, outlet) in &self.outlets {
            let stays = |own: &&ReportedRoute| {
                own.receiver == outlet.profile.receiver && own.state != DiversionState::Withdrawing
            };
            self.planner.set_senior(name, routes.iter().filter(stays).map(|own| own.route.target).collect());
        }
    }
}
