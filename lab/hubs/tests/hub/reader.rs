//! A reader that moves between hubs and zones with its cursor, and holds every event against the promises.

use std::collections::BTreeMap;

use floodwatch_hub::merge::{Reading, Refused, Step, Subscriber};
use floodwatch_model::names::RegionName;
use floodwatch_model::status::{Status, Statuses};
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_model::verdict::{Ruling, Verdict};
use floodwatch_node::{self as node, Cursors};

use crate::hub::Hub;
use crate::zone::Zone;

/// A slow link takes no more events in a step.
const EVENTS_IN_A_STEP: usize = 30;

#[derive(Default)]
pub struct Reader {
    /// As text, which is all that a real reader has.
    cursor: Option<String>,
    /// The `seq` that each region's next verdict must follow.
    pub last: BTreeMap<RegionName, u64>,
    /// Each region's `seq` when the request began.
    floor: BTreeMap<RegionName, u64>,
    connection: Option<Connection>,
    pub statuses: Option<Statuses>,
    /// Each verdict with when it came.
    pub verdicts: Vec<(UnixMs, Verdict)>,
    pub starts_over: u32,
}

enum Connection {
    /// With a snapshot, the reader takes the list of attacks and then resumes from its cursor.
    Asking {
        hub: usize,
        began: Mono,
        takes_snapshot: bool,
    },
    Hub {
        hub: usize,
        began: Mono,
        subscriber: Subscriber,
    },
    Zone {
        zone: usize,
        subscriber: node::Subscriber,
        others: Cursors,
    },
}

impl Reader {
    pub fn is_connected(&self) -> bool {
        self.connection.is_some()
    }

    pub fn knows_beyond(&self, region: &RegionName, seq: u64) -> bool {
        self.last.get(region).max(self.floor.get(region)) > Some(&seq)
    }

    pub fn forget(&mut self) {
        (self.cursor, self.last, self.connection) = Default::default();
    }

    pub fn go_to_hub(
        &mut self,
        now: Now,
        zones: &[Zone],
        hubs: &mut [Hub],
        hub: usize,
        takes_snapshot: bool,
    ) {
        self.floor =
            zones.iter().flat_map(|zone| zone.regions.iter().map(|it| (it.clone(), zone.seq(it)))).collect();
        hubs[hub].begin_read(now);
        self.connection = Some(Connection::Asking { hub, began: now.mono, takes_snapshot });
    }

    /// As a server's handler does, but with a feed that may be a moment old.
    pub fn go_to_zone(&mut self, zones: &[Zone], zone: usize) {
        (self.connection, self.floor) = Default::default();
        let Some(feed) = zones[zone].feed(0).filter(|feed| feed.link() == zones[zone].head()) else { return };
        let mut others = self.cursors().unwrap_or_default();
        let own = others.take_own(feed.ledger());
        if let (true, Ok(subscriber)) =
            (own.is_some() || self.cursor.is_none(), node::Subscriber::new(own, feed.clone()))
        {
            self.connection = Some(Connection::Zone { zone, subscriber, others });
        }
    }

    fn cursors(&self) -> Option<Cursors> {
        self.cursor.as_ref().map(|text| text.parse().unwrap())
    }

    pub fn step(&mut self, now: Now, zones: &[Zone], hubs: &mut [Hub]) {
        for _ in 0..EVENTS_IN_A_STEP {
            let Some(connection) = self.connection.take() else { return };
            if !self.take_event(now, connection, zones, hubs) {
                return;
            }
        }
    }

    /// Returns whether there may be another. It puts the connection back unless that has ended.
    fn take_event(&mut self, now: Now, mut connection: Connection, zones: &[Zone], hubs: &mut [Hub]) -> bool {
        let (step, cursors, source) = match &mut connection {
            &mut (Connection::Asking { hub, began, .. } | Connection::Hub { hub, began, .. })
                if hubs[hub].process.as_ref().is_none_or(|process| process.started > began) =>
            {
                return false;
            }
            &mut Connection::Asking { hub, began, takes_snapshot } => match hubs[hub].reading(now, began) {
                Some(reading) => return self.on_answer(now, reading, zones, hubs, (hub, takes_snapshot)),
                None => (Step::Wait, None, None),
            },
            Connection::Hub { hub, subscriber, .. } => {
                let step = subscriber.step(&hubs[*hub].process.as_ref().unwrap().view);
                if let Step::Load { zone, after } = step {
                    let page = hubs[*hub].disks[zone].slots.range(after + 1..).take(5);
                    subscriber.on_page(zone, page.map(|(_, slot)| slot.clone()).collect());
                }
                (step, subscriber.cursors(), Some(&hubs[*hub]))
            }
            Connection::Zone { zone, subscriber, others } => {
                let step = match zones[*zone].feed(0).map(|feed| subscriber.step(feed)) {
                    Some(node::Step::Verdict(verdict)) => Step::Verdict(verdict),
                    Some(node::Step::Statuses(statuses)) => Step::Statuses(statuses),
                    Some(node::Step::Load { after }) => {
                        subscriber.on_page(zones[*zone].page_after(after));
                        Step::Load { zone: *zone, after }
                    }
                    Some(node::Step::Wait) => Step::Wait,
                    _ => Step::Close,
                };
                (step, others.with(subscriber.cursor()), None)
            }
        };
        match &step {
            Step::Verdict(verdict) => self.on_verdict(now, verdict, zones, source),
            Step::Statuses(statuses) => self.on_statuses(statuses, zones),
            Step::Close => return false,
            Step::Load { .. } | Step::Wait => {}
        }
        if let (Step::Verdict(_) | Step::Statuses(_), Some(cursors)) = (&step, cursors) {
            self.cursor = Some(cursors.to_string());
        }
        self.connection = Some(connection);
        !matches!(step, Step::Wait)
    }

