//! The routes and rules of one output, within its budgets.
//!
//! It works from what should be in force, not from a queue of past decisions, so each retry is decided
//! afresh: a withdrawal that failed is dropped if the flood has come back meanwhile. Each entry is filed in
//! the indexes that apply to it, so no step looks at more than one.
//!
//! A route has a place in the budget from before it is announced until its withdrawal is acknowledged, or the
//! far end keeps it for another controller. So that never holds more than the budget for this one, and no route is
//! forgotten.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::mitigation::{Action, Diversion, DiversionState};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::Mono;
use ipnet::IpNet;
use smol_str::SmolStr;

use super::decide::OPERATOR;
use super::effects::Effects;
use super::outlet::Failure;
use super::route::{Class, Entry, Rank, Reason, Retry, Source, Told, Urgency, Want};
use crate::event::{Cause, Ending, Event, Measure, News, Route, Target, rule};
use crate::rules::Profile;
use crate::state::{Fact, Sent};

/// A withdrawal that fails frees no place, so another route must go. An output that is down fails them all.
const MOST_DISPLACED: usize = 8;
/// Beyond this an output is stuck, and is spared the withdrawal of routes that it was never sent.
const MOST_ENTRIES_TO_SWEEP: usize = 100_000;

/// The first that is due goes first, and of those the largest.
type Job = (Mono, Reverse<Rank>, Target);

#[derive(Debug, Default)]
pub struct Table {
    output: SmolStr,
    repeat: Duration,
    replaces: bool,
    neighbor: Option<IpAddr>,
    receiver: SmolStr,
    /// Whether routes from before a restart are taken to be in force, though the output has not said so.
    trusts_restored: bool,
    entries: BTreeMap<Target, (Entry, Filed)>,
    jobs: BTreeMap<Urgency, BTreeSet<Job>>,
    /// Those that are wanted with another measure, at an output that can replace one.
    outdated: BTreeSet<Target>,
    /// Those that wait for the disk.
    unsaved: BTreeSet<Target>,
    /// For routes, and for Flowspec rules.
    budgets: [Budget; 2],
}

#[derive(Debug, Default)]
struct Budget {
    most: usize,
    /// Those that have a place and are wanted. Of one victim's rules, the one that would be sent last yields first.
    placed: BTreeSet<(Rank, IpNet, Reverse<Target>)>,
    queued: BTreeSet<(Rank, Reverse<Target>)>,
    /// Those that have a place until their withdrawal is acknowledged, and those of them that have not failed.
    leaving: BTreeSet<Target>,
    freeing: BTreeSet<Target>,
    displaced: BTreeSet<Target>,
    is_full: bool,
}

impl Budget {
    fn used(&self) -> usize {
        self.placed.len() + self.leaving.len()
    }
}

/// Under what an entry is in the indexes.
#[derive(Debug, Default)]
struct Filed {
    rank: Rank,
    job: Option<(Urgency, Job)>,
    shown: Option<Arc<Diversion>>,
}

impl Table {
    pub fn new(output: SmolStr) -> Self {
        Self { output, ..Self::default() }
    }

    pub fn configure(&mut self, profile: &Profile, repeat: Duration) {
        (self.budgets[0].most, self.budgets[1].most) = (profile.max_routes, profile.max_rules);
        (self.repeat, self.replaces, self.neighbor) = (repeat, profile.replaces, profile.neighbor);
        self.receiver = profile.receiver.clone();
    }

    /// What was sent before a restart. Call it after that entry's wants are set.
    pub fn restore(&mut self, target: Target, sent: Sent, effects: &mut Effects) {
        self.trusts_restored = true;
        self.change(target, effects, |entry| {
            (entry.is_untouched, entry.is_new) = (sent.is_refused, sent.is_refused);
            entry.covers_diversion = sent.covers_diversion;
            entry.sent = Some(sent);
        });
    }

    pub fn want(&mut self, target: Target, by: (Source, Measure), want: Want, effects: &mut Effects) {
        self.change(target, effects, |entry| _ = entry.wants.insert(by, want));
    }

    pub fn want_of(&self, target: Target, by: &(Source, Measure)) -> Option<&Want> {
        self.entries.get(&target)?.0.wants.get(by)
    }

