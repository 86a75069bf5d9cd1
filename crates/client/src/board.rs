//! Merges what several servers say into one reading for each region. Pure.
//!
//! A region never steps back, because only a status with the highest `seq` ever seen is shown. It never
//! goes stale, because a status is shown only while its lease lasts, and every reading checks that anew.

use std::collections::BTreeMap;

use floodwatch_model::names::RegionName;
use floodwatch_model::status::{RegionStatus, Status, Statuses};
use floodwatch_model::time::{Epoch, LEASE, Mono, Now};
use floodwatch_model::verdict::{Ruling, Verdict};

use crate::Seen;
use crate::stream_clock::StreamClock;

/// One reader's knowledge. A `server` is any number that tells one stream from another.
#[derive(Clone, Debug, Default)]
pub struct Board {
    regions: BTreeMap<RegionName, Region>,
    streams: BTreeMap<usize, Stream>,
}

#[derive(Clone, Debug, Default)]
struct Region {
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
}

impl Board {
    /// A new connection to `server`, requested at `asked`, starts its sense of that server's time afresh.
    pub fn on_connected(&mut self, server: usize, asked: Mono) {
        self.streams.entry(server).or_default().next_clock = Some(StreamClock::new(asked));
    }

    /// A `status` event, or an answer to `GET /v1/regions`, that arrived at `now`.
    pub fn on_statuses(&mut self, now: Now, server: usize, statuses: &Statuses) {
        let stream = self.streams.entry(server).or_default();
        if let Some(clock) = stream.next_clock.take() {
            stream.clock = clock;
        }
        stream.clock.observe(now.mono, statuses);
        stream.heard = now.mono;
        // What a server said long ago would keep a region listed after the cluster has dropped it.
        let recent = |other: usize| now.mono.since(self.streams[&other].heard) < 2 * LEASE;
        for region in self.regions.values_mut() {
            region.said.retain(|&other, _| other != server && recent(other));
        }
        for status in &statuses.regions {
            let region = self.regions.entry(status.region.clone()).or_default();
            if let Some(seq) = status.seq {
                region.advance(Head { seq, epoch: status.epoch, alarm_open: status.alarm_open });
            }
            let mut said = status.clone();
            said.valid_until_ms = said.valid_until_ms.filter(|&until| until > statuses.now_ms);
            region.said.insert(server, said);
        }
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

    /// What every region reads at `now`, by name. Regions that the servers have dropped are left out.
    pub fn statuses(&self, now: Now) -> Vec<RegionStatus> {
        let listed = self.regions.iter().filter(|(_, region)| !region.said.is_empty());
        listed.map(|(name, region)| self.read(now, name, region)).collect()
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

    /// The highest verdict known to exist in each region.
    pub(crate) fn seen(&self) -> Vec<Seen> {
        let seen = |(name, region): (&RegionName, &Region)| {
            let head = region.head?;
            Some(Seen { region: name.clone(), seq: head.seq, epoch: head.epoch? })
        };
        self.regions.iter().filter_map(seen).collect()
    }

    /// The only way back. The caller must tell its user.
    pub(crate) fn forget(&mut self, name: &RegionName) {
        self.regions.remove(name);
    }

    fn read(&self, now: Now, name: &RegionName, region: &Region) -> RegionStatus {
        // Every floor is under the true time, so one server whose clock is behind cannot hold it back.
        let talking = self.streams.values().filter(|stream| stream.is_talking(now));
        let floor = talking.map(|stream| stream.clock.floor(now.mono)).max().unwrap_or_default();
        let leased = region.said.iter().filter(|&(server, said)| {
            said.status != Status::Unknown
                && said.seq == region.seq()
                && said
                    .valid_until_ms
                    .is_some_and(|until| self.streams[server].clock.time(now).max(floor) < until)
        });
        match leased.max_by_key(|(_, said)| said.valid_until_ms) {
            Some((_, said)) => said.clone(),
            None => RegionStatus {
                region: name.clone(),
                unconfirmed: Vec::new(),
                status: Status::Unknown,
                reason: Some(self.why_unknown(now, region).to_owned()),
                seq: region.seq(),
                epoch: region.head.and_then(|head| head.epoch),
                alarm_open: self.alarm_open(now, region),
                valid_until_ms: None,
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

    fn why_unknown<'a>(&'a self, now: Now, region: &'a Region) -> &'a str {
        match self.current(now, region).max_by_key(|said| (said.seq, said.reason.is_some())) {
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
