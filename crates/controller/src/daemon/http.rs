//! The controller's metrics and health.

use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::get;
use floodwatch_client::words::word;
use floodwatch_daemon::probes;
use floodwatch_model::mitigation::{DiversionState, OutputStatus};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, prometheus_text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use tokio::sync::watch;

use super::status::Status;

const STUCK_AFTER: Duration = Duration::from_secs(5);

type Statuses = State<watch::Receiver<Status>>;

pub fn start(address: SocketAddr, statuses: watch::Receiver<Status>) -> Result<()> {
    let listener = probes::listen(address).with_context(|| format!("cannot listen on {address}"))?;
    let health = async |State(status): Statuses| answer(stuck(&status.borrow()));
    let readiness = async |State(status): Statuses| answer(not_ready(&status.borrow()));
    let routes = Router::new()
        .route("/healthz", get(health))
        .route("/readyz", get(readiness))
        .route("/metrics", get(metrics));
    tokio::spawn(probes::serve(listener, routes.with_state(statuses)));
    Ok(())
}

fn stuck(status: &Status) -> Option<String> {
    status.at.is_some_and(|at| at.elapsed() >= STUCK_AFTER).then(|| "its main loop is stuck".into())
}

fn not_ready(status: &Status) -> Option<String> {
    // An output's own words may name a victim, and this needs no token.
    let failing =
        |output: &OutputStatus| output.error.as_ref().map(|_| format!("output {} is failing", output.name));
    (stuck(status).or_else(|| status.at.is_none().then(|| "it is standing by".into())))
        .or_else(|| status.trouble.clone())
        .or_else(|| status.outputs.iter().find_map(failing))
}

fn answer(trouble: Option<String>) -> (StatusCode, String) {
    trouble
        .map_or((StatusCode::OK, "ok\n".into()), |trouble| (StatusCode::SERVICE_UNAVAILABLE, trouble + "\n"))
}

async fn metrics(State(status): Statuses) -> String {
    let (mut registry, mut text) = (Registry::with_prefix("floodwatch_controller"), String::new());
    registry.register_collector(Box::new(status.borrow().clone()));
    prometheus_text::encode(&mut text, &registry).expect("a string takes any text");
    text
}

impl Collector for Status {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        use DiversionState::{Announced, Held, Proposed, Queued, Refused, Sending, Withdrawing};

        let mut ready =
            encoder.encode_descriptor("ready", "1 when /readyz says so", None, MetricType::Gauge)?;
        ready.encode_gauge(&i64::from(not_ready(self).is_none()))?;
        let mut by_output = |name, help, value: fn(&OutputStatus) -> usize| {
            let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            self.outputs.iter().try_for_each(|output| {
                metric
                    .encode_family(&[("output", output.name.as_str())])?
                    .encode_gauge(&(value(output) as i64))
            })
        };
        by_output("routes", "Places in use for routes", |output| output.routes)?;
        by_output("max_routes", "The budget of routes", |output| output.max_routes)?;
        by_output("rules", "Places in use for Flowspec rules", |output| output.rules)?;
        by_output("max_rules", "The budget of Flowspec rules", |output| output.max_rules)?;
        by_output("output_failing", "1 while a delivery fails", |output| output.error.is_some().into())?;

        let mut metric =
            encoder.encode_descriptor("diversions", "Routes and rules", None, MetricType::Gauge)?;
        for state in [Announced, Held, Withdrawing, Sending, Queued, Proposed, Refused] {
            let count = self.diversions.iter().filter(|diversion| diversion.state == state).count();
            metric.encode_family(&[("state", word(&state))])?.encode_gauge(&(count as i64))?;
        }
        let mut metric =
            encoder.encode_descriptor("deliveries", "Tries to tell an output", None, MetricType::Counter)?;
        for (output, is_done) in
            self.outputs.iter().flat_map(|output| [(&output.name, true), (&output.name, false)])
        {
            let labels = [("output", output.as_str()), ("outcome", if is_done { "done" } else { "failed" })];
            let count = self.deliveries.get(&(output.clone(), is_done)).unwrap_or(&0);
            metric.encode_family(&labels)?.encode_counter::<[(&str, &str); 0], _, u64>(count, None)?;
        }
        Ok(())
    }
}
