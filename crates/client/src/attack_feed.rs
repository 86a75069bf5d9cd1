//! The open attacks, kept current: a snapshot, and then the stream from that snapshot's cursor.
//!
//! Both streams start at the cursor, and neither has a gap, so a verdict is new exactly if its `seq` is its
//! region's highest yet. What a stream replays is held back until it has caught up with that region, so that a
//! flood which is long over never shows as open. A replay that takes longer than a snapshot would is given up for one.
//!
//! A hub replays what it has copied of a zone that it no longer reaches, and then confirms none of that zone's regions.
//! Those verdicts count once the replay is over, or one such zone would keep the attacks of all from being current.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::attack::{Attack, AttackId, AttackPage};
use floodwatch_model::mitigation::Order;
use floodwatch_model::names::RegionName;
use floodwatch_model::time::{LEASE, Mono, Now, UnixMs};
use floodwatch_model::update::{LastOrders, OrderProgress};
use floodwatch_model::verdict::{Began, Verdict};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::board::is_confirmed;
use crate::follower::is_bad_cursor;
use crate::subscription::Told;
use crate::{Arrival, Board, Client, Error, Event, Seen, StandingOrders, Subscription};

/// The most verdicts that one stream's replay may hold back.
const MAX_HELD: usize = 1_000;
/// How long a replay may take, beyond twice what the last snapshot took.
const REPLAY_PATIENCE: Duration = Duration::from_secs(1);
/// A replay that brings nothing for this long is over, if its server vouches for other regions.
const REPLAY_OVER_AFTER: Duration = Duration::from_millis(500);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);

pub type OpenAttacks = BTreeMap<AttackId, Attack>;
type Snapshot = Result<AttackPage, Error>;

#[derive(Debug)]
pub enum AttackUpdate {
    /// Anything in `open` may have changed: at the start, after a replay, and after a restore.
    Replaced,
    /// A live verdict, which `open` already reflects. An attack in both `began` and `ended` was never open.
    /// Its `age` is by the cluster's clock, so the reader's own may be wrong.
    Verdict { verdict: Verdict, age: Duration },
    /// The board may read differently.
    Statuses,
    /// As [`Event::Orders`]. They come before any live verdict that the ledger holds after them.
    Orders(Arc<[Order]>),
    /// A stream or a snapshot failed, and will be tried again.
    Trouble(Error),
    /// The ledger was restored or replaced, so ids may be used again. `open` is None until `Replaced`.
    Restored(Vec<Seen>),
}

pub struct AttackFeed {
    client: Client,
    subscription: Subscription,
    open: Option<OpenAttacks>,
    /// Of the open attacks that have begun since the snapshot.
    ages: BTreeMap<AttackId, Duration>,
    /// Each region's last verdict since the snapshot.
    applied: BTreeMap<RegionName, u64>,
    /// The snapshot's last verdict in each region for which neither its hub nor any stream since has vouched.
    copied: BTreeMap<RegionName, u64>,
    streams: [Stream; 2],
    /// Since when a replay has held news back.
    behind_since: Option<Instant>,
    patience: Duration,
    /// While one is being fetched, the streams serve only the board.
    snapshot: JoinSet<(Duration, Snapshot)>,
    told: Told,
}

#[derive(Default)]
struct Stream {
    /// The regions that its last statuses confirmed. A server confirms none that has verdicts still to come.
    live: BTreeSet<RegionName>,
    /// When those arrived, and the cluster's time in them.
    heard: Mono,
    stamp: UnixMs,
    /// Its news of the other regions.
    held: Vec<Verdict>,
    /// The cluster's time in the first statuses after the last of those.
    quiet_since: Option<UnixMs>,
    server: usize,
}

impl AttackFeed {
    /// Needs a Tokio runtime.
    pub fn new(client: &Client) -> Self {
        Self::knowing(client, [])
    }

    /// For a reader that saw these verdicts before a restart, and must be told if the ledger has lost one.
    pub fn knowing(client: &Client, seen: impl IntoIterator<Item = Seen>) -> Self {
        Self::knowing_orders(client, seen, StandingOrders::default())
    }

    /// These orders stood before the restart. A hub that has never heard of one does not end it.
    pub fn knowing_orders(
        client: &Client,
        seen: impl IntoIterator<Item = Seen>,
        orders: StandingOrders,
    ) -> Self {
        let mut board = Board::strict();
        seen.into_iter().for_each(|seen| board.on_seen(seen));
        let (open, ages, applied, streams, behind_since, patience, snapshot, told) = Default::default();
        let (subscription, client) = (Subscription::knowing(client, board, orders), client.clone());
        let mut feed = Self {
            client,
            subscription,
            open,
            ages,
            applied,
            copied: BTreeMap::new(),
            streams,
            behind_since,
            patience,
            snapshot,
            told,
        };
        feed.fetch_snapshot(Duration::ZERO);
        feed
    }

