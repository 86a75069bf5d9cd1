//! Backups: JSON lines. A header, each region's verdicts in order, and a checksum of all that.
//!
//! A backup holds only chosen verdicts, never promises or votes, so restoring one is just learning.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Seek, Write};
use std::path::Path;

use floodwatch_model::names::ClusterName;
use floodwatch_model::verdict::Verdict;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Store, StoreError};

const VERSION: u32 = 1;
const MAX_LINE_BYTES: u64 = 1 << 20;

#[derive(Serialize, Deserialize)]
struct Header {
    floodwatch_backup: u32,
    cluster: ClusterName,
}

#[derive(Serialize, Deserialize)]
struct Trailer {
    blake3: String,
}

fn line(record: &impl Serialize) -> Vec<u8> {
    let mut line = serde_json::to_vec(record).expect("records have no maps, and so always convert");
    line.push(b'\n');
    line
}

impl Store {
    /// Writes every verdict that is synced when it begins, and returns how many. The server may be running.
    pub fn backup(&self, out: impl Write) -> Result<u64, StoreError> {
        let (mut out, mut hasher) = (BufWriter::new(out), blake3::Hasher::new());
        let mut put = |line: Vec<u8>| {
            hasher.update(&line);
            out.write_all(&line)
        };
        put(line(&Header { floodwatch_backup: VERSION, cluster: self.0.cluster.clone() }))?;
        let mut count = 0;
        for head in self.stored()?.heads() {
            for verdict in self.history_up_to(head) {
                put(line(&verdict?))?;
            }
            count += head.seq;
        }
        out.write_all(&line(&Trailer { blake3: hasher.finalize().to_string() }))?;
        out.flush()?;
        Ok(count)
    }

    /// Reads page by page, so that a slow consumer pins no old version of the file.
    fn history_up_to<'a>(
        &'a self,
        head: &'a Verdict,
    ) -> impl Iterator<Item = Result<Verdict, StoreError>> + 'a {
        let mut page = Vec::new().into_iter();
        (1..=head.seq).map(move |seq| {
            if page.len() == 0 {
                page = self.page(&head.region, seq - 1, usize::MAX)?.into_iter();
            }
            page.next()
                .ok_or_else(|| StoreError::Corrupt(format!("verdict {seq} of {} is missing", head.region)))
        })
    }
}

/// A backup file whose checksum is right.
pub struct Backup {
    reader: BufReader<File>,
    pub(super) cluster: ClusterName,
    verdicts: u64,
}

impl Backup {
    /// Reads the whole file, so that nothing is ever taken from one that is cut short or changed.
    pub fn open(path: &Path) -> Result<Self, StoreError> {
        let mut reader = BufReader::new(File::open(path)?);
        let mut last = read_line(&mut reader)?;
        let header: Header = parse(&last, "its first line is not a backup's header")?;
        if header.floodwatch_backup != VERSION {
            return Err(StoreError::Format(header.floodwatch_backup));
        }
        let (mut hasher, mut lines) = (blake3::Hasher::new(), 0);
        while !reader.fill_buf()?.is_empty() {
            hasher.update(&last);
            last = read_line(&mut reader)?;
            lines += 1;
        }
        let trailer: Trailer = parse(&last, "it ends before its checksum")?;
        if lines == 0 || trailer.blake3 != hasher.finalize().to_string() {
            return Err(StoreError::BadBackup("its checksum is wrong".into()));
        }
        Ok(Self { reader, cluster: header.cluster, verdicts: lines - 1 })
    }

    /// Region by region, oldest first.
    pub fn verdicts(&mut self) -> Result<impl Iterator<Item = Result<Verdict, StoreError>>, StoreError> {
        self.reader.rewind()?;
        read_line(&mut self.reader)?;
        Ok((0..self.verdicts).map(|_| parse(&read_line(&mut self.reader)?, "a line is not a verdict")))
    }
}

fn read_line(reader: &mut impl BufRead) -> Result<Vec<u8>, StoreError> {
    let mut line = Vec::new();
    if reader.take(MAX_LINE_BYTES).read_until(b'\n', &mut line)? as u64 == MAX_LINE_BYTES {
        return Err(StoreError::BadBackup(format!("it has a line of over {MAX_LINE_BYTES} bytes")));
    }
    Ok(line)
}

fn parse<T: DeserializeOwned>(line: &[u8], complaint: &str) -> Result<T, StoreError> {
    serde_json::from_slice(line).map_err(|_| StoreError::BadBackup(complaint.into()))
}
