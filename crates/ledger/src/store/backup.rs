//! Backups: JSON lines. A header, each region's verdicts in order, and a checksum of all that.
//!
//! A backup holds only chosen verdicts, never promises or votes, so restoring one is just learning.

use std::io::{BufWriter, Write};

use floodwatch_model::names::ClusterName;
use floodwatch_model::verdict::Verdict;
use serde::{Deserialize, Serialize};

use super::{Store, StoreError};
use crate::catch_up::WINDOW;

const VERSION: u32 = 1;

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
                page = self.page(&head.region, seq - 1, WINDOW)?.into_iter();
            }
            let verdict = page.next().filter(|verdict| verdict.seq == seq);
            verdict.ok_or_else(|| StoreError::Corrupt(format!("verdict {seq} of {} is missing", head.region)))
        })
    }
}
