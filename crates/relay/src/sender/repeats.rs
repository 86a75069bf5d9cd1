//! Which records the spare budget sends again.
//!
//! While acks come, only the holes that they show are filled, so a clean path carries each record once. An owner that has
//! lacked a record for longer than any round trip is deaf or behind heavy loss, and so are its acks. Then all that it has
//! not acknowledged is repeated. Either way the newest go first, since those name a flood.

use std::ops::Range;

use floodwatch_stream::time::{LONG_AGO, Ms};

use crate::REPEAT_FOR_MS;
use crate::log::Log;
use crate::page::{self, Ack};

/// An intercontinental round trip, and the time that an owner waits before its ack.
const OVERDUE_MS: Ms = 700;
/// A sweep that has not reached the oldest record by then starts again from the newest.
const LONGEST_SWEEP_MS: Ms = 250;

pub struct Repeats {
    owners: Vec<Owner>,
    /// The sweep has dealt with the records from this one on.
    swept_from: u64,
    swept_at: Ms,
    has_news: bool,
}

#[derive(Clone)]
struct Owner {
    ack: Ack,
    /// Until then, it is taken to lack all that it has not acknowledged.
    blind_until: Ms,
    is_wanted: bool,
}

impl Repeats {
    pub fn new(owners: usize) -> Self {
        let owners = vec![Owner { ack: Ack::default(), blind_until: LONG_AGO, is_wanted: true }; owners];
        Self { owners, swept_from: 0, swept_at: LONG_AGO, has_news: false }
    }

    pub fn set_is_wanted(&mut self, owner: usize, is_wanted: bool) {
        self.owners[owner].is_wanted = is_wanted;
    }

    /// The places of those that are sent anything.
    pub fn wanted(&self) -> impl Iterator<Item = usize> {
        (0..self.owners.len()).filter(|&place| self.owners[place].is_wanted)
    }

    pub fn on_ack(&mut self, owner: usize, ack: Ack) {
        self.has_news |= !ack.ranges.is_empty();
        self.owners[owner].ack = ack;
    }

    /// `unsent` is the first record that has never been sent.
    pub fn begin_turn(&mut self, now: Ms, log: &Log, unsent: u64) {
        for Owner { ack, blind_until, .. } in &mut self.owners {
            let lacked = ack.below.max(log.numbers().start);
            if lacked < unsent && log.time_of(lacked).is_some_and(|at| at + OVERDUE_MS < now) {
                *blind_until = now + REPEAT_FOR_MS;
            }
        }
        let is_over = self.swept_from == 0 || now >= self.swept_at + LONGEST_SWEEP_MS;
        if is_over && (self.has_news || self.is_blind(now)) {
            (self.swept_from, self.swept_at, self.has_news) = (unsent, now, false);
        }
    }

    pub fn is_blind(&self, now: Ms) -> bool {
        self.owners.iter().any(|owner| owner.is_wanted && now < owner.blind_until)
    }

    /// The records of the next page. `owners` is given the places of those that lack some of them.
    pub fn next(&mut self, now: Ms, log: &Log, owners: &mut Vec<usize>) -> Option<Range<u64>> {
        let swept_from = std::mem::take(&mut self.swept_from).min(log.numbers().end);
        let lacked = self.owners.iter().map(|Owner { ack, blind_until, is_wanted }| {
            let end = if now < *blind_until { swept_from } else { swept_from.min(ack.end()) };
            ack.last_lacked(end).filter(|it| *is_wanted && it.end > log.numbers().start)
        });
        let end = lacked.clone().flatten().map(|it| it.end).max()?;
        let start = log.start_within(end, page::ROOM);
        owners.extend(
            lacked.enumerate().filter(|(_, it)| it.as_ref().is_some_and(|it| it.end > start)).map(|it| it.0),
        );
        self.swept_from = start;
        Some(start..end)
    }
}
