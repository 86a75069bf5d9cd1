//! Runs a program for each event. No shell ever sees a verdict.

use std::io;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use floodwatch_client::cli::TOKEN_VARIABLE;
use floodwatch_model::verdict::Ruling;
use nix::sys::signal::{Signal, killpg};
use nix::unistd::{AccessFlags, Pid, access};
use tokio::io::AsyncWriteExt;
use tokio::process::Child;

use crate::event::{Event, News};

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
            news @ (News::Announce(route) | News::Withdraw(route)) => {
                (news.name(), route.target.prefix.to_string())
            }
        };
        let child = tokio::process::Command::new(&self.program)
            .args(&self.args)
            .args([verb, &subject])
            .env_remove(TOKEN_VARIABLE)
            .stdin(Stdio::piped())
            .stdout(io::stderr())
            .process_group(0)
            .spawn();
        let mut group = Group(child.with_context(|| format!("cannot run {}", self.program.display()))?);
        let mut stdin = group.0.stdin.take().expect("it was piped");
        // A program may go by its arguments alone, and exit without reading.
        _ = stdin.write_all(format!("{}\n", serde_json::to_string(event)?).as_bytes()).await;
        drop(stdin);
        let status = group.0.wait().await?;
        ensure!(status.success(), "{} ended with {status}", self.program.display());
        Ok(())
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
