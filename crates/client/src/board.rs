//! Merges what several servers say into one reading for each region. Pure.
//!
//! A region never steps back, because only a status with the highest `seq` ever seen is shown. It never
//! goes stale, because a status is shown only while its lease lasts, and every reading checks that anew.
//! The page's `board.js` follows the same rules, and `tests/cases.json` holds both to them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::attack::Unconfirmed;
use floodwatch_model::names::RegionName;
use floodwatch_model::status::{RegionStatus, Status, Statuses};
use floodwatch_model::time::{Epoch, LEASE, Mono, Now, UnixMs};
use floodwatch_model::verdict::{Ruling, Verdict};

use crate::Seen;
use crate::stream_clock::{Floor, StreamClock};

pub(crate) const CLOCKS_DISAGREE: &str = "this clock and the servers' disagree: waiting for newer reports";

/// One reader's knowledge. A `server` is any number that tells one stream from another.
#[derive(Clone, Debug, Default)]
pub struct Board {
    /// The identity of the hubs that it follows, or else of the servers.
    ledger: Option<String>,
    /// The ledgers within which its `seq`s count: one, or those of all zones once it has heard a hub.
    scope: BTreeSet<String>,
    /// It takes hubs and a zone's servers for two ledgers.
    is_strict: bool,
    regions: BTreeMap<RegionName, Region>,
    streams: BTreeMap<usize, Stream>,
    vouched: Floor,
}

#[derive(Clone, Debug, Default)]
struct Region {
    /// The ledger of its own zone, once a server has named it.
    ledger: Option<String>,
    head: Option<Head>,
    verdict: Option<Verdict>,
    /// Each server's latest word.
    said: BTreeMap<usize, RegionStatus>,
}

/// The highest verdict known to exist, from a status or from the verdict itself.
#[derive(Clone, Copy, Debug)]
struct Head {
    seq: u64,
    epoch: Option<Epoch>,
    alarm_open: Option<bool>,
}

#[derive(Clone, Debug, Default)]
struct Stream {
    clock: StreamClock,
    /// Takes over at the new connection's first status. Until then the old leases need the old clock.
    next_clock: Option<StreamClock>,
    heard: Mono,
    ledger: Option<String>,
    /// Empty while it has no ledger.
    scope: BTreeSet<String>,
    has_quorum: bool,
}

/// Whether the server knows which verdict is the region's latest. "There is none" counts too.
pub fn is_confirmed(status: &RegionStatus) -> bool {
    status.seq.is_some() || status.alarm_open == Some(false)
}

impl Board {
    /// For a reader of attacks and orders. A zone has fewer attacks than its hubs, and other numbers for its orders.
    pub(crate) fn strict() -> Self {
        Self { is_strict: true, ..Self::default() }
    }

    /// A new connection to `server`, requested at `asked`, starts its sense of that server's time afresh.
    pub fn on_connected(&mut self, server: usize, asked: Mono) {
        let stream = self.streams.entry(server).or_default();
        stream.next_clock = Some(stream.clock.next(asked));
    }

    /// A `status` event, or an answer to `GET /v1/regions`, that arrived at `now`. If another ledger has
    /// replaced the board's, the regions of that ledger start over, and it returns what had been seen of them.
    pub fn on_statuses(&mut self, now: Now, server: usize, statuses: &Statuses) -> Option<Vec<Seen>> {
        let stream = self.streams.entry(server).or_default();
        if let Some(clock) = stream.next_clock.take() {
            stream.clock = clock;
        }
        stream.clock.observe(now.mono, statuses);
        self.vouched.vouch(now, statuses);
        stream.ledger.clone_from(&statuses.ledger);
        let is_hub = !statuses.zone_ledgers.is_empty() && statuses.ledger.is_some() && !self.is_strict;
        let scope = if is_hub { &statuses.zone_ledgers[..] } else { statuses.ledger.as_slice() };
        stream.scope = scope.iter().cloned().collect();
        (stream.heard, stream.has_quorum) = (now.mono, statuses.regions.iter().any(is_confirmed));
        let gone = self.settle_ledger(now, server, statuses);
        // What a server said long ago would keep a region listed after the cluster has dropped it. But one zone
        // cannot speak for the others, whose regions read unknown while no hub is heard.
        let counts =
            |other: &Stream| now.mono.since(other.heard) < 2 * LEASE || !is_hub && other.scope.len() > 1;
        for region in self.regions.values_mut() {
            region.said.retain(|&other, _| other != server && counts(&self.streams[&other]));
        }
        let is_followed = self.follows(server);
        for status in statuses.regions.iter().filter(|_| is_followed) {
            let region = self.regions.entry(status.region.clone()).or_default();
            if region.ledger.is_none() && status.seq.is_some() {
                let mut zones = statuses.zone_regions.iter().zip(&statuses.zone_ledgers);
                let of_zone = zones.find(|(regions, _)| regions.contains(&status.region));
                region.ledger = of_zone.map(|(_, ledger)| ledger).or(statuses.ledger.as_ref()).cloned();
            }
            if let Some(seq) = status.seq {
                region.advance(Head { seq, epoch: status.epoch, alarm_open: status.alarm_open });
            }
            // Whatever clock dated the reports, no lease is longer than this.
            let until = status.valid_until_ms.map(|until| until.min(statuses.now_ms + LEASE));
            let valid_until_ms = until.filter(|&until| until > statuses.now_ms);
            region.said.insert(server, RegionStatus { valid_until_ms, ..status.clone() });
        }
        gone
    }

