//! Adds the exporters that are heard to the roster, and keeps the roster's file.

use std::collections::HashSet;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use floodwatch_client::{Client, Error};
use floodwatch_collector::now;
use floodwatch_config::Undoes;
use floodwatch_config::replace;
use floodwatch_model::listed::Edited;
use floodwatch_model::names::VantageId;
use futures_util::future::join_all;
use serde_json::json;
use tokio::time::{MissedTickBehavior, interval, sleep};
use tracing::{info, warn};

use crate::exporter::Standing;
use crate::exporters::{Exporters, Source};
use crate::folder::Folder;
use crate::{NAME, PLACEHOLDER, roster};

const ROUND: Duration = Duration::from_millis(100);
/// As many as share one version of the configuration.
const AT_ONCE: usize = 16;

/// It returns only if it fails. `on_ready` is called once the server answers.
pub fn run(
    folder: &Folder,
    exporters: &Exporters,
    listen: SocketAddr,
    on_ready: impl FnOnce() -> io::Result<()>,
) -> Result<()> {
    let (deployment, runtime) =
        (&folder.deployment, tokio::runtime::Builder::new_current_thread().enable_all().build()?);
    runtime.block_on(async {
        let client = Client::of_file(&deployment.admin_file())?;
        while client.confirmed_statuses(&None).await.is_none() {
            sleep(ROUND).await;
        }
        if folder.needs_apply()? {
            floodwatch_client::cli::apply(deployment.dir(), None, client.clone(), false, Undoes::Conflicts)
                .await?;
        }
        on_ready()?;
        tokio::select! {
            never = keep_adding(folder, exporters, &client) => never,
            never = keep_reviewing(folder, exporters, listen) => never,
        }
    })
}

async fn keep_adding(folder: &Folder, exporters: &Exporters, client: &Client) -> ! {
    // Requests that all removed the placeholder would refuse each other, so only the first does.
    let mut removed = vec![PLACEHOLDER];
    loop {
        sleep(ROUND).await;
        let newcomers = exporters.0.lock().newcomers(if removed.is_empty() { AT_ONCE } else { 1 });
        if newcomers.is_empty() {
            continue;
        }
        let highest = exporters.0.lock().routers().last().map_or(PLACEHOLDER, |entry| entry.vantage);
        let numbers = folder.take_numbers(highest, newcomers.iter().filter(|(_, own)| own.is_none()).count());
        let Ok(mut numbers) =
            numbers.map(Vec::into_iter).inspect_err(|why| warn!("cannot add a router: {why:#}"))
        else {
            continue;
        };
        let numbered =
            newcomers.into_iter().filter_map(|(source, own)| Some((source, own.or_else(|| numbers.next())?)));
        let added =
            numbered.map(|(source, vantage)| add(folder, exporters, client, (source, vantage), &removed));
        if join_all(added).await.contains(&true) {
            removed.clear();
        }
    }
}

/// Returns whether the request was carried out.
async fn add(
    folder: &Folder,
    exporters: &Exporters,
    client: &Client,
    (source, vantage): (Source, VantageId),
    removed: &[VantageId],
) -> bool {
    let (exporter, agent) = source;
    let name = agent.filter(|agent| !agent.is_unspecified()).unwrap_or(exporter);
    let row = json!({
        "vantage": vantage, "region": NAME, "name": name, "exporter": exporter, "agent": agent, "collectors": folder.collector(),
    });
    let body = json!({"add": [row], "remove": removed});
    let outcome = client.change::<Edited>(0, "/v1/admin/routers", |request| request.json(&body)).await;
    let is_added = outcome.is_ok();
    let standing = match outcome {
        Ok(_) => {
            info!("{name} is now router {vantage}");
            Standing::Added
        }
        Err(Error::Refused { message, .. }) => Standing::Refused(message),
        Err(why) => {
            warn!("cannot add {name} yet: {why:#}");
            return false;
        }
    };
    // The collector may have been told already.
    if let Some(waiting) = exporters.0.lock().by_source.get_mut(&source).filter(|it| it.entry().is_none()) {
        waiting.standing = standing;
    }
    is_added
}

/// Measures the routers each second, logs each new problem of theirs, and writes the roster when it changes.
async fn keep_reviewing(folder: &Folder, exporters: &Exporters, listen: SocketAddr) -> ! {
    let (mut seconds, mut written, mut logged) =
        (interval(Duration::from_secs(1)), Vec::new(), HashSet::new());
    seconds.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        seconds.tick().await;
        let (mut table, now) = (exporters.0.lock(), now().mono);
        table.on_second(now);
        let before = std::mem::take(&mut logged);
        for (&source @ (address, _), exporter) in &table.by_source {
            for problem in table.problems_of(exporter, now) {
                logged.insert((source, problem.code));
                if !before.contains(&(source, problem.code)) {
                    warn!("{address}: {}", problem.text);
                }
            }
        }
        let routers = table.routers();
        drop(table);
        if routers != written {
            match replace(&folder.roster_path(), &roster::as_csv(&routers, listen)) {
                Ok(()) => written = routers,
                Err(why) => warn!("{why:#}"),
            }
        }
    }
}
