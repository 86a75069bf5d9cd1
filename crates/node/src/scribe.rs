//! The part of a server's logic that walks the whole of the ledger's state: checkpoints, and lists of the open attacks.
//!
//! With 100,000 attacks either takes longer than an alarm may. So the scribe has a copy of the state to itself, and can
//! run on a thread for which no vote, lease or verdict waits.

use bytes::Bytes;
use floodwatch_ledger::{LedgerId, Link, Slot};
use floodwatch_record::{Entry, State};

use crate::attacks::OpenAttacks;
use crate::cursor::Cursor;

/// The chain's hashes vouch for these bytes. Skipping them would fork this server's state.
pub(crate) const UNREADABLE: &str = "the ledger was written by a later release: upgrade this server";

#[derive(Clone, Default)]
pub struct Scribe {
    state: State,
    ledger: Option<LedgerId>,
    head: Link,
}

/// What the node hands its scribe.
#[derive(Clone, Debug)]
pub enum ScribeTask {
    Apply(Slot),
    Restore(LedgerId, Link, Box<State>),
    TakeCheckpoint,
}

impl Scribe {
    /// Give it each task in order. If one gives a checkpoint, pass that to [`crate::Node::on_checkpoint`].
    pub fn run(&mut self, task: ScribeTask) -> Option<(Link, Bytes)> {
        match task {
            ScribeTask::Apply(slot) => {
                entries_of(&slot).for_each(|entry| self.state.apply(&entry));
                self.ledger = slot.members().map(|members| members.ledger).or(self.ledger);
                self.head = slot.link();
            }
            ScribeTask::Restore(ledger, head, state) => {
                *self = Self { state: *state, ledger: Some(ledger), head }
            }
            ScribeTask::TakeCheckpoint => return Some((self.head, self.state.checkpoint().into())),
        }
        None
    }

    /// None until the server holds a ledger. [`OpenAttacks::with_sizes`] adds their sizes now.
    pub fn open_attacks(&self) -> Option<OpenAttacks> {
        let cursor = Cursor::after(self.ledger?, self.head);
        Some(OpenAttacks::of(cursor, &self.state))
    }
}

pub(crate) fn entries_of(slot: &Slot) -> impl Iterator<Item = Entry> {
    slot.entries().iter().map(|bytes| Entry::decode(bytes).expect(UNREADABLE))
}
