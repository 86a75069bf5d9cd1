//! Writes the deployment that plays a scenario.

use std::io::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use floodwatch_config::{
    Address, CellEntry, ClusterFile, ServerConfig, ServerEntry, Version, read_text, replace,
};
use floodwatch_model::time::{Epoch, UnixMs};
use floodwatch_model::verdict::{Evidence, FloodKind, Ruling, Verdict};
use floodwatch_setup::Deployment;
use floodwatch_synth::{Scenario, World};

use crate::clock;
use crate::stage::{self, DEPLOYMENT, SCENARIO, Stage};

/// Where others reach one server.
pub struct Addresses {
    pub reports: Address,
    pub peer: Address,
    pub api: Address,
}

/// A scenario's text, and what it says.
pub fn read_scenario(file: &Path) -> Result<(String, Scenario)> {
    let text = read_text(file)?;
    let scenario = Scenario::parse(&text).with_context(|| format!("in {}", file.display()))?;
    Ok((text, scenario))
}

/// Writes the folder for a run on real hosts, and says what is to run where.
pub fn for_hosts(file: &Path, dir: &Path, hosts: &[String], base_port: u16) -> Result<()> {
    let (text, scenario) = read_scenario(file)?;
    let addresses = on_hosts(hosts, base_port, scenario.fleet.servers)?;
    let _folder = stage::claim(dir)?;
    let stage = prepare(dir, &text, &scenario, addresses)?;
    let mut out = std::io::stdout();
    for (k, server) in stage.deployment.cluster().servers.iter().enumerate() {
        let (host, config) = (&server.peer.host, stage.server_config(k));
        let role = if server.member { "  # ledger member" } else { "" };
        writeln!(out, "on {host}: floodwatch server --config {}{role}", config.display())?;
    }
    for cell in &stage.deployment.cluster().cells {
        writeln!(out, "cell {} has vantages {}", cell.name, cell.vantages)?;
    }
    Ok(())
}

/// Deals the servers out to `hosts`. Each takes the next three ports on its host.
fn on_hosts(hosts: &[String], base_port: u16, servers: usize) -> Result<Vec<Addresses>> {
    ensure!(
        hosts.len() <= servers,
        "{} hosts for {servers} servers: raise `servers` in [fleet]",
        hosts.len()
    );
    (0..servers)
        .map(|server| {
            let host = &hosts[server % hosts.len()];
            let earlier = (0..server).filter(|other| hosts[other % hosts.len()] == *host).count();
            let port = |k| format!("{host}:{}", usize::from(base_port) + 3 * earlier + k).parse();
            let [reports, api, peer] = [0, 1, 2].map(|k| port(k).map_err(anyhow::Error::msg));
            Ok(Addresses { reports: reports?, api: api?, peer: peer? })
        })
        .collect()
}

/// Fills a claimed folder. `text` is the scenario's file, of which it keeps a copy.
pub fn prepare(dir: &Path, text: &str, scenario: &Scenario, servers: Vec<Addresses>) -> Result<Stage> {
    let world = World::new(scenario);
    let members = servers.len().min(3);
    let scheme = if servers.iter().all(|server| server.api.is_loopback()) { "http" } else { "https" };
    let entry = |(k, server): (usize, Addresses)| {
        Ok(ServerEntry {
            name: format!("s{k}").parse()?,
            domain: None,
            member: k < members,
            reports: server.reports,
            peer: server.peer,
            api: format!("{scheme}://{}", server.api).parse()?,
        })
    };
    let cluster = ClusterFile {
        version: Version,
        name: "drill".parse()?,
        revision: 1,
        tolerated_liars: scenario.fleet.tolerated_liars,
        servers: servers.into_iter().enumerate().map(entry).collect::<Result<_>>()?,
        cells: world.cells().iter().map(CellEntry::from).collect(),
        keys: Vec::new(),
    };
    let deployment = Deployment::create(&dir.join(DEPLOYMENT), cluster)?;
    deployment.write_servers_and_clients()?;
    replace(&dir.join(SCENARIO), text.as_bytes())?;
    let stage = Stage { dir: dir.into(), world, deployment };
    if scenario.fleet.history > 0 {
        preload_history(&stage)?;
    }
    Ok(stage)
}

/// Gives every server the same past: alarms and clears in turn, a tick apart, ending in clears.
fn preload_history(stage: &Stage) -> Result<()> {
    let (total, regions) = (stage.scenario().fleet.history, stage.topology().regions());
    let last_epoch = UnixMs::from(clock::now() - Duration::from_secs(60)).epoch().0;
    ensure!(total < last_epoch, "history is {total}: there have not been that many ticks");
    let past = || {
        regions.iter().zip(0..).flat_map(move |(region, k)| {
            let count = (total + k) / regions.len() as u64;
            (1..=count).map(move |seq| {
                let attack = (count - seq) % 2 == 1;
                Verdict {
                    region: region.clone(),
                    seq,
                    epoch: Epoch(last_epoch - (count - seq)),
                    status: if attack { Ruling::Attack } else { Ruling::Clear },
                    evidence: Evidence { kind: attack.then_some(FloodKind::Volume), ..Evidence::default() },
                }
            })
        })
    };
    for server in 0..stage.server_count() {
        let config = ServerConfig::load(&stage.server_config(server))?;
        std::fs::create_dir_all(&config.data_dir)?;
        floodwatch_ledger::preload(&config.data_dir, &config.topology, past())?;
    }
    Ok(())
}
