//! Which outlets there are, and what comes back from them.
//!
//! An outlet stays with its receiver. If new rules drop that receiver, the outlet lives on under another name, with
//! nothing desired, until its routes are withdrawn. So no change of the rules strands a route, and none is refused.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use floodwatch_model::mitigation::{OutputStatus, SessionStatus};
use floodwatch_routes::{Notice, Update};
use smol_str::{SmolStr, format_smolstr};

use super::Plan;
use crate::delivery::{Delivery, Failure, Link, Outlet, Stage};
use crate::event::News;
use crate::planner::{Desired, Reason};
use crate::rules::{Destination, EVERY_NEIGHBOR, Rules, Speaker};
use crate::state::Fact;

impl Plan {
    /// Gives each output of `rules` an outlet. Returns the new names of the renamed outputs, by their old ones.
    pub(super) fn replace_outlets(&mut self, rules: &Rules) -> BTreeMap<SmolStr, SmolStr> {
        for (speaker, link) in &mut self.links {
            link.start_over(&mut outlets_of(&mut self.outlets, speaker), &mut self.effects);
        }
        let mut old = mem::take(&mut self.outlets);
        let mut names = successors(&old, rules);
        let mut renamed = names.clone();
        renamed.retain(|old, new| old != new);

        // All step aside first, since one may take the name that another leaves.
        for name in renamed.keys() {
            let outlet = old.get_mut(name).expect("only an outlet has a successor");
            outlet.configure(
                former_name(name, &outlet.profile.receiver),
                outlet.profile.clone(),
                rules.repeat,
                &mut self.effects,
            );
        }
        let mut reports = BTreeMap::new();
        for (name, mut outlet) in Vec::from_iter(old.extract_if(.., |name, _| !names.contains_key(name))) {
            reports.extend(outlet.reports.take().map(|own| (name.clone(), own)));
            names.extend(self.retire(outlet, rules).map(|former| (name, former)));
        }
        let mut kept =
            BTreeMap::from_iter(old.into_iter().map(|(name, outlet)| (names[&name].clone(), outlet)));
        for (name, profile) in &rules.profiles {
            let destination = rules.destinations.get(name).cloned();
            let mut outlet = kept.remove(name).unwrap_or_else(|| {
                let mut new = Outlet::new(name.clone(), profile.clone(), rules.repeat, &mut self.effects);
                // The new receiver gets the verdicts that the old one was still owed.
                new.reports = reports.remove(name).map(|reports| reports.handed_over()).or(new.reports);
                new
            });
            let has_changed = outlet.destination != destination || outlet.profile.peering != profile.peering;
            outlet.destination = destination;
            outlet.configure(name.clone(), profile.clone(), rules.repeat, &mut self.effects);
            if has_changed {
                outlet.repeat_all(&mut self.effects);
            }
            self.outlets.insert(name.clone(), outlet);
        }
        for reports in reports.into_values() {
            reports.trail.erase(&mut self.effects);
        }
        for link in self.links.values_mut() {
            link.rename_outputs(&names);
        }
        self.on_outlets_changed();
        renamed
    }

    /// The outputs of `rules` that lead to a new receiver.
    pub(super) fn added_outputs(&self, rules: &Rules) -> Vec<SmolStr> {
        let known = BTreeSet::from_iter(successors(&self.outlets, rules).into_values());
        rules.profiles.keys().filter(|&name| !known.contains(name)).cloned().collect()
    }

    /// From now on that speaker is sent its tables, even if no output is left for it.
    pub fn on_own_speaker_found(&mut self) {
        if !mem::replace(&mut self.has_own_speaker, true) {
            self.on_outlets_changed();
        }
    }

