//! What a deployment's folder knows of the revision in force. Those that were made since may still be corrected.

use std::path::Path;

use anyhow::Result;

use crate::{ClusterFile, read_toml, replace_durably};

const IN_FORCE: &str = ".in-force";

pub fn noted_in_force(deployment: &Path) -> Result<Option<ClusterFile>> {
    let path = deployment.join(IN_FORCE);
    path.exists().then(|| read_toml(&path)).transpose()
}

pub fn note_in_force(deployment: &Path, cluster: &ClusterFile) -> Result<()> {
    replace_durably(&deployment.join(IN_FORCE), cluster.to_toml()?.as_bytes())
}
