//! `floodwatch init`.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use floodwatch_config::{CellEntry, ClusterFile, ZoneKey, read_text};
use floodwatch_model::groups::PrefixList;
use floodwatch_model::names::{ClusterName, VantageId, ZoneName, list};
use floodwatch_model::topology::{MAX_REGIONS, MAX_SERVERS, MAX_VANTAGES};

use crate::bounds::Groups;
use crate::changes::{changes, ranges, some_of};
use crate::layout::{self, Host, parse_host};
use crate::turn::take_turn;
use crate::zones::{self, ZoneArgs, ZonedFolder};
use crate::{Deployment, Revised, Router, Scope, prefixes, roster};

#[derive(clap::Args)]
#[command(after_help = "Examples:
  floodwatch init trial --regions 1 --vantages 12
  floodwatch init prod --hosts 192.0.2.1,192.0.2.2,192.0.2.3 --roster roster.csv --prefixes prefixes.csv --max-liars 1
  floodwatch init prod --update --roster roster.csv
  floodwatch init prod --update    # after an edit of prod/cluster.toml")]
pub struct Args {
    /// The folder to write
    pub(crate) dir: PathBuf,
    /// Make the next revision from the folder's cluster.toml and these options, with the same secrets
    #[arg(long, conflicts_with_all = ["name", "hosts", "servers", "regions", "vantages", "base_port"])]
    pub(crate) update: bool,
    /// Move the judges to where the load is best shared
    #[arg(long, requires = "update")]
    rebalance: bool,
    /// The cluster's name
    #[arg(long, default_value = "floodwatch")]
    pub(crate) name: ClusterName,
    /// Each server's host name or IP address, separated by commas
    #[arg(long, value_delimiter = ',', value_parser = parse_host)]
    pub(crate) hosts: Vec<Host>,
    /// Without --hosts: this many servers on loopback
    #[arg(long, default_value_t = 3, conflicts_with = "hosts", value_parser = up_to(MAX_SERVERS))]
    pub(crate) servers: u32,
    /// A CSV file with the columns vantage, region and, optionally, cell, name, exporter, agent, collectors,
    /// sampling_rate, active_timeout_s, direction, overrule, vrfs, lone_vantage_at and zone
    #[arg(long, value_name = "FILE")]
    roster: Option<PathBuf>,
    /// A CSV file with the column prefix and, optionally, customer, vantages (a guard), floor_pps, floor_bps,
    /// ceiling_pps, ceiling_bps and exempt. Addresses outside it are not protected
    #[arg(long, value_name = "FILE")]
    pub(crate) prefixes: Option<PathBuf>,
    /// Without --roster: this many regions, r0, r1, ...
    #[arg(long, default_value_t = 1, conflicts_with = "roster", value_parser = up_to(MAX_REGIONS))]
    regions: u32,
    /// Without --roster: this many vantages, numbered from 1 and split evenly
    #[arg(long, default_value_t = 12, conflicts_with = "roster", value_parser = up_to(MAX_VANTAGES))]
    vantages: u32,
    /// Reports arrive on this UDP port; the API takes the next port, and the links between servers the one after
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..))]
    pub(crate) base_port: u16,
    /// The share of each cell and guard that may lie [default: 0.25]
    #[arg(long, value_name = "SHARE")]
    tolerated_liars: Option<f64>,
    /// The most routers that may lie in any cell or guard. A flood must enter through more, to be confirmed
    #[arg(long, value_name = "N")]
    max_liars: Option<u32>,
    /// PEM certificates of your own authority, which then issues the servers' certificates
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
    #[command(flatten)]
    pub(crate) zones: ZoneArgs,
}

fn up_to(most: usize) -> clap::builder::RangedI64ValueParser<u32> {
    clap::value_parser!(u32).range(1..=most as i64)
}

/// What the files that were given say about one cluster.
#[derive(Default)]
pub(crate) struct Inputs {
    /// Of the other zones.
    pub zone_keys: Option<BTreeMap<ZoneName, Vec<ZoneKey>>>,
    pub routers: Option<Vec<Router>>,
    /// Unless a zone has its share of the list here, `--prefixes` is read once the roster is known.
    pub prefixes: Option<PrefixList>,
}

