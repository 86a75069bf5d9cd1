//! One address, and the sockets that share it.
//!
//! Datagrams wait in *lanes*. The kernel picks a lane by the sender's address and port, unless a program
//! steers them. A program can also pick a *sink*, a socket that drops everything, so that junk costs no system
//! call and no buffer. There is a sink for each reason, because the kernel keeps one count of drops for a socket.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd};

use nix::libc::{self, sock_filter, sock_fprog};
use nix::sys::socket::{setsockopt, sockopt};
use socket2::{Domain, SockFilter, Socket, Type};

use crate::{Origin, send_from};

/// What the kernel charges a socket for a datagram of a full Ethernet frame.
const CHARGED_BYTES: u32 = 2304;

pub struct Port {
    address: SocketAddr,
    pub(crate) lanes: Vec<UdpSocket>,
    sinks: Vec<UdpSocket>,
}

impl Port {
    /// The kernel caps `lane_bytes` at `net.core.rmem_max`.
    pub fn bind(address: SocketAddr, lanes: usize, lane_bytes: usize) -> io::Result<Self> {
        // A shared port would silently let a second process take some of the datagrams. A plain bind refuses.
        let plain = socket_for(address)?;
        plain.bind(&address.into())?;
        let address = UdpSocket::from(plain).local_addr()?;
        let lane = |_| join(address, |socket| socket.set_recv_buffer_size(lane_bytes));
        Ok(Self { address, lanes: (0..lanes).map(lane).collect::<io::Result<_>>()?, sinks: Vec::new() })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Has the kernel note when each datagram arrives.
    pub fn stamp_arrivals(&self) -> io::Result<()> {
        Ok(self.lanes.iter().try_for_each(|lane| setsockopt(lane, sockopt::ReceiveTimestampns, &true))?)
    }

    /// For a port that never [answers](Self::answer). The kernel then spares itself a search of the routes for each
    /// datagram, by which it would tell the address to answer from.
    pub fn forgo_answers(&self) -> io::Result<()> {
        self.lanes.iter().try_for_each(|lane| note_local_addresses(lane, self.address, false))
    }

    /// `program` is classic BPF, which needs no privilege. It sees the UDP payload, and returns the number
    /// of a lane, or of a sink, which are numbered after the lanes.
    pub fn steer(&mut self, program: &mut [sock_filter], sinks: usize) -> io::Result<()> {
        let program = sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
        setsockopt(&self.lanes[0], sockopt::AttachReusePortCbpf, &program)?;
        let drop_all = [SockFilter::new(libc::BPF_RET as u16, 0, 0, 0)];
        let sink = |_| join(self.address, |socket| socket.attach_filter(&drop_all));
        self.sinks = (0..sinks).map(sink).collect::<io::Result<_>>()?;
        Ok(())
    }

    /// How many datagrams have found their lane full. It wraps.
    pub fn overflowed(&self) -> u32 {
        self.lanes.iter().map(drops).fold(0, u32::wrapping_add)
    }

    /// How many datagrams of a full Ethernet frame each lane holds.
    pub(crate) fn lane_room(&self) -> u32 {
        memory_info(&self.lanes[0])[libc::SK_MEMINFO_RCVBUF as usize] / CHARGED_BYTES
    }

    /// How many datagrams each sink has dropped. They wrap.
    pub fn sunk(&self) -> impl Iterator<Item = u32> {
        self.sinks.iter().map(drops)
    }

    /// Never blocks. Says whether the answer left.
    pub fn answer(&self, to: &Origin, bytes: &[u8]) -> bool {
        // Lanes take turns, since each has its own small buffer for sending.
        let lane = &self.lanes[usize::from(to.sender.port()) % self.lanes.len()];
        send_from(lane, to.local, to.sender, bytes).is_ok()
    }

    /// Likewise, for a datagram that answers none.
    pub fn send_to(&self, to: SocketAddr, bytes: &[u8]) -> bool {
        self.lanes[0].send_to(bytes, to).is_ok()
    }
}

/// On `[::]` it takes IPv4 as well, whatever `net.ipv6.bindv6only` says.
fn socket_for(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    Ok(socket)
}

/// The kernel numbers a port's sockets in the order in which they join.
fn join(address: SocketAddr, prepare: impl Fn(&Socket) -> io::Result<()>) -> io::Result<UdpSocket> {
    let socket = socket_for(address)?;
    socket.set_reuse_port(true)?;
    note_local_addresses(&socket, address, address.ip().is_unspecified())?;
    prepare(&socket)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
}

fn note_local_addresses(socket: &impl AsFd, address: SocketAddr, is_wanted: bool) -> io::Result<()> {
    Ok(match address {
        SocketAddr::V4(_) => setsockopt(socket, sockopt::Ipv4PacketInfo, &is_wanted),
        SocketAddr::V6(_) => setsockopt(socket, sockopt::Ipv6RecvPacketInfo, &is_wanted),
    }?)
}

fn drops(socket: &UdpSocket) -> u32 {
    memory_info(socket)[libc::SK_MEMINFO_DROPS as usize]
}

pub(crate) fn is_half_full(lane: &UdpSocket) -> bool {
    let info = memory_info(lane);
    info[libc::SK_MEMINFO_RMEM_ALLOC as usize] > info[libc::SK_MEMINFO_RCVBUF as usize] / 2
}

/// Zeros on a kernel that does not say.
#[expect(unsafe_code, reason = "no library wraps SO_MEMINFO")]
fn memory_info(socket: &UdpSocket) -> [u32; libc::SK_MEMINFO_DROPS as usize + 1] {
    let mut info = [0; _];
    let mut len = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the kernel writes at most `len` bytes to `info`, and both outlive the call.
    unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_MEMINFO,
            info.as_mut_ptr().cast(),
            &mut len,
        )
    };
    info
}

#[test]
fn a_second_process_cannot_share_the_port() {
    let first = Port::bind("127.0.0.1:0".parse().unwrap(), 2, 1 << 16).unwrap();
    let second = Port::bind(first.address(), 2, 1 << 16);
    assert_eq!(second.err().map(|error| error.kind()), Some(io::ErrorKind::AddrInUse));
}
