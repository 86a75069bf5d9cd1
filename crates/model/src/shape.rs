//! Kinds of packet, and the shapes of flood that are made of them.

use std::hint::select_unpredictable;

use serde::{Deserialize, Serialize};

use crate::attack::REFLECTORS;
use crate::sample::Sample;

pub const CLASSES: usize = Class::ALL.len();

/// How much traffic there is, as detection works it out.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Size {
    pub pps: f32,
    pub bps: f32,
}

/// Every packet is of one class. Normals are stored by the place in this list, so new ones go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Class {
    Syn,
    SynAck,
    Rst,
    /// TCP flags that no connection sends.
    OddFlags,
    /// An acknowledgement with no data.
    Ack,
    /// A full segment of an upload.
    Bulk,
    /// Other TCP from a client.
    Request,
    /// Other TCP from a server's port.
    Download,
    /// UDP from port 443.
    Quic,
    /// An amplifier's answer, or the first fragment of one.
    Amplified,
    /// The first fragment of any other UDP datagram.
    Head,
    /// A later fragment of UDP or TCP.
    Tail,
    /// Ordinary DNS and NTP, and UDP between equal ports other than 0.
    Service,
    Udp,
    Icmp,
    Gre,
    Other,
}

/// Resolvers ask for at most 1,232 bytes (DNS flag day 2020), and few answers come near that.
const LARGE_DNS: u16 = 1200;
/// Time is told in 90 bytes, or some 270 with NTS. The Flowspec rule for `ntp` starts here: over 300 bytes of IP.
const LARGE_NTP: u16 = 315;
/// IPv6, a VLAN tag and 40 bytes of options still fit.
const BARE_ACK: u16 = 122;
pub const FULL_SEGMENT: u16 = 1200;

/// One more than each port's place in [`REFLECTORS`]. The last stands for all higher ports.
static REFLECTOR_AT: [u8; 11_213] = {
    let (mut places, mut place) = ([0; _], 0);
    while place < REFLECTORS.len() {
        places[REFLECTORS[place].0 as usize] = place as u8 + 1;
        place += 1;
    }
    places
};

impl Class {
    #[rustfmt::skip]
    pub const ALL: [Self; 17] = [
        Self::Syn, Self::SynAck, Self::Rst, Self::OddFlags, Self::Ack, Self::Bulk, Self::Request, Self::Download,
        Self::Quic, Self::Amplified, Self::Head, Self::Tail, Self::Service, Self::Udp, Self::Icmp, Self::Gre,
        Self::Other,
    ];

    /// It reads tables, since a link's mix of packets defeats branch prediction.
    #[inline(always)]
    pub fn of(sample: &Sample) -> Self {
        let of_udp = OF_UDP[UdpTraits::of(sample).0];
        let other = select_unpredictable(
            sample.protocol == Sample::UDP,
            of_udp,
            OF_OTHERS[usize::from(sample.protocol) | bit(TO_IPV6, sample.destination >> 64 != 0)],
        );
        select_unpredictable(sample.protocol == Sample::TCP, OF_TCP[TcpTraits::of(sample).0], other)
    }

    /// The port's place in [`REFLECTORS`].
    #[inline]
    pub fn reflector(source_port: u16) -> Option<usize> {
        usize::from(REFLECTOR_AT[usize::from(source_port).min(REFLECTOR_AT.len() - 1)]).checked_sub(1)
    }
}

/// What `$rule` gives for each number below the table's length.
macro_rules! table {
    ($rule:expr) => {{
        let (mut classes, mut place) = ([Class::Other; _], 0);
        while place < classes.len() {
            classes[place] = $rule(place);
            place += 1;
        }
        classes
    }};
}

static OF_TCP: [Class; 2 * TcpTraits::HAS_MERGED_FLAGS] = table!(TcpTraits::class);
static OF_UDP: [Class; 2 * UdpTraits::FROM_REFLECTOR] = table!(UdpTraits::class);
static OF_OTHERS: [Class; 2 * TO_IPV6] = table!(class_of_protocol);

/// A bit above the protocol's number.
const TO_IPV6: usize = 1 << 8;

/// The other family's ICMP is no ICMP to a host, or to a rule.
const fn class_of_protocol(traits: usize) -> Class {
    match traits as u8 {
        Sample::ICMP if traits & TO_IPV6 == 0 => Class::Icmp,
        Sample::ICMPV6 if traits & TO_IPV6 != 0 => Class::Icmp,
        Sample::GRE => Class::Gre,
        _ => Class::Other,
    }
}

#[inline(always)]
fn bit(value: usize, is_set: bool) -> usize {
    value * usize::from(is_set)
}

/// All that decides a TCP packet's class: the sample's own flags, and these bits above them.
struct TcpTraits(usize);

impl TcpTraits {
    const FLAGS: u8 = Sample::FIN | Sample::SYN | Sample::RST | Sample::PSH | Sample::ACK;
    const HAS_PORTS: usize = 1 << 6;
    const IS_BARE: usize = 1 << 7;
    const IS_FULL: usize = 1 << 8;
    const FROM_SERVER: usize = 1 << 9;
    const HAS_MERGED_FLAGS: usize = 1 << 10;

