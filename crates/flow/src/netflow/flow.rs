//! What one data record says about traffic.

use floodwatch_model::sample::Sample;

use super::fields::{Field, Fields, Values};
use super::header::Header;
use super::rates::Origin;
use super::shown::{Element, Shown};
use super::template::Template;
use crate::headers::{self, Link, TCP_FLAGS, TunnelEnds, framed, has_ports};

const LARGEST_PACKET: u64 = 1500;
/// The top two bits of a forwarding status (RFC 7270).
const DROPPED: u64 = 2;
const UNKNOWN: u64 = 0;
const MORE_FRAGMENTS: u64 = 0x20;
const FLOW_DELETED: u64 = 2;
/// A second of waiting for a full datagram, and one of doubt about the export's time.
pub(super) const FRESH_MS: u32 = 2000;
/// No sampler picks so many packets of one flow in one instant.
const GATHERED_SAMPLES: u64 = 16;

/// The fields of which a record needs one to count any traffic. Firewalls' and NATs' events have none.
pub const TRAFFIC_FIELDS: [Field; 10] = [
    Field::TotalPackets,
    Field::TotalOctets,
    Field::Packets,
    Field::Octets,
    Field::OtherPackets,
    Field::OtherOctets,
    Field::FrameLength,
    Field::IpLength,
    Field::FrameSection,
    Field::IpSection,
];

/// Without one of these, a record's packets are guessed from its bytes.
const PACKET_FIELDS: [Field; 5] =
    [Field::Packets, Field::OtherPackets, Field::TotalPackets, Field::FrameLength, Field::IpLength];

/// What a record's counts cover, as it is written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Counting {
    /// What came since the flow's record before.
    #[default]
    Delta,
    /// The whole flow so far.
    Total,
    /// A firewall's delta, and its last word on a flow, which may sum those up.
    Update,
    Teardown,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Flow {
    /// With no weight yet, the mean length, and the TCP flags of all its packets together.
    pub sample: Sample,
    /// As sampled, without those of the flow's earlier records that are remembered.
    pub packets: u64,
    pub bytes: u64,
    /// The share of them that is put down to `ages_ms`. The rest passed before.
    pub(super) recent: f32,
    pub(super) counting: Counting,
    pub(super) origin: Origin,
    /// `None` until the router has announced it.
    pub rate: Option<u32>,
    /// Whether, lacking a rate, the router has long given no sign that it samples at all.
    pub seems_unsampled: bool,
    /// Whether it is one packet's first bytes.
    pub is_section: bool,
    pub is_readable: bool,
    pub is_egress: bool,
    /// Whether the record itself says so, or that it is not.
    pub(super) has_direction: bool,
    /// The VRFs by which it came and left. Zero is the default table, or unknown.
    pub vrfs: [u32; 2],
    /// The active timeout that the exporter or the roster states for it.
    pub(super) timeout_ms: Option<u32>,
    /// How long before the export its first and its last packet passed.
    pub ages_ms: Option<[u32; 2]>,
    /// Whether those are the times of its first and its last sampled packet.
    pub has_packet_times: bool,
    /// Whether its template has a start, but its record no credible one, and no timeout is known to stand in for it.
    pub(super) lacks_usual_start: bool,
}

