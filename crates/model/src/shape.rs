//! Kinds of packet, and the shapes of flood that are made of them.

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

/// One more than each port's place in [`REFLECTORS`].
static REFLECTOR_AT: [u8; 11_212] = {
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

    #[inline]
    pub fn of(sample: &Sample) -> Self {
        let is_tail =
            sample.flags & Sample::FRAGMENT != 0 && sample.source_port | sample.destination_port == 0;
        match sample.protocol {
            Sample::TCP | Sample::UDP if is_tail => Self::Tail,
            Sample::TCP => Self::of_tcp(sample),
            Sample::UDP => Self::of_udp(sample),
            Sample::ICMP | Sample::ICMPV6 => Self::Icmp,
            Sample::GRE => Self::Gre,
            _ => Self::Other,
        }
    }

    #[inline]
    fn of_tcp(sample: &Sample) -> Self {
        const SYN_ACK: u8 = Sample::SYN | Sample::ACK;
        const SYN_ACK_PSH: u8 = SYN_ACK | Sample::PSH;
        const RST_ACK_PSH: u8 = Sample::RST | Sample::ACK | Sample::PSH;
        match sample.flags & (Sample::FIN | Sample::SYN | Sample::RST | Sample::PSH | Sample::ACK) {
            Sample::ACK if sample.length <= BARE_ACK => Self::Ack,
            Sample::SYN => Self::Syn,
            SYN_ACK => Self::SynAck,
            flags if flags & (Sample::RST | Sample::SYN | Sample::PSH) == Sample::RST => Self::Rst,
            // The header may have been cut off before the ports and flags.
            flags if flags & Sample::ACK == 0 && sample.destination_port | sample.source_port != 0 => {
                Self::OddFlags
            }
            // A whole connection opens, carries data and may end in a reset. One packet does not do all that.
            flags if flags & (Sample::SYN | Sample::RST) != 0 && !sample.has_merged_flags => match flags {
                SYN_ACK_PSH => Self::SynAck,
                RST_ACK_PSH => Self::Rst,
                _ => Self::OddFlags,
            },
            _ if sample.source_port < 1024 => Self::Download,
            Sample::ACK if sample.length >= FULL_SEGMENT => Self::Bulk,
            _ => Self::Request,
        }
    }

    #[inline]
    fn of_udp(sample: &Sample) -> Self {
        let is_head = sample.flags & Sample::FRAGMENT != 0;
        match sample.source_port {
            0 if sample.flags & Sample::NULL_PORTS != 0 => Self::Udp,
            443 if !is_head => Self::Quic,
            53 if !is_head && sample.length < LARGE_DNS => Self::Service,
            123 if sample.length < LARGE_NTP => Self::Service,
            53 | 123 => Self::Amplified,
            port if port == sample.destination_port && !is_head => Self::Service,
            port if Self::reflector(port).is_some() => Self::Amplified,
            _ if is_head => Self::Head,
            _ => Self::Udp,
        }
    }

    /// The port's place in [`REFLECTORS`].
    #[inline]
    pub fn reflector(source_port: u16) -> Option<usize> {
        usize::from(*REFLECTOR_AT.get(usize::from(source_port))?).checked_sub(1)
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
