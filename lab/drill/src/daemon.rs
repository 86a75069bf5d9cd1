//! One server's or collector's process: started, killed, paused, robbed of its disk, and measured.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, bail};
use floodwatch_audit::UnixUs;
use floodwatch_config::ServerConfig;
use floodwatch_synth::scenario::Action;
use nix::sys::signal::Signal;
use procfs::process::Process;

use crate::children::{self, Child};
use crate::disk::Disk;
use crate::faulty_host;
use crate::options::Shared;
use crate::plan::{KILLS, Plan};
use crate::stage::{LOGS, Stage};
use crate::usage::Usage;

#[derive(Clone, Copy, PartialEq)]
enum State {
    Running,
    Paused,
    Down,
    /// A person has stopped it, so its plan does not start it again.
    Stopped,
}

pub struct Daemon {
    name: String,
    /// By which its plan knows it.
    number: usize,
    command: Box<dyn Fn() -> Command>,
    log: PathBuf,
    data_dir: PathBuf,
    process: Child,
    /// Only in a scenario that cuts power.
    disk: Option<Disk>,
    state: State,
    /// Whether a person may stop it from outside. Otherwise that fails the run, as a crash always does.
    pub may_be_stopped: bool,
    /// When the process was started.
    started: UnixUs,
    /// Of its former processes.
    former: Usage,
    /// Of this process, when last looked at.
    latest: Usage,
}

impl Daemon {
    pub fn server(stage: &Stage, number: usize, disk: Option<Disk>) -> Result<Self> {
        disk.iter().try_for_each(Disk::sync)?;
        let (dir, config) = (stage.dir.clone(), stage.server_config(number));
        let data_dir = ServerConfig::load(&config)?.data_dir;
        let faulty = stage.scenario().has_fault(faulty_host::ACTIONS);
        let command = Box::new(move || {
            let mut command =
                if faulty { Shared::at(&dir).command("server") } else { children::floodwatch(["server"]) };
            match faulty {
                true => command.arg(format!("--server={number}")),
                false => command.arg("--config").arg(&config),
            };
            command
        });
        let log = stage.dir.join(LOGS).join(format!("s{number}.log"));
        Ok(Self { disk, ..Self::start(format!("server {number}"), number, command, log, data_dir)? })
    }

    pub fn collector(stage: &Stage, number: usize) -> Result<Self> {
        let config = stage.deployment.collector_path(&stage.collectors()[number]);
        let data_dir = stage.deployment.dir().join(format!("collector-{number}"));
        let state = data_dir.join("state");
        let command = Box::new(move || {
            let mut command = children::floodwatch(["collector", "--config"]);
            command.arg(&config).arg("--state").arg(&state);
            command
        });
        fs::create_dir(&data_dir)?;
        let log = stage.dir.join(LOGS).join(format!("collector-{number}.log"));
        Self::start(format!("collector {number}"), number, command, log, data_dir)
    }

    pub fn start(
        name: String,
        number: usize,
        command: Box<dyn Fn() -> Command>,
        log: PathBuf,
        data_dir: PathBuf,
    ) -> Result<Self> {
        let process = spawn(&name, command(), &log)?;
        let (state, started, former, latest) =
            (State::Running, UnixUs(0), Usage::default(), Usage::default());
        Ok(Self {
            name,
            number,
            command,
            log,
            data_dir,
            process,
            disk: None,
            state,
            may_be_stopped: false,
            started,
            former,
            latest,
        })
    }

    pub fn process(&mut self) -> &mut Child {
        &mut self.process
    }

    pub fn usage(&mut self) -> Usage {
        if self.state != State::Down && self.process.ended().is_none() {
            self.latest = Usage::of(self.process.pid());
        }
        self.former.and(self.latest)
    }

    /// Keeps a copy of the disk for `rollback`, as a crash would leave it.
    pub fn snapshot(&mut self) -> Result<()> {
        self.process.signal(Signal::SIGSTOP);
        let threads = || Process::new(self.process.pid() as i32).and_then(|process| process.tasks());
        while threads()?.flatten().any(|thread| thread.stat().is_ok_and(|stat| !"TZ".contains(stat.state))) {
            std::thread::yield_now();
        }
        copy_folder(&self.data_dir, &self.snapshot_dir())?;
        self.process.signal(Signal::SIGCONT);
        self.disk.iter().try_for_each(Disk::sync)
    }

