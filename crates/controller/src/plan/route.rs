//! One route or rule at one output: who wants it, and what the output has been told.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwatch_model::attack::AttackId;
use floodwatch_model::mitigation::{Action, DiversionState};
use floodwatch_model::time::Mono;
use ipnet::IpNet;
use smol_str::SmolStr;

use crate::event::{Cause, Ending, Measure, Route, Target};
use crate::state::{Sent, Victim};

const FIRST_REMINDER: Duration = Duration::from_secs(1);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
const MOST_ATTACKS: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    Victim(Victim),
    /// All the orders for a prefix.
    Orders(IpNet),
    /// An ordered blackhole around that prefix.
    Inside(IpNet),
}

/// Who gets a place in a budget.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    pub class: Class,
    /// Of the peak, which never falls. So two attacks do not take turns at one place.
    pub bps: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// A liar can make one up, so it displaces nothing.
    #[default]
    Unconfirmed,
    /// It keeps a route that is in force, and asks for no new one.
    Held,
    Open,
    Ordered,
}

impl Rank {
    /// A withdrawal lets a flood through, so an attack yields only to one of twice its size.
    pub fn displaces(self, other: Self) -> bool {
        self.class > other.class
            || (self.class == Class::Open && other.class == Class::Open && self.bps / 2 > other.bps)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Want {
    pub rank: Rank,
    /// Whether the victim's attack has ended.
    pub is_over: bool,
    /// Whether it counts only while just that is in force.
    pub only_keeps: bool,
    /// Whether an order only reaches it from a wider prefix. That takes no place from another attack.
    pub is_extension: bool,
    pub cause: Cause,
    /// Whether its hold is over, so that the key of its cause may have been used.
    pub is_spent: bool,
    pub attack: Option<AttackId>,
    /// An attack that keeps a rule which does not match all of it. The rule is not listed for that.
    pub unmatched: Option<AttackId>,
    pub customer: Option<SmolStr>,
    pub by: Option<SmolStr>,
}

/// Why a want went.
#[derive(Clone, Debug, Default)]
pub struct Reason {
    pub words: String,
    /// None if it is this controller's own doing.
    pub ending: Option<Ending>,
    /// Whether a person has ended the order that wanted it.
    pub is_ordered: bool,
}

impl Reason {
    pub fn over(words: impl Into<String>) -> Self {
        Self { words: words.into(), ending: Some(Ending::Over), is_ordered: false }
    }

    pub fn own(words: &str) -> Self {
        Self { words: words.into(), ending: None, is_ordered: false }
    }
}

/// When an output first and last acknowledged something.
#[derive(Clone, Copy, Debug)]
pub struct Told {
    first: Mono,
    last: Mono,
}

impl Told {
    pub fn again(before: Option<Self>, now: Mono) -> Self {
        Self { first: before.map_or(now, |before| before.first), last: now }
    }

    /// The gaps double up to `repeat`. A withdrawal or a clear from before may still be on its way, from a
    /// slower controller, and is then undone within about as long as it was late.
    pub fn due(self, repeat: Duration) -> Mono {
        self.last + self.last.since(self.first).max(FIRST_REMINDER).min(repeat)
    }
}

/// A delivery has failed, and waits for its next try.
#[derive(Clone, Copy, Debug)]
pub struct Retry {
    pub due: Mono,
    pause: Duration,
}

impl Retry {
    pub fn again(before: Option<Self>, now: Mono) -> Self {
        let pause = before.map_or(FIRST_PAUSE, |before| (2 * before.pause).min(LONGEST_PAUSE));
        Self { due: now + pause, pause }
    }
}

/// What an output is told first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// A new route, or the withdrawal that makes room for one.
    New,
    /// A route that the output may have lost in a restart.
    Restore,
    Withdraw,
    Retry,
    /// The withdrawal of what only another controller can have announced.
    Sweep,
    Remind,
}

#[derive(Debug, Default)]
pub struct Entry {
    pub wants: BTreeMap<(Source, Measure), Want>,
    pub sent: Option<Sent>,
    /// For the cause in `sent`, or for an earlier one.
    pub told: Option<(Cause, Told)>,
    /// Whether the output has yet to acknowledge it for the first time.
    pub is_new: bool,
    /// Whether the output is known not to have it, or to be down, since it last acknowledged it.
    pub is_lost: bool,
    /// Whether the output cannot have it, unless by the try that is under way.
    pub is_untouched: bool,
    /// Whether a hold keeps a diversion that is not in force as such: an order has put a blackhole in its place, or
    /// it is what is left of a wider one. So too for a rule that is narrowed, or gets another rate.
    pub covers_diversion: bool,
    /// Whether it must make room, though it is wanted.
    pub is_displaced: bool,
    /// It is not announced until so many facts are saved.
    pub waits_for: Option<u64>,
    /// Whether damage to the state may have taken who wants it. It stays until the plan has caught up.
    pub is_unclaimed: bool,
    pub is_in_flight: bool,
    /// Whether the output was reset or replaced after the last event had left.
    pub is_overtaken: bool,
    pub retry: Option<Retry>,
    /// Why the last want went.
    pub reason: Option<Reason>,
}

impl Entry {
    /// Whether it counts towards the budget.
    pub fn has_place(&self) -> bool {
        self.sent.as_ref().is_some_and(|sent| sent.since_ms.is_some())
    }

