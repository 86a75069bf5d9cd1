//! What one output is sent next, and when.
//!
//! Deliveries go one at a time, since a script may not bear company. One that takes long is left to run
//! beside the next, so that it starves no other.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::mitigation::OutputStatus;
use floodwatch_model::time::Mono;
use smol_str::SmolStr;

use super::effects::Effects;
use super::reports::Reports;
use super::route::Urgency;
use super::table::Table;
use crate::event::{Event, News};
use crate::rules::{Profile, Verdicts};

/// How long a delivery has the output to itself.
const PATIENCE: Duration = Duration::from_millis(250);
/// However many events are due, an output that is down is tried only this often.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);
/// The pace allows this much of itself at once.
const BURST: Duration = Duration::from_secs(1);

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
    /// Whether the far end has no route in force.
    pub is_down: bool,
    /// Whether the far end keeps the route for another controller.
    pub is_kept: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Turn {
    Route(Urgency),
    Verdict,
}

/// Of one rank, what has been due for longest goes first, so that retries starve nothing.
const TURNS: [&[Turn]; 5] = [
    &[Turn::Route(Urgency::New)],
    &[Turn::Route(Urgency::Restore)],
    &[Turn::Route(Urgency::Withdraw)],
    &[Turn::Verdict, Turn::Route(Urgency::Retry), Turn::Route(Urgency::Remind)],
    &[Turn::Route(Urgency::Sweep)],
];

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
    began: Mono,
    is_new: bool,
    is_retry: bool,
}

#[derive(Debug)]
pub struct Outlet {
    name: SmolStr,
    pub profile: Profile,
    repeat: Duration,
    pub table: Table,
    pub reports: Option<Reports>,
    flights: BTreeMap<u64, Flight>,
    /// Whether the last delivery was. The next then goes last, since verdicts may come faster than they are taken.
    was_verdict: bool,
    /// But not before they have had as much time as the last route took.
    verdicts_until: Mono,
    /// Until when retries must wait, until when all that is not new must, and until when everything must.
    retries_from: Mono,
    paused_until: Mono,
    closed_until: Mono,
    /// When the routes that have been sent would all have gone, at an even pace.
    paced_until: Mono,
    error: Option<String>,
}

impl Outlet {
    pub fn new(name: SmolStr, profile: Profile, repeat: Duration) -> Self {
        let (flights, paused_until, closed_until, paced_until, error, reports) = Default::default();
        let table = Table::new(name.clone());
        let mut outlet = Self {
            name,
            profile: profile.clone(),
            repeat,
            table,
            reports,
            flights,
            was_verdict: false,
            verdicts_until: paused_until,
            retries_from: paused_until,
            paused_until,
            closed_until,
            paced_until,
            error,
        };
        outlet.configure(profile, repeat);
        outlet
    }

    pub fn configure(&mut self, profile: Profile, repeat: Duration) {
        self.table.configure(&profile, repeat);
        if profile.receiver != self.profile.receiver {
            self.closed_until = Mono::default();
        }
        let kept = self.reports.take().filter(|reports| reports.which == profile.verdicts);
        let new = || {
            (profile.verdicts != Verdicts::None).then(|| Reports::new(self.name.clone(), profile.verdicts))
        };
        self.reports = kept.or_else(new);
        (self.profile, self.repeat) = (profile, repeat);
    }

    /// `ticket` must be new.
    pub fn next(&mut self, ticket: u64, effects: &mut Effects) -> Option<Delivery> {
        let now = effects.now.mono;
        let ready = |turn| Some((turn, self.due(turn).filter(|due| due.at <= now)?));
        let first = TURNS.into_iter().find_map(|rank| {
            let turns = rank
                .iter()
                .filter(|&&turn| turn != Turn::Verdict || !self.was_verdict || now < self.verdicts_until);
            turns.filter_map(|&turn| ready(turn)).min_by_key(|(_, due)| due.since)
        });
        let (turn, Due { is_retry, .. }) = first.or_else(|| ready(Turn::Verdict))?;
        self.was_verdict = turn == Turn::Verdict;
        let event = match turn {
            Turn::Verdict => self.reports.as_mut()?.start(self.repeat)?,
            Turn::Route(urgency) => {
                self.paced_until = self.paced_until.max(now) + self.gap();
                self.table.start(urgency, effects)?
            }
        };
        self.flights
            .insert(ticket, Flight { began: now, is_new: turn == Turn::Route(Urgency::New), is_retry });
        Some(Delivery { output: self.name.clone(), ticket, event })
    }

