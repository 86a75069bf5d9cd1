//! How full the ledger's disk is. A thread of its own asks, since a stuck disk must not hold up a scrape.

use std::path::PathBuf;
use std::time::Duration;
use std::{io, thread};

use nix::sys::statvfs::statvfs;

use crate::metrics::DiskMetrics;

const EVERY: Duration = Duration::from_secs(5);

pub fn keep_measuring(dir: PathBuf, metrics: DiskMetrics) -> io::Result<()> {
    let measure = move || loop {
        if let Ok(disk) = statvfs(&dir) {
            metrics.free_bytes.set((disk.blocks_available() * disk.fragment_size()) as i64);
            metrics.size_bytes.set((disk.blocks() * disk.fragment_size()) as i64);
        }
        thread::sleep(EVERY);
    };
    thread::Builder::new().name("space".into()).spawn(measure).map(drop)
}
