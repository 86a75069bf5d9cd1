//! The last part that was fetched, on disk, so that a restart needs neither a server nor a new file.
//!
//! Its first line names the key in the file that the sender was issued. A file with another key is a new start, unless
//! it is of a later revision, which may never have been applied.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use floodwatch_config::{read_text, replace_durably};
use tracing::{info, warn};

use super::plan::{Local, Plan};

const HEADING: &str = "# Fetched from the servers, in place of the file with key";

#[derive(Clone)]
pub(super) struct Kept {
    path: PathBuf,
    heading: String,
}

impl Kept {
    pub(super) fn new(state: &Path, issued: &Plan) -> Self {
        let mark = issued.key_mark().to_hex();
        let heading = format!("{HEADING} {}.\n", &mark[..16]);
        Self { path: state.with_added_extension("part"), heading }
    }

    /// It was in force, which the issued file may never have been. None if that file is of the same revision.
    pub(super) fn load(&self, local: &Local, issued: &Plan) -> Option<(Plan, Arc<str>)> {
        let (text, name) = (read_text(&self.path).ok()?, self.path.display());
        let (heading, text) = text.split_at(text.strip_prefix(HEADING).and(text.find('\n'))? + 1);
        let plan = local.role.plan(text);
        let mut plan =
            plan.inspect_err(|why| warn!("{name} cannot be used, so it is fetched again: {why:#}")).ok()?;
        let is_earlier = plan.revision < issued.revision && plan.key.sender == issued.key.sender;
        if plan.does_the_work_of(issued) || !(is_earlier || heading == self.heading) {
            return None;
        }
        if is_earlier {
            plan.take_addresses_of(issued);
        }
        info!("revision {} is in {name}", plan.revision);
        Some((plan, text.into()))
    }

    pub(super) fn save(&self, text: &str) -> Result<()> {
        replace_durably(&self.path, format!("{}{text}", self.heading).as_bytes())
    }
}
