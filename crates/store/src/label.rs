//! Says which format a data folder has, and whose it is.

use std::fs;
use std::path::Path;

use floodwatch_migrate::ledger::{self, OldLedger};
use floodwatch_model::names::ClusterName;

use crate::FORMAT;
use crate::error::{Result, StoreError};
use crate::folder::Folder;
use crate::overlay::Overlay;

pub const LABEL: &str = "format";

/// The ledger that an earlier release has left in a data folder, if it had no log. It writes nothing.
pub fn open_old_ledger(dir: &Path) -> Result<Option<OldLedger>> {
    Ok(OldLedger::open(Overlay::open(&dir.join(ledger::FILE))?, FORMAT)?)
}

/// Writes nothing.
pub fn check(folder: &Folder, cluster: &ClusterName) -> Result<()> {
    ledger::check_not_later(folder.path())?;
    if folder.load::<u32>(LABEL).is_some_and(|format| format > FORMAT) {
        return Err(StoreError::LaterFormat);
    }
    let found = match folder.load::<(u32, ClusterName)>(LABEL) {
        Some((_, found)) => Some(found),
        None => match open_old_ledger(folder.path()) {
            Err(StoreError::Corrupt(_)) => None,
            old => old?.map(|old| old.summary().owner.cluster.clone()),
        },
    };
    match found {
        Some(found) if found != *cluster => Err(StoreError::OtherCluster { found, wanted: cluster.clone() }),
        _ => Ok(()),
    }
}

/// Whether opening the folder takes it from an earlier release for good.
pub fn is_upgrade(folder: &Folder) -> bool {
    folder.is_writable() && folder.load::<u32>(LABEL).is_some_and(|format| format < FORMAT)
}

pub fn write(folder: &Folder, cluster: &ClusterName) -> Result<()> {
    if !folder.is_writable() {
        return Ok(());
    }
    let path = folder.path().join(ledger::FILE);
    if !path.try_exists()? {
        let draft = folder.path_of("draft");
        folder.file("draft")?.clear()?;
        ledger::write_marker(&draft, FORMAT)?;
        fs::rename(draft, path)?;
    }
    // Before any other write, so that the release of an earlier format refuses the folder from then on.
    if folder.load::<u32>(LABEL) != Some(FORMAT) {
        folder.save(LABEL, &(FORMAT, cluster))?;
        folder.sync_folders()?;
    }
    Ok(())
}
