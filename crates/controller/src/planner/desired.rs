//! Every output's whole table, as a pure function of the grants, the orders and the rules.
//!
//! [`desired`] builds the tables from nothing. The planner calls it at a start and a reload, and in between replaces
//! the requests of one source at a time, which gives the same tables: `Planner::check_invariants` asserts that.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use floodwatch_model::controller_report::Displacement;
use floodwatch_model::mitigation::Action;
use foldhash::HashMap;
use ipnet::IpNet;
use smol_str::SmolStr;

use super::grants;
use super::orders::Orders;
use super::request::{Class, Desired, Rank, Reason, Request, Source, Standing, Wanted};
use super::shadows::shadows;
use super::table::{Regrant, Table};
use super::victims::Victims;
use crate::event::Target;
use crate::rules::{PrefixMap, Profile, Rules};
use crate::state::Grant;

/// `victims` have the attacks, and the grants that each attack holds.
pub fn desired(victims: &Victims, orders: &Orders, rules: &Rules) -> Tables {
    let mut tables = Tables::new(rules);
    for prefix in orders.prefixes() {
        tables.set(Source::Order(prefix), orders.decide(prefix, rules).requests, None);
    }
    for (victim, state) in victims.iter() {
        let decision = grants::decide(victim, &mut state.clone(), victims.is_acting(victim), rules, orders);
        tables.set(Source::Victim(victim.clone()), decision.requests, None);
    }
    tables.admit();
    tables
}

#[derive(Debug)]
pub struct Tables {
    outputs: BTreeMap<SmolStr, Output>,
    requests: HashMap<Source, Vec<Request>>,
    /// What orders ask for, by the route's prefix.
    ordered: PrefixMap<Vec<Request>>,
    /// The same for Flowspec rules that discard.
    discards: PrefixMap<Vec<Request>>,
    /// The prefixes whose extension may have to change.
    unextended: BTreeSet<IpNet>,
}

#[derive(Debug)]
struct Output {
    profile: Profile,
    table: Table,
}

/// How one target of one output reads now.
pub struct Change {
    pub output: SmolStr,
    pub target: Target,
    pub desired: Desired,
    pub reason: Option<Reason>,
}

impl Tables {
    pub fn new(rules: &Rules) -> Self {
        let output = |profile: &Profile| Output { profile: profile.clone(), table: Table::new(profile) };
        Self {
            outputs: rules.profiles.iter().map(|(name, profile)| (name.clone(), output(profile))).collect(),
            requests: HashMap::default(),
            ordered: PrefixMap::default(),
            discards: PrefixMap::default(),
            unextended: BTreeSet::new(),
        }
    }

    /// Replaces all that `source` asks for. `reason` explains whatever it no longer does.
    pub fn set(&mut self, source: Source, mut requests: Vec<Request>, reason: Option<&Reason>) {
        let old = self.requests.remove(&source).unwrap_or_default();
        if old != requests {
            if let Source::Order(_) = source {
                self.index_order(&old, &requests);
                self.index_discards(&old, &requests);
            }
            let mut all = Vec::from_iter(
                requests.iter().map(|own| (own, true)).chain(old.iter().map(|own| (own, false))),
            );
            all.sort_by_key(|(own, _)| (&own.output, &own.route.target));
            for alike in
                all.chunk_by(|(a, _), (b, _)| (&a.output, &a.route.target) == (&b.output, &b.route.target))
            {
                let (new, old) = alike.split_at(alike.partition_point(|&(_, is_new)| is_new));
                let has_lost =
                    old.iter().any(|(old, _)| new.iter().all(|(new, _)| new.action() != old.action()));
                let (output, target) = (&alike[0].0.output, alike[0].0.route.target);
                let output = self.outputs.get_mut(output).expect("requests are made for the rules' outputs");
                let new = new.iter().map(|&(own, _)| own.clone()).collect();
                output.table.set(target, &source, new, reason.filter(|_| has_lost));
                if target.filter.is_none()
                    && !matches!(source, Source::Extension(_))
                    && self.ordered.covers(target.prefix)
                {
                    self.unextended.insert(target.prefix);
                }
            }
        }
        if !requests.is_empty() {
            requests.shrink_to_fit();
            self.requests.insert(source, requests);
        }
    }

