//! Large tables of prefixes, in chunks that are named by their hashes. Nothing here does I/O.
//!
//! A [`Table`] never changes. A patch gives a new table, which shares every untouched chunk with the old one. So a
//! change to one row among a million takes a few kilobytes to store or to send, and any thread can keep an old version
//! for as long as it needs it.
//!
//! Where a chunk begins depends only on the prefix of that row. So equal tables have equal chunks and equal digests,
//! whatever changes led to them. That is the idea of the "prolly trees" of Noms and Dolt. This one has a fixed depth,
//! which is enough for several million rows.

mod blob;
mod chunk;
mod nesting;
mod patch;
mod table;
mod tree;

pub use blob::{Blob, Blobs, Digest, LoadError};
pub use chunk::{Row, Value};
pub use patch::{Difference, Patch};
pub use table::Table;
pub use tree::Tree;
