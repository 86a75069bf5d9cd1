//! Merges routes and rules to fit a budget, and parts the rules again once there is ample room.
//!
//! Each step only moves victims' grants, so a merged rule is held, released and saved like any route that victims share.

use std::collections::BTreeSet;

use floodwatch_model::mitigation::Action;
use floodwatch_routes::Match;
use ipnet::IpNet;

use super::{Budget, Fate, Regrant, Table};
use crate::event::Target;
use crate::planner::request::{Class, Request, Standing};
use crate::planner::slot::Slot;
use crate::state::Grant;

#[derive(Debug, Default)]
pub struct MergedRules {
    granted: BTreeSet<(Match, IpNet)>,
    /// How many places the victims' rules would need if none were merged or shared.
    demand: usize,
}

impl MergedRules {
    /// One source's requests for a target change from `old` to `new`.
    pub fn count_demand(&mut self, old: &[Request], new: &[Request]) {
        let needs_place = |own: &&Request| {
            own.route.target.filter.is_some() && own.counts() && own.rank.class != Class::Spare
        };
        self.demand =
            self.demand + new.iter().filter(needs_place).count() - old.iter().filter(needs_place).count();
    }

    pub fn refile(&mut self, target: Target, slot: &Slot) {
        let Some(filter) = target.filter else { return };
        match slot.select(|own| own.is_merged() && own.is_granted()).next() {
            Some(_) => self.granted.insert((filter, target.prefix)),
            None => self.granted.remove(&(filter, target.prefix)),
        };
    }
}

impl Table {
    /// Rules are merged when the budget is full, and parted when half of it would do. So a campaign must halve or double
    /// before its rules change again.
    pub(super) fn has_ample_room(&self) -> bool {
        self.merged.demand <= self.budgets.rules.places / 2
    }

    /// How many more rules would fit, if all were merged that can be.
    pub fn room_for_rules(&self) -> usize {
        let Budget { places, placed, queued, blocks } = &self.budgets.rules;
        let saved = blocks.best_first().map(|saving| saving.places).sum::<usize>();
        (places + saved).saturating_sub(placed.len() + queued.len())
    }

    /// Whether an open attack waits for a rule's place.
    pub fn lacks_rules(&self) -> bool {
        self.budgets.rules.queued.last().is_some_and(|own| own.rank.class >= Class::Open)
    }

    /// The same for a route's.
    pub fn lacks_routes(&self) -> bool {
        self.budgets.routes.queued.last().is_some_and(|own| own.rank.class >= Class::Open)
    }

    pub fn merged_rules(&self) -> impl Iterator<Item = Target> {
        self.merged.granted.iter().map(|&(filter, prefix)| Target { prefix, filter: Some(filter) })
    }

    /// The grant of a merged rule that can serve the request, which then needs no place of its own.
    pub fn merged_for(&self, request: &Request) -> Option<Grant> {
        let Target { prefix, filter } = request.route.target;
        let (filter, limit) = filter.zip(request.block).filter(|_| !self.has_ample_room())?;
        let around = self.merged.granted.range((filter, limit)..(filter, prefix));
        let mut around = around.map(|&(filter, prefix)| Target { prefix, filter: Some(filter) });
        // One that has just lost its place still has its grants.
        let target = around.rfind(|&wide| wide.prefix.contains(&prefix) && self.is_placed(wide))?;
        Some(Grant { target, ..request.grant() })
    }

    /// Takes merged rules from the open attacks that can have their own again. Ended ones keep them through their holds.
    pub fn partings(&self) -> Vec<Regrant> {
        let slots = self.merged_rules().take_while(|_| self.has_ample_room()).map(|rule| &self.slots[&rule]);
        let asks = |own: &Request| own.is_merged() && matches!(own.standing, Standing::Asks { .. });
        let asking = slots.flat_map(|slot| slot.select(asks));
        asking.filter_map(|(source, request)| Regrant::of(source, request, Fate::Revoked)).collect()
    }

    pub fn rule_merges(&self) -> Vec<Regrant> {
        self.merges(&self.budgets.rules)
    }

    pub fn route_merges(&self) -> Vec<Regrant> {
        self.merges(&self.budgets.routes)
    }

    /// Merges as many blocks as it takes to fit the open attacks that are queued. Call it only when there are no other
    /// regrants.
    fn merges(&self, Budget { queued, blocks, .. }: &Budget) -> Vec<Regrant> {
        let mut queue = queued.iter().rev().take_while(|own| own.rank.class >= Class::Open).peekable();
        let mut regrants = Vec::new();
        for saving in blocks.best_first() {
            if queue.peek().is_none() {
                break;
            }
            let merged = blocks.merged(saving.block);
            if self.has_request(merged, |own| own.counts() && own.action() == Action::Blackhole) {
                continue;
            }
            queue.nth(saving.places - 1);
            let members = blocks.members_of(saving.block).filter(|&member| member != merged);
            for (source, request) in members.flat_map(|member| self.slots[&member].select(Request::counts)) {
                let Some(own_block) = request.block else { continue };
                let prefix = if own_block.contains(&merged.prefix) { merged.prefix } else { own_block };
                regrants.extend(Regrant::of(source, request, Fate::MergedInto(prefix)));
            }
        }
        regrants
    }
}
