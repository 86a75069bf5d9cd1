//! The server daemon: sockets, threads and HTTP around a node.

pub mod cli;
mod host;

pub use host::{Host, SystemHost};
