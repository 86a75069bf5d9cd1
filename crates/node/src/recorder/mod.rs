//! The part of a server's logic whose work grows with the number of floods: it turns news into proposals.
//!
//! The node hands it one [`Round`] at a time, and takes back an [`Outcome`]. It holds the ledger's whole state,
//! of which the node has only an outline. So it can run on a thread of its own, and however long a round takes, the node
//! goes on voting, answering reads and granting leases.
//!
//! A slow round is safe for three reasons. Its messages are only late, as any message may be. Its proposal names the
//! state that it was made from, and is dropped if the log has moved on. And the node counts every flood that it has handed
//! over as unrecorded until an outcome says otherwise, so no region reads clear on the strength of a backlog.

mod round;
mod runs;

use std::sync::Arc;

use floodwatch_ledger::{LedgerId, Link};
use floodwatch_model::names::ServerName;
use floodwatch_model::run::Boot;
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::topology::Topology;
use floodwatch_record::{Entry, State};

pub(crate) use self::round::{Context, Input, Offer, OfferedEntry, Proposing, TickNews};
pub use self::round::{Outcome, Round};
use self::runs::Runs;
use crate::attacks::OpenAttacks;
use crate::cursor::Cursor;
use crate::held::HeldBatches;
use crate::scribe::ScribeTask;

/// The chain's hashes vouch for these bytes. Skipping them would fork this server's state.
pub(crate) const UNREADABLE: &str = "the ledger was written by a later release: upgrade this server";

#[derive(Clone)]
pub struct Recorder {
    state: State,
    ledger: Option<LedgerId>,
    head: Link,
    held: Arc<HeldBatches>,
    runs: Runs,
}

impl Recorder {
    pub(crate) fn new(topology: Arc<Topology>, me: &ServerName, now: Now, boot: Boot, kept: &[u8]) -> Self {
        let (state, ledger, head, held) = Default::default();
        Self { state, ledger, head, held, runs: Runs::new(topology, me, now, boot, kept) }
    }

    /// Give it each round of [`crate::Node::take_round`], in order.
    pub fn run(&mut self, Round { inputs, context }: Round) -> Outcome {
        let mut outcome = Outcome::default();
        let before = (self.ledger, self.head);
        for input in inputs {
            self.take(input, &context, &mut outcome);
        }
        let ledger = self.ledger.filter(|_| before != (self.ledger, self.head));
        outcome.open = ledger.map(|ledger| OpenAttacks::of(Cursor::after(ledger, self.head), &self.state));
        outcome.held = self.held.clone();
        self.runs.finish(&self.state, &context, &mut outcome);
        outcome
    }

    fn take(&mut self, input: Input, context: &Context, outcome: &mut Outcome) {
        match input {
            Input::Applied(now, slot) => {
                for bytes in slot.entries() {
                    self.apply(now, &Entry::decode(bytes).expect(UNREADABLE));
                }
                self.ledger = slot.members().map(|members| members.ledger).or(self.ledger);
                self.head = slot.link();
            }
            Input::Restored(ledger, head, state) => {
                (self.ledger, self.head) = (Some(ledger), head);
                (self.held, self.state) = (HeldBatches::of(&state).into(), *state);
            }
            Input::CheckpointIsDue => {
                outcome.checkpoint = Some(ScribeTask(self.head, self.state.snapshot().into()))
            }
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
