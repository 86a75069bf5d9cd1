//! A loopback socket, and the CPU time that its reader spends.

use std::io::IoSliceMut;
use std::net::UdpSocket;
use std::os::fd::AsRawFd;
use std::time::Duration;

use nix::errno::Errno;
use nix::sys::socket::{MsgFlags, MultiHeaders, SockaddrIn, recvmmsg};
use nix::time::{ClockId, clock_gettime};

/// The most that fits in a packet of 1,500 bytes.
pub const MOST_BYTES: usize = 1472;
/// Fewer than the default socket buffer holds, so that nothing is dropped.
const BATCH: usize = 64;

/// It sends to itself.
pub struct Wire {
    socket: UdpSocket,
    headers: MultiHeaders<SockaddrIn>,
    buffers: Vec<[u8; MOST_BYTES]>,
    pub datagrams: usize,
    pub sending: Duration,
    /// The receiving, and whatever was done with each datagram.
    pub reading: Duration,
}

/// Adds the thread's CPU time in `work` to `spent`.
pub fn timed<T>(spent: &mut Duration, work: impl FnOnce() -> T) -> T {
    let now =
        || Duration::from(clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).expect("Linux has this clock"));
    let (start, outcome) = (now(), work());
    *spent += now() - start;
    outcome
}

impl Wire {
    pub fn new() -> anyhow::Result<Self> {
        let socket = UdpSocket::bind("127.0.0.1:0")?;
        socket.connect(socket.local_addr()?)?;
        Ok(Self {
            socket,
            headers: MultiHeaders::preallocate(BATCH, None),
            buffers: vec![[0; MOST_BYTES]; BATCH],
            datagrams: 0,
            sending: Duration::ZERO,
            reading: Duration::ZERO,
        })
    }

    /// Passes `datagrams` through the kernel to `read`.
    pub fn carry(&mut self, datagrams: &[Vec<u8>], mut read: impl FnMut(&[u8])) -> anyhow::Result<()> {
        let Self { socket, headers, buffers, .. } = self;
        for batch in datagrams.chunks(BATCH) {
            timed(&mut self.sending, || {
                batch.iter().try_for_each(|datagram| socket.send(datagram).map(drop))
            })?;
            timed(&mut self.reading, || {
                let mut slices: Vec<_> = buffers.iter_mut().map(|buffer| [IoSliceMut::new(buffer)]).collect();
                for message in
                    recvmmsg(socket.as_raw_fd(), headers, &mut slices, MsgFlags::MSG_DONTWAIT, None)?
                {
                    message.iovs().for_each(&mut read);
                }
                Ok::<_, Errno>(())
            })?;
        }
        self.datagrams += datagrams.len();
        Ok(())
    }
}
