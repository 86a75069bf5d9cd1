//! The part of a server's logic whose work grows with the number of floods: it turns news into proposals.
//!
//! The node hands it one [`Round`] at a time, and takes back an [`Outcome`]. It has its own copy of the ledger's state,
//! and shares nothing else with the node. So it can run on a thread of its own, and however long a round takes, the node
//! goes on voting, answering reads and granting leases.
//!
//! A slow round is safe for three reasons. Its messages are only late, as any message may be. Its proposal names the
//! state that it was made from, and is dropped if the log has moved on. And the node counts every flood that it has handed
//! over as unrecorded until an outcome says otherwise, so no region reads clear on the strength of a backlog.

mod round;
mod runs;

use std::sync::Arc;

use floodwatch_model::names::ServerName;
use floodwatch_model::run::Boot;
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::topology::Topology;
use floodwatch_record::{Entry, State};

pub(crate) use self::round::{Context, Input, Offer, OfferedEntry, Proposing, TickNews};
pub use self::round::{Outcome, Round};
use self::runs::Runs;
use crate::held::HeldBatches;
use crate::scribe::entries_of;

#[derive(Clone)]
pub struct Recorder {
    state: State,
    held: Arc<HeldBatches>,
    runs: Runs,
}

impl Recorder {
    pub(crate) fn new(topology: Arc<Topology>, me: &ServerName, now: Now, boot: Boot, kept: &[u8]) -> Self {
        Self { state: State::default(), held: Arc::default(), runs: Runs::new(topology, me, now, boot, kept) }
    }

    /// Give it each round of [`crate::Node::take_round`], in order.
    pub fn run(&mut self, Round { inputs, context }: Round) -> Outcome {
        let mut outcome = Outcome::default();
        for input in inputs {
            self.take(input, &context, &mut outcome);
        }
        outcome.held = self.held.clone();
        self.runs.finish(&self.state, &context, &mut outcome);
        outcome
    }

    fn take(&mut self, input: Input, context: &Context, outcome: &mut Outcome) {
        match input {
            Input::Applied(now, slot) => entries_of(&slot).for_each(|entry| self.apply(now, &entry)),
            Input::Restored(state) => (self.held, self.state) = (HeldBatches::of(&state).into(), *state),
            other => self.runs.take(&self.state, other, context, outcome),
        }
    }

    fn apply(&mut self, now: Mono, entry: &Entry) {
        self.state.apply(entry);
        if let Entry::Folded(fold) = entry {
            let region = self.state.region(&fold.region);
            Arc::make_mut(&mut self.held).update(&fold.region, region);
            self.runs.on_folded(now, region.folds(), fold);
        }
    }
}