    pub fn unwant(&mut self, target: Target, by: &(Source, Measure), reason: &Reason, effects: &mut Effects) {
        self.change(target, effects, |entry| {
            if let (Some(want), Some(sent)) = (entry.wants.remove(by), &mut entry.sent) {
                note_cause(sent, &want.cause, reason);
            }
            entry.reason = Some(reason.clone());
        });
    }

    /// Whether just that has a place for a victim, or had it until an order covered it.
    pub fn has(&self, target: Target, measure: Measure) -> bool {
        self.entries.get(&target).is_some_and(|(entry, _)| {
            entry.earned() == Some(measure) || (entry.covers_diversion && measure.action != Action::Blackhole)
        })
    }

    /// Whether that will be withdrawn in its time.
    pub fn has_sent(&self, target: Target, action: Action) -> bool {
        let sent = self.entries.get(&target).and_then(|(entry, _)| entry.sent.as_ref());
        sent.is_some_and(|sent| sent.route.measure.action == action && !sent.is_refused)
    }

    pub fn on_saved(&mut self, effects: &mut Effects) {
        let is_free = |own: &&Target| !must_wait(&self.entries[*own].0, effects);
        for target in Vec::from_iter(self.unsaved.iter().filter(is_free).copied()) {
            self.change(target, effects, |_| {});
        }
    }

    /// The routes that have a place inside `wide`, or the rules that match what it does. Each with whether it is ordered.
    pub fn placed_inside(&self, wide: Target) -> impl Iterator<Item = (&Sent, bool)> {
        let is_ordered = |entry: &Entry| entry.rank().is_some_and(|rank| rank.class == Class::Ordered);
        let placed = self.inside(wide).filter(|(_, entry)| entry.has_place());
        placed.filter_map(move |(_, entry)| Some((entry.sent.as_ref()?, is_ordered(entry))))
    }

    pub fn diverted_inside(&self, wide: Target) -> impl Iterator<Item = Target> {
        self.inside(wide).filter(|(_, entry)| entry.is_diverted_for_victim()).map(|(target, _)| target)
    }

    fn inside(&self, wide: Target) -> impl Iterator<Item = (Target, &Entry)> {
        let all = self.entries.range(wide..).map(|(target, (entry, _))| (*target, entry));
        all.take_while(move |(own, _)| wide.prefix.contains(&own.prefix))
            .filter(move |(own, _)| own.filter == wide.filter)
    }

    /// The diversions and rules that are in force for attacks, to be given to `narrow` once the wants have changed.
    pub fn narrowable(&self) -> Vec<Target> {
        let is_so = |entry: &Entry| {
            let sent = entry.sent.as_ref().filter(|_| entry.has_place() && !entry.is_displaced);
            sent.is_some_and(|Sent { route, covers_diversion, .. }| {
                let is_earned = entry.earned().is_some_and(|own| own.action != Action::Blackhole);
                (is_earned || *covers_diversion) && !route.attacks.is_empty()
            })
        };
        self.entries.iter().filter(|(_, (entry, _))| is_so(entry)).map(|(target, _)| *target).collect()
    }

    /// After a change of the rules: a hold keeps what is still permitted of a diversion or a rule that must go, and a
    /// rule takes its new rate.
    pub fn narrow(&mut self, mut before: Vec<Target>, effects: &mut Effects) {
        before.retain(|own| {
            let leaving = self.entries.get(own).map(|(entry, _)| entry).filter(|entry| entry.is_leaving());
            leaving.is_some_and(|entry| entry.best().is_none() || own.filter.is_some())
        });
        for wide in before {
            let inside = self.inside(wide).map(|(target, _)| target);
            for target in Vec::from_iter(inside.filter(|own| *own != wide || own.filter.is_some())) {
                self.change(target, effects, |entry| entry.covers_diversion = true);
            }
        }
    }

    /// The region's ids may be used again.
    pub fn forget_attacks(&mut self, region: &RegionName, effects: &mut Effects) {
        self.change_all(effects, |entry| {
            entry.sent.iter_mut().for_each(|sent| sent.route.attacks.retain(|id| id.region != *region));
        });
    }

