//! `floodwatch controller` and its relay.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use floodwatch_client::cli::ClusterArgs;
use floodwatch_config::folder_of;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;
use tracing::Instrument;

use crate::limits::Limits;
use crate::output::Output;
use crate::plan::Plan;
use crate::relay;
use crate::rules::Rules;
use crate::state::{State, StateDir};
use crate::worker::Worker;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Turn verdicts into diversions, commands, webhooks and alerts
    #[command(after_help = "\
Stopping it withdraws nothing. The next start takes up where it left off.

Examples:
  floodwatch controller --config reader.toml --dry-run
  floodwatch controller --config reader.toml --rules controller.toml --state-dir /var/lib/floodwatch/controller")]
    Controller(Args),
    /// Pass a controller's routes to ExaBGP, which must be the one to run this
    #[command(after_help = "\
Example, in exabgp.conf:
  process floodwatch {
      run /usr/bin/floodwatch exabgp-relay /run/exabgp/floodwatch.sock;
      encoder text;
  }")]
    ExabgpRelay {
        /// The Unix socket to listen on
        socket: PathBuf,
    },
}

#[derive(clap::Args)]
#[group(id = "controller")]
pub struct Args {
    /// The file with the allow list and the outputs
    #[arg(long, value_name = "FILE", env = "FLOODWATCH_RULES", required_unless_present = "dry_run")]
    rules: Option<PathBuf>,
    /// Where to keep cursors and the routes in force
    #[arg(long, value_name = "DIR", env = "FLOODWATCH_STATE_DIR", required_unless_present = "dry_run")]
    state_dir: Option<PathBuf>,
    /// Check the rules, then print what would be done. Touches no output and no state
    #[arg(long)]
    dry_run: bool,
    /// In a dry run, print the JSON that a command or webhook would get
    #[arg(long, requires = "dry_run")]
    json: bool,
    /// In a dry run, try this hold time
    #[arg(long, value_name = "SECONDS", requires = "dry_run")]
    hold_s: Option<f64>,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(command: Command) -> Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(async {
        match command {
            Command::Controller(args) => control(args).await,
            Command::ExabgpRelay { socket } => relay::run(&socket).await,
        }
    });
    // A blocked read of standard input, or a name lookup, must not hold up the exit.
    runtime.shutdown_background();
    outcome.map(|()| ExitCode::SUCCESS)
}

async fn control(args: Args) -> Result<()> {
    let client = args.cluster.client()?;
    let mut rules = args.rules.as_deref().map_or_else(|| Ok(Rules::allowing_all()), Rules::load)?;
    rules.hold_s = args.hold_s.unwrap_or(rules.hold_s);
    let limits = rules.limits()?;
    let outputs = args.rules.as_deref().map(|path| outputs(rules, path)).transpose()?.unwrap_or_default();
    client.check_access().await?;

    let mut workers = JoinSet::new();
    let state_dir = args.state_dir.filter(|_| !args.dry_run).as_deref().map(StateDir::lock).transpose()?;
    if let Some(state_dir) = &state_dir {
        ensure!(!outputs.is_empty(), "the rules have no [output.NAME] table: add one, or use --dry-run");
        state_dir.check_no_orphans(outputs.iter().map(|(name, _)| name))?;
        for (name, output) in outputs {
            let path = state_dir.file(&name);
            let state = State::load(&path)?;
            state.save(&path)?;
            let allow = if output.diverts() { limits.allow.clone() } else { Vec::new() };
            let plan = Plan::new(Limits { allow, ..limits.clone() }, state);
            let worker = Worker::new(client.clone(), plan, output, Some(path));
            tracing::info!("output {name} is starting");
            workers.spawn(worker.run().instrument(tracing::info_span!("output", name)));
        }
    } else {
        let plan = Plan::new(limits, State::default());
        workers.spawn(Worker::new(client, plan, Output::dry_run(args.json), None).run());
    }
    until_stopped(workers).await
}

fn outputs(rules: Rules, path: &Path) -> Result<Vec<(String, Output)>> {
    let timeout = rules.timeout()?;
    let built = rules.output.into_iter().map(|(name, entry)| {
        let output = Output::new(entry, folder_of(path), &rules.allow, timeout);
        Ok((name.clone(), output.with_context(|| format!("in {}, output.{name}", path.display()))?))
    });
    built.collect()
}

async fn until_stopped(mut workers: JoinSet<()>) -> Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    tokio::select! {
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
        Some(ended) = workers.join_next() => ended?,
    }
    // This also kills any command that is still running.
    workers.shutdown().await;
    Ok(())
}
