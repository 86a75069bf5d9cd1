//! Everything that `/metrics` shows. `docs/api.md` lists the same names.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::time::Instant;

use floodwatch_config::Configuration;
use floodwatch_model::attack::Vector;
use floodwatch_model::link::Abstention;
use floodwatch_model::names::{CellName, RegionName, ServerName};
use floodwatch_model::run::{Size, VectorSet};
use floodwatch_model::status::{Status, Statuses};
use floodwatch_model::time::UnixMs;
use floodwatch_model::view::{CellView, VantageState, VantageView};
use floodwatch_model::wire::DropReason;
use parking_lot::Mutex;
use prometheus_client::encoding::prometheus_text;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};
use rustc_hash::FxHashMap;

use crate::deaf::DeafCells;
use crate::disk::Fullness;
use crate::gate::GateMetrics;

pub type Labelled<M> = Family<Vec<(&'static str, String)>, M>;

pub struct Metrics {
    /// Locked for a whole scrape.
    registry: Mutex<Registry>,
    pub ingest: IngestMetrics,
    pub disk: DiskMetrics,
    pub attacks: AttackMetrics,
    pub peer_gate: GateMetrics,
    pub api_gate: GateMetrics,
    pub foreign_datagrams: Counter,
    pub certificate_expiry: Gauge,
    pub peer_certificate_expiry: Gauge,
    pub subscribers: Gauge,
    pub access_refused: Counter,
    revision: Gauge,
    version: Gauge,
    pub recorder_busy_seconds: Gauge<f64, AtomicU64>,
    pub recorder_dropped: Counter,
    ready: Gauge,
    link_up: Labelled<Gauge>,
    link_conflict: Labelled<Gauge>,
    link_dropped: Labelled<Counter>,
    link_strained: Labelled<Gauge>,
    link_detoured: Labelled<Counter>,
    statuses: StatusMetrics,
    cell_vantages: Labelled<Gauge>,
    deaf: Mutex<DeafCells>,
    cell_deaf: Labelled<Gauge>,
    cell_maintenance: Labelled<Gauge>,
    cell_slow: Labelled<Gauge>,
    cell_suspects: Labelled<Gauge>,
    cell_unconfirmed: Labelled<Gauge>,
}

pub struct StatusMetrics {
    region_status: Labelled<Gauge>,
    region_alarm_open: Labelled<Gauge>,
    region_cached_only: Labelled<Gauge>,
    region_unconfirmed: Labelled<Gauge>,
    region_seq: Labelled<Gauge>,
}

#[derive(Clone)]
pub struct IngestMetrics {
    pub accepted: Counter,
    /// Indexed by `DropReason`.
    pub dropped: [Counter; DropReason::ALL.len()],
    pub overflowed: Counter,
    pub notes: Counter,
    pub thinned: Counter,
    pub senders_behind: Gauge,
    all_dropped: Labelled<Counter>,
}

#[derive(Clone)]
pub struct DiskMetrics {
    pub write_seconds: Histogram,
    pub full: Fullness,
    pub free_bytes: Gauge,
    pub size_bytes: Gauge,
    pub damage_found: Counter,
    pub damage_repaired: Counter,
    pub slots_missing: Gauge,
}

/// By region and by vector. Victims and customers are too many to be labels.
pub struct AttackMetrics {
    open: Labelled<Gauge>,
    pps: Labelled<Gauge>,
    bps: Labelled<Gauge>,
    largest_bps: Labelled<Gauge>,
    reported_pps: Labelled<Gauge>,
    reported_bps: Labelled<Gauge>,
    largest_reported_bps: Labelled<Gauge>,
    by_vector: Labelled<Gauge>,
    /// Those of the last sample, which a scrape shows.
    sampled: Mutex<(BTreeMap<RegionName, RegionTotals>, BTreeMap<Vector, i64>)>,
}

#[derive(Clone, Copy, Default)]
struct RegionTotals {
    count: u64,
    sum: Size,
    largest: Size,
}

#[derive(Clone)]
pub struct LinkMetrics {
    pub up: Gauge,
    pub conflict: Gauge,
    pub dropped: Counter,
    pub strained: Gauge,
    pub detoured: Counter,
}

impl Metrics {
    pub fn new(cluster: &str) -> Self {
        let mut registry = Registry::with_prefix("floodwatch");
        let r = &mut registry;
        let named: Gauge = get(
            &add(r, "cluster_info", "The name in cluster.toml, which tells zones apart"),
            &[("name", cluster)],
        );
        named.set(1);
        let revision: Gauge = add(r, "config_revision", "The revision of cluster.toml in use");
        let version: Gauge = add(r, "config_version", "The version of the configuration in use");
        let open = add(r, "connections", "Open incoming TCP connections");
        let refused = add(r, "connections_refused", "Connections closed at once for being over a limit");
        let gate = |port| GateMetrics {
            open: get(&open, &[("port", port)]),
            refused: get(&refused, &[("port", port)]),
        };
        Self {
            ingest: IngestMetrics::new(r),
            disk: DiskMetrics::new(r),
            attacks: AttackMetrics::new(r),
            peer_gate: gate("peer"),
            api_gate: gate("api"),
            foreign_datagrams: add(r, "peer_datagrams_refused", "Datagrams on the peer port from no peer"),
            certificate_expiry: add(r, "api_certificate_expiry_seconds", "In Unix time, or 0 without TLS"),
            peer_certificate_expiry: add(
                r,
                "peer_certificate_expiry_seconds",
                "In Unix time, or 0 without TLS",
            ),
            subscribers: add(r, "subscribers", "Open event streams"),
            access_refused: add(r, "access_refused", "Requests refused for their token or role"),
            recorder_busy_seconds: add(
                r,
                "recorder_busy_seconds",
                "How long the recorder has been at its round",
            ),
            recorder_dropped: add(r, "recorder_dropped", "News of floods that the recorder had no room for"),
            ready: add(r, "ready", "1 if caught up and backed by a majority of the ledger"),
            link_up: add(r, "link_up", "1 if the link to the peer is up"),
            link_conflict: add(r, "link_conflict", "1 if the peer's configuration conflicts with this one"),
            link_dropped: add(r, "link_messages_dropped", "Messages lost to a link that was down or full"),
            link_strained: add(r, "link_strained", "1 while full datagrams do not reach the peer"),
            link_detoured: add(r, "link_messages_detoured", "Messages that came from the peer by UDP"),
            statuses: StatusMetrics::new(r),
            cell_vantages: add(r, "cell_vantages", "Vantages in each state, by this server's judge"),
            deaf: Mutex::default(),
            cell_deaf: add(r, "cell_deaf", "1 if this judge has heard none of the cell for 10 s"),
            cell_maintenance: add(r, "cell_maintenance", "Vantages that are out of service"),
            cell_slow: add(r, "cell_slow", "Vantages whose exports arrive, but too late to show calm"),
            cell_suspects: add(r, "cell_suspects", "Vantages that persistently contradict their cell"),
            cell_unconfirmed: add(r, "cell_unconfirmed", "1 during a flood with too few witnesses"),
            revision,
            version,
            registry: registry.into(),
        }
    }

    pub fn link(&self, peer: &ServerName) -> LinkMetrics {
        let labels = [("peer", peer.as_str())];
        LinkMetrics {
            up: get(&self.link_up, &labels),
            conflict: get(&self.link_conflict, &labels),
            dropped: get(&self.link_dropped, &labels),
            strained: get(&self.link_strained, &labels),
            detoured: get(&self.link_detoured, &labels),
        }
    }

    /// Of a server that has left the cluster, so that no alert fires for it.
    pub fn forget_link(&self, peer: &ServerName) {
        let labels = vec![("peer", peer.to_string())];
        _ = [&self.link_up, &self.link_conflict, &self.link_strained].map(|family| family.remove(&labels));
        _ = [&self.link_dropped, &self.link_detoured].map(|family| family.remove(&labels));
    }

    /// `pulse` is the time and the readiness, if the main loop has just answered. Its last statuses may be from before
    /// a pause, so they count only within their leases.
    pub fn scrape(&self, statuses: Option<&Statuses>, pulse: Option<(UnixMs, bool)>) -> String {
        let (now, is_ready) = pulse.unzip();
        let (registry, mut text) = (self.registry.lock(), String::new());
        statuses.inspect(|statuses| self.statuses.set(statuses, now));
        self.attacks.show();
        self.ready.set((is_ready == Some(true)).into());
        prometheus_text::encode(&mut text, &registry).expect("writing to a string cannot fail");
        text
    }

    /// Both numbers are 0 until the server has a version of the ledger.
    pub fn set_configuration(&self, running: Option<&Configuration>) {
        self.revision.set(running.map_or(0, Configuration::revision) as i64);
        self.version.set(running.map_or(0, Configuration::version) as i64);
    }

    /// At each revision, since this server may no longer judge them. Those that it does are back in a moment.
    pub fn forget_cells(&self) {
        let Self {
            cell_vantages,
            cell_deaf,
            cell_maintenance,
            cell_slow,
            cell_suspects,
            cell_unconfirmed,
            ..
        } = self;
        [cell_vantages, cell_deaf, cell_maintenance, cell_slow, cell_suspects, cell_unconfirmed]
            .into_iter()
            .for_each(Family::clear);
    }

    pub fn set_states(&self, cell: &CellName, states: &[VantageView]) {
        let out = states.iter().filter(|view| view.state == VantageState::Maintenance).count();
        get(&self.cell_maintenance, &[("cell", cell.as_str())]).set(out as i64);
        let slow = states.iter().filter(|view| view.why == Some(Abstention::Slow)).count();
        get(&self.cell_slow, &[("cell", cell.as_str())]).set(slow as i64);
    }

    pub fn set_view(&self, view: &CellView) {
        let (region, cell) = (("region", view.region.as_str()), ("cell", view.cell.as_str()));
        for (state, count) in
            [("calm", view.calm), ("anomalous", view.anomalous), ("late", view.late), ("silent", view.silent)]
        {
            get(&self.cell_vantages, &[region, cell, ("state", state)]).set(count.into());
        }
        get(&self.cell_deaf, &[region, cell]).set(self.deaf.lock().on_view(Instant::now(), view).into());
        get(&self.cell_suspects, &[region, cell]).set(view.suspect_count.into());
        get(&self.cell_unconfirmed, &[region, cell]).set(view.unconfirmed.is_some().into());
    }
}

impl DiskMetrics {
    pub fn new(r: &mut Registry) -> Self {
        let write_seconds = Histogram::new(exponential_buckets(0.00025, 4.0, 8));
        r.register("disk_write_seconds", "Time to write and sync one batch", write_seconds.clone());
        Self {
            write_seconds,
            full: Fullness::shown_by(add(r, "disk_full", "1 while a write waits for space")),
            free_bytes: add(r, "disk_free_bytes", "Room left on the file system of the ledger"),
            size_bytes: add(r, "disk_size_bytes", "The size of that file system"),
            damage_found: add(r, "disk_damage_found", "Pieces of the ledger that failed their checksum"),
            damage_repaired: add(r, "disk_damage_repaired", "Damaged pieces that were written again"),
            slots_missing: add(
                r,
                "disk_slots_missing",
                "Slots still to come from peers, and at least 1 until their other stores are copied",
            ),
        }
    }
}

impl StatusMetrics {
    pub fn new(r: &mut Registry) -> Self {
        Self {
            region_status: add(r, "region_status", "1 for the region's status, 0 for the others"),
            region_alarm_open: add(r, "region_alarm_open", "1 if the newest known verdict is an attack"),
            region_cached_only: add(
                r,
                "region_cached_only",
                "1 if it is unknown only because its routers export cached flows",
            ),
            region_unconfirmed: add(r, "region_unconfirmed", "Floods that too few routers show to confirm"),
            region_seq: add(r, "region_seq", "The seq of the newest confirmed verdict"),
        }
    }

    pub fn set(&self, statuses: &Statuses, now: Option<UnixMs>) {
        // A region that a new revision has dropped must not keep its last status.
        for family in
            [&self.region_status, &self.region_alarm_open, &self.region_cached_only, &self.region_unconfirmed]
        {
            family.clear();
        }
        for status in &statuses.regions {
            let region = ("region", status.region.as_str());
            let is_current = now.zip(status.valid_until_ms).is_some_and(|(now, until)| now < until);
            let reads = if is_current { status.status } else { Status::Unknown };
            get(&self.region_unconfirmed, &[region]).set(status.unconfirmed.len() as i64);
            for (name, one) in
                [("attack", Status::Attack), ("clear", Status::Clear), ("unknown", Status::Unknown)]
            {
                get(&self.region_status, &[region, ("status", name)]).set((reads == one).into());
            }
            get(&self.region_alarm_open, &[region]).set((status.alarm_open == Some(true)).into());
            get(&self.region_cached_only, &[region]).set(status.cached_only.into());
            if let Some(seq) = status.seq {
                get(&self.region_seq, &[region]).set(seq as i64);
            }
        }
    }
}

impl AttackMetrics {
    pub fn new(r: &mut Registry) -> Self {
        Self {
            open: add(r, "attacks_open", "Open attacks"),
            pps: add(r, "attacks_pps", "Packets a second in the open attacks"),
            bps: add(r, "attacks_bps", "Bits a second in the open attacks"),
            largest_bps: add(r, "attacks_largest_bps", "Bits a second in the largest open attack"),
            reported_pps: add(r, "attacks_reported_pps", "Packets a second that their entrances report"),
            reported_bps: add(r, "attacks_reported_bps", "Bits a second that their entrances report"),
            largest_reported_bps: add(
                r,
                "attacks_largest_reported_bps",
                "The most bits a second that one attack's entrances report",
            ),
            by_vector: add(r, "attacks_by_vector", "Open attacks that have used the vector"),
            sampled: Mutex::default(),
        }
    }

    /// A server that cannot tell gives no regions, and so shows no figure in place of a wrong one.
    pub fn set<'a>(
        &self,
        regions: &[RegionName],
        open: impl IntoIterator<Item = (&'a RegionName, Size, VectorSet)>,
    ) {
        let mut totals = BTreeMap::from_iter(regions.iter().map(|it| (it.clone(), RegionTotals::default())));
        let (mut by_set, mut by_vector) = (FxHashMap::<VectorSet, i64>::default(), BTreeMap::new());
        for (region, size, vectors) in open {
            if let Some(own) = totals.get_mut(region) {
                *own = RegionTotals {
                    count: own.count + 1,
                    sum: own.sum + size,
                    largest: own.largest.max(size),
                };
            }
            *by_set.entry(vectors).or_default() += 1;
        }
        for (vectors, count) in by_set {
            vectors.iter().for_each(|vector| *by_vector.entry(vector).or_default() += count);
        }
        *self.sampled.lock() = (totals, by_vector);
    }

    pub fn show(&self) {
        let (totals, by_vector) = &*self.sampled.lock();
        let by_region = [
            &self.open,
            &self.pps,
            &self.bps,
            &self.largest_bps,
            &self.reported_pps,
            &self.reported_bps,
            &self.largest_reported_bps,
        ];
        by_region.into_iter().chain([&self.by_vector]).for_each(Family::clear);
        for (region, &RegionTotals { count, sum: Size { sure, reported }, largest }) in totals {
            let figures = [
                count,
                sure.pps,
                sure.bps,
                largest.sure.bps,
                reported.pps,
                reported.bps,
                largest.reported.bps,
            ];
            for (family, figure) in by_region.into_iter().zip(figures) {
                get(family, &[("region", region.as_str())]).set(figure.try_into().unwrap_or(i64::MAX));
            }
        }
        for (vector, &count) in by_vector {
            let name = serde_json::to_value(vector).unwrap_or_default();
            get(&self.by_vector, &[("vector", name.as_str().unwrap_or_default())]).set(count);
        }
    }
}

impl IngestMetrics {
    fn new(r: &mut Registry) -> Self {
        let all_dropped =
            add(r, "reports_dropped", "Datagrams that counted for nothing, and who dropped them");
        Self {
            accepted: add(r, "reports_accepted", "Reports that a judge counted"),
            dropped: DropReason::ALL
                .map(|why| get(&all_dropped, &[("reason", why.label()), ("by", "server")])),
            overflowed: get(&all_dropped, &[("reason", "overflow"), ("by", "kernel")]),
            notes: add(r, "notes_sent", "Notes sent back to vantages"),
            thinned: add(r, "samples_thinned", "Relayed samples that overload made an owner thin out"),
            senders_behind: add(
                r,
                "senders_behind",
                "Running collectors and vantages with an older revision",
            ),
            all_dropped,
        }
    }

    pub fn filtered(&self, reason: DropReason) -> Counter {
        get(&self.all_dropped, &[("reason", reason.label()), ("by", "kernel")])
    }
}

pub fn add<M: Metric + Clone + Default>(registry: &mut Registry, name: &str, help: &str) -> M {
    let metric = M::default();
    registry.register(name, help, metric.clone());
    metric
}

pub fn get<M: Clone + Default>(family: &Labelled<M>, labels: &[(&'static str, &str)]) -> M {
    family.get_or_create_owned(&labels.iter().map(|&(key, value)| (key, value.to_owned())).collect())
}

#[test]
fn a_clear_from_before_a_pause_is_scraped_as_unknown() {
    let region = serde_json::json!({"region": "r0", "status": "clear", "valid_until_ms": 2000});
    let statuses = serde_json::from_value(serde_json::json!({"regions": [region], "now_ms": 1100})).unwrap();
    let is_clear = |now| {
        Metrics::new("test")
            .scrape(Some(&statuses), Some((UnixMs(now), true)))
            .contains(r#"status="clear"} 1"#)
    };
    assert_eq!([1999, 2000].map(is_clear), [true, false]);
}
