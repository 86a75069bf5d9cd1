//! Cuts records into pages for the ring. They count apart from those that are sent, which heavy loss can make fewer.

use floodwatch_model::time::Mono;
use floodwatch_model::wire::MAX_BODY;
use floodwatch_stream::time::{Ms, mono};

use crate::SPOOL_AFTER_MS;
use crate::page::{self, Head};

/// Takes a page for the ring, with the time of its last record.
pub trait Keep: FnMut(Mono, &[u8]) {}

impl<F: FnMut(Mono, &[u8])> Keep for F {}

pub struct Spool {
    boot: u64,
    /// The number of the first record in hand, and of the next.
    numbers: std::ops::Range<u64>,
    records: Vec<u8>,
    oldest: Ms,
    newest: Ms,
}

impl Spool {
    pub fn new(boot: u64) -> Self {
        Self { boot, numbers: 0..0, records: Vec::with_capacity(page::ROOM), oldest: 0, newest: 0 }
    }

    #[inline]
    pub fn push(&mut self, at: Ms, record: &[u8], keep: &mut impl Keep) {
        // A replay relies on a page holding no more time than that, and the clock may have jumped.
        if self.records.len() + record.len() > page::ROOM || at > self.oldest + SPOOL_AFTER_MS {
            self.flush(keep);
        }
        if self.numbers.is_empty() {
            self.oldest = at;
        }
        self.records.extend_from_slice(record);
        (self.numbers.end, self.newest) = (self.numbers.end + 1, self.newest.max(at));
    }

    pub fn poll(&mut self, now: Ms, keep: &mut impl Keep) {
        if now >= self.oldest + SPOOL_AFTER_MS {
            self.flush(keep);
        }
    }

    pub fn flush(&mut self, keep: &mut impl Keep) {
        if self.numbers.is_empty() {
            return;
        }
        let head =
            Head { boot: self.boot, sent_at: self.newest as u64, first: self.numbers.start, held_before: 0 };
        let body = &mut [0; MAX_BODY];
        let len = head.write(&self.records, body);
        keep(mono(self.newest), &body[..len]);
        self.records.clear();
        self.numbers.start = self.numbers.end;
    }
}
