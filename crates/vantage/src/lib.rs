//! The vantage daemon and its traffic sources.
//!
//! A packet's way: `source` (or `capture_file`), `sflow`, `packet`, `timeline`, `meter`, and then `daemon`,
//! which hands each slot to the detector's reporter.

pub mod capture_file;
pub mod cli;
pub mod inspect;
pub mod meter;
pub mod packet;
pub mod sflow;
pub mod source;
pub mod state;
pub mod timeline;
