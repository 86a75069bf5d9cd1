//! This crate's subcommands.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;

use crate::inspect::inspect;

#[derive(clap::Subcommand)]
pub enum Command {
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

pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Inspect { file, sflow, json } => print_summary(&file, sflow, json)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn print_summary(path: &Path, sflow: bool, json: bool) -> anyhow::Result<()> {
    let summary = File::open(path).map_err(Into::into).and_then(|file| inspect(file, sflow));
    let summary = summary.with_context(|| format!("cannot inspect {}", path.display()))?;
    let text = if json { serde_json::to_string(&summary)? + "\n" } else { summary.to_string() };
    Ok(io::stdout().write_all(text.as_bytes())?)
}
