//! When a server proposes a region's next fold.
//!
//! A region has one verdict in each tick. Bulk is proposed in a tick's last 5 ms, so that a large new flood finds the
//! tick unused whenever it comes, and gets a small fold of its own at once.
//!
//! In a campaign the bulk is left to the server whose fold was chosen last. The others are then free for such a flood, and
//! no rival bodies cross the links or reach the disks.

use std::time::Duration;

use floodwatch_model::run::{Incarnation, Marks, Owner};
use floodwatch_model::time::{Epoch, LEASE, Mono, TICK, UnixMs};
use floodwatch_record::folded::{Fold, FoldState, SenderState};
use floodwatch_runs::{HEARTBEAT, Haste, Inbox, Priority, VERDICT_BYTES};

use crate::clock::Time;

const BULK_WINDOW: Duration = Duration::from_millis(5);
/// The ledger sends and repeats a slot of this size unasked.
pub(super) const URGENT_BYTES: usize = 48 << 10;
/// After so many lost slots in a row, a server goes first.
const PATIENCE: u32 = 2;
/// A fold of so many victims takes over a millisecond and 20 datagrams, which is worth sparing the other servers.
const LARGE_FOLD_VICTIMS: usize = 64;
/// The server that made the last large fold has twice as long for the next as that took, within these bounds. Rival folds
/// would make servers that are short of CPU slower still.
const SHORTEST_YIELD: Duration = TICK.saturating_mul(5);
const LONGEST_YIELD: Duration = LEASE;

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
    /// The date and the number of victims of the last large proposals, by which one is known when it is chosen. A server
    /// may propose again while its first is being decided.
    own_folds: [(UnixMs, usize); 4],
    last_large_at: Option<Mono>,
    yields_until: Mono,
}

#[derive(Clone, Copy, Debug)]
struct LastVerdict {
    epoch: Epoch,
    applied_at: Mono,
    largest: Priority,
    /// Whether it left an alarm with no victim, and was the first verdict of its tick.
    awaits_victim: bool,
}

impl Pace {
    /// A new flood is urgent unless the last tick's verdict began one like it. So a campaign is bulk from its second
    /// verdict on, and urgent floods cannot starve it unless each is twice the last.
    pub(super) fn is_urgent(&self, now: Mono, first: Option<Priority>) -> bool {
        let recent = self.last_verdict.filter(|last| now < self.yields_until.max(last.applied_at + 2 * TICK));
        first.is_some_and(|first| first.overtakes(recent.map(|last| last.largest).unwrap_or_default()))
    }

    /// An alarm with no victim is of little use to a controller, so its first victim need not wait for the next tick.
    pub(super) fn admit_first_victim(&mut self, inbox: &Inbox, state: &FoldState) {
        let mut new_runs = inbox.new_batches(state).flat_map(|batch| &batch.runs);
        self.last_verdict.take_if(|last| last.awaits_victim && new_runs.any(|run| run.victim.is_some()));
    }

    /// The room for a fold now, and how it is filled, if it is its turn. `ready_at` is when it will have something to record.
    pub(super) fn room(
        &mut self,
        time: Time,
        ready_at: Option<Mono>,
        first: Option<Priority>,
    ) -> Option<(usize, Haste)> {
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
        let tick_ends = (time.best + free_at.max(self.yields_until).since(now)).epoch().start() + TICK;
        let bulk_at =
            *self.bulk_at.get_or_insert(free_at.max(now + (tick_ends - BULK_WINDOW).since(time.best)));
        let (turn, room_bytes, haste) = if self.passed_over >= PATIENCE {
            (free_at, VERDICT_BYTES, Haste::AllAtOnce)
        } else if self.is_urgent(now, first) {
            (free_at, URGENT_BYTES, Haste::NewFloods)
        } else {
            (bulk_at, VERDICT_BYTES, Haste::Spread)
        };
        self.turn = Some(turn);
        (turn <= now).then_some((room_bytes, haste))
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
        if fold.victims.len() >= LARGE_FOLD_VICTIMS {
            self.own_folds.rotate_right(1);
            self.own_folds[0] = (fold.position.at, fold.victims.len());
        }
    }

    /// It yields only to a server that hears all the senders that it hears itself.
    pub(super) fn follow_author(&mut self, now: Mono, chosen: &Fold, inbox: &Inbox, after: &FoldState) {
        if chosen.victims.len() >= LARGE_FOLD_VICTIMS {
            // Judges send to every member, and a heartbeat of theirs often comes just after a fold has been made.
            let is_heard = |state: &SenderState| after.position().uptime < state.heard_at + 2 * HEARTBEAT;
            let is_served = |sender: Incarnation| {
                chosen.senders.iter().any(|&(served, _)| served == sender)
                    || matches!(sender.owner, Owner::Judge(_))
                        && after.senders().get(&sender).is_some_and(is_heard)
            };
            let yields = !self.own_folds.contains(&(chosen.position.at, chosen.victims.len()))
                && inbox.heard_lately(now).all(is_served);
            let took =
                self.last_large_at.replace(now).map(|at| now.since(at)).filter(|&took| took < LONGEST_YIELD);
            let yield_for = (2 * took.unwrap_or_default()).clamp(SHORTEST_YIELD, LONGEST_YIELD);
            self.yields_until = if yields { now + yield_for } else { now };
        }
    }

    pub(super) fn on_applied(&mut self, now: Mono, fold: &Fold, after: &FoldState) {
        let is_passed_over = self.proposed.drain(..).any(|(sender, before)| after.marks(sender) == before);
        self.passed_over = if is_passed_over { self.passed_over + 1 } else { 0 };
        self.bulk_at = None;
        if let Some(record) = &fold.verdict {
            let is_nameless = after.attacks() == 1
                && after.victims().get(&None).is_some_and(|links| links.progress.attack.is_some());
            let largest = record
                .began
                .iter()
                .map(|begin| Priority { is_active: true, sure_bps: begin.profile.peak.bps });
            self.last_verdict = Some(LastVerdict {
                epoch: record.epoch,
                applied_at: now,
                largest: largest.max().unwrap_or_default(),
                awaits_victim: is_nameless && record.epoch <= fold.position.at.epoch(),
            });
        }
    }
}

#[test]
fn a_server_that_proposes_again_while_its_large_fold_is_being_decided_does_not_yield_to_itself() {
    use floodwatch_record::folded::{Position, VictimEdit};

    let fold = |at_ms, victims| Fold {
        victims: vec![(None, VictimEdit::Removed); victims],
        ..Fold::empty("r0".parse().unwrap(), Position { at: UnixMs(at_ms), ..Position::default() })
    };
    let (mut pace, state, now) = (Pace::default(), FoldState::default(), Mono::default());
    [fold(1, 1000), fold(2, 1), fold(3, 1001)].iter().for_each(|own| pace.on_proposed(own, &state));
    let yields = [fold(1, 1000), fold(4, 1000)].map(|chosen| {
        pace.follow_author(now, &chosen, &Inbox::default(), &state);
        pace.yields_until > now
    });
    assert_eq!(yields, [false, true]);
}