    /// Has the outlet withdraw all that it has. Returns its new name, unless it is given up.
    fn retire(&mut self, mut outlet: Outlet, rules: &Rules) -> Option<SmolStr> {
        let is_given_up = rules.give_up.iter().any(|name| name == base_name(&outlet.name));
        let link =
            outlet.profile.peering.as_ref().and_then(|peering| self.links.get(&peering.endpoint.speaker));
        if (is_given_up && !link.is_some_and(Link::is_connected)) || outlet.destination.is_none() {
            for target in
                outlet.register.targets().into_iter().filter(|&own| outlet.register.sent(own).is_some())
            {
                tracing::warn!(
                    "giving up {} at the former receiver of output {}",
                    target.prefix,
                    outlet.name
                );
            }
            outlet.register.abandon(&mut self.effects);
            return None;
        }
        let name = former_name(&outlet.name, &outlet.profile.receiver);
        outlet.configure(name.clone(), outlet.profile.retired(), rules.repeat, &mut self.effects);
        outlet.alerts = None;
        for target in outlet.register.targets() {
            let reason = Reason::own("its output leads elsewhere now");
            outlet.register.set_desired(target, Desired::default(), Some(reason), &mut self.effects);
        }
        self.outlets.insert(name.clone(), outlet);
        Some(name)
    }

    /// Until the ledger has been read, more may turn out to be left at a former receiver.
    pub(super) fn drop_drained_outlets(&mut self) {
        let (count, profiles) = (self.outlets.len(), &self.planner.rules().profiles);
        self.outlets.retain(|name, outlet| {
            profiles.contains_key(name) || !outlet.register.is_empty() || self.stage != Stage::Current
        });
        if self.outlets.len() < count {
            self.on_outlets_changed();
        }
    }

    fn on_outlets_changed(&mut self) {
        let peerings = self.outlets.values().filter_map(|outlet| outlet.profile.peering.as_ref());
        let own = self.has_own_speaker.then_some(&Speaker::Own);
        let speakers = BTreeSet::from_iter(peerings.map(|peering| &peering.endpoint.speaker).chain(own));
        self.links.retain(|speaker, _| speakers.contains(speaker));
        for speaker in speakers {
            self.links.entry(speaker.clone()).or_insert_with(|| Link::new(self.effects.now));
        }
        let destinations = self.destinations().map(|(_, destination)| destination.clone()).collect();
        self.effects.facts.extend([Fact::Destinations(destinations), Fact::Receivers(self.receivers())]);
    }

    /// A route that nothing claims stays until the ledger has been read, but not if the rules forbid it.
    pub(super) fn withdraw_forbidden(&mut self) {
        self.settle();
        let bounds = &self.planner.rules().bounds;
        for outlet in self.outlets.values_mut().filter(|_| self.stage != Stage::Current) {
            for target in outlet.register.targets() {
                let is_within = bounds.permits(target.prefix);
                let action = outlet.register.sent(target).map(|sent| sent.route.measure.action);
                if action.is_some_and(|action| !is_within || !outlet.profile.actions.contains_key(&action)) {
                    outlet.register.disclaim(target, &mut self.effects);
                }
            }
        }
    }

    pub fn on_outcome(&mut self, delivery: &Delivery, outcome: Result<(), Failure>) {
        for outlet in self.outlets.values_mut() {
            outlet.on_outcome(delivery, &outcome, &mut self.effects);
        }
        // The old address may be another name of the new receiver, which has then just lost the route.
        let name = base_name(&delivery.output);
        if let News::Withdraw(route, _) = &delivery.event.news
            && let Some(successor) =
                self.outlets.get_mut(name).filter(|_| name != delivery.output && outcome.is_ok())
        {
            successor.register.repeat_now(Some(route.target), &mut self.effects);
        }
    }

    /// Whether more new routes wait than their output takes at once, with one for each `unplanned` attack, and none waits
    /// for the disk.
    pub fn has_backlog(&self, unplanned: usize) -> bool {
        let mut outlets = self.outlets.values();
        outlets.clone().any(|outlet| outlet.register.new_jobs() + unplanned > outlet.profile.max_parallel)
            && !outlets.any(|outlet| outlet.register.waits_for_disk())
    }

    /// Whether an output may at any moment be ready for its next event.
    pub(super) fn has_flights(&self) -> bool {
        self.outlets.values().any(Outlet::has_flights)
    }

    /// The speakers to keep a connection to.
    pub fn speakers(&self) -> impl Iterator<Item = &Speaker> + Clone {
        self.links.keys()
    }

