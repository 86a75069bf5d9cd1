//! A zone whose log is decided by the test. Its servers make the feeds and the shipments that real ones do.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_ledger::{LedgerId, Link, Slot};
use floodwatch_model::names::{RegionName, ZoneName};
use floodwatch_model::status::{RegionStatus, Status};
use floodwatch_model::time::{Epoch, Now, UnixMs};
use floodwatch_model::verdict::{Ruling, Verdict};
use floodwatch_node::{Feed, Mirror};
use floodwatch_record::{Entry, Record};

pub const SERVERS: usize = 3;
const LEASE: Duration = Duration::from_millis(900);

pub struct Zone {
    pub name: ZoneName,
    pub regions: Vec<RegionName>,
    /// Those of the regions that a revision has added or removed.
    pub revised: Vec<RegionName>,
    pub ledger: LedgerId,
    pub slots: Vec<Slot>,
    /// Each verdict, with the number of its slot.
    pub history: BTreeMap<RegionName, Vec<(u64, Verdict)>>,
    pub servers: Vec<Server>,
    pub has_quorum: bool,
    /// The end of the longest lease that any server has granted for each verdict.
    pub leases: BTreeMap<(RegionName, u64), UnixMs>,
}

#[derive(Default)]
pub struct Server {
    pub is_down: bool,
    mirror: Mirror,
    pub feed: Option<Arc<Feed>>,
}

impl Zone {
    pub fn new(index: usize) -> Self {
        Self {
            name: format!("z{index}").parse().unwrap(),
            regions: ["a", "b"].map(|name| format!("{name}{index}").parse().unwrap()).into(),
            ledger: LedgerId([index as u8 + 1; 16]),
            slots: vec![Slot::after(Link::default(), None, &[vec![4].into()])],
            history: BTreeMap::new(),
            revised: Vec::new(),
            servers: (0..SERVERS).map(|_| Server::default()).collect(),
            has_quorum: true,
            leases: BTreeMap::new(),
        }
    }

    pub fn head(&self) -> Link {
        self.slots.last().map(Slot::link).unwrap_or_default()
    }

    pub fn seq(&self, region: &RegionName) -> u64 {
        self.history.get(region).map_or(0, |history| history.len() as u64)
    }

    pub fn record(&mut self, entries: &[Entry]) {
        let encoded: Vec<_> = entries.iter().map(|entry| entry.encode().into()).collect();
        self.push(Slot::after(self.head(), None, &encoded));
    }

    pub fn push(&mut self, slot: Slot) {
        self.slots.push(slot.clone());
        for record in slot.entries().iter().filter_map(|entry| Entry::decode(entry).unwrap().into_verdict()) {
            let verdict = record.to_verdict();
            self.history.entry(verdict.region.clone()).or_default().push((self.slots.len() as u64, verdict));
        }
    }

    /// One slot, in which each of these regions turns from clear to attack, or back.
    pub fn decide(&mut self, now: Now, regions: &[usize]) {
        let verdict = |&region: &usize| {
            let (name, seq) = (self.regions[region].clone(), self.seq(&self.regions[region]) + 1);
            let last = self.history.get(&name).and_then(|it| it.last()).map_or(0, |(_, last)| last.epoch.0);
            let status = if seq % 2 == 0 { Ruling::Attack } else { Ruling::Clear };
            let epoch = now.wall.epoch().max(Epoch(last + 1));
            Entry::Verdict(Record::migrated(&Verdict::plain(name, seq, epoch, status, Default::default())))
        };
        self.record(&Vec::from_iter(regions.iter().map(verdict)));
    }

    /// A new ledger goes on from the first slots of this one.
    pub fn rebuild(&mut self, kept: u64) {
        self.slots.truncate(kept as usize);
        self.history.values_mut().for_each(|history| history.retain(|(slot, _)| *slot <= kept));
        self.ledger.0[0] += 16;
        self.record(&[Entry::Expired(UnixMs(self.ledger.0[0].into()))]);
        (self.servers, self.has_quorum) = ((0..SERVERS).map(|_| Server::default()).collect(), true);
    }

    /// The server learns all that is decided, and publishes a feed if one is due.
    pub fn serve(&mut self, now: Now, server: usize) {
        let Server { is_down: false, mirror, feed } = &mut self.servers[server] else { return };
        mirror.ledger = Some(self.ledger);
        for slot in &self.slots[mirror.head().number as usize..] {
            mirror.apply(slot).unwrap();
        }
        let status = |region: &RegionName| {
            let unknown = mirror.unvouched(region, "no quorum");
            let Some((_, last)) =
                self.history.get(region).and_then(|it| it.last()).filter(|_| self.has_quorum)
            else {
                return RegionStatus {
                    alarm_open: unknown.alarm_open.or(self.has_quorum.then_some(false)),
                    ..unknown
                };
            };
            let is_attack = last.status == Ruling::Attack;
            self.leases.insert((region.clone(), last.seq), now.wall + LEASE);
            RegionStatus {
                status: if is_attack { Status::Attack } else { Status::Clear },
                reason: None,
                seq: Some(last.seq),
                epoch: Some(last.epoch),
                alarm_open: Some(is_attack),
                valid_until_ms: Some(now.wall + LEASE),
                ..unknown
            }
        };
        let statuses = self.regions.iter().map(status).collect();
        *feed = mirror.publish(now.mono, statuses, now.wall, self.has_quorum).or(feed.take());
    }

    pub fn feed(&self, server: usize) -> Option<&Arc<Feed>> {
        self.servers[server].feed.as_ref().filter(|_| !self.servers[server].is_down)
    }

    pub fn page_after(&self, after: u64) -> Vec<Slot> {
        self.slots.iter().skip(after as usize).take(40).cloned().collect()
    }
}
