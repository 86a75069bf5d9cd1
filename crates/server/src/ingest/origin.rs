//! The way back to a vantage.
//!
//! A server that listens on every address must answer from the one that the vantage used. The kernel would
//! pick one by its routes, and a firewall before the vantage would take the note for a stranger's.

use std::io::IoSlice;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;

use nix::libc::{in_addr, in_pktinfo};
use nix::sys::socket::{ControlMessage, ControlMessageOwned, MsgFlags, RecvMsg, SockaddrStorage, sendmsg};

#[derive(Clone, Copy)]
pub struct Origin {
    vantage: SocketAddr,
    /// Only from a socket with `IP_PKTINFO`.
    local: Option<in_addr>,
}

impl Origin {
    pub fn of(datagram: &RecvMsg<SockaddrStorage>) -> Option<Self> {
        let address = datagram.address.as_ref()?;
        let v4 = address.as_sockaddr_in().map(|&v4| v4.into());
        let vantage = v4.or_else(|| address.as_sockaddr_in6().map(|&v6| v6.into()))?;
        let local = datagram.cmsgs().into_iter().flatten().find_map(|message| match message {
            ControlMessageOwned::Ipv4PacketInfo(info) => Some(info.ipi_spec_dst),
            _ => None,
        });
        Some(Self { vantage, local })
    }

    pub fn answer(self, socket: &UdpSocket, bytes: &[u8]) -> nix::Result<usize> {
        let info =
            self.local.map(|local| in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: local, ipi_addr: local });
        let from = info.as_ref().map(ControlMessage::Ipv4PacketInfo);
        let to = SockaddrStorage::from(self.vantage);
        sendmsg(socket.as_raw_fd(), &[IoSlice::new(bytes)], from.as_slice(), MsgFlags::empty(), Some(&to))
    }
}
