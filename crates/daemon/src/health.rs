//! `/metrics`, `/healthz` and `/readyz` for a daemon whose main loop publishes a status.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::get;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::prometheus_text;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tokio::sync::watch;

use crate::probes;

const STUCK_AFTER: Duration = Duration::from_secs(5);

pub trait Health: Collector + Clone {
    /// What the name of each of its metrics begins with.
    const PREFIX: &str;

    /// When the main loop published this status. `None` if that loop has not started.
    fn updated_at(&self) -> Option<Instant>;

    /// Why the daemon is not ready. Anyone can read it, so it must name no victim.
    fn trouble(&self) -> Option<String>;
}

pub fn start<T: Health>(address: SocketAddr, statuses: watch::Receiver<T>) -> Result<()> {
    type Statuses<T> = State<watch::Receiver<T>>;
    let listener = probes::listen(address).with_context(|| format!("cannot listen on {address}"))?;
    let routes = Router::new()
        .route("/healthz", get(async |State(status): Statuses<T>| answer(stuck(&*status.borrow()))))
        .route("/readyz", get(async |State(status): Statuses<T>| answer(not_ready(&*status.borrow()))))
        .route("/metrics", get(async |State(status): Statuses<T>| metrics(&status)));
    tokio::spawn(probes::serve(listener, routes.with_state(statuses)));
    Ok(())
}

pub fn stuck(status: &impl Health) -> Option<String> {
    status.updated_at().is_some_and(|at| at.elapsed() >= STUCK_AFTER).then(|| "its main loop is stuck".into())
}

fn not_ready(status: &impl Health) -> Option<String> {
    stuck(status).or_else(|| status.trouble())
}

fn answer(trouble: Option<String>) -> (StatusCode, String) {
    trouble
        .map_or((StatusCode::OK, "ok\n".into()), |trouble| (StatusCode::SERVICE_UNAVAILABLE, trouble + "\n"))
}

fn metrics<T: Health>(statuses: &watch::Receiver<T>) -> String {
    let status = statuses.borrow().clone();
    let (mut registry, mut text) = (Registry::with_prefix(T::PREFIX), String::new());
    registry.register(
        "ready",
        "1 when /readyz says so",
        ConstGauge::new(i64::from(not_ready(&status).is_none())),
    );
    registry.register_collector(Box::new(status));
    prometheus_text::encode(&mut text, &registry).expect("a string takes any text");
    text
}
