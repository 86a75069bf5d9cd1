//! What a backup has besides the ledger: customers' traffic, and the unconfirmed floods.
//!
//! Profiles stay out, since they hold source addresses, which must expire.

use std::fs::File;
use std::iter::once_with;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use floodwatch_evidence::traffic::store::Store;
use floodwatch_store::{BackedUpFile, Backup};

use crate::line_file::LineFile;
use crate::unconfirmed::{self, Keeper, Mark, SharedHistory};

const TRAFFIC: &str = "traffic/";

/// Each is read only when it is asked for.
pub(crate) fn files(traffic: Arc<Store>, floods: SharedHistory) -> impl Iterator<Item = BackedUpFile> {
    let floods = once_with(move || floods.lock().changes(Mark::default(), usize::MAX).rows);
    let floods = floods
        .filter(|rows| !rows.is_empty())
        .map(|rows| BackedUpFile { name: unconfirmed::FILE.into(), bytes: LineFile::text_of(&rows) });
    let steps = once_with(move || {
        let names = traffic.file_names().into_iter();
        names.filter_map(move |name| {
            Some(BackedUpFile { bytes: traffic.file(&name)?, name: format!("{TRAFFIC}{name}") })
        })
    });
    floods.chain(steps.flatten())
}

/// Those of a stopped server.
pub fn files_in(data_dir: &Path) -> impl Iterator<Item = BackedUpFile> + use<> {
    files(Store::open(data_dir).into(), Keeper::open(data_dir).0.file.history.clone())
}

/// Adds the backup's files to what a stopped server has, as a peer's copies would be added. It gives their number.
pub fn restore_files(backup: &mut Backup, data_dir: &Path) -> Result<usize> {
    let (traffic, floods, mut count) = (Store::open(data_dir), Keeper::open(data_dir).0.file, 0);
    for file in backup.files()? {
        let BackedUpFile { name, bytes } = file?;
        match name.strip_prefix(TRAFFIC) {
            Some(step) => {
                traffic.take_file(step, &bytes).with_context(|| format!("cannot restore {name}"))?
            }
            None => {
                ensure!(name == unconfirmed::FILE, "the backup has the unknown file {name:?}");
                LineFile::rows_in(&bytes[..]).for_each(|row| floods.history.lock().add_copy(&row));
                ensure!(floods.save(), "cannot write {}", floods.path().display());
            }
        }
        count += 1;
    }
    if count > 0 {
        nix::unistd::syncfs(File::open(data_dir)?).context("cannot sync the restored files")?;
    }
    Ok(count)
}
