//! Many datagrams for one system call.

use std::io::IoSliceMut;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::SystemTime;

use nix::libc::in6_pktinfo;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, MultiHeaders, RecvMsg, SockaddrStorage, recvmmsg};
use nix::sys::time::TimeSpec;

use crate::origin::Origin;
use crate::port::is_half_full;

pub(crate) const BATCH: usize = 64;

#[derive(Clone, Copy)]
pub struct Datagram<'a> {
    /// One that is longer than the reader asked for is cut, but stays too long.
    pub bytes: &'a [u8],
    pub origin: Origin,
    /// Only on a port that stamps arrivals.
    pub arrived: Option<SystemTime>,
    /// Whether its lane is still half full, so that datagrams may soon be lost.
    pub is_crowded: bool,
}

/// Gathers datagrams from several lanes, since a reader overlaps the cache misses of those that it gets together.
pub(crate) struct Batch {
    headers: MultiHeaders<SockaddrStorage>,
    /// Pages that no datagram reaches are never mapped.
    buffers: Vec<u8>,
    /// Each with its length, and without its bytes.
    held: Vec<(Datagram<'static>, usize)>,
}

impl Batch {
    pub(crate) fn new(longest: usize) -> Self {
        // An odd number of cache lines, so that the buffers' first bytes do not compete for one set of the cache.
        let stride = ((longest + 1).div_ceil(64) | 1) * 64;
        let headers = MultiHeaders::preallocate(BATCH, Some(nix::cmsg_space!(in6_pktinfo, TimeSpec)));
        Self { headers, buffers: vec![0; BATCH * stride], held: Vec::with_capacity(BATCH) }
    }

    pub(crate) fn is_full(&self) -> bool {
        self.held.len() == BATCH
    }

    /// Adds as many as fit. Never blocks, and says how many it took.
    pub(crate) fn receive(&mut self, lane: &UdpSocket) -> usize {
        let (stride, before) = (self.buffers.len() / BATCH, self.held.len());
        let mut buffers = self.buffers.chunks_mut(stride).skip(before);
        let mut slices: [_; BATCH] =
            std::array::from_fn(|_| [IoSliceMut::new(buffers.next().unwrap_or_default())]);
        let slices = &mut slices[..BATCH - before];
        let messages = recvmmsg(lane.as_raw_fd(), &mut self.headers, slices, MsgFlags::empty(), None);
        for message in messages.into_iter().flatten() {
            let mut datagram = NOTHING;
            describe(&mut datagram, &message);
            self.held.push((datagram, message.bytes));
        }
        if self.is_full() && is_half_full(lane) {
            self.held[before..].iter_mut().for_each(|(datagram, _)| datagram.is_crowded = true);
        }
        self.held.len() - before
    }

    /// Empties it.
    pub(crate) fn hand_over(&mut self, take: impl FnOnce(&[Datagram])) {
        if self.held.is_empty() {
            return;
        }
        let (mut datagrams, count) = ([NOTHING; BATCH], self.held.len());
        let filled = self.held.drain(..).zip(self.buffers.chunks(self.buffers.len() / BATCH));
        for (datagram, ((held, len), buffer)) in datagrams.iter_mut().zip(filled) {
            *datagram = Datagram { bytes: &buffer[..len], ..held };
        }
        take(&datagrams[..count]);
    }
}

const NOTHING: Datagram = Datagram {
    bytes: &[],
    origin: Origin { sender: SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0), local: None },
    arrived: None,
    is_crowded: false,
};

fn describe(datagram: &mut Datagram, message: &RecvMsg<SockaddrStorage>) {
    if let Some(address) = &message.address {
        let v4 = address.as_sockaddr_in().map(|&v4| v4.into());
        let sender = v4.or_else(|| address.as_sockaddr_in6().map(|&v6| v6.into()));
        datagram.origin.sender = sender.unwrap_or(NOTHING.origin.sender);
    }
    for control in message.cmsgs().into_iter().flatten() {
        let local = &mut datagram.origin.local;
        match control {
            ControlMessageOwned::Ipv4PacketInfo(info) => {
                *local = Some(info.ipi_spec_dst.s_addr.to_ne_bytes().into())
            }
            ControlMessageOwned::Ipv6PacketInfo(info) => *local = Some(info.ipi6_addr.s6_addr.into()),
            ControlMessageOwned::ScmTimestampns(time) => {
                datagram.arrived = SystemTime::UNIX_EPOCH.checked_add(time.into());
            }
            _ => {}
        }
    }
}

#[test]
fn only_a_lane_that_is_half_full_is_crowded() {
    let port = crate::Port::bind("127.0.0.1:0".parse().unwrap(), 1, 200_000).unwrap();
    let (sender, mut batch, mut crowded) =
        (UdpSocket::bind("127.0.0.1:0").unwrap(), Batch::new(8), Vec::new());
    while port.overflowed() == 0 {
        sender.send_to(&[0], port.address()).unwrap();
    }
    while batch.receive(&port.lanes[0]) > 0 {
        batch.hand_over(|datagrams| crowded.extend(datagrams.iter().map(|it| it.is_crowded)));
    }
    assert!(crowded[0] && !crowded[crowded.len() * 4 / 5..].contains(&true), "{crowded:?}");
}
