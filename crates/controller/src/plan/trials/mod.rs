//! Tries the rules that went out before their addresses' calm traffic was heard, until it has been heard from every region.
//!
//! Fixed, borrowed and merged rules spare ordinary traffic of any kind, so they do not wait. But an address may have a
//! service of its own that looks like the flood, as a poller of SNMP has. A merged rule then leaves that address out. If the
//! address's own attack asks for the rule, its samples are read next, and those decide. If that attack has ended unread,
//! the rule is not held.
//!
//! If no more than f routers show a service, they may be lying to use up the budget. Such an address is left out only while
//! every victim still gets its rules, or is diverted.
//!
//! A merged rule covers addresses that nobody reads, so it is tried again for as long as it stands.

mod docket;
mod sights;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwatch_mining::{InDoubt, fewest_objections};
use floodwatch_model::attack::AttackId;
use floodwatch_model::flowspec::Match;
use floodwatch_model::header::{AttackHeaders, TIME_TO_NAME};
use floodwatch_model::time::{Mono, UnixMs};
use foldhash::HashMap;
use ipnet::IpNet;

pub use self::docket::Trial;
use self::docket::{Docket, Purpose};
use self::sights::{Samples, sights};
use super::Plan;
use crate::event::Target;
use crate::mining::KnownCalm;
use crate::planner::Case;
use crate::state::{AttackState, Phase, Victim, VictimState};

/// Each trial has collectors search all the samples that they keep.
const TRY_EVERY: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub struct Trials {
    docket: Docket,
    /// The merged rules, as they last stood.
    merged: BTreeSet<(Match, IpNet)>,
    /// The attacks that have a Flowspec policy, from their start to the end of their hold.
    own: HashMap<Victim, OwnRules>,
    /// Those of them that have ended with a suspected rule.
    ended_suspects: BTreeSet<Victim>,
    /// The hosts that have shown calm traffic with a merged rule's match, and since when.
    services: BTreeMap<IpNet, BTreeMap<Match, UnixMs>>,
    /// Those of them whose attacks have changed since they were last judged.
    unjudged: BTreeSet<IpNet>,
    next_at: Mono,
    repeat_at: Mono,
}

#[derive(Debug, Default)]
struct OwnRules {
    attack: Option<AttackId>,
    /// Those that are on trial, or have passed it.
    known: Vec<Match>,
    /// Those of them that match the victim's calm traffic in a group, until a read has weighed that.
    suspected: BTreeSet<(Match, String)>,
    /// Those that a read has weighed against a group's calm. A trial goes on while any other group is unheard, and
    /// shows the same samples each time.
    weighed: BTreeSet<(Match, String)>,
}

/// An open attack that has a Flowspec policy.
#[derive(Clone, Copy)]
pub struct Filtered<'a> {
    pub attack: &'a AttackState,
    pub is_adaptive: bool,
}

impl Trials {
    /// Call it for each victim that has changed.
    pub fn on_victim(
        &mut self,
        victim: &Victim,
        state: Option<&VictimState>,
        filtered: Option<Filtered>,
        now: Mono,
    ) {
        let hosts = self.services.range(victim.net..).map(|(&host, _)| host);
        self.unjudged.extend(hosts.take_while(|host| victim.net.contains(host)));
        let old =
            self.own.remove(victim).filter(|own| state.is_some_and(|state| own.attack == state.latest.id));
        let own = match (filtered, old) {
            (Some(Filtered { attack, is_adaptive }), old) => {
                let old = old.unwrap_or_default();
                let rules =
                    if is_adaptive { rules_of(victim, attack) } else { fixed_rules(attack).collect() };
                for &rule in rules.iter().filter(|rule| !old.known.contains(rule)) {
                    self.docket.add(rule, victim.net, now);
                }
                OwnRules { attack: attack.id.clone(), known: rules, ..old }
            }
            (None, Some(old)) if state.is_some_and(|state| matches!(state.phase, Phase::Held(_))) => {
                self.ended_suspects.extend((!old.suspected.is_empty()).then(|| victim.clone()));
                old
            }
            (None, _) => return,
        };
        self.own.insert(victim.clone(), own);
    }

    /// A read has weighed these rules against that calm. If no group's is missing, they need no trial.
    pub fn on_read(&mut self, victim: &Victim, rules: &[Match], calm: &KnownCalm) {
        let Some(own) = self.own.get_mut(victim) else { return };
        for group in calm.groups() {
            own.weighed.extend(rules.iter().map(|&rule| (rule, group.clone())));
        }
        own.suspected.retain(|it| !calm.is_heard() && !own.weighed.contains(it));
        if calm.is_heard() {
            own.known.extend(rules);
        }
    }

