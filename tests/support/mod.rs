//! What every test of the real binary needs: to run it, to wait for it, and to leave nothing behind.

#![allow(dead_code, reason = "each test program uses its own part")]

pub mod proxy;
pub mod vantage;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::process::{Child, Command};
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

use nix::sched::{CloneFlags, unshare};
use reqwest::blocking::{RequestBuilder, Response};

pub const FLOODWATCH: &str = env!("CARGO_BIN_EXE_floodwatch");
/// Only a test that fails waits this long, so it is generous enough for two busy cores.
pub const PATIENCE: Duration = Duration::from_secs(90);
pub const PAUSE: Duration = Duration::from_millis(20);

/// With these space-separated arguments, in `dir`. `TESTED_BINARY` names another build, such as the packaged one.
pub fn floodwatch(dir: impl AsRef<Path>, arguments: &str) -> Command {
    let mut command = Command::new(std::env::var_os("TESTED_BINARY").unwrap_or(FLOODWATCH.into()));
    command.current_dir(dir).args(arguments.split(' '));
    command
}

/// Runs an outside program, which must succeed.
pub fn run(program: &str, arguments: &str) {
    let status = Command::new(program).args(arguments.split(' ')).status();
    assert!(status.is_ok_and(|status| status.success()), "{program} {arguments}");
}

pub fn ip(arguments: &str) {
    run("ip", arguments);
}

/// Moves this thread, and whatever it starts, to a network of its own that no packet can leave.
pub fn enter_private_network() {
    unshare(CloneFlags::CLONE_NEWNET).expect("a network namespace needs root");
    ip("link set lo up");
}

/// As a script sends a change: if the answer asks for a base, it sends the request again with that.
pub fn send_with_base(request: RequestBuilder) -> reqwest::Result<Response> {
    let (client, again) = request.try_clone().unwrap().build_split();
    let (answer, mut again) = (request.send()?, again?);
    if answer.status() != 428 {
        return Ok(answer);
    }
    let refusal: serde_json::Value = answer.json()?;
    again.url_mut().query_pairs_mut().append_pair("base", refusal["base"].as_str().unwrap());
    client.execute(again)
}

/// Killed with SIGKILL when dropped.
pub struct Process(pub Child);

impl Process {
    pub fn start(command: &mut Command) -> Self {
        Self(command.spawn().unwrap_or_else(|error| panic!("cannot start {command:?}: {error}")))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

/// The first thing that `check` finds, unless patience runs out.
pub fn poll<T>(pause: Duration, mut check: impl FnMut() -> Option<T>) -> Option<T> {
    let began = Instant::now();
    loop {
        match check() {
            None if began.elapsed() < PATIENCE => std::thread::sleep(pause),
            found => return found,
        }
    }
}

#[track_caller]
pub fn eventually<T>(what: &str, check: impl FnMut() -> Option<T>) -> T {
    let Some(found) = poll(PAUSE, check) else { panic!("gave up waiting for {what}") };
    found
}

#[track_caller]
pub fn wait_for(what: &str, mut holds: impl FnMut() -> bool) {
    eventually(what, || holds().then_some(()));
}

/// For a program that must be told where to listen. A port that was merely seen free can be taken before
/// the program binds it, so each test process has a loopback address of its own.
pub fn private_address() -> SocketAddr {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(4_179);
    let ip = Ipv4Addr::from_bits(Ipv4Addr::new(127, 128, 0, 0).to_bits() + std::process::id());
    (ip, NEXT_PORT.fetch_add(1, Ordering::Relaxed)).into()
}