    pub fn sent(&self) -> impl Iterator<Item = &Sent> {
        self.entries.values().filter_map(|(entry, _)| entry.sent.as_ref())
    }

    /// Has `route` withdrawn unless it is wanted, since another controller may have announced it.
    pub fn sweep(&mut self, route: Route, reason: &Reason, effects: &mut Effects) {
        let (has_room, replaces) = (self.entries.len() < MOST_ENTRIES_TO_SWEEP, self.replaces);
        let ending = reason.ending.filter(|&ending| ending != Ending::Over);
        let stray = Sent { ending, ..Sent::new(route.clone(), None) };
        self.change(route.target, effects, |entry| match &mut entry.sent {
            Some(sent) if !replaces && sent.route.measure.action != route.measure.action => {
                sent.beside = Some(stray.into());
            }
            Some(sent) => {
                sent.route.cause = route.cause.clone().max(sent.route.cause.clone());
                note_cause(sent, &route.cause, reason);
            }
            None => (entry.sent, entry.reason) = (has_room.then_some(stray), Some(reason.clone())),
        });
    }

    /// The output would be told everything differently now, or `is_lost`: it no longer has what it was told.
    pub fn forget(&mut self, is_lost: bool, effects: &mut Effects) {
        self.change_all(effects, |entry| {
            (entry.told, entry.retry, entry.is_overtaken) = (None, None, true);
            entry.is_lost |= is_lost;
        });
    }

    /// The output leads to another receiver now, which has none of it.
    pub fn abandon(&mut self, effects: &mut Effects) {
        self.change_all(effects, |entry| {
            (entry.sent, entry.is_displaced, entry.covers_diversion) = (None, false, false)
        });
    }

    pub fn change_all(&mut self, effects: &mut Effects, change: impl Fn(&mut Entry)) {
        for target in self.entries.keys().copied().collect::<Vec<_>>() {
            self.change(target, effects, &change);
        }
    }

    /// Gives free places to the largest of what is queued, and makes room for what outranks a route in force.
    ///
    /// Only this puts anything in force. One input changes the wants one by one, and nothing may come of a step between.
    pub fn admit(&mut self, effects: &mut Effects) {
        for kind in 0..self.budgets.len() {
            while self.replace_one(effects) || self.admit_one(kind, effects) {}
            let budget = &mut self.budgets[kind];
            let is_full = !budget.queued.is_empty() && budget.freeing.is_empty();
            if is_full && !budget.is_full {
                let (output, key) = (&self.output, ["max_routes", "max_rules"][kind]);
                let Reverse(Target { prefix, .. }) = budget.queued.last().expect("it is not empty").1;
                tracing::error!("{prefix} must wait: output {output} is at its {key}");
            }
            budget.is_full = is_full;
        }
    }

    fn replace_one(&mut self, effects: &mut Effects) -> bool {
        let Some(target) = self.outdated.pop_first() else { return false };
        let (now, (entry, filed)) = (effects.now.wall, &self.entries[&target]);
        if let Some(shown) = filed.shown.clone().filter(|_| !entry.is_untouched) {
            effects.remember(Arc::unwrap_or_clone(shown));
        }
        self.change(target, effects, |entry| {
            let (Some(route), Some(sent)) = (entry.route(target), &mut entry.sent) else { return };
            sent.since_ms = Some(now);
            (sent.route, entry.told, entry.is_new, entry.retry) = (route, None, true, None);
            entry.note_earner(true);
        });
        true
    }

