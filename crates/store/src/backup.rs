//! Backups: JSON lines. A header, the history, and a checksum of all that.
//!
//! Format 1 has each region's verdicts in order. Formats 2 and 3 have each slot as it is stored, followed by its
//! verdicts as readers get them, so that `jq` reads either.
//!
//! A stopped server's backup ends with the slot that it voted for, if any. That may have been shown, or never chosen,
//! so it is marked, has no lines of verdicts, and counts only for a recovery.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use base64::prelude::{BASE64_STANDARD, Engine};
use floodwatch_ledger::{LedgerId, Meta, Slot};
use floodwatch_model::names::{ClusterName, RegionName};
use floodwatch_model::verdict::Verdict;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::FORMAT;
use crate::Store;
use crate::archive::Reading;
use crate::error::{Result, StoreError};
use crate::format1::{self, OldLedger};
use crate::index::records;

const MAX_LINE_BYTES: u64 = 16 << 20;
const SLOT_LINE: &[u8] = br#"{"slot":"#;

#[derive(Serialize, Deserialize)]
struct Header {
    floodwatch_backup: u32,
    cluster: ClusterName,
    #[serde(skip_serializing_if = "Option::is_none")]
    ledger: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct SlotLine {
    slot: u64,
    base64: String,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    unconfirmed: bool,
}

impl SlotLine {
    fn new(slot: &Slot, unconfirmed: bool) -> Self {
        Self { slot: slot.number(), base64: BASE64_STANDARD.encode(slot.bytes()), unconfirmed }
    }
}

#[derive(Serialize, Deserialize)]
struct Trailer {
    blake3: String,
}

struct Writer<W: Write> {
    out: BufWriter<W>,
    hasher: blake3::Hasher,
}

impl<W: Write> Writer<W> {
    fn new(out: W, header: &Header) -> Result<Self> {
        let mut writer = Self { out: BufWriter::new(out), hasher: blake3::Hasher::new() };
        writer.put(header)?;
        Ok(writer)
    }

    fn put(&mut self, record: &impl Serialize) -> Result<()> {
        let mut line = serde_json::to_vec(record).expect("records have no maps, and so always convert");
        line.push(b'\n');
        self.hasher.update(&line);
        Ok(self.out.write_all(&line)?)
    }

    fn finish(mut self) -> Result<()> {
        self.put(&Trailer { blake3: self.hasher.finalize().to_string() })?;
        Ok(self.out.flush()?)
    }
}

impl Store {
    /// Writes every slot that is stored when it begins, and returns how many verdicts they hold. The server
    /// may be running. It fails if a slot is missing or damaged.
    pub fn backup(&self, out: impl Write) -> Result<u64> {
        self.write_backup(out, std::iter::empty())
    }

    /// The same for a stopped server, with all that a recovery on this disk would keep: the slots that were restored
    /// past its head, and then its vote.
    pub fn backup_for_recovery(&self, meta: Option<&Meta>, out: impl Write) -> Result<u64> {
        let mut last = self.head();
        let unconfirmed = std::iter::from_fn(|| {
            let mut candidates =
                self.archived(last.number + 1).into_iter().chain(meta.and_then(Meta::voted).cloned());
            candidates.find(|slot| slot.prev() == last).inspect(|slot| last = slot.link())
        });
        self.write_backup(out, unconfirmed)
    }

    /// Whatever the archive has under this number, though the log may not vouch for it.
    pub(crate) fn archived(&self, number: u64) -> Option<Slot> {
        self.0.archive.page(number..number + 1, Reading::Forwards).pop().flatten()
    }

    fn write_backup(&self, out: impl Write, mut unconfirmed: impl Iterator<Item = Slot>) -> Result<u64> {
        let ledger = self.ledger().filter(|_| self.head().number > 0);
        let ledger = ledger.ok_or_else(|| StoreError::Missing(self.folder().path().into()))?;
        let (cluster, ledger) = (self.0.cluster.clone(), Some(ledger.to_string()));
        let mut writer = Writer::new(out, &Header { floodwatch_backup: FORMAT, cluster, ledger })?;
        let (head, mut written, mut verdicts) = (self.head().number, 0, 0);
        while written < head {
            for slot in self.slots(written)? {
                written = slot.number();
                writer.put(&SlotLine::new(&slot, false))?;
                for (_, record) in records(&slot) {
                    writer.put(&record.to_verdict())?;
                    verdicts += 1;
                }
            }
        }
        unconfirmed.try_for_each(|slot| writer.put(&SlotLine::new(&slot, true)))?;
        writer.finish().map(|()| verdicts)
    }
}

impl OldLedger {
    /// In format 1. Returns how many verdicts it wrote.
    pub fn backup(&self, out: impl Write) -> Result<u64> {
        let cluster = self.summary().owner.cluster.clone();
        let mut writer = Writer::new(out, &Header { floodwatch_backup: 1, cluster, ledger: None })?;
        self.verdicts().try_for_each(|verdict| writer.put(&verdict?))?;
        writer.finish().map(|()| self.summary().heads().map(|head| head.seq).sum())
    }
}

/// A backup file whose checksum is right.
pub struct Backup {
    reader: BufReader<File>,
    lines: u64,
    pub cluster: ClusterName,
    /// None in format 1.
    pub ledger: Option<LedgerId>,
}

impl Backup {
    /// Reads the whole file, so that nothing is ever taken from one that is cut short or changed.
    pub fn open(path: &Path) -> Result<Self> {
        Self::of(File::open(path)?)
    }

