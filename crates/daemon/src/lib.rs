//! What every daemon needs: logging, signals, sockets, certificates and name lookups.

pub mod bind;
pub mod certificate;
pub mod dns;
pub mod health;
pub mod hops;
pub mod log;
pub mod memory;
pub mod parts;
pub mod probes;
pub mod sealed;
pub mod shelf;
pub mod signals;
pub mod systemd;
