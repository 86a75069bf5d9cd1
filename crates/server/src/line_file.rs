//! A file that carries telemetry through a restart: a header, and then a line of JSON each time that a row is saved.
//!
//! Lines are added with no sync, since the ledger shares the disk. Each is `["CHECKSUM",ROW]`, and one that is damaged
//! costs only its row. In version 1 a line is the bare row.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::marker::PhantomData;
use std::path::PathBuf;

use anyhow::Result;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tracing::warn;

const HEADER: &str = "{\"version\":2}\n";
const HEADER_1: &str = "{\"version\":1}\n";
/// It is written anew when it has doubled, or grown by this.
const SMALLEST_REWRITE_BYTES: usize = 16 << 20;

pub struct LineFile<Row> {
    path: PathBuf,
    /// How many bytes may be added before it is written anew. None after a start or a failure, since it may end in
    /// a broken line.
    room: Option<usize>,
    is_failing: bool,
    rows: PhantomData<Row>,
}

impl<Row: Serialize + DeserializeOwned> LineFile<Row> {
    pub fn new(path: PathBuf) -> Self {
        Self { path, room: None, is_failing: false, rows: PhantomData }
    }

    /// The oldest first.
    pub fn read(&self) -> impl Iterator<Item = Row> + use<Row> {
        File::open(&self.path).into_iter().flat_map(|file| Self::rows_in(BufReader::new(file)))
    }

    /// A whole file.
    pub fn text_of(rows: &[Row]) -> Vec<u8> {
        [HEADER.as_bytes(), &lines(rows)].concat()
    }

    pub fn rows_in(text: impl BufRead) -> impl Iterator<Item = Row> {
        let mut lines = text.split(b'\n').map_while(Result::ok);
        let header = lines.next().unwrap_or_default();
        let [is_present, is_first] = [HEADER, HEADER_1].map(|known| header == known.trim_end().as_bytes());
        lines.take_while(move |_| is_present || is_first).filter_map(move |line| {
            serde_json::from_slice(if is_first { &line } else { checked(&line)? }).ok()
        })
    }

    /// Adds `changed`, or writes `all` anew. Returns whether it could.
    pub fn save(&mut self, changed: &[Row], all: impl FnOnce() -> Vec<Row>) -> bool {
        let added = lines(changed);
        let saved = match self.room.take().and_then(|room| room.checked_sub(added.len())) {
            Some(room) => self.append(&added).map(|()| room),
            None => {
                let text = Self::text_of(&all());
                floodwatch_config::replace_durably(&self.path, &text)
                    .map(|()| text.len().max(SMALLEST_REWRITE_BYTES))
            }
        };
        if let (Err(why), false) = (&saved, self.is_failing) {
            warn!("{} is not being saved: {why:#}", self.path.display());
        }
        (self.is_failing, self.room) = (saved.is_err(), saved.ok());
        !self.is_failing
    }

    fn append(&self, lines: &[u8]) -> Result<()> {
        Ok(File::options().append(true).open(&self.path)?.write_all(lines)?)
    }
}

fn lines(rows: &[impl Serialize]) -> Vec<u8> {
    let mut text = Vec::new();
    for row in rows {
        let json = serde_json::to_vec(row).expect("it is plain data");
        text.extend([prefix(&json).as_bytes(), &json, b"]\n"].concat());
    }
    text
}

fn prefix(json: &[u8]) -> String {
    format!("[\"{}\",", &blake3::hash(json).to_hex()[..16])
}

/// The row of a line that is whole.
fn checked(line: &[u8]) -> Option<&[u8]> {
    let (start, json) = line.strip_suffix(b"]")?.split_at_checked(r#"["0123456789abcdef","#.len())?;
    (start == prefix(json).as_bytes()).then_some(json)
}

#[test]
fn no_flipped_bit_changes_a_row() {
    let (dir, rows) = (tempfile::tempdir().unwrap(), [1_799_000_000_123_u64, 45, 6789]);
    let mut file = LineFile::new(dir.path().join("rows.jsonl"));
    assert!(file.save(&[], || rows[..2].into()) && file.save(&rows[2..], Vec::new));
    assert!(file.read().eq(rows));
    let whole = std::fs::read(&file.path).unwrap();
    for bit in 0..8 * whole.len() {
        let mut flipped = whole.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        std::fs::write(&file.path, flipped).unwrap();
        let read = Vec::from_iter(file.read());
        assert!(read.iter().all(|row| rows.contains(row)) && (bit / 8 < HEADER.len() || !read.is_empty()));
    }
}
