//! How a victim passes from one attack to the next, through its hold, and to its release.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use floodwatch_model::mitigation::Action;
use floodwatch_model::names::RegionName;
use floodwatch_model::time::{Epoch, UnixMs};

use super::earned::{Earning, Role};
use super::holds::{longest_hold, stretched_hold};
use super::request::{Reason, Request, Standing};
use super::steps::Case;
use super::{Planner, Wait, possible_routes};
use crate::event::{MAX_ATTACKS_LISTED, Route};
use crate::listing::ReportedRoute;
use crate::state::{AttackState, Confirmation, Grant, Grants, Phase, Victim, VictimState};

/// Of one victim's earlier attacks that keep nothing of their own, so many are remembered.
const MAX_EARLIER: usize = 64;

impl Planner {
    /// Takes an attack that is open, whether it is new or not.
    pub fn begin(&mut self, victim: &Victim, mut attack: AttackState) {
        let state = match self.victims.get(victim).cloned() {
            Some(mut state)
                if state.latest.is_same(&attack) && (victim.is_confirmed || state.phase == Phase::Open) =>
            {
                state.phase = Phase::Open;
                state.latest.absorb(&attack);
                (state.latest.ended, state.latest.is_of_old_ledger) = (None, false);
                state
            }
            old => {
                self.take_missed_orders(&mut attack);
                self.inherit(victim, &mut attack);
                let mut state = VictimState::new(attack, Phase::Open);
                if let Some(mut old) = old {
                    old.latest.ended.get_or_insert(state.latest.cause.epoch);
                    let has_returned = matches!(old.phase, Phase::Released(_));
                    state.returns = old.returns.saturating_add(has_returned.into());
                    state.earlier = still_needed(old.attacks());
                }
                state
            }
        };
        self.set(victim, Some(state));
        self.take_attack_orders(victim);
    }

    /// Takes an attack that was over when it was first heard of. It puts nothing in force, but starts the hold again.
    /// It `is_unseen` if it was open at a time when this controller was not listening.
    pub fn come_and_go(&mut self, victim: &Victim, mut attack: AttackState, is_unseen: bool) {
        let old = self.victims.get(victim).cloned();
        // Unconfirmed floods have no ids, so one that is released says nothing of the next.
        let telling =
            old.iter().filter(|old| victim.is_confirmed || !matches!(old.phase, Phase::Released(_)));
        if telling.flat_map(VictimState::attacks).any(|known| known.is_same(&attack)) {
            return;
        }
        self.take_missed_orders(&mut attack);
        self.inherit(victim, &mut attack);
        if is_unseen {
            self.suspect_attack(victim, &mut attack);
        }
        let held = Phase::Held(self.holds.clock(&victim.region));
        let state = match old.filter(|old| !matches!(old.phase, Phase::Released(_))) {
            None => VictimState::new(attack, held),
            Some(old) if old.phase == Phase::Open || old.latest.cause >= attack.cause => {
                VictimState { earlier: still_needed(old.earlier.iter().chain([&attack])), ..old }
            }
            Some(old) => {
                VictimState { latest: attack, earlier: still_needed(old.attacks()), phase: held, ..old }
            }
        };
        self.set(victim, Some(state));
    }

    /// An attack shares in whatever is granted or tolerated for others, as far as it earns that itself.
    fn inherit(&self, victim: &Victim, attack: &mut AttackState) {
        let earned = Case { victim, attack, rules: &self.rules }.earned(&[]);
        for grant in earned
            .earnings
            .iter()
            .filter(|own| !own.is_standby && own.role != Role::Merged)
            .map(Earning::grant)
        {
            if self.tables.has_request(&grant, Request::is_granted) {
                attack.grants.insert(grant);
            } else if self
                .tables
                .has_request(&grant, |request| request.standing == Standing::Suspects { is_earned: true })
            {
                attack.suspected.insert(grant);
            }
        }
    }

    /// Starts the hold. With no `verdict`, the end was not seen.
    pub fn end(&mut self, victim: &Victim, verdict: Option<Epoch>) {
        if verdict.is_none() || !self.victims.is_acting(victim) {
            self.suspect(victim);
        }
        let held = Phase::Held(self.holds.clock(&victim.region));
        self.edit(victim, |state| (state.phase, state.latest.ended) = (held, verdict));
    }

    /// Ends the victim's hold. A victim that had routes is remembered for one phase more, to notice a return.
    pub fn end_phase(&mut self, victim: &Victim) {
        let had_routes = |state: &&VictimState| state.attacks().any(|attack| !attack.grants.is_empty());
        let released = self.victims.get(victim).filter(had_routes).map(|state| VictimState {
            latest: AttackState {
                grants: Grants::default(),
                suspected: Grants::default(),
                ..state.latest.clone()
            },
            earlier: Vec::new(),
            phase: Phase::Released(self.holds.clock(&victim.region)),
            returns: state.returns,
        });
        self.store(victim, released);
        self.undecided.insert(victim.clone(), Some(Reason::over("its hold has ended")));
    }

    /// Ends the blackholes that only smaller attacks have kept in force, and none has earned, for the longest hold. So it
    /// does with all that only a dismissed attack has kept in force.
    pub fn end_lapsed_grants(&mut self, now: UnixMs) {
        for victim in self.holds.with_lapsed_grants(now) {
            let Some(mut state) = self.victims.get(&victim).cloned() else { continue };
            let (longest, lapses) = (longest_hold(&victim, &state, &self.rules), state.lapses());
            let is_over =
                |attack: &&mut AttackState| attack.ended.is_some_and(|ended| ended.start() + longest <= now);
            for attack in state.earlier.iter_mut().filter(is_over) {
                for grants in [&mut attack.grants, &mut attack.suspected] {
                    grants.remove_all(lapses);
                }
            }
            self.store(&victim, Some(state));
            self.undecided.insert(victim, Some(Reason::own("no attack has earned it for max_hold_s")));
        }
    }

