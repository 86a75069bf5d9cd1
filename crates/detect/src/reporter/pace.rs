//! When a report goes out, and to which judges.
//!
//! A report that only renews the last one goes to one judge in turn, whether it is calm or not. A change
//! goes to all, and a new witness does not wait for the tick. A judge that misses reports asks for more,
//! up to a fixed limit. Repeats are fresh reports in further slots where possible, since losses come in runs.
//! A judge whose queue makes every report late gets fewer than usual, so that the queue drains.

use std::time::Duration;

use floodwatch_model::note::Hearing;
use floodwatch_model::report::Axes;
use floodwatch_model::time::LEASE;
use floodwatch_model::topology::JUDGES_PER_CELL;

const TICK_SLOTS: usize = 5;
/// The copies that a judge gets in each slot of a tick, at each level of repetition. Each level sends
/// about three times as many as the one before; level 0 sends only in the judge's turn.
const COPIES: [[u8; TICK_SLOTS]; 4] = [[0; TICK_SLOTS], [1, 0, 0, 0, 0], [1, 0, 1, 0, 1], [2; TICK_SLOTS]];
const TOP_LEVEL: u8 = COPIES.len() as u8 - 1;
/// Slots after news in which it is sent to all, since a flood may bring loss before any judge can tell.
/// With the ticks between, that is ten reports in 200 ms: enough for an alarm when 95% are lost.
const NEWS_SLOTS: [u8; 7] = [0, 2, 4, 7, 10, 13, 16];
/// After a new anomaly every judge gets this many ticks' reports, by when notes can take over.
const ANOMALY_TICKS: u8 = 10;
/// A vantage that no judge has written to for this many slots may be cut off by loss both ways.
const UNANSWERED_SLOTS: u64 = 2000;
/// For this many slots a judge's own word outweighs another's.
const TRUSTED_SLOTS: u64 = 100;
/// A judge asks after 300 ms of silence at the soonest. If the vantage has not even worked through this
/// much since, it was waiting for a core, and repeats would make it wait longer.
const LEAST_LOSS: Duration = Duration::from_millis(250);
/// A judge that is being spared gets one renewal in so many ticks. A longer gap would look like loss.
const SPARING_TICKS: u8 = 5;
/// For this many ticks, which at three fifths of the load drains most of a second of queue, or more.
const SPARED_TICKS: u8 = 50;

/// Judges go by this to tell who is at the top level, so those slots are part of the protocol.
pub(super) fn only_the_top_level_uses(slot: usize) -> bool {
    COPIES[usize::from(TOP_LEVEL) - 1][slot] == 0
}

#[derive(Clone, Debug)]
pub(super) struct Pace {
    judges: usize,
    turn: usize,
    levels: [u8; JUDGES_PER_CELL],
    /// The axes that the vantage is a witness on.
    witnessed: Axes,
    slots_since_news: u8,
    /// How many more ticks' reports go to every judge.
    ticks_to_all: u8,
    /// How many more ticks each judge is spared for.
    spared_ticks: [u8; JUDGES_PER_CELL],
    /// Since each judge's last renewal.
    idle_ticks: [u8; JUDGES_PER_CELL],
    slots: u64,
    /// The value of `slots` at each judge's last note.
    noted: [u64; JUDGES_PER_CELL],
}

impl Pace {
    pub fn new(judges: usize, first_turn: usize) -> Self {
        Self {
            judges: judges.clamp(1, JUDGES_PER_CELL),
            turn: first_turn,
            levels: [0; JUDGES_PER_CELL],
            witnessed: Axes::NONE,
            slots_since_news: u8::MAX,
            ticks_to_all: 0,
            spared_ticks: [0; JUDGES_PER_CELL],
            idle_ticks: [0; JUDGES_PER_CELL],
            slots: 0,
            noted: [0; JUDGES_PER_CELL],
        }
    }

