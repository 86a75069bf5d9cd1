//! The rows of expected traffic as `export` leaves them beside `cluster.toml`, for a recovery that has nothing else.

use std::path::Path;

use anyhow::{Context, Result};
use floodwatch_config::{read_text, replace_durably};
use floodwatch_model::expected::Expectation;

const FILE: &str = "expected.json";

pub fn write(dir: &Path, rows: &[Expectation]) -> Result<()> {
    match dir.join(FILE) {
        path if rows.is_empty() && !path.exists() => Ok(()),
        path => replace_durably(&path, &serde_json::to_vec_pretty(rows)?),
    }
}

pub fn read_beside(cluster_file: &Path) -> Result<Vec<Expectation>> {
    match cluster_file.with_file_name(FILE) {
        path if !path.exists() => Ok(Vec::new()),
        path => serde_json::from_str(&read_text(&path)?).with_context(|| format!("in {}", path.display())),
    }
}
