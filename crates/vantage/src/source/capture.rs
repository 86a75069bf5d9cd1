//! Every packet that arrives on one interface, through a Linux packet socket.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};

use anyhow::Context;
use floodwatch_model::time::Mono;
use nix::errno::Errno;
use nix::libc::{ARPHRD_ETHER, ARPHRD_LOOPBACK};
use nix::sys::socket::LinkAddr;
use socket2::{Domain, Socket, Type};

use super::{Inbox, Source, merged};
use crate::packet::{Link, Packet};
use crate::timeline::Timeline;

/// Enough for tags, labels, IPv6 with extension headers, and the TCP flags.
const KEPT_BYTES: usize = 192;

pub struct Capture {
    inbox: Inbox,
    interface: String,
    attached: bool,
    packets: Vec<Packet>,
    drops: u64,
}

impl Capture {
    pub fn open(interface: &str) -> anyhow::Result<Self> {
        // Only a raw socket says how a frame was merged. And behind two VLAN tags, a cooked one names the
        // innermost protocol but leaves the second tag in.
        let socket = Socket::new(Domain::PACKET, Type::RAW, None)
            .context("cannot open a packet socket: capture needs CAP_NET_RAW")?;
        let inbox = Inbox::new(socket, merged::PREFIX_LEN + KEPT_BYTES)?;
        sys::attach(&inbox.socket, interface).with_context(|| format!("cannot capture on {interface:?}"))?;
        Ok(Self { inbox, interface: interface.into(), attached: true, packets: Vec::new(), drops: 0 })
    }

    /// Whether silence means an idle link. An interface that was away may be a new one, so it is attached anew.
    fn is_watching(&mut self) -> bool {
        let socket = &self.inbox.socket;
        self.attached = sys::is_running(socket, &self.interface)
            && (self.attached || sys::attach(socket, &self.interface).is_ok());
        self.attached
    }
}

impl AsFd for Capture {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.inbox.socket.as_fd()
    }
}

impl Source for Capture {
    fn read(&mut self, now: Mono, timeline: &mut Timeline) -> io::Result<bool> {
        self.packets.clear();
        let received = self.inbox.receive(|message| {
            let address = message.from.as_ref().and_then(|from| from.as_link_addr());
            let link = address.map_or(Link::Unknown, link_of);
            self.packets.extend(merged::packets(link, message.bytes, message.length));
        });
        self.attached &= received != Err(Errno::ENETDOWN);
        let more = match received {
            Err(Errno::ENETDOWN) => false,
            // The kernel could not describe how a frame was merged, and has dropped it.
            Err(Errno::EINVAL) => {
                self.packets.push(Packet { weight: 1, length: 0, headers: Default::default() });
                true
            }
            received => received?,
        };
        if !self.packets.is_empty() {
            let dropped = sys::take_dropped(&self.inbox.socket)?;
            self.drops += dropped;
            timeline.deliver(now, 0, &self.packets, dropped);
        } else if self.is_watching() {
            timeline.deliver(now, 0, &[], 0);
        } else {
            timeline.disconnect(0);
        }
        Ok(more)
    }

    fn take_drops(&mut self) -> Option<String> {
        let drops = std::mem::take(&mut self.drops);
        (drops > 0)
            .then(|| format!("the capture overflowed: {drops} packets were counted without being read"))
    }
}

/// Tunnels and point-to-point links have no header of their own.
fn link_of(address: &LinkAddr) -> Link {
    match address.hatype() {
        ARPHRD_ETHER | ARPHRD_LOOPBACK => Link::Ethernet,
        _ => Link::EtherType(u16::from_be(address.protocol())),
    }
}

/// The calls of packet(7) and netdevice(7) that neither nix nor socket2 wraps.
#[allow(unsafe_code)]
mod sys {
    use std::mem::{size_of_val, zeroed};
    use std::os::fd::AsRawFd;

    use nix::errno::Errno;
    use nix::libc::{self, c_int};
    use nix::net::if_::if_nametoindex;
    use socket2::Socket;

    const PACKET_VNET_HDR: c_int = 15;
    const PACKET_IGNORE_OUTGOING: c_int = 23;

    /// Receives what arrives on the interface, whoever it is addressed to, as a mirror port needs.
    pub fn attach(socket: &Socket, interface: &str) -> nix::Result<()> {
        let index = if_nametoindex(interface)? as c_int;
        let mr_type = libc::PACKET_MR_PROMISC as u16;
        let promiscuous = libc::packet_mreq { mr_ifindex: index, mr_type, mr_alen: 0, mr_address: [0; 8] };
        set_option(socket, libc::PACKET_ADD_MEMBERSHIP, &promiscuous)?;
        set_option(socket, PACKET_IGNORE_OUTGOING, &(1 as c_int))?;
        set_option(socket, PACKET_VNET_HDR, &(1 as c_int))?;
        let address = libc::sockaddr_ll {
            sll_family: libc::AF_PACKET as u16,
            sll_protocol: (libc::ETH_P_ALL as u16).to_be(),
            sll_ifindex: index,
            sll_hatype: 0,
            sll_pkttype: 0,
            sll_halen: 0,
            sll_addr: [0; 8],
        };
        // SAFETY: the pointer and the length describe `address`.
        let result = unsafe {
            libc::bind(socket.as_raw_fd(), (&raw const address).cast(), size_of_val(&address) as _)
        };
        Errno::result(result).map(drop)
    }

    /// Whether the interface exists, is up and has a carrier.
    pub fn is_running(socket: &Socket, interface: &str) -> bool {
        // SAFETY: all zeroes is a valid `ifreq`.
        let mut request: libc::ifreq = unsafe { zeroed() };
        request.ifr_name.iter_mut().zip(interface.bytes()).for_each(|(to, byte)| *to = byte as _);
        // SAFETY: this request takes an `ifreq`, and fills in the flags of its union.
        unsafe {
            libc::ioctl(socket.as_raw_fd(), libc::SIOCGIFFLAGS as _, &raw mut request) == 0
                && c_int::from(request.ifr_ifru.ifru_flags) & libc::IFF_RUNNING != 0
        }
    }

    /// Packets that found the socket full since the last call.
    pub fn take_dropped(socket: &Socket) -> nix::Result<u64> {
        let mut stats = libc::tpacket_stats { tp_packets: 0, tp_drops: 0 };
        let (fd, mut len) = (socket.as_raw_fd(), size_of_val(&stats) as libc::socklen_t);
        // SAFETY: the pointer and the length describe `stats`.
        let result = unsafe {
            libc::getsockopt(fd, libc::SOL_PACKET, libc::PACKET_STATISTICS, (&raw mut stats).cast(), &mut len)
        };
        Errno::result(result).map(|_| stats.tp_drops.into())
    }

    fn set_option<T>(socket: &Socket, name: c_int, value: &T) -> nix::Result<()> {
        let (fd, pointer) = (socket.as_raw_fd(), std::ptr::from_ref(value).cast());
        // SAFETY: the pointer and the length describe `value`.
        let result =
            unsafe { libc::setsockopt(fd, libc::SOL_PACKET, name, pointer, size_of_val(value) as _) };
        Errno::result(result).map(drop)
    }
}
