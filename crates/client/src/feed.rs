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

use crate::{Arrival, Board, Client, Error, Event, Seen, Subscription, restore};

/// What does not fit is read from the history when there is room.
const MAX_READY: usize = 4_000;
const PAUSE_AFTER_FAILED_READ: Duration = Duration::from_millis(200);
/// A dead server is tried several times a second, but the same trouble is told only this often.
const QUIET_AFTER_TROUBLE: Duration = Duration::from_secs(60);
const CHECK_LEDGER_EVERY: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub enum Update {
    /// Its region's next verdict.
    Verdict(Verdict),
    /// The board may read differently.
    Statuses,
    /// A stream or a read of the history failed, and will be tried again.
    Trouble(Error),
    /// The ledger was restored or replaced, and has lost these verdicts. Their regions start over with
    /// their latest verdicts, on the board too. Nothing else ever takes a region back.
    Restored(Vec<Seen>),
}

pub struct Feed {
    client: Client,
    subscription: Subscription,
    regions: BTreeMap<RegionName, Progress>,
    ready: VecDeque<Verdict>,
    /// Whether each stream has sent a status since it connected.
    live: [bool; 2],
    /// A resumed stream sends what was missed before it says how things stand. Until it has, `ready`
    /// waits, or a flood that is long over would look like the present.
    replaying: bool,
    reading: BTreeSet<RegionName>,
    reads: JoinSet<(RegionName, Result<Vec<Verdict>, Error>)>,
    ledger_check: JoinSet<Vec<Seen>>,
    told: BTreeMap<String, Instant>,
}

struct Progress {
    /// The last `seq` that went into `ready`.
    queued: u64,
    /// The highest `seq` known to exist.
    head: u64,
}

impl Feed {
    /// The region of each verdict in `after` goes on from there. Any other starts with its latest verdict.
    pub fn new<'a>(client: &Client, after: impl IntoIterator<Item = &'a Verdict>) -> Self {
        let mut feed = Self {
            client: client.clone(),
            subscription: Subscription::new(client),
            regions: BTreeMap::new(),
            ready: VecDeque::new(),
            live: [false; 2],
            replaying: false,
            reading: BTreeSet::new(),
            reads: JoinSet::new(),
            ledger_check: JoinSet::new(),
            told: BTreeMap::new(),
        };
        for verdict in after {
            feed.regions.insert(verdict.region.clone(), Progress { queued: verdict.seq, head: verdict.seq });
            feed.subscription.board_mut().on_verdict(verdict);
        }
        feed.check_ledger(Duration::ZERO);
        feed
    }

    /// Safe to cancel.
    pub async fn next(&mut self) -> Update {
        loop {
            if let Some(verdict) = self.ready.pop_front_if(|_| !self.replaying) {
                return Update::Verdict(verdict);
            }
            if let Some(update) = self.step().await {
                return update;
            }
        }
    }

    /// It may be ahead of the verdicts that have been handed out, never behind.
    pub fn board(&self) -> &Board {
        self.subscription.board()
    }

    async fn step(&mut self) -> Option<Update> {
        self.read_what_is_missing();
        tokio::select! {
            biased;
            arrival = self.subscription.next() => self.on_arrival(arrival),
            Some(read) = self.reads.join_next() => self.on_read(read.expect("a read does not panic")),
            Some(gone) = self.ledger_check.join_next() => self.on_checked(gone.expect("a check does not panic")),
        }
    }

    /// What was seen is noted before the wait, or a restored ledger's own verdicts could take its place.
    fn check_ledger(&mut self, wait: Duration) {
        let (client, seen) = (self.client.clone(), self.board().seen());
        self.ledger_check.spawn(async move {
            tokio::time::sleep(wait).await;
            restore::gone(&client, seen).await
        });
    }

    fn on_checked(&mut self, gone: Vec<Seen>) -> Option<Update> {
        for Seen { region, .. } in &gone {
            self.subscription.board_mut().forget(region);
            self.regions.remove(region);
            self.ready.retain(|verdict| verdict.region != *region);
        }
        self.check_ledger(CHECK_LEDGER_EVERY);
        if gone.is_empty() {
            return None;
        }
        self.subscription.start_over(&self.client);
        (self.live, self.reading, self.reads) = Default::default();
        Some(Update::Restored(gone))
    }

    fn on_arrival(&mut self, Arrival { lane, event, .. }: Arrival) -> Option<Update> {
        match event {
            Event::Connected(_) => None,
            Event::Lost(error) => {
                (self.live[lane], self.replaying) = (false, false);
                self.trouble(error)
            }
            Event::Verdict(verdict) => {
                self.replaying |= self.offer(verdict) && !self.live[lane];
                None
            }
            Event::Statuses(statuses) => {
                (self.live[lane], self.replaying) = (true, false);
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
                    self.subscription.board_mut().on_verdict(&verdict);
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

    /// Queues the verdict if it is its region's next, and returns whether it did.
    fn offer(&mut self, verdict: Verdict) -> bool {
        let has_room = self.ready.len() < MAX_READY;
        let progress = self.progress(&verdict.region, verdict.seq);
        let taken = has_room && progress.queued.checked_add(1) == Some(verdict.seq);
        if taken {
            progress.queued = verdict.seq;
            self.ready.push_back(verdict);
        }
        taken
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
            if queued < head && self.ready.len() < MAX_READY / 2 && self.reading.insert(region.clone()) {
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
