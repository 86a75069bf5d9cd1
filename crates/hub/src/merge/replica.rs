//! A hub's copy of one zone. It takes shipments from all of the zone's members at once, so that losing one costs no time.
//!
//! Statuses wait for the slots that they are about. The copy
//! never gives up a slot: a zone whose history contradicts it reads unknown, until an operator says which one counts.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use floodwatch_client::Board;
use floodwatch_ledger::{Gap, Link, Slot, Stored, Write};
use floodwatch_model::names::{RegionName, ZoneName};
use floodwatch_model::status::{RegionStatus, Statuses};
use floodwatch_model::time::{LEASE, Mono, Now};
use floodwatch_model::topology::Topology;
use floodwatch_node::{Feed, Shipment};
use floodwatch_server::shared::{Head, Skip};

use super::chain::Fit;
use super::copy::Copy;
use super::orders::ZoneOrders;
use super::view::ZoneView;

/// Why a server's stream is of no use for now.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HangUp {
    #[error("another server is further on with the same history")]
    Behind,
    #[error("it serves another ledger")]
    OtherLedger,
    #[error(
        "its history contradicts this hub's copy. Rebuild the zone from the copy, or move the copy away and restart the hub"
    )]
    Contradicts,
    #[error("its ledger was written by a later release: upgrade this hub")]
    LaterRelease,
}

/// A read of the zone's head that is under way.
#[derive(Clone, Copy, Debug)]
pub struct Ticket {
    pub began: Mono,
    /// The number of the copy's last slot at that time.
    pub copied: u64,
}

/// Statuses that wait for their slot.
struct Told {
    server: usize,
    arrived: Now,
    head: Link,
    statuses: Statuses,
}

pub struct Replica {
    zone: ZoneName,
    place: usize,
    /// The last that the zone has listed.
    regions: BTreeSet<RegionName>,
    topology: Option<Arc<Topology>>,
    copy: Copy,
    told: VecDeque<Told>,
    board: Board,
    /// The time at the last read: this machine's, as far as the reads have allowed that.
    clock: Option<Now>,
    /// When a server was last heard, and the number of its newest slot.
    heard: Option<(Mono, u64)>,
    /// What stands in the way, if that is more than silence.
    obstacle: Option<String>,
    /// Reads that wait for a slot: when each began, and that slot's number.
    reads: Vec<(Mono, u64)>,
    fresh_as_of: Option<Mono>,
    view: Option<ZoneView>,
}

impl Replica {
    pub fn open(zone: ZoneName, place: usize, regions: &[RegionName], stored: &Stored) -> Self {
        Self {
            zone,
            place,
            regions: regions.iter().cloned().collect(),
            topology: None,
            copy: Copy::open(stored),
            told: VecDeque::new(),
            board: Board::default(),
            clock: None,
            heard: None,
            obstacle: None,
            reads: Vec::new(),
            fresh_as_of: None,
            view: None,
        }
    }

    /// The number of the slot after which a new stream should begin.
    pub fn received(&self) -> u64 {
        self.copy.chain.head().number
    }

    /// Whether all that it has received is on the disk.
    pub fn is_synced(&self) -> bool {
        self.copy.is_synced()
    }

    /// Whether it takes more shipments now.
    pub fn has_room(&self) -> bool {
        self.copy.has_room()
    }

    pub fn on_topology(&mut self, topology: Arc<Topology>) {
        self.regions.extend(topology.regions().iter().cloned());
        self.topology = Some(topology);
    }

    /// The server has accepted a stream that was requested at `asked`.
    pub fn on_connected(&mut self, server: usize, asked: Mono) {
        self.told.retain(|told| told.server != server);
        self.board.on_connected(server, asked);
    }

    /// A server has turned this hub away. Readers are told why, unless another server serves it.
    pub fn on_refused(&mut self, why: String) {
        self.obstacle = Some(why);
    }

