//! Issues the files of collectors and lone vantages.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use floodwatch_config::{
    Address, CollectorCell, CollectorFile, RouterEntry, VantageFile, Version, make_private_folder,
    parse_toml, prefixes_to_toml, read_text, replace,
};
use floodwatch_model::names::VantageId;
use floodwatch_model::topology::{Cell, Collector, Seat};

use crate::Deployment;

const HEADING: &str = "# Issued by `floodwatch init`, which overwrites it. Make changes in cluster.toml.\n";
/// Each lone vantage's file repeats the prefix list and the tunnel ends.
const MAX_REPEATED_BYTES: usize = 1 << 30;

/// What writing one folder of files did.
#[derive(Debug)]
pub struct Issued<T> {
    /// Those whose files are new, or must be replaced.
    pub changed: Vec<T>,
    /// Lone vantages whose old files still work, but know less of the network.
    pub refreshed: Vec<T>,
    pub removed: usize,
}

impl Deployment {
    pub fn vantage_path(&self, vantage: VantageId) -> PathBuf {
        self.dir().join(format!("vantages/{vantage}.toml"))
    }

    pub fn collector_path(&self, collector: &Collector) -> PathBuf {
        self.dir().join(format!("collectors/{}.toml", file_stem(collector)))
    }

    /// With the newest generation of the vantage's key. A revoked vantage is issued nothing.
    pub fn vantage_file(&self, cell: &Cell, seat: &Seat) -> Option<VantageFile> {
        Some(VantageFile {
            version: Version,
            judges: self.judges_of(cell),
            roster: Some(cell.roster.len()),
            exporter: seat.exporter,
            agent: seat.agent,
            tunnel_ends: self.tunnel_ends.clone(),
            budget: self.budget,
            key: self.fleet_secret().key(seat.vantage, *seat.keys.iter().max()?),
            tolerance: Some(self.topology().tolerance()),
            prefixes: self.topology().prefixes().clone(),
        })
    }

    /// As `vantage_file`. Its `state` is relative to `collector_path`.
    pub fn collector_file(&self, collector: &Collector) -> Option<CollectorFile> {
        let entry = self.cluster().collectors.iter().find(|entry| entry.id == collector.id)?;
        let topology = self.topology();
        let cell = |(cell, vantages): (usize, Vec<_>)| {
            let (cell, seats) =
                (&topology.cells()[cell], vantages.into_iter().filter_map(|v| topology.seat(v)));
            let routers = seats.map(|(_, seat)| RouterEntry::from(seat)).collect();
            CollectorCell {
                name: cell.name.clone(),
                roster: cell.roster.len(),
                judges: self.judges_of(cell),
                routers,
            }
        };
        Some(CollectorFile {
            version: Version,
            listen: entry.listen.unwrap_or(entry.address),
            state: entry.state.clone().unwrap_or_else(|| format!("{}.state", file_stem(collector)).into()),
            metrics: entry.metrics,
            dscp: entry.dscp,
            tunnel_ends: self.tunnel_ends.clone(),
            budget: self.budget,
            key: self.fleet_secret().collector_key(collector.id, *collector.keys.iter().max()?),
            tolerance: self.topology().tolerance(),
            cells: topology.vantages_by_cell(collector).into_iter().map(cell).collect(),
            prefixes: self.topology().prefixes().clone(),
        })
    }

    fn judges_of(&self, cell: &Cell) -> Vec<Address> {
        cell.judges.iter().flat_map(|name| self.cluster().server(name)).map(|s| s.reports.clone()).collect()
    }

