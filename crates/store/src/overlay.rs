//! A file that is only read. Writes stay in memory, so the code that replays a crash also serves a
//! read-only disk.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use parking_lot::Mutex;
use redb::{BackendError, StorageBackend};

const PAGE: u64 = 4096;

#[derive(Debug)]
pub struct Overlay {
    file: Option<File>,
    changes: Mutex<Changes>,
}

#[derive(Debug)]
struct Changes {
    len: u64,
    /// How much of the file still shows through.
    visible: u64,
    pages: BTreeMap<u64, Vec<u8>>,
}

impl Overlay {
    /// A missing file reads as an empty one.
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            file => Some(file?),
        };
        let len = file.as_ref().map(File::metadata).transpose()?.map_or(0, |file| file.len());
        Ok(Self { file, changes: Changes { len, visible: len, pages: BTreeMap::new() }.into() })
    }

    fn read_through(&self, visible: u64, offset: u64, out: &mut [u8]) -> io::Result<()> {
        let (shown, zeros) = out.split_at_mut(out.len().min(visible.saturating_sub(offset) as usize));
        zeros.fill(0);
        self.file.as_ref().map_or(Ok(()), |file| file.read_exact_at(shown, offset))
    }
}

/// Where a page and a buffer at `offset` meet: in the page, and in the buffer.
fn overlap(page: u64, offset: u64, len: usize) -> (Range<usize>, Range<usize>) {
    let (start, end) = (offset.max(page * PAGE), (offset + len as u64).min((page + 1) * PAGE));
    let from = |base| (start - base) as usize..(end - base) as usize;
    (from(page * PAGE), from(offset))
}

fn pages(offset: u64, len: usize) -> Range<u64> {
    offset / PAGE..(offset + len as u64).div_ceil(PAGE)
}

impl StorageBackend for Overlay {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.changes.lock().len)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let changes = self.changes.lock();
        if offset.saturating_add(out.len() as u64) > changes.len {
            return Err(io::Error::from(ErrorKind::UnexpectedEof).into());
        }
        self.read_through(changes.visible, offset, out)?;
        for (&page, bytes) in changes.pages.range(pages(offset, out.len())) {
            let (in_page, in_out) = overlap(page, offset, out.len());
            out[in_out].copy_from_slice(&bytes[in_page]);
        }
        Ok(())
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        let mut changes = self.changes.lock();
        changes.pages.split_off(&len.div_ceil(PAGE));
        if let Some(last) = changes.pages.get_mut(&(len / PAGE)) {
            last[(len % PAGE) as usize..].fill(0);
        }
        (changes.len, changes.visible) = (len, changes.visible.min(len));
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let mut changes = self.changes.lock();
        for page in pages(offset, data.len()) {
            let mut bytes = changes.pages.remove(&page).unwrap_or_default();
            if bytes.is_empty() {
                bytes.resize(PAGE as usize, 0);
                self.read_through(changes.visible, page * PAGE, &mut bytes)?;
            }
            let (in_page, in_data) = overlap(page, offset, data.len());
            bytes[in_page].copy_from_slice(&data[in_data]);
            changes.pages.insert(page, bytes);
        }
        changes.len = changes.len.max(offset + data.len() as u64);
        Ok(())
    }
}
