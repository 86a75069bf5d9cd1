//! This crate's subcommands.

use std::fs::File;
use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, bail};
use floodwatch_config::VantageFile;

use crate::daemon;
use crate::inspect::inspect;
use crate::source::{Capture, SflowListener};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Watch one router or interface, and report to the cell's judges
    #[command(after_help = "Examples:\n  \
        floodwatch vantage --config 7.toml --sflow 192.0.2.10:6343 --exporter 192.0.2.1\n  \
        floodwatch vantage --config 7.toml --interface eth1")]
    Vantage(Vantage),
    /// Print what a vantage counts in a pcap or pcapng file
    #[command(after_help = "Examples:\n  floodwatch inspect uplink.pcapng\n  \
        tcpdump -c 100 -w - udp port 6343 | floodwatch inspect /dev/stdin --sflow --json")]
    Inspect {
        file: PathBuf,
        /// The file holds sFlow datagrams: count the traffic that they stand for
        #[arg(long)]
        sflow: bool,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
}

#[derive(clap::Args)]
pub struct Vantage {
    /// The vantage's key and judges, as `init` wrote them
    #[arg(long, value_name = "FILE", env = "FLOODWATCH_CONFIG")]
    config: PathBuf,
    /// Where to listen for sFlow
    #[arg(long, value_name = "ADDRESS:PORT", env = "FLOODWATCH_SFLOW", default_value = "127.0.0.1:6343")]
    sflow: SocketAddr,
    /// The only address from which sFlow is taken; needed unless listening on loopback
    #[arg(long, value_name = "IP", env = "FLOODWATCH_EXPORTER")]
    exporter: Option<IpAddr>,
    /// Capture what arrives on this interface, in place of sFlow; needs CAP_NET_RAW
    #[arg(long, value_name = "NAME", env = "FLOODWATCH_INTERFACE", conflicts_with_all = ["sflow", "exporter"])]
    interface: Option<String>,
    /// Where to keep the baseline [default: the configuration's path, ending in .baseline]
    #[arg(long, value_name = "FILE", env = "FLOODWATCH_STATE")]
    state: Option<PathBuf>,
}

pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Vantage(options) => run_vantage(options)?,
        Command::Inspect { file, sflow, json } => print_summary(&file, sflow, json)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn run_vantage(options: Vantage) -> anyhow::Result<()> {
    let file = VantageFile::load(&options.config)?;
    let state = options.state.unwrap_or_else(|| options.config.with_extension("baseline"));
    if let Some(interface) = options.interface {
        return daemon::run(file, state, Capture::open(&interface)?);
    }
    let exporter = match options.exporter {
        Some(exporter) => exporter,
        None if options.sflow.ip().is_loopback() => options.sflow.ip(),
        None => bail!("--sflow {} is open to the network: name the router with --exporter IP", options.sflow),
    };
    daemon::run(file, state, SflowListener::bind(options.sflow, exporter)?)
}

fn print_summary(path: &Path, sflow: bool, json: bool) -> anyhow::Result<()> {
    let summary = File::open(path).map_err(Into::into).and_then(|file| inspect(file, sflow));
    let summary = summary.with_context(|| format!("cannot inspect {}", path.display()))?;
    let text = if json { serde_json::to_string(&summary)? + "\n" } else { summary.to_string() };
    Ok(io::stdout().write_all(text.as_bytes())?)
}
