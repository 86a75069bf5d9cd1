//! Child processes that cannot outlive this one.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, ExitStatus, Stdio};

use anyhow::{Context, Result, ensure};
use nix::sys::prctl::set_pdeathsig;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, getpid, getppid, getsid, setsid};

/// Dropping it kills the process. So does the end of the thread that started it, however that comes.
pub struct Child {
    pub name: String,
    process: std::process::Child,
}

/// This program again, with a subcommand.
pub fn floodwatch(arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Command {
    // After a rebuild the program has no path, but /proc still has it.
    let program = std::env::current_exe().ok().filter(|path| path.exists());
    let mut command = Command::new(program.unwrap_or_else(|| format!("/proc/{}/exe", getpid()).into()));
    command.args(arguments).stdin(Stdio::null());
    // The user's own settings are for a real cluster. The stamps of hops are for any.
    let is_setting = |name: &str| name.starts_with("FLOODWATCH_") && name != "FLOODWATCH_HOPS";
    for (name, _) in std::env::vars_os().filter(|(name, _)| is_setting(&name.to_string_lossy())) {
        command.env_remove(name);
    }
    command
}

/// Opens a log for a child to append to.
pub fn log(path: &Path) -> Result<File> {
    File::options()
        .create(true)
        .append(true)
        .open(path)
        .with_context(|| format!("cannot write {}", path.display()))
}

impl Child {
    pub fn start(name: String, command: &mut Command) -> Result<Self> {
        let parent = getpid();
        let tie = move || {
            // In a session of its own it gets no Ctrl-C, which is for the parent. Linux also shares the
            // CPU by session, so it is starved neither by its siblings nor by a build in another terminal.
            setsid()?;
            // SIGKILL, because it alone ends a child that is paused.
            set_pdeathsig(Signal::SIGKILL)?;
            if getppid() == parent { Ok(()) } else { Err(io::ErrorKind::NotFound.into()) }
        };
        #[allow(unsafe_code)]
        // SAFETY: between fork and exec, `tie` only makes system calls: it neither allocates nor locks.
        let process =
            unsafe { command.pre_exec(tie) }.spawn().with_context(|| format!("cannot start {name}"))?;
        Ok(Self { name, process })
    }

    pub fn pid(&self) -> u32 {
        self.process.id()
    }

    /// Does nothing once the process has ended, when its id may be another's.
    pub fn signal(&mut self, signal: Signal) {
        if self.ended().is_none() {
            _ = kill(Pid::from_raw(self.pid() as i32), signal);
        }
    }

    pub fn ended(&mut self) -> Option<ExitStatus> {
        self.process.try_wait().ok().flatten()
    }

    pub fn wait(&mut self) -> Result<ExitStatus> {
        Ok(self.process.wait()?)
    }

    /// Whether it has ended. Fails if it failed.
    pub fn has_finished(&mut self) -> Result<bool> {
        let Some(status) = self.ended() else { return Ok(false) };
        ensure!(status.success(), "{} failed ({status})", self.name);
        Ok(true)
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

/// Splits `all` evenly into as few ranges as hold at most `most` each.
pub fn shares(all: Range<usize>, most: usize) -> impl Iterator<Item = Range<usize>> {
    let count = all.len().div_ceil(most);
    let edge = move |k: usize| all.start + all.len() * k / count;
    (0..count).map(move |k| edge(k)..edge(k + 1))
}

/// Whether all have ended. Fails as soon as any has failed.
pub fn have_finished(children: &mut [Child]) -> Result<bool> {
    children.iter_mut().try_fold(true, |all, child| Ok(child.has_finished()? && all))
}

/// Many children die faster together than one after another.
pub fn kill_all<'a>(children: impl IntoIterator<Item = &'a mut Child>) {
    children.into_iter().for_each(|child| child.signal(Signal::SIGKILL));
}

/// Lowers the share of the CPU that this child's session gets, where Linux shares it by session.
pub fn give_way() {
    // A part that was started by hand is in the session of the user's shell.
    if getsid(None) != Ok(getpid()) {
        return;
    }
    // Without root, the kernel takes one such change every 100 ms from the whole machine.
    let must_wait = |error: io::Error| error.kind() == io::ErrorKind::WouldBlock;
    std::thread::spawn(move || {
        while std::fs::write("/proc/self/autogroup", "10").is_err_and(must_wait) {
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
    });
}

/// A thousand readers need more than the usual 1,024 open files. Children inherit the limit.
pub fn raise_file_limit() -> Result<()> {
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE)?;
    Ok(setrlimit(Resource::RLIMIT_NOFILE, most, most)?)
}
