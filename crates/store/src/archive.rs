//! The chosen slots.
//!
//! `slots` holds them in the order in which they came, each followed by its checksum, and is only appended to.
//! `places` says where each is. So history can be filled in backwards, and a repair is one more append, which
//! also keeps clear of a bad sector.

use std::ops::Range;

use bytes::Bytes;
use floodwatch_ledger::{PAGE_BYTES, Slot};
use parking_lot::Mutex;

use crate::error::Result;
use crate::folder::{Blocks, Folder};
use crate::frame::checksum;
use crate::table::Table;

pub const FILES: [&str; 2] = ["slots", "places"];
const CRC: usize = 4;
/// Says how many places to read for a page. One of smaller slots is cut short.
const SMALL_SLOT: usize = 64;

pub struct Archive {
    slots: Blocks,
    /// The offset and length of each slot.
    places: Table<2>,
    end: Mutex<u64>,
}

impl Archive {
    pub fn open(folder: &Folder) -> Result<Self> {
        let slots = folder.file(FILES[0])?;
        Ok(Self { end: slots.len()?.into(), slots, places: Table::new(folder.file(FILES[1])?) })
    }

    /// Stores slots with consecutive numbers, and does not sync.
    pub fn put(&self, run: &[Slot]) -> Result<()> {
        let mut end = self.end.lock();
        let (mut bytes, mut places) = (Vec::new(), Vec::new());
        for slot in run {
            places.push([*end + bytes.len() as u64, (slot.bytes().len() + CRC) as u64]);
            bytes.extend(&slot.bytes()[..]);
            bytes.extend(checksum(slot.number().to_le_bytes(), slot.bytes()).to_le_bytes());
        }
        self.slots.write(*end, &bytes)?;
        self.places.put(run.first().map_or(0, Slot::number), &places)?;
        *end += bytes.len() as u64;
        Ok(())
    }

    /// For slots that were stored, but perhaps not synced. Where there is no space for another copy, the one on the
    /// disk will do.
    pub fn put_again(&self, run: &[Slot]) -> Result<()> {
        let is_held = |slot: &Slot| {
            self.page(slot.number()..slot.number() + 1, Reading::FromDisk).pop().flatten().as_ref()
                == Some(slot)
        };
        self.put(run)
            .or_else(|error| if error.is_full() && run.iter().all(is_held) { Ok(()) } else { Err(error) })
    }

    pub fn sync(&self) -> Result<()> {
        self.slots.sync()?;
        self.places.sync()
    }

    pub fn clear(&self) -> Result<()> {
        let mut end = self.end.lock();
        self.places.clear()?;
        self.slots.clear()?;
        *end = 0;
        Ok(())
    }

    /// One past the highest number that may be stored.
    pub fn end(&self) -> Result<u64> {
        self.places.end()
    }

    /// About a page from one end of `numbers`, in ascending order. A slot that cannot be read is none.
    pub fn page(&self, numbers: Range<u64>, how: Reading) -> Vec<Option<Slot>> {
        let room = if let Reading::Only(bytes) = how { bytes.clamp(1, PAGE_BYTES) } else { PAGE_BYTES };
        let count = numbers.end.saturating_sub(numbers.start).min(room.div_ceil(SMALL_SLOT) as u64);
        let mut first = if how == Reading::Backwards { numbers.end - count } else { numbers.start };
        if how == Reading::FromDisk {
            self.places.uncache(first, count as usize);
        }
        let mut places: Vec<_> =
            self.places.rows(first, count as usize).into_iter().map(|row| row.whole()).collect();
        let mut bytes = 0;
        let has_room = |place: &&Option<[u64; 2]>| {
            let had_room = bytes < room as u64;
            bytes += place.map_or(0, |[_, len]| len);
            had_room
        };
        if how == Reading::Backwards {
            let skipped = places.len() - places.iter().rev().take_while(has_room).count();
            places.drain(..skipped);
            first += skipped as u64;
        } else {
            places.truncate(places.iter().take_while(has_room).count());
        }

        let mut page = Vec::with_capacity(places.len());
        let are_adjacent = |a: &Option<[u64; 2]>, b: &Option<[u64; 2]>| {
            a.zip(*b).is_some_and(|([offset, len], [next, _])| offset + len == next)
        };
        for run in places.chunk_by(are_adjacent) {
            let Some([offset, _]) = run[0] else {
                page.push(None);
                continue;
            };
            let lens = run.iter().flatten().map(|[_, len]| *len as usize);
            let total = lens.clone().sum();
            if how == Reading::FromDisk {
                self.slots.uncache(offset, total as u64);
            }
            let mut bytes = Bytes::from(self.slots.read(offset, total));
            for len in lens {
                page.push(open(first + page.len() as u64, bytes.split_to(len)));
            }
        }
        page
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reading {
    Forwards,
    /// Forwards, and no more than the slot that passes this many bytes.
    Only(usize),
    Backwards,
    /// Forwards, and not from the kernel's cache.
    FromDisk,
}

fn open(number: u64, mut bytes: Bytes) -> Option<Slot> {
    let crc = bytes.split_off(bytes.len().checked_sub(CRC)?);
    (checksum(number.to_le_bytes(), &bytes).to_le_bytes() == crc[..]).then(|| Slot::decode(bytes).ok())?
}
