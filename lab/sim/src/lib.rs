//! Runs a whole cluster in virtual time, and holds it to its promises.
//!
//! The nodes, log, records, streams and client board are the code that ships, and so is the [`Detector`] in
//! some seeds. Sockets, disks and clocks are simulated. One seed decides the cluster, its traffic and its faults, and replays exactly.

mod checks;
mod cluster;
mod disk;
mod fault;
mod machine;
mod network;
mod plan;
mod process;
mod readers;
mod script;
mod sites;
mod time;
mod trace;

use std::fmt;
use std::time::Duration;

use floodwatch_audit::{Promise, Record};
use rand::SeedableRng;
use rand::rngs::SmallRng;

pub use crate::cluster::sight::Sight;
pub use crate::plan::{is_outage, is_siege};

/// What finds the floods.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Detector {
    /// Collectors and judges, on generated packets.
    Real,
    /// The judge of whole links on scripted reports, and scripted runs. It leaves time for
    /// more floods, and more kinds of fault.
    Scripted,
}

impl Detector {
    pub fn of(seed: u64) -> Self {
        if seed / 16 % 16 == 5 && !plan::needs_a_script(seed) { Self::Real } else { Self::Scripted }
    }
}

/// A mistake made on purpose, to show that a checker can fail. All but the first are made in the
/// simulator's own wiring, so the product holds no code for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sabotage {
    Planted(floodwatch_node::Bug),
    /// A read is answered from the server's last statuses, without asking a majority.
    LocalReads,
    /// A judge that has lost its quorum saves its news, and dates it by the quorum's return.
    Ghosts,
    /// A judge that hears nothing finds every victim calm.
    SilenceIsCalm,
    /// One owner's close ends the runs of its twin too.
    LoneEnd,
    /// A start does not read the floods that were kept on its disk.
    NothingKept,
    /// The log is not told of damaged slots.
    NoRepair,
    /// A stream is resumed without its cursor.
    LostCursor,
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

pub fn run(seed: u64, detector: Detector, sabotage: Option<Sabotage>) -> Outcome {
    draw(seed, detector, sabotage).run()
}

/// `observe` is called before each event.
pub fn run_observed(seed: u64, observe: &mut dyn FnMut(Sight)) -> Outcome {
    draw(seed, Detector::of(seed), None).run_observed(observe)
}

fn draw(seed: u64, detector: Detector, sabotage: Option<Sabotage>) -> cluster::Cluster {
    let mut rng = SmallRng::seed_from_u64(seed);
    let plan = plan::Plan::draw(seed, detector, &mut rng);
    cluster::Cluster::new(plan, rng, sabotage)
}
