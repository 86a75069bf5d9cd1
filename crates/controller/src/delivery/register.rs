//! All that one output should hold and may hold, and the jobs that close the gap.
//!
//! Each job follows from the present, not from a queue of past decisions: a withdrawal that failed is dropped if the
//! flood has come back meanwhile. An announcement waits until an acknowledged withdrawal has made room for it, so the
//! output never holds more than its budget. Each entry is filed in the indexes that apply to it, so no step scans.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use floodwatch_model::mitigation::{Action, Diversion, DiversionState, Taken};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::{Mono, UnixMs};
use floodwatch_routes::Family;
use foldhash::HashMap;
use smol_str::SmolStr;

use super::entry::{Entry, Flight, Receipt, Tenure, Urgency};
use super::timers::{Retry, Told};
use super::{Failure, Stage};
use crate::effects::Effects;
use crate::event::{Cause, Event, News, Route, Sync, Target};
use crate::planner::{Class, Desired, Ground, Rank, Reason};
use crate::rules::{Budgets, Profile, Speaker};
use crate::state::{Fact, Sent};

/// The first that is due goes first, and of those the largest. Floods of one order of magnitude take turns by their
/// age, so that in a campaign no route waits while ever more pass it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Job {
    due: Mono,
    magnitude: Reverse<Option<(Class, Option<u32>)>>,
    placed_at: Option<UnixMs>,
    rank: Reverse<Option<Rank>>,
    target: Target,
}

#[derive(Debug, Default)]
pub struct Register {
    output: SmolStr,
    stage: Stage,
    /// None for an output that is sent tables. It needs no reminders, and an announcement replaces what it has.
    repeat: Option<Duration>,
    is_at_own_speaker: bool,
    /// The families for which it has a BGP session.
    carried: BTreeSet<Family>,
    entries: HashMap<Target, Box<Entry>>,
    jobs: BTreeMap<Urgency, BTreeSet<Job>>,
    places: Budgets<Places>,
    unsaved: BTreeSet<Target>,
    /// What an older controller was last known to have at the same receiver, if one is up.
    senior: Option<BTreeSet<Target>>,
    deferring: BTreeSet<Target>,
    /// What controllers that follow other regions want at the same receiver.
    needed_by_twins: BTreeSet<(Target, Action)>,
    /// Whether another controller was up at the same receiver, when that was last known.
    pub has_twin: bool,
    uncarried: usize,
    /// The entries whose rows are out of date. A new route changes four times on its way, and needs only one row.
    unlisted: VecDeque<Target>,
}

#[derive(Debug, Default)]
struct Places {
    count: usize,
    /// At an output that is sent tables, a place is free once its withdrawal is under way, since that arrives first.
    used: usize,
    queued: usize,
    waiting: BTreeSet<(Rank, Reverse<Target>)>,
    /// How many are being withdrawn, unless that has failed.
    freeing: usize,
    /// Those that are only held or, with no rank, only tolerated.
    evictable: BTreeSet<(Option<Rank>, Target)>,
    evicted: BTreeSet<Target>,
    /// Those whose withdrawal waits for a twin.
    kept_for_twins: BTreeSet<Target>,
}

impl Register {
    pub fn configure(&mut self, output: SmolStr, profile: &Profile, repeat: Duration, effects: &mut Effects) {
        self.refile_all(effects, |register| {
            register.output = output;
            register.is_at_own_speaker =
                profile.peering.iter().any(|own| own.endpoint.speaker == Speaker::Own);
            register.repeat = profile.peering.is_none().then_some(repeat);
            (register.places.routes.count, register.places.rules.count) =
                (profile.max_routes, profile.max_rules);
        });
    }

    pub fn set_stage(&mut self, stage: Stage, effects: &mut Effects) {
        if stage != self.stage {
            self.refile_all(effects, |register| register.stage = stage);
        }
    }

    pub fn stage(&self) -> Stage {
        self.stage
    }

    pub fn set_carried(&mut self, carried: BTreeSet<Family>, effects: &mut Effects) {
        if carried != self.carried {
            self.refile_all(effects, |register| register.carried = carried);
        }
    }

    fn takes_tables(&self) -> bool {
        self.repeat.is_none()
    }