    /// None until the first snapshot. Sizes are those of the snapshot or the first verdict, and peaks are current.
    pub fn open(&self) -> Option<&OpenAttacks> {
        self.open.as_ref()
    }

    /// How old an open attack's first verdict was when it came. Zero if the snapshot had the attack.
    pub fn age(&self, id: &AttackId) -> Duration {
        self.ages.get(id).copied().unwrap_or_default()
    }

    /// Whether `open` has that region only as an old copy has it, though a later verdict has been seen.
    pub fn is_outdated_in(&self, region: &RegionName) -> bool {
        self.copied.get(region).is_some_and(|&copied| {
            Some(copied).max(self.applied.get(region).copied()) < self.board().seq(region)
        })
    }

    /// It may be ahead of `open`.
    pub fn board(&self) -> &Board {
        self.subscription.board()
    }

    /// As [`Subscription::orders`].
    pub fn orders(&self, now: Now) -> Option<&Arc<[Order]>> {
        self.subscription.orders(now)
    }

    /// How much of each zone's orders those take in.
    pub fn order_progress(&self) -> &OrderProgress {
        self.subscription.order_progress()
    }

    /// The last order of each ledger that those take in.
    pub fn last_orders(&self) -> &LastOrders {
        self.subscription.last_orders()
    }

    /// As [`Subscription::cluster_time`].
    pub fn cluster_time(&self, now: Now) -> Option<UnixMs> {
        self.subscription.cluster_time(now)
    }

    /// Whether `open` has all that the streams have told of. An attack's absence means its end only while this
    /// holds, and its region does not read unknown.
    pub fn is_current(&self) -> bool {
        self.snapshot.is_empty() && self.behind_since.is_none() && !self.subscription.has_verdicts_ready()
    }

    /// Safe to cancel.
    pub async fn next(&mut self) -> AttackUpdate {
        loop {
            let update = tokio::select! {
                biased;
                Some(fetched) = self.snapshot.join_next() => {
                    let (took, snapshot) = fetched.expect("a fetch does not panic");
                    self.on_snapshot(took, snapshot)
                }
                arrival = self.subscription.next() => self.on_arrival(arrival),
            };
            if let Some(update) = update {
                return update;
            }
        }
    }

    fn fetch_snapshot(&mut self, pause: Duration) {
        let client = self.client.clone();
        self.snapshot = JoinSet::from_iter([async move {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            let (asked, snapshot) = (Instant::now(), client.open_attacks().await);
            (asked.elapsed(), snapshot)
        }]);
    }

    fn on_snapshot(&mut self, took: Duration, snapshot: Snapshot) -> Option<AttackUpdate> {
        match snapshot {
            Ok(AttackPage { attacks, cursor, copied, .. }) => {
                self.copied = copied;
                self.open = Some(attacks.into_iter().map(|attack| (attack.id.clone(), attack)).collect());
                (self.ages, self.applied) = Default::default();
                self.streams = Default::default();
                (self.behind_since, self.patience) = (None, REPLAY_PATIENCE + 2 * took);
                self.subscription.resume(Some(&cursor));
                Some(AttackUpdate::Replaced)
            }
            Err(error) => {
                self.fetch_snapshot(PAUSE_AFTER_FAILURE);
                self.told.if_new(error).map(AttackUpdate::Trouble)
            }
        }
    }

