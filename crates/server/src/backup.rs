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

/// Each is read only when it is asked for. With `is_lenient`, a note stands in for a file that cannot be read.
pub(crate) fn files(
    traffic: Arc<Store>,
    floods: SharedHistory,
    is_lenient: bool,
) -> impl Iterator<Item = Result<BackedUpFile>> {
    let floods = once_with(move || floods.lock().changes(Mark::default(), usize::MAX).rows);
    let floods = floods
        .filter(|rows| !rows.is_empty())
        .map(|rows| Ok(BackedUpFile { name: unconfirmed::FILE.into(), bytes: LineFile::text_of(&rows) }));
    let steps = once_with(move || {
        traffic.file_names().into_iter().filter_map(move |step| {
            let name = format!("{TRAFFIC}{step}");
            Some(match traffic.file(&step).transpose()?.with_context(|| name.clone()) {
                Ok(bytes) => Ok(BackedUpFile { name, bytes }),
                Err(why) if is_lenient => {
                    traffic.forget_loss(&step);
                    Ok(lack(&why))
                }
                Err(why) => Err(why),
            })
        })
    });
    floods.chain(steps.flatten())
}

/// A note on traffic that the backup lacks.
pub(crate) fn lack(why: &anyhow::Error) -> BackedUpFile {
    BackedUpFile { name: BackedUpFile::LACKS.into(), bytes: format!("{why:#}").into() }
}

/// Those of a stopped server, with a note for each that cannot be read.
pub fn files_in(data_dir: &Path) -> impl Iterator<Item = BackedUpFile> + use<> {
    files(Store::open(data_dir).into(), Keeper::open(data_dir).0.file.history.clone(), true).flatten()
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
            None if name == BackedUpFile::LACKS => continue,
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
