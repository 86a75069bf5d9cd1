//! The stretches of history that a disk lacks.

use serde::{Deserialize, Serialize};

use crate::slot::Link;

/// With more, the two lowest are joined, and what lies between them is fetched again.
const MAX_GAPS: usize = 256;

/// The slots from `first` to `last`. The hash of the last vouches for them all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Gap {
    pub first: u64,
    pub last: Link,
}

/// In ascending order, and apart from each other.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Gaps(Vec<Gap>);

impl Gaps {
    pub fn as_slice(&self) -> &[Gap] {
        &self.0
    }

    pub fn add(&mut self, mut gap: Gap) {
        gap.first = gap.first.max(1);
        if gap.first > gap.last.number {
            return;
        }
        self.0.retain(|other| {
            let is_apart = other.last.number < gap.first || gap.last.number < other.first;
            if !is_apart {
                gap = Gap { first: gap.first.min(other.first), last: gap.last.max(other.last) };
            }
            is_apart
        });
        self.0.insert(self.0.partition_point(|other| other.first < gap.first), gap);
        if self.0.len() > MAX_GAPS {
            self.0[1].first = self.0[0].first;
            self.0.remove(0);
        }
    }

    /// The gap that ends at `last` now ends at `rest`, or is closed.
    pub fn shrink(&mut self, last: Link, rest: Link) {
        self.0.iter_mut().filter(|gap| gap.last == last).for_each(|gap| gap.last = rest);
        self.0.retain(|gap| gap.first <= gap.last.number);
    }
}
