//! Takes what a stopped server lacks from a backup. Nothing that it holds is ever changed.

use std::collections::BTreeMap;

use floodwatch_ledger::{Gap, Slot};
use floodwatch_model::names::RegionName;
use floodwatch_record::{Record, State};

use crate::contents::{self, records};
use crate::error::{Result, StoreError};
use crate::{Backup, Founding, Store};

type Seqs = BTreeMap<RegionName, u64>;

/// The first `seq` that each region has been given after that slot, or will be. A recovery gives out again those of a
/// region's last verdicts, if they lay in a hole.
fn first_seqs_after(store: &Store, mut slot: u64) -> Result<Seqs> {
    let state = store.checkpoint().map(|checkpoint| contents::state(&checkpoint.state)).transpose()?;
    let (held, mut seqs) = (store.0.held.lock().clone(), Seqs::new());
    while slot < held.head.number {
        let page = store.slots(slot).unwrap_or_default();
        for slot in &page {
            records(slot)?.into_iter().for_each(|(_, it)| _ = seqs.entry(it.region).or_insert(it.seq));
        }
        slot = page.last().map_or_else(|| store.gap_from(slot + 1, &held).last.number, Slot::number);
    }
    for (name, region) in state.iter().flat_map(State::regions) {
        seqs.entry(name.clone()).or_insert(region.head().map_or(0, |head| head.seq) + 1);
    }
    Ok(seqs)
}

impl Backup {
    /// The start of a new ledger on a disk that has never belonged to one.
    pub fn found(&mut self, store: &Store) -> Result<Founding> {
        if self.ledger.is_none() {
            return self.found_from_old(store);
        }
        let mut founding = Founding::anew(store)?;
        self.slots()?.try_for_each(|slot| founding.write(slot?.0))?;
        founding.go_through(self.restored()?, None)
    }

    /// Adds the slots that the disk lacks or cannot read, and returns how many, and the last that it has.
    /// Those past its head count only for a recovery. A backup of an earlier ledger, or of format 1, must be a beginning of the disk's history.
    pub fn mend(&mut self, store: &Store) -> Result<(u64, u64)> {
        if self.ledger.is_none() {
            return self.mend_from_old(store);
        }
        // The last slot's hash vouches for all before it.
        let (mut is_vouched, mut end) = (false, 0);
        for slot in self.slots()? {
            let (slot, true) = slot? else { break };
            let own = store.slot(slot.number()).ok();
            if own.as_ref().is_some_and(|own| *own != slot) {
                return Err(StoreError::Foreign(format!(
                    "its slot {} differs from this disk's",
                    slot.number()
                )));
            }
            (is_vouched, end) = (own.is_some(), slot.number());
        }
        if !is_vouched && self.ledger != store.ledger() {
            return Err(StoreError::Foreign("this disk does not hold its last slot".into()));
        }
        let given_again =
            (self.ledger != store.ledger()).then(|| first_seqs_after(store, end)).transpose()?;
        let is_given_up = |records: Vec<(u64, Record)>| {
            let is_taken = |seqs: &Seqs, it: Record| seqs.get(&it.region).is_none_or(|seq| *seq <= it.seq);
            given_again
                .as_ref()
                .is_some_and(|seqs| records.into_iter().any(|(_, record)| is_taken(seqs, record)))
        };
        let (mut added, mut last, mut refused) = (0, 0, Vec::new());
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
            if is_lacked && is_given_up(records(&slot)?) {
                refused.push(Gap { first: slot.number(), last: slot.link() });
            } else if is_lacked {
                store.0.archive.put(&[slot])?;
                added += 1;
            }
        }
        store.0.archive.sync()?;
        if self.ledger == store.ledger() && !self.holes.is_empty() {
            self.restored()?.add_to(store)?;
        }
        self.given_up = refused;
        Ok((added, last))
    }
}
