//! Explores every order of events between one real outbox and the real fold, up to a bound on the faults.
//!
//! The network is the set of all that was ever sent, so any datagram may be lost, or come again at any later time. From
//! each state that is reached the faults stop, and the record must then come to hold exactly what the owner saw.

use std::collections::{BTreeMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;

use floodwatch_model::attack::Vector;
use floodwatch_model::run::{Batch, Receipt, Run};
use floodwatch_model::time::Now;
use floodwatch_record::Entry;
use floodwatch_runs::{Inbox, fold};
use rayon::prelude::*;

use crate::histories::Tracker;
use crate::parts::{GROUPS, Ledger, ROSTER, collector, date, mono, time};

const STEP_MS: u64 = 2000;
/// The flood's size in each step: a pulse that grows, and after 4 s a smaller one.
const TRAFFIC_PPS: [u64; 5] = [1000, 4000, 0, 2000, 0];
const PULSES_MS: [Range<i64>; 2] = [0..2000, 6000..6000];

/// How many more times each may happen.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Bounds {
    /// The ledger is replaced by a backup of itself, which may be taken at any time.
    pub recoveries: usize,
    /// The owner starts again from its file.
    pub restarts: usize,
    /// The outbox is polled between two steps, as it is after a receipt.
    pub polls: usize,
}

#[derive(Clone)]
struct State {
    now_ms: u64,
    tracker: Tracker,
    ledger: Ledger,
    backup: Option<Ledger>,
    /// Each under its hash, so that the order of sending makes no other state.
    batches: BTreeMap<u64, Batch>,
    /// The ledger's present receipt may come, or one earlier one.
    delayed_receipt: Option<Receipt>,
    left: Bounds,
    story: Vec<String>,
}

