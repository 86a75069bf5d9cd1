//! Adds up each customer's traffic, and closes it into statements for the servers to fetch.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use floodwatch_model::run::Period;
use floodwatch_model::time::{Mono, Now, UnixMs};
use rustc_hash::FxHashMap;
use smol_str::SmolStr;

use super::Setup;
use crate::load::{Account, Load, STEP_MS};
use crate::wire::{Item, LATEST, Offer, RouterSet, STATEMENT_ROWS, Sighting};

/// A step is closed this long after its end. By then routers have sent nearly all of its samples.
const GRACE: Duration = Duration::from_millis(1500);
/// A server that is away for longer copies the graphs from its peers.
const OFFERED_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Statements {
    open: BTreeMap<(u64, RouterSet), FxHashMap<Option<SmolStr>, Load>>,
    /// The oldest first.
    closed: VecDeque<Statement>,
    closed_step: u64,
    next_number: u32,
}

struct Statement {
    offer: Offer,
    closed_at: Mono,
    rows: Vec<(Account, Load)>,
}

impl Statements {
    /// `first_number` must be drawn anew for each start.
    pub fn new(first_number: u32) -> Self {
        Self { next_number: first_number, ..Self::default() }
    }

    /// Even with no pick, a router that has been heard gives its step a statement.
    pub fn on_heard(&mut self, set: RouterSet, at: UnixMs) {
        self.open.entry((at.0 / STEP_MS, set)).or_default();
    }

    /// Its packets are spread evenly over the period.
    pub fn add(&mut self, setup: &Setup, sighting: &Sighting, Period { from, until }: Period) {
        let Some((row, load)) = setup.protected(sighting) else { return };
        let until_ms = until.0.max(from.0 + 1);
        for step in from.max(until - LATEST).0 / STEP_MS..until_ms.div_ceil(STEP_MS) {
            let overlap_ms = until_ms.min((step + 1) * STEP_MS) - from.0.max(step * STEP_MS);
            let customers = self.open.entry((step, sighting.set)).or_default();
            *customers.entry(row.and_then(|row| row.customer.clone())).or_default() +=
                load * (overlap_ms as f32 / (until_ms - from.0) as f32 * 1000.0 / STEP_MS as f32);
        }
    }

    /// A sender that starts in the midst of a step has heard only a part of it. That would read as a dip, so it is dropped.
    pub fn close(&mut self, now: Now, heard_since: Option<Mono>) {
        let due_step = (now.wall - GRACE).0 / STEP_MS;
        if std::mem::replace(&mut self.closed_step, due_step) == due_step {
            return;
        }
        self.closed.retain(|statement| now.mono.since(statement.closed_at) < OFFERED_FOR);
        let heard_for = now.mono.since(heard_since.unwrap_or(now.mono));
        let first_step = (now.wall - heard_for.min(LATEST)).0.div_ceil(STEP_MS);
        for ((step, set), customers) in
            self.open.extract_if(.., |&(step, _), _| !(due_step..due_step + 2).contains(&step))
        {
            if (first_step..due_step).contains(&step) {
                let rows = Vec::from_iter(
                    customers.iter().map(|(name, &load)| (Account::of(name.as_deref()), load)),
                );
                let pps = rows.iter().fold(0, |sum: u64, (_, load)| sum.saturating_add(load.rate().pps));
                let parts = rows.len().div_ceil(STATEMENT_ROWS) as u16;
                self.next_number = self.next_number.wrapping_add(1);
                let offer = Offer { statement: self.next_number, set, step, pps, parts };
                self.closed.push_back(Statement { offer, closed_at: now.mono, rows });
            }
        }
    }

    pub fn offers(&self) -> impl Iterator<Item = Offer> {
        self.closed.iter().map(|statement| statement.offer)
    }

    pub fn part(&self, statement: u32, part: u16) -> Option<Item> {
        let place = statement.wrapping_sub(self.closed.front()?.offer.statement);
        let rows = self.closed.get(place as usize)?.rows.chunks(STATEMENT_ROWS).nth(part.into())?;
        Some(Item::Statement { statement, part, rows: rows.into() })
    }
}
