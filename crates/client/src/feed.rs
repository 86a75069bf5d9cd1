//! Every verdict once and in order, from any starting point.
//!
//! The streams are only the quick way. Whenever a status or a verdict shows that a region is further on
//! than what was handed out, the rest is read from the history, so no fault of a stream leaves a gap.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use floodwatch_model::mitigation::Order;
use floodwatch_model::names::RegionName;
use floodwatch_model::status::VerdictPage;
use floodwatch_model::time::Epoch;
use floodwatch_model::verdict::Verdict;
use tokio::task::JoinSet;

use crate::subscription::Told;
use crate::{Arrival, Board, Client, Error, Event, Seen, Subscription, is_confirmed};

/// What does not fit is read from the history when there is room.
const MAX_READY: usize = 4_000;
const PAUSE_AFTER_FAILED_READ: Duration = Duration::from_millis(200);
/// On a link that is too slow for a replay ever to end, verdicts still come out.
const LONGEST_HOLD: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub enum Update {
    /// Its region's next verdict.
    Verdict(Verdict),
    /// The board may read differently.
    Statuses,
    /// As [`Event::Orders`].
    Orders(Arc<[Order]>),
    /// A stream or a read of the history failed, and will be tried again. Or verdicts are [lost](Error::Lost).
    Trouble(Error),
    /// The ledger was restored or replaced, and has lost these verdicts. Their regions start over with
    /// their latest verdicts, on the board too. Nothing else ever takes a region back.
    Restored(Vec<Seen>),
}

pub struct Feed {
    client: Client,
    subscription: Subscription,
    regions: BTreeMap<RegionName, Progress>,
    /// The regions that had or may have had verdicts at the start, and when that was. Any other that is listed is
    /// read from then on.
    older: Option<(BTreeSet<RegionName>, Epoch)>,
    ready: VecDeque<Verdict>,
    /// Whether each stream has sent a status since it connected.
    live: [bool; 2],
    /// A resumed stream sends what was missed before it says how things stand. Until it has, `ready`
    /// waits, or a flood that is long over would look like the present.
    replaying_since: Option<Instant>,
    reading: BTreeSet<RegionName>,
    reads: JoinSet<Read>,
    told: Told,
}

/// With the `seq` that the page follows.
type Read = (RegionName, u64, Result<VerdictPage, Error>);

struct Progress {
    /// The last `seq` that went into `ready`.
    queued: u64,
    /// The highest `seq` known to exist.
    head: u64,
}

impl Feed {
    /// The region of each verdict in `after` goes on from there. Any other starts with its latest verdict,
    /// or with its first if that comes later.
    pub fn new<'a>(client: &Client, after: impl IntoIterator<Item = &'a Verdict>) -> Self {
        let (mut board, mut regions) = (Board::default(), BTreeMap::new());
        for verdict in after {
            regions.insert(verdict.region.clone(), Progress { queued: verdict.seq, head: verdict.seq });
            board.on_verdict(verdict);
        }
        let (older, ready, live, replaying_since, reading, reads, told) = Default::default();
        let (subscription, client) =
            (Subscription::knowing(client, board, Default::default()), client.clone());
        Self { client, subscription, regions, older, ready, live, replaying_since, reading, reads, told }
    }

    /// Safe to cancel.
    pub async fn next(&mut self) -> Update {
        loop {
            let is_held = self.replaying_since.is_some_and(|since| since.elapsed() < LONGEST_HOLD);
            if let Some(verdict) = self.ready.pop_front_if(|_| !is_held) {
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

    /// Goes on with other servers or credentials, with no gap and no repeat.
    pub fn change_client(&mut self, client: &Client) {
        self.subscription.change_client(client);
        (self.client, self.replaying_since) = (client.clone(), None);
    }

    async fn step(&mut self) -> Option<Update> {
        self.read_what_is_missing();
        tokio::select! {
            biased;
            Some(read) = self.reads.join_next() => self.on_read(read.expect("a read does not panic")),
            arrival = self.subscription.next() => self.on_arrival(arrival),
        }
    }

    fn on_arrival(&mut self, Arrival { lane, event, .. }: Arrival) -> Option<Update> {
        match event {
            Event::Connected(_) => {
                self.live[lane] = false;
                None
            }
            Event::Lost(error) => {
                self.replaying_since = None;
                self.trouble(error)
            }
            Event::Restored(gone) => {
                for Seen { region, .. } in &gone {
                    self.regions.remove(region);
                    self.ready.retain(|verdict| verdict.region != *region);
                }
                (self.older, self.reading, self.reads) = Default::default();
                Some(Update::Restored(gone))
            }
            Event::Orders(orders) => Some(Update::Orders(orders)),
            Event::Verdict(verdict) => {
                if self.offer(verdict) && !self.live[lane] {
                    self.replaying_since.get_or_insert_with(Instant::now);
                }
                None
            }
            Event::Statuses(statuses) => {
                (self.live[lane], self.replaying_since) = (true, None);
                if self.older.is_none() && statuses.regions.iter().any(is_confirmed) {
                    let older = statuses.regions.iter().filter(|own| own.seq.is_some() || !is_confirmed(own));
                    let older = older.map(|own| &own.region).chain(self.regions.keys());
                    self.older = Some((older.cloned().collect(), statuses.now_ms.epoch()));
                }
                for status in &statuses.regions {
                    if let Some((older, since)) =
                        self.older.as_mut().filter(|it| !it.0.contains(&status.region))
                    {
                        // A hub lists regions that the zone which was heard first did not.
                        let latest = status.seq.filter(|_| status.epoch < Some(*since));
                        older.extend(latest.map(|_| status.region.clone()));
                        let progress = self.progress(&status.region, 0);
                        progress.queued = progress.queued.max(latest.unwrap_or(0).saturating_sub(1));
                    }
                    if let Some(seq) = status.seq {
                        self.progress(&status.region, seq);
                    }
                }
                Some(Update::Statuses)
            }
        }
    }

    fn on_read(&mut self, (region, after, page): Read) -> Option<Update> {
        self.reading.remove(&region);
        match page {
            Err(error) => self.trouble(error),
            Ok(page) => {
                let lost = Error::lost(&region, after, &page);
                if let Some((progress, count)) = self.regions.get_mut(&region).zip(page.lost) {
                    progress.queued = progress.queued.max(after.saturating_add(count));
                }
                let since =
                    self.older.as_ref().filter(|(older, _)| !older.contains(&region)).map(|own| own.1);
                for verdict in page.verdicts {
                    // Its name has been used before.
                    let progress = self.progress(&region, verdict.seq);
                    if Some(verdict.epoch) < since && verdict.seq < progress.head {
                        progress.queued = progress.queued.max(verdict.seq);
                    }
                    self.subscription.board_mut().on_verdict(&verdict);
                    self.offer(verdict);
                }
                self.trouble(lost?)
            }
        }
    }

    fn trouble(&mut self, error: Error) -> Option<Update> {
        self.told.if_new(error).map(Update::Trouble)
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
                    if !page.as_ref().is_ok_and(|page| page.end(queued) > queued) {
                        tokio::time::sleep(PAUSE_AFTER_FAILED_READ).await;
                    }
                    (region, queued, page)
                });
            }
        }
    }
}
