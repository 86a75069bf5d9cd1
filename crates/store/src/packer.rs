//! Puts entries in slots where no log does. The same entries always give the same slots.

use std::mem;

use bytes::Bytes;
use floodwatch_ledger::{Link, Slot};
use floodwatch_record::Entry;

/// Reading one verdict costs its whole slot.
const SLOT_BYTES: usize = 4 << 10;

#[derive(Default)]
pub struct Packer {
    /// The last slot so far.
    pub base: Link,
    entries: Vec<Bytes>,
    bytes: usize,
}

impl Packer {
    /// Gives the slot that it fills.
    pub fn push(&mut self, entry: &Entry) -> Option<Slot> {
        let entry = Bytes::from(entry.encode());
        self.bytes += entry.len();
        self.entries.push(entry);
        (self.bytes >= SLOT_BYTES).then(|| self.end_slot())?
    }

    /// Gives the entries that are in no slot yet, if there are any.
    pub fn end_slot(&mut self) -> Option<Slot> {
        (!self.entries.is_empty()).then(|| {
            let slot = Slot::after(self.base, None, &mem::take(&mut self.entries));
            (self.base, self.bytes) = (slot.link(), 0);
            slot
        })
    }
}