    pub fn set_desired(
        &mut self,
        target: Target,
        desired: Desired,
        reason: Option<Reason>,
        effects: &mut Effects,
    ) {
        if desired.queued.is_some() && self.queued() == 0 {
            let key = if target.filter.is_some() { "max_rules" } else { "max_routes" };
            tracing::error!("{} must wait: output {} is at its {key}", target.prefix, self.output);
        }
        self.change(target, effects, |entry| {
            if reason.is_some() && entry.tenure == Tenure::Unclaimed {
                entry.tenure = Tenure::AsDesired;
            }
            if desired.wanted.as_ref().is_some_and(|wanted| wanted.rank.class > Class::Held) {
                entry.tenure = Tenure::AsDesired;
            }
            entry.reason = reason.or(entry.reason.take()).filter(|_| desired.wanted.is_none());
            entry.desired = desired;
        });
    }

    /// Takes a route that the state folder lists.
    pub fn restore(&mut self, sent: Sent, effects: &mut Effects) {
        let receipt = match sent {
            Sent { is_refused: true, .. } => Receipt::Untouched,
            Sent { ending: None, .. } if !self.takes_tables() => Receipt::Presumed,
            _ => Receipt::Unknown,
        };
        self.change(sent.route.target, effects, |entry| {
            (entry.sent, entry.receipt, entry.tenure) = (Some(sent), receipt, Tenure::Unclaimed);
            entry.is_inherited = true;
        });
    }

    /// Takes a route that the last run reported. It needs a place and a withdrawal, just like one in the state folder.
    pub fn take_reported(&mut self, reported: Sent, effects: &mut Effects) {
        let Route { target, measure, .. } = reported.route;
        let is_newer = self.sent(target).is_none_or(|sent| sent.route.cause < reported.route.cause);
        match self.sent(target).filter(|sent| !sent.is_refused) {
            None => self.restore(reported, effects),
            Some(sent) if self.takes_tables() || sent.route.measure.action == measure.action => {}
            Some(_) => self.change(target, effects, |entry| entry.reported = Some(reported.into())),
        }
        self.change(target, effects, |entry| entry.has_unread_cause = is_newer);
    }

    /// A hold that has stood still here may be over at another controller, which has then withdrawn the route under the
    /// key that both share. So once a hold is overdue, its route is said again only while the region is unknown and it is no
    /// blackhole, and then it gets a key of its own. A controller that no longer `hears_orders` repeats no blackhole
    /// either, nor a rule beside a twin, which may have withdrawn those for a person.
    ///
    /// Returns whether nothing of the event is left to send.
    pub fn spare_overdue(
        &mut self,
        event: &mut Event,
        now: UnixMs,
        hears_orders: bool,
        is_running: impl Fn(&RegionName) -> bool,
    ) -> bool {
        let mut is_spared = |route: &Route, is_repeat: bool| {
            let Some(entry) = self.entries.get_mut(&route.target) else { return false };
            let held = entry.desired.wanted.as_ref().filter(|wanted| wanted.is_held);
            let is_overdue = held.and_then(|wanted| wanted.held_until).is_some_and(|until| until <= now);
            let is_spared = is_repeat
                && match route.measure.action {
                    Action::Blackhole => is_overdue || !hears_orders,
                    Action::Flowspec if self.has_twin && !hears_orders => true,
                    Action::Divert | Action::Flowspec => is_overdue && is_running(&route.cause.region),
                };
            if !is_spared {
                entry.may_be_revived = is_overdue;
            }
            is_spared
        };
        match &mut event.news {
            News::Announce(route) => return is_spared(route, event.repeat),
            News::Sync(Sync { routes, may_keep, .. }) => {
                may_keep.extend(routes.extract_if(.., |route| is_spared(route, true)));
            }
            _ => {}
        }
        false
    }

    /// Takes a route that a speaker was found to be announcing.
    pub fn adopt(&mut self, route: Route, effects: &mut Effects) {
        let now = effects.now.wall;
        self.change(route.target, effects, |entry| {
            if entry.sent.as_ref().is_none_or(|sent| sent.route.measure != route.measure) {
                (entry.sent, entry.tenure) = (Some(Sent::new(route, now)), Tenure::Unclaimed);
            }
            (entry.receipt, entry.is_inherited) = (Receipt::Presumed, true);
        });
    }

