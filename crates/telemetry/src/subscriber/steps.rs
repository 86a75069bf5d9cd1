//! Adds the senders' statements up to each customer's traffic in the last few minutes' steps.
//!
//! For each step and set of routers, only one sender's statements count: those of the twin that offers the most packets,
//! or of the one that delivers. So twins are never added, and one that was deaf or stalled leaves no dip.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use floodwatch_model::keys::Sender;
use floodwatch_model::time::{Mono, Now};

use crate::archive::Row;
use crate::load::{Account, Load, STEP_MS};
use crate::survey::Customers;
use crate::wire::{LATEST, Offer, Request, RouterSet, STATEMENT_ROWS};

/// How long a collector's offer waits for its twin's. Each greets once a second.
const TWIN_WAIT: Duration = Duration::from_millis(1500);
/// An offer that has not been repeated for this long gives way to the twin's.
const OFFER_LIFE: Duration = Duration::from_secs(4);
/// A lone vantage may lie, so it has few statements under way at once.
const MOST_LONE_FETCHES: usize = 4;
/// So many fit a request.
const MOST_PARTS_ASKED: usize = 400;

#[derive(Default)]
pub(super) struct Steps {
    steps: BTreeMap<u64, Step>,
    fetches: BTreeMap<(Sender, u32), Fetch>,
}

#[derive(Default)]
struct Step {
    sources: BTreeMap<RouterSet, Source>,
    loads: HashMap<Account, Load>,
    has_changed: bool,
}

enum Source {
    Choosing { since: Mono, offers: BTreeMap<Sender, (u64, Mono)> },
    Chosen { sender: Sender, taken: BTreeSet<u32> },
}

struct Fetch {
    offer: Offer,
    parts: BTreeMap<u16, Vec<(Account, Load)>>,
    offered_at: Mono,
}

impl Steps {
    /// None if the offer must wait.
    pub fn on_offer(
        &mut self,
        now: Now,
        sender: Sender,
        offer: Offer,
        customers: &Customers,
    ) -> Option<Request> {
        let (statement, current) = (offer.statement, (now.wall - LATEST).0 / STEP_MS..=now.wall.0 / STEP_MS);
        let dismissal = Some(Request::Dismiss { statement });
        // The sender's list may be a little older, and so have more customers.
        if !current.contains(&offer.step)
            || usize::from(offer.parts) > 2 * (customers.0.len() / STATEMENT_ROWS + 1)
        {
            return dismissal;
        }
        let sources = &mut self.steps.entry(offer.step).or_default().sources;
        match sources
            .entry(offer.set)
            .or_insert(Source::Choosing { since: now.mono, offers: BTreeMap::new() })
        {
            Source::Chosen { sender: chosen, taken } if *chosen != sender || taken.contains(&statement) => {
                return dismissal;
            }
            Source::Chosen { .. } => {}
            Source::Choosing { since, offers } => {
                let pps = offers.get(&sender).map_or(offer.pps, |&(pps, _)| pps.max(offer.pps));
                offers.insert(sender, (pps, now.mono));
                offers.retain(|_, (_, at)| now.mono.since(*at) < OFFER_LIFE);
                let has_all = offers.len() > 1
                    || matches!(sender, Sender::Vantage(_))
                    || now.mono.since(*since) >= TWIN_WAIT;
                if !has_all || offers.values().any(|&(other, _)| other > pps) {
                    return None;
                }
            }
        }
        let others =
            self.fetches.range((sender, 0)..=(sender, u32::MAX)).filter(|(key, _)| key.1 != statement);
        if matches!(sender, Sender::Vantage(_)) && others.count() >= MOST_LONE_FETCHES {
            return None;
        }
        let fetch = self.fetches.entry((sender, statement)).or_insert(Fetch {
            offer,
            parts: BTreeMap::new(),
            offered_at: now.mono,
        });
        fetch.offered_at = now.mono;
        let missing = (0..fetch.offer.parts).filter(|part| !fetch.parts.contains_key(part));
        let parts = missing.take(MOST_PARTS_ASKED).collect();
        self.finish(sender, statement).or(Some(Request::Fetch { statement, parts }))
    }

    pub fn on_part(
        &mut self,
        sender: Sender,
        (statement, part): (u32, u16),
        mut rows: Vec<(Account, Load)>,
        customers: &Customers,
    ) -> Option<Request> {
        let fetch = self.fetches.get_mut(&(sender, statement)).filter(|fetch| part < fetch.offer.parts)?;
        rows.retain(|(account, _)| customers.0.contains_key(account) || *account == Account::of(None));
        fetch.parts.insert(part, rows);
        self.finish(sender, statement)
    }

    /// Adds the statement to its step, if all of it has come.
    fn finish(&mut self, sender: Sender, statement: u32) -> Option<Request> {
        self.fetches.get(&(sender, statement)).filter(|it| it.parts.len() == usize::from(it.offer.parts))?;
        let Fetch { offer, parts, .. } = self.fetches.remove(&(sender, statement))?;
        let step = self.steps.get_mut(&offer.step)?;
        let source = step.sources.get_mut(&offer.set)?;
        if let Source::Choosing { .. } = source {
            *source = Source::Chosen { sender, taken: BTreeSet::new() };
        }
        // A sender closes one more statement for a step in each later step at most.
        if let Source::Chosen { sender: chosen, taken } = source
            && *chosen == sender
            && taken.len() as u128 <= LATEST.as_millis() / u128::from(STEP_MS)
            && taken.insert(statement)
        {
            parts
                .into_values()
                .flatten()
                .for_each(|(account, load)| *step.loads.entry(account).or_default() += load);
            step.has_changed = true;
        }
        Some(Request::Dismiss { statement })
    }

    /// The steps that have changed since the last call, each with its start in steps.
    pub fn take_changed(&mut self, now: Now) -> Vec<(u64, Row)> {
        let changed = self.steps.iter_mut().filter_map(|(&number, step)| {
            std::mem::take(&mut step.has_changed)
                .then(|| (number, Row::of_step(step.loads.iter().map(|(&a, &b)| (a, b)))))
        });
        let changed = changed.collect();
        self.steps = self.steps.split_off(&((now.wall - LATEST).0 / STEP_MS));
        self.fetches.retain(|_, fetch| now.mono.since(fetch.offered_at) < LATEST / 8);
        changed
    }
}
