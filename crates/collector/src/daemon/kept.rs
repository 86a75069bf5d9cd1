//! The newest part that was fetched, on disk, so that a restart needs neither a server nor a new file.
//!
//! Its first line names the key in the file that the sender was issued. A file with another key is a new start.

use std::path::{Path, PathBuf};

use anyhow::Result;
use floodwatch_config::{read_text, replace_durably};
use tracing::{info, warn};

use super::plan::{Local, Plan};

#[derive(Clone)]
pub(super) struct Kept {
    path: PathBuf,
    heading: String,
}

impl Kept {
    pub(super) fn new(state: &Path, issued: &Plan) -> Self {
        let mark = blake3::Hash::from(issued.key.derive("floodwatch kept part v1")).to_hex();
        let heading = format!("# Fetched from the servers, in place of the file with key {}.\n", &mark[..16]);
        Self { path: state.with_added_extension("part"), heading }
    }

    /// None unless it is later than the issued file.
    pub(super) fn load(&self, local: &Local, issued: &Plan) -> Option<Plan> {
        let (text, name) = (read_text(&self.path).ok()?, self.path.display());
        let plan = local.role.plan(text.strip_prefix(&self.heading)?);
        let plan =
            plan.inspect_err(|why| warn!("{name} cannot be used, so it is fetched again: {why:#}")).ok()?;
        (plan.revision > issued.revision)
            .then_some(plan)
            .inspect(|plan| info!("revision {} is in {name}", plan.revision))
    }

    pub(super) fn save(&self, text: &str) -> Result<()> {
        replace_durably(&self.path, format!("{}{text}", self.heading).as_bytes())
    }
}