    fn on_arrival(&mut self, Arrival { server, lane, at, event }: Arrival) -> Option<AttackUpdate> {
        let is_fetching = !self.snapshot.is_empty();
        match event {
            Event::Restored(gone) => {
                self.open = None;
                self.fetch_snapshot(Duration::ZERO);
                Some(AttackUpdate::Restored(gone))
            }
            Event::Lost(error) => {
                // That stream goes on without its cursor, so it may have a gap.
                if is_bad_cursor(&error) && !is_fetching {
                    self.fetch_snapshot(PAUSE_AFTER_FAILURE);
                }
                self.told.if_new(error).map(AttackUpdate::Trouble)
            }
            Event::Orders(orders) => Some(AttackUpdate::Orders(orders)),
            Event::Statuses(_) if is_fetching => Some(AttackUpdate::Statuses),
            _ if is_fetching => None,
            Event::Connected(_) => {
                self.streams[lane].live.clear();
                None
            }
            Event::Statuses(statuses) => {
                self.streams[lane].stamp = statuses.now_ms;
                let live: BTreeSet<_> =
                    statuses.regions.into_iter().filter(is_confirmed).map(|s| s.region).collect();
                let quiet =
                    statuses.now_ms.since(*self.streams[lane].quiet_since.get_or_insert(statuses.now_ms));
                let is_over = quiet >= REPLAY_OVER_AFTER && !live.is_empty();
                let due: Vec<_> =
                    self.streams[lane].held.extract_if(.., |v| is_over || live.contains(&v.region)).collect();
                let vouched = self.copied.extract_if(.., |region, _| live.contains(region)).count();
                (self.streams[lane].live, self.streams[lane].heard) = (live, at.mono);
                let age = |verdict: &Verdict| statuses.now_ms.since(verdict.epoch.start());
                let news = due.iter().filter(|verdict| self.apply(verdict, age(verdict))).count();
                self.review_replays();
                Some(if news + vouched > 0 { AttackUpdate::Replaced } else { AttackUpdate::Statuses })
            }
            Event::Verdict(verdict) => {
                let stream = &mut self.streams[lane];
                // After a silence, such as a pause of this process, it may have waited in a buffer.
                let silence = at.mono.since(stream.heard);
                if silence >= LEASE {
                    stream.live.clear();
                }
                let update = if stream.live.contains(&verdict.region) {
                    let age = (stream.stamp + silence).since(verdict.epoch.start());
                    self.apply(&verdict, age).then_some(AttackUpdate::Verdict { verdict, age })
                } else {
                    stream.held.push(verdict);
                    (stream.quiet_since, stream.server) = (None, server);
                    None
                };
                self.review_replays();
                update
            }
        }
    }

    /// Drops what the other stream has brought meanwhile, and gives up a replay that is too long.
    fn review_replays(&mut self) {
        for Stream { held, .. } in &mut self.streams {
            held.retain(|verdict| self.applied.get(&verdict.region) < Some(&verdict.seq));
        }
        let held = self.streams[0].held.len().max(self.streams[1].held.len());
        self.behind_since = (held > 0).then(|| self.behind_since.unwrap_or_else(Instant::now));
        if held > MAX_HELD || self.behind_since.is_some_and(|since| since.elapsed() > self.patience) {
            // Another hub's copy may be so much shorter that its snapshot would lead to the same replay.
            let furthest = self.streams.iter().max_by_key(|stream| stream.held.len());
            furthest.into_iter().for_each(|stream| self.client.prefer(stream.server));
            self.fetch_snapshot(Duration::ZERO);
        }
    }

    /// Returns whether it was new.
    fn apply(&mut self, verdict: &Verdict, age: Duration) -> bool {
        let applied = self.applied.entry(verdict.region.clone()).or_default();
        let Some(open) = self.open.as_mut().filter(|_| *applied < verdict.seq) else { return false };
        *applied = verdict.seq;
        open.extend(verdict.began.iter().map(|began| (began.id.clone(), begun(began.clone()))));
        for changed in &verdict.changed {
            let Some(attack) = open.get_mut(&changed.id) else { continue };
            attack.vectors.clone_from(&changed.vectors);
            attack.source_ports.clone_from(&changed.source_ports);
            attack.entrances.clone_from(&changed.entrances);
            (attack.routers, attack.peak_pps, attack.peak_bps) =
                (changed.routers, changed.peak_pps, changed.peak_bps);
            attack.peak_reported_pps =
                attack.peak_reported_pps.max(changed.peak_reported_pps.unwrap_or(changed.peak_pps));
            attack.peak_reported_bps =
                attack.peak_reported_bps.max(changed.peak_reported_bps.unwrap_or(changed.peak_bps));
        }
        self.ages.extend(verdict.began.iter().map(|began| (began.id.clone(), age)));
        for ended in &verdict.ended {
            open.remove(&ended.id);
            self.ages.remove(&ended.id);
        }
        true
    }
}

/// The attack as it is at its start.
pub fn begun(began: Began) -> Attack {
    let Began {
        id,
        victim,
        customer,
        vectors,
        source_ports,
        basis,
        routers,
        entrances,
        began_ms,
        pps,
        bps,
        reported_pps,
        reported_bps,
        slow,
        ..
    } = began;
    let (reported_pps, reported_bps) = (reported_pps.unwrap_or(pps), reported_bps.unwrap_or(bps));
    Attack {
        region: id.region.clone(),
        id,
        victim,
        customer,
        vectors,
        source_ports,
        basis,
        slow,
        began_ms,
        ended_ms: None,
        pps,
        bps,
        peak_pps: pps,
        peak_bps: bps,
        reported_pps,
        reported_bps,
        peak_reported_pps: reported_pps,
        peak_reported_bps: reported_bps,
        routers,
        entrances,
        entrance_rates: Vec::new(),
        trimmed: Default::default(),
        measured_bps: 0,
        first_began_ms: None,
        explained_by: None,
        dismissed: None,
    }
}
