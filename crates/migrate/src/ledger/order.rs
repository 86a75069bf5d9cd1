//! The order in which the verdicts of format 1 are put in slots.
//!
//! It is that of their times. So each member's ledger, and any backup of it, converts to the same first slots.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use floodwatch_record::{Entry, Record};

use super::{Result, Verdict};

/// Merges the histories of regions, each of which is in order.
pub fn by_time(
    mut regions: Vec<impl Iterator<Item = Result<Verdict>>>,
) -> impl Iterator<Item = Result<Verdict>> {
    let (mut heads, mut unread) = (BinaryHeap::new(), Vec::from_iter(0..regions.len()));
    std::iter::from_fn(move || {
        while let Some(nth) = unread.pop() {
            match regions[nth].next() {
                Some(Ok(verdict)) => heads.push(Reverse((verdict.epoch, verdict, nth))),
                Some(error) => return Some(error),
                None => {}
            }
        }
        let Reverse((_, verdict, nth)) = heads.pop()?;
        unread.push(nth);
        Some(Ok(verdict))
    })
}

impl Verdict {
    pub fn into_entry(self) -> Entry {
        Entry::Verdict(Record::migrated(&self.into()))
    }
}