    /// The route is not to wait for the ledger to be read.
    pub fn disclaim(&mut self, target: Target, effects: &mut Effects) {
        self.change(target, effects, |entry| {
            (entry.tenure, entry.has_unread_cause) = (Tenure::AsDesired, false)
        });
    }

    /// Has a route withdrawn once it is neither wanted nor tolerated. A speaker says what it has, and needs no guess.
    pub fn add_stray(&mut self, stray: Sent, effects: &mut Effects) {
        if self.takes_tables() {
            return;
        }
        self.change(stray.route.target, effects, |entry| {
            // That the known causes are over says nothing of a newer one, whose plain key must not be spent.
            let is_newer =
                entry.sent.iter().chain(&entry.strays).all(|known| known.route.cause < stray.route.cause);
            if let Some(reason) = entry.reason.as_mut().filter(|_| is_newer) {
                reason.ending = None;
            }
            match entry
                .strays
                .iter_mut()
                .find(|known| known.route.measure.action == stray.route.measure.action)
            {
                Some(known) => known.raise_cause(&stray.route.cause),
                None => entry.strays.push(stray),
            }
        });
    }

    /// The output must be told these again, or with None all that it should hold.
    pub fn repeat_now(&mut self, target: Option<Target>, effects: &mut Effects) {
        for target in target.map_or_else(|| self.targets(), |target| vec![target]) {
            self.change(target, effects, |entry| {
                if let Receipt::Told(..) = entry.receipt {
                    entry.receipt = Receipt::Presumed;
                }
                if entry.flight == Flight::UnderWay {
                    entry.flight = Flight::Overtaken;
                }
                entry.retry = None;
            });
        }
    }

    /// The ledger was restored, so the region's ids may be used again.
    pub fn forget_attacks(&mut self, region: &RegionName, effects: &mut Effects) {
        for target in self.targets() {
            self.change(target, effects, |entry| {
                if let Some(sent) = &mut entry.sent {
                    sent.route.attacks.retain(|id| id.region != *region);
                }
            });
        }
    }

    /// Drops every record, and withdraws nothing.
    pub fn abandon(&mut self, effects: &mut Effects) {
        for target in self.targets() {
            self.change(target, effects, |entry| *entry = Entry::default());
        }
    }

    pub fn on_saved(&mut self, effects: &mut Effects) {
        let is_free = |target: &&Target| !must_wait(&self.entries[*target], effects);
        for target in Vec::from_iter(self.unsaved.iter().filter(is_free).copied()) {
            self.change(target, effects, |_| {});
        }
    }

    /// `theirs` is what a senior controller has at the receiver, if one is up. While the budget is full the two may choose
    /// differently, so this one announces only what the receiver has room for beside those.
    pub fn set_senior(&mut self, theirs: Option<&BTreeSet<Target>>, effects: &mut Effects) {
        self.senior = theirs.filter(|_| !self.takes_tables()).cloned();
        let mut taken = self.used();
        for &target in &self.deferring {
            *taken.of_mut(target) -= 1;
        }
        for &target in theirs.into_iter().flatten() {
            *taken.of_mut(target) +=
                usize::from(self.sent(target).is_none() || self.deferring.contains(&target));
        }
        for target in self.deferring.clone() {
            let is_new = theirs.is_some_and(|theirs| !theirs.contains(&target));
            if !is_new || *taken.of_mut(target) < self.places.of_mut(target).count {
                *taken.of_mut(target) += usize::from(is_new);
                self.change(target, effects, |entry| entry.waits_for_senior = false);
            }
        }
    }

    /// None of these is withdrawn for now, unless another route needs its place.
    pub fn set_needed_by_twins(&mut self, needed: BTreeSet<(Target, Action)>, effects: &mut Effects) {
        let old = std::mem::replace(&mut self.needed_by_twins, needed);
        let changed = old.symmetric_difference(&self.needed_by_twins).map(|&(target, _)| target);
        for target in Vec::from_iter(changed.filter(|target| self.entries.contains_key(target))) {
            self.change(target, effects, |_| {});
        }
    }