    pub fn on_shipment(&mut self, arrived: Now, server: usize, shipment: Shipment) -> Result<(), HangUp> {
        let Shipment { ledger, is_confirmed, head, slots, statuses } = shipment;
        if self.copy.is_unreadable {
            return Err(HangUp::LaterRelease);
        }
        // Another ledger takes over only with a quorum, from one without, and only if it goes on from this copy.
        let is_own = Some(ledger) == self.copy.ledger;
        if !is_own && (!is_confirmed || self.board.is_in_touch(arrived)) {
            self.heard = Some((arrived.mono, 0)).filter(|_| !self.is_talking(arrived.mono)).or(self.heard);
            return Err(HangUp::OtherLedger);
        }
        let mut links = slots.iter().flat_map(|slot| [slot.prev(), slot.link()]).chain([head]);
        let is_shorter = !is_own && head.number <= self.received() && self.copy.ledger.is_some();
        if is_shorter || links.any(|link| self.copy.chain.fit(link) == Fit::Contradicts) {
            self.obstacle = is_confirmed.then(|| HangUp::Contradicts.to_string()).or(self.obstacle.take());
            return Err(HangUp::Contradicts);
        }
        let before = self.received();
        slots.into_iter().for_each(|slot| self.copy.push(ledger, slot));
        let farthest = self.heard.filter(|_| self.is_talking(arrived.mono)).map_or(0, |(_, head)| head);
        self.heard = Some((arrived.mono, head.number.max(farthest)));
        match statuses.filter(|_| self.copy.chain.fit(head) == Fit::Held && Some(ledger) == self.copy.ledger)
        {
            Some(statuses) => self.told.push_back(Told { server, arrived, head, statuses }),
            // A long history crosses the link only once.
            None if self.received() == before => return Err(HangUp::Behind),
            None => {}
        }
        while self.told.pop_front_if(|told| arrived.mono.since(told.arrived.mono) >= LEASE).is_some() {}
        Ok(())
    }

    /// A server with a quorum has said how to get past the next slot, which every server has lost.
    pub fn on_skip(&mut self, now: Now, skip: Skip) {
        if Some(skip.checkpoint.members.ledger) == self.copy.ledger || !self.board.is_in_touch(now) {
            self.copy.skip(skip);
        }
    }

    pub fn holes(&self) -> &[Gap] {
        &self.copy.holes
    }

    pub fn on_mended(&mut self, slots: Vec<Slot>) {
        self.copy.mend(slots);
    }

    /// Call [`Self::on_synced`] once it is durable. There is one write at a time.
    pub fn take_write(&mut self) -> Option<Write> {
        self.copy.take_write()
    }

    pub fn on_synced(&mut self) {
        let earlier = self.copy.mirror.ledger;
        self.copy.on_synced();
        if earlier.is_some() && earlier != self.copy.mirror.ledger {
            (self.board, self.reads, self.fresh_as_of) = Default::default();
        }
    }

    /// A server with a quorum has answered a read.
    pub fn on_read(&mut self, arrived: Now, ticket: Ticket, Head { ledger, link, now_ms, .. }: Head) {
        let latest = now_ms + arrived.mono.since(ticket.began);
        self.clock = Some(Now { wall: self.in_zone(arrived).wall.clamp(now_ms, latest), ..arrived });
        if Some(ledger) != self.copy.mirror.ledger {
            return;
        }
        if link.number < ticket.copied || self.copy.chain.fit(link) == Fit::Contradicts {
            self.obstacle = Some(HangUp::Contradicts.to_string());
            return;
        }
        self.reads.retain(|&(began, _)| ticket.began.since(began) < 2 * LEASE);
        self.reads.push((ticket.began, link.number));
    }

    /// The last view has every slot that the zone had at this time.
    pub fn fresh_as_of(&self) -> Option<Mono> {
        self.fresh_as_of
    }

    /// When to call [`Self::poll_view`], if that is before the next tick.
    pub fn due(&self) -> Option<Mono> {
        self.copy.mirror.due()
    }

    /// Call it after the other calls, and at each tick. The first call always gives a view.
    pub fn poll_view(&mut self, now: Now) -> Option<ZoneView> {
        let (synced, ledger) =
            (self.copy.mirror.head().number, self.copy.mirror.ledger.map(|id| id.to_string()));
        let (due, waiting) =
            std::mem::take(&mut self.told).into_iter().partition(|told| told.head.number <= synced);
        self.told = waiting;
        for Told { server, arrived, statuses, .. } in VecDeque::into_iter(due) {
            if statuses.ledger == ledger {
                self.board.on_statuses(self.in_zone(arrived), server, &statuses);
            }
        }
        let now = self.in_zone(now);
        let trouble = self.trouble(now);
        let statuses = match &trouble {
            Some(why) => self.regions.iter().map(|region| self.copy.mirror.unvouched(region, why)).collect(),
            None => self.vouched_statuses(now),
        };
        let now_ms = self.board.time(now).unwrap_or(now.wall);
        let feed = self.copy.mirror.publish(now.mono, statuses, now_ms, trouble.is_none());
        let shown = feed.as_ref().or(self.view.as_ref().map(|view| &view.feed));
        if let Some(shown) =
            shown.filter(|feed| feed.is_confirmed() && feed.ledger() == self.copy.mirror.ledger)
        {
            let done = self.reads.extract_if(.., |&mut (_, slot)| slot <= shown.last_slot());
            self.fresh_as_of = done.map(|(began, _)| began).max().max(self.fresh_as_of);
        }
        self.view = Some(self.next_view(feed?, trouble));
        self.view.clone()
    }

