//! Who owns a run, and how it names and dates its runs.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use serde::{Deserialize, Serialize};

use crate::keys::CollectorId;
use crate::names::ServerName;
use crate::time::{Mono, Now, UnixMs};

/// A process that is trusted to say that there is a flood. A lone vantage may lie, so it is never one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Owner {
    Collector(CollectorId),
    /// The judges of one server, and the trackers inside them.
    Judge(JudgeId),
}

/// Stands for a server's name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JudgeId(pub u32);

impl JudgeId {
    pub fn of(server: &ServerName) -> Self {
        let [a, b, c, d, ..] = *blake3::hash(server.as_str().as_bytes()).as_bytes();
        Self(u32::from_le_bytes([a, b, c, d]))
    }
}

/// Drawn at random at each start. A counter would repeat after a disk was restored, and new runs would then be taken
/// for old ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Boot(#[serde(with = "postcard::fixint::le")] pub u64);

/// An owner, from one start to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation {
    pub owner: Owner,
    pub boot: Boot,
}

/// Names a run for good. A run that is sent again after a restart keeps its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RunId {
    pub by: Incarnation,
    pub number: u64,
}

/// A run's number has its series from this bit up. A server moves its judges' numbers about below that.
const SERIES_BIT: u32 = 50;

impl RunId {
    /// No sample counts for two runs of one series.
    pub fn series(self) -> (Incarnation, u64) {
        (self.by, self.number >> SERIES_BIT)
    }
}

/// Gives out the ids of one process. Its clones count together, so trackers on different threads can each have one.
#[derive(Clone, Debug)]
pub struct RunIds {
    by: Incarnation,
    series: u64,
    given: Arc<AtomicU64>,
}

impl RunIds {
    pub fn new(by: Incarnation) -> Self {
        Self { by, series: 0, given: Arc::default() }
    }

    pub fn next_id(&mut self) -> RunId {
        RunId {
            by: self.by,
            number: (self.series << SERIES_BIT) + self.given.fetch_add(1, Ordering::Relaxed) + 1,
        }
    }

    /// For a tracker that weighs the same samples again.
    pub fn another_series(&mut self) -> Self {
        Self { series: 1 + self.next_id().number % (u64::MAX >> SERIES_BIT), ..self.clone() }
    }
}

/// The wall clock as it stood at the owner's start, carried on by the monotonic clock. A step of the wall clock does
/// not move it, so all the dates in a batch have the same error as the batch's own stamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct OwnerClock {
    start: Now,
}

impl OwnerClock {
    pub fn new(start: Now) -> Self {
        Self { start }
    }

    /// The same moment as `date` is by the other clock. Both must be of one machine.
    pub fn convert(self, date: UnixMs, other: Self) -> UnixMs {
        let theirs = other.date(self.start.mono);
        self.start.wall + date.since(theirs) - theirs.since(date)
    }

    pub fn started_at(self) -> UnixMs {
        self.start.wall
    }

    pub fn uptime(self, now: Mono) -> std::time::Duration {
        now.since(self.start.mono)
    }

    pub fn date(self, at: Mono) -> UnixMs {
        self.start.wall + at.since(self.start.mono) - self.start.mono.since(at)
    }
}

impl fmt::Display for Owner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Collector(collector) => write!(f, "collector {collector}"),
            Self::Judge(JudgeId(judge)) => write!(f, "judge {judge:08x}"),
        }
    }
}
