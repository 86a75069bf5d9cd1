//! Every packet that arrives on one interface, through a Linux packet socket.

mod merged;
mod packet_socket;

use std::io::{self, IoSliceMut};
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Arc;

use anyhow::{Context, Result};
use floodwatch_flow::TunnelEnds;
use floodwatch_flow::headers::Link;
use floodwatch_model::sample::Sample;
use nix::errno::Errno;
use nix::libc::{ARPHRD_ETHER, ARPHRD_LOOPBACK};
use nix::poll::{PollFd, PollFlags, poll};
use nix::sys::socket::{LinkAddr, MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg};
use socket2::{Domain, Socket, Type};

/// Enough for tags, labels, IPv6 with extension headers, and the TCP flags.
const MESSAGE_BYTES: usize = merged::PREFIX_LEN + 192;
const BATCH: usize = 64;
/// The kernel caps it at `net.core.rmem_max`.
const BUFFER_BYTES: usize = 4 << 20;
/// The most packets in one delivery, so that reports still leave when the socket never empties.
const MOST_AT_ONCE: usize = 4096;

pub struct Capture {
    socket: Socket,
    interface: String,
    pub(crate) tunnel_ends: Arc<TunnelEnds>,
    is_attached: bool,
    samples: Vec<Sample>,
}

/// What came since the last read.
pub struct Captured<'a> {
    /// Their weights stand for the dropped packets too.
    pub samples: &'a [Sample],
    /// Packets that found the socket full.
    pub dropped: u64,
    pub is_drained: bool,
}

impl Capture {
    pub fn open(interface: &str, tunnel_ends: Arc<TunnelEnds>) -> Result<Self> {
        // Only a raw socket says how a frame was merged. And behind two VLAN tags, a cooked one names the
        // innermost protocol but leaves the second tag in.
        let socket = Socket::new(Domain::PACKET, Type::RAW, None)
            .context("cannot open a packet socket: capture needs CAP_NET_RAW")?;
        socket.set_recv_buffer_size(BUFFER_BYTES)?;
        packet_socket::attach(&socket, interface)
            .with_context(|| format!("cannot capture on {interface:?}"))?;
        Ok(Self { socket, interface: interface.into(), tunnel_ends, is_attached: true, samples: Vec::new() })
    }

    /// Until a packet waits, or for `most_ms`.
    pub fn wait(&self, most_ms: u8) {
        _ = poll(&mut [PollFd::new(self.socket.as_fd(), PollFlags::POLLIN)], most_ms);
    }

    /// Never blocks. None while the interface is down or gone, when silence does not mean an idle link.
    pub fn read(&mut self) -> io::Result<Option<Captured<'_>>> {
        self.samples.clear();
        let (mut headers, mut is_drained) = (MultiHeaders::preallocate(BATCH, None), false);
        while !is_drained && self.samples.len() < MOST_AT_ONCE {
            is_drained = self.read_batch(&mut headers)? < BATCH;
        }
        if self.samples.is_empty() {
            return Ok(self.is_watching().then_some(Captured { samples: &[], dropped: 0, is_drained }));
        }
        let dropped = packet_socket::take_dropped(&self.socket)?;
        let (factor, mut remainder) = (1.0 + dropped as f64 / self.samples.len() as f64, 0.5);
        for sample in &mut self.samples {
            let weight = f64::from(sample.weight) * factor + remainder;
            (sample.weight, remainder) = (weight as u32, weight.fract());
        }
        Ok(Some(Captured { samples: &self.samples, dropped, is_drained }))
    }

    fn read_batch(&mut self, headers: &mut MultiHeaders<SockaddrStorage>) -> nix::Result<usize> {
        let mut buffers = [[0; MESSAGE_BYTES]; BATCH];
        let mut slices = buffers.each_mut().map(|buffer| [IoSliceMut::new(buffer)]);
        let flags = MsgFlags::MSG_DONTWAIT | MsgFlags::MSG_TRUNC;
        match recvmmsg(self.socket.as_raw_fd(), headers, &mut slices, flags, None) {
            Ok(messages) => Ok(messages.fold(0, |count, message| {
                let link = message
                    .address
                    .as_ref()
                    .and_then(|from| from.as_link_addr())
                    .map_or(Link::Unknown, link_of);
                let bytes = message.iovs().next().unwrap_or_default();
                self.samples.extend(merged::packets(link, bytes, message.bytes, &self.tunnel_ends));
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
