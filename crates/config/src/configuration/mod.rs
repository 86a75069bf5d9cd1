//! The configuration as the ledger keeps it.
//!
//! The log names each version by the digest of a small manifest, and the manifest names the tables by theirs. So a
//! version shares with the one before it all that has not changed, on disk and on the way between servers.

mod expected;
mod tables;
mod taken_back;
mod writes;

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::{Error, Result, ensure};
use floodwatch_migrate::revision::RevisionFile;
use floodwatch_model::base::Write;
use floodwatch_model::names::{ServerName, VantageId};
use floodwatch_model::topology::Topology;
use floodwatch_tables::{Blob, Blobs, Digest, LoadError};
use serde::{Deserialize, Serialize};

pub use self::expected::{ExpectedEntry, ExpectedRows};
pub use self::tables::{TableDigests, Tables};
pub use self::taken_back::TakenBack;
use self::writes::StoredWrites;
pub use self::writes::{HubRow, Writes};
use crate::{Address, ClusterFile, Rows, parse_toml};

/// One version. A clone shares the tables.
#[derive(Clone, Debug)]
pub struct Configuration {
    version: u64,
    in_force: Tables,
    applied: Tables,
    taken_back: TakenBack,
    /// With the blob of the routers' entries and the expected traffic. None if the manifest has no writes.
    writes: Option<(Writes, Blob)>,
    leaving: BTreeMap<ServerName, Address>,
    manifest: Blob,
}

/// Its tag is 0, 1 or 2. A revision of an earlier release begins with the length of its text, which is never so short.
#[derive(Serialize, Deserialize)]
enum Manifest {
    Chunked(Contents),
    WithTakenBack {
        contents: Contents,
        prefixes: Digest,
        routers: BTreeSet<VantageId>,
    },
    /// `prefixes` and `routers` are those that were taken back, as above.
    WithWrites {
        contents: Contents,
        prefixes: Digest,
        routers: BTreeSet<VantageId>,
        writes: StoredWrites,
    },
}

#[derive(Serialize, Deserialize)]
struct Contents {
    version: u64,
    in_force: TableDigests,
    applied: TableDigests,
    leaving: BTreeMap<ServerName, Address>,
}

/// A version on its way to a peer or a backup, with the blobs that the receiver is thought to lack.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parcel {
    pub version: u64,
    pub manifest: Blob,
    pub blobs: Vec<Blob>,
}

/// The blobs that a server has, by the first bytes of their digests. A collision would only leave a blob unsent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inventory(HashSet<[u8; 8]>);

impl Configuration {
    /// Of all its blobs, which must fit one message between servers.
    pub const MAX_BYTES: usize = 120 << 20;

    pub fn new(
        version: u64,
        in_force: Tables,
        applied: Tables,
        taken_back: TakenBack,
        writes: Writes,
        leaving: BTreeMap<ServerName, Address>,
    ) -> Self {
        let contents = Contents {
            version,
            in_force: in_force.digests(),
            applied: applied.digests(),
            leaving: leaving.clone(),
        };
        let (prefixes, routers) = (taken_back.prefixes.digest(), taken_back.routers.clone());
        // While no row has been written, the version can be made again from its `cluster.toml` alone.
        let (manifest, writes) = if writes == Writes::of_file(version) && taken_back.is_empty() {
            (Manifest::Chunked(contents), None)
        } else {
            let (stored, blob) = writes.store();
            (Manifest::WithWrites { contents, prefixes, routers, writes: stored }, Some((writes, blob)))
        };
        Self { version, in_force, applied, taken_back, writes, leaving, manifest: Blob::encode(&manifest) }
    }

    /// A version that is exactly this file.
    pub fn of_file(version: u64, file: ClusterFile) -> Result<Self> {
        let tables = Tables::new(file)?;
        Ok(Self::new(
            version,
            tables.clone(),
            tables,
            TakenBack::default(),
            Writes::of_file(version),
            BTreeMap::new(),
        ))
    }