    fn on_answer(
        &mut self,
        now: Now,
        reading: Reading,
        zones: &[Zone],
        hubs: &mut [Hub],
        (hub, takes_snapshot): (usize, bool),
    ) -> bool {
        self.check_statuses(&reading.statuses(hubs[hub].clock(now)), zones);
        if takes_snapshot {
            let heads = zones.iter().zip(&reading.view.zones);
            self.last = heads
                .flat_map(|(zone, view)| zone.regions.iter().map(|it| (it.clone(), view.feed.head(it))))
                .collect();
            self.cursor = Some(reading.view.cursors().to_string());
            self.go_to_hub(now, zones, hubs, (hub + 1) % hubs.len(), false);
            return false;
        }
        match Subscriber::new(self.cursors(), None, &reading) {
            Ok(subscriber) => {
                self.connection = Some(Connection::Hub { hub, began: reading.began, subscriber })
            }
            Err(Refused::Undecided) => {}
            Err(Refused::Cursor(_)) => {
                self.starts_over += 1;
                self.forget();
            }
        }
        false
    }

    fn on_verdict(&mut self, now: Now, verdict: &Verdict, zones: &[Zone], hub: Option<&Hub>) {
        let (Verdict { region, seq, .. }, index) = (verdict, zone_of(zones, &verdict.region));
        let (slot, recorded) = &zones[index].history[region][*seq as usize - 1];
        assert_eq!(verdict, recorded, "a verdict has changed");
        let is_synced =
            |hub: &Hub| hub.disks[index].meta.as_ref().is_some_and(|meta| meta.head().number >= *slot);
        assert!(hub.is_none_or(is_synced), "{region} #{seq} is shown before it is synced");
        let last = self.last.insert(region.clone(), *seq);
        assert!(last.is_none_or(|last| last + 1 == *seq), "{region} #{seq} follows #{last:?}");
        self.verdicts.push((now.wall, verdict.clone()));
    }

    fn on_statuses(&mut self, statuses: &Statuses, zones: &[Zone]) {
        self.check_statuses(statuses, zones);
        for status in statuses.regions.iter().filter(|status| status.seq.is_some()) {
            let last = self.last.insert(status.region.clone(), status.seq.unwrap());
            assert!(last.is_none() || last == status.seq, "{status:?} comes after #{last:?}");
        }
        self.statuses = Some(statuses.clone());
    }

    fn check_statuses(&self, statuses: &Statuses, zones: &[Zone]) {
        let is_of_a_hub = !self.floor.is_empty();
        let is_steady = |region: &&RegionName| !zones.iter().any(|zone| zone.revised.contains(region));
        let listed = statuses.regions.iter().map(|status| &status.region).filter(is_steady);
        assert!(
            !is_of_a_hub || listed.eq(self.floor.keys().filter(is_steady)),
            "a region is left out: {statuses:?}"
        );
        for status in &statuses.regions {
            let (zone, floor) =
                (&zones[zone_of(zones, &status.region)], self.floor.get(&status.region).copied());
            let Some(seq) = status.seq else {
                assert!(
                    status.status == Status::Unknown && (status.alarm_open != Some(false) || floor < Some(1))
                );
                continue;
            };
            assert!(
                floor <= Some(seq),
                "{status:?} is behind #{floor:?}, which was decided before the request"
            );
            let is_attack = zone.history[&status.region][seq as usize - 1].1.status == Ruling::Attack;
            assert_eq!(status.alarm_open, Some(is_attack));
            if status.status != Status::Unknown {
                let (until, granted) =
                    (status.valid_until_ms.unwrap(), zone.leases[&(status.region.clone(), seq)]);
                assert!(statuses.now_ms < until && until <= granted, "{status:?} outlasts {granted:?}");
                assert_eq!(status.status == Status::Attack, is_attack);
            }
        }
    }
}

fn zone_of(zones: &[Zone], region: &RegionName) -> usize {
    zones.iter().position(|zone| zone.regions.contains(region)).unwrap()
}
