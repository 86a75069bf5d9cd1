//! `floodwatch guards`: proposes a prefix list from a BGP table, or says how a list has drifted from it.
//!
//! It only prints. A guard is trusted for its addresses, so a route must never make one without a person's review.

mod addresses;
pub mod mrt;
mod proposal;

use std::io::{self, BufWriter, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use floodwatch_model::groups::PrefixList;
use ipnet::IpNet;

use self::addresses::Addresses;
use self::mrt::{Routes, Selection};
use crate::init::import;
use crate::{prefixes, roster};

#[derive(clap::Args)]
#[group(id = "guards")]
#[command(group = clap::ArgGroup::new("ours").required(true).multiple(true))]
#[command(after_help = "Examples:
  floodwatch guards table.mrt --roster roster.csv --community 64500:100 --prefixes prefixes.csv > proposed.csv
  floodwatch guards table.mrt --roster roster.csv --prefixes prefixes.csv --drift

Review the proposal, then give it to `init --prefixes`. With --drift it exits 1 if the list has drifted.")]
pub struct Args {
    /// Dumps of BGP tables in MRT format, not compressed
    #[arg(required = true, value_name = "TABLE")]
    tables: Vec<PathBuf>,
    /// The roster. A next hop is the router with that exporter or agent address
    #[arg(long, value_name = "FILE")]
    roster: PathBuf,
    /// More addresses of the routers: a CSV file with the columns address and vantage
    #[arg(long, value_name = "FILE")]
    addresses: Option<PathBuf>,
    /// Take the routes with this community, such as 64500:100 or 64500:1:2
    #[arg(long, group = "ours", value_parser = mrt::community)]
    community: Vec<String>,
    /// Take the routes inside this prefix
    #[arg(long, group = "ours", value_name = "PREFIX")]
    within: Vec<IpNet>,
    /// Today's prefix list: take the routes for its prefixes, and keep its customers and limits
    #[arg(long, group = "ours", value_name = "FILE")]
    prefixes: Option<PathBuf>,
    /// Print how that list differs from the table, and no proposal
    #[arg(long, requires = "prefixes")]
    drift: bool,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let routers = import(&args.roster, roster::import)?.routers;
    let more = args.addresses.as_deref().map(|path| import(path, addresses::import)).transpose()?;
    let addresses = Addresses::new(&routers, more.unwrap_or_default())?;
    let read = |text: &str| prefixes::import(text, |vantage| addresses.is_router(vantage));
    let list = args.prefixes.as_deref().map(|path| import(path, read)).transpose()?;
    let list: PrefixList = list.unwrap_or_default();
    let (selection, mut routes) = (Selection::new(&args.community, &args.within, &list), Routes::new());
    args.tables.iter().try_for_each(|table| mrt::read(table, &selection, &mut routes))?;

    let rows = proposal::propose(&routes, &list, &addresses);
    anyhow::ensure!(!rows.is_empty(), "no route in the table was taken: check --community and --within");
    proposal::unknown_next_hops(&rows).for_each(|warning| eprintln!("warning: {warning}"));
    let mut out = BufWriter::new(io::stdout().lock());
    let changes: Vec<_> =
        rows.iter().filter_map(|row| Some((row.listing.net, row.change.as_ref()?))).collect();
    if args.drift {
        changes.iter().try_for_each(|(net, change)| writeln!(out, "{net}: {change}"))?;
        writeln!(out, "{} of {} prefixes differ from the table.", changes.len(), rows.len())?;
    } else {
        proposal::write(&mut out, &rows, &addresses)?;
    }
    out.flush()?;
    Ok(ExitCode::from(u8::from(args.drift && !changes.is_empty())))
}
