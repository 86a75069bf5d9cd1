//! `floodwatch check`.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use floodwatch_config::{ClusterFile, ServerConfig, read_toml};
use floodwatch_detect::Bounds;
use floodwatch_model::names::{CellName, ClusterName, RegionName, ServerName};
use floodwatch_model::topology::{Cell, Topology};
use serde::Serialize;

use crate::deployment::{CLUSTER, server_path};

#[derive(clap::Args)]
#[command(after_help = "Examples:
  floodwatch check prod
  floodwatch check /etc/floodwatch/server.toml
  floodwatch check prod --against running/cluster.toml

Exits 0 if the configuration is valid, and 2 if not.")]
pub struct Args {
    /// A deployment's folder, its cluster.toml, or one server's file
    path: PathBuf,
    /// The configuration that is running now: check that a rolling change can get from there to PATH
    #[arg(long, value_name = "OLD")]
    against: Option<PathBuf>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Summary<'a> {
    cluster: &'a ClusterName,
    revision: u64,
    members: Vec<&'a ServerName>,
    members_that_may_fail: usize,
    cells: Vec<CellSummary<'a>>,
    notes: Vec<String>,
}

#[derive(Serialize)]
struct CellSummary<'a> {
    region: &'a RegionName,
    cell: &'a CellName,
    roster: usize,
    liars_tolerated: usize,
    witnesses_needed: usize,
    clear_quorum: usize,
    judges: &'a [ServerName],
}

pub fn run(args: &Args) -> Result<()> {
    let topology = load(&args.path)?;
    let mut summary = summarise(&topology);
    if let Some(old) = &args.against {
        summary.notes.extend(rolling_change(&load(old)?, &topology)?);
    }
    let mut out = io::stdout().lock();
    if args.json {
        return Ok(writeln!(out, "{}", serde_json::to_string(&summary)?)?);
    }
    Ok(summary.print(&mut out)?)
}

fn load(path: &Path) -> Result<Topology> {
    if path.is_dir() {
        let topology = load(&path.join(CLUSTER))?;
        for file in topology.servers().iter().map(|server| server_path(path, &server.name)) {
            file.exists().then(|| ServerConfig::load(&file)).transpose()?;
        }
        return Ok(topology);
    }
    if read_toml::<toml::Table>(path)?.contains_key("fleet_secret") {
        return Ok(ServerConfig::load(path)?.topology);
    }
    read_toml::<ClusterFile>(path)?.topology().with_context(|| format!("in {}", path.display()))
}

fn summarise(topology: &Topology) -> Summary<'_> {
    let members: Vec<_> = topology.members().collect();
    let (mut cells, mut notes) = (Vec::new(), Vec::new());
    for cell in topology.cells() {
        let bounds = Bounds::new(cell.roster.len(), topology.tolerated_liars());
        notes.extend(weaknesses(topology, cell, &bounds).map(|text| format!("cell {}: {text}", cell.name)));
        cells.push(CellSummary {
            region: &cell.region,
            cell: &cell.name,
            roster: bounds.roster,
            liars_tolerated: bounds.liars,
            witnesses_needed: bounds.witnesses_needed,
            clear_quorum: bounds.clear_quorum,
            judges: &cell.judges,
        });
    }
    let (cluster, revision) = (topology.cluster(), topology.revision());
    Summary { cluster, revision, members_that_may_fail: (members.len() - 1) / 2, members, cells, notes }
}

fn weaknesses(topology: &Topology, cell: &Cell, bounds: &Bounds) -> impl Iterator<Item = String> {
    let revoked = cell.roster.iter().filter(|seat| seat.keys.is_empty()).count();
    let judges = topology.servers().iter().filter(|server| cell.judges.contains(&server.name));
    let domains: BTreeSet<_> = judges.map(|server| &server.domain).collect();
    [
        (bounds.liars == 0).then(|| "too small to tolerate a liar".into()),
        (domains.len() == 1).then(|| "its judges are in one failure domain".into()),
        (revoked > 0)
            .then(|| format!("{revoked} revoked, and silent until replaced or taken off the roster")),
    ]
    .into_iter()
    .flatten()
}

/// Refuses a change that servers would refuse, and names the vantages' files that must be sent out.
fn rolling_change(old: &Topology, new: &Topology) -> Result<Vec<String>> {
    if old.digest() == new.digest() {
        return Ok(vec!["nothing has changed".into()]);
    }
    ensure!(old.cluster() == new.cluster(), "name was \"{}\", and cannot change: put it back", old.cluster());
    ensure!(
        new.revision() > old.revision(),
        "revision must rise with a change: set it to {}",
        old.revision() + 1
    );
    ensure!(
        old.members().eq(new.members()),
        "the servers with member = true, and their order, cannot change in a rolling change: put them back, \
         or see `floodwatch ledger replace --help`"
    );
    let moved = new.cells().iter().filter_map(|cell| {
        let before = old.cells().iter().find(|before| before.name == cell.name)?;
        let kept = cell.judges.iter().filter(|judge| before.judges.contains(judge)).count();
        let step = match kept {
            0 => "keeps no judge, so it reads unknown until its vantages have their new files",
            _ => "changes judges: send its vantages their new files",
        };
        (kept < cell.judges.len()).then(|| format!("cell {}: {step}", cell.name))
    });
    Ok(moved.collect())
}

impl Summary<'_> {
    fn print(&self, out: &mut impl Write) -> io::Result<()> {
        let Self { cluster, revision, members_that_may_fail, .. } = self;
        writeln!(out, "Cluster {cluster}, revision {revision}, is valid.")?;
        writeln!(
            out,
            "The ledger has {} members, of which {members_that_may_fail} may fail.\n",
            self.members.len()
        )?;
        let width =
            self.cells.iter().map(|c| c.region.as_str().len().max(c.cell.as_str().len())).fold(6, usize::max);
        let (region, cell) = ("region", "cell");
        writeln!(
            out,
            "{region:width$}  {cell:width$}  roster  liars tolerated  witnesses needed  clear quorum  judges"
        )?;
        for CellSummary { region, cell, roster, liars_tolerated, witnesses_needed, clear_quorum, judges } in
            &self.cells
        {
            let judges = judges.iter().map(ServerName::as_str).collect::<Vec<_>>().join(" ");
            write!(out, "{region:width$}  {cell:width$}  {roster:6}  {liars_tolerated:15}")?;
            writeln!(out, "  {witnesses_needed:16}  {clear_quorum:12}  {judges}")?;
        }
        self.notes.iter().try_for_each(|note| writeln!(out, "note: {note}"))
    }
}
