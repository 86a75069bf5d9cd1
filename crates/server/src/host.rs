//! The machine under a server: its clocks and its disk.

use std::fs::File;
use std::sync::Arc;
use std::time::{Instant, SystemTime};

use floodwatch_model::time::{Mono, Now};
use redb::StorageBackend;
use redb::backends::FileBackend;

/// Everything that a server reads from a clock or stores goes through here, so that a test can run
/// the real daemon on a faulty machine.
pub trait Host: Send + Sync + 'static {
    type Disk: StorageBackend;

    /// The monotonic part must advance at the real rate.
    fn now(&self) -> Now;

    /// The storage behind one of the ledger's files, which is open for reading and writing.
    fn disk(&self, file: File) -> Self::Disk;
}

/// The real machine.
pub struct SystemHost {
    started: Instant,
}

impl Default for SystemHost {
    fn default() -> Self {
        Self { started: Instant::now() }
    }
}

impl Host for SystemHost {
    type Disk = FileBackend;

    fn now(&self) -> Now {
        Now { wall: SystemTime::now().into(), mono: Mono(self.started.elapsed()) }
    }

    fn disk(&self, file: File) -> FileBackend {
        FileBackend::new(file)
    }
}

/// A host's clocks, for the threads that need nothing else of it.
#[derive(Clone)]
pub(crate) struct Clock(Arc<dyn Fn() -> Now + Send + Sync>);

impl Clock {
    pub fn new(now: impl Fn() -> Now + Send + Sync + 'static) -> Self {
        Self(Arc::new(now))
    }

    pub fn of(host: Arc<impl Host>) -> Self {
        Self::new(move || host.now())
    }

    pub fn now(&self) -> Now {
        self.0()
    }
}
