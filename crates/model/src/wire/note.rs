//! The thin way back: what a judge answers when a page asks. No note makes a sender send more.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use super::DropReason;
use crate::link::Alarm;
use crate::time::UnixMs;

/// So many IPv6 prefixes fit in a datagram.
pub const MAX_VICTIMS: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// None while the judge's server cannot say.
    pub alarm: Option<Alarm>,
    /// Repeated for some seconds.
    pub relearn: Option<Relearn>,
    /// Victims of open attacks, in turn.
    pub victims: Vec<IpNet>,
    /// Some of the sender's vantages are in maintenance, so judges may not confirm a flood that it confirms.
    pub has_maintenance: bool,
}

/// An operator's order to take the links' present traffic as normal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relearn {
    /// By the judge's clock.
    pub at: UnixMs,
    /// The operator says that the open alarm is false.
    pub is_forced: bool,
}

impl Note {
    pub fn write(&self, body: &mut [u8]) -> usize {
        postcard::to_slice(self, body).expect("a note lists no more victims than fit").len()
    }

    pub fn read(body: &[u8]) -> Result<Self, DropReason> {
        postcard::from_bytes(body).map_err(|_| DropReason::Malformed)
    }
}
