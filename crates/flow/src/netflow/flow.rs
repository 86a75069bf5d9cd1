//! What one data record says about traffic.

use floodwatch_model::sample::Sample;

use super::fields::{Field, Fields, Values};
use crate::headers::{self, Link, TCP_FLAGS, TunnelEnds, fold, framed, has_ports, mapped};

const LARGEST_PACKET: u64 = 1500;
/// The top two bits of a forwarding status (RFC 7270).
const DROPPED: u64 = 2;
const MORE_FRAGMENTS: u64 = 0x20;

/// The fields of which a record needs one to count any traffic. Firewalls' and NATs' events have none.
pub const TRAFFIC_FIELDS: [Field; 9] = [
    Field::TotalPackets,
    Field::Packets,
    Field::Octets,
    Field::OtherPackets,
    Field::OtherOctets,
    Field::FrameLength,
    Field::IpLength,
    Field::FrameSection,
    Field::IpSection,
];

#[derive(Clone, Copy, Debug, Default)]
pub struct Flow {
    /// With no weight yet, the mean length, and the TCP flags of all its packets together.
    pub sample: Sample,
    /// As sampled.
    pub packets: u64,
    pub bytes: u64,
    /// Whether they include those of the flow's earlier records.
    pub is_total: bool,
    /// `None` until the router has announced it.
    pub rate: Option<u32>,
    /// Whether, lacking a rate, the router has long given no sign that it samples at all.
    pub seems_unsampled: bool,
    /// Whether it is one packet's first bytes.
    pub is_section: bool,
    pub is_readable: bool,
    pub input: u32,
    pub is_egress: bool,
    /// How long before the export its first and its last packet passed.
    pub ages_ms: Option<[u32; 2]>,
}

impl Flow {
    /// Without its rate and ages.
    #[inline(always)]
    pub(super) fn of(fields: Fields, values: &Values, tunnels: &TunnelEnds) -> Self {
        let is_section = fields.has_any([Field::FrameSection, Field::IpSection]);
        let mut flow = if is_section {
            Self::of_section(fields, values, tunnels)
        } else {
            Self::of_counts(fields, values, tunnels)
        };
        flow.sample.flags |= Sample::DISCARDED * u8::from(values[Field::Forwarding] >> 6 & 3 == DROPPED);
        Self {
            is_section,
            input: values[Field::Input] as u32,
            is_egress: values[Field::Direction] == 1,
            ..flow
        }
    }

    #[inline(always)]
    fn of_section(fields: Fields, values: &Values, tunnels: &TunnelEnds) -> Self {
        let link = if fields.has(Field::FrameSection) { Link::Ethernet } else { Link::Ip };
        let stated = either(values[Field::FrameLength], values[Field::Octets]);
        let kept = values.section.len().min(either(values[Field::SectionLength], u64::MAX) as usize);
        let length = either(stated, kept as u64).min(u32::MAX.into()) as u32;
        let reading = headers::read(link, &values.section[..kept], length, 0, tunnels);
        let (sample, bytes) = (reading.sample, reading.length.into());
        Self { sample, packets: 1, bytes, is_readable: reading.is_readable, ..Self::default() }
    }

    #[inline(always)]
    fn of_counts(fields: Fields, values: &Values, tunnels: &TunnelEnds) -> Self {
        let octets =
            either(either(values[Field::Octets], values[Field::OtherOctets]), values[Field::IpLength]);
        let bytes = either(octets, values[Field::FrameLength]);
        let packets = if fields.has_any([Field::Packets, Field::OtherPackets, Field::TotalPackets]) {
            either(either(values[Field::Packets], values[Field::OtherPackets]), values[Field::TotalPackets])
        } else if fields.has_any([Field::FrameLength, Field::IpLength]) {
            1
        } else {
            bytes.div_ceil(LARGEST_PACKET)
        };
        let mean = if packets > 1 { bytes / packets } else { bytes };
        // A template may have room for both families, and fill one.
        let (source, mut destination) = match values[Field::Destination4] as u32 {
            0 => (values.source6, values.destination6),
            v4 => (mapped(values[Field::Source4] as u32), mapped(v4)),
        };
        let protocol = values[Field::Protocol] as u8;
        // Where ICMP has no ports, exporters put its type and code.
        let port = |field| values[field] as u16 * u16::from(has_ports(protocol));
        let (source_port, destination_port) = (port(Field::SourcePort), port(Field::DestinationPort));
        if tunnels.joins(source, destination, protocol, destination_port) {
            destination = 0;
        }
        // Most exporters show a later fragment only by its lack of ports.
        let is_fragment =
            (fields.has(Field::SourcePort) & has_ports(protocol) & (source_port | destination_port == 0))
                | (values[Field::FragmentOffset] | values[Field::FragmentFlags] & MORE_FRAGMENTS != 0);
        let tcp_flags = (values[Field::TcpFlags] as u8 & TCP_FLAGS) * u8::from(protocol == Sample::TCP);
        let sample = Sample {
            destination,
            source: fold(source),
            weight: 0,
            length: if octets > 0 { framed(mean) } else { mean.min(u16::MAX.into()) as u16 },
            source_port,
            destination_port,
            protocol,
            flags: tcp_flags | (Sample::FRAGMENT * u8::from(is_fragment)),
        };
        let is_total = fields.has(Field::TotalPackets) && !fields.has(Field::Packets);
        Self { sample, packets, bytes, is_total, is_readable: destination != 0, ..Self::default() }
    }
}

#[inline(always)]
fn either(first: u64, otherwise: u64) -> u64 {
    if first > 0 { first } else { otherwise }
}