fn hash_of(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

impl State {
    fn new(left: Bounds) -> Self {
        let mut state = Self {
            now_ms: 0,
            tracker: Tracker::start(collector(0, 0), 0, Now { wall: date(0), mono: mono(0) }, &[]),
            ledger: Ledger::default(),
            backup: None,
            batches: BTreeMap::new(),
            delayed_receipt: None,
            left,
            story: Vec::new(),
        };
        state.answer();
        state.listen();
        state.poll();
        state
    }

    fn fingerprint(&self) -> u64 {
        let of_ledger = |ledger: &Ledger| hash_of((ledger.id, ledger.state.checkpoint(), &ledger.attacks));
        let ledgers = (of_ledger(&self.ledger), self.backup.as_ref().map(of_ledger));
        hash_of((
            self.now_ms,
            &self.tracker.outbox,
            ledgers,
            Vec::from_iter(self.batches.keys()),
            self.delayed_receipt,
            self.left,
        ))
    }

    fn listen(&mut self) {
        let pps = TRAFFIC_PPS.get((self.now_ms / STEP_MS) as usize).filter(|&&pps| pps > 0);
        let floods = pps.map(|&pps| (("10.0.0.7/32".parse().ok(), Vector::Syn), pps));
        self.tracker.hear(mono(self.now_ms), &floods.into_iter().collect());
    }

    fn poll(&mut self) -> Vec<Batch> {
        let batches = self.tracker.outbox.poll(mono(self.now_ms));
        self.batches.extend(batches.iter().map(|batch| (hash_of(batch), batch.clone())));
        batches
    }

    fn receipt(&self) -> Receipt {
        self.ledger.receipt(self.tracker.me, time(self.now_ms))
    }

    /// Clocks are right here. Only an owner's first receipt tells the time, or each would make a new state.
    fn take(&mut self, receipt: Receipt) {
        self.tracker.outbox.on_receipt(mono(self.now_ms), Receipt { time: None, ..receipt });
    }

    fn answer(&mut self) {
        self.tracker.outbox.on_receipt(mono(self.now_ms), self.receipt());
    }

    fn fold(&mut self, batches: impl IntoIterator<Item = Batch>) {
        let mut inbox = Inbox::default();
        for batch in batches {
            inbox.add(mono(self.now_ms), self.ledger.folds(), batch);
        }
        if let Some(fold) = fold(&self.ledger.context(&ROSTER, time(self.now_ms)), &inbox) {
            self.ledger.apply(&Entry::Folded(fold.into()));
        }
    }

    fn after(&self, event: impl ToString, change: impl FnOnce(&mut Self)) -> Self {
        let mut next = self.clone();
        change(&mut next);
        next.story.push(event.to_string());
        if next.left.recoveries == 0 {
            let folds = next.ledger.folds();
            next.batches.retain(|_, batch| !folds.marks(batch.id.sender).have_passed(batch.id));
        }
        next
    }

    fn successors(&self) -> Vec<Self> {
        let mut next = vec![
            self.after("a receipt", |state| state.take(state.receipt())),
            self.after("a timer", |state| state.fold([])),
        ];
        next.push(match self.delayed_receipt {
            Some(receipt) => self.after("the delayed receipt", |state| state.take(receipt)),
            None => self.after("a receipt is delayed", |state| {
                state.delayed_receipt = Some(Receipt { time: None, ..state.receipt() })
            }),
        });
        for batch in self.batches.values() {
            let name = format!(
                "{:?} {} of round {}, from {}",
                batch.id.lane,
                batch.id.number,
                batch.id.round,
                batch.heartbeat.at.0 % 100_000
            );
            next.push(self.after(name, |state| state.fold([batch.clone()])));
        }
        if self.now_ms / STEP_MS + 1 < TRAFFIC_PPS.len() as u64 {
            next.push(self.after("a step", |state| {
                state.now_ms += STEP_MS;
                state.listen();
                state.poll();
            }));
        }
        next.extend(self.faults());
        next
    }

    fn faults(&self) -> impl Iterator<Item = Self> {
        let poll = |state: &mut Self| {
            state.left.polls -= 1;
            state.poll();
        };
        let restart = |state: &mut Self| {
            let now = Now { wall: date(state.now_ms), mono: mono(state.now_ms) };
            let file = state.tracker.outbox.whole_file(now.mono);
            state.tracker = Tracker::start(collector(0, state.left.restarts as u64), 0, now, &file);
            state.left.restarts -= 1;
        };
        let recover = |state: &mut Self| match state.backup.take() {
            Some(backup) => {
                state.ledger = Ledger { id: state.ledger.id + 1, ..backup };
                state.left.recoveries -= 1;
            }
            None => state.backup = Some(state.ledger.clone()),
        };
        let polled = (self.left.polls > 0).then(|| self.after("a poll", poll));
        let restarted = (self.left.restarts > 0).then(|| self.after("a restart", restart));
        let recovered = (self.left.recoveries > 0).then(|| self.after("a backup, or its recovery", recover));
        [polled, restarted, recovered].into_iter().flatten()
    }

    /// Plays the rest of the traffic with no fault.
    fn heal(&mut self) -> Result<(), &'static str> {
        while self.now_ms < 30_000 {
            for _ in 0..3 {
                self.is_never_clear_in_a_flood()?;
                let batches = self.tracker.outbox.poll(mono(self.now_ms));
                self.fold(batches);
                self.answer();
            }
            let is_idle = self.ledger.folds().victims().is_empty() && self.tracker.outbox.runs().len() == 0;
            if is_idle && self.now_ms >= STEP_MS * TRAFFIC_PPS.len() as u64 {
                return Ok(());
            }
            for handover in self.ledger.folds().handovers(GROUPS[0], None).map(Run::to_handover) {
                self.tracker.adopt(handover);
            }
            self.now_ms += STEP_MS;
            self.listen();
        }
        Err("something stays open")
    }

    fn is_never_clear_in_a_flood(&self) -> Result<(), &'static str> {
        let is_held = |batch| self.ledger.folds().marks(self.tracker.me).have_passed(batch);
        let reads_clear = self.ledger.reads_clear() && self.tracker.outbox.calm_needs().is_some_and(is_held);
        if reads_clear && self.tracker.active_runs().next().is_some() {
            Err("clear in a flood")
        } else {
            Ok(())
        }
    }

    fn check(mut self) -> Result<(), &'static str> {
        self.tracker.outbox.check_invariants();
        self.ledger.region().check_invariants();
        let unacknowledged: Vec<_> = self
            .tracker
            .active_runs()
            .map(|run| run.last_seen_at.since(date(0)).as_millis() as i64)
            .collect();
        self.heal()?;
        let mut recorded = Vec::from_iter(
            self.ledger
                .attacks
                .iter()
                .map(|attack| (attack.began_ms..attack.ended_ms.unwrap(), attack.peak_pps)),
        );
        recorded.sort_by_key(|(dates, _)| (dates.start, dates.end));
        let covers = |at_ms: i64| {
            recorded.iter().any(|(dates, _)| dates.start - 1000 <= at_ms && at_ms <= dates.end + 1000)
        };
        let is_right = match (self.ledger.id, self.tracker.me.boot.0) {
            (0, 0) => recorded.iter().cloned().eq(PULSES_MS.into_iter().zip([4000, 2000])),
            // An owner that has started again heard no calm between the pulses, unless it had adopted the first.
            (0, _) => PULSES_MS.iter().all(|pulse| covers(pulse.start) && covers(pulse.end)),
            // A backup lacks the runs that were acknowledged after it.
            _ => unacknowledged.into_iter().all(covers),
        };
        let is_once = recorded.is_sorted_by(|(earlier, _), (later, _)| earlier.end <= later.start);
        if is_right && is_once { Ok(()) } else { Err("the record is wrong") }
    }
}

/// Gives the number of states, or a shortest story that breaks a promise.
pub fn explore(bounds: Bounds, most_events: usize) -> Result<usize, String> {
    let (mut seen, mut front) = (HashSet::new(), vec![State::new(bounds)]);
    for _ in 0..most_events {
        let mut next_front = Vec::new();
        for part in front.chunks(4096) {
            let reached =
                part.par_iter().flat_map_iter(State::successors).map(|state| (state.fingerprint(), state));
            let new: Vec<_> = reached.filter(|(fingerprint, _)| !seen.contains(fingerprint)).collect();
            next_front.extend(
                new.into_iter().filter(|&(fingerprint, _)| seen.insert(fingerprint)).map(|(_, state)| state),
            );
        }
        front = next_front;
        let broken = |state: &State| {
            Some(format!("{} after {}", state.clone().check().err()?, state.story.join("; ")))
        };
        if let Some(broken) = front.par_iter().find_map_first(broken) {
            return Err(broken);
        }
    }
    Ok(seen.len())
}
