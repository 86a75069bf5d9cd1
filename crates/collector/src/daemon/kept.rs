//! The last part that was fetched, on disk, so that a restart needs neither a server nor a new file.
//!
//! Its first line names the key in the file that the sender was issued. A file with another key is a new start.

use std::path::{Path, PathBuf};
use std::sync::Arc;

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

    /// It was in force, which the issued file may never have been. None if that file is of the same revision.
    pub(super) fn load(&self, local: &Local, issued: &Plan) -> Option<(Plan, Arc<str>)> {
        let (text, name) = (read_text(&self.path).ok()?, self.path.display());
        let text = text.strip_prefix(&self.heading)?;
        let plan = local.role.plan(text);
        let mut plan =
            plan.inspect_err(|why| warn!("{name} cannot be used, so it is fetched again: {why:#}")).ok()?;
        if plan.does_the_work_of(issued) {
            return None;
        }
        if plan.revision < issued.revision {
            // No revision that is fetched could move these.
            (plan.source, plan.metrics) = (issued.source.clone(), issued.metrics);
        }
        info!("revision {} is in {name}", plan.revision);
        Some((plan, text.into()))
    }

    pub(super) fn save(&self, text: &str) -> Result<()> {
        replace_durably(&self.path, format!("{}{text}", self.heading).as_bytes())
    }
}
