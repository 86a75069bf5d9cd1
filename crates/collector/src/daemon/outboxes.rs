//! The floods that the servers lack, in a folder beside the baselines: an outbox for each region.

use std::fs::{self, File};
use std::io::Write as _;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;

use anyhow::{Context, Result};
use floodwatch_config::replace_durably;
use floodwatch_model::ids::CellId;
use floodwatch_model::names::RegionName;
use floodwatch_model::time::TICK;
use floodwatch_model::wire::budget::Budget;
use floodwatch_runs::{Write, frames};
use tracing::{error, info, warn};

use super::clock;
use super::ring_files::RingFiles;
use super::shared::Shared;
use crate::tracking::Collector;

const RUNS: &str = "runs";
/// Only 0.7.0 wrote these.
const TAPE: &str = "tape";

pub(super) struct Outboxes {
    folder: PathBuf,
}

impl Outboxes {
    /// Gives the collector the runs that it held when it last stopped, and moves any tape into the ring.
    pub(super) fn restore(
        state: &Path,
        collector: &mut Collector,
        ring: &mut RingFiles,
        budget: Budget,
    ) -> Result<Self> {
        let folder = state.with_added_extension("outbox");
        for entry in folder.is_dir().then(|| fs::read_dir(&folder)).transpose()?.into_iter().flatten() {
            let path = entry?.path();
            let stem = |extension| path.file_name()?.to_str()?.strip_suffix(extension)?.strip_suffix('.');
            let read = || {
                let file = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
                if frames::is_damaged(&file) {
                    error!("{} is damaged, so a flood may be lost; the whole parts are used", path.display());
                }
                anyhow::Ok(file)
            };
            let restored = if let Some(region) = stem(RUNS).and_then(|name| name.parse().ok()) {
                collector.restore_outbox(clock::now().mono, &region, &read()?).map_err(anyhow::Error::from)
            } else if let Some(cell) = stem(TAPE).and_then(|id| u64::from_str_radix(id, 16).ok()) {
                let (cell, file) = (CellId(cell.to_be_bytes()), read()?);
                ring.take_tape(collector, budget, (cell, &file)).map(|is_on_disk| {
                    if is_on_disk && fs::remove_file(&path).is_ok() {
                        info!("moved {} into the ring", path.display());
                    }
                })
            } else {
                continue;
            };
            if let Err(why) = restored {
                let aside = path.with_added_extension("unreadable");
                fs::rename(&path, &aside).with_context(|| format!("cannot set {} aside", path.display()))?;
                error!("{why}; moved it to {}", aside.display());
            }
        }
        Ok(Self { folder })
    }

    /// Keeps the files up to date. What it returns stops the collector, and waits for the last writes.
    pub(super) fn start(self, shared: Arc<Shared>) -> Result<impl FnOnce() -> Result<()>> {
        let (running, stopped) = mpsc::channel::<()>();
        let keep = move || {
            let mut is_failing = false;
            while stopped.recv_timeout(TICK) == Err(RecvTimeoutError::Timeout) {
                self.write_runs(&shared, &mut is_failing);
            }
            let cells = shared.cells_for_long();
            let last = cells.collector.stop(clock::now(), cells.revision.sender());
            last.into_iter().try_for_each(|(region, file)| self.write(&region, &Write::Replace(file)))
        };
        let thread = thread::Builder::new().name("outboxes".into()).spawn(keep)?;
        Ok(move || {
            drop(running);
            thread.join().expect("a panic ends the process")
        })
    }

    fn write_runs(&self, shared: &Shared, is_failing: &mut bool) {
        let writes = shared.cells_for_long().collector.take_writes(clock::now().mono);
        for (region, write) in writes {
            if has_failed(self.write(&region, &write.encode()), is_failing) {
                shared.cells_for_long().collector.on_write_failed(clock::now().mono, &region);
            }
        }
    }

    fn write(&self, region: &RegionName, write: &Write) -> Result<()> {
        let path = self.folder.join(region.as_str()).with_added_extension(RUNS);
        let append = |bytes| {
            let mut file = File::options().append(true).open(&path)?;
            file.write_all(bytes).and_then(|()| file.sync_data())
        };
        match write {
            Write::Append(bytes) => append(bytes).with_context(|| format!("cannot write {}", path.display())),
            Write::Replace(bytes) => {
                fs::create_dir_all(&self.folder)
                    .with_context(|| format!("cannot make {}", self.folder.display()))?;
                replace_durably(&path, bytes)
            }
        }
    }
}

/// Logs only the first of many failures.
fn has_failed(result: Result<()>, is_failing: &mut bool) -> bool {
    match (&result, std::mem::replace(is_failing, result.is_err())) {
        (Err(why), false) => warn!("a restart would lose the floods that no server has yet: {why:#}"),
        (Ok(()), true) => info!("the outbox is on disk again"),
        _ => {}
    }
    *is_failing
}
