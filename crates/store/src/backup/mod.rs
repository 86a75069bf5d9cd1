//! Backups: JSON lines. A header, the history, and a checksum of all that.
//!
//! Format 1 has each region's verdicts in order. The later formats have each slot as it is stored, followed by its
//! verdicts as readers get them, so that `jq` reads either.
//!
//! If a history has holes, the header lists them, and the last checkpoint follows the header, since the slots alone no
//! longer give the state. Format 4 is format 3 with holes. Formats 5 and 6 may have them, and add kinds of entry.
//!
//! The versions of the configuration that the server had follow the header too, since the slots hold only their hashes.
//!
//! From format 8, the files that a member keeps beside the ledger follow the slots. This module knows nothing of their contents.
//!
//! A stopped server's history ends with the slot that it voted for, if any. That may have been shown, or never chosen,
//! so it is marked, has no lines of verdicts, and counts only for a recovery.

mod files;
mod migration;

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Seek, Write};
use std::path::Path;

use base64::prelude::{BASE64_STANDARD, Engine};
use floodwatch_config::{Configuration, Parcel};
use floodwatch_ledger::{Gap, LedgerId, Link, Slot, Stored};
use floodwatch_model::names::ClusterName;
use floodwatch_model::verdict::Verdict;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::files::BackedUpFile;
use self::files::FILE_LINE;
pub use self::migration::back_up_old_ledger;
use crate::archive::Reading;
use crate::contents::{self, records};
use crate::error::{Result, StoreError};
use crate::folder::encode;
use crate::remains::Restored;
use crate::{FORMAT, Founding, SavedVersions, Store};

const MAX_LINE_BYTES: u64 = 16 << 20;
const SLOT_LINE: &[u8] = br#"{"slot":"#;
const STATE_LINE: &[u8] = br#"{"state":"#;
const CONFIGURATION_LINE: &[u8] = br#"{"configuration":"#;
const STATE_BYTES_PER_LINE: usize = 1 << 20;
const FORMAT_WITH_HOLES: u32 = 4;

#[derive(Serialize, Deserialize)]
struct Header {
    floodwatch_backup: u32,
    cluster: ClusterName,
    #[serde(skip_serializing_if = "Option::is_none")]
    ledger: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    holes: Vec<Gap>,
    /// The slot after which the lines of state were taken.
    #[serde(skip_serializing_if = "Option::is_none")]
    checkpoint: Option<Link>,
}

#[derive(Serialize, Deserialize)]
struct StateLine {
    state: String,
}

#[derive(Serialize, Deserialize)]
struct ConfigurationLine {
    configuration: String,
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
    /// Writes the stored slots up to `last_slot`, and returns how many verdicts they hold. The server may be running, and
    /// a later slot may name a version that `versions` lacks. It fails if a slot is missing or damaged, unless that is
    /// [lost](Self::lost).
    pub fn backup(
        &self,
        versions: &[Configuration],
        last_slot: u64,
        files: impl IntoIterator<Item = BackedUpFile>,
        out: impl Write,
    ) -> Result<u64> {
        let restored = Restored { holes: self.lost(), checkpoint: None };
        self.write_backup(out, versions, last_slot, restored, std::iter::empty(), files)
    }

    /// The same for a stopped server, with all that a recovery on this disk would keep: the slots that were restored
    /// past its head, and its vote. It goes past its holes.
    pub fn backup_for_recovery(
        &self,
        stored: &Stored,
        files: impl IntoIterator<Item = BackedUpFile>,
        out: impl Write,
    ) -> Result<u64> {
        let (left, head) = (Founding::on_what_is_left(self, stored)?, self.head().number);
        let mut holes = self.holes()?;
        let beyond = left.missing().iter().filter(|hole| hole.last.number > head);
        holes.extend(beyond.map(|hole| Gap { first: hole.first.max(head + 1), ..*hole }));
        let is_held =
            |number: &u64| !left.missing().iter().any(|it| it.first <= *number && *number <= it.last.number);
        let unconfirmed = (head + 1..=left.base().number).filter(is_held).map(|number| {
            let voted = left.unstored().iter().find(|voted| voted.number() == number).cloned();
            voted.or_else(|| self.archived(number)).ok_or(StoreError::Incomplete)
        });
        let checkpoint =
            Restored::load(self).checkpoint.filter(|(link, _)| link.number <= left.base().number);
        let versions: Vec<_> = SavedVersions::open(self).all().cloned().collect();
        self.write_backup(out, &versions, head, Restored { holes, checkpoint }, unconfirmed, files)
    }

