//! `floodwatch init`, for a roster with a `zone` column or a folder with zones.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use floodwatch_config::{
    Address, ClientFile, ClusterFile, HubEntry, MAX_ZONES, Role, Version, make_private_folder, read_toml,
    replace_durably,
};
use floodwatch_model::groups::{Guard, Prefix, PrefixList, Terms};
use floodwatch_model::names::{RegionName, VantageId, ZoneName};
use floodwatch_model::topology::TopologyError;

use super::{ZONES, ZonedFolder, ZonesFile};
use crate::deployment::{CLUSTER, SECRETS};
use crate::init::{Args, Inputs, import};
use crate::layout::{Host, parse_host};
use crate::roster::Roster;
use crate::secrets::Secrets;
use crate::turn::take_turn;
use crate::{Deployment, Router, prefixes};

/// On one machine, the ports of two zones lie this far apart.
const ZONE_STRIDE: u16 = 100;
/// On one machine, the hubs' APIs are this far above the base port, after the ports of five servers.
const HUB_OFFSETS: [u16; 2] = [51, 61];
const MOST_SERVERS_ON_LOOPBACK: u32 = 5;
const LOOPBACK: Host = Host::Ipv4(std::net::Ipv4Addr::LOCALHOST);

#[derive(clap::Args)]
#[command(next_help_heading = "Zones")]
pub struct ZoneArgs {
    /// With a roster that has a zone column, in place of --hosts: one zone's servers. Repeat it for each zone
    #[arg(long, value_name = "ZONE=HOST,...", value_parser = parse_zone_hosts, conflicts_with = "hosts")]
    zone_hosts: Vec<(ZoneName, Vec<Host>)>,
    /// With --zone-hosts: each hub's host name or IP address, separated by commas
    #[arg(long, value_delimiter = ',', value_parser = parse_host, requires = "zone_hosts", conflicts_with = "update")]
    hub_hosts: Vec<Host>,
}

fn parse_zone_hosts(text: &str) -> Result<(ZoneName, Vec<Host>)> {
    let (zone, hosts) =
        text.split_once('=').context("write a zone and its hosts, such as eu=a.example,b.example")?;
    Ok((zone.trim().parse()?, hosts.split(',').map(parse_host).collect::<Result<_>>()?))
}

impl ZoneArgs {
    pub fn is_empty(&self) -> bool {
        self.zone_hosts.is_empty()
    }
}

/// Each zone's routers.
type Rosters = BTreeMap<ZoneName, Vec<Router>>;

pub fn run(args: &Args, roster: Option<Roster>) -> Result<()> {
    let rosters = roster.map(split_roster).transpose()?;
    let _turn = args.update.then(|| take_turn(&args.dir)).transpose()?;
    let mut folder = match ZonedFolder::open(&args.dir)? {
        Some(folder) if args.update => folder,
        None if args.update => bail!(
            "{} has no zones, and a deployment cannot be split yet: name the roster's column #zone, or choose a new folder",
            args.dir.display()
        ),
        None if !args.dir.join(CLUSTER).exists() => new_folder(args)?,
        _ => bail!(
            "{} already holds a deployment: add --update to issue its files again, or choose another folder",
            args.dir.display()
        ),
    };
    let read =
        |(zone, dir): (&ZoneName, std::path::PathBuf)| Ok((zone.clone(), read_toml(&dir.join(CLUSTER))?));
    let existing: BTreeMap<ZoneName, ClusterFile> = folder.zones().map(read).collect::<Result<_>>()?;
    rosters.iter().try_for_each(|rosters| check_against(rosters, &existing))?;
    let mut inputs = inputs_by_zone(args, rosters, &existing)?;
    if let Some((zone, _)) = args.zones.zone_hosts.iter().find(|(zone, _)| existing.contains_key(zone)) {
        bail!("zone {zone} has its servers: to change them, edit its cluster.toml");
    }
    // Every zone is checked before the first is written, so that a mistake leaves no half of a folder.
    let added = new_clusters(args, &folder, &mut inputs, &existing)?;
    let mut keys = BTreeMap::new();
    for (zone, cluster) in &existing {
        let secrets: Secrets = read_toml(&args.dir.join(zone.as_str()).join(SECRETS))?;
        keys.insert(zone.clone(), secrets.zone_keys(cluster).with_context(|| format!("in zone {zone}"))?);
    }
    for (zone, cluster, secrets) in &added {
        keys.insert(zone.clone(), secrets.zone_keys(cluster)?);
    }
    let keys_for = |own: &ZoneName| keys.clone().into_iter().filter(|(zone, _)| zone != own).collect();
    let revise = |(zone, inputs): (ZoneName, _)| {
        let inputs = Inputs { zone_keys: Some(keys_for(&zone)), ..inputs };
        let revised = args.revise(&args.dir.join(zone.as_str()), inputs);
        Ok((revised.with_context(|| format!("in zone {zone}"))?, zone))
    };
    let mut said = Vec::new();
    for (revised, zone) in inputs.into_iter().map(revise).collect::<Result<Vec<_>>>()? {
        writeln!(said, "Zone {zone}:")?;
        revised.issue(&mut said).with_context(|| format!("in zone {zone}"))?;
        writeln!(said)?;
    }
    for (zone, mut cluster, secrets) in added {
        cluster.zone_keys = keys_for(&zone);
        cluster.fit_version();
        writeln!(said, "Zone {zone}:")?;
        folder.add_zone(zone, cluster, secrets, args.update)?.report(true, &mut said)?;
        writeln!(said)?;
    }
    folder.issue()?;
    folder.print_next_steps(args.update, &mut said)?;
    Ok(io::stdout().write_all(&said)?)
}

