//! All that a hub may tell readers at one moment, as one immutable value.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use floodwatch_model::attack::Unwatched;
use floodwatch_model::base::Write;
use floodwatch_model::names::{RegionName, VantageId, ZoneName};
use floodwatch_model::status::{RegionStatus, Status, Statuses};
use floodwatch_model::time::{Epoch, Mono, Now, UnixMs};
use floodwatch_node::{Cursors, Feed, OpenAttacks, Shared};
use floodwatch_record::Schedule;

use super::orders::{OrderBook, ZoneOrders};

/// One zone, as of one synced slot.
#[derive(Clone)]
pub struct ZoneView {
    pub name: ZoneName,
    /// As in the hub's file. Unlike its index, it stays when other zones come and go.
    pub(super) place: usize,
    /// It is confirmed while the hub hears a server with a quorum. It may still be a moment behind.
    pub feed: Arc<Feed>,
    /// Why the feed is not confirmed.
    pub trouble: Option<String>,
    /// The feed has every slot that the zone had at this time.
    pub fresh_as_of: Option<Mono>,
    /// Whether the zone has told this run of the hub its time.
    pub(super) is_timed: bool,
    /// Of the copy's newest verdict.
    pub(super) last_epoch: Option<Epoch>,
    /// None until the hub has copied a slot.
    pub open: Option<Arc<OpenAttacks>>,
    pub(super) orders: Arc<ZoneOrders>,
    pub maintenance: Arc<Schedule>,
    pub maintenance_writes: Arc<BTreeMap<VantageId, Write>>,
    pub unwatched: Arc<[Unwatched]>,
    /// Of the version that the copy names.
    pub configuration_digest: Option<[u8; 32]>,
}

pub struct View {
    /// Sorted by name.
    pub zones: Vec<Arc<ZoneView>>,
    pub orders: Arc<OrderBook>,
    pub made: Now,
    statuses: OnceLock<Arc<Shared<Statuses>>>,
}

/// A view, as one request may use it.
pub struct Reading {
    pub view: Arc<View>,
    /// When the request began.
    pub began: Mono,
    /// For each zone, whether the view has all that the zone had shown by then.
    pub is_fresh: Vec<bool>,
}

impl ZoneView {
    /// The zone's own time, which is this machine's unless that is far off.
    pub fn time(&self, now: Now) -> UnixMs {
        self.feed.statuses().now_ms + now.mono.since(self.feed.made())
    }

    /// The id in the zone of the newest order that the copy has, or 0.
    pub fn last_order(&self) -> u64 {
        self.orders.source.last_id()
    }

    /// Its feed for a reader who may know more than the hub does.
    pub(super) fn doubted(&self) -> Arc<Feed> {
        match self.feed.is_confirmed() {
            true => {
                self.feed.doubted(&format!("zone {} has not answered this hub in time", self.name)).into()
            }
            false => self.feed.clone(),
        }
    }
}

impl View {
    pub fn new(now: Now, zones: Vec<ZoneView>) -> Self {
        let zones: Vec<_> = zones.into_iter().map(Arc::new).collect();
        Self { orders: OrderBook::of(&zones).into(), zones, made: now, statuses: OnceLock::new() }
    }

    /// The same, with a newer view of one zone.
    pub fn with(&self, now: Now, index: usize, zone: ZoneView) -> Self {
        let mut zones = self.zones.clone();
        let has_same_orders = Arc::ptr_eq(&zones[index].orders, &zone.orders)
            && zones[index].trouble.is_none() == zone.trouble.is_none();
        zones[index] = zone.into();
        let orders = if has_same_orders { self.orders.clone() } else { OrderBook::of(&zones).into() };
        Self { zones, orders, made: now, statuses: OnceLock::new() }
    }

    /// A region that has left the configuration keeps its history, unless another zone has taken its name.
    pub fn zone_of(&self, region: &RegionName) -> Option<usize> {
        let mut feeds = self.zones.iter().map(|zone| &zone.feed);
        let listing =
            feeds.clone().position(|feed| feed.statuses().regions.iter().any(|own| own.region == *region));
        listing.or_else(|| feeds.position(|feed| feed.head(region) > 0))
    }

