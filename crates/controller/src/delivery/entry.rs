//! One target at one output: what is desired, what the output may have, and so what it must be told.

use std::time::Duration;

use floodwatch_model::mitigation::{DiversionState, Taken};
use floodwatch_model::time::{Mono, UnixMs};
use ipnet::IpNet;

use super::Stage;
use super::timers::{Retry, Told};
use crate::event::{Cause, Ending, MAX_ATTACKS_LISTED, News, Route};
use crate::listing::Memo;
use crate::planner::{Desired, Reason, Wanted};
use crate::state::Sent;

#[derive(Debug, Default)]
pub struct Entry {
    pub desired: Desired,
    /// Why less is desired than before.
    pub reason: Option<Reason>,
    /// It has a place in the budget from before it is announced until its withdrawal is acknowledged.
    pub sent: Option<Sent>,
    pub receipt: Receipt,
    pub tenure: Tenure,
    /// Whether an earlier run sent it. All the reasons for a route of this run are known, so none is merely tolerated.
    pub is_inherited: bool,
    /// Whether the last run reported it for a cause that the folder lacks. The end of the folder's cause then says nothing.
    pub has_unread_cause: bool,
    /// What only another controller, or a run that left no record, can have announced: one route for each action.
    pub strays: Vec<Sent>,
    /// Another action that the last run reported. It takes the place of `sent` once nothing is under way.
    pub reported: Option<Box<Sent>>,
    /// Whether it was announced when another controller may already have withdrawn it.
    pub may_be_revived: bool,
    pub flight: Flight,
    pub retry: Option<Retry>,
    /// It is not announced until so many facts are saved.
    pub waits_for_facts: Option<u64>,
    /// It is not announced until a senior controller is known to have it too, or to have left room for it.
    pub waits_for_senior: bool,
    /// Whether only a controller that follows other regions still wants it. Its withdrawal waits for that.
    pub is_needed_by_twin: bool,
    /// Whether it has changed since its row was made.
    pub is_unlisted: bool,
}

/// Whether the output has what is in `sent`.
#[derive(Debug, Default)]
pub enum Receipt {
    /// It cannot have it, unless by the try that is under way.
    #[default]
    Untouched,
    Unknown,
    /// It may have had it before a restart or a change of attributes, and must be told again.
    Presumed,
    /// It has acknowledged it for this cause.
    Told(Cause, Told),
}

/// The exceptions to the rule that a route stays just as long as it is desired.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Tenure {
    #[default]
    AsDesired,
    /// It was found at the start, with nothing that asks for it. It stays until the ledger has been read.
    Unclaimed,
    /// It is only held or tolerated, and its place is needed.
    Evicted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Flight {
    #[default]
    None,
    UnderWay,
    /// The output was reset after the event had left, so its acknowledgement counts for nothing.
    Overtaken,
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
    Stray,
    Remind,
}

impl Entry {
    fn is_tolerated(&self) -> bool {
        let sent = self.sent.as_ref().filter(|sent| self.is_inherited && !sent.is_only_ordered);
        let mut actions = self.desired.tolerated.iter().map(|route| route.measure.action);
        sent.is_some_and(|sent| actions.any(|action| action == sent.route.measure.action))
    }

    pub fn is_withdrawal_begun(&self) -> bool {
        self.sent.as_ref().is_some_and(|sent| sent.ending.is_some())
    }

    pub fn announceable(&self, stage: Stage) -> Option<&Wanted> {
        self.desired.wanted.as_ref().filter(|wanted| stage.permits(wanted))
    }

    /// Whether what was sent must be withdrawn.
    pub fn is_leaving(&self, stage: Stage) -> bool {
        let Some(Sent { route, .. }) = &self.sent else { return false };
        match (&self.desired.wanted, self.tenure) {
            _ if stage == Stage::Starting => false,
            (_, Tenure::Evicted) => true,
            (_, Tenure::Unclaimed) if stage != Stage::Current && self.announceable(stage).is_none() => false,
            (None, _) if stage != Stage::Current && self.has_unread_cause => false,
            (Some(wanted), _) => wanted.route.measure != route.measure,
            (None, _) => !self.is_tolerated(),
        }
    }

