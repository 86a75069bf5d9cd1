//! Where a write becomes durable, with one sync.
//!
//! Two files are filled in turn. They are written out in full when they are made, so a later sync changes
//! no length and allocates nothing, and the file system has no commit of its own to wait for. A record starts
//! on a fresh page, so a torn write cannot harm the one before.

use floodwatch_ledger::Write;
use serde::{Deserialize, Serialize};

use crate::error::Result;
use crate::folder::{Blocks, Folder, PAGE, encode};
use crate::frame;

pub const FILES: [&str; 2] = ["journal-a", "journal-b"];
/// A start reads both files. A larger record makes its file longer.
const FILE_BYTES: usize = 2 << 20;

#[derive(Serialize, Deserialize)]
pub struct Record<Meta, Checkpoint, Slots> {
    /// Counts the writes.
    pub number: u64,
    /// The writes up to this one had been synced in the other files.
    pub settled: u64,
    pub meta: Meta,
    pub checkpoint: Checkpoint,
    pub slots: Slots,
}

pub type Found =
    Record<floodwatch_ledger::Meta, Option<floodwatch_ledger::Checkpoint>, Vec<floodwatch_ledger::Slot>>;

pub struct Journal {
    files: [Blocks; 2],
    /// The number of the newest record in each file.
    newest: [u64; 2],
    current: usize,
    offset: usize,
}

impl Journal {
    /// With the records that the other files may lack, oldest first. The newest is always among them.
    pub fn open(folder: &Folder) -> Result<(Self, Vec<Found>)> {
        let files = [folder.file(FILES[0])?, folder.file(FILES[1])?];
        let mut found = Vec::new();
        for (nth, file) in files.iter().enumerate() {
            let len = file.len()? as usize;
            if folder.is_writable() {
                // Page by page, or the kernel would cache it in larger pieces, and handle a whole one at each sync.
                (len..FILE_BYTES).step_by(PAGE).try_for_each(|at| file.write(at as u64, &[0; PAGE]))?;
            }
            // The last process may have died before its sync, or after one that failed. Linux keeps pages
            // that it could not write, and calls them clean. Only what the disk holds may be believed.
            file.sync()?;
            file.uncache(0, len as u64);
            let bytes = file.read(0, len);
            for frame in frame::scan(&bytes) {
                // The label says the format. So this is a part of what a frame of format 2 held.
                let Ok(record) = postcard::from_bytes::<Found>(&frame.bytes) else { continue };
                found.push((nth, frame.end, frame.is_escaped, record));
            }
        }
        // So is any frame of that format that claims to have come since.
        let since = found.iter().filter(|(_, _, is_escaped, _)| *is_escaped).map(|(.., it)| it.number).min();
        let (mut ends, mut records) = ([(0, 0); 2], Vec::new());
        for (nth, end, is_escaped, record) in found {
            if is_escaped || since.is_none_or(|since| record.number < since) {
                ends[nth] = ends[nth].max((record.number, end));
                records.push(record);
            }
        }
        records.sort_by_key(|record| record.number);
        records.dedup_by_key(|record| record.number);
        let settled = records.last().map_or(0, |newest| newest.settled);
        records.retain(|record| record.number > settled);
        let current = usize::from(ends[1] > ends[0]);
        let (newest, offset) = (ends.map(|(number, _)| number), ends[current].1.next_multiple_of(PAGE));
        Ok((Self { files, newest, current, offset }, records))
    }

    /// Returns the write's number once it is synced. `settle` must sync every earlier write in the other
    /// files. It is called only if that is not yet so for records that are about to be overwritten.
    pub fn append(
        &mut self,
        Write { meta, slots, .. }: &Write,
        checkpoint: Option<&floodwatch_ledger::Checkpoint>,
        settled: u64,
        settle: impl FnOnce() -> Result<()>,
    ) -> Result<u64> {
        let number = self.newest[self.current] + 1;
        let mut bytes = frame::twice_escaped(&encode(&Record { number, settled, meta, checkpoint, slots }));
        bytes.resize(bytes.len().next_multiple_of(PAGE), 0);
        let (mut file, mut offset) = (self.current, self.offset);
        if offset > 0 && offset + bytes.len() > FILE_BYTES {
            (file, offset) = (1 - file, 0);
            if settled < self.newest[file] {
                settle()?;
            }
        }
        self.files[file].write(offset as u64, &bytes)?;
        self.files[file].sync()?;
        (self.current, self.offset, self.newest[file]) = (file, offset + bytes.len(), number);
        Ok(number)
    }

    /// The writes up to this one must be settled before the present file is full.
    pub fn due(&self) -> u64 {
        self.newest[1 - self.current]
    }
}
