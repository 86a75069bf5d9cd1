//! Time in which the judges are heard. Only then does their silence about a victim say that it is not attacked.

use floodwatch_model::claim::LONGEST_MS;
use floodwatch_model::wire::note::{IN_TURN, Note};

use crate::routers::Millis;

/// For how long a judge's word that an attack is open holds, while notes come and leave it out.
const OPEN_MS: u64 = 30_000;
/// It outlasts two turns of each of three judges through their lists, however long those are.
const TURNS: u64 = 6;

/// A moment of that time.
#[derive(Clone, Copy, Default)]
pub struct Heard(u64);

#[derive(Default)]
pub struct Hearing {
    passed: Heard,
    latest: Option<Millis>,
    /// When a judge last knew of a flood that the ledger lacks.
    behind: Option<Millis>,
    /// The longest calm that an open attack needs, and when a judge said so.
    hold: (u64, Millis),
}

impl Hearing {
    pub fn on_note(&mut self, now: Millis, note: &Note) {
        if u64::from(note.hold_ms) >= self.hold.0 || now > self.hold.1 + u64::from(LONGEST_MS) / 2 {
            self.hold = (note.hold_ms.into(), now);
        }
        if note.is_behind {
            self.behind = Some(now);
        } else {
            let notes = TURNS * u64::from(note.open).div_ceil(IN_TURN as u64).max(1);
            let since = self.latest.replace(now).map_or(0, |latest| now - latest);
            self.passed.0 += since.min(OPEN_MS.div_ceil(notes));
        }
    }

    pub fn hold_ms(&self) -> u64 {
        self.hold.0
    }

    pub fn now(&self) -> Heard {
        self.passed
    }

    /// Whether one judge has had two turns through its list.
    pub fn has_listed_all(&self) -> bool {
        self.passed.0 >= 2 * OPEN_MS / TURNS
    }

    pub fn has_lapsed(&self, named: Heard) -> bool {
        self.passed.0 >= named.0 + OPEN_MS
    }

    /// Whether they would have named a flood by the time that its samples are learned. One near its limit is
    /// confirmed only now and then.
    pub fn is_current(&self, now: Millis) -> bool {
        self.latest.is_some_and(|latest| now < latest + u64::from(LONGEST_MS) / 2)
            && self.behind.is_none_or(|behind| now >= behind + u64::from(LONGEST_MS))
    }
}
