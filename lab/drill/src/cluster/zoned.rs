//! The same routers under several zones and two hubs, as the demo plays them.
//!
//! Zone z has the scenario's servers from 3z, its collectors from 2z, and the regions whose routers send to those. The links
//! from the hubs to the zones are long, and `isolate` cuts only these. The stage's own deployment runs nowhere: it tells the
//! routers where to send.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Stdio;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use floodwatch_audit::UnixUs;
use floodwatch_client::Client;
use floodwatch_config::{ClusterFile, HubFile, read_toml, write_toml};
use floodwatch_routers::Carrier;
use floodwatch_setup::layout::{self, Addresses};
use floodwatch_setup::{Deployment, ZonedFolder};
use floodwatch_synth::Scenario;

use super::Cluster;
use crate::children::{self, Child};
use crate::daemon::Daemon;
use crate::options::Shared;
use crate::plan::{Plan, Route};
use crate::ports::Ports;
use crate::prepare::prepare;
use crate::proxy::Link;
use crate::stage::{self, DEPLOYMENT, LOGS};
use crate::{clock, routers};

const SERVERS: usize = 3;
const COLLECTORS: usize = 2;
const HUBS: usize = 2;
/// One way, from the hubs to the first zone, the second and so on.
const DELAYS_MS: [u64; 4] = [4, 40, 80, 110];

impl Cluster {
    pub async fn start_in_zones(dir: &Path, text: &str, scenario: &Scenario) -> Result<Self> {
        let (folder, carrier) = (stage::claim(dir)?, Carrier::new(scenario).context("zones need routers")?);
        let claim = |count| (0..count).map(|_| Ports::claim()).collect::<Result<Vec<_>>>();
        let (ports, mut inlets, hubs) =
            (claim(scenario.fleet.servers)?, claim(carrier.table.collectors)?, claim(HUBS)?);
        // A deployment numbers its collectors by address.
        inlets.sort_by_key(|ports| ports.listen.reports);
        let collectors: Vec<_> = inlets.iter().map(|ports| ports.listen.reports).collect();
        let stage = prepare(dir, text, scenario, addresses(&ports), &collectors)?;
        let (zones, plan) = (dir.join(DEPLOYMENT).join("zones"), Arc::default());
        let apis: Vec<_> = hubs.iter().map(|hub| format!("http://{}", hub.listen.api)).collect();
        write_zones(&zones, &carrier, (&ports, &collectors, &apis))?;

        let (mut servers, mut collectors) = (Vec::new(), Vec::new());
        for (_, dir) in ZonedFolder::open(&zones)?.iter().flat_map(ZonedFolder::zones) {
            let zone = Deployment::open(&dir)?;
            for server in &zone.cluster().servers {
                servers.push(daemon("server", servers.len(), &zone.server_path(&server.name), &stage.dir)?);
            }
            for collector in zone.topology().collectors() {
                collectors.push(daemon(
                    "collector",
                    collectors.len(),
                    &zone.collector_path(collector),
                    &stage.dir,
                )?);
            }
        }
        let mut others = routers::start(&Shared::at(dir), &carrier)?;
        for hub in 0..HUBS {
            let config = zones.join(format!("hub-h{hub}.toml"));
            lengthen_links(&config, &ports, &plan).await?;
            let mut command = children::floodwatch(["hub", "--config"]);
            command.arg(config).stderr(children::log(&dir.join(LOGS).join(format!("h{hub}.log")))?);
            others.push(Child::start(format!("hub {hub}"), &mut command)?);
        }
        Ok(Self {
            stage,
            client: Client::new(&apis, None, None)?,
            admin_file: zones.join("admin.toml"),
            servers,
            collectors,
            vantages: others,
            plan,
            played_until: UnixUs(0),
            fault_lags: Default::default(),
            collectors_plan: Plan::default(),
            warm: clock::now() + Duration::from_secs_f64(carrier.table.warm_up_s),
            _ports: ports.into_iter().chain(inlets).chain(hubs).collect(),
            _folder: folder,
        })
    }
}

fn addresses(ports: &[Ports]) -> Vec<Addresses> {
    let own = |Ports { listen, .. }: &Ports| Addresses {
        reports: listen.reports.into(),
        api: listen.api.into(),
        peer: listen.peer.into(),
    };
    ports.iter().map(own).collect()
}

/// As an operator would: with `init`, an edit of the addresses, and `init --update`.
fn write_zones(
    dir: &Path,
    carrier: &Carrier,
    (servers, collectors, hubs): (&[Ports], &[SocketAddr], &[String]),
) -> Result<()> {
    let zones = carrier.routers.iter().map(|router| format!("z{}", router.collectors[0] / COLLECTORS));
    let roster = carrier.roster_csv(collectors);
    let rows = roster
        .lines()
        .zip(["zone".into()].into_iter().chain(zones))
        .map(|(row, zone)| format!("{row},{zone}\n"));
    fs::create_dir(dir)?;
    fs::write(dir.join("roster.csv"), String::from_iter(rows))?;
    fs::write(dir.join("prefixes.csv"), carrier.prefixes_csv())?;
    let init = |options: &str| {
        let mut command = children::floodwatch(["init", "."].into_iter().chain(options.split(' ')));
        let output = command.current_dir(dir).stderr(Stdio::piped()).output()?;
        ensure!(
            output.status.success(),
            "cannot write the zones: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(())
    };
    init("--name demo --roster roster.csv --prefixes prefixes.csv --max-liars 1")?;
    for (zone, ports) in servers.chunks(SERVERS).enumerate() {
        let path = dir.join(format!("z{zone}/cluster.toml"));
        write_toml(
            &path,
            &ClusterFile { servers: layout::entries(addresses(ports), SERVERS)?, ..read_toml(&path)? },
        )?;
    }
    let mut file: toml::Table = read_toml(&dir.join("zones.toml"))?;
    for (hub, api) in file["hub"].as_array_mut().into_iter().flatten().zip(hubs) {
        hub["api"] = api.as_str().into();
    }
    write_toml(&dir.join("zones.toml"), &file)?;
    init("--update")
}

fn daemon(role: &'static str, number: usize, config: &Path, dir: &Path) -> Result<Daemon> {
    let (config, data_dir) = (config.to_owned(), dir.join(DEPLOYMENT).join(format!("{role}-{number}")));
    let place =
        if role == "server" { ("--data-dir", data_dir.clone()) } else { ("--state", data_dir.join("state")) };
    let command = Box::new(move || {
        let mut command = children::floodwatch([role, "--config"]);
        command.arg(&config).arg(place.0).arg(&place.1);
        command
    });
    fs::create_dir(&data_dir)?;
    let log = dir.join(LOGS).join(format!("{role}-{number}.log"));
    Daemon::start(format!("{role} {number}"), number, command, log, data_dir)
}

async fn lengthen_links(config: &Path, servers: &[Ports], plan: &Arc<OnceLock<Plan>>) -> Result<()> {
    let mut file: HubFile = read_toml(config)?;
    for (server, url) in file.zones.iter_mut().flat_map(|zone| &mut zone.servers).enumerate() {
        let (to, delay) = (servers[server].listen.api, Duration::from_millis(DELAYS_MS[server / SERVERS]));
        let link = Link { to, delay, route: Route::Api(server), plan: plan.clone() };
        *url = format!("http://{}", link.open().await?).parse()?;
    }
    write_toml(config, &file)
}
