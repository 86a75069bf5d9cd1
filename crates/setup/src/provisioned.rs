//! A folder's notes of the rows that it has from the API.
//!
//! An export puts those into `cluster.toml`, but not into the operator's CSV files. A list that is imported later knew
//! nothing of them, so where it differs, that is no decision to undo them.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use floodwatch_config::{ClusterFile, Rows, read_toml, replace_durably};

use crate::merge::differing_among;

#[derive(Clone, Copy)]
pub enum Provisioned {
    /// The rows that exports have changed, and that no imported list has agreed with yet.
    Exported,
    /// Those of them that the last imported list has undone. `apply` needs `--replace` for them.
    Overwritten,
}

impl Provisioned {
    fn path(self, dir: &Path) -> PathBuf {
        dir.join(match self {
            Self::Exported => ".exported-rows",
            Self::Overwritten => ".overwritten-rows",
        })
    }

    pub fn read(self, dir: &Path) -> Result<Rows> {
        let path = self.path(dir);
        if path.exists() { read_toml(&path) } else { Ok(Rows::default()) }
    }

    fn write(self, dir: &Path, rows: &Rows) -> Result<()> {
        match self.path(dir) {
            path if !rows.is_empty() => replace_durably(&path, toml::to_string(rows)?.as_bytes()),
            path if path.exists() => {
                fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn on_export(dir: &Path, mut changed: Rows) -> Result<()> {
        changed.extend(Self::Exported.read(dir)?);
        Self::Exported.write(dir, &changed)?;
        Self::Overwritten.write(dir, &Rows::default())
    }

    /// `file` has just been given a whole prefix list, a whole roster, or both.
    pub(crate) fn on_import(
        dir: &Path,
        [file, base]: [&ClusterFile; 2],
        has_prefixes: bool,
        has_routers: bool,
    ) -> Result<()> {
        let exported = Self::Exported.read(dir)?;
        let mut imported = exported.clone();
        imported.prefixes.retain(|_| has_prefixes);
        imported.routers.retain(|_| has_routers);
        let mut overwritten = differing_among(&imported, base, file);
        Self::Exported.write(dir, &exported.without(&imported.without(&overwritten)))?;
        overwritten.extend(Self::Overwritten.read(dir)?.without(&imported));
        Self::Overwritten.write(dir, &overwritten)
    }

    /// These rows are in force as the folder has them.
    pub fn on_replaced(dir: &Path, rows: &Rows) -> Result<()> {
        let notes = [Self::Exported, Self::Overwritten].into_iter().filter(|_| !rows.is_empty());
        notes.into_iter().try_for_each(|note| note.write(dir, &note.read(dir)?.without(rows)))
    }
}
