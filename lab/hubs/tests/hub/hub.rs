//! A hub's machine: its core, its disks, and its links to the zones.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_hub::merge::{Reading, Replica, Ticket, View};
use floodwatch_ledger::{MemoryStore, Write};
use floodwatch_model::time::{LEASE, Mono, Now, UnixMs};
use floodwatch_node::{Shipment, Shipper, ShipperStep};
use floodwatch_server::shared::Head;

use crate::zone::Zone;

const READ_WITHIN: Duration = Duration::from_millis(500);
const RETRY_AFTER: Duration = Duration::from_millis(100);

pub struct Hub {
    pub disks: Vec<MemoryStore>,
    pub links: Vec<Link>,
    pub sync_takes: Duration,
    pub clock_error_ms: i64,
    pub process: Option<Process>,
}

#[derive(Clone, Copy)]
pub struct Link {
    /// One way.
    pub delay: Duration,
    /// What is on its way waits, as in TCP's buffers.
    pub is_cut: bool,
}

pub struct Process {
    pub started: Mono,
    copies: Vec<Copy>,
    pub view: Arc<View>,
}

struct Copy {
    replica: Replica,
    streams: Vec<Stream>,
    writing: Option<(Mono, Write)>,
    /// Each with when it next arrives somewhere, and with the answer once it has one.
    reads: Vec<(Mono, Ticket, Option<Head>)>,
}

enum Stream {
    Closed { until: Mono },
    Open { shipper: Shipper, in_flight: VecDeque<(Mono, Shipment)>, heard: Mono },
}

impl Hub {
    pub fn new(delays_ms: &[u64]) -> Self {
        let links =
            delays_ms.iter().map(|&ms| Link { delay: Duration::from_millis(ms), is_cut: false }).collect();
        let disks = vec![MemoryStore::default(); delays_ms.len()];
        Self { disks, links, sync_takes: Duration::ZERO, clock_error_ms: 0, process: None }
    }

    pub fn clock(&self, now: Now) -> Now {
        Now { wall: UnixMs(now.wall.0.saturating_add_signed(self.clock_error_ms)), ..now }
    }

    pub fn start(&mut self, now: Now, zones: &[Zone]) {
        let copy = |(place, (zone, disk)): (usize, (&Zone, &MemoryStore))| Copy {
            replica: Replica::open(zone.name.clone(), place, &zone.regions, &disk.stored()),
            streams: zone.servers.iter().map(|_| Stream::Closed { until: now.mono }).collect(),
            writing: None,
            reads: Vec::new(),
        };
        let (mut copies, own) =
            (Vec::from_iter(zones.iter().zip(&self.disks).enumerate().map(copy)), self.clock(now));
        let view =
            View::new(own, copies.iter_mut().map(|copy| copy.replica.poll_view(own).unwrap()).collect());
        self.process = Some(Process { started: now.mono, copies, view: view.into() });
    }

    /// Asks every zone where its ledger ends.
    pub fn begin_read(&mut self, now: Now) {
        let Some(Process { copies, view, .. }) = &mut self.process else { return };
        for ((copy, link), zone) in copies.iter_mut().zip(&self.links).zip(&view.zones) {
            let ticket = Ticket { began: now.mono, copied: zone.feed.last_slot() };
            copy.reads.push((now.mono + link.delay, ticket, None));
        }
    }

    /// None while the read that began then still waits.
    pub fn reading(&self, now: Now, began: Mono) -> Option<Reading> {
        let Process { copies, view, .. } = self.process.as_ref()?;
        let is_heard = |zone: usize| view.zones[zone].trouble.is_none();
        let is_fresh = |zone: usize| is_heard(zone) && copies[zone].replica.fresh_as_of() >= Some(began);
        let is_over =
            now.mono.since(began) >= READ_WITHIN || (0..copies.len()).all(|it| is_fresh(it) || !is_heard(it));
        is_over.then(|| Reading {
            view: view.clone(),
            began,
            is_fresh: (0..copies.len()).map(is_fresh).collect(),
        })
    }

    pub fn step(&mut self, now: Now, zones: &[Zone]) {
        let own = self.clock(now);
        if now.wall.0.is_multiple_of(500) {
            self.begin_read(now);
        }
        let Some(Process { copies, view, .. }) = &mut self.process else { return };
        for (index, copy) in copies.iter_mut().enumerate() {
            (0..copy.streams.len())
                .for_each(|server| copy.carry(own, &zones[index], server, self.links[index]));
            copy.read(own, now.wall, &zones[index], self.links[index]);
            copy.writing = copy.writing.take().or_else(|| Some((own.mono, copy.replica.take_write()?)));
            if let Some((_, write)) =
                copy.writing.take_if(|(began, _)| own.mono.since(*began) >= self.sync_takes)
            {
                self.disks[index].write(&write);
                copy.replica.on_synced();
            }
            if let Some(zone) = copy.replica.poll_view(own) {
                *view = view.with(own, index, zone).into();
            }
        }
    }
}

impl Copy {
    fn carry(&mut self, now: Now, zone: &Zone, server: usize, link: Link) {
        let (stream, closed) = (&mut self.streams[server], Stream::Closed { until: now.mono + RETRY_AFTER });
        let Stream::Open { shipper, in_flight, heard } = stream else {
            if matches!(stream, Stream::Closed { until } if now.mono >= *until) && !link.is_cut {
                self.replica.on_connected(server, now.mono);
                let shipper = Shipper::after(self.replica.received());
                *stream = Stream::Open { shipper, in_flight: VecDeque::new(), heard: now.mono };
            }
            return;
        };
        let shipment = zone.feed(server).and_then(|feed| match shipper.step(feed) {
            ShipperStep::Send(shipment) => Some(shipment),
            ShipperStep::Load { after } => shipper.ship(feed, zone.page_after(after)),
            ShipperStep::Wait => None,
        });
        in_flight.extend(shipment.map(|shipment| (now.mono + link.delay, shipment)));
        let mut is_broken = now.mono.since(*heard) > LEASE;
        while !link.is_cut && !is_broken && self.replica.has_room() {
            let Some((_, shipment)) = in_flight.pop_front_if(|(due, _)| *due <= now.mono) else { break };
            (*heard, is_broken) = (now.mono, self.replica.on_shipment(now, server, shipment).is_err());
        }
        if is_broken {
            *stream = closed;
        }
    }

    fn read(&mut self, now: Now, now_ms: UnixMs, zone: &Zone, link: Link) {
        let arrived: Vec<_> = self.reads.extract_if(.., |(due, ..)| *due <= now.mono).collect();
        for (_, ticket, answer) in arrived.into_iter().filter(|_| !link.is_cut) {
            match answer {
                Some(head) => self.replica.on_read(now, ticket, head),
                None if zone.has_quorum => {
                    self.reads.push((
                        now.mono + link.delay,
                        ticket,
                        Some(Head {
                            ledger: zone.ledger,
                            link: zone.head(),
                            now_ms,
                            version: 0,
                            tokens: None,
                        }),
                    ));
                }
                None => {}
            }
        }
    }
}
