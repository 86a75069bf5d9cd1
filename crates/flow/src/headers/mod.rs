//! Reads a [`Sample`] from a packet's first bytes.
//!
//! Headers arrive cut off at any length, so each step takes what is there and leaves the rest unknown.

mod ip;
mod link;
mod tunnel;

use floodwatch_model::sample::Sample;

use self::ip::{Packet, u16_at};
pub(crate) use self::ip::{TCP_FLAGS, has_ports};
pub use self::link::Link;
use self::link::find_ip;
pub use self::tunnel::TunnelEnds;
pub(crate) use self::tunnel::tunnel_overhead;

/// The largest jumbo frame. An IP header that claims more than this and its frame is lying.
const MAX_IP_BYTES: u32 = 9216;

/// What a frame's headers say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reading {
    /// With a weight of 1.
    pub sample: Sample,
    /// The length on the wire, with whatever tags, labels and tunnels the sample's own leaves out.
    pub length: u32,
    /// Whether the ports and the TCP flags were all there, or the packet has none.
    pub is_whole: bool,
    /// False for a frame that may hold an IP packet that we cannot find. ARP and its like are readable.
    pub is_readable: bool,
}

impl Reading {
    /// `ip_length` is zero if unknown.
    #[inline(always)]
    pub(crate) fn new(
        sample: Sample,
        length: u32,
        ip_length: u32,
        is_whole: bool,
        is_readable: bool,
    ) -> Self {
        // No header may claim more than its frame, and one that is yet to be segmented claims nothing.
        let plain = if (1..=length).contains(&ip_length) {
            framed(ip_length.into())
        } else {
            length.min(u16::MAX.into()) as u16
        };
        Self { sample: Sample { weight: 1, length: plain, ..sample }, length, is_whole, is_readable }
    }
}

/// An IP packet's length in a plain Ethernet frame, which is the same at every router whatever its tags and labels.
#[inline(always)]
pub(crate) fn framed(ip_length: u64) -> u16 {
    ip_length.saturating_add(18).clamp(64, u16::MAX.into()) as u16
}

/// Reads the first bytes of a frame of `length`, from whose end `stripped` bytes of checksum were taken.
#[inline(always)]
pub fn read(link: Link, bytes: &[u8], length: u32, stripped: u32, tunnels: &TunnelEnds) -> Reading {
    // The common frames of each family get their own copy of the steps, with all else out of line.
    let tags = if u16_at(bytes, 12) == Some(0x8100) { 4 } else { 0 };
    let reading =
        match bytes.get(12 + tags..).and_then(<[u8]>::split_first_chunk).filter(|_| link == Link::Ethernet) {
            Some(([0x08, 0x00], ip @ [0x45, ..])) => {
                Packet::v4(ip).and_then(|packet| plain(packet, length, tunnels))
            }
            Some(([0x86, 0xdd], ip @ [0x60..=0x6f, ..])) => {
                Packet::v6(ip).and_then(|packet| plain(packet, length, tunnels))
            }
            _ => None,
        };
    reading.unwrap_or_else(|| read_any(link, bytes, length, stripped, tunnels))
}

#[inline(always)]
fn plain(packet: Packet, length: u32, tunnels: &TunnelEnds) -> Option<Reading> {
    if length < packet.length || tunnels.carries(&packet) {
        return None;
    }
    let (sample, is_whole) = packet.sample();
    Some(Reading::new(sample, length, packet.length, is_whole, sample.destination != 0))
}

#[inline(never)]
fn read_any(link: Link, bytes: &[u8], length: u32, stripped: u32, tunnels: &TunnelEnds) -> Reading {
    let cut = (length.saturating_sub(stripped) as usize).saturating_sub(bytes.len());
    let found = find_ip(link, bytes, cut);
    let Some(packet) = found.and_then(Packet::read) else {
        return Reading::new(Sample::default(), length, 0, false, found.is_none());
    };
    // Some agents give the length of what they kept.
    let length = if length < packet.length && packet.length <= MAX_IP_BYTES {
        (bytes.len() - packet.bytes.len()) as u32 + packet.length + stripped.min(4)
    } else {
        length
    };
    let packet = tunnels.open(packet, cut);
    let (sample, is_whole) = packet.sample();
    Reading::new(sample, length, packet.length, is_whole, sample.destination != 0)
}

/// The frame from its outermost IP header on, or nothing.
pub fn ip_packet(link: Link, bytes: &[u8]) -> &[u8] {
    find_ip(link, bytes, 0).unwrap_or_default()
}
