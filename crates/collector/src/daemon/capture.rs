//! Every packet that arrives on one interface, through a Linux packet socket.

use std::io::{self, IoSliceMut};
use std::os::fd::{AsFd, AsRawFd};
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use floodwatch_flow::headers::Link;
use floodwatch_model::link::Abstention;
use floodwatch_model::sample::{Delivery, Sample};
use floodwatch_model::time::Mono;
use nix::errno::Errno;
use nix::libc::{ARPHRD_ETHER, ARPHRD_LOOPBACK};
use nix::poll::{PollFd, PollFlags, poll};
use nix::sys::socket::{LinkAddr, MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg};
use socket2::{Domain, Socket, Type};

use super::shared::Shared;
use super::{clock, merged, packet_socket};

/// Enough for tags, labels, IPv6 with extension headers, and the TCP flags.
const MESSAGE_BYTES: usize = merged::PREFIX_LEN + 192;
const BATCH: usize = 64;
/// The kernel caps it at `net.core.rmem_max`.
const BUFFER_BYTES: usize = 4 << 20;
/// Packets gather for this long between reads, since waking for each costs more than it does.
const GATHER: Duration = Duration::from_millis(1);
const STEP_MS: u8 = 10;
/// The most packets in one delivery, so that reports still leave when the socket never empties.
const MOST_AT_ONCE: usize = 4096;

pub(super) struct Capture {
    socket: Socket,
    interface: String,
    is_attached: bool,
    headers: MultiHeaders<SockaddrStorage>,
    samples: Vec<Sample>,
}

impl Capture {
    pub(super) fn socket(interface: &str) -> Result<Socket> {
        // Only a raw socket says how a frame was merged. And behind two VLAN tags, a cooked one names the
        // innermost protocol but leaves the second tag in.
        let socket = Socket::new(Domain::PACKET, Type::RAW, None)
            .context("cannot open a packet socket: capture needs CAP_NET_RAW")?;
        socket.set_recv_buffer_size(BUFFER_BYTES)?;
        packet_socket::attach(&socket, interface)
            .with_context(|| format!("cannot capture on {interface:?}"))?;
        Ok(socket)
    }

    pub(super) fn new(socket: Socket, interface: String) -> Self {
        let headers = MultiHeaders::preallocate(BATCH, None);
        Self { socket, interface, is_attached: true, headers, samples: Vec::new() }
    }

    /// Ends only if the socket fails.
    pub(super) fn run(mut self, shared: &Shared) -> io::Result<()> {
        let (cell, mut watched): (_, Option<Mono>) = (&shared.cells[0], None);
        loop {
            let is_drained = self.read(shared)?;
            let (is_watching, now) = (!self.samples.is_empty() || self.is_watching(), clock::read().now);
            let mut state = cell.state.lock();
            if let Some(from) = watched.filter(|_| is_watching) {
                state
                    .reporter
                    .on_delivery(0, &Delivery { from, to: now.mono, samples: &self.samples, is_slow: false });
            }
            watched = is_watching.then_some(now.mono);
            state.captured = Some(watched.ok_or(Abstention::NoSamples));
            drop(state);
            shared.poll(cell);
            if is_drained {
                thread::sleep(GATHER);
                _ = poll(&mut [PollFd::new(self.socket.as_fd(), PollFlags::POLLIN)], STEP_MS);
            }
        }
    }

    /// Fills `samples`, and says whether that was all. They stand for the packets that found the socket full too.
    fn read(&mut self, shared: &Shared) -> nix::Result<bool> {
        self.samples.clear();
        let mut is_drained = false;
        while !is_drained && self.samples.len() < MOST_AT_ONCE {
            is_drained = self.read_batch(shared)? < BATCH;
        }
        if !self.samples.is_empty() {
            let dropped = packet_socket::take_dropped(&self.socket)?;
            shared.overflowed.fetch_add(dropped, Relaxed);
            let (factor, mut remainder) = (1.0 + dropped as f64 / self.samples.len() as f64, 0.5);
            for sample in &mut self.samples {
                let weight = f64::from(sample.weight) * factor + remainder;
                (sample.weight, remainder) = (weight as u32, weight.fract());
            }
        }
        Ok(is_drained)
    }

    fn read_batch(&mut self, shared: &Shared) -> nix::Result<usize> {
        let mut buffers = [[0; MESSAGE_BYTES]; BATCH];
        let mut slices = buffers.each_mut().map(|buffer| [IoSliceMut::new(buffer)]);
        let flags = MsgFlags::MSG_DONTWAIT | MsgFlags::MSG_TRUNC;
        match recvmmsg(self.socket.as_raw_fd(), &mut self.headers, &mut slices, flags, None) {
            Ok(messages) => Ok(messages.fold(0, |count, message| {
                let link = message
                    .address
                    .as_ref()
                    .and_then(|from| from.as_link_addr())
                    .map_or(Link::Unknown, link_of);
                let bytes = message.iovs().next().unwrap_or_default();
                self.samples.extend(merged::packets(link, bytes, message.bytes, &shared.tunnel_ends));
                count + 1
            })),
            Err(Errno::EAGAIN | Errno::EINTR) => Ok(0),
            Err(Errno::ENETDOWN) => {
                self.is_attached = false;
                Ok(0)
            }
            // The kernel could not describe how a frame was merged, and has dropped it.
            Err(Errno::EINVAL) => {
                self.samples.push(Sample { weight: 1, ..Sample::default() });
                Ok(BATCH)
            }
            Err(error) => Err(error),
        }
    }

    /// Whether silence means an idle link. An interface that was away may be a new one, so it is attached anew.
    fn is_watching(&mut self) -> bool {
        self.is_attached = packet_socket::is_running(&self.socket, &self.interface)
            && (self.is_attached || packet_socket::attach(&self.socket, &self.interface).is_ok());
        self.is_attached
    }
}

/// Tunnels and point-to-point links have no header of their own.
fn link_of(address: &LinkAddr) -> Link {
    match address.hatype() {
        ARPHRD_ETHER | ARPHRD_LOOPBACK => Link::Ethernet,
        _ => Link::EtherType(u16::from_be(address.protocol())),
    }
}
