//! The `hub` subcommand.

use std::path::PathBuf;
use std::process::ExitCode;

use floodwatch_config::HubFile;
use floodwatch_daemon::systemd::bad_configuration;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a hub: follow every zone, keep a copy of its history, and serve the API for all regions
    #[command(
        after_help = "Example:\n  floodwatch init prod --roster roster.csv    # with a zone column\n  \
                            floodwatch hub --config prod/hub-h0.toml"
    )]
    Hub {
        /// This hub's file, as `floodwatch init` wrote it
        #[arg(long, env = "FLOODWATCH_CONFIG", value_name = "FILE")]
        config: PathBuf,
        /// Keep the copies here, instead of in the file's data_dir
        #[arg(long, env = "FLOODWATCH_DATA_DIR", value_name = "DIR")]
        data_dir: Option<PathBuf>,
    },
}

pub fn run(Command::Hub { config, data_dir }: Command) -> anyhow::Result<ExitCode> {
    let mut file = HubFile::load(&config).map_err(bad_configuration)?;
    file.data_dir = data_dir.unwrap_or(file.data_dir);
    crate::run(&config, file)?;
    Ok(ExitCode::SUCCESS)
}
