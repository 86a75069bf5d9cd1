//! The `server` subcommand.

use std::path::PathBuf;
use std::process::ExitCode;

use floodwatch_config::ServerConfig;
use floodwatch_daemon::systemd::bad_configuration;

use crate::SystemHost;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a server: judge cells, keep the ledger and serve the API
    #[command(after_help = "Example:\n  floodwatch init cluster\n  \
                            floodwatch server --config cluster/server-s0.toml")]
    Server {
        /// This server's file, as `floodwatch init` wrote it
        #[arg(long, env = "FLOODWATCH_CONFIG", value_name = "FILE")]
        config: PathBuf,
        /// Keep the ledger here, instead of in the file's data_dir
        #[arg(long, env = "FLOODWATCH_DATA_DIR", value_name = "DIR")]
        data_dir: Option<PathBuf>,
    },
}

pub fn run(Command::Server { config, data_dir }: Command) -> anyhow::Result<ExitCode> {
    let mut config = ServerConfig::load(&config).map_err(bad_configuration)?;
    config.data_dir = data_dir.unwrap_or(config.data_dir);
    crate::run(config, SystemHost::default())?;
    Ok(ExitCode::SUCCESS)
}
