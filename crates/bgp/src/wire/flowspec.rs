//! Writes a Flowspec rule's NLRI and its action (RFC 8955 and 8956).

use std::ops::RangeInclusive;

use floodwatch_routes::{Component, FlagTest, FlowAction, Match, components};
use ipnet::IpNet;
use rustbgpd_wire::{
    BitmaskMatch, ExtendedCommunity, FlowSpecAction, FlowSpecComponent, FlowSpecPrefix, FlowSpecRule,
    Ipv4Prefix, Ipv6Prefix, Ipv6PrefixOffset, NumericMatch,
};

pub fn nlri(destination: IpNet, filter: Match) -> FlowSpecRule {
    let equal = |number: u8| in_range(number.into()..=number.into());
    let tests = components(destination, filter).map(|component| match component {
        Component::Source(source) => FlowSpecComponent::SourcePrefix(prefix(source)),
        Component::Protocol(number) => FlowSpecComponent::IpProtocol(equal(number)),
        Component::DestinationPort(ports) => FlowSpecComponent::DestinationPort(in_range(ports)),
        Component::SourcePort(ports) => FlowSpecComponent::SourcePort(in_range(ports)),
        Component::IcmpType(number) => FlowSpecComponent::IcmpType(equal(number)),
        Component::TcpFlags(tests) => FlowSpecComponent::TcpFlags(any_flags(&tests)),
        Component::Length(lengths) => FlowSpecComponent::PacketLength(in_range(lengths)),
        Component::Fragment(test) => FlowSpecComponent::Fragment(any_flags(&[test])),
    });
    let destination = FlowSpecComponent::DestinationPrefix(prefix(destination));
    FlowSpecRule { components: [destination].into_iter().chain(tests).collect() }
}

fn prefix(net: IpNet) -> FlowSpecPrefix {
    match net {
        IpNet::V4(net) => FlowSpecPrefix::V4(Ipv4Prefix::new(net.network(), net.prefix_len())),
        IpNet::V6(net) => FlowSpecPrefix::V6(Ipv6PrefixOffset {
            prefix: Ipv6Prefix::new(net.network(), net.prefix_len()),
            offset: 0,
        }),
    }
}

pub fn action(action: FlowAction) -> ExtendedCommunity {
    let bytes_per_second = match action {
        FlowAction::Discard => 0.0,
        FlowAction::Limit { rate_bps } => rate_bps as f32 / 8.0,
    };
    ExtendedCommunity::from_flowspec_action(&FlowSpecAction::TrafficRateBytes {
        asn: 0,
        rate: bytes_per_second,
    })
}

/// A range is one term, or two that are joined by AND.
fn in_range(range: RangeInclusive<u16>) -> Vec<NumericMatch> {
    let (low, high) = range.into_inner();
    let equal =
        NumericMatch { end_of_list: true, and_bit: false, lt: false, gt: false, eq: true, value: low.into() };
    let from = NumericMatch { gt: low < high, ..equal };
    if low == high || high == u16::MAX {
        return vec![from];
    }
    vec![
        NumericMatch { end_of_list: false, ..from },
        NumericMatch { and_bit: true, lt: true, value: high.into(), ..equal },
    ]
}

fn any_flags(tests: &[FlagTest]) -> Vec<BitmaskMatch> {
    let mut terms = Vec::new();
    for &FlagTest { set, unset } in tests {
        let has_all = BitmaskMatch {
            end_of_list: false,
            and_bit: false,
            not_bit: false,
            match_bit: true,
            value: set.into(),
        };
        let has_none = BitmaskMatch {
            and_bit: set != 0,
            not_bit: true,
            match_bit: false,
            value: unset.into(),
            ..has_all
        };
        terms.extend([has_all, has_none].into_iter().filter(|term| term.value != 0));
    }
    if let Some(last) = terms.last_mut() {
        last.end_of_list = true;
    }
    terms
}
