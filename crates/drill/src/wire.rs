//! Sends many datagrams cheaply.
//!
//! With `UDP_SEGMENT`, one system call sends a run of datagrams of one length. They still arrive one
//! by one, so the receiver does the same work as if separate machines had sent them.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use anyhow::{Context, Result};
use floodwatch_model::report::LEN;
use nix::sys::socket::{setsockopt, sockopt};

use crate::stage::Stage;

/// The most segments that every kernel takes at once.
pub const BATCH: usize = 64;

/// Each server's address for reports.
pub fn report_addresses(stage: &Stage) -> Result<Vec<SocketAddr>> {
    let addresses = stage.deployment.cluster().servers.iter().map(|server| &server.reports);
    addresses.map(|address| address.resolve().with_context(|| format!("cannot look up {address}"))).collect()
}

/// One source port.
pub struct Wire {
    socket: UdpSocket,
    segments: bool,
}

impl Wire {
    /// A socket that can reach `server`, and is on loopback if that is.
    pub fn towards(server: SocketAddr) -> Result<Self> {
        let local: IpAddr = match server.ip() {
            ip if ip.is_loopback() => ip,
            IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        let socket = UdpSocket::bind((local, 0))?;
        socket.set_nonblocking(true)?;
        // One socket stands in for many machines' sockets. The kernel caps these without complaint.
        setsockopt(&socket, sockopt::RcvBuf, &(4 << 20))?;
        setsockopt(&socket, sockopt::SndBuf, &(4 << 20))?;
        let segments = setsockopt(&socket, sockopt::UdpGsoSegment, &(LEN as i32)).is_ok();
        Ok(Self { socket, segments })
    }

    /// Sends each `LEN` bytes as a datagram. Returns how many the kernel took.
    pub fn send(&self, datagrams: &[u8], to: SocketAddr) -> usize {
        let calls = datagrams.chunks(if self.segments { BATCH * LEN } else { LEN });
        calls.map(|call| self.socket.send_to(call, to).unwrap_or(0) / LEN).sum()
    }

    /// `None` when nothing is waiting.
    pub fn receive<'a>(&self, buffer: &'a mut [u8]) -> Option<(&'a [u8], SocketAddr)> {
        let (length, from) = self.socket.recv_from(buffer).ok()?;
        Some((&buffer[..length], from))
    }
}