    fn index_order(&mut self, old: &[Request], new: &[Request]) {
        for request in old {
            self.ordered.retain_at(request.route.target.prefix, |other| other != request);
        }
        for request in new.iter().filter(|request| request.route.target.filter.is_none()) {
            self.ordered.push(request.route.target.prefix, request.clone());
        }
        for prefix in BTreeSet::from_iter(old.iter().chain(new).map(|request| request.route.target.prefix)) {
            self.unextended
                .extend(self.outputs.values().flat_map(|output| output.table.routes_inside(prefix)));
        }
    }

    fn index_discards(&mut self, old: &[Request], new: &[Request]) {
        let discards =
            |own: &&Request| own.route.target.filter.is_some() && own.route.measure.rate_bps.is_none();
        let mut prefixes = BTreeSet::new();
        for request in old.iter().filter(discards) {
            self.discards.retain_at(request.route.target.prefix, |other| other != request);
            prefixes.insert(request.route.target.prefix);
        }
        for request in new.iter().filter(discards) {
            self.discards.push(request.route.target.prefix, request.clone());
            prefixes.insert(request.route.target.prefix);
        }
        let is_inside =
            |own: &Target| own.filter.is_some() && prefixes.iter().any(|wide| wide.contains(&own.prefix));
        for Output { table, .. } in self.outputs.values_mut().filter(|_| !prefixes.is_empty()) {
            for target in Vec::from_iter(table.targets().filter(is_inside)) {
                table.changed.entry(target).or_default();
            }
        }
    }

    /// Whether an order has the output discard every packet that the rule matches.
    fn is_discarded_by_order(&self, output: &str, Target { prefix, filter }: Target) -> bool {
        self.discards.around(prefix).flat_map(|(_, requests)| requests).any(|own| {
            own.output == output
                && own.route.target.filter.zip(filter).is_some_and(|(wide, own)| wide.includes(own))
        })
    }

    /// Whether it limits a rate, and no order has it discard.
    fn is_limit(&self, output: &str, Wanted { route, rank, .. }: &Wanted) -> bool {
        route.measure.rate_bps.is_some()
            && (rank.class == Class::Ordered || !self.is_discarded_by_order(output, route.target))
    }

    /// Settles precedence and budgets, once all the requests of one moment are set.
    pub fn admit(&mut self) {
        for prefix in mem::take(&mut self.unextended) {
            let reason = Reason::own("the blackhole around it no longer needs it");
            self.set(Source::Extension(prefix), self.extensions(prefix), Some(&reason));
        }
        for output in self.outputs.values_mut() {
            output.table.admit();
        }
    }

    /// The blackholes of the narrowest order around `prefix`. An order for just that prefix speaks for itself.
    fn blackholes_around(&self, prefix: IpNet) -> impl Iterator<Item = &Request> {
        let narrowest = self.ordered.around(prefix).next_back().filter(|&(&wide, _)| wide != prefix);
        let requests = narrowest.into_iter().flat_map(|(_, requests)| requests);
        requests.filter(|request| request.action() == Action::Blackhole)
    }

    /// A router takes the longest prefix. So an ordered blackhole is repeated on each diversion inside it.
    fn extensions(&self, prefix: IpNet) -> Vec<Request> {
        let target = Target::route(prefix);
        let diverts = |request: &Request| request.action() == Action::Divert && request.counts();
        let is_undercut = |blackhole: &&Request| {
            let profile = &self.outputs[&blackhole.output].profile;
            let mut beside = self.outputs.values().filter(|other| other.profile.may_share_router(profile));
            beside.any(|other| other.table.has_request(target, diverts))
        };
        let extend = |blackhole: &Request| {
            let mut extension = blackhole.clone();
            extension.route.target = target;
            extension.rank = Rank { class: Class::Extension, ..blackhole.rank };
            extension
        };
        self.blackholes_around(prefix).filter(is_undercut).map(extend).collect()
    }

