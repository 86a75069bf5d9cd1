//! A whole cluster on this machine: servers, the links between them, and vantage processes or
//! routers and their collectors.
//!
//! Children die with the thread that started them, so all of this runs on the main thread.

mod zoned;

use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use floodwatch_audit::{Span, UnixUs};
use floodwatch_client::Client;
use floodwatch_config::{ServerConfig, ServerFile, read_toml, write_toml};
use floodwatch_model::status::Status;
use floodwatch_model::time::{TICK, UnixMs};
use floodwatch_routers::Carrier;
use floodwatch_setup::layout::Addresses;
use floodwatch_synth::Scenario;
use floodwatch_synth::scenario::Action;
use futures_util::future::join_all;
use tokio::signal::unix::{SignalKind, signal};

use crate::children::{self, Child};
use crate::daemon::Daemon;
use crate::disk::{Disk, OwnMounts};
use crate::options::Shared;
use crate::plan::{CUTS, DEAFENS, Fault, KILLS, Plan, Route};
use crate::ports::Ports;
use crate::prepare::{preload_history, prepare};
use crate::proxy::Link;
use crate::records::FaultLags;
use crate::relay::Relay;
use crate::stage::{self, Run, RunServer, Stage};
use crate::{clock, routers, vantages};

const WARM_UP_PATIENCE: Duration = Duration::from_secs(120);
/// From `run.json` to t0: time for every part, and any outside observer, to find it and get ready.
const NOTICE: Duration = Duration::from_millis(1500);
/// Vantages play on until the cluster is dropped.
const FOR_EVER: Duration = Duration::from_secs(u32::MAX as u64);
/// How often children are checked on between faults.
const WATCH: Duration = Duration::from_millis(100);

/// Runs `work` to its end, or until the process is asked to stop, which gives `None`.
pub fn until_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<Option<T>> {
    children::raise_file_limit()?;
    tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?.block_on(async {
        let kinds = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];
        let [interrupt, terminate, hangup] = kinds.map(signal);
        let (mut interrupt, mut terminate, mut hangup) = (interrupt?, terminate?, hangup?);
        tokio::select! {
            done = work => done.map(Some),
            _ = interrupt.recv() => Ok(None),
            _ = terminate.recv() => Ok(None),
            _ = hangup.recv() => Ok(None),
        }
    })
}

/// Dropping it ends every process.
pub struct Cluster {
    pub stage: Stage,
    pub client: Client,
    pub admin_file: PathBuf,
    pub servers: Vec<Daemon>,
    pub collectors: Vec<Daemon>,
    /// Or routers, and any hubs.
    vantages: Vec<Child>,
    plan: Arc<OnceLock<Plan>>,
    collectors_plan: Plan,
    /// The earliest that t0 may be.
    warm: UnixUs,
    /// Until when the plans have been carried out.
    played_until: UnixUs,
    pub fault_lags: FaultLags,
    _ports: Vec<Ports>,
    _folder: File,
}