    /// A ledger with a quorum takes the place of one without. Two with a quorum must not take turns.
    fn settle_ledger(&mut self, now: Now, server: usize, statuses: &Statuses) -> Option<Vec<Seen>> {
        let stream = &self.streams[&server];
        if stream.ledger.is_none() || !stream.has_quorum {
            return None;
        }
        let mut standing = self.streams.values().filter(|other| other.has_quorum && other.is_talking(now));
        if stream.scope.is_subset(&self.scope) {
            if stream.scope.len() > 1 && stream.scope == self.scope
                || !standing.any(|other| other.ledger == self.ledger)
            {
                self.ledger.clone_from(&stream.ledger);
            }
            return None;
        }
        if standing.any(|other| other.scope.is_subset(&self.scope) && !other.scope.is_subset(&stream.scope)) {
            return None;
        }
        self.ledger.clone_from(&stream.ledger);
        let before = std::mem::replace(&mut self.scope, stream.scope.clone());
        let mut gone = (!before.is_subset(&self.scope)).then(|| self.seen())?;
        self.regions
            .retain(|_, region| region.ledger.as_ref().is_some_and(|it| statuses.zone_ledgers.contains(it)));
        gone.retain(|seen| !self.regions.contains_key(&seen.region));
        Some(gone)
    }

    /// Whether a server that has a quorum is heard.
    pub fn is_in_touch(&self, now: Now) -> bool {
        self.streams.values().any(|stream| stream.has_quorum && stream.is_talking(now))
    }

    /// The time by which leases end now, if a server that is heard has granted one.
    pub fn time(&self, now: Now) -> Option<UnixMs> {
        let timed = self.streams.values().filter(|stream| stream.is_talking(now) && stream.clock.is_set());
        timed.map(|stream| stream.clock.time(now)).max()
    }

    pub fn ledger(&self) -> Option<&String> {
        self.ledger.as_ref()
    }

    /// Whether the server's verdicts are those of the board's ledger, as far as it has said.
    pub fn follows(&self, server: usize) -> bool {
        self.scope.is_empty()
            || self.streams.get(&server).is_none_or(|stream| stream.scope.is_subset(&self.scope))
    }

    /// Returns whether the verdict is newer than every verdict of its region that came before.
    pub fn on_verdict(&mut self, verdict: &Verdict) -> bool {
        let region = self.regions.entry(verdict.region.clone()).or_default();
        let alarm_open = Some(verdict.status == Ruling::Attack);
        region.advance(Head { seq: verdict.seq, epoch: Some(verdict.epoch), alarm_open });
        let newer = region.verdict.as_ref().is_none_or(|known| known.seq < verdict.seq);
        if newer {
            region.verdict = Some(verdict.clone());
        }
        newer
    }

    pub(crate) fn on_seen(&mut self, Seen { region, seq, epoch }: Seen) {
        self.regions.entry(region).or_default().advance(Head { seq, epoch: Some(epoch), alarm_open: None });
    }

    /// What every region reads at `now`, by name. Regions that the servers have dropped are left out.
    pub fn statuses(&self, now: Now) -> Vec<RegionStatus> {
        self.listed().map(|(name, region)| self.read(now, name, region)).collect()
    }

    /// What one region reads at `now`; `None` if no server has named it.
    pub fn status(&self, now: Now, name: &RegionName) -> Option<RegionStatus> {
        self.regions.get(name).map(|region| self.read(now, name, region))
    }

    /// The region's latest verdict, if it has been given to `on_verdict`.
    pub fn verdict(&self, name: &RegionName) -> Option<&Verdict> {
        let region = self.regions.get(name)?;
        region.verdict.as_ref().filter(|verdict| Some(verdict.seq) == region.seq())
    }

    /// Which of two followed servers to trade for a third: while a region is unknown or a server says only
    /// that, one whose leases the other has too. Of equals it is always the second, so all others get a turn.
    pub fn dispensable(&self, now: Now, servers: [usize; 2]) -> Option<usize> {
        let holders = |(_, region)| servers.map(|server| self.lease(now, region, server).is_some());
        let holders: Vec<_> = self.listed().map(holders).collect();
        let is_wanted = |k: usize| holders.contains(&[false; 2]) || !holders.iter().any(|held| held[k]);
        let is_covered = |k: usize| holders.iter().all(|held| !held[k] || held[1 - k]);
        [1, 0].into_iter().find(|&k| is_wanted(k) && is_covered(k)).map(|k| servers[k])
    }

