//! The part of a server's logic whose work grows with the number of floods: it turns news into proposals.
//!
//! The node hands it one [`Round`] at a time, and takes back an [`Outcome`]. It has its own copy of the ledger's state,
//! and shares nothing else with the node. So it can run on a thread of its own, and however long a round takes, the node
//! goes on voting, answering reads and granting leases.
//!
//! A slow round is safe for three reasons. Its messages are only late, as any message may be. Its proposal names the
//! state that it was made from, and is dropped if the log has moved on. And the node counts every flood that it has handed
//! over as unrecorded until an outcome says otherwise, so no region reads clear on the strength of a backlog.

mod claims;
mod keep;
mod round;
mod runs;

use std::sync::Arc;

use bytes::Bytes;
use floodwatch_model::names::ServerName;
use floodwatch_model::run::Boot;
use floodwatch_model::time::Now;
use floodwatch_model::topology::Topology;
use floodwatch_record::State;

use self::claims::Claims;
pub(crate) use self::round::{Context, Input, Offer, OfferedEntry, Proposing, TickNews};
pub use self::round::{Outcome, Round};
use self::runs::Runs;
use crate::attacks::OpenAttacks;
use crate::clock::Time;
use crate::cursor::{Cursor, Place};

#[derive(Clone)]
pub struct Recorder {
    state: State,
    /// The place in the log that `state` has reached. None until the server holds a ledger.
    cursor: Option<Cursor>,
    method: Method,
}

#[derive(Clone)]
enum Method {
    Claims(Claims),
    Runs(Runs),
}

impl Recorder {
    /// One that records what judges make of the senders' claims.
    pub(crate) fn of_claims(topology: Arc<Topology>, me: ServerName, time: Time, kept: Bytes) -> Self {
        Self::with(Method::Claims(Claims::new(topology, me, time, kept)))
    }

    /// One that folds the runs of owners.
    pub(crate) fn of_runs(
        topology: Arc<Topology>,
        me: &ServerName,
        now: Now,
        boot: Boot,
        kept: &[u8],
    ) -> Self {
        Self::with(Method::Runs(Runs::new(topology, me, now, boot, kept)))
    }

    fn with(method: Method) -> Self {
        Self { state: State::default(), cursor: None, method }
    }

    /// Give it each round of [`crate::Node::take_round`], in order.
    pub fn run(&mut self, Round { inputs, context }: Round) -> Outcome {
        let mut outcome = Outcome::default();
        for input in inputs {
            self.take(input, &context, &mut outcome);
        }
        self.cursor = context.ledger.map(|ledger| Cursor { ledger, place: Place::after_slot(context.slot) });
        match &mut self.method {
            Method::Claims(claims) => claims.finish(&self.state, &context, &mut outcome),
            Method::Runs(runs) => runs.finish(&self.state, &context, &mut outcome),
        }
        outcome
    }

    /// As of its last round. None until the server holds a ledger.
    pub fn open_attacks(&self) -> Option<OpenAttacks> {
        Some(OpenAttacks::of(self.cursor?, &self.state, |name, state| match &self.method {
            Method::Claims(claims) => claims.open_attacks(name, state),
            Method::Runs(runs) => runs.open_attacks(name, state),
        }))
    }

    fn take(&mut self, input: Input, context: &Context, outcome: &mut Outcome) {
        match &input {
            Input::Applied(_, entry) => self.state.apply(entry),
            Input::Restored(_, state) => {
                let old = std::mem::replace(&mut self.state, State::clone(state));
                if let Method::Claims(_) = self.method {
                    outcome.actions.extend(claims::told_after_restore(&old, &self.state));
                }
            }
            _ => {}
        }
        match &mut self.method {
            Method::Claims(claims) => claims.take(&self.state, input, outcome),
            Method::Runs(runs) => runs.take(&self.state, input, context, outcome),
        }
    }
}
