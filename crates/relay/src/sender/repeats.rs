//! Which records the spare budget sends again.
//!
//! While acks come, only the holes that they show are filled, so a clean path carries each record once. An owner that has
//! lacked a record for longer than any round trip is *behind*: it is deaf or under heavy loss, and so are its acks. Then
//! all that it has not acknowledged is repeated. Either way the newest go first, since those name a flood.
//!
//! Repeats must not feed an overload. So an owner that is busy gets none. One that is silent gets few, and in the end none
//! if another keeps up.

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
/// No such loss keeps it silent for this long.
const GONE_AFTER_MS: Ms = 60_000;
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
    /// Whether an ack has come since its last sweep.
    has_news: bool,
    /// The first turn after its last ack or note, or with none, its first turn.
    heard_at: Option<Ms>,
    notes_since_ack: u8,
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
            has_news: false,
            heard_at: None,
            notes_since_ack: 0,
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
        (owner.ack, owner.has_news, owner.heard_at, owner.notes_since_ack) = (ack, true, None, 0);
    }

    /// `unsent` is the first record that has never been sent.
    pub fn begin_turn(&mut self, now: Ms, log: &Log, unsent: u64) {
        for Owner { ack, behind_until, heard_at, .. } in &mut self.owners {
            heard_at.get_or_insert(now);
            let lacked = ack.below.max(log.numbers().start);
            if lacked < unsent && log.time_of(lacked).is_some_and(|at| at + OVERDUE_MS < now) {
                *behind_until = now + REPEAT_FOR_MS;
            }
        }
        if self.swept_from > 0 && now < self.swept_at + LONGEST_SWEEP_MS {
            return;
        }
        let are_all_behind = self.are_all_behind(now);
        if self.owners.iter().any(|owner| owner.next_part(now, are_all_behind) != Part::Nothing) {
            (self.swept_from, self.swept_at) = (unsent, now);
            for owner in &mut self.owners {
                owner.part = owner.next_part(now, are_all_behind);
                if owner.part != Part::Nothing {
                    (owner.has_news, owner.swept_at) = (false, now);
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

    fn are_all_behind(&self, now: Ms) -> bool {
        self.owners.iter().all(|owner| !owner.is_wanted || now < owner.behind_until)
    }

    /// Whether a new page should be filled up with the records before it.
    pub fn is_blind(&self, now: Ms) -> bool {
        let are_all_behind = self.are_all_behind(now);
        self.owners.iter().any(|owner| owner.is_lossy(now, are_all_behind))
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

    /// Whether it may lack all that it has not acknowledged, and more pages would help it.
    fn is_lossy(&self, now: Ms, are_all_behind: bool) -> bool {
        self.is_wanted
            && now < self.behind_until
            && !self.is_busy(now)
            && (are_all_behind || self.heard_at.is_none_or(|at| now < at + GONE_AFTER_MS))
    }

    fn next_part(&self, now: Ms, are_all_behind: bool) -> Part {
        if self.is_lossy(now, are_all_behind)
            && (!self.is_silent(now) || now >= self.swept_at + LONGEST_SWEEP_MS)
        {
            Part::Unacknowledged
        } else if self.is_wanted && !self.is_busy(now) && self.has_news && !self.ack.ranges.is_empty() {
            Part::Holes
        } else {
            Part::Nothing
        }
    }
}
