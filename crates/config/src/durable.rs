//! Files that are whole or absent, and folders that last, whenever the process or the machine stops.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Context, Result};
use tempfile::{NamedTempFile, PersistError};

const DRAFT_PREFIX: &str = ".floodwatch-draft-";

/// Makes a folder that only its owner may enter, and any above it. After a power loss they are still there.
pub fn make_private_folder(dir: &Path) -> Result<()> {
    let make = || {
        let dir = std::path::absolute(dir)?;
        let new: Vec<_> = dir.ancestors().take_while(|folder| !folder.exists()).collect();
        DirBuilder::new().recursive(true).mode(0o700).create(&dir)?;
        new.into_iter().try_for_each(sync_name)
    };
    make().with_context(|| format!("cannot make the folder {}", dir.display()))
}

/// Replaces a file atomically. Only its owner may read the new one.
pub fn replace(path: &Path, contents: &[u8]) -> Result<()> {
    let replace = || Ok(Draft::holding(path, contents)?.file.persist(path).map(drop)?);
    (replace() as Result<()>).with_context(|| format!("cannot write {}", path.display()))
}

/// Like `replace`, and after a power loss the file is whole: the new one, once this has returned.
pub fn replace_durably(path: &Path, contents: &[u8]) -> Result<()> {
    let replace = || Draft::holding(path, contents)?.finish(NamedTempFile::persist);
    replace().with_context(|| format!("cannot write {}", path.display()))
}

/// Like `replace_durably`, but it ends the text with spaces, so that on a full disk the next text can be written in place.
/// A power loss in just that moment can tear the file.
pub fn replace_with_reserve(path: &Path, text: &[u8]) -> Result<()> {
    const RESERVE_BYTES: usize = 64 << 10;
    let padded = |spaces| [text, &vec![b' '; spaces]].concat();
    let in_place = || {
        let mut file = std::fs::File::options().write(true).open(path).ok()?;
        let spaces = usize::try_from(file.metadata().ok()?.len()).ok()?.checked_sub(text.len())?;
        file.write_all(&padded(spaces)).and_then(|()| file.sync_data()).ok()
    };
    replace_durably(path, &padded(RESERVE_BYTES)).or_else(|error| in_place().ok_or(error))
}

/// A file that takes its name only when it is whole. Dropped before that, it leaves nothing. If its
/// process is killed, the next one that writes in the folder removes it.
pub struct Draft<'a> {
    file: NamedTempFile,
    path: &'a Path,
}

impl<'a> Draft<'a> {
    pub fn new(path: &'a Path) -> io::Result<Self> {
        let folder = folder_of(path);
        // Tidying is no reason to fail a save.
        _ = sweep(folder);
        loop {
            let file = NamedTempFile::with_prefix_in(DRAFT_PREFIX, folder)?;
            // The lock tells a sweep that the draft is in use. Where locks fail, the sweep's does too.
            _ = file.as_file().lock();
            // Another process's sweep may have come just before the lock.
            if file.path().try_exists()? {
                return Ok(Self { file, path });
            }
        }
    }

    fn holding(path: &'a Path, contents: &[u8]) -> io::Result<Self> {
        let draft = Self::new(path)?;
        draft.file().write_all(contents)?;
        Ok(draft)
    }

    pub fn file(&self) -> &File {
        self.file.as_file()
    }

    /// Durably, and never over another file.
    pub fn create(self) -> io::Result<()> {
        self.finish(NamedTempFile::persist_noclobber)
    }

    fn finish(self, name: fn(NamedTempFile, &'a Path) -> Result<File, PersistError>) -> io::Result<()> {
        self.file().sync_all()?;
        name(self.file, self.path)?;
        sync_name(self.path)
    }
}

/// A name lasts only once the folder that holds it is synced.
fn sync_name(path: &Path) -> io::Result<()> {
    File::open(folder_of(path))?.sync_all()
}

/// Removes the drafts of processes that were killed. Once for each folder, which may hold thousands of files.
fn sweep(folder: &Path) -> io::Result<()> {
    static SWEPT: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
    if !SWEPT.lock().expect("an insert does not panic").insert(folder.into()) {
        return Ok(());
    }
    for entry in fs::read_dir(folder)?.flatten() {
        if entry.file_name().to_string_lossy().starts_with(DRAFT_PREFIX)
            && entry.file_type().is_ok_and(|kind| kind.is_file())
            && let Ok(draft) = File::options().write(true).open(entry.path())
            && draft.try_lock().is_ok()
        {
            _ = fs::remove_file(entry.path());
        }
    }
    Ok(())
}

/// The folder against which a file's relative paths are read.
pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
