//! The tally of damage found and repaired.

use std::collections::BTreeSet;
use std::fmt::Arguments;
use std::ops::RangeInclusive;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tracing::{error, info};

/// A slot that finds no room is found again by the next reader, or by the scrub.
const MOST_WANTED: usize = 1024;

#[derive(Default)]
pub struct Damage {
    found: AtomicU64,
    repaired: AtomicU64,
    /// Slots that fail their checksum.
    wanted: Mutex<BTreeSet<u64>>,
}

impl Damage {
    pub fn found(&self) -> u64 {
        self.found.load(Relaxed)
    }

    pub fn repaired(&self) -> u64 {
        self.repaired.load(Relaxed)
    }

    /// Each may be the start of a longer gap.
    pub(crate) fn wanted(&self) -> Vec<u64> {
        self.wanted.lock().iter().copied().collect()
    }

    pub(crate) fn count(&self, what: Arguments) {
        self.found.fetch_add(1, Relaxed);
        error!("found damage in the ledger: {what}");
    }

    pub(crate) fn count_repairs(&self, count: u64) {
        if count > 0 {
            self.repaired.fetch_add(count, Relaxed);
            info!("repaired damage in the ledger");
        }
    }

    /// Counts a damaged slot once, however often it is asked for.
    pub(crate) fn want(&self, slot: u64) {
        let mut wanted = self.wanted.lock();
        if wanted.len() < MOST_WANTED && wanted.insert(slot) {
            self.count(format_args!("slot {slot} fails its checksum, and must be fetched from a peer"));
        }
    }

    pub(crate) fn on_stored(&self, slots: RangeInclusive<u64>) {
        self.count_repairs(self.wanted.lock().extract_if(slots, |_| true).count() as u64);
    }
}