    pub fn get(&self, output: &str, target: Target) -> Desired {
        let Some(Output { profile, table }) = self.outputs.get(output) else { return Desired::default() };
        let mut desired = table.get(target);
        // A router applies only the first rule that matches, which is the narrower (RFC 8955, section 5.1).
        if let Some(wanted) = desired.wanted.as_mut().filter(|own| !self.is_limit(output, own)) {
            wanted.route.measure.rate_bps = None;
        }
        if let Some(Wanted { route, rank, is_partial, .. }) = &mut desired.wanted
            && target.filter.is_some()
            && route.measure.rate_bps.is_none()
            && rank.class == Class::Ordered
        {
            let shadowing = table.placed_rules().filter(|&rule| shadows(rule, target));
            *is_partial =
                shadowing.filter_map(|rule| table.get(rule).wanted).any(|own| self.is_limit(output, &own));
        }
        // Where the blackhole's output has no place for an extension, the diversion has to go instead.
        let is_unextended = |blackhole: &Request| {
            let other = &self.outputs[&blackhole.output];
            other.profile.reaches_every_router_of(profile)
                && other.table.is_placed(blackhole.route.target)
                && !other.table.is_placed(target)
        };
        if let Some(wanted) = desired.wanted.take_if(|wanted| {
            wanted.route.measure.action == Action::Divert
                && self.blackholes_around(target.prefix).any(is_unextended)
        }) {
            desired.queued = Some((wanted.route.into(), "an ordered blackhole lies around it"));
        }
        // A diversion that is only tolerated gets no extension, since it may not be there at all.
        let is_beside =
            |blackhole: &Request| self.outputs[&blackhole.output].profile.may_share_router(profile);
        if self.blackholes_around(target.prefix).any(is_beside) {
            desired.tolerated.retain(|route| route.measure.action != Action::Divert);
        }
        desired
    }

    /// Whether any request for just that passes `test`.
    pub fn has_request(&self, grant: &Grant, test: impl Fn(&Request) -> bool) -> bool {
        self.outputs.get(&grant.output).is_some_and(|output| {
            output
                .table
                .has_request(grant.target, |request| request.action() == grant.action && test(request))
        })
    }

    pub fn set_senior(&mut self, output: &str, targets: BTreeSet<Target>) {
        if let Some(output) = self.outputs.get_mut(output) {
            output.table.set_senior(targets);
        }
    }

    /// Gathers one kind of regrants from all tables.
    pub fn next_displaced(&self) -> impl Iterator<Item = Displacement> {
        self.outputs.iter().flat_map(|(name, Output { profile, table })| {
            let of = |&by| Some(Displacement { output: name.clone(), by, route: table.next_displaced(by)? });
            profile.actions.keys().filter_map(of)
        })
    }

    pub fn regrants(&self, of: fn(&Table) -> Vec<Regrant>) -> Vec<Regrant> {
        self.outputs.values().flat_map(|output| of(&output.table)).collect()
    }

    /// The grants of the merged rules that can serve those of the requests which have no place yet.
    pub fn merged_for(&self, requests: &[Request]) -> Vec<Grant> {
        let unplaced = requests.iter().filter(|own| own.standing == Standing::Asks { is_granted: false });
        unplaced.filter_map(|own| self.outputs[&own.output].table.merged_for(own)).collect()
    }

    /// The Flowspec rules that `source` asks for, by output, but for spare and idle ones.
    pub fn needed_rules(&self, source: &Source) -> impl Iterator<Item = (&SmolStr, Target)> {
        let is_needed = |own: &&Request| {
            own.route.target.filter.is_some()
                && matches!(own.standing, Standing::Asks { .. })
                && !matches!(own.rank.class, Class::Spare | Class::Held)
        };
        self.requests
            .get(source)
            .into_iter()
            .flatten()
            .filter(is_needed)
            .map(|own| (&own.output, own.route.target))
    }

