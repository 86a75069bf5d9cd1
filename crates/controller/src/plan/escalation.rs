//! Finds the attacks whose rules have failed, so that they get their policy's `otherwise`.
//!
//! The cluster says whether a flood passes routers that mark their drops, in a way that f liars cannot bring about. It
//! knows nothing of rules. So it must say so twice, while the same rules stay in force, and routers get time to install
//! them. One read is under way at a time, so the cost does not grow with the number of attacks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use floodwatch_model::attack::AttackId;
use floodwatch_model::effect::{Passage, Passing};
use floodwatch_model::mitigation::Action;
use floodwatch_model::time::{Mono, UnixMs};
use floodwatch_routes::Match;

use super::Plan;
use crate::planner::Source;
use crate::state::{Phase, Victim};

const READ_EVERY: Duration = Duration::from_secs(1);
/// While any flood is known to pass, as all do when the routers reject their rules.
const READ_SUSPECTS_EVERY: Duration = Duration::from_millis(250);
/// So many of the largest attacks are in each read. The others take turns.
const LARGEST: usize = 8;
/// Routers have so long to install a rule.
const TIME_TO_INSTALL: Duration = Duration::from_secs(2);
/// An answer rests on the traffic of up to so long before it.
const WINDOW: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub struct Escalation {
    /// The open attacks that have rules which have not failed, with their sizes.
    filtered: BTreeMap<Victim, u64>,
    by_size: BTreeSet<(Reverse<u64>, Victim)>,
    last_turn: Option<Victim>,
    suspects: BTreeMap<Victim, Suspect>,
    next_read_at: Mono,
}

/// An attack whose flood was found to pass.
#[derive(Debug)]
struct Suspect {
    attack: AttackId,
    rules: BTreeSet<Match>,
    /// By the cluster's clock, when routers have had their time to install those.
    installed_ms: UnixMs,
    next_read_at: Mono,
}

/// The victims that a read is about, by their attacks.
pub type Asked = BTreeMap<AttackId, Victim>;

impl Escalation {
    fn set(&mut self, victim: &Victim, bps: Option<u64>) {
        if let Some(old) = self.filtered.remove(victim) {
            self.by_size.remove(&(Reverse(old), victim.clone()));
        }
        let Some(bps) = bps else {
            self.suspects.remove(victim);
            return;
        };
        self.filtered.insert(victim.clone(), bps);
        self.by_size.insert((Reverse(bps), victim.clone()));
    }

    fn next_victims(&mut self, now: Mono) -> Vec<Victim> {
        let is_new = |victim: &&Victim| !self.suspects.contains_key(*victim);
        let largest = self.by_size.iter().take(LARGEST).map(|(_, victim)| victim);
        let mut victims = Vec::from_iter(largest.filter(is_new).cloned());

        let later = self.filtered.range((self.last_turn.clone().map_or(Unbounded, Excluded), Unbounded));
        let due = self.suspects.values().filter(|own| own.next_read_at <= now).count();
        let room = (Passing::MOST_ATTACKS - victims.len()).saturating_sub(due);
        let turns = Vec::from_iter(later.map(|(victim, _)| victim).take(room));
        victims.extend(turns.iter().copied().filter(is_new).cloned());
        if room > 0 {
            self.last_turn = turns.last().filter(|_| turns.len() == room).copied().cloned();
        }

        let due = self.suspects.iter_mut().filter(|(_, own)| own.next_read_at <= now);
        for (victim, suspect) in due.take(Passing::MOST_ATTACKS - victims.len()) {
            suspect.next_read_at = now + WINDOW;
            victims.push(victim.clone());
        }
        victims
    }
}

impl Plan {
    /// Call it for each victim that has changed.
    pub(super) fn schedule_escalation<'a>(&mut self, victims: impl IntoIterator<Item = &'a Victim>) {
        for victim in victims {
            let open = self.planner.victims().get(victim).filter(|state| state.phase == Phase::Open);
            let filtered = open.map(|state| &state.latest).filter(|attack| {
                !attack.has_failed && attack.grants.iter().any(|grant| grant.action == Action::Flowspec)
            });
            self.escalation.set(victim, filtered.map(|attack| attack.peak.bps));
        }
    }

    /// The attacks of which to ask now whether they pass. The answer goes to [`Self::on_passing`].
    pub fn start_passing_read(&mut self) -> Option<Asked> {
        if !self.is_current() {
            return None;
        }
        let (now, own) = (self.effects.now.mono, &mut self.escalation);
        if now < own.next_read_at || own.filtered.is_empty() {
            return None;
        }
        own.next_read_at = now + if own.suspects.is_empty() { READ_EVERY } else { READ_SUSPECTS_EVERY };
        let mut asked = Asked::new();
        for victim in own.next_victims(now) {
            match self.discarding_rules(&victim) {
                Some((attack, _)) => _ = asked.insert(attack, victim),
                None => _ = self.escalation.suspects.remove(&victim),
            }
        }
        (!asked.is_empty()).then_some(asked)
    }

    /// An effect that is not known clears an attack, as a good one does. A failure stands until the attack ends, since
    /// liars can make up drops, and a diversion can hide the flood.
    pub fn on_passing(&mut self, asked: &Asked, Passing { attacks }: Passing) {
        let Some(time) = self.cluster_now() else { return };
        for Passage { id, passes, since_ms } in attacks {
            let Some(victim) = asked.get(&id) else { continue };
            let known = self.escalation.suspects.remove(victim);
            let passed =
                self.discarding_rules(victim).filter(|(attack, _)| *attack == id && passes == Some(true));
            let Some((attack, rules)) = passed else { continue };
            let suspect =
                known.filter(|known| (&known.attack, &known.rules) == (&attack, &rules)).unwrap_or(Suspect {
                    attack,
                    rules,
                    installed_ms: time + TIME_TO_INSTALL,
                    next_read_at: self.effects.now.mono + TIME_TO_INSTALL + WINDOW,
                });
            if since_ms >= suspect.installed_ms {
                self.planner.edit(victim, |state| state.latest.has_failed = true);
            } else {
                self.escalation.suspects.insert(victim.clone(), suspect);
            }
        }
    }

    /// The open attack and its rules, if they should stop it. A rule that limits a rate, or that is not in force, has not
    /// failed. Nor have the others, if a person has released one or has yet to confirm one.
    fn discarding_rules(&self, victim: &Victim) -> Option<(AttackId, BTreeSet<Match>)> {
        let attack = &self.planner.victims().get(victim).filter(|state| state.phase == Phase::Open)?.latest;
        let source = Source::Victim(victim.clone());
        let (mut needed, mut in_force) = (BTreeSet::new(), BTreeSet::new());
        for (output, target) in self.planner.needed_rules(&source) {
            needed.extend(target.filter);
            in_force.extend(target.filter.filter(|_| self.outlets[output].register.discards(target)));
        }
        let is_withheld = self.effects.listing.notes(&source).any(|note| note.action == Action::Flowspec);
        let should_stop =
            !needed.is_empty() && needed == in_force && !is_withheld && !attack.is_of_old_ledger;
        attack.id.clone().zip(should_stop.then_some(needed))
    }
}