    /// The kills that have begun since the process started. Asking that, and not what is in force,
    /// catches one that was over in an instant.
    fn kills(&self, plan: &Plan, now: UnixUs) -> Vec<Action> {
        (plan.faults.iter())
            .filter(|fault| fault.server == self.number && KILLS.contains(&fault.action))
            .filter(|fault| self.started < fault.span.start && fault.span.start <= now)
            .map(|fault| fault.action)
            .collect()
    }

    /// A process that has crashed is left for `follow` to find.
    pub fn kill_if_due(&mut self, plan: &Plan, now: UnixUs) {
        if self.state != State::Down && self.process.ended().is_none() && !self.kills(plan, now).is_empty() {
            self.usage();
            self.turn(State::Down, Signal::SIGKILL);
        }
    }

    /// After `kill_if_due`, does the rest of what the plan says for `now`. Fails if it has crashed.
    pub fn follow(&mut self, plan: &Plan, now: UnixUs) -> Result<()> {
        if let Some(status) =
            self.process.ended().filter(|_| !matches!(self.state, State::Down | State::Stopped))
        {
            if self.may_be_stopped && (status.success() || status.signal() == Some(Signal::SIGKILL as i32)) {
                self.state = State::Stopped;
                return Ok(());
            }
            let log = fs::read_to_string(&self.log).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            // A backtrace would push the panic's own words out of view.
            let panic = lines.iter().rposition(|line| line.contains(" panicked at "));
            let from = panic.unwrap_or(lines.len().saturating_sub(6));
            let last = lines[from..lines.len().min(from + 6)].join("\n");
            bail!("{} ended by itself ({status}):\n{last}", self.name);
        }
        let has = |actions| plan.until(self.number, actions, now).is_some();
        let (killed, paused) = (has(KILLS), has(&[Action::Pause]));
        let begun = self.kills(plan, now);
        if begun.contains(&Action::PowerCut) {
            self.disk.iter_mut().try_for_each(Disk::cut_power)?;
        }
        match self.state {
            State::Down if !killed => self.restart(&begun, now)?,
            State::Running if paused => self.turn(State::Paused, Signal::SIGSTOP),
            State::Paused if !paused => self.turn(State::Running, Signal::SIGCONT),
            _ => {}
        }
        Ok(())
    }

    pub fn is_stopped(&self) -> bool {
        self.state == State::Stopped
    }

    /// Stops it, or leaves it to its plan again.
    pub fn toggle(&mut self) {
        self.turn(if self.is_stopped() { State::Down } else { State::Stopped }, Signal::SIGKILL);
    }

    fn turn(&mut self, state: State, signal: Signal) {
        self.process.signal(signal);
        self.state = state;
    }

    fn restart(&mut self, killed_by: &[Action], now: UnixUs) -> Result<()> {
        self.process.wait()?;
        self.disk.iter_mut().try_for_each(Disk::restore_power)?;
        if let Some(harm) = killed_by.iter().rfind(|action| matches!(action, Action::Wipe | Action::Rollback))
        {
            match harm {
                Action::Wipe => empty_folder(&self.data_dir)?,
                _ => copy_folder(&self.snapshot_dir(), &self.data_dir)?,
            }
            self.disk.iter().try_for_each(Disk::sync)?;
        }
        self.process = spawn(&self.name, (self.command)(), &self.log)?;
        self.former = self.former.and(std::mem::take(&mut self.latest));
        (self.state, self.started) = (State::Running, now);
        Ok(())
    }

    fn snapshot_dir(&self) -> PathBuf {
        self.data_dir.with_extension("at-t0")
    }
}

fn spawn(name: &str, mut command: Command, log: &Path) -> Result<Child> {
    Child::start(name.into(), command.stdout(children::log(log)?).stderr(children::log(log)?))
}

fn empty_folder(folder: &Path) -> Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
        _ => Ok(fs::create_dir(folder)?),
    }
}

/// Replaces `to`.
fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    empty_folder(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if entry.file_type()?.is_dir() { copy_folder(&from, &to)? } else { _ = fs::copy(from, to)? }
    }
    Ok(())
}
