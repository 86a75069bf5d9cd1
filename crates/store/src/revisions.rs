//! The versions of the configuration on a server's disk. The log names one by its hash, and holds nothing of it.
//!
//! Each version has a file with its manifest. The blobs that it adds to the earlier versions go into files of their
//! own, which are merged now and then. Like every small file of the store, each is written twice and replaced whole.

use std::collections::{BTreeMap, HashSet};
use std::path::Path;
use std::sync::Arc;

use floodwatch_config::Configuration;
use floodwatch_model::former::{MOST_FORMER, thin};
use floodwatch_model::time::UnixMs;
use floodwatch_tables::{Blob, Blobs, Digest};
use tracing::warn;

use crate::Store;
use crate::error::Result;
use crate::folder::Folder;

pub const PREFIX: &str = "revision-";
const IN_FORCE: &str = "revision-in-force";
const FORMER: &str = "revision-former";
const REMOVED_BY: &str = "revision-removed-by";
const TOKENS: &str = "revision-of-tokens";
const BLOBS: &str = "revision-blobs-";
/// A few megabytes. The other small files wait while one is written.
const BLOBS_IN_A_FILE: usize = 512;
/// A start reads every file. Merging them after this many changes adds 1/256 of the tables to the cost of each change.
const MOST_SPARE_FILES: usize = 256;
/// Versions share their prefixes, but each has its own index of routers and customers, which a start builds again.
/// This many entries take about 100 MB and a second.
const MOST_FORMER_ENTRIES: usize = 4_000_000;
const ENTRIES_PER_ROUTER: usize = 12;

/// Its calls wait for the disk.
pub struct SavedVersions {
    folder: Arc<Folder>,
    in_force: Option<Configuration>,
    /// The later ones, which the log may name next, in order.
    held: Vec<Configuration>,
    /// Some that were in force, oldest first, and when each was replaced.
    former: Vec<(Configuration, UnixMs)>,
    blob_files: Vec<String>,
    on_disk: HashSet<Digest>,
}

impl SavedVersions {
    pub fn open(store: &Store) -> Self {
        Self::read(store.0.folder.clone())
    }

    /// The version in force, from the data folder of a server that may be running.
    pub fn peek(dir: &Path) -> Option<Configuration> {
        Self::read(Folder::unlocked(dir).into()).in_force
    }

    /// A version that is damaged is left out. The server fetches it again.
    fn read(folder: Arc<Folder>) -> Self {
        let (blob_files, others): (Vec<_>, Vec<_>) =
            folder.names().into_iter().partition(|name| name.starts_with(BLOBS));
        let blobs: Blobs =
            blob_files.iter().filter_map(|name| folder.load::<Vec<Blob>>(name)).flatten().collect();
        let named = folder.load::<(u64, Digest)>(IN_FORCE);
        let mut manifests: Vec<_> =
            others.iter().filter_map(|name| Some((version_of(name)?, name))).collect();
        let replaced: BTreeMap<String, UnixMs> = folder.load(FORMER).unwrap_or_default();
        manifests.retain(|&(version, name)| {
            replaced.contains_key(name) || named.is_none_or(|named| !is_outdated(version, name, named))
        });
        manifests.sort();
        let mut held: Vec<Configuration> = Vec::new();
        for (version, name) in manifests {
            let Some(manifest) = folder.load(name) else { continue };
            match Configuration::load(version, manifest, &blobs, held.last()) {
                Ok(configuration) => held.push(configuration),
                Err(why) => warn!("cannot read version {version} of the configuration: {why:#}"),
            }
        }
        let in_force = held.extract_if(.., |held| Some((held.version(), held.digest())) == named).next();
        let former = held.extract_if(.., |it| replaced.contains_key(&name_of(it)));
        let former = former.map(|it| (it.clone(), replaced[&name_of(&it)])).collect();
        Self { folder, in_force, held, former, blob_files, on_disk: blobs.iter().map(Blob::digest).collect() }
    }

    pub fn in_force(&self) -> Option<&Configuration> {
        self.in_force.as_ref()
    }

    /// The one in force, and then the later ones.
    pub fn all(&self) -> impl Iterator<Item = &Configuration> {
        self.in_force.iter().chain(&self.held)
    }

    /// Durably holds a version that may be logged next.
    pub fn hold(&mut self, configuration: &Configuration) -> Result<()> {
        if self.all().any(|held| held.digest() == configuration.digest()) {
            return Ok(());
        }
        let new: Vec<_> =
            configuration.blobs().filter(|blob| !self.on_disk.contains(&blob.digest())).collect();
        let names = self.save_blobs(&new)?;
        self.blob_files.extend(names);
        self.on_disk.extend(new.iter().map(|blob| blob.digest()));
        self.folder.save(&name_of(configuration), configuration.manifest())?;
        self.held.push(configuration.clone());
        Ok(())
    }

    pub fn former(&self) -> &[(Configuration, UnixMs)] {
        &self.former
    }

