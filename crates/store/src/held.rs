//! Which slots the log says that this disk holds.

use std::ops::RangeInclusive;

use floodwatch_ledger::{Gap, Link};

/// The slots up to `head`, but for the gaps.
#[derive(Clone, Default)]
pub struct Held {
    pub head: Link,
    pub missing: Vec<Gap>,
}

impl Held {
    pub fn gap_at(&self, number: u64) -> Option<&Gap> {
        self.missing.iter().find(|gap| (gap.first..=gap.last.number).contains(&number))
    }

    /// The unbroken stretch that holds `number`.
    pub fn stretch(&self, number: u64) -> Option<RangeInclusive<u64>> {
        let below = self.missing.iter().map(|gap| gap.last.number).filter(|&last| last < number).max();
        let above = self.missing.iter().map(|gap| gap.first).filter(|&first| first > number).min();
        let stretch = below.unwrap_or(0) + 1..=above.map_or(self.head.number, |first| first - 1);
        (stretch.contains(&number) && self.gap_at(number).is_none()).then_some(stretch)
    }
}
