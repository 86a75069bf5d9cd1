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
use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::names::{RegionName, ServerName};
use floodwatch_model::unconfirmed::{UnconfirmedSighting, in_turns};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

pub use self::history::{Changes, History, Mark, Rank};
pub use self::rows::Row;
use crate::driver::NodeHandle;
use crate::line_file::LineFile;
use crate::peers::{Errand, Outcome, Peers};
use crate::rota::Rota;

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
    pub history: SharedHistory,
    file: LineFile<Row>,
    sightings: mpsc::Receiver<Sightings>,
}

impl Keeper {
    /// With the sender for this server's judges.
    pub fn open(data_dir: &Path) -> (Self, mpsc::Sender<Sightings>) {
        let (file, mut history) =
            (LineFile::new(data_dir.join("unconfirmed.jsonl")), History::new(rand::random()));
        file.read().for_each(|row| history.add_copy(&row));
        let (sender, sightings) = mpsc::channel(QUEUE);
        (Self { history: Arc::new(Mutex::new(history)), file, sightings }, sender)
    }

    /// Starts its tasks on the current runtime.
    pub fn start(self, node: NodeHandle, peers: Peers) {
        tokio::spawn(keep_noting(self.history.clone(), node.clone(), self.sightings));
        tokio::spawn(keep_copying(self.history.clone(), Rota::new(node, peers)));
        tokio::spawn(keep_saving(self.history, self.file));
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

/// One page from one peer at a time, so that a liar's endless floods take little of any link, and hold up no other peer.
async fn keep_copying(history: SharedHistory, mut rota: Rota) {
    let mut marks = HashMap::<ServerName, Mark>::new();
    loop {
        let answer = rota
            .ask_next(|peer| Errand::FetchUnconfirmed(marks.get(peer).copied().unwrap_or_default()))
            .await;
        if let Some((peer, Outcome::Unconfirmed(Changes { rows, up_to }))) = answer {
            for row in &rows {
                history.lock().add_copy(row);
            }
            marks.insert(peer, up_to);
        }
    }
}

async fn keep_saving(history: SharedHistory, mut file: LineFile<Row>) {
    let mut saved = history.lock().changes(Mark::default(), usize::MAX).up_to;
    loop {
        sleep(SAVE_EVERY).await;
        let Changes { rows, up_to, .. } = history.lock().changes(saved, usize::MAX);
        if rows.is_empty() {
            continue;
        }
        let history = history.clone();
        let save =
            move || (file.save(&rows, || history.lock().changes(Mark::default(), usize::MAX).rows), file);
        let Ok((is_saved, returned)) = spawn_blocking(save).await else { return };
        file = returned;
        match is_saved {
            true => saved = up_to,
            false => sleep(PAUSE_AFTER_FAILED_SAVE).await,
        }
    }
}
