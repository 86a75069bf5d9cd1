//! The readers' and administrators' subcommands.

mod admin;
mod apply;
mod apply_zones;
mod attacks;
mod cluster;
mod configuration;
mod confirm;
mod csv;
mod diversions;
mod effect;
mod expect;
mod explain;
mod filter;
mod flood;
mod history;
mod losses;
mod maintenance;
mod orders;
mod outcome;
mod profile;
mod provision;
mod remarks;
mod report;
mod status;
mod times;
mod traffic;
mod unconfirmed;
mod vantages;
mod watch;
mod zones;

use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;
use std::process::ExitCode;

pub use apply::apply;
pub use cluster::{ClusterArgs, TOKEN_VARIABLE};
use floodwatch_model::names::CellName;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print what each region reads now
    #[command(after_help = "\
Exit codes:
  0  every region is clear, though it may list an unconfirmed flood
  1  an alarm is open
  2  bad input, or no server answered
  3  no alarm is known to be open, but a region is unknown

Examples:
  floodwatch status --config reader.toml
  floodwatch status --server http://127.0.0.1:7401 r3 --json")]
    Status(status::Args),
    /// Follow two servers, and show each change
    #[command(after_help = "\
On a terminal it draws a live table. Otherwise it prints a line for each verdict and each change of status.

Examples:
  floodwatch watch --config reader.toml
  floodwatch watch --config reader.toml --json | jq 'select(.event == \"verdict\")'")]
    Watch(watch::Args),
    /// Print recorded verdicts, oldest first
    #[command(after_help = "\
Exits 0 only if it printed the history to its end.

Examples:
  floodwatch history --config reader.toml r3 --last 10
  floodwatch history --config reader.toml --since 12h --csv > night.csv
  floodwatch history --config reader.toml --json > verdicts.jsonl")]
    History(history::Args),
    /// List the open attacks, search the past ones, or show one
    #[command(after_help = "\
Examples:
  floodwatch attacks --config reader.toml
  floodwatch attacks --config reader.toml --all --limit 20
  floodwatch attacks --config reader.toml --prefix 203.0.113.0/24 --since 7d
  floodwatch attacks --config reader.toml --customer acme --since 2027-01-01 --csv > acme.csv
  floodwatch attacks --config reader.toml r3-8-1
  floodwatch attacks --config reader.toml r3-8-1 --profile --json
  floodwatch attacks --config reader.toml r3-8-1 --pcap flood.pcap")]
    Attacks(attacks::Args),
    /// Search the floods of the last 30 days that too few routers showed to rule out a lie
    #[command(after_help = "\
Examples:
  floodwatch unconfirmed --config reader.toml --open
  floodwatch unconfirmed --config reader.toml --prefix 203.0.113.0/24
  floodwatch unconfirmed --config reader.toml --vantage 17 --since 1d")]
    Unconfirmed(unconfirmed::Args),
    /// Print a customer's attacks in a period, what was done about them, and what routers dropped
    #[command(after_help = "\
Exits 0 only if the report is complete.

Examples:
  floodwatch report --config reader.toml --customer acme
  floodwatch report --config reader.toml --customer acme --since 2027-01-01 --until 2027-02-01 --json")]
    Report(report::Args),
    #[command(flatten)]
    Traffic(traffic::Command),
    /// Say why an address is under attack or is not, with its baselines, rates and limits
    #[command(after_help = "Example:\n  floodwatch explain 203.0.113.77 --config reader.toml")]
    Explain(explain::Args),
    /// List the routers, and what their judges make of each
    #[command(after_help = "Example:\n  floodwatch vantages --config reader.toml --trouble")]
    Vantages(vantages::Args),
    /// Take routers out of service for a time, so that their cell reads clear without them
    #[command(
        subcommand,
        after_help = "\
Examples:
  floodwatch maintenance start 1-6,9 --for 2h --note 'ticket 4711' --config admin.toml
  floodwatch maintenance end 1-6,9 --config admin.toml"
    )]
    Maintenance(maintenance::Command),
    #[command(flatten)]
    Orders(orders::Command),
    #[command(flatten)]
    Expect(expect::Command),
    #[command(flatten)]
    Remarks(remarks::Command),
    /// Tell a cell's vantages that their present traffic is normal (needs an operator's token)
    #[command(after_help = "\
Use it after a lasting, legitimate change, such as a rerouted link. A flood in progress is learned too.

