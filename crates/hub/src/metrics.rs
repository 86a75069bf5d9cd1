//! Everything that a hub's `/metrics` shows. A name that a server has too means the same here.

use floodwatch_model::attack::Attack;
use floodwatch_model::names::RegionName;
use floodwatch_model::status::Statuses;
use floodwatch_server::shared::{AttackMetrics, DiskMetrics, GateMetrics, Labelled, StatusMetrics, add, get};
use parking_lot::Mutex;
use prometheus_client::encoding::prometheus_text;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::merge::View;

pub struct Metrics {
    /// Locked for a whole scrape.
    registry: Mutex<Registry>,
    pub disk: DiskMetrics,
    pub gate: GateMetrics,
    pub certificate_expiry: Gauge,
    pub subscribers: Gauge,
    pub access_refused: Counter,
    statuses: StatusMetrics,
    attacks: AttackMetrics,
    ready: Gauge,
    zone_up: Labelled<Gauge>,
    zone_slots: Labelled<Gauge>,
    zone_orders_missed: Labelled<Gauge>,
}

impl Metrics {
    pub fn new() -> Self {
        let mut registry = Registry::with_prefix("floodwatch");
        let r = &mut registry;
        let open = add(r, "connections", "Open incoming TCP connections");
        let refused = add(r, "connections_refused", "Connections closed at once for being over a limit");
        Self {
            disk: DiskMetrics::new(r),
            gate: GateMetrics {
                open: get(&open, &[("port", "api")]),
                refused: get(&refused, &[("port", "api")]),
            },
            certificate_expiry: add(r, "api_certificate_expiry_seconds", "In Unix time, or 0 without TLS"),
            subscribers: add(r, "subscribers", "Open event streams"),
            access_refused: add(r, "access_refused", "Requests refused for their token or role"),
            statuses: StatusMetrics::new(r),
            attacks: AttackMetrics::new(r),
            ready: add(r, "ready", "1 if this hub can vouch for some zone"),
            zone_up: add(r, "zone_up", "1 if this hub can vouch for the zone"),
            zone_slots: add(r, "zone_slots", "Slots of the zone's ledger on this hub's disk"),
            zone_orders_missed: add(
                r,
                "zone_orders_missed",
                "Orders that stand in other zones, but not in this one",
            ),
            registry: registry.into(),
        }
    }

    /// `open` has the attacks of these `regions`, whose sizes are known.
    pub fn scrape(
        &self,
        view: &View,
        statuses: &Statuses,
        regions: &[RegionName],
        open: Vec<Attack>,
    ) -> String {
        let (registry, mut text) = (self.registry.lock(), String::new());
        self.statuses.set(statuses, Some(statuses.now_ms));
        self.attacks.set(
            regions,
            open.iter().map(|it| (&it.region, it.size(), it.vectors.iter().copied().collect())),
        );
        self.attacks.show();
        self.ready.set(view.zones.iter().any(|zone| zone.trouble.is_none()).into());
        let orders = view.orders.standing_at(statuses.now_ms);
        for zone in &view.zones {
            let label = [("zone", zone.name.as_str())];
            get(&self.zone_up, &label).set(zone.trouble.is_none().into());
            get(&self.zone_slots, &label).set(zone.feed.last_slot() as i64);
            let missed = orders.iter().filter(|order| order.missed.contains(&zone.name));
            get(&self.zone_orders_missed, &label).set(missed.count() as i64);
        }
        prometheus_text::encode(&mut text, &registry).expect("writing to a string cannot fail");
        text
    }
}
