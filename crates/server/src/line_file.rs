//! A file that carries telemetry through a restart: a header, and then a line of JSON each time that a row is saved.
//!
//! Lines are added with no sync, since the ledger shares the disk. One that cannot be read costs only its row.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::marker::PhantomData;
use std::path::PathBuf;

use anyhow::Result;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tracing::warn;

const HEADER: &str = "{\"version\":1}\n";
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
        let file = File::open(&self.path).into_iter();
        let mut lines = file.flat_map(|file| BufReader::new(file).split(b'\n')).map_while(Result::ok);
        let is_known = lines.next().is_some_and(|header| header == HEADER.trim_end().as_bytes());
        lines.take_while(move |_| is_known).filter_map(|line| serde_json::from_slice(&line).ok())
    }

    /// Adds `changed`, or writes `all` anew. Returns whether it could.
    pub fn save(&mut self, changed: &[Row], all: impl FnOnce() -> Vec<Row>) -> bool {
        let added = lines(changed);
        let saved = match self.room.take().and_then(|room| room.checked_sub(added.len())) {
            Some(room) => self.append(&added).map(|()| room),
            None => {
                let text = [HEADER.as_bytes(), &lines(&all())].concat();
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
        serde_json::to_writer(&mut text, row).expect("it is plain data");
        text.push(b'\n');
    }
    text
}