fn split_roster(Roster { routers, zones }: Roster) -> Result<Rosters> {
    ensure!(!zones.is_empty(), "this folder has zones, so the roster needs the column zone");
    let (mut rosters, mut collectors) = (Rosters::new(), HashMap::<SocketAddr, &ZoneName>::new());
    for router in routers {
        let zone = &zones[&router.region];
        for &address in &router.collectors {
            let home = *collectors.entry(address).or_insert(zone);
            ensure!(
                home == zone,
                "the collector at {address} has routers of both {home} and {zone}: give each zone its own"
            );
        }
        rosters.entry(zone.clone()).or_default().push(router);
    }
    ensure!(
        rosters.len() <= MAX_ZONES,
        "the roster has {} zones, and the limit is {MAX_ZONES}",
        rosters.len()
    );
    for zone in rosters.keys() {
        let is_taken = ["data", "tokens"].contains(&zone.as_str()) || zone.as_str().contains('.');
        ensure!(
            !is_taken,
            "a zone names a folder, so it cannot be {zone}: leave out any dot, and avoid data and tokens"
        );
        let twin =
            rosters.keys().find(|other| *other != zone && other.as_str().eq_ignore_ascii_case(zone.as_str()));
        twin.map_or(Ok(()), |twin| {
            bail!("the roster has both the zones {zone} and {twin}: spell them alike")
        })?;
    }
    Ok(rosters)
}

/// A region's history is in its zone's ledger. In another zone its `seq` would start again at 1.
fn check_against(rosters: &Rosters, existing: &BTreeMap<ZoneName, ClusterFile>) -> Result<()> {
    let homes =
        existing.iter().flat_map(|(zone, file)| file.cells.iter().map(move |cell| (&cell.region, zone)));
    let homes: HashMap<_, _> = homes.collect();
    for (zone, routers) in rosters {
        for region in routers.iter().map(|router| &router.region) {
            let home = homes.get(region).copied().unwrap_or(zone);
            ensure!(
                home == zone,
                "region {region} is in zone {home}, and cannot move: give it a new name in {zone}"
            );
        }
    }
    match existing.keys().find(|zone| !rosters.contains_key(zone)) {
        Some(zone) => {
            bail!("the roster has no router of zone {zone}: to retire that zone, remove it from {ZONES}")
        }
        None => Ok(()),
    }
}

fn inputs_by_zone(
    args: &Args,
    mut rosters: Option<Rosters>,
    existing: &BTreeMap<ZoneName, ClusterFile>,
) -> Result<BTreeMap<ZoneName, Inputs>> {
    let mut regions = BTreeMap::<ZoneName, HashMap<VantageId, RegionName>>::new();
    for (zone, file) in existing {
        let seats =
            file.cells.iter().flat_map(|cell| cell.vantages.iter().map(|it| (it, cell.region.clone())));
        regions.insert(zone.clone(), seats.collect());
    }
    for (zone, routers) in rosters.iter().flatten() {
        regions
            .insert(zone.clone(), routers.iter().map(|it| (it.entry.vantage, it.region.clone())).collect());
    }
    let region_of = |vantage| regions.values().find_map(|zone| zone.get(&vantage));
    let read = |path: &Path| import(path, |text| prefixes::import(text, |it| region_of(it).is_some()));
    let list = args.prefixes.as_deref().map(read).transpose()?;
    list.iter().try_for_each(|list| check_guards(list, region_of))?;
    let inputs = |(zone, seats): (&ZoneName, &HashMap<_, _>)| {
        let routers = rosters.as_mut().and_then(|rosters| rosters.remove(zone));
        let prefixes = list.as_ref().map(|list| with_guards_among(list, |it| seats.contains_key(&it)));
        (zone.clone(), Inputs { routers, prefixes, zone_keys: None })
    };
    Ok(regions.iter().map(inputs).collect())
}