    /// As `put_in_force`, but it keeps the version before, by which a flood that is reported late is recorded.
    pub fn succeed(&mut self, next: &Configuration, now: UnixMs) -> Result<()> {
        let is_new = |last: &Configuration| self.former.iter().all(|(it, _)| it.version() < last.version());
        let last = self.in_force.clone().filter(is_new);
        self.former.extend(last.map(|last| (last, now)));
        self.former.retain(|(it, _)| it.version() < next.version());
        let tables = next.in_force();
        let routers: usize = tables.cells.iter().map(|cell| cell.vantages.iter().count()).sum();
        let entries = 1 + ENTRIES_PER_ROUTER * routers + tables.prefixes.values().count();
        thin(&mut self.former, (MOST_FORMER_ENTRIES / entries).clamp(2, MOST_FORMER), |(_, at)| {
            now.since(*at)
        });
        let mut blobs: HashSet<_> = next.blobs().map(Blob::digest).collect();
        let most_blobs = 2 * (blobs.len() + BLOBS_IN_A_FILE);
        let fitting = self.former.iter().rev().take_while(|(it, _)| {
            blobs.extend(it.blobs().map(Blob::digest));
            blobs.len() <= most_blobs
        });
        let too_old = self.former.len() - fitting.count();
        self.former.drain(..too_old);
        self.folder.save(FORMER, &self.replaced())?;
        self.put_in_force(next)
    }

    fn replaced(&self) -> BTreeMap<String, UnixMs> {
        self.former.iter().map(|(it, at)| (name_of(it), *at)).collect()
    }

    /// Notes that the log names this version, and drops those that it can no longer name.
    pub fn put_in_force(&mut self, configuration: &Configuration) -> Result<()> {
        let named = (configuration.version(), configuration.digest());
        self.hold(configuration)?;
        self.folder.save(IN_FORCE, &named)?;
        self.in_force = Some(configuration.clone());
        self.held.retain(|held| held.version() > configuration.version());
        self.former.retain(|(it, _)| it.version() < configuration.version());
        let replaced = self.replaced();
        for name in self.folder.names().into_iter().filter(|name| !replaced.contains_key(name)) {
            if version_of(&name).is_some_and(|version| is_outdated(version, &name, named)) {
                self.folder.remove(&name)?;
            }
        }
        self.merge_if_due()
    }

    /// The new files are durable before any old one is removed.
    fn merge_if_due(&mut self) -> Result<()> {
        let kept = self.all().chain(self.former.iter().map(|(it, _)| it));
        let live: Blobs = kept.flat_map(Configuration::blobs).cloned().collect();
        let live: Vec<_> = live.iter().collect();
        let has_many_files = self.blob_files.len() > live.len() / BLOBS_IN_A_FILE + MOST_SPARE_FILES;
        let is_mostly_outdated = self.on_disk.len() > 2 * (live.len() + BLOBS_IN_A_FILE);
        if !has_many_files && !is_mostly_outdated {
            return Ok(());
        }
        self.blob_files = self.save_blobs(&live)?;
        self.on_disk = live.iter().map(|blob| blob.digest()).collect();
        let is_spare = |name: &String| name.starts_with(BLOBS) && !self.blob_files.contains(name);
        self.folder.names().into_iter().filter(is_spare).try_for_each(|name| self.folder.remove(&name))
    }

    /// A file is named by what it holds, so none ever replaces one with other blobs.
    fn save_blobs(&self, blobs: &[&Blob]) -> Result<Vec<String>> {
        let save = |blobs: &[&Blob]| {
            let contents = Blob::encode(&Vec::from_iter(blobs.iter().map(|blob| blob.digest())));
            let name = format!("{BLOBS}{}", hex::encode(&contents.digest()[..16]));
            self.folder.save(&name, blobs).map(|()| name)
        };
        blobs.chunks(BLOBS_IN_A_FILE).map(save).collect()
    }
}

fn name(version: u64, digest: &Digest) -> String {
    format!("{PREFIX}{version}-{}", hex::encode(digest))
}

fn name_of(configuration: &Configuration) -> String {
    name(configuration.version(), &configuration.digest())
}

/// None unless the file is a manifest.
fn version_of(name: &str) -> Option<u64> {
    name.strip_prefix(PREFIX)?.split_once('-')?.0.parse().ok()
}

fn is_outdated(version: u64, file: &str, (in_force, digest): (u64, Digest)) -> bool {
    version <= in_force && file != name(in_force, &digest)
}

impl Store {
    /// Durably notes that an applied revision no longer lists this server.
    pub fn note_removal(&self, number: u64) -> Result<()> {
        self.folder().save(REMOVED_BY, &number)
    }

    /// Durably notes which revision last changed the tokens. After the first call this works on a full disk too.
    pub fn note_tokens_revision(&self, number: u64) -> Result<()> {
        self.folder().overwrite(TOKENS, number.to_le_bytes())
    }

    /// 0 if none is noted.
    pub fn tokens_revision(&self) -> u64 {
        self.folder().load(TOKENS).map_or(0, u64::from_le_bytes)
    }

    pub fn removed_by(&self) -> Option<u64> {
        self.folder().load(REMOVED_BY)
    }
}
