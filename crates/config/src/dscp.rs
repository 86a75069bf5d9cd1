//! How reports are marked for the network.

use serde::{Deserialize, Serialize};

/// A differentiated services code point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u8")]
pub struct Dscp(u8);

impl Dscp {
    /// As IPv4's type of service, or IPv6's traffic class.
    pub fn traffic_class(self) -> u8 {
        self.0 << 2
    }
}

impl TryFrom<u8> for Dscp {
    type Error = String;

    fn try_from(value: u8) -> Result<Self, String> {
        if value < 64 { Ok(Self(value)) } else { Err(format!("a DSCP is 0 to 63, not {value}")) }
    }
}
