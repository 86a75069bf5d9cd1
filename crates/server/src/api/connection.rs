//! Lets a handler ask when its request came, and whether the client still waits for the answer.

use std::os::fd::AsFd;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::socket::getsockopt;
use nix::{getsockopt_impl, libc, sockopt_impl};
use parking_lot::Mutex;
use tokio::net::TcpStream;

use super::error::{Answer, Refusal};

pub type SharedSocket = Arc<Mutex<TcpStream>>;

/// What a server reads from the ledger this soon after a request has come counts as known to its client.
const PROMPT: Duration = Duration::from_millis(500);

// The start of `struct tcp_info`, which every kernel fills. Its last field here is `tcpi_rtt`.
sockopt_impl!(TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, [u32; 18]);
const TCPI_LAST_DATA_RECV: usize = 13;

/// The connection that a request came by. It does not keep that open.
#[derive(Clone)]
pub struct Connection {
    socket: Weak<Mutex<TcpStream>>,
    /// When the kernel got the request. A server that has stalled reads it much later.
    pub arrived_at: Instant,
    /// How long it lay there.
    pub unread_for: Duration,
}

impl Connection {
    /// Call it as a request's head has been read.
    pub fn of(socket: &Weak<Mutex<TcpStream>>) -> Self {
        let now = Instant::now();
        let info = socket.upgrade().and_then(|socket| getsockopt(&*socket.lock(), TcpInfo).ok());
        let unread_for = Duration::from_millis(info.map_or(0, |info| info[TCPI_LAST_DATA_RECV].into()));
        Self { socket: socket.clone(), arrived_at: now - unread_for, unread_for }
    }

    pub fn has_just_arrived(&self) -> bool {
        self.arrived_at.elapsed() < PROMPT
    }

    pub fn ensure_open(&self) -> Answer<()> {
        match self.is_closed() {
            true => Err(Refusal::unavailable("keep the connection open until the answer comes")),
            false => Ok(()),
        }
    }

    /// Whether the client has stopped sending. The kernel is asked, since a server that resumes from a pause reads a
    /// request before it reads the end of the stream behind it.
    pub fn is_closed(&self) -> bool {
        self.socket.upgrade().is_none_or(|socket| {
            let (socket, hang_up) = (socket.lock(), PollFlags::from_bits_retain(libc::POLLRDHUP));
            poll(&mut [PollFd::new(socket.as_fd(), hang_up)], PollTimeout::ZERO) != Ok(0)
        })
    }
}