    pub fn merged_rules(&self) -> impl Iterator<Item = Target> {
        self.outputs.values().flat_map(|output| output.table.merged_rules())
    }

    /// The least that any output with merged rules has.
    pub fn room_for_rules(&self) -> usize {
        let filtering = self.outputs.values().filter(|own| own.table.merged_rules().next().is_some());
        filtering.map(|output| output.table.room_for_rules()).min().unwrap_or(0)
    }

    pub fn lacks(&self, what: fn(&Table) -> bool) -> bool {
        self.outputs.values().any(|output| what(&output.table))
    }

    /// Whether `source` asks for a diversion, and no budget has a place for any.
    pub fn lacks_diversion(&self, source: &Source) -> bool {
        let requests = self.requests.get(source).into_iter().flatten();
        let diversions = requests.filter(|own| own.action() == Action::Divert);
        diversions.map(Request::is_granted).max() == Some(false)
    }

    /// The prefixes of the Flowspec rules that `source` asks for in vain.
    pub fn unfiltered(&self, source: &Source) -> BTreeSet<IpNet> {
        let queued =
            self.needed_rules(source).filter(|&(output, rule)| !self.outputs[output].table.is_placed(rule));
        queued.map(|(_, rule)| rule.prefix).collect()
    }

    /// All that may read differently than at the last call.
    pub fn take_changes(&mut self) -> Vec<Change> {
        let mut targets = BTreeSet::new();
        let mut reasons = BTreeMap::new();
        for (name, output) in &mut self.outputs {
            targets.extend(output.table.changed.keys().copied());
            reasons.insert(name.clone(), mem::take(&mut output.table.changed));
        }
        // Whether an ordered blackhole has its place decides about the diversions inside it.
        let ordered =
            targets.iter().map(|target| target.prefix).filter(|&own| self.ordered.get(own).is_some());
        for wide in Vec::from_iter(ordered) {
            let inside = self.outputs.values().flat_map(|output| output.table.routes_inside(wide));
            targets.extend(inside.map(Target::route));
        }
        // Any rule inside an ordered discard may begin or cease to shadow that.
        let rules = targets.iter().filter(|target| target.filter.is_some());
        let around =
            rules.flat_map(|rule| self.discards.around(rule.prefix)).flat_map(|(_, requests)| requests);
        targets.extend(BTreeSet::from_iter(around.map(|request| request.route.target)));
        let mut changes = Vec::new();
        for (output, mut reasons) in reasons {
            for &target in &targets {
                let (desired, reason) = (self.get(&output, target), reasons.remove(&target));
                if reason.is_some() || self.outputs[&output].table.has_request(target, |_| true) {
                    changes.push(Change {
                        output: output.clone(),
                        target,
                        desired,
                        reason: reason.flatten(),
                    });
                }
            }
        }
        changes
    }

    /// These tables replace `old`, whose targets must be read again too.
    pub fn succeed(&mut self, old: Self, renamed: &BTreeMap<SmolStr, SmolStr>, reason: &Reason) {
        for (name, Output { table: old, .. }) in old.outputs {
            if let Some(Output { table, .. }) = self.outputs.get_mut(renamed.get(&name).unwrap_or(&name)) {
                let targets = old.targets().chain(old.changed.keys().copied());
                table.changed.extend(targets.map(|target| (target, Some(reason.clone()))));
            }
        }
    }

    #[cfg(test)]
    pub fn all(&self) -> BTreeMap<(SmolStr, Target), Desired> {
        let targets =
            self.outputs.iter().flat_map(|(name, own)| own.table.targets().map(move |it| (name, it)));
        targets.map(|(name, target)| ((name.clone(), target), self.get(name, target))).collect()
    }
}
