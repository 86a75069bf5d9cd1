//! Lets a handler ask the kernel about its connection.

use std::os::fd::AsFd;
use std::sync::{Arc, Weak};

use floodwatch_copies::Tcp;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::socket::getsockopt;
use nix::{getsockopt_impl, libc, sockopt_impl};
use parking_lot::Mutex;
use tokio::net::TcpStream;

// The start of `struct tcp_info`, as kernels since 4.6 fill it, and the places of some of its fields.
sockopt_impl!(TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, [u32; 40]);
const SND_MSS: usize = 4;
const UNACKED: usize = 6;
const RTT: usize = 17;
const SND_CWND: usize = 20;
const TOTAL_RETRANS: usize = 25;
const NOTSENT_BYTES: usize = 36;
const DATA_SEGS_OUT: usize = 39;

/// It is 0 if the handshake gave no measure of it, as when it lost a packet.
pub fn round_trip_us(tcp: &TcpStream) -> u32 {
    getsockopt(tcp, TcpInfo).map_or(0, |info| info[RTT])
}

pub type SharedSocket = Arc<Mutex<TcpStream>>;

/// The connection that a request came by. It does not keep that open.
#[derive(Clone, Default)]
pub struct Connection(Weak<Mutex<TcpStream>>);

impl Connection {
    pub fn of(socket: &SharedSocket) -> Self {
        Self(Arc::downgrade(socket))
    }

    pub(super) fn tcp(&self) -> Tcp {
        let info = self.0.upgrade().and_then(|socket| getsockopt(&*socket.lock(), TcpInfo).ok());
        info.map_or_else(Tcp::default, |info| {
            let window = info[SND_CWND].saturating_sub(info[UNACKED]).saturating_mul(info[SND_MSS]);
            let room_bytes = window.saturating_sub(info[NOTSENT_BYTES]) as usize;
            Tcp { sent: info[DATA_SEGS_OUT], resent: info[TOTAL_RETRANS], room_bytes }
        })
    }

    /// Whether the client has stopped sending. The kernel is asked, since a process that resumes from a pause reads a
    /// request before it reads the end of the stream behind it.
    pub fn is_closed(&self) -> bool {
        self.0.upgrade().is_none_or(|socket| {
            let (socket, hang_up) = (socket.lock(), PollFlags::from_bits_retain(libc::POLLRDHUP));
            poll(&mut [PollFd::new(socket.as_fd(), hang_up)], PollTimeout::ZERO) != Ok(0)
        })
    }
}