impl Cluster {
    pub async fn start(dir: &Path, text: &str, scenario: &Scenario, per_process: usize) -> Result<Self> {
        let mounts = scenario.has_fault(&[Action::PowerCut]).then(OwnMounts::enter).transpose()?;
        let folder = stage::claim(dir)?;
        let ports = (0..scenario.fleet.servers).map(|_| Ports::claim()).collect::<Result<Vec<_>>>()?;
        let network = Network { scenario, plan: Arc::default() };
        let mut addresses = Vec::new();
        for (server, Ports { listen, .. }) in ports.iter().enumerate() {
            let api = network.route(listen.api, Route::Api(server)).await?;
            addresses.push(Addresses {
                reports: network.relay(listen.reports, server).await?.into(),
                peer: listen.peer.into(),
                api: api.into(),
            });
        }
        let carrier = Carrier::new(scenario);
        let count = carrier.as_ref().map_or(0, |carrier| carrier.table.collectors);
        let mut inlets = (0..count).map(|_| Ports::claim()).collect::<Result<Vec<_>>>()?;
        // A deployment numbers its collectors by address.
        inlets.sort_by_key(|ports| ports.listen.reports);
        let collectors: Vec<_> = inlets.iter().map(|ports| ports.listen.reports).collect();
        let stage = prepare(dir, text, scenario, addresses, &collectors)?;
        for from in 0..ports.len() {
            let mut file: ServerFile = read_toml(&stage.server_config(from))?;
            (file.listen_api, file.listen_reports) =
                (Some(ports[from].listen.api), Some(ports[from].listen.reports));
            for (to, peer) in stage.topology().servers().iter().enumerate().filter(|&(to, _)| to != from) {
                let address = network.route(ports[to].listen.peer, Route::Peer { from, to }).await?;
                file.peers.insert(peer.name.clone(), address.into());
            }
            write_toml(&stage.server_config(from), &file)?;
        }
        let disk = |server| mounts.as_ref().map(|mounts| move_to_disk(&stage, server, mounts)).transpose();
        let disks = (0..ports.len()).map(disk).collect::<Result<Vec<_>>>()?;
        preload_history(&stage)?;
        let servers =
            disks.into_iter().enumerate().map(|(server, disk)| Daemon::server(&stage, server, disk));
        Ok(Self {
            servers: servers.collect::<Result<_>>()?,
            collectors: (0..count).map(|k| Daemon::collector(&stage, k)).collect::<Result<_>>()?,
            vantages: match &carrier {
                Some(carrier) => routers::start(&Shared::at(dir), carrier)?,
                None => vantages::start(&Shared::at(dir), 0..scenario.fleet.vantages, per_process, FOR_EVER)?,
            },
            warm: clock::now() + Duration::from_secs_f64(carrier.map_or(0.0, |it| it.table.warm_up_s)),
            played_until: UnixUs(0),
            fault_lags: FaultLags::default(),
            collectors_plan: Plan::default(),
            client: stage.client()?,
            admin_file: stage.deployment.dir().join("admin.toml"),
            stage,
            plan: network.plan,
            _ports: ports.into_iter().chain(inlets).collect(),
            _folder: folder,
        })
    }

    pub fn vantage_processes(&self) -> usize {
        self.vantages.len()
    }

    /// Waits until every region reads clear on every server, telling `progress` how many do.
    /// Then it chooses t0, and announces it.
    pub async fn warm_up(&mut self, mut progress: impl FnMut(usize)) -> Result<UnixUs> {
        self.await_clear(&mut progress).await?;
        // By now every vantage is heard.
        self.warm = self.warm.max(clock::now() + NOTICE + self.stage.world.learning_time());
        self.await_clear(&mut progress).await?;
        if self.stage.scenario().has_fault(&[Action::Rollback]) {
            self.servers.iter_mut().try_for_each(Daemon::snapshot)?;
            self.await_clear(&mut progress).await?;
        }
        let t0 = UnixMs::from(clock::now() + NOTICE + TICK.mul_f64(rand::random()));
        self.plan.get_or_init(|| Plan::new(&self.stage.world, self.stage.topology(), t0.into()));
        self.collectors_plan = Plan::of_collectors(self.stage.scenario(), t0.into());
        let servers = self.stage.apis().into_iter().zip(&mut self.servers);
        let servers = servers.map(|(api, server)| RunServer { api, pid: server.process().pid() }).collect();
        self.stage.announce(&Run { t0_unix_ms: t0.0 as f64, token: None, servers })?;
        Ok(t0.into())
    }

    async fn await_clear(&mut self, progress: &mut impl FnMut(usize)) -> Result<()> {
        let (regions, give_up) =
            (self.stage.topology().regions().len(), self.warm.max(clock::now()) + WARM_UP_PATIENCE);
        loop {
            let answers =
                join_all((0..self.client.servers().len()).map(|server| self.client.statuses_of(server)))
                    .await;
            let clear = answers.iter().map(|answer| match answer {
                Ok(statuses) => {
                    statuses.regions.iter().filter(|region| region.status == Status::Clear).count()
                }
                Err(_) => 0,
            });
            let (clear, server) = clear.zip(0..).min().context("there is no server")?;
            progress(clear);
            if clear == regions && clock::now() + NOTICE >= self.warm {
                return Ok(());
            }
            if clock::now() > give_up {
                let why = match &answers[server] {
                    Ok(statuses) => statuses.regions.iter().find_map(|region| region.reason.clone()),
                    Err(error) => Some(error.to_string()),
                };
                bail!(
                    "only {clear} of {regions} regions became clear on server {server}: {}",
                    why.unwrap_or_default()
                );
            }
            self.play_until(clock::now() + WATCH).await?;
        }
    }

