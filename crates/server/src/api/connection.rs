//! Lets a handler ask when its request came, and whether the client still waits for the answer.

use std::io;
use std::os::fd::AsFd;
use std::sync::{Arc, LazyLock, Weak};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use axum::http::{HeaderMap, HeaderValue};
use floodwatch_config::STAMP_HEADER;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::socket::getsockopt;
use nix::{getsockopt_impl, libc, sockopt_impl};
use parking_lot::Mutex;
use tokio::io::ReadBuf;
use tokio::net::TcpStream;

use super::error::{Answer, Refusal};
use crate::revisions::PROMPT;

pub type SharedSocket = Arc<Mutex<Socket>>;

// The start of `struct tcp_info`, which every kernel fills. Its last field here is `tcpi_rtt`.
sockopt_impl!(TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, [u32; 18]);
const TCPI_LAST_DATA_RECV: usize = 13;

/// Half of the time for which the commands wait for a sign of life.
const LONGEST_WAY: Duration = Duration::from_secs(5);

/// A stamp names this process, and counts milliseconds from here. So it needs no clock to be right.
static STAMPS: LazyLock<(String, Instant)> =
    LazyLock::new(|| (format!("{:x}-", rand::random::<u64>()), Instant::now()));

/// A client may send it back with its next request, to date that by when it was sent.
pub fn stamp() -> HeaderValue {
    HeaderValue::try_from(format!("{}{}", STAMPS.0, STAMPS.1.elapsed().as_millis()))
        .expect("it is plain text")
}

fn stamped_at(headers: &HeaderMap) -> Option<Instant> {
    let ms = headers.get(STAMP_HEADER)?.to_str().ok()?.strip_prefix(&STAMPS.0)?.parse().ok()?;
    STAMPS.1.checked_add(Duration::from_millis(ms))
}

pub struct Socket {
    pub tcp: TcpStream,
    /// When the start of the next request came, if that then lay unread for long.
    held_up_since: Option<Instant>,
}

impl Socket {
    pub fn shared(tcp: TcpStream) -> SharedSocket {
        Arc::new(Mutex::new(Self { tcp, held_up_since: None }))
    }

    /// Call it before the start of a request is read. Reading makes room for the rest of a large body, or lets a TLS
    /// handshake go on, and the kernel dates only the latest bytes.
    pub fn poll_start(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.tcp.poll_peek(cx, &mut ReadBuf::new(&mut [0])))?;
        self.held_up_since =
            self.held_up_since.or(Some(self.last_arrival()).filter(|at| at.elapsed() > PROMPT));
        Poll::Ready(Ok(()))
    }

    fn last_arrival(&self) -> Instant {
        let age_ms = getsockopt(&self.tcp, TcpInfo).map_or(0, |info| info[TCPI_LAST_DATA_RECV]);
        Instant::now() - Duration::from_millis(age_ms.into())
    }

    fn take_arrival(&mut self) -> Instant {
        self.held_up_since.take().unwrap_or_else(|| self.last_arrival())
    }
}

/// The connection that a request came by. It does not keep that open.
#[derive(Clone)]
pub struct Connection {
    socket: Weak<Mutex<Socket>>,
    /// The time of the request's stamp, or else when the kernel got it. A stalled server reads it much later.
    pub sent_at: Instant,
    /// Its client may have given up, and done other things, before it was read.
    is_stale: bool,
}

impl Connection {
    /// Call it as a request's head has been read.
    pub fn of(socket: &Weak<Mutex<Socket>>, headers: &HeaderMap) -> Self {
        let came_at = socket.upgrade().map_or_else(Instant::now, |socket| socket.lock().take_arrival());
        let sent_at = stamped_at(headers).unwrap_or(came_at).min(came_at);
        let is_stale = came_at.elapsed() > PROMPT || sent_at.elapsed() > LONGEST_WAY;
        Self { socket: socket.clone(), sent_at, is_stale }
    }

    /// A later request that changed nothing leaves no trace, so a change that was held up is refused whatever it touches.
    pub fn ensure_fresh(&self) -> Answer<()> {
        // A body that follows `100 Continue` has a start of its own.
        let body_held_up_since = self.socket.upgrade().and_then(|socket| socket.lock().held_up_since.take());
        match self.is_stale || body_held_up_since.is_some() {
            true => Err(Refusal::unavailable("the request was held up, so it may be out of date")),
            false => Ok(()),
        }
    }

    /// For a request that a hub got `age` ago.
    pub fn backdate(&mut self, age: Option<Duration>) {
        self.sent_at = age
            .and_then(|age| Instant::now().checked_sub(age))
            .map_or(self.sent_at, |it| it.min(self.sent_at));
    }

    pub fn was_just_sent(&self) -> bool {
        self.sent_at.elapsed() < PROMPT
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
            poll(&mut [PollFd::new(socket.tcp.as_fd(), hang_up)], PollTimeout::ZERO) != Ok(0)
        })
    }
}
