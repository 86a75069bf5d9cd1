//! This crate's subcommands.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use floodwatch_config::CollectorFile;
use floodwatch_daemon::systemd::bad_configuration;

use crate::daemon::{self, Forwarding, Local, Role, Source};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Take many routers' sFlow, IPFIX or NetFlow on one port, and report to their judges
    #[command(after_help = "Example:\n  floodwatch collector --config site/collectors/192.0.2.10-6343.toml")]
    Collector(Collector),
    /// Watch one router or interface, and report to the cell's judges
    #[command(after_help = "Examples:\n  \
        floodwatch vantage --config 7.toml --sflow 192.0.2.10:6343 --exporter 192.0.2.1\n  \
        floodwatch vantage --config 7.toml --interface eth1")]
    Vantage(Vantage),
}

#[derive(clap::Args)]
pub struct Collector {
    /// The collector's key and servers, as `init` wrote them
    #[arg(long, value_name = "FILE", env = "FLOODWATCH_CONFIG")]
    config: PathBuf,
    /// Where to listen, if not on the address that the routers send to
    #[arg(long, value_name = "ADDRESS:PORT", env = "FLOODWATCH_LISTEN")]
    listen: Option<SocketAddr>,
    /// Where to keep what is normal [default: as the file says]
    #[arg(long, value_name = "FILE", env = "FLOODWATCH_STATE")]
    state: Option<PathBuf>,
    #[command(flatten)]
    ring: RingSize,
    #[command(flatten)]
    forwarding: Forwarding,
}

#[derive(clap::Args)]
pub struct Vantage {
    /// The vantage's key and judges, as `init` wrote them
    #[arg(long, value_name = "FILE", env = "FLOODWATCH_CONFIG")]
    config: PathBuf,
    /// Where to listen for sFlow, IPFIX or NetFlow
    #[arg(long, value_name = "ADDRESS:PORT", env = "FLOODWATCH_SFLOW", default_value = "127.0.0.1:6343")]
    sflow: SocketAddr,
    /// The only address from which datagrams are taken [default: the roster's, or on loopback the listening one]
    #[arg(long, value_name = "IP", env = "FLOODWATCH_EXPORTER")]
    exporter: Option<IpAddr>,
    /// The router's sFlow agent address, if other routers send from the same exporter
    #[arg(long, value_name = "IP", env = "FLOODWATCH_AGENT")]
    agent: Option<IpAddr>,
    /// Capture what arrives on this interface, in place of sFlow; needs CAP_NET_RAW
    #[arg(long, value_name = "NAME", env = "FLOODWATCH_INTERFACE")]
    #[arg(conflicts_with_all = ["sflow", "exporter", "agent"])]
    interface: Option<String>,
    /// Where to keep what is normal [default: the configuration's path, ending in .baseline]
    #[arg(long, value_name = "FILE", env = "FLOODWATCH_STATE")]
    state: Option<PathBuf>,
    #[command(flatten)]
    ring: RingSize,
}

#[derive(clap::Args)]
struct RingSize {
    /// The most disk for relayed samples, which outlast an outage of the judges [default: 128 for each router, up to 4096]
    #[arg(long, value_name = "MIB", env = "FLOODWATCH_RING_MIB", value_parser = clap::value_parser!(u64).range(1..=65_536))]
    ring_mib: Option<u64>,
}

impl RingSize {
    fn bytes(&self) -> Option<u64> {
        self.ring_mib.map(|mib| mib << 20)
    }
}

pub fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Collector(Collector { config, listen, state, ring, forwarding }) => {
            let state = state
                .map_or_else(|| CollectorFile::load(&config).map(|file| file.state), Ok)
                .map_err(bad_configuration)?;
            daemon::run(
                &config,
                Local { role: Role::Collector { listen }, state, ring_bytes: ring.bytes(), forwarding },
                None,
            )?;
        }
        Command::Vantage(Vantage { config, sflow, exporter, agent, interface, state, ring }) => {
            let source = interface.map_or(Source::Port(sflow), Source::Interface);
            let state = state.unwrap_or_else(|| config.with_extension("baseline"));
            daemon::run(
                &config,
                Local {
                    role: Role::Vantage { source, exporter, agent },
                    state,
                    ring_bytes: ring.bytes(),
                    forwarding: Forwarding::default(),
                },
                None,
            )?;
        }
    }
    Ok(ExitCode::SUCCESS)
}
