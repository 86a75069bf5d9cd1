//! How much work one poll of a shard may do, in samples looked at.

/// How many samples' worth of each kind of work one poll does. That takes a millisecond or two, so new samples
/// never wait for long.
const WORK_PER_POLL: usize = 32_768;

#[derive(Default)]
pub struct Workload {
    /// How many samples have come since the last poll. Learning and floods get that much more work, to keep pace.
    counted: usize,
    /// What the last poll did, or would have done if it had been a whole one.
    last_work: usize,
    was_behind: bool,
}

pub struct Budget {
    pub weighing: usize,
    /// For carpets' reviews, for advancing floods, and for learning.
    pub each_other: usize,
}

impl Workload {
    pub fn on_counted(&mut self, samples: usize) {
        self.counted += samples;
    }

    /// For a poll that may do one of so many `slices` of a whole one.
    pub fn next_budget(&mut self, slices: usize) -> Budget {
        let counted = std::mem::take(&mut self.counted);
        Budget {
            weighing: (WORK_PER_POLL / slices + counted) / 2,
            each_other: (WORK_PER_POLL + 4 * counted) / slices,
        }
    }

    pub fn on_polled(&mut self, work: usize, slices: usize, is_behind: bool) {
        (self.last_work, self.was_behind) = (if is_behind { work * slices } else { work }, is_behind);
    }

    pub fn last_work(&self) -> usize {
        self.last_work
    }

    /// Whether the last poll left some of what was due.
    pub fn was_behind(&self) -> bool {
        self.was_behind
    }
}
