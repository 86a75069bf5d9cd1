//! The file that carries the charts through a restart: a header, and then a line each time that a chart is saved.
//!
//! Lines are added with no sync, since the ledger shares the disk. One that cannot be read costs only its chart.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use anyhow::Result;
use floodwatch_model::attack::AttackId;
use serde::{Deserialize, Serialize};
use tracing::warn;

use super::sizes::Sizes;

const FILE: &str = "charts.jsonl";
const HEADER: &str = "{\"version\":1}\n";
/// It is written anew when it has doubled, or grown by this.
const SMALLEST_REWRITE_BYTES: usize = 16 << 20;

#[derive(Serialize, Deserialize)]
pub struct Saved {
    pub ledger: Option<String>,
    pub id: AttackId,
    pub sizes: Sizes,
}

pub struct ChartFile {
    path: PathBuf,
    /// How many bytes may be added before it is written anew. None after a start or a failure, since it may end in
    /// a broken line.
    room: Option<usize>,
    is_failing: bool,
}

impl ChartFile {
    pub fn new(data_dir: &Path) -> Self {
        Self { path: data_dir.join(FILE), room: None, is_failing: false }
    }

    /// The oldest first.
    pub fn read(&self) -> impl Iterator<Item = Saved> + use<> {
        let file = File::open(&self.path).into_iter();
        let mut lines = file.flat_map(|file| BufReader::new(file).split(b'\n')).map_while(Result::ok);
        let is_known = lines.next().is_some_and(|header| header == HEADER.trim_end().as_bytes());
        lines.take_while(move |_| is_known).filter_map(|line| serde_json::from_slice(&line).ok())
    }

    /// Adds `changed`, or writes `all` anew. Returns whether it could.
    pub fn save(&mut self, changed: &[Saved], all: impl FnOnce() -> Vec<Saved>) -> bool {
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
            warn!("the attacks' charts are not being saved: {why:#}");
        }
        (self.is_failing, self.room) = (saved.is_err(), saved.ok());
        !self.is_failing
    }

    fn append(&self, lines: &[u8]) -> Result<()> {
        Ok(File::options().append(true).open(&self.path)?.write_all(lines)?)
    }
}

fn lines(charts: &[Saved]) -> Vec<u8> {
    let mut text = Vec::new();
    for chart in charts {
        serde_json::to_writer(&mut text, chart).expect("it is plain data");
        text.push(b'\n');
    }
    text
}

#[cfg(test)]
#[test]
fn version_1_opens_but_for_a_broken_line_and_a_later_version_as_empty() {
    let (dir, fixture) = (tempfile::tempdir().unwrap(), include_str!("../../tests/fixtures/charts-v1.jsonl"));
    let count = |text: &str| {
        std::fs::write(dir.path().join(FILE), text).unwrap();
        ChartFile::new(dir.path()).read().count()
    };
    let texts = [fixture, &fixture[..fixture.len() - 9], &fixture.replacen(":1}", ":2}", 1)];
    assert_eq!(texts.map(count), [2, 1, 0]);
}