    /// A speaker's message, or why there is no connection to it.
    pub fn on_notice(&mut self, speaker: &Speaker, notice: Result<Notice, String>) {
        let Some(link) = self.links.get_mut(speaker) else { return };
        let outlets = &mut outlets_of(&mut self.outlets, speaker);
        let is_greeting = matches!(notice, Ok(Notice::Hello { .. }));
        match notice {
            Ok(notice) => link.on_notice(notice, outlets, &mut self.effects),
            Err(why) => link.on_down(why, outlets, &mut self.effects),
        }
        if is_greeting {
            self.withdraw_forbidden();
        }
    }

    pub(super) fn updates(&mut self) -> Vec<(Speaker, Update)> {
        let has_waited = self.recovery.has_waited_for_history(self.effects.now.mono);
        let awaits_attack = self.awaits_listed_attack();
        let allows_nothing = self.rules().bounds.allowed().next().is_none();
        let mut updates = Vec::new();
        for (speaker, link) in &mut self.links {
            let outlets = &mut outlets_of(&mut self.outlets, speaker);
            // Where the rules forbid every route, the ledger could add none.
            let is_drained = allows_nothing || outlets.iter().all(|outlet| outlet.profile.actions.is_empty());
            let stage = if is_drained && self.stage == Stage::Blind { Stage::FallenBack } else { self.stage };
            let has_history = stage == Stage::Current || (stage == Stage::Reading && has_waited);
            let is_whole = stage == Stage::FallenBack || (has_history && !awaits_attack);
            let own = link.updates(stage, is_whole, outlets, &mut self.effects);
            updates.extend(own.into_iter().map(|update| (speaker.clone(), update)));
        }
        updates
    }

    /// By the output's name. Former outputs that are still being drained are among them.
    pub fn destinations(&self) -> impl Iterator<Item = (&SmolStr, &Destination)> {
        self.outlets.iter().filter_map(|(name, outlet)| Some((name, outlet.destination.as_ref()?)))
    }

    pub fn outputs(&self) -> Vec<OutputStatus> {
        self.outlets.values().map(|outlet| self.status_of(outlet)).collect()
    }

    fn status_of(&self, outlet: &Outlet) -> OutputStatus {
        let mut status = outlet.status();
        let Some(endpoint) = outlet.profile.peering.as_ref().map(|peering| &peering.endpoint) else {
            return status;
        };
        let session =
            self.links[&endpoint.speaker].session(endpoint.peer, self.rules().timeout, self.effects.now.mono);
        status.session = Some(SessionStatus {
            neighbor: (endpoint.peer != EVERY_NEIGHBOR).then(|| endpoint.peer.ip()),
            established: session.is_ok(),
        });
        status.error = session.err().or_else(|| {
            outlet
                .register
                .has_uncarried()
                .then(|| "no BGP session is up for the family of some of its routes".into())
        });
        status
    }
}

fn outlets_of<'a>(outlets: &'a mut BTreeMap<SmolStr, Outlet>, speaker: &Speaker) -> Vec<&'a mut Outlet> {
    let is_its =
        |outlet: &&mut Outlet| outlet.profile.peering.iter().any(|own| own.endpoint.speaker == *speaker);
    outlets.values_mut().filter(is_its).collect()
}

/// Which output of `rules` goes on with each outlet: one with its receiver, and if possible with its name.
fn successors(outlets: &BTreeMap<SmolStr, Outlet>, rules: &Rules) -> BTreeMap<SmolStr, SmolStr> {
    let mut successors = BTreeMap::new();
    let mut unmatched = Vec::from_iter(&rules.profiles);
    for needs_name in [true, false] {
        unmatched.retain(|&(name, profile)| {
            let fits = |outlet: &&Outlet| {
                outlet.profile.receiver == profile.receiver
                    && (!needs_name || base_name(&outlet.name) == name)
                    && !successors.contains_key(&outlet.name)
            };
            let Some(outlet) = outlets.values().find(fits) else { return true };
            successors.insert(outlet.name.clone(), name.clone());
            false
        });
    }
    successors
}

/// No name in the rules has a dot.
pub(super) fn former_name(name: &str, receiver: &str) -> SmolStr {
    format_smolstr!("{}.former-{receiver:.6}", base_name(name))
}

/// The name that the output has or had in the rules.
pub(super) fn base_name(name: &str) -> &str {
    name.split_once('.').map_or(name, |(base, _)| base)
}