    /// When `next` has something, unless an outcome comes first.
    pub fn next_timer(&self) -> Option<Mono> {
        TURNS.into_iter().flatten().filter_map(|&turn| self.due(turn)).map(|due| due.at).min()
    }

    fn gap(&self) -> Duration {
        Duration::from_secs(1) / self.profile.pace
    }

    fn due(&self, turn: Turn) -> Option<Due> {
        let (since, paced, is_retry) = match turn {
            Turn::Verdict => {
                let (due, _, has_failed, _) = self.reports.as_ref()?.first(self.repeat)?;
                (due, Mono::default(), has_failed)
            }
            Turn::Route(urgency) => {
                // What can wait leaves half of a burst to what cannot.
                let burst = if urgency <= Urgency::Retry { BURST } else { BURST / 2 };
                let paced = Mono(self.paced_until.0.saturating_sub(burst.saturating_sub(self.gap())));
                (self.table.due(urgency)?, paced, urgency == Urgency::Retry)
            }
        };
        let is_new = turn == Turn::Route(Urgency::New);
        let (most, retries) =
            (self.profile.max_parallel, self.flights.values().filter(|own| own.is_retry).count());
        let old = self.flights.values().filter(|flight| !flight.is_new).count();
        // Half of the room is kept for new routes, and half of the rest for what has not failed yet.
        let is_full = self.flights.len() >= most
            || (!is_new && old >= most.div_ceil(2))
            || (is_retry && retries >= most.div_ceil(4));
        let waits = self.flights.values().filter(|own| !is_new || !(self.profile.overlaps || own.is_retry));
        let alone = waits.map(|flight| flight.began + PATIENCE).max().unwrap_or_default();
        let paused = if is_new { Mono::default() } else { self.paused_until };
        let retries_from = if is_retry { self.retries_from } else { Mono::default() };
        let at = since.max(paced).max(alone).max(paused).max(retries_from).max(self.closed_until);
        (!is_full).then_some(Due { at, since, is_retry })
    }

    pub fn on_outcome(&mut self, delivery: &Delivery, outcome: Result<(), Failure>, effects: &mut Effects) {
        let (Some(flight), now) = (self.flights.remove(&delivery.ticket), effects.now.mono) else { return };
        match (&delivery.event.news, &mut self.reports) {
            (News::Verdict(verdict), Some(reports)) => reports.on_outcome(verdict, outcome.is_ok(), effects),
            (news, _) => {
                self.verdicts_until = now + now.since(flight.began);
                self.table.on_outcome(news, outcome.as_ref().err(), effects);
            }
        }
        let Err(Failure { why, retry_after, is_down, is_kept, .. }) = outcome else { return };
        // One that hung has had its pause already.
        let pause = PAUSE_AFTER_FAILURE.saturating_sub(now.since(flight.began));
        // That something fails again says nothing of the rest.
        *(if flight.is_retry { &mut self.retries_from } else { &mut self.paused_until }) = now + pause;
        // A kept route, or no session for one family, says nothing of the others, and is answered at once.
        let closed_for =
            retry_after.or((flight.is_new && !is_down && !is_kept).then_some(pause)).unwrap_or_default();
        (self.closed_until, self.error) = (self.closed_until.max(now + closed_for), Some(why));
    }

    pub fn status(&self) -> OutputStatus {
        let (routes, rules, queued) = self.table.load();
        let is_failing = self.table.is_failing()
            || self.reports.as_ref().is_some_and(Reports::is_failing)
            || self.flights.values().any(|flight| flight.is_retry);
        OutputStatus {
            name: self.name.clone(),
            kind: self.profile.kind.into(),
            routes,
            max_routes: self.profile.max_routes,
            rules,
            max_rules: self.profile.max_rules,
            queued,
            error: self.error.clone().filter(|_| is_failing),
        }
    }
}