    pub fn set_wait(&mut self, victim: &Victim, wait: Option<Wait>) {
        if wait.is_some() || self.victims.awaited(victim).is_some() {
            self.victims.set_wait(victim, wait);
            self.undecided.entry(victim.clone()).or_default();
        }
    }

    /// Another controller, or an earlier run of this one, may have done more for the victim's latest attack than is
    /// on record. All of that is tolerated until the hold is over.
    pub fn suspect(&mut self, victim: &Victim) {
        self.suspect_one(victim, |_| true);
    }

    /// The same for the newest of the victim's attacks that passes `test`.
    pub fn suspect_one(&mut self, victim: &Victim, test: impl Fn(&AttackState) -> bool) {
        let state = self.victims.get(victim).filter(|state| !matches!(state.phase, Phase::Released(_)));
        let Some(mut state) = state.cloned() else { return };
        if let Some(attack) = state.attacks_mut().find(|attack| test(attack)) {
            self.suspect_attack(victim, attack);
        }
        self.set(victim, Some(state));
    }

    fn suspect_attack(&mut self, victim: &Victim, attack: &mut AttackState) {
        for (output, route) in possible_routes(victim, attack, &self.rules) {
            let grant = Grant { output, target: route.target, action: route.measure.action };
            if !attack.grants.contains(&grant) {
                attack.suspected.insert(grant);
            }
        }
        self.unseen.push((victim.clone(), attack.clone()));
    }

    /// The state folder may be an old copy, whose routes a later run has withdrawn. So wherever the ledger leaves room
    /// for that, a held route is only tolerated from now on.
    ///
    /// Where the ledger leaves no room for that, a route that the last run `reported` in force is granted again. The holds
    /// of the `unknown` regions stand still.
    pub fn review_saved_grants(
        &mut self,
        now: UnixMs,

        reported: &BTreeMap<Grant, ReportedRoute>,
        reported_at: UnixMs,
        unknown: &BTreeSet<RegionName>,
    ) {
        for victim in self.victims.select(|_, state| state.phase != Phase::Open || !state.earlier.is_empty())
        {
            let Some(mut state) = self.victims.get(&victim).cloned() else { continue };
            let (hold, left) = (stretched_hold(&victim, &state, &self.rules), self.holds.left(&victim));
            let (ids, cause) = (
                Vec::from_iter(state.attacks().filter_map(|own| own.id.clone())),
                state.latest.cause.clone(),
            );
            let is_for_others = |route: &Route| {
                cause < route.cause
                    && route.attacks.len() < MAX_ATTACKS_LISTED
                    && !route.attacks.iter().any(|id| ids.contains(id))
            };
            let open_attacks = usize::from(state.phase == Phase::Open);
            for attack in state.attacks_mut().skip(open_attacks) {
                let is_within_hold = attack.ended.is_some_and(|ended| now < ended.start() + hold);
                let saved = if is_within_hold { Grants::default() } else { mem::take(&mut attack.grants) };
                attack.suspected.extend(saved.iter().cloned());
                for grant in Vec::from_iter(attack.suspected.iter().cloned()) {
                    let Some(last) = reported.get(&grant) else { continue };
                    let is_its_cause = last.route.cause == attack.cause || !victim.is_confirmed;
                    let is_its = is_its_cause || saved.contains(&grant);
                    let was_for_it = attack
                        .id
                        .as_ref()
                        .map_or(last.route.by.is_none(), |id| last.route.attacks.contains(id));
                    // A lost folder also takes with it how far the hold had been stretched, or had stood still.
                    let is_held = is_within_hold
                        || (is_its_cause && last.held_until.is_some_and(|until| now < until))
                        || (saved.contains(&grant) && now < reported_at + left)
                        || (is_its && unknown.contains(&victim.region) && grant.action != Action::Blackhole);
                    // Only a BGP peer drops what it is not sent again.
                    let is_at_peer =
                        self.rules.profiles.get(&grant.output).is_some_and(|own| own.peering.is_some());
                    if was_for_it && is_held && is_at_peer {
                        attack.grants.insert(grant);
                    } else if !is_within_hold && attack.ended.is_some() && is_for_others(&last.route) {
                        attack.suspected.remove(&grant);
                    }
                }
            }
            self.set(&victim, Some(state));
        }
    }
}

/// Those of the attacks, which come newest first, that keep something which no newer one does.
fn still_needed<'a>(attacks: impl Iterator<Item = &'a AttackState>) -> Vec<AttackState> {
    let mut needed = Vec::<AttackState>::new();
    let (mut granted, mut suspected) = (BTreeSet::new(), BTreeSet::new());
    for attack in attacks {
        let known = granted.len() + suspected.len();
        granted.extend(&attack.grants);
        suspected.extend(&attack.suspected);
        // New rules may give it what they give no smaller attack.
        let stands_out = !attack.is_spent() && !needed.iter().any(|newer| outdoes(newer, attack));
        if granted.len() + suspected.len() > known || (stands_out && needed.len() < MAX_EARLIER) {
            needed.push(attack.clone());
        }
    }
    needed
}

/// Whether `newer` passes every threshold of a policy that `attack` does, and has all of its approvals.
fn outdoes(newer: &AttackState, attack: &AttackState) -> bool {
    let mut both = newer.clone();
    both.absorb(attack);
    let is_approved = |route| newer.confirmation.as_ref().is_some_and(|given| given.approves(route));
    both == *newer && attack.confirmation.iter().flat_map(Confirmation::newest_first).all(is_approved)
}
