//! The hub daemon. It follows every zone, keeps a copy of each ledger, and serves the page and the API for all regions.
//!
//! ```text
//! a zone's members == shipments ==> that zone's thread --> view --> api --> readers
//!                                          |                         |
//!                                        disk ------- pages ---------+--> the zones, for orders and live lists
//! ```
//!
//! [`merge`] is the pure core. A hub decides nothing, and stores only its copies. It forwards to each zone what those
//! show it to lack.

mod api;
pub mod cli;
pub mod merge;
mod metrics;
mod zone;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use floodwatch_client::clock;
use floodwatch_config::HubFile;
use floodwatch_daemon::certificate::{certified_key, check_fits, expiry};
use floodwatch_daemon::signals::{Signal, Signals};
use floodwatch_daemon::systemd::{Pulse, bad_configuration};
use floodwatch_server::shared::{Renewable, listen, runtime, wake_promptly};
use tokio::sync::{mpsc, watch};
use tracing::{error, info, warn};

use crate::api::Hub;
use crate::merge::View;
use crate::metrics::Metrics;
use crate::zone::Zone;

const WORKERS: usize = 2;
const PULSE_EVERY: Duration = Duration::from_millis(250);

/// Serves until SIGTERM or SIGINT, or until the disk fails. `path` is where `file` came from.
pub fn run(path: &Path, file: HubFile) -> Result<()> {
    let mut signals = Signals::listen()?;
    wake_promptly();
    let runtime = runtime("api", WORKERS)?;
    let _inside = runtime.enter();
    let metrics = Metrics::new();
    let (address, mut certificate) = (file.listen()?, None);
    load_certificate(&file, &mut certificate, &metrics).map_err(bad_configuration)?;
    let open = |index: usize| {
        let name = &file.zones[index].name;
        Zone::open(&file, index, &metrics.disk).with_context(|| format!("in zone {name}"))
    };
    let (zones, mut drivers): (Vec<_>, Vec<_>) = (0..file.zones.len()).map(open).collect::<Result<_>>()?;
    let serve =
        listen(address, certificate.clone().map(Renewable::acceptor).transpose()?, metrics.gate.clone())?;

    let first_views = drivers.iter_mut().map(|driver| driver.first_view()).collect();
    let (publish, views) = watch::channel(Arc::new(View::new(clock::now(), first_views)));
    let (fail, mut failures) = mpsc::unbounded_channel();
    drivers.into_iter().try_for_each(|driver| driver.start(publish.clone(), fail.clone()))?;
    zones.iter().for_each(|zone| zone.start(views.clone()));
    let hub = Hub::start(file, zones, views, metrics)?;
    serve(hub.router());
    info!(api = %address, "hub {} is listening", hub.file.name);

    let (mut pulse, mut beats) = (Pulse::default(), tokio::time::interval(PULSE_EVERY));
    let ended = runtime.block_on(async {
        loop {
            tokio::select! {
                Some(error) = failures.recv() => return Err(error),
                // A zone that is out of reach is no reason to hold up this machine's start.
                _ = beats.tick() => if hub.is_alive() {
                    pulse.beat(None);
                },
                signal = signals.next() => match signal {
                    Signal::Stop => return Ok(()),
                    Signal::Reload => reload(path, &hub, &mut certificate),
                },
            }
        }
    });
    // Dropping it would wait for a stuck disk or resolver.
    runtime.shutdown_background();
    ended
}

fn reload(path: &Path, hub: &Hub, certificate: &mut Option<Arc<Renewable>>) {
    let mut load = || {
        let file = HubFile::load(path)?;
        if !file.zones.iter().map(|zone| &zone.name).eq(hub.zones.iter().map(|zone| &zone.name))
            || file.hubs != hub.file.hubs
        {
            warn!("{} lists other zones or hubs, which takes a restart", path.display());
        }
        for zone in &hub.zones {
            zone.reroute(file.zones.iter().find(|entry| entry.name == zone.name))?;
        }
        load_certificate(&file, certificate, &hub.metrics)
    };
    match load() {
        Ok(()) => info!("{} has been read again", path.display()),
        Err(why) => error!("the old settings stay: {why:#}"),
    }
}

fn load_certificate(file: &HubFile, shown: &mut Option<Arc<Renewable>>, metrics: &Metrics) -> Result<()> {
    let Some(identity) = file.identity()? else { return Ok(()) };
    let key = Arc::new(certified_key(&identity).context("in the hub's certificate")?);
    check_fits(&key.cert[0], &file.own_entry()?.address()?.host.to_string(), SystemTime::now())?;
    metrics.certificate_expiry.set(expiry(&key.cert[0])?);
    shown.get_or_insert_with(|| Renewable::new(key.clone())).renew(key);
    Ok(())
}
