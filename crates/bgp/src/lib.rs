//! A BGP speaker that makes each peer hold the table that the controller gives it. It accepts no routes.
//!
//! It need not remember what a peer has been sent. Each new session gets the whole table and then End-of-RIB, at which
//! the peer drops whatever else it has kept (RFC 4724). From then on the session replays the controller's changes, in
//! their order.
//!
//! `speaker`, `peer` and `wire` are handed the time and do no I/O. `daemon` has the sockets and the saved table.

mod daemon;
mod peer;
mod speaker;
#[cfg(test)]
mod tests;
mod wire;

pub use self::daemon::{Settings, check_passwords, run, run_until};
