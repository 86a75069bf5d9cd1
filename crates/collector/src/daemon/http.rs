//! The collector's metrics, and what each of its routers can see.

use std::collections::BTreeMap;
use std::fmt;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};
use floodwatch_model::names::VantageId;
use floodwatch_tracker::Statistics;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, prometheus_text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use serde::Serialize;

use super::shared::Shared;
use super::survey::Survey;
use crate::tracking;

/// About how many samples confirm a flood of a hostile shape.
const SAMPLES_TO_CONFIRM: u32 = 16;
const DEADLINE: Duration = Duration::from_millis(150);

pub(super) fn routes(shared: Arc<Shared>) -> Router {
    Router::new()
        .route("/healthz", get(async || "ok\n"))
        .route("/metrics", get(metrics))
        .route("/routers", get(routers))
        .with_state(shared)
}

#[derive(Serialize)]
struct RouterAnswer {
    vantage: VantageId,
    name: Option<String>,
    exporter: Option<IpAddr>,
    state: &'static str,
    reason: Option<&'static str>,
    #[serde(flatten)]
    export: Option<Export>,
}

#[derive(Serialize)]
struct Export {
    format: &'static str,
    is_cached: bool,
    sampling_rate: u32,
    samples_per_s: u64,
    delay_ms: u64,
    smallest_flood_pps_in_deadline: Option<u64>,
    smallest_flood_pps_in_5_s: Option<u64>,
}

async fn routers(State(shared): State<Arc<Shared>>) -> Json<BTreeMap<&'static str, Vec<RouterAnswer>>> {
    let routers = Survey::of(&shared).routers.into_iter().map(|router| {
        let ((state, reason), entry) = (router.state.words(), router.entry);
        let export = router.description.map(|seen| {
            let smallest = |time| seen.smallest_flood_pps(SAMPLES_TO_CONFIRM, time).map(|pps| pps as u64);
            Export {
                format: seen.format.name(),
                is_cached: seen.is_cached,
                sampling_rate: seen.sampling_rate,
                samples_per_s: seen.samples_per_second.round() as u64,
                delay_ms: seen.delay.as_millis() as u64,
                smallest_flood_pps_in_deadline: smallest(DEADLINE),
                smallest_flood_pps_in_5_s: smallest(Duration::from_secs(5)),
            }
        });
        let name = entry.name.as_deref().map(String::from);
        RouterAnswer { vantage: entry.vantage, name, exporter: entry.exporter, state, reason, export }
    });
    Json([("routers", routers.collect())].into())
}

async fn metrics(State(shared): State<Arc<Shared>>) -> String {
    let (mut registry, mut text) = (Registry::with_prefix("floodwatch_collector"), String::new());
    register_trackers(&shared.cells_for_long().collector, &mut registry);
    register_relay(&shared.cells().collector, &mut registry);
    registry.register_collector(Box::new(Metrics(shared)));
    prometheus_text::encode(&mut text, &registry).expect("writing to a string cannot fail");
    text
}

fn register_trackers(collector: &tracking::Collector, registry: &mut Registry) {
    let trackers = collector.statistics();
    let sum = |figure: fn(&Statistics) -> usize| trackers.iter().map(figure).sum();
    let gauges = [
        ("followed_keys", "Hosts and blocks whose traffic is followed", sum(|it| it.keys)),
        ("floods", "Floods that are followed", sum(|it| it.floods)),
        (
            "routers_over_quota",
            "Routers that lately found no room for a key",
            sum(|it| it.routers_over_quota),
        ),
        ("outbox_runs", "Runs that are active, or that the ledger lacks", collector.held_runs()),
    ];
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
}

fn register_relay(collector: &tracking::Collector, registry: &mut Registry) {
    let (relayed, ring) = (collector.relayed(), collector.ring());
    let counters = [
        ("relayed_samples", "Samples relayed to the judges", relayed.samples),
        ("repeated_pages", "Pages of samples sent again, since a judge lacked them", relayed.repeated_pages),
        ("recalled_pages", "Pages of the ring that judges have asked for", relayed.recalled_pages),
    ];
    counters
        .into_iter()
        .for_each(|(name, help, value)| registry.register(name, help, ConstCounter::new(value)));
    let reach = ring.reaches_back_to().map_or(Duration::ZERO, |date| super::now().wall.since(date));
    registry.register(
        "ring_bytes",
        "The size of the ring of relayed samples",
        ConstGauge::new(ring.bytes() as i64),
    );
    registry.register(
        "ring_seconds",
        "How far back the ring reaches",
        ConstGauge::new(reach.as_secs() as i64),
    );
}

/// Labels, and a value.
type Series = (Vec<(&'static str, String)>, u64);

struct Metrics(Arc<Shared>);

impl Collector for Metrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let (survey, revision) = (Survey::of(&self.0), self.0.revision.read());
        let uplinks = &revision.uplinks;
        let mut states = BTreeMap::from([("calm", 0)]);
        survey.routers.iter().for_each(|router| *states.entry(router.state.words().0).or_default() += 1);
        let by = |label, counts: &BTreeMap<&str, u64>| {
            counts.iter().map(|(value, &count)| (vec![(label, value.to_string())], count)).collect()
        };
        let by_judge = |count: fn(&super::uplink::Uplink) -> u64| {
            uplinks.iter().map(|uplink| (vec![("judge", uplink.judge.to_string())], count(uplink))).collect()
        };
        let (counter, gauge) = (MetricType::Counter, MetricType::Gauge);
        let families: [(_, _, _, Vec<Series>); _] = [
            ("config_revision", "The revision in use", gauge, vec![(vec![], revision.plan.revision)]),
            ("config_version", "The version in use", gauge, vec![(vec![], self.0.plan().version)]),
            ("routers", "Routers in each state", gauge, by("state", &states)),
            ("datagrams", "Datagrams from routers on the roster", counter, vec![(vec![], survey.datagrams)]),
            ("samples", "Samples and flow records read", counter, vec![(vec![], survey.samples)]),
            (
                "datagrams_refused",
                "Datagrams not read, or read in part",
                counter,
                by("reason", &survey.refused),
            ),
            ("samples_missed", "Samples lost or left out", counter, by("reason", &survey.missed)),
            ("reports_sent", "Datagrams sent to the judge", counter, by_judge(|it| it.sent.load(Relaxed))),
            (
                "reports_failed",
                "Datagrams that could not leave",
                counter,
                by_judge(|it| it.failed.load(Relaxed)),
            ),
            ("judge_up", "1 while the judge answers", gauge, by_judge(|it| it.is_up().into())),
        ];
        for (name, help, kind, values) in families {
            let mut family = encoder.encode_descriptor(name, help, None, kind)?;
            for (labels, value) in values {
                let mut metric = family.encode_family(&labels)?;
                match kind {
                    MetricType::Counter => metric
                        .encode_counter::<prometheus_client::encoding::NoLabelSet, _, u64>(&value, None)?,
                    _ => metric.encode_gauge(&(value as i64))?,
                }
            }
        }
        Ok(())
    }
}

impl fmt::Debug for Metrics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Metrics")
    }
}
