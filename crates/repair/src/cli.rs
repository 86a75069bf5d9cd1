//! `floodwatch ledger`.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use floodwatch_config::ServerConfig;
use floodwatch_model::names::{RegionName, ServerName};
use nix::unistd::geteuid;

use crate::{history, members};

#[derive(Subcommand)]
pub enum Command {
    /// Inspect, back up, restore or repair the ledger of a stopped server
    ///
    /// Run these as the user that the server runs as. A lost disk alone needs none of them: start the
    /// server with an empty data directory, and it fetches the history from the other members.
    #[command(subcommand)]
    Ledger(Ledger),
}

#[derive(Subcommand)]
pub enum Ledger {
    /// Check the ledger's file, and print its members and each region's latest verdict
    #[command(after_help = "Example:\n  floodwatch ledger show --config server-s0.toml")]
    Show(Server),
    /// Write the history to a new file (for a running server, use `floodwatch backup`)
    #[command(after_help = "Example:\n  floodwatch ledger backup --config server-s0.toml monday.backup")]
    Backup {
        #[command(flatten)]
        server: Server,
        file: PathBuf,
    },
    /// Add the verdicts of a backup that this server lacks; nothing is ever removed
    #[command(after_help = "Example:\n  floodwatch ledger restore --config server-s0.toml monday.backup")]
    Restore {
        #[command(flatten)]
        server: Server,
        file: PathBuf,
    },
    /// Check a backup, and print its verdicts as JSON lines
    #[command(after_help = "Example:\n  floodwatch ledger export monday.backup --region r3 --csv > r3.csv")]
    Export {
        file: PathBuf,
        /// Only this region
        #[arg(long)]
        region: Option<RegionName>,
        /// Print CSV instead
        #[arg(long)]
        csv: bool,
    },
    /// Let this member's next start finish although other members are dead
    #[command(after_help = "Example:\n  floodwatch ledger start-without s2 --config server-s0.toml")]
    StartWithout {
        #[arg(required = true)]
        dead: Vec<ServerName>,
        #[command(flatten)]
        change: Change,
    },
    /// Take on the members that cluster.toml now names, as when a dead one is replaced
    ///
    /// Stop every member, edit cluster.toml, run this on each server that was a member before, and
    /// start them all.
    #[command(after_help = "Example:\n  floodwatch ledger replace --config server-s0.toml")]
    Replace(Change),
    /// Go on with what is left after most members have lost their disks
    ///
    /// First restore the longest history that you can find. Then run this on each member that lost its
    /// disk, and start them all.
    #[command(after_help = "Example:\n  floodwatch ledger recover --config server-s0.toml")]
    Recover(Change),
}

#[derive(Args)]
pub struct Server {
    /// The server's own file
    #[arg(long, env = "FLOODWATCH_CONFIG", value_name = "FILE")]
    config: PathBuf,
    /// The data directory, if the server is started with this flag
    #[arg(long, env = "FLOODWATCH_DATA_DIR", value_name = "DIR")]
    data_dir: Option<PathBuf>,
}

impl Server {
    fn load(self) -> Result<ServerConfig> {
        let config = ServerConfig::load(&self.config)?;
        let data_dir = self.data_dir.unwrap_or(config.data_dir);
        refuse_root_in_a_folder_of_others(&data_dir)?;
        Ok(ServerConfig { data_dir, ..config })
    }
}

/// The server could not open the files that root made there.
fn refuse_root_in_a_folder_of_others(dir: &Path) -> Result<()> {
    let owner = dir.ancestors().find_map(|folder| folder.metadata().ok()).map_or(0, |folder| folder.uid());
    ensure!(
        owner == 0 || !geteuid().is_root(),
        "{} belongs to another user: run this as that user, with sudo -u '#{owner}'",
        dir.display()
    );
    Ok(())
}

#[derive(Args)]
pub struct Change {
    #[command(flatten)]
    server: Server,
    /// Make the change. Without this, say what is at risk and exit 1
    #[arg(long)]
    accept_risk: bool,
}

pub fn run(Command::Ledger(command): Command) -> Result<ExitCode> {
    let done = |result: Result<()>| result.map(|()| ExitCode::SUCCESS);
    match command {
        Ledger::Show(server) => done(history::show(&server.load()?)),
        Ledger::Backup { server, file } => done(history::backup(&server.load()?, &file)),
        Ledger::Restore { server, file } => done(history::restore(&server.load()?, &file)),
        Ledger::Export { file, region, csv } => done(history::export(&file, region.as_ref(), csv)),
        Ledger::StartWithout { dead, change } => {
            members::start_without(&change.server.load()?, dead.into_iter().collect(), change.accept_risk)
        }
        Ledger::Replace(change) => members::replace(&change.server.load()?, change.accept_risk),
        Ledger::Recover(change) => members::recover(&change.server.load()?, change.accept_risk),
    }
}
