//! Turns a full disk into a slow one.
//!
//! A write that found no space can safely be repeated, and meanwhile the server still judges, learns
//! verdicts from the other members, and answers readers. A failed sync is different: the kernel may have
//! thrown the data away and call the next sync a success, so that error is passed on and stops the server.

use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::thread;
use std::time::Duration;

use prometheus_client::metrics::gauge::Gauge;
use redb::{BackendError, StorageBackend};
use tracing::{error, info};

const RETRY: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub struct Patient<B> {
    pub disk: B,
    pub full: Gauge,
}

impl<B> Patient<B> {
    fn until_there_is_space(&self, write: impl Fn() -> Result<(), BackendError>) -> Result<(), BackendError> {
        loop {
            let result = write();
            let full = matches!(&result, Err(BackendError::Io(e)) if matches!(e.kind(), StorageFull | QuotaExceeded));
            match (self.full.set(full.into()) == 1, full) {
                (false, true) => {
                    error!("the ledger's disk is full: this server cannot vote until it has space")
                }
                (true, false) => info!("the ledger's disk has space again"),
                _ => {}
            }
            if !full {
                return result;
            }
            thread::sleep(RETRY);
        }
    }
}

impl<B: StorageBackend> StorageBackend for Patient<B> {
    fn len(&self) -> Result<u64, BackendError> {
        self.disk.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.disk.read(offset, out)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.until_there_is_space(|| self.disk.set_len(len))
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.disk.sync_data()
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.until_there_is_space(|| self.disk.write(offset, data))
    }

    fn close(&self) -> Result<(), BackendError> {
        self.disk.close()
    }
}