    fn admit_one(&mut self, kind: usize, effects: &mut Effects) -> bool {
        let (budget, since_ms, neighbor) = (&self.budgets[kind], Some(effects.now.wall), self.neighbor);
        let (first, last) = (budget.queued.last().copied(), budget.placed.first().copied());
        let is_over = budget.placed.len() > budget.most;
        if let Some((_, Reverse(target))) = first.filter(|_| budget.used() < budget.most) {
            let (receiver, replaces) = (Some(self.receiver.clone()), self.replaces);
            // Its own fact comes next.
            let waits_for = Some(effects.count() + 1);
            self.change(target, effects, |entry| {
                (entry.is_untouched, entry.waits_for) = (entry.sent.is_none(), waits_for);
                entry.sent = entry.route(target).map(|route| {
                    let mut strays = std::iter::from_fn(|| entry.drop_sent());
                    let beside =
                        strays.find(|own| !replaces && own.route.measure.action != route.measure.action);
                    Sent { neighbor, receiver, beside: beside.map(Box::new), ..Sent::new(route, since_ms) }
                });
                (entry.is_new, entry.told, entry.retry) = (true, None, None);
                entry.note_earner(true);
            });
        } else if let Some((rank, _, Reverse(target))) = last
            && (is_over
                || budget.freeing.is_empty()
                    && budget.displaced.len() < MOST_DISPLACED
                    && first.is_some_and(|(queued, _)| queued.displaces(rank)))
        {
            self.change(target, effects, |entry| (entry.is_displaced, entry.retry) = (true, None));
        } else if budget.placed.len() < budget.most
            && let Some(&target) = budget
                .displaced
                .iter()
                .find(|&own| first.is_none_or(|(queued, _)| !queued.displaces(self.entries[own].1.rank)))
        {
            self.change(target, effects, |entry| entry.is_displaced = false);
        } else {
            return false;
        }
        true
    }

    /// When the first job of this urgency is due.
    pub fn due(&self, urgency: Urgency) -> Option<Mono> {
        self.first(urgency).map(|(due, _)| due)
    }

    fn first(&self, urgency: Urgency) -> Option<(Mono, Target)> {
        let own = self.jobs.get(&urgency).and_then(BTreeSet::first).map(|&(due, _, target)| (due, target));
        // While something is queued, any withdrawal makes room.
        let pressed =
            self.budgets.iter().filter(|budget| urgency == Urgency::New && !budget.queued.is_empty());
        let mut freeing = pressed.flat_map(|budget| &budget.freeing);
        own.or_else(|| Some((Mono::default(), *freeing.find(|target| !self.entries[target].0.is_in_flight)?)))
    }

    /// Starts the first job of this urgency. Its outcome must be given to `on_outcome`.
    pub fn start(&mut self, urgency: Urgency, effects: &mut Effects) -> Option<Event> {
        let (_, target) = self.first(urgency)?;
        self.change(target, effects, |entry| {
            (entry.is_in_flight, entry.is_overtaken) = (true, false);
            let (is_leaving, is_wanted) = (entry.is_leaving(), entry.best().is_some());
            let sent = entry.sent.as_mut()?;
            if !is_leaving {
                (sent.is_refused, sent.ending) = (false, None);
                return Some(Event {
                    news: News::Announce(sent.route.clone()),
                    repeat: entry.told.is_some(),
                    yields: false,
                    victims: Vec::new(),
                });
            }
            let known = entry.reason.as_ref().and_then(|reason| reason.ending).filter(|_| !is_wanted);
            let may_ask_again = sent.unspent == Some(sent.route.cause.epoch)
                || entry.wants.values().any(|want| !want.is_spent && want.cause == sent.route.cause);
            let ending = match (sent.since_ms, known) {
                (None, None | Some(Ending::Over)) => Ending::Stray,
                (Some(since), Some(Ending::Over)) if may_ask_again => Ending::Own(since),
                (_, Some(known)) => known,
                (Some(since), None) => Ending::Own(since),
            };
            let ending = *sent.ending.get_or_insert(ending);
            let has_run_out = sent.route.cause.region.as_str() == OPERATOR
                && !entry.reason.as_ref().is_some_and(|reason| reason.is_ordered);
            let yields = match ending {
                Ending::Stray | Ending::Own(_) => true,
                Ending::Over => has_run_out,
                Ending::Order(_) => false,
            };
            // Whatever the outcome, the output may no longer have it.
            (entry.told, entry.is_new) = (None, true);
            Some(Event {
                news: News::Withdraw(sent.route.clone(), ending),
                repeat: false,
                yields,
                victims: Vec::new(),
            })
        })
    }

