//! Reads a [`Sample`] from a packet's first bytes.
//!
//! Headers arrive cut off at any length, so each step takes what is there and leaves the rest unknown.

mod ip;
mod link;
mod tunnel;

use floodwatch_model::sample::Sample;

use self::ip::{Packet, TRANSPORT_BYTES, is_extension, u16_at};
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
        let (plain, guesses) = if (1..=length).contains(&ip_length) {
            (framed(ip_length.into()), sample.guesses)
        } else {
            (length.min(u16::MAX.into()) as u16, sample.guesses | Sample::UNSURE_LENGTH)
        };
        Self { sample: Sample { weight: 1, length: plain, guesses, ..sample }, length, is_whole, is_readable }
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
    let common = read_common(bytes, length).filter(|_| link == Link::Ethernet);
    common.unwrap_or_else(|| read_any(link, bytes, length, stripped, tunnels))
}

/// Most Ethernet frames have at most one tag, no IP option or extension, and no tunnel. Each family's is cut to a fixed
/// length, so that its copy of the steps checks no bound. `None` leaves a frame to [`read`].
#[inline(always)]
pub(crate) fn read_common(bytes: &[u8], length: u32) -> Option<Reading> {
    let tags = if u16_at(bytes, 12) == Some(0x8100) { 4 } else { 0 };
    let (&kind, ip) = bytes.get(12 + tags..)?.split_first_chunk()?;
    match u16::from_be_bytes(kind) {
        link::IPV4 => {
            let ip = ip.first_chunk::<{ 20 + TRANSPORT_BYTES }>().filter(|ip| ip[0] == 0x45)?;
            plain(Packet::v4_with_payload_at(20, ip)?, length)
        }
        link::IPV6 => {
            let ip = ip.first_chunk::<{ 40 + TRANSPORT_BYTES }>();
            plain(Packet::v6_alone(ip.filter(|ip| ip[0] >> 4 == 6 && !is_extension(ip[6]))?)?, length)
        }
        _ => None,
    }
}

#[inline(always)]
fn plain(packet: Packet, length: u32) -> Option<Reading> {
    if length < packet.length || packet.payload.is_none() || tunnel::is_of_a_tunnel(&packet) {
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
