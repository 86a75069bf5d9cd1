//! What the plan has mined for its adaptive policies, and what it makes of the findings.

use floodwatch_mining::MAX_RULES;
use floodwatch_model::flowspec::Match;
use floodwatch_model::mitigation::{Action, DiversionState, OrderKind};
use ipnet::IpNet;

use super::Plan;
use crate::event::{Route, Target};
use crate::mining::{Finding, Job};
use crate::planner::Case;
use crate::state::{AttackState, Phase, Victim};

impl Plan {
    pub(super) fn schedule_mining<'a>(&mut self, victims: impl IntoIterator<Item = &'a Victim>) {
        let rules = self.planner.rules();
        if !rules.policies.has_adaptive() {
            self.mining = Default::default();
            return;
        }
        for victim in victims {
            let open = self.planner.victims().get(victim).filter(|state| state.phase == Phase::Open);
            let attack = open.map(|state| &state.latest).filter(|&attack| {
                let case = Case { victim, attack, rules };
                case.policies().any(|policy| policy.adaptive && case.applies(policy))
            });
            self.mining.set(victim, attack, self.effects.now.mono);
        }
    }

    /// Each job's end must be given to `on_mined`.
    pub fn start_mining(&mut self) -> Vec<Job> {
        let reads = self.mining.start_reads(self.effects.now.mono);
        let job = |(victim, maturity)| {
            let attacks = || self.mined_attacks(victim).map(|(_, attack)| attack);
            let rules = self.mined_rules(victim).to_vec();
            let orders =
                self.planner.orders().overlapping(victim).filter(|own| own.kind == OrderKind::Filter);
            let ordered = orders.filter_map(|own| Some((own.prefix?, own.rule?.filter)));
            let all = rules.iter().map(|&filter| (victim, filter)).chain(ordered);
            let in_force =
                all.filter(|&(prefix, filter)| prefix.contains(&victim) && self.counts(prefix, filter));
            Job {
                victim,
                attacks: attacks().filter_map(|own| own.id.clone()).collect(),
                vectors: attacks().flat_map(|own| own.vectors.clone()).collect(),
                source_ports: attacks().flat_map(|own| own.source_ports.clone()).collect(),
                in_force: in_force.map(|(_, filter)| filter).collect(),
                rules,
                maturity,
            }
        };
        reads.into_iter().map(job).collect()
    }

    /// A rule does not count if a budget keeps it from an output, or no output has taken it. One that a person has released,
    /// or has yet to confirm, does: that is no reason for the policy's other action.
    fn counts(&self, prefix: IpNet, filter: Match) -> bool {
        let target = Target { prefix, filter: Some(filter) };
        let states = Vec::from_iter(self.outlets.values().filter_map(|outlet| outlet.register.state(target)));
        self.rules().profiles.values().any(|profile| profile.actions.contains_key(&Action::Flowspec))
            && !states.contains(&DiversionState::Queued)
            && (states.is_empty() || states.iter().any(|state| state.is_in_force()))
    }

    pub fn on_mined(&mut self, job: &Job, finding: Option<Finding>) {
        // It would undo the rules that a start has taken over meanwhile.
        let finding = finding.filter(|_| self.mined_rules(job.victim) == job.rules);
        let (shortfall, rules) = finding.map(|own| (own.shortfall, own.rules)).unzip();
        let rules = rules.unwrap_or_default();
        let Some(lasting) =
            self.mining.on_read(job.victim, !rules.is_empty(), shortfall, self.effects.now.mono)
        else {
            return;
        };
        let was_read = |attack: &AttackState| attack.id.as_ref().is_some_and(|id| job.attacks.contains(id));
        let read = self.mined_attacks(job.victim).filter(|(_, attack)| was_read(attack));
        for victim in Vec::from_iter(read.map(|(victim, _)| victim.clone())) {
            self.mining.on_samples(&victim);
            self.planner.edit(&victim, |state| {
                state.attacks_mut().for_each(|attack| attack.mining.rules.clone_from(&rules));
                state.latest.mining.falls_short |= lasting.is_reported;
                state.latest.mining.surely_falls_short |= lasting.is_sure;
            });
        }
    }

    /// The jobs that are under way have been dropped.
    pub fn forget_mining_jobs(&mut self) {
        self.mining.forget_reads(self.effects.now.mono);
    }

    /// The last run's rules for attacks that are still open stay, even if its folder is lost. They may be hiding the floods.
    pub(super) fn keep_mined(&mut self, reported: Vec<Route>) {
        for Route { target, attacks, .. } in reported {
            let was_for = |attack: &AttackState| attack.id.as_ref().is_some_and(|id| attacks.contains(id));
            let served = self.mined_attacks(target.prefix).filter(|(_, attack)| was_for(attack));
            for victim in Vec::from_iter(served.map(|(victim, _)| victim.clone())) {
                self.planner.edit(&victim, |state| {
                    let rules = &mut state.latest.mining.rules;
                    rules.extend(target.filter.filter(|own| rules.len() < MAX_RULES && !rules.contains(own)));
                });
            }
        }
    }

    fn mined_rules(&self, net: IpNet) -> &[Match] {
        let each = self.mined_attacks(net).map(|(_, attack)| &attack.mining.rules[..]);
        each.max_by_key(|rules| rules.len()).unwrap_or_default()
    }

    fn mined_attacks(&self, net: IpNet) -> impl Iterator<Item = (&Victim, &AttackState)> {
        let victims = self.planner.victims();
        let mined = victims.at(net).filter(|victim| self.mining.has(victim));
        mined
            .filter_map(|victim| Some((victim, &victims.get(victim)?.latest)))
            .filter(|(_, own)| !own.is_of_old_ledger)
    }
}