    /// A new stream's first statuses may come late, and the board would then let this machine's clock end every lease.
    fn in_zone(&self, now: Now) -> Now {
        let Some(then) = self.clock else { return now };
        Now { wall: then.wall + now.mono.since(then.mono) - then.mono.since(now.mono), ..now }
    }

    fn is_talking(&self, now: Mono) -> bool {
        self.heard.is_some_and(|(at, _)| now.since(at) < LEASE)
    }

    /// Why the zone's statuses cannot be shown.
    fn trouble(&mut self, now: Now) -> Option<String> {
        let zone = &self.zone;
        if self.copy.is_unreadable {
            return Some(format!("zone {zone}: {}", HangUp::LaterRelease));
        }
        if self.board.is_in_touch(now) {
            self.obstacle = None;
            return None;
        }
        Some(match (self.heard.filter(|_| self.is_talking(now.mono)), &self.obstacle) {
            (Some((_, head)), _) if head > self.copy.mirror.head().number => self.catching_up(),
            (_, Some(obstacle)) => format!("zone {zone}: {obstacle}"),
            (Some(_), None) => format!("the servers of zone {zone} that this hub reaches have no quorum"),
            (None, None) => format!("zone {zone} is out of this hub's reach"),
        })
    }

    fn catching_up(&self) -> String {
        format!("this hub is catching up with zone {}", self.zone)
    }

    fn vouched_statuses(&mut self, now: Now) -> Vec<RegionStatus> {
        let statuses = self.board.statuses(now);
        self.regions = statuses.iter().map(|status| status.region.clone()).collect();
        let checked = |status: RegionStatus| {
            let seq = self.copy.mirror.state().region(&status.region).head().map(|head| head.seq);
            match status.seq == seq && status.alarm_open.is_some() {
                true => status,
                false => self.copy.mirror.unvouched(&status.region, &self.catching_up()),
            }
        };
        statuses.into_iter().map(checked).collect()
    }

    /// It shares with the last view all that has not changed.
    fn next_view(&self, feed: Arc<Feed>, trouble: Option<String>) -> ZoneView {
        let (state, last) = (self.copy.mirror.state(), self.view.as_ref());
        let open = match last.filter(|last| last.feed.cursor() == feed.cursor()) {
            Some(unchanged) => unchanged.open.clone(),
            None => self.copy.mirror.open_attacks().map(Arc::new),
        };
        let orders = last.map(|last| &last.orders).filter(|orders| orders.are_those_of(state));
        let maintenance = last.filter(|last| *last.maintenance == *state.maintenance());
        // Only a zone that is heard can be known not to watch.
        let topology = self.topology.as_ref().filter(|_| trouble.is_none());
        let unwatched =
            topology.map(|topology| self.copy.mirror.unwatched(topology, feed.statuses().now_ms).into());
        ZoneView {
            name: self.zone.clone(),
            place: self.place,
            last_epoch: state.regions().filter_map(|(_, region)| Some(region.head()?.epoch)).max(),
            trouble,
            fresh_as_of: self.fresh_as_of,
            is_timed: self.clock.is_some(),
            open,
            orders: orders.cloned().unwrap_or_else(|| ZoneOrders::of(state).into()),
            maintenance: maintenance
                .map_or_else(|| state.maintenance().clone().into(), |it| it.maintenance.clone()),
            maintenance_writes: maintenance
                .map_or_else(|| state.maintenance_writes().into(), |it| it.maintenance_writes.clone()),
            unwatched: unwatched.or(last.map(|last| last.unwatched.clone())).unwrap_or_default(),
            configuration_digest: state.revision().map(|revision| revision.digest),
            feed,
        }
    }
}