    pub fn of(file: File) -> Result<Self> {
        let mut reader = BufReader::new(file);
        reader.rewind()?;
        let mut last = read_line(&mut reader)?;
        let header: serde_json::Value = parse(&last, "its first line is not a backup's header")?;
        if header["floodwatch_backup"].as_u64().is_some_and(|format| format > FORMAT.into()) {
            return Err(StoreError::LaterFormat);
        }
        let header: Header = parse(&last, "its first line is not a backup's header")?;
        let (mut hasher, mut lines) = (blake3::Hasher::new(), 0);
        while !reader.fill_buf()?.is_empty() {
            hasher.update(&last);
            last = read_line(&mut reader)?;
            lines += 1;
        }
        let trailer: Trailer = parse(&last, "it ends before its checksum")?;
        if lines == 0 || trailer.blake3 != hasher.finalize().to_string() {
            return Err(bad("its checksum is wrong"));
        }
        let ledger = header.ledger.and_then(|ledger| ledger.parse().ok());
        if ledger.is_some() != (header.floodwatch_backup > 1) {
            return Err(bad("its header does not fit its format"));
        }
        Ok(Self { reader, lines: lines - 1, cluster: header.cluster, ledger })
    }

    fn lines(&mut self, of_slots: bool) -> Result<impl Iterator<Item = Result<Vec<u8>>>> {
        self.reader.rewind()?;
        read_line(&mut self.reader)?;
        let lines = (0..self.lines).map(|_| read_line(&mut self.reader));
        Ok(lines.filter(move |line| !line.as_ref().is_ok_and(|line| line.starts_with(SLOT_LINE) != of_slots)))
    }

    /// Each region's are in order.
    pub fn verdicts(&mut self) -> Result<impl Iterator<Item = Result<Verdict>>> {
        Ok(self.lines(false)?.map(|line| parse(&line?, "a line is not a verdict")))
    }

    /// In the order of a conversion.
    pub(crate) fn old_verdicts(&mut self) -> Result<impl Iterator<Item = Result<format1::Verdict>>> {
        #[derive(Deserialize)]
        struct Line {
            region: RegionName,
        }
        const COMPLAINT: &str = "a line is not a verdict";
        self.reader.rewind()?;
        let (mut offset, mut regions) = (read_line(&mut self.reader)?.len() as u64, BTreeMap::new());
        for _ in 0..self.lines {
            let line = read_line(&mut self.reader)?;
            regions.entry(parse::<Line>(&line, COMPLAINT)?.region).or_insert((offset, 0)).1 += 1;
            offset += line.len() as u64;
        }
        let file = self.reader.get_ref();
        let verdicts_of = |(region, (first, count))| {
            let mut reader = BufReader::new(Cursor(file, first));
            let all = std::iter::repeat_with(move || {
                parse::<format1::Verdict>(&read_line(&mut reader)?, COMPLAINT)
            });
            all.filter(move |verdict| !verdict.as_ref().is_ok_and(|it| it.region != region)).take(count)
        };
        Ok(format1::by_time(regions.into_iter().map(verdicts_of).collect()))
    }

    /// One unbroken chain from the first slot, each with whether it is known to be chosen.
    pub(crate) fn slots(&mut self) -> Result<impl Iterator<Item = Result<(Slot, bool)>>> {
        let mut last = Default::default();
        Ok(self.lines(true)?.map(move |line| {
            let SlotLine { base64, unconfirmed, .. } = parse(&line?, "a line is not a slot")?;
            let slot = BASE64_STANDARD.decode(base64).ok().and_then(|bytes| Slot::decode(bytes.into()).ok());
            let slot = slot.filter(|slot| slot.prev() == last).ok_or_else(|| bad("its chain is broken"))?;
            last = slot.link();
            Ok((slot, !unconfirmed))
        }))
    }
}

/// One of several places at which a file is read.
struct Cursor<'a>(&'a File, u64);

impl Read for Cursor<'_> {
    fn read(&mut self, bytes: &mut [u8]) -> std::io::Result<usize> {
        self.0.read_at(bytes, self.1).inspect(|&len| self.1 += len as u64)
    }
}

fn read_line(reader: &mut impl BufRead) -> Result<Vec<u8>> {
    let mut line = Vec::new();
    if reader.take(MAX_LINE_BYTES).read_until(b'\n', &mut line)? as u64 == MAX_LINE_BYTES {
        return Err(bad(&format!("it has a line of over {MAX_LINE_BYTES} bytes")));
    }
    Ok(line)
}

fn parse<T: DeserializeOwned>(line: &[u8], complaint: &str) -> Result<T> {
    serde_json::from_slice(line).map_err(|_| bad(complaint))
}

fn bad(why: &str) -> StoreError {
    StoreError::BadBackup(why.into())
}
