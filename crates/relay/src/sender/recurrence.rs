//! Notices that a destination recurs among the samples that have not been sent. It knows no baseline, so a busy host
//! passes too: that costs only a page sooner.

use floodwatch_stream::Survivor;
use floodwatch_stream::chance::Digester;
use floodwatch_stream::prefix::Prefix;

/// About as many as a page holds samples.
const SLOTS: usize = 64;

pub struct Recurrence {
    digester: Digester,
    /// A part of the digest of the last destination that fell into each.
    seen: [u32; SLOTS],
    is_found: bool,
}

impl Recurrence {
    pub fn new(seed: u64) -> Self {
        Self { digester: Digester { seed }, seen: [0; SLOTS], is_found: false }
    }

    #[inline]
    pub fn note(&mut self, samples: &[Survivor]) {
        self.is_found = self.is_found
            || samples.iter().any(|sample| {
                let digest = self.digester.of(Prefix::host(sample.destination()));
                let tag = (digest >> 32) as u32 | 1;
                std::mem::replace(&mut self.seen[digest as usize % SLOTS], tag) == tag
            });
    }

    pub fn is_found(&self) -> bool {
        self.is_found
    }

    /// Begins the next page.
    pub fn take(&mut self) -> bool {
        self.seen = [0; SLOTS];
        std::mem::take(&mut self.is_found)
    }
}
