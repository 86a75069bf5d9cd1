//! How to reach one BGP peer.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::table::Family;

/// A peer is known by its `neighbor` and `port`. Outputs that have both in common share one session.
pub type PeerAddress = SocketAddr;

/// The session's part of an output with `kind = "bgp"`, after the controller has checked it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerSettings {
    pub address: PeerAddress,
    pub local_address: Option<IpAddr>,
    pub local_as: u32,
    pub peer_as: u32,
    pub router_id: Ipv4Addr,
    /// The families to offer.
    pub families: BTreeSet<Family>,
    /// An absolute path. The file holds the password for TCP MD5 (RFC 2385).
    pub md5_password_file: Option<PathBuf>,
    /// With TTL security (RFC 5082), how many hops away the peer may be. A direct neighbor is 1.
    pub ttl_security_hops: Option<u8>,
    /// The hold time to offer: 3 s at least.
    pub hold_time_s: u16,
    /// How long the peer is asked to keep the routes of a lost session (RFC 4724): 4,095 s at most.
    /// With 0, graceful restart is not offered.
    pub graceful_restart_s: u16,
}

impl PeerSettings {
    pub const PORT: u16 = 179;
    /// As RFC 4271 suggests.
    pub const HOLD_TIME_S: u16 = 90;
    /// The default of BIRD, FRR, Junos and IOS XR.
    pub const GRACEFUL_RESTART_S: u16 = 120;

    /// Every optional setting has its default.
    pub fn new(address: PeerAddress, local_as: u32, peer_as: u32, router_id: Ipv4Addr) -> Self {
        Self {
            address,
            local_address: None,
            local_as,
            peer_as,
            router_id,
            families: Family::ALL.into(),
            md5_password_file: None,
            ttl_security_hops: None,
            hold_time_s: Self::HOLD_TIME_S,
            graceful_restart_s: Self::GRACEFUL_RESTART_S,
        }
    }
}
