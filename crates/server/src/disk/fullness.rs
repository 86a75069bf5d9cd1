//! Whether any write waits for space. Several threads write to one disk, and a hub's zones share it.

use std::sync::Arc;

use floodwatch_store::StoreError;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tracing::{error, info};

#[derive(Clone, Default)]
pub struct Fullness {
    pub gauge: Gauge,
    waiting: Arc<Mutex<usize>>,
}

/// It counts as waiting from a write that finds the disk full until one that does not.
pub struct Writer {
    disk: Fullness,
    is_waiting: bool,
}

impl Fullness {
    pub fn shown_by(gauge: Gauge) -> Self {
        Self { gauge, waiting: Arc::default() }
    }

    pub fn writer(&self) -> Writer {
        Writer { disk: self.clone(), is_waiting: false }
    }
}

impl Writer {
    /// Returns whether the disk was full.
    pub fn on_write<T>(&mut self, result: &Result<T, StoreError>) -> bool {
        self.set(result.as_ref().is_err_and(StoreError::is_full));
        self.is_waiting
    }

    fn set(&mut self, is_waiting: bool) {
        if std::mem::replace(&mut self.is_waiting, is_waiting) == is_waiting {
            return;
        }
        let mut waiting = self.disk.waiting.lock();
        *waiting = if is_waiting { *waiting + 1 } else { *waiting - 1 };
        match (self.disk.gauge.set((*waiting > 0).into()), *waiting) {
            (0, 1..) => error!("the ledger's disk is full: writes wait until it has space"),
            (1, 0) => info!("the ledger's disk has space again"),
            _ => {}
        }
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.set(false);
    }
}
