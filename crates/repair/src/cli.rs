//! `floodwatch ledger`.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use floodwatch_config::ServerConfig;
use floodwatch_model::names::{RegionName, ServerName};
use nix::unistd::geteuid;

use crate::{history, recovery};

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
    /// Check all of the ledger, and print its members and each region's latest verdict; exits 1 on damage
    #[command(after_help = "Example:\n  floodwatch ledger show --config server-s0.toml")]
    Show(Server),
    /// Write the history to a new file (for a running server, use `floodwatch backup`)
    #[command(after_help = "Example:\n  floodwatch ledger backup --config server-s0.toml monday.backup")]
    Backup {
        #[command(flatten)]
        server: Server,
        file: PathBuf,
    },
    /// Add what this server lacks from a backup; nothing is ever removed
    ///
    /// In an empty data directory this founds a new ledger on the backup. Do that on one member only, and
    /// start the others empty.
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
    /// Found a new ledger on what is left, after most members have lost their disks
    ///
    /// Stop every server. Run this on the one member with the longest history. In the data directory of every other
    /// server, delete any `ledger.redb` and all in `log` but `kept` and `kept-sequel`. Then start them all.
    #[command(after_help = "Example:\n  floodwatch ledger recover --config server-s0.toml")]
    Recover {
        /// Go on although this disk holds no history, so that every region starts again at seq 1
        #[arg(long)]
        from_nothing: bool,
        #[command(flatten)]
        change: Change,
    },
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
        Ok(ServerConfig { data_dir: self.data_dir.unwrap_or(config.data_dir), ..config })
    }

    fn load_to_write(self) -> Result<ServerConfig> {
        self.load().and_then(|config| refuse_root_in_a_folder_of_others(&config.data_dir).map(|()| config))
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
        Ledger::Show(server) => history::show(&server.load()?),
        Ledger::Backup { server, file } => history::backup(&server.load()?, &file),
        Ledger::Restore { server, file } => recovery::restore(&server.load_to_write()?, &file),
        Ledger::Export { file, region, csv } => done(history::export(&file, region.as_ref(), csv)),
        Ledger::StartWithout { dead, change } => recovery::start_without(
            &change.server.load_to_write()?,
            dead.into_iter().collect(),
            change.accept_risk,
        ),
        Ledger::Recover { from_nothing, change } => {
            recovery::recover(&change.server.load_to_write()?, from_nothing, change.accept_risk)
        }
    }
}