    pub fn suspects(&self, victim: &Victim) -> bool {
        self.own.get(victim).is_some_and(|own| !own.suspected.is_empty())
    }
}

impl Plan {
    /// The answer goes to [`Self::on_trial`].
    pub fn start_trial(&mut self) -> Option<Trial> {
        let now = self.effects.now.mono;
        if now < self.trials.next_at {
            return None;
        }
        self.trials.next_at = now + TRY_EVERY;
        self.follow_merged_rules();
        self.withhold_unread();
        self.judge_services();
        let Trials { docket, merged, own, .. } = &mut self.trials;
        docket.next(now, |filter, area| {
            let inside = merged.range((filter, area)..).next();
            let has_it = |victim| own.get(victim).is_some_and(|own| own.known.contains(&filter));
            inside.is_some_and(|(own, prefix)| *own == filter && area.contains(prefix))
                || around(merged, filter, area).next().is_some()
                || self.planner.victims().overlapping(area).any(has_it)
        })
    }

    /// What an answer shows counts at once, even if it lacks some groups.
    pub fn on_trial(&mut self, trial: &Trial, answer: &AttackHeaders) {
        self.trials.docket.on_answer(trial, answer, self.effects.now.mono);
        let (filter, mut doubtful) = (trial.filter, BTreeMap::<_, BTreeSet<_>>::new());
        let mut opposed = BTreeMap::<Victim, Samples>::new();
        for (host, sight) in sights(answer).into_iter().filter(|&(host, _)| trial.is_about(host)) {
            if self.is_flood(host, filter, sight.sure_since.unwrap_or(sight.since)) {
                continue;
            }
            // By then a campaign has left stray samples at many addresses, from floods too thin to be named.
            let is_well_sampled = |in_doubt| sight.samples.objections(in_doubt) >= fewest_objections(true);
            if trial.purpose == Purpose::First {
                for victim in self.planner.victims().overlapping(host) {
                    opposed.entry(victim.clone()).or_default().add(&sight.samples);
                }
            } else if !is_well_sampled(InDoubt::Divert) {
                continue;
            }
            let merged = Vec::from_iter(around(&self.trials.merged, filter, host));
            if merged.is_empty() {
                continue;
            }
            let is_sure = trial.purpose == Purpose::First || is_well_sampled(InDoubt::Drop);
            if let Some(since) = sight.sure_since.filter(|_| is_sure) {
                self.trials.services.entry(host).or_default().insert(filter, since);
                self.trials.unjudged.insert(host);
            } else if self.asking(host, filter).next().is_none() {
                let in_doubt = self.rules().in_doubt(self.rules().policies.of(host, host, None).policies());
                let in_doubt = if is_well_sampled(in_doubt) { in_doubt } else { InDoubt::Drop };
                merged
                    .into_iter()
                    .for_each(|rule| _ = doubtful.entry((rule, in_doubt)).or_default().insert(host));
            }
        }
        opposed.iter().for_each(|(victim, samples)| self.hasten_read(victim, trial, samples));
        let mut spared = self.judge_services();
        for ((rule, in_doubt), hosts) in doubtful {
            let hosts = BTreeSet::from_iter(self.planner.admit_doubtful(rule, hosts, in_doubt, spared));
            spared += self.spare(rule, hosts);
        }
    }

    /// An attack's samples cannot be read once it has ended, so nothing will clear its suspected rules.
    fn withhold_unread(&mut self) {
        for victim in std::mem::take(&mut self.trials.ended_suspects) {
            let Some(own) =
                self.trials.own.get_mut(&victim).filter(|_| !self.planner.victims().is_open(&victim))
            else {
                continue;
            };
            let suspected = std::mem::take(&mut own.suspected).into_iter().map(|(rule, _)| rule).collect();
            self.planner
                .edit_mining(&victim, |mining| mining.give_up(&suspected, victim.net.addr().is_ipv6()));
        }
    }

    /// A merged rule that covers new addresses goes to the head of the docket.
    fn follow_merged_rules(&mut self) {
        let rules = BTreeSet::from_iter(
            self.planner.merged_rules().filter_map(|own| Some((own.filter?, own.prefix))),
        );
        if rules.is_empty() {
            [InDoubt::Drop, InDoubt::Divert].into_iter().for_each(|own| self.planner.forget_doubtful(own));
            self.trials.services.clear();
        }
        let (Trials { docket, merged, repeat_at, .. }, now) = (&mut self.trials, self.effects.now.mono);
        for &(filter, prefix) in rules.difference(merged) {
            if around(merged, filter, prefix).next().is_none() {
                docket.add(filter, prefix, Mono::default());
            }
        }
        if merged.is_empty() || now >= *repeat_at {
            rules.intersection(merged).for_each(|&(filter, prefix)| docket.repeat(filter, prefix, now));
            *repeat_at = now + TIME_TO_NAME;
        }
        *merged = rules;
    }

