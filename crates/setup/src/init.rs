//! `floodwatch init`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use floodwatch_config::{CellEntry, ClusterFile, VantageIds, Version, read_text};
use floodwatch_model::names::{ClusterName, VantageId};
use floodwatch_model::topology::{DEFAULT_TOLERATED_LIARS, MAX_REGIONS, MAX_SERVERS, MAX_VANTAGES};

use crate::layout::{self, Host, parse_host};
use crate::{Deployment, roster};

#[derive(clap::Args)]
#[command(after_help = "Examples:
  floodwatch init trial --regions 1 --vantages 12
  floodwatch init prod --hosts 192.0.2.1,192.0.2.2,192.0.2.3 --roster roster.csv
  floodwatch init prod --update    # after an edit of prod/cluster.toml")]
pub struct Args {
    /// The folder to write
    dir: PathBuf,
    /// Issue the files again from the folder's cluster.toml, with the same secrets
    #[arg(long, conflicts_with_all = ["name", "hosts", "servers", "regions", "vantages", "base_port", "tolerated_liars"])]
    update: bool,
    /// The cluster's name
    #[arg(long, default_value = "floodwatch")]
    name: ClusterName,
    /// Each server's host name or IP address, separated by commas
    #[arg(long, value_delimiter = ',', value_parser = parse_host)]
    hosts: Vec<Host>,
    /// Without --hosts: this many servers on loopback
    #[arg(long, default_value_t = 3, conflicts_with = "hosts", value_parser = up_to(MAX_SERVERS))]
    servers: u32,
    /// A CSV file with the columns vantage, region and, optionally, cell. With --update it replaces the cells
    #[arg(long)]
    roster: Option<PathBuf>,
    /// Without --roster: this many regions, r0, r1, ...
    #[arg(long, default_value_t = 1, conflicts_with = "roster", value_parser = up_to(MAX_REGIONS))]
    regions: u32,
    /// Without --roster: this many vantages, numbered from 1 and split evenly
    #[arg(long, default_value_t = 12, conflicts_with = "roster", value_parser = up_to(MAX_VANTAGES))]
    vantages: u32,
    /// Reports arrive on this UDP port; the API takes the next port, and the links between servers the one after
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..))]
    base_port: u16,
    /// The share of each cell that may lie
    #[arg(long, default_value_t = DEFAULT_TOLERATED_LIARS)]
    tolerated_liars: f64,
}

fn up_to(most: usize) -> clap::builder::RangedI64ValueParser<u32> {
    clap::value_parser!(u32).range(1..=most as i64)
}

pub fn run(args: &Args) -> Result<()> {
    let imported = args.roster.as_deref().map(import).transpose()?;
    let deployment = match (args.update, imported) {
        (true, None) => Deployment::open(&args.dir)?,
        (true, Some(cells)) => Deployment::open(&args.dir)?.with_cells(cells)?,
        (false, Some(cells)) => Deployment::create(&args.dir, args.cluster(cells)?)?,
        (false, None) => Deployment::create(&args.dir, args.cluster(args.even_cells()?)?)?,
    };
    deployment.write_servers_and_clients()?;
    let issued: VantageIds = deployment.write_vantages()?.into_iter().collect();
    println!("Wrote revision {} in {}:", deployment.topology().revision(), args.dir.display());
    println!("  cluster.toml       for every server");
    println!("  server-NAME.toml   for that server only");
    match issued.count() {
        0 => println!("  vantages/N.toml    none changed"),
        _ => println!("  vantages/N.toml    for that vantage only; new or changed: {issued}"),
    }
    println!("  reader.toml        for status, watch, history and the controller");
    println!("  admin.toml         for administration");
    println!("  secrets.toml       for later changes; keep it here, and back it up");
    println!("Start each server with, for example:");
    let first = &deployment.cluster().servers[0].name;
    println!("  floodwatch server --config {}", deployment.server_path(first).display());
    Ok(())
}

fn import(path: &Path) -> Result<Vec<CellEntry>> {
    roster::import(&read_text(path)?).with_context(|| format!("in {}", path.display()))
}

impl Args {
    fn cluster(&self, cells: Vec<CellEntry>) -> Result<ClusterFile> {
        let loopback = vec![Host::Ipv4([127, 0, 0, 1].into()); self.servers as usize];
        let hosts = if self.hosts.is_empty() { &loopback } else { &self.hosts };
        let members = if hosts.len() >= 5 { 5 } else { 3 };
        Ok(ClusterFile {
            version: Version,
            name: self.name.clone(),
            revision: 1,
            tolerated_liars: self.tolerated_liars,
            servers: layout::entries(layout::on_hosts(hosts, self.base_port)?, members)?,
            cells,
            keys: Vec::new(),
        })
    }

    fn even_cells(&self) -> Result<Vec<CellEntry>> {
        ensure!(self.vantages >= self.regions, "--vantages must be at least --regions");
        let edge = |region: u32| region * self.vantages / self.regions + 1;
        let cell = |region| {
            let name = format!("r{region}");
            let vantages = (edge(region)..edge(region + 1)).map(VantageId).collect();
            Ok(CellEntry { name: name.parse()?, region: name.parse()?, vantages, judges: Vec::new() })
        };
        (0..self.regions).map(cell).collect()
    }
}