    /// Gives each free place to the highest rank that waits for one. Call it before looking for jobs.
    pub fn fill_places(&mut self, effects: &mut Effects) {
        while let Some((target, step)) =
            self.places.routes.next_step().or_else(|| self.places.rules.next_step())
        {
            // The entry's own fact comes next.
            let (now, facts) = (effects.now.wall, (!self.takes_tables()).then(|| effects.fact_count() + 1));
            let is_contested = self.senior.as_ref().is_some_and(|theirs| !theirs.contains(&target))
                && self.places.of_mut(target).queued > 0;
            if let (Step::StopWaiting, Some(sent)) = (&step, self.sent(target)) {
                self.needed_by_twins.remove(&(target, sent.route.measure.action));
            }
            self.change(target, effects, |entry| match step {
                Step::Place => {
                    entry.place(now);
                    (entry.waits_for_facts, entry.waits_for_senior) = (facts, is_contested);
                }
                Step::Evict => entry.tenure = Tenure::Evicted,
                Step::Spare => entry.tenure = Tenure::AsDesired,
                Step::StopWaiting => {}
            });
        }
    }

    pub fn new_jobs(&self) -> usize {
        self.jobs.get(&Urgency::New).map_or(0, BTreeSet::len)
    }

    /// Whether a route cannot be sent until it is saved.
    pub fn waits_for_disk(&self) -> bool {
        !self.unsaved.is_empty()
    }

    /// When the first job of this urgency is due.
    pub fn due(&self, urgency: Urgency) -> Option<Mono> {
        self.first(urgency).map(|(due, _)| due)
    }

    /// Whether that job is a withdrawal.
    pub fn withdraws(&self, urgency: Urgency) -> bool {
        self.first(urgency).is_some_and(|(_, target)| self.entries[&target].is_leaving(self.stage))
    }

    fn first(&self, urgency: Urgency) -> Option<(Mono, Target)> {
        let own = self.jobs.get(&urgency).and_then(BTreeSet::first).map(|job| (job.due, job.target));
        // While something waits for a place, withdrawals are as urgent as that.
        let is_pressed =
            urgency == Urgency::New && self.places.iter().any(|places| !places.waiting.is_empty());
        own.or_else(|| is_pressed.then(|| self.first(Urgency::Withdraw))?)
    }

    /// Starts the first job of this urgency. Its outcome must be given to `on_outcome`.
    pub fn start(&mut self, urgency: Urgency, effects: &mut Effects) -> Option<Event> {
        let ((_, target), stage) = (self.first(urgency)?, self.stage);
        self.change(target, effects, |entry| {
            let news = entry.start(stage)?;
            Some(Event { repeat: matches!(entry.receipt, Receipt::Told(..)), ..Event::new(news) })
        })
    }

    /// What is desired may have changed while the event was on its way.
    pub fn on_outcome(&mut self, news: &News, failure: Option<&Failure>, effects: &mut Effects) {
        let Some(route) = news.route() else { return };
        let leaving = matches!(news, News::Withdraw(..)).then(|| self.entries.get(&route.target)).flatten();
        let (now, row) = (effects.now.mono, leaving.and_then(|own| self.row(own, effects)));
        let is_withdrawn = self.change(route.target, effects, |entry| {
            let flight = std::mem::take(&mut entry.flight);
            entry.retry = failure.map(|_| Retry::again(entry.retry, now));
            if let News::Withdraw(..) = news {
                entry
                    .strays
                    .retain(|stray| failure.is_some() || stray.route.measure.action != route.measure.action);
                return entry.sent.take_if(|sent| failure.is_none() && sent.ending.is_some()).is_some();
            }
            let Some(sent) = &mut entry.sent else { return false };
            match (failure, &entry.receipt) {
                (Some(failure), Receipt::Untouched) if failure.is_refusal => sent.is_refused = true,
                (Some(_), Receipt::Untouched) => entry.receipt = Receipt::Unknown,
                (Some(_), _) => {}
                (None, _) if flight == Flight::Overtaken => entry.receipt = Receipt::Presumed,
                (None, Receipt::Told(cause, told)) if *cause == route.cause => {
                    entry.receipt = Receipt::Told(route.cause.clone(), Told::again(Some(*told), now));
                }
                (None, _) => entry.receipt = Receipt::Told(route.cause.clone(), Told::again(None, now)),
            }
            false
        });
        if let Some(row) = row.filter(|_| is_withdrawn) {
            effects.remember(row);
        }
    }

