//! Decides what one output must be told next. It does no I/O and reads no clock.
//!
//! It works from what should be in force, not from a queue of past decisions, so each retry is decided
//! afresh: a release that failed is dropped if the flood has come back meanwhile.
//!
//! No orphan: every prefix that an attack names becomes a claim, and a claim ends only with an
//! acknowledged release. No miss: the cursor holds each region's last verdict, claims follow from it, and
//! all that are diverted are sent again after a restart.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwatch_model::names::RegionName;
use floodwatch_model::status::{RegionStatus, Status};
use floodwatch_model::time::{LEASE, Mono};
use floodwatch_model::verdict::{Ruling, Verdict};
use ipnet::IpNet;

use crate::backlog::Backlog;
use crate::event::{Action, Cause, Event, Route};
use crate::limits::{Limits, Refusal, overlap};
use crate::retries::Retries;
use crate::state::{Claim, Cursor, State};

const FIRST_REMINDER: Duration = Duration::from_secs(1);

/// What the regions read. Every event is chosen afresh, so a search for each claim would add up in a wide attack.
type Statuses<'a> = BTreeMap<&'a RegionName, &'a RegionStatus>;

#[derive(Debug)]
pub struct Plan {
    limits: Limits,
    state: State,
    /// The routes that each region's last verdict asks for.
    wanted: BTreeMap<RegionName, BTreeSet<IpNet>>,
    progress: BTreeMap<IpNet, Progress>,
    backlog: Backlog,
    reported: BTreeMap<RegionName, Told>,
    reviewed: Option<Mono>,
    retries: Retries,
}

/// What a crash forgets about a claim. Forgetting errs towards scrubbing: it is sent and held anew.
#[derive(Debug, Default)]
struct Progress {
    told: Option<Told>,
    unharmed_now: bool,
    unharmed_for: Duration,
    over_cap: bool,
    /// Whether an attack has named it since the last event was chosen, which may have been its release.
    named_since_next: bool,
}

/// When the output first and last acknowledged a diversion, or a verdict, for this cause.
#[derive(Debug)]
struct Told {
    cause: Cause,
    first: Mono,
    last: Mono,
}

impl Told {
    fn again(before: Option<Self>, cause: Cause, now: Mono) -> Self {
        let first = before.filter(|before| before.cause == cause).map_or(now, |before| before.first);
        Self { cause, first, last: now }
    }

    /// The gaps double up to `repeat`. A release or a clear from before this cause may still be on its
    /// way, from a slower controller, and is then undone within about as long as it was late.
    fn is_due(&self, now: Mono, repeat: Duration) -> bool {
        now.since(self.last) >= self.last.since(self.first).max(FIRST_REMINDER).min(repeat)
    }
}

