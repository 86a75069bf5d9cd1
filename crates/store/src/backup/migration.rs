//! Backups of format 1, which have verdicts and no slots. [`floodwatch_migrate::ledger`] makes entries of them.

use std::io::Write;

use floodwatch_ledger::Slot;
use floodwatch_migrate::ledger::{ORDERS, OldLedger, Order, read_backup};
use floodwatch_record::Entry;

use super::{Backup, Header, Writer};
use crate::error::{Result, StoreError};
use crate::packer::Packer;
use crate::{Founding, Store, Upkeep};

/// Returns how many verdicts it wrote.
pub fn back_up_old_ledger(old: &OldLedger, out: impl Write) -> Result<u64> {
    let cluster = old.summary().owner.cluster.clone();
    let header = Header { floodwatch_backup: 1, cluster, ledger: None, holes: Vec::new(), checkpoint: None };
    let mut writer = Writer::new(out, &header)?;
    old.verdicts().try_for_each(|verdict| writer.put(&verdict?))?;
    writer.finish().map(|()| old.summary().heads().map(|head| head.seq).sum())
}

impl Backup {
    fn entries(&self, order: Order) -> Result<impl Iterator<Item = Result<Entry>>> {
        Ok(read_backup(self.reader.get_ref(), self.lines as usize, order)?.map(|entry| Ok(entry?)))
    }

    pub(crate) fn found_from_old(&self, store: &Store) -> Result<Founding> {
        let mut founding = Founding::anew(store)?;
        self.entries(ORDERS[0])?.try_for_each(|entry| founding.push(&entry?))?;
        Ok(founding)
    }

    /// The slots that a conversion makes of a backup that has none.
    fn old_slots(&self, order: Order) -> Result<impl Iterator<Item = Result<Slot>>> {
        let mut entries = self.entries(order)?;
        let mut packer = Packer::default();
        Ok(std::iter::from_fn(move || {
            let filled = entries.find_map(|it| it.map(|entry| packer.push(&entry)).transpose());
            filled.or_else(|| packer.end_slot().map(Ok))
        }))
    }

    /// The disk's history may have had later verdicts in the last of those slots. So they count as far as it vouches.
    pub(crate) fn mend_from_old(&mut self, store: &Store) -> Result<(u64, u64)> {
        let (mut added, mut last, mut fitting) = (0, 0, ORDERS[0]);
        for order in ORDERS {
            for slot in self.old_slots(order)? {
                let link = slot?.link();
                if link.number > last && store.vouches_for(link) {
                    (last, fitting) = (link.number, order);
                }
            }
        }
        for slot in self.old_slots(fitting)?.take(last as usize) {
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
