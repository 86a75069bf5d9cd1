//! The report port: one address, many sockets, and a kernel program that sorts datagrams among them.
//!
//! What cannot be a report goes to a *sink*, a socket that drops everything, so it costs no system call
//! and no buffer space. There is a sink for each reason, because the kernel keeps only one count of
//! drops for a socket. The rest is spread over *lanes* by vantage. Readers take from the lanes in turn,
//! so a liar's spam can crowd out only the vantages that share its lane.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;

use floodwatch_model::report::{DropReason, LEN, MAGIC};
use nix::libc::{self, sock_filter, sock_fprog};
use nix::sys::socket::{setsockopt, sockopt};
use socket2::{SockFilter, Socket, Type};
use tracing::warn;

use crate::bind;

const LANE_BITS: u32 = 4;
/// One lane's share of a cell is less than the tenth that a clear quorum can spare.
pub const LANES: usize = 1 << LANE_BITS;
/// Room for about 2,500 reports. A longer queue would only make them late. The kernel may grant less.
const LANE_BUFFER_BYTES: usize = 1 << 20;
const SINKS: [DropReason; 3] = [DropReason::Length, DropReason::Magic, DropReason::Version];
/// Odd, and 2^32 over the golden ratio.
const SCRAMBLE: u32 = 0x9E37_79B1;
const VANTAGE_OFFSET: u32 = MAGIC.len() as u32;

pub struct Sockets {
    pub lanes: Vec<UdpSocket>,
    sinks: Vec<UdpSocket>,
}

impl Sockets {
    /// With a secret `salt`, nobody can aim at a lane, and a liar has other neighbours at each judge.
    pub fn bind(address: SocketAddr, salt: u32) -> io::Result<Self> {
        // A shared port would silently let a second server take some of the reports. A plain bind refuses.
        let address = bind::udp(address)?.local_addr()?;
        let lane = |_| join(address, |socket| socket.set_recv_buffer_size(LANE_BUFFER_BYTES));
        let lanes: Vec<_> = (0..LANES).map(lane).collect::<io::Result<_>>()?;
        let mut program = sorter(salt);
        let program = sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
        if let Err(error) = setsockopt(&lanes[0], sockopt::AttachReusePortCbpf, &program) {
            warn!("this kernel takes no socket filter ({error}), so junk costs as much as reports");
            return Ok(Self { lanes, sinks: Vec::new() });
        }
        let drop_all = [SockFilter::new(libc::BPF_RET as u16, 0, 0, 0)];
        let sink = |_| join(address, |socket| socket.attach_filter(&drop_all));
        Ok(Self { lanes, sinks: SINKS.iter().map(sink).collect::<io::Result<_>>()? })
    }

    /// How many datagrams have found their lane full. It wraps.
    pub fn overflowed(&self) -> u32 {
        self.lanes.iter().map(drops).fold(0, u32::wrapping_add)
    }

    /// How many datagrams the kernel has turned away for each reason. They wrap.
    pub fn filtered(&self) -> impl Iterator<Item = (DropReason, u32)> {
        SINKS.into_iter().zip(self.sinks.iter().map(drops))
    }
}

/// The kernel numbers a port's sockets in the order in which they join.
fn join(address: SocketAddr, prepare: impl Fn(&Socket) -> io::Result<()>) -> io::Result<UdpSocket> {
    let socket = bind::socket_for(address, Type::DGRAM)?;
    socket.set_reuse_port(true)?;
    match address {
        _ if !address.ip().is_unspecified() => {}
        SocketAddr::V4(_) => setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?,
        SocketAddr::V6(_) => setsockopt(&socket, sockopt::Ipv6RecvPacketInfo, &true)?,
    }
    prepare(&socket)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
}

