//! A zone's folder's note of the last `cluster.toml` that `apply` has tried in any zone, until this zone has confirmed it.
//!
//! The first line has the [`Stamps`] as JSON, and the rest is that file.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use floodwatch_config::{Base, ClusterFile, Stamps, parse_toml, read_text, replace_durably};

use crate::deployment::CLUSTER;
use crate::merge::differing;
use crate::turn::take_turn;

const TRIED: &str = ".tried";

/// The stamps for a `cluster.toml` with that text.
pub fn stamps(dir: &Path, text: &str) -> Result<Stamps> {
    let path = dir.join(TRIED);
    if !path.exists() {
        return Ok(Stamps::default());
    }
    let (note, in_note) = (read_text(&path)?, || format!("in {}", path.display()));
    let (stamps, tried) = note.split_once('\n').unwrap_or_default();
    let stamps: Stamps = serde_json::from_str(stamps).with_context(in_note)?;
    if tried == text {
        return Ok(stamps);
    }
    let tried: ClusterFile = parse_toml(tried).with_context(in_note)?;
    let file = parse_toml(text).with_context(|| format!("in {}", dir.join(CLUSTER).display()))?;
    Ok(stamps.then(differing(&tried, &file)))
}

/// Gives the stamp to the folder's changes that have none yet.
pub fn note(dir: &Path, stamp: u64) -> Result<()> {
    let (_turn, path) = (take_turn(dir)?, dir.join(TRIED));
    let text = read_text(&dir.join(CLUSTER))?;
    let before = stamps(dir, &text)?;
    let after = before.clone().or(stamp);
    if after == before || !path.exists() && Base::read(dir)?.is_some_and(|base| base.has_text(&text)) {
        return Ok(());
    }
    replace_durably(&path, format!("{}\n{text}", serde_json::to_string(&after)?).as_bytes())
}

/// The zone has the folder's rows, or the folder has been given the zone's.
pub fn forget(dir: &Path) -> Result<()> {
    match dir.join(TRIED) {
        path if path.exists() => {
            fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))
        }
        _ => Ok(()),
    }
}