    /// Brings `collectors/` up to date.
    pub fn write_collectors(&self) -> Result<Issued<&Collector>> {
        let collectors = self.topology().collectors();
        let mut folder =
            Folder::new(self.dir().join("collectors"), &prefixes_to_toml(self.topology().prefixes())?);
        let mut changed = Vec::new();
        for (collector, file) in collectors.iter().filter_map(|c| Some((c, self.collector_file(c)?))) {
            let head = toml::to_string(&CollectorFile { prefixes: Default::default(), ..file })?;
            changed.extend(folder.write(self.collector_path(collector), &head)?.map(|_| collector));
        }
        Ok(Issued { changed, refreshed: Vec::new(), removed: folder.remove_the_rest()? })
    }

    /// Brings `vantages/` up to date: a file for each vantage that sends to no collector.
    pub fn write_vantages(&self) -> Result<Issued<VantageId>> {
        let mut folder =
            Folder::new(self.dir().join("vantages"), &prefixes_to_toml(self.topology().prefixes())?);
        let (mut changed, mut refreshed) = (Vec::new(), Vec::new());
        for file in self.topology().lone_vantages().filter_map(|(cell, seat)| self.vantage_file(cell, seat)) {
            let file = VantageFile { prefixes: Default::default(), ..file };
            let Some(before) = folder.write(self.vantage_path(file.key.vantage), &toml::to_string(&file)?)?
            else {
                continue;
            };
            let needs = |f: &VantageFile| (f.key.clone(), f.judges.clone(), f.exporter, f.agent);
            let still_works = parse_toml(&before).is_ok_and(|before| needs(&before) == needs(&file));
            if still_works { &mut refreshed } else { &mut changed }.push(file.key.vantage);
        }
        Ok(Issued { changed, refreshed, removed: folder.remove_the_rest()? })
    }

    pub(crate) fn check_room_for_vantages(&self) -> Result<()> {
        const BYTES_A_PREFIX: usize = 24;
        let (lone, each) =
            (self.topology().lone_vantages().count(), self.topology().prefixes().prefixes.len());
        let each = each + self.tunnel_ends.len();
        ensure!(
            lone * each * BYTES_A_PREFIX <= MAX_REPEATED_BYTES,
            "{lone} vantages have no collector, and each one's file would list {each} prefixes and addresses: \
             give them collectors in the roster"
        );
        Ok(())
    }
}

/// `192.0.2.9-6343`. A colon would trouble `scp`.
fn file_stem(collector: &Collector) -> String {
    format!("{}-{}", collector.address.ip(), collector.address.port()).replace(':', "_")
}

/// A folder of issued files, which all end alike.
struct Folder {
    path: PathBuf,
    ending: String,
    current: HashSet<PathBuf>,
}

impl Folder {
    fn new(path: PathBuf, ending: &str) -> Self {
        Self { path, ending: ending.into(), current: HashSet::new() }
    }

    /// If that changes the file, returns what it held.
    fn write(&mut self, path: PathBuf, head: &str) -> Result<Option<String>> {
        if self.current.is_empty() {
            make_private_folder(&self.path)?;
        }
        let (before, text) =
            (read_text(&path).unwrap_or_default(), format!("{HEADING}{head}\n{}", self.ending));
        if before != text {
            replace(&path, text.as_bytes())?;
        }
        self.current.insert(path);
        Ok((before != text).then_some(before))
    }

    /// Only files that were issued: the operator's own stay.
    fn remove_the_rest(self) -> Result<usize> {
        let was_issued = |path: &Path| {
            // Those of 0.3.0 have no heading.
            let is_numbered = path.file_stem().and_then(|stem| stem.to_str()?.parse::<u32>().ok()).is_some();
            path.extension().is_some_and(|extension| extension == "toml")
                && (is_numbered || read_text(path).is_ok_and(|text| text.starts_with(HEADING)))
        };
        let paths = fs::read_dir(&self.path).into_iter().flatten().flatten().map(|entry| entry.path());
        let stale: Vec<_> = paths.filter(|path| !self.current.contains(path) && was_issued(path)).collect();
        for path in &stale {
            fs::remove_file(path).with_context(|| format!("cannot remove {}", path.display()))?;
        }
        Ok(stale.len())
    }
}
