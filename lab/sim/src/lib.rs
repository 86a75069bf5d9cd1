//! Runs a whole cluster in virtual time, and holds it to its promises.
//!
//! The vantages, judges, nodes, ledger and client board are the code that ships. Sockets, disks and
//! clocks are simulated. One seed decides the cluster, its traffic and its faults, and replays exactly.

mod cluster;
mod disk;
mod fault;
mod insider;
mod machine;
mod network;
mod plan;
mod process;
mod readers;
mod time;

use std::fmt;
use std::time::Duration;

use floodwatch_audit::{Promise, Record};

pub use crate::plan::is_siege;

/// A mistake made on purpose, to show that a checker can fail. All but the first are made in the
/// simulator's own wiring, so the product holds no code for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sabotage {
    #[cfg(feature = "planted")]
    Planted(floodwatch_node::Bug),
    /// A read is answered from the server's last statuses, without asking a majority.
    LocalReads,
    /// A flood that was kept through a cut is dated by its arrival, rather than by its reports.
    Ghosts,
    /// A judge waits three more ticks before it speaks.
    SlowFindings,
    /// A server without a quorum throws its findings away.
    Forgetful,
    /// A server that has fallen behind is sent no history.
    NoCatchUp,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Breach {
    pub promise: Promise,
    /// Its first case.
    pub what: String,
}

impl fmt::Display for Breach {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.promise, self.what)
    }
}

#[derive(Debug, PartialEq)]
pub struct Outcome {
    /// Empty if every promise held.
    pub breaches: Vec<Breach>,
    pub verdicts: usize,
    /// Those that were timed.
    pub floods: usize,
    pub faults: usize,
    pub simulated: Duration,
    /// All that readers were told.
    pub record: Record,
}

pub fn run(seed: u64, sabotage: Option<Sabotage>) -> Outcome {
    cluster::Cluster::new(seed, sabotage).run()
}
