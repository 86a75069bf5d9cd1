//! Writes a Flowspec rule's NLRI and its action (RFC 8955 and 8956).

use std::ops::RangeInclusive;

use floodwatch_routes::{Component, FlagTest, FlowAction, Match};
use ipnet::IpNet;
use rustbgpd_wire::{
    BitmaskMatch, ExtendedCommunity, FlowSpecAction, FlowSpecComponent, FlowSpecPrefix, FlowSpecRule,
    Ipv4Prefix, Ipv6Prefix, Ipv6PrefixOffset, NumericMatch,
};

pub fn nlri(destination: IpNet, filter: Match) -> FlowSpecRule {
    let prefix = match destination {
        IpNet::V4(net) => FlowSpecPrefix::V4(Ipv4Prefix::new(net.network(), net.prefix_len())),
        IpNet::V6(net) => FlowSpecPrefix::V6(Ipv6PrefixOffset {
            prefix: Ipv6Prefix::new(net.network(), net.prefix_len()),
            offset: 0,
        }),
    };
    let mut components = vec![FlowSpecComponent::DestinationPrefix(prefix)];
    components.extend(filter.components(destination).into_iter().map(|component| match component {
        Component::Protocol(numbers) => FlowSpecComponent::IpProtocol(any_range(
            numbers.into_iter().map(|number| number.into()..=number.into()),
        )),
        Component::SourcePort(ports) => FlowSpecComponent::SourcePort(any_range(ports)),
        Component::TcpFlags(tests) => FlowSpecComponent::TcpFlags(any_flags(&tests)),
        Component::Length(lengths) => FlowSpecComponent::PacketLength(any_range(lengths)),
        Component::Fragment(tests) => FlowSpecComponent::Fragment(any_flags(&tests)),
    }));
    FlowSpecRule { components }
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

/// AND binds more tightly than OR, so a range is one term, or two that are joined by AND.
fn any_range(ranges: impl IntoIterator<Item = RangeInclusive<u16>>) -> Vec<NumericMatch> {
    let mut terms = Vec::new();
    for (low, high) in ranges.into_iter().map(RangeInclusive::into_inner) {
        let equal = NumericMatch {
            end_of_list: false,
            and_bit: false,
            lt: false,
            gt: false,
            eq: true,
            value: low.into(),
        };
        terms.push(NumericMatch { gt: low < high, ..equal });
        if low < high && high < u16::MAX {
            terms.push(NumericMatch { and_bit: true, lt: true, value: high.into(), ..equal });
        }
    }
    if let Some(last) = terms.last_mut() {
        last.end_of_list = true;
    }
    terms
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
