//! The calls of packet(7) and netdevice(7) that neither nix nor socket2 wraps.
#![expect(unsafe_code, reason = "no library wraps these calls")]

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
    let result =
        unsafe { libc::bind(socket.as_raw_fd(), (&raw const address).cast(), size_of_val(&address) as _) };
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
    let result = unsafe { libc::setsockopt(fd, libc::SOL_PACKET, name, pointer, size_of_val(value) as _) };
    Errno::result(result).map(drop)
}
