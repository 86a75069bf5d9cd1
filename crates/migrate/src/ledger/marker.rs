//! Releases up to 0.3.0 look only at [`FILE`]. A later folder has one too, or they would start a ledger of their own there.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use redb::Database;

use super::{Error, FILE, META, Result};

/// Where each of a redb file's two headers gives its version, and the newest that this release reads.
const REDB_VERSION_AT: [usize; 2] = [64, 192];
const REDB_VERSION: u8 = 3;

/// `draft` is an empty file, which should then take the name [`FILE`].
pub fn write_marker(draft: &Path, format: u32) -> Result<()> {
    let database = Database::create(draft)?;
    let txn = database.begin_write()?;
    txn.open_table(META)?
        .insert("format", postcard::to_stdvec(&format).expect("it is a number").as_slice())?;
    Ok(txn.commit()?)
}

/// redb calls a later version corrupt, and a corrupt file counts as a lost disk.
pub fn check_not_later(dir: &Path) -> Result<()> {
    let mut header = [0; 256];
    let is_read = File::open(dir.join(FILE)).and_then(|mut file| file.read_exact(&mut header));
    let [first, second] = REDB_VERSION_AT.map(|at| header[at]);
    match is_read.is_ok() && header.starts_with(b"redb") && first == second && first > REDB_VERSION {
        true => Err(Error::LaterFormat),
        false => Ok(()),
    }
}
