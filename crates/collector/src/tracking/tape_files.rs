//! The files that keep what a cell's judges have not heard, so that it outlasts a restart in their outage.
//!
//! Each is a magic number, and then [frames] of the forwarder's pages.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use floodwatch_model::ids::CellId;
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_runs::{BadOutbox, Write, frames};
use floodwatch_tracker::Unsaved;
use serde::{Deserialize, Serialize};

use super::Collector;
use super::cell::TrackedCell;
use super::weigher::Notice;

/// The last byte is the format's version.
const MAGIC: [u8; 4] = *b"FWF\x01";

#[derive(Serialize, Deserialize)]
struct Frame {
    /// These two date the pages, whose own stamps are by a monotonic clock that a reboot resets.
    wall: UnixMs,
    mono: Duration,
    #[serde(with = "serde_bytes")]
    pages: Vec<u8>,
}

impl Collector {
    /// Call it before any traffic.
    pub fn restore_tape(&self, now: Now, cell: CellId, file: &[u8]) -> Result<(), BadOutbox> {
        let mut rest = file.strip_prefix(&MAGIC).ok_or(BadOutbox)?;
        while let Some((Frame { wall, mono, pages }, cell)) = frames::take(&mut rest)?.zip(self.cell(cell)) {
            cell.weigher.lock().forwarder.restore_tape(now.mono, Mono(mono), now.wall.since(wall), &pages);
        }
        Ok(())
    }

    /// Call it in each tick, unless the last writes are still under way.
    pub fn take_tape_writes(&self) -> BTreeMap<CellId, Write> {
        std::mem::take(&mut self.tape_writes.lock())
    }

    pub fn on_tape_write_failed(&self, cell: CellId) {
        self.cell(cell).into_iter().for_each(|cell| cell.feeds.lock().notices.push(Notice::TapeNotSaved));
    }

    pub(super) fn save_tape(&self, now: Now, cell: CellId, unsaved: Unsaved) {
        let frame = |pages| frames::encode(&Frame { wall: now.wall, mono: now.mono.0, pages });
        let write = match unsaved {
            Unsaved::More(pages) => Write::Append(frame(pages)),
            Unsaved::All(pages) => Write::Replace([&MAGIC[..], &frame(pages)].concat()),
        };
        match self.tape_writes.lock().entry(cell) {
            Entry::Occupied(mut waiting) => waiting.get_mut().absorb(write),
            Entry::Vacant(place) => _ = place.insert(write),
        }
    }

    fn cell(&self, id: CellId) -> Option<&TrackedCell> {
        self.cells.iter().find(|cell| cell.plan.id == id)
    }
}
