//! Tests through the crate's public interface.

mod build;
mod files;
mod meter;
mod packets;
mod sflow;
mod state;
mod timeline;
