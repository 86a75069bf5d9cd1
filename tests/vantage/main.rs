//! `floodwatch vantage` as a process, on real sockets.

mod capture;
mod daemon;
mod escalation;
mod forward;
mod pmacct;
mod profiles;
#[path = "../support/mod.rs"]
mod support;

use std::process::{Child, Command};
use std::time::Duration;

use floodwatch_setup::Deployment;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tempfile::TempDir;

use crate::support::{PATIENCE, enter_private_network, floodwatch, ip, poll};

/// Asked to stop when dropped, since a killed pmacct would leave its plugins running.
struct Process(Child);

impl Process {
    fn start(command: &mut Command) -> Self {
        Self(command.spawn().unwrap_or_else(|error| panic!("cannot start {command:?}: {error}")))
    }

    fn signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.0.id() as i32), signal).unwrap();
    }

    /// Says whether it exited with success.
    fn stop(&mut self) -> bool {
        if self.0.try_wait().unwrap().is_none() {
            self.signal(Signal::SIGINT);
            self.signal(Signal::SIGCONT);
        }
        self.0.wait().unwrap().success()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.stop();
    }
}

fn init(options: &str) -> (TempDir, Deployment) {
    let dir = TempDir::new().unwrap();
    let output = floodwatch(dir.path(), &format!("init . {options}")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let deployment = Deployment::open(dir.path()).unwrap();
    (dir, deployment)
}

/// Looks often, since some checks also send the traffic.
#[track_caller]
fn wait_for<T>(what: &str, check: impl FnMut() -> Option<T>) -> T {
    let Some(found) = poll(Duration::from_millis(2), check) else { panic!("gave up waiting for {what}") };
    found
}
