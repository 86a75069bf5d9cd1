//! One packet, and the bytes with which its frame begins.

use std::net::IpAddr;

pub const ICMP: u8 = 1;
pub const TCP: u8 = 6;
pub const UDP: u8 = 17;
pub const GRE: u8 = 47;
pub const ESP: u8 = 50;
const FRAGMENT_HEADER: u8 = 44;
const ICMPV6: u8 = 58;

pub const FIN: u8 = 0x01;
pub const SYN: u8 = 0x02;
pub const RST: u8 = 0x04;
pub const PSH: u8 = 0x08;
pub const ACK: u8 = 0x10;
pub const URG: u8 = 0x20;

/// How much of a frame routers export.
pub(crate) const HEAD: usize = 128;
/// The frame check sequence, which counts in a frame's length but is not exported.
pub(crate) const FCS: usize = 4;
const ETHERNET: usize = 14;
const LEAST_FRAME: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fragment {
    Whole,
    First,
    /// It has no ports.
    Later,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Packet {
    /// An IPv4 address, or the part of an IPv6 address that differs between sources.
    pub source: u32,
    pub destination: IpAddr,
    pub protocol: u8,
    pub source_port: u16,
    pub destination_port: u16,
    pub tcp_flags: u8,
    pub fragment: Fragment,
    /// What its IP length would be in IPv4.
    pub bytes: u16,
    pub is_discarded: bool,
}

/// The length on an untagged link of a packet that would be `bytes` long in IPv4.
pub(crate) fn frame_length(bytes: u16, is_v6: bool) -> usize {
    (ip_length(bytes, is_v6) + ETHERNET + FCS).max(LEAST_FRAME)
}

/// A full packet stays full.
fn ip_length(bytes: u16, is_v6: bool) -> usize {
    usize::from(if is_v6 { (bytes + 20).min(bytes.max(1500)) } else { bytes })
}

impl Packet {
    pub fn ip_length(&self) -> usize {
        ip_length(self.bytes, self.destination.is_ipv6())
    }

    pub fn ip_protocol(&self) -> u8 {
        if self.protocol == ICMP && self.destination.is_ipv6() { ICMPV6 } else { self.protocol }
    }

    pub fn source_v6(&self) -> [u8; 16] {
        ((0x2a00 << 112) | (u128::from(self.source) << 72) | 1).to_be_bytes()
    }

    /// Fills a zeroed `head`, and returns the frame's length. Checksums stay zero: samplers never check them.
    pub fn write(&self, vlan: Option<u16>, head: &mut [u8; HEAD]) -> usize {
        head[..12].copy_from_slice(&[2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2]);
        let tag = vlan.map_or(0, |vlan| {
            put(head, 12, 0x8100);
            put(head, 14, vlan);
            4
        });
        put(head, 12 + tag, if self.destination.is_ipv4() { 0x0800 } else { 0x86dd });
        let (ip, length) = (&mut head[ETHERNET + tag..], self.ip_length() as u16);
        let header = match self.destination {
            IpAddr::V4(destination) => {
                let fragment = match self.fragment {
                    Fragment::Whole => 0x4000,
                    Fragment::First => 0x2000,
                    Fragment::Later => 185,
                };
                (ip[0], ip[8], ip[9]) = (0x45, 57, self.protocol);
                put(ip, 2, length);
                put(ip, 6, fragment);
                ip[12..16].copy_from_slice(&self.source.to_be_bytes());
                ip[16..20].copy_from_slice(&destination.octets());
                20
            }
            IpAddr::V6(destination) => {
                (ip[0], ip[6], ip[7]) = (0x60, self.ip_protocol(), 57);
                put(ip, 4, length - 40);
                ip[8..24].copy_from_slice(&self.source_v6());
                ip[24..40].copy_from_slice(&destination.octets());
                if self.fragment == Fragment::Whole {
                    40
                } else {
                    (ip[6], ip[40]) = (FRAGMENT_HEADER, self.ip_protocol());
                    put(ip, 42, if self.fragment == Fragment::First { 1 } else { 181 << 3 });
                    48
                }
            }
        };
        if self.fragment != Fragment::Later {
            self.write_transport(&mut ip[header..], length.saturating_sub(header as u16));
        }
        frame_length(self.bytes, self.destination.is_ipv6()) + tag
    }

    fn write_transport(&self, header: &mut [u8], length: u16) {
        if matches!(self.protocol, TCP | UDP) {
            put(header, 0, self.source_port);
            put(header, 2, self.destination_port);
        }
        match self.ip_protocol() {
            TCP => (header[12], header[13]) = (0x50, self.tcp_flags),
            UDP => put(header, 4, length),
            ICMP => header[0] = 8,
            ICMPV6 => header[0] = 128,
            GRE => put(header, 2, 0x0800),
            _ => {}
        }
    }
}

fn put(bytes: &mut [u8], at: usize, value: u16) {
    bytes[at..at + 2].copy_from_slice(&value.to_be_bytes());
}
