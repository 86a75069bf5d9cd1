//! The verdicts that the plan has not taken yet. It gets a few attacks at a time, so that routes go out while the rest
//! is planned, and each new verdict's largest attacks at once, so that none of those waits for a campaign.

use std::collections::VecDeque;
use std::time::Duration;

use floodwatch_model::attack::AttackId;
use floodwatch_model::time::Mono;
use floodwatch_model::verdict::{Began, Verdict};
use foldhash::{HashMap, HashSet};

use super::Plan;

/// Under half a millisecond of planning.
const SLICE: usize = 12;
/// An event that has been answered is followed by the next only between two slices. A fast receiver answers about one in
/// the time that an attack takes to plan, so with this slice it never runs out of the 16 that it may have at once.
const SLICE_AMID_EVENTS: usize = 4;
/// Holds stand still while any verdict waits. So no more are taken in once there has been a backlog for this long.
const LONGEST: Duration = Duration::from_secs(20);
const MOST_VERDICTS: usize = 10_000;

#[derive(Default)]
pub struct Backlog {
    verdicts: VecDeque<Waiting>,
    since: Mono,
    /// How many open attacks in those the plan lacks.
    unplanned: usize,
}

struct Waiting {
    verdict: Verdict,
    age: Duration,
    /// How many of its changes and of its ends the plan has.
    changed: usize,
    ended: usize,
    /// The places in `began` of the open attacks that the plan lacks. The next is last.
    open: Vec<usize>,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.verdicts.is_empty()
    }

    pub fn unplanned(&self) -> usize {
        self.unplanned
    }

    pub fn is_full(&self, now: Mono) -> bool {
        !self.is_empty() && (self.verdicts.len() >= MOST_VERDICTS || now.since(self.since) >= LONGEST)
    }

    pub fn push(&mut self, verdict: Verdict, age: Duration, plan: &mut Plan) {
        let (passed, began) = (HashSet::from_iter(verdict.ended.iter().map(|own| &own.id)), &verdict.began);
        let mut open = Vec::from_iter((0..began.len()).filter(|&place| !passed.contains(&began[place].id)));
        open.sort_by_key(|&place| began[place].bps);
        if self.is_empty() {
            self.since = plan.effects.now.mono;
        }
        if !self.is_empty() || verdict.changed.len() + verdict.ended.len() + open.len() > SLICE {
            let largest = open.split_off(open.len().saturating_sub(SLICE));
            let blocked = self.earlier_attacks_on(largest.iter().map(|&place| &began[place]));
            let (waiting, free) =
                largest.into_iter().partition::<Vec<_>, _>(|&own| blocked.contains(&began[own].id));
            plan.on_began(free.into_iter().map(|place| began[place].clone()), verdict.epoch, age);
            // Neighbours are planned together, since they may share a route.
            open.extend(waiting);
            open.sort_by_cached_key(|&place| (began[place].bps.checked_ilog10(), began[place].victim));
        }
        self.unplanned += open.len();
        self.verdicts.push_back(Waiting { verdict, age, changed: 0, ended: 0, open });
    }

    /// The ids of those `attacks` whose victims have an earlier one in the backlog, which they must not overtake.
    fn earlier_attacks_on<'a>(&self, attacks: impl Iterator<Item = &'a Began>) -> HashSet<&'a AttackId> {
        let ids = HashMap::from_iter(attacks.map(|own| (own.victim, &own.id)));
        let earlier = self.verdicts.iter().take_while(|_| !ids.is_empty()).flat_map(|own| &own.verdict.began);
        earlier
            .filter_map(|own| ids.get(&own.victim).copied().filter(|id| id.region == own.id.region))
            .collect()
    }

    /// Ends go before the new attacks, since they free places in a budget.
    pub fn step(&mut self, plan: &mut Plan) {
        let Some(Waiting { verdict, age, changed, ended, open }) = self.verdicts.front_mut() else { return };
        let mut room = if plan.has_flights() { SLICE_AMID_EVENTS } else { SLICE };
        let mut next = |taken: &mut usize, count: usize| {
            let first = std::mem::replace(taken, count.min(*taken + room));
            room -= *taken - first;
            first..*taken
        };
        let (changes, ends) = (next(changed, verdict.changed.len()), next(ended, verdict.ended.len()));
        plan.on_changes(&verdict.changed[changes], &verdict.ended[ends], verdict.epoch);
        let began = open.drain(open.len().saturating_sub(room)..).map(|place| verdict.began[place].clone());
        self.unplanned -= began.len();
        plan.on_began(began, verdict.epoch, *age);
        let is_taken = open.is_empty() && (*changed, *ended) == (verdict.changed.len(), verdict.ended.len());
        if let Some(Waiting { verdict, .. }) = self.verdicts.pop_front_if(|_| is_taken) {
            plan.on_rest_of_verdict(verdict);
        }
    }
}

#[cfg(test)]
impl Plan {
    pub fn on_verdict(&mut self, verdict: Verdict, age: Duration) {
        let mut backlog = Backlog::default();
        backlog.push(verdict, age, self);
        while !backlog.is_empty() {
            backlog.step(self);
        }
    }
}