pub fn run(args: &Args) -> Result<()> {
    let roster = args.roster.as_deref().map(|path| import(path, roster::import)).transpose()?;
    if roster.as_ref().is_some_and(|it| !it.zones.is_empty()) || ZonedFolder::open(&args.dir)?.is_some() {
        return zones::init::run(args, roster);
    }
    ensure!(args.zones.is_empty(), "--zone-hosts needs a roster with the column zone");
    let inputs = Inputs { routers: roster.map(|roster| roster.routers), ..Inputs::default() };
    let _turn = args.update.then(|| take_turn(&args.dir)).transpose()?;
    // Printed last, so that a closed pipe cannot leave the folder half written.
    let mut said = Vec::new();
    let deployment = if args.update {
        args.revise(&args.dir, inputs)?.issue(&mut said)?
    } else {
        args.check_liars_are_chosen(inputs.routers.as_deref().unwrap_or_default())?;
        let loopback = vec![Host::Ipv4([127, 0, 0, 1].into()); args.servers as usize];
        let hosts = if args.hosts.is_empty() { &loopback } else { &args.hosts };
        let bare = args.bare_cluster(args.name.clone(), hosts, args.base_port)?;
        let deployment = Deployment::create(&args.dir, args.first_revision(bare, inputs)?)?;
        deployment.report(true, &mut said).map(|()| deployment)?
    };
    writeln!(said, "`floodwatch check {}` has the details.", args.dir.display())?;
    if args.update {
        writeln!(said, "Running servers, collectors and vantages need no file. Put it in force with:")?;
        writeln!(said, "  {}", deployment.apply_command())?;
    } else {
        writeln!(said, "Start each server with, for example:")?;
        let first = &deployment.cluster().servers[0].name;
        writeln!(said, "  floodwatch server --config {}", deployment.server_path(first).display())?;
    }
    Ok(io::stdout().write_all(&said)?)
}

impl Revised {
    /// Writes it with all its files, and says what it changes.
    pub(crate) fn issue(self, said: &mut impl Write) -> Result<Deployment> {
        for line in changes(&self.before, self.deployment.topology()) {
            writeln!(said, "This update {line}")?;
        }
        let (has_all_prefixes, deployment) = (self.has_all_prefixes, self.write()?);
        if !deployment.cluster().kept_judges.is_empty() {
            writeln!(said, "Cells keep judges that placement would move: --rebalance moves them.")?;
        }
        deployment.report(has_all_prefixes, said).map(|()| deployment)
    }
}

impl Deployment {
    /// Issues every file, and says what each is for.
    pub(crate) fn report(&self, has_all_prefixes: bool, out: &mut impl Write) -> Result<()> {
        issue(self, out)?;
        let groups = Groups::of(self.topology());
        if has_all_prefixes {
            groups.print_prefixes(out)?;
        }
        Ok(groups.print_cost(out)?)
    }
}

fn issue(deployment: &Deployment, out: &mut impl Write) -> Result<()> {
    deployment.write_servers_and_clients()?;
    let (collectors, vantages) = (deployment.write_collectors()?, deployment.write_vantages()?);
    let or_none = |items: Vec<String>| if items.is_empty() { "none".into() } else { some_of(&items) };
    writeln!(out, "Wrote revision {} in {}:", deployment.topology().revision(), deployment.dir().display())?;
    writeln!(out, "  cluster.toml       the whole configuration, for `floodwatch apply`")?;
    writeln!(out, "  seeds.toml         for every server, as its cluster.toml")?;
    writeln!(out, "  server-NAME.toml   for that server only")?;
    let new = or_none(collectors.new.iter().map(|collector| collector.address.to_string()).collect());
    writeln!(out, "  collectors/*.toml  for that collector only; new: {new}")?;
    writeln!(out, "  vantages/N.toml    for that lone vantage only; new: {}", or_none(ranges(vantages.new)))?;
    writeln!(out, "  reader.toml        for status, watch, history and the page")?;
    writeln!(out, "  admin.toml         for administration")?;
    writeln!(out, "  secrets.toml       for later changes; keep it here, and back it up")?;
    if let removed @ 1.. = collectors.removed + vantages.removed {
        writeln!(out, "Files removed, of collectors and lone vantages that are gone: {removed}")?;
    }
    Ok(())
}

