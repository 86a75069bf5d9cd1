//! Which records the spare budget sends again.
//!
//! While acks come, only the holes that they show are filled, so a clean path carries each record once. An owner that has
//! lacked a record for longer than any round trip is *behind* if its acks have shown loss, or if no other owner keeps up.
//! Then all that it has not acknowledged is repeated. One that is merely silent beside a sound owner is paused, deaf or
//! down, and no repeat can reach it. Either way the newest records go first, since those name a flood.
//!
//! Repeats must not feed an overload, in which acks come late. So lateness alone is no sign of loss, a hole is filled once
//! in a round trip, and an owner that is busy gets no repeats. When all are silent for long, they get few.

use std::ops::Range;

use floodwatch_stream::time::{LONG_AGO, Ms};

use crate::REPEAT_FOR_MS;
use crate::log::Log;
use crate::page::{self, Ack};

/// An intercontinental round trip, and the time that an owner waits before its ack.
const OVERDUE_MS: Ms = 700;
/// A sweep that has not reached the oldest record by then starts again from the newest. An owner that gets few repeats has
/// one sweep in this long.
const LONGEST_SWEEP_MS: Ms = 250;
/// With 95% lost each way, a budget that has room for more than those few gets an ack far more often.
const LONG_SILENCE_MS: Ms = 10_000;
/// For this long after an ack has shown loss, silence is taken for more loss. No such loss stops all acks for longer.
const LOSSY_FOR_MS: Ms = 60_000;
/// Acks are at least as frequent as notes, so no loss is likely to let so many notes through and no ack.
const NOTES_FOR_BUSY: u8 = 3;

pub struct Repeats {
    owners: Vec<Owner>,
    /// The sweep has dealt with the records from this one on.
    swept_from: u64,
    swept_at: Ms,
}

#[derive(Clone)]
struct Owner {
    ack: Ack,
    /// The first record that was sent after its last sweep began. An ack that knows of none cannot tell of that sweep.
    first_after_sweep: u64,
    /// The first turn after its last ack. None until that turn.
    acked_at: Option<Ms>,
    /// The first turn after its last ack or note, or with none, its first turn.
    heard_at: Option<Ms>,
    notes_since_ack: u8,
    /// The first turn after the first of those.
    noted_at: Option<Ms>,
    /// The first turn after its last ack that showed loss.
    lost_at: Ms,
    /// Repeats soon make up for the loss, and must go on all the same.
    behind_until: Ms,
    is_wanted: bool,
    /// What it gets of the present sweep, and when it last had a part in one.
    part: Part,
    swept_at: Ms,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Part {
    Nothing,
    Holes,
    Unacknowledged,
}

impl Repeats {
    pub fn new(owners: usize) -> Self {
        let owner = Owner {
            ack: Ack::default(),
            first_after_sweep: 0,
            acked_at: Some(LONG_AGO),
            heard_at: None,
            notes_since_ack: 0,
            noted_at: None,
            lost_at: LONG_AGO,
            behind_until: LONG_AGO,
            is_wanted: true,
            part: Part::Nothing,
            swept_at: LONG_AGO,
        };
        Self { owners: vec![owner; owners], swept_from: 0, swept_at: LONG_AGO }
    }

    pub fn on_note(&mut self, owner: usize, is_wanted: bool) {
        let owner = &mut self.owners[owner];
        (owner.is_wanted, owner.heard_at) = (is_wanted, None);
        owner.notes_since_ack = owner.notes_since_ack.saturating_add(1);
    }

    /// The places of those that are sent anything.
    pub fn wanted(&self) -> impl Iterator<Item = usize> {
        (0..self.owners.len()).filter(|&place| self.owners[place].is_wanted)
    }

    pub fn on_ack(&mut self, owner: usize, ack: Ack) {
        let owner = &mut self.owners[owner];
        (owner.ack, owner.acked_at, owner.heard_at, owner.notes_since_ack) = (ack, None, None, 0);
    }

    /// `unsent` is the first record that has never been sent.
    pub fn begin_turn(&mut self, now: Ms, log: &Log, unsent: u64) {
        for Owner { ack, acked_at, heard_at, lost_at, notes_since_ack, noted_at, .. } in &mut self.owners {
            *noted_at = (*notes_since_ack > 0).then(|| noted_at.unwrap_or(now));
            // An outage leaves only one hole.
            if acked_at.is_none() && ack.ranges.len() > 1 && !ack.is_busy {
                *lost_at = now;
            }
            heard_at.get_or_insert(now);
            acked_at.get_or_insert(now);
        }
        let are_all_behind =
            self.owners.iter().all(|it| !it.is_wanted || it.lacked_for(now, log, unsent) > OVERDUE_MS);
        for owner in &mut self.owners {
            let is_lossy = now + REPEAT_FOR_MS < owner.lost_at + LOSSY_FOR_MS;
            if are_all_behind || is_lossy && owner.lacked_for(now, log, unsent) > OVERDUE_MS {
                owner.behind_until = now + REPEAT_FOR_MS;
            }
        }
        if self.swept_from > 0 && now < self.swept_at + LONGEST_SWEEP_MS {
            return;
        }
        if self.owners.iter().any(|owner| owner.next_part(now) != Part::Nothing) {
            (self.swept_from, self.swept_at) = (unsent, now);
            for owner in &mut self.owners {
                owner.part = owner.next_part(now);
                if owner.part != Part::Nothing {
                    (owner.first_after_sweep, owner.swept_at) = (unsent, now);
                }
            }
        }
    }