    /// Whatever the archive has under this number, though the log may not vouch for it.
    pub(crate) fn archived(&self, number: u64) -> Option<Slot> {
        self.0.archive.page(number..number + 1, Reading::Forwards).pop().flatten()
    }

    fn write_backup(
        &self,
        out: impl Write,
        versions: &[Configuration],
        last_slot: u64,
        Restored { holes, checkpoint }: Restored,
        mut unconfirmed: impl Iterator<Item = Result<Slot>>,
        files: impl IntoIterator<Item = BackedUpFile>,
    ) -> Result<u64> {
        let ledger = self.ledger().filter(|_| self.head().number > 0);
        let ledger = ledger.ok_or_else(|| StoreError::Missing(self.folder().path().into()))?;
        let (cluster, ledger) = (self.0.cluster.clone(), Some(ledger.to_string()));
        let own = || self.checkpoint().map(|own| (own.link, own.state.into()));
        let checkpoint = holes.first().and_then(|_| checkpoint.max(own()));
        let header = Header {
            floodwatch_backup: FORMAT,
            cluster,
            ledger,
            holes,
            checkpoint: checkpoint.as_ref().map(|(link, _)| *link),
        };
        let mut writer = Writer::new(out, &header)?;
        for part in checkpoint.iter().flat_map(|(_, state)| state.chunks(STATE_BYTES_PER_LINE)) {
            writer.put(&StateLine { state: BASE64_STANDARD.encode(part) })?;
        }
        for part in
            encode(&Parcel::in_turn(versions)).chunks(STATE_BYTES_PER_LINE).filter(|_| !versions.is_empty())
        {
            writer.put(&ConfigurationLine { configuration: BASE64_STANDARD.encode(part) })?;
        }
        let head = last_slot.max(header.checkpoint.map_or(0, |link| link.number)).min(self.head().number);
        let (mut written, mut verdicts) = (0, 0);
        while written < head {
            let next_hole = header.holes.iter().find(|hole| hole.first > written);
            if let Some(hole) = next_hole.filter(|hole| hole.first == written + 1) {
                written = hole.last.number;
                continue;
            }
            let is_before_it = |slot: &Slot| {
                slot.number() <= head && next_hole.is_none_or(|hole| slot.number() < hole.first)
            };
            for slot in self.slots(written)?.into_iter().take_while(is_before_it) {
                written = slot.number();
                writer.put(&SlotLine::new(&slot, false))?;
                for (_, record) in records(&slot)? {
                    writer.put(&record.to_verdict())?;
                    verdicts += 1;
                }
            }
        }
        unconfirmed.try_for_each(|slot| writer.put(&SlotLine::new(&slot?, true)))?;
        files.into_iter().try_for_each(|file| writer.put_file(&file))?;
        writer.finish().map(|()| verdicts)
    }
}

