//! Many datagrams for one system call.

use std::io::IoSliceMut;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::SystemTime;

use nix::libc::in6_pktinfo;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, MultiHeaders, RecvMsg, SockaddrStorage, recvmmsg};
use nix::sys::time::TimeSpec;

use crate::origin::{Local, Origin};

pub(crate) const BATCH: usize = 64;

#[derive(Clone, Copy)]
pub struct Datagram<'a> {
    /// One that is longer than the reader asked for is cut, but stays too long.
    pub bytes: &'a [u8],
    pub origin: Origin,
    /// Only on a port that stamps arrivals.
    pub arrived: Option<SystemTime>,
}

pub(crate) struct Batch {
    headers: MultiHeaders<SockaddrStorage>,
    /// Pages that no datagram reaches are never mapped.
    buffers: Vec<u8>,
}

impl Batch {
    pub(crate) fn new(longest: usize) -> Self {
        // An odd number of cache lines, so that the buffers' first bytes do not compete for one set of the cache.
        let stride = ((longest + 1).div_ceil(64) | 1) * 64;
        let controls = nix::cmsg_space!(in6_pktinfo, TimeSpec);
        Self { headers: MultiHeaders::preallocate(BATCH, Some(controls)), buffers: vec![0; BATCH * stride] }
    }

    /// Never blocks. Says how many it took.
    pub(crate) fn receive(&mut self, lane: &UdpSocket, take: impl FnOnce(&[Datagram])) -> usize {
        let stride = self.buffers.len() / BATCH;
        let mut buffers = self.buffers.chunks_mut(stride);
        let mut slices: [_; BATCH] =
            std::array::from_fn(|_| [IoSliceMut::new(buffers.next().unwrap_or_default())]);
        let Ok(messages) =
            recvmmsg(lane.as_raw_fd(), &mut self.headers, &mut slices, MsgFlags::empty(), None)
        else {
            return 0;
        };
        let (mut datagrams, mut count) = ([NOTHING; BATCH], 0);
        for (datagram, message) in datagrams.iter_mut().zip(messages) {
            datagram.bytes = message.iovs().next().unwrap_or_default();
            describe(datagram, &message);
            count += 1;
        }
        take(&datagrams[..count]);
        count
    }
}

const NOTHING: Datagram = Datagram {
    bytes: &[],
    origin: Origin { sender: SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0), local: None },
    arrived: None,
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
            ControlMessageOwned::Ipv4PacketInfo(info) => *local = Some(Local::V4(info.ipi_spec_dst)),
            ControlMessageOwned::Ipv6PacketInfo(info) => *local = Some(Local::V6(info.ipi6_addr)),
            ControlMessageOwned::ScmTimestampns(time) => {
                datagram.arrived = SystemTime::UNIX_EPOCH.checked_add(time.into());
            }
            _ => {}
        }
    }
}