    #[inline(always)]
    fn of(sample: &Sample) -> Self {
        Self(
            usize::from(sample.flags & (Self::FLAGS | Sample::FRAGMENT))
                | bit(Self::HAS_PORTS, sample.source_port | sample.destination_port != 0)
                | bit(Self::IS_BARE, sample.length <= BARE_ACK)
                | bit(Self::IS_FULL, sample.length >= FULL_SEGMENT)
                | bit(Self::FROM_SERVER, sample.source_port < 1024)
                | bit(Self::HAS_MERGED_FLAGS, sample.has_merged_flags),
        )
    }

    const fn class(traits: usize) -> Class {
        const SYN_ACK: u8 = Sample::SYN | Sample::ACK;
        const SYN_ACK_PSH: u8 = SYN_ACK | Sample::PSH;
        const RST_ACK_PSH: u8 = Sample::RST | Sample::ACK | Sample::PSH;
        let (has_ports, is_merged) = (traits & Self::HAS_PORTS != 0, traits & Self::HAS_MERGED_FLAGS != 0);
        match traits as u8 & Self::FLAGS {
            _ if traits as u8 & Sample::FRAGMENT != 0 && !has_ports => Class::Tail,
            Sample::ACK if traits & Self::IS_BARE != 0 => Class::Ack,
            Sample::SYN => Class::Syn,
            SYN_ACK => Class::SynAck,
            flags if flags & (Sample::RST | Sample::SYN | Sample::PSH) == Sample::RST => Class::Rst,
            // The header may have been cut off before the ports and flags.
            flags if flags & Sample::ACK == 0 && has_ports => Class::OddFlags,
            // A whole connection opens, carries data and may end in a reset. One packet does not do all that.
            flags if flags & (Sample::SYN | Sample::RST) != 0 && !is_merged => match flags {
                SYN_ACK_PSH => Class::SynAck,
                RST_ACK_PSH => Class::Rst,
                _ => Class::OddFlags,
            },
            _ if traits & Self::FROM_SERVER != 0 => Class::Download,
            Sample::ACK if traits & Self::IS_FULL != 0 => Class::Bulk,
            _ => Class::Request,
        }
    }
}

/// The same for UDP.
struct UdpTraits(usize);

impl UdpTraits {
    const NULL_PORTS: usize = Sample::NULL_PORTS as usize;
    const HAS_EQUAL_PORTS: usize = 1 << 1;
    const FROM_ZERO: usize = 1 << 2;
    const FROM_QUIC: usize = 1 << 3;
    const IS_SMALL_DNS: usize = 1 << 4;
    const FRAGMENT: usize = Sample::FRAGMENT as usize;
    const IS_SMALL_NTP: usize = 1 << 6;
    const FROM_DNS_OR_NTP: usize = 1 << 7;
    const FROM_REFLECTOR: usize = 1 << 8;

    #[inline(always)]
    fn of(&Sample { source_port: port, destination_port, length, flags, .. }: &Sample) -> Self {
        Self(
            usize::from(flags) & (Self::NULL_PORTS | Self::FRAGMENT)
                | bit(Self::HAS_EQUAL_PORTS, port == destination_port)
                | bit(Self::FROM_ZERO, port == 0)
                | bit(Self::FROM_QUIC, port == 443)
                | bit(Self::IS_SMALL_DNS, (port == 53) & (length < LARGE_DNS))
                | bit(Self::IS_SMALL_NTP, (port == 123) & (length < LARGE_NTP))
                | bit(Self::FROM_DNS_OR_NTP, (port == 53) | (port == 123))
                | bit(Self::FROM_REFLECTOR, Class::reflector(port).is_some()),
        )
    }

    const fn class(traits: usize) -> Class {
        let (is_fragment, has_equal_ports) =
            (traits & Self::FRAGMENT != 0, traits & Self::HAS_EQUAL_PORTS != 0);
        match traits & Self::FROM_ZERO != 0 {
            true if is_fragment && has_equal_ports => Class::Tail,
            true if traits & Self::NULL_PORTS != 0 => Class::Udp,
            _ if traits & Self::FROM_QUIC != 0 && !is_fragment => Class::Quic,
            _ if traits & Self::IS_SMALL_DNS != 0 && !is_fragment => Class::Service,
            _ if traits & Self::IS_SMALL_NTP != 0 => Class::Service,
            _ if traits & Self::FROM_DNS_OR_NTP != 0 => Class::Amplified,
            _ if has_equal_ports && !is_fragment => Class::Service,
            _ if traits & Self::FROM_REFLECTOR != 0 => Class::Amplified,
            _ if is_fragment => Class::Head,
            _ => Class::Udp,
        }
    }
}

/// A way in which a victim's traffic can be a flood. Each picks out some of its samples.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Shape {
    /// Nothing but this class.
    Only(Class),
    /// Amplifiers' answers, with their later fragments.
    Amplified,
    Fragments,
    /// One length, within a class.
    OneSize(Class, u16),
    /// UDP of one length, to scattered ports.
    Spray(u16),
    /// UDP from one port.
    OnePort(u16),
    /// UDP in the shape of a service. Only the ceiling limits it.
    Surge,
    /// All traffic, against a ceiling that the operator has set.
    Volume,
    /// UDP of any lengths but those of voice, to scattered ports.
    Scatter,
}

impl Shape {
    /// With their later fragments or without.
    pub fn is_amplified(self) -> bool {
        matches!(self, Self::Amplified | Self::Only(Class::Amplified))
    }
}
