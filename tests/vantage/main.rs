//! `floodwatch vantage` as a process, on real sockets.

mod capture;
mod daemon;
mod pmacct;

use std::path::Path;
use std::process::{Child, Command};
use std::thread;
use std::time::{Duration, Instant};

use floodwatch_setup::Deployment;
use nix::sched::{CloneFlags, unshare};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(60);

/// Stopped when dropped.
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

fn floodwatch(dir: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_floodwatch"));
    command.current_dir(dir).args(arguments.split(' '));
    command
}

fn init(options: &str) -> (TempDir, Deployment) {
    let dir = TempDir::new().unwrap();
    let output = floodwatch(dir.path(), &format!("init . {options}")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let deployment = Deployment::open(dir.path()).unwrap();
    (dir, deployment)
}

/// Moves this thread, and whatever it starts, to a network of its own that no packet can leave.
fn enter_private_network() {
    unshare(CloneFlags::CLONE_NEWNET).expect("a network namespace needs root");
    ip("link set lo up");
}

fn ip(arguments: &str) {
    assert!(Command::new("ip").args(arguments.split(' ')).status().unwrap().success(), "ip {arguments}");
}

#[track_caller]
fn wait_for<T>(what: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = check() {
            return found;
        }
        assert!(began.elapsed() < PATIENCE, "gave up waiting for {what}");
        thread::sleep(Duration::from_millis(2));
    }
}
