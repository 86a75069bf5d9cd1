//! The information elements that we read (iana.org/assignments/ipfix). NetFlow 9 shares their numbers.

use std::ops::Index;

/// What an element tells us. Several elements can tell the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Field {
    Source4,
    Destination4,
    Protocol,
    SourcePort,
    DestinationPort,
    /// For one protocol, where a template has room for both.
    TcpSourcePort,
    TcpDestinationPort,
    UdpSourcePort,
    UdpDestinationPort,
    TcpFlags,
    /// The same again, of the packet inside a tunnel.
    InnerSource4,
    InnerDestination4,
    InnerProtocol,
    InnerSourcePort,
    InnerDestinationPort,
    InnerTcpFlags,
    FragmentOffset,
    FragmentFlags,
    Packets,
    Octets,
    /// Counts that some exporters give in place of those two.
    OtherPackets,
    OtherOctets,
    /// Since the flow began, where the others are since its record before.
    TotalPackets,
    TotalOctets,
    FirewallEvent,
    /// Of one packet: with its link's header, and without.
    FrameLength,
    IpLength,
    /// How much of a padded section is the packet's.
    SectionLength,
    Start,
    End,
    DurationMs,
    Input,
    Output,
    InputVrf,
    OutputVrf,
    SourceAs,
    Direction,
    Forwarding,
    Sampler,
    Template,
    Rate,
    /// So many packets in a row are taken, and then so many are skipped.
    PacketsTaken,
    PacketsSkipped,
    /// The same in microseconds.
    TimeTaken,
    TimeSkipped,
    /// So many packets are taken at random among so many.
    SampleSize,
    Population,
    Probability,
    /// A sampler's running counts of the packets that it has seen, and of those that it took.
    PacketsObserved,
    PacketsSelected,
    ActiveTimeout,
    // The rest are not numbers.
    Source6,
    Destination6,
    InnerSource6,
    InnerDestination6,
    FrameSection,
    IpSection,
    InterfaceName,
    /// Any other that a cache tells flows apart by.
    Key,
    /// One that some caches do that by, and others only take from a flow's latest packet.
    Detail,
    Unused,
}

const NUMBERS: usize = Field::Source6 as usize;
const _: () = assert!((Field::Unused as u32) < u64::BITS, "each field has a bit in `Fields`");

/// How a flow's start and end are written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimeUnit {
    UptimeMs,
    UnixS,
    UnixMs,
    Ntp,
    MicrosBeforeExport,
}

impl Field {
    /// `length` is `None` if it varies. An element of a length that it cannot have is not used.
    pub fn of(element: u16, length: Option<u16>) -> Self {
        let field = match element {
            1 => Self::Octets,
            2 => Self::Packets,
            4 => Self::Protocol,
            6 => Self::TcpFlags,
            7 => Self::SourcePort,
            11 => Self::DestinationPort,
            180 => Self::UdpSourcePort,
            181 => Self::UdpDestinationPort,
            182 => Self::TcpSourcePort,
            183 => Self::TcpDestinationPort,
            8 => Self::Source4,
            12 => Self::Destination4,
            10 => Self::Input,
            14 => Self::Output,
            16 => Self::SourceAs,
            161 => Self::DurationMs,
            22 | 150 | 152 | 154 | 156 | 158 => Self::Start,
            21 | 151 | 153 | 155 | 157 | 159 => Self::End,
            23 | 231 | 352 => Self::OtherOctets,
            24 | 298 => Self::OtherPackets,
            85 => Self::TotalOctets,
            86 => Self::TotalPackets,
            27 => Self::Source6,
            28 => Self::Destination6,
            34 | 50 => Self::Rate,
            36 => Self::ActiveTimeout,
            48 | 302 => Self::Sampler,
            61 => Self::Direction,
            82 => Self::InterfaceName,
            88 => Self::FragmentOffset,
            89 => Self::Forwarding,
            103 | 410 => Self::SectionLength,
            104 | 315 => Self::FrameSection,
            145 => Self::Template,
            190 | 224 => Self::IpLength,
            197 => Self::FragmentFlags,
            233 => Self::FirewallEvent,
            234 => Self::InputVrf,
            235 => Self::OutputVrf,
            // Sampling flows (RFC 7014) leaves as many packets as sampling packets does.
            305 | 396 => Self::PacketsTaken,
            306 | 397 => Self::PacketsSkipped,
            307 | 398 => Self::TimeTaken,
            308 | 399 => Self::TimeSkipped,
            309 => Self::SampleSize,
            310 => Self::Population,
            311 => Self::Probability,
            312 => Self::FrameLength,
            313 => Self::IpSection,
            318 => Self::PacketsObserved,
            319 => Self::PacketsSelected,
            // The ToS and its parts, and ICMP's type and code.
            5 | 55 | 98 | 195 | 196 | 32 | 139 | 176..=179 => Self::Key,
            // Ethernet's tags, MPLS labels and a VRF's names.
            58 | 59 | 243..=246 | 254..=256 | 351 | 70..=79 | 90 | 236 => Self::Key,
            // Tunnels' keys, and where it was observed.
            295 | 296 | 138 | 141..=143 | 149 | 301 => Self::Key,
            // The TTL, IPv6's flow label, Ethernet's addresses and physical ports.
            192 | 31 | 56 | 57 | 80 | 81 | 252 | 253 => Self::Detail,
            // Next hops, other autonomous systems, the application, and all of a vendor's own.
            15 | 17 | 18 | 47 | 62 | 63 | 128 | 129 | 140 | 95 | 0x8000.. => Self::Detail,
            _ => Self::Unused,
        };
        let fits = match field {
            Self::FrameSection | Self::IpSection | Self::InterfaceName | Self::Key | Self::Detail => {
                length != Some(0)
            }
            Self::Source6 | Self::Destination6 => length == Some(16),
            Self::Source4 | Self::Destination4 => length == Some(4),
            _ => matches!(length, Some(1..=8)),
        };
        if fits { field } else { Self::Unused }
    }