    fn on_witnessed(&mut self, axes: Axes) {
        let before = std::mem::replace(&mut self.witnessed, axes);
        if !axes.without(before).is_empty() {
            self.ticks_to_all = ANOMALY_TICKS;
            // A vantage that hovers at the threshold has news at most a few times a second.
            if before.is_empty() && self.slots_since_news > 20 {
                self.slots_since_news = 0;
            }
        } else if axes.is_empty() && !before.is_empty() {
            self.ticks_to_all = 1;
        }
    }

    /// `age` runs from the newest report that the judge knew of to the vantage's last slot.
    pub fn on_note(&mut self, judge: usize, hearing: Hearing, age: Duration) {
        let is_own_stall = matches!(hearing, Hearing::Gaps | Hearing::Nothing) && age < LEAST_LOSS;
        if judge >= self.judges || is_own_stall {
            return;
        }
        let level = match hearing {
            Hearing::Enough => self.levels[judge],
            Hearing::Plenty => self.levels[judge].saturating_sub(1),
            Hearing::Gaps => (self.levels[judge] + 1).clamp(2, TOP_LEVEL),
            Hearing::Nothing => TOP_LEVEL,
            Hearing::Overloaded => 0,
        };
        if hearing == Hearing::Overloaded && age >= LEASE {
            self.spared_ticks[judge] = SPARED_TICKS;
        }
        // A judge that goes on asking for what it is already sent has a trouble of its own.
        let has_risen = level > self.levels[judge];
        (self.levels[judge], self.noted[judge]) = (level, self.slots);
        for other in 0..self.judges {
            let quiet = self.slots - self.noted[other];
            // The loss is probably on the vantage's own link, and has taken the others' notes.
            let shares_loss = hearing == Hearing::Nothing && has_risen && quiet > TRUSTED_SLOTS;
            // The link is good, so a judge that says nothing is down, and repeats would swamp its return.
            let is_down = level == 0 && quiet > UNANSWERED_SLOTS;
            if shares_loss || is_down {
                self.levels[other] = level;
            }
        }
    }

    pub fn is_repeating(&self) -> bool {
        self.levels != [0; JUDGES_PER_CELL]
    }

    /// The copies for each judge in this slot, which is number `slot` of the vantage's tick.
    pub fn on_slot(&mut self, slot: usize, witnessed: Axes, is_paused: bool) -> [u8; JUDGES_PER_CELL] {
        self.on_witnessed(witnessed);
        self.slots += 1;
        if slot == 0 && self.noted.iter().all(|noted| self.slots - noted > UNANSWERED_SLOTS) {
            self.levels[..self.judges].iter_mut().for_each(|level| *level = (*level).max(1));
        }
        let news = !witnessed.is_empty() && NEWS_SLOTS.contains(&self.slots_since_news);
        self.slots_since_news = self.slots_since_news.saturating_add(1);
        let to_all = self.ticks_to_all > 0;
        if slot == 0 {
            self.turn = (self.turn + 1) % self.judges;
            self.ticks_to_all = self.ticks_to_all.saturating_sub(1);
        }
        std::array::from_fn(|judge| {
            let is_renewed = slot == 0 && self.renews(judge, to_all || judge == self.turn);
            let due = judge < self.judges && (news || is_renewed);
            let level = if is_paused { 0 } else { self.levels[judge] };
            COPIES[usize::from(level)][slot].max(due.into())
        })
    }

    /// Whether that judge gets this tick's report. Call once a tick.
    fn renews(&mut self, judge: usize, is_its_turn: bool) -> bool {
        let (spared, idle) = (&mut self.spared_ticks[judge], &mut self.idle_ticks[judge]);
        *spared = spared.saturating_sub(1);
        *idle += 1;
        let is_due = *idle >= SPARING_TICKS || is_its_turn && *spared == 0;
        if is_due {
            *idle = 0;
        }
        is_due
    }
}