/// No zone sees a guard that lies in none, or in two.
fn check_guards<'a>(
    list: &PrefixList,
    region_of: impl Fn(VantageId) -> Option<&'a RegionName>,
) -> Result<()> {
    let mut checked = HashSet::new();
    for (net, guard) in list.iter().flat_map(|row| row.guards.iter().map(|guard| (row.net, guard))) {
        let mut home = None;
        for &vantage in checked.insert(guard).then_some(&guard.vantages).into_iter().flatten() {
            let stranger = || TopologyError::Stranger { by: format!("a guard of {net}"), vantage };
            let region = region_of(vantage).ok_or_else(stranger)?;
            let home = *home.get_or_insert(region);
            ensure!(home == region, TopologyError::GuardInTwoRegions(net, home.clone(), region.clone()));
        }
    }
    Ok(())
}

/// A flood may enter anywhere, so every zone protects every prefix.
fn with_guards_among(list: &PrefixList, is_own: impl Fn(VantageId) -> bool) -> PrefixList {
    let is_own = |guard: &Guard| is_own(guard.vantages[0]);
    let without_others = |row: &Prefix| {
        let guards = row.guards.iter().filter(|guard| is_own(guard)).cloned().collect();
        (row.net, Some(Terms { guards, ..Terms::clone(row) }.into()))
    };
    let changed = list.iter().filter(|row| !row.guards.iter().all(is_own));
    PrefixList(list.patched(&changed.map(without_others).collect()))
}

fn new_folder(args: &Args) -> Result<ZonedFolder> {
    ensure!(
        args.hosts.is_empty(),
        "the roster has zones: in place of --hosts, give --zone-hosts and --hub-hosts"
    );
    let ZoneArgs { zone_hosts, hub_hosts } = &args.zones;
    ensure!(zone_hosts.is_empty() || !hub_hosts.is_empty(), "name the hubs' machines with --hub-hosts");
    let hosts = if hub_hosts.is_empty() { vec![LOOPBACK; HUB_OFFSETS.len()] } else { hub_hosts.clone() };
    let hub = |(index, host): (usize, &Host)| {
        let neighbours = hosts[..index].iter().filter(|other| *other == host).count();
        let has_servers = zone_hosts.is_empty() || zone_hosts.iter().any(|(_, hosts)| hosts.contains(host));
        let offset = match HUB_OFFSETS.get(neighbours) {
            Some(_) if neighbours == 0 && !has_servers => 1,
            offset => *offset.with_context(|| format!("--hub-hosts names {host} too often"))?,
        };
        let address = Address { host: host.clone(), port: port(args.base_port, offset)? };
        let scheme = if address.is_loopback() { "http" } else { "https" };
        Ok(HubEntry { name: format!("h{index}").parse()?, api: format!("{scheme}://{address}").parse()? })
    };
    let hubs = hosts.iter().enumerate().map(hub).collect::<Result<_>>()?;
    let file = ZonesFile { version: Version, name: args.name.clone(), zones: Vec::new(), hubs };
    Ok(ZonedFolder { dir: args.dir.clone(), file })
}

fn port(base: u16, offset: u16) -> Result<u16> {
    base.checked_add(offset).context("--base-port is too high")
}

/// Takes the inputs of the zones that do not exist yet.
fn new_clusters(
    args: &Args,
    folder: &ZonedFolder,
    inputs: &mut BTreeMap<ZoneName, Inputs>,
    existing: &BTreeMap<ZoneName, ClusterFile>,
) -> Result<Vec<(ZoneName, ClusterFile, Secrets)>> {
    if let Some((zone, _)) = args.zones.zone_hosts.iter().find(|(zone, _)| !inputs.contains_key(zone)) {
        bail!("--zone-hosts names {zone}, but the roster has no such zone");
    }
    let is_on_loopback = folder.is_on_loopback();
    let servers = existing.values().flat_map(|file| &file.servers).map(|server| server.reports.clone());
    let mut taken: Vec<_> = servers.collect();
    let base_port = taken.iter().map(|address| address.port).min().unwrap_or(args.base_port);
    let mut added = Vec::new();
    for (zone, mut inputs) in inputs.extract_if(.., |zone, _| !existing.contains_key(zone)) {
        let given =
            args.zones.zone_hosts.iter().find(|(name, _)| *name == zone).map(|(_, hosts)| hosts.clone());
        ensure!(
            given.is_some() || args.servers <= MOST_SERVERS_ON_LOOPBACK,
            "zones on one machine have room for {MOST_SERVERS_ON_LOOPBACK} servers each"
        );
        let hosts = given.or(is_on_loopback.then(|| vec![LOOPBACK; args.servers as usize]));
        let hosts = hosts
            .with_context(|| format!("name the servers of zone {zone}: --zone-hosts {zone}=HOST,..."))?;
        let mut first_port = base_port;
        while taken.iter().any(|address| address.port == first_port && hosts.contains(&address.host)) {
            first_port = port(first_port, ZONE_STRIDE)?;
        }
        let name = format!("{}-{zone}", folder.file.name).parse()?;
        let mut bare = args.bare_cluster(name, &hosts, first_port)?;
        ensure!(
            bare.leaves_loopback() != is_on_loopback,
            "zone {zone} and the hubs must be both on loopback or both off it"
        );
        match existing.values().next() {
            Some(like) => follow_settings(like, &mut bare, &mut inputs)?,
            None => args.check_liars_are_chosen(inputs.routers.as_deref().unwrap_or_default())?,
        }
        let cluster = args.first_revision(bare, inputs).and_then(|it| it.topology().map(|_| it));
        let cluster = cluster.with_context(|| format!("in zone {zone}"))?;
        taken.extend(cluster.servers.iter().map(|server| server.reports.clone()));
        let secrets = Secrets::new(&cluster)?;
        added.push((zone, cluster, secrets));
    }
    Ok(added)
}

