//! What a trial adds to the server's API.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use axum::http::header;
use axum::routing::get;
use axum::{Json, Router};
use floodwatch_collector::now;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::UnixMs;
use serde::Serialize;

use crate::exporter::Exporter;
use crate::exporters::{Exporters, Source, Table};
use crate::folder::Folder;
use crate::problems::Problem;
use crate::roster;

const STEP_MS: u64 = 1000;

#[derive(Serialize)]
struct Trial {
    listen: SocketAddr,
    /// The routers by their numbers, and then the other senders.
    exporters: Vec<ExporterView>,
    ignored_datagrams: u64,
    traffic: Traffic,
}

#[derive(Serialize)]
struct ExporterView {
    /// None unless it is on the roster.
    vantage: Option<VantageId>,
    name: Option<String>,
    exporter: IpAddr,
    agent: Option<IpAddr>,
    format: Option<&'static str>,
    sampling_rate: Option<u32>,
    samples_per_s: Option<u64>,
    pps: u64,
    bps: u64,
    problems: Vec<Problem>,
}

#[derive(Serialize)]
struct Traffic {
    from_ms: UnixMs,
    step_ms: u64,
    pps: Vec<u64>,
    bps: Vec<u64>,
}

pub fn routes(folder: Arc<Folder>, exporters: Arc<Exporters>, listen: SocketAddr) -> Router {
    let own = exporters.clone();
    let roster = async move || {
        let routers = own.0.lock().routers();
        ([(header::CONTENT_TYPE, "text/csv; charset=utf-8")], roster::as_csv(&routers, listen))
    };
    Router::new()
        .route("/v1/trial", get(async move || Json(describe(&folder, &exporters.0.lock(), listen))))
        .route("/v1/trial/roster.csv", get(roster))
}

fn describe(folder: &Folder, table: &Table, listen: SocketAddr) -> Trial {
    let now = now();
    let view = |(&(address, agent), exporter): (&Source, &Exporter)| {
        let (export, rates) = (exporter.decoder.describe(now.mono), exporter.rates(now.mono));
        let mut problems = table.problems_of(exporter, now.mono);
        if let Some((problem, entry)) =
            problems.iter_mut().find(|it| it.code == "unrated").zip(exporter.entry())
        {
            problem.text += &format!(" Or give the rate as N in: {}", folder.command_to_set_rate(entry));
        }
        ExporterView {
            vantage: exporter.entry().map(|entry| entry.vantage),
            name: exporter.entry().and_then(|entry| entry.name.as_deref()).map(String::from),
            exporter: address,
            agent,
            format: export.map(|it| it.format.name()),
            sampling_rate: export.map(|it| it.sampling_rate),
            samples_per_s: export.map(|it| it.samples_per_second.round() as u64),
            pps: rates.packets as u64,
            bps: rates.bits as u64,
            problems,
        }
    };
    let mut exporters: Vec<_> = table.by_source.iter().map(view).collect();
    exporters.sort_by_key(|it| (it.vantage.is_none(), it.vantage));
    let traffic = Traffic {
        from_ms: UnixMs(now.wall.0.saturating_sub(STEP_MS * table.chart.len() as u64)),
        step_ms: STEP_MS,
        pps: table.chart.iter().map(|it| it.packets as u64).collect(),
        bps: table.chart.iter().map(|it| it.bits as u64).collect(),
    };
    Trial { listen, exporters, ignored_datagrams: table.ignored_datagrams, traffic }
}