    /// Gives the wanted route a place, or that of the route which it replaces.
    pub fn place(&mut self, now: UnixMs) {
        let Some(wanted) = &self.desired.wanted else { return };
        // The time goes into the key of a withdrawal, so no two stays may share it.
        let since_ms = self.sent.as_ref().map_or(now, |old| now.max(UnixMs(old.since_ms.0 + 1)));
        self.receipt = if self.sent.is_some() { Receipt::Unknown } else { Receipt::Untouched };
        self.sent = Some(Sent::new(wanted.route.clone(), since_ms));
        (self.tenure, self.is_inherited, self.retry) = (Tenure::AsDesired, false, None);
    }

    /// Keeps causes and attacks up to date. A cause never goes back, so a withdrawal is as new as every announcement.
    pub fn follow_desired(&mut self) {
        for sent in self.sent.iter_mut().chain(&mut self.strays).filter(|sent| sent.ending.is_none()) {
            let action = sent.route.measure.action;
            for route in self.desired.suspicions(action) {
                sent.raise_cause(&route.cause);
            }
        }
        let is_tolerated = self.is_tolerated();
        let Some(sent) = self.sent.as_mut().filter(|sent| sent.ending.is_none()) else { return };
        let measure = sent.route.measure;
        for stray in self.strays.extract_if(.., |stray| stray.route.measure.action == measure.action) {
            sent.raise_cause(&stray.route.cause);
            if let Receipt::Untouched = self.receipt {
                (self.receipt, sent.is_refused) = (Receipt::Unknown, false);
            }
        }
        if let Some(wanted) = self.desired.wanted.as_ref().filter(|wanted| wanted.route.measure == measure) {
            sent.raise_cause(&wanted.route.cause);
            sent.merged_for.extend(wanted.merged_for.iter());
            sent.is_only_ordered = wanted.is_only_ordered && !is_tolerated;
            let Route { attacks, customer, .. } = &mut sent.route;
            customer.clone_from(&wanted.route.customer);
            // The attacks that it has served before stay listed, as far as there is room.
            attacks.retain(|id| !wanted.unmatched.contains(id) && !wanted.route.attacks.contains(id));
            attacks.extend(wanted.route.attacks.iter().cloned());
            attacks.drain(..attacks.len().saturating_sub(MAX_ATTACKS_LISTED));
            sent.route.sort_attacks();
        }
    }

    /// The place in `strays` of one that must be withdrawn now. A receiver may know only the prefix, so none is
    /// withdrawn while another action is in force.
    fn due_stray(&self, stage: Stage) -> Option<usize> {
        let is_free = stage == Stage::Current && self.sent.is_none() && self.desired.wanted.is_none();
        self.strays
            .iter()
            .position(|stray| is_free && self.desired.suspicions(stray.route.measure.action).next().is_none())
    }

    /// What must be sent for it next, and from when. With no `repeat`, the output needs no reminders.
    pub fn job(&self, stage: Stage, repeat: Option<Duration>) -> Option<(Urgency, Mono)> {
        if self.flight != Flight::None || self.is_needed_by_twin {
            return None;
        }
        let at_once = Mono::default();
        let job = match (&self.sent, &self.receipt) {
            (None, _) => self.due_stray(stage).map(|_| (Urgency::Stray, at_once))?,
            _ if self.is_leaving(stage) && self.desired.wanted.is_some() => (Urgency::New, at_once),
            _ if self.is_leaving(stage) => (Urgency::Withdraw, at_once),
            _ if self.announceable(stage).is_none() || self.waits_for_facts.is_some() => return None,
            _ if self.waits_for_senior => return None,
            (_, Receipt::Untouched | Receipt::Unknown) => (Urgency::New, at_once),
            (_, Receipt::Presumed) => (Urgency::Restore, at_once),
            (Some(sent), Receipt::Told(cause, told)) => {
                let due = told.due(repeat?);
                (Urgency::Remind, if *cause == sent.route.cause { due } else { at_once })
            }
        };
        Some(self.retry.map_or(job, |retry| (Urgency::Retry, retry.due)))
    }