fn read_authorities(path: &Path) -> Result<String> {
    let text = read_text(path)?;
    ensure!(
        !text.contains("PRIVATE KEY"),
        "{} holds a private key: give only the certificates",
        path.display()
    );
    floodwatch_daemon::certificate::roots(&text).with_context(|| format!("in {}", path.display()))?;
    Ok(text)
}

/// For a deployment that has no routers yet.
pub fn import_prefixes(path: &Path) -> Result<PrefixList> {
    import(path, |text| prefixes::import(text, |_| false))
}

/// Reads a CSV file, and warns of the columns that were not read.
pub fn import<T>(path: &Path, read: impl Fn(&str) -> Result<(T, Vec<String>)>) -> Result<T> {
    let (imported, ignored) = read(&read_text(path)?).with_context(|| format!("in {}", path.display()))?;
    if !ignored.is_empty() {
        let ignored = list(ignored.iter().map(|name| format!("{name:?}")));
        writeln!(io::stderr(), "note: in {}, these columns are not read: {ignored}", path.display())?;
    }
    Ok(imported)
}

impl Args {
    pub(crate) fn check_liars_are_chosen(&self, routers: &[Router]) -> Result<()> {
        ensure!(
            self.max_liars.is_some()
                || self.tolerated_liars.is_some()
                || routers.iter().all(|router| router.collectors.is_empty()),
            "choose how many routers may lie. Nothing tells N honest routers from N liars, so a flood that enters \
             through no more than that is only shown as unconfirmed, unless a guard sees it.\n  \
             --max-liars 1            suits most networks: a flood needs two entrances\n  \
             --tolerated-liars 0.25   a quarter of each cell may lie: most floods then need a guard"
        );
        Ok(())
    }

    pub(crate) fn bare_cluster(
        &self,
        name: ClusterName,
        hosts: &[Host],
        base_port: u16,
    ) -> Result<ClusterFile> {
        let members = if hosts.len() >= 5 { 5 } else { 3 };
        let servers = layout::entries(layout::on_hosts(hosts, base_port)?, members)?;
        Ok(ClusterFile::new(name, servers, self.even_cells()?))
    }

    pub(crate) fn first_revision(&self, bare: ClusterFile, inputs: Inputs) -> Result<ClusterFile> {
        let mut cluster = bare.clone();
        self.change(inputs, &mut cluster, &bare).map(|()| cluster)
    }

    pub(crate) fn revise(&self, dir: &Path, inputs: Inputs) -> Result<Revised> {
        let scope = Scope {
            rebalances: self.rebalance,
            changes_prefixes: self.prefixes.is_some() || inputs.prefixes.is_some(),
            imports_routers: inputs.routers.is_some(),
        };
        Deployment::revise(dir, scope, |cluster, in_force| self.change(inputs, cluster, in_force))
    }

    fn change(&self, inputs: Inputs, cluster: &mut ClusterFile, in_force: &ClusterFile) -> Result<()> {
        cluster.ca = self.ca.as_deref().map(read_authorities).transpose()?.or(cluster.ca.take());
        inputs.routers.iter().for_each(|routers| roster::correct(cluster, in_force, routers));
        if let Some(prefixes) = inputs.prefixes {
            cluster.prefixes = Arc::new(prefixes);
        } else if let Some(path) = &self.prefixes {
            let is_router = |vantage| cluster.cells.iter().any(|cell| cell.vantages.contains(vantage));
            cluster.prefixes = Arc::new(import(path, |text| prefixes::import(text, is_router))?);
        }
        if let Some(keys) = inputs.zone_keys {
            cluster.zone_keys = keys;
            cluster.fit_version();
        }
        cluster.tolerated_liars = self.tolerated_liars.unwrap_or(cluster.tolerated_liars);
        cluster.max_liars = self.max_liars.or(cluster.max_liars);
        Ok(())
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
