//! IPv4 and IPv6 headers, and the ports and flags behind them.

use floodwatch_model::sample::Sample;

pub const TCP_FLAGS: u8 = Sample::FIN | Sample::SYN | Sample::RST | Sample::PSH | Sample::ACK;
const TCP_FLAGS_AT: usize = 13;
/// A sample needs no more of what follows the IP header.
pub const TRANSPORT_BYTES: usize = TCP_FLAGS_AT + 1;
const SCTP: u8 = 132;

const HOP_BY_HOP: u8 = 0;
const ROUTING: u8 = 43;
const FRAGMENT: u8 = 44;
const AUTHENTICATION: u8 = 51;
const DESTINATION_OPTIONS: u8 = 60;

/// An IP packet, as far as it was kept.
#[derive(Clone, Copy)]
pub struct Packet<'a> {
    /// From the IP header on.
    pub bytes: &'a [u8],
    /// IPv4 addresses are mapped into IPv6.
    pub source: u128,
    pub destination: u128,
    /// By the header's own word.
    pub length: u32,
    pub protocol: u8,
    pub is_fragment: bool,
    /// `None` in a later fragment, which begins with data that must not be taken for ports.
    pub payload: Option<&'a [u8]>,
}

impl<'a> Packet<'a> {
    /// `None` unless the bytes begin with an IP header, up to its addresses.
    #[inline(always)]
    pub fn read(bytes: &'a [u8]) -> Option<Self> {
        match bytes.first()? {
            first @ 0x45..=0x4f => Self::v4_with_payload_at(usize::from(first & 0xf) * 4, bytes),
            0x60..=0x6f => Self::v6(bytes),
            _ => None,
        }
    }

    #[inline(always)]
    pub fn v4_with_payload_at(offset: usize, bytes: &'a [u8]) -> Option<Self> {
        let header: &[u8; 20] = bytes.first_chunk()?;
        let fragment = u16_at(header, 6)?;
        let payload = bytes.get(offset..).unwrap_or_default();
        Some(Self {
            bytes,
            source: Sample::ipv4(u32::from_be_bytes(*header[12..].first_chunk()?)),
            destination: Sample::ipv4(u32::from_be_bytes(*header[16..].first_chunk()?)),
            length: u16_at(header, 2)?.into(),
            protocol: header[9],
            is_fragment: fragment & 0x3fff != 0,
            payload: (fragment & 0x1fff == 0).then_some(payload),
        })
    }

    /// As if it had no extension header.
    #[inline(always)]
    pub fn v6_alone(bytes: &'a [u8]) -> Option<Self> {
        let (header, rest) = bytes.split_first_chunk::<40>()?;
        Some(Self {
            bytes,
            source: u128::from_be_bytes(*header[8..].first_chunk()?),
            destination: Sample::ipv6_destination(u128::from_be_bytes(*header[24..].first_chunk()?)),
            length: 40 + u32::from(u16_at(header, 4)?),
            protocol: header[6],
            is_fragment: false,
            payload: Some(rest),
        })
    }

    fn v6(bytes: &'a [u8]) -> Option<Self> {
        let packet = Self::v6_alone(bytes)?;
        let (mut protocol, mut rest, mut is_fragment, mut is_first) =
            (packet.protocol, packet.payload?, false, true);
        while let (true, Some(&[next, size])) = (is_first, rest.first_chunk()) {
            let skip = match protocol {
                HOP_BY_HOP | ROUTING | DESTINATION_OPTIONS => 8 + 8 * usize::from(size),
                AUTHENTICATION => 8 + 4 * usize::from(size),
                FRAGMENT => {
                    let place = u16_at(rest, 2).unwrap_or(0);
                    (is_fragment, is_first) = (place & 0xfff9 != 0, place & 0xfff8 == 0);
                    8
                }
                _ => break,
            };
            (protocol, rest) = (next, rest.get(skip..).unwrap_or_default());
        }
        Some(Self { protocol, is_fragment, payload: is_first.then_some(rest), ..packet })
    }

    /// Whether this is an IP header beyond chance, where nothing before it said so. `cut` bytes of the frame
    /// were not kept. IPv6 has no checksum, so its length must match the frame's, give or take a trailer.
    pub fn is_certain(&self, cut: usize) -> bool {
        if self.bytes[0] >> 4 == 6 {
            return (self.bytes.len() + cut).abs_diff(self.length as usize) <= 8;
        }
        let header = self.bytes.get(..usize::from(self.bytes[0] & 0xf) * 4).unwrap_or_default();
        let sum: u32 = header.as_chunks().0.iter().map(|&word| u32::from(u16::from_be_bytes(word))).sum();
        sum != 0 && sum.is_multiple_of(0xffff)
    }

    /// The sample, without weight or length, and whether nothing that it needs was cut off.
    #[inline(always)]
    pub fn sample(&self) -> (Sample, bool) {
        let is_tcp = self.protocol == Sample::TCP;
        let has_ports = has_ports(self.protocol);
        let payload = self.payload.unwrap_or_default();
        // Masks, because a link's mix of protocols defeats branch prediction.
        let ports =
            payload.first_chunk().map_or(0, |&ports| u32::from_be_bytes(ports)) * u32::from(has_ports);
        let flags = payload.get(TCP_FLAGS_AT).map_or(0, |flags| flags & TCP_FLAGS) * u8::from(is_tcp);
        let has_null_ports = (self.protocol == Sample::UDP) & (payload.first_chunk() == Some(&[0; 4]));
        let flags = flags | (Sample::NULL_PORTS * u8::from(has_null_ports));
        let is_first = self.is_fragment & self.payload.is_some() & !has_ports;
        let flags = flags | (Sample::FIRST_FRAGMENT * u8::from(is_first));
        let is_cut_before = |end: usize| self.payload.is_some() & (payload.len() < end);
        // Whatever the protocol, the cut may lie inside IPv6's fragment header.
        let guesses = (Sample::UNSURE_PORTS * u8::from(is_cut_before(4)))
            | (Sample::UNSURE_FLAGS * u8::from(is_tcp & is_cut_before(TRANSPORT_BYTES)));
        let sample = Sample {
            destination: self.destination,
            source: self.source,
            source_port: (ports >> 16) as u16,
            destination_port: ports as u16,
            protocol: self.protocol,
            flags: flags | (Sample::FRAGMENT * u8::from(self.is_fragment)),
            guesses,
            ..Sample::default()
        };
        (sample, !has_ports | (guesses == 0))
    }
}

#[inline(always)]
pub fn u16_at(bytes: &[u8], offset: usize) -> Option<u16> {
    Some(u16::from_be_bytes(*bytes.get(offset..)?.first_chunk()?))
}

#[inline(always)]
pub fn is_extension(protocol: u8) -> bool {
    const ALL: u64 =
        1 << HOP_BY_HOP | 1 << ROUTING | 1 << FRAGMENT | 1 << AUTHENTICATION | 1 << DESTINATION_OPTIONS;
    ALL >> protocol.min(63) & 1 != 0
}

#[inline(always)]
pub fn has_ports(protocol: u8) -> bool {
    (protocol == Sample::TCP) | (protocol == Sample::UDP) | (protocol == SCTP)
}

#[test]
fn an_ipv6_packet_to_a_mapped_address_is_for_no_ipv4_host() {
    let host = Sample::ipv4(0x0a07_0109);
    let packet = [&[0x60, 0, 0, 0, 0, 0, Sample::GRE, 64][..], &[1; 16], &host.to_be_bytes()].concat();
    assert_eq!(Packet::v6(&packet).unwrap().sample().0.destination, 0);
}
