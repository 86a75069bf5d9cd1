//! A folder and a cluster for each test, and processes that end with it.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use tempfile::TempDir;

use crate::fake_cluster::{FakeCluster, TOKEN};
use crate::support::{FLOODWATCH, PAUSE, Process, poll};

pub const A: &str = "203.0.113.0/24";
pub const B: &str = "198.51.100.0/24";

pub struct Bench {
    pub cluster: FakeCluster,
    dir: TempDir,
}

pub struct Outcome {
    pub code: i32,
    pub out: String,
    pub err: String,
}

impl Bench {
    pub fn new() -> Self {
        let bench = Self { cluster: FakeCluster::start(), dir: TempDir::new().unwrap() };
        bench.write("reader.toml", &format!("servers = {:?}\ntoken = {TOKEN:?}\n", bench.cluster.urls));
        bench
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    pub fn script(&self, name: &str, body: &str) {
        self.write(name, &format!("#!/bin/sh\n{body}\n"));
        fs::set_permissions(self.path(name), fs::Permissions::from_mode(0o755)).unwrap();
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap_or_default()
    }

    /// The whole lines of a file that is being written.
    pub fn json_lines(&self, name: &str) -> Vec<Value> {
        let text = self.read(name);
        let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        whole.map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// `program` with these space-separated arguments, in the test's folder.
    pub fn command(&self, program: &str, args: &str) -> Command {
        let mut command = Command::new(program);
        command.args(args.split_whitespace()).current_dir(&self.dir).stdin(Stdio::null());
        command
            .env_clear()
            .env("PATH", "/usr/sbin:/usr/bin:/sbin:/bin")
            .env("FLOODWATCH_CONFIG", "reader.toml");
        command
    }

    pub fn run(&self, args: &str) -> Outcome {
        finish(&mut self.command(FLOODWATCH, args))
    }

    /// Its output goes to NAME.out and NAME.err.
    pub fn spawn(&self, name: &str, command: &mut Command) -> Process {
        let log = |ending| File::create(self.path(&format!("{name}.{ending}"))).unwrap();
        Process::start(command.stdout(log("out")).stderr(log("err")))
    }

    /// Runs on rules.toml with a state folder of this name, and waits until it has met both regions.
    pub fn controller(&self, name: &str) -> Process {
        let args = format!("controller --rules rules.toml --state-dir {name}");
        let process = self.spawn(name, &mut self.command(FLOODWATCH, &args));
        self.until("the controller starts", || {
            let files = fs::read_dir(self.path(name)).into_iter().flatten().flatten();
            let state: String = files.filter_map(|file| fs::read_to_string(file.path()).ok()).collect();
            self.read(&format!("{name}.err")).contains("is starting")
                && state.contains("r0")
                && state.contains("r1")
        });
        process
    }

    #[track_caller]
    pub fn until(&self, what: &str, mut holds: impl FnMut() -> bool) {
        let held = poll(PAUSE, || holds().then_some(()));
        assert!(held.is_some(), "gave up waiting until {what}\n{}", self.logs());
    }

    fn logs(&self) -> String {
        let names =
            fs::read_dir(&self.dir).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
        let logs = names.filter(|name| name.ends_with(".out") || name.ends_with(".err"));
        logs.map(|name| format!("--- {name}\n{}", self.read(&name))).collect()
    }
}

pub fn signal(process: &Process, signal: Signal) {
    kill(Pid::from_raw(process.0.id().cast_signed()), signal).unwrap();
}

pub fn finish(command: &mut Command) -> Outcome {
    let output = command.output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    Outcome { code: output.status.code().unwrap(), out: text(output.stdout), err: text(output.stderr) }
}

impl Outcome {
    #[track_caller]
    pub fn assert_refused(&self, message: &str) {
        assert!(self.code == 2 && self.err.contains(message), "exit {}: {}", self.code, self.err);
    }
}
