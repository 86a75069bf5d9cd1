//! The log on disk, and its backups.
//!
//! ```text
//! DATA/ledger.redb      format 1's ledger, or a label that keeps earlier releases out
//! DATA/log/journal-*    each write, synced once
//! DATA/log/slots        the history, and `places` to find a slot in it
//! DATA/log/index*       verdicts by seq, and attacks by id or by a search; made from the history
//! DATA/log/checkpoint   and other small files, each with two copies inside
//! ```
//!
//! Every piece has its own checksum, and none is needed to read another. So damage costs that piece alone, and
//! a start need check nothing that it does not use.

mod archive;
mod backup;
mod contents;
mod damage;
mod error;
mod folder;
mod founding;
mod frame;
mod held;
mod history;
mod index;
mod journal;
mod kept;
mod keys;
mod label;
mod overlay;
mod packer;
mod past;
mod queries;
mod remains;
mod restore;
mod revisions;
mod scrub;
mod search;
mod spare;
mod store;
mod table;
mod upkeep;

pub use backup::{BackedUpFile, Backup, back_up_old_ledger};
pub use damage::Damage;
pub use error::StoreError;
pub use folder::Folder;
pub use founding::Founding;
pub use label::open_old_ledger;
pub use revisions::SavedVersions;
pub use search::{Found, Search};
pub use store::Store;
pub use upkeep::Upkeep;

/// Of the files and the backups that this release writes. Only backups have had format 4.
const FORMAT: u32 = 8;