    /// The version that an earlier release would have recorded for this file, if it dropped no member.
    pub fn of_old_file(file: &ClusterFile) -> Result<Self> {
        let manifest = Blob::encode(&RevisionFile { cluster: file.to_toml()?, leaving: BTreeMap::new() });
        Self::load(file.revision, manifest, &Blobs::default(), None)
    }

    /// What it shares with `like` is not read again. If a blob is missing, the error is [`LoadError::Missing`].
    pub fn load(version: u64, manifest: Blob, blobs: &Blobs, like: Option<&Self>) -> Result<Self> {
        if RevisionFile::is_one(manifest.bytes()) {
            let RevisionFile { cluster, leaving } = manifest.decode()?;
            let leaving = leaving
                .into_iter()
                .map(|(name, at)| Ok((name, at.parse().map_err(Error::msg)?)))
                .collect::<Result<_>>()?;
            let tables = Tables::new(parse_toml(&cluster)?)?;
            return Ok(Self {
                version,
                in_force: tables.clone(),
                applied: tables,
                taken_back: TakenBack::default(),
                writes: None,
                leaving,
                manifest,
            });
        }
        let taken_back = |prefixes, routers| {
            let known = like.map(|like| like.taken_back.prefixes.clone()).unwrap_or_default();
            known.load(&prefixes, blobs).map(|prefixes| TakenBack { prefixes, routers })
        };
        let (contents, taken_back, writes) = match manifest.decode()? {
            Manifest::Chunked(contents) => (contents, TakenBack::default(), None),
            Manifest::WithTakenBack { contents, prefixes, routers } => {
                (contents, taken_back(prefixes, routers)?, None)
            }
            Manifest::WithWrites { contents, prefixes, routers, writes } => {
                let known = like.and_then(|like| like.writes.as_ref()).map(|(writes, _)| writes);
                (contents, taken_back(prefixes, routers)?, Some(Writes::load(writes, blobs, known)?))
            }
        };
        let Contents { version: named, in_force, applied, leaving } = contents;
        ensure!(named == version, LoadError::Malformed);
        let in_force = Tables::load(in_force, blobs, like.map(Self::in_force))?;
        let like = like.map(Self::applied).filter(|like| like.digests() == applied).unwrap_or(&in_force);
        let applied = Tables::load(applied, blobs, Some(like))?;
        Ok(Self { version, in_force, applied, taken_back, writes, leaving, manifest })
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    /// The number of the `cluster.toml` that was applied last.
    pub fn revision(&self) -> u64 {
        self.in_force.revision
    }

    /// What the log names.
    pub fn digest(&self) -> Digest {
        self.manifest.digest()
    }

    /// What the cluster runs with.
    pub fn in_force(&self) -> &Tables {
        &self.in_force
    }

    /// The `cluster.toml` that was applied last. The API has made every difference between its rows and those in force.
    pub fn applied(&self) -> &Tables {
        &self.applied
    }

    pub fn taken_back(&self) -> &TakenBack {
        &self.taken_back
    }

    /// Releases before 0.8.0 kept none, and gave out no base. So it is enough to know the rows that they have removed,
    /// as far as the tables show those.
    pub fn writes(&self) -> Writes {
        if let Some((writes, _)) = &self.writes {
            return writes.clone();
        }
        let differences = self.applied.prefixes.diff(&self.in_force.prefixes).into_iter();
        let mut removed = Rows {
            prefixes: differences.filter(|it| it.new.is_none()).map(|it| it.net).collect(),
            routers: &self.applied.vantages() - &self.in_force.vantages(),
            ..Rows::default()
        };
        removed.extend(self.taken_back.rows());
        Writes::of_file(self.version).with(&removed, Write { version: self.version, stamp: 0 })
    }

    /// The peer address of each member that is no longer listed. Such members vote until the log has removed them, so
    /// they must stay in reach, also of a server that starts meanwhile.
    pub fn leaving(&self) -> &BTreeMap<ServerName, Address> {
        &self.leaving
    }

    pub fn topology(&self) -> Result<Topology> {
        Ok(self.complete(self.in_force.topology()?))
    }

    /// Gives a topology of its tables what those do not hold.
    pub fn complete(&self, topology: Topology) -> Topology {
        topology.with_version(self.version).with_expected(self.expected().to_list())
    }

    pub fn expected(&self) -> ExpectedRows {
        self.writes.as_ref().map(|(writes, _)| writes.expected().clone()).unwrap_or_default()
    }

    pub fn manifest(&self) -> &Blob {
        &self.manifest
    }

    /// All but the manifest, each once.
    pub fn blobs(&self) -> impl Iterator<Item = &Blob> {
        let mut seen = HashSet::new();
        let taken_back =
            self.taken_back.prefixes.blobs().filter(|_| self.writes.is_some() || !self.taken_back.is_empty());
        let writes =
            self.writes.iter().flat_map(|(writes, routers)| writes.blobs_of_prefixes().chain([routers]));
        self.in_force
            .blobs()
            .chain(self.applied.blobs())
            .chain(taken_back)
            .chain(writes)
            .filter(move |blob| seen.insert(blob.digest()))
    }

    /// The whole version.
    pub fn parcel(&self) -> Parcel {
        Parcel {
            version: self.version,
            manifest: self.manifest.clone(),
            blobs: self.blobs().cloned().collect(),
        }
    }
}

impl Parcel {
    /// Each leaves out the blobs of the version before it.
    pub fn in_turn(versions: &[Configuration]) -> Vec<Self> {
        let later =
            versions.array_windows().map(|[last, next]| next.parcel().without(&Inventory::of(last.blobs())));
        versions.first().map(Configuration::parcel).into_iter().chain(later).collect()
    }

