//! The way back to a vantage.
//!
//! A server that listens on every address must answer from the one that the vantage used. The kernel would
//! pick one by its routes, and a firewall before the vantage would take the note for a stranger's.

use std::io::IoSlice;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;

use nix::libc::{in_addr, in_pktinfo, in6_addr, in6_pktinfo};
use nix::sys::socket::{ControlMessage, ControlMessageOwned, MsgFlags, RecvMsg, SockaddrStorage, sendmsg};

#[derive(Clone, Copy)]
pub struct Origin {
    vantage: SocketAddr,
    /// Only from a socket that listens on every address.
    local: Option<Local>,
}

/// The address to which a report came. The routes still choose the interface for the answer.
#[derive(Clone, Copy)]
enum Local {
    V4(in_addr),
    /// On `[::]`, an IPv4 address comes in this form too.
    V6(in6_addr),
}

impl Origin {
    pub fn of(datagram: &RecvMsg<SockaddrStorage>) -> Option<Self> {
        let address = datagram.address.as_ref()?;
        let v4 = address.as_sockaddr_in().map(|&v4| v4.into());
        let vantage = v4.or_else(|| address.as_sockaddr_in6().map(|&v6| v6.into()))?;
        let local = datagram.cmsgs().into_iter().flatten().find_map(|message| match message {
            ControlMessageOwned::Ipv4PacketInfo(info) => Some(Local::V4(info.ipi_spec_dst)),
            ControlMessageOwned::Ipv6PacketInfo(info) => Some(Local::V6(info.ipi6_addr)),
            _ => None,
        });
        Some(Self { vantage, local })
    }

    pub fn answer(self, socket: &UdpSocket, bytes: &[u8]) -> nix::Result<usize> {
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
        let to = SockaddrStorage::from(self.vantage);
        sendmsg(socket.as_raw_fd(), &[IoSlice::new(bytes)], from.as_slice(), MsgFlags::empty(), Some(&to))
    }
}