    /// The median of the times of the zones that are heard, so that no one zone's wrong clocks end another's leases.
    /// If none is, it goes by those that were. This machine's clock breaks a tie.
    pub fn known_time(&self, now: Now) -> Option<UnixMs> {
        let is_alone = !self.zones.iter().any(|zone| zone.feed.is_confirmed());
        let heard = self.zones.iter().filter(|zone| zone.feed.is_confirmed() || is_alone && zone.is_timed);
        let mut times: Vec<_> = heard.map(|zone| zone.time(now)).collect();
        times.first()?;
        times.extend(times.len().is_multiple_of(2).then_some(now.wall));
        times.sort_unstable();
        Some(times[times.len() / 2])
    }

    pub fn time(&self, now: Now) -> UnixMs {
        self.known_time(now).unwrap_or(now.wall)
    }

    /// It changes when any zone's does. None until the hub has a copy of every zone.
    pub fn ledger(&self) -> Option<String> {
        let mut hasher = blake3::Hasher::new();
        for zone in &self.zones {
            hasher.update(&zone.feed.ledger()?.0);
        }
        Some(hex::encode(&hasher.finalize().as_bytes()[..16]))
    }

    /// A stream that is resumed from this carries every verdict that the view lacks.
    pub fn cursors(&self) -> Cursors {
        let parts: Vec<_> = self.zones.iter().filter_map(|zone| zone.feed.cursor()).collect();
        Cursors { others_from: (parts.len() < self.zones.len()).then_some(Epoch(0)), parts }
    }

    /// Those of the zones' own feeds. They are put together once for all the streams that are in step.
    pub fn statuses(&self) -> &Arc<Shared<Statuses>> {
        let own = || self.zones.iter().map(|zone| &***zone.feed.statuses());
        self.statuses.get_or_init(|| Shared::new(self.join(self.made, own())))
    }

    /// `parts` has the statuses of each zone. Each lease ends by its own zone's time at the latest.
    pub(super) fn join<'a>(&self, now: Now, parts: impl Iterator<Item = &'a Statuses>) -> Statuses {
        let (now_ms, mut regions) = (self.time(now), Vec::new());
        for (zone, statuses) in self.zones.iter().zip(parts) {
            let shortened = |until: UnixMs| until.min(now_ms + until.since(zone.time(now)));
            regions.extend(statuses.regions.iter().map(|own| match own.valid_until_ms.map(shortened) {
                Some(until) if until <= now_ms => unknown(own.clone(), "the lease ran out"),
                valid_until_ms => RegionStatus { valid_until_ms, ..own.clone() },
            }));
        }
        regions.sort_by(|a, b| a.region.cmp(&b.region));
        regions.dedup_by(|twin, kept| {
            let is_twin = twin.region == kept.region;
            if is_twin {
                let alarm_open = [twin.alarm_open, kept.alarm_open].contains(&Some(true)).then_some(true);
                let own = RegionStatus { seq: None, epoch: None, alarm_open, ..kept.clone() };
                *kept = unknown(own, "two zones have a region of this name: rename one");
            }
            is_twin
        });
        let copied = || self.zones.iter().map(|zone| zone.feed.statuses()).filter(|own| own.ledger.is_some());
        let zone_ledgers = copied().filter_map(|own| own.ledger.clone()).collect();
        let zone_regions =
            copied().map(|own| own.regions.iter().map(|it| it.region.clone()).collect()).collect();
        Statuses { regions, now_ms, ledger: self.ledger(), zone_ledgers, zone_regions }
    }
}

fn unknown(status: RegionStatus, why: &str) -> RegionStatus {
    RegionStatus {
        status: Status::Unknown,
        reason: Some(why.into()),
        valid_until_ms: None,
        calm_as_of_ms: None,
        ..status
    }
}

impl Reading {
    /// The answer to `GET /v1/regions`.
    pub fn statuses(&self, now: Now) -> Statuses {
        let feeds: Vec<_> = (0..self.view.zones.len()).map(|zone| self.feed(zone)).collect();
        self.view.join(now, feeds.iter().map(|feed| &***feed.statuses()))
    }

    /// It is confirmed only if it is fresh.
    pub fn feed(&self, index: usize) -> Arc<Feed> {
        let zone = &self.view.zones[index];
        if self.is_fresh[index] { zone.feed.clone() } else { zone.doubted() }
    }

    /// Those of these zones that may have more than the view has.
    pub fn missed(&self, zones: impl IntoIterator<Item = usize>) -> Vec<ZoneName> {
        let stale = zones.into_iter().filter(|&zone| !self.is_fresh[zone]);
        stale.map(|zone| self.view.zones[zone].name.clone()).collect()
    }
}
