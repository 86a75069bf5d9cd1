//! The last part that was fetched, on disk, so that a restart needs neither a server nor a new file.
//!
//! Its first line names the key in the file that the sender was issued. A file with another key is a new start, unless
//! it is of a later revision, which may never have been applied.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use floodwatch_config::{read_text, replace_durably};
use floodwatch_model::groups::{PrefixList, Terms};
use floodwatch_tables::{Digest, Patch};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};

use super::plan::{Local, Plan};

const HEADING: &str = "# Fetched from the servers, in place of the file with key";
const SAVE_AGAIN: Duration = Duration::from_secs(10);
/// The list is written whole, so while it keeps changing the saver rests this many times as long as it worked.
const REST_PER_WORK: u32 = 20;

#[derive(Clone)]
pub(super) struct Kept {
    path: PathBuf,
    list_path: PathBuf,
    heading: String,
}

/// What a server has handed out.
#[derive(Clone, Default)]
pub(super) struct Part {
    pub(super) own: Arc<str>,
    pub(super) version: u64,
    pub(super) prefixes: Arc<PrefixList>,
}

#[derive(Serialize, Deserialize)]
struct ListFile {
    version: u64,
    digest: Digest,
    rows: Patch<Terms>,
}

impl Kept {
    pub(super) fn new(state: &Path, issued: &Plan) -> Self {
        let mark = issued.key_mark().to_hex();
        let heading = format!("{HEADING} {}.\n", &mark[..16]);
        Self {
            path: state.with_added_extension("part"),
            list_path: state.with_added_extension("prefixes"),
            heading,
        }
    }

    /// The plan to start with, and its text unless it is the issued file. What was kept was in force, which that file
    /// may never have been.
    pub(super) fn load(&self, local: &Local, issued: &Plan) -> (Plan, Option<Arc<str>>) {
        let Some((plan, text)) = self.load_part(local, issued) else { return (issued.clone(), None) };
        info!("revision {} is in {}", plan.revision, self.path.display());
        let (plan, text) = (plan.with_edits_in(issued), Some(text));
        match self.load_list() {
            Some((version, list)) => (plan.with_prefixes(version, list.into()), text),
            None => (plan, text),
        }
    }

    fn load_part(&self, local: &Local, issued: &Plan) -> Option<(Plan, Arc<str>)> {
        let (text, name) = (read_text(&self.path).ok()?, self.path.display());
        let (heading, text) = text.split_at(text.strip_prefix(HEADING).and(text.find('\n'))? + 1);
        let plan = local.role.plan(text);
        let mut plan =
            plan.inspect_err(|why| warn!("{name} cannot be used, so it is fetched again: {why:#}")).ok()?;
        let is_earlier = plan.revision < issued.revision && plan.key.sender == issued.key.sender;
        if is_earlier {
            plan.take_addresses_of(issued);
        }
        (is_earlier || heading == self.heading || plan.has_the_key_of(issued)).then(|| (plan, text.into()))
    }

    /// None if it is missing or damaged.
    fn load_list(&self) -> Option<(u64, PrefixList)> {
        let ListFile { version, digest, rows } =
            postcard::from_bytes(&fs::read(&self.list_path).ok()?).ok()?;
        let list = PrefixList(PrefixList::default().patched(&rows));
        (list.digest() == digest).then_some((version, list))
    }

    /// Apart from the rest, so that a slow or full disk holds up no version.
    pub(super) async fn keep_saving(self, mut fetched: watch::Receiver<Part>) {
        while fetched.changed().await.is_ok() {
            let (kept, part, began) = (self.clone(), fetched.borrow_and_update().clone(), Instant::now());
            let own = part.own.clone();
            if let Ok(Err(why)) = spawn_blocking(move || kept.save(&part)).await {
                warn!("a restart would go back to an earlier revision: {why:#}");
                sleep(SAVE_AGAIN).await;
                fetched.mark_changed();
            } else {
                // A new key or a new judge must outlast a crash, so those do not wait.
                let (rest, mut next) = (SAVE_AGAIN.min(REST_PER_WORK * began.elapsed()), fetched.clone());
                _ = timeout(rest, next.wait_for(|next| next.own != own)).await;
            }
        }
    }

    fn save(&self, Part { own, version, prefixes }: &Part) -> Result<()> {
        let list = ListFile { version: *version, digest: prefixes.digest(), rows: prefixes.to_patch() };
        replace_durably(&self.list_path, &postcard::to_stdvec(&list)?)?;
        replace_durably(&self.path, format!("{}{own}", self.heading).as_bytes())
    }
}