impl Flow {
    /// Without its rate and ages.
    #[inline(always)]
    pub(super) fn of(template: &Template, values: &Values, tunnels: &TunnelEnds, shown: &mut Shown) -> Self {
        let fields = template.fields;
        let is_section = fields.has_any([Field::FrameSection, Field::IpSection]);
        let mut flow = if is_section {
            Self::of_section(fields, values, tunnels)
        } else {
            Self::of_counts(template, values, tunnels, shown)
        };
        flow.sample.flags |= Sample::DISCARDED * u8::from(values[Field::Forwarding] >> 6 & 3 == DROPPED);
        flow.sample.has_status = values[Field::Forwarding] >> 6 & 3 != UNKNOWN;
        flow.sample.source_as = values[Field::SourceAs] as u32;
        flow.sample.input_interface = values[Field::Input] as u32;
        flow.sample.output_interface = values[Field::Output] as u32;
        Self {
            is_section,
            recent: 1.0,
            is_egress: values[Field::Direction] == 1,
            // Any other value says that the router does not know. Junos writes 255.
            has_direction: fields.has(Field::Direction) && values[Field::Direction] <= 1,
            vrfs: [values[Field::InputVrf] as u32, values[Field::OutputVrf] as u32],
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
    fn of_counts(template: &Template, values: &Values, tunnels: &TunnelEnds, shown: &mut Shown) -> Self {
        let (fields, header) = (template.fields, Header::of(template, values, tunnels));
        let Header { source, destination, is_ipv6: is_v6, protocol, overhead, .. } = header;
        let Counts { packets, bytes, length, is_total, is_of_ip } = Counts::of(fields, values, overhead);
        let is_one_packet = packets == 1 && fields.has_any(PACKET_FIELDS);
        let (is_tcp, [source_port, destination_port]) = (protocol == Sample::TCP, header.ports);
        let (own_source, own_destination, element) = match is_tcp {
            true => (Field::TcpSourcePort, Field::TcpDestinationPort, Element::TcpPorts),
            false => (Field::UdpSourcePort, Field::UdpDestinationPort, Element::OtherPorts),
        };
        // Most exporters show a later fragment only by its lack of ports.
        let has_port = source_port | destination_port != 0;
        let is_tail = has_ports(protocol)
            && fields.has_any([Field::SourcePort, own_source])
            && shown.is_true(element, is_v6, has_port)
            && !has_port;
        let is_fragment =
            is_tail | (values[Field::FragmentOffset] | values[Field::FragmentFlags] & MORE_FRAGMENTS != 0);
        let mut tcp_flags = (header.tcp_flags & TCP_FLAGS) * u8::from(is_tcp);
        if is_tcp
            && !is_tail
            && !(fields.has(Field::TcpFlags) && shown.is_true(Element::TcpFlags, is_v6, tcp_flags != 0))
        {
            // As on nearly every packet of a connection.
            tcp_flags = Sample::ACK | Sample::GUESSED;
        }
        let flags = tcp_flags | (Sample::FRAGMENT * u8::from(is_fragment));
        let shows_ports = has_port
            & fields.has_any([Field::SourcePort, own_source])
            & fields.has_any([Field::DestinationPort, own_destination]);
        let lacks_ports =
            has_ports(protocol) & !shows_ports & !is_tail & (values[Field::FragmentOffset] == 0);
        // Without ports to tell them apart, first and later fragments share a record.
        let lacks_ports = lacks_ports | (is_fragment & !has_ports(protocol));
        // A flow of nothing but SYNs is one packet, sent again and again.
        let has_one_length = is_one_packet | (tcp_flags == Sample::SYN);
        let guesses = (Sample::UNSURE_PORTS * u8::from(lacks_ports))
            | (Sample::UNSURE_LENGTH * u8::from(!(has_one_length & is_of_ip)));
        let sample = Sample {
            destination,
            source,
            length,
            source_port,
            destination_port,
            protocol,
            flags,
            has_merged_flags: is_tcp && !is_one_packet,
            guesses,
            ..Sample::default()
        };
        let counting = match values[Field::FirewallEvent] {
            FLOW_DELETED => Counting::Teardown,
            _ if is_total => Counting::Total,
            0 => Counting::Delta,
            _ => Counting::Update,
        };
        Self { sample, packets, bytes, counting, is_readable: destination != 0, ..Self::default() }
    }

    /// Whether it must have waited in a cache, though its times may give it no duration. An exporter that scales its
    /// samples up has large counts too, but only multiples of its rate. So none is only a little off the count `before` it.
    /// One that has backed off doubles its counts.
    #[inline(always)]
    pub(super) fn shows_cache(&self, rate: Option<u32>, before: u64) -> bool {
        let is_unscaled = || {
            rate.is_some_and(|rate| {
                !self.packets.is_multiple_of(rate.into()) && !self.packets.is_power_of_two()
            }) || before > 0 && (1..GATHERED_SAMPLES / 2).contains(&self.packets.abs_diff(before))
        };
        let has_gathered = self.packets >= GATHERED_SAMPLES && is_unscaled();
        self.ages_ms.is_some_and(|[_, end]| end > FRESH_MS) || (rate > Some(1) && has_gathered)
    }

    /// For a part of its packets.
    pub(super) fn set_counts(&mut self, packets: u64, bytes: u64) {
        (self.packets, self.bytes) = (packets, bytes);
        if packets > 0 && bytes > 0 {
            self.sample.length = framed(bytes / packets);
        }
    }
}

struct Counts {
    packets: u64,
    bytes: u64,
    /// The mean.
    length: u16,
    is_total: bool,
    /// Whether the bytes are surely those of the IP packets. Other elements count a link's header too, or only the payload.
    is_of_ip: bool,
}

impl Counts {
    /// A delta of 0 is 0, so totals serve only where a template has no delta. Each packet's `overhead` is left out.
    #[inline(always)]
    fn of(fields: Fields, values: &Values, overhead: u16) -> Self {
        let (total_packets, total_octets) = (values[Field::TotalPackets], values[Field::TotalOctets]);
        let delta_octets =
            either(either(values[Field::Octets], values[Field::OtherOctets]), values[Field::IpLength]);
        let has_delta_octets = fields.has_any([Field::Octets, Field::OtherOctets]);
        let is_one = fields.has_any([Field::FrameLength, Field::IpLength]);
        let (packets, octets, is_total) = if fields.has_any([Field::Packets, Field::OtherPackets]) {
            let packets = either(values[Field::Packets], values[Field::OtherPackets]);
            let by_totals =
                || total_octets.checked_div(total_packets).map(|mean| mean.saturating_mul(packets));
            (
                packets,
                if delta_octets > 0 { delta_octets } else { by_totals().unwrap_or(total_octets) },
                false,
            )
        } else if fields.has(Field::TotalPackets) {
            (total_packets, either(total_octets, delta_octets), true)
        } else if is_one {
            (1, either(delta_octets, total_octets), false)
        } else {
            let octets = if has_delta_octets { delta_octets } else { total_octets };
            (octets.div_ceil(LARGEST_PACKET), octets, !has_delta_octets)
        };
        let bytes = either(octets, values[Field::FrameLength])
            .saturating_sub(packets.saturating_mul(overhead.into()));
        let mean = if packets > 1 { bytes / packets } else { bytes };
        let length = if octets > 0 { framed(mean) } else { mean.min(u16::MAX.into()) as u16 };
        let is_of_ip = (octets > 0)
            & (overhead == 0)
            & ((values[Field::Octets] > 0) | (values[Field::OtherOctets] == 0));
        Self { packets, bytes, length, is_total, is_of_ip }
    }
}

#[inline(always)]
fn either(first: u64, otherwise: u64) -> u64 {
    if first > 0 { first } else { otherwise }
}