    /// Kills, pauses and restarts servers and collectors on time. Fails if a process ends by itself.
    pub async fn play_until(&mut self, end: UnixUs) -> Result<()> {
        let no_plan = Plan::default();
        let plan = self.plan.get().unwrap_or(&no_plan);
        loop {
            let now = clock::now();
            // Disks take time to cut and to mount, and servers that fail together must not wait for that.
            self.servers.iter_mut().for_each(|server| server.kill_if_due(plan, now));
            self.collectors
                .iter_mut()
                .for_each(|collector| collector.kill_if_due(&self.collectors_plan, now));
            let killed_at = clock::now();
            self.servers.iter_mut().try_for_each(|server| server.follow(plan, now))?;
            self.collectors
                .iter_mut()
                .try_for_each(|collector| collector.follow(&self.collectors_plan, now))?;
            let faults = plan.faults.iter().chain(&self.collectors_plan.faults);
            let edges = faults.flat_map(|fault| [fault.span.start, fault.span.end]);
            let before = std::mem::replace(&mut self.played_until, now);
            if let Some(first) = edges.clone().filter(|&edge| before < edge && edge <= now).min() {
                self.fault_lags.longest = self.fault_lags.longest.max(clock::now().since(first));
            }
            for &Fault { server, action, span: Span { start, .. }, .. } in &self.collectors_plan.faults {
                if before < start && start <= now {
                    let began = if KILLS.contains(&action) { killed_at } else { clock::now() };
                    self.fault_lags.of_collectors.insert((server, start), began.since(start));
                }
            }
            children::have_finished(&mut self.vantages)?;
            if now >= end {
                return Ok(());
            }
            clock::sleep_until(edges.filter(|&edge| edge > now).fold(end.min(now + WATCH), UnixUs::min))
                .await;
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let daemons = self.servers.iter_mut().chain(&mut self.collectors);
        children::kill_all(self.vantages.iter_mut().chain(daemons.map(Daemon::process)));
    }
}

/// Mounts a disk where a server's data folder would be, and gives the server a folder on that disk.
fn move_to_disk(stage: &Stage, server: usize, mounts: &OwnMounts) -> Result<Disk> {
    let config = stage.server_config(server);
    let disk = mounts.new_disk(&ServerConfig::load(&config)?.data_dir, stage.scenario().fleet.history)?;
    let mut file: ServerFile = read_toml(&config)?;
    file.data_dir.push("data");
    write_toml(&config, &file)?;
    Ok(disk)
}

/// The scenario's network. Vantage processes play their own side of it.
struct Network<'a> {
    scenario: &'a Scenario,
    plan: Arc<OnceLock<Plan>>,
}

impl Network<'_> {
    fn delay(&self) -> Duration {
        Duration::from_secs_f64(self.scenario.network.rtt_ms / 2e3)
    }

    /// The address at which collectors reach a server that listens at `to`.
    async fn relay(&self, to: SocketAddr, server: usize) -> Result<SocketAddr> {
        if self.scenario.routers.is_none() || self.delay().is_zero() && !self.scenario.has_fault(DEAFENS) {
            return Ok(to);
        }
        Ok(Relay { server, to, delay: self.delay(), plan: self.plan.clone() }.open().await?)
    }

    /// The address by which to reach `to`: its own, unless the scenario delays or may cut the link.
    async fn route(&self, to: SocketAddr, route: Route) -> Result<SocketAddr> {
        let cut_by = if matches!(route, Route::Api(_)) { &[Action::Isolate] } else { CUTS };
        let delay = self.delay();
        if delay.is_zero() && !self.scenario.has_fault(cut_by) {
            return Ok(to);
        }
        Ok(Link { to, delay, route, plan: self.plan.clone() }.open().await?)
    }
}
