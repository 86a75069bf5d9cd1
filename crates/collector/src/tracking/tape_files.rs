//! The files that keep what a cell's judges have not heard, so that it outlasts a restart in their outage.
//!
//! Each is a magic number, and then one of the [frames] for each of the forwarder's pages.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use floodwatch_model::ids::CellId;
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_runs::{BadOutbox, MachineBoot, Write, frames};
use floodwatch_tracker::Unsaved;
use serde::{Deserialize, Serialize};

use super::Collector;
use super::cell::TrackedCell;
use super::weigher::Notice;

/// The last byte is the format's version.
const MAGIC: [u8; 4] = *b"FWF\x02";

#[derive(Serialize, Deserialize)]
struct Frame {
    /// These two date the pages, whose own stamps are by a monotonic clock that a reboot resets.
    wall: UnixMs,
    mono: Duration,
    #[serde(with = "serde_bytes")]
    pages: Vec<u8>,
    machine: Option<MachineBoot>,
    /// In place of `wall`, if the servers had told the time.
    told: Option<UnixMs>,
}

impl Frame {
    fn age(&self, now: Now, machine: Option<MachineBoot>) -> Duration {
        if machine.is_some() && machine == self.machine {
            return now.mono.since(Mono(self.mono));
        }
        // A reboot may or may not have put a wrong clock right. The shorter time without power is the likelier.
        let dates = self.told.into_iter().chain([self.wall]).filter(|&date| date <= now.wall);
        now.wall.since(dates.max().unwrap_or(now.wall))
    }
}

impl Collector {
    /// Call it before any traffic.
    pub fn restore_tape(&self, now: Now, cell: CellId, file: &[u8]) -> Result<(), BadOutbox> {
        for (frame, _) in frames::read::<Frame>(file.strip_prefix(&MAGIC).ok_or(BadOutbox)?)? {
            let Some(weigher) = self.cell(cell).and_then(|cell| cell.weigher.as_ref()) else { break };
            let age = frame.age(now, self.machine);
            weigher.lock().forwarder.restore_tape(now.mono, Mono(frame.mono), age, &frame.pages);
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
        let told =
            self.regions.values().find_map(|region| region.lock().reporter.outbox.members_time(now.mono));
        let frame = |page: &[u8]| {
            frames::encode(&Frame {
                wall: now.wall,
                mono: now.mono.0,
                pages: page.into(),
                machine: self.machine,
                told,
            })
        };
        let frames = unsaved.pages().flat_map(frame);
        let write = match unsaved {
            Unsaved::More(_) => Write::Append(frames.collect()),
            Unsaved::All(_) => Write::Replace(MAGIC.into_iter().chain(frames).collect()),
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
