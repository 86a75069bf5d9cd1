//! Packets in the shapes of real traffic, and a thread that sends them over the links of its own namespace.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::AsRawFd;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use nix::sys::socket::{
    AddressFamily, MsgFlags, SockFlag, SockProtocol, SockType, SockaddrIn, sendto, setsockopt, socket,
    sockopt,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::LINKS;

pub const VICTIM: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 7);
pub const CLIENTS: Ipv4Addr = Ipv4Addr::new(198, 51, 100, 0);
pub const QUIC_SHARE: f64 = 0.2;
const LONGEST_SENDING: Duration = Duration::from_secs(600);
const SYN: u8 = 0x02;
const ACK: u8 = 0x10;
const MORE_FRAGMENTS: u16 = 0x2000;

pub type Packet = Vec<u8>;

fn ip(protocol: u8, length: u16, fragment: u16, payload: &[u8]) -> Packet {
    [
        &[0x45, 0][..],
        &length.to_be_bytes(),
        &[0, 1],
        &fragment.to_be_bytes(),
        &[64, protocol],
        &[0; 10],
        payload,
    ]
    .concat()
}

fn udp(from: u16, to: u16, length: u16, fragment: u16) -> Packet {
    ip(17, length, fragment, [from, to, length - 20].map(u16::to_be_bytes).as_flattened())
}

fn tcp(from: u16, flags: u8, length: u16) -> Packet {
    ip(
        6,
        length,
        0,
        [from, 443, 0, 1, 0, 1, 0x5000 | u16::from(flags), 9_000].map(u16::to_be_bytes).as_flattened(),
    )
}

/// Gives the headers their addresses, and a payload of zeros.
fn filled(headers: impl Iterator<Item = Packet>, network: Ipv4Addr, hosts: u32) -> Vec<Packet> {
    let fill = |(mut packet, place): (Packet, u32)| {
        packet.resize(u16::from_be_bytes([packet[2], packet[3]]).min(1_500).into(), 0);
        packet[8] = 64;
        packet[12..16].copy_from_slice(&(network.to_bits() + place * 37 % hosts).to_be_bytes());
        packet[16..20].copy_from_slice(&VICTIM.octets());
        packet
    };
    headers.zip(0..).map(fill).collect()
}

/// `shape` is given a number under 100, and a client's port.
fn drawn(shape: impl Fn(u16, u16) -> Packet) -> impl Iterator<Item = Packet> {
    let mut random = SmallRng::seed_from_u64(1);
    (0..10_007).map(move |_| shape(random.random_range(0..100), random.random_range(1_024..=u16::MAX)))
}

pub fn web_clients() -> Vec<Packet> {
    let shape = |percent, port| match percent {
        0..4 => tcp(port, SYN, 60),
        4..55 => tcp(port, ACK, 52),
        55..80 => tcp(port, ACK | 0x08, 100 + port % 1_400),
        _ => udp(port, 443, 60 + port % 1_200, 0),
    };
    filled(drawn(shape), CLIENTS, 256)
}

/// Each with its rate. A captured one may have several vectors, which must each pass the floor.
pub fn floods() -> Vec<(String, Vec<Packet>, u32)> {
    let flood = |name: &str, pps, headers: Vec<_>| {
        (name.into(), filled(headers.into_iter(), Ipv4Addr::new(198, 18, 0, 0), 1 << 17), pps)
    };
    if let Ok(path) = std::env::var("FLOODS") {
        let read = |(name, rest): (_, &str)| {
            flood(name, 90_000, rest.split(' ').map(|own| hex::decode(own).unwrap()).collect())
        };
        let text = std::fs::read_to_string(path).unwrap();
        return text
            .lines()
            .filter(|line| !line.starts_with('#'))
            .filter_map(|line| line.split_once(' '))
            .map(read)
            .collect();
    }
    let dns = |percent, port| match percent {
        0..40 => udp(53, port, 48, 0),
        40..60 => udp(53, port, 1_500, MORE_FRAGMENTS),
        60..80 => ip(17, 1_500, MORE_FRAGMENTS | 185, &[]),
        _ => ip(17, 1_000 + port % 300, 370, &[]),
    };
    vec![
        flood("dns", 40_000, drawn(dns).collect()),
        flood("syn", 40_000, drawn(|_, port| tcp(port, SYN, 40)).collect()),
    ]
}

/// It stops when it is dropped.
pub struct Sender(Arc<Mutex<u64>>);

impl Sender {
    pub fn start(packets: Vec<Packet>, pps: u32) -> Self {
        let sockets = LINKS.map(|link| {
            let raw = socket(AddressFamily::Inet, SockType::Raw, SockFlag::SOCK_CLOEXEC, SockProtocol::Raw)
                .unwrap();
            setsockopt(&raw, sockopt::BindToDevice, &format!("link{link}").into()).unwrap();
            raw
        });
        let (sent, began, victim) =
            (Arc::default(), Instant::now(), SockaddrIn::from(SocketAddrV4::new(VICTIM, 0)));
        let (count, mut done) = (Arc::<Mutex<u64>>::downgrade(&sent), 0);
        thread::spawn(move || {
            let mut turns = packets.iter().cycle().zip(sockets.iter().cycle());
            while let Some(count) = count.upgrade().filter(|_| began.elapsed() < LONGEST_SENDING) {
                let (mut count, due) = (count.lock().unwrap(), (began.elapsed() * pps).as_secs());
                // After a stall, sending all that is due would be a flood of its own.
                for (packet, socket) in turns.by_ref().take((due - done).min(u64::from(pps) / 20) as usize) {
                    sendto(socket.as_raw_fd(), packet, &victim, MsgFlags::empty()).unwrap();
                    *count += 1;
                }
                done = due;
                drop(count);
                thread::sleep(Duration::from_millis(1));
            }
        });
        Self(sent)
    }

    /// How many it has sent. It sends no more while that is held.
    pub fn hold(&self) -> MutexGuard<'_, u64> {
        self.0.lock().unwrap()
    }
}
