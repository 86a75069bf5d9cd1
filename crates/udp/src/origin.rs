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
    /// The address to which it came. Only from a port that listens on every address.
    pub(crate) local: Option<IpAddr>,
}

impl Origin {
    /// An IPv4 sender has its own form, also on `[::]`.
    pub fn ip(&self) -> IpAddr {
        self.sender.ip().to_canonical()
    }

    pub fn port(&self) -> u16 {
        self.sender.port()
    }
}

/// The routes still choose the interface. `from` must be of the same family as `to`.
pub fn send_from(
    socket: &UdpSocket,
    from: Option<IpAddr>,
    to: SocketAddr,
    bytes: &[u8],
) -> nix::Result<usize> {
    let from = match from {
        Some(from) if from.is_ipv4() != to.is_ipv4() => return Err(nix::Error::EAFNOSUPPORT),
        Some(IpAddr::V4(from)) => Some(ControlMessage::Ipv4PacketInfo(&in_pktinfo {
            ipi_ifindex: 0,
            ipi_spec_dst: in_addr { s_addr: from.to_bits().to_be() },
            ipi_addr: in_addr { s_addr: 0 },
        })),
        Some(IpAddr::V6(from)) => Some(ControlMessage::Ipv6PacketInfo(&in6_pktinfo {
            ipi6_ifindex: 0,
            ipi6_addr: in6_addr { s6_addr: from.octets() },
        })),
        None => None,
    };
    let to = SockaddrStorage::from(to);
    sendmsg(socket.as_raw_fd(), &[IoSlice::new(bytes)], from.as_slice(), MsgFlags::empty(), Some(&to))
}