    /// Takes merged rules off the services whose hosts do not ask for them. Returns how many addresses that leaves out.
    fn judge_services(&mut self) -> usize {
        let mut harmed = BTreeMap::<_, BTreeSet<_>>::new();
        for host in std::mem::take(&mut self.trials.unjudged) {
            for (filter, since) in self.trials.services.remove(&host).unwrap_or_default() {
                if self.is_flood(host, filter, since) {
                    self.planner.stop_sparing(filter, host);
                    continue;
                }
                self.trials.services.entry(host).or_default().insert(filter, since);
                if self.asking(host, filter).next().is_none() {
                    around(&self.trials.merged, filter, host)
                        .for_each(|rule| _ = harmed.entry(rule).or_default().insert(host));
                }
            }
        }
        harmed.into_iter().map(|(rule, hosts)| self.spare(rule, hosts)).sum()
    }

    fn spare(&mut self, rule: Target, hosts: BTreeSet<IpNet>) -> usize {
        let count = hosts.len();
        if count > 0 {
            tracing::info!(
                "a merged rule on {} leaves out {count} of its addresses, whose own traffic it matches",
                rule.prefix
            );
            self.planner.spare(rule, hosts);
        }
        count
    }

    /// The attacks on the host, open or held, that ask for this very match.
    fn asking(&self, host: IpNet, filter: Match) -> impl Iterator<Item = &AttackState> {
        let victims = self.planner.victims();
        victims.overlapping(host).filter(|victim| victim.is_confirmed).flat_map(move |victim| {
            let state = victims.get(victim).filter(|state| !matches!(state.phase, Phase::Released(_)));
            let attacks = state.into_iter().flat_map(|state| state.attacks());
            attacks.filter(move |attack| rules_of(victim, attack).contains(&filter))
        })
    }

    /// Whether traffic that the host has had `since` then is only the beginning of its own flood.
    fn is_flood(&self, host: IpNet, filter: Match, since: UnixMs) -> bool {
        self.asking(host, filter).any(|attack| attack.began_ms <= since + TIME_TO_NAME)
    }

    /// If the victim's own rule has so many objections, at all of its addresses together, that a read may take it away.
    fn hasten_read(&mut self, victim: &Victim, &Trial { filter, prefix, .. }: &Trial, samples: &Samples) {
        let own = self.trials.own.get_mut(victim).filter(|own| own.known.contains(&filter));
        let Some((own, VictimState { latest: attack, .. })) = own.zip(self.planner.victims().get(victim))
        else {
            return;
        };
        let in_doubt = Case { victim, attack, rules: self.planner.rules() }.in_doubt();
        // A carpet that is tried in parts may have the rest of them in the other parts.
        let is_whole = prefix.contains(&victim.net);
        let fewest = if is_whole { fewest_objections(attack.fixed_rules().contains(&filter)) } else { 1 };
        if samples.objections(in_doubt) >= fewest {
            let opposed = samples.groups().map(|group| (filter, group.clone()));
            own.suspected.extend(opposed.filter(|it| !own.weighed.contains(it)));
            self.schedule_mining([victim]);
        }
    }
}

/// The matches that an attack asks for, but for a policy's broad ones.
fn rules_of(victim: &Victim, attack @ AttackState { vectors, mining, .. }: &AttackState) -> Vec<Match> {
    let fixed = fixed_rules(attack).filter(|rule| !mining.stopped.contains(rule));
    let first = mining.first_rule(vectors, victim.net.addr().is_ipv6());
    fixed.chain(mining.rules.iter().copied()).chain(first).collect()
}

fn fixed_rules(attack: &AttackState) -> impl Iterator<Item = Match> {
    attack.fixed_rules().into_iter().filter(|rule| !attack.mining.withheld.contains(rule))
}

/// The `merged` rules with this match that cover all of `net`.
fn around(merged: &BTreeSet<(Match, IpNet)>, filter: Match, net: IpNet) -> impl Iterator<Item = Target> {
    let wider = std::iter::successors(Some(net).filter(|_| !merged.is_empty()), IpNet::supernet);
    wider
        .filter(move |&prefix| merged.contains(&(filter, prefix)))
        .map(move |prefix| Target { prefix, filter: Some(filter) })
}
