//! Sends many datagrams cheaply.
//!
//! With `UDP_SEGMENT`, one system call sends a run of datagrams of one length. They still arrive one
//! by one, so the receiver does the same work as if separate machines had sent them.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};

use anyhow::{Context, Result};
use nix::errno::Errno;
use nix::sys::socket::{setsockopt, sockopt};

use crate::stage::Stage;

/// The most segments that every kernel takes at once.
pub const BATCH: usize = 64;
/// The length of each datagram in a run: that of a page with a few dozen reports.
pub const LEN: usize = 102;

/// Each server's address for reports.
pub fn report_addresses(stage: &Stage) -> Result<Vec<SocketAddr>> {
    let addresses = stage.deployment.cluster().servers.iter().map(|server| &server.reports);
    let first = |address: String| address.to_socket_addrs().ok()?.min_by_key(SocketAddr::is_ipv6);
    addresses
        .map(|address| first(address.to_string()).with_context(|| format!("cannot look up {address}")))
        .collect()
}

/// One source port.
pub struct Wire {
    socket: UdpSocket,
    segments: bool,
}

impl Wire {
    /// A socket that can reach `servers`, and is on loopback if they all are.
    pub fn towards(servers: &[SocketAddr]) -> Result<Self> {
        let local: IpAddr = match servers[0].ip() {
            ip if servers.iter().all(|server| server.ip().is_loopback()) => ip,
            IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        let socket = UdpSocket::bind((local, 0))?;
        socket.set_nonblocking(true)?;
        // One socket stands in for many machines' sockets. The kernel caps these without complaint.
        setsockopt(&socket, sockopt::RcvBuf, &(4 << 20))?;
        setsockopt(&socket, sockopt::SndBuf, &(4 << 20))?;
        Ok(Self { socket, segments: false })
    }

    /// For a socket that sends only runs.
    pub fn for_runs(self) -> Self {
        Self { segments: setsockopt(&self.socket, sockopt::UdpGsoSegment, &(LEN as i32)).is_ok(), ..self }
    }

    /// False if the kernel refused it.
    pub fn send(&self, datagram: &[u8], to: SocketAddr) -> bool {
        self.socket.send_to(datagram, to).is_ok()
    }

    /// Sends each `LEN` bytes as a datagram. Returns how many the kernel took.
    pub fn send_run(&mut self, mut datagrams: &[u8], to: SocketAddr) -> usize {
        let mut sent = 0;
        while !datagrams.is_empty() {
            let most = if self.segments { BATCH * LEN } else { LEN };
            let (call, rest) = datagrams.split_at(most.min(datagrams.len()));
            match self.socket.send_to(call, to) {
                // Some devices cannot segment, and only a send finds that out.
                Err(error) if self.segments && error.raw_os_error() == Some(Errno::EIO as i32) => {
                    _ = setsockopt(&self.socket, sockopt::UdpGsoSegment, &0);
                    self.segments = false;
                }
                taken => (sent, datagrams) = (sent + taken.unwrap_or(0) / LEN, rest),
            }
        }
        sent
    }

    /// `None` when nothing is waiting.
    pub fn receive<'a>(&self, buffer: &'a mut [u8]) -> Option<(&'a [u8], SocketAddr)> {
        let (length, from) = self.socket.recv_from(buffer).ok()?;
        Some((&buffer[..length], from))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_arrives_as_separate_datagrams() {
        let server = UdpSocket::bind("127.0.0.1:0").unwrap();
        let address = server.local_addr().unwrap();
        let reports: Vec<_> = (0..BATCH as u8 + 3).map(|k| [k; LEN]).collect();
        assert_eq!(
            Wire::towards(&[address]).unwrap().for_runs().send_run(reports.as_flattened(), address),
            reports.len()
        );
        for report in reports {
            let mut buffer = [0; 2 * LEN];
            let length = server.recv(&mut buffer).unwrap();
            assert_eq!(buffer[..length], report);
        }
    }
}
