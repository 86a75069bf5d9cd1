//! What outlasts a server's process: its disk, its clock, and the faults that it suffers.

use std::time::Duration;

use floodwatch_audit::UnixUs;
use floodwatch_model::names::ServerName;
use floodwatch_model::report;
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_node::Message;

use crate::disk::Disk;
use crate::fault::{Fault, Harm};
use crate::process::Process;
use crate::readers::Request;
use crate::time::unix_ms;

/// What a process can be given.
pub enum Input {
    Report([u8; report::LEN]),
    Message {
        from: usize,
        message: Message,
    },
    Request(Request),
    /// These two are for the life that asked for them.
    Synced {
        life: u32,
    },
    Timer {
        life: u32,
    },
}

pub struct Machine {
    pub name: ServerName,
    pub member: bool,
    pub disk: Disk,
    pub process: Option<Process>,
    /// Counts its starts.
    pub life: u32,
    pub started: UnixUs,
    pub upgraded: bool,
    /// The faults in force.
    pub faults: Vec<Fault>,
    /// What arrived during a pause.
    pub backlog: Vec<Input>,
    /// The earliest timer that is on the agenda.
    pub timer: Option<UnixUs>,
}

impl Machine {
    pub fn new(name: ServerName, member: bool) -> Self {
        let (mut disk, process, life, started, upgraded, faults, backlog, timer): (
            Disk,
            _,
            _,
            _,
            _,
            _,
            _,
            _,
        ) = Default::default();
        disk.harmed = true;
        Self { name, member, disk, process, life, started, upgraded, faults, backlog, timer }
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

    pub fn clock_error_ms(&self) -> i64 {
        self.harms().map(|harm| if let Harm::ClockStep { ms } = harm { ms } else { 0 }).sum()
    }

    pub fn slowness_of_disk(&self) -> Duration {
        self.harms()
            .map(|harm| if let Harm::SlowDisk(by) = harm { by } else { Duration::ZERO })
            .max()
            .unwrap_or_default()
    }

    /// What its clocks read at true time `at`.
    pub fn now(&self, at: UnixUs) -> Now {
        Now {
            wall: UnixMs(unix_ms(at).0.saturating_add_signed(self.clock_error_ms())),
            mono: Mono(at.since(self.started)),
        }
    }
}
