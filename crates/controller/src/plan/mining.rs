//! Starts the reads of the attacks that have an adaptive policy, or a fixed rule that may be dropping a service, and hands
//! the planner what they find.

use floodwatch_mining::spares_ordinary;
use floodwatch_model::flowspec;
use floodwatch_model::mitigation::Action;

use super::Plan;
use super::trials::Filtered;
use crate::delivery::Stage;
use crate::event::Route;
use crate::mining::{Candidate, Job, Outcome};
use crate::planner::{Case, Planner};
use crate::rules::Policy;
use crate::state::{AttackState, Mining, Phase, Victim};

/// A few milliseconds of planning.
const VICTIMS_AT_ONCE: usize = 512;

impl Plan {
    /// Call it for each victim that has changed, and for all when the rules have.
    pub(super) fn schedule_mining<'a>(&mut self, victims: impl IntoIterator<Item = &'a Victim>) {
        for victim in victims {
            let filtered = filtered_attack(&self.planner, victim);
            let state = self.planner.victims().get(victim);
            if state.is_none_or(|state| matches!(state.phase, Phase::Released(_))) {
                self.mining.forget(victim);
            }
            self.trials.on_victim(victim, state, filtered, self.effects.now.mono);
            let is_missed = |own: &&AttackState| {
                !flowspec::cover(&own.vectors, &own.source_ports, false).missed.is_empty()
            };
            let missed = filtered.filter(|own| own.is_adaptive).map(|own| own.attack).filter(is_missed);
            let candidate = filtered.and_then(|Filtered { attack, is_adaptive }| {
                let (vectors, mining) = (vector_count(attack), &attack.mining);
                let is_suspect = self.trials.suspects(victim);
                let is_in_doubt = is_suspect || !mining.withheld.is_empty();
                Some(Candidate {
                    is_suspect,
                    attack: attack.id.clone().filter(|_| is_adaptive || is_in_doubt)?,
                    bps: attack.peak.bps,
                    vectors,
                    is_read: !is_adaptive || mining.is_unread || mining.vectors_read == vectors,
                    needs_mining: missed.is_some() || !mining.stopped.is_empty() || is_in_doubt,
                })
            });
            self.mining.set(victim, candidate, self.effects.now.mono);
            self.signatures.set(victim, missed);
        }
    }

    pub(super) fn schedule_all_mining(&mut self) {
        self.schedule_mining(&Vec::from_iter(self.planner.victims().attacked()));
    }

    /// Call it right after [`Self::poll`]. Each job's outcome must be given to [`Self::on_mined`].
    pub fn start_mining(&mut self) -> Vec<Job> {
        let now = self.effects.now.mono;
        // Nobody would see those vectors return.
        for victim in self.mining.review(now) {
            self.planner.edit_mining(&victim, |mining| (mining.stopped, mining.idle) = Default::default());
        }
        self.lend_signatures();
        // While the cluster cannot be heard, nothing is known of any flood.
        for victim in self.mining.take_overdue(now, VICTIMS_AT_ONCE) {
            let is_heard = self.stage == Stage::Current && self.planner.holds.is_running(&victim.region);
            let rules = mined_attack(&self.planner, &victim).map_or(&[][..], |attack| &attack.mining.rules);
            if is_heard && !self.signatures.vouch_for(&victim, rules) {
                self.planner.edit_mining(&victim, |mining| mining.is_unread = true);
            }
        }
        let mut jobs = Vec::new();
        while let Some(read) = self.mining.start_read(now) {
            let victim = &read.victim;
            let Filtered { attack, is_adaptive } =
                filtered_attack(&self.planner, victim).expect("the schedule has followed the planner");
            let case = Case { victim, attack, rules: self.rules() };
            let fixed = attack.fixed_rules();
            jobs.push(Job {
                attack: attack.id.clone().expect("a candidate has an id"),
                is_adaptive,
                in_doubt: case.in_doubt(),
                may_mine_unheard: case.may_mine_unheard(),
                is_slow: attack.is_slow,
                vectors: vector_count(attack),
                alike: flowspec::cover(&attack.vectors, &attack.source_ports, true).matches,
                fixed: fixed.iter().copied().collect(),
                spare: fixed.into_iter().filter(|&own| flowspec::is_spare(own, &attack.vectors)).collect(),
                first_rule: attack
                    .mining
                    .first_rule(&attack.vectors, victim.net.addr().is_ipv6())
                    .filter(|_| is_adaptive),
                ordered: self.planner.orders().filters_around(victim.net, self.rules()),
                mining: attack.mining.clone(),
                maturity: read.maturity,
                // A flow cache can be silent about a flood for minutes.
                hold: (is_adaptive && read.is_followed && !attack.is_slow).then(|| case.hold()),
                memory: read.memory,
                began: now,
                victim: read.victim,
            });
        }
        jobs
    }

    fn lend_signatures(&mut self) {
        for _ in 0..VICTIMS_AT_ONCE {
            let Some((victim, signature)) = self.signatures.next_loan() else { return };
            let is_vouched_for = self.signatures.vouch_for(&victim, &signature);
            let is_unread = |attack: &AttackState| attack.mining.vectors_read != vector_count(attack);
            if mined_attack(&self.planner, &victim).is_some_and(is_unread) {
                self.planner.edit_mining(&victim, |mining| {
                    signature.into_iter().for_each(|rule| _ = mining.adopt(rule));
                    mining.is_unread &= !is_vouched_for;
                });
                self.mining.postpone(&victim, self.effects.now.mono);
            }
        }
    }

    pub fn on_mined(&mut self, outcome: Outcome) {
        let Some(has_lasted) = self.mining.on_read(&outcome, self.effects.now.mono) else { return };
        let Outcome { job: Job { victim, fixed, mining: before, memory, .. }, finding, .. } = outcome;
        finding.iter().for_each(|finding| self.signatures.on_read(&victim, &finding.shown, has_lasted));
        // It would undo the rules that were lent, or that a start has taken over, meanwhile.
        if self.planner.victims().get(&victim).is_none_or(|state| state.latest.mining.rules != before.rules) {
            return;
        }
        let mined = finding.as_ref().map_or(&before, |finding| &finding.mining).rules.clone();
        if let Some(finding) = finding {
            // What a shortfall has put in force stays, since it may be hiding the flood.
            let is_mended = finding.is_enough && !self.has_other_action(&victim);
            let lacks_diversion = self.planner.lacks_diversion(&victim);
            self.planner.edit_mining(&victim, |mining| {
                let falls_short = has_lasted || (mining.falls_short && !is_mended);
                let was_undiverted = mining.was_undiverted || (mining.falls_short && lacks_diversion);
                *mining = Mining { falls_short, was_undiverted, ..finding.mining };
            });
            finding.against_expected.into_iter().for_each(|rule| self.planner.spare_victim(rule, victim.net));
        }
        self.trials.on_read(&victim, &[fixed, mined].concat(), &memory.calm);
        self.schedule_mining([&victim]);
    }

    fn has_other_action(&self, victim: &Victim) -> bool {
        filtered_attack(&self.planner, victim).is_some_and(|Filtered { attack, .. }| {
            let mut policies = Case { victim, attack, rules: self.rules() }.flowspec_policies();
            policies.any(|policy| policy.otherwise.is_some() || policy.broad)
        })
    }

    /// The last run's rules for attacks that are still open stay, even if its folder is lost. They may be hiding the floods.
    pub(super) fn keep_mined<'a>(&mut self, reported: impl Iterator<Item = &'a Route>) {
        for Route { target, attacks, .. } in reported {
            let Some(filter) = target.filter else { continue };
            let was_mined_for = |victim: &Victim| {
                let attack = mined_attack(&self.planner, victim)
                    .filter(|own| attacks.iter().any(|id| own.id.as_ref() == Some(id)))?;
                let is_fixed = |is_broad| {
                    flowspec::cover(&attack.vectors, &attack.source_ports, is_broad).matches.contains(&filter)
                };
                let is_broad = is_fixed(true) && !spares_ordinary(filter, victim.net.addr().is_ipv6());
                (!is_fixed(false) && !is_broad).then(|| (victim.clone(), vector_count(attack)))
            };
            let served = self.planner.victims().overlapping(target.prefix).filter_map(was_mined_for);
            for (victim, vectors) in Vec::from_iter(served) {
                self.planner.edit_mining(&victim, |mining| {
                    if mining.adopt(filter) {
                        mining.vectors_read = vectors;
                    }
                });
            }
        }
    }
}

fn vector_count(attack: &AttackState) -> usize {
    attack.vectors.len() + attack.source_ports.len()
}

fn filtered_attack<'a>(planner: &'a Planner, victim: &Victim) -> Option<Filtered<'a>> {
    let filters = |policy: &Policy| policy.action() == Some(Action::Flowspec);
    let rules = Some(planner.rules()).filter(|rules| rules.policies.written().iter().any(filters))?;
    let attack = &planner.victims().get(victim).filter(|state| state.phase == Phase::Open)?.latest;
    let is_adaptive = Case { victim, attack, rules }.flowspec_policies().map(|own| own.adaptive).max()?;
    (victim.is_confirmed && !attack.is_of_old_ledger).then_some(Filtered { attack, is_adaptive })
}

/// The victim's open attack, if a policy has rules mined for it.
fn mined_attack<'a>(planner: &'a Planner, victim: &Victim) -> Option<&'a AttackState> {
    filtered_attack(planner, victim).filter(|own| own.is_adaptive).map(|own| own.attack)
}
