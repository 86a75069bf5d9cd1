//! Writes the deployment that plays a scenario.

use std::io::Write;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use floodwatch_config::{CellEntry, ClusterFile, RouterEntry, ServerConfig, read_text, replace};
use floodwatch_ledger::LedgerId;
use floodwatch_model::time::{Epoch, UnixMs};
use floodwatch_model::verdict::{Evidence, FloodKind, Ruling, Verdict};
use floodwatch_record::{Entry, Record};
use floodwatch_routers::Carrier;
use floodwatch_setup::layout::{self, Addresses, Host};
use floodwatch_setup::{Deployment, Router, set_roster};
use floodwatch_store::{Folder, Founding, Store, Upkeep};
use floodwatch_synth::{Scenario, World};

use crate::clock;
use crate::stage::{self, DEPLOYMENT, SCENARIO, Stage};

/// A scenario's text, and what it says.
pub fn read_scenario(file: &Path) -> Result<(String, Scenario)> {
    let text = read_text(file)?;
    let scenario = Scenario::parse(&text).with_context(|| format!("in {}", file.display()))?;
    Ok((text, scenario))
}

/// Writes the folder for a run on real hosts, and says what is to run where.
pub fn for_hosts(file: &Path, dir: &Path, hosts: &[Host], base_port: u16) -> Result<()> {
    let (text, scenario) = read_scenario(file)?;
    ensure!(
        scenario.routers.is_none(),
        "a scenario with [routers] plays on one host: use `floodwatch drill`"
    );
    let servers = scenario.fleet.servers;
    ensure!(
        hosts.len() <= servers,
        "{} hosts for {servers} servers: raise `servers` in [fleet]",
        hosts.len()
    );
    let dealt: Vec<_> = hosts.iter().cycle().take(servers).cloned().collect();
    let addresses = layout::on_hosts(&dealt, base_port)?;
    let _folder = stage::claim(dir)?;
    let stage = prepare(dir, &text, &scenario, addresses, &[])?;
    preload_history(&stage)?;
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

/// Fills a claimed folder. `text` is the scenario's file, of which it keeps a copy. `collectors` are in order.
pub fn prepare(
    dir: &Path,
    text: &str,
    scenario: &Scenario,
    servers: Vec<Addresses>,
    collectors: &[SocketAddr],
) -> Result<Stage> {
    let world = World::new(scenario);
    let servers = layout::entries(servers, scenario.fleet.members())?;
    let mut cluster = ClusterFile {
        max_liars: scenario.fleet.max_liars,
        tolerated_liars: scenario.fleet.tolerated_liars,
        ..ClusterFile::new("drill".parse()?, servers, world.cells().iter().map(CellEntry::from).collect())
    };
    if let Some(carrier) = Carrier::new(scenario) {
        set_roster(&mut cluster, &roster(&carrier, collectors)?);
        cluster.prefixes = carrier.prefix_list().into();
    } else {
        world.enrol(&mut cluster);
    }
    let deployment = Deployment::create(&dir.join(DEPLOYMENT), cluster)?;
    deployment.write_servers_and_clients()?;
    deployment.write_collectors()?;
    replace(&dir.join(SCENARIO), text.as_bytes())?;
    Ok(Stage { dir: dir.into(), world, deployment })
}

fn roster(carrier: &Carrier, collectors: &[SocketAddr]) -> Result<Vec<Router>> {
    let row = |router: &floodwatch_routers::Router| {
        let (name, exporter) = (Some(router.name.as_str().into()), Some(router.address.into()));
        Ok(Router {
            region: World::region_name(router.region),
            cell: router.cell.parse()?,
            entry: RouterEntry { name, exporter, ..RouterEntry::new(router.vantage) },
            collectors: router.collectors.iter().map(|&k| collectors[k]).collect(),
        })
    };
    carrier.routers.iter().map(row).collect()
}

/// Gives every server the same past: alarms and clears in turn, a tick apart, ending in clears.
pub fn preload_history(stage: &Stage) -> Result<()> {
    let (total, regions) = (stage.scenario().fleet.history, stage.topology().regions());
    if total == 0 {
        return Ok(());
    }
    let last_epoch = UnixMs::from(clock::now() - Duration::from_secs(60)).epoch().0;
    ensure!(total < last_epoch, "history is {total}: there have not been that many ticks");
    let past = || {
        regions.iter().zip(0..).flat_map(move |(region, k)| {
            let count = (total + k) / regions.len() as u64;
            (1..=count).map(move |seq| {
                let attack = (count - seq) % 2 == 1;
                let status = if attack { Ruling::Attack } else { Ruling::Clear };
                let evidence = Evidence { kind: attack.then_some(FloodKind::Volume), ..Evidence::default() };
                Verdict::plain(region.clone(), seq, Epoch(last_epoch - (count - seq)), status, evidence)
            })
        })
    };
    let ledger = LedgerId(rand::random());
    for server in 0..stage.server_count() {
        let config = ServerConfig::load(&stage.server_config(server))?;
        std::fs::create_dir_all(&config.data_dir)?;
        let (store, _) = Store::open(Folder::writable(&config.data_dir)?, config.topology.cluster())?;
        let mut founding = Founding::anew(&store)?;
        past().try_for_each(|verdict| founding.push(&Entry::Verdict(Record::migrated(&verdict))))?;
        founding.finish_as(ledger, config.topology.members().cloned())?;
        Upkeep::finish(&store)?;
    }
    Ok(())
}