/// Classic BPF, which needs no privilege. It sees the UDP payload and returns a socket's number.
///
/// It asks for a multiple of the length because it runs before a batch from segmentation or receive
/// offload is cut into datagrams.
fn sorter(salt: u32) -> [sock_filter; 20] {
    use libc::{
        BPF_A, BPF_ABS, BPF_ALU, BPF_JEQ, BPF_JMP, BPF_LD, BPF_LEN, BPF_MISC, BPF_MOD, BPF_MUL, BPF_RET,
        BPF_RSH, BPF_TAX, BPF_X, BPF_XOR,
    };
    let step = |code: u32, k| sock_filter { code: code as u16, jt: 0, jf: 0, k };
    let skip_if_equal = |k, jt, jf| sock_filter { jt, jf, ..step(BPF_JMP | BPF_JEQ, k) };
    let [length, magic, version] = [0, 1, 2].map(|sink| step(BPF_RET, LANES as u32 + sink));
    let wanted = u32::from_be_bytes(MAGIC);
    [
        step(BPF_LD | BPF_LEN, 0),
        skip_if_equal(0, 2, 0),
        step(BPF_ALU | BPF_MOD, LEN as u32),
        skip_if_equal(0, 1, 0),
        length,
        step(BPF_LD | BPF_ABS, 0),
        skip_if_equal(wanted, 4, 0),
        step(BPF_ALU | BPF_RSH, 8),
        skip_if_equal(wanted >> 8, 1, 0),
        magic,
        version,
        step(BPF_LD | BPF_ABS, VANTAGE_OFFSET),
        step(BPF_ALU | BPF_XOR, salt),
        step(BPF_ALU | BPF_MUL, SCRAMBLE),
        step(BPF_MISC | BPF_TAX, 0),
        step(BPF_ALU | BPF_RSH, 16),
        step(BPF_ALU | BPF_XOR | BPF_X, 0),
        step(BPF_ALU | BPF_MUL, SCRAMBLE),
        step(BPF_ALU | BPF_RSH, u32::BITS - LANE_BITS),
        step(BPF_RET | BPF_A, 0),
    ]
}

/// Zero on a kernel that does not say.
#[allow(unsafe_code)]
fn drops(socket: &UdpSocket) -> u32 {
    let mut info = [0_u32; libc::SK_MEMINFO_DROPS as usize + 1];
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
    info[libc::SK_MEMINFO_DROPS as usize]
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;

    fn lookalike(vantage: u32) -> Vec<u8> {
        [&MAGIC[..], &vantage.to_le_bytes(), &[0; LEN - 8]].concat()
    }

    /// Sends the datagrams, and says how many each lane took once all are accounted for.
    fn sort(datagrams: &[Vec<u8>]) -> (Sockets, Vec<usize>) {
        let sockets = Sockets::bind("127.0.0.1:0".parse().unwrap(), 0x5EED).unwrap();
        let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
        for datagram in datagrams {
            sender.send_to(datagram, sockets.lanes[0].local_addr().unwrap()).unwrap();
        }
        let (mut taken, began) = (vec![0; LANES], Instant::now());
        let dropped = || sockets.overflowed() + sockets.filtered().map(|(_, count)| count).sum::<u32>();
        while taken.iter().sum::<usize>() + (dropped() as usize) < datagrams.len() {
            assert!(
                began.elapsed() < Duration::from_secs(20),
                "some datagrams were neither taken nor counted"
            );
            for (lane, taken) in sockets.lanes.iter().zip(&mut taken) {
                *taken += usize::from(lane.recv(&mut [0; LEN]).is_ok());
            }
        }
        (sockets, taken)
    }

    #[test]
    fn the_kernel_drops_junk_and_counts_it_by_reason() {
        let mut newer = lookalike(1);
        newer[3] += 1;
        let (sockets, taken) =
            sort(&[vec![], vec![7; 1400], vec![7; LEN - 1], vec![7; LEN], newer, lookalike(1)]);
        assert_eq!(
            sockets.filtered().collect::<Vec<_>>(),
            SINKS.into_iter().zip([3, 1, 1]).collect::<Vec<_>>()
        );
        assert_eq!((taken.iter().sum::<usize>(), sockets.overflowed()), (1, 0));
    }

    #[test]
    fn a_roster_spreads_over_the_lanes_however_it_is_numbered() {
        for stride in [1, 10, 16, 256, 1000, 1 << 16] {
            let (_, taken) = sort(&(0..1000).map(|k| lookalike(k * stride)).collect::<Vec<_>>());
            assert!(taken.iter().all(|count| (30..100).contains(count)), "stride {stride}: {taken:?}");
        }
    }

    #[test]
    fn spam_overflows_only_its_own_lane() {
        let spam = std::iter::repeat_n(lookalike(5), 8000);
        let (sockets, taken) = sort(&spam.chain((0..1000).map(lookalike)).collect::<Vec<_>>());
        assert!(sockets.overflowed() > 0);
        assert!(taken.iter().filter(|&&count| count < 100).sum::<usize>() > 900, "{taken:?}");
    }

    #[test]
    fn a_second_server_cannot_share_the_port() {
        let first = Sockets::bind("127.0.0.1:0".parse().unwrap(), 0x5EED).unwrap();
        let second = Sockets::bind(first.lanes[0].local_addr().unwrap(), 0);
        assert_eq!(second.err().map(|error| error.kind()), Some(io::ErrorKind::AddrInUse));
    }
}
