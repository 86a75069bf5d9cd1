//! What outlasts a server's process: its disk, its clocks, and the faults that it suffers.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_audit::UnixUs;
use floodwatch_model::names::ServerName;
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::topology::Topology;
use floodwatch_node::Message;

use crate::disk::Disk;
use crate::fault::{Fault, Harm};
use crate::plan::Command;
use crate::process::Process;
use crate::readers::Request;
use crate::sites::Report;
use crate::time::wall;

/// What a process can be given.
#[expect(clippy::large_enum_variant, reason = "most inputs are messages")]
pub enum Input {
    Report(Report),
    Message {
        from: usize,
        message: Message,
    },
    Request(Request),
    Command(Command),
    /// For the life that asked for it.
    Own(u32, Own),
}

pub enum Own {
    Timer,
    Synced,
    Kept,
    Loaded(ServerName, RangeInclusive<u64>),
    /// The revision at this place in the plan has been fetched.
    Revised(usize),
}

/// A running machine, as a hypervisor saves it.
pub struct Snapshot {
    pub taken: UnixUs,
    pub mono: Mono,
    pub process: Process,
    pub disk: Disk,
    pub config: Arc<Topology>,
}

pub struct Machine {
    pub name: ServerName,
    /// What its next start runs with.
    pub config: Arc<Topology>,
    /// Spent once it has been ready.
    pub has_token: bool,
    pub disk: Disk,
    pub process: Option<Process>,
    /// Counts its starts and restores.
    pub life: u32,
    /// When its monotonic clock would have read zero, had it never stood still.
    pub origin: UnixUs,
    /// How far a pause or a restore has put its wall clock back, and until when.
    pub lag: (Duration, UnixUs),
    /// When its clocks last stopped.
    pub frozen: UnixUs,
    /// The faults in force.
    pub faults: Vec<Fault>,
    /// What arrived during a pause.
    pub backlog: Vec<Input>,
    /// The earliest timer that is on the agenda.
    pub timer: Option<UnixUs>,
    /// Oldest first.
    pub snapshots: VecDeque<Snapshot>,
    /// If it was restored and has not yet begun to recover, when its snapshot was taken, and its nonce then.
    pub deluded: Option<(UnixUs, u64)>,
    /// When its clocks went on after each pause or restore, and how much time they had lost.
    pub losses: Vec<(UnixUs, Duration)>,
}

impl Machine {
    pub fn new(name: ServerName, config: Arc<Topology>, has_token: bool) -> Self {
        let (process, life, origin, lag, frozen, faults, backlog, timer, snapshots, deluded, losses) =
            Default::default();
        let disk = Disk::new();
        Self {
            name,
            config,
            has_token,
            disk,
            process,
            life,
            origin,
            lag,
            frozen,
            faults,
            backlog,
            timer,
            snapshots,
            deluded,
            losses,
        }
    }

    pub fn harms(&self) -> impl Iterator<Item = Harm> {
        self.faults.iter().map(|fault| fault.harm)
    }

    pub fn suffers(&self, harm: Harm) -> bool {
        self.harms().any(|suffered| suffered == harm)
    }

    pub fn is_deaf(&self) -> bool {
        self.harms().any(|harm| matches!(harm, Harm::Deaf | Harm::Isolate))
    }

    /// Whether its clocks stand still.
    pub fn is_frozen(&self) -> bool {
        self.harms().any(|harm| matches!(harm, Harm::Freeze | Harm::Restore(_)))
    }

    pub fn slowness_of_disk(&self) -> Duration {
        self.harms()
            .map(|harm| if let Harm::SlowDisk(by) = harm { by } else { Duration::ZERO })
            .max()
            .unwrap_or_default()
    }

    /// What its clocks read at true time `at`.
    pub fn now(&self, at: UnixUs) -> Now {
        let steps = self.harms().map(|harm| if let Harm::ClockStep { ms } = harm { ms } else { 0 });
        let lag = if at < self.lag.1 { self.lag.0 } else { Duration::ZERO };
        Now { wall: wall(at - lag, steps.sum()), mono: Mono(at.since(self.origin)) }
    }
}