    fn counted(&self) -> impl Iterator<Item = (Measure, &Want)> {
        let all = self.wants.iter().map(|(&(_, measure), want)| (measure, want));
        all.filter(|&(measure, want)| self.asks(measure, want) || Some(measure) == self.earned())
    }

    /// What is in force, unless only by an order. A hold may keep that.
    pub fn earned(&self) -> Option<Measure> {
        let sent = self.sent.as_ref().filter(|sent| self.has_place() && !sent.is_only_ordered)?;
        Some(sent.route.measure)
    }

    /// Call it after each change. What `is_new` in its place has been earned only if a victim asks for it.
    pub fn note_earner(&mut self, is_new: bool) {
        let Some(sent) = &self.sent else { return };
        let own = self.wants.iter().filter(|((_, measure), _)| *measure == sent.route.measure);
        let (orders, victims): (Vec<_>, Vec<_>) =
            own.partition(|(_, want)| want.rank.class == Class::Ordered);
        let is_only_ordered = match is_new || sent.is_only_ordered {
            true => self.is_leaving() || !victims.iter().any(|(_, want)| self.asks(sent.route.measure, want)),
            false => victims.is_empty() && !orders.is_empty(),
        };
        self.sent.iter_mut().for_each(|sent| sent.is_only_ordered = is_only_ordered);
    }

    fn asks(&self, measure: Measure, want: &Want) -> bool {
        !want.only_keeps || (self.covers_diversion && measure.action != Action::Blackhole)
    }

    /// Call it after each change, before what is sent follows the wants.
    pub fn note_cover(&mut self) {
        let is_for_victim = |(source, measure): &(Source, Measure)| {
            matches!(source, Source::Victim(_)) && measure.action != Action::Blackhole
        };
        let is_under_order = self.best().is_some_and(|(measure, want)| {
            want.rank.class == Class::Ordered && measure.action == Action::Blackhole
        });
        // The blackhole may hide the flood, so an attack that begins beneath it needs its hold too.
        self.covers_diversion |= is_under_order && self.has_place() && self.is_diverted_for_victim();
        match self.earned() {
            Some(Measure { action: Action::Divert, .. }) => self.covers_diversion = is_under_order,
            Some(rule @ Measure { action: Action::Flowspec, .. }) => {
                self.covers_diversion &= self.best().is_some_and(|(measure, _)| measure != rule);
            }
            _ => {}
        }
        self.covers_diversion &= self.wants.keys().any(is_for_victim);
        self.sent.iter_mut().for_each(|sent| sent.covers_diversion = self.covers_diversion);
    }

    /// A person's order goes before any policy, and then the sterner measure.
    pub fn best(&self) -> Option<(Measure, &Want)> {
        self.counted().max_by_key(|(measure, want)| {
            (want.rank.class == Class::Ordered, measure.action, Reverse(measure.rate_bps), want.rank)
        })
    }

    pub fn is_diverted_for_victim(&self) -> bool {
        self.counted()
            .any(|(measure, want)| measure.action == Action::Divert && want.rank.class != Class::Ordered)
    }

    pub fn rank(&self) -> Option<Rank> {
        let least = Rank { class: Class::Held, bps: 0 };
        self.counted().map(|(_, want)| if want.is_extension { least } else { want.rank }).max()
    }

    /// Whether it is to be announced if it is not in force.
    pub fn is_live(&self) -> bool {
        self.wants.iter().any(|(&(_, measure), want)| self.asks(measure, want))
    }

    fn is_spared(&self) -> bool {
        self.is_unclaimed && !self.is_displaced && self.reason.is_none() && self.best().is_none()
    }

