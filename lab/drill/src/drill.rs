//! `floodwatch drill`: every part of a run, on this machine.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use floodwatch_audit::UnixUs;
use floodwatch_synth::Scenario;

use crate::children::{self, Child};
use crate::cluster::{Cluster, until_interrupted};
use crate::daemon::Daemon;
use crate::options::{Shared, seconds};
use crate::records::{Part, RecordFile};
use crate::summary::{Conditions, Summary};
use crate::usage::Usage;
use crate::{clock, junk, prepare, readers, records, vantages};

/// How long readers listen after the scenario, so that restarted servers can give what they owe.
const SETTLE: Duration = Duration::from_secs(3);
const WAIT: Duration = Duration::from_millis(50);
/// What a shell reports for a program that Ctrl-C ended.
const INTERRUPTED: u8 = 130;

#[derive(clap::Args)]
pub struct Options {
    /// The scenario
    file: PathBuf,
    /// Keep run.json, the deployment, logs and records here [default: a temporary folder]
    #[arg(long, value_name = "DIR")]
    run_dir: Option<PathBuf>,
    /// Leave the cluster up, calm and with every fault undone, for this long after the scenario
    #[arg(long, value_name = "N", default_value = "0", value_parser = seconds)]
    linger_s: Duration,
    /// Vantages in each vantage process, down to 1
    #[arg(long, value_name = "N", default_value_t = vantages::A_PROCESS)]
    per_process: std::num::NonZeroUsize,
    /// Print the summary as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(options: &Options) -> Result<ExitCode> {
    let (text, scenario) = prepare::read_scenario(&options.file)?;
    let temporary;
    let dir = match &options.run_dir {
        Some(dir) => dir,
        None => {
            temporary = tempfile::Builder::new().prefix("floodwatch-drill-").tempdir()?;
            temporary.path()
        }
    };
    let code = until_interrupted(async {
        let mut cluster = Cluster::start(dir, &text, &scenario, options.per_process.get()).await?;
        // The input was good, so from here on an error is a drill that failed.
        Ok(play(&mut cluster, dir, &scenario, options).await.unwrap_or_else(|error| {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }))
    })?;
    Ok(code.unwrap_or(INTERRUPTED.into()))
}

async fn play(cluster: &mut Cluster, dir: &Path, scenario: &Scenario, options: &Options) -> Result<ExitCode> {
    let (fleet, processes) = (&scenario.fleet, cluster.vantage_processes());
    let vantages: usize = cluster.stage.topology().cells().iter().map(|cell| cell.roster.len()).sum();
    match cluster.collectors.len() {
        0 => eprintln!(
            "warming up {} servers, and {vantages} vantages in {processes} processes",
            fleet.servers
        ),
        count => eprintln!("warming up {} servers, {count} collectors and {vantages} routers", fleet.servers),
    }
    let t0 = cluster.warm_up(|_| {}).await?;
    let end = t0 + Duration::from_secs_f64(scenario.duration_s);
    let shared = Shared::at(dir);
    let mut parts = readers::start(&shared, 0..fleet.readers.max(1), SETTLE)?;
    for server in (0..fleet.servers).filter(|&server| junk::tables(scenario, server).next().is_some()) {
        let mut command = shared.command("junk");
        parts.push(Child::start(
            format!("the junk for server {server}"),
            command.arg(format!("--server={server}")),
        )?);
    }
    eprintln!("every region is clear: playing {} s", scenario.duration_s);

    let before = usage_at(cluster, t0).await?;
    let after = usage_at(cluster, end).await?;
    // A generator that is behind has yet to write its record, which is the one that tells of it.
    let expected = parts.len() + processes;
    while !children::have_finished(&mut parts)? || records::find(&shared.records())?.len() < expected {
        cluster.play_until(clock::now() + WAIT).await?;
    }
    RecordFile { t0, part: Part::FaultLags(cluster.fault_lags.clone()) }
        .write(&shared.records(), "faults")?;
    let mut summary = Summary::judge(&cluster.stage, &[shared.records()], &Conditions::default())?;
    summary.servers = after.into_iter().zip(before).map(|(after, before)| after.since(before)).collect();
    summary.collectors = summary.servers.split_off(fleet.servers);
    let code = summary.print(options.json)?;
    cluster.play_until(end + options.linger_s).await?;
    Ok(code)
}

/// Of the servers, and then the collectors.
async fn usage_at(cluster: &mut Cluster, time: UnixUs) -> Result<Vec<Usage>> {
    cluster.play_until(time).await?;
    Ok(cluster.servers.iter_mut().chain(&mut cluster.collectors).map(Daemon::usage).collect())
}