    /// Starts its `job`.
    pub fn start(&mut self, stage: Stage) -> Option<News> {
        let (is_leaving, stray) = (self.is_leaving(stage), self.due_stray(stage));
        let sent = self.sent.as_mut().or(stray.and_then(|place| self.strays.get_mut(place)))?;
        self.flight = Flight::UnderWay;
        if !is_leaving && stray.is_none() {
            sent.is_refused = false;
            return Some(News::Announce(sent.route.clone()));
        }
        let shared = self.reason.as_ref().and_then(|reason| reason.ending);
        let shared = shared.filter(|_| self.desired.wanted.is_none() && self.tenure != Tenure::Evicted);
        let shared = shared.filter(|_| !self.may_be_revived);
        let ending = *sent.ending.get_or_insert(shared.unwrap_or(Ending::Own(sent.since_ms)));
        // Whatever the outcome, the output may no longer have it.
        self.receipt = Receipt::Unknown;
        Some(News::Withdraw(sent.route.clone(), ending))
    }

    /// None unless the output may have a route.
    pub fn memo(&self, stage: Stage, is_at_peer: bool) -> Option<Memo> {
        let &Sent { ref route, is_only_ordered, .. } = self.sent.as_ref().filter(|sent| !sent.is_refused)?;
        let held_until = self.desired.wanted.as_ref().and_then(|wanted| wanted.held_until);
        let is_wanted = stage == Stage::Current && self.desired.wanted.is_some() && !self.is_leaving(stage);
        Some(Memo { held_until, is_at_peer, is_wanted, is_only_ordered, ..Memo::of(route) })
    }

    /// The route to list, its state and the reason for that. It `is_carried` unless its BGP session is down.
    pub fn row(&self, stage: Stage, is_carried: bool) -> Option<(&Route, DiversionState, Option<&str>)> {
        let Desired { wanted, queued, .. } = &self.desired;
        let Some(Sent { route, taken_ms, .. }) = &self.sent else {
            let unread = self.announceable(stage).is_none().then_some("the ledger has not been read yet");
            let queued = queued.as_ref().map(|(route, why)| (&**route, DiversionState::Queued, Some(*why)));
            return wanted.as_ref().map(|wanted| (&wanted.route, DiversionState::Sending, unread)).or(queued);
        };
        if self.is_leaving(stage) {
            let why = match self.tenure {
                Tenure::Evicted => Some("its place in the budget was needed"),
                _ if self.is_needed_by_twin => Some("another controller still needs it at this receiver"),
                _ if wanted.is_some() => Some("another action replaces it"),
                _ => self.reason.as_ref().map(|reason| reason.words.as_str()),
            };
            return Some((route, DiversionState::Withdrawing, why));
        }
        let is_in_force = match self.receipt {
            Receipt::Untouched | Receipt::Unknown => false,
            Receipt::Presumed if *taken_ms == Taken::Never && wanted.is_some() => false,
            Receipt::Presumed => is_carried && self.retry.is_none(),
            Receipt::Told(..) => is_carried,
        };
        let partly = wanted.as_ref().filter(|wanted| wanted.is_partial).map(|_| match route.target.prefix {
            _ if route.target.filter.is_some() => {
                "a router may apply a rate limit first, which passes some of its packets"
            }
            IpNet::V4(_) => "partly diverted: some of its /24s are not announced",
            IpNet::V6(_) => "partly diverted: some of its /48s are not announced",
        });
        match wanted {
            Some(wanted) if is_in_force && !wanted.is_held => {
                Some((route, DiversionState::Announced, partly))
            }
            _ if is_in_force => Some((route, DiversionState::Held, partly)),
            Some(_) if self.waits_for_senior => {
                Some((route, DiversionState::Sending, Some("an older controller may need its place")))
            }
            Some(_) => {
                Some((route, DiversionState::Sending, self.waits_for_facts.map(|_| "it is not saved yet")))
            }
            None => None,
        }
    }
}