    /// Whether what was sent must be withdrawn.
    pub fn is_leaving(&self) -> bool {
        let Some(sent) = &self.sent else { return false };
        match self.best() {
            Some((measure, _)) => self.has_place() && (self.is_displaced || measure != sent.route.measure),
            None => {
                !(self.is_spared() && self.has_place() && sent.may_be_in_force() && sent.ending.is_none())
            }
        }
    }

    /// What to say of it now. Its cause never goes back, so a withdrawal is as new as every announcement.
    pub fn route(&self, target: Target) -> Option<Route> {
        let ((measure, best), sent) = (self.best()?, self.sent.as_ref().map(|sent| &sent.route));
        let causes = self.counted().filter(|(_, want)| !want.is_spent);
        let causes = causes.map(|(_, want)| &want.cause).chain(sent.map(|sent| &sent.cause));
        let mut attacks = sent.map(|sent| sent.attacks.clone()).unwrap_or_default();
        attacks.retain(|id| self.wants.values().all(|want| want.unmatched.as_ref() != Some(id)));
        attacks.extend(self.wants.values().filter_map(|want| want.attack.clone()));
        attacks.sort_by(|a, b| (a.seq, a).cmp(&(b.seq, b)));
        attacks.dedup();
        // The oldest go, but first those that have ended.
        let open = BTreeSet::from_iter(
            self.wants.values().filter(|own| !own.is_over).filter_map(|own| own.attack.as_ref()),
        );
        let excess = attacks.len().saturating_sub(MOST_ATTACKS);
        attacks.extract_if(.., |id| !open.contains(id)).take(excess).for_each(drop);
        attacks.drain(..attacks.len().saturating_sub(MOST_ATTACKS));
        let customer =
            best.customer.clone().or_else(|| self.wants.values().find_map(|want| want.customer.clone()));
        let in_force = sent.filter(|sent| self.has_place() && sent.measure == measure);
        let by = in_force.map_or(&best.by, |sent| &sent.by).clone();
        Some(Route {
            target,
            measure,
            cause: causes.max().unwrap_or(&best.cause).clone(),
            attacks,
            customer,
            by,
        })
    }

    /// Keeps the cause and the attacks of what is in force up to date.
    pub fn follow_wants(&mut self, target: Target) {
        let route = self.route(target).filter(|_| self.has_place() && !self.is_leaving());
        self.sent.iter_mut().zip(route).for_each(|(sent, route)| sent.route = route);
    }

    /// Its withdrawal is done, or needs no doing. Returns what it was.
    pub fn drop_sent(&mut self) -> Option<Sent> {
        let mut gone = self.sent.take()?;
        (self.sent, self.is_displaced) = (gone.beside.take().map(|beside| *beside), false);
        Some(gone)
    }

    /// What must be sent for it next, and from when.
    pub fn job(&self, repeat: Duration) -> Option<(Urgency, Mono)> {
        let sent =
            self.sent.as_ref().filter(|_| !self.is_in_flight && (self.has_place() || self.is_leaving()))?;
        let at_once = Mono::default();
        Some(match (&self.retry, &self.told) {
            _ if self.waits_for.is_some() && !self.is_leaving() => return None,
            (Some(retry), _) => (Urgency::Retry, retry.due),
            _ if self.is_spared() && self.is_leaving() => return None,
            _ if !self.has_place() => (Urgency::Sweep, at_once),
            _ if self.is_leaving() && self.best().is_some() => (Urgency::New, at_once),
            _ if self.is_leaving() => (Urgency::Withdraw, at_once),
            (_, None) => (if self.is_new { Urgency::New } else { Urgency::Restore }, at_once),
            (_, Some((cause, _))) if *cause != sent.route.cause => (Urgency::Remind, at_once),
            (_, Some((_, told))) => (Urgency::Remind, told.due(repeat)),
        })
    }

    /// None if there is nothing to show.
    pub fn state(&self) -> Option<DiversionState> {
        Some(match self.has_place() {
            true if self.is_spared() && self.is_leaving() => DiversionState::Held,
            true if self.is_leaving() => DiversionState::Withdrawing,
            true if self.told.is_none() && (self.is_new || self.is_lost || self.retry.is_some()) => {
                DiversionState::Sending
            }
            true if self.counted().any(|(_, want)| !want.is_over) => DiversionState::Announced,
            true => DiversionState::Held,
            false if self.is_live() => DiversionState::Queued,
            false => return None,
        })
    }
}
