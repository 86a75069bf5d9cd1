//! Sockets to listen on.

pub use floodwatch_daemon::bind::*;
