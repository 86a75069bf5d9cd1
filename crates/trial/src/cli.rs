//! The `trial` subcommand.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::thread;

use anyhow::Result;
use floodwatch_config::{CollectorFile, ServerConfig};
use floodwatch_server::SystemHost;

use crate::exporters::Exporters;
use crate::folder::Folder;
use crate::{api, enrol};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Try Floodwatch on your own routers, on one machine and with no file to write
    #[command(after_help = "\
It takes every exporter that it hears, and believes each one. Let only your routers reach --listen.

Examples:
  floodwatch trial
  floodwatch trial --listen 192.0.2.8:6343 --api 192.0.2.8:7401 --data-dir trial --prefixes prefixes.csv")]
    Trial(Args),
}

#[derive(clap::Args)]
pub struct Args {
    /// Where routers send their sFlow, IPFIX or NetFlow
    #[arg(long, value_name = "IP:PORT", default_value = "0.0.0.0:6343", value_parser = with_port)]
    listen: SocketAddr,
    /// Where to serve the page and the API. Off loopback they need TLS and a token, which it makes
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7401", value_parser = with_port)]
    api: SocketAddr,
    /// Where to keep the routers, their baselines and the attacks
    #[arg(long, value_name = "DIR", default_value = "trial")]
    data_dir: PathBuf,
    /// A CSV file of the prefixes to protect, as for `init` [default: the last that was given, or else all addresses]
    #[arg(long, value_name = "FILE")]
    prefixes: Option<PathBuf>,
}

fn with_port(text: &str) -> Result<SocketAddr, &'static str> {
    text.parse()
        .ok()
        .filter(|at: &SocketAddr| at.port() != 0)
        .ok_or("write an address and a port, such as 192.0.2.8:6343")
}

/// Runs until SIGTERM or SIGINT, which the server and the collector each obey, or until one of its parts fails.
pub fn run(Command::Trial(Args { listen, api, data_dir, prefixes }): Command) -> Result<ExitCode> {
    let folder = Arc::new(Folder::open(&data_dir, api, prefixes.as_deref())?);
    let exporters = Arc::new(Exporters::default());
    let (server, collector) = (ServerConfig::load(&folder.server_path())?, folder.collector_path());
    let routes = api::routes(folder.clone(), exporters.clone(), listen);
    let (state, tap) = (CollectorFile::load(&collector)?.state, exporters.clone());
    let (ended, ends) = mpsc::channel();
    start("server", &ended, move || {
        floodwatch_server::run_with_routes(server, SystemHost::default(), routes)
    })?;
    start("collector", &ended, move || floodwatch_collector::run_with_tap(&collector, listen, state, tap))?;
    start("enrol", &ended, move || enrol::run(&folder, &exporters, listen, || greet(&folder, listen)))?;
    ends.iter().take(2).collect::<Result<()>>()?;
    Ok(ExitCode::SUCCESS)
}

fn start(
    name: &str,
    ended: &Sender<Result<()>>,
    part: impl FnOnce() -> Result<()> + Send + 'static,
) -> io::Result<()> {
    let ended = ended.clone();
    thread::Builder::new().name(name.into()).spawn(move || ended.send(part())).map(drop)
}

fn greet(folder: &Folder, listen: SocketAddr) -> io::Result<()> {
    let (deployment, mut out) = (&folder.deployment, io::stdout());
    let (page, reader) = (&deployment.cluster().servers[0].api, deployment.reader_path());
    writeln!(out, "Send your routers' sFlow, IPFIX or NetFlow to {listen}, by UDP.")?;
    writeln!(out, "The page is at {page}")?;
    if deployment.reader_file().token.is_some() {
        let authority = deployment.dir().join("ca.pem");
        writeln!(
            out,
            "It asks for the token in {}. Its certificate is from {}.",
            reader.display(),
            authority.display()
        )?;
    }
    writeln!(out, "Commands take --config {}", reader.display())?;
    writeln!(out, "The roster for a real deployment is kept in {}", folder.roster_path().display())
}