impl Plan {
    pub fn new(limits: Limits, state: State) -> Self {
        let progress = state.claims.keys().map(|&prefix| (prefix, Progress::default())).collect();
        let verdicts: Vec<_> = state.cursors.values().map(|cursor| cursor.verdict.clone()).collect();
        let mut plan = Self {
            limits,
            state,
            wanted: BTreeMap::new(),
            progress,
            backlog: Backlog::default(),
            reported: BTreeMap::new(),
            reviewed: None,
            retries: Retries::default(),
        };
        // The limits may have changed since these were taken in.
        verdicts.iter().for_each(|verdict| plan.claim(verdict));
        plan
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn on_verdict(&mut self, verdict: Verdict) {
        self.claim(&verdict);
        let cursor = self.backlog.advance(self.state.cursors.remove(&verdict.region), verdict);
        self.state.cursors.insert(cursor.verdict.region.clone(), cursor);
    }

    /// Regions whose next verdict to report must be read from the history, and after which `seq`.
    pub fn missing(&self) -> Vec<(RegionName, u64)> {
        let cursors = self.state.cursors.iter();
        cursors.filter_map(|(region, cursor)| Some((region.clone(), self.backlog.missing(cursor)?))).collect()
    }

    pub fn on_history(&mut self, page: Vec<Verdict>) {
        if let Some(cursor) = page.first().and_then(|first| self.state.cursors.get(&first.region)) {
            self.backlog.on_history(cursor, page);
        }
    }

    /// The ledger no longer holds this region's cursor. Its claims stay until the region is seen calm.
    pub fn on_rewound(&mut self, region: &RegionName) {
        self.state.cursors.remove(region);
        self.wanted.remove(region);
    }

    /// The output has lost what it was told.
    pub fn on_output_reset(&mut self) {
        self.progress.values_mut().for_each(|progress| progress.told = None);
    }

    pub fn has_failed(&self, event: &Event) -> bool {
        self.retries.last_failed(&event.key).is_some()
    }

    pub fn on_failed(&mut self, now: Mono, event: Event) {
        self.retries.failed(now, event.key);
    }

    /// Verdicts may have come while the event was on its way.
    pub fn on_delivered(&mut self, now: Mono, event: Event) {
        self.retries.succeeded(&event.key);
        match event.action {
            Action::Verdict(verdict) => {
                if let Some(cursor) = self.state.cursors.get_mut(&verdict.region) {
                    self.backlog.on_delivered(cursor, &verdict);
                }
                let told = Told::again(self.reported.remove(&verdict.region), Cause::from(&verdict), now);
                self.reported.insert(verdict.region, told);
            }
            Action::Divert(route) => {
                let told = &mut self.progress.entry(route.prefix).or_default().told;
                *told = Some(Told::again(told.take(), route.cause, now));
            }
            Action::Release(Route { prefix, .. }) => {
                if self.progress.get(&prefix).is_some_and(|progress| progress.named_since_next) {
                    self.progress.entry(prefix).or_default().told = None;
                } else {
                    self.state.claims.remove(&prefix);
                    self.progress.remove(&prefix);
                }
            }
        }
    }

    /// The most pressing thing to send, given what the regions read at `now`. Call it at least once a
    /// second for the hold to run at full speed.
    pub fn next(&mut self, now: Mono, statuses: &[RegionStatus]) -> Option<Event> {
        self.progress.values_mut().for_each(|progress| progress.named_since_next = false);
        let statuses = &statuses.iter().map(|status| (&status.region, status)).collect();
        self.admit(statuses);
        self.run_holds(now, statuses);
        let news = self.new_diversions().chain(self.new_verdicts()).chain(self.releases(statuses));
        self.choose(now, news, false).or_else(|| self.choose(now, self.reminders(now, statuses), true))
    }

    /// A diversion that `next` has admitted and that has not been tried. With no news since, `next` would
    /// choose it too, but only after a review of every region.
    pub fn next_diversion(&self, now: Mono) -> Option<Event> {
        self.choose(now, self.new_diversions(), false).filter(|event| !self.has_failed(event))
    }

    /// The first that has not failed. Failed events take turns, or two that hang would use up all the time.
    fn choose(&self, now: Mono, actions: impl Iterator<Item = Action>, repeat: bool) -> Option<Event> {
        let mut failed = Vec::new();
        for event in actions.map(|action| Event::new(action, repeat)) {
            match self.retries.last_failed(&event.key) {
                None => return Some(event),
                Some(at) if self.retries.may_try(now, &event.key) => failed.push((at, event)),
                Some(_) => {}
            }
        }
        failed.into_iter().min_by_key(|&(at, _)| at).map(|(_, event)| event)
    }

    fn claim(&mut self, verdict: &Verdict) {
        let Verdict { region, seq, .. } = verdict;
        let mut wanted = BTreeSet::new();
        if verdict.status == Ruling::Attack && !self.limits.allow.is_empty() {
            for &target in &verdict.evidence.targets {
                match self.limits.routes(target) {
                    Ok(routes) => wanted.extend(routes),
                    Err(Refusal::TooShort) => {
                        tracing::warn!("{region} #{seq}: {target} is too short to divert")
                    }
                    Err(Refusal::NotAllowed) => {
                        tracing::warn!("{region} #{seq}: {target} is outside the allow list")
                    }
                }
            }
        }
        for &prefix in &wanted {
            let new = || Claim { cause: verdict.into(), regions: BTreeSet::new(), diverted: false };
            let claim = self.state.claims.entry(prefix).or_insert_with(new);
            claim.cause = Cause::from(verdict).max(claim.cause.clone());
            claim.regions.insert(region.clone());
            let progress = self.progress.entry(prefix).or_default();
            (progress.unharmed_for, progress.named_since_next) = (Duration::ZERO, true);
        }
        self.wanted.insert(region.clone(), wanted);
    }

    /// Diverts for alarms that are open, even in an unknown region, but not for those met in catching up.
    fn admit(&mut self, statuses: &Statuses) {
        let mut diverted = self.state.claims.values().filter(|claim| claim.diverted).count();
        let caught_up: Vec<_> =
            statuses.values().filter(|status| self.state.verdict_of(status).is_some()).collect();
        for status in caught_up {
            for prefix in self.wanted.get(&status.region).into_iter().flatten() {
                let Some(claim) = self.state.claims.get_mut(prefix).filter(|claim| !claim.diverted) else {
                    continue;
                };
                if diverted < self.limits.max_routes {
                    claim.diverted = true;
                    diverted += 1;
                } else if !std::mem::replace(&mut self.progress.entry(*prefix).or_default().over_cap, true) {
                    tracing::error!("{prefix} is under attack, but must wait: max_routes are in use");
                }
            }
        }
    }

    /// Only time between two sights of calm counts, and no more of it than a lease vouches for.
    fn run_holds(&mut self, now: Mono, statuses: &Statuses) {
        let passed = self.reviewed.replace(now).map_or(Duration::ZERO, |then| now.since(then).min(LEASE));
        for (&prefix, claim) in &self.state.claims {
            let unharmed = claim.regions.iter().all(|region| spares(&self.state, statuses, region, prefix));
            let progress = self.progress.entry(prefix).or_default();
            if unharmed && progress.unharmed_now {
                progress.unharmed_for += passed;
            }
            progress.unharmed_now = unharmed;
        }
    }

    fn claims(&self) -> impl Iterator<Item = (IpNet, &Claim, &Progress)> {
        self.state.claims.iter().map(|(prefix, claim)| (*prefix, claim, &self.progress[prefix]))
    }

    /// The newest first, so that a fresh flood does not wait behind what a restart sends again.
    fn new_diversions(&self) -> impl Iterator<Item = Action> {
        let mut routes: Vec<_> = (self.claims())
            .filter(|(_, claim, progress)| claim.diverted && progress.told.is_none())
            .filter(|&(prefix, ..)| self.limits.permits(prefix))
            .map(|(prefix, claim, _)| claim.route(prefix))
            .collect();
        routes.sort_by_key(|route| Reverse(route.cause.epoch));
        routes.into_iter().map(Action::Divert)
    }

    fn new_verdicts(&self) -> impl Iterator<Item = Action> {
        let mut owed: Vec<_> =
            self.state.cursors.values().filter_map(|cursor| self.backlog.next(cursor)).collect();
        owed.sort_by_key(|verdict| verdict.epoch);
        owed.into_iter().map(|verdict| Action::Verdict(verdict.clone()))
    }

    /// A claim that was never diverted is released too, because a second controller may have diverted it.
    fn releases(&self, statuses: &Statuses) -> impl Iterator<Item = Action> {
        // An alarm that has not been read yet may name any prefix.
        let unread = |status: &RegionStatus| {
            status.alarm_open == Some(true) && self.state.verdict_of(status).is_none()
        };
        let behind = statuses.values().copied().any(unread);
        let held = move |progress: &Progress| {
            behind || !progress.unharmed_now || progress.unharmed_for < self.limits.hold
        };
        (self.claims())
            .filter(move |&(prefix, _, progress)| !held(progress) || !self.limits.permits(prefix))
            .map(|(prefix, claim, _)| Action::Release(claim.route(prefix)))
    }

    /// The diversions and verdicts that are due again, longest unsaid first. A new cause is due at once.
    fn reminders(&self, now: Mono, statuses: &Statuses) -> impl Iterator<Item = Action> {
        let due = |told: Option<&Told>| told.is_none_or(|told| told.is_due(now, self.limits.repeat));
        let last = |told: Option<&Told>| told.map(|told| told.last);
        let routes = self.claims().filter_map(|(prefix, claim, progress)| {
            let told = Some(progress.told.as_ref()?).filter(|told| told.cause == claim.cause);
            due(told).then(|| (last(told), Action::Divert(claim.route(prefix))))
        });
        let verdicts = self.state.cursors.iter().filter_map(|(region, Cursor { verdict, delivered, .. })| {
            let told = self.reported.get(region);
            (*delivered && due(told) && stands(&self.state, statuses, verdict))
                .then(|| (last(told), Action::Verdict(verdict.clone())))
        });
        let mut reminders: Vec<_> = routes.chain(verdicts).collect();
        reminders.sort_by_key(|&(told, _)| told);
        reminders.into_iter().map(|(_, action)| action)
    }
}

/// Whether `region` is known, right now, not to be flooding `prefix`.
fn spares(state: &State, statuses: &Statuses, region: &RegionName, prefix: IpNet) -> bool {
    let Some(status) = statuses.get(region) else {
        return dropped(statuses, region);
    };
    let Some(verdict) = state.verdict_of(status).filter(|_| known(status)) else { return false };
    let targets = &verdict.evidence.targets;
    // An attack that names no target yet may be on any.
    verdict.status == Ruling::Clear
        || !(targets.is_empty() || targets.iter().any(|&target| overlap(target, prefix).is_some()))
}

/// An alarm stands until it is known to be over. A clear needs proof, since repeating an old one would end
/// an alert that a better informed controller has raised.
fn stands(state: &State, statuses: &Statuses, verdict: &Verdict) -> bool {
    match verdict.status {
        Ruling::Attack => !dropped(statuses, &verdict.region),
        Ruling::Clear => statuses
            .get(&verdict.region)
            .is_some_and(|status| known(status) && state.verdict_of(status) == Some(verdict)),
    }
}

/// A working cluster that does not list a region will never call it clear.
fn dropped(statuses: &Statuses, region: &RegionName) -> bool {
    !statuses.contains_key(region) && statuses.values().copied().any(known)
}

fn known(status: &RegionStatus) -> bool {
    status.status != Status::Unknown
}

#[cfg(test)]
mod tests;