    /// Wants may have come and gone while the event was on its way.
    pub fn on_outcome(&mut self, news: &News, failure: Option<&Failure>, effects: &mut Effects) {
        let (News::Announce(route) | News::Withdraw(route, _)) = news else { return };
        let (is_done, is_refusal) = (failure.is_none(), failure.is_some_and(|failure| failure.is_refusal));
        if failure.is_some_and(|failure| failure.is_down) && std::mem::take(&mut self.trusts_restored) {
            self.change_all(effects, |entry| entry.is_lost |= entry.told.is_none());
        }
        let (now, shown) =
            (effects.now, self.entries.get(&route.target).and_then(|(_, filed)| filed.shown.clone()));
        let replaces = self.replaces;
        let is_gone = self.change(route.target, effects, |entry| {
            entry.is_in_flight = false;
            entry.retry = (!is_done).then(|| Retry::again(entry.retry, now.mono));
            if failure.is_some_and(|failure| failure.is_down) {
                entry.told = None;
            }
            let is_current = entry.sent.as_ref().is_some_and(|sent| sent.route.measure == route.measure);
            if let (News::Announce(_), Some(sent)) = (news, &mut entry.sent) {
                entry.is_untouched &= is_refusal;
                sent.is_refused = entry.is_untouched;
            }
            match news {
                News::Announce(_) if is_done && is_current && !entry.is_overtaken => {
                    let before = entry.told.take().filter(|(cause, _)| *cause == route.cause);
                    entry.told =
                        Some((route.cause.clone(), Told::again(before.map(|(_, told)| told), now.mono)));
                    (entry.is_new, entry.is_lost) = (false, false);
                }
                News::Withdraw(..) if is_done && entry.is_leaving() && (is_current || replaces) => {
                    return entry.drop_sent().is_some_and(|sent| sent.since_ms.is_some());
                }
                // It is in the other's budget now. The withdrawal is still tried, in case that one goes away.
                News::Withdraw(..) if failure.is_some_and(|own| own.is_kept) && entry.is_leaving() => {
                    entry.is_displaced = false;
                    entry.sent.iter_mut().for_each(|sent| sent.since_ms = None);
                }
                _ => {}
            }
            false
        });
        if let Some(shown) = shown.filter(|_| is_gone) {
            effects.remember(Arc::unwrap_or_clone(shown));
        }
    }

    /// The places in use for routes and for rules, and how many wait for one.
    pub fn load(&self) -> (usize, usize, usize) {
        let [routes, rules] = &self.budgets;
        (routes.used(), rules.used(), routes.queued.len() + rules.queued.len())
    }

    pub fn has_withdrawals(&self) -> bool {
        self.budgets.iter().any(|budget| !budget.leaving.is_empty())
            || self.sent().any(|sent| sent.ending.is_some())
    }

    pub fn is_failing(&self) -> bool {
        self.due(Urgency::Retry).is_some()
    }

    pub fn shown(&self) -> impl Iterator<Item = &Arc<Diversion>> {
        self.entries.values().filter_map(|(_, filed)| filed.shown.as_ref())
    }

    /// The one way in which an entry changes, so that the indexes, the journal and the report all follow.
    fn change<T>(
        &mut self,
        target: Target,
        effects: &mut Effects,
        change: impl FnOnce(&mut Entry) -> T,
    ) -> T {
        let (mut entry, filed) = self.entries.remove(&target).unwrap_or_default();
        self.unfile(target, &filed);
        let (before, was_leaving) = (entry.sent.clone(), entry.is_leaving());
        let outcome = change(&mut entry);
        if !effects.is_restoring {
            entry.note_earner(false);
            entry.note_cover();
        }
        entry.follow_wants(target);
        if entry.is_leaving() && entry.sent.as_ref().is_some_and(|sent| sent.is_refused) {
            entry.drop_sent();
            entry.retry = None;
        }
        entry.waits_for = entry.waits_for.filter(|_| must_wait(&entry, effects));
        if entry.is_leaving() != was_leaving {
            entry.retry = None;
        }
        if entry.sent != before {
            effects.facts.push(Fact::Route(self.output.clone(), target, entry.sent.clone()));
        }
        let shown = self.show(target, &entry, effects);
        let shown = match shown.as_ref() == filed.shown.as_deref() {
            true => filed.shown,
            false => {
                effects.revision += 1;
                shown.map(Arc::new)
            }
        };
        if entry.sent.is_some() || !entry.wants.is_empty() {
            let filed = Filed { shown, ..self.file(target, &entry) };
            self.entries.insert(target, (entry, filed));
        }
        outcome
    }

