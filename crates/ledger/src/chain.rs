//! The end of the history, in memory: the latest checkpoint, and the slots since the one before it.
//!
//! Peers catch up from here, so a stalled disk holds nobody back.

use std::collections::VecDeque;
use std::mem;

use bytes::Bytes;

use crate::durable::{Checkpoint, page};
use crate::gaps::Gap;
use crate::members::Members;
use crate::slot::{Hash, Link, Slot};

/// The weight of slots after which a checkpoint is due, unless the state itself weighs more. It bounds what a
/// start replays.
const CHECKPOINT_WEIGHT: usize = 2 << 20;
/// What a slot takes in memory besides its bytes.
const SLOT_WEIGHT: usize = 512;
/// How much may wait for the disk. Beyond it, slots that a checkpoint covers are dropped, and fetched again later.
const MAX_UNWRITTEN: usize = 16 << 20;

fn weight(slot: &Slot) -> usize {
    SLOT_WEIGHT + slot.bytes().len() + size_of_val(slot.entries())
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Chain {
    head: Link,
    members: Option<Members>,
    checkpoint: Option<Checkpoint>,
    /// The checkpoint that is being made.
    awaited: Option<(Link, Members)>,
    recent: VecDeque<Slot>,
    weight_since_checkpoint: usize,
    /// Replaces the rule by weight, so that a checker meets checkpoints early.
    pub slots_per_checkpoint: Option<u64>,
    unwritten: Vec<Slot>,
    unwritten_weight: usize,
    is_checkpoint_unwritten: bool,
}

impl Chain {
    pub fn head(&self) -> Link {
        self.head
    }

    pub fn members(&self) -> Option<&Members> {
        self.members.as_ref()
    }

    pub fn checkpoint(&self) -> Option<&Checkpoint> {
        self.checkpoint.as_ref()
    }

    /// The slot must follow the head.
    pub fn push(&mut self, slot: Slot) {
        self.head = slot.link();
        self.members = slot.members().cloned().or(self.members.take());
        self.weight_since_checkpoint += weight(&slot);
        self.unwritten_weight += weight(&slot);
        self.unwritten.push(slot.clone());
        self.recent.push_back(slot);
    }

    /// For the slot that a checkpoint was made from.
    pub fn write_also(&mut self, slot: Slot) {
        self.unwritten.push(slot);
    }

    pub fn jump(&mut self, checkpoint: Checkpoint) {
        (self.head, self.members) = (checkpoint.link, Some(checkpoint.members.clone()));
        self.recent.clear();
        (self.weight_since_checkpoint, self.awaited) = (0, None);
        self.set_checkpoint(checkpoint);
    }

    /// The slot is gone from the disk, and may be from every other. A start must not need it.
    pub fn on_damaged(&mut self, number: u64) {
        if let Some(last) = self.checkpoint.as_ref().filter(|last| last.link.number < number) {
            self.weight_since_checkpoint = CHECKPOINT_WEIGHT.max(last.state.len());
        }
    }

    /// Names the checkpoint to take now, if one is due. It is not due again until as much more has come.
    pub fn take_due_checkpoint(&mut self) -> Option<Link> {
        let members = self.members.as_ref().filter(|_| self.awaited.is_none())?;
        let is_due = match (&self.checkpoint, self.slots_per_checkpoint) {
            _ if self.weight_since_checkpoint == 0 => false,
            (None, _) => true,
            (Some(last), Some(slots)) => self.head.number - last.link.number >= slots,
            (Some(last), None) => self.weight_since_checkpoint >= CHECKPOINT_WEIGHT.max(last.state.len()),
        };
        is_due.then(|| {
            (self.weight_since_checkpoint, self.awaited) = (0, Some((self.head, members.clone())));
            self.head
        })
    }

    pub fn on_checkpoint(&mut self, link: Link, state: Bytes) {
        let Some((_, members)) = self.awaited.take_if(|(awaited, _)| *awaited == link) else { return };
        let before = self.checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.link.number);
        self.recent.retain(|slot| slot.number() > before);
        self.set_checkpoint(Checkpoint { link, members, state });
    }

    fn set_checkpoint(&mut self, checkpoint: Checkpoint) {
        self.checkpoint = Some(checkpoint);
        self.is_checkpoint_unwritten = true;
    }

    /// Call it after each checkpoint. Gives what will now never be written.
    pub fn shed(&mut self) -> Option<Gap> {
        let last = self.checkpoint.as_ref()?.link.number;
        let covered = self.unwritten.iter().take_while(|slot| slot.number() <= last).count();
        if self.unwritten_weight <= MAX_UNWRITTEN || covered == 0 {
            return None;
        }
        // Our last vote may have counted towards the first, and the next write replaces that vote.
        let dropped = Vec::from_iter(self.unwritten.drain(1..covered));
        self.unwritten_weight = self.unwritten.iter().map(weight).sum();
        Some(Gap { first: dropped.first()?.number(), last: dropped.last()?.link() })
    }

    pub fn take_unwritten(&mut self) -> (Option<Checkpoint>, Vec<Slot>) {
        self.unwritten_weight = 0;
        let checkpoint = mem::take(&mut self.is_checkpoint_unwritten).then(|| self.checkpoint.clone());
        (checkpoint.flatten(), mem::take(&mut self.unwritten))
    }

    /// Where the slot after this number is in `recent`.
    fn index_after(&self, number: u64) -> Option<usize> {
        let behind = usize::try_from(self.head.number.checked_sub(number)?).ok()?;
        self.recent.len().checked_sub(behind)
    }

    fn link(&self, number: u64) -> Option<Link> {
        Some(self.recent.get(self.index_after(number)?).map_or(self.head, Slot::prev))
    }

    /// Whether we know of another slot under this number.
    pub fn contradicts(&self, link: Link) -> bool {
        self.link(link.number).is_some_and(|ours| ours != link)
    }

    pub fn confirms(&self, link: Link) -> bool {
        self.link(link.number) == Some(link)
    }

    /// One of the last few slots, for a server that missed its body.
    pub fn find(&self, hash: Hash) -> Option<&Slot> {
        self.recent.iter().rev().take(8).find(|slot| slot.link().hash == hash)
    }

    pub fn page_after(&self, number: u64) -> Option<Vec<Slot>> {
        Some(page(self.recent.range(self.index_after(number)?..).cloned()))
    }
}
