//! When a server proposes a region's next fold.
//!
//! A region has one verdict in each tick. Bulk is proposed in a tick's last 5 ms, so that a large new flood finds the
//! tick unused whenever it comes, and gets a small fold of its own at once.

use std::time::Duration;

use floodwatch_model::run::{Incarnation, Marks};
use floodwatch_model::time::{Epoch, Mono, TICK};
use floodwatch_record::folded::{Fold, FoldState};
use floodwatch_runs::{Priority, VERDICT_BYTES};

use crate::clock::Time;

const BULK_WINDOW: Duration = Duration::from_millis(5);
/// The ledger sends and repeats a slot of this size unasked.
pub(super) const URGENT_BYTES: usize = 48 << 10;
/// After so many lost slots in a row, a server goes first.
const PATIENCE: u32 = 2;

#[derive(Clone, Debug, Default)]
pub(super) struct Pace {
    last_verdict: Option<LastVerdict>,
    /// Set once for each fold, so that a timer which fires late does not miss its window.
    bulk_at: Option<Mono>,
    turn: Option<Mono>,
    /// The marks that the last proposal would have moved.
    proposed: Vec<(Incarnation, Marks)>,
    /// How many folds in a row were chosen without a sender that this server had proposed. Only it may hear that one.
    passed_over: u32,
}

#[derive(Clone, Copy, Debug)]
struct LastVerdict {
    epoch: Epoch,
    applied_at: Mono,
    largest: Priority,
}

impl Pace {
    /// A new flood is urgent unless the last tick's verdict began one like it. So a campaign is bulk from its second
    /// verdict on, and urgent floods cannot starve it unless each is twice the last.
    pub(super) fn is_urgent(&self, now: Mono, first: Option<Priority>) -> bool {
        let recent = self.last_verdict.filter(|last| now.since(last.applied_at) < 2 * TICK);
        first.is_some_and(|first| first.overtakes(recent.map(|last| last.largest).unwrap_or_default()))
    }

    /// The room for a fold now, if it is its turn. `ready_at` is when it will have something to record.
    pub(super) fn room(
        &mut self,
        time: Time,
        ready_at: Option<Mono>,
        first: Option<Priority>,
    ) -> Option<usize> {
        let now = time.mono;
        if ready_at.is_none_or(|at| at > now) {
            (self.turn, self.bulk_at) = (ready_at, None);
            return None;
        }
        // After clocks that were ahead, epochs rise by one until the time has caught up.
        let next_tick = |last: LastVerdict| {
            (last.applied_at + TICK).min(now + (last.epoch.start() + TICK).since(time.best))
        };
        let free_at = self.last_verdict.map_or(now, next_tick).max(now);
        let tick_ends = (time.best + free_at.since(now)).epoch().start() + TICK;
        let bulk_at =
            *self.bulk_at.get_or_insert(free_at.max(now + (tick_ends - BULK_WINDOW).since(time.best)));
        let (turn, room_bytes) = if self.passed_over >= PATIENCE {
            (free_at, VERDICT_BYTES)
        } else if self.is_urgent(now, first) {
            (free_at, URGENT_BYTES)
        } else {
            (bulk_at, VERDICT_BYTES)
        };
        self.turn = Some(turn);
        (turn <= now).then_some(room_bytes)
    }

    pub(super) fn is_planned(&self) -> bool {
        self.bulk_at.is_some()
    }

    pub(super) fn next_turn(&self) -> Option<Mono> {
        self.turn
    }

    /// For how long a fold has been due.
    pub(super) fn overdue(&self, now: Mono) -> Duration {
        self.bulk_at.map_or(Duration::ZERO, |at| now.since(at))
    }

    pub(super) fn on_proposed(&mut self, fold: &Fold, before: &FoldState) {
        let heard = fold.senders.iter().filter(|(_, state)| state.is_some_and(|state| state.is_live));
        self.proposed = heard.map(|&(sender, _)| (sender, before.marks(sender))).collect();
    }

    pub(super) fn on_applied(&mut self, now: Mono, fold: &Fold, after: &FoldState) {
        let is_passed_over = self.proposed.drain(..).any(|(sender, before)| after.marks(sender) == before);
        self.passed_over = if is_passed_over { self.passed_over + 1 } else { 0 };
        self.bulk_at = None;
        // An alarm with no victim is of little use to a controller, so its first victim need not wait for the next tick.
        let is_nameless = after.attacks() == 1
            && fold.verdict.iter().flat_map(|it| &it.began).any(|it| it.victim.is_none());
        if let Some(record) = fold.verdict.as_ref().filter(|_| !is_nameless) {
            let largest = record
                .began
                .iter()
                .map(|begin| Priority { is_active: true, sure_bps: begin.profile.peak.bps });
            self.last_verdict = Some(LastVerdict {
                epoch: record.epoch,
                applied_at: now,
                largest: largest.max().unwrap_or_default(),
            });
        }
    }
}
