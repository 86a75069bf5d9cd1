//! Takes what a stopped server lacks from a backup. Nothing that it holds is ever changed.

use floodwatch_ledger::Slot;

use crate::archive::Reading;
use crate::error::{Result, StoreError};
use crate::{Backup, Founding, Store, Upkeep};

impl Backup {
    /// The start of a new ledger on a disk that has never belonged to one.
    pub fn found(&mut self, store: &Store) -> Result<Founding> {
        let mut founding = Founding::anew(store)?;
        if self.ledger.is_some() {
            self.slots()?.try_for_each(|slot| founding.push_slot(slot?))?;
        } else {
            self.old_verdicts()?.try_for_each(|verdict| founding.push_old(verdict?))?;
        }
        Ok(founding)
    }

    /// Adds the slots that the disk lacks or cannot read, and returns how many, and the last that is now whole.
    /// Those past its head count only for a recovery. A backup of an earlier ledger, or of format 1, must be a beginning of the disk's history.
    pub fn mend(&mut self, store: &Store) -> Result<(u64, u64)> {
        if self.ledger.is_none() {
            return self.compare_verdicts(store).map(|()| (0, 0));
        }
        let stored = |slot: &Slot| {
            store.0.archive.page(slot.number()..slot.number() + 1, Reading::Forwards).pop().flatten()
        };
        // The last slot's hash vouches for all before it.
        let mut is_vouched = false;
        for slot in self.slots()? {
            let slot = slot?;
            let own = store.slot(slot.number()).ok();
            if own.as_ref().is_some_and(|own| *own != slot) {
                return Err(StoreError::Foreign(format!(
                    "its slot {} differs from this disk's",
                    slot.number()
                )));
            }
            is_vouched = own.is_some();
        }
        if !is_vouched && self.ledger != store.ledger() {
            return Err(StoreError::Foreign("this disk does not hold its last slot".into()));
        }
        let (mut added, mut last) = (0, 0);
        for slot in self.slots()? {
            let slot = slot?;
            last = slot.number();
            if stored(&slot).as_ref() != Some(&slot) {
                store.0.archive.put(&[slot])?;
                added += 1;
            }
        }
        store.0.archive.sync().map(|()| (added, last))
    }

    fn compare_verdicts(&mut self, store: &Store) -> Result<()> {
        Upkeep::finish(store)?;
        let mut page = Vec::new().into_iter();
        for verdict in self.verdicts()? {
            let verdict = verdict?;
            if page.next().is_none_or(|own| own != verdict) {
                page =
                    store.verdicts(&verdict.region, verdict.seq.saturating_sub(1), usize::MAX)?.into_iter();
                if page.next().is_none_or(|own| own != verdict) {
                    let why =
                        format!("this disk does not hold its verdict {} of {}", verdict.seq, verdict.region);
                    return Err(StoreError::Foreign(why));
                }
            }
        }
        Ok(())
    }
}
