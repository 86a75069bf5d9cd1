//! `floodwatch check`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use floodwatch_config::{ClusterFile, HubFile, ServerConfig, ServerFile, read_toml};
use floodwatch_daemon::certificate::{certified_key, check_fits, check_for_peers, peer_names};
use floodwatch_model::names::{ClusterName, ServerName, list};
use floodwatch_model::topology::{Cell, Topology};
use floodwatch_store::SavedVersions;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::ZonedFolder;
use crate::bounds::Groups;
use crate::changes::{changes, ranges, some_of};
use crate::deployment::{CLUSTER, server_path};
use crate::zones::{check_apart, names_in};

#[derive(clap::Args)]
#[command(after_help = "Examples:
  floodwatch check prod
  floodwatch check /etc/floodwatch/server.toml
  floodwatch check prod --against running/cluster.toml

Exits 0 if the configuration is valid, and 2 if not.")]
pub struct Args {
    /// A deployment's folder, its cluster.toml, or one server's or hub's file
    path: PathBuf,
    /// The configuration that is running now: say what PATH changes, and check that it can follow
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
    #[serde(flatten)]
    groups: Groups<'a>,
    notes: Vec<String>,
}

pub fn run(args: &Args) -> Result<()> {
    if let Some(folder) = ZonedFolder::open(&args.path)? {
        return check_zones(&folder, args);
    }
    if is_a_hubs_file(&args.path) {
        let HubFile { name, zones, .. } = load_hub(&args.path)?;
        let zones: Vec<_> = zones.iter().map(|zone| &zone.name).collect();
        return Ok(match args.json {
            true => writeln!(io::stdout(), "{}", serde_json::json!({"hub": name, "zones": zones})),
            false => writeln!(io::stdout(), "Hub {name} is valid, and follows the zones {}.", list(zones)),
        }?);
    }
    let topology = load(&args.path)?;
    let summary = summarise_against(&topology, args.against.as_deref())?;
    let mut out = io::stdout().lock();
    if args.json {
        return Ok(writeln!(out, "{}", serde_json::to_string(&summary)?)?);
    }
    Ok(summary.print(&mut out)?)
}

fn summarise_against<'a>(topology: &'a Topology, old: Option<&Path>) -> Result<Summary<'a>> {
    let mut summary = summarise(topology);
    if let Some(old) = old {
        summary.notes.extend(next_revision(&load(old)?, topology)?);
    }
    Ok(summary)
}

fn check_zones(folder: &ZonedFolder, args: &Args) -> Result<()> {
    let load_zone = |(zone, dir): (_, PathBuf)| Ok((zone, load(&dir)?));
    let topologies: Vec<_> = folder.zones().map(load_zone).collect::<Result<_>>()?;
    check_apart(topologies.iter().map(|(zone, topology)| (*zone, names_in(topology))))?;
    for path in folder.hub_paths() {
        // A company's certificate and its key are on the hub's own machine.
        if HubFile::load(&path)?.certificate.is_none_or(|files| files.key.exists()) {
            load_hub(&path)?;
        }
    }
    let mut summaries = BTreeMap::new();
    for (zone, topology) in &topologies {
        let old = args.against.as_ref().map(|old| old.join(zone.as_str())).filter(|old| old.exists());
        summaries.insert(zone, summarise_against(topology, old.as_deref())?);
    }
    let mut out = io::stdout().lock();
    if args.json {
        return Ok(writeln!(out, "{}", serde_json::json!({"zones": summaries}))?);
    }
    for (zone, summary) in summaries {
        writeln!(out, "Zone {zone}:")?;
        summary.print(&mut out)?;
        writeln!(out)?;
    }
    Ok(writeln!(out, "The files of {} hubs are valid.", folder.hub_paths().count())?)
}

fn is_a_hubs_file(path: &Path) -> bool {
    #[derive(Deserialize)]
    struct Kind {
        token_digests: Option<IgnoredAny>,
    }
    read_toml::<Kind>(path).is_ok_and(|kind| kind.token_digests.is_some())
}

fn load_hub(path: &Path) -> Result<HubFile> {
    let file = HubFile::load(path)?;
    let check = || {
        let Some(identity) = file.identity()? else { return Ok(()) };
        let host = file.own_entry()?.address()?.host.to_string();
        check_fits(&certified_key(&identity)?.cert[0], &host, SystemTime::now())
    };
    check().with_context(|| format!("in the certificate of {}", path.display()))?;
    Ok(file)
}

