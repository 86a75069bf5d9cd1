//! The subcommand.

use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use floodwatch_flow::TunnelEnds;
use ipnet::IpNet;

use crate::{Contents, inspect};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print what a vantage counts in a pcap or pcapng file
    #[command(after_help = "Examples:\n  floodwatch inspect uplink.pcapng\n  \
        tcpdump -c 100 -w - udp port 6343 | floodwatch inspect /dev/stdin --sflow --json\n  \
        floodwatch inspect ipfix.pcap --flows")]
    Inspect {
        file: PathBuf,
        /// The file holds sFlow datagrams: count the traffic that they stand for
        #[arg(long)]
        sflow: bool,
        /// The file holds NetFlow or IPFIX datagrams: count the traffic that they stand for
        #[arg(long, conflicts_with = "sflow")]
        flows: bool,
        /// Look inside tunnels that begin and end in these prefixes
        #[arg(long, value_name = "PREFIX,...", value_delimiter = ',')]
        tunnel_ends: Vec<IpNet>,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
}

pub fn run(Command::Inspect { file, sflow, flows, tunnel_ends, json }: Command) -> anyhow::Result<ExitCode> {
    let contents = match (sflow, flows) {
        (true, _) => Contents::Sflow,
        (_, true) => Contents::Flows,
        _ => Contents::Packets,
    };
    let tunnels = TunnelEnds::new(tunnel_ends);
    let summary = File::open(&file).map_err(Into::into).and_then(|input| inspect(input, contents, &tunnels));
    let summary = summary.with_context(|| format!("cannot inspect {}", file.display()))?;
    let text = if json { serde_json::to_string(&summary)? + "\n" } else { summary.to_string() };
    io::stdout().write_all(text.as_bytes())?;
    Ok(ExitCode::SUCCESS)
}