    fn unfile(&mut self, target: Target, filed: &Filed) {
        if let Some((urgency, job)) = &filed.job {
            self.jobs.entry(*urgency).or_default().remove(job);
        }
        let budget = &mut self.budgets[usize::from(target.filter.is_some())];
        budget.placed.remove(&(filed.rank, target.prefix, Reverse(target)));
        budget.queued.remove(&(filed.rank, Reverse(target)));
        self.unsaved.remove(&target);
        for set in [&mut budget.leaving, &mut budget.freeing, &mut budget.displaced, &mut self.outdated] {
            set.remove(&target);
        }
    }

    fn file(&mut self, target: Target, entry: &Entry) -> Filed {
        let (rank, budget) =
            (entry.rank().unwrap_or_default(), &mut self.budgets[usize::from(target.filter.is_some())]);
        if entry.has_place() && entry.is_leaving() {
            budget.leaving.insert(target);
            budget.freeing.extend(entry.retry.is_none().then_some(target));
            budget.displaced.extend((entry.is_displaced && entry.best().is_some()).then_some(target));
            self.outdated
                .extend((self.replaces && !entry.is_displaced && entry.best().is_some()).then_some(target));
        } else if entry.has_place() {
            budget.placed.insert((rank, target.prefix, Reverse(target)));
        } else if entry.is_live() {
            budget.queued.insert((rank, Reverse(target)));
        }
        self.unsaved.extend(entry.waits_for.map(|_| target));
        let job = entry.job(self.repeat).map(|(urgency, due)| (urgency, (due, Reverse(rank), target)));
        job.iter().for_each(|(urgency, job)| _ = self.jobs.entry(*urgency).or_default().insert(*job));
        Filed { rank, job, shown: None }
    }

    fn show(&self, target: Target, entry: &Entry, effects: &Effects) -> Option<Diversion> {
        let (state, sent) = (entry.state()?, entry.sent.as_ref().filter(|_| entry.has_place()));
        let route = sent.map(|sent| sent.route.clone()).or_else(|| entry.route(target))?;
        let reason = match state {
            DiversionState::Queued => Some("the output's budget is full".into()),
            DiversionState::Sending if entry.waits_for.is_some() => Some("it is not saved yet".into()),
            DiversionState::Withdrawing if entry.is_displaced => {
                Some("its place in the budget was needed".into())
            }
            DiversionState::Withdrawing if entry.best().is_some() => {
                Some("another action replaces it".into())
            }
            DiversionState::Withdrawing => entry.reason.as_ref().map(|reason| reason.words.clone()),
            _ => None,
        };
        Some(Diversion {
            prefix: target.prefix,
            action: route.measure.action,
            rule: rule(target, route.measure),
            state,
            reason,
            controller: effects.controller.clone(),
            output: Some(self.output.clone()),
            attacks: route.attacks,
            customer: route.customer,
            by: route.by,
            since_ms: sent.and_then(|sent| sent.since_ms),
            withdrawn_ms: None,
        })
    }
}

/// Whether a crash now would lose it. The ledger gives back only what an open attack or an order asks for.
fn must_wait(entry: &Entry, effects: &Effects) -> bool {
    let has_order = entry.wants.keys().any(|(source, _)| matches!(source, Source::Orders(_)));
    let asks = |want: &Want| match want.rank.class {
        Class::Open => !want.only_keeps,
        class => class == Class::Ordered && has_order,
    };
    let is_in_ledger = entry.best().is_some_and(|(_, want)| asks(want)) && effects.has_saved_rules();
    entry.has_place() && entry.waits_for > Some(effects.saved) && !is_in_ledger
}

/// A route can outlive the want whose cause it names. The plain key of that cause is kept for its last withdrawal.
fn note_cause(sent: &mut Sent, gone: &Cause, reason: &Reason) {
    if *gone == sent.route.cause {
        sent.unspent = (reason.ending != Some(Ending::Over)).then_some(gone.epoch);
    }
}
