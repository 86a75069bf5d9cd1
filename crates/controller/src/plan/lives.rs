//! How a claim passes from one attack to the next, and what is withdrawn when it ends.

use std::collections::BTreeSet;
use std::time::Duration;

use floodwatch_model::attack::Rate;
use floodwatch_model::mitigation::Action;
use floodwatch_model::time::Epoch;

use super::Plan;
use super::claims::{absorb, larger};
use super::decide::{self, Decision, Place};
use super::route::{Reason, Source};
use crate::event::Route;
use crate::rules::overlaps;
use crate::state::{Claim, Phase, Sent, Victim};

/// Of one victim's earlier attacks that keep nothing of their own, so many are remembered.
const MOST_EARLIER: usize = 64;

impl Plan {
    /// An attack that is open, whether it is new or not.
    pub(super) fn begin(&mut self, victim: &Victim, mut claim: Claim) {
        match self.claims.get(victim) {
            Some(old) if old.is_of_attack(&claim) && (victim.is_confirmed || old.phase == Phase::Open) => {
                let news =
                    std::mem::replace(&mut claim, Claim { phase: Phase::Open, ended: None, ..old.clone() });
                absorb(&mut claim, &news);
                (claim.is_unseen, claim.is_of_old_ledger) = (claim.is_unseen || news.is_unseen, false);
                if claim.is_undated && !news.is_undated {
                    (claim.cause, claim.is_undated) = (news.cause, false);
                }
            }
            Some(Claim { phase: Phase::Released(_), returns, .. }) => {
                claim.returns = returns.saturating_add(1)
            }
            Some(old) => {
                (claim.returns, claim.earlier) = (old.returns, self.still_needed(victim, old.attacks()))
            }
            None => {}
        }
        claim.confirmed = self.confirmation(claim.attack.as_ref()).or(claim.confirmed);
        self.set_claim(victim, Some(claim), &Reason::own("its attack has ended"));
    }

    /// An attack that was over when the plan learned of it. It puts nothing in force, but starts the hold again.
    pub(super) fn come_and_go(&mut self, victim: &Victim, mut claim: Claim) {
        let since = self.claims.clock(&victim.region);
        claim.phase = if claim.is_unseen { Phase::Missed(since) } else { Phase::Held(since) };
        match self.claims.get(victim) {
            Some(old) if old.attacks().any(|own| own.is_of_attack(&claim)) => return,
            Some(old) if matches!(old.phase, Phase::Released(_)) && old.cause >= claim.cause => return,
            Some(Claim { phase: Phase::Released(_), .. }) | None => {}
            Some(old) if old.phase == Phase::Open || old.cause >= claim.cause => {
                let earlier = self.still_needed(victim, old.earlier.iter().chain([&claim]));
                claim = Claim { earlier, ..old.clone() };
            }
            Some(old) => {
                (claim.returns, claim.earlier) = (old.returns, self.still_needed(victim, old.attacks()));
                if matches!(old.phase, Phase::Held(_)) {
                    claim.phase = Phase::Held(since);
                }
            }
        }
        self.set_claim(victim, Some(claim), &Reason::default());
    }

