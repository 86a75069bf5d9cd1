//! Takes what a stopped server lacks from a backup. Nothing that it holds is ever changed.

use floodwatch_ledger::Slot;

use crate::error::{Result, StoreError};
use crate::packer::Packer;
use crate::{Backup, Founding, Store, Upkeep};

impl Backup {
    /// The start of a new ledger on a disk that has never belonged to one.
    pub fn found(&mut self, store: &Store) -> Result<Founding> {
        let mut founding = Founding::anew(store)?.after(self.checkpoint()?, &self.holes);
        if self.ledger.is_some() {
            self.slots()?.try_for_each(|slot| founding.push_slot(slot?.0))?;
        } else {
            self.old_verdicts()?.try_for_each(|verdict| founding.push_old(verdict?))?;
        }
        Ok(founding)
    }

    /// Adds the slots that the disk lacks or cannot read, and returns how many, and the last that it has.
    /// Those past its head count only for a recovery. A backup of an earlier ledger, or of format 1, must be a beginning of the disk's history.
    pub fn mend(&mut self, store: &Store) -> Result<(u64, u64)> {
        if self.ledger.is_none() {
            return self.mend_from_old(store);
        }
        // The last slot's hash vouches for all before it.
        let mut is_vouched = false;
        for slot in self.slots()? {
            let (slot, true) = slot? else { break };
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
            let (slot, is_chosen) = slot?;
            let own = store.archived(slot.number());
            let is_lacked = if is_chosen {
                last = slot.number();
                own.as_ref() != Some(&slot)
            } else {
                // It must never pass for history, nor displace a slot.
                own.is_none() && slot.number() > store.head().number
            };
            if is_lacked {
                store.0.archive.put(&[slot])?;
                added += 1;
            }
        }
        store.0.archive.sync().map(|()| (added, last))
    }

    /// The slots that a conversion makes of its verdicts: this release's, or that of 0.4.0.
    fn old_slots(&mut self, is_by_time: bool) -> Result<impl Iterator<Item = Result<Slot>>> {
        let mut verdicts: Box<dyn Iterator<Item = _>> = match is_by_time {
            true => Box::new(self.old_verdicts()?),
            false => Box::new(self.old_verdicts_as_written()?),
        };
        let mut packer = Packer::default();
        Ok(std::iter::from_fn(move || {
            let filled =
                verdicts.find_map(|it| it.map(|verdict| packer.push(&verdict.into_entry())).transpose());
            filled.or_else(|| packer.end_slot().map(Ok))
        }))
    }

    /// The disk's history may have had later verdicts in the last of those slots. So they count as far as it vouches.
    fn mend_from_old(&mut self, store: &Store) -> Result<(u64, u64)> {
        let (mut added, mut last, mut is_by_time) = (0, 0, true);
        for order in [true, false] {
            for slot in self.old_slots(order)? {
                let link = slot?.link();
                if link.number > last && store.vouches_for(link) {
                    (last, is_by_time) = (link.number, order);
                }
            }
        }
        for slot in self.old_slots(is_by_time)?.take(last as usize) {
            let slot = slot?;
            if store.slot(slot.number()).is_err() {
                store.0.archive.put(&[slot])?;
                added += 1;
            }
        }
        if added == 0 {
            self.compare_verdicts(store)?;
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