Example:
  floodwatch relearn --config admin.toml r3")]
    Relearn {
        /// The cell's name, as cluster.toml gives it
        cell: CellName,
        /// Even while the cell's links show a flood: this ends a false alarm, and hides a true one.
        /// It also takes late routers to be on time
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        cluster: ClusterArgs,
    },
    /// Put a folder's cluster.toml in force on the running cluster (needs the admin token)
    #[command(after_help = "\
It says what changes, and exits 0 once that is durable and the new members vote. No server restarts.
Start new servers first. It is safe to run again. It keeps the prefixes and routers that the API has changed.

Example:
  floodwatch apply site --config site/admin.toml")]
    Apply(apply::Args),
    /// Write a folder anew from the configuration in force (needs the admin token)
    #[command(after_help = "Example:\n  floodwatch export site --config site/admin.toml")]
    Export(configuration::ExportArgs),
    /// List, add and remove prefixes on the running cluster (changes need a provisioner's token)
    #[command(
        subcommand,
        after_help = "\
Examples:
  floodwatch prefixes add 192.0.2.0/24 customer=acme vantages=1-3 --config admin.toml
  floodwatch prefixes add --file new.csv --dry-run --config admin.toml
  floodwatch prefixes remove 198.51.100.0/24 --config admin.toml
  floodwatch prefixes list --customer acme --config reader.toml"
    )]
    Prefixes(provision::PrefixCommand),
    /// Add and remove routers on the running cluster (needs a provisioner's token)
    #[command(
        subcommand,
        after_help = "\
Examples:
  floodwatch routers add 7 region=europe cell=ams exporter=198.51.100.7 collectors=192.0.2.8:6343 --config admin.toml
  floodwatch routers remove 7 --config admin.toml"
    )]
    Routers(provision::EditCommand),
    /// Print who has changed the configuration, newest first (needs the admin token)
    #[command(after_help = "Example:\n  floodwatch changes --config admin.toml --limit 10")]
    Changes(configuration::ChangesArgs),
    /// Copy a running server's ledger to a new file (needs the admin token)
    #[command(after_help = "Example:\n  floodwatch backup --config admin.toml ledger-2027-01-05.backup")]
    Backup {
        /// Where to write it; it must not exist yet. At a hub, each zone goes to FILE.ZONE
        file: PathBuf,
        #[command(flatten)]
        cluster: zones::ZoneArgs,
    },
}

pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(async {
        match command {
            Command::Status(args) => return status::run(args).await,
            Command::Watch(args) => watch::run(args).await?,
            Command::History(args) => history::run(args).await?,
            Command::Attacks(args) => attacks::run(args).await?,
            Command::Unconfirmed(args) => unconfirmed::run(args).await?,
            Command::Report(args) => report::run(args).await?,
            Command::Traffic(command) => traffic::run(command).await?,
            Command::Explain(args) => explain::run(args).await?,
            Command::Vantages(args) => vantages::run(args).await?,
            Command::Maintenance(command) => maintenance::run(command).await?,
            Command::Orders(command) => return orders::run(command).await,
            Command::Expect(command) => expect::run(command).await?,
            Command::Remarks(command) => return remarks::run(command).await,
            Command::Relearn { cell, force, cluster } => {
                admin::relearn(&cluster.client()?, &cell, force).await?
            }
            Command::Apply(args) => apply::run(args).await?,
            Command::Export(args) => configuration::export(args).await?,
            Command::Prefixes(command) => provision::prefixes(command).await?,
            Command::Routers(command) => provision::edit(&provision::ROUTERS, command).await?,
            Command::Changes(args) => configuration::changes(args).await?,
            Command::Backup { file, cluster } => return admin::backup(&cluster, &file).await,
        }
        Ok(ExitCode::SUCCESS)
    });
    // A name lookup that hangs must not hold up the exit.
    runtime.shutdown_background();
    outcome
}

fn colour() -> bool {
    io::stdout().is_terminal() && std::env::var_os("NO_COLOR").is_none_or(|value| value.is_empty())
}

/// In one write, since standard output would make a system call of each kilobyte.
fn write_json_line(out: &mut impl Write, value: &impl serde::Serialize) -> io::Result<()> {
    let mut line = serde_json::to_vec(value)?;
    line.push(b'\n');
    out.write_all(&line)
}
