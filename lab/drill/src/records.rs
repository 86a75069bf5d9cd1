//! What each part leaves for the judge: one file in `records/`, when it is done.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use floodwatch_audit::{Record, UnixUs};
use serde::{Deserialize, Serialize};

const MAGIC: &[u8] = b"floodwatch drill record 5\n";
const EXTENSION: &str = "record";

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct RecordFile {
    pub t0: UnixUs,
    pub part: Part,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Part {
    Readers(Record),
    Vantages(Generated),
    Junk(Junked),
    FaultLags(FaultLags),
}

/// How late the drill has carried out its plans.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FaultLags {
    /// The longest that any fault began or ended after its time.
    pub longest: Duration,
    /// How late each fault of a collector began, by the collector's number and the planned start.
    pub of_collectors: BTreeMap<(usize, UnixUs), Duration>,
}

/// What one or more vantage processes did from t0 to the scenario's end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Generated {
    pub vantages: usize,
    pub processes: usize,
    pub datagrams: u64,
    /// Datagrams that the sender's own kernel refused, or that were a lease late.
    pub unsent: u64,
    pub notes: u64,
    pub cpu_s: f64,
    /// From when a report was due until it had left, in the worst process.
    pub lag_p99_ms: f64,
    pub lag_max_ms: f64,
}

impl Generated {
    pub fn add(&mut self, other: Self) {
        self.vantages += other.vantages;
        self.processes += other.processes;
        self.datagrams += other.datagrams;
        self.unsent += other.unsent;
        self.notes += other.notes;
        self.cpu_s += other.cpu_s;
        self.lag_p99_ms = self.lag_p99_ms.max(other.lag_p99_ms);
        self.lag_max_ms = self.lag_max_ms.max(other.lag_max_ms);
    }
}

/// Junk datagrams.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Junked {
    pub planned: u64,
    pub sent: u64,
}

impl Junked {
    pub fn add(&mut self, other: Self) {
        self.planned += other.planned;
        self.sent += other.sent;
    }
}

impl RecordFile {
    pub fn write(&self, folder: &Path, name: &str) -> Result<()> {
        std::fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        let bytes = postcard::to_extend(self, MAGIC.to_vec())?;
        floodwatch_config::replace(&folder.join(name).with_extension(EXTENSION), &bytes)
    }

    pub fn read(path: &Path) -> Result<Self> {
        let bytes = std::fs::read(path).map_err(anyhow::Error::from);
        bytes
            .and_then(|bytes| Self::decode(&bytes))
            .with_context(|| format!("cannot read {}", path.display()))
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        let body = bytes
            .strip_prefix(MAGIC)
            .context("it is not a record of this version: judge it with the program that wrote it")?;
        postcard::from_bytes(body).map_err(|error| anyhow!("it is damaged: {error}"))
    }
}

/// The records at `path`: the file itself, or those in a folder and its subfolders.
pub fn find(path: &Path) -> Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.into()]);
    }
    let mut found = Vec::new();
    for entry in std::fs::read_dir(path)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() || entry.path().extension().is_some_and(|found| found == EXTENSION) {
            found.append(&mut find(&entry.path())?);
        }
    }
    Ok(found)
}

#[cfg(test)]
mod tests {
    use floodwatch_audit::{Span, StreamId, Truth, audit};
    use floodwatch_model::time::UnixMs;
    use floodwatch_model::verdict::{Ruling, Verdict};
    use proptest::prelude::*;

    use super::*;

    /// One reader, who hears two verdicts.
    fn encoded() -> Vec<u8> {
        let (t0, mut record) = (UnixMs(1_800_000_000_000), Record::default());
        for (seq, ruling) in [(1, Ruling::Attack), (2, Ruling::Clear)] {
            let verdict = Verdict::plain("r0".parse().unwrap(), seq, t0.epoch(), ruling, Default::default());
            let id = record.keep_verdict(verdict);
            record.heard_verdict(StreamId::Reader { reader: 0, lane: 0 }, 0, t0.into(), id);
        }
        postcard::to_extend(&RecordFile { t0: t0.into(), part: Part::Readers(record) }, MAGIC.to_vec())
            .unwrap()
    }

    fn judge(bytes: &[u8]) -> Option<floodwatch_audit::Report> {
        let RecordFile { t0, part: Part::Readers(part) } = RecordFile::decode(bytes).ok()? else {
            return None;
        };
        let run = Span::new(t0, t0 + std::time::Duration::from_secs(1));
        let truth = Truth { run, regions: vec!["r0".parse().unwrap()], ..Truth::default() };
        let mut record = Record::default();
        record.merge(part).then(|| audit(&record, &truth))
    }

    /// Version 1 has no attack records, so nothing in it could be held against the floods.
    #[test]
    fn opens_its_own_version_and_says_so_of_another() {
        assert_eq!(judge(&encoded()).unwrap().verdicts, 2);
        let error = RecordFile::decode(include_bytes!("../tests/fixtures/readers-v1.record")).unwrap_err();
        assert!(error.to_string().contains("not a record of this version"));
    }

    proptest! {
        #[test]
        fn a_damaged_record_is_refused_or_judged(flips: Vec<(prop::sample::Index, u8)>, cut: prop::sample::Index) {
            let mut bytes = encoded();
            prop_assert!(judge(&bytes[..cut.index(bytes.len())]).is_none());
            for (place, byte) in flips.into_iter().take(3) {
                *place.get_mut(&mut bytes) = byte;
                prop_assert!(judge(&bytes).is_none_or(|report| !report.availability.is_infinite()));
            }
        }
    }
}