    pub fn without(&self, known: &Inventory) -> Self {
        let blobs = self.blobs.iter().filter(|blob| !known.has(blob)).cloned().collect();
        Self { version: self.version, manifest: self.manifest.clone(), blobs }
    }

    /// The blobs that it lacks are taken from `known`, of which the last should be the most like it.
    pub fn open(self, known: &[Configuration]) -> Result<Configuration> {
        let blobs = known.iter().flat_map(Configuration::blobs).cloned().chain(self.blobs).collect();
        Configuration::load(self.version, self.manifest, &blobs, known.last())
    }
}

impl Inventory {
    pub fn of<'a>(blobs: impl Iterator<Item = &'a Blob>) -> Self {
        Self(blobs.map(short_digest).collect())
    }

    pub fn has(&self, blob: &Blob) -> bool {
        self.0.contains(&short_digest(blob))
    }
}

fn short_digest(blob: &Blob) -> [u8; 8] {
    *blob.digest().first_chunk().expect("a digest is longer")
}

#[test]
fn a_peer_with_any_earlier_version_or_none_gets_the_same_writes() {
    let tables = Tables::new(ClusterFile::new("a".parse().unwrap(), Vec::new(), Vec::new())).unwrap();
    let rows = Rows {
        prefixes: ["192.0.2.0/24".parse().unwrap()].into(),
        routers: [VantageId(7)].into(),
        ..Rows::default()
    };
    let version = |version, taken_back: &Rows, written: &Rows| {
        let writes = Writes::of_file(1).with(written, Write { version, stamp: 0 });
        Configuration::new(
            version,
            tables.clone(),
            tables.clone(),
            TakenBack::default().with(taken_back),
            writes,
            BTreeMap::new(),
        )
    };
    let none = Rows::default();
    let versions = [version(1, &none, &none), version(2, &rows, &rows), version(3, &none, &rows)];
    assert_eq!(versions[0].digest(), Configuration::of_file(1, tables.to_file()).unwrap().digest());
    for (place, next) in versions.iter().enumerate() {
        for known in [&[][..], &versions[..place]] {
            let parcel = next.parcel().without(&Inventory::of(known.iter().flat_map(Configuration::blobs)));
            assert_eq!(parcel.open(known).unwrap().writes(), next.writes());
        }
    }
}
