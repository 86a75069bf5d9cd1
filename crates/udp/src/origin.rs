//! Where a datagram came from, and the way back.
//!
//! A port that listens on every address must answer from the one that the sender used. The kernel would
//! pick one by its routes, and a firewall before the sender would take the answer for a stranger's.

use std::io::IoSlice;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;

use nix::libc::{in_addr, in_pktinfo, in6_addr, in6_pktinfo};
use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, sendmsg};

#[derive(Clone, Copy)]
pub struct Origin {
    pub(crate) sender: SocketAddr,
    /// Only from a port that listens on every address.
    pub(crate) local: Option<Local>,
}

/// The address to which a datagram came. The routes still choose the interface for the answer.
#[derive(Clone, Copy)]
pub(crate) enum Local {
    V4(in_addr),
    /// On `[::]`, an IPv4 address comes in this form too.
    V6(in6_addr),
}

impl Origin {
    /// An IPv4 sender has its own form, also on `[::]`.
    pub fn ip(&self) -> IpAddr {
        self.sender.ip().to_canonical()
    }

    pub(crate) fn answer(&self, socket: &UdpSocket, bytes: &[u8]) -> nix::Result<usize> {
        let from = match self.local {
            Some(Local::V4(local)) => Some(ControlMessage::Ipv4PacketInfo(&in_pktinfo {
                ipi_ifindex: 0,
                ipi_spec_dst: local,
                ipi_addr: local,
            })),
            Some(Local::V6(local)) => {
                Some(ControlMessage::Ipv6PacketInfo(&in6_pktinfo { ipi6_ifindex: 0, ipi6_addr: local }))
            }
            None => None,
        };
        let to = SockaddrStorage::from(self.sender);
        sendmsg(socket.as_raw_fd(), &[IoSlice::new(bytes)], from.as_slice(), MsgFlags::empty(), Some(&to))
    }
}
