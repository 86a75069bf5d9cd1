//! A Flowspec rule's match as BGP carries it (RFC 8955 and 8956).

use std::ops::RangeInclusive;

use floodwatch_model::flowspec::{FlagTest, Match};
use ipnet::IpNet;

/// One test of a rule.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Component {
    Source(IpNet),
    Protocol(u8),
    DestinationPort(RangeInclusive<u16>),
    SourcePort(RangeInclusive<u16>),
    IcmpType(u8),
    /// A packet passes if it passes any one of these.
    TcpFlags(Vec<FlagTest>),
    /// The length of the IP packet in bytes.
    Length(RangeInclusive<u16>),
    /// The masks are those of RFC 8955, section 4.2.2.12.
    Fragment(FlagTest),
}

/// The components that follow `destination`, in the order of their type codes.
pub fn components(destination: IpNet, filter: Match) -> impl Iterator<Item = Component> {
    const LATER_FRAGMENT: u8 = 0x02;
    const FIRST_FRAGMENT: u8 = 0x04;
    let fragment =
        filter.fragment.then_some(LATER_FRAGMENT).or(filter.first_fragment.then_some(FIRST_FRAGMENT));
    let components = [
        filter.source.map(Component::Source),
        filter.protocol.map(|protocol| Component::Protocol(protocol.number(destination.addr()))),
        filter.destination_port.map(|ports| Component::DestinationPort(ports.range())),
        filter.source_port.map(|ports| Component::SourcePort(ports.range())),
        filter.icmp_type.map(Component::IcmpType),
        filter.tcp_flags.map(|flags| Component::TcpFlags(flags.tests().collect())),
        filter.lengths().map(Component::Length),
        fragment.map(|set| Component::Fragment(FlagTest { set, unset: 0 })),
    ];
    components.into_iter().flatten()
}
