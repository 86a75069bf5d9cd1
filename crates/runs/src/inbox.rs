//! The batches of one region that have reached a server, and that the ledger does not hold yet.
//!
//! Owners repeat their batches, so anything here may be dropped.

use std::collections::BTreeMap;

use floodwatch_model::attack::SILENCE_HOLDS;
use floodwatch_model::run::{Batch, BatchId, Incarnation, Lane, Marks, Run};
use floodwatch_model::time::{LEASE, Mono};
use floodwatch_model::wire::runs::encoded_len;
use floodwatch_record::folded::FoldState;

use crate::outbox::MAX_IN_FLIGHT;
use crate::{LIVE_FOR, Priority};

/// How many boots of one owner may have batches waiting. A later boot sends the runs of the earlier ones again.
const MAX_BOOTS: usize = 4;

#[derive(Clone, Debug, Default)]
pub struct Inbox {
    senders: BTreeMap<Incarnation, Waiting>,
}

/// The batches of one sender's newest round.
#[derive(Clone, Debug, Default)]
struct Waiting {
    round: u32,
    lanes: [BTreeMap<u64, Arrival>; 2],
    heard_at: Mono,
}

/// The last copy of a batch to come.
#[derive(Clone, Debug)]
pub(crate) struct Arrival {
    pub batch: Batch,
    pub at: Mono,
    /// That of the first of its runs that the ledger does not hold.
    pub priority: Option<Priority>,
    pub bytes: usize,
}

impl Inbox {
    pub fn add(&mut self, now: Mono, state: &FoldState, batch: Batch) {
        let BatchId { sender, round, lane, number } = batch.id;
        if !is_wanted(state.marks(sender), batch.id) {
            return;
        }
        self.make_room_for(sender);
        self.drop_earlier_copies(&batch);
        let waiting = self.senders.entry(sender).or_default();
        if round > waiting.round {
            *waiting = Waiting { round, ..Waiting::default() };
        }
        if round == waiting.round {
            waiting.heard_at = now;
            let (priority, bytes) = (priority_of(&batch, state), encoded_len(&batch));
            let batches = &mut waiting.lanes[lane as usize];
            batches.insert(number, Arrival { batch, at: now, priority, bytes });
            if batches.len() > MAX_IN_FLIGHT {
                batches.pop_last();
            }
        }
    }

    /// A later boot may have put a closed run on another clock. By its old dates it would be recorded a second time.
    fn drop_earlier_copies(&mut self, batch: &Batch) {
        for run in batch.runs.iter().filter(|run| run.id.by != batch.id.sender && run.calm().is_some()) {
            let lanes = self.senders.get_mut(&run.id.by).into_iter().flat_map(|waiting| &mut waiting.lanes);
            for arrival in lanes.flat_map(BTreeMap::values_mut) {
                arrival.batch.runs.retain(|earlier| earlier.id != run.id);
            }
        }
    }

    fn make_room_for(&mut self, sender: Incarnation) {
        if self.senders.contains_key(&sender) {
            return;
        }
        let boots = self.senders.iter().filter(|(other, _)| other.owner == sender.owner);
        if boots.clone().count() >= MAX_BOOTS
            && let Some((&oldest, _)) = boots.min_by_key(|(_, waiting)| waiting.heard_at)
        {
            self.senders.remove(&oldest);
        }
    }

    /// Drops what the marks have passed, and what a dead sender left behind a gap. Call it when a fold was applied.
    pub fn prune(&mut self, now: Mono, state: &FoldState) {
        self.senders.retain(|&sender, waiting| {
            let marks = state.marks(sender);
            for batches in &mut waiting.lanes {
                batches.retain(|_, arrival| is_wanted(marks, arrival.batch.id));
            }
            for number in Vec::from_iter(waiting.overtaking().map(|arrival| arrival.batch.id.number)) {
                waiting.lanes[Lane::New as usize]
                    .entry(number)
                    .and_modify(|arrival| arrival.priority = priority_of(&arrival.batch, state));
            }
            let mut boots =
                state.senders().iter().filter(|(other, _)| other.owner == sender.owner && **other != sender);
            let is_replaced = boots.any(|(_, other)| other.is_live);
            now.since(waiting.heard_at) < if is_replaced { LIVE_FOR } else { SILENCE_HOLDS }
                && waiting.lanes.iter().any(|batches| !batches.is_empty())
        });
    }