/// A backup file whose checksum is right.
pub struct Backup {
    reader: BufReader<File>,
    lines: u64,
    pub cluster: ClusterName,
    /// None in format 1.
    pub ledger: Option<LedgerId>,
    /// The slots that it lacks, in order.
    pub holes: Vec<Gap>,
    /// Those that [`Self::mend`] has left out, since a recovery has given up their verdicts' numbers.
    pub given_up: Vec<Gap>,
    checkpoint: Option<Link>,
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
        let Header { floodwatch_backup: format, cluster, holes, checkpoint, .. } = header;
        let do_holes_fit =
            if holes.is_empty() { format != FORMAT_WITH_HOLES } else { format >= FORMAT_WITH_HOLES };
        if ledger.is_some() != (format > 1) || !do_holes_fit {
            return Err(bad("its header does not fit its format"));
        }
        Ok(Self { reader, lines: lines - 1, cluster, ledger, holes, given_up: Vec::new(), checkpoint })
    }

    /// Those that begin like this. None stands for the verdicts.
    fn lines(&mut self, wanted: Option<&'static [u8]>) -> Result<impl Iterator<Item = Result<Vec<u8>>>> {
        self.reader.rewind()?;
        read_line(&mut self.reader)?;
        let lines = (0..self.lines).map(|_| read_line(&mut self.reader));
        let kind = |line: &[u8]| {
            [SLOT_LINE, STATE_LINE, CONFIGURATION_LINE, FILE_LINE]
                .into_iter()
                .find(|kind| line.starts_with(kind))
        };
        Ok(lines.filter(move |line| !line.as_ref().is_ok_and(|line| kind(line) != wanted)))
    }

    pub(crate) fn restored(&mut self) -> Result<Restored> {
        const COMPLAINT: &str = "its checkpoint cannot be read";
        let mut state = Vec::new();
        for line in self.lines(Some(STATE_LINE))? {
            let part = parse::<StateLine>(&line?, COMPLAINT)?.state;
            BASE64_STANDARD.decode_vec(part, &mut state).map_err(|_| bad(COMPLAINT))?;
        }
        contents::state(&state)?;
        Ok(Restored { holes: self.holes.clone(), checkpoint: self.checkpoint.map(|link| (link, state)) })
    }

    /// The version of the configuration that was in force, and then those that the log might have named next. The
    /// backups of releases up to 0.5.0 have none.
    pub fn versions(&mut self) -> Result<Vec<Configuration>> {
        const COMPLAINT: &str = "its configuration cannot be read";
        let (mut bytes, mut versions) = (Vec::new(), Vec::new());
        for line in self.lines(Some(CONFIGURATION_LINE))? {
            let part = parse::<ConfigurationLine>(&line?, COMPLAINT)?.configuration;
            BASE64_STANDARD.decode_vec(part, &mut bytes).map_err(|_| bad(COMPLAINT))?;
        }
        if !bytes.is_empty() {
            for parcel in postcard::from_bytes::<Vec<Parcel>>(&bytes).map_err(|_| bad(COMPLAINT))? {
                versions.push(parcel.open(&versions).map_err(|_| bad(COMPLAINT))?);
            }
        }
        Ok(versions)
    }

    /// Each region's are in order.
    pub fn verdicts(&mut self) -> Result<impl Iterator<Item = Result<Verdict>>> {
        Ok(self.lines(None)?.map(|line| parse(&line?, "a line is not a verdict")))
    }

    /// One chain from the first slot, broken only by the holes. Each comes with whether it is known to be chosen.
    pub(crate) fn slots(&mut self) -> Result<impl Iterator<Item = Result<(Slot, bool)>>> {
        let (mut last, holes, checkpoint) = (Link::default(), self.holes.clone(), self.checkpoint);
        Ok(self.lines(Some(SLOT_LINE))?.map(move |line| {
            last = holes
                .iter()
                .fold(last, |last, hole| if hole.first == last.number + 1 { hole.last } else { last });
            let SlotLine { base64, unconfirmed, .. } = parse(&line?, "a line is not a slot")?;
            let slot = BASE64_STANDARD.decode(base64).ok().and_then(|bytes| Slot::decode(bytes.into()).ok());
            let slot = slot.filter(|slot| {
                slot.prev() == last && checkpoint.is_none_or(|it| it.number != last.number || it == last)
            });
            let slot = slot.ok_or_else(|| bad("its chain is broken"))?;
            contents::entries(&slot)?;
            last = slot.link();
            Ok((slot, !unconfirmed))
        }))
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
