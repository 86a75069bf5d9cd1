//! How much work one poll of a shard may do, in samples looked at.

use crate::time::Ms;

/// How many samples' worth of each kind of work one poll does. That takes a millisecond or two, so new samples
/// never wait for long.
const WORK_PER_POLL: usize = 32_768;
/// A victim's sample goes to four keys until it has a name, which takes as long as weighing so many. While weighing
/// names floods, it gets as much time as counting, since each name makes that cheaper.
const WEIGHED_PER_COUNTED: usize = 6;
/// A shard that works in slices weighs in all the time that counting leaves, so a slice gets no more than this for names.
/// With more, each slice would be longer than the last, until the stream had to thin its samples.
const MOST_FOR_NAMES: usize = WORK_PER_POLL / 4;

#[derive(Default)]
pub struct Workload {
    /// How many samples have come since the last poll. Learning and floods get that much more work, to keep pace.
    counted: usize,
    /// Since when each poll has left some of what was due.
    behind_since: Option<Ms>,
    /// Whether a flood has been named since the last budget.
    pub has_named: bool,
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
        let for_names = if std::mem::take(&mut self.has_named) { WEIGHED_PER_COUNTED * counted } else { 0 };
        let for_counted =
            for_names.min(if slices > 1 { MOST_FOR_NAMES } else { usize::MAX }).max(counted / 2);
        Budget {
            weighing: WORK_PER_POLL / slices / 2 + for_counted,
            each_other: (WORK_PER_POLL + 4 * counted) / slices,
        }
    }

    pub fn on_polled(&mut self, now: Ms, is_behind: bool) {
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
    }

    /// Whether time has passed while work was left undone.
    pub fn is_behind(&self, now: Ms) -> bool {
        self.behind_since.is_some_and(|since| since < now)
    }
}
