//! Says which format a data folder has, and whose it is.

use std::fs::{self, File};
use std::io::Read;

use floodwatch_model::names::ClusterName;
use redb::Database;

use crate::FORMAT;
use crate::error::{Result, StoreError};
use crate::folder::{Folder, encode};
use crate::format1::{self, META, OldLedger};

pub const LABEL: &str = "format";
/// Where each of a redb file's two headers gives its version, and the newest that this release reads.
const REDB_VERSION_AT: [usize; 2] = [64, 192];
const REDB_VERSION: u8 = 3;

/// Writes nothing.
pub fn check(folder: &Folder, cluster: &ClusterName) -> Result<()> {
    // redb calls a later version corrupt, and a corrupt file counts as a lost disk.
    let mut header = [0; 256];
    let is_read = File::open(folder.path().join(format1::FILE)).and_then(|mut f| f.read_exact(&mut header));
    let [first, second] = REDB_VERSION_AT.map(|at| header[at]);
    if is_read.is_ok() && header.starts_with(b"redb") && first == second && first > REDB_VERSION {
        return Err(StoreError::LaterFormat);
    }
    if folder.load::<u32>(LABEL).is_some_and(|format| format > FORMAT) {
        return Err(StoreError::LaterFormat);
    }
    let found = match folder.load::<(u32, ClusterName)>(LABEL) {
        Some((_, found)) => Some(found),
        None => match OldLedger::open(folder.path()) {
            Err(StoreError::Corrupt(_)) => None,
            old => old?.map(|old| old.summary().owner.cluster.clone()),
        },
    };
    match found {
        Some(found) if found != *cluster => Err(StoreError::OtherCluster { found, wanted: cluster.clone() }),
        _ => Ok(()),
    }
}

pub fn write(folder: &Folder, cluster: &ClusterName) -> Result<()> {
    if !folder.is_writable() {
        return Ok(());
    }
    // Releases up to 0.3.0 look only at this file. Without it they would start a ledger of their own here.
    let path = folder.path().join(format1::FILE);
    if !path.try_exists()? {
        let draft = folder.path_of("draft");
        folder.file("draft")?.clear()?;
        keep_earlier_releases_out(Database::create(&draft)?)?;
        fs::rename(draft, path)?;
    }
    // Before any other write, so that the release of an earlier format refuses the folder from then on.
    if folder.load::<u32>(LABEL) != Some(FORMAT) {
        folder.save(LABEL, &(FORMAT, cluster))?;
        folder.sync_folders()?;
    }
    Ok(())
}

fn keep_earlier_releases_out(database: Database) -> Result<()> {
    let txn = database.begin_write()?;
    txn.open_table(META)?.insert("format", encode(&FORMAT).as_slice())?;
    Ok(txn.commit()?)
}
