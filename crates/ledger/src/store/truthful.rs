//! Keeps the kernel's cache from outliving a failed sync.
//!
//! Linux marks the pages that it could not write as clean, and keeps them. The next start would find them
//! whole and build on them, every later sync would succeed, and the file would be corrupt after a reboot.
//!
//! Only the process that syncs is told of the failure, and it may be killed before it can act. So a mark is
//! set before each sync and cleared after one that succeeds, and a start that finds it drops the cache. The mark
//! needs no sync of its own, since it lasts as long as the cache does. Dropping at every start would slow them all.

use std::fs::File;
use std::io;

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use redb::{BackendError, StorageBackend};

#[derive(Debug)]
pub struct Truthful<B> {
    disk: B,
    /// Set while it is not empty. A length takes no room on a full disk.
    mark: File,
}

impl<B> Truthful<B> {
    pub fn open(file: File, mark: File, disk: impl Fn(File) -> B) -> io::Result<Self> {
        if mark.metadata()?.len() > 0 {
            posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
        }
        Ok(Self { disk: disk(file), mark })
    }
}

impl<B: StorageBackend> StorageBackend for Truthful<B> {
    fn len(&self) -> Result<u64, BackendError> {
        self.disk.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.disk.read(offset, out)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.disk.set_len(len)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.mark.set_len(1)?;
        self.disk.sync_data()?;
        Ok(self.mark.set_len(0)?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.disk.write(offset, data)
    }

    fn close(&self) -> Result<(), BackendError> {
        self.disk.close()
    }
}