    /// NetFlow 9 numbers an options record's scopes apart from its elements.
    pub fn element_of_scope(scope: u16) -> u16 {
        match scope {
            2 => 10,
            5 => 145,
            _ => 0,
        }
    }

    /// What an element is to the reverse half of a bidirectional record (RFC 5103). 0 if it tells only of the forward half.
    pub fn element_in_reverse(element: u16) -> u16 {
        const ENDS: [[u16; 2]; 8] =
            [[8, 12], [27, 28], [7, 11], [180, 181], [182, 183], [10, 14], [234, 235], [16, 17]];
        if let Some(&[one, other]) = ENDS.iter().find(|ends| ends.contains(&element)) {
            return one + other - element;
        }
        use Field::*;
        match Self::of(element, Some(1)) {
            Packets | Octets | OtherPackets | OtherOctets | TotalPackets | TotalOctets | FrameLength
            | IpLength | FrameSection | IpSection | TcpFlags | FragmentOffset | FragmentFlags
            | Forwarding => 0,
            _ => element,
        }
    }

    /// What the element means if a template has it for a second time. A packet's headers come in the order in which
    /// they are met, so a tunnel's outer one is first (RFC 7011, section 8).
    pub fn repeated(self) -> Self {
        match self {
            Self::Source4 => Self::InnerSource4,
            Self::Destination4 => Self::InnerDestination4,
            Self::Source6 => Self::InnerSource6,
            Self::Destination6 => Self::InnerDestination6,
            Self::Protocol => Self::InnerProtocol,
            Self::SourcePort => Self::InnerSourcePort,
            Self::DestinationPort => Self::InnerDestinationPort,
            Self::TcpFlags => Self::InnerTcpFlags,
            _ => Self::Unused,
        }
    }

    pub fn is_number(self) -> bool {
        (self as usize) < NUMBERS
    }
}

impl TimeUnit {
    pub fn of(element: u16) -> Option<Self> {
        Some(match element {
            21 | 22 => Self::UptimeMs,
            150 | 151 => Self::UnixS,
            152 | 153 => Self::UnixMs,
            154..=157 => Self::Ntp,
            158 | 159 => Self::MicrosBeforeExport,
            _ => return None,
        })
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Fields(u64);

impl Fields {
    pub fn insert(&mut self, field: Field) {
        self.0 |= 1 << field as u32;
    }

    #[inline(always)]
    pub fn has(self, field: Field) -> bool {
        self.0 & 1 << field as u32 != 0
    }

    #[inline(always)]
    pub fn has_any<const N: usize>(self, fields: [Field; N]) -> bool {
        self.0 & fields.into_iter().fold(0, |mask, field| mask | 1 << field as u32) != 0
    }
}

/// One record. What its template lacks is zero, or empty.
pub struct Values<'a> {
    /// A power of two long, so that a masked index needs no check.
    numbers: [u64; 64],
    /// A source and a destination.
    pub ipv6: [u128; 2],
    pub inner_ipv6: [u128; 2],
    pub section: &'a [u8],
    pub interface_name: &'a [u8],
}

impl Default for Values<'_> {
    fn default() -> Self {
        Self { numbers: [0; _], ipv6: [0; 2], inner_ipv6: [0; 2], section: &[], interface_name: &[] }
    }
}

impl Values<'_> {
    #[inline(always)]
    pub fn set(&mut self, field: Field, number: u64) {
        self.numbers[field as usize % 64] = number;
    }
}

impl Index<Field> for Values<'_> {
    type Output = u64;

    #[inline(always)]
    fn index(&self, field: Field) -> &u64 {
        &self.numbers[field as usize % 64]
    }
}
