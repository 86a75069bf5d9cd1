//! Stamps the hops of an alarm's path, for measurements. Each is a line in the file that `FLOODWATCH_HOPS` names: the
//! Unix time in microseconds, the hop's name, and its details.
//!
//! It is off by default, since the file has no bound and each stamp costs a write on the path that it times. Turn it on to
//! learn where a slow alarm has waited, as in `journal/where-the-time-goes.md`.

use std::fmt::Display;
use std::fs::File;
use std::io::Write;
use std::sync::OnceLock;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use floodwatch_model::run::Run;

static FILE: OnceLock<File> = OnceLock::new();

pub fn init() -> Result<()> {
    if let Some(path) = std::env::var_os("FLOODWATCH_HOPS") {
        let file = File::options().append(true).create(true).open(&path);
        _ = FILE.set(file.with_context(|| format!("cannot open {} for FLOODWATCH_HOPS", path.display()))?);
    }
    Ok(())
}

/// `details` is called only if stamps are on. A hop with no details leaves no line.
pub fn stamp<D: IntoIterator<Item: Display>>(hop: &str, details: impl FnOnce() -> D) {
    let Some(mut file) = FILE.get() else { return };
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let details: String = details().into_iter().map(|detail| format!(" {detail}")).collect();
    if !details.is_empty() {
        _ = file.write_all(format!("{} {hop}{details}\n", now.as_micros()).as_bytes());
    }
}

/// Gives each active run's victim, when its flood began and when its owner could tell, in Unix milliseconds.
pub fn stamp_runs<'a>(hop: &str, runs: impl IntoIterator<Item = &'a Run>) {
    let detail = |run: &Run| Some(format!("{},{},{}", run.victim?, run.first_seen_at.0, run.confirmed_at.0));
    stamp(hop, || runs.into_iter().filter(|run| run.is_active()).filter_map(detail));
}
