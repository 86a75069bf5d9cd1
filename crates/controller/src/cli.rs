//! `floodwatch controller`, its BGP speaker, and its adapter for ExaBGP.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use floodwatch_client::cli::ClusterArgs;
use floodwatch_daemon::systemd::bad_configuration;
use floodwatch_model::mitigation::is_controller_name;
use tokio::runtime::Builder;

use crate::daemon::{self, Mode, Settings};
use crate::output::host_name;
use crate::rules::{self, Rules};
use crate::{exabgp, notify};

/// The plan has a thread to itself. These parse the cluster's answers and make all deliveries but those to webhooks.
const WORKERS: usize = 3;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Turn attacks into routes, Flowspec rules, commands, webhooks and alerts
    #[command(after_help = "\
Stopping it withdraws nothing. The next start takes up where it left off. SIGHUP reloads the rules.

Examples:
  floodwatch controller --config reader.toml --dry-run
  floodwatch controller --config controller-token.toml --rules controller.toml --state-dir /var/lib/floodwatch/controller")]
    Controller(Box<Args>),
    /// Announce a controller's routes and Flowspec rules to its BGP peers
    #[command(after_help = "\
Give it the same --rules and --state-dir as its controller. It follows that controller's reloads, and keeps the routes
while the controller is down.

Example:
  floodwatch bgp --rules controller.toml --state-dir /var/lib/floodwatch/controller")]
    Bgp {
        /// The controller's rules, with an output of kind "bgp" for each peer
        #[arg(long, value_name = "FILE", env = "FLOODWATCH_RULES")]
        rules: PathBuf,
        /// The controller's state folder
        #[arg(long, value_name = "DIR", env = "FLOODWATCH_STATE_DIR")]
        state_dir: PathBuf,
        /// Serve /metrics, /healthz and /readyz here, with no token
        #[arg(long, value_name = "ADDRESS:PORT", env = "FLOODWATCH_METRICS")]
        metrics: Option<SocketAddr>,
    },
    /// Send a made-up attack and its end to Slack, Teams, PagerDuty, email or whatever else the rules notify
    #[command(after_help = "\
It needs no cluster. PagerDuty gets a real, critical alert, which is resolved a second later.

Example:
  floodwatch notify-test --rules controller.toml noc")]
    NotifyTest {
        /// The controller's rules
        #[arg(long, value_name = "FILE", env = "FLOODWATCH_RULES")]
        rules: PathBuf,
        /// The names of the [notify.NAME] tables to try [default: all]
        #[arg(value_name = "NAME")]
        names: Vec<String>,
    },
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
    /// The file with the allow list, the policies and the outputs
    #[arg(long, value_name = "FILE", env = "FLOODWATCH_RULES", required_unless_present = "dry_run")]
    rules: Option<PathBuf>,
    /// Where to keep the routes in force
    #[arg(long, value_name = "DIR", env = "FLOODWATCH_STATE_DIR", required_unless_present = "dry_run")]
    state_dir: Option<PathBuf>,
    /// How `floodwatch diversions` lists it [default: the host's name, and the state folder's]
    #[arg(long, value_name = "NAME", env = "FLOODWATCH_NAME")]
    name: Option<String>,
    /// Serve /metrics, /healthz and /readyz here, with no token
    #[arg(long, value_name = "ADDRESS:PORT", env = "FLOODWATCH_METRICS")]
    metrics: Option<SocketAddr>,
    /// Check the rules, print what would be done, and sum that up at the end. Touches no output and no state
    #[arg(long)]
    dry_run: bool,
    /// In a dry run, print the JSON that a command or webhook would get
    #[arg(long, requires = "dry_run")]
    json: bool,
    /// In a dry run, try this hold time
    #[arg(long, value_name = "SECONDS", requires = "dry_run")]
    hold_s: Option<f64>,
    /// End a dry run after this long
    #[arg(long, value_name = "SECONDS", requires = "dry_run")]
    for_s: Option<u32>,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(command: Command) -> Result<ExitCode> {
    let runtime = match command {
        Command::Controller(_) => Builder::new_multi_thread().worker_threads(WORKERS).enable_all().build()?,
        Command::Bgp { .. } | Command::NotifyTest { .. } | Command::ExabgpRelay { .. } => {
            Builder::new_current_thread().enable_all().build()?
        }
    };
    let outcome = runtime.block_on(async {
        match command {
            Command::Controller(args) => daemon::run(args.settings()?).await,
            Command::Bgp { rules, state_dir, metrics } => {
                let peers = Rules::load(&rules).and_then(|rules| rules.peers()).map_err(bad_configuration)?;
                floodwatch_bgp::run(floodwatch_bgp::Settings { state_dir, peers, metrics }).await
            }
            Command::NotifyTest { rules, names } => return notify::send_test(&rules, &names).await,
            Command::ExabgpRelay { socket } => exabgp::run(&socket).await,
        }
        .map(|()| ExitCode::SUCCESS)
    });
    // A blocked read of standard input, or a name lookup, must not hold up the exit.
    runtime.shutdown_background();
    outcome
}

impl Args {
    fn settings(self) -> Result<Settings> {
        let name = self.name.unwrap_or_else(|| default_name(self.state_dir.as_deref()));
        ensure!(is_controller_name(&name), "--name takes 1 to 64 ASCII letters, digits, '.', '-' or '_'");
        let mode = match self.state_dir.filter(|_| !self.dry_run) {
            Some(state_dir) => Mode::Act { state_dir },
            None => Mode::DryRun {
                json: self.json,
                hold: self.hold_s.map(rules::hold).transpose()?,
                lasts: self.for_s.map(|seconds| Duration::from_secs(seconds.into())),
            },
        };
        Ok(Settings { cluster: self.cluster.into(), rules: self.rules, name, listen: self.metrics, mode })
    }
}

/// Two controllers on one host have two folders.
fn default_name(state_dir: Option<&Path>) -> String {
    let folder = state_dir.and_then(Path::file_name).filter(|&folder| folder != "controller");
    let name = folder.map(|folder| format!("{}-{}", host_name(), folder.display()));
    name.filter(|name| is_controller_name(name)).unwrap_or_else(host_name)
}
