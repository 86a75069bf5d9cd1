//! The thin way back: what a judge answers when a page asks. No note makes a sender send more.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use super::DropReason;
use crate::time::UnixMs;

/// So many IPv6 prefixes fit in a datagram.
pub const MAX_VICTIMS: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// Whether the region has an open attack. None while the judge's server cannot say.
    pub is_alarm_open: Option<bool>,
    /// When an operator told the cell to relearn, by the judge's clock, if that was just now.
    pub relearn: Option<UnixMs>,
    /// Victims of open attacks, in turn.
    pub victims: Vec<IpNet>,
}

impl Note {
    pub fn write(&self, body: &mut [u8]) -> usize {
        postcard::to_slice(self, body).expect("a note lists no more victims than fit").len()
    }

    pub fn read(body: &[u8]) -> Result<Self, DropReason> {
        postcard::from_bytes(body).map_err(|_| DropReason::Malformed)
    }
}
