//! Finds the IP packet behind a frame's tags, labels and inner Ethernet headers.

use super::ip::{Packet, u16_at};

pub const IPV4: u16 = 0x0800;
pub const IPV6: u16 = 0x86dd;

/// Pseudowires inside pseudowires. Each is read in up to two ways, so this bounds the work.
const MAX_NESTING: u8 = 2;

/// The header with which a frame begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Link {
    Ethernet,
    /// Whatever follows an Ethernet header of this type.
    EtherType(u16),
    Mpls,
    Ppp,
    /// IPv4 or IPv6.
    Ip,
    /// Counts for its size only, unless it is plainly IP.
    Unknown,
}

enum Found<'a> {
    Ip(Packet<'a>),
    /// A frame of the link's own, such as ARP.
    Control,
}

/// The frame from its IP header on: empty if there is none, and `None` if the frame is the link's own.
/// `cut` bytes at its end were not kept.
pub fn find_ip(link: Link, frame: &[u8], cut: usize) -> Option<&[u8]> {
    match walk(link, frame, cut, 0) {
        Some(Found::Ip(packet)) => Some(packet.bytes),
        // Some agents call a bare IP packet Ethernet.
        _ if Packet::read(frame).is_some_and(|packet| packet.is_certain(cut)) => Some(frame),
        Some(Found::Control) => None,
        None => Some(&[]),
    }
}

fn walk(mut link: Link, mut frame: &[u8], cut: usize, nesting: u8) -> Option<Found<'_>> {
    loop {
        let typed = |at| Some((Link::EtherType(u16_at(frame, at)?), at + 2));
        let (next, skip) = match link {
            Link::Ip | Link::EtherType(IPV4 | IPV6) => return Packet::read(frame).map(Found::Ip),
            Link::Ethernet => typed(12)?,
            // 802.1Q, 802.1ad, and the outer tags that came before that standard.
            Link::EtherType(0x8100 | 0x88a8 | 0x9100 | 0x9200) => typed(2)?,
            // VN-Tag.
            Link::EtherType(0x8926) => typed(4)?,
            // The 802.1BR E-tag, and Cisco's metadata.
            Link::EtherType(0x893f | 0x8909) => typed(6)?,
            // MAC-in-MAC (802.1ah).
            Link::EtherType(0x88e7) => (Link::Ethernet, 4),
            // Ethernet in GRE or Geneve.
            Link::EtherType(0x6558) => (Link::Ethernet, 0),
            // A PPPoE session.
            Link::EtherType(0x8864) => (Link::Ppp, 6),
            Link::Ppp => match u16_at(frame, 0)? {
                0xff03 => (Link::Ppp, 2),
                0x21 | 0x57 => (Link::Ip, 2),
                0x281 => (Link::Mpls, 2),
                _ => return Some(Found::Control),
            },
            Link::Mpls | Link::EtherType(0x8847 | 0x8848) => {
                if frame.get(2)? & 1 == 1 {
                    return behind_labels(frame.get(4..)?, cut, nesting).map(Found::Ip);
                }
                (Link::Mpls, 4)
            }
            // LLC with SNAP.
            Link::EtherType(..=1500) if frame.starts_with(&[0xaa, 0xaa, 3, 0, 0, 0]) => typed(6)?,
            // Other LLC (spanning tree, IS-IS), ARP, LACP, PPPoE discovery, 802.1X, LLDP, PTP and CFM.
            Link::EtherType(..=1500 | 0x0806 | 0x8809 | 0x8863 | 0x888e | 0x88cc | 0x88f7 | 0x8902) => {
                return Some(Found::Control);
            }
            Link::EtherType(_) | Link::Unknown => return None,
        };
        (link, frame) = (next, frame.get(skip..)?);
    }
}

/// Labels do not say what they carry, and a pseudowire's first address can begin as an IP header does
/// (RFC 4928). A header that proves itself comes first, so that no sender can pass its packet off as a frame.
fn behind_labels(bytes: &[u8], cut: usize, nesting: u8) -> Option<Packet<'_>> {
    let as_ip = Packet::read(bytes);
    if as_ip.is_some_and(|packet| packet.is_certain(cut)) {
        return as_ip;
    }
    let as_frame = |skip| {
        let frame = bytes.get(skip..).filter(|_| nesting < MAX_NESTING)?;
        match walk(Link::Ethernet, frame, cut, nesting + 1)? {
            Found::Ip(packet) => Some(packet),
            Found::Control => None,
        }
    };
    let after_control_word = || as_frame(4).filter(|_| bytes[0] >> 4 == 0);
    // A router that rewrites the header may sample it with a stale checksum.
    let fills_frame = |packet: &Packet| (bytes.len() + cut).abs_diff(packet.length as usize) <= 26;
    after_control_word().or_else(|| as_frame(0)).or(as_ip.filter(fills_frame))
}
