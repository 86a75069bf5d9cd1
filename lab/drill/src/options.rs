//! Options that several subcommands take.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use floodwatch_audit::UnixUs;
use floodwatch_model::time::UnixMs;

use crate::children;
use crate::stage::{self, RECORDS};

/// What every running part is told.
#[derive(clap::Args)]
pub struct Shared {
    /// The folder that `prepare` wrote
    #[arg(long)]
    pub(crate) dir: PathBuf,
    /// When the scenario starts, in Unix milliseconds [default: as DIR/run.json says]
    #[arg(long, value_name = "T")]
    t0_ms: Option<u64>,
    /// Where to write records [default: DIR/records]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

impl Shared {
    pub(crate) fn at(dir: &Path) -> Self {
        Self { dir: dir.into(), t0_ms: None, out: None }
    }

    /// `None` until it is announced.
    pub(crate) fn t0(&self) -> Option<UnixUs> {
        self.t0_ms.map(|ms| UnixMs(ms).into()).or_else(|| stage::announced_t0(&self.dir))
    }

    pub(crate) fn records(&self) -> PathBuf {
        self.out.clone().unwrap_or_else(|| self.dir.join(RECORDS))
    }

    /// Another part, which is told the same.
    pub(crate) fn command(&self, part: &str) -> std::process::Command {
        let mut command = children::floodwatch(["drill-part", part]);
        command.arg("--dir").arg(&self.dir).arg("--out").arg(self.records());
        command.args(self.t0_ms.map(|ms| format!("--t0-ms={ms}")));
        command
    }

    pub(crate) fn known_t0(&self) -> Result<UnixUs> {
        self.t0().context("give --t0-ms, the Unix time in milliseconds at which the scenario starts")
    }
}

pub(crate) fn seconds(text: &str) -> Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}

pub(crate) fn milliseconds(text: &str) -> Result<Duration> {
    Ok(seconds(text)? / 1000)
}
