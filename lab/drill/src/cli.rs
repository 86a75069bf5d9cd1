//! This crate's subcommands.

use std::net::Ipv4Addr;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use floodwatch_setup::layout::{Host, parse_host};

use crate::children::{self, Child};
use crate::options::{Shared, seconds};
use crate::stage::{RECORDS, Stage};
use crate::summary::{Conditions, Summary};
use crate::{demo, drill, faulty_host, junk, prepare, readers, routers, vantages};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a cluster on this machine, and watch it flag floods
    #[command(after_help = "Examples:\n  floodwatch demo\n  floodwatch demo --for-s 30")]
    Demo(demo::Options),
    /// Play a scenario on a real local cluster, and check the promises
    #[command(after_help = "Exits 0 if every promise held, 1 if not, and 2 for bad input.\n\n\
        Example:\n  floodwatch drill floods.toml --run-dir /tmp/run --linger-s 60")]
    Drill(drill::Options),
    /// Run one part of a drill, to spread it over several hosts
    #[command(subcommand, after_help = PARTS_EXAMPLE)]
    DrillPart(Part),
}

const PARTS_EXAMPLE: &str = "Example, with the folder `run` copied to every host, and T about 30 s ahead:
  floodwatch drill-part prepare floods.toml --dir run --host a --host b --host c
  a$ floodwatch server --config run/deployment/server-s0.toml     (and s1 on b, s2 on c)
  d$ floodwatch drill-part vantages --dir run --t0-ms T
  e$ floodwatch drill-part readers --dir run --t0-ms T
  floodwatch drill-part judge --dir run records-from-d records-from-e";

#[derive(clap::Subcommand)]
pub enum Part {
    /// Write a folder with a deployment that plays a scenario on the given hosts
    Prepare {
        /// The scenario
        file: PathBuf,
        /// The folder to write
        #[arg(long)]
        dir: PathBuf,
        /// A host for servers. They are dealt out in turn: s0 to the first, s1 to the second, ...
        #[arg(long = "host", value_name = "HOST", required = true, value_delimiter = ',', value_parser = parse_host)]
        hosts: Vec<Host>,
        /// A host's first server takes three ports from here up, and each further one lies 10 higher
        #[arg(long, default_value_t = 7400)]
        base_port: u16,
    },
    /// Run a server whose clock and disk fail as the scenario says
    Server {
        #[command(flatten)]
        shared: Shared,
        /// Its number
        #[arg(long)]
        server: usize,
    },
    /// Run vantages. Start them 10 s or more before t0, to learn their baselines
    Vantages {
        #[command(flatten)]
        shared: Shared,
        /// Which, numbered from 0 region by region [default: all]
        #[arg(long, value_name = "FIRST-LAST", value_parser = range)]
        range: Option<Range<usize>>,
        /// Vantages in each process, down to 1
        #[arg(long, value_name = "N", default_value_t = vantages::A_PROCESS)]
        per_process: NonZeroUsize,
        /// Go on with calm traffic for this long after the scenario
        #[arg(long, value_name = "N", default_value = "20", value_parser = seconds)]
        linger_s: Duration,
    },
    /// Run routers, which export to the collectors until they are killed
    #[command(hide = true)]
    Routers {
        #[command(flatten)]
        shared: Shared,
        /// Which, numbered from 0 [default: all]
        #[arg(long, value_name = "FIRST-LAST", value_parser = range)]
        range: Option<Range<usize>>,
        /// Send from this address, to collectors on other hosts [default: each router's own, on loopback]
        #[arg(long, value_name = "IP")]
        from: Option<Ipv4Addr>,
    },
    /// Run readers, and record what they are told
    Readers {
        #[command(flatten)]
        shared: Shared,
        /// Which, numbered from 0. Some host must run reader 0 [default: all]
        #[arg(long, value_name = "FIRST-LAST", value_parser = range)]
        range: Option<Range<usize>>,
        /// Go on listening for this long after the scenario, when every fault must be undone
        #[arg(long, value_name = "N", default_value = "10", value_parser = seconds)]
        settle_s: Duration,
    },
    /// Send the scenario's junk to one of the deployment's servers
    Junk {
        #[command(flatten)]
        shared: Shared,
        /// Its number
        #[arg(long)]
        server: usize,
    },
    /// Hold records against the promises. Exits 0 if all held, and 1 if not
    Judge {
        /// The folder that `prepare` wrote
        #[arg(long)]
        dir: PathBuf,
        /// Records, or folders that hold them at any depth [default: DIR/records]
        records: Vec<PathBuf>,
        #[command(flatten)]
        conditions: Conditions,
        /// Print the summary as JSON
        #[arg(long)]
        json: bool,
    },
}

pub fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Demo(options) => demo::run(&options),
        Command::Drill(options) => drill::run(&options),
        Command::DrillPart(part) => run_part(part),
    }
}

fn run_part(part: Part) -> Result<ExitCode> {
    children::raise_file_limit()?;
    match part {
        Part::Prepare { file, dir, hosts, base_port } => prepare::for_hosts(&file, &dir, &hosts, base_port)?,
        Part::Server { shared, server } => {
            let stage = Stage::open(&shared.dir)?;
            within(Some(server..server.saturating_add(1)), stage.server_count(), "servers")?;
            faulty_host::serve(shared, stage, server)?;
        }
        Part::Vantages { shared, range, per_process, linger_s } => {
            let stage = Stage::open(&shared.dir)?;
            match within(range, stage.scenario().fleet.vantages, "vantages")? {
                range if range.len() <= per_process.get() => {
                    vantages::run(&shared, stage, range, linger_s)?;
                }
                range => finish(vantages::start(&shared, range, per_process.get(), linger_s)?)?,
            }
        }
        Part::Routers { shared, range, from } => {
            let stage = Stage::open(&shared.dir)?;
            let script = stage.script().context("the scenario has no [routers]")?;
            let range = within(range, script.carrier.routers.len(), "routers")?;
            routers::run(&shared, &stage, script, range, from)?;
        }
        Part::Readers { shared, range, settle_s } => {
            let (stage, t0) = (Stage::open(&shared.dir)?, shared.known_t0()?);
            match within(range, stage.scenario().fleet.readers.max(1), "readers")? {
                range if range.len() <= readers::A_PROCESS => {
                    readers::run(&shared, &stage, range, t0, settle_s)?
                }
                range => finish(readers::start(&shared, range, settle_s)?)?,
            }
        }
        Part::Junk { shared, server } => {
            let stage = Stage::open(&shared.dir)?;
            within(Some(server..server.saturating_add(1)), stage.server_count(), "servers")?;
            junk::run(&shared, &stage, server, shared.known_t0()?)?;
        }
        Part::Judge { dir, records, conditions, json } => {
            let records = if records.is_empty() { vec![dir.join(RECORDS)] } else { records };
            return Summary::judge(&Stage::open(&dir)?, &records, &conditions)?.print(json);
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn finish(mut children: Vec<Child>) -> Result<()> {
    while !children::have_finished(&mut children)? {
        std::thread::sleep(Duration::from_millis(500));
    }
    Ok(())
}

/// `range`, or all `count` of them.
fn within(range: Option<Range<usize>>, count: usize, what: &str) -> Result<Range<usize>> {
    let range = range.unwrap_or(0..count);
    ensure!(range.end <= count, "the scenario's {what} are numbered 0-{}", count - 1);
    Ok(range)
}

fn range(text: &str) -> Result<Range<usize>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let (first, last) = (first.parse::<u32>()? as usize, last.parse::<u32>()? as usize);
    ensure!(first <= last, "the first is after the last");
    Ok(first..last + 1)
}
