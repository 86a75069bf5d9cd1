//! Lets the program around a collector see what routers send, also those that are on no roster.

use std::net::IpAddr;

use floodwatch_config::RouterEntry;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{Mono, Now};

/// A router's templates and sampling rates, as its decoder saves them.
pub type Templates = (VantageId, Vec<u8>);

pub struct Heard<'a> {
    pub exporter: IpAddr,
    pub port: u16,
    pub at: Mono,
    pub bytes: &'a [u8],
}

/// Reading waits for each call.
pub trait Tap: Send + Sync {
    fn on_datagrams(&self, now: Now, datagrams: &mut dyn Iterator<Item = Heard>);

    /// The collector is about to read these routers. `saved` is what it had on disk, once after a start. Gives the
    /// templates that new routers have sent before they were on the roster.
    fn on_roster(&self, now: Mono, routers: &[&RouterEntry], saved: &[Templates]) -> Vec<Templates>;
}
