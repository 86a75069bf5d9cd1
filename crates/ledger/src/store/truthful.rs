//! Keeps the kernel's cache from outliving a failed sync.
//!
//! Linux marks the pages that it could not write as clean, and keeps them. The next start would find them
//! whole and build on them, every later sync would succeed, and the file would be corrupt after a reboot.

use std::fs::File;

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use redb::{BackendError, StorageBackend};

#[derive(Debug)]
pub struct Truthful<B> {
    pub disk: B,
    /// The one that `disk` writes to.
    pub file: File,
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
        let forget = |_: &_| _ = posix_fadvise(&self.file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED);
        self.disk.sync_data().inspect_err(forget)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.disk.write(offset, data)
    }

    fn close(&self) -> Result<(), BackendError> {
        self.disk.close()
    }
}