/// A zone that is added later takes the tolerance, the tokens and the prefixes of the others.
fn follow_settings(like: &ClusterFile, bare: &mut ClusterFile, inputs: &mut Inputs) -> Result<()> {
    (bare.tolerated_liars, bare.max_liars) = (like.tolerated_liars, like.max_liars);
    (bare.ca, bare.tunnel_ends) = (like.ca.clone(), like.tunnel_ends.clone());
    bare.tokens = like.tokens.iter().filter(|entry| entry.role != Role::Hub).cloned().collect();
    if inputs.prefixes.is_none() {
        inputs.prefixes = Some(with_guards_among(&like.prefixes, |_| false));
    }
    Ok(())
}

impl ZonedFolder {
    /// The zone shares every token but the hubs' with the first zone.
    fn add_zone(
        &mut self,
        zone: ZoneName,
        mut cluster: ClusterFile,
        mut secrets: Secrets,
        is_later: bool,
    ) -> Result<Deployment> {
        let first = self.zones().next().map(|(_, dir)| dir);
        let mut tokens = Vec::new();
        if let Some(first) = &first {
            let shared: Secrets = read_toml(&first.join(SECRETS))?;
            (secrets.read_token, secrets.admin_token) = (shared.read_token, shared.admin_token);
            for name in cluster.tokens.iter().map(|entry| entry.name.clone()) {
                let file = ClientFile::load(&first.join(format!("tokens/{name}.toml")));
                tokens.extend(file.ok().and_then(|file| file.token).map(|token| (name, token)));
            }
        }
        tokens.extend(self.admit_hubs(&mut cluster)?);
        make_private_folder(&self.dir)?;
        let deployment = Deployment::create_with(&self.dir.join(zone.as_str()), cluster, secrets)?;
        for (name, token) in tokens {
            deployment.write_token(&name, token)?;
        }
        first.filter(|_| is_later).map_or(Ok(()), |first| Self::note_joining(deployment.dir(), &first))?;
        self.file.zones.push(zone);
        self.file.zones.sort();
        replace_durably(&self.dir.join(ZONES), toml::to_string(&self.file)?.as_bytes())?;
        Ok(deployment)
    }

    fn print_next_steps(&self, is_update: bool, out: &mut impl Write) -> Result<()> {
        writeln!(out, "Wrote for the hubs, in {}:", self.dir.display())?;
        writeln!(out, "  {ZONES}         the zones, and the hubs' addresses")?;
        writeln!(out, "  hub-NAME.toml      for that hub only")?;
        writeln!(out, "  reader.toml        for every region, through the hubs")?;
        writeln!(out, "  admin.toml         for administration, through the hubs")?;
        writeln!(out, "`floodwatch check {}` has the details.", self.dir.display())?;
        if is_update {
            writeln!(
                out,
                "Give each hub its file. Reload it if a zone's authorities have changed, and restart it"
            )?;
            writeln!(out, "if a zone is new. Put the update in force with:\n  {}", self.apply_command())?;
            return Ok(());
        }
        let (_, zone) = self.zones().next().expect("a roster has a router");
        writeln!(out, "Start each zone's servers, and then the hubs, with for example:")?;
        writeln!(out, "  floodwatch server --config {}", zone.join("server-s0.toml").display())?;
        writeln!(out, "  floodwatch hub --config {}", self.hub_path(&self.file.hubs[0].name).display())?;
        Ok(())
    }
}
