//! What passes between an owner's outbox and the servers. An owner has one outbox for each region that it speaks for.

use serde::{Deserialize, Serialize};

use super::{Incarnation, Owed, Period, Run, Size, TrimmedShare, Watch};
use crate::ids::CellId;
use crate::time::UnixMs;

/// Each lane numbers its own batches, so that no backlog of changes delays an alarm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Runs that the ledger has not heard of, each with whatever else has changed for its victim.
    New,
    /// Growth, closes and heartbeats.
    Changes,
}

/// A batch is numbered when it is first sent, and any later copy has the same runs, in versions at least as new.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BatchId {
    pub sender: Incarnation,
    /// Rises whenever the numbering starts again, so that no old batch or mark is taken for a new one.
    pub round: u32,
    pub lane: Lane,
    /// From 1. The fold takes a lane's batches in order, with no gap.
    pub number: u64,
}

/// Some runs and a heartbeat. It fits one datagram.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Batch {
    pub id: BatchId,
    pub clock: SenderClock,
    pub heartbeat: Heartbeat,
    pub runs: Vec<Run>,
}

/// The sender's clock when this copy of a batch left. The true time then lay after `not_before`, and before both
/// `not_after` and the batch's arrival. The fold shifts dates only by as much as `sent_at` lies outside that, so a delay
/// shifts nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SenderClock {
    pub sent_at: UnixMs,
    /// The latest time in the last few [`Receipt`]s, and what has passed since it came. None before the first.
    pub not_before: Option<UnixMs>,
    /// The time in a receipt, and what has passed since the batch that it answered first left. The members' clocks can be
    /// later by the width of their time. None before the first answer.
    pub not_after: Option<UnixMs>,
}

/// Only changes travel, so this says for how long the runs that are not mentioned have gone on.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Heartbeat {
    /// When it was written.
    pub at: UnixMs,
    /// The runs in the batch were in their states at this time. It is earlier while a flood's turn is overdue.
    pub looked_at: UnixMs,
    /// The ledger has acknowledged every change of state from before this. So each run of this sender that the ledger
    /// holds as active was still active then.
    pub current_at: UnixMs,
    /// For how long the sender had run by `at`. All that its earlier boots saw lies before that.
    pub uptime_ms: u32,
    /// When the sender could have seen a flood in each cell, since it last said so.
    pub watched: Vec<Watch>,
    /// The time that it has missed, and whose runs the ledger may yet get.
    pub owed: Owed,
}

/// Time in which some owner watched a cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Watched {
    pub cell: CellId,
    pub period: Period,
}

/// How many of one sender's batches the ledger holds, in each lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Marks {
    pub round: u32,
    pub new: u64,
    pub changes: u64,
}

impl Marks {
    pub fn of(self, lane: Lane) -> u64 {
        match lane {
            Lane::New => self.new,
            Lane::Changes => self.changes,
        }
    }

    pub fn of_mut(&mut self, lane: Lane) -> &mut u64 {
        match lane {
            Lane::New => &mut self.new,
            Lane::Changes => &mut self.changes,
        }
    }

    /// Whether the ledger holds this batch of the same sender.
    pub fn have_passed(self, batch: BatchId) -> bool {
        self.round == batch.round && self.of(batch.lane) >= batch.number
    }
}

/// A server's word to an owner on what the ledger holds of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Receipt {
    pub to: Incarnation,
    /// Stands for the ledger's identity. A new ledger must be told of every open run again.
    pub ledger: u64,
    /// How many folds of the region the server has applied. It tells a late receipt from a new one.
    pub folds: u64,
    /// All zero if the ledger does not know the sender.
    pub marks: Marks,
    /// The earliest that the time can be, by the members' clocks. None if they disagree.
    pub time: Option<UnixMs>,
    /// Whether a flood waits to be recorded. The ledger must then hear who is watching, also from an idle owner.
    pub wants_heartbeats: bool,
}

/// An active run's size now. It is telemetry: it may be lost, and it is never recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SizeNow {
    /// The run's number among its sender's.
    pub number: u64,
    pub size: Size,
    pub trimmed: TrimmedShare,
    /// From the run's first sight to its last, if its owner has just looked. Only that owner's outbox needs it.
    #[serde(skip)]
    pub lasted_ms: Option<u64>,
}

impl SizeNow {
    pub fn new(number: u64, size: Size) -> Self {
        Self { number, size, trimmed: TrimmedShare::default(), lasted_ms: None }
    }
}
