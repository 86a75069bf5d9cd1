//! The server daemon: sockets, threads and HTTP around a node.

pub mod cli;
