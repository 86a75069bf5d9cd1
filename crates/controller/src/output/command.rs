//! Runs a program for each event. No shell ever sees a verdict.

use std::io;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use floodwatch_client::cli::TOKEN_VARIABLE;
use floodwatch_client::words::printable;
use floodwatch_model::verdict::Ruling;
use nix::sys::signal::{Signal, killpg};
use nix::unistd::{AccessFlags, Pid, access};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::unix::pipe;
use tokio::process::Child;

use super::Refused;
use crate::event::{Event, News};

/// Waits in a run's process group for the end of its input, which comes when the controller dies in any way.
const WARDEN: [&str; 3] = ["/bin/sh", "-c", "read _; kill -9 0"];
const MAX_LINE_BYTES: u64 = 1_000;

pub struct Command {
    program: PathBuf,
    args: Vec<String>,
}

impl Command {
    /// Finds a missing program now, and not at the first flood.
    pub fn new(program: &Path, args: &[String]) -> Result<Self> {
        let program = std::path::absolute(program)?;
        let runnable = program.is_file() && access(&program, AccessFlags::X_OK).is_ok();
        ensure!(runnable, "program must be the path of an executable file, and {} is not", program.display());
        Ok(Self { program, args: args.to_vec() })
    }

    pub async fn deliver(&self, event: &Event) -> Result<()> {
        let (verb, subject) = match &event.news {
            News::Verdict(verdict) if verdict.status == Ruling::Attack => {
                ("attack", verdict.region.to_string())
            }
            News::Verdict(verdict) => ("clear", verdict.region.to_string()),
            news @ (News::Sync(_) | News::Alerts(_)) => (news.name(), "all".into()),
            news @ (News::Announce(route) | News::Withdraw(route, _)) => {
                (news.name(), route.target.prefix.to_string())
            }
        };
        let (said, says) = io::pipe()?;
        let child = tokio::process::Command::new(&self.program)
            .args(&self.args)
            .args([verb, &subject])
            .env_remove(TOKEN_VARIABLE)
            .stdin(Stdio::piped())
            .stdout(says.try_clone()?)
            .stderr(says)
            .process_group(0)
            .spawn();
        let mut group =
            Group(child.with_context(|| Refused(format!("cannot run {}", self.program.display())))?);
        let warden = tokio::process::Command::new(WARDEN[0])
            .args(&WARDEN[1..])
            .env_clear()
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(group.0.id().expect("it has not been waited for").cast_signed())
            .spawn();
        let mut warden = warden.with_context(|| format!("cannot run {}", WARDEN[0]))?;
        tokio::spawn(log(pipe::Receiver::from_owned_fd(said.into())?));
        let mut stdin = group.0.stdin.take().expect("it was piped");
        // A program may go by its arguments alone, and exit without reading.
        _ = stdin.write_all(format!("{}\n", serde_json::to_string(event)?).as_bytes()).await;
        drop(stdin);
        let status = group.0.wait().await?;
        // What a finished run leaves behind is its own affair.
        warden.start_kill()?;
        ensure!(status.success(), "{} ended with {status}", self.program.display());
        Ok(())
    }
}

/// A program that wrote to the controller's own standard error would hang whenever nobody reads that.
async fn log(said: pipe::Receiver) {
    let (mut said, mut line) = (BufReader::new(said), Vec::new());
    while (&mut said).take(MAX_LINE_BYTES).read_until(b'\n', &mut line).await.is_ok_and(|length| length > 0) {
        tracing::info!("the command says: {}", printable(String::from_utf8_lossy(&line).trim_end()));
        line.clear();
    }
}

/// A run that is given up dies with its children, so that it cannot act after a later event.
struct Group(Child);

impl Drop for Group {
    fn drop(&mut self) {
        // There is an id only until the child is reaped, so it cannot be another process's by now.
        if let Some(id) = self.0.id() {
            _ = killpg(Pid::from_raw(id.cast_signed()), Signal::SIGKILL);
        }
    }
}
