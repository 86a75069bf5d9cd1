//! The real server, on a machine whose clock and disk fail as the scenario says.

use std::fs::File;
use std::io;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use floodwatch_config::ServerConfig;
use floodwatch_model::time::Now;
use floodwatch_server::{Host, SystemHost};
use floodwatch_synth::scenario::Action;
use redb::{BackendError, StorageBackend};

use crate::clock;
use crate::options::Shared;
use crate::plan::Plan;
use crate::stage::{RUN_POLL, Stage};

/// The faults that need this host. A scenario with none of them runs plain `floodwatch server`.
pub const ACTIONS: &[Action] = &[Action::ClockStep, Action::SlowDisk, Action::FullDisk];
const CLOCK_STEP: Duration = Duration::from_secs(5);
const SLOW_SYNC: Duration = Duration::from_millis(500);

pub fn serve(shared: Shared, stage: Stage, server: usize) -> Result<()> {
    let config = ServerConfig::load(&stage.server_config(server))?;
    let faults = Faults { server, plan: Arc::default() };
    let plan = faults.plan.clone();
    let learn_plan = move || {
        let t0 = shared.t0()?;
        plan.set(Plan::new(&stage.world, stage.topology(), t0).only(ACTIONS)).ok()
    };
    if learn_plan().is_none() {
        thread::spawn(move || {
            while learn_plan().is_none() {
                thread::sleep(RUN_POLL);
            }
        });
    }
    floodwatch_server::run(config, FaultyHost { real: SystemHost::default(), faults })
}

#[derive(Clone, Debug)]
struct Faults {
    server: usize,
    plan: Arc<OnceLock<Plan>>,
}

impl Faults {
    /// How much longer the fault lasts, if it is in force.
    fn left(&self, action: Action) -> Option<Duration> {
        let now = clock::now();
        Some(self.plan.get()?.until(self.server, &[action], now)?.since(now))
    }

    fn has(&self, action: Action) -> bool {
        self.left(action).is_some()
    }
}

struct FaultyHost {
    real: SystemHost,
    faults: Faults,
}

impl Host for FaultyHost {
    type Disk = FaultyDisk<<SystemHost as Host>::Disk>;

    fn now(&self) -> Now {
        let now = self.real.now();
        if self.faults.has(Action::ClockStep) { Now { wall: now.wall + CLOCK_STEP, ..now } } else { now }
    }

    fn disk(&self, file: File) -> Self::Disk {
        FaultyDisk { real: self.real.disk(file), faults: self.faults.clone() }
    }
}

#[derive(Debug)]
struct FaultyDisk<D> {
    real: D,
    faults: Faults,
}

impl<D> FaultyDisk<D> {
    /// Even an overwrite fails, as on a file system that copies on write.
    fn room(&self) -> io::Result<()> {
        if self.faults.has(Action::FullDisk) { Err(nix::Error::ENOSPC.into()) } else { Ok(()) }
    }
}

impl<D: StorageBackend> StorageBackend for FaultyDisk<D> {
    fn len(&self) -> Result<u64, BackendError> {
        self.real.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.real.read(offset, out)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.room()?;
        self.real.set_len(len)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        // A sync that outlasted the fault would overlap the next server's, and make two failures of one.
        if let Some(left) = self.faults.left(Action::SlowDisk) {
            thread::sleep(SLOW_SYNC.min(left));
        }
        self.real.sync_data()
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.room()?;
        self.real.write(offset, data)
    }

    fn close(&self) -> Result<(), BackendError> {
        self.real.close()
    }
}

#[cfg(test)]
mod tests {
    use floodwatch_audit::{Span, UnixUs};
    use floodwatch_model::time::UnixMs;

    use super::*;
    use crate::plan::Fault;

    #[test]
    fn only_the_named_servers_clock_is_ahead() {
        let fault = Fault::new(1, Action::ClockStep, Span::new(UnixUs(0), UnixUs(u64::MAX)));
        let plan = Arc::new(OnceLock::from(Plan { faults: vec![fault] }));
        let wall = |server| {
            FaultyHost { real: SystemHost::default(), faults: Faults { server, plan: plan.clone() } }
                .now()
                .wall
        };
        assert!(UnixMs::from(clock::now()) + CLOCK_STEP <= wall(1));
        assert!(wall(0) <= clock::now().into());
    }
}
