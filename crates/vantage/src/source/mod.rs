//! Where a running vantage's packets come from.

mod capture;
mod entrances;
mod exporter;
mod merged;
mod ports;
mod samplers;

use std::io::{self, IoSliceMut};
use std::os::fd::{AsFd, AsRawFd};

use floodwatch_model::time::Mono;
use nix::errno::Errno;
use nix::sys::socket::{MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg};
use socket2::Socket;

pub use self::capture::Capture;
pub use self::exporter::{Exporter, SflowListener};
use crate::timeline::Timeline;

/// Messages for each system call.
const BATCH: usize = 32;
/// Holds a lump of some thousand datagrams. The kernel caps it at `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

/// Readable when traffic waits.
pub trait Source: AsFd {
    /// Delivers a batch of what waits, and says whether there may be more. Called at least once a tick.
    fn read(&mut self, now: Mono, timeline: &mut Timeline) -> io::Result<bool>;

    /// What was dropped since the last call, in words, if anything was.
    fn take_drops(&mut self) -> Option<String>;
}

/// A socket that is read in batches.
struct Inbox {
    socket: Socket,
    headers: MultiHeaders<SockaddrStorage>,
    /// `BATCH` buffers. Pages that no message reaches are never mapped.
    buffers: Vec<u8>,
}

struct Message<'a> {
    from: Option<SockaddrStorage>,
    /// The length before it was cut to fit.
    length: usize,
    bytes: &'a [u8],
}

impl Inbox {
    fn new(socket: Socket, message_bytes: usize) -> io::Result<Self> {
        socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        let headers = MultiHeaders::preallocate(BATCH, None);
        Ok(Self { socket, headers, buffers: vec![0; BATCH * message_bytes] })
    }

    /// Never blocks. Says whether the batch was full.
    fn receive(&mut self, mut each: impl FnMut(Message)) -> nix::Result<bool> {
        let message_bytes = self.buffers.len() / BATCH;
        let mut chunks = self.buffers.chunks_mut(message_bytes);
        let mut slices: [_; BATCH] =
            std::array::from_fn(|_| [IoSliceMut::new(chunks.next().unwrap_or_default())]);
        let flags = MsgFlags::MSG_DONTWAIT | MsgFlags::MSG_TRUNC;
        let messages = match recvmmsg(self.socket.as_raw_fd(), &mut self.headers, &mut slices, flags, None) {
            Err(Errno::EAGAIN | Errno::EINTR) => return Ok(false),
            result => result?,
        };
        let mut count = 0;
        for message in messages {
            let bytes = message.iovs().next().unwrap_or_default();
            each(Message { from: message.address, length: message.bytes, bytes });
            count += 1;
        }
        Ok(count == BATCH)
    }
}
