//! Keeps the unconfirmed floods for 30 days, beside the ledger. A liar can make any number, so none touches the log,
//! and only a few of each region use the links that carry votes.
//!
//! Each server notes those of its own judges, and copies from the other servers in turn. That brings it the other
//! cells' floods, what it missed while it was down, and all that its lost disk held. Copying takes many seconds, so each
//! server also tells the others at once of each router's largest floods.

mod history;
mod rows;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::names::RegionName;
use floodwatch_model::unconfirmed::{UnconfirmedSighting, in_turns};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

pub use self::history::{Changes, History, Mark, Progress, Rank};
pub use self::rows::Row;
use crate::driver::NodeHandle;
use crate::line_file::LineFile;

pub const FILE: &str = "unconfirmed.jsonl";
const NOTE_EVERY: Duration = Duration::from_millis(500);
const SAVE_EVERY: Duration = Duration::from_secs(2);
/// The next try writes every row.
const PAUSE_AFTER_FAILED_SAVE: Duration = Duration::from_secs(60);
/// How many of a region's floods the other servers are told of each second.
const SHARED: usize = 16;
/// Each region's judge sends one list a second.
const QUEUE: usize = 2 * floodwatch_model::topology::MAX_REGIONS;

pub type SharedHistory = Arc<Mutex<History>>;
pub type Sightings = (RegionName, Vec<UnconfirmedSighting>);

pub struct Keeper {
    pub file: Arc<HistoryFile>,
    sightings: mpsc::Receiver<Sightings>,
}

pub struct HistoryFile {
    pub history: SharedHistory,
    path: PathBuf,
    /// With how far the history is in it.
    lines: Mutex<(LineFile<Row>, Mark)>,
}

impl HistoryFile {
    pub fn path(&self) -> PathBuf {
        self.path.clone()
    }

    /// Returns whether every change is in the file now. It waits for the disk, but syncs nothing.
    pub fn save(&self) -> bool {
        let (file, saved) = &mut *self.lines.lock();
        let Changes { rows, up_to } = self.history.lock().changes(*saved, usize::MAX);
        let all = || self.history.lock().changes(Mark::default(), usize::MAX).rows;
        let is_saved = rows.is_empty() || file.save(&rows, all);
        if is_saved {
            *saved = up_to;
        }
        is_saved
    }
}

impl Keeper {
    /// With the sender for this server's judges.
    pub fn open(data_dir: &Path) -> (Self, mpsc::Sender<Sightings>) {
        let (path, mut history) = (data_dir.join(FILE), History::new(rand::random()));
        let lines = LineFile::new(path.clone());
        lines.read().for_each(|row| history.add_copy(&row));
        let lines = (lines, history.changes(Mark::default(), usize::MAX).up_to).into();
        let (sender, sightings) = mpsc::channel(QUEUE);
        let file = HistoryFile { history: Arc::new(Mutex::new(history)), path, lines };
        (Self { file: file.into(), sightings }, sender)
    }

    /// Starts its tasks on the current runtime.
    pub fn start(self, node: NodeHandle) {
        tokio::spawn(keep_noting(self.file.history.clone(), node, self.sightings));
        tokio::spawn(keep_saving(self.file));
    }
}

async fn keep_noting(history: SharedHistory, node: NodeHandle, mut sightings: mpsc::Receiver<Sightings>) {
    while let Some((time, topology)) = node.call(|node, now| (node.time(now), node.topology().clone())).await
    {
        let own = Vec::from_iter(std::iter::from_fn(|| sightings.try_recv().ok()));
        let few = Vec::from_iter(own.iter().map(|(region, all)| (region.clone(), few_to_share(all))));
        let exchange = node.call(|node, _| {
            few.into_iter().for_each(|(region, few)| node.share_sightings(&region, few));
            node.take_shared_sightings()
        });
        let others = exchange.await.into_iter().flatten().map(|(region, sighting)| (region, vec![sighting]));
        for (region, sightings) in own.into_iter().chain(others) {
            history.lock().on_sightings(time.best, &region, topology.prefixes(), sightings);
        }
        history.lock().end_trials(time.best);
        if time.is_known() {
            history.lock().expire(time.earliest);
        }
        sleep(NOTE_EVERY).await;
    }
}

/// Routers take turns, each with its largest flood first.
fn few_to_share(all: &[UnconfirmedSighting]) -> Vec<UnconfirmedSighting> {
    let mut all = Vec::from_iter(all);
    all.sort_by_key(|own| Reverse(own.reported.bps));
    let all = in_turns(all, |own| own.main_entrances.iter().map(|by| (by.vantage, by.bps)).collect());
    all.into_iter().take(SHARED).map(|(_, sighting)| sighting.clone()).collect()
}

async fn keep_saving(file: Arc<HistoryFile>) {
    loop {
        sleep(SAVE_EVERY).await;
        let file = file.clone();
        match spawn_blocking(move || file.save()).await {
            Ok(true) => {}
            Ok(false) => sleep(PAUSE_AFTER_FAILED_SAVE).await,
            Err(_) => return,
        }
    }
}