    /// The largest share of the records that should have arrived by now which any owner has acknowledged.
    pub fn best_share(&self, now: Ms, log: &Log) -> f32 {
        let overdue = log.numbers().start..log.first_since(now - OVERDUE_MS);
        let wanted = self.owners.iter().filter(|owner| owner.is_wanted);
        wanted.map(|owner| owner.ack.share_of(overdue.clone())).reduce(f32::max).unwrap_or(1.0)
    }

    /// Whether an owner has lately shown that it takes the pages.
    pub fn is_acknowledged(&self, now: Ms) -> bool {
        self.owners.iter().any(|owner| owner.is_acknowledging(now))
    }

    /// Whether a sweep has work left, in the first half of its time. Recalls wait then, or holes would become new debts.
    pub fn goes_first(&self, now: Ms) -> bool {
        self.swept_from > 0 && now < self.swept_at + LONGEST_SWEEP_MS / 2
    }

    /// Whether that owner's acks have been lost lately, while its judge's notes do not yet show that it sends none.
    pub fn awaits_ack(&self, now: Ms, owner: usize) -> bool {
        let owner = &self.owners[owner];
        let sends_none = owner.notes_since_ack >= NOTES_FOR_BUSY
            && owner.noted_at.is_some_and(|at| now >= at + REPEAT_FOR_MS);
        owner.is_wanted && !sends_none && !self.is_acknowledged(now)
    }

    /// Whether a new page should be filled up with the records before it.
    pub fn is_blind(&self, now: Ms) -> bool {
        self.owners.iter().any(|owner| now < owner.behind_until && owner.takes_repeats(now))
    }

    /// The records of the next page. `owners` is given the places of those that lack some of them.
    pub fn next(&mut self, log: &Log, owners: &mut Vec<usize>) -> Option<Range<u64>> {
        let swept_from = std::mem::take(&mut self.swept_from).min(log.numbers().end);
        let lacked = self.owners.iter().map(|Owner { ack, part, .. }| {
            let end = match part {
                Part::Nothing => return None,
                Part::Holes => swept_from.min(ack.end()),
                Part::Unacknowledged => swept_from,
            };
            ack.last_lacked(end).filter(|it| it.end > log.numbers().start)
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

impl Owner {
    fn is_silent(&self, now: Ms) -> bool {
        self.heard_at.is_some_and(|at| now >= at + LONG_SILENCE_MS)
    }

    /// Its last ack says so, or its judge answers while it does not.
    fn is_busy(&self, now: Ms) -> bool {
        (self.ack.is_busy || self.notes_since_ack >= NOTES_FOR_BUSY) && !self.is_silent(now)
    }

    fn takes_repeats(&self, now: Ms) -> bool {
        self.is_wanted && !self.is_busy(now)
    }

    fn is_acknowledging(&self, now: Ms) -> bool {
        self.acked_at.is_none_or(|at| now < at + OVERDUE_MS)
    }

    /// The age of the oldest record that it lacks. While its acks come, that counts only up to the newest that they know of.
    fn lacked_for(&self, now: Ms, log: &Log, unsent: u64) -> Ms {
        let lacked = self.ack.below.max(log.numbers().start);
        let known_at = match self.is_acknowledging(now) {
            true => self.ack.end().checked_sub(1).and_then(|newest| log.time_of(newest)),
            false => Some(now),
        };
        log.time_of(lacked)
            .filter(|_| lacked < unsent)
            .zip(known_at)
            .map_or(0, |(at, known_at)| known_at - at)
    }

    fn next_part(&self, now: Ms) -> Part {
        if !self.takes_repeats(now) {
            Part::Nothing
        } else if now < self.behind_until && (!self.is_silent(now) || now >= self.swept_at + LONGEST_SWEEP_MS)
        {
            Part::Unacknowledged
        } else if !self.ack.ranges.is_empty() && self.ack.end() > self.first_after_sweep {
            Part::Holes
        } else {
            Part::Nothing
        }
    }
}
