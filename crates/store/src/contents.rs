//! Decodes what slots and checkpoints hold. What is whole and cannot be decoded is an error, and is never passed over.

use floodwatch_ledger::{Checkpoint, Slot};
use floodwatch_record::{Entry, PastAction, Record, State};

use crate::Store;
use crate::archive::{Archive, Reading};
use crate::error::{Result, StoreError};

pub fn entries(slot: &Slot) -> Result<Vec<Entry>> {
    let entries: Result<_, _> = slot.entries().iter().map(|bytes| Entry::decode(bytes)).collect();
    entries.map_err(|_| StoreError::UnreadableSlot(slot.number()))
}

/// The verdicts in a slot, each with its place.
pub fn records(slot: &Slot) -> Result<Vec<(u64, Record)>> {
    let mut records = Vec::new();
    for (place, bytes) in (0..).zip(slot.entries()) {
        let record = Entry::verdict_in(bytes).map_err(|_| StoreError::UnreadableSlot(slot.number()))?;
        records.extend(record.map(|record| (place, record)));
    }
    Ok(records)
}

/// The past actions in a slot, each with the place of its entry and its place there.
pub fn past_actions(slot: &Slot) -> Result<Vec<([u64; 2], PastAction)>> {
    let (mut actions, unreadable) = (Vec::new(), |_| StoreError::UnreadableSlot(slot.number()));
    for (entry, bytes) in (0..).zip(slot.entries()) {
        for (place, action) in
            (0..).zip(Entry::past_in(bytes).map_err(unreadable)?.unwrap_or_default().iter())
        {
            actions.push(([entry, place], action.map_err(unreadable)?));
        }
    }
    Ok(actions)
}

pub fn state(checkpoint: &[u8]) -> Result<State> {
    State::restore(checkpoint).map_err(|_| StoreError::UnreadableCheckpoint)
}

/// Decodes the checkpoint, and each whole slot after it.
pub fn check_from(checkpoint: Option<&Checkpoint>, archive: &Archive) -> Result<()> {
    checkpoint.map(|it| state(&it.state)).transpose()?;
    let (mut next, end) = (checkpoint.map_or(0, |it| it.link.number) + 1, archive.end()?);
    while next < end {
        let page = archive.page(next..end, Reading::Forwards);
        page.iter().flatten().try_for_each(|slot| entries(slot).map(drop))?;
        next += page.len().max(1) as u64;
    }
    Ok(())
}

impl Store {
    /// Fails unless this release can decode all that is whole on the disk.
    pub fn check_contents(&self) -> Result<()> {
        check_from(None, &self.0.archive)?;
        self.checkpoint().map_or(Ok(()), |it| state(&it.state).map(drop))
    }
}
