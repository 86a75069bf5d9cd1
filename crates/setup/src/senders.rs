//! Issues the files of collectors and lone vantages.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use floodwatch_config::{make_private_folder, read_text, replace};
use floodwatch_model::keys::Sender;
use floodwatch_model::names::VantageId;
use floodwatch_model::topology::Collector;

use crate::issuer::file_stem;
use crate::{Deployment, Issuer};

const HEADING: &str = "# Issued by `floodwatch init`, which overwrites it. Make changes in cluster.toml.\n";

/// What writing one folder of files did.
#[derive(Debug)]
pub struct Issued<T> {
    /// Those that had no file. The others fetch their changes from the servers.
    pub new: Vec<T>,
    pub removed: usize,
}

impl Deployment {
    pub fn vantage_path(&self, vantage: VantageId) -> PathBuf {
        self.dir().join(format!("vantages/{vantage}.toml"))
    }

    pub fn collector_path(&self, collector: &Collector) -> PathBuf {
        self.dir().join(format!("collectors/{}.toml", file_stem(collector)))
    }

    pub fn issuer(&self) -> Issuer<'_> {
        Issuer {
            cluster: self.cluster(),
            topology: self.topology(),
            secret: self.fleet_secret(),
            tunnel_ends: &self.tunnel_ends,
            budget: self.budget,
        }
    }

    /// Brings `collectors/` up to date.
    pub fn write_collectors(&self) -> Result<Issued<&Collector>> {
        let collectors = self.topology().collectors().iter();
        self.write_senders(
            "collectors",
            collectors.map(|it| (it, Sender::Collector(it.id), self.collector_path(it))),
        )
    }

    /// Brings `vantages/` up to date: a file for each vantage that sends to no collector.
    pub fn write_vantages(&self) -> Result<Issued<VantageId>> {
        let vantages = self.topology().lone_vantages().map(|(_, seat)| seat.vantage);
        self.write_senders("vantages", vantages.map(|it| (it, Sender::Vantage(it), self.vantage_path(it))))
    }

    fn write_senders<T>(
        &self,
        folder: &str,
        senders: impl Iterator<Item = (T, Sender, PathBuf)>,
    ) -> Result<Issued<T>> {
        let folder = self.dir().join(folder);
        let (mut new, mut current) = (Vec::new(), HashSet::new());
        for (name, sender, path) in senders {
            let Some(own) = self.issuer().seeds_text(sender)? else { continue };
            if current.is_empty() {
                make_private_folder(&folder)?;
            }
            let (before, text) = (read_text(&path).unwrap_or_default(), format!("{HEADING}{own}"));
            if before != text {
                replace(&path, text.as_bytes())?;
            }
            new.extend(before.is_empty().then_some(name));
            current.insert(path);
        }
        Ok(Issued { new, removed: remove_the_rest(&folder, &current)? })
    }
}

/// Only files that were issued: the operator's own stay.
fn remove_the_rest(folder: &Path, current: &HashSet<PathBuf>) -> Result<usize> {
    let was_issued = |path: &Path| {
        // Those of 0.3.0 have no heading.
        let is_numbered = path.file_stem().and_then(|stem| stem.to_str()?.parse::<u32>().ok()).is_some();
        path.extension().is_some_and(|extension| extension == "toml")
            && (is_numbered || read_text(path).is_ok_and(|text| text.starts_with(HEADING)))
    };
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let stale: Vec<_> = paths.filter(|path| !current.contains(path) && was_issued(path)).collect();
    for path in &stale {
        fs::remove_file(path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    Ok(stale.len())
}
