//! Keeps large checkpoints out of the journal, where every vote would wait behind them.
//!
//! A checkpoint is *spare* if a start could do without it: the disk has an earlier one, and every slot since. The upkeep
//! saves a spare one by itself. A crash before that only makes the next start replay more slots.

use floodwatch_ledger::{Checkpoint, LedgerId, Meta};
use parking_lot::Mutex;

use crate::error::Result;
use crate::store::{CHECKPOINT, Store};

/// A smaller one costs the journal no more than a slot of a campaign does.
const LEAST_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct Checkpoints {
    /// The ledger, its founding slot and the slot of the last one that was not spare.
    durable: Mutex<Option<(LedgerId, u64, u64)>>,
    /// With the number of its write.
    spare: Mutex<Option<(u64, Checkpoint)>>,
    /// The number of the write whose checkpoint is in the file. It is locked while that is written.
    saved: Mutex<u64>,
}

impl Checkpoints {
    pub fn is_spare(&self, Checkpoint { members, state, .. }: &Checkpoint, meta: &Meta) -> bool {
        let leads_to_it = |(ledger, founded, slot)| {
            (ledger, founded) == (members.ledger, members.founded)
                && meta.missing().iter().all(|gap| gap.last.number <= slot)
        };
        state.len() >= LEAST_BYTES && self.durable.lock().is_some_and(leads_to_it)
    }

    pub fn on_durable(&self, Checkpoint { link, members, .. }: &Checkpoint) {
        *self.durable.lock() = Some((members.ledger, members.founded, link.number));
    }

    /// The rest of its write must be synced.
    pub fn on_spare(&self, write: u64, checkpoint: Checkpoint) {
        *self.spare.lock() = Some((write, checkpoint));
    }
}

pub(crate) fn follows(new: &Checkpoint, old: &Checkpoint) -> bool {
    let origin = |checkpoint: &Checkpoint| (checkpoint.members.ledger, checkpoint.members.founded);
    origin(new) == origin(old) && new.link.number > old.link.number
}

impl Store {
    pub(crate) fn save_spare_checkpoint(&self) -> Result<()> {
        let spare = self.0.checkpoints.spare.lock().clone();
        let Some((write, checkpoint)) = spare else { return Ok(()) };
        // No checkpoint may be ahead of the synced slots.
        self.settle()?;
        self.save_checkpoint(write, &checkpoint)?;
        self.0.checkpoints.spare.lock().take_if(|(newest, _)| *newest == write);
        Ok(())
    }

    /// Unless the file has that of a later write.
    pub(crate) fn save_checkpoint(&self, write: u64, checkpoint: &Checkpoint) -> Result<()> {
        let mut saved = self.0.checkpoints.saved.lock();
        if *saved < write {
            self.0.folder.save(CHECKPOINT, checkpoint)?;
            *saved = write;
        }
        Ok(())
    }
}
