//! The files in a backup, each in as many lines as it needs.

use std::io::Write;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};

use super::{Backup, STATE_BYTES_PER_LINE, Writer, bad, parse};
use crate::error::Result;

pub(super) const FILE_LINE: &[u8] = br#"{"file":"#;

/// One that a member keeps beside the ledger.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BackedUpFile {
    /// Its place in the data folder. It comes from outside, so no path may be made of it.
    pub name: String,
    pub bytes: Vec<u8>,
}

impl BackedUpFile {
    /// The name of a note, in English, on traffic that the backup lacks.
    pub const LACKS: &str = "lacks";
}

#[derive(Serialize, Deserialize)]
struct FileLine {
    file: String,
    base64: String,
    /// The next line has more of it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    more: bool,
}

impl<W: Write> Writer<W> {
    pub(super) fn put_file(&mut self, BackedUpFile { name, bytes }: &BackedUpFile) -> Result<()> {
        let mut parts = bytes.chunks(STATE_BYTES_PER_LINE).peekable();
        while let Some(part) = parts.next() {
            let (file, more) = (name.clone(), parts.peek().is_some());
            self.put(&FileLine { file, base64: BASE64_STANDARD.encode(part), more })?;
        }
        Ok(())
    }
}

impl Backup {
    /// Its notes on the traffic that it lacks.
    pub fn lacks(&mut self) -> Result<Vec<String>> {
        let notes =
            self.files()?.filter(|file| !file.as_ref().is_ok_and(|it| it.name != BackedUpFile::LACKS));
        notes.map(|note| Ok(String::from_utf8_lossy(&note?.bytes).into())).collect()
    }

    /// The backups of hubs, and of releases up to 0.8.0, have none.
    pub fn files(&mut self) -> Result<impl Iterator<Item = Result<BackedUpFile>>> {
        const COMPLAINT: &str = "one of its files cannot be read";
        let mut bytes = Vec::new();
        let mut add = move |line: Result<Vec<u8>>| {
            let FileLine { file, base64, more } = parse(&line?, COMPLAINT)?;
            BASE64_STANDARD.decode_vec(base64, &mut bytes).map_err(|_| bad(COMPLAINT))?;
            Ok((!more).then(|| BackedUpFile { name: file, bytes: std::mem::take(&mut bytes) }))
        };
        Ok(self.lines(Some(FILE_LINE))?.filter_map(move |line| add(line).transpose()))
    }
}
