//! What one output is sent next, and when.
//!
//! Events go one at a time, since a script may not bear company. One that takes long is left to run
//! beside the next, so that it starves no other.

use std::time::Duration;

use floodwatch_model::mitigation::OutputStatus;
use floodwatch_model::time::Mono;
use smol_str::SmolStr;

use super::Stage;
use super::alerts::Alerts;
use super::entry::Urgency;
use super::register::Register;
use super::reports::Reports;
use super::timers::{BURST, Bulletin, Pacer};
use crate::effects::Effects;
use crate::event::{ALERT_LIFETIME, Event, News};
use crate::rules::{Destination, Profile, Verdicts};

/// How long a delivery has the output to itself.
const PATIENCE: Duration = Duration::from_millis(250);
/// However many events are due, an output that is down is tried only this often.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);
/// An alert outlives three renewals that fail, as Prometheus's do.
const RENEWALS_IN_LIFETIME: u32 = 4;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delivery {
    pub output: SmolStr,
    ticket: u64,
    pub event: Event,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Failure {
    pub why: String,
    /// The far end has asked to be left alone for so long.
    pub retry_after: Option<Duration>,
    /// Whether it is certain that the far end did not act on it.
    pub is_refusal: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Turn {
    Route(Urgency),
    Verdict,
    /// The victims' alerts, or `sync`.
    Bulletin,
}

/// Of one rank, what has been due for longest goes first, so that retries starve nothing.
const TURNS: [&[Turn]; 5] = [
    &[Turn::Route(Urgency::New)],
    &[Turn::Route(Urgency::Restore)],
    &[Turn::Route(Urgency::Withdraw)],
    &[STRAY],
    &[Turn::Verdict, Turn::Bulletin, Turn::Route(Urgency::Retry), Turn::Route(Urgency::Remind)],
];
/// A stray may be a blackhole that was sent just before a crash, or one of thousands that never were. So strays get every
/// second turn that no withdrawal or new route needs.
const STRAY: Turn = Turn::Route(Urgency::Stray);
/// An output that is sent tables has no other jobs.
const BATCHED: [Urgency; 3] = [Urgency::New, Urgency::Restore, Urgency::Withdraw];

/// When a turn can be taken.
#[derive(Clone, Copy, Debug)]
struct Due {
    at: Mono,
    /// When it would have been, were the output idle.
    since: Mono,
    is_retry: bool,
}

#[derive(Debug)]
struct Flight {
    ticket: u64,
    began: Mono,
    is_new: bool,
    is_retry: bool,
}

#[derive(Debug)]
pub struct Outlet {
    pub name: SmolStr,
    pub profile: Profile,
    /// None in a dry run.
    pub destination: Option<Destination>,
    pub register: Register,
    pub reports: Option<Reports>,
    pub alerts: Option<Alerts>,
    repeat: Duration,
    bulletin: Bulletin,
    pacer: Pacer,
    flights: Vec<Flight>,
    pauses: Pauses,
    error: Option<String>,
}

#[derive(Debug, Default)]
struct Pauses {
    /// Whether the last delivery was a verdict. The next then goes last, since they may come faster than they are taken.
    was_verdict: bool,
    was_stray: bool,
    /// But verdicts do not go last before they have had as much time as the last route took.
    verdicts_first_until: Mono,
    retries_until: Mono,
    all_but_new_until: Mono,
    all_until: Mono,
}

impl Outlet {
    pub fn new(name: SmolStr, profile: Profile, repeat: Duration, effects: &mut Effects) -> Self {
        let mut outlet = Self {
            name: name.clone(),
            profile: profile.clone(),
            destination: None,
            register: Register::default(),
            reports: None,
            alerts: None,
            repeat,
            bulletin: Bulletin::default(),
            pacer: Pacer::default(),
            flights: Vec::new(),
            pauses: Pauses::default(),
            error: None,
        };
        outlet.configure(name, profile, repeat, effects);
        outlet
    }

    /// The receiver stays the same.
    pub fn configure(&mut self, name: SmolStr, profile: Profile, repeat: Duration, effects: &mut Effects) {
        self.register.configure(name.clone(), &profile, repeat, effects);
        match (&mut self.reports, profile.verdicts) {
            (reports, Verdicts::None) => *reports = None,
            (Some(reports), which) if reports.which == which => reports.trail.rename(name.clone(), effects),
            (reports, which) => *reports = Some(Reports::new(name.clone(), which)),
        }
        self.repeat = repeat;
        if let Some(critical_bps) = profile.critical_bps {
            self.alerts.get_or_insert_default().critical_bps = critical_bps;
            self.repeat = repeat.min(ALERT_LIFETIME / RENEWALS_IN_LIFETIME);
        }
        (self.name, self.profile) = (name, profile);
    }

    /// The output is reached in another way, or would be told things differently. So it is told everything again.
    pub fn repeat_all(&mut self, effects: &mut Effects) {
        self.register.repeat_now(None, effects);
        self.bulletin = Bulletin::default();
        if let Some(reports) = &mut self.reports {
            reports.forget(effects.now.mono);
        }
    }

    /// The next event. `ticket` must be new.
    pub fn next(&mut self, ticket: u64, effects: &mut Effects) -> Option<Delivery> {
        let now = effects.now.mono;
        let ready = |turn| Some((turn, self.due(turn).filter(|due| due.at <= now)?));
        let goes_last = |turn| {
            turn == Turn::Verdict && self.pauses.was_verdict && self.pauses.verdicts_first_until <= now
                || turn == STRAY && self.pauses.was_stray
        };
        let first = TURNS.into_iter().find_map(|rank| {
            let turns = rank.iter().filter(|&&turn| !goes_last(turn));
            turns.filter_map(|&turn| ready(turn)).min_by_key(|(_, due)| due.since)
        });
        let (turn, Due { is_retry, .. }) = first.or_else(|| ready(STRAY)).or_else(|| ready(Turn::Verdict))?;
        (self.pauses.was_verdict, self.pauses.was_stray) = (turn == Turn::Verdict, turn == STRAY);
        let event = match turn {
            Turn::Verdict => self.reports.as_mut()?.start(self.repeat)?,
            Turn::Bulletin => {
                self.bulletin.start(self.bulletin_revision()?);
                Event::new(match &mut self.alerts {
                    Some(alerts) => News::Alerts(alerts.start_post(effects.now.wall)),
                    None => News::Sync(self.register.sync(effects)),
                })
            }
            Turn::Route(urgency) => {
                self.pacer.on_sent(self.profile.pace, now);
                self.register.start(urgency, effects)?
            }
        };
        self.flights.push(Flight { ticket, began: now, is_new: turn == Turn::Route(Urgency::New), is_retry });
        Some(Delivery { output: self.name.clone(), ticket, event })
    }

    pub fn has_flights(&self) -> bool {
        !self.flights.is_empty()
    }

    /// When `next` has something, unless an outcome comes first.
    pub fn next_timer(&self) -> Option<Mono> {
        TURNS.into_iter().flatten().filter_map(|&turn| self.due(turn)).map(|due| due.at).min()
    }

    /// For an output that is sent tables: starts all its jobs, or all that its pace allows.
    ///
    /// A peer is sent a batch's withdrawals first. So a difference that announces anything withdraws only what must make
    /// room for that, and a route that replaces others is in force before they go.
    pub fn start_batch(&mut self, is_snapshot: bool, is_paced: bool, effects: &mut Effects) -> Vec<News> {
        let (now, pace) = (effects.now.mono, self.profile.pace);
        // Another output of the same peer may have taken over its budget, and must find the room free.
        let used = self.register.used();
        let fits = used.routes <= self.profile.max_routes && used.rules <= self.profile.max_rules;
        let is_paced = is_paced && fits;
        let (mut batch, mut has_announced) = (Vec::new(), false);
        while !is_paced || self.pacer.next_at(pace, BURST) <= now {
            self.register.fill_places(effects);
            let can_wait = |urgency| urgency == Urgency::Withdraw && has_announced && fits && !is_snapshot;
            let mut urgencies = BATCHED.into_iter().filter(|&urgency| !can_wait(urgency));
            let Some(event) = urgencies.find_map(|urgency| self.register.start(urgency, effects)) else {
                break;
            };
            has_announced |= matches!(event.news, News::Announce(_));
            batch.push(event.news);
            if is_paced {
                self.pacer.on_sent(pace, now);
            }
        }
        batch
    }

    /// When `start_batch` has something.
    pub fn next_batch_at(&self) -> Option<Mono> {
        let has_job = BATCHED.into_iter().any(|urgency| self.register.due(urgency).is_some());
        has_job.then(|| self.pacer.next_at(self.profile.pace, BURST))
    }

    /// None if there is no bulletin to send.
    fn bulletin_revision(&self) -> Option<u64> {
        let stage = self.register.stage();
        match &self.alerts {
            Some(alerts) => (stage >= Stage::Reading && alerts.has_news()).then_some(alerts.revision),
            None => (stage == Stage::Current && self.profile.syncs).then_some(0),
        }
    }

    fn due(&self, turn: Turn) -> Option<Due> {
        let most = self.profile.max_parallel;
        if self.flights.len() >= most {
            return None;
        }
        let (since, paced, is_retry) = match turn {
            Turn::Verdict => {
                let (due, _, has_failed, _) = self.reports.as_ref()?.first(self.repeat)?;
                (due, Mono::default(), has_failed)
            }
            Turn::Bulletin => {
                let due = self.bulletin.due(self.bulletin_revision()?, self.repeat)?;
                (due, Mono::default(), self.bulletin.retry.is_some())
            }
            // A `sync` that arrived after the withdrawal would bring the route back.
            Turn::Route(urgency) if self.bulletin.is_in_flight() && self.register.withdraws(urgency) => {
                return None;
            }
            Turn::Route(urgency) => {
                // What can wait leaves half of a burst to what cannot.
                let burst = if urgency <= Urgency::Retry { BURST } else { BURST / 2 };
                let paced = self.pacer.next_at(self.profile.pace, burst);
                (self.register.due(urgency)?, paced, urgency == Urgency::Retry)
            }
        };
        let is_new = turn == Turn::Route(Urgency::New);
        let retries = || self.flights.iter().filter(|flight| flight.is_retry).count();
        let old = || self.flights.iter().filter(|flight| !flight.is_new).count();
        // Half of the room is kept for new routes, and half of the rest for what has not failed yet.
        let is_full = (!is_new && old() >= most.div_ceil(2)) || (is_retry && retries() >= most.div_ceil(4));
        let waits = self.flights.iter().filter(|own| !is_new || !(self.profile.overlaps || own.is_retry));
        let alone = waits.map(|flight| flight.began + PATIENCE).max().unwrap_or_default();
        let paused = if is_new { Mono::default() } else { self.pauses.all_but_new_until };
        let retries_from = if is_retry { self.pauses.retries_until } else { Mono::default() };
        let at = since.max(paced).max(alone).max(paused).max(retries_from).max(self.pauses.all_until);
        (!is_full).then_some(Due { at, since, is_retry })
    }

    /// It ignores a delivery that is not its own.
    pub fn on_outcome(&mut self, delivery: &Delivery, outcome: &Result<(), Failure>, effects: &mut Effects) {
        let Some(place) = self.flights.iter().position(|own| own.ticket == delivery.ticket) else { return };
        let (flight, now) = (self.flights.swap_remove(place), effects.now.mono);
        match &delivery.event.news {
            News::Verdict(verdict) => {
                if let Some(reports) = &mut self.reports {
                    reports.on_outcome(verdict, outcome.is_ok(), effects);
                }
            }
            news @ (News::Announce(_) | News::Withdraw(..)) => {
                self.pauses.verdicts_first_until = now + now.since(flight.began);
                self.register.on_outcome(news, outcome.as_ref().err(), effects);
            }
            news @ (News::Sync(_) | News::Alerts(_)) => {
                self.bulletin.on_outcome(outcome.is_ok(), now);
                if let (News::Alerts(posted), Some(alerts), Ok(())) = (news, &mut self.alerts, outcome) {
                    alerts.on_posted(posted);
                }
            }
        }
        let Err(Failure { why, retry_after, .. }) = outcome else { return };
        // A delivery that hung has had its pause already.
        let pause = PAUSE_AFTER_FAILURE.saturating_sub(now.since(flight.began));
        // That something fails again says nothing of the rest.
        if flight.is_retry {
            self.pauses.retries_until = now + pause;
        } else {
            self.pauses.all_but_new_until = now + pause;
        }
        let closed_for = retry_after.or(flight.is_new.then_some(pause)).unwrap_or_default();
        self.pauses.all_until = self.pauses.all_until.max(now + closed_for);
        self.error = Some(why.clone());
    }

    pub fn status(&self) -> OutputStatus {
        let used = self.register.used();
        let is_failing = self.register.due(Urgency::Retry).is_some()
            || self.reports.as_ref().is_some_and(Reports::is_failing)
            || (self.bulletin.retry.is_some() && self.bulletin_revision().is_some())
            || self.flights.iter().any(|flight| flight.is_retry);
        OutputStatus {
            name: self.name.clone(),
            kind: self.profile.kind.into(),
            routes: used.routes,
            max_routes: self.profile.max_routes,
            rules: used.rules,
            max_rules: self.profile.max_rules,
            queued: self.register.queued(),
            error: self.error.clone().filter(|_| is_failing),
            session: None,
        }
    }
}
