//! Every verdict once and in order, from any starting point.
//!
//! The streams are only the quick way. Whenever a status or a verdict shows that a region is further on
//! than what was handed out, the rest is read from the history, so no fault of a stream leaves a gap.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use floodwatch_model::names::RegionName;
use floodwatch_model::verdict::Verdict;
use tokio::task::JoinSet;

use crate::{Arrival, Board, Client, Error, Event, Subscription};

const PAUSE_AFTER_FAILED_READ: Duration = Duration::from_millis(200);
/// A dead server is tried several times a second, but the same trouble is told only this often.
const QUIET_AFTER_TROUBLE: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub enum Update {
    /// Its region's next verdict.
    Verdict(Verdict),
    /// The board may read differently.
    Statuses,
    /// A stream or a read of the history failed, and will be tried again.
    Trouble(Error),
}

pub struct Feed {
    client: Client,
    subscription: Subscription,
    regions: BTreeMap<RegionName, Progress>,
    ready: VecDeque<Verdict>,
    reading: BTreeSet<RegionName>,
    reads: JoinSet<(RegionName, Result<Vec<Verdict>, Error>)>,
    told: BTreeMap<String, Instant>,
}

struct Progress {
    /// The last `seq` that went into `ready`.
    queued: u64,
    /// The highest `seq` known to exist.
    head: u64,
}

impl Feed {
    /// Each region in `after` goes on from that `seq`. Any other starts with its latest verdict.
    pub fn new(client: &Client, after: impl IntoIterator<Item = (RegionName, u64)>) -> Self {
        Self {
            client: client.clone(),
            subscription: Subscription::new(client),
            regions: after
                .into_iter()
                .map(|(name, seq)| (name, Progress { queued: seq, head: seq }))
                .collect(),
            ready: VecDeque::new(),
            reading: BTreeSet::new(),
            reads: JoinSet::new(),
            told: BTreeMap::new(),
        }
    }

    /// Safe to cancel.
    pub async fn next(&mut self) -> Update {
        loop {
            if let Some(verdict) = self.ready.pop_front() {
                return Update::Verdict(verdict);
            }
            let update = tokio::select! {
                biased;
                arrival = self.subscription.next() => self.on_arrival(arrival),
                Some(read) = self.reads.join_next() => self.on_read(read.expect("a read does not panic")),
            };
            self.read_what_is_missing();
            if let Some(update) = update {
                return update;
            }
        }
    }

    /// It may be ahead of the verdicts that have been handed out, never behind.
    pub fn board(&self) -> &Board {
        self.subscription.board()
    }

    fn on_arrival(&mut self, arrival: Arrival) -> Option<Update> {
        match arrival.event {
            Event::Connected(_) => None,
            Event::Lost(error) => self.trouble(error),
            Event::Verdict(verdict) => {
                self.offer(verdict);
                None
            }
            Event::Statuses(statuses) => {
                for status in &statuses.regions {
                    if let Some(seq) = status.seq {
                        self.progress(&status.region, seq);
                    }
                }
                Some(Update::Statuses)
            }
        }
    }

    fn on_read(&mut self, (region, page): (RegionName, Result<Vec<Verdict>, Error>)) -> Option<Update> {
        self.reading.remove(&region);
        match page {
            Err(error) => self.trouble(error),
            Ok(page) => {
                for verdict in page {
                    self.subscription.learn(&verdict);
                    self.offer(verdict);
                }
                None
            }
        }
    }

    fn trouble(&mut self, error: Error) -> Option<Update> {
        self.told.retain(|_, told| told.elapsed() < QUIET_AFTER_TROUBLE);
        let Entry::Vacant(untold) = self.told.entry(error.to_string()) else { return None };
        untold.insert(Instant::now());
        Some(Update::Trouble(error))
    }

    fn offer(&mut self, verdict: Verdict) {
        let progress = self.progress(&verdict.region, verdict.seq);
        if progress.queued.checked_add(1) == Some(verdict.seq) {
            progress.queued = verdict.seq;
            self.ready.push_back(verdict);
        }
    }

    /// Notes that verdict `seq` exists.
    fn progress(&mut self, region: &RegionName, seq: u64) -> &mut Progress {
        let start = Progress { queued: seq.saturating_sub(1), head: seq };
        let progress = self.regions.entry(region.clone()).or_insert(start);
        progress.head = progress.head.max(seq);
        progress
    }

    fn read_what_is_missing(&mut self) {
        for (region, &Progress { queued, head }) in &self.regions {
            if queued < head && self.reading.insert(region.clone()) {
                let (client, region) = (self.client.clone(), region.clone());
                self.reads.spawn(async move {
                    let page = client.verdicts(&region, queued).await;
                    if !page.as_ref().is_ok_and(|page| !page.is_empty()) {
                        tokio::time::sleep(PAUSE_AFTER_FAILED_READ).await;
                    }
                    (region, page)
                });
            }
        }
    }
}