    pub(crate) fn seq(&self, name: &RegionName) -> Option<u64> {
        self.regions.get(name)?.seq()
    }

    /// The highest verdict known to exist in each region.
    pub fn seen(&self) -> Vec<Seen> {
        let seen = |(name, region): (&RegionName, &Region)| {
            let head = region.head?;
            Some(Seen { region: name.clone(), seq: head.seq, epoch: head.epoch? })
        };
        self.regions.iter().filter_map(seen).collect()
    }

    /// The way back, once a verdict is proved gone. The caller must tell its user.
    pub fn forget(&mut self, name: &RegionName) {
        self.regions.remove(name);
    }

    fn listed(&self) -> impl Iterator<Item = (&RegionName, &Region)> {
        self.regions.iter().filter(|(_, region)| !region.said.is_empty())
    }

    /// The server's word, if it may be shown. If not, the reason, when only the clocks are in the way.
    fn judge<'a>(
        &self,
        now: Now,
        region: &'a Region,
        server: usize,
    ) -> Option<Result<&'a RegionStatus, &'a str>> {
        let said =
            region.said.get(&server).filter(|s| s.status != Status::Unknown && s.seq == region.seq())?;
        let clock = &self.streams[&server].clock;
        let until = said.valid_until_ms.filter(|&until| clock.time(now) < until)?;
        Some(if clock.corroborates(now, self.vouched, said.status, until) {
            Ok(said)
        } else {
            Err(CLOCKS_DISAGREE)
        })
    }

    fn lease<'a>(&self, now: Now, region: &'a Region, server: usize) -> Option<&'a RegionStatus> {
        self.judge(now, region, server)?.ok()
    }

    fn read(&self, now: Now, name: &RegionName, region: &Region) -> RegionStatus {
        let leased = region.said.keys().filter_map(|&server| self.lease(now, region, server));
        let unconfirmed = self.unconfirmed(now, region);
        match leased.max_by_key(|said| said.valid_until_ms) {
            Some(said) => RegionStatus { unconfirmed, ..said.clone() },
            None => RegionStatus {
                region: name.clone(),
                status: Status::Unknown,
                reason: Some(self.why_unknown(now, region).to_owned()),
                seq: region.seq(),
                epoch: region.head.and_then(|head| head.epoch),
                alarm_open: self.alarm_open(now, region),
                valid_until_ms: None,
                partly_watched: false,
                cached_only: self
                    .current(now, region)
                    .any(|said| said.cached_only && said.seq == region.seq()),
                calm_as_of_ms: self
                    .current(now, region)
                    .filter(|said| said.seq == region.seq())
                    .filter_map(|said| said.calm_as_of_ms)
                    .max(),
                unconfirmed,
            },
        }
    }

    /// What the servers that are still talking say.
    fn current<'a>(&'a self, now: Now, region: &'a Region) -> impl Iterator<Item = &'a RegionStatus> {
        region
            .said
            .iter()
            .filter(move |(server, _)| self.streams[server].is_talking(now))
            .map(|(_, said)| said)
    }

    /// Those that any server lists, the best supported first.
    fn unconfirmed(&self, now: Now, region: &Region) -> Vec<Unconfirmed> {
        let mut floods: Vec<_> =
            self.current(now, region).flat_map(|said| said.unconfirmed.clone()).collect();
        floods.sort_by_key(|flood| (flood.victim, Reverse(flood.vantages)));
        floods.dedup_by_key(|flood| flood.victim);
        floods.sort_by_key(|flood| Reverse((flood.vantages, flood.bps)));
        floods
    }

    fn why_unknown<'a>(&'a self, now: Now, region: &'a Region) -> &'a str {
        if let Some(doubt) = region.said.keys().find_map(|&server| self.judge(now, region, server)?.err()) {
            return doubt;
        }
        match self
            .current(now, region)
            .max_by_key(|said| (said.seq == region.seq(), said.reason.is_some(), said.seq))
        {
            None => "no server is answering",
            Some(RegionStatus { reason: Some(reason), .. }) => reason,
            Some(said) if said.seq < region.seq() => "waiting for the latest verdict's status",
            Some(_) => "the lease ran out",
        }
    }

    /// An open alarm stays in sight. That none is open is said only while a server confirms it.
    fn alarm_open(&self, now: Now, region: &Region) -> Option<bool> {
        if region.head.is_some_and(|head| head.alarm_open == Some(true)) {
            return Some(true);
        }
        let current = self.current(now, region).filter(|said| said.seq == region.seq());
        current.filter_map(|said| said.alarm_open).max()
    }
}

impl Stream {
    fn is_talking(&self, now: Now) -> bool {
        now.mono.since(self.heard) < LEASE
    }
}

impl Region {
    fn seq(&self) -> Option<u64> {
        self.head.map(|head| head.seq)
    }

    fn advance(&mut self, head: Head) {
        if self.seq() < Some(head.seq) {
            self.head = Some(head);
        }
    }
}