    /// Drops the batches of the senders whose keys or clocks are in doubt.
    pub fn forget(&mut self, is_doubted: impl Fn(Incarnation) -> bool) {
        self.senders.retain(|sender, _| !is_doubted(*sender));
    }

    pub fn has_batches_of(&self, sender: Incarnation) -> bool {
        self.senders.contains_key(&sender)
    }

    /// The senders whose batches wait, and are still being repeated.
    pub fn heard_lately(&self, now: Mono) -> impl Iterator<Item = Incarnation> {
        self.senders
            .iter()
            .filter(move |(_, waiting)| now.since(waiting.heard_at) < LEASE)
            .map(|(&sender, _)| sender)
    }

    /// The batches of new runs that could be folded now.
    pub fn new_batches<'a>(&'a self, state: &'a FoldState) -> impl Iterator<Item = &'a Batch> {
        self.ready(state, Lane::New).flatten().map(|arrival| &arrival.batch)
    }

    /// Whether an owner is still sending a new run that the ledger lacks. What a dead one has left may never be folded.
    pub fn has_fresh_news(&self, now: Mono, state: &FoldState) -> bool {
        let mut arrivals = self.ready(state, Lane::New).flatten().chain(self.overtaking(state));
        arrivals.any(|arrival| arrival.priority.is_some() && now.since(arrival.at) < LEASE)
    }

    /// That of the first new run which could be folded now.
    pub fn highest_priority(&self, state: &FoldState) -> Option<Priority> {
        self.ready(state, Lane::New)
            .flatten()
            .chain(self.overtaking(state))
            .map(|arrival| arrival.priority.unwrap_or_default())
            .max()
    }

    /// The batches with a flood that must not wait for those before it. Folding a run twice changes nothing, so they are
    /// folded at once without moving a mark, and again in their turn.
    pub(crate) fn overtaking<'a>(&'a self, state: &'a FoldState) -> impl Iterator<Item = &'a Arrival> {
        let current =
            self.senders.iter().filter(|(sender, waiting)| state.marks(**sender).round == waiting.round);
        // After a jump to a checkpoint the marks may have passed one, and its runs may have been closed since.
        current
            .flat_map(|(_, waiting)| waiting.overtaking())
            .filter(|it| is_wanted(state.marks(it.batch.id.sender), it.batch.id))
    }

    /// For each sender, the batches that follow its mark without a gap.
    pub(crate) fn ready<'a>(
        &'a self,
        state: &'a FoldState,
        lane: Lane,
    ) -> impl Iterator<Item = impl Iterator<Item = &'a Arrival>> {
        self.senders.iter().filter_map(move |(&sender, waiting)| {
            let marks = state.marks(sender);
            let next = if marks.round == waiting.round { marks.of(lane).checked_add(1)? } else { 1 };
            let batches = waiting.lanes[lane as usize].range(next..).zip(next..=u64::MAX);
            let in_order =
                batches.map_while(|((&number, arrival), next)| (number == next).then_some(arrival));
            (marks.round <= waiting.round).then_some(in_order)
        })
    }
}

impl Waiting {
    fn overtaking(&self) -> impl Iterator<Item = &Arrival> {
        let mut lowest = Priority::HIGHEST;
        self.lanes[Lane::New as usize].values().filter(move |arrival| {
            let Some(priority) = arrival.priority else { return false };
            lowest = lowest.min(priority);
            priority.overtakes(lowest)
        })
    }
}

fn priority_of(batch: &Batch, state: &FoldState) -> Option<Priority> {
    let is_held = |run: &Run| {
        state.victims().get(&run.victim).is_some_and(|held| {
            held.runs.iter().any(|held| held.run.id == run.id && held.round == batch.id.round)
        })
    };
    batch.runs.iter().filter(|run| batch.id.lane == Lane::New && !is_held(run)).map(Priority::of).max()
}

fn is_wanted(marks: Marks, batch: BatchId) -> bool {
    batch.round >= marks.round && !marks.have_passed(batch)
}