fn load(path: &Path) -> Result<Topology> {
    #[derive(Deserialize)]
    struct Kind {
        fleet_secret: Option<IgnoredAny>,
    }
    if !path.is_dir() && read_toml::<Kind>(path)?.fleet_secret.is_some() {
        let config = ServerConfig::load(path)?;
        let applied = SavedVersions::peek(&config.data_dir).map(|saved| saved.in_force().to_file());
        let applied = applied.filter(|applied| applied.revision >= config.cluster.revision);
        check_certificates(path, &config.file, applied.as_ref().unwrap_or(&config.cluster))?;
        warn_of_open_reading(path, &config.file, applied.as_ref().unwrap_or(&config.cluster));
        return applied.filter(|_| config.cluster.is_seeds()).map_or(Ok(config.topology), |it| it.topology());
    }
    let file = if path.is_dir() { &path.join(CLUSTER) } else { path };
    let cluster: ClusterFile = read_toml(file)?;
    let topology = cluster.topology().with_context(|| format!("in {}", file.display()))?;
    for server in cluster.servers.iter().map(|server| server_path(path, &server.name)) {
        if server.exists() {
            ServerConfig::check(&server, &cluster)?;
            // A company's certificate and its key are on the server's own machine.
            let own = ServerFile::load(&server)?;
            warn_of_open_reading(&server, &own, &cluster);
            if own.certificate.as_ref().is_none_or(|files| files.key.exists()) {
                check_certificates(&server, &own, &cluster)?;
            }
        }
    }
    Ok(topology)
}

fn warn_of_open_reading(path: &Path, file: &ServerFile, cluster: &ClusterFile) {
    let has_customers = cluster.tokens.iter().any(|it| it.customer.is_some() && !it.digests.is_empty());
    if has_customers && file.read_token.is_none() {
        eprintln!(
            "warning: {} has no read_token, so a customer who sends no token reads every customer's attacks: copy \
             read_token there from secrets.toml",
            path.display()
        );
    }
}

fn check_certificates(path: &Path, file: &ServerFile, cluster: &ClusterFile) -> Result<()> {
    let read = file.read_certificates()?;
    if let Some(tls) = file.peer_tls(cluster, &read)? {
        let table = if file.certificate.is_some() { "certificate" } else { "tls" };
        check_for_peers(&tls, &peer_names(cluster, &file.name))
            .with_context(|| format!("in [{table}] of {}", path.display()))?;
    }
    let entry = cluster.server(&file.name)?;
    if entry.api.scheme() == "https" {
        let (identity, host) = (file.api_identity(cluster, &read)?, entry.api_address()?.host.to_string());
        certified_key(&identity)
            .and_then(|key| check_fits(&key.cert[0], &host, SystemTime::now()))
            .with_context(|| format!("in the API's certificate of {}", path.display()))?;
    }
    Ok(())
}

fn summarise(topology: &Topology) -> Summary<'_> {
    let members: Vec<_> = topology.members().collect();
    let of_cell =
        |cell: &Cell| weaknesses(topology, cell).map(|text| format!("cell {}: {text}", cell.name)).collect();
    let mut notes: Vec<_> = topology.cells().iter().flat_map::<Vec<_>, _>(of_cell).collect();
    let mut sent: Vec<_> = topology.collectors().iter().flat_map(|collector| &collector.vantages).collect();
    sent.sort_unstable();
    let single =
        ranges(sent.chunk_by(|a, b| a == b).filter(|copies| copies.len() == 1).map(|copies| *copies[0]));
    if !single.is_empty() {
        notes.push(format!(
            "these vantages send to one collector, and are silent while it is down: {}",
            some_of(&single)
        ));
    }
    let (cluster, revision, groups) = (topology.cluster(), topology.revision(), Groups::of(topology));
    Summary { cluster, revision, members_that_may_fail: (members.len() - 1) / 2, members, groups, notes }
}

fn weaknesses(topology: &Topology, cell: &Cell) -> impl Iterator<Item = String> {
    let revoked = cell.roster.iter().filter(|seat| seat.keys.is_empty()).count();
    let judges = topology.servers().iter().filter(|server| cell.judges.contains(&server.name));
    let domains: BTreeSet<_> = judges.map(|server| &server.domain).collect();
    [
        (topology.tolerance().liars(cell.roster.len()) == 0).then(|| "it tolerates no liar".into()),
        (domains.len() == 1).then(|| "its judges are in one failure domain".into()),
        (revoked > 0)
            .then(|| format!("{revoked} revoked, and silent until replaced or taken off the roster")),
    ]
    .into_iter()
    .flatten()
}

/// Refuses a change that servers would refuse, and says what it changes.
fn next_revision(old: &Topology, new: &Topology) -> Result<Vec<String>> {
    if old.digest() == new.digest() {
        return Ok(vec!["nothing has changed".into()]);
    }
    ensure!(old.cluster() == new.cluster(), "name was \"{}\", and cannot change: put it back", old.cluster());
    ensure!(
        new.revision() > old.revision(),
        "revision must rise with a change: set it to {}",
        old.revision() + 1
    );
    Ok(changes(old, new).into_iter().map(|line| format!("this {line}")).collect())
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
        self.groups.print(out)?;
        self.notes.iter().try_for_each(|note| writeln!(out, "note: {note}"))
    }
}