    pub fn targets(&self) -> Vec<Target> {
        let mut targets = Vec::from_iter(self.entries.keys().copied());
        targets.sort_unstable();
        targets
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn sent(&self, target: Target) -> Option<&Sent> {
        self.entries.get(&target)?.sent.as_ref()
    }

    /// The rules that the output may have, and that nothing asks for or keeps.
    pub fn unwanted_rules(&self) -> impl Iterator<Item = Target> {
        let is_unwanted = |entry: &Entry| entry.sent.is_some() && entry.desired.wanted.is_none();
        self.targets()
            .into_iter()
            .filter(move |target| target.filter.is_some() && is_unwanted(&self.entries[target]))
    }

    /// Whether the output has that rule, and it limits no rate.
    pub fn discards(&self, target: Target) -> bool {
        let row = self.entries.get(&target).and_then(|entry| entry.row(self.stage, self.is_carried(entry)));
        row.is_some_and(|(route, state, _)| {
            state == DiversionState::Announced && route.measure.rate_bps.is_none()
        })
    }

    /// The causes that the keys of the target's withdrawals would name.
    pub fn causes(&self, target: Target) -> impl Iterator<Item = &Cause> {
        let all =
            self.entries.get(&target).into_iter().flat_map(|entry| entry.sent.iter().chain(&entry.strays));
        all.map(|sent| &sent.route.cause)
    }

    /// The whole table. It lists a route only once that is on record, like any other announcement.
    pub fn sync(&self, effects: &Effects) -> Sync {
        let mut sync = Sync { at_ms: effects.now.wall, routes: Vec::new(), may_keep: Vec::new() };
        for entry in self.targets().iter().map(|target| &self.entries[target]) {
            match (&entry.desired.wanted, &entry.sent, &entry.receipt) {
                (Some(_), Some(sent), Receipt::Told(..) | Receipt::Presumed)
                    if !entry.is_leaving(self.stage) =>
                {
                    sync.routes.push(sent.route.clone());
                }
                (Some(wanted), ..) => sync.may_keep.push(wanted.route.clone()),
                (None, ..) => sync.may_keep.extend(entry.desired.tolerated.iter().cloned()),
            }
        }
        sync
    }

    pub fn used(&self) -> Budgets<usize> {
        Budgets { routes: self.places.routes.used, rules: self.places.rules.used }
    }

    pub fn queued(&self) -> usize {
        self.places.iter().map(|places| places.queued).sum()
    }

    pub fn is_contested(&self) -> bool {
        self.queued() > 0 || !self.deferring.is_empty()
    }

    /// Whether a route lacks a BGP session for its family.
    pub fn has_uncarried(&self) -> bool {
        self.uncarried > 0
    }

    /// Brings up to `most` of its rows in the listing up to date.
    pub fn list(&mut self, most: usize, effects: &mut Effects) {
        for _ in 0..most {
            let Some(target) = self.unlisted.pop_front() else { return };
            let Some(entry) = self.entries.get_mut(&target) else { continue };
            entry.is_unlisted = false;
            let entry = &self.entries[&target];
            let row =
                self.row(entry, effects).map(|row| (row, entry.memo(self.stage, self.is_at_own_speaker)));
            effects.listing.set_route(&self.output, target, row);
        }
    }

    pub fn is_listed(&self) -> bool {
        self.unlisted.is_empty()
    }

    /// The rows that `list` has yet to make, by their places in the listing.
    #[cfg(test)]
    pub fn unlisted_rows(
        &self,
        effects: &Effects,
    ) -> impl Iterator<Item = ((SmolStr, Target), Option<Diversion>)> {
        let row =
            |target| Some(((self.output.clone(), target), self.row(self.entries.get(&target)?, effects)));
        self.unlisted.iter().copied().filter_map(row)
    }

    /// The one way in which an entry changes, so that the indexes, the state file and the listing all follow.
    fn change<T>(
        &mut self,
        target: Target,
        effects: &mut Effects,
        change: impl FnOnce(&mut Entry) -> T,
    ) -> T {
        let mut entry = self.entries.remove(&target).unwrap_or_default();
        self.file(target, &entry, false);
        let (sent, strays, was_leaving) =
            (entry.sent.clone(), entry.strays.clone(), entry.is_leaving(self.stage));
        let outcome = change(&mut entry);
        self.tidy(&mut entry, effects);
        let is_needed = |sent: &Sent| self.needed_by_twins.contains(&(target, sent.route.measure.action));
        entry.is_needed_by_twin = entry.desired.wanted.is_none()
            && entry.sent.as_ref().map_or_else(|| entry.strays.iter().any(is_needed), is_needed);
        if entry.is_leaving(self.stage) != was_leaving {
            entry.retry = None;
        }
        if entry.sent != sent {
            effects.facts.push(Fact::Route(self.output.clone(), target, entry.sent.clone().map(Box::new)));
        }
        if entry.strays != strays {
            effects.facts.push(Fact::Strays(self.output.clone(), target, entry.strays.clone()));
        }
        let is_in_use = entry.sent.is_some() || !entry.strays.is_empty() || entry.flight != Flight::None;
        if is_in_use || entry.desired != Desired::default() {
            if !std::mem::replace(&mut entry.is_unlisted, true) {
                self.unlisted.push_back(target);
            }
            self.file(target, &entry, true);
            self.entries.insert(target, entry);
        } else {
            effects.listing.set_route(&self.output, target, None);
        }
        outcome
    }

    /// Does for an entry all that needs no word to the output.
    fn tidy(&self, entry: &mut Entry, effects: &mut Effects) {
        entry.follow_desired();
        // A speaker acknowledges a route also while it has no session to carry it.
        let is_taken = matches!(entry.receipt, Receipt::Told(..)) && self.is_carried(entry);
        if let Some(sent) = entry.sent.as_mut().filter(|_| is_taken) {
            sent.note_taken(effects.now.wall);
        }
        entry.waits_for_facts = entry.waits_for_facts.filter(|_| must_wait(entry, effects));
        if entry.flight != Flight::None {
            return;
        }
        if let Some(reported) = entry.reported.take() {
            entry.strays.extend(entry.sent.replace(*reported));
            (entry.receipt, entry.tenure, entry.is_inherited) = (Receipt::Unknown, Tenure::Unclaimed, true);
            entry.follow_desired();
        }
        let is_announceable = entry.announceable(self.stage).is_some();
        if !entry.is_leaving(self.stage) {
            // Its withdrawal was tried, and it is wanted again.
            if is_announceable && entry.is_withdrawal_begun() {
                if let Some(row) = self.row(entry, effects).filter(Diversion::was_taken) {
                    effects.remember(Diversion { reason: Some(Diversion::UNACKNOWLEDGED.into()), ..row });
                }
                entry.place(effects.now.wall);
            }
        } else if let Receipt::Untouched = entry.receipt {
            (entry.sent, entry.retry) = (None, None);
        } else if self.takes_tables() && is_announceable && entry.tenure != Tenure::Evicted {
            effects.remember(self.row(entry, effects).expect("a route that is leaving is listed"));
            entry.place(effects.now.wall);
        }
    }

    /// Changes a setting on which the indexes or the listing depend.
    fn refile_all(&mut self, effects: &mut Effects, change: impl FnOnce(&mut Self)) {
        let (entries, old_name) = (BTreeMap::from_iter(self.entries.drain()), self.output.clone());
        for (&target, entry) in &entries {
            self.file(target, entry, false);
        }
        change(self);
        for (target, entry) in entries {
            if self.output == old_name {
                self.file(target, &entry, true);
                self.entries.insert(target, entry);
                self.change(target, effects, |_| {});
            } else {
                effects.facts.push(Fact::Route(old_name.clone(), target, None));
                effects.facts.push(Fact::Strays(old_name.clone(), target, Vec::new()));
                effects.listing.set_route(&old_name, target, None);
                self.change(target, effects, |new| *new = *entry);
            }
        }
    }

    /// Puts the entry into the indexes that apply to it, or takes it out of them.
    fn file(&mut self, target: Target, entry: &Entry, is_in: bool) {
        fn set<T: Ord>(index: &mut BTreeSet<T>, item: Option<T>, is_in: bool) {
            _ = item.map(|item| if is_in { index.insert(item) } else { index.remove(&item) });
        }
        let count = |total: &mut usize, applies: bool| {
            *total = if is_in { *total + usize::from(applies) } else { *total - usize::from(applies) };
        };
        let rank = entry.desired.wanted.as_ref().map(|wanted| wanted.rank);
        if let Some((urgency, due)) = entry.job(self.stage, self.repeat) {
            let magnitude = Reverse(rank.map(|rank| (rank.class, rank.weight.checked_ilog10())));
            let placed_at = entry.sent.as_ref().map(|sent| sent.since_ms);
            let job = Job { due, magnitude, placed_at, rank: Reverse(rank), target };
            set(self.jobs.entry(urgency).or_default(), Some(job), is_in);
        }
        set(&mut self.unsaved, entry.waits_for_facts.map(|_| target), is_in);
        let places = self.places.of_mut(target);
        count(&mut places.queued, entry.desired.queued.is_some());
        if entry.sent.is_none() {
            let waiting = entry.announceable(self.stage).map(|wanted| (wanted.rank, Reverse(target)));
            return set(&mut places.waiting, waiting, is_in);
        }
        let has_left = self.repeat.is_none() && entry.flight != Flight::None && entry.is_withdrawal_begun();
        count(&mut places.used, !has_left);
        let is_carried = self.repeat.is_some() || self.carried.contains(&target.family());
        count(&mut self.uncarried, !is_carried);
        set(&mut self.deferring, entry.waits_for_senior.then_some(target), is_in);
        set(&mut places.evicted, (entry.tenure == Tenure::Evicted).then_some(target), is_in);
        if entry.is_leaving(self.stage) && entry.is_needed_by_twin {
            set(&mut places.kept_for_twins, Some(target), is_in);
        } else if entry.is_leaving(self.stage) {
            count(&mut places.freeing, entry.retry.is_none() && !has_left);
        } else if rank.is_none_or(|rank| rank.class <= Class::Held) {
            set(&mut places.evictable, Some((rank, target)).filter(|_| self.stage != Stage::Starting), is_in);
        }
    }

    fn is_carried(&self, entry: &Entry) -> bool {
        !self.takes_tables()
            || entry.sent.as_ref().is_some_and(|sent| self.carried.contains(&sent.route.target.family()))
    }

    fn row(&self, entry: &Entry, effects: &Effects) -> Option<Diversion> {
        let (route, state, reason) = entry.row(self.stage, self.is_carried(entry))?;
        let merged_for = match &entry.sent {
            Some(sent) => sent.merged_for.iter().copied().collect(),
            None => entry.desired.wanted.iter().flat_map(|wanted| wanted.merged_for.iter()).collect(),
        };
        Some(Diversion {
            reason: reason.map(Into::into),
            merged_for,
            taken_ms: entry.sent.as_ref().map_or(Taken::Never, Sent::taken),
            since_ms: entry.sent.as_ref().map(|sent| sent.since_ms),
            ..effects.listing.row_of(&self.output, route, state)
        })
    }
}

enum Step {
    Place,
    Evict,
    Spare,
    /// For a withdrawal that waits for a twin.
    StopWaiting,
}

impl Places {
    /// All that is wanted fits the budget. So a route waits only for places that tolerated routes have, or that
    /// failing withdrawals block.
    fn next_step(&self) -> Option<(Target, Step)> {
        let first = self.waiting.last().copied();
        if let Some((_, Reverse(target))) = first.filter(|_| self.used < self.count) {
            return Some((target, Step::Place));
        }
        let lacking = (self.used + self.waiting.len()).saturating_sub(self.count);
        if lacking == 0 {
            return self.evicted.first().map(|&target| (target, Step::Spare));
        }
        if let Some(&target) = self.kept_for_twins.first().filter(|_| lacking > self.freeing) {
            return Some((target, Step::StopWaiting));
        }
        let &(rank, target) = self.evictable.first()?;
        let is_outranked = rank.is_none() || first.is_some_and(|(first, _)| first.class > Class::Held);
        (lacking > self.freeing && is_outranked).then_some((target, Step::Evict))
    }
}

/// Whether a crash now would lose it. The ledger gives back only what the saved rules make of an attack or an order.
fn must_wait(entry: &Entry, effects: &Effects) -> bool {
    let is_in_ledger = entry.desired.wanted.as_ref().is_some_and(|wanted| wanted.ground == Ground::Ledger);
    entry.sent.is_some()
        && entry.waits_for_facts > Some(effects.facts_saved)
        && !(is_in_ledger && effects.has_saved_rules())
}