    /// Those of the attacks that keep something which no newer one does, or may have left something unknown.
    fn still_needed<'a>(&self, victim: &Victim, attacks: impl Iterator<Item = &'a Claim>) -> Vec<Claim> {
        let (mut needed, mut kept) = (Vec::<Claim>::new(), BTreeSet::new());
        for attack in attacks {
            let attack = Claim { phase: Phase::Held(Duration::ZERO), earlier: Vec::new(), ..attack.clone() };
            let mut decision = decide::for_attack(victim, &attack, &self.rules, &self.orders);
            self.keep_narrower(victim, &mut decision);
            let places = Vec::from_iter(decision.wants.into_keys().filter(|place| self.is_placed(place)));
            // New rules may give it what they give no smaller attack.
            let stands_out = !places.is_empty() && !needed.iter().any(|own| outdoes(own, &attack));
            let count = kept.len();
            kept.extend(places);
            let is_alike = |own: &Claim| {
                own.is_unseen && (&own.vectors, &own.source_ports) == (&attack.vectors, &attack.source_ports)
            };
            let may_matter = stands_out || (attack.is_unseen && !needed.iter().any(is_alike));
            if kept.len() > count || (may_matter && needed.len() < MOST_EARLIER) {
                needed.push(attack);
            }
        }
        needed
    }

    /// Where new rules would widen a route, a hold keeps the one that the victim has.
    pub(super) fn keep_narrower(&self, victim: &Victim, decision: &mut Decision) {
        let asked = self.asked.get(&Source::Victim(victim.clone())).map_or(&[][..], |own| &own.places);
        let mut narrower = Vec::new();
        for ((output, wide, measure), want) in decision.wants.iter().filter(|(_, want)| want.only_keeps) {
            let inside = self.outlets.get(output).into_iter().flat_map(|own| own.table.placed_inside(*wide));
            for (Sent { route, ending, covers_diversion, .. }, is_ordered) in inside {
                let is_covered = *covers_diversion && measure.action == Action::Divert;
                let has_asked = |(name, target, own): &Place| {
                    (name, *target, own.action) == (output, route.target, measure.action)
                };
                // Who asked for it is not saved.
                let had_asked = self.effects.is_restoring
                    && (is_covered
                        || !is_ordered && ending.is_none() && route.measure.action == measure.action)
                    && overlaps(route.target.prefix, victim.net)
                    && want.attack.as_ref().is_none_or(|id| route.attacks.contains(id));
                if had_asked || asked.iter().any(has_asked) {
                    narrower.push(((output.clone(), route.target, *measure), want.clone()));
                }
            }
        }
        for (place, want) in narrower {
            decision.wants.entry(place).or_insert(want);
        }
    }

    fn is_placed(&self, (output, target, measure): &Place) -> bool {
        self.outlets.get(output).is_some_and(|outlet| outlet.table.has(*target, *measure))
    }

    /// With no `verdict`, that was not seen.
    pub(super) fn end(&mut self, victim: &Victim, verdict: Option<(Epoch, Rate)>) {
        let Some(old) = self.claims.get(victim) else { return };
        let claim = Claim {
            phase: Phase::Held(self.claims.clock(&victim.region)),
            is_unseen: old.is_unseen
                | self.held_up.remove(victim).is_some()
                | (victim.is_confirmed && verdict.is_none()),
            ended: verdict.map(|(epoch, _)| epoch),
            peak: larger(verdict.map(|(_, peak)| peak).unwrap_or_default(), old.peak),
            ..old.clone()
        };
        self.set_claim(victim, Some(claim), &Reason::default());
    }

    pub(super) fn end_phase(&mut self, victim: &Victim) {
        let Some(claim) = self.claims.get(victim).cloned() else { return };
        let (reason, mut next) = (Reason::over("its hold has ended"), None);
        if !matches!(claim.phase, Phase::Released(_)) {
            let mut decision = decide::for_claim(victim, &claim, false, &self.rules, &self.orders);
            self.keep_narrower(victim, &mut decision);
            let had_routes = decision.wants.keys().any(|place| self.is_placed(place));
            for attack in unseen(&claim) {
                self.withdraw_unless_wanted(decide::for_attack(victim, &attack, &self.rules, &[]), &reason);
            }
            let phase = Phase::Released(self.claims.clock(&victim.region));
            next = had_routes.then_some(Claim { phase, ..claim });
        }
        self.set_claim(victim, next, &reason);
    }

    /// Withdraws at once what an order releases, of all that may have been done unseen for the victim.
    pub(super) fn sweep_released(&mut self, victim: &Victim) {
        let claim = self.claims.get(victim).filter(|claim| !matches!(claim.phase, Phase::Released(_)));
        for attack in claim.map(unseen).unwrap_or_default() {
            let left = decide::for_attack(victim, &attack, &self.rules, &self.orders);
            let Some(reason) = left.overruled else { continue };
            let mut all = decide::for_attack(victim, &attack, &self.rules, &[]);
            all.wants.retain(|place, _| !left.wants.contains_key(place));
            self.withdraw_unless_wanted(all, &reason);
        }
    }

    pub(super) fn withdraw_unless_wanted(&mut self, decision: Decision, reason: &Reason) {
        for ((output, target, measure), want) in decision.wants {
            let (attacks, customer) = (want.attack.into_iter().collect(), want.customer);
            let route = Route { target, measure, cause: want.cause, attacks, customer, by: None };
            if let Some(outlet) = self.outlets.get_mut(&output) {
                outlet.table.sweep(route, reason, &mut self.effects);
            }
        }
    }
}

/// Whether `newer` passes every limit of a policy that `attack` does.
fn outdoes(newer: &Claim, attack: &Claim) -> bool {
    larger(newer.peak, attack.peak) == newer.peak
        && newer.routers >= attack.routers
        && newer.confirmed.is_some() >= attack.confirmed.is_some()
}

/// The attacks that another controller, or this one on a full disk, may have acted on. Each is made out to have
/// earned whatever any size or person would have brought about.
pub fn unseen(claim: &Claim) -> Vec<Claim> {
    let at_worst = |attack: &Claim| Claim {
        peak: Rate { pps: u64::MAX, bps: u64::MAX },
        confirmed: attack.confirmed.clone().or(Some((0, "".into()))),
        earlier: Vec::new(),
        ..attack.clone()
    };
    claim
        .attacks()
        .filter(|own| own.is_unseen || matches!(own.phase, Phase::Missed(_)))
        .map(at_worst)
        .collect()
}
