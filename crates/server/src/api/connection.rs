//! Lets a handler ask whether its client still waits for the answer.

use std::os::fd::AsFd;
use std::sync::{Arc, Weak};

use nix::libc;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use parking_lot::Mutex;
use tokio::net::TcpStream;

pub type SharedSocket = Arc<Mutex<TcpStream>>;

/// The connection that a request came by. It does not keep that open.
#[derive(Clone)]
pub struct Connection(Weak<Mutex<TcpStream>>);

impl Connection {
    pub fn of(socket: &SharedSocket) -> Self {
        Self(Arc::downgrade(socket))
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
