//! Commands that change a deployment's folder take turns, so that none writes over another's change.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result};

/// Waits for any other such command. The turn lasts until the file is dropped.
pub fn take_turn(dir: &Path) -> Result<File> {
    let folder = File::open(dir).with_context(|| format!("cannot open {}", dir.display()))?;
    folder.lock().with_context(|| format!("cannot lock {}", dir.display()))?;
    Ok(folder)
}
